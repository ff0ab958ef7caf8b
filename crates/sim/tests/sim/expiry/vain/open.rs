//! Where a cursor's age alone would say `expired` in vain. No test here lets a message reach its age.

use std::sync::Arc;

use checker::adversary::filter;
use mesh::{Core, Cursor, Start};
use sim::{Node, Settings, World};

use super::{Denier, Mourner, restart_all, start_all};
use crate::expiry::with_retention;
use crate::readers::partial_page;
use crate::{SECOND, ids, topic};

fn latest(world: &mut World) -> Cursor {
    world.page(world.relays()[0], &topic(0), Start::Latest, 1).unwrap().newer
}

fn assert_not_told(world: &mut World, cursor: Cursor) {
    let page = partial_page(world, world.relays()[0], Start::After(cursor), 9).unwrap();
    assert!(!page.expired, "it says expired");
}

/// The keepers that it did not reach may have had any message, so only its key can date it.
#[test]
fn a_partial_page_among_old_stamps_gives_a_cursor_that_hears_of_no_expiry() {
    let mut world = with_retention(1, 5, 300 * SECOND);
    world.run_for(600 * SECOND);
    let reader = world.relays()[0];
    let start = Start::Before(super::cursor_among_old_stamps(&mut world, reader, Node(0)));
    (0..2).for_each(|store| world.kill(Node(store)));
    let page = partial_page(&mut world, reader, start, 9).unwrap();
    assert!(!page.complete);
    start_all(&mut world);
    assert_not_told(&mut world, page.newer);
}

#[test]
fn one_of_only_two_keepers_in_reach_can_hide_neither_a_message_nor_its_expiry() {
    let mourner: sim::Build = Arc::new(|it, now| filter(Box::new(Core::new(it, now)), Mourner));
    let denier: sim::Build = Arc::new(|it, now| filter(Box::new(Core::new(it, now)), Denier));
    for liar in [mourner, denier] {
        let retention = 60 * SECOND;
        let mut world = World::new(Settings { stores: 3, retention, ..Settings::default() });
        world.set_build(Node(0), liar);
        start_all(&mut world);
        world.run_for(100 * SECOND);
        let (reader, after) = (world.relays()[0], Start::After(latest(&mut world)));
        let sent = world.publish(reader, &topic(0), b"m").unwrap().0;
        world.kill(Node(1));
        assert_eq!(
            ids(&partial_page(&mut world, reader, after.clone(), 9).unwrap().messages),
            [sent]
        );
        world.run_for(2 * retention);
        let page = partial_page(&mut world, reader, after, 9).unwrap();
        assert!(page.messages.is_empty() && (page.expired || !page.complete));
        start_all(&mut world);
        world.run_for(20 * SECOND);
        let next = Start::After(Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap());
        assert!(page.expired || world.page(reader, &topic(0), next, 9).unwrap().expired);
    }
}

/// The spares have never had the message, and the third home denies that it has.
#[test]
fn an_expiry_that_only_two_absent_homes_admit_is_told_once_they_are_back() {
    for is_by_key in [false, true] {
        let retention = 60 * SECOND;
        let mut world = World::new(Settings { stores: 5, retention, ..Settings::default() });
        let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
        let keepers: Vec<_> = group.keepers.iter().map(|id| world.node(*id).unwrap()).collect();
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Denier);
        world.set_build(keepers[0], Arc::new(build));
        start_all(&mut world);
        let reader = world.relays()[0];
        world.publish(reader, &topic(0), b"read").unwrap();
        let read = world.history(reader, &topic(0)).unwrap()[0].key;
        let mut cursor =
            if is_by_key { Cursor::at(topic(0).id(), read) } else { latest(&mut world) };
        world.publish(reader, &topic(0), b"lost").unwrap();
        world.run_for(2 * retention);
        world.publish(reader, &topic(0), b"new").unwrap();
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let mut is_told = false;
        for is_whole in [false, false, true] {
            if is_whole {
                start_all(&mut world);
                world.run_for(20 * SECOND);
            }
            let after = Start::After(Cursor::decode(&cursor.encode(), topic(0).id()).unwrap());
            let page = partial_page(&mut world, reader, after, 9).unwrap();
            assert_eq!(page.complete, is_whole);
            (cursor, is_told) = (page.newer, is_told || page.expired);
        }
        assert!(is_told, "by key: {is_by_key}");
    }
}

/// A node in debt may be refused by all keepers but that one and another.
fn beside_a_short_retention_without_its_state() -> (World, Cursor) {
    let (mut world, short) = (World::new(Settings { stores: 5, ..Settings::default() }), Node(0));
    world.setup_mut(short).store.as_mut().unwrap().retention = 10 * SECOND;
    start_all(&mut world);
    let (reader, cursor) = (world.relays()[0], latest(&mut world));
    world.run_for(150 * SECOND);
    (0..20).for_each(|number| _ = world.publish(reader, &topic(number), b"m").unwrap());
    world.kill(short);
    let mut disk = world.disk(short).snapshot();
    disk.saved.clear();
    world.swap_disk(short, disk);
    start_all(&mut world);
    (2..5).for_each(|store| world.kill(Node(store)));
    (world, cursor)
}

#[test]
fn a_store_with_a_short_retention_that_loses_its_state_file_makes_no_cursor_expire() {
    let (mut world, cursor) = beside_a_short_retention_without_its_state();
    assert_not_told(&mut world, cursor);
}

/// The keepers have saved no reading of the arrival clock between the cursor and the clock's step.
#[test]
fn a_power_cut_of_its_group_makes_no_cursor_from_just_before_expire_early() {
    let retention = 4800 * SECOND;
    let mut world = with_retention(1, 20, retention);
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    let keepers: Vec<_> = group.keepers.iter().map(|id| world.node(*id).unwrap()).collect();
    world.run_for(250 * SECOND);
    let (cursor, given) = (latest(&mut world), world.now());
    keepers.iter().for_each(|&store| world.power_cut(store));
    let cut = world.partition(&keepers, sim::Blocks::Both);
    keepers.iter().for_each(|&store| world.start(store));
    world.run_for(8 * SECOND);
    world.heal(cut);
    world.run_until(given + retention - 60 * SECOND);
    assert_not_told(&mut world, cursor);
}

/// Keepers have room for only so many readings.
#[test]
fn many_steps_of_the_arrival_clock_make_no_cursor_expire_early() {
    let retention = 48_000 * SECOND;
    let mut world = with_retention(1, 3, retention);
    let step = |world: &mut World| {
        world.run_for(310 * SECOND);
        restart_all(world);
    };
    (0..52).for_each(|_| step(&mut world));
    let (cursor, given) = (latest(&mut world), world.now());
    (0..8).for_each(|_| step(&mut world));
    world.run_until(given + retention - 400 * SECOND);
    assert_not_told(&mut world, cursor);
}

/// Of two keepers that disagree, the reader cannot tell which lies.
#[test]
fn a_liar_among_only_two_keepers_in_reach_makes_no_cursor_expire() {
    let retention = 60 * SECOND;
    let mut world = World::new(Settings { stores: 3, retention, ..Settings::default() });
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mourner);
    world.set_build(Node(0), Arc::new(build));
    start_all(&mut world);
    world.run_for(100 * SECOND);
    let cursor = latest(&mut world);
    world.kill(Node(1));
    assert_not_told(&mut world, cursor.clone());
    let whole = world.page(world.relays()[0], &topic(0), Start::After(cursor), 9);
    assert_eq!(whole.err(), Some(base::Refusal::Unconfirmed));
}

#[test]
fn a_store_with_a_short_retention_that_loses_its_state_file_makes_no_stream_expire() {
    let (mut world, cursor) = beside_a_short_retention_without_its_state();
    let stream = world.command(
        world.relays()[0],
        mesh::Command::Subscribe { topic: topic(0), after: Some(cursor) },
    );
    world.run_for(20 * SECOND);
    assert!(!world.notices(stream).contains(&mesh::Notice::Expired), "it says expired");
}
