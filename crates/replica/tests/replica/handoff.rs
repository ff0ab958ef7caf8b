//! Stores that join and leave.

use base::Refusal;
use replica::Access;

use crate::world::{VOTE_OUT, World, secs};

#[test]
fn a_join_pauses_its_fellows_for_a_few_round_trips() {
    for seed in 0..10 {
        let mut world = World::new(seed, 8);
        world.rate = 200.0;
        world.run(secs(5.0));
        let new = world.join(0);
        let version = world.directory().version();
        let known = |world: &mut World| {
            world.hosts.iter().all(|host| host.data.directory.version() == version)
        };
        world.until(secs(5.0), known);
        world.until(secs(1.5), |world| (0..new).all(|host| world.is_ready(host)));
        world.until_ready(secs(5.0));
        world.until(secs(10.0), World::is_repaired);
    }
}

#[test]
fn a_network_grows_sixfold_at_once() {
    for seed in 0..5 {
        let mut world = World::new(seed, 3);
        world.rate = 100.0;
        world.run(secs(5.0));
        for sponsor in 0..15 {
            world.join(sponsor / 2);
        }
        world.until_ready(secs(15.0));
        world.until(secs(10.0), World::is_repaired);
    }
}

#[test]
fn stores_join_while_a_keeper_is_dead() {
    for (seed, stores) in (0..12).zip([3, 4, 5, 7].into_iter().cycle()) {
        let mut world = World::impatient(seed, stores);
        world.load(100.0, secs(5.0));
        world.kill(0);
        world.join(1);
        world.join(2);
        if stores == 3 {
            // The missing one could answer reads by itself, until the operator says that it is dead.
            world.run(VOTE_OUT + secs(5.0));
            assert!(!world.is_ready(1));
            world.give_up(&[0]);
        }
        world.until_ready(secs(15.0));
        world.until(secs(20.0), World::is_repaired);
    }
}

/// The later newcomers share their spans with few keepers that could say that they are new.
#[test]
fn waves_of_newcomers_wait_only_for_a_dead_keeper() {
    for seed in 0..10 {
        let mut world = World::impatient(seed, 4);
        world.load(100.0, secs(5.0));
        (0..2).for_each(|host| world.wipe(host));
        let first = [2, 3].map(|sponsor| world.join(sponsor));
        world.run(secs(1.0));
        first.into_iter().for_each(|host| world.restart(host));
        world.start(1);
        world.run(secs(5.0));
        (0..4).for_each(|_| _ = world.join(2));
        world.run(secs(5.0));
        world.give_up(&[0]);
        world.until_ready(secs(10.0));
        world.until(secs(20.0), World::is_repaired);
    }
}

#[test]
fn a_store_joins_while_two_keepers_are_dead() {
    for seed in 0..6 {
        let mut world = World::new(seed, 5);
        world.load(100.0, secs(5.0));
        (0..2).for_each(|host| world.kill(host));
        world.join(2);
        world.until_ready(secs(8.0));
    }
}

#[test]
fn a_small_group_that_grows_in_a_partition_does_not_write() {
    for (seed, (stores, cut)) in (0..6).zip([(3, &[0][..]), (4, &[0, 1])].into_iter().cycle()) {
        let mut world = World::new(seed, stores);
        world.load(100.0, secs(5.0));
        world.partition(cut);
        let new = world.join(2);
        world.run(secs(8.0));
        let before = world.acknowledged.len();
        world.load(100.0, secs(60.0));
        assert_eq!(world.acknowledged.len(), before);
        let view = world.directory().group(0).view;
        for host in cut.len()..=new {
            // Nothing can be written without the stores that were two of three.
            let reads = world.replica(host).admits(Access::Read, 0, view).is_ok();
            assert_eq!(reads, stores == 3);
        }
        world.partition(&[]);
        world.until_ready(secs(8.0));
    }
}

#[test]
fn a_store_that_left_serves_until_it_is_no_longer_needed() {
    for seed in 0..5 {
        let mut world = World::new(seed, 7);
        world.rate = 200.0;
        world.run(secs(5.0));
        let (keepers, _) = world.some_group();
        for &host in &keepers[..3] {
            world.depart(host, host);
            assert!(!world.report(host).handed_over);
        }
        world.until(secs(15.0), |world| {
            keepers[..3].iter().all(|host| world.report(*host).handed_over)
        });
        keepers[..3].iter().for_each(|host| world.wipe(*host));
        assert!(world.is_repaired());
    }
}

#[test]
fn leavers_count_towards_the_two_keepers_that_a_group_can_do_without() {
    for (seed, leavers) in (0..6).zip([2, 3].into_iter().cycle()) {
        let mut world = World::impatient(seed, 8);
        world.hedged = 0.0;
        world.load(100.0, secs(5.0));
        let (keepers, _) = world.some_group();
        world.partition(&keepers[..3]);
        keepers[..leavers].iter().for_each(|host| world.depart(*host, keepers[3]));
        world.run(VOTE_OUT + secs(15.0));
        assert!(!world.is_ready(keepers[3]));
        world.partition(&[]);
        world.until_ready(secs(10.0));
    }
}

/// It names groups of which most have long handed over and gone.
#[test]
fn a_store_that_returns_after_many_departures_holds_nobody_up() {
    for (seed, blackout) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 10);
        world.load(100.0, secs(5.0));
        let (keepers, _) = world.some_group();
        world.kill(keepers[0]);
        for &host in &keepers[..4] {
            world.depart(host, keepers[4]);
            world.until_ready(secs(15.0));
            world.run(secs(15.0));
            world.kill(host);
        }
        if blackout {
            world.running().into_iter().for_each(|host| world.restart(host));
        }
        world.rejoin(keepers[0]);
        world.until_ready(secs(8.0));
    }
}

#[test]
fn a_retiring_store_is_drained_before_it_leaves() {
    let mut world = World::new(1, 7);
    world.load(500.0, secs(5.0));
    world.call(0, |replica, now| replica.retire(now));
    assert!(!world.report(0).drained);
    world.until(secs(10.0), |world| world.report(0).drained);
    assert!(world.is_repaired_without(Some(0)));
}

#[test]
fn the_old_view_is_fenced_though_two_keepers_never_hear() {
    let mut world = World::new(1, 5);
    world.rate = 200.0;
    world.run(secs(3.0));
    let old = world.directory();
    world.partition(&[0, 1]);
    let new = world.join(2);
    world.until(secs(8.0), |world| world.report(new).ready_spans > 0);
    world.run(secs(15.0));
    let directory = world.directory();
    for group in directory.groups_of(&world.hosts[new].id) {
        let (position, view) = (group.span.last, old.group(group.span.last).view);
        assert_eq!(world.replica(0).admits(Access::Read, position, view), Ok(()));
        assert!((2..5).all(|host| world.replica(host).admits(Access::Read, position, view)
            == Err(Refusal::StaleView)));
    }
    world.partition(&[]);
    world.until_ready(secs(8.0));
}

/// The view is then the same as before, and two keepers have been ready in it all along. They must
/// not make a third ready while the stores that took the writes are out of reach.
#[test]
fn a_store_that_joins_and_leaves_takes_nothing_with_it() {
    for (seed, third) in (0..6).zip([2, 3, 4].into_iter().cycle()) {
        let mut world = World::new(seed, 5);
        world.partition(&[0, 1]);
        let new = world.join(2);
        world.load(100.0, secs(6.0));
        world.depart(new, third);
        world.partition(&[0, 1, third]);
        world.run(secs(15.0));
        world.partition(&[]);
        world.until_ready(secs(10.0));
        world.until(secs(10.0), |world| world.report(new).handed_over);
        assert!(world.is_repaired());
    }
}

/// Readers have passed its date without it, whichever of the two it is fetched from.
#[test]
fn what_a_former_keeper_shares_with_one_fellow_is_new_to_the_others() {
    for seed in 0..5 {
        let mut world = World::new(seed, 6);
        let former = world.some_group().0[0];
        world.partition(&[former]);
        world.depart(former, (former + 1) % 6);
        world.run(secs(30.0));
        let entry = world.plant(&[former, world.some_group().0[4]]);
        world.partition(&[]);
        world.until(secs(10.0), |world| world.copies.len() >= 2);
        assert_eq!(world.copies[..2], [(entry, true); 2], "seed {seed}");
    }
}

/// Two former keepers hold a message that the group lacks. The first shows it, and is switched off.
/// Then the second comes, which may hold one `more`.
fn assert_ready_without_a_lost_former(more: bool) {
    for seed in 0..5 {
        let mut world = World::new(seed, 7);
        let (keepers, _) = world.some_group();
        let formers @ [first, second] = [keepers[0], keepers[1]];
        world.partition(&formers);
        formers.into_iter().for_each(|host| world.depart(host, keepers[2]));
        world.run(secs(30.0));
        let mut planted = vec![world.plant(&formers)];
        world.run(secs(0.1));
        if more {
            planted.push(world.plant(&[second]));
        }
        let (keepers, _) = world.some_group();
        let all_serve = |world: &World| keepers.iter().all(|host| world.is_ready(*host));
        assert!(all_serve(&world));
        world.partition(&[second]);
        let waits = |_| {
            world.run(secs(0.001));
            !all_serve(&world)
        };
        assert!((0..10_000).any(waits));
        world.kill(first);
        world.run(secs(3.0));
        assert!(!all_serve(&world));
        world.partition(&[]);
        world.run(secs(10.0));
        assert!(all_serve(&world), "they wait for the first");
        for entry in planted {
            let holders = keepers.iter().filter(|host| world.held(**host).contains(&entry));
            assert!(holders.count() >= 3, "a page can lack it");
        }
    }
}

#[test]
fn nobody_waits_for_a_former_keeper_that_is_switched_off_once_another_has_brought_its_messages() {
    assert_ready_without_a_lost_former(false);
}

/// Digests cannot show that the first held nothing besides. But all others of its group have been heard.
#[test]
fn nobody_waits_for_a_former_keeper_that_is_switched_off_once_another_has_brought_a_message_more() {
    assert_ready_without_a_lost_former(true);
}
