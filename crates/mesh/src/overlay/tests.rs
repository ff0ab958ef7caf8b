//! One overlay alone, whose peers are played by hand.

use base::Identity;
use membership::Directory;
use membership::mint::{self, Mint};

use super::*;
use crate::wire::frame::{Hello, Place, Welcome};
use crate::wire::meeting::Seeks;

const STORES: usize = 48;

fn address(number: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + number as u16).into()
}

/// Node `me` of a network of four cells, in which the first nodes are stores.
struct Rig {
    mint: Mint,
    nodes: Vec<(Arc<Identity>, Credential)>,
    directory: Directory,
    overlay: Overlay,
    now: Now,
    links: Links,
    ledger: Ledger,
    gossip: Gossip,
}

impl Rig {
    fn new(me: usize) -> Self {
        let mut mint = Mint::new("test", 1, 3);
        let keys = (0..400).map(|number| Arc::new(mint::identity(1, "node", number)));
        let nodes: Vec<_> = keys.map(|key| (key.clone(), mint.credential(&key.id()))).collect();
        let stores = (0..STORES).map(|at| (&*nodes[at].0, nodes[at].1.clone(), address(at)));
        let directory = mint::provision(mint.charter(), stores);
        let (charter, now) = (Arc::new(mint.charter().clone()), Now::default());
        let (key, credential) = nodes[me].clone();
        let config = Config {
            id: key.id(),
            charter: charter.clone(),
            credential: Some(credential),
            address: Some(address(me)),
            stores: me < STORES,
            secret: [0; 32],
            bootstrap: Vec::new(),
            cells: Some(4),
            seed: 1,
            partners: None,
            signers: None,
            deposits: Vec::new(),
            copies: Vec::new(),
        };
        let ledger =
            Ledger::new(<_>::default(), key.clone(), charter.network(), vec![], now.instant);
        let gossip = Gossip::new(charter, key, directory.clone(), Vec::new());
        let (overlay, links) = (Overlay::new(config, now.instant), Links::default());
        let mut rig = Self { mint, nodes, directory, overlay, now, links, ledger, gossip };
        rig.call(Overlay::on_directory);
        rig
    }

    /// Returns what the overlay asks of the shell.
    fn call(&mut self, call: impl FnOnce(&mut Overlay, &mut Context)) -> Vec<Output> {
        let Self { overlay, now, links, ledger, gossip, .. } = self;
        let (cx, mut outputs) = (&mut Context { now: *now, links, ledger, gossip }, Vec::new());
        call(overlay, cx);
        while let Some(action) = overlay.poll() {
            match action {
                Action::Output(output) => outputs.push(output),
                Action::Closed(_, link) => overlay.on_closed(cx, &link),
                Action::Replay(id, Frame::Place(place)) => overlay.on_place(cx, id, *place),
                Action::Replay(id, frame) => overlay.on_early_frame(cx, id, frame),
                _ => {}
            }
        }
        cx.links.check();
        outputs
    }

    fn id(&self, node: usize) -> NodeId {
        self.nodes[node].0.id()
    }

    fn is_near(&self, node: usize) -> bool {
        self.links.cell().distance(self.directory.position_of(&self.id(node))) == 0
    }

    fn hello(&self, node: usize) -> Hello {
        Hello {
            software: crate::wire::meeting::Software::ours(),
            credential: Some(self.nodes[node].1.clone()),
            introduction: <_>::default(),
            address: Some(address(node)),
            directory: self.directory.version(),
            clock: self.now.wall,
            checkpoint: None,
            seeks: None,
            forks: Vec::new(),
        }
    }

    /// A link to `node` comes up. Its welcome overtakes its hello.
    fn meet(&mut self, id: u64, node: usize, dialed: bool, seeks: Option<Seeks>) -> Vec<Output> {
        let (id, peer) = (LinkId(id), self.id(node));
        let cell = self.links.cell().at(self.directory.position_of(&peer));
        let place =
            Place { revision: 1, cell, welcome: Welcome::Neighbour, contacts: <_>::default() };
        let hello = Hello { seeks, ..self.hello(node) };
        self.call(|overlay, cx| {
            overlay.on_link_up(cx, id, peer, address(node), dialed);
            overlay.on_early_frame(cx, id, Frame::Place(Box::new(place)));
            overlay.on_early_frame(cx, id, Frame::Hello(Box::new(hello)));
        })
    }

    /// `node` calls from the machine `host`, and shows no credential.
    fn lets_stranger_in(&mut self, node: usize, host: u8) -> bool {
        let (id, peer) = (LinkId(node as u64), self.id(node));
        let hello = Hello { credential: None, ..self.hello(node) };
        let outputs = self.call(|overlay, cx| {
            overlay.on_link_up(cx, id, peer, ([127, 9, 9, host], node as u16).into(), false);
            overlay.on_early_frame(cx, id, Frame::Hello(Box::new(hello)));
        });
        place(&outputs).welcome != Welcome::NoRoom
    }
}

fn place(outputs: &[Output]) -> &Place {
    let places = outputs.iter().filter_map(|output| match output {
        Output::Send { frame: Frame::Place(place), .. } => Some(place),
        _ => None,
    });
    places.last().expect("every hello is answered")
}

#[test]
fn a_node_needs_every_keeper_of_every_topic_in_its_cell() {
    for me in [0, 1, 100, 101, 102] {
        let rig = Rig::new(me);
        let span = rig.links.cell().span();
        for position in [span.first, span.last, span.first + (span.last - span.first) / 2] {
            let mut keepers = rig.directory.group(position).keepers.iter();
            assert!(keepers.all(|id| *id == rig.id(me) || rig.links.keepers().contains(id)));
        }
    }
}

#[test]
fn a_store_introduces_itself_and_each_node_of_its_cell_in_turn() {
    let mut rig = Rig::new(0);
    let (near, far): (Vec<_>, Vec<_>) = (STORES..400).partition(|&node| rig.is_near(node));
    near[..9].iter().for_each(|&node| drop(rig.meet(node as u64, node, false, None)));
    let callers = far
        .into_iter()
        .filter(|&node| rig.overlay.plan.role_of(&rig.directory, &rig.id(node)) == Role::Entry);
    let mut named = base::Map::<_, usize>::default();
    for node in callers.take(30).collect::<Vec<_>>() {
        let outputs = rig.meet(node as u64, node, false, Some(Seeks::Entry));
        let Place { welcome, contacts, .. } = place(&outputs);
        assert_eq!(*welcome == Welcome::Neighbour, contacts.is_empty());
        *named.entry(contacts.last().map(|it| it.id)).or_default() += 1;
    }
    assert_eq!(named.into_values().collect::<Vec<_>>(), [3; 10]);
}

#[test]
fn entries_are_bounded_but_a_cell_that_lacks_them_finds_room() {
    let mut rig = Rig::new(100);
    let seat = |node| rig.links.cell().at(rig.id(node).prefix());
    let last = rig.links.cell().others().last().unwrap();
    let far = (101..400).filter(|&node| !rig.is_near(node));
    let (late, crowd): (Vec<_>, Vec<_>) = far.partition(|&node| seat(node) == last);
    let mut welcomed = |nodes: &[usize]| {
        let welcome = |&&node: &&usize| {
            place(&rig.meet(node as u64, node, false, None)).welcome == Welcome::Neighbour
        };
        nodes.iter().filter(welcome).count()
    };
    assert_eq!((welcomed(&crowd), welcomed(&late)), (4 * 4 + 32, 2));
    assert_eq!(rig.links.len(), 50 + 64);
}

#[test]
fn of_two_links_that_cross_both_ends_keep_the_one_that_the_lower_id_dialed() {
    for (me, peer) in [(0, 1), (1, 0)] {
        for dialed_first in [true, false] {
            let mut rig = Rig::new(me);
            rig.meet(1, peer, dialed_first, None);
            rig.meet(2, peer, !dialed_first, None);
            let (_, link) = rig.links.to(&rig.id(peer)).unwrap();
            assert_eq!((rig.links.len(), link.dialed), (1, rig.id(me) < rig.id(peer)));
        }
    }
}

#[test]
fn a_revoked_member_loses_its_link_and_returns_as_a_stranger() {
    let mut rig = Rig::new(0);
    rig.meet(1, 99, false, None);
    rig.meet(2, 100, false, None);
    let revocation = rig.mint.founder(99 % 3).revoke(rig.nodes[99].1.chain()).unwrap();
    rig.gossip.revoke(rig.now.instant, revocation).unwrap();
    rig.call(Overlay::on_directory);
    assert_eq!(rig.links.ids(), [LinkId(2)]);
    rig.meet(3, 99, false, None);
    assert!(!rig.links[LinkId(3)].member);
}

#[test]
fn a_shortcut_is_dialed_once_carries_only_streams_and_closes_when_unused() {
    let mut rig = Rig::new(100);
    let far = |&store: &usize| !rig.links.keepers().contains(&rig.id(store));
    let store = (0..STORES).filter(far).find(|&store| {
        // Not one that it would ask for an entry.
        let seat = rig.overlay.plan.seat_of(&rig.directory, &rig.id(store));
        rig.directory.groups_in(seat.span()).nth(8).unwrap().keepers[0] == rig.id(store)
    });
    let (store, mut dials) = (store.unwrap(), 0);
    let id = rig.id(store);
    for _ in 0..6 {
        rig.now.instant = rig.now.instant + Duration::from_millis(500);
        rig.overlay.want_shortcut(rig.now.instant, &rig.links, id);
        let to_it = |it: &&Output| matches!(it, Output::Dial { peer, .. } if *peer == Some(id));
        dials += rig.call(Overlay::tick).iter().filter(to_it).count();
    }
    assert_eq!(dials, 1);
    rig.meet(1, store, true, None);
    assert!(rig.links.feed_to(&id).is_some() && rig.links.ready_to(&id).is_none());
    let position = rig.directory.position_of(&id);
    assert_eq!(rig.links.next_hop(position, 4, |_, _| Some(0.0)), None);
    for (minutes, links) in [(9, 1), (2, 0)] {
        rig.now.instant = rig.now.instant + Duration::from_secs(60 * minutes);
        rig.call(Overlay::tick);
        assert_eq!(rig.links.len(), links);
    }

    let mut host = Rig::new(store);
    host.meet(1, 100, false, Some(Seeks::Shortcut));
    assert!(host.links[LinkId(1)].is_shortcut());
}

#[test]
fn a_node_with_a_shortcut_to_every_store_of_a_cell_still_finds_an_entry_there() {
    let mut rig = Rig::new(100);
    let seat = |rig: &Rig, node| rig.overlay.plan.seat_of(&rig.directory, &rig.id(node));
    let cell = rig.links.cell().at(rig.links.cell().span().first ^ 1 << 63);
    for store in (0..STORES).filter(|&it| seat(&rig, it) == cell).collect::<Vec<_>>() {
        rig.overlay.want_shortcut(rig.now.instant, &rig.links, rig.id(store));
        rig.meet(store as u64 + 1, store, true, None);
    }
    let asked = rig.call(Overlay::tick).into_iter().find_map(|output| match output {
        Output::Send { link, frame: Frame::Overlay(note) } if matches!(*note, Note::Seek) => {
            Some(link)
        }
        _ => None,
    });
    let relay = (101..400).find(|&it| seat(&rig, it) == cell).unwrap();
    let (link, contact) = (asked.unwrap(), Contact { id: rig.id(relay), address: address(relay) });
    rig.now.instant = rig.now.instant + Duration::from_secs(1);
    let outputs = rig.call(|overlay, cx| {
        overlay.on_note(cx, link, Note::Introduced(Box::new([contact].into_iter().collect())));
        overlay.tick(cx);
    });
    assert!(
        outputs
            .iter()
            .any(|it| matches!(it, Output::Dial { peer, .. } if *peer == Some(contact.id)))
    );
}

#[test]
fn one_machines_strangers_leave_places_for_those_of_others() {
    let mut rig = Rig::new(0);
    let mut is_let_in = |node, host| rig.lets_stranger_in(node, host);
    assert_eq!((100..150).filter(|&node| is_let_in(node, 1)).count(), 32);
    assert_eq!((150..200).filter(|&node| is_let_in(node, 2)).count(), 8);
    assert_eq!((200..250).filter(|&node| is_let_in(node, node as u8)).count(), 30);
}

/// Whether a stranger gets in, once those of so many `machines` hold all places and none has to go.
fn has_place_beside(machines: usize) -> bool {
    let mut rig = Rig::new(0);
    assert!((100..132).all(|node| rig.lets_stranger_in(node, (node % machines) as u8)));
    let is_let_in = rig.lets_stranger_in(200, 200);
    (140..180).for_each(|node| _ = rig.lets_stranger_in(node, (node % machines) as u8));
    is_let_in && rig.links.get(LinkId(200)).is_some()
}

#[test]
fn the_strangers_of_fewer_machines_than_places_leave_one_for_another() {
    assert!((1..32).all(has_place_beside));
}

#[test]
fn one_serials_many_keys_leave_few_partners_to_dial() {
    let mut rig = Rig::new(0);
    let mut operator = rig.mint.operator();
    let near: Vec<_> = (STORES..400).filter(|&node| rig.is_near(node)).take(20).collect();
    for (turn, &node) in near.iter().enumerate() {
        if turn > 0 {
            rig.nodes[node].1 = operator.admit_nth(&rig.id(node), 0).unwrap();
        }
        rig.meet(node as u64, node, false, None);
        rig.call(|overlay, cx| overlay.on_link_down(cx, LinkId(node as u64)));
    }
    let kept = [&near[..1], &near[16..]].concat().into_iter().map(|node| rig.id(node));
    assert!(rig.overlay.absent.all().map(|it| it.id).eq(kept));
}

/// Store 0, whose fellows are 1, 2 and 3. It has links of those numbers to 1 and 2, and to node 100.
fn among_fellows() -> Rig {
    let mut rig = Rig::new(0);
    rig.overlay.set_wanted(rig.now.instant, (1..=3).map(|it| rig.id(it)).collect());
    [1, 2, 100].into_iter().for_each(|it| _ = rig.meet(it as u64, it, false, None));
    rig
}

#[test]
fn a_store_carries_packets_only_between_its_fellows_and_only_so_many() {
    let mut rig = among_fellows();
    let mut carried = |from: u64, to: usize| {
        let note = Note::Carry((&rig.id(to)).into(), vec![0; 1000].into());
        let mut ask = || rig.call(|overlay, cx| overlay.on_note(cx, LinkId(from), note.clone()));
        (0..1500).map(|_| ask().len()).sum::<usize>()
    };
    assert_eq!([carried(100, 1), carried(1, 100), carried(1, 3), carried(1, 2)], [0, 0, 0, 1000]);
}

#[test]
fn a_store_takes_carried_packets_only_from_a_fellow_and_by_a_fellow() {
    let mut rig = among_fellows();
    let mut taken = |carrier: u64, from: usize| {
        let note = Note::Carried((&rig.id(from)).into(), vec![0; 10].into());
        rig.call(|overlay, cx| overlay.on_note(cx, LinkId(carrier), note)).len()
    };
    assert_eq!([taken(100, 3), taken(1, 100), taken(1, 3)], [0, 0, 1]);
}
