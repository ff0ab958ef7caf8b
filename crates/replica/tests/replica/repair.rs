//! Restoring three live copies, and what that costs when nothing is wrong.

use crate::world::{World, secs};

/// About what one store holds in `workloads/failures.toml`: 50,000 messages of 450 B.
fn loaded() -> World {
    let mut world = World::new(1, 6);
    world.payload = 372;
    world.load(4000.0, secs(25.0));
    assert!(world.held(0).len() > 40_000);
    world
}

#[test]
fn a_lost_disk_is_made_good_within_20_s() {
    let mut world = loaded();
    world.wipe(0);
    world.start(0);
    let refilled = world.until_ready(secs(10.0));
    world.until(secs(20.0) - refilled, World::is_repaired);
    world.run(secs(10.0));
    world.wipe(1);
    let repaired = world.until(secs(20.0), World::is_repaired);
    println!("empty disk ready after {refilled:?}; destroyed store replaced after {repaired:?}");
}

/// Links fail only when they are used, and its watcher may have died with it.
#[test]
fn the_dead_are_found_and_repaired_around_while_nothing_is_sent() {
    for (seed, dead) in (0..24).zip([1, 2].into_iter().cycle()) {
        let mut world = World::new(seed, 12);
        world.load(200.0, secs(2.0));
        world.run(secs(20.0 + seed as f64 / 7.0));
        let (keepers, _) = world.some_group();
        keepers[..dead].iter().for_each(|host| world.kill(*host));
        let id = world.hosts[keepers[0]].id;
        let mut took = world.until(secs(15.0), World::is_repaired);
        if dead == 1 {
            let excused = |world: &mut World| world.report(keepers[1]).excused.contains(&id);
            took += world.until(secs(15.0) - took, excused);
        }
        println!("{dead} dead: {took:?}");
    }
}

#[test]
fn copying_keeps_to_its_rate() {
    let mut world = World::stopped(1, 3);
    (world.config.repair_rate, world.payload) = (500_000, 1000);
    let mut world = world.started();
    world.load(2000.0, secs(10.0));
    world.wipe(0);
    world.start(0);
    world.run(secs(20.0));
    let report = world.report(0);
    assert!((6_000_000..16_000_000).contains(&report.copied_bytes), "{report:?}");
    assert!(report.backlog > 3000, "{report:?}");
    world.until_ready(secs(40.0));
}

/// The other fellow would take five minutes.
#[test]
fn a_refill_turns_to_its_fast_fellow_again_once_their_link_is_back() {
    let mut world = World::stopped(1, 3);
    world.payload = 10_000;
    for (host, rate) in [(0, 2_000_000), (1, 50_000), (2, 2_000_000)] {
        world.config.repair_rate = rate;
        world.start(host);
    }
    world.until_ready(secs(6.0));
    world.load(400.0, secs(5.0));
    world.wipe(0);
    world.start(0);
    world.until(secs(10.0), |world| world.report(0).copied_messages > 0);
    world.partition(&[2]);
    world.run(secs(4.0));
    world.partition(&[]);
    world.until_ready(secs(30.0));
}

#[test]
fn a_short_outage_copies_nothing_to_the_spares() {
    for seed in 0..8 {
        let mut world = World::new(seed, 8);
        world.hedged = 0.0;
        // The first comparison would copy what it found on its way to a home.
        world.run(secs(3.0));
        world.load(200.0, secs(5.0));
        world.partition(&[0]);
        world.run(secs(5.0));
        world.partition(&[]);
        world.run(secs(20.0));
        assert!((0..8).all(|host| world.report(host).copied_messages == 0), "seed {seed}");
    }
}

#[test]
fn homes_collect_what_went_to_the_spares_even_from_slow_clocks() {
    let mut world = World::new(3, 5);
    world.run(secs(30.0));
    (world.hedged, world.lag) = (0.5, secs(23.0 * 3600.0));
    world.load(100.0, secs(5.0));
    world.run(secs(15.0));
    let directory = world.directory();
    for entry in world.acknowledged.clone() {
        for home in &directory.group(entry.topic.prefix()).keepers[..3] {
            assert!(world.held(world.index(home)).contains(&entry));
        }
    }
}

#[test]
fn a_distrusted_store_is_repaired_around() {
    let mut world = World::new(4, 6);
    world.load(200.0, secs(5.0));
    let liar = world.hosts[0].id;
    (1..6).for_each(|host| world.call(host, |replica, now| replica.distrust(now, liar, true)));
    world.until(secs(10.0), |world| world.is_repaired_without(Some(0)));
}

#[test]
fn agreement_costs_little_at_any_rate() {
    let cost = |stores: usize, hedged: f64, rate: f64| {
        let mut world = World::new(5, stores);
        (world.hedged, world.rate) = (hedged, rate);
        world.run(secs(10.0));
        let before = world.sent_bytes;
        world.run(secs(20.0));
        let cost = (world.sent_bytes - before) / 20 / stores;
        println!("{stores} stores, {rate} publishes/s, {hedged} hedged: {cost} B/s a store");
        cost
    };
    assert!(cost(12, 0.0, 0.0) < 1000);
    assert!(cost(3, 0.0, 3000.0) < 1000);
    assert!(cost(12, 0.02, 2000.0) < 10_000);
}

#[test]
fn a_store_is_voted_out_after_long_silence_and_repair() {
    let mut world = World::stopped(6, 6);
    world.config.vote_out_after = secs(60.0);
    let mut world = world.started();
    world.load(200.0, secs(5.0));
    world.partition(&[0]);
    world.run(secs(55.0));
    assert!(world.votes.is_empty());
    world.run(secs(10.0));
    assert!(world.is_repaired_without(Some(0)));
    assert_eq!(Vec::from_iter(world.votes.clone()), [1, 2, 3, 4, 5].map(|voter| (voter, 0)));
    world.partition(&[]);
    world.run(secs(2.0));
    assert!(world.votes.is_empty());
}

#[test]
fn two_dead_keepers_are_replaced() {
    let mut world = World::new(7, 8);
    world.load(200.0, secs(5.0));
    let (keepers, _) = world.some_group();
    keepers[..2].iter().for_each(|host| world.wipe(*host));
    world.until(secs(20.0), World::is_repaired);
    for dead in &keepers[..2] {
        world.depart(*dead, keepers[2]);
        world.until_ready(secs(8.0));
    }
    assert!(world.is_repaired());
}

#[test]
fn a_store_that_keeps_emptying_its_disk_is_repaired_slowly_but_always() {
    let mut world = World::stopped(1, 3);
    (world.log.max_bytes, world.payload) = (40_000_000, 10_000);
    let mut world = world.started();
    world.load(300.0, secs(10.0));
    world.run(secs(30.0));
    let held = world.held(0).len();
    let mut refill = |_| {
        world.wipe(0);
        world.start(0);
        let took = world.until(secs(600.0), |world| world.held(0).len() == held);
        world.until_ready(secs(20.0));
        took
    };
    let took: Vec<_> = (0..9).map(&mut refill).collect();
    assert!(took[1] < secs(10.0) && took[8] > secs(60.0), "{took:?}");
}
