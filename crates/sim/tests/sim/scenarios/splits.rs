//! Partitions that last so long that each side takes the other for dead.

use std::time::Duration;

use base::{MessageId, Topic};
use membership::{Directory, Gossip};
use mesh::Setup;
use sim::{Blocks, Disk, Node, Role, Settings, World};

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

/// Has the other stores vote against these, as none of them would by itself. A relay brings the votes.
fn force_votes(world: &mut World, targets: &[Node]) {
    let mut directory = world.setup(Node(0)).directory.clone();
    for voter in world.nodes().filter(|node| !targets.contains(node)) {
        let Setup { charter, identity, .. } = world.setup(voter).clone();
        let mut gossip = Gossip::new(charter, identity, directory, Vec::new());
        targets.iter().for_each(|&target| gossip.vote_out(world.now(), world.id(target)));
        gossip.tick(world.now() + 60 * SECOND);
        directory = gossip.directory().clone();
    }
    let relay = world.add(Role::Relay);
    world.setup_mut(relay).directory = directory;
    let sponsor = world.nodes().find(|node| !targets.contains(node)).unwrap();
    join(world, relay, sponsor);
}

#[test]
fn a_span_does_not_go_on_without_three_keepers_though_some_were_voted_out() {
    let mut voted_out = 0;
    for seed in 0..40 {
        let (mut world, topic) = (impatient(seed, 9), topic(0));
        let (_, published) = world.publish(Node(0), &topic, b"first").unwrap();
        let homes: Vec<Node> = published.copies.iter().filter_map(|&id| world.node(id)).collect();
        let outside = world.nodes().find(|node| !homes.contains(node)).unwrap();
        let cut = world.partition(&homes, Blocks::Both);
        force_votes(&mut world, &homes);
        let acknowledged = write_and_read(&mut world, [homes[0], outside], &topic);
        voted_out = voted_out.max(9 - world.status(outside).stores);
        world.heal(cut);
        assert_heals(&mut world, &topic, &acknowledged);
    }
    assert_eq!(voted_out, 3);
}

/// Starts a store that joins through `sponsor`.
fn join(world: &mut World, newcomer: Node, sponsor: Node) {
    world.setup_mut(newcomer).bootstrap = vec![sponsor.address()];
    world.start(newcomer);
}

/// Each side reads what it can, and must miss nothing that either has had acknowledged.
fn write_on_both_sides(world: &mut World, sides: [Node; 2], topic: &Topic) -> Vec<MessageId> {
    let mut acknowledged = write_and_read(world, sides, topic);
    acknowledged.extend(write_and_read(world, [sides[1], sides[0]], topic));
    acknowledged
}

/// The wait outlasts `vote_out_after`, and in half of the runs the life of a message too.
#[test]
fn a_group_does_not_go_on_twice_though_stores_join_on_both_sides() {
    // The stores, those of them on the far side, and the newcomers near and far.
    let cases =
        [(3, 1, 1, 2), (3, 1, 0, 2), (3, 1, 1, 1), (3, 1, 1, 4), (4, 2, 1, 1), (5, 2, 1, 3)];
    for (seed, (stores, cut_off, near, far)) in (0..12).zip(cases.into_iter().cycle()) {
        let mut settings = lossy(seed, stores, 0);
        settings.replica.vote_out_after = 20 * SECOND;
        if seed >= 6 {
            settings.retention = 200 * SECOND;
        }
        let (mut world, topic) = (World::running(settings), topic(0));
        let newcomers: Vec<_> = (0..near + far).map(|_| world.add(Role::Store)).collect();
        let far_side = [&world.stores()[..cut_off], &newcomers[near..]].concat();
        let sides = [Node(cut_off as u32), Node(0)];
        let cut = world.partition(&far_side, Blocks::Both);
        for newcomer in newcomers {
            join(&mut world, newcomer, sides[usize::from(far_side.contains(&newcomer))]);
        }
        world.run_for(if seed >= 6 { 210 * SECOND } else { Duration::ZERO });
        let mut acknowledged = write_on_both_sides(&mut world, sides, &topic);
        world.heal(cut);
        world.settle(30 * SECOND).unwrap();
        acknowledged.push(world.publish(Node(0), &topic, b"m").unwrap().0);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}

/// Two of three would be a majority. But one of them can forget that, and meet the third again.
#[test]
fn a_store_of_three_that_was_cut_off_misses_nothing_when_an_emptied_fellow_meets_it() {
    for seed in 0..4 {
        let (mut world, topic) = (impatient(seed, 3), topic(0));
        let (first, _) = world.publish(Node(0), &topic, b"first").unwrap();
        let (newcomer, behind) = (world.add(Role::Store), Node(2));
        let cut = world.partition(&[behind], Blocks::Both);
        world.start(newcomer);
        let mut acknowledged = write_and_read(&mut world, [Node(0), behind], &topic);
        acknowledged.push(first);
        world.kill(Node(1));
        world.swap_disk(Node(1), Disk::default());
        let second_cut = world.partition(&[Node(1), behind], Blocks::Both);
        world.heal(cut);
        world.start(Node(1));
        world.run_for(10 * SECOND);
        assert!(world.history(behind, &topic).is_err(), "seed {seed}");
        world.heal(second_cut);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}

/// The rest of the group is most of it, and nothing shows that the third holder's disk is old.
#[test]
fn a_disk_that_is_a_moment_old_does_not_stand_for_two_keepers_that_are_long_cut_off() {
    for seed in 0..4 {
        let (mut world, topic) = (impatient(seed, 5), topic(0));
        let mut old: Vec<_> = world.nodes().map(|node| world.disk(node).snapshot()).collect();
        let (id, published) = world.publish(Node(0), &topic, b"m").unwrap();
        let holders: Vec<Node> = published.copies.iter().filter_map(|&id| world.node(id)).collect();
        let cut = world.partition(&holders[1..], Blocks::Both);
        world.kill(holders[0]);
        world.swap_disk(holders[0], old.swap_remove(holders[0].index()));
        world.start(holders[0]);
        world.run_for(30 * SECOND);
        assert!(world.history(holders[0], &topic).ok().is_none_or(|it| ids(&it) == [id]));
        world.heal(cut);
        assert_heals(&mut world, &topic, &[id]);
    }
}

/// Three newcomers know only of the first store, which has made a group with two others.
#[test]
fn a_new_network_does_not_begin_twice() {
    for seed in 0..4 {
        let mut settings = lossy(seed, 1, 0);
        settings.replica.vote_out_after = 20 * SECOND;
        let (mut world, topic) = (World::new(settings), topic(0));
        let others = [(); 5].map(|()| world.add(Role::Store));
        world.start(Node(0));
        join(&mut world, others[0], Node(0));
        world.run_for(5 * SECOND);
        let cut = world.partition(&others[..3], Blocks::Both);
        others[1..3].iter().for_each(|&store| join(&mut world, store, others[0]));
        others[3..].iter().for_each(|&store| join(&mut world, store, Node(0)));
        let mut acknowledged = write_on_both_sides(&mut world, [Node(0), others[0]], &topic);
        world.heal(cut);
        world.settle(30 * SECOND).unwrap();
        acknowledged.push(world.publish(Node(0), &topic, b"m").unwrap().0);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}

#[test]
fn a_new_network_begins_however_many_cells_are_forced() {
    let stalls = |&(seed, cells): &(u64, u32)| {
        let mut world = World::new(Settings { cells: Some(cells), ..lossy(seed, 0, 0) });
        let stores = [(); 3].map(|()| world.add(Role::Store));
        let Setup { charter, identity, credential, directory, .. } = world.setup_mut(stores[0]);
        *directory = Directory::found(charter, identity, credential.clone().unwrap());
        world.start(stores[0]);
        stores[1..].iter().for_each(|&store| join(&mut world, store, stores[0]));
        world.settle(20 * SECOND).is_err()
    };
    let cases = (0..16).flat_map(|seed| [1, 2, 4, 16].map(|cells| (seed, cells)));
    assert_eq!(Vec::from_iter(cases.filter(stalls)), []);
}

#[test]
fn dead_stores_of_a_small_network_are_replaced_on_the_operators_word() {
    for (seed, (stores, dead)) in (0..6).zip([(3, 1), (3, 2), (4, 2)].into_iter().cycle()) {
        let (mut world, topic) = (impatient(seed, stores), topic(0));
        let (first, _) = world.publish(Node(0), &topic, b"first").unwrap();
        let (all, survivor) = (world.stores(), Node(dead as u32));
        all[..dead].iter().for_each(|&store| world.kill(store));
        for _ in 0..dead {
            let newcomer = world.add(Role::Store);
            join(&mut world, newcomer, survivor);
        }
        assert_eq!(write_and_read(&mut world, [survivor; 2], &topic), []);
        assert!(world.status(survivor).not_ready.unwrap().contains("give-up"));

        let dead_ids: Vec<_> = all[..dead].iter().map(|&store| world.id(store)).collect();
        for &store in &world.stores()[dead..] {
            world.kill(store);
            world.setup_mut(store).store.as_mut().unwrap().replica.dead.clone_from(&dead_ids);
            world.start(store);
        }
        world.settle(10 * SECOND).unwrap();
        let (second, _) = world.publish(survivor, &topic, b"second").unwrap();
        world.run_for(30 * SECOND);
        assert_eq!(world.status(survivor).stores, stores, "the dead are voted out");
        let history = ids(&world.history(survivor, &topic).unwrap());
        assert!(history.contains(&first) && history.contains(&second));
    }
}

/// Two stores are voted out, and return as a third is cut off. To them it has long been silent.
#[test]
fn a_keeper_is_waited_for_though_returning_stores_have_long_not_heard_it() {
    for seed in 0..4 {
        let (mut world, topic) = (impatient(seed, 5), topic(0));
        let first_cut = world.partition(&[Node(3), Node(4)], Blocks::Both);
        world.run_for(25 * SECOND);
        assert_eq!(world.status(Node(0)).stores, 3);
        let cut = world.partition(&[Node(2)], Blocks::Both);
        world.heal(first_cut);
        let mut acknowledged = write_and_read(&mut world, [Node(0), Node(2)], &topic);
        world.heal(cut);
        world.settle(30 * SECOND).unwrap();
        acknowledged.push(world.publish(Node(0), &topic, b"m").unwrap().0);
        assert_heals(&mut world, &topic, &acknowledged);
    }
}
