//! Catch-up and repair copy all that they should, and end.

use base::Topic;
use mesh::{Command, Reply, Start};
use sim::{Disk, Node, Role, Settings, Wires, World};

use crate::{SECOND, keepers, topic};

#[test]
fn a_message_that_is_held_in_one_chapter_is_copied_in_another() {
    let mut world = World::running(Settings { relays: 1, ..Settings::default() });
    let (relay, home) = (world.relays()[0], keepers(&world)[0]);
    let record = world.seal(relay, world.now(), &topic(0), b"twice");
    let publish_in = |world: &mut World, terms: &[u8]| {
        let mut chapter = topic(0).id().chapter(terms);
        chapter.0[..8].copy_from_slice(&topic(0).id().0[..8]);
        let call = world.command(relay, Command::Publish(record.in_chapter(chapter)));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    };
    publish_in(&mut world, b"1");
    world.power_cut(home);
    publish_in(&mut world, b"2");
    world.run_for(5 * SECOND);
    world.start(home);
    world.run_for(60 * SECOND);
    assert_eq!(world.disk(home).messages().iter().filter(|id| **id == record.id()).count(), 2);
}

/// The fellows of an emptied store hand out 50 kB/s each.
#[test]
fn a_store_catches_up_from_slow_fellows() {
    let wires = Wires { loss: 0.02, ..Wires::default() };
    let mut settings = Settings { seed: 1, relays: 1, wires, encode: false, ..Settings::default() };
    settings.replica.repair_rate = 50_000;
    let (mut world, emptied) = (World::running(settings), Node(0));
    for n in 0..2000 {
        world.send(Node(n as u32 % 5), &topic(n % 500), &[7; 40_000]);
        world.run_for(SECOND / 50);
    }
    world.run_for(20 * SECOND);
    let had = world.status(emptied).store.unwrap().log.bytes;
    world.kill(emptied);
    world.swap_disk(emptied, Disk::default());
    world.setup_mut(emptied).store.as_mut().unwrap().replica = <_>::default();
    world.start(emptied);
    // Twice what one fellow would take alone.
    world.run_for(2 * SECOND * (had / 50_000) as u32);
    let status = world.status(emptied);
    assert_eq!(status.not_ready, None, "it has {} of {had} bytes", status.store.unwrap().log.bytes);
}

#[test]
fn one_slow_fellow_does_not_set_the_pace() {
    let mut world = World::new(Settings { relays: 1, ..Settings::default() });
    let (group, relay) = (keepers(&world), world.relays()[0]);
    world.setup_mut(group[1]).store.as_mut().unwrap().replica.repair_rate = 5_000;
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    (0..1500).for_each(|_| _ = world.publish(relay, &topic(0), &[7; 20_000]).unwrap());
    world.kill(group[0]);
    world.swap_disk(group[0], Disk::default());
    world.start(group[0]);
    world.settle(60 * SECOND).unwrap();
}

/// Offers `count` messages of `bytes` over 128 topics. Returns how many are refused.
fn refused(world: &mut World, count: usize, bytes: usize) -> usize {
    let stores = world.stores();
    let mut refuses = |n: &usize| {
        world.publish(stores[n % stores.len()], &topic(n % 128), &vec![0; bytes]).is_err()
    };
    (0..count).filter(|n| refuses(n)).count()
}

fn add_stores(world: &mut World, count: usize, max_bytes: u64) {
    for _ in 0..count {
        let store = world.add(Role::Store);
        world.log_mut(store).max_bytes = max_bytes;
        world.start(store);
        world.run_for(20 * SECOND);
    }
}

fn three_full_stores() -> World {
    let mut settings = Settings { stores: 3, relays: 0, ..Settings::default() };
    settings.log.max_bytes = 20_000_000;
    let mut world = World::running(settings);
    assert!(refused(&mut world, 1280, 20_000) > 0);
    world
}

#[test]
fn stores_that_are_added_to_full_ones_make_no_fourth_copy() {
    let mut world = three_full_stores();
    add_stores(&mut world, 2, 20_000_000);
    let used = [Node(3), Node(4)].map(|it| world.status(it).store.unwrap().log.bytes);
    assert!(used.iter().all(|bytes| *bytes < 1_000_000), "{used:?}");
}

#[test]
fn doubling_the_stores_cures_full_ones() {
    let mut world = three_full_stores();
    add_stores(&mut world, 3, 20_000_000);
    assert_eq!(refused(&mut world, 128, 100), 0, "topics that refuse publishes");
}

#[test]
fn three_tiny_stores_stop_no_topic() {
    let mut world = World::running(Settings { stores: 3, relays: 0, ..Settings::default() });
    assert_eq!(refused(&mut world, 1200, 50_000), 0);
    add_stores(&mut world, 3, 10_000_000);
    assert_eq!(refused(&mut world, 128, 100), 0, "topics that refuse publishes");
    assert!(world.status(Node(5)).not_ready.unwrap().contains("raise store.max_bytes"));
    world.stop(Node(2));
    world.run_for(12 * SECOND);
    assert!((0..128).all(|n| world.page(Node(0), &topic(n), Start::Latest, 1).is_ok()));
}

/// Newcomers join full stores, and some leave again, so that spans return to stores that have dropped
/// them. Power cuts fall at any moment of that.
#[test]
fn full_stores_that_free_what_they_handed_over_lose_no_message() {
    for seed in 0..8 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut settings = Settings { seed, stores: 3, relays: 0, ..Settings::default() };
        settings.log.max_bytes = 2_000_000;
        let mut world = World::running(settings);
        let mut offer = |n: usize| {
            Some((n % 64, world.publish(Node(n as u32 % 3), &topic(n % 64), &[0; 2000]).ok()?.0))
        };
        let sent: Vec<_> = (0..1000).filter_map(&mut offer).collect();
        let held = |world: &World| (0..3).map(|it| world.disk(Node(it)).messages().len()).sum();
        let before: usize = held(&world);
        assert!(world.status(Node(0)).store.unwrap().log.bytes > 1_700_000);
        for turn in 0..8 {
            if turn < 6 {
                let store = world.add(Role::Store);
                world.log_mut(store).max_bytes = 4_000_000;
                world.start(store);
            } else {
                world.command(Node(turn), Command::Leave);
            }
            world.run_for(SECOND * rng.u32(..12_000) / 1000);
            let old = Node(rng.u32(..3));
            world.power_cut(old);
            world.start(old);
            world.run_for(30 * SECOND);
        }
        assert!(held(&world) < before, "seed {seed}: nothing was freed");
        let stores: Vec<_> =
            world.stores().into_iter().filter(|it| !(6..8).contains(&it.0)).collect();
        let disks: Vec<_> = stores.iter().map(|&it| world.disk(it).messages()).collect();
        let pages: Vec<_> = (0..64).map(|n| world.history(Node(0), &topic(n)).unwrap()).collect();
        for (number, id) in sent {
            assert!(pages[number].iter().any(|it| it.key.id == id), "seed {seed}");
            assert!(disks.iter().filter(|it| it.contains(&id)).count() >= 3, "seed {seed}");
        }
    }
}

/// After a crash it would be ready again in the spans of its last save.
#[test]
fn a_full_store_frees_nothing_until_it_has_saved_that_it_handed_it_over() {
    let mut world = three_full_stores();
    add_stores(&mut world, 2, 20_000_000);
    let held = |world: &World| world.disk(Node(0)).messages().len();
    let before = held(&world);
    world.hang_disk(Node(0), true);
    add_stores(&mut world, 2, 20_000_000);
    assert_eq!(held(&world), before);
    world.hang_disk(Node(0), false);
    world.run_for(60 * SECOND);
    assert!(held(&world) < before);
}

/// While a fellow takes no writes, a home that returns rightly copies nothing that three others hold.
#[test]
fn a_home_copies_what_it_passed_over_once_no_fellow_is_full() {
    let mut world = World::running(Settings { relays: 1, ..Settings::default() });
    let (relay, group) = (world.relays()[0], keepers(&world));
    let (away, spare, full) = (group[0], group[3], group[4]);
    world.publish(relay, &topic(0), b"before").unwrap();
    world.disk(full).log.set_read_only(true);
    world.run_for(5 * SECOND);
    world.stop(away);
    let sent = [(); 20].map(|()| world.publish(relay, &topic(0), b"m").unwrap().0);
    world.run_for(5 * SECOND);
    world.start(away);
    world.run_for(20 * SECOND);
    let copies = |world: &World, id| {
        let held = group.iter().filter(|it| world.is_running(**it));
        held.filter(|it| world.disk(**it).messages().contains(id)).count()
    };
    assert!(sent.iter().all(|id| copies(&world, id) == 3));
    world.disk(full).log.set_read_only(false);
    world.run_for(40 * SECOND);
    world.kill(spare);
    world.run_for(60 * SECOND);
    assert_eq!(sent.each_ref().map(|id| copies(&world, id)), [3; 20]);
}

/// Refused publishes leave messages on one or two stores, which the others copy when their group changes.
fn assert_ready_after_adding(count: usize) {
    for seed in 0..6 {
        let mut settings = Settings { seed, stores: 5, relays: 0, ..Settings::default() };
        settings.log.max_bytes = 5_000_000;
        let mut world = World::running(settings);
        assert!(refused(&mut world, 1000, 16_000) > 0);
        add_stores(&mut world, count, 10_000_000);
        assert_eq!(world.settle(120 * SECOND), Ok(()), "seed {seed}");
    }
}

#[test]
fn five_full_stores_are_ready_beside_three_new_ones() {
    assert_ready_after_adding(3);
}

#[test]
fn five_full_stores_are_ready_beside_seven_new_ones() {
    assert_ready_after_adding(7);
}

/// Three or four of each group are still full, and a third copy of those messages fits nowhere.
#[test]
fn five_full_stores_are_ready_beside_one_new_one() {
    assert_ready_after_adding(1);
}

/// After a power cut, what was refused looks like what an old disk has lost.
#[test]
#[should_panic(expected = "cannot catch up: the store is full")]
fn five_full_stores_are_ready_beside_one_new_one_after_a_power_cut() {
    for seed in 0..6 {
        let mut settings = Settings { seed, stores: 5, relays: 0, ..Settings::default() };
        settings.log.max_bytes = 5_000_000;
        let mut world = World::running(settings);
        assert!(refused(&mut world, 1000, 16_000) > 0);
        world.stores().into_iter().for_each(|store| world.power_cut(store));
        world.stores().into_iter().for_each(|store| world.start(store));
        add_stores(&mut world, 1, 10_000_000);
        assert_eq!(world.settle(120 * SECOND), Ok(()));
    }
}

/// What they pass over is only what was refused, even if a store has lost its disk, or is away.
#[test]
fn every_acknowledged_message_has_three_copies_or_the_full_stores_are_not_ready() {
    for seed in 0..6 {
        let mut settings = Settings { seed, stores: 5, relays: 0, ..Settings::default() };
        settings.log.max_bytes = 5_000_000;
        let mut world = World::running(settings);
        let publish =
            |n: usize| Some((n % 64, world.publish(Node(0), &topic(n % 64), &[0; 16_000]).ok()?.0));
        let sent: Vec<_> = (0..1000).filter_map(publish).collect();
        if seed % 3 > 0 {
            world.kill(Node(4));
        }
        if seed % 3 == 1 {
            world.swap_disk(Node(4), Disk::default());
            world.start(Node(4));
        }
        add_stores(&mut world, 1, 10_000_000);
        let is_ready = world.settle(120 * SECOND).is_ok();
        assert!(is_ready || seed % 3 > 0, "seed {seed}");
        let running = world.stores().into_iter().filter(|&it| world.is_running(it));
        let held: Vec<_> = running.flat_map(|it| world.disk(it).messages()).collect();
        for number in 0..64 {
            let page = world.history(Node(0), &topic(number)).ok();
            for (_, id) in sent.iter().filter(|it| it.0 == number) {
                assert!(page.iter().all(|page| page.iter().any(|it| it.key.id == *id)), "a hole");
                assert!(
                    !is_ready || held.iter().filter(|it| *it == id).count() >= 3,
                    "seed {seed}"
                );
            }
        }
    }
}

/// A topic whose home is full can go on only in a chapter. After the `fault`, its keepers cannot tell
/// what was never acknowledged.
fn assert_pointers_are_taken(fault: fn(&mut World)) {
    let mut settings = Settings { seed: 2, stores: 5, relays: 0, ..Settings::default() };
    settings.log.max_bytes = 5_000_000;
    let mut world = World::running(settings);
    assert!(refused(&mut world, 1000, 16_000) > 0);
    fault(&mut world);
    add_stores(&mut world, 1, 10_000_000);
    let stores: Vec<_> = world.stores().into_iter().filter(|&it| world.is_running(it)).collect();
    let stuck = world.statuses(&stores).into_iter().filter(|it| it.not_ready.is_some());
    assert!(stuck.count() >= 3);
    for number in 0..16 {
        let contents = Topic::contents(topic(number).id());
        let mut answers = stores.iter().map(|&keeper| world.publish(keeper, &contents, b"p"));
        assert!(answers.any(|it| it.is_ok()), "topic {number}");
    }
}

#[test]
fn keepers_that_have_no_room_to_catch_up_take_pointers_to_chapters() {
    assert_pointers_are_taken(|world| world.kill(Node(4)));
}

#[test]
fn a_keeper_with_no_room_to_catch_up_takes_pointers_to_chapters_while_all_keepers_are_up() {
    assert_pointers_are_taken(|world| {
        world.power_cut(Node(4));
        world.start(Node(4));
    });
}
