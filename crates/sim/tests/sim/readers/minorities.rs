//! Cursors of partial pages from one keeper of three, or two of four, whose disks are then replaced.

use std::sync::Arc;
use std::time::Duration;

use base::{Now, Set, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Finding;
use mesh::{Command, Core, Frame, Output, Reply, Start};
use sim::{Blocks, Build, Disk, Lie, Node, Settings, World};

use super::{partial_page, publish, read_on, start_all};
use crate::{SECOND, ids, lossy, topic};

/// The last store takes a cursor far ahead of the others' disks, and then loses its own.
#[test]
fn a_cursor_outlives_the_only_disk_that_it_has_read() {
    for (alone_s, set_back_ms) in [(60, 0), (20, 300_000), (40, 300_000), (200, 300_000)] {
        let mut world = World::running(lossy(1, 3, 1));
        let (relay, topic) = (world.relays()[0], topic(0));
        world.publish(relay, &topic, b"first").unwrap();
        [Node(1), Node(2)].into_iter().for_each(|store| world.kill(store));
        world.run_for(alone_s * SECOND);
        let late = world.seal(relay, world.now(), &topic, b"late");
        world.run_for(SECOND);
        assert!(world.publish(relay, &topic, b"on one disk").is_err());
        let cursor = partial_page(&mut world, relay, Start::Latest, 10).unwrap().newer;

        world.kill(Node(0));
        world.swap_disk(Node(0), Disk::default());
        for store in world.stores() {
            world.set_clock(store, -set_back_ms);
            world.start(store);
        }
        world.settle(30 * SECOND).unwrap();
        let call = world.command(relay, Command::Publish(late.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        let page = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
        assert!(ids(&page.messages).contains(&late.id()), "alone for {alone_s} s");
    }
}

/// A store is refilled from one fellow, and the reader stops among its copies. It is then refilled
/// from the other, which had them earlier.
#[test]
fn a_reader_part_of_the_way_through_one_keepers_late_copies_survives_their_refill() {
    for seed in 0..6 {
        let mut world =
            World::running(Settings { seed, stores: 3, relays: 2, ..Settings::default() });
        let ([reader, fast], topic) = (world.relays().try_into().unwrap(), topic(0));
        world.set_clock(fast, 60_000);
        world.publish(fast, &topic, b"first").unwrap();
        let cursor = world.page(reader, &topic, Start::Latest, 1).unwrap().newer;
        // The last store has each message well before the others.
        world.set_loss(Node(0), 0.3);
        let late: Vec<_> = (0..20).map(|_| world.send(Node(2), &topic, b"late")).collect();
        let mut unread = Vec::new();
        for (call, id) in late {
            unread.extend(matches!(world.wait(call), Reply::Published(Ok(_))).then_some(id));
        }
        world.set_loss(Node(0), 0.0);
        world.run_for(30 * SECOND);

        let refill = |world: &mut World, store: Node, away: Node| {
            let cut = world.partition(&[away], Blocks::Both);
            world.kill(store);
            world.swap_disk(store, Disk::default());
            world.start(store);
            world.run_for(10 * SECOND);
            world.heal(cut);
            world.settle(30 * SECOND).unwrap();
        };
        let mut read_from_one = |world: &mut World, cursor, limit| {
            let cut = world.partition(&[Node(1)], Blocks::Both);
            let page = partial_page(world, Node(1), Start::After(cursor), limit).unwrap();
            world.heal(cut);
            world.settle(30 * SECOND).unwrap();
            unread.retain(|id| !ids(&page.messages).contains(id));
            page.newer
        };
        refill(&mut world, Node(1), Node(2));
        let cursor = read_from_one(&mut world, cursor, 5);
        refill(&mut world, Node(1), Node(0));
        read_from_one(&mut world, cursor, 50);
        assert_eq!(unread, [], "seed {seed}");
    }
}

/// A first cursor has no earlier one to fall back on, and its only mark is the `liar`'s.
fn read_on_from_a_liar_alone(liar: Build, away: Duration, streams: bool) {
    let mut world = World::new(Settings { stores: 3, relays: 2, ..Settings::default() });
    world.set_build(Node(0), liar);
    start_all(&mut world);
    let [reader, fast] = world.relays().try_into().unwrap();
    world.set_clock(fast, 200_000);
    publish(&mut world, fast, 10);
    let cut = world.partition(&[Node(1), Node(2)], Blocks::Both);
    let mut cursor = partial_page(&mut world, reader, Start::Latest, 2).unwrap().newer;
    world.heal(cut);
    world.run_for(20 * SECOND);
    let late = publish(&mut world, reader, 10);
    world.run_for(away);
    let read: Set<_> = if streams {
        let stream = world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
        world.run_for(20 * SECOND);
        world.events(stream).iter().map(|it| it.message.key.id).collect()
    } else {
        read_on(&mut world, reader, &mut cursor, 10).0
    };
    assert!(late.iter().all(|id| read.contains(id)), "skipped; on a stream: {streams}");
}

#[test]
fn a_cursor_from_a_liar_alone_gets_the_late_messages_that_follow() {
    for streams in [false, true] {
        read_on_from_a_liar_alone(Lie::HidesAhead.build(), Duration::ZERO, streams);
    }
}

/// Gives marks that lie a minute ahead.
struct Hasty;

impl Filter for Hasty {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Done { reading: Some(reading), .. }, .. } = &mut output
        {
            let mut finding: Finding = codec::decode(&reading.body).unwrap();
            finding.position = finding.position + 60 * SECOND;
            reading.body = codec::encode(&finding).into();
        }
        pass.outward(output);
    }
}

/// An honest keeper would have given the same cursor a minute later.
#[test]
fn a_cursor_from_a_liar_alone_skips_nothing_though_its_false_mark_has_passed_by_now() {
    let hasty: Build = Arc::new(|it, now| filter(Box::new(Core::new(it, now)), Hasty));
    read_on_from_a_liar_alone(hasty, 120 * SECOND, false);
}
