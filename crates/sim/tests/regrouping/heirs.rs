//! Stores that join through a node which was cut off while the keepers that it knows handed over.

use super::*;

/// Of `own` stores, the first `apart` are cut off with a relay. The rest `regroup`, which gives those that
/// then hold everything, and these are switched off. So many `newcomers` join through that relay, and
/// the cut heals. Returns whether a page lacks a message, or is still refused once the holders are back.
fn misses_the_heirs(
    seed: u64,
    [own, apart, newcomers]: [usize; 3],
    regroup: impl Fn(&mut World, &[Node]) -> Vec<Node>,
) -> Option<bool> {
    let mut settings = Settings { relays: 2, ..lossy(seed, own) };
    settings.replica.vote_out_after = 20 * SECOND;
    let (mut world, sent) = match own {
        ..3 => (too_small(settings), 1),
        _ => (filled(settings), 2),
    };
    let (old, relays) = (world.stores(), world.relays());
    let new: Vec<_> = (0..newcomers).map(|_| world.add(Role::Store)).collect();
    let cut = world.partition(&[&relays[1..], &old[..apart], &new].concat(), Blocks::Both);
    let holders = regroup(&mut world, &old[apart..]);
    (0..TOPICS).for_each(|n| _ = world.publish(relays[0], &topic(n), b"later").unwrap());
    holders.iter().for_each(|&store| world.stop(store));
    for &store in &new {
        world.setup_mut(store).bootstrap = vec![relays[1].address(), relays[0].address()];
        world.start(store);
        world.run_for(5 * SECOND);
    }
    world.heal(cut);
    world.run_for(60 * SECOND);
    let count = |world: &mut World, n| world.history(new[0], &topic(n)).map(|page| page.len());
    let has_hole = (0..TOPICS).any(|n| count(&mut world, n).is_ok_and(|it| it != sent));
    holders.iter().for_each(|&store| world.start(store));
    world.run_for(90 * SECOND);
    let is_mended = (0..TOPICS).all(|n| count(&mut world, n).is_ok_and(|it| it == sent));
    println!("seed {seed}: a hole {has_hole}, mended {is_mended}");
    Some(has_hole || !is_mended)
}

fn too_small(settings: Settings) -> World {
    let mut world = World::new(settings);
    world.nodes().for_each(|node| world.start(node));
    world.run_for(20 * SECOND);
    world
}

fn join(world: &mut World, count: usize) -> Vec<Node> {
    let joins = |_| {
        let store = world.add(Role::Store);
        world.setup_mut(store).bootstrap = vec![world.relays()[0].address()];
        world.start(store);
        world.run_for(10 * SECOND);
        store
    };
    (0..count).map(joins).collect()
}

fn replace(world: &mut World, old: &[Node]) -> Vec<Node> {
    let successors = join(world, old.len());
    world.run_for(60 * SECOND);
    assert!(old.iter().all(|&store| leave(world, store)));
    old.iter().for_each(|&store| world.stop(store));
    successors
}

#[test]
fn newcomers_wait_for_the_successors_of_successors() {
    assert_none(4, |seed| {
        misses_the_heirs(seed, [3, 0, 8], |world, old| {
            let successors = replace(world, old);
            replace(world, &successors)
        })
    });
}

/// The first keepers are up, and have long forgotten most of their spans.
#[test]
fn newcomers_wait_for_stores_that_took_over_though_nobody_left() {
    assert_none(3, |seed| {
        misses_the_heirs(seed, [3, 0, 32], |world, old| {
            let successors = join(world, 12);
            old.iter().for_each(|&store| world.power_cut(store));
            old.iter().for_each(|&store| world.start(store));
            world.run_for(10 * SECOND);
            successors
        })
    });
}

#[test]
fn newcomers_wait_for_stores_that_took_over_if_the_relay_has_known_only_the_first_one_or_two() {
    assert_none(3, |seed| {
        misses_the_heirs(seed, [2 - seed as usize % 2, 0, 32], |world, _| join(world, 12))
    });
}

#[test]
fn newcomers_wait_for_successors_though_one_of_the_first_keepers_was_cut_off_with_them() {
    assert_none(3, |seed| misses_the_heirs(seed, [5, 1, 16], replace));
}
