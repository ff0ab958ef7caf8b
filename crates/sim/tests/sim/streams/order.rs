//! A stream keeps the order of a sender that waits for each acknowledgement.

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Key, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Command, Core, Frame, Input, Reply, Start};
use sim::{Blocks, Node, Settings, World};

use super::callbacks::keepers;
use crate::{SECOND, lossy, topic};

/// Misses every other publish, and then hears its fellows `late`. It hears no tips.
#[derive(Default)]
struct Deaf {
    late: Duration,
    publishes: u32,
    items: Vec<(Instant, Input)>,
}

impl Filter for Deaf {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.items.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(_), .. }), ..
            } => {
                self.publishes += 1;
                if self.publishes.is_multiple_of(2) {
                    pass.inward(input)
                }
            }
            Input::Frame { frame: Frame::Item { .. } | Frame::Replica(_), .. }
                if self.publishes > 0 =>
            {
                self.items.push((now.instant + self.late, input))
            }
            Input::Frame { frame: Frame::Tip(_), .. } => {}
            _ => pass.inward(input),
        }
    }
}

fn assert_in_order_though_a_spare_is(late: Duration, between: fn(&mut World, Node)) {
    for home in 0..3 {
        let mut world = World::new(Settings::default());
        let build = move |setup, now| {
            filter(Box::new(Core::new(setup, now)), Deaf { late, ..Deaf::default() })
        };
        world.set_build(keepers(&world)[home], Arc::new(build));
        world.set_build(world.relays()[0], Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [reader, writer, _] = world.relays()[..] else { unreachable!() };
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        // A first stream soon reads history once.
        world.run_for(15 * SECOND);
        let sent = [between, |_, _| {}].map(|then| {
            let (id, _) = world.publish(writer, &topic(0), b"next").unwrap();
            then(&mut world, writer);
            // The writer passes the home over for a little less.
            world.run_for(SECOND * 5 / 2);
            id
        });
        world.run_for(late - 3 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_ne!(given, [sent[1], sent[0]], "they are swapped beside home {home}");
        assert_eq!(given, sent, "home {home}");
    }
}

#[test]
fn a_message_does_not_overtake_its_senders_last_that_the_root_has_from_a_spare() {
    assert_in_order_though_a_spare_is(3 * SECOND, |_, _| {});
}

/// The subscriber then reads it from history.
#[test]
fn a_message_does_not_overtake_a_straggler_that_is_later_than_the_root_waits() {
    assert_in_order_though_a_spare_is(6 * SECOND, |_, _| {});
}

#[test]
fn a_message_does_not_overtake_a_straggler_from_before_its_node_was_stopped() {
    assert_in_order_though_a_spare_is(6 * SECOND, |world, writer| {
        world.stop(writer);
        world.start(writer);
    });
}

#[test]
#[should_panic(expected = "they are swapped")]
fn a_message_does_not_overtake_a_straggler_from_before_its_node_was_killed() {
    assert_in_order_though_a_spare_is(6 * SECOND, |world, writer| {
        world.kill(writer);
        world.start(writer);
    });
}

/// Takes each read a little late.
#[derive(Default)]
struct ReadLate(Vec<(Instant, Input)>);

impl Filter for ReadLate {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.0.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match &input {
            Input::Frame { frame: Frame::Request(it), .. } if it.work.is_read() => {
                self.0.push((now.instant + SECOND / 4, input))
            }
            _ => pass.inward(input),
        }
    }
}

/// Misses long publishes.
struct Narrow;

impl Filter for Narrow {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(it), .. }), ..
            } if it.bytes() > 1000 => {}
            _ => pass.inward(input),
        }
    }
}

/// The homes are read before either message. A spare is read after it has taken the second, in place of a home.
#[test]
#[should_panic(expected = "they are swapped")]
fn a_stream_keeps_the_order_of_two_messages_that_come_while_it_reads_history() {
    for (home, wait) in (0..3).cycle().zip(0..24) {
        let mut world = World::new(Settings::default());
        let (keepers, relays) = (keepers(&world), world.relays());
        let late = |setup, now| filter(Box::new(Core::new(setup, now)), ReadLate::default());
        keepers[3..].iter().for_each(|spare| world.set_build(*spare, Arc::new(late)));
        let narrow = |setup, now| filter(Box::new(Core::new(setup, now)), Narrow);
        world.set_build(keepers[home], Arc::new(narrow));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [reader, writer, _] = relays[..] else { unreachable!() };
        world.kill(keepers[4]);
        world.run_for(5 * SECOND);
        let after = Some(world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer);
        let stream = world.command(reader, Command::Subscribe { topic: topic(0), after });
        world.run_for(wait * SECOND / 50);
        let (first, _) = world.publish(writer, &topic(0), b"first").unwrap();
        let (second, _) = world.publish(writer, &topic(0), &[0; 1000]).unwrap();
        world.run_for(30 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_ne!(given, [second, first], "they are swapped");
        assert_eq!(given, [first, second]);
    }
}

/// Each case has its stores and cells, and how many publishes come at once.
fn assert_in_turn(cases: &[(usize, u32, u32)]) {
    for &(stores, cells, burst) in cases {
        let mut world = World::running(Settings { cells: Some(cells), ..lossy(1, stores, 2) });
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let (stream, mut sent) = (world.subscribe(reader, &topic(0), None).unwrap(), Vec::new());
        while sent.len() < 1500 {
            for _ in 0..burst {
                let record = world.seal(writer, world.now(), &topic(0), b"next");
                sent.push(record.key());
                world.command(writer, Command::PublishInTurn(record));
                world.run_for(Duration::from_micros(10));
            }
            world.run_for(burst * SECOND / 100);
        }
        world.run_for(5 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key).collect();
        assert!(given == sent, "among {stores} stores, in bursts of {burst}");
    }
}

#[test]
fn publishes_that_wait_their_turn_keep_their_order_under_loss() {
    assert_in_turn(&[(5, 1, 1), (12, 4, 1), (5, 1, 20)]);
}

/// Those that have waited leave as several bundles. One at a time, a fast sender would be refused.
#[test]
#[should_panic(expected = "in bursts of")]
fn they_do_so_though_more_wait_than_fit_one_bundle() {
    assert_in_turn(&[(5, 1, 50), (12, 4, 50), (5, 1, 150), (12, 4, 150), (12, 4, 300)]);
}

#[test]
fn a_plain_publish_passes_none_that_wait_and_a_fast_sender_is_not_refused() {
    let wires = sim::Wires { jitter: Duration::ZERO, ..Default::default() };
    let mut world = World::running(Settings { wires, ..Settings::default() });
    let [reader, writer, _] = world.relays()[..] else { unreachable!() };
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let sent = [Command::PublishInTurn, Command::PublishInTurn, Command::Publish].map(|publish| {
        let record = world.seal(writer, world.now(), &topic(0), b"next");
        world.command(writer, publish(record.clone()));
        world.run_for(SECOND / 200);
        record.key()
    });
    world.run_for(SECOND);
    assert!(world.events(stream).iter().map(|it| it.message.key).eq(sent));
    for _ in 0..500 {
        let record = world.seal(writer, world.now(), &topic(0), &[0; 20_000]);
        world.command(writer, Command::PublishInTurn(record));
        world.run_for(SECOND / 100);
    }
    world.run_for(10 * SECOND);
    assert_eq!(world.events(stream).len(), 500);
}

#[test]
fn publishes_behind_one_that_is_stuck_are_refused_in_time_and_later_ones_go_on() {
    let mut world = World::running(lossy(1, 5, 1));
    let writer = world.relays()[0];
    let publish = |world: &mut World| {
        let calls = [(); 40].map(|()| {
            let record = world.seal(writer, world.now(), &topic(0), b"next");
            world.command(writer, Command::PublishInTurn(record))
        });
        calls.map(|call| matches!(world.wait(call), Reply::Published(Ok(_))))
    };
    let (cut, began) = (world.partition(&[writer], Blocks::Both), world.now());
    assert_eq!(publish(&mut world), [false; 40]);
    assert!(world.now() - began < 9 * SECOND);
    world.heal(cut);
    world.run_for(20 * SECOND);
    assert_eq!(publish(&mut world), [true; 40]);
}

#[test]
fn stragglers_that_do_not_exist_hold_a_topic_up_once_and_hide_nothing() {
    let mut world = World::running(Settings::default());
    let [reader, liar, _] = world.relays()[..] else { unreachable!() };
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let given = [0, 15, 0, 0].map(|seconds| {
        let record = world.seal(liar, world.now(), &topic(0), b"m");
        let named = record.after_straggler(Key::first_at(record.sent_at())).unwrap();
        world.command(liar, Command::Publish(named));
        world.run_for(seconds * SECOND + SECOND * 2 / 5);
        world.events(stream).len()
    });
    assert_eq!(given, [0, 2, 1, 1]);
}
