//! A keeper that is excused in one of its groups, and not in another.

use base::{GROUP, Refusal, Topic};
use sim::{Node, Settings, World};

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
#[should_panic(expected = "four running keepers wait")]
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
