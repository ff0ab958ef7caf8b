//! A cursor's mark on a keeper must never cover a message that its reader has not had.

use std::time::Duration;

use mesh::{Reply, Start};
use sim::{Blocks, Disk, Node, Settings, World};

use crate::{SECOND, ids, topic};

/// The late message is on the stream's keeper alone, and the sweep for it ends up at another.
#[test]
fn a_stream_that_changes_keepers_during_a_sweep_misses_nothing() {
    for (keeper, cut_after_ms) in (0..3).map(Node).flat_map(|it| [42, 46, 50].map(|ms| (it, ms))) {
        let mut world = World::running(Settings { stores: 3, relays: 3, ..Settings::default() });
        let ([reader, slow, fast], topic) = (world.relays().try_into().unwrap(), topic(0));
        world.set_clock(fast, 60_000);
        world.publish(fast, &topic, b"first").unwrap();
        let cursor = world.page(reader, &topic, Start::Latest, 1).unwrap().newer;
        let stream = world.subscribe(reader, &topic, Some(cursor)).unwrap();
        world.run_for(SECOND);

        let others: Vec<Node> = world.stores().into_iter().filter(|&it| it != keeper).collect();
        let first_cut = world.partition(&others, Blocks::Both);
        let second_cut = world.partition(&[slow, fast], Blocks::Incoming);
        let (publish, late) = world.send(slow, &topic, b"late");
        world.run_for(Duration::from_millis(1));
        world.send(fast, &topic, b"held during the sweep");
        world.run_for(Duration::from_millis(cut_after_ms));
        [first_cut, second_cut].into_iter().for_each(|cut| world.heal(cut));
        let cut = world.partition(&[keeper, slow, fast], Blocks::Both);
        world.run_for(4 * SECOND);
        world.heal(cut);

        assert!(matches!(world.wait(publish), Reply::Published(Ok(_))));
        world.run_for(20 * SECOND);
        assert!(world.events(stream).iter().any(|event| event.message.key.id == late));
    }
}

/// A store is refilled from one fellow, and the reader stops among its copies. It is then refilled
/// from the other, which had them earlier.
#[test]
fn a_reader_part_of_the_way_through_late_copies_survives_their_refill() {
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
            let page = world.page(Node(1), &topic, Start::After(cursor), limit).unwrap();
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
