//! A new network of unequal stores, most of which take further places in turn.

use base::Map;
use sim::World;

use crate::{SECOND, TOPICS, lossy, topic};

#[test]
fn stores_that_take_places_in_turn_pause_briefly_refuse_nothing_and_come_to_rest() {
    let mut world = World::new(lossy(0, 12));
    let (stores, relay) = (world.stores(), world.relays()[0]);
    for &store in &stores[3..] {
        world.log_mut(store).max_bytes *= 2 + u64::from(store.0 % 3);
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();

    let (began, mut sent) = (world.now(), vec![Vec::new(); TOPICS]);
    let (mut unready_since, mut pauses) = (Map::default(), Vec::new());
    for number in (0..TOPICS).cycle().take(600) {
        sent[number].push(world.publish(relay, &topic(number), b"m").unwrap().0);
        let history = world.history(relay, &topic(number)).unwrap();
        assert!(history.iter().map(|it| &it.key.id).eq(&sent[number]));
        for (store, status) in stores.iter().zip(world.statuses(&stores)) {
            let now = world.now();
            if let Some(reason) = status.not_ready {
                let since = *unready_since.entry(store).or_insert(now);
                assert!(now - since < 3 * SECOND, "{store}: {reason}");
            } else {
                pauses.extend(unready_since.swap_remove(&store));
            }
        }
        world.run_for(SECOND / 4);
    }
    let last = *pauses.last().expect("no store took a place");
    assert!(world.now() - last > 60 * SECOND, "a store paused after {:?}", last - began);
}
