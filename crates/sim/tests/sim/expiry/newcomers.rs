//! A store whose clock is far behind when it starts takes the time from its fellows.

use std::sync::{Arc, Mutex};

use base::{Now, Stamp, Topic};
use checker::adversary::{Filter, Pass, filter};
use mesh::keeping::KeeperNote;
use mesh::{Core, Frame, Input, Output, Start};
use sim::{Build, Disk, EPOCH, Node, Role, Settings, World};

use super::{FORTY_DAYS_MS, publish_some, with_retention};
use crate::{SECOND, topic};

/// Hears the counts of only so many fellows, and notes the dates that its store gives.
struct HardOfHearing {
    links: Vec<mesh::LinkId>,
    most: usize,
    dates: Arc<Mutex<Vec<Stamp>>>,
}

impl Filter for HardOfHearing {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, frame: Frame::Keeper(note) } = &input
            && matches!(**note, KeeperNote::Time(..))
            && !self.links.contains(link)
        {
            if self.links.len() == self.most {
                return;
            }
            self.links.push(*link);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Append(append) = &output {
            self.dates.lock().unwrap().push(append.stored_at);
        }
        pass.outward(output);
    }
}

fn hard_of_hearing(most: usize, dates: Arc<Mutex<Vec<Stamp>>>) -> Build {
    Arc::new(move |setup, now| {
        let ear = HardOfHearing { links: Vec::new(), most, dates: dates.clone() };
        filter(Box::new(Core::new(setup, now)), ear)
    })
}

/// Its count would pass such a date as soon as its clock was put right. The others' clocks are
/// behind too, or nobody could publish through it.
#[test]
fn a_new_store_among_wild_clocks_dates_no_copy_early_however_few_counts_it_has_heard() {
    let outcome = |most| {
        let mut world = World::running(Settings { stores: 8, ..Settings::default() });
        let (newcomer, dates) = (world.add(Role::Store), Arc::new(Mutex::new(Vec::new())));
        world.set_build(newcomer, hard_of_hearing(most, dates.clone()));
        world.nodes().for_each(|node| world.set_clock(node, -10 * FORTY_DAYS_MS));
        world.start(newcomer);
        world.run_for(10 * SECOND);
        (0..40).for_each(|number| _ = world.publish(newcomer, &topic(number), b"m").unwrap());
        let dates = dates.lock().unwrap();
        (!dates.is_empty(), dates.iter().filter(|date| **date < EPOCH).count())
    };
    assert_eq!([2, 3, 4, 8].map(outcome), [(true, 0); 4]);
    assert_eq!([0, 1].map(|most| outcome(most).1), [0; 2]);
}

/// The network is too young for anything to have expired, though that clock made it seem older.
#[test]
fn a_store_that_began_with_its_clock_weeks_behind_makes_no_reader_hear_of_expiry() {
    for is_founder in [true, false] {
        let mut world = World::new(Settings { stores: 5, ..Settings::default() });
        let (reader, founders) = (world.relays()[0], world.nodes());
        let slow = if is_founder { Node(1) } else { world.add(Role::Store) };
        world.set_clock(slow, -FORTY_DAYS_MS);
        founders.for_each(|node| world.start(node));
        world.run_for(5 * SECOND);
        if !is_founder {
            world.start(slow);
        }
        world.nodes().for_each(|node| world.set_clock(node, -FORTY_DAYS_MS));
        world.run_for(20 * SECOND);
        publish_some(&mut world, reader);
        let older = world.page(reader, &topic(0), Start::Latest, 5).unwrap().older.unwrap();
        let cursor = world.page(reader, &topic(0), Start::Before(older), 1).unwrap().newer;
        let page = world.page(reader, &topic(0), Start::After(cursor), 50).unwrap();
        assert_eq!((page.messages.len(), page.expired), (5, false), "founder: {is_founder}");
    }
}

/// Its count has stood still, and its clock is too little behind for it to refuse.
#[test]
fn a_store_that_restarts_minutes_behind_dates_its_first_publishes_by_the_arrival_clock() {
    let mut world = World::running(Settings { stores: 5, ..Settings::default() });
    let (store, dates) = (Node(0), Arc::new(Mutex::new(Vec::new())));
    world.set_build(store, hard_of_hearing(0, dates.clone()));
    world.stop(store);
    world.run_for(120 * SECOND);
    world.set_clock(store, -300_000);
    world.start(store);
    world.run_for(5 * SECOND);
    let began = world.wall(Node(1), world.now());
    (0..20).for_each(|number| _ = world.publish(store, &topic(number), b"m").unwrap());
    let earliest = *dates.lock().unwrap().iter().min().unwrap();
    assert!(earliest + SECOND >= began, "{:?} early", began - earliest);
}

#[test]
fn new_disks_tell_of_what_expired_before_the_retention_was_lengthened() {
    for stores in [3, 5] {
        let mut world = with_retention(1, stores, 20 * SECOND);
        let relay = world.relays()[0];
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
        publish_some(&mut world, relay);
        world.run_for(40 * SECOND);
        for is_emptied in [false, true] {
            for store in world.stores() {
                world.stop(store);
                world.setup_mut(store).store.as_mut().unwrap().retention = mesh::RETENTION;
                if is_emptied {
                    world.swap_disk(store, Disk::default());
                }
                world.start(store);
                world.run_for(15 * SECOND);
            }
            let page = world.page(relay, &topic(0), Start::After(cursor.clone()), 50).unwrap();
            assert!(page.messages.is_empty() && page.expired, "{stores} stores, {is_emptied}");
        }
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
        world.run_for(3000 * SECOND);
        assert!(!world.page(relay, &topic(0), Start::After(cursor), 50).unwrap().expired);
    }
}

/// Three stores let messages expire, and then lengthen their retention. Says whether a reader that
/// lacks those is told, once they have been through `change`.
fn is_told_after(change: fn(&mut World, [Disk; 3])) -> bool {
    let mut world = with_retention(1, 3, 20 * SECOND);
    let relay = world.relays()[0];
    let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
    let backups = [0, 1, 2].map(|store| world.disk(Node(store)).snapshot());
    publish_some(&mut world, relay);
    world.run_for(40 * SECOND);
    for store in world.stores() {
        world.setup_mut(store).store.as_mut().unwrap().retention = mesh::RETENTION;
        restart(&mut world, store, None);
        world.run_for(15 * SECOND);
    }
    change(&mut world, backups);
    let page = world.page(relay, &topic(0), Start::After(cursor), 50).unwrap();
    assert!(page.messages.is_empty());
    page.expired
}

fn restart(world: &mut World, store: Node, disk: Option<Disk>) {
    world.stop(store);
    disk.into_iter().for_each(|disk| _ = world.swap_disk(store, disk));
    world.start(store);
}

#[test]
fn new_disks_that_restart_before_they_have_heard_two_fellows_tell_of_an_earlier_expiry() {
    assert!(is_told_after(|world, _| {
        for store in world.stores() {
            let build = |most| hard_of_hearing(most, Arc::default());
            world.set_build(store, build(1));
            restart(world, store, Some(Disk::default()));
            world.run_for(5 * SECOND);
            world.set_build(store, build(usize::MAX));
            restart(world, store, None);
            world.run_for(15 * SECOND);
        }
    }));
}

#[test]
fn two_new_disks_with_only_one_fellow_to_learn_from_tell_of_an_earlier_expiry() {
    assert!(is_told_after(|world, _| {
        (0..2).for_each(|store| restart(world, Node(store), Some(Disk::default())));
        world.run_for(30 * SECOND);
    }));
}

#[test]
fn disks_restored_from_before_an_expiry_tell_of_it_though_the_retention_was_lengthened() {
    assert!(is_told_after(|world, backups| {
        for (store, backup) in world.stores().into_iter().zip(backups) {
            restart(world, store, Some(backup));
            world.run_for(30 * SECOND);
        }
    }));
}

#[test]
fn a_short_retention_does_not_spread_to_stores_that_keep_a_long_one() {
    mix_retentions(|world| {
        for store in world.stores() {
            restart(world, store, None);
            world.run_for(5 * SECOND);
        }
    });
}

#[test]
fn a_short_retention_does_not_spread_to_stores_that_get_new_disks() {
    mix_retentions(|world| {
        for store in world.stores() {
            restart(world, store, (store != Node(0)).then(Disk::default));
            world.run_for(15 * SECOND);
        }
    });
}

#[test]
fn a_short_retention_elsewhere_expires_no_cursor_though_many_stores_join_at_once() {
    mix_retentions(|world| {
        for _ in 0..28 {
            let store = world.add(Role::Store);
            world.setup_mut(store).store.as_mut().unwrap().retention = 2000 * SECOND;
            world.start(store);
        }
    });
}

#[test]
fn stores_with_a_short_retention_expire_no_cursor_of_the_spans_that_they_take_over() {
    mix_retentions(|world| {
        let directory = world.setup(Node(0)).directory.clone();
        let groups = (0..300).map(|it| directory.group(topic(it).id().prefix()));
        let long = groups.filter(|group| group.keepers.contains(&world.id(Node(0))));
        let keepers: Vec<_> = long.flat_map(|group| group.keepers.to_vec()).collect();
        let mut fellows = world.stores().split_off(1);
        fellows.retain(|&store| keepers.contains(&world.id(store)));
        for store in fellows {
            world.command(store, mesh::Command::Leave);
            world.run_for(20 * SECOND);
        }
    });
}

/// Its copies come before it has asked its new fellows for their settings.
#[test]
fn a_store_with_a_short_retention_drops_no_copy_of_a_span_that_it_takes_over() {
    for seed in 0..9 {
        let mut world = with_one_long_retention(seed);
        let (relay, directory) = (world.relays()[0], world.setup(Node(0)).directory.clone());
        let keepers = |it: &Topic| directory.group(it.id().prefix()).keepers.clone();
        let long = (0..).map(topic).find(|it| keepers(it)[0] == world.id(Node(0))).unwrap();
        let cursor = world.page(relay, &long, Start::Latest, 1).unwrap().newer;
        world.publish(relay, &long, b"m").unwrap();
        world.run_for(60 * SECOND);
        for id in &keepers(&long)[1..] {
            world.command(world.node(*id).unwrap(), mesh::Command::Leave);
        }
        world.run_for(60 * SECOND);
        let page = world.page(relay, &long, Start::After(cursor), 9).unwrap();
        assert_eq!((page.messages.len(), page.expired), (1, false), "seed {seed}");
    }
}

/// By then no setting shows which spans had the short retention.
#[test]
fn new_stores_spare_no_span_whose_messages_have_expired() {
    for (seed, joins) in (0..6).map(|it| (it / 2, it % 2 == 1)) {
        let mut world = with_one_long_retention(seed);
        let relay = world.relays()[0];
        let begin =
            |it| (topic(it), world.page(relay, &topic(it), Start::Latest, 1).unwrap().newer);
        let cursors: Vec<_> = (0..60).map(begin).collect();
        cursors.iter().for_each(|it| _ = world.publish(relay, &it.0, b"m").unwrap());
        world.run_for(60 * SECOND);
        for store in world.stores() {
            world.setup_mut(store).store.as_mut().unwrap().retention = 2000 * SECOND;
            restart(&mut world, store, None);
            world.run_for(5 * SECOND);
        }
        for old in world.stores() {
            let store = if joins { world.add(Role::Store) } else { old };
            world.setup_mut(store).store.as_mut().unwrap().retention = 2000 * SECOND;
            if joins {
                world.start(store);
            } else {
                restart(&mut world, store, Some(Disk::default()));
            }
            world.run_for(15 * SECOND);
        }
        let read = |(topic, cursor)| world.page(relay, &topic, Start::After(cursor), 9).unwrap();
        let emptied = cursors.into_iter().map(read).filter(|page| page.messages.is_empty());
        let told: Vec<_> = emptied.map(|page| page.expired).collect();
        assert!(!told.is_empty() && !told.contains(&false), "seed {seed}, joins {joins}: {told:?}");
    }
}

/// The fellows of one store keep messages for as long as it asks, and their other fellows do not.
fn with_one_long_retention(seed: u64) -> World {
    let mut world = World::new(Settings { retention: 20 * SECOND, ..crate::lossy(seed, 14, 1) });
    world.setup_mut(Node(0)).store.as_mut().unwrap().retention = 2000 * SECOND;
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world
}

fn mix_retentions(change: fn(&mut World)) {
    let mut world = with_one_long_retention(1);
    let (relay, directory) = (world.relays()[0], world.setup(Node(0)).directory.clone());
    let is_long =
        |it: &Topic| directory.group(it.id().prefix()).keepers.contains(&world.id(Node(0)));
    let topics: Vec<_> = (0..30).map(topic).filter(is_long).collect();
    let begin = |it| (it, world.page(relay, it, Start::Latest, 1).unwrap().newer);
    let cursors: Vec<_> = topics.iter().map(begin).collect();
    topics.iter().for_each(|it| _ = world.publish(relay, it, b"m").unwrap());
    assert!(!topics.is_empty());
    for is_changed in [false, true] {
        if is_changed {
            change(&mut world);
        }
        world.run_for(100 * SECOND);
        for (topic, cursor) in &cursors {
            let page = world.page(relay, topic, Start::After(cursor.clone()), 50).unwrap();
            assert_eq!(page.messages.len(), 1);
            assert!(!page.expired, "it says expired, after the change: {is_changed}");
        }
    }
}
