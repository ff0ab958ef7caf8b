//! A keeper that is excused in one of its groups, and not in another.

use base::{GROUP, Refusal, Topic};
use sim::{Blocks, Node, Role, Settings, World};

use crate::{SECOND, keepers, topic};

fn keepers_of(world: &World, topic: &Topic) -> Vec<Node> {
    let group = world.setup(Node(0)).directory.group(topic.id().prefix());
    group.keepers.iter().map(|&id| world.node(id).unwrap()).collect()
}

/// The first to die is only in one of the two groups, so the second is excused only in the other.
/// It returns to two fellows in each.
#[test]
fn a_keeper_that_returns_to_two_fellows_takes_publishes_just_where_it_was_not_excused() {
    for seed in 0..3 {
        let mut world = World::running(Settings { seed, stores: 12, relays: 1, ..<_>::default() });
        let (relay, group) = (world.relays()[0], keepers(&world));
        let (other, neighbours) = (1..)
            .map(topic)
            .map(|it| (keepers_of(&world, &it), it))
            .find(|it| it.0.iter().filter(|it| group.contains(it)).count() == GROUP - 1)
            .map(|(keepers, topic)| (topic, keepers))
            .unwrap();
        let (shared, first): (Vec<Node>, Vec<_>) =
            group.iter().partition(|it| neighbours.contains(it));
        let last = neighbours.into_iter().find(|it| !group.contains(it)).unwrap();
        for store in [first[0], shared[0], shared[1], last] {
            world.kill(store);
            world.run_for(20 * SECOND);
        }
        world.start(shared[0]);
        world.run_for(15 * SECOND);
        assert_eq!(world.publish(relay, &topic(0), b"m").err(), None, "seed {seed}");
        assert_eq!(world.publish(relay, &other, b"m").err(), Some(Refusal::Stranded));
    }
}

/// The first to lose power was excused, so the two that ran on hold everything.
#[test]
fn four_keepers_serve_though_two_are_back_from_power_cuts_and_the_fifth_is_down() {
    let mut world = World::running(Settings::default());
    let (relay, stores) = (world.relays()[0], world.stores());
    for &store in &stores[..3] {
        world.publish(relay, &topic(0), b"m").unwrap();
        world.power_cut(store);
        world.run_for(30 * SECOND);
    }
    stores[..2].iter().for_each(|&store| world.start(store));
    world.run_for(60 * SECOND);
    assert_eq!(world.publish(relay, &topic(0), b"m").err(), None, "four running keepers wait");
}

/// The `old` disks come back, and meet the two keepers that `cut` has kept away.
fn has_hole_beside(mut world: World, old: [(Node, sim::Disk); 2], cut: sim::Cut) -> bool {
    let (relay, away) = (world.relays()[0], keepers(&world).split_off(3));
    let others = world.stores().into_iter().filter(|it| !away.contains(it));
    others.for_each(|store| world.power_cut(store));
    world.heal(cut);
    for (store, disk) in old {
        world.swap_disk(store, disk);
        world.start(store);
    }
    world.run_for(30 * SECOND);
    world.history(relay, &topic(0)).is_ok_and(|page| page.is_empty())
}

/// One of the two that run on has missed its return, or neither has.
#[test]
fn an_excuse_ends_with_any_return_that_may_have_proved_a_message() {
    for (end, missed) in
        [World::kill, World::power_cut].into_iter().flat_map(|it| [(it, 4), (it, 5)])
    {
        let mut world = World::running(Settings { relays: 1, ..Settings::default() });
        let group = keepers(&world);
        end(&mut world, group[0]);
        world.run_for(30 * SECOND);
        let old = [0, 1].map(|at| (group[at], world.disk(group[at]).snapshot()));
        let first = world.partition(&group[missed..], Blocks::Both);
        world.start(group[0]);
        world.run_for(6 * SECOND);
        let cut = world.partition(&group[3..], Blocks::Both);
        world.publish(group[0], &topic(0), b"m").unwrap();
        world.heal(first);
        assert!(!has_hole_beside(world, old, cut));
    }
}

/// It returns to two fellows, and a store joins them. Two of the three then go back to old disks.
#[test]
fn a_keeper_that_is_excused_does_not_help_to_end_its_group() {
    let mut holes = Vec::new();
    for (seed, restored) in (0..4).flat_map(|seed| [(seed, [0, 1]), (seed, [1, 2])]) {
        let mut world = World::running(Settings { seed, relays: 1, ..Settings::default() });
        let (relay, group) = (world.relays()[0], keepers(&world));
        world.kill(group[0]);
        world.run_for(30 * SECOND);
        let old = restored.map(|at| (group[at], world.disk(group[at]).snapshot()));
        let cut = world.partition(&[group[3], group[4], relay], Blocks::Both);
        let newcomer = world.add(Role::Store);
        world.setup_mut(newcomer).bootstrap = vec![group[1].address()];
        [group[0], newcomer].into_iter().for_each(|store| world.start(store));
        world.run_for(90 * SECOND);
        if world.publish(group[1], &topic(0), b"m").is_ok() && has_hole_beside(world, old, cut) {
            holes.push((seed, restored));
        }
    }
    assert_eq!(holes, []);
}
