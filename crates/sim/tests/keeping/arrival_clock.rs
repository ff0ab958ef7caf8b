//! Nobody can use the arrival clock up, and a network whose clock was used up goes on.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base::{Now, Stamp, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Build, Disk, EPOCH, Node, Settings, World};
use store::Answer;

use crate::revocation::with_revoked;
use crate::{SECOND, serves, topic};

fn filtered<F: Filter>(make: impl Fn() -> F + Send + Sync + 'static) -> Build {
    Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), make()))
}

/// Sends a beat with this arrival clock on each link, and nothing else of a keeper's.
struct Late(Frame);

impl Filter for Late {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, frame: Frame::Place(_) } = input {
            pass.outward(Output::Send { link, frame: self.0.clone() });
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(output, Output::Send { frame: Frame::Replica(_), .. }) {
            pass.outward(output);
        }
    }
}

/// Keeps the first beat that its store sends.
struct Spy(Arc<OnceLock<replica::Note>>);

impl Filter for Spy {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Replica(note), .. } = &output
            && note.is_beat()
        {
            self.0.get_or_init(|| *note.clone());
        }
        pass.outward(output);
    }
}

/// A beat from another network, with this arrival clock.
fn beat(time: u64) -> Frame {
    let (mut world, seen) = (World::new(Settings { seed: 99, ..<_>::default() }), Arc::default());
    let shared = Arc::clone(&seen);
    world.set_build(Node(0), filtered(move || Spy(Arc::clone(&shared))));
    world.nodes().for_each(|node| world.start(node));
    world.run_for(5 * SECOND);
    let mut note = serde_json::to_value(seen.get().unwrap()).unwrap();
    note["Beat"]["clock"] = serde_json::json!({ "basis": "InUse", "time": time });
    Frame::Replica(serde_json::from_value(note).unwrap())
}

fn send_late_beats(world: &mut World, nodes: &[Node], time: u64) {
    for &node in nodes {
        let beat = beat(time);
        world.set_build(node, filtered(move || Late(beat.clone())));
        world.start(node);
    }
    world.run_for(5 * SECOND);
    nodes.iter().for_each(|&node| world.kill(node));
    world.run_for(60 * SECOND);
}

/// How many messages a stream gives within 5 s, and how many a cursor gives that it had passed.
fn read(world: &mut World, relay: Node) -> (usize, usize) {
    let stream = world.subscribe(relay, &topic(0), None).unwrap();
    assert!(serves(world, relay));
    world.run_for(5 * SECOND);
    let cursor = world.page(relay, &topic(1), Start::Latest, 10).unwrap().newer;
    let late = world.seal(relay, world.now() - 10 * SECOND, &topic(1), b"late");
    let call = world.command(relay, Command::Publish(late));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    let page = world.page(relay, &topic(1), Start::After(cursor), 10).unwrap();
    assert!(page.complete && !page.expired);
    (world.events(stream).len(), page.messages.len())
}

/// Checks readers now, and an hour after a restart of five stores and their relay.
fn assert_that_readers_go_on(world: &mut World, relay: Node) {
    let soon = read(world, relay);
    (0..6).for_each(|node| world.stop(Node(node)));
    (0..6).for_each(|node| world.start(Node(node)));
    world.run_for(3600 * SECOND);
    assert_eq!([soon, read(world, relay)], [(1, 1); 2]);
}

fn after_two_revoked_keys_say(time: u64) {
    for seed in 0..3 {
        let (mut world, relay, revoked) = with_revoked(seed, 2);
        send_late_beats(&mut world, &revoked, time);
        assert_that_readers_go_on(&mut world, relay);
    }
}

#[test]
fn two_revoked_keys_cannot_use_the_arrival_clock_up() {
    after_two_revoked_keys_say(u64::MAX);
}

#[test]
fn two_revoked_keys_with_an_early_clock_change_nothing() {
    after_two_revoked_keys_say(1);
}

fn after_one_revoked_key_says(time: u64) {
    for seed in 0..3 {
        let (mut world, relay, revoked) = with_revoked(seed, 1);
        let cursor = world.page(relay, &topic(0), Start::Latest, 10).unwrap().newer;
        send_late_beats(&mut world, &revoked, time);
        assert!(serves(&mut world, relay));
        assert!(!world.page(relay, &topic(0), Start::After(cursor), 10).unwrap().expired);
    }
}

#[test]
fn a_revoked_key_cannot_make_cursors_expire() {
    after_one_revoked_key_says(u64::MAX);
}

#[test]
fn a_revoked_key_with_an_early_clock_makes_no_cursor_expire() {
    after_one_revoked_key_says(1);
}

/// They lead it past the ceiling, where a restart and an emptied store must still find it.
#[test]
fn two_keepers_cannot_use_the_arrival_clock_up() {
    let mut world = World::running(Settings { relays: 1, ..Settings::default() });
    let (relay, liars) = (world.relays()[0], [Node(0), Node(1)]);
    for _ in 0..5 {
        liars.iter().for_each(|&liar| world.kill(liar));
        send_late_beats(&mut world, &liars, u64::MAX);
        for liar in liars {
            world.set_build(liar, sim::honest());
            world.start(liar);
        }
        world.run_for(60 * SECOND);
    }
    assert_that_readers_go_on(&mut world, relay);
    world.kill(Node(2));
    world.swap_disk(Node(2), Disk::default());
    world.start(Node(2));
    world.run_for(20 * SECOND);
    liars.iter().for_each(|&liar| world.kill(liar));
    world.run_for(20 * SECOND);
    assert!(serves(&mut world, relay));
}

/// Says that the arrival clock shows this time, and that its messages were stored then.
struct Postdater(Stamp);

impl Filter for Postdater {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { result: Ok(Answer::Records { records, .. }), .. } = &mut input {
            records.iter_mut().for_each(|it| it.stored_at = self.0);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Replica(note), .. } = &mut output
            && note.is_beat()
        {
            let mut beat = serde_json::to_value(&note).unwrap();
            beat["Beat"]["clock"]["time"] = self.0.0.into();
            *note = serde_json::from_value(beat).unwrap();
        }
        pass.outward(output);
    }
}

const DAY: Duration = Duration::from_secs(86_400);

/// A network whose first store has stepped the clock by centuries, and a cursor from before.
fn stepped() -> (World, Start) {
    step(World::running(Settings { relays: 1, ..Settings::default() }))
}

fn step(mut world: World) -> (World, Start) {
    let relay = Node(5);
    let cursor = world.page(relay, &topic(0), Start::Latest, 10).unwrap().newer;
    (0..200).for_each(|number| _ = world.publish(relay, &topic(number), b"m").unwrap());
    world.stop(Node(0));
    world.set_build(Node(0), filtered(|| Postdater(EPOCH + 100_000 * DAY)));
    world.start(Node(0));
    world.run_for(10 * SECOND);
    (world, Start::After(cursor))
}

#[test]
fn a_keeper_that_steps_the_clock_hides_nothing_and_has_no_copy_kept_for_ever() {
    for seed in 0..8 {
        let (mut world, start) =
            step(World::running(Settings { seed, relays: 1, ..Settings::default() }));
        for store in (1..5).map(Node) {
            world.kill(store);
            world.swap_disk(store, Disk::default());
            world.start(store);
            world.run_for(30 * SECOND);
            let last = world.status(store).store.unwrap().log.last_stored;
            assert!(last < EPOCH + 31 * DAY, "it is dated {:?} ahead", last - EPOCH);
        }
        assert_eq!(world.page(Node(5), &topic(0), start, 10).unwrap().messages.len(), 1);
    }
}

#[test]
fn a_keeper_that_steps_the_clock_makes_no_cursor_expire() {
    let (mut world, start) = stepped();
    for _ in 0..2 {
        let page = world.page(Node(5), &topic(0), start.clone(), 10).unwrap();
        assert!(!page.expired, "it says that messages may have expired");
        (1..5).for_each(|store| world.power_cut(Node(store)));
        (1..5).for_each(|store| world.start(Node(store)));
        world.run_for(30 * SECOND);
    }
}

#[test]
fn a_keeper_that_steps_the_clock_makes_no_cursor_expire_once_its_fellows_have_new_disks() {
    let (mut world, start) = stepped();
    renew_disks(&mut world);
    let page = world.page(Node(5), &topic(0), start, 10).unwrap();
    assert!(!page.expired, "it says that messages may have expired");
}

/// Hears no fellow's count, nor what its arrival clock has shown.
struct Deaf;

impl Filter for Deaf {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(input, Input::Frame { frame: Frame::Keeper(_), .. }) {
            pass.inward(input);
        }
    }
}

/// Until then they cannot tell a step from the passing of time, and silence is the greater harm.
#[test]
fn new_disks_that_have_heard_no_count_make_no_cursor_expire_after_a_step() {
    let (mut world, start) = stepped();
    let keepers = world.setup(Node(5)).directory.group(topic(0).id().prefix()).keepers.clone();
    let keepers: Vec<_> = keepers.iter().map(|id| world.node(*id).unwrap()).collect();
    // A home could date no copy, and so would not be ready.
    keepers[3..].iter().for_each(|&spare| world.set_build(spare, filtered(|| Deaf)));
    renew_disks(&mut world);
    world.kill(keepers[0]);
    let page = world.page(Node(5), &topic(0), start, 10).unwrap();
    assert!(!page.expired, "it says that messages may have expired");
}

fn renew_disks(world: &mut World) {
    for store in (1..5).map(Node) {
        world.kill(store);
        world.swap_disk(store, Disk::default());
        world.start(store);
        world.run_for(30 * SECOND);
    }
}

/// Messages have expired there, so the new disks must learn what the clock showed before.
#[test]
fn in_an_old_network_with_new_disks_a_cursor_from_before_a_step_expires_after_a_retention() {
    let retention = 600 * SECOND;
    let mut world = World::running(Settings { relays: 1, retention, ..Settings::default() });
    world.run_for(2 * retention);
    let began = world.now();
    let (mut world, start) = step(world);
    renew_disks(&mut world);
    for (age, is_gone) in [(retention * 3 / 4, false), (retention + 5 * SECOND, true)] {
        world.run_until(began + age);
        let page = world.page(Node(5), &topic(0), start.clone(), 10).unwrap();
        assert_eq!(page.expired, is_gone);
    }
}

#[test]
fn a_cursor_lasts_a_whole_retention_however_often_a_keeper_steps_the_clock() {
    let retention = 3200 * SECOND;
    let mut world = World::running(Settings { relays: 1, retention, ..Settings::default() });
    world.run_for(retention);
    let mut cursors = Vec::new();
    for step in 1..60 {
        world.publish(Node(5), &topic(0), b"read").unwrap();
        cursors
            .push((world.now(), world.page(Node(5), &topic(0), Start::Latest, 1).unwrap().newer));
        world.stop(Node(0));
        world.set_build(Node(0), filtered(move || Postdater(EPOCH + step * DAY)));
        world.start(Node(0));
        world.run_for(10 * SECOND);
    }
    for (taken, cursor) in cursors {
        world.run_until(taken + retention - 30 * SECOND);
        let page = world.page(Node(5), &topic(0), Start::After(cursor), 1).unwrap();
        assert!(!page.expired, "it expires early");
    }
}

#[test]
fn a_cursor_from_before_a_step_lasts_a_whole_retention() {
    let retention = 1600 * SECOND;
    for phase in [20, 50, 80] {
        let mut world = World::running(Settings { relays: 1, retention, ..Settings::default() });
        world.run_for(retention + phase * SECOND);
        let began = world.now();
        let (mut world, start) = step(world);
        world.run_until(began + retention - 30 * SECOND);
        let page = world.page(Node(5), &topic(0), start, 10).unwrap();
        assert_eq!(page.messages.len(), 1);
        assert!(!page.expired, "it expires early");
    }
}

/// Writes its disk as a store did whose clock had run out.
struct Spent;

impl Filter for Spent {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        match &mut output {
            Output::Append(append) => append.arrived = Stamp::MAX,
            Output::NoteClock(clock) => *clock = Stamp::MAX,
            Output::Save { key, value: Some(value) } if key == b"r" => {
                let (len, today) = (codec::encoded_len(&EPOCH), EPOCH..EPOCH + 86_400 * SECOND);
                let is_time = |it: &[u8]| codec::decode(it).is_ok_and(|it| today.contains(&it));
                while let Some(at) = value.windows(len).position(is_time) {
                    value.splice(at..at + len, codec::encode(&Stamp::MAX));
                }
            }
            _ => {}
        }
        pass.outward(output);
    }
}

#[test]
fn a_network_whose_arrival_clock_was_used_up_goes_on() {
    for end in [World::stop, World::shut_down, World::kill, World::power_cut] {
        let mut world = World::new(Settings { relays: 1, ..Settings::default() });
        let (stores, relay) = (world.stores(), world.relays()[0]);
        stores.iter().for_each(|&store| world.set_build(store, filtered(|| Spent)));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let old = world.publish(relay, &topic(20), b"old").unwrap().0;
        for &store in &stores {
            end(&mut world, store);
            world.set_build(store, sim::honest());
        }
        stores.iter().for_each(|&store| world.start(store));
        world.run_for(30 * SECOND);
        assert_that_readers_go_on(&mut world, relay);
        assert_eq!(world.history(relay, &topic(20)).unwrap()[0].key.id, old);
    }
}
