//! A stream from now gives no message from before it, whichever clock is wrong or keeper is down.

use mesh::{Command, Reply};
use sim::{Blocks, Disk, Node, World};

use super::callbacks::keepers;
use super::{chat, pairs};
use crate::{SECOND, lossy, topic};

const DAY_MS: i64 = 86_400_000;

/// The nodes that `choose` picks of the stores and relays have their clocks so far ahead. The first
/// relay writes. Each of the others reads one topic, since a node's first stream also reads history.
fn gives_only_new_messages(ahead_ms: i64, choose: fn(Vec<Node>, Vec<Node>) -> Vec<Node>) {
    for seed in 0..2 {
        let mut world = World::running(lossy(seed, 5, 16));
        let (writer, readers) = (world.relays()[0], world.relays().split_off(1));
        choose(world.stores(), world.relays()).iter().for_each(|&it| world.set_clock(it, ahead_ms));
        world.run_for(30 * SECOND);
        let topics: Vec<_> = (0..15).map(topic).collect();
        for topic in topics.iter().cycle().take(45) {
            world.publish(writer, topic, b"old").unwrap();
        }
        world.run_for(20 * SECOND);
        let subscribe = |(topic, reader)| world.subscribe(reader, topic, None).unwrap();
        let streams: Vec<_> = topics.iter().zip(readers).map(subscribe).collect();
        for _ in 0..2 {
            world.run_for(60 * SECOND);
            topics.iter().for_each(|topic| _ = world.publish(writer, topic, b"new").unwrap());
        }
        world.run_for(60 * SECOND);
        let counts: Vec<_> = streams.iter().map(|&stream| world.events(stream).len()).collect();
        assert_eq!(counts, [2; 15], "seed {seed}");
    }
}

#[test]
pub fn a_fresh_stream_gives_nothing_old_though_a_keepers_clock_is_slow() {
    for ahead_ms in [-60_000, -40 * DAY_MS] {
        gives_only_new_messages(ahead_ms, |stores, _| stores[..1].into());
    }
}

#[test]
pub fn a_fresh_stream_gives_nothing_old_though_the_writers_clock_is_fast() {
    gives_only_new_messages(120_000, |_, relays| relays[..1].into());
}

#[test]
pub fn a_fresh_stream_gives_nothing_old_though_the_readers_own_clock_is_slow() {
    gives_only_new_messages(-40 * DAY_MS, |_, relays| relays[1..4].into());
}

#[test]
fn a_fresh_stream_gives_nothing_old_after_two_keepers_that_were_down_at_its_start_return() {
    for (down, (away_s, has_tree)) in
        pairs().flat_map(|it| [it; 3].into_iter().zip([(2, false), (20, false), (2, true)]))
    {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        if has_tree {
            world.subscribe(writer, &topic(0), None).unwrap();
        }
        chat(&mut world, &[writer], 20);
        down.iter().for_each(|&rank| world.kill(keepers[rank]));
        world.publish(writer, &topic(0), b"old").unwrap();
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let mut sent = chat(&mut world, &[writer], away_s);
        down.iter().for_each(|&rank| world.start(keepers[rank]));
        sent.extend(chat(&mut world, &[writer], 5));
        world.run_for(70 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_eq!(given, sent, "{down:?} for {away_s} s, in a tree: {has_tree}");
    }
}

/// Each home in turn meets `fault` in a topic with a message a second. A stream begins so many seconds
/// later, and the home is back after 20 more.
fn assert_nothing_old_after_a_homes_outage(fault: fn(&mut World, Node), begins_s: u32) {
    for rank in 0..3 {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, home) = (world.relays()[0], world.relays()[1], keepers(&world)[rank]);
        chat(&mut world, &[writer], 20);
        fault(&mut world, home);
        chat(&mut world, &[writer], begins_s);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let mut sent = chat(&mut world, &[writer], 20);
        world.start(home);
        sent.extend(chat(&mut world, &[writer], 5));
        world.run_for(70 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_eq!(given, sent, "home {rank}");
    }
}

#[test]
pub fn a_fresh_stream_does_not_give_what_a_restarted_home_copies_of_its_outage() {
    for fault in [World::kill, World::stop, World::power_cut] {
        assert_nothing_old_after_a_homes_outage(fault, 60);
    }
}

/// Only two keepers can show the home's last messages, so a spare's copies of them are new.
#[test]
fn a_fresh_stream_does_not_give_what_a_spare_copies_in_a_dead_homes_place() {
    assert_nothing_old_after_a_homes_outage(World::power_cut, 5);
}

/// A burst has more messages than a start or a report can name. The keepers of these `ranks` then
/// die, a stream begins, and they are back after so many seconds.
fn assert_nothing_old_after_a_burst(ranks: &[usize], away_s: u32) {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
    for _ in 0..30 {
        let calls = [(); 50].map(|()| world.send(writer, &topic(0), b"old").0);
        assert!(calls.iter().all(|&it| matches!(world.wait(it), Reply::Published(Ok(_)))));
    }
    ranks.iter().for_each(|&rank| world.kill(keepers[rank]));
    world.run_for(3 * SECOND);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let mut sent = chat(&mut world, &[writer], away_s);
    ranks.iter().for_each(|&rank| world.start(keepers[rank]));
    sent.extend(chat(&mut world, &[writer], 5));
    world.run_for(40 * SECOND);
    let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
    let old = given.iter().filter(|it| !sent.contains(it)).count();
    assert_eq!((old, given.len()), (0, sent.len()), "old messages beside {ranks:?}, {away_s} s");
}

#[test]
fn a_fresh_stream_gives_nothing_of_a_burst_that_came_just_before_keepers_died() {
    for (ranks, away_s) in [(&[0, 3][..], 30), (&[1, 4], 2), (&[2, 3], 8), (&[1], 30)] {
        assert_nothing_old_after_a_burst(ranks, away_s);
    }
}

/// Its time lies before the stream's start, and only copies of it are left.
#[test]
pub fn a_fresh_stream_that_was_cut_off_gives_a_late_message_whose_first_holders_lost_their_disks() {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
    let record = world.seal(writer, world.now(), &topic(0), b"late");
    world.run_for(5 * SECOND);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let cut = world.partition(&[reader], Blocks::Both);
    let publish = world.command(writer, Command::Publish(record.clone()));
    assert!(matches!(world.wait(publish), Reply::Published(Ok(_))));
    for keeper in keepers {
        world.kill(keeper);
        world.swap_disk(keeper, Disk::default());
        world.start(keeper);
        world.run_for(30 * SECOND);
    }
    world.heal(cut);
    world.run_for(40 * SECOND);
    let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key).collect();
    assert_eq!(given, [record.key()]);
}

/// A stream begins 10 s after the first home's `fault`, and the `remedy` comes 20 s later.
fn assert_nothing_old_after_a_return(fault: fn(&mut World, Node), remedy: fn(&mut World, Node)) {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader, home) = (world.relays()[0], world.relays()[1], keepers(&world)[0]);
    chat(&mut world, &[writer], 20);
    fault(&mut world, home);
    chat(&mut world, &[writer], 10);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let mut sent = chat(&mut world, &[writer], 20);
    remedy(&mut world, home);
    sent.extend(chat(&mut world, &[writer], 60));
    let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
    assert!(sent.iter().all(|it| given.contains(it)));
    assert_eq!(given.len(), sent.len(), "old messages");
}

#[test]
fn a_fresh_stream_does_not_give_what_waited_in_the_socket_of_a_paused_home() {
    assert_nothing_old_after_a_return(World::pause, World::resume);
}

/// Only two can show those, so both echo them.
#[test]
fn a_fresh_stream_does_not_give_the_last_messages_of_a_home_that_returns_empty() {
    assert_nothing_old_after_a_return(World::kill, |world, home| {
        world.swap_disk(home, Disk::default());
        world.start(home);
    });
}

#[test]
fn a_fresh_stream_that_was_cut_off_gives_a_retry_that_has_since_been_echoed() {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader, home) = (world.relays()[0], world.relays()[1], keepers(&world)[0]);
    let record = world.seal(writer, world.now(), &topic(0), b"twice");
    let publish = |world: &mut World| {
        let call = world.command(writer, Command::Publish(record.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    };
    publish(&mut world);
    chat(&mut world, &[writer], 30);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let cut = world.partition(&[reader], Blocks::Both);
    world.run_for(10 * SECOND);
    publish(&mut world);
    world.kill(home);
    world.run_for(20 * SECOND);
    world.swap_disk(home, Disk::default());
    world.start(home);
    world.run_for(60 * SECOND);
    world.heal(cut);
    world.run_for(40 * SECOND);
    let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key).collect();
    assert_eq!(given, [record.key()]);
}
