//! Starts on whole, old, empty, damaged and full disks.

use base::Refusal;
use replica::Access;

use crate::world::{VOTE_OUT, World, secs};

#[test]
fn a_new_network_of_any_size_becomes_ready() {
    for stores in [3, 4, 5, 6, 12] {
        let mut world = World::new(1, stores);
        world.load(100.0, secs(2.0));
        assert!(world.acknowledged.len() > 180);
    }
}

#[test]
fn two_stores_admit_nothing() {
    let mut world = World::stopped(1, 2);
    (0..2).for_each(|host| world.start(host));
    world.load(100.0, secs(10.0));
    let view = world.directory().group(0).view;
    assert!(world.replica(0).admits(Access::Read, 0, view).is_err() && !world.is_ready(0));
}

#[test]
fn a_restart_is_refused_until_old_proofs_have_lapsed() {
    for seed in 0..10 {
        let mut world = World::new(seed, 8);
        world.rate = 200.0;
        world.run(secs(5.0));
        let (keepers, position) = world.some_group();
        world.restart(keepers[0]);
        world.run(secs(2.9));
        let view = world.directory().group(position).view;
        assert_eq!(
            world.replica(keepers[0]).admits(Access::Read, position, view),
            Err(Refusal::CatchingUp)
        );
        world.until_ready(secs(1.5));
    }
}

#[test]
fn restarts_do_not_fill_the_spares() {
    let mut world = World::new(2, 10);
    world.hedged = 0.0;
    world.load(500.0, secs(10.0));
    for host in 0..10 {
        world.restart(host);
        world.until_ready(secs(5.0));
        assert_eq!(world.report(host).copied_messages, 0);
    }
}

#[test]
fn a_whole_network_restarts_at_once() {
    for stores in [3, 4, 5, 9] {
        let mut world = World::new(3, stores);
        world.load(100.0, secs(5.0));
        (0..stores).for_each(|host| world.kill(host));
        (0..stores).for_each(|host| world.start(host));
        world.until_ready(secs(5.0));
    }
}

/// Nothing tells this from two old disks whose last messages are on the missing store.
#[test]
fn a_whole_network_that_restarts_waits_for_a_missing_store_until_it_is_given_up() {
    for stores in [3, 4, 5, 9] {
        let mut world = World::impatient(3, stores);
        world.load(100.0, secs(5.0));
        (0..stores).for_each(|host| world.kill(host));
        (1..stores).for_each(|host| world.start(host));
        world.run(VOTE_OUT + secs(5.0));
        assert!(!(1..stores).all(|host| world.is_ready(host)));
        world.give_up(&[0]);
        world.until_ready(secs(5.0));
    }
}

/// Returns the keepers of a span. The first two are stopped, on disks from just before messages
/// that no fellow has heard of. The third has the only copies.
fn two_disks_a_moment_old(world: &mut World) -> Vec<usize> {
    world.hedged = 0.0;
    world.load(100.0, secs(5.0));
    world.run(secs(5.0));
    let (keepers, _) = world.some_group();
    let snapshots = [0, 1].map(|at| world.hosts[keepers[at]].data.snapshot());
    let before = world.acknowledged.len();
    world.rate = 2000.0;
    world.run(secs(0.25));
    world.rate = 0.0;
    keepers.iter().zip(snapshots).for_each(|(host, snapshot)| world.restore(*host, snapshot));
    assert!(world.acknowledged.len() > before + 100);
    keepers
}

#[test]
fn disks_that_nobody_can_tell_are_old_wait_for_the_last_copy() {
    for (seed, stores) in (0..12).zip([3, 4, 5, 8].into_iter().cycle()) {
        let mut world = World::impatient(seed, stores);
        let keepers = two_disks_a_moment_old(&mut world);
        world.kill(keepers[2]);
        keepers[..2].iter().for_each(|host| world.start(*host));
        world.run(VOTE_OUT + secs(15.0));
        assert!(!world.is_ready(keepers[0]) && !world.is_ready(keepers[1]));
        world.start(keepers[2]);
        world.until_ready(secs(6.0));
        world.until(secs(10.0), World::is_repaired);
    }
}

#[test]
fn a_store_that_leaves_with_the_last_copy_is_waited_for() {
    for seed in 0..6 {
        let mut world = World::new(seed, 8);
        let keepers = two_disks_a_moment_old(&mut world);
        let leaver = keepers[2];
        world.partition(&[leaver]);
        world.start(keepers[0]);
        world.depart(leaver, keepers[3]);
        world.run(secs(15.0));
        world.partition(&[]);
        world.start(keepers[1]);
        world.until(secs(15.0), |world| world.report(leaver).handed_over);
        world.wipe(leaver);
        world.until(secs(10.0), World::is_repaired);
    }
}

#[test]
fn a_full_disk_that_is_a_moment_old_does_not_answer() {
    for seed in 0..6 {
        let mut world = World::new(seed, 3);
        let keepers = two_disks_a_moment_old(&mut world);
        let disk = &world.hosts[keepers[0]].data.disk;
        disk.set_capacity(Some(disk.used()));
        keepers[..2].iter().for_each(|host| world.start(*host));
        world.run(secs(15.0));
        assert!(!world.is_ready(keepers[0]) && world.is_ready(keepers[1]));
        world.hosts[keepers[0]].data.disk.set_capacity(None);
        world.until_ready(secs(5.0));
    }
}

#[test]
fn a_restart_with_two_keepers_gone_waits_until_they_are_given_up() {
    let mut world = World::impatient(3, 5);
    world.load(100.0, secs(5.0));
    (0..2).for_each(|host| world.wipe(host));
    world.restart(2);
    world.run(VOTE_OUT + secs(5.0));
    assert!(!world.is_ready(2));
    world.give_up(&[0, 1]);
    world.until_ready(secs(5.0));
    world.until(secs(10.0), World::is_repaired);
}

/// A newcomer that restarts before it is ready cannot show that its disk is whole.
#[test]
fn a_keeper_that_is_given_up_does_not_hold_up_unproven_disks() {
    for seed in 0..6 {
        let mut world = World::impatient(seed, 5);
        world.load(100.0, secs(5.0));
        world.wipe(0);
        (1..=2).for_each(|sponsor| _ = world.join(sponsor));
        world.run(secs(2.0));
        world.give_up(&[0]);
        world.until_ready(secs(8.0));
        world.until(secs(20.0), World::is_repaired);
    }
}

/// One of two emptied stores is ready in a first span when the last copies go out of reach again.
#[test]
fn a_store_that_is_half_refilled_vouches_for_no_other() {
    for seed in 0..10 {
        let mut world = World::stopped(seed, 3);
        (world.config.repair_rate, world.payload) = (100_000, 1000);
        let mut world = world.started();
        world.load(200.0, secs(5.0));
        let directory = world.directory();
        for host in 0..2 {
            world.wipe(host);
            world.hosts[host].data.directory = directory.clone();
        }
        world.start(0);
        world.run(secs(4.0));
        world.give_up(&[1]);
        world.until(secs(30.0), |world| world.report(0).ready_spans > 0);
        world.kill(2);
        world.start(1);
        world.run(secs(15.0));
        world.start(2);
        world.until_ready(secs(40.0));
    }
}

/// The first has forgotten the second, and so cannot tell it from a newcomer.
#[test]
fn a_store_that_was_refilled_does_not_take_an_emptied_one_for_new() {
    for seed in 0..6 {
        let mut world = World::new(seed, 3);
        world.load(100.0, secs(5.0));
        (0..2).for_each(|host| world.wipe(host));
        world.start(0);
        world.run(secs(4.0));
        world.give_up(&[1]);
        world.until_ready(secs(10.0));
        world.kill(2);
        // Its refilled copies are now in doubt too.
        world.call(0, |replica, now| replica.damaged(now));
        world.start(1);
        world.run(secs(15.0));
        assert!(!world.is_ready(0) && !world.is_ready(1));
        world.start(2);
        world.until_ready(secs(6.0));
    }
}

/// The third copy is on a store that is down, and the rest must not vouch for one another.
#[test]
fn two_lost_disks_wait_for_the_last_copy() {
    for (stores, old) in [(3, false), (5, false), (5, true)] {
        let mut world = World::impatient(4, stores);
        world.hedged = 0.0;
        world.load(100.0, secs(2.0));
        let (keepers, _) = world.some_group();
        let snapshots = [0, 1].map(|at| world.hosts[keepers[at]].data.snapshot());
        world.load(100.0, secs(5.0));
        world.kill(keepers[2]);
        for (&host, snapshot) in keepers.iter().zip(snapshots) {
            world.restore(host, if old { snapshot } else { Default::default() });
            world.hosts[host].data.directory = world.directory();
        }
        keepers[..2].iter().for_each(|host| world.start(*host));
        world.run(secs(15.0));
        // What they have copied meanwhile must not make their disks look whole.
        keepers[..2].iter().for_each(|host| world.restart(*host));
        world.run(VOTE_OUT + secs(15.0));
        assert!(world.report(keepers[0]).not_ready.unwrap().contains("empty, old or damaged"));
        assert!(!world.is_ready(keepers[0]) && !world.is_ready(keepers[1]));
        world.start(keepers[2]);
        world.until_ready(secs(6.0));
        world.until(secs(10.0), World::is_repaired);
    }
}

#[test]
fn a_damaged_record_is_copied_again() {
    let mut found = 0;
    for seed in 0..8 {
        let mut world = World::new(seed, 5);
        world.load(100.0, secs(5.0));
        world.run(secs(15.0));
        let before = world.held(0).clone();
        world.hosts[0].data.disk.corrupt(seed);
        world.restart(0);
        world.run(secs(30.0));
        found += world.report(0).copied_messages;
        assert!(world.is_ready(0) && world.is_repaired());
        assert!(world.held(0).len() + 20 > before.len());
    }
    assert!(found > 0);
}

#[test]
fn damage_that_was_made_good_does_not_count_at_the_next_start() {
    for seed in 0..8 {
        let mut world = World::impatient(seed, 3);
        world.load(100.0, secs(5.0));
        for host in 0..2 {
            world.hosts[host].data.disk.corrupt(seed);
            world.restart(host);
            world.run(secs(30.0));
        }
        (0..3).for_each(|host| world.kill(host));
        (0..2).for_each(|host| world.start(host));
        world.run(secs(5.0));
        assert!((0..2).all(|host| !world.report(host).not_ready.unwrap().contains("damaged")));
    }
}

#[test]
fn full_stores_restart_and_serve() {
    let mut world = World::stopped(5, 5);
    (world.log.max_bytes, world.payload) = (2_000_000, 4000);
    let mut world = world.started();
    world.load(200.0, secs(10.0));
    assert!((100..1500).contains(&world.acknowledged.len()));
    (0..5).for_each(|host| world.restart(host));
    let directory = world.directory();
    world.until(secs(6.0), |world| {
        directory.groups().iter().all(|it| {
            (0..5).all(|host| {
                world.replica(host).admits(Access::Incomplete, it.span.last, it.view).is_ok()
            })
        })
    });
    assert!(world.is_repaired());
}

#[test]
fn expired_messages_stay_gone() {
    let mut world = World::stopped(6, 5);
    world.retention = secs(20.0);
    let mut world = world.started();
    world.load(100.0, secs(5.0));
    world.wipe(0);
    world.start(0);
    world.until_ready(secs(8.0));
    assert!(!world.held(0).is_empty());
    world.run(secs(25.0));
    world.restart(0);
    world.until_ready(secs(5.0));
    assert!(world.held(0).is_empty());
}
