//! Messages are kept for the network's time, whatever clocks and operators say.

use std::time::Duration;

use base::MessageId;
use sim::{Node, World};

use crate::{SECOND, ids, lossy, topic};

const FORTY_DAYS_MS: i64 = 40 * 24 * 3600 * 1000;

fn publish_some(world: &mut World, origin: Node) -> Vec<MessageId> {
    (0..20).map(|_| world.publish(origin, &topic(0), b"m").unwrap().0).collect()
}

fn copies(world: &World, id: &MessageId) -> usize {
    world.stores().into_iter().filter(|&store| world.disk(store).messages().contains(id)).count()
}

fn assert_kept(world: &mut World, sent: &[MessageId]) {
    assert!(sent.iter().all(|id| copies(world, id) >= 3));
    for node in world.nodes() {
        assert_eq!(ids(&world.history(node, &topic(0)).unwrap()), sent, "through {node}");
    }
}

fn with_retention(seed: u64, stores: usize, retention: Duration) -> World {
    let mut settings = lossy(seed, stores, 1);
    settings.retention = retention;
    World::running(settings)
}

#[test]
fn clocks_that_step_by_weeks_delete_and_hide_nothing() {
    for (seed, (stores, wrong, restart)) in
        (0..).zip([(3, 1, false), (3, 3, false), (5, 3, false), (5, 5, true), (3, 1, true)])
    {
        let mut world = World::running(lossy(seed, stores, 1));
        let relay = world.relays()[0];
        let sent = publish_some(&mut world, relay);
        world.run_for(20 * SECOND);
        for step in [FORTY_DAYS_MS, 0] {
            for &store in &world.stores()[..wrong] {
                world.set_clock(store, step);
                if restart && step != 0 {
                    world.kill(store);
                    world.start(store);
                }
            }
            world.run_for(20 * SECOND);
            assert_kept(&mut world, &sent);
        }
    }
}

#[test]
fn a_short_retention_counts_only_if_every_fellow_asks_for_it() {
    for (seed, (stores, short)) in (0..).zip([(3, 1), (5, 1), (5, 4)]) {
        let mut world = World::running(lossy(seed, stores, 1));
        for &store in &world.stores()[..short] {
            world.kill(store);
            world.setup_mut(store).store.as_mut().unwrap().retention = 10 * SECOND;
            world.start(store);
            world.settle(30 * SECOND).unwrap();
        }
        let sent = publish_some(&mut world, Node(0));
        world.run_for(40 * SECOND);
        assert_kept(&mut world, &sent);
    }
}

#[test]
fn a_network_with_a_short_retention_expires_on_time_though_stores_die_and_restart() {
    for seed in 0..3 {
        let mut world = with_retention(seed, 7, 30 * SECOND);
        let (relay, end) = (world.relays()[0], world.now() + 30 * SECOND);
        let sent = publish_some(&mut world, relay);
        world.run_for(5 * SECOND);
        world.power_cut(Node(1));
        world.start(Node(1));
        world.run_until(end - SECOND);
        assert_kept(&mut world, &sent);
        world.kill(Node(0));
        world.run_for(10 * SECOND);
        assert_eq!(ids(&world.history(relay, &topic(0)).unwrap()), []);
        world.start(Node(0));
        world.run_for(10 * SECOND);
        assert!(sent.iter().all(|id| copies(&world, id) == 0));
    }
}
