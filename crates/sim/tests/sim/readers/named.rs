//! A reader that has no cursor, and names the last message that it saw.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base::{Key, MessageId, Now, Set, Stamp};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Cursor, Frame, Input, Reply, Start};
use sim::{Disk, Settings, World};

use super::{five, publish, read_on, start_all};
use crate::member::Member;
use crate::{SECOND, ids, lossy, topic};

/// All that is given to a member who names a message.
fn answer(world: &mut World, member: &mut Member, named: Key) -> Set<MessageId> {
    let mut cursor = member.after(world, named).expect("it was joined");
    let (read, ended) = read_on(world, member.node, &mut cursor, 20);
    assert!(ended);
    read
}

/// A home is away for a moment, or for long enough that its copies are dated back, and twice over.
#[test]
fn copies_that_a_home_has_made_since_the_named_message_are_not_late() {
    for (seed, away_s) in (0..6).zip([1, 14, 40].repeat(2)) {
        let (mut world, [home, ..], [reader, writer]) = five(seed, None);
        let mut member = Member::join(&mut world, reader);
        world.kill(home);
        publish(&mut world, writer, 60);
        let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
        world.run_for(away_s * SECOND);
        world.start(home);
        world.run_for(30 * SECOND);
        let read = answer(&mut world, &mut member, last);
        assert!(read.is_empty(), "{} are late after {away_s} s", read.len());

        world.set_clock(writer, -300_000);
        let late: Set<_> = publish(&mut world, writer, 3).into_iter().collect();
        assert_eq!(answer(&mut world, &mut member, last), late, "{away_s} s");
    }
}

/// The late message goes to the home, or to a chapter that is still open but has been succeeded.
#[test]
fn a_reader_that_names_its_last_message_gets_the_late_ones() {
    let is_given = |largest_chapter, behind_ms: i64, limit| {
        let most = 10;
        let mut world = World::running(Settings { largest_chapter, ..lossy(23, 12, 4) });
        let relays = world.relays();
        let mut member = Member::join(&mut world, relays[0]);
        for &writer in relays.iter().cycle().take(600) {
            world.send(writer, &topic(0), &[7; 300]);
            world.run_for(SECOND / 20);
        }
        world.run_for(SECOND);
        let [reader, slow, ..] = relays[..] else { unreachable!() };
        let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
        world.set_clock(slow, -behind_ms);
        let late: Set<_> = publish(&mut world, slow, 3).into_iter().collect();
        let (mut cursor, mut read) = (member.after(&mut world, last).unwrap(), Set::default());
        for _ in 0..2 * most {
            let page = world.page(reader, &topic(0), Start::After(cursor), limit).unwrap();
            read.extend(ids(&page.messages));
            cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
            if !page.more {
                return read.is_superset(&late) && read.len() < most;
            }
        }
        false
    };
    for (behind_ms, limit) in [(60_000, 50), (60_000, 1), (4000, 50), (10_000, 1)] {
        let given = [u64::MAX, 40_000].map(|size| is_given(size, behind_ms, limit));
        assert_eq!(given, [true; 2], "{behind_ms} ms behind, in pages of {limit}");
    }
}

/// A stream's parts do not keep step, so it can give a message ahead of one that was stored before it.
fn name_each_live_message(largest_chapter: u64, rtt: Duration, seeds: u64, listeners: usize) {
    name_each_after_script(largest_chapter, rtt, seeds, listeners, |_, _, _| {});
}

/// Holds back the home's part of a node's stream, while `is_on`.
struct HomeDelay {
    is_on: Arc<AtomicBool>,
    held: Vec<Input>,
}

impl Filter for HomeDelay {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !self.is_on.load(Ordering::Relaxed) {
            self.held.drain(..).for_each(|it| pass.inward(it));
        } else if let Input::Frame { frame: Frame::Item { item, .. }, .. } = &input
            && item.topic() == topic(0).id()
        {
            return self.held.push(input);
        }
        pass.inward(input);
    }
}

/// `script` follows the traffic, and has the switch of the reader's [`HomeDelay`].
fn name_each_after_script(
    largest_chapter: u64,
    rtt: Duration,
    seeds: u64,
    listeners: usize,
    script: impl Fn(&mut World, &mut Member, &AtomicBool),
) {
    let (mut overtaken, mut asked, mut refused) = (0, 0, 0);
    for seed in 0..seeds {
        let mut settings = Settings { largest_chapter, ..lossy(seed, 12, listeners.max(4)) };
        settings.wires.rtt = rtt;
        let mut world = World::new(settings);
        let (relays, delay) = (world.relays(), Arc::new(AtomicBool::new(false)));
        let is_on = delay.clone();
        let build = move |setup, now| {
            let delay = HomeDelay { is_on: is_on.clone(), held: Vec::new() };
            filter(Box::new(Core::new(setup, now)), delay)
        };
        world.set_build(relays[0], Arc::new(build));
        start_all(&mut world);
        let mut member = Member::join(&mut world, relays[0]);
        relays[1..listeners]
            .iter()
            .for_each(|&it| _ = world.subscribe(it, &topic(0), None).unwrap());
        for &writer in relays.iter().cycle().take(900) {
            world.send(writer, &topic(0), &[7; 300]);
            world.run_for(SECOND / 30);
        }
        script(&mut world, &mut member, &delay);
        world.run_for(10 * SECOND);
        member.listen(&mut world);
        let keys = member.shown.clone();
        'events: for (at, &last) in keys.iter().enumerate() {
            let mut owed: Set<_> = keys[at..].iter().filter(|it| **it < last).collect();
            let mut cursor = Some(member.after(&mut world, last).expect("it was joined"));
            overtaken += owed.len();
            asked += usize::from(!owed.is_empty());
            while let Some(after) = cursor.filter(|_| !owed.is_empty()) {
                let page = match world.page(relays[0], &topic(0), Start::After(after), 200) {
                    // On such a line its rounds may not fit in the time that a page has.
                    Err(_) if rtt > SECOND / 2 => {
                        refused += 1;
                        continue 'events;
                    }
                    page => page.unwrap(),
                };
                owed.retain(|key| page.messages.iter().all(|it| it.key != **key));
                cursor = page.more.then_some(page.newer);
            }
            assert!(owed.is_empty(), "seed {seed}: it skips {} after event {at}", owed.len());
        }
    }
    assert!(overtaken > 0 && 10 * refused <= asked, "{refused} of {asked} are refused");
}

/// A message dated between the join and the first chapter goes to the home. The next, in a chapter, overtakes it.
#[test]
fn a_reader_that_names_a_live_message_gets_all_that_its_stream_had_yet_to_give() {
    name_each_after_script(20_000, Duration::from_millis(40), 3, 1, |world, member, delay| {
        let [_, slow, writer, ..] = world.relays()[..] else { unreachable!() };
        delay.store(true, Ordering::Relaxed);
        world.set_clock(slow, -29_900);
        let sent = [slow, writer].map(|node| publish(world, node, 1)[0]);
        world.run_for(SECOND / 2);
        member.listen(world);
        assert_eq!(sent.map(|id| member.shown.iter().any(|it| it.id == id)), [false, true]);
        delay.store(false, Ordering::Relaxed);
    });
}

#[test]
fn naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind() {
    name_each_live_message(20_000, Duration::from_millis(600), 3, 1);
}

/// A message that the stream's source has missed comes round by a spare.
#[test]
fn naming_a_live_message_skips_nothing_though_lost_packets_reorder_a_topic_without_chapters() {
    name_each_live_message(u64::MAX, Duration::from_millis(40), 40, 1);
}

#[test]
fn naming_a_live_message_skips_nothing_in_a_crowd() {
    for listeners in [4, 8, 30] {
        name_each_live_message(u64::MAX, Duration::from_millis(40), 10, listeners);
    }
}

#[test]
fn naming_a_message_gives_at_once_what_the_streams_source_has_missed_and_yet_to_copy() {
    for (seed, home) in (0..3).zip(0..3) {
        let (mut world, keepers, [reader, writer]) = five(seed, None);
        let mut member = Member::join(&mut world, reader);
        world.kill(keepers[home]);
        let missed = publish(&mut world, writer, 1)[0];
        publish(&mut world, writer, 1);
        let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
        let mut read = answer(&mut world, &mut member, last);
        read.extend(member.had_before(last));
        assert!(member.answer_to_echo(&mut world, last).contains(&missed));
        assert!(read.contains(&missed), "it skips what home {home} lacks");
    }
}

/// A home returns, and takes the named message before it has copied what it missed.
#[test]
fn a_returning_homes_backlog_is_neither_repeated_nor_skipped() {
    let (mut world, [home, ..], [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    world.kill(home);
    let old: Set<_> = publish(&mut world, writer, 60).into_iter().collect();
    world.run_for(2 * SECOND);
    world.set_clock(writer, -60_000);
    let missed = publish(&mut world, writer, 1)[0];
    world.start(home);
    world.run_for(SECOND / 2);
    publish(&mut world, reader, 1);
    world.run_for(30 * SECOND);
    let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
    let read = answer(&mut world, &mut member, last);
    assert!(read.is_disjoint(&old), "{} are repeats", read.len());
    assert!(read.contains(&missed) || member.had_before(last).contains(&missed));
    assert!(member.answer_to_echo(&mut world, last).contains(&missed));
}

/// The reader saw it at its first try. Its retry goes to the same keepers, or to a later chapter.
#[test]
fn what_came_late_before_a_retry_of_the_named_message_is_given() {
    for largest_chapter in [u64::MAX, 20_000] {
        let mut world = World::running(Settings { largest_chapter, ..lossy(3, 12, 4) });
        let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
        let mut member = Member::join(&mut world, reader);
        publish(&mut world, writer, 200);
        let [late, named] = [b"L", b"M"].map(|text| {
            world.run_for(SECOND / 10);
            world.seal(writer, world.now(), &topic(0), text)
        });
        for (record, pause_s) in [(&named, 2), (&late, 20), (&named, 20)] {
            let call = world.command(writer, Command::Publish(record.clone()));
            assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
            world.run_for(pause_s * SECOND);
        }
        let read = answer(&mut world, &mut member, named.key());
        assert!(read.contains(&late.id()), "it skips one, in chapters of {largest_chapter}");
    }
}

/// Keepers that were down copy both messages at once, in the order of their keys. The others then lose
/// their disks in turn.
#[test]
fn what_came_late_is_given_though_only_copies_of_the_named_message_are_left() {
    let orders = [[0, 1, 4, 3, 2], [0, 3, 4, 2, 1], [1, 4, 3, 2, 0]];
    for (seed, order) in (0..20).flat_map(|seed| orders.map(|order| (seed, order))) {
        let (mut world, keepers, [reader, writer]) = five(seed, None);
        let mut member = Member::join(&mut world, reader);
        let keepers = order.map(|rank| keepers[rank]);
        keepers[..2].iter().for_each(|&store| world.kill(store));
        let late = world.seal(writer, world.now(), &topic(0), b"late");
        world.run_for(SECOND);
        let named = world.seal(writer, world.now(), &topic(0), b"named");
        for record in [&named, &late] {
            let call = world.command(writer, Command::Publish(record.clone()));
            assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
            world.run_for(2 * SECOND);
        }
        keepers[..2].iter().for_each(|&store| world.start(store));
        for &store in &keepers[2..] {
            world.run_for(30 * SECOND);
            world.kill(store);
            world.swap_disk(store, Disk::default());
            world.start(store);
        }
        world.run_for(30 * SECOND);
        assert!(answer(&mut world, &mut member, named.key()).contains(&late.id()), "seed {seed}");
    }
}

#[test]
fn a_time_names_the_first_of_hundreds_that_share_its_millisecond() {
    let (mut world, _, [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    let start = world.wall(writer, world.now()).0.next_multiple_of(1000);
    let began = world.now() + Duration::from_micros(start - world.wall(writer, world.now()).0);
    let send = |micros| {
        let record = world.seal(writer, began + Duration::from_micros(micros), &topic(0), b"burst");
        let call = world.command(writer, Command::Publish(record.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        record.id()
    };
    let sent: Vec<_> = (0..300).map(send).collect();
    let read = answer(&mut world, &mut member, Key { sent_at: Stamp(start + 999), ..Key::MAX });
    assert_eq!(sent[1..].iter().filter(|it| !read.contains(*it)).count(), 0, "it skips some");
}
