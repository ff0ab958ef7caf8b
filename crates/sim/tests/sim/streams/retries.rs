//! A retry reaches those who have subscribed since the first try.

use base::Record;
use mesh::{Call, Command, Cursor, Input, Reply, Start};
use sim::{Blocks, Node, SHARED, World};

use crate::readers::keepers;
use crate::{SECOND, lossy, topic};

/// The `since` of each repeat, where so many `others` come between the tries.
fn repeats(others: usize, pause_s: u32, is_cut_off: bool) -> Vec<u32> {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let call = Call { session: SHARED, number: 1 };
    let command = Command::Subscribe { topic: topic(0), after: None };
    world.inject(reader, world.now(), Input::Command { call, command });
    assert!(matches!(world.wait(call), Reply::Subscribed(Ok(_))));
    let record = world.seal(writer, world.now(), &topic(0), b"twice");
    world.command(writer, Command::Publish(record.clone()));
    world.run_for(SECOND);
    (0..others).for_each(|_| _ = world.publish(writer, &topic(0), b"other").unwrap());
    world.run_for(pause_s * SECOND);
    let cut = is_cut_off.then(|| world.partition(&[reader], Blocks::Both));
    world.command(writer, Command::Publish(record.clone()));
    world.run_for(5 * SECOND);
    cut.into_iter().for_each(|cut| world.heal(cut));
    world.run_for(30 * SECOND);
    let since = |reply| match reply {
        Reply::Again { event, since } if event.message.key == record.key() => Some(since),
        Reply::Again { .. } => panic!("another message has come again"),
        _ => None,
    };
    world.replies().into_iter().filter_map(|it| since(it.reply)).collect()
}

#[test]
pub fn a_shared_stream_passes_a_retry_on_once_whether_it_hears_or_reads_it() {
    for (others, pause_s) in [(0, 8), (3, 8), (0, 100), (30, 300)] {
        for is_cut_off in [false, true] {
            let case = format!("{others} others, {pause_s} s, cut off: {is_cut_off}");
            assert_eq!(repeats(others, pause_s, is_cut_off), [others as u32], "{case}");
        }
    }
}

/// The first relay's publish fails, since all keepers but the `takers` refuse it for its time.
fn after_a_failed_publish(takers: [usize; 2]) -> (World, Record) {
    fail_a_publish(World::running(lossy(1, 5, 2)), &takers)
}

fn fail_a_publish(mut world: World, takers: &[usize]) -> (World, Record) {
    let (writer, keepers) = (world.relays()[0], keepers(&world));
    let others = (0..5).filter(|rank| !takers.contains(rank));
    others.for_each(|rank| world.set_clock(keepers[rank], -3_600_000));
    let record = world.seal(writer, world.now(), &topic(0), b"twice");
    let first = world.command(writer, Command::Publish(record.clone()));
    assert!(matches!(world.wait(first), Reply::Published(Err(_))));
    keepers.into_iter().for_each(|keeper| world.set_clock(keeper, 0));
    world.run_for(SECOND / 2);
    assert!(takers.iter().all(|&it| world.disk(keepers[it]).messages().contains(&record.id())));
    (world, record)
}

fn assert_that_a_stream_between_two_tries_gets_the_retry(meanwhile: fn(&mut World, Node)) {
    for takers in [[0, 1], [0, 4], [3, 4]] {
        let (mut world, record) = after_a_failed_publish(takers);
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        meanwhile(&mut world, writer);
        let retry = world.command(writer, Command::Retry(record));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        assert!(!world.events(stream).is_empty(), "the stream misses the retry: {takers:?}");
    }
}

#[test]
fn a_stream_that_begins_after_a_failed_publish_gets_its_retry_six_seconds_later() {
    assert_that_a_stream_between_two_tries_gets_the_retry(|world, _| world.run_for(6 * SECOND));
}

#[test]
pub fn a_stream_that_begins_after_a_failed_publish_gets_its_prompt_retry() {
    assert_that_a_stream_between_two_tries_gets_the_retry(|_, _| {});
}

#[test]
fn a_stream_that_begins_after_a_failed_publish_gets_its_retry_though_the_origin_restarts() {
    assert_that_a_stream_between_two_tries_gets_the_retry(|world, writer| {
        world.kill(writer);
        world.start(writer);
        world.run_for(SECOND);
    });
}

/// The retry comes within a second of the stream's start. The root has the first try, and `fault` keeps the retry from it.
fn assert_that_a_new_stream_gets_a_retry_past_its_root(fault: fn(&mut World, Node, Node)) {
    for takers in [[0, 1], [0, 2], [0, 4]] {
        let (mut world, record) = after_a_failed_publish(takers);
        let (writer, reader, root) = (world.relays()[0], world.relays()[1], keepers(&world)[0]);
        world.run_for(6 * SECOND);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        fault(&mut world, root, writer);
        let retry = world.command(writer, Command::Retry(record));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        assert!(!world.events(stream).is_empty(), "the stream misses the retry: {takers:?}");
    }
}

#[test]
fn a_new_stream_gets_a_retry_whose_sender_cannot_reach_its_root() {
    assert_that_a_new_stream_gets_a_retry_past_its_root(|world, root, writer| {
        world.sever(&[root], &[writer]);
    });
}

#[test]
fn a_new_stream_gets_a_retry_that_comes_just_as_its_root_dies() {
    assert_that_a_new_stream_gets_a_retry_past_its_root(|world, root, _| world.kill(root));
}

#[test]
fn new_streams_that_relays_pass_on_get_a_retry_whose_sender_cannot_reach_their_root() {
    for (seed, pause_s) in (1..).zip([0, 2, 4]) {
        let world = World::running(sim::Settings { cells: Some(4), ..lossy(seed, 12, 12) });
        let (mut world, record) = fail_a_publish(world, &[0, 1]);
        let (relays, root) = (world.relays(), keepers(&world)[0]);
        world.run_for(6 * SECOND);
        let subscribe = |&reader: &Node| world.subscribe(reader, &topic(0), None).unwrap();
        let streams: Vec<_> = relays[1..].iter().map(subscribe).collect();
        world.run_for(pause_s * SECOND);
        world.sever(&[root], &relays[..1]);
        let retry = world.command(relays[0], Command::Retry(record));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        let missed = streams.into_iter().filter(|&it| world.events(it).is_empty()).count();
        assert_eq!(missed, 0, "streams miss the retry after {pause_s} s");
    }
}

#[test]
pub fn a_stream_that_begins_after_an_acknowledged_retry_does_not_give_it() {
    let (mut world, record) = after_a_failed_publish([0, 1]);
    let retry = world.command(world.relays()[0], Command::Publish(record));
    assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
    world.run_for(SECOND);
    let stream = world.subscribe(world.relays()[1], &topic(0), None).unwrap();
    world.run_for(90 * SECOND);
    assert!(world.events(stream).is_empty());
}

/// On a slow line, one that has waited has too little left.
#[test]
fn one_of_four_prompt_retries_has_all_its_time() {
    let (mut world, record) = after_a_failed_publish([0, 1]);
    let (writer, keepers) = (world.relays()[0], keepers(&world));
    keepers.iter().for_each(|&keeper| world.hang_disk(keeper, true));
    let took = [(); 4].map(|()| {
        let began = world.now();
        let retry = world.command(writer, Command::Publish(record.clone()));
        let is_refused = matches!(world.wait(retry), Reply::Published(Err(_)));
        if is_refused && world.now() - began < 6 * SECOND {
            keepers.iter().for_each(|&keeper| world.hang_disk(keeper, false));
        }
        (is_refused, (world.now() - began).as_secs())
    });
    assert!(matches!(took, [.., (true, 5), (false, ..4)]), "{took:?}");
}

/// Repair gives the failed try new arrivals, which the retry may follow closely.
fn assert_that_a_stream_gets_a_retry_after_repair(takers: [usize; 2], has_listener: bool) {
    let misses = |seconds: &u32| {
        let mut world = World::running(lossy(1, 5, 2));
        if has_listener {
            world.subscribe(world.relays()[0], &topic(0), None).unwrap();
        }
        let (mut world, record) = fail_a_publish(world, &takers);
        world.run_for(*seconds * SECOND);
        let stream = world.subscribe(world.relays()[1], &topic(0), None).unwrap();
        let retry = world.command(world.relays()[0], Command::Publish(record));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        world.events(stream).is_empty()
    };
    let missed: Vec<_> = (0..40).step_by(2).filter(misses).collect();
    assert!(missed.is_empty(), "the stream misses the retry after {missed:?} s");
}

#[test]
pub fn a_stream_that_begins_just_before_a_retry_gets_it_whenever_repair_has_copied_the_first_try() {
    assert_that_a_stream_gets_a_retry_after_repair([0, 1], false);
}

#[test]
fn a_stream_that_begins_just_before_a_retry_gets_it_though_all_homes_have_just_copied_it() {
    for (takers, has_listener) in [([2, 3], false), ([3, 4], false), ([3, 4], true)] {
        assert_that_a_stream_gets_a_retry_after_repair(takers, has_listener);
    }
}

/// With a spare away, the homes report promptly, and without their records.
#[test]
fn a_stream_gets_a_retry_after_repair_though_a_witness_reports_it_before_the_root_has_it() {
    let misses = |&(quick, seconds): &(usize, u32)| {
        let mut world = World::running(lossy(1, 5, 2));
        let (keepers, writer, reader) = (keepers(&world), world.relays()[0], world.relays()[1]);
        world.kill(keepers[4]);
        world.run_for(15 * SECOND);
        let (mut world, record) = fail_a_publish(world, &[3]);
        world.run_for(seconds * SECOND);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let slow = || (0..4).filter(|rank| *rank != quick).map(|rank| keepers[rank]);
        slow().for_each(|keeper| world.hang_disk(keeper, true));
        let retry = world.command(writer, Command::Publish(record));
        world.run_for(SECOND);
        slow().for_each(|keeper| world.hang_disk(keeper, false));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        world.events(stream).len() != 1
    };
    let cases = (0..3).flat_map(|quick| (5..12).map(move |seconds| (quick, seconds)));
    let missed: Vec<_> = cases.filter(misses).collect();
    assert!(missed.is_empty(), "the stream misses the retry: {missed:?}");
}

#[test]
fn a_connections_later_publish_does_not_pass_its_retry() {
    (1..=20).for_each(assert_that_a_later_publish_follows_a_retry);
}

fn assert_that_a_later_publish_follows_a_retry(seed: u64) {
    let (mut world, retry) = fail_a_publish(World::running(lossy(seed, 5, 2)), &[0, 1]);
    let writer = world.relays()[0];
    let stream = world.subscribe(world.relays()[1], &topic(0), None).unwrap();
    let sent = [retry, world.seal(writer, world.now(), &topic(0), b"later")];
    for (number, record) in (1..).zip(sent.clone()) {
        let call = Call { session: 7 << Call::USER_SHIFT, number };
        world.inject(
            writer,
            world.now(),
            Input::Command { call, command: Command::Publish(record) },
        );
        world.run_for(SECOND);
    }
    world.run_for(10 * SECOND);
    let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key).collect();
    assert_eq!(given, sent.map(|it| it.key()), "seed {seed}");
}

/// Its stamp says nothing of when it was first tried.
#[test]
fn a_stream_gets_a_retry_that_was_stamped_ahead_though_the_origin_crashed_during_its_first_try() {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let record = world.seal(writer, world.now() + 8 * SECOND, &topic(0), b"twice");
    world.command(writer, Command::Publish(record.clone()));
    world.run_for(SECOND / 2);
    world.kill(writer);
    world.start(writer);
    world.run_for(SECOND);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let retry = world.command(writer, Command::Retry(record));
    assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
    world.run_for(90 * SECOND);
    assert_eq!(world.events(stream).len(), 1, "the stream misses the retry");
}

/// The cursors that a stream hands out, from its first on. Those who share it may begin at any.
fn cursors_of_a_stream(world: &mut World, others: usize) -> Vec<Cursor> {
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let stream = world.command(reader, Command::Subscribe { topic: topic(0), after: None });
    let Reply::Subscribed(Ok(first)) = world.wait(stream) else { panic!("it is refused") };
    (0..others).for_each(|_| _ = world.publish(writer, &topic(0), b"other").unwrap());
    world.run_for(SECOND / 2);
    [*first].into_iter().chain(world.events(stream).into_iter().map(|it| it.cursor)).collect()
}

fn assert_that_cursors_get_a_retry(world: &mut World, cursors: Vec<Cursor>, record: &Record) {
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let retry = world.command(writer, Command::Retry(record.clone()));
    assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
    world.run_for(SECOND);
    for (number, cursor) in cursors.into_iter().enumerate() {
        let cursor = Cursor::decode(&cursor.encode(), topic(0).id()).unwrap();
        let page = world.page(reader, &topic(0), Start::After(cursor.clone()), 50).unwrap();
        assert!(page.messages.iter().any(|it| it.key == record.key()), "page {number} lacks it");
        let stream = world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
        world.run_for(10 * SECOND);
        let is_given = world.events(stream).iter().any(|it| it.message.key == record.key());
        assert!(is_given, "stream {number} misses it");
    }
}

#[test]
pub fn the_cursors_of_a_stream_that_began_after_a_failed_publish_get_its_retry() {
    for takers in [[0, 1], [0, 2], [1, 2], [0, 4], [3, 4]] {
        for (others, dead) in [(0, None), (2, None), (0, Some(takers[0])), (2, Some(takers[0]))] {
            let mut world = World::running(lossy(1, 5, 2));
            world.subscribe(world.relays()[0], &topic(0), None).unwrap();
            let (mut world, record) = fail_a_publish(world, &takers);
            let cursors = cursors_of_a_stream(&mut world, others);
            dead.into_iter().for_each(|rank| world.kill(keepers(&world)[rank]));
            assert_that_cursors_get_a_retry(&mut world, cursors, &record);
        }
    }
}

/// A user who joins a shared stream gets the cursor of its last message, and not that message.
#[test]
fn the_cursor_of_a_failed_try_gets_its_retry() {
    for takers in [&[0, 1][..], &[0, 2], &[1, 2]] {
        let mut world = World::running(lossy(1, 5, 2));
        let stream = world.subscribe(world.relays()[1], &topic(0), None).unwrap();
        let (mut world, record) = fail_a_publish(world, takers);
        world.run_for(2 * SECOND);
        let cursors = world.events(stream).into_iter().map(|it| it.cursor).collect();
        assert_that_cursors_get_a_retry(&mut world, cursors, &record);
    }
}

/// Repair is late, so that the takers' copies arrive anew. The listener keeps the root at work meanwhile.
#[test]
fn a_stream_that_begins_just_after_an_echo_of_the_first_try_gets_the_retry() {
    let misses = |seconds: &u32| {
        let mut world = World::running(lossy(1, 5, 2));
        world.subscribe(world.relays()[0], &topic(0), None).unwrap();
        let (mut world, record) = fail_a_publish(world, &[0, 1]);
        let keepers = keepers(&world);
        let cut = world.sever(&keepers[..2], &keepers[2..]);
        world.run_for(12 * SECOND);
        world.heal(cut);
        world.run_for(*seconds * SECOND);
        let stream = world.subscribe(world.relays()[1], &topic(0), None).unwrap();
        let retry = world.command(world.relays()[0], Command::Retry(record));
        assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
        world.run_for(90 * SECOND);
        world.events(stream).is_empty()
    };
    let missed: Vec<_> = (0..30).step_by(2).filter(misses).collect();
    assert!(missed.is_empty(), "the stream misses the retry after {missed:?} s");
}
