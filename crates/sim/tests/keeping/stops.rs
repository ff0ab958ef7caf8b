//! Stores that are stopped cleanly, and started again.

use sim::{Node, Settings, World};

use crate::{SECOND, serves, topic};

#[test]
fn stores_that_are_all_stopped_and_started_serve_within_a_second() {
    let networks = [(3, 0), (4, 0), (5, 0), (5, 1), (12, 0), (12, 1)];
    let ends = [World::stop, World::shut_down];
    for ((stores, dead), end) in networks.into_iter().flat_map(|it| ends.map(|end| (it, end))) {
        let mut world = World::running(Settings { stores, relays: 0, ..Settings::default() });
        let (sent, _) = world.publish(Node(0), &topic(0), b"before").unwrap();
        let all = world.stores();
        all.iter().for_each(|&store| end(&mut world, store));
        world.run_for(10 * SECOND);
        let (back, since) = (&all[dead..], world.now());
        back.iter().for_each(|&store| world.start(store));
        world.publish(back[0], &topic(0), b"after").unwrap();
        assert!(world.now() - since < SECOND, "{stores}, {dead}: {:?}", world.now() - since);
        assert!(serves(&mut world, back[0]));
        assert_eq!(world.history(back[0], &topic(0)).unwrap()[0].key.id, sent);
    }
}

#[test]
fn a_store_that_is_stopped_and_started_beside_two_dead_ones_serves_within_a_second() {
    for seed in 0..4 {
        let mut world = World::running(Settings { seed, relays: 0, ..Settings::default() });
        let (sent, _) = world.publish(Node(0), &topic(0), b"before").unwrap();
        for dead in [Node(3), Node(4)] {
            world.power_cut(dead);
            world.run_for(30 * SECOND);
        }
        for store in [0, 1, 2, 0].map(Node) {
            world.stop(store);
            world.start(store);
            let since = world.now();
            world.publish(store, &topic(0), b"after").unwrap();
            assert_eq!(world.history(store, &topic(0)).unwrap()[0].key.id, sent);
            assert!(world.now() - since < SECOND, "seed {seed}: {:?}", world.now() - since);
        }
    }
}

#[test]
#[should_panic(expected = "it waits for the dead store")]
fn a_store_of_three_that_is_stopped_and_started_beside_a_dead_one_serves_pages() {
    let mut world = World::running(Settings { stores: 3, relays: 0, ..Settings::default() });
    world.publish(Node(0), &topic(0), b"before").unwrap();
    world.power_cut(Node(2));
    world.run_for(30 * SECOND);
    world.history(Node(0), &topic(0)).unwrap();
    world.stop(Node(1));
    world.start(Node(1));
    world.run_for(60 * SECOND);
    assert_eq!(world.history(Node(0), &topic(0)).err(), None, "it waits for the dead store");
}

#[test]
fn a_store_that_is_restarted_beside_two_dead_ones_is_ready_within_a_second() {
    let mut world = World::running(Settings { stores: 5, relays: 0, ..Settings::default() });
    for dead in [Node(3), Node(4)] {
        world.power_cut(dead);
        world.run_for(60 * SECOND);
    }
    world.stop(Node(0));
    world.start(Node(0));
    world.run_for(SECOND);
    assert_eq!(world.status(Node(0)).not_ready, None, "it is not ready");
}
