//! Members that try to have another charged for work, or nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::{Draft, Identity, Instant, Map, NodeId, Now, Size, Topic};
use checker::adversary::{Filter, Pass, claim, filter};
use ledger::{OperatorReport, Standing};
use membership::{Credential, View};
use mesh::frame::{Attempt, Path, Request, ShortId, Target, Work};
use mesh::proof::Proof;
use mesh::{Command, Core, Frame, Input, LinkId, Output, Reply};
use sim::{Node, Settings, World};

use crate::{SECOND, account, topic};

/// What `node` has charged the operator of `user`.
fn charged(world: &mut World, node: Node, user: Node) -> OperatorReport {
    let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
    operators(world, node).into_iter().find(|it| it.id == operator).unwrap()
}

fn operators(world: &mut World, node: Node) -> Vec<OperatorReport> {
    let call = world.command(node, Command::Operators);
    let Reply::Operators(all) = world.wait(call) else { panic!() };
    all.operators
}

/// Passes on publishes that `victim` never made. It has only the victim's credential, which is public.
#[derive(Clone)]
struct Impostor {
    on: Arc<AtomicBool>,
    me: Arc<Identity>,
    victim: (NodeId, Credential),
    /// The neighbour that is asked, and the keepers that are named. `None` is that neighbour.
    neighbour: NodeId,
    keepers: Vec<Option<ShortId>>,
    hangs_up: bool,
    link: Option<(LinkId, Instant)>,
    closing: Option<Instant>,
    count: u64,
}

fn secret(number: u64) -> Proof {
    u128::from(number).to_le_bytes().into()
}

impl Filter for Impostor {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::LinkUp { link, peer, .. } if *peer == self.neighbour => {
                self.link = Some((*link, now.instant + SECOND / 2))
            }
            // Its own request has come back. It gives the secret behind its lock, or lets it wait.
            Input::Frame { link, frame: Frame::Request(it) }
                if it.work.origin() == self.victim.0 && it.attempt.view == View(0) =>
            {
                let frame = claim(it.id, 0, secret(u64::from_le_bytes(it.attempt.nonce)));
                if self.keepers.len() == 1 {
                    pass.outward(Output::Send { link: *link, frame });
                }
                return;
            }
            _ => {}
        }
        pass.inward(input);
        let Some((link, _)) = self.link.filter(|it| it.1 <= now.instant && self.on.load(Relaxed))
        else {
            return;
        };
        if let Some(at) = self.closing {
            if at <= now.instant {
                (self.link, self.closing) = (None, None);
                pass.outward(Output::Close { link });
                pass.inward(Input::LinkDown { link });
            }
            return;
        }
        for _ in 0..50 {
            self.count += 1;
            let (origin, salt, payload) = (self.victim.0, self.count as u32, &[7; 60_000]);
            let draft = Draft { origin, sent_at: now.wall, salt, sender: "", payload };
            let lock = secret(self.count).lock();
            let frame = Frame::Request(Request {
                id: u64::MAX - self.count,
                attempt: Attempt { view: View(0), nonce: self.count.to_le_bytes() },
                path: Path::new(1, 1),
                need: 1,
                targets: self.keepers.iter().map(|&keeper| Target { keeper, lock }).collect(),
                work: Work::Store(topic(0).seal(draft, &self.me).unwrap().into()),
                credential: Some(Box::new(self.victim.1.clone())),
                express: <_>::default(),
            });
            pass.outward(Output::Send { link, frame });
        }
        self.link = Some((link, now.instant + SECOND / 10));
        self.closing = self.hangs_up.then_some(now.instant + SECOND / 10);
    }
}

/// Three stores, a victim that asks for nothing, and an impostor for each store. All are members.
/// The first keeper that an impostor names is itself or another store, and the `spare` is its store.
fn impersonate(to_itself: bool, spare: bool, hangs_up: bool, seconds: u32) -> (World, Node) {
    let mut settings = Settings { stores: 3, relays: 4, encode: false, ..Settings::default() };
    (settings.log.max_bytes, settings.ledger.monthly_traffic) = (1 << 30, Size(20_000_000_000));
    let (mut world, on) = (World::new(settings), Arc::new(AtomicBool::new(false)));
    let victim = world.relays()[3];
    for (number, relay) in world.relays().into_iter().take(3).enumerate() {
        let other = if to_itself { relay } else { Node((number as u32 + 1) % 3) };
        let impostor = Impostor {
            on: on.clone(),
            me: world.setup(relay).identity.clone(),
            victim: (world.id(victim), world.setup(victim).credential.clone().unwrap()),
            neighbour: world.id(Node(number as u32)),
            keepers: [Some((&world.id(other)).into()), None][..1 + usize::from(spare)].to_vec(),
            hangs_up,
            link: None,
            closing: None,
            count: 0,
        };
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), impostor.clone());
        world.set_build(relay, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    on.store(true, Relaxed);
    for _ in 0..20 * seconds {
        // Only so that the impostors have their turns.
        world.statuses(&world.relays()[..3]);
        world.run_for(SECOND / 20);
    }
    on.store(false, Relaxed);
    world.run_for(60 * SECOND);
    (world, victim)
}

#[test]
fn a_member_cannot_spend_anothers_disk_by_hanging_up_on_forged_requests() {
    for hangs_up in [false, true] {
        let (mut world, victim) = impersonate(true, true, hangs_up, 20);
        let disks = world.stores().into_iter().map(|it| charged(&mut world, it, victim).disk);
        let disks: Vec<_> = disks.collect();
        let published = world.publish(victim, &topic(1), &[7; 60_000]).map(drop);
        println!("hangs up: {hangs_up}, {disks:?}, {published:?}");
        assert!(disks.iter().all(|it| it.used == 0) && published.is_ok());
    }
}

#[test]
fn a_member_cannot_spend_anothers_traffic_with_locks_of_its_own_making() {
    for to_itself in [false, true] {
        let (mut world, victim) = impersonate(to_itself, false, false, 15);
        let sums = world.stores().into_iter().map(|it| charged(&mut world, it, victim));
        let sums: Vec<_> = sums.map(|it| (it.traffic, it.standing)).collect();
        let stream = world.subscribe(victim, &topic(1), None).map(drop);
        println!("to itself: {to_itself}, {sums:?}, {stream:?}");
        assert!(sums.iter().all(|it| it.0.used == 0) && stream.is_ok());
    }
}

#[test]
fn two_relays_cannot_make_a_store_their_debtor_for_copies_that_nobody_keeps() {
    let mut world = World::new(Settings { stores: 3, relays: 2, ..Settings::default() });
    let ([asker, payee], on) = (world.relays().try_into().unwrap(), Arc::<AtomicBool>::default());
    for (relay, on) in [(asker, on.clone()), (payee, Arc::default())] {
        let impostor = Impostor {
            on,
            me: world.setup(asker).identity.clone(),
            victim: (world.id(asker), world.setup(asker).credential.clone().unwrap()),
            neighbour: world.id(Node(0)),
            keepers: vec![Some((&world.id(payee)).into())],
            hangs_up: false,
            link: None,
            closing: None,
            count: 0,
        };
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), impostor.clone());
        world.set_build(relay, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    on.store(true, Relaxed);
    world.run_for(3 * SECOND);
    on.store(false, Relaxed);
    world.run_for(120 * SECOND);
    let report = account(&mut world, Node(0), payee);
    println!("{:?}, balance {}", report.standing, report.balance);
    assert_ne!(report.standing, Standing::InCredit);
}

/// The accomplice is a real store, so its proof is paid for. It says nothing of the origin.
#[test]
fn a_store_cannot_spend_anothers_traffic_by_proving_forged_requests() {
    let mut world = World::new(Settings { stores: 3, relays: 2, ..Settings::default() });
    let ([asker, victim], on) = (world.relays().try_into().unwrap(), Arc::<AtomicBool>::default());
    for (node, on) in [(asker, on.clone()), (Node(1), Arc::default())] {
        let impostor = Impostor {
            on,
            me: world.setup(asker).identity.clone(),
            victim: (world.id(victim), world.setup(victim).credential.clone().unwrap()),
            neighbour: world.id(Node(0)),
            keepers: vec![Some((&world.id(Node(1))).into())],
            hangs_up: false,
            link: None,
            closing: None,
            count: 0,
        };
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), impostor.clone());
        world.set_build(node, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    on.store(true, Relaxed);
    world.run_for(3 * SECOND);
    assert!(world.status(Node(0)).budgets.traffic.used > 1_000_000);
    assert_eq!(charged(&mut world, Node(0), victim).traffic.used, 0);
}

/// What a store sees of a `taker` that hangs up after each large publish, before the disk has synced.
struct HangUps {
    taker: NodeId,
    peers: Map<LinkId, NodeId>,
}

impl Filter for HangUps {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let ends = match &input {
            Input::LinkUp { link, peer, .. } => self.peers.insert(*link, *peer).and(None),
            Input::Frame { link, frame: Frame::Request(Request { work: Work::Store(it), .. }) } => {
                // A taker does not try again by another way.
                if it.bytes() > 50_000 && self.peers[link] != self.taker {
                    return;
                }
                (it.bytes() > 50_000).then_some(*link)
            }
            _ => None,
        };
        pass.inward(input);
        if let Some(link) = ends {
            pass.inward(Input::LinkDown { link });
            pass.outward(Output::Close { link });
        }
    }
}

#[test]
fn what_is_stored_is_charged_though_its_origin_hangs_up() {
    let mut world = World::new(Settings { stores: 3, relays: 1, ..Settings::default() });
    let (store, relay) = (Node(0), world.relays()[0]);
    let taker = world.id(relay);
    let build = move |setup, now| {
        filter(Box::new(Core::new(setup, now)), HangUps { taker, peers: Map::default() })
    };
    world.set_build(store, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    for _ in 0..10 {
        world.send(relay, &Topic::new("general").unwrap(), &[7; 60_000]);
        world.run_for(10 * SECOND);
    }
    let call = world.command(store, Command::Operators);
    let Reply::Operators(report) = world.wait(call) else { unreachable!() };
    let charged: u64 = report.operators.iter().map(|it| it.disk.used).sum();
    let stored = report.budgets.disk.unwrap().used;
    println!("{stored} bytes stored, {charged} charged");
    assert!(stored >= 600_000 && charged >= 600_000);
}

/// Adds made-up locks for other stores to each write that it hands to a keeper for another origin.
struct Padder {
    me: NodeId,
    stores: Vec<NodeId>,
    peers: Map<LinkId, NodeId>,
}

impl Filter for Padder {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::LinkUp { link, peer, .. } = input {
            self.peers.insert(link, peer);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Request(it) } = &mut output
            && it.work.origin() != self.me
            && it.path.paid() == 0
        {
            let others =
                self.stores.iter().filter(|&&id| id != self.me && id != self.peers[&*link]);
            let target = |id: &NodeId| Target { keeper: Some(id.into()), lock: secret(0).lock() };
            it.targets.extend(others.take(4).map(target));
            (it.path, it.need) = (Path::new(1, 1), 5);
        }
        pass.outward(output);
    }
}

#[test]
fn a_relay_cannot_spend_an_origins_traffic_by_adding_keepers_to_its_requests() {
    let spent = |pads: bool| {
        let settings = Settings { cells: Some(4), stores: 12, relays: 1, ..Settings::default() };
        let mut world = World::new(settings);
        let stores: Vec<_> = world.stores().into_iter().map(|it| world.id(it)).collect();
        for store in world.stores().into_iter().filter(|_| pads) {
            let (me, stores) = (world.id(store), stores.clone());
            let build = move |setup, now| {
                let padder = Padder { me, stores: stores.clone(), peers: Map::default() };
                filter(Box::new(Core::new(setup, now)), padder)
            };
            world.set_build(store, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let user = world.relays()[0];
        for number in 0..40 {
            world.publish(user, &topic(number), &[7; 50_000]).unwrap();
        }
        let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
        let reports = world.stores().into_iter().flat_map(|store| operators(&mut world, store));
        reports.filter(|it| it.id == operator).map(|it| it.traffic.used).sum::<u64>()
    };
    let (honest, padded) = (spent(false), spent(true));
    assert!(honest > 0 && 10 * padded < 11 * honest, "{padded}, and {honest} by honest relays");
}
