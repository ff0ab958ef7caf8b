//! Several stores are told to leave at once, and each decides before it has heard the others.

use mesh::Command;
use sim::{Node, World};

use crate::{SECOND, TOPICS, assert_none, filled, leave, lossy, refused, topic};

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

#[test]
fn of_too_many_that_leave_together_all_go_but_for_three_stores() {
    for (stores, leavers) in [(4, 2), (5, 3), (6, 6)] {
        assert_none(3, |seed| {
            let mut world = after_leaves(seed, stores, leavers);
            let has_gone = |it: &_| world.status(*it).store.unwrap().replica.handed_over;
            Some((0..stores as u32).map(Node).filter(has_gone).count() != stores - 3)
        });
    }
}

/// Three of six stores are dead. A fourth is told to leave, and does once they are back.
#[test]
fn a_store_that_leaves_beside_dead_ones_stops_no_topic() {
    assert_none(4, |seed| {
        let mut world = filled(lossy(seed, 6));
        let (stores, relay) = (world.stores(), world.relays()[0]);
        let served = |world: &mut World| {
            (0..TOPICS).filter(|&n| world.publish(relay, &topic(n), b"n").is_ok()).count()
        };
        stores[..3].iter().for_each(|&store| world.kill(store));
        world.run_for(15 * SECOND);
        let before = Some(served(&mut world)).filter(|it| *it > 0)?;
        leave(&mut world, stores[3]);
        let after = served(&mut world);
        stores[..3].iter().for_each(|&store| world.start(store));
        world.run_for(60 * SECOND);
        assert!(world.status(stores[3]).store?.replica.handed_over && refused(&mut world) == 0);
        Some(after < before)
    });
}

/// Too few stay in some groups, and a dead store cannot be voted out by those that retire.
#[test]
fn two_stores_leave_beside_a_dead_one() {
    assert_none(4, |seed| {
        let mut world = filled(lossy(seed, 8));
        let stores = world.stores();
        world.kill(stores[0]);
        world.run_for(15 * SECOND);
        stores[1..3].iter().for_each(|&store| _ = world.command(store, Command::Leave));
        world.run_for(90 * SECOND);
        let mut leavers = stores[1..3].iter();
        let have_left = leavers.all(|&it| world.status(it).store.unwrap().replica.handed_over);
        Some(!have_left || refused(&mut world) > 0)
    });
}

/// The first of the dead is excused only in the spans that it kept, and the leave gives it another.
#[test]
fn a_leave_beside_an_excused_store_and_a_second_dead_one_stops_no_page() {
    for seed in 0..3 {
        let mut world = filled(lossy(seed, 6));
        let stores = world.stores();
        for &dead in &stores[..2] {
            world.kill(dead);
            world.run_for(20 * SECOND);
        }
        assert_eq!(refused(&mut world), 0);
        world.command(stores[2], Command::Leave);
        world.run_for(60 * SECOND);
        assert_eq!(refused(&mut world), 0, "pages are refused");
    }
}

#[test]
fn a_leave_that_waits_for_two_dead_stores_names_them_and_ends_by_a_return_a_vote_or_giving_up() {
    let remedies: [fn(&mut World); 3] = [
        |world| world.start(Node(1)),
        |world| world.run_for(200 * SECOND),
        |world| assert!(world.give_up(Node(2), Node(0))),
    ];
    assert_none(12, |seed| {
        let mut settings = lossy(seed, 6);
        settings.replica.vote_out_after = 240 * SECOND;
        let mut world = filled(settings);
        let dead = [Node(0), Node(1)].map(|store| {
            world.kill(store);
            world.run_for(20 * SECOND);
            format!("{:?}", world.id(store))
        });
        assert!(!leave(&mut world, Node(2)));
        let warning = world.status(Node(2)).warning.unwrap_or_default();
        assert!(
            warning.contains("cannot leave") && dead.iter().all(|it| warning.contains(it)),
            "{warning}"
        );
        remedies[seed as usize % 3](&mut world);
        world.run_for(90 * SECOND);
        Some(!world.status(Node(2)).store?.replica.handed_over || refused(&mut world) > 0)
    });
}

#[test]
fn a_leave_beside_a_full_store_waits_and_its_health_names_that_store() {
    let mut world = World::new(lossy(1, 4));
    let [leaver, full, ..] = world.stores()[..] else { unreachable!() };
    world.log_mut(full).max_bytes = 1 << 20;
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    for number in 0..200 {
        world.publish(leaver, &topic(number), &[0; 10_000]).unwrap();
    }
    assert!(!leave(&mut world, leaver));
    let warning = world.status(leaver).warning.unwrap_or_default();
    assert!(warning.contains(&format!("{:?} is full", world.id(full))), "{warning}");
}
