//! Stores with as many places as there may be.

use crate::world::{World, secs};

/// Also returns the store with the most spans.
fn network() -> (World, usize) {
    let mut world = World::stopped(0, 0);
    world.add_unequal(60, 5);
    let mut world = world.started();
    let largest = world.running().into_iter().max_by_key(|&host| world.report(host).spans).unwrap();
    assert!(world.report(largest).spans > 128, "{:?}", world.report(largest));
    world.load(200.0, secs(1.0));
    (world, largest)
}

#[test]
fn a_dead_one_is_excused_in_all_its_spans() {
    let (mut world, largest) = network();
    world.kill(largest);
    world.run(secs(20.0));
    let rest = world.running();
    rest.iter().for_each(|&host| world.kill(host));
    rest.iter().for_each(|&host| world.start(host));
    world.until_ready(secs(8.0));
}

#[test]
fn one_is_refilled_and_hands_all_its_spans_over() {
    let (mut world, largest) = network();
    world.wipe(largest);
    world.start(largest);
    world.until_ready(secs(8.0));
    world.depart(largest, largest);
    world.until(secs(20.0), |world| world.report(largest).handed_over);
    world.kill(largest);
    world.until(secs(20.0), World::is_repaired);
}
