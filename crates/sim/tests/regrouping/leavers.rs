//! Several stores are told to leave at once, and each decides before it has heard the others.

use mesh::Command;
use sim::World;

use crate::{SECOND, TOPICS, assert_none, filled, lossy, refused, topic};

fn after_leaves(seed: u64, stores: usize, leavers: usize) -> World {
    let mut settings = lossy(seed, stores);
    settings.wires.rtt = SECOND / 5;
    let mut world = filled(settings);
    world.stores()[..leavers].iter().for_each(|&store| _ = world.command(store, Command::Leave));
    world.run_for(60 * SECOND);
    world
}

#[test]
fn stores_that_leave_together_never_leave_too_few() {
    for (stores, leavers) in [(4, 2), (5, 3), (6, 4), (6, 6), (7, 5), (9, 7), (12, 12)] {
        assert_none(5, |seed| {
            let mut world = after_leaves(seed, stores, leavers);
            let relay = world.relays()[0];
            let takes_publishes =
                (0..TOPICS).all(|n| world.publish(relay, &topic(n), b"n").is_ok());
            Some(!takes_publishes || refused(&mut world) > 0)
        });
    }
}

#[test]
fn stores_that_leave_together_all_hand_over_if_three_stay() {
    for (stores, leavers) in [(6, 3), (7, 4), (12, 9)] {
        assert_none(5, |seed| {
            let mut world = after_leaves(seed, stores, leavers);
            let mut leavers = world.stores().into_iter().take(leavers);
            Some(!leavers.all(|store| world.status(store).store.unwrap().replica.handed_over))
        });
    }
}
