//! What a revoked operator can no longer do, and what its revocation must not undo.

use std::net::SocketAddr;
use std::sync::Arc;

use base::{Identity, Instant, NodeId, Now, codec};
use membership::mint::{self, Mint};
use membership::{Allowance, Charter, Directory, Note};
use mesh::{Command, Core, Frame, Input, LinkId, Machine, Output, Reply};
use sim::{Node, Role, Settings, World};

use super::operators::{for_each_seed, serves};
use crate::revocation::{add_stores, invite, revoke, with_revoked};
use crate::{SECOND, lossy, topic};

#[test]
fn the_clocks_of_revoked_stores_stop_no_publish() {
    revoked_clocks(true);
}

#[test]
fn revoked_stores_with_right_clocks_stop_no_publish() {
    revoked_clocks(false);
}

fn revoked_clocks(faulty: bool) {
    for_each_seed(|seed| {
        let (mut world, _, revoked) = with_revoked(seed, 5);
        for node in revoked {
            world.set_clock(node, if faulty { 48 * 3600 * 1000 } else { 0 });
            world.start(node);
        }
        world.run_for(30 * SECOND);
        serves(&mut world, Node(0))
    });
}

/// A record as `key` would sign it. `kind` and `purpose` number the variants in `membership`.
fn signed(
    charter: &Charter,
    key: &Identity,
    (kind, purpose): (u8, u8),
    body: impl serde::Serialize,
) -> membership::Record {
    let mut text = b"ledgerpost 1 membership".to_vec();
    codec::encode_into(&(charter.network(), purpose, &body), &mut text);
    let signature = key.sign(&text);
    codec::decode(&codec::encode(&(kind, body, signature))).unwrap()
}

/// A stranger that hands on one more set of `records` every half second.
struct Courier {
    core: Core,
    gossip: membership::Gossip,
    setup: mesh::Setup,
    records: Vec<Vec<membership::Record>>,
    links: Vec<(LinkId, NodeId)>,
    next: Instant,
    sequence: u64,
}

impl Machine for Courier {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let send = |link, note| Output::Send { link, frame: Frame::Gossip(Box::new(note)) };
        match &input {
            Input::LinkUp { link, peer, .. } => self.links.push((*link, *peer)),
            Input::Frame { link, frame: Frame::Gossip(note) } => {
                if let Note::Compare { .. } | Note::Want { .. } = **note {
                    self.gossip.link_up(
                        now.instant,
                        NodeId([0; 32]),
                        self.gossip.directory().version(),
                    );
                    self.gossip.on_note(now.instant, NodeId([0; 32]), (**note).clone());
                    while let Some(action) = self.gossip.poll() {
                        if let membership::Action::Send {
                            note: note @ (Note::Offer { .. } | Note::Records { .. }),
                            ..
                        } = action
                        {
                            out.push(send(*link, note));
                        }
                    }
                }
                return;
            }
            _ => {}
        }
        self.core.handle(now, input, out);
        if self.next <= now.instant {
            (self.next, self.sequence) = (now.instant + SECOND / 2, self.sequence + 1);
            let all =
                self.gossip.directory().records().chain(self.records.pop().unwrap_or_default());
            let mesh::Setup { charter, identity, .. } = self.setup.clone();
            self.gossip =
                membership::Gossip::new(charter, identity, Directory::with(all), Vec::new());
            let note = Note::Version {
                sequence: self.sequence,
                version: self.gossip.directory().version(),
            };
            out.extend(self.links.iter().map(|it| send(it.0, note.clone())));
        }
    }

    fn next_wake(&self) -> Instant {
        self.next.min(self.core.next_wake())
    }
}

fn add_courier(world: &mut World, records: Vec<Vec<membership::Record>>) {
    let node = world.add(Role::Stranger);
    let build = move |setup: mesh::Setup, now| -> Box<dyn Machine> {
        let (charter, key) = (setup.charter.clone(), setup.identity.clone());
        let gossip = membership::Gossip::new(charter, key, Directory::default(), Vec::new());
        let (core, records) = (Core::new(setup.clone(), now), records.clone());
        let next = now.instant + SECOND;
        Box::new(Courier { core, gossip, setup, records, links: Vec::new(), next, sequence: 100 })
    };
    world.set_build(node, Arc::new(build));
    world.start(node);
}

/// Of 300 publishes in half a minute: those refused, those that took over 300 ms, and all.
fn slow_share(world: &mut World, node: Node) -> (usize, usize, usize) {
    world.replies();
    let sent: Vec<_> = (0..300)
        .map(|number| {
            let (at, call) = (world.now(), world.send(node, &topic(number), b"hi").0);
            world.run_for(SECOND / 10);
            (call, at)
        })
        .collect();
    world.run_for(10 * SECOND);
    let replies = world.replies();
    let reply = |call| replies.iter().find(|it| it.call == call).unwrap();
    let refused =
        sent.iter().filter(|it| !matches!(reply(it.0).reply, Reply::Published(Ok(_)))).count();
    let slow = sent.iter().filter(|it| reply(it.0).at - it.1 > SECOND * 3 / 10).count();
    (refused, slow, sent.len())
}

#[test]
fn what_a_revoked_operator_signs_changes_nothing() {
    hand_on(true);
}

#[test]
fn a_stranger_that_hands_on_nothing_of_a_revoked_operators_changes_nothing() {
    hand_on(false);
}

fn hand_on(faulty: bool) {
    for_each_seed(|seed| {
        let wires = sim::Wires { loss: 0.02, ..<_>::default() };
        let mut world =
            World::running(Settings { seed, stores: 12, relays: 1, wires, ..Settings::default() });
        let (relay, (founder, mut eve)) = (world.relays()[0], invite(seed, 100));
        revoke(&mut world, &founder, &eve);
        let charter = world.setup(relay).charter.clone();
        let mut rng = fastrand::Rng::with_seed(seed);
        let store = |number| {
            let key = mint::identity(seed, "revoked", number);
            let (id, credential) = (key.id(), eve.admit(&key.id()).unwrap());
            let address = SocketAddr::from(([192, 0, 2, 1], 1));
            let places: Vec<u64> = (0..31).map(|_| rng.u64(..)).collect();
            vec![
                signed(&charter, &key, (0, 2), (id, &credential, address, 0u8, 1u32, true)),
                signed(&charter, &key, (3, 5), (id, &credential, 0u32, 1u64, places)),
            ]
        };
        let records = (0..if faulty { 100 } else { 0 }).map(store).collect();
        add_courier(&mut world, records);
        match slow_share(&mut world, relay) {
            (0, ..=3, _) => Ok(()),
            it => Err(format!("refused, slow, all: {it:?}")),
        }
    });
}

#[test]
fn a_revoked_store_says_when_it_has_handed_over() {
    let mut world = World::running(Settings::default());
    let (founder, mut eve) = invite(0, 8);
    let store = add_stores(&mut world, &mut eve, 1)[0];
    serves(&mut world, Node(0)).unwrap();
    revoke(&mut world, &founder, &eve);
    let status = world.status(store);
    assert!(status.store.unwrap().replica.handed_over);
    assert!(status.not_ready.unwrap().ends_with("stop it"));
}

/// Among four stores, three die in turn and are voted out and replaced. Then the fourth goes.
fn last_founder_goes(seed: u64, revoked: bool) {
    let mut settings = Settings { encode: false, ..lossy(seed, 4, 1) };
    settings.replica.vote_out_after = 20 * SECOND;
    let mut world = World::running(settings);
    let relay = world.relays()[0];
    (0..20).for_each(|n| _ = world.publish(relay, &topic(n), b"m").unwrap());
    for dead in [3, 2, 1] {
        world.kill(Node(dead));
        world.run_for(40 * SECOND);
        let store = world.add(Role::Store);
        world.start(store);
        world.run_for(20 * SECOND);
    }
    let mut mint = Mint::new("simulated", fastrand::Rng::with_seed(seed).u64(..), 5);
    let first = mint.operator_with(Allowance { operators: 1, nodes: 8 });
    let revocation = Box::new(mint.founder(0).revoke(first.chain()).unwrap());
    world.command(Node(0), if revoked { Command::Revoke(revocation) } else { Command::Leave });
    world.run_for(300 * SECOND);
    assert_eq!(world.status(relay).stores, 3, "seed {seed}");
    assert!((0..20).all(|n| world.history(relay, &topic(n)).is_ok()), "seed {seed}");
}

#[test]
fn a_revocation_brings_no_dead_stores_back_to_stop_a_group() {
    (0..10).for_each(|seed| last_founder_goes(seed, true));
}

#[test]
fn a_founders_last_store_that_leaves_brings_no_dead_stores_back_to_stop_a_group() {
    (0..10).for_each(|seed| last_founder_goes(seed, false));
}
