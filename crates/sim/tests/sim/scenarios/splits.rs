//! Partitions that last so long that each side takes the other for dead.

use base::{MessageId, Topic};
use sim::{Blocks, Node, Role, Settings, World};

use crate::{SECOND, ids, lossy, topic};

fn impatient(seed: u64, stores: usize) -> World {
    let mut settings: Settings = lossy(seed, stores, 0);
    settings.replica.vote_out_after = 20 * SECOND;
    World::running(settings)
}

/// Publishes through `writer` for a minute. Whatever `reader` is given meanwhile must be whole.
/// Returns what was acknowledged.
fn write_and_read(world: &mut World, [writer, reader]: [Node; 2], topic: &Topic) -> Vec<MessageId> {
    let (end, mut acknowledged) = (world.now() + 60 * SECOND, Vec::new());
    while world.now() < end {
        acknowledged.extend(world.publish(writer, topic, b"m").map(|(id, _)| id));
        if let Ok(history) = world.history(reader, topic) {
            let history = ids(&history);
            assert!(acknowledged.iter().all(|id| history.contains(id)), "{reader} shows a hole");
        }
        world.run_for(SECOND);
    }
    acknowledged
}

fn assert_heals(world: &mut World, topic: &Topic, acknowledged: &[MessageId]) {
    world.run_for(20 * SECOND);
    world.settle(30 * SECOND).unwrap();
    for node in world.nodes() {
        let history = ids(&world.history(node, topic).unwrap());
        assert!(!acknowledged.is_empty() && acknowledged.iter().all(|id| history.contains(id)));
    }
}

/// Their fellows in other spans cast the votes.
#[test]
fn a_span_does_not_go_on_without_three_keepers_though_some_were_voted_out() {
    let mut voted_out = 0;
    for seed in 0..40 {
        let (mut world, topic) = (impatient(seed, 9), topic(0));
        let (_, published) = world.publish(Node(0), &topic, b"first").unwrap();
        let homes: Vec<Node> = published.copies.iter().filter_map(|&id| world.node(id)).collect();
        let outside = world.nodes().find(|node| !homes.contains(node)).unwrap();
        let cut = world.partition(&homes, Blocks::Both);
        let acknowledged = write_and_read(&mut world, [homes[0], outside], &topic);
        voted_out = voted_out.max(9 - world.status(outside).stores);
        world.heal(cut);
        assert_heals(&mut world, &topic, &acknowledged);
    }
    assert_eq!(voted_out, 3);
}

#[test]
fn keepers_that_a_small_group_has_replaced_stop_answering() {
    for (seed, stores, behind) in [(1, 3, &[Node(2)][..]), (2, 4, &[Node(2), Node(3)])] {
        let (mut world, topic) = (impatient(seed, stores), topic(0));
        let cut = world.partition(behind, Blocks::Both);
        let newcomer = world.add(Role::Store);
        world.start(newcomer);
        let acknowledged = write_and_read(&mut world, [Node(0), behind[0]], &topic);
        world.heal(cut);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}

/// It wakes to a request, and to beats that were sent before it was written off.
#[test]
fn a_keeper_that_was_replaced_while_it_was_paused_does_not_answer() {
    for seed in 0..4 {
        let (mut world, topic, paused) = (impatient(seed, 3), topic(0), Node(2));
        world.pause(paused);
        let newcomer = world.add(Role::Store);
        world.start(newcomer);
        world.run_for(30 * SECOND);
        let (id, _) = world.publish(Node(0), &topic, b"m").unwrap();
        world.partition(&[paused], Blocks::Both);
        world.resume(paused);
        assert!(world.history(paused, &topic).ok().is_none_or(|it| ids(&it) == [id]));
    }
}

/// Two stores are voted out, and return as a third is cut off. To them it has long been silent.
#[test]
fn a_keeper_is_not_written_off_by_those_alone_who_were_cut_off_from_it() {
    for seed in 0..4 {
        let (mut world, topic) = (impatient(seed, 5), topic(0));
        let first_cut = world.partition(&[Node(3), Node(4)], Blocks::Both);
        world.run_for(25 * SECOND);
        assert_eq!(world.status(Node(0)).stores, 3);
        let cut = world.partition(&[Node(2)], Blocks::Both);
        world.heal(first_cut);
        let acknowledged = write_and_read(&mut world, [Node(0), Node(2)], &topic);
        world.heal(cut);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}
