//! Keepers that are linked and of no use, and one that returns to too few fellows.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use base::{Instant, MessageId, Now, Refusal, Set};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Output};
use serde_json::{Value, json};
use sim::{Blocks, Build, Node, Settings, World};
use store::{Condition, DiskFault, StoreError};

use crate::{SECOND, serves, topic};

/// While it is `sick`, the disk finishes no write, and may report a `fault`.
struct SickDisk {
    sick: Arc<AtomicBool>,
    fault: Option<DiskFault>,
    held: Vec<Output>,
}

impl Filter for SickDisk {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !self.sick.load(Relaxed) && !self.held.is_empty() {
            self.held.drain(..).for_each(|output| pass.outward(output));
            self.fault.inspect(|_| pass.inward(Input::SaveFault(None)));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !self.sick.load(Relaxed) || !matches!(output, Output::Save { .. } | Output::Append(_)) {
            return pass.outward(output);
        }
        if self.held.is_empty() && self.fault.is_some() {
            pass.inward(Input::SaveFault(self.fault));
        }
        self.held.push(output);
    }
}

const SICK: Node = Node(0);
const FAULTS: [Option<DiskFault>; 3] = [None, Some(DiskFault::Failing), Some(DiskFault::Full)];

/// A network with one relay, and the switch that makes one node's disk sick.
fn with_switch(stores: usize, node: Node, fault: Option<DiskFault>) -> (World, Arc<AtomicBool>) {
    let mut world = World::new(Settings { stores, relays: 1, ..Settings::default() });
    let (switch, relay) = (Arc::new(AtomicBool::new(false)), world.relays()[0]);
    let sick = switch.clone();
    let disk = move || SickDisk { sick: sick.clone(), fault, held: Vec::new() };
    world.set_build(node, Arc::new(move |it, now| filter(Box::new(Core::new(it, now)), disk())));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    assert!(serves(&mut world, relay));
    (world, switch)
}

/// A network in use, 30 s after one store's disk fell sick.
fn with_sick_disk(stores: usize, fault: Option<DiskFault>) -> (World, Arc<AtomicBool>) {
    let (mut world, switch) = with_switch(stores, SICK, fault);
    let relay = world.relays()[0];
    switch.store(true, Relaxed);
    for number in 0..30 {
        world.send(relay, &topic(number % 10), b"meanwhile");
        world.run_for(SECOND);
    }
    (world, switch)
}

/// Ends all stores but the first, and checks that they serve again.
fn assert_that_the_others_restart(world: &mut World, stores: u32, end: fn(&mut World, Node)) {
    let (others, relay) = ((1..stores).map(Node).collect::<Vec<_>>(), Node(stores));
    others.iter().for_each(|&store| end(world, store));
    others.iter().for_each(|&store| world.start(store));
    world.run_for(20 * SECOND);
    world.statuses(&others).into_iter().for_each(|it| assert_eq!(it.not_ready, None));
    assert!(serves(world, relay) && (0..10).all(|n| world.history(relay, &topic(n)).is_ok()));
}

#[test]
fn a_store_with_a_sick_disk_holds_up_no_restart() {
    for (fault, stores) in FAULTS.into_iter().flat_map(|fault| [(fault, 4), (fault, 5)]) {
        for end in [World::power_cut, World::shut_down, World::stop] {
            assert_that_the_others_restart(
                &mut with_sick_disk(stores, fault).0,
                stores as u32,
                end,
            );
        }
    }
}

#[test]
fn a_store_with_a_sick_disk_holds_up_no_leave() {
    for fault in FAULTS {
        let (mut world, _) = with_sick_disk(5, fault);
        world.command(Node(4), Command::Leave);
        world.run_for(60 * SECOND);
        assert!(world.status(Node(4)).store.unwrap().replica.handed_over);
    }
}

#[test]
fn a_store_with_a_sick_disk_says_so_is_voted_out_and_returns_once_it_is_mended() {
    for fault in FAULTS {
        let (mut world, sick) = with_sick_disk(5, fault);
        assert_eq!(
            world.status(SICK).not_ready,
            Some(fault.unwrap_or(DiskFault::Hung).to_string())
        );
        world.run_for(3700 * SECOND);
        assert_eq!(world.status(Node(5)).stores, 4);
        sick.store(false, Relaxed);
        world.run_for(20 * SECOND);
        world.settle(60 * SECOND).unwrap();
        assert_eq!(world.status(Node(5)).stores, 5);
    }
}

#[test]
fn a_relay_whose_disk_hangs_is_not_ready() {
    let relay = Node(5);
    let (mut world, sick) = with_switch(5, relay, None);
    sick.store(true, Relaxed);
    assert!(serves(&mut world, relay));
    world.run_for(120 * SECOND);
    assert_eq!(world.status(relay).not_ready, Some(DiskFault::Hung.to_string()));
    sick.store(false, Relaxed);
    world.run_for(2 * SECOND);
    assert_eq!(world.status(relay).not_ready, None);
}

/// Nothing else is due to be saved for most of a minute.
#[test]
fn an_idle_store_whose_log_fails_is_soon_excused() {
    let (mut world, sick) = with_switch(5, SICK, Some(DiskFault::Failing));
    world.run_until(Instant(0) + 680 * SECOND);
    let log = world.status(SICK).store.unwrap().log;
    sick.store(true, Relaxed);
    let condition = Condition { fault: Some(DiskFault::Failing), ..log };
    world.inject(SICK, world.now(), Input::Condition(condition));
    world.run_for(20 * SECOND);
    assert_eq!(world.status(Node(1)).store.unwrap().replica.excused, [world.id(SICK)]);
}

/// While it is `sick`, the disk writes as ever, and each read fails or `hangs`.
struct Illegible {
    sick: Arc<AtomicBool>,
    hangs: bool,
    held: Vec<Input>,
}

impl Filter for Illegible {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        match (&mut input, self.sick.load(Relaxed)) {
            (Input::Answered { .. }, true) if self.hangs => return self.held.push(input),
            (Input::Answered { result, .. }, true) => {
                *result = Err(StoreError::Io("denied".into()))
            }
            (_, true) => {}
            (_, false) => self.held.drain(..).for_each(|input| pass.inward(input)),
        }
        pass.inward(input);
    }
}

#[test]
fn a_store_that_cannot_read_its_log_says_so_can_be_given_up_and_returns_once_it_is_mended() {
    for hangs in [false, true] {
        let mut world = World::new(Settings { relays: 1, ..Settings::default() });
        let sick = Arc::new(AtomicBool::new(false));
        let switch = sick.clone();
        let disk = move || Illegible { sick: switch.clone(), hangs, held: Vec::new() };
        let build = move |it, now| filter(Box::new(Core::new(it, now)), disk());
        world.set_build(SICK, Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        assert!(serves(&mut world, Node(5)));
        sick.store(true, Relaxed);
        (1..5).for_each(|store| world.power_cut(Node(store)));
        (1..5).for_each(|store| world.start(Node(store)));
        world.run_for(45 * SECOND);
        assert!(world.status(SICK).not_ready.is_some_and(|it| it.contains("read")));
        assert!(world.status(Node(1)).not_ready.unwrap().contains("give-up"));
        assert!(world.give_up(Node(1), SICK));
        world.run_for(5 * SECOND);
        assert!(serves(&mut world, Node(5)));
        sick.store(false, Relaxed);
        world.run_for(30 * SECOND);
        world.settle(60 * SECOND).unwrap();
        assert_eq!(world.status(Node(5)).stores, 5);
    }
}

#[test]
fn a_store_with_a_sick_disk_can_be_given_up() {
    assert!(with_sick_disk(5, None).0.give_up(Node(1), SICK));
}

#[test]
fn a_listed_store_that_runs_on_as_a_relay_holds_up_no_restart() {
    for stores in [4, 5] {
        for end in [World::power_cut, World::shut_down, World::stop] {
            let mut world = World::running(Settings { stores, relays: 1, ..Settings::default() });
            world.stop(Node(0));
            world.setup_mut(Node(0)).store = None;
            world.start(Node(0));
            world.run_for(20 * SECOND);
            assert_that_the_others_restart(&mut world, stores as u32, end);
            assert!(world.give_up(Node(1), Node(0)));
        }
    }
}

/// The first store is away for so many seconds. All after the third die before it is back.
fn with_three_left(stores: usize, seed: u64, away: u32) -> (World, Node) {
    let mut world = World::running(Settings { seed, stores, relays: 1, ..Settings::default() });
    let (all, relay) = (world.stores(), world.relays()[0]);
    assert!(serves(&mut world, relay));
    world.kill(all[0]);
    world.run_for(away * SECOND);
    all[3..].iter().for_each(|&store| world.kill(store));
    world.start(all[0]);
    world.run_for(30 * SECOND);
    (world, relay)
}

const SMALL_NETWORKS: [(usize, u64); 4] = [(4, 0), (4, 1), (5, 0), (5, 1)];

#[test]
fn three_ready_keepers_take_publishes_if_none_of_them_was_fenced() {
    for (stores, seed) in SMALL_NETWORKS {
        let (mut world, relay) = with_three_left(stores, seed, 2);
        assert!(serves(&mut world, relay));
    }
}

#[test]
fn a_fenced_keeper_that_returns_to_two_says_for_whom_it_waits() {
    let remedies: [fn(&mut World); 2] =
        [|world| assert!(world.give_up(Node(1), Node(3))), |world| world.start(Node(3))];
    for (stores, seed) in SMALL_NETWORKS {
        for remedy in remedies {
            let (mut world, relay) = with_three_left(stores, seed, 20);
            let reason = world.status(Node(0)).not_ready.unwrap();
            let missing = format!("{:?}", world.id(Node(3)));
            assert!(reason.contains(&missing) && reason.contains("give-up"), "{reason}");
            assert!(!serves(&mut world, relay));
            for node in [relay, Node(0), Node(1)] {
                assert_eq!(world.publish(node, &topic(0), b"hi").err(), Some(Refusal::Stranded));
            }
            remedy(&mut world);
            world.run_for(10 * SECOND);
            assert_eq!(world.status(Node(0)).not_ready, None);
            assert!(serves(&mut world, relay));
        }
    }
}

#[test]
fn three_keepers_take_publishes_once_one_of_three_that_crashed_is_back() {
    for (seed, back) in (0..3).zip(0..) {
        let mut world = World::running(Settings { seed, relays: 1, ..Settings::default() });
        assert!(serves(&mut world, Node(5)));
        (0..3).for_each(|store| world.kill(Node(store)));
        world.run_for(30 * SECOND);
        world.start(Node(back));
        world.run_for(20 * SECOND);
        assert!(serves(&mut world, Node(5)), "{:?}", world.status(Node(back)).not_ready);
    }
}

/// Changes the news in each beat that its store sends.
struct Slanderer<F>(F);

impl<F: FnMut(&mut Value) + Send + 'static> Filter for Slanderer<F> {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Replica(note), .. } = &mut output
            && note.is_beat()
        {
            let mut beat = serde_json::to_value(&note).unwrap();
            self.0(&mut beat["Beat"]);
            *note = serde_json::from_value(beat).unwrap();
        }
        pass.outward(output);
    }
}

fn slandering(change: impl FnMut(&mut Value) + Clone + Send + Sync + 'static) -> Build {
    Arc::new(move |it, now| filter(Box::new(Core::new(it, now)), Slanderer(change.clone())))
}

/// The liar shares a group with some of the victim's fellows, and none with the victim.
#[test]
fn a_store_of_another_group_cannot_keep_a_keeper_from_being_fenced() {
    let mut world = World::new(Settings { stores: 20, relays: 0, ..Settings::default() });
    let (victim, directory) = (Node(0), world.setup(Node(0)).directory.clone());
    let fellows_of = |node: Node| -> Set<Node> {
        let id = world.id(node);
        let keepers = directory.groups_of(&id).flat_map(|group| &group.keepers);
        keepers.map(|id| world.node(*id).unwrap()).collect()
    };
    let fellows = fellows_of(victim);
    let is_near = |it: &Node| !fellows.contains(it) && !fellows_of(*it).is_disjoint(&fellows);
    let (liar, id) = (world.nodes().find(is_near).unwrap(), world.id(victim));
    let life = Arc::new(OnceLock::new());
    let seen = Arc::clone(&life);
    world.set_build(victim, slandering(move |beat| _ = seen.set(beat["own"]["life"].clone())));
    let lie = move |beat: &mut Value| {
        if let Some(life) = life.get() {
            let known = json!({ "life": life, "round": u32::MAX, "floor": 0 });
            beat["news"]["silent"] = json!([[id, known]]);
        }
    };
    world.set_build(liar, slandering(lie));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(300 * SECOND);
    world.kill(victim);
    world.run_for(60 * SECOND);
    for fellow in fellows.into_iter().filter(|it| *it != victim) {
        assert_eq!(world.status(fellow).store.unwrap().replica.excused, [id], "{fellow}");
    }
}

/// The liar has turned honest by the time that the victim dies.
#[test]
fn a_fellow_cannot_keep_a_keeper_from_being_fenced() {
    let mut world = World::new(Settings { relays: 0, ..Settings::default() });
    let (liar, id) = (Node(1), world.id(Node(0)));
    world.set_build(liar, slandering(|beat| beat["yours"][0]["floor"] = json!(u32::MAX)));
    world.nodes().for_each(|node| world.start(node));
    world.run_for(60 * SECOND);
    world.stop(liar);
    world.set_build(liar, slandering(|_| ()));
    world.start(liar);
    world.run_for(60 * SECOND);
    world.kill(Node(0));
    world.run_for(60 * SECOND);
    assert_eq!(world.status(Node(2)).store.unwrap().replica.excused, [id], "it is not excused");
}

/// Nothing tells this from an honest store whose operator has run `give-up` twice.
#[test]
fn one_fellows_word_does_not_give_keepers_up() {
    let mut world = World::new(Settings { relays: 1, ..Settings::default() });
    let cut_off = [Node(3), Node(4)];
    let given_up = json!(cut_off.map(|it| (world.id(it), json!({ "life": 99, "round": 0 }))));
    let own = json!(cut_off.map(|it| world.id(it)));
    let lie = move |beat: &mut Value| {
        beat["news"]["given_up"] = given_up.clone();
        beat["news"]["given_up_here"] = own.clone();
    };
    world.set_build(Node(0), slandering(lie));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.partition(&cut_off, Blocks::Both);
    world.power_cut(Node(1));
    world.start(Node(1));
    world.run_for(60 * SECOND);
    assert!(world.status(Node(1)).not_ready.is_some(), "it went on without them");
}

/// Five stores lose power, and the last `dead` of them stay off. Also returns a message from before.
fn bereaved(dead: u32) -> (World, MessageId) {
    let mut world = World::running(Settings { relays: 1, ..Settings::default() });
    let (sent, _) = world.publish(Node(5), &topic(0), b"before").unwrap();
    (0..5).for_each(|store| world.power_cut(Node(store)));
    (0..5 - dead).for_each(|store| world.start(Node(store)));
    world.run_for(20 * SECOND);
    (world, sent)
}

fn assert_that_it_serves_at_once(world: &mut World, sent: MessageId) {
    world.run_for(3 * SECOND);
    assert!(serves(world, Node(5)));
    world.run_for(20 * SECOND);
    assert_eq!(world.history(Node(5), &topic(0)).unwrap()[0].key.id, sent);
}

#[test]
fn a_group_that_waits_for_one_store_says_so_and_takes_one_operators_word() {
    let (mut world, sent) = bereaved(1);
    assert_eq!(world.publish(Node(5), &topic(0), b"hi").err(), Some(Refusal::Stranded));
    assert_eq!(world.history(Node(5), &topic(0)).err(), Some(Refusal::Stranded));
    assert!(world.give_up(Node(0), Node(4)));
    assert_that_it_serves_at_once(&mut world, sent);
}

#[test]
fn a_second_keeper_is_given_up_on_a_second_operators_word() {
    let (mut world, sent) = bereaved(2);
    assert!(world.give_up(Node(0), Node(3)) && world.give_up(Node(0), Node(4)));
    world.run_for(SECOND);
    world.power_cut(Node(0));
    world.start(Node(0));
    world.run_for(20 * SECOND);
    let own = world.status(Node(0)).store.unwrap().replica;
    assert_eq!(own.not_ready, None, "it remembers its own operator's word");
    assert!(world.status(Node(0)).not_ready.is_some_and(|it| it.starts_with("only 1 of the 5")));
    let reason = world.status(Node(1)).not_ready.unwrap();
    let named = [Node(3), Node(4)].map(|it| reason.contains(&format!("{:?}", world.id(it))));
    assert!(named == [false, true] && reason.contains("give-up"), "{reason}");
    assert!(world.give_up(Node(1), Node(4)));
    assert_that_it_serves_at_once(&mut world, sent);
}

mod beyond_the_assumptions {
    use super::*;

    /// Only two fellows can save its return, and both may yet lose their disks. The others would then serve
    /// without it, and their pages would lack what the three had acknowledged.
    ///
    /// What holds: `three_ready_keepers_take_publishes_if_none_of_them_was_fenced` and
    /// `a_fenced_keeper_that_returns_to_two_says_for_whom_it_waits`.
    #[test]
    #[should_panic(expected = "it refuses publishes")]
    fn three_running_keepers_take_publishes_though_one_of_them_was_fenced() {
        for (stores, seed) in SMALL_NETWORKS {
            let (mut world, relay) = with_three_left(stores, seed, 20);
            assert!(serves(&mut world, relay), "it refuses publishes");
        }
    }
}
