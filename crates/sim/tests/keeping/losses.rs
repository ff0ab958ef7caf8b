//! Keepers whose logs lose the same messages.

use mesh::Command;
use sim::{Node, Role, Settings, World};
use store::{Disk, FileName, MemoryDisk};

use crate::{SECOND, keepers, serves, topic};

/// So many homes of the first topic start without their segments. Also returns their logs as they were.
fn after_losses(stores: usize, losers: usize) -> (World, Vec<(Node, MemoryDisk)>) {
    let mut world = World::running(Settings { stores, relays: 1, ..Settings::default() });
    let (relay, homes) = (world.relays()[0], keepers(&world));
    world.publish(relay, &topic(0), b"first").unwrap();
    world.run_for(15 * SECOND);
    let mut logs = Vec::new();
    for &home in &homes[..losers] {
        world.stop(home);
        let log = &world.disk(home).log;
        logs.push((home, log.snapshot()));
        segments(log).for_each(|(name, _)| log.remove(name).unwrap());
    }
    homes[..losers].iter().for_each(|&home| world.start(home));
    world.run_for(30 * SECOND);
    (world, logs)
}

fn segments(log: &MemoryDisk) -> impl Iterator<Item = (FileName, u64)> {
    log.list().unwrap().into_iter().filter(|it| matches!(it.0, FileName::Segment(_)))
}

fn page_length(world: &mut World) -> Option<usize> {
    world.history(world.relays()[0], &topic(0)).ok().map(|page| page.len())
}

#[test]
fn what_two_homes_lose_is_made_good_unasked() {
    for stores in 3..=5 {
        assert_eq!(page_length(&mut after_losses(stores, 2).0), Some(1));
    }
}

#[test]
fn no_page_is_whole_over_what_three_have_lost_until_their_operators_give_it_up() {
    for stores in 3..=5 {
        let (mut world, logs) = after_losses(stores, 3);
        for (&(home, _), end) in logs.iter().zip([World::kill, World::stop, World::power_cut]) {
            assert_eq!(page_length(&mut world), None);
            end(&mut world, home);
            world.start(home);
            world.run_for(30 * SECOND);
        }
        let relay = world.relays()[0];
        assert!(serves(&mut world, relay) && page_length(&mut world).is_none());
        for &(home, _) in &logs {
            assert!(world.status(home).not_ready.unwrap().contains("give-up"));
            assert!(world.give_up(home, home));
        }
        world.run_for(5 * SECOND);
        assert_eq!(page_length(&mut world), Some(1));
        logs.iter().for_each(|it| world.power_cut(it.0));
        logs.iter().for_each(|it| world.start(it.0));
        world.settle(30 * SECOND).unwrap();
    }
}

fn put_back(world: &World, (home, old): &(Node, MemoryDisk)) {
    copy_in(world, *home, old, segments(old));
}

fn copy_in(
    world: &World,
    home: Node,
    old: &MemoryDisk,
    files: impl Iterator<Item = (FileName, u64)>,
) {
    for (name, len) in files {
        let (log, mut bytes) = (&world.disk(home).log, vec![0; len as usize]);
        old.read(name, 0, &mut bytes).unwrap();
        log.create(name).and_then(|()| log.write(name, 0, &bytes)).unwrap();
    }
}

fn empty(world: &mut World, store: Node) {
    world.kill(store);
    world.swap_disk(store, sim::Disk::default());
    world.start(store);
}

#[test]
fn pages_are_whole_again_once_the_files_are_back() {
    let (mut world, logs) = after_losses(3, 3);
    logs.iter().for_each(|it| put_back(&world, it));
    world.run_for(30 * SECOND);
    assert_eq!(page_length(&mut world), Some(1));
}

#[test]
fn the_files_of_one_store_do_for_all_three() {
    for (stores, emptied) in (3..=5).flat_map(|stores| [(stores, 0), (stores, 2)]) {
        let (mut world, logs) = after_losses(stores, 3);
        logs[..emptied].iter().for_each(|it| empty(&mut world, it.0));
        world.run_for(30 * SECOND);
        put_back(&world, &logs[2]);
        world.settle(40 * SECOND).unwrap();
        assert_eq!(page_length(&mut world), Some(1));
        logs.iter().for_each(|it| world.power_cut(it.0));
        logs.iter().for_each(|it| world.start(it.0));
        world.settle(30 * SECOND).unwrap();
    }
}

#[test]
fn stores_that_are_refilled_from_such_a_keeper_inherit_its_doubt() {
    for stores in 3..=5 {
        let (mut world, logs) = after_losses(stores, 3);
        logs[..2].iter().for_each(|it| empty(&mut world, it.0));
        world.run_for(30 * SECOND);
        assert_ne!(page_length(&mut world), Some(0), "a whole page has a hole");

        // The doubt outlasts restarts, and the last store that had counted damage.
        empty(&mut world, logs[2].0);
        for end in [World::kill, World::shut_down, World::power_cut] {
            world.run_for(15 * SECOND);
            logs.iter().for_each(|it| end(&mut world, it.0));
            logs.iter().for_each(|it| world.start(it.0));
            world.run_for(15 * SECOND);
            assert_eq!(page_length(&mut world), None);
        }
        assert!(serves(&mut world, logs[0].0) && world.give_up(logs[0].0, logs[0].0));
        world.settle(10 * SECOND).unwrap();
        assert!(world.give_up(logs[1].0, logs[1].0), "the second operator hears of a failure");
    }
}

#[test]
fn stores_that_take_the_place_of_such_keepers_inherit_their_doubt() {
    let (mut world, logs) = after_losses(5, 3);
    for &(home, _) in &logs {
        let successor = world.add(Role::Store);
        world.setup_mut(successor).bootstrap = vec![home.address()];
        world.start(successor);
        world.run_for(30 * SECOND);
        world.command(home, Command::Leave);
        world.run_for(60 * SECOND);
        assert!(world.status(home).store.unwrap().replica.handed_over);
        assert_eq!(page_length(&mut world), None);
    }
}

#[test]
fn a_damaged_log_that_is_moved_away_has_not_been_put_back() {
    let (mut world, logs) = after_losses(3, 3);
    for &(home, _) in &logs {
        world.stop(home);
        let log = &world.disk(home).log;
        log.list().unwrap().into_iter().for_each(|(name, _)| log.remove(name).unwrap());
        world.start(home);
        world.run_for(15 * SECOND);
        assert_eq!(page_length(&mut world), None);
    }
}

#[test]
fn a_whole_log_that_is_put_back_during_a_stop_ends_the_refusal() {
    let (mut world, logs) = after_losses(3, 3);
    let (home, log) = logs.into_iter().next().unwrap();
    world.stop(home);
    let mut disk = world.disk(home).snapshot();
    disk.log = log;
    world.restore_folder(home, disk);
    world.start(home);
    world.settle(30 * SECOND).unwrap();
    assert_eq!(page_length(&mut world), Some(1));
}

#[test]
fn files_that_come_back_after_they_were_given_up_get_three_copies() {
    let (mut world, logs) = after_losses(3, 3);
    logs.iter().for_each(|it| assert!(world.give_up(it.0, it.0)));
    world.run_for(30 * SECOND);
    put_back(&world, &logs[0]);
    world.run_for(40 * SECOND);
    assert_eq!(Vec::from_iter(logs.iter().map(|it| world.disk(it.0).messages().len())), [1; 3]);
}

/// Three stopped stores that hold two messages, and the folder of the first when it held one.
fn with_older_backup() -> (World, Vec<Node>, sim::Disk) {
    let mut world = World::running(Settings { stores: 3, relays: 1, ..Settings::default() });
    let (relay, homes) = (world.relays()[0], keepers(&world));
    world.publish(relay, &topic(0), b"first").unwrap();
    world.run_for(15 * SECOND);
    let backup = world.disk(homes[0]).snapshot();
    world.publish(relay, &topic(0), b"second").unwrap();
    world.run_for(15 * SECOND);
    homes.iter().for_each(|&home| world.stop(home));
    (world, homes, backup)
}

fn remove(world: &World, home: Node, is_meant: impl Fn(&FileName) -> bool) {
    let log = &world.disk(home).log;
    let names = log.list().unwrap().into_iter().map(|it| it.0);
    names.filter(is_meant).for_each(|name| log.remove(name).unwrap());
}

fn start_without(world: &mut World, homes: &[Node], is_meant: fn(&FileName) -> bool) {
    homes.iter().for_each(|&home| remove(world, home, is_meant));
    homes.iter().for_each(|&home| world.start(home));
    world.run_for(30 * SECOND);
    assert_eq!(page_length(world), None);
}

#[test]
fn an_older_backup_that_is_copied_over_the_log_ends_no_loss() {
    for (end, keeps_indexes) in
        [World::stop, World::kill].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (mut world, homes, backup) = with_older_backup();
        start_without(&mut world, &homes, |it| matches!(it, FileName::Segment(_)));
        assert!(serves(&mut world, homes[0]));
        world.run_for(5 * SECOND);
        end(&mut world, homes[0]);
        remove(&world, homes[0], |it| !keeps_indexes && matches!(it, FileName::Index(_)));
        copy_in(&world, homes[0], &backup.log, backup.log.list().unwrap().into_iter());
        world.start(homes[0]);
        world.run_for(30 * SECOND);
        assert_eq!(page_length(&mut world), None);
    }
}

#[test]
fn an_old_disk_stays_a_loser_when_its_damage_is_mended() {
    for restore in [World::restore_folder, World::swap_disk] {
        let (mut world, homes, backup) = with_older_backup();
        restore(&mut world, homes[0], backup.snapshot());
        start_without(&mut world, &homes, |it| matches!(it, FileName::Segment(_)));
        world.stop(homes[0]);
        put_back(&world, &(homes[0], backup.log));
        world.start(homes[0]);
        world.run_for(30 * SECOND);
        assert_eq!(page_length(&mut world), None);
    }
}

#[test]
fn three_that_start_without_their_logs_refuse_reads_until_those_are_given_up() {
    for has_rebooted in [false, true] {
        let (mut world, homes, _) = with_older_backup();
        for &home in homes.iter().filter(|_| has_rebooted) {
            let disk = world.disk(home).snapshot();
            world.swap_disk(home, disk);
        }
        start_without(&mut world, &homes, |_| true);
        assert!(world.give_up(homes[0], homes[0]));
        world.settle(30 * SECOND).unwrap();
        assert_eq!(page_length(&mut world), Some(0));
    }
}

#[test]
fn three_whose_logs_alone_go_back_refuse_reads() {
    after_logs_alone_go_back(15 * SECOND, World::restore_folder);
}

#[test]
fn the_saved_state_shows_up_an_older_log_that_no_memory_or_fellow_does() {
    after_logs_alone_go_back(SECOND / 100, World::swap_disk);
}

fn after_logs_alone_go_back(
    pause: std::time::Duration,
    restore: fn(&mut World, Node, sim::Disk) -> sim::Disk,
) {
    let mut world = World::running(Settings { stores: 3, relays: 1, ..Settings::default() });
    let (relay, homes) = (world.relays()[0], keepers(&world));
    assert!(serves(&mut world, relay));
    world.run_for(15 * SECOND);
    let backups = Vec::from_iter(homes.iter().map(|&it| world.disk(it).log.snapshot()));
    world.run_for(SECOND);
    assert!(serves(&mut world, relay));
    world.run_for(pause);
    homes.iter().for_each(|&home| world.stop(home));
    for (&home, log) in homes.iter().zip(backups) {
        let mut disk = world.disk(home).snapshot();
        disk.log = log;
        restore(&mut world, home, disk);
    }
    start_without(&mut world, &homes, |_| false);
}

fn join(world: &mut World, sponsor: Node, count: usize) -> Vec<Node> {
    let join_one = |_| {
        let store = world.add(Role::Store);
        world.setup_mut(store).bootstrap = vec![sponsor.address()];
        world.start(store);
        world.run_for(20 * SECOND);
        store
    };
    (0..count).map(join_one).collect()
}

#[test]
fn a_loser_that_keeps_a_span_again_is_a_loser_still() {
    let (mut world, logs) = after_losses(3, 3);
    let (relay, newcomers) = (world.relays()[0], join(&mut world, logs[0].0, 6));
    let refuses = |world: &mut World| (0..24).all(|it| world.history(relay, &topic(it)).is_err());
    for &store in &newcomers[1..] {
        assert!(refuses(&mut world));
        world.command(store, Command::Leave);
        world.run_for(30 * SECOND);
        assert!(world.status(store).store.unwrap().replica.handed_over);
        world.stop(store);
    }
    assert!(refuses(&mut world));
    logs.iter().for_each(|it| assert!(world.give_up(it.0, it.0)));
    world.settle(30 * SECOND).unwrap();
}

#[test]
fn the_files_of_a_loser_end_the_refusal_in_spans_that_it_no_longer_keeps() {
    for restarts in [false, true] {
        let (mut world, logs) = after_losses(3, 3);
        let (relay, home) = (world.relays()[0], logs[0].0);
        join(&mut world, home, 11);
        assert_eq!(page_length(&mut world), None);
        put_back(&world, &logs[0]);
        if restarts {
            world.stop(home);
            world.start(home);
        }
        world.settle(60 * SECOND).unwrap();
        assert_eq!(page_length(&mut world), Some(1));
        assert!((1..24).all(|it| world.history(relay, &topic(it)).is_ok()));
    }
}
