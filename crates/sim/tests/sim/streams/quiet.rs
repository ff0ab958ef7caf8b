//! Streams without a feed, which wait for a bell.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{MessageId, NodeId, Now, Refusal, Set, TopicId};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Call, Command, Core, FeedPolicy, Frame, Input, Notice, Output, Reply};
use sim::{Blocks, Disk, Node, Role, Settings, World};

use super::pairs;
use crate::readers::keepers;
use crate::{SECOND, lossy, topic};

const MINUTE: Duration = Duration::from_secs(60);

/// Every node does as one with many subscriptions.
fn lean(settings: Settings) -> Settings {
    Settings { feeds: FeedPolicy { spare: 0, ..FeedPolicy::default() }, ..settings }
}

/// What a node has asked of the network for itself: reads, watchers and feeds.
#[derive(Clone, Default)]
struct Asked(Arc<[AtomicUsize; 3]>);

impl Asked {
    fn take(&self) -> [usize; 3] {
        self.0.each_ref().map(|count| count.swap(0, Relaxed))
    }
}

#[derive(Clone)]
struct Counter {
    asked: Asked,
    node: NodeId,
    /// Links are tried out with reads of other topics.
    topics: Arc<Set<TopicId>>,
    /// A request goes to several keepers under one.
    nonces: Set<[u8; 8]>,
}

impl Filter for Counter {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let kind = match &output {
            Output::Send { frame: Frame::Request(Request { work, attempt, .. }), .. } => match work
            {
                _ if !self.nonces.insert(attempt.nonce) => None,
                Work::Read(it) => {
                    (it.origin == self.node && self.topics.contains(&it.topic)).then_some(0)
                }
                Work::Store(bundle) => (bundle[0].origin() == self.node).then_some(1),
            },
            Output::Send { frame: Frame::Subscribe { relayed: false, .. }, .. } => Some(2),
            _ => None,
        };
        kind.into_iter().for_each(|kind| _ = self.asked.0[kind].fetch_add(1, Relaxed));
        pass.outward(output);
    }
}

/// A network, its first relay, whose requests are counted, and its second.
fn counting(settings: Settings) -> (World, Node, Node, Asked) {
    let mut world = World::new(settings);
    let (reader, writer) = (world.relays()[0], world.relays()[1]);
    let (asked, topics) = (Asked::default(), Arc::new((0..1000).map(|n| topic(n).id()).collect()));
    let counter =
        Counter { asked: asked.clone(), node: world.id(reader), topics, nonces: Set::default() };
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), counter.clone());
    world.set_build(reader, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(MINUTE).unwrap();
    world.run_for(30 * SECOND);
    (world, reader, writer, asked)
}

fn heard(world: &mut World, stream: Call) -> Vec<MessageId> {
    world.events(stream).iter().map(|it| it.message.key.id).collect()
}

/// Publishes in the first topic, and has `stream` give just that within `limit`.
fn assert_comes(world: &mut World, (writer, stream): (Node, Call), limit: Duration, case: &str) {
    let (id, _) = world.publish(writer, &topic(0), b"anybody?").unwrap();
    world.run_for(limit);
    assert_eq!(heard(world, stream), [id], "{case}");
}

#[test]
fn quiet_subscriptions_cost_nothing_in_calm_or_when_a_tenth_fail() {
    let (mut world, reader, writer, asked) =
        counting(Settings { cells: Some(4), ..lossy(1, 40, 20) });
    let subscribe = |n| world.command(reader, Command::Subscribe { topic: topic(n), after: None });
    let streams: Vec<_> = (0..1000).map(subscribe).collect();
    world.run_for(30 * SECOND);
    let answers = world.replies().into_iter().map(|it| it.reply);
    assert_eq!(answers.filter(|it| matches!(it, Reply::Subscribed(Ok(_)))).count(), 1000);
    asked.take();

    let others = world.nodes().filter(|it| ![reader, writer].contains(it));
    let tenth: Vec<_> = others.step_by(10).collect();
    tenth.iter().for_each(|&node| world.power_cut(node));
    world.run_for(30 * SECOND);
    tenth.iter().for_each(|&node| world.start(node));
    world.run_for(30 * SECOND);
    let cut = world.partition(&[reader], Blocks::Both);
    world.run_for(30 * SECOND);
    world.heal(cut);
    world.run_for(30 * MINUTE);
    let [reads, watchers, feeds] = asked.take();
    // It checks one topic a minute, and the first subscriptions sooner.
    assert!(reads < 40 && watchers + feeds == 0, "{reads}, {watchers} and {feeds}");

    world.replies();
    let sent: Vec<_> = (0..1000).map(|n| world.send(writer, &topic(n), b"wake up").1).collect();
    world.run_for(10 * SECOND);
    for (stream, id) in streams.into_iter().zip(sent) {
        assert_eq!(heard(&mut world, stream), [id]);
    }
}

#[test]
fn a_lone_message_is_read_and_a_second_opens_a_feed_that_ends_after_ten_quiet_minutes() {
    let (mut world, reader, writer, asked) = counting(lean(Settings::default()));
    // Among so many it is not checked meanwhile.
    (1000..1200).for_each(|n| _ = world.subscribe(reader, &topic(n), None).unwrap());
    asked.take();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(asked.take(), [1, 1, 0]);
    for round in 0..3 {
        let mut costs = Vec::new();
        for _ in 0..4 {
            asked.take();
            assert_comes(&mut world, (writer, stream), SECOND / 2, "at once");
            costs.push(asked.take());
        }
        assert_eq!(costs, [[1, 0, 0], [1, 0, 1], [0; 3], [0; 3]], "round {round}");
        world.run_for(9 * MINUTE);
        assert_eq!(asked.take(), [0; 3]);
        // One read has its keepers ring again.
        world.run_for(2 * MINUTE);
        assert_eq!(asked.take(), [1, 0, 0]);
    }
    assert_eq!(world.notices(stream), []);
}

#[test]
fn a_subscription_to_a_topic_with_a_recent_message_has_a_feed_from_the_start() {
    let (mut world, reader, writer, asked) = counting(lean(Settings::default()));
    world.publish(writer, &topic(0), b"before").unwrap();
    world.run_for(5 * MINUTE);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    assert_eq!(asked.take()[2], 1);
    assert_comes(&mut world, (writer, stream), SECOND / 2, "fed");
    assert_eq!(asked.take(), [0; 3]);
}

#[test]
fn a_quiet_stream_is_hardly_late_whichever_two_keepers_die_before_or_after_it_begins() {
    for (down, is_before) in pairs().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = World::running(lean(Settings { cells: Some(4), ..lossy(1, 24, 4) }));
        let (reader, writer, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        down.iter().filter(|_| is_before).for_each(|&rank| world.power_cut(keepers[rank]));
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.run_for(20 * SECOND);
        down.iter().filter(|_| !is_before).for_each(|&rank| world.power_cut(keepers[rank]));
        assert_comes(&mut world, (writer, stream), 4 * SECOND, &format!("{down:?}, {is_before}"));
    }
}

/// Whether the stream's last word is that it is held up.
fn is_interrupted(world: &mut World, stream: Call) -> bool {
    matches!(world.notices(stream).last(), Some(Notice::Interrupted(_)))
}

#[test]
fn a_quiet_stream_says_when_it_is_cut_off_and_is_live_only_when_it_soon_has_what_it_missed() {
    for (seed, minutes) in (1..).zip([0, 1, 3, 8, 30]) {
        let mut world = World::running(lean(Settings { cells: Some(4), ..lossy(seed, 24, 4) }));
        let (reader, writer) = (world.relays()[0], world.relays()[1]);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let cut = world.partition(&[reader], Blocks::Both);
        let (missed, _) = world.publish(writer, &topic(0), b"meanwhile").unwrap();
        world.run_for(20 * SECOND);
        assert_eq!(world.notices(stream).last(), Some(&Notice::Interrupted(Refusal::Isolated)));
        world.run_for(minutes * MINUTE);
        world.heal(cut);
        let healed = world.now();
        while world.notices(stream).last() != Some(&Notice::Live) {
            assert!(world.now() - healed < 2 * MINUTE, "after {minutes} minutes");
            world.run_for(SECOND);
        }
        world.run_for(10 * SECOND);
        assert_eq!(heard(&mut world, stream), [missed], "after {minutes} minutes");
    }
}

#[test]
fn a_quiet_stream_that_is_cut_off_with_some_of_its_keepers_has_its_message_or_says_so() {
    for (seed, (beside, cells)) in (1..).zip(pairs().flat_map(|it| [(it, 1), (it, 4)])) {
        let mut world = World::running(lean(Settings { cells: Some(cells), ..lossy(seed, 24, 4) }));
        let (reader, writer, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.partition(&[reader, keepers[beside[0]], keepers[beside[1]]], Blocks::Both);
        world.publish(writer, &topic(0), b"over there").unwrap();
        world.run_for(20 * SECOND);
        assert!(is_interrupted(&mut world, stream), "{beside:?} in {cells} cells");
    }
}

#[test]
fn a_quiet_stream_says_when_all_five_of_its_keepers_are_cut_off() {
    let mut world = World::running(lean(Settings { cells: Some(4), ..lossy(1, 40, 4) }));
    let (keepers, mut streams) = (keepers(&world), Vec::new());
    for reader in world.relays() {
        // Among so many it is not checked meanwhile.
        (1..100).for_each(|n| _ = world.subscribe(reader, &topic(n), None).unwrap());
        streams.push(world.subscribe(reader, &topic(0), None).unwrap());
    }
    world.partition(&keepers, Blocks::Both);
    world.publish(keepers[0], &topic(0), b"over there").unwrap();
    world.run_for(2 * MINUTE);
    for stream in streams {
        assert_eq!(heard(&mut world, stream), []);
        assert!(is_interrupted(&mut world, stream), "it says nothing");
    }
}

#[test]
fn a_quiet_stream_has_what_came_while_its_node_was_paused() {
    for (seed, minutes) in (1..).zip([1, 5, 30]) {
        let mut world = World::running(lean(lossy(seed, 6, 2)));
        let (reader, writer) = (world.relays()[0], world.relays()[1]);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.pause(reader);
        let (missed, _) = world.publish(writer, &topic(0), b"meanwhile").unwrap();
        world.run_for(minutes * MINUTE);
        world.resume(reader);
        world.run_for(15 * SECOND);
        assert_eq!(heard(&mut world, stream), [missed], "after {minutes} minutes");
    }
}

struct Mute;

impl Filter for Mute {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(output, Output::Send { frame: Frame::Bell(_), .. }) {
            pass.outward(output);
        }
    }
}

#[test]
fn a_keeper_that_never_rings_holds_nothing_up_though_another_is_dead() {
    for [mute, dead] in pairs().flat_map(|[a, b]| [[a, b], [b, a]]) {
        let mut world = World::new(lean(lossy(1, 5, 2)));
        let (reader, writer, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mute);
        world.set_build(keepers[mute], Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.settle(MINUTE).unwrap();
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.power_cut(keepers[dead]);
        assert_comes(&mut world, (writer, stream), 3 * SECOND, &format!("{mute}, {dead}"));
    }
}

/// Sends its last bell again each time that it wakes.
#[derive(Default)]
struct Replayer(Option<(mesh::LinkId, Frame)>);

impl Filter for Replayer {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let (Some((link, frame)), Input::Wake) = (self.0.clone(), &input) {
            pass.outward(Output::Send { link, frame });
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: frame @ Frame::Bell(_) } = &output {
            self.0 = Some((*link, frame.clone()));
        }
        pass.outward(output);
    }
}

#[test]
fn a_bell_that_is_repeated_without_end_causes_few_reads() {
    let (mut world, reader, writer, asked) = counting(lean(lossy(1, 5, 2)));
    let home = keepers(&world)[0];
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Replayer::default());
    world.set_build(home, Arc::new(build));
    world.kill(home);
    world.start(home);
    world.run_for(30 * SECOND);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    assert_comes(&mut world, (writer, stream), SECOND, "the first");
    asked.take();
    world.run_for(20 * SECOND);
    assert!(asked.take()[0] < 10);
}

#[test]
fn a_watcher_outlasts_the_retention_and_its_stream_keeps_a_fresh_cursor() {
    let retention = 20 * MINUTE;
    let mut world = World::running(lean(Settings { retention, ..lossy(1, 5, 2) }));
    let (reader, writer) = (world.relays()[0], world.relays()[1]);
    let subscribe = |n| world.subscribe(reader, &topic(n), None).unwrap();
    let stream = (0..50).rev().map(subscribe).last().unwrap();
    world.run_for(4 * retention);
    let own = world.replies().into_iter().filter(|it| it.call == stream);
    let cursors = own.map(|it| match it.reply {
        Reply::Subscribed(Ok(cursor)) => *cursor,
        other => panic!("{other:?}"),
    });
    let after = mesh::Start::After(cursors.last().unwrap());
    assert!(!world.page(writer, &topic(0), after, 1).unwrap().expired);
    assert_comes(&mut world, (writer, stream), SECOND, "after four retentions");
}

#[test]
fn a_quiet_stream_is_rung_after_every_keeper_has_lost_its_disk_or_its_place() {
    let (mut world, reader, writer, _) = counting(lean(lossy(1, 5, 2)));
    // So many are not checked meanwhile.
    let subscribe = |n| world.subscribe(reader, &topic(n), None).unwrap();
    let streams: Vec<_> = (0..200).map(subscribe).collect();
    for keeper in keepers(&world) {
        world.kill(keeper);
        world.swap_disk(keeper, Disk::default());
        world.start(keeper);
        world.run_for(30 * SECOND);
    }
    for _ in 0..10 {
        let store = world.add(Role::Store);
        world.start(store);
        world.run_for(30 * SECOND);
    }
    let sent: Vec<_> = (0..200).map(|n| world.send(writer, &topic(n), b"wake up").1).collect();
    world.run_for(3 * SECOND);
    for (stream, id) in streams.into_iter().zip(sent) {
        assert_eq!(heard(&mut world, stream), [id]);
    }
}

#[test]
fn a_stream_that_never_keeps_a_feed_follows_its_topic_through_chapters() {
    let feeds = FeedPolicy { spare: 0, linger: Duration::ZERO };
    let mut world = World::running(Settings { feeds, largest_chapter: 2000, ..lossy(1, 12, 2) });
    let (reader, writer) = (world.relays()[0], world.relays()[1]);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    for turn in 0..60 {
        let (id, _) = world.publish(writer, &topic(0), &[7; 300]).unwrap();
        world.run_for(3 * SECOND);
        assert_eq!(heard(&mut world, stream), [id], "turn {turn}");
    }
    let statuses = world.statuses(&world.stores());
    assert!(statuses.iter().map(|it| it.counters.chapters_named).sum::<u64>() > 1);
}

#[test]
fn a_node_that_restarts_reads_each_quiet_topic_once_and_is_rung_again_whatever_its_disk() {
    for is_old in [false, true] {
        let (mut world, reader, writer, asked) = counting(lossy(1, 5, 2));
        let subscribe = |n| world.subscribe(reader, &topic(n), None).unwrap();
        let mut streams: Vec<_> = (0..200).map(subscribe).collect();
        world.run_for(30 * SECOND);
        let (old, mut cursors) = (world.disk(reader).snapshot(), Vec::new());
        for (number, stream) in streams.iter().enumerate() {
            let page = world.page(writer, &topic(number), mesh::Start::Latest, 1);
            cursors.push(page.unwrap().newer);
            world.inject(
                reader,
                world.now(),
                Input::Command { call: *stream, command: Command::Unsubscribe },
            );
        }
        // The keepers of these are told to stop.
        let missed: Vec<_> = (0..100).map(|n| world.send(writer, &topic(n), b"missed").1).collect();
        world.run_for(5 * SECOND);
        world.power_cut(reader);
        if is_old {
            world.swap_disk(reader, old);
        }
        world.start(reader);
        world.run_for(2 * SECOND);
        asked.take();
        for (number, after) in cursors.into_iter().map(Some).enumerate() {
            streams[number] =
                world.command(reader, Command::Subscribe { topic: topic(number), after });
        }
        world.run_for(3 * SECOND);
        let [reads, watchers, feeds] = asked.take();
        assert!(reads < 240 && watchers + feeds == 0, "{reads}, {watchers} and {feeds}");
        let sent: Vec<_> = (0..200).map(|n| world.send(writer, &topic(n), b"new").1).collect();
        world.run_for(3 * SECOND);
        for (number, stream) in streams.into_iter().enumerate() {
            let all = missed.get(number).into_iter().chain([&sent[number]]);
            assert!(heard(&mut world, stream).iter().eq(all), "topic {number}");
        }
    }
}

/// Each power cut of all keepers puts their arrival clock ahead, and so does a wall clock that steps.
#[test]
fn keepers_that_restart_ring_for_a_cut_off_listener_however_far_their_clock_has_leapt() {
    for (power_cuts, step_ms) in [(4, 0), (1, 2 * 3_600_000)] {
        let (mut world, reader, writer, _) = counting(lean(lossy(1, 5, 2)));
        // Among so many it is not checked meanwhile.
        (1000..1200).for_each(|n| _ = world.subscribe(reader, &topic(n), None).unwrap());
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.run_for(20 * SECOND);
        let cut = world.partition(&[reader], Blocks::Both);
        let (id, _) = world.publish(writer, &topic(0), b"missed").unwrap();
        world.nodes().for_each(|node| world.set_clock(node, step_ms));
        for _ in 0..power_cuts {
            world.run_for(3 * SECOND);
            for number in 1..20 {
                while world.publish(writer, &topic(number), b"other").is_err() {
                    world.run_for(SECOND);
                }
            }
            world.stores().into_iter().for_each(|store| world.power_cut(store));
            world.stores().into_iter().for_each(|store| world.start(store));
        }
        world.run_for(5 * SECOND);
        world.heal(cut);
        world.run_for(MINUTE);
        assert_eq!(
            heard(&mut world, stream),
            [id],
            "{power_cuts} power cuts, a step of {step_ms} ms"
        );
    }
}
