//! No reader hears `expired` that has kept up, whatever one keeper says and the clocks do.

mod open;

use std::sync::Arc;

use base::{Now, Stamp, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Finding, Seal};
use mesh::{Call, Command, Core, Cursor, Frame, Notice, Output, Reply, Start};
use sim::{Blocks, Disk, Node, Settings, World};

use super::{FORTY_DAYS_MS, publish_some, with_retention};
use crate::chapters::point;
use crate::{SECOND, lossy, topic};

/// Five stores and two relays that are yet to start, and the first topic's keepers.
fn five(seed: u64) -> (World, Vec<Node>, [Node; 2]) {
    let world = World::new(Settings { seed, stores: 5, relays: 2, ..Settings::default() });
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    let keepers = group.keepers.iter().map(|id| world.node(*id).unwrap()).collect();
    let relays = world.relays().try_into().unwrap();
    (world, keepers, relays)
}

fn start_all(world: &mut World) {
    let stopped: Vec<_> = world.nodes().filter(|&node| !world.is_running(node)).collect();
    stopped.into_iter().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
}

fn is_told(world: &mut World, reader: Node, cursor: &Cursor) -> bool {
    let cursor = Cursor::decode(&cursor.encode(), topic(0).id()).unwrap();
    let stream = world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
    world.run_for(10 * SECOND);
    world.notices(stream).contains(&Notice::Expired)
}

#[test]
fn one_stores_short_retention_makes_no_reader_hear_of_expiry() {
    let vain = |seed: &u64, (short, is_shortened_later): (usize, bool)| {
        let (mut world, keepers, [reader, writer]) = five(*seed);
        if is_shortened_later {
            start_all(&mut world);
            keepers[..short].iter().for_each(|&store| world.stop(store));
        }
        for &store in &keepers[..short] {
            world.setup_mut(store).store.as_mut().unwrap().retention = 10 * SECOND;
        }
        start_all(&mut world);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        publish_some(&mut world, writer);
        world.run_for(60 * SECOND);
        keepers.iter().for_each(|&store| world.kill(store));
        keepers.iter().for_each(|&store| world.start(store));
        is_told(&mut world, reader, &cursor)
    };
    let cases = [(0, false), (1, false), (4, false), (1, true)];
    assert_eq!(cases.map(|case| (0..8).filter(|seed| vain(seed, case)).count()), [0; 4]);
}

#[test]
fn no_page_says_expired_because_the_first_stores_began_with_their_clocks_ahead() {
    let (mut world, topic) = (World::new(lossy(1, 5, 1)), topic(0));
    world.nodes().for_each(|node| world.set_clock(node, FORTY_DAYS_MS));
    world.nodes().for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    world.nodes().for_each(|node| world.set_clock(node, 0));
    world.run_for(1800 * SECOND);
    let relay = world.relays()[0];
    let cursor = world.page(relay, &topic, Start::Latest, 10).unwrap().newer;
    publish_some(&mut world, relay);
    let first = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
    let second = world.page(relay, &topic, Start::After(first.newer), 10).unwrap();
    assert!(!first.expired && !second.expired);
}

fn falsify(mut output: Output, lie: fn(&mut Finding)) -> Output {
    if let Output::Send { frame: Frame::Done { reading: Some(reading), .. }, .. } = &mut output
        && matches!(reading.seal, Seal::Link)
    {
        let mut finding: Finding = codec::decode(&reading.body).unwrap();
        lie(&mut finding);
        reading.body = codec::encode(&finding).into();
    }
    output
}

/// Says that all of its history has expired.
struct Mourner;

impl Filter for Mourner {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        pass.outward(falsify(output, |finding| {
            finding.reach.iter_mut().for_each(|reach| reach.arrived = Stamp::MAX);
            finding.expired = Some(store::Expired::ALL);
        }));
    }
}

/// Says that nothing has.
struct Denier;

impl Filter for Denier {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        pass.outward(falsify(output, |finding| {
            finding.reach.iter_mut().for_each(|it| (it.sent, it.arrived) = Default::default());
            finding.expired = Some(store::Expired::default());
        }));
    }
}

#[test]
fn one_keeper_cannot_make_a_fresh_cursor_say_expired() {
    let (mut world, keepers, [relay, _]) = five(0);
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mourner);
    world.set_build(keepers[0], Arc::new(build));
    start_all(&mut world);
    let mut cursor = world.page(relay, &topic(0), Start::Latest, 10).unwrap().newer;
    let mut expired = 0;
    for _ in 0..20 {
        world.publish(relay, &topic(0), b"m").unwrap();
        let page = world.page(relay, &topic(0), Start::After(cursor), 10).unwrap();
        (cursor, expired) = (page.newer, expired + usize::from(page.expired));
    }
    assert_eq!(expired, 0, "of 20 pages");
}

#[test]
fn one_keeper_of_three_cannot_make_a_fresh_cursor_say_expired_though_only_two_are_read() {
    for liar in 0..3 {
        let mut world =
            World::new(Settings { stores: 3, retention: 60 * SECOND, ..Settings::default() });
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mourner);
        world.set_build(Node(liar), Arc::new(build));
        start_all(&mut world);
        world.run_for(100 * SECOND);
        let relay = world.relays()[0];
        let cursor = world.page(relay, &topic(0), Start::Latest, 10).unwrap().newer;
        assert!(!world.page(relay, &topic(0), Start::After(cursor.clone()), 10).unwrap().expired);
        world.publish(relay, &topic(0), b"unread").unwrap();
        world.run_for(70 * SECOND);
        assert!(world.page(relay, &topic(0), Start::After(cursor), 10).unwrap().expired);
    }
}

#[test]
fn a_reader_in_the_midst_of_messages_from_slow_clocks_hears_of_no_expiry() {
    let (mut world, _, [reader, writer]) = five(1);
    start_all(&mut world);
    let start = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    for ahead_ms in [-FORTY_DAYS_MS, 0] {
        world.nodes().for_each(|node| world.set_clock(node, ahead_ms));
        world.run_for(6 * SECOND);
        publish_some(&mut world, writer);
    }
    let cursor = world.page(reader, &topic(0), Start::After(start), 1).unwrap().newer;
    assert!(!world.page(reader, &topic(0), Start::After(cursor.clone()), 50).unwrap().expired);
    assert!(!is_told(&mut world, reader, &cursor));
}

fn first_cursor(world: &mut World, reader: Node) -> (Call, Cursor) {
    let call = world.command(reader, Command::Subscribe { topic: topic(0), after: None });
    let Reply::Subscribed(Ok(cursor)) = world.wait(call) else { panic!("it was refused") };
    (call, *cursor)
}

/// The topic's last reports are older than the retention by then.
#[test]
fn the_cursors_of_a_topic_that_has_long_been_quiet_expire_a_retention_after_they_were_given() {
    let mut world = with_retention(3, 5, 40 * SECOND);
    let (early, reader) = (Node(0), world.relays()[0]);
    [early, reader].into_iter().for_each(|node| _ = first_cursor(&mut world, node));
    world.publish(reader, &topic(0), b"long ago").unwrap();
    world.run_for(100 * SECOND);
    let (stream, first) = first_cursor(&mut world, reader);
    assert!(!is_told(&mut world, reader, &first));
    world.publish(reader, &topic(0), b"at last").unwrap();
    world.run_for(SECOND);
    let event = world.events(stream).remove(0).cursor;
    assert!(!is_told(&mut world, reader, &event));
    world.publish(reader, &topic(0), b"unread").unwrap();
    world.run_for(42 * SECOND);
    assert!(is_told(&mut world, reader, &first) && is_told(&mut world, reader, &event));
}

/// A cursor whose key lies further back than the retention, and which is not at the end.
fn cursor_among_old_stamps(world: &mut World, reader: Node, writer: Node) -> Cursor {
    for offset in [-FORTY_DAYS_MS, 0] {
        world.nodes().for_each(|node| world.set_clock(node, offset));
        world.run_for(20 * SECOND);
        world.publish(writer, &topic(0), b"hello").unwrap();
    }
    let older = world.page(reader, &topic(0), Start::Latest, 1).unwrap().older.unwrap();
    world.page(reader, &topic(0), Start::Before(older), 1).unwrap().newer
}

#[test]
fn a_reader_among_messages_from_clocks_that_were_weeks_behind_hears_of_no_expiry_before_any() {
    let (mut world, keepers, [reader, writer]) = five(1);
    start_all(&mut world);
    let cursor = cursor_among_old_stamps(&mut world, reader, writer);
    assert!(!is_told(&mut world, reader, &cursor));
    keepers.iter().for_each(|&store| world.kill(store));
    start_all(&mut world);
    assert!(!world.page(reader, &topic(0), Start::After(cursor), 1).unwrap().expired);
}

/// The topic has only ever had two messages, and both are still there.
#[test]
fn a_reader_among_old_stamps_hears_of_no_expiry_in_a_network_older_than_its_retention() {
    for age in [0, 600] {
        let mut world = with_retention(1, 5, 300 * SECOND);
        world.run_for(age * SECOND);
        let (reader, writer) = (world.relays()[0], Node(0));
        let cursor = cursor_among_old_stamps(&mut world, reader, writer);
        let page = world.page(reader, &topic(0), Start::After(cursor), 9).unwrap();
        assert_eq!(world.history(reader, &topic(0)).unwrap().len(), 2);
        assert!(!page.expired, "it says expired in a network of {age} s");
    }
}

/// Notes cannot clear it: in the young network too few keepers answer, and in the old one a floor stands for them.
#[test]
fn a_reader_among_old_stamps_hears_of_no_expiry_where_notes_do_not_count() {
    let (mut world, keepers, [reader, writer]) = five(1);
    start_all(&mut world);
    cursor_among_old_stamps(&mut world, reader, writer);
    let by_key = Cursor::at(topic(0).id(), world.history(reader, &topic(0)).unwrap()[0].key);
    keepers[3..].iter().for_each(|&spare| world.kill(spare));
    let in_young = is_told(&mut world, reader, &by_key);

    let mut world = with_retention(1, 3, 300 * SECOND);
    let reader = world.relays()[0];
    (2000..4000).for_each(|number| _ = world.publish(Node(0), &topic(number), b"m").unwrap());
    world.run_for(600 * SECOND);
    restart_all(&mut world);
    let cursor = cursor_among_old_stamps(&mut world, reader, Node(0));
    assert_eq!([in_young, is_told(&mut world, reader, &cursor)], [false; 2]);
}

/// Its key is older than the retention from the start, so only the messages beyond it can say when.
#[test]
fn a_reader_among_old_stamps_is_told_once_those_have_expired_though_the_topic_has_chapters() {
    for has_chapters in [false, true] {
        let mut world = with_retention(1, 7, 300 * SECOND);
        world.run_for(600 * SECOND);
        let (reader, writer) = (world.relays()[0], Node(0));
        if has_chapters {
            let keeper = world.setup(writer).directory.group(topic(0).id().prefix()).keepers[0];
            let (keeper, now) = (world.node(keeper).unwrap(), world.wall(writer, world.now()));
            point(&mut world, keeper, (now, now + SECOND, now + 100 * SECOND, 0));
        }
        let cursor = cursor_among_old_stamps(&mut world, reader, writer);
        assert_eq!(cursor.encode().contains('.'), has_chapters);
        assert!(!is_told(&mut world, reader, &cursor), "chapters: {has_chapters}");
        world.run_for(295 * SECOND);
        assert!(is_told(&mut world, reader, &cursor), "chapters: {has_chapters}");
    }
}

#[test]
fn a_fresh_stream_of_a_quiet_topic_gets_a_later_cursor_within_a_short_retention() {
    let mut world = with_retention(3, 5, 20 * SECOND);
    let reader = world.relays()[0];
    for streams in [3, 1] {
        let mut cursors: Vec<_> = (0..streams).map(|_| first_cursor(&mut world, reader)).collect();
        world.run_for(25 * SECOND);
        for heard in world.replies() {
            if let (Some(it), Reply::Subscribed(Ok(later))) =
                (cursors.iter_mut().find(|it| it.0 == heard.call), heard.reply)
            {
                it.1 = *later;
            }
        }
        for (_, cursor) in cursors {
            assert!(!world.page(reader, &topic(0), Start::After(cursor), 1).unwrap().expired);
        }
    }
}

fn restart_all(world: &mut World) {
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    start_all(world);
}

/// The other two run on, and are then brought a clock that is minutes ahead.
fn restart_three_apart(world: &mut World) {
    let apart = [Node(0), Node(1), Node(2)];
    apart.into_iter().for_each(|store| world.power_cut(store));
    let cut = world.partition(&apart, Blocks::Both);
    apart.into_iter().for_each(|store| world.start(store));
    world.run_for(8 * SECOND);
    world.heal(cut);
    start_all(world);
}

fn restart_all_and_replace_each_disk(world: &mut World) {
    restart_all(world);
    for store in world.stores() {
        world.run_for(20 * SECOND);
        world.kill(store);
        world.swap_disk(store, Disk::default());
        start_all(world);
    }
}

/// Keepers note the clock 16 times in a retention, and the cursor is from between two of those.
#[test]
fn a_step_of_the_arrival_clock_makes_no_cursor_expire_early() {
    let retention = 16_000 * SECOND;
    for step in [restart_all, restart_three_apart, restart_all_and_replace_each_disk] {
        let mut world = with_retention(1, 5, retention);
        let reader = world.relays()[0];
        world.run_for(1550 * SECOND);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let given = world.now();
        world.publish(reader, &topic(0), b"unread").unwrap();
        world.run_for(400 * SECOND);
        step(&mut world);
        let mut is_told_at = |time| {
            world.run_until(time);
            world.page(reader, &topic(0), Start::After(cursor.clone()), 1).unwrap().expired
        };
        let times = [given + retention - 20 * SECOND, given + retention + 300 * SECOND];
        assert_eq!(times.map(&mut is_told_at), [false, true]);
    }
}

/// Until it is ready, a store's clock goes on from its last arrival. A reading of it falls due meanwhile.
#[test]
fn a_reader_is_told_of_expiry_though_its_keepers_have_once_had_to_wait_after_a_start() {
    let mut world = with_retention(1, 5, 16_000 * SECOND);
    let (reader, absent) = (world.relays()[0], Node(0));
    world.run_for(20 * SECOND);
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.publish(reader, &topic(0), b"unread").unwrap();
    world.run_for(920 * SECOND);
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    (1..5).for_each(|store| world.start(Node(store)));
    world.run_for(200 * SECOND);
    world.start(absent);
    start_all(&mut world);
    world.run_for(14_000 * SECOND);
    while !world.history(reader, &topic(0)).unwrap().is_empty() {
        world.run_for(5 * SECOND);
    }
    assert!(world.page(reader, &topic(0), Start::After(cursor), 1).unwrap().expired);
}

/// The keepers would hold the same if a message just after that key had come long ago, and expired.
#[test]
fn a_cursor_from_a_key_alone_hears_of_no_expiry_where_the_topic_has_had_none() {
    let mut world = with_retention(1, 5, 300 * SECOND);
    world.run_for(600 * SECOND);
    let reader = world.relays()[0];
    cursor_among_old_stamps(&mut world, reader, Node(0));
    let first = world.history(reader, &topic(0)).unwrap()[0].key;
    let after = Start::After(Cursor::at(topic(0).id(), first));
    assert!(!world.page(reader, &topic(0), after, 9).unwrap().expired, "it says expired");
}

/// The counts make an outage of all up at once, a retention after it. The arrival clock has stepped meanwhile.
#[test]
fn making_up_for_an_outage_makes_no_cursor_expire_early() {
    let (mut world, retention) = (with_retention(1, 5, 400 * SECOND), 400 * SECOND);
    world.run_for(60 * SECOND);
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    world.run_for(200 * SECOND);
    start_all(&mut world);
    world.run_for(150 * SECOND);
    let reader = world.relays()[0];
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let given = world.now();
    world.publish(reader, &topic(0), b"unread").unwrap();
    world.run_for(60 * SECOND);
    restart_all(&mut world);
    while world.now() < given + retention + 60 * SECOND {
        let page = world.page(reader, &topic(0), Start::After(cursor.clone()), 1).unwrap();
        let age = world.now() - given;
        assert!(page.expired || page.messages.len() == 1, "it is silent at {age:?}");
        assert!(!page.expired || age > retention - 3 * SECOND, "it says expired at {age:?}");
        world.run_for(SECOND);
    }
}

/// Only the third knows that the clock has stepped.
#[test]
fn two_new_disks_of_three_make_no_cursor_expire_after_a_step() {
    let mut world = with_retention(1, 3, 100 * SECOND);
    world.run_for(200 * SECOND);
    let reader = world.relays()[0];
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.publish(reader, &topic(0), b"unread").unwrap();
    world.run_for(10 * SECOND);
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    [Node(0), Node(1)].into_iter().for_each(|store| _ = world.swap_disk(store, Disk::default()));
    start_all(&mut world);
    assert!(!is_told(&mut world, reader, &cursor), "it says expired");
    while world.history(reader, &topic(0)).unwrap().len() == 1 {
        world.run_for(SECOND);
    }
    assert!(is_told(&mut world, reader, &cursor), "it is silent");
}
