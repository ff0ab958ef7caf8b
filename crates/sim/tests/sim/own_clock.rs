//! A node whose clock is far off publishes nothing, not even to its own store.

use base::Refusal;
use sim::{Settings, World};

use crate::{SECOND, topic};

const DAYS_40: i64 = 40 * 24 * 3_600_000;

fn three_stores() -> Settings {
    Settings { stores: 3, relays: 0, ..Settings::default() }
}

#[test]
fn a_store_with_a_wild_clock_keeps_no_copy_of_what_it_is_refused() {
    for ahead_ms in [DAYS_40, -DAYS_40] {
        let mut world = World::running(three_stores());
        let wild = world.stores()[0];
        world.set_clock(wild, ahead_ms);
        for _ in 0..20 {
            assert_eq!(world.publish(wild, &topic(0), b"wild").err(), Some(Refusal::OwnClock));
            world.run_for(SECOND);
        }
        world.set_clock(wild, 0);
        let (id, _) = world.publish(wild, &topic(0), b"right").unwrap();
        world.run_for(30 * SECOND);
        for store in world.stores() {
            let history = world.history(store, &topic(0)).unwrap();
            assert_eq!(history.iter().map(|it| it.key.id).collect::<Vec<_>>(), [id]);
        }
    }
}

#[test]
fn clocks_that_were_all_wrong_at_the_greeting_do_not_stop_publishes_for_good() {
    let mut world = World::new(three_stores());
    world.nodes().for_each(|node| world.set_clock(node, -DAYS_40));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.nodes().for_each(|node| world.set_clock(node, 0));
    let origin = world.stores()[0];
    assert_eq!(world.publish(origin, &topic(0), b"first").err(), Some(Refusal::OwnClock));
    world.run_for(3 * SECOND);
    world.publish(origin, &topic(0), b"second").unwrap();
}

#[test]
fn a_few_wild_clocks_do_not_vouch_for_each_other_or_stop_the_rest() {
    let mut world = World::running(Settings { stores: 9, relays: 0, ..Settings::default() });
    let stores = world.stores();
    for &wild in &stores[..2] {
        world.set_clock(wild, DAYS_40);
        world.kill(wild);
        world.start(wild);
    }
    world.run_for(10 * SECOND);
    for (index, &store) in stores.iter().enumerate() {
        let is_refused = world.publish(store, &topic(0), b"m").err() == Some(Refusal::OwnClock);
        assert_eq!(is_refused, index < 2, "store {index}");
    }
}
