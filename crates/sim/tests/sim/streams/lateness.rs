//! A source that is only late causes little work, and one that withholds is still left or read past.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, Map, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Upstream;
use mesh::{Command, Core, FeedPolicy, Frame, Input, Output, Reply};
use sim::{Node, Settings, World};

use crate::{SECOND, lossy, topic};

pub type Kind = fn(&Frame) -> bool;
const ITEMS: Kind = |frame| matches!(frame, Frame::Item { .. });
const NEVER: Duration = Duration::from_secs(3600);

/// Counts the frames of one kind that its node sends, and holds those of another back for so long.
struct Tardy {
    counted: (Kind, Arc<AtomicUsize>),
    late: Option<(Kind, Duration)>,
    held: VecDeque<(Instant, Output)>,
}

impl Filter for Tardy {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        while let Some((_, output)) = self.held.pop_front_if(|it| it.0 <= now.instant) {
            pass.outward(output);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &output {
            self.counted.1.fetch_add(self.counted.0(frame).into(), Relaxed);
            if let Some((_, delay)) = self.late.filter(|it| it.0(frame)) {
                return self.held.push_back((now.instant + delay, output));
            }
        }
        pass.outward(output);
    }
}

#[derive(PartialEq)]
enum Late {
    /// That of the first topic.
    Root,
    All,
}

/// A [`late_world`] in which every topic has a feed, as where its keepers cannot ring.
fn world(
    settings: Settings,
    who: Late,
    late: (Kind, Duration),
    counted: Kind,
) -> (World, Arc<AtomicUsize>) {
    let feeds = FeedPolicy { spare: usize::MAX, ..settings.feeds };
    late_world(Settings { feeds, ..settings }, who, late, counted)
}

/// A world in which some nodes are `late`, and the count of all nodes' frames of a kind.
fn late_world(
    settings: Settings,
    who: Late,
    late: (Kind, Duration),
    counted: Kind,
) -> (World, Arc<AtomicUsize>) {
    let (mut world, count) = (World::new(settings), Arc::<AtomicUsize>::default());
    for node in world.nodes() {
        let (late, count) =
            ((who == Late::All || node == root(&world, 0)).then_some(late), count.clone());
        let build = move |setup, now| {
            let tardy = Tardy { counted: (counted, count.clone()), late, held: VecDeque::new() };
            filter(Box::new(Core::new(setup, now)), tardy)
        };
        world.set_build(node, Arc::new(build));
        world.start(node);
    }
    world.settle(60 * SECOND).unwrap();
    (world, count)
}

pub fn root(world: &World, number: usize) -> Node {
    let id = topic(number).id();
    let keepers = &world.setup(Node(0)).directory.group(id.prefix()).keepers;
    world.node(keepers[usize::from(id.0[15]) % 3]).unwrap()
}

/// Asks at once for 200 topics whose root is the late one, or is not. Returns how many start.
fn subscribe(world: &mut World, has_late_root: bool) -> usize {
    let fits = |number: &usize| (root(world, *number) == root(world, 0)) == has_late_root;
    for number in (0..).filter(fits).take(200).collect::<Vec<_>>() {
        world.command(world.relays()[0], Command::Subscribe { topic: topic(number), after: None });
    }
    world.run_for(10 * SECOND);
    world.replies().iter().filter(|it| matches!(it.reply, Reply::Subscribed(Ok(_)))).count()
}

#[test]
fn a_root_goes_live_without_a_late_witness_and_asks_it_only_once() {
    let asks = |it: &Frame| matches!(it, Frame::Subscribe { from: Upstream::Witness { .. }, .. });
    let (mut world, asked) = world(lossy(1, 5, 1), Late::Root, (ITEMS, 4 * SECOND), asks);
    assert_eq!(subscribe(&mut world, false), 200);
    (0..200).for_each(|number| _ = world.send(world.relays()[0], &topic(number), b"polled"));
    world.run_for(60 * SECOND);
    assert_eq!(asked.load(Relaxed), 4 * 200);
}

#[test]
fn many_streams_at_once_get_past_a_root_that_never_starts_them() {
    let (mut world, _) = world(lossy(1, 5, 1), Late::Root, (ITEMS, NEVER), ITEMS);
    assert_eq!(subscribe(&mut world, true), 200);
}

#[test]
fn where_every_keeper_is_late_a_stream_asks_two_and_takes_the_first_that_starts() {
    let asks = |it: &Frame| matches!(it, Frame::Subscribe { from: Upstream::Root { .. }, .. });
    let (mut world, asked) = world(lossy(1, 5, 1), Late::All, (ITEMS, 5 * SECOND / 2), asks);
    let started = subscribe(&mut world, true);
    assert!(started >= 190 && asked.load(Relaxed) <= 410, "{started} of {asked:?}");
}

/// Its subscribers and their entries have ten messages a second of other topics.
#[test]
fn a_busy_network_sends_few_tips_and_exposes_a_quiet_root_within_a_minute() {
    let quiet: Kind = |frame| frame.live_messages().any(|it| it.topic() == topic(0).id());
    let settings = Settings { cells: Some(4), ..lossy(1, 24, 16) };
    let (mut world, tips) =
        world(settings, Late::Root, (quiet, NEVER), |it| matches!(it, Frame::Tip { .. }));
    let readers = world.relays();
    let mut listen = |reader| {
        let all = (0..40).rev().map(|it| world.subscribe(reader, &topic(it), None).unwrap());
        all.collect::<Vec<_>>()[39]
    };
    let streams: Vec<_> = readers.iter().map(|&reader| listen(reader)).collect();
    for turn in 0..800 {
        if turn == 200 {
            tips.store(0, Relaxed);
            world.send(readers[0], &topic(0), b"withheld");
        }
        world.send(readers[turn % 16], &topic(1 + turn % 39), b"load");
        world.run_for(SECOND / 10);
    }
    assert!(streams.into_iter().all(|stream| world.events(stream).len() == 1));
    assert!(tips.load(Relaxed) < 4 * 600, "{tips:?} for 600 publishes");
}

/// Over `spread`, 16 nodes ask five slow stores for 1,024 streams. They retry those that are refused,
/// and all must have started after two minutes. Each node has `spare` feeds for quiet topics.
fn subscribe_at_slow_stores(spread: Duration, spare: usize) {
    const STREAMS: usize = 1024;
    let asks = |it: &Frame| matches!(it, Frame::Subscribe { from: Upstream::Root { .. }, .. });
    let settings =
        Settings { feeds: FeedPolicy { spare, ..Default::default() }, ..lossy(1, 5, 16) };
    let (mut world, asked) = late_world(settings, Late::All, (|_| false, NEVER), asks);
    let (stores, relays, began) = (world.stores(), world.relays(), world.now());
    stores.into_iter().for_each(|store| world.set_frame_time(store, SECOND / 100));
    let (mut unasked, mut waiting, mut live) = (Vec::from_iter(0..STREAMS), Map::default(), 0);
    while live < STREAMS && world.now() - began < 120 * SECOND {
        let passed = world.now() - began;
        for number in unasked.extract_if(.., |it| spread * *it as u32 <= passed * STREAMS as u32) {
            let subscribe = Command::Subscribe { topic: topic(number), after: None };
            waiting.insert(world.command(relays[number % relays.len()], subscribe), number);
        }
        world.run_for(SECOND / 5);
        for heard in world.replies() {
            match (waiting.swap_remove(&heard.call), heard.reply) {
                (Some(_), Reply::Subscribed(Ok(_))) => live += 1,
                (refused, _) => unasked.extend(refused),
            }
        }
    }
    assert!(live == STREAMS, "too few streams started: {live}, for {asked:?} requests to roots");
}

#[test]
fn a_crowd_that_subscribes_over_forty_seconds_at_slow_stores_gets_all_its_streams() {
    subscribe_at_slow_stores(40 * SECOND, usize::MAX);
}

#[test]
fn a_crowd_that_subscribes_at_once_at_slow_stores_gets_all_its_streams() {
    subscribe_at_slow_stores(Duration::ZERO, usize::MAX);
}

#[test]
fn a_crowd_at_slow_stores_gets_all_its_streams_without_feeds_too() {
    [40 * SECOND, Duration::ZERO].into_iter().for_each(|it| subscribe_at_slow_stores(it, 0));
}
