//! Nodes that send again what they once sent honestly: to be paid twice, or to have another charged.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use base::{Instant, Map, NodeId, Now, TopicId};
use checker::adversary::{Filter, Pass, claim, filter};
use ledger::Note;
use mesh::frame::{Batch, Item, Request};
use mesh::proof::Proof;
use mesh::{Command, Core, Frame, Input, LinkId, Output, Reply};
use sim::{Node, Settings, World};

use crate::{SECOND, account, lossy, offer, outcomes, topic};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Replaying {
    #[default]
    Nothing,
    Deliveries,
    Proofs,
    Checkpoints,
}

#[derive(Default)]
struct Tape {
    replaying: Replaying,
    replayed: usize,
    proofs: Map<LinkId, (u64, Proof)>,
    deliveries: Map<(LinkId, TopicId), Batch>,
    notes: Map<LinkId, Note>,
}

struct Replayer(Arc<Mutex<Tape>>);

impl Filter for Replayer {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let Output::Send { link, mut frame } = output else { return pass.outward(output) };
        let tape = &mut *self.0.lock().unwrap();
        let mut send = |frame| pass.outward(Output::Send { link, frame });
        match (&mut frame, tape.replaying) {
            (&mut Frame::Done { id, proof, .. }, Replaying::Nothing) => {
                tape.proofs.insert(link, (id, proof));
            }
            (&mut Frame::Done { id, slot, .. }, Replaying::Proofs) => {
                let Some(&(old, proof)) = tape.proofs.get(&link) else { return };
                tape.replayed += 1;
                send(claim(old, slot, proof));
                return send(claim(id, slot, proof));
            }
            (Frame::Done { .. }, _) => return,
            (Frame::Item { item: Item::Batch(batch), .. }, _) if batch.deliveries.is_empty() => {}
            (Frame::Item { item: Item::Batch(batch), .. }, Replaying::Nothing) => {
                tape.deliveries.insert((link, batch.topic), batch.clone());
            }
            (Frame::Item { item: Item::Batch(batch), .. }, replaying) => {
                let Some(old) = tape.deliveries.get(&(link, batch.topic)) else { return };
                tape.replayed += usize::from(replaying == Replaying::Deliveries);
                let number = batch.deliveries[0].number;
                *batch = old.clone();
                batch.deliveries[0].number = number;
            }
            (Frame::Ledger(note), Replaying::Nothing) => {
                if matches!(**note, Note::Propose { .. } | Note::Accept { .. }) {
                    tape.notes.insert(link, **note);
                }
            }
            (_, Replaying::Checkpoints) => {
                if let Some(note) = tape.notes.swap_remove(&link) {
                    tape.replayed += 1;
                    send(Frame::Ledger(Box::new(note)));
                }
            }
            _ => {}
        }
        send(frame);
    }
}

#[test]
fn a_replayed_proof_delivery_or_checkpoint_gains_nothing() {
    for replaying in [Replaying::Deliveries, Replaying::Proofs, Replaying::Checkpoints] {
        let (mut world, cheat) = (World::new(lossy(1, 5, 1)), Node(0));
        let (user, tape) = (world.relays()[0], Arc::new(Mutex::new(Tape::default())));
        let shared = tape.clone();
        world.set_build(
            cheat,
            Arc::new(move |setup, now| {
                filter(Box::new(Core::new(setup, now)), Replayer(shared.clone()))
            }),
        );
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        for number in 0..50 {
            world.subscribe(user, &topic(number), None).unwrap();
        }
        offer(&mut world, &[user], 50, 5 * SECOND);
        world.run_for(2 * SECOND);
        let before = account(&mut world, user, cheat);
        assert!(before.live.owed.send > 0 && before.live.owed.store > 0, "{before:?}");

        tape.lock().unwrap().replaying = replaying;
        // Long enough for the first deliveries to leave the subscriber's memory.
        offer(&mut world, &[user], 50, 40 * SECOND);
        world.run_for(10 * SECOND);
        assert!(tape.lock().unwrap().replayed > 0, "{replaying:?}");
        assert!(outcomes(&mut world, user).iter().all(Result::is_ok), "{replaying:?}");
        let after = account(&mut world, user, cheat);
        assert_eq!(after.live.owed, before.live.owed, "{replaying:?}");
    }
}

/// With each request, it sends again all those that it has carried and finished.
struct Echo {
    me: NodeId,
    carried: Vec<(Instant, LinkId, Request)>,
    sent: Arc<AtomicU64>,
}

impl Filter for Echo {
    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        let Output::Send { link, frame: Frame::Request(request) } = &output else {
            return pass.outward(output);
        };
        if request.work.origin() != self.me {
            self.carried.push((now.instant, *link, request.clone()));
        }
        pass.outward(output);
        for (_, link, old) in self.carried.iter().filter(|it| now.instant - it.0 > SECOND / 2) {
            let id = u64::MAX - self.sent.fetch_add(1, Relaxed);
            let frame = Frame::Request(Request { id, ..old.clone() });
            pass.outward(Output::Send { link: *link, frame });
        }
    }
}

#[test]
fn a_relay_cannot_spend_an_origins_allowance_by_replaying_its_requests() {
    let charged = |echoes: bool| {
        let settings = Settings { cells: Some(4), stores: 12, relays: 1, ..Settings::default() };
        let (mut world, sent) = (World::new(settings), Arc::new(AtomicU64::new(0)));
        for store in world.stores().into_iter().filter(|_| echoes) {
            let (me, sent) = (world.id(store), sent.clone());
            let build = move |setup, now| {
                let echo = Echo { me, carried: Vec::new(), sent: sent.clone() };
                filter(Box::new(Core::new(setup, now)), echo)
            };
            world.set_build(store, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let user = world.relays()[0];
        for number in 0..60 {
            world.publish(user, &topic(number), &[7; 8_000]).unwrap();
            world.history(user, &topic(number)).unwrap();
            world.run_for(SECOND);
        }
        assert_eq!(sent.load(Relaxed) > 100, echoes);
        let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
        let mut sum = (0, 0);
        for store in world.stores() {
            let call = world.command(store, Command::Operators);
            let Reply::Operators(all) = world.wait(call) else { panic!() };
            let own = all.operators.iter().filter(|it| it.id == operator);
            own.for_each(|it| sum = (sum.0 + it.disk.used, sum.1 + it.traffic.used));
        }
        sum
    };
    let (honest, echoed) = (charged(false), charged(true));
    assert!(
        10 * echoed.0 < 11 * honest.0 && 10 * echoed.1 < 11 * honest.1,
        "{echoed:?}, {honest:?}"
    );
}

/// Keeps the reads that it has carried, and sends them again to a keeper that has just linked anew.
#[derive(Clone)]
struct Hoarder {
    victim: (NodeId, membership::Credential),
    peers: Map<LinkId, NodeId>,
    carried: Vec<(NodeId, Request)>,
    due: Vec<(Instant, LinkId)>,
    /// The requests that it has sent again, and those that were served.
    counts: Arc<[AtomicU64; 2]>,
}

const HOARDED: u64 = 1 << 60;

impl Filter for Hoarder {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, peer, .. } => {
                self.peers.insert(link, peer);
                self.due.push((now.instant + 10 * SECOND, link));
            }
            Input::Frame { frame: Frame::Done { id: HOARDED.., .. }, .. } => {
                self.counts[1].fetch_add(1, Relaxed);
            }
            _ => {}
        }
        for (_, link) in self.due.extract_if(.., |it| it.0 <= now.instant) {
            for (_, old) in self.carried.iter().filter(|it| it.0 == self.peers[&link]) {
                let id = HOARDED + self.counts[0].fetch_add(1, Relaxed);
                let credential = Some(Box::new(self.victim.1.clone()));
                let frame = Frame::Request(Request { id, credential, ..old.clone() });
                pass.outward(Output::Send { link, frame });
            }
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Request(request) } = &output
            && request.work.origin() == self.victim.0
            && request.work.is_read()
        {
            self.carried.push((self.peers[link], request.clone()));
        }
        pass.outward(output);
    }
}

/// A network whose stores all hoard the reads of its one relay, and their counts.
fn among_hoarders(settings: Settings) -> (World, Node, Arc<[AtomicU64; 2]>) {
    let settings = Settings { cells: Some(4), stores: 12, relays: 1, ..settings };
    let (mut world, counts) = (World::new(settings), Arc::<[AtomicU64; 2]>::default());
    let user = world.relays()[0];
    let victim = (world.id(user), world.setup(user).credential.clone().unwrap());
    for store in world.stores() {
        let (peers, carried, due) = Default::default();
        let hoarder =
            Hoarder { victim: victim.clone(), peers, carried, due, counts: counts.clone() };
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), hoarder.clone());
        world.set_build(store, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(30 * SECOND);
    (world, user, counts)
}

fn restart(world: &mut World, store: Node) {
    world.kill(store);
    world.start(store);
    world.run_for(15 * SECOND);
}

fn restart_stores(world: &mut World) {
    world.stores().into_iter().for_each(|store| restart(world, store));
}

#[test]
fn a_relay_cannot_replay_old_requests_after_their_keeper_restarts() {
    let (mut world, user, counts) = among_hoarders(Settings::default());
    (0..60).for_each(|number| _ = world.history(user, &topic(number)).unwrap());
    world.run_for(40 * SECOND);
    restart_stores(&mut world);
    assert!(counts[0].load(Relaxed) > 5);
    assert_eq!(counts[1].load(Relaxed), 0);
}

#[test]
#[should_panic(expected = "served again")]
fn a_relay_cannot_replay_the_last_requests_before_their_keeper_crashed() {
    let (mut world, user, counts) = among_hoarders(Settings::default());
    for store in world.stores() {
        (0..60).for_each(|number| _ = world.history(user, &topic(number)).unwrap());
        restart(&mut world, store);
    }
    assert_eq!(counts[1].load(Relaxed), 0, "served again");
}

#[test]
fn what_a_relay_replays_after_a_crash_is_charged_to_its_origin_only_once() {
    let mut settings = Settings::default();
    // So small that every few reads have their meter saved.
    settings.ledger.monthly_traffic = base::Size(600_000_000);
    let (mut world, user, counts) = among_hoarders(settings);
    let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
    let charged = |world: &mut World, store| {
        let call = world.command(store, Command::Operators);
        let Reply::Operators(all) = world.wait(call) else { panic!() };
        all.operators.iter().find(|it| it.id == operator).map_or(0, |it| it.traffic.used)
    };
    for store in world.stores() {
        let start = 20 * store.0 as usize;
        for number in start..start + 20 {
            world.publish(user, &topic(number), &[7; 8_000]).unwrap();
            world.history(user, &topic(number)).unwrap();
        }
        let before = charged(&mut world, store);
        restart(&mut world, store);
        let after = charged(&mut world, store);
        assert!(after <= before, "{store}: {before} has become {after}");
    }
    assert!(counts[0].load(Relaxed) > 5);
}

#[test]
fn a_relay_cannot_replay_requests_from_its_origins_earlier_lives() {
    let (mut world, user, counts) = among_hoarders(Settings::default());
    for _ in 0..12 {
        (0..20).for_each(|number| _ = world.history(user, &topic(number)).unwrap());
        world.kill(user);
        world.start(user);
        world.run_for(40 * SECOND);
    }
    restart_stores(&mut world);
    assert!(counts[0].load(Relaxed) > 5);
    assert_eq!(counts[1].load(Relaxed), 0);
}
