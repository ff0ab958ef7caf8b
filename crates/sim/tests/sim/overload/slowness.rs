//! Delay that sending less would not shorten: a line that others fill, a long path, a slow sync.
//! And a queue, which it would.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Now, Refusal};
use mesh::{Command, Core, FeedPolicy, Input, Machine, Output, Reply, Start};
use sim::{Node, Settings, World};

use crate::readers::keepers;
use crate::{SECOND, lossy, topic};

const ONSET: Instant = Instant(40_000_000);
const USER: Node = Node(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    /// The node sees that all its round trips are late.
    Line,
    /// They are as short as they can be.
    Path,
    /// Every store's.
    Sync,
    /// Its neighbours state a backlog, though far less than they have come to have.
    Queue,
}

/// From the [`ONSET`], holds each frame or each sync back for the same time.
struct Slow {
    core: Core,
    cause: Cause,
    delay: Duration,
    held: VecDeque<(Instant, Input)>,
}

impl Machine for Slow {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        while let Some((_, input)) = self.held.pop_front_if(|it| it.0 <= now.instant) {
            if let (Cause::Line, &Input::Frame { link, .. }) = (self.cause, &input) {
                self.core.handle(now, Input::Lateness { delay: self.delay }, out);
                self.core.handle(now, Input::Slow { link, delay: self.delay }, out);
            }
            self.core.handle(now, input, out);
        }
        let is_slow = match self.cause {
            Cause::Line | Cause::Path | Cause::Queue => matches!(input, Input::Frame { .. }),
            Cause::Sync => matches!(input, Input::Appended { .. }),
        };
        if is_slow && now.instant >= ONSET {
            if let (Cause::Queue, &Input::Frame { link, .. }) = (self.cause, &input) {
                self.core.handle(now, Input::Slow { link, delay: SECOND / 5 }, out);
            }
            self.held.push_back((now.instant + self.delay, input));
        } else {
            self.core.handle(now, input, out);
        }
    }

    fn next_wake(&self) -> Instant {
        self.core.next_wake().min(self.held.front().map_or(Instant::MAX, |first| first.0))
    }
}

fn slowed(cause: Cause, millis: u64) -> World {
    slowed_at(|_, node| (node == USER) != (cause == Cause::Sync), 1, cause, millis)
}

fn slowed_at(
    is_slow: impl Fn(&World, Node) -> bool,
    relays: usize,
    cause: Cause,
    millis: u64,
) -> World {
    slowed_in(lossy(1, 5, relays), is_slow, cause, millis)
}

fn slowed_in(
    settings: Settings,
    is_slow: impl Fn(&World, Node) -> bool,
    cause: Cause,
    millis: u64,
) -> World {
    let (mut world, delay) = (World::new(settings), Duration::from_millis(millis));
    for node in world.nodes() {
        if is_slow(&world, node) {
            let slow = move |core| Slow { core, cause, delay, held: VecDeque::new() };
            world.set_build(node, Arc::new(move |it, now| Box::new(slow(Core::new(it, now)))));
        }
        world.start(node);
    }
    world.run_until(ONSET - 25 * SECOND);
    world
}

fn read(world: &mut World, number: usize) {
    let (topic, start) = (topic(number), Start::Latest);
    let read = Command::History { topic, start, limit: 5, max_bytes: 1 << 20, partial: false };
    world.command(USER, read);
}

/// Those of the last `asked` requests, which must all have been answered.
fn refusals(world: &mut World, asked: usize) -> Vec<Refusal> {
    world.run_for(10 * SECOND);
    let replies = world.replies();
    assert_eq!(replies.len(), asked);
    let refusal = |heard: sim::Heard| match heard.reply {
        Reply::Published(result) => result.err(),
        Reply::Page(result) => result.err(),
        other => panic!("{other:?}"),
    };
    replies.into_iter().filter_map(refusal).collect()
}

/// Runs `load` beside each cause, with delays up to `longest` ms. It returns how many requests it made.
fn assert_none_refused(longest: u64, load: impl Fn(&mut World) -> usize) {
    assert_none_refused_beside(
        [
            (Cause::Line, 300),
            (Cause::Line, longest),
            (Cause::Path, longest),
            (Cause::Sync, longest),
        ],
        load,
    );
}

fn assert_none_refused_beside<const N: usize>(
    cases: [(Cause, u64); N],
    load: impl Fn(&mut World) -> usize,
) {
    let refused = cases.map(|(cause, millis)| {
        let mut world = slowed(cause, millis);
        let asked = load(&mut world);
        let refusals = refusals(&mut world, asked);
        println!("{cause:?}, {millis} ms: {} of {asked}, {:?}", refusals.len(), refusals.last());
        refusals.len()
    });
    assert_eq!(refused, [0; N], "requests are refused");
}

#[test]
fn light_chat_is_not_refused_for_delay_that_it_does_not_cause() {
    use Cause::*;
    assert_none_refused_beside([(Line, 300), (Line, 1800), (Path, 1200), (Sync, 1800)], light_chat);
    // The next test asks for none.
    let mut world = slowed(Path, 1800);
    let asked = light_chat(&mut world);
    assert!(refusals(&mut world, asked).len() <= 6);
}

#[test]
#[should_panic(expected = "requests are refused")]
fn light_chat_is_not_refused_when_a_path_grows_by_almost_two_seconds() {
    for seed in 1..=20 {
        let mut world = slowed_in(lossy(seed, 5, 1), |_, node| node == USER, Cause::Path, 1800);
        let asked = light_chat(&mut world);
        assert_eq!(refusals(&mut world, asked), [], "requests are refused in seed {seed}");
    }
}

fn light_chat(world: &mut World) -> usize {
    world.run_until(ONSET);
    for _ in 0..20 {
        world.run_for(3 * SECOND);
        (0..4).for_each(|number| _ = world.send(USER, &topic(number), b"hello"));
        (0..4).for_each(|number| read(world, number));
    }
    20 * 8
}

#[test]
fn a_light_origin_refuses_at_its_gate_once_its_publishes_are_late_in_a_queue() {
    let mut world = slowed(Cause::Queue, 10_000);
    world.run_until(ONSET);
    for number in 0..50 {
        world.send(USER, &topic(number), b"hello");
        world.run_for(SECOND / 5);
    }
    let refusals = refusals(&mut world, 50);
    let wasted = refusals.iter().filter(|&&it| it != Refusal::Backlogged).count();
    assert!(wasted < 30, "{wasted} of 50 were sent in vain");
}

#[test]
fn a_user_opens_twenty_topics_at_once_on_a_node_that_has_long_been_slow() {
    assert_none_refused(1800, |world| {
        for _ in 0..45 {
            read(world, 0);
            world.run_for(SECOND);
        }
        (1..=20).for_each(|number| read(world, number));
        45 + 20
    });
}

#[test]
fn a_steady_load_of_many_users_is_not_refused_for_delay_that_it_does_not_cause() {
    assert_none_refused(1200, |world| {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1500 {
            world.send(USER, &topic(rng.usize(..100)), b"hello");
            world.run_for((SECOND / 20).mul_f64(-rng.f64().ln()));
        }
        1500
    });
}

#[test]
#[should_panic(expected = "the load is cut")]
fn a_load_that_begins_while_others_fill_the_line_is_not_refused() {
    let mut world = slowed(Cause::Line, 300);
    for _ in 0..45 {
        read(&mut world, 0);
        world.run_for(SECOND);
    }
    crate::offer(&mut world, &[USER], 20, 30 * SECOND);
    assert_eq!(refusals(&mut world, 45 + 600).len(), 0, "the load is cut");
}

/// Its own machine is busy too, so its users' publishes reach it in batches.
#[test]
fn a_busy_origin_is_not_shed_because_its_neighbours_fall_behind() {
    let cases = [(Cause::Queue, 1500, 25), (Cause::Queue, 600, 14), (Cause::Line, 300, 10)];
    let refused = cases.map(|(cause, millis, calm_s)| {
        let (settings, user) = (Settings { cells: Some(4), ..lossy(1, 16, 8) }, Node(16));
        let mut world = slowed_in(settings, |_, node| node == user, cause, millis);
        let (mut rng, mut sent) = (fastrand::Rng::with_seed(1), 0);
        world.run_until(ONSET - calm_s * SECOND);
        while world.now() < ONSET + 8 * SECOND {
            if world.now() > ONSET && millis > 1000 {
                world.inject(user, world.now(), Input::Lateness { delay: SECOND * 4 / 25 });
            }
            let count = rng.u32(1..30);
            (0..count).for_each(|_| _ = world.send(user, &topic(rng.usize(..1000)), b"hello"));
            world.run_for(SECOND * count / 550);
            sent += count as usize;
        }
        refusals(&mut world, sent).len()
    });
    assert_eq!(refused, [0; 3]);
}

/// The topic's first home gets to each frame 800 ms late, and knows it. The other four are idle.
#[test]
#[should_panic(expected = "streams stay with the slow store")]
fn a_crowd_of_streams_moves_off_a_store_that_is_behind() {
    let mut world = slowed_at(|world, node| node == keepers(world)[0], 20, Cause::Line, 800);
    let subscribe = |relay| world.subscribe(relay, &topic(0), None).unwrap();
    let streams: Vec<_> = (6..25).map(Node).map(subscribe).collect();
    let late_at = |world: &mut World, end: Instant| {
        while world.now() < end {
            world.publish(USER, &topic(0), b"chat").unwrap();
            world.run_for(SECOND / 2);
        }
        let (_, id) = world.send(USER, &topic(0), b"timed");
        world.run_for(Duration::from_millis(600));
        streams
            .iter()
            .filter(|it| world.events(**it).iter().all(|it| it.message.key.id != id))
            .count()
    };
    assert_eq!(late_at(&mut world, ONSET - 5 * SECOND), 0);
    assert_eq!(late_at(&mut world, ONSET + 30 * SECOND), 0, "streams stay with the slow store");
}

/// How many of 200 subscriptions are refused for each reason, after a `fault` of so many of five stores.
fn refusals_of(
    settings: Settings,
    count: usize,
    fault: impl Fn(&mut World, Node),
) -> base::Map<Refusal, usize> {
    let mut world = World::running(settings);
    let [reader, other] = world.relays().try_into().unwrap();
    world.stores().into_iter().take(count).for_each(|store| fault(&mut world, store));
    let subscribe = |number| Command::Subscribe { topic: topic(number), after: None };
    (0..200).for_each(|number| _ = world.command(reader, subscribe(number)));
    for number in 0..200 {
        let (topic, start) = (topic(number % 12), Start::Latest);
        world.command(
            other,
            Command::History { topic, start, limit: 50, max_bytes: usize::MAX, partial: false },
        );
        world.run_for(SECOND / 20);
    }
    let mut counts = base::Map::default();
    for heard in world.replies() {
        if let Reply::Subscribed(Err(reason)) = heard.reply {
            *counts.entry(reason).or_default() += 1;
        }
    }
    counts
}

/// Every topic has a feed, as where its keepers cannot ring.
#[test]
fn a_refused_subscription_tells_slow_keepers_from_absent_ones() {
    let feeds = FeedPolicy { spare: usize::MAX, ..<_>::default() };
    for (seed, ms) in (0..).zip([12, 30, 60, 120]) {
        let settings = || Settings { feeds, ..lossy(seed, 5, 2) };
        let slow =
            refusals_of(settings(), 5, |world, it| world.set_frame_time(it, SECOND / 1000 * ms));
        assert!(slow.keys().eq([&Refusal::Overloaded]), "{slow:?} at {ms} ms a frame");
        let dead = refusals_of(settings(), 3, World::power_cut);
        assert!(dead.keys().eq([&Refusal::Unreachable]), "{dead:?}");
    }
}

/// A watcher is a publish, so any node on its way may shed it.
#[test]
fn a_refused_subscription_to_a_quiet_topic_tells_slow_keepers_from_absent_ones() {
    for (seed, ms) in (0..).zip([12, 30, 12, 30, 60, 120]) {
        let settings = || lossy(seed, 5, 2);
        let slow =
            refusals_of(settings(), 5, |world, it| world.set_frame_time(it, SECOND / 1000 * ms));
        assert!(!slow.is_empty() && slow.keys().all(|it| it.is_for_load()), "{slow:?} at {ms} ms");
        // The next test asks for all.
        let dead = refusals_of(settings(), 3, World::power_cut);
        assert!(dead[&Refusal::Unreachable] >= 200 - FeedPolicy::default().spare, "{dead:?}");
    }
}

#[test]
fn no_subscription_of_a_crowd_to_dead_keepers_is_refused_for_load() {
    for seed in 0..200 {
        let dead = refusals_of(lossy(seed, 5, 2), 3, World::power_cut);
        assert!(dead.keys().eq([&Refusal::Unreachable]), "absence is called load: {dead:?}");
    }
}
