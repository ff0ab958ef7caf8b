//! A stream from now gives no message from before it, whichever clock is wrong.

use sim::{Node, World};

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
fn a_fresh_stream_gives_nothing_old_though_a_keepers_clock_is_slow() {
    for ahead_ms in [-60_000, -40 * DAY_MS] {
        gives_only_new_messages(ahead_ms, |stores, _| stores[..1].into());
    }
}

#[test]
fn a_fresh_stream_gives_nothing_old_though_the_writers_clock_is_fast() {
    gives_only_new_messages(120_000, |_, relays| relays[..1].into());
}

#[test]
fn a_fresh_stream_gives_nothing_old_though_the_readers_own_clock_is_slow() {
    gives_only_new_messages(-40 * DAY_MS, |_, relays| relays[1..4].into());
}
