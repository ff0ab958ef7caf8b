//! What a cut costs in links, on both of its sides.

use sim::{Blocks, Node, Settings, World};

use super::cell;
use crate::{SECOND, lossy, offer, outcomes, topic};

/// Each relay has about 70 links.
fn many_cells(seed: u64) -> World {
    let mut world =
        World::running(Settings { cells: Some(32), encode: false, ..lossy(seed, 64, 256) });
    world.run_for(20 * SECOND);
    world
}

/// All but the first of each `so_many` nodes, and those.
fn split(world: &World, so_many: usize) -> (Vec<Node>, Vec<Node>) {
    world.nodes().partition(|it| it.index() % so_many > 0)
}

fn links(world: &World, nodes: &[Node]) -> usize {
    nodes.iter().map(|&it| world.neighbours(it).len()).sum()
}

#[test]
fn a_busy_site_that_is_cut_off_keeps_most_links_and_soon_has_the_rest_back() {
    let mut world = many_cells(1);
    let (_, site) = split(&world, 20);
    let users = Vec::from_iter(site.iter().copied().filter(|it| it.index() >= 64));
    let before = links(&world, &users);
    let cut = world.partition(&site, Blocks::Both);
    offer(&mut world, &users, 5, 14 * SECOND);
    let kept = links(&world, &users);
    assert!(2 * kept > before, "{kept} of {before} links are left");
    world.heal(cut);
    world.run_for(3 * SECOND);
    users.iter().for_each(|&it| _ = world.publish(it, &topic(it.index()), b"hello").unwrap());
    world.run_for(2 * SECOND);
    let back = links(&world, &users);
    assert!(back.abs_diff(before) <= before / 20, "{back} links, and {before} before");
}

#[test]
fn a_node_whose_tried_links_are_dead_for_good_takes_up_the_others_again() {
    let mut world = many_cells(2);
    let user = Node(300);
    let cut = world.partition(&[user], Blocks::Both);
    let before = world.neighbours(user);
    offer(&mut world, &[user], 5, 8 * SECOND);
    let kept = world.neighbours(user);
    assert!(2 * kept.len() > before.len());
    let lost = Vec::from_iter(before.into_iter().filter(|it| !kept.contains(it)));
    world.sever(&[user], &lost);
    world.heal(cut);
    world.run_for(10 * SECOND);
    world.replies();
    offer(&mut world, &[user], 10, 5 * SECOND);
    world.run_for(8 * SECOND);
    assert_eq!(outcomes(&mut world, user), [Ok(()); 50]);
}

#[test]
fn a_node_that_loses_a_third_of_its_relays_at_once_is_refused_nothing() {
    let mut world = many_cells(3);
    let user = Node(301);
    let (_, dead) = split(&world, 3);
    dead.into_iter().filter(|it| it.index() >= 64).for_each(|it| world.power_cut(it));
    offer(&mut world, &[user], 20, 10 * SECOND);
    world.run_for(8 * SECOND);
    assert_eq!(outcomes(&mut world, user), [Ok(()); 200]);
}

#[test]
fn a_lost_entry_is_replaced_only_after_half_a_minute() {
    let mut world = many_cells(4);
    let entries = |world: &World, user, seat| {
        Vec::from_iter(world.neighbours(user).into_iter().filter(|&it| cell(world, it) == seat))
    };
    let has_two = |&(user, seat): &(Node, u32)| {
        let entries = entries(&world, user, seat);
        entries.len() == 2 && entries.iter().all(|it| it.index() >= 64)
    };
    let seat = cell(&world, Node(0));
    let (user, _) = world.relays().into_iter().map(|it| (it, seat)).find(has_two).unwrap();
    let lost = entries(&world, user, seat)[0];
    world.sever(&[user], &[lost]);
    while world.neighbours(user).contains(&lost) {
        offer(&mut world, &[user], 50, SECOND);
    }
    let before = world.traffic(user).dials;
    world.run_for(27 * SECOND);
    assert_eq!((entries(&world, user, seat).len(), world.traffic(user).dials), (1, before));
    world.run_for(10 * SECOND);
    assert_eq!(entries(&world, user, seat).len(), 2);
}
