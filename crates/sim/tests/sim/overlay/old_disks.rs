//! Promise 3 for a store that starts on an old copy of its disk, and cannot tell.

use sim::{Blocks, Node, Settings, World};

use crate::{SECOND, lossy, offer};

/// The store starts while 60 relays are cut off, of which `dead` never return.
fn heal_beside(dead: usize) {
    for seed in 0..3 {
        let mut settings = Settings { encode: false, ..lossy(seed, 5, 60) };
        settings.ledger.checkpoint_interval = SECOND;
        let mut world = World::running(settings);
        let (store, relays) = (Node(0), world.relays());
        let sign = |world: &mut World| {
            offer(world, &relays, 2, 3 * SECOND);
            world.run_for(120 * SECOND);
        };
        sign(&mut world);
        let old = world.disk(store).snapshot();
        sign(&mut world);
        let cut = world.partition(&relays, Blocks::Both);
        relays[..dead].iter().for_each(|&relay| world.kill(relay));
        world.kill(store);
        world.swap_disk(store, old);
        world.start(store);
        world.run_for((40 + 7 * seed as u32) * SECOND);
        world.heal(cut);
        let running: Vec<_> = world.nodes().filter(|&node| world.is_running(node)).collect();
        assert_eq!(world.disagreements(&running), [], "checkpoints differ ten seconds later");
    }
}

#[test]
fn an_old_disks_checkpoints_agree_within_ten_seconds_of_a_heal() {
    heal_beside(0);
}

#[test]
fn an_old_disks_checkpoints_agree_as_soon_though_most_partners_stay_dead() {
    heal_beside(50);
}

/// Stores call a relay that they miss only for a day, so after that all depends on the relay.
#[test]
fn an_old_disks_checkpoints_agree_within_ten_seconds_of_a_heal_that_comes_days_after_the_start() {
    for seed in 0..2 {
        let mut settings = Settings { encode: false, cells: Some(1), ..lossy(seed, 48, 1) };
        settings.ledger.checkpoint_interval = SECOND;
        let mut world = World::running(settings);
        let (relay, stores) = (world.relays()[0], world.stores());
        let sign = |world: &mut World| {
            offer(world, &[relay], 50, 2 * SECOND);
            world.run_for(30 * SECOND);
        };
        sign(&mut world);
        let old = world.disk(relay).snapshot();
        sign(&mut world);
        let cut = world.partition(&[relay], Blocks::Both);
        stores[6..].iter().for_each(|&store| world.kill(store));
        world.kill(relay);
        world.swap_disk(relay, old);
        world.start(relay);
        let running = [&stores[..6], &[relay]].concat();
        for _ in 0..2 {
            running.iter().for_each(|&node| world.pause(node));
            world.run_for(25 * 3600 * SECOND);
            running.iter().for_each(|&node| world.resume(node));
            world.run_for((40 + 7 * seed as u32) * SECOND);
        }
        world.heal(cut);
        assert_eq!(world.disagreements(&running), [], "checkpoints differ ten seconds later");
    }
}
