//! Routine restarts beside a dead store, which need no operator, and those that must still wait.

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, MessageId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Frame, Input, Output};
use sim::{Blocks, Node, World};

use crate::readers::unsure_history;
use crate::{SECOND, ids, lossy, topic};

const TOPICS: usize = 30;

fn publish_to_all(world: &mut World, sent: &mut [Vec<MessageId>]) {
    for (number, sent) in sent.iter_mut().enumerate() {
        sent.push(world.publish(world.relays()[0], &topic(number), b"m").unwrap().0);
    }
}

fn assert_whole(world: &mut World, sent: &[Vec<MessageId>]) {
    for (number, sent) in sent.iter().enumerate() {
        assert_eq!(&ids(&world.history(world.relays()[0], &topic(number)).unwrap()), sent);
    }
}

/// A network with a message on each topic, and a store that has just died.
fn bereaved(seed: u64, stores: usize) -> (World, Vec<Vec<MessageId>>, Vec<Node>) {
    let (mut world, mut sent) = (World::running(lossy(seed, stores, 1)), vec![Vec::new(); TOPICS]);
    publish_to_all(&mut world, &mut sent);
    let mut stores = world.stores();
    world.power_cut(stores.remove(0));
    (world, sent, stores)
}

#[test]
fn clean_restarts_beside_a_dead_store_are_served_again_within_10_s() {
    assert_served_again_within_10_s(World::stop);
}

#[test]
fn clean_reboots_beside_a_dead_store_are_served_again_within_10_s() {
    assert_served_again_within_10_s(World::shut_down);
}

fn assert_served_again_within_10_s(stop: fn(&mut World, Node)) {
    for (seed, (after_s, count)) in (0..8).zip([(15, 2), (0, 2), (0, 4), (8, 3)].repeat(2)) {
        let (mut world, mut sent, stores) = bereaved(seed, 5);
        world.run_for(after_s * SECOND);
        stores[..count].iter().for_each(|&store| stop(&mut world, store));
        stores[..count].iter().for_each(|&store| world.start(store));
        world.settle(10 * SECOND).unwrap();
        publish_to_all(&mut world, &mut sent);
        assert_whole(&mut world, &sent);
    }
}

/// Too soon for the dead store to be fenced, and again before any has been confirmed.
#[test]
fn crashes_without_a_reboot_beside_a_dead_store_need_no_operator() {
    for seed in 0..4 {
        let (mut world, mut sent, stores) = bereaved(seed, 5);
        stores.iter().for_each(|&store| world.kill(store));
        for &store in stores.iter().cycle().take(12) {
            world.start(store);
            world.run_for(SECOND / 2);
            world.kill(store);
        }
        stores.iter().for_each(|&store| world.start(store));
        world.settle(10 * SECOND).unwrap();
        publish_to_all(&mut world, &mut sent);
        assert_whole(&mut world, &sent);
    }
}

#[test]
fn a_store_that_crashed_makes_a_majority_again_at_once() {
    for (seed, (stores, down)) in (0..9).zip([(5, 2), (4, 1), (3, 0)].repeat(3)) {
        let (mut world, mut sent) = (World::running(lossy(seed, stores, 1)), [Vec::new()]);
        publish_to_all(&mut world, &mut sent);
        (1..=down).for_each(|store| world.power_cut(Node(store)));
        for _ in 0..3 {
            world.kill(Node(0));
            world.run_for(seed as u32 % 3 * SECOND);
            world.start(Node(0));
            let started = world.now();
            publish_to_all(&mut world, &mut sent);
            assert!(world.now() - started < 2 * SECOND, "seed {seed}: {:?}", world.now() - started);
        }
        if stores == 5 {
            let reader = world.relays()[0];
            assert_eq!([unsure_history(&mut world, reader)], sent);
        } else {
            assert_whole(&mut world, &sent);
        }
    }
}

/// If its two fellows then went back to old disks, nobody would know that it had returned.
#[test]
fn a_store_that_was_excused_and_crashed_writes_only_once_three_fellows_know() {
    for seed in 0..4 {
        let (mut world, mut sent) = (World::running(lossy(seed, 5, 1)), [Vec::new()]);
        publish_to_all(&mut world, &mut sent);
        world.kill(Node(0));
        world.run_for(20 * SECOND);
        [Node(1), Node(2)].into_iter().for_each(|store| world.kill(store));
        for _ in 0..2 {
            world.start(Node(0));
            world.run_for(5 * SECOND);
            let reader = world.relays()[0];
            assert_eq!([unsure_history(&mut world, reader)], sent);
            assert!(world.publish(world.relays()[0], &topic(1), b"m").is_err(), "seed {seed}");
            world.kill(Node(0));
        }

        // Once they do, it need not ask them again.
        [Node(0), Node(1)].into_iter().for_each(|store| world.start(store));
        world.run_for(5 * SECOND);
        [Node(0), Node(1)].into_iter().for_each(|store| world.kill(store));
        world.start(Node(0));
        world.run_for(5 * SECOND);
        publish_to_all(&mut world, &mut sent);
    }
}

#[test]
fn a_power_cut_20_s_after_a_death_needs_no_operator() {
    for (seed, stores) in (0..8).zip([5, 5, 6, 20].repeat(2)) {
        let (mut world, mut sent, stores) = bereaved(seed, stores);
        world.run_for(20 * SECOND);
        for _ in 0..2 {
            stores.iter().for_each(|&store| world.power_cut(store));
            stores.iter().for_each(|&store| world.start(store));
            world.settle(10 * SECOND).unwrap();
            publish_to_all(&mut world, &mut sent);
        }
        assert_whole(&mut world, &sent);
    }
}

#[test]
fn one_of_three_takes_writes_within_a_second_of_a_clean_start() {
    assert_one_of_three_takes_writes_within_a_second(World::stop);
}

#[test]
fn one_of_three_takes_writes_within_a_second_of_a_clean_reboot() {
    assert_one_of_three_takes_writes_within_a_second(World::shut_down);
}

fn assert_one_of_three_takes_writes_within_a_second(stop: fn(&mut World, Node)) {
    for seed in 0..9 {
        let (mut world, mut sent) = (World::running(lossy(seed, 3, 1)), [Vec::new()]);
        publish_to_all(&mut world, &mut sent);
        let store = Node(seed as u32 % 3);
        stop(&mut world, store);
        world.run_for(seed as u32 * Duration::from_millis(700));
        world.start(store);
        let started = world.now();
        publish_to_all(&mut world, &mut sent);
        assert!(world.now() - started < SECOND, "seed {seed}: {:?}", world.now() - started);
        assert_whole(&mut world, &sent);
    }
}

/// It bears the marker of a clean stop, and the only fellows to hold what it lacks are gone.
#[test]
fn an_old_copy_of_a_stopped_store_does_not_count() {
    for seed in 0..6 {
        let mut world = World::running(lossy(seed, 5, 1));
        let relay = world.relays()[0];
        let (_, published) = world.publish(relay, &topic(0), b"first").unwrap();
        let [store, second, third] = [0, 1, 2].map(|at| world.node(published.copies[at]).unwrap());
        world.shut_down(store);
        let copy = world.disk(store).snapshot();
        world.start(store);
        world.settle(10 * SECOND).unwrap();
        world.publish(relay, &topic(0), b"second").unwrap();

        [store, second, third].into_iter().for_each(|node| world.kill(node));
        world.swap_disk(store, copy);
        world.start(store);
        world.run_for(30 * SECOND);
        assert!(world.history(relay, &topic(0)).is_err(), "seed {seed}");
    }
}

/// Its return is all that tells the others to wait for it again.
#[test]
fn a_store_that_was_fenced_and_came_back_is_waited_for() {
    for seed in 0..6 {
        let mut world = World::running(lossy(seed, 5, 1));
        let relay = world.relays()[0];
        let (_, published) = world.publish(relay, &topic(0), b"first").unwrap();
        let [store, homes @ ..] = [0, 1, 2].map(|at| world.node(published.copies[at]).unwrap());
        let cut = world.partition(&[store], Blocks::Both);
        world.run_for(20 * SECOND);
        let old = homes.map(|home| world.disk(home).snapshot());
        world.heal(cut);
        world.run_for(20 * SECOND);
        let (second, _) = world.publish(store, &topic(0), b"second").unwrap();

        world.stores().into_iter().for_each(|node| world.power_cut(node));
        homes.into_iter().zip(old).for_each(|(home, disk)| _ = world.swap_disk(home, disk));
        world.stores().into_iter().filter(|&it| it != store).for_each(|node| world.start(node));
        world.run_for(30 * SECOND);
        assert!(world.history(relay, &topic(0)).is_err(), "seed {seed}");
        world.start(store);
        world.settle(20 * SECOND).unwrap();
        assert!(ids(&world.history(relay, &topic(0)).unwrap()).contains(&second));
    }
}

/// Ten seconds after its start, a store loses touch with its fellows, though not with origins.
struct Estranged;

const ESTRANGED_AT: Instant = Instant(10_000_000);

impl Filter for Estranged {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        if now.instant < ESTRANGED_AT
            || !matches!(input, Input::Frame { frame: Frame::Replica(_), .. })
        {
            pass.inward(input);
        }
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        if now.instant < ESTRANGED_AT
            || !matches!(output, Output::Send { frame: Frame::Replica(_), .. })
        {
            pass.outward(output);
        }
    }
}

#[test]
fn a_fenced_store_that_still_takes_writes_is_never_one_of_the_three() {
    let (mut world, store) = (World::new(lossy(1, 5, 1)), Node(0));
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Estranged);
    world.set_build(store, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.run_until(ESTRANGED_AT);
    let cut = world.partition(&[store], Blocks::Both);
    world.run_for(9 * SECOND);
    world.heal(cut);
    world.run_for(15 * SECOND);
    let id = world.id(store);
    assert_eq!(world.status(Node(1)).store.unwrap().replica.excused, [id]);
    for number in 0..TOPICS {
        let (_, published) = world.publish(world.relays()[0], &topic(number), b"m").unwrap();
        assert!(!published.copies.contains(&id));
    }
    assert!(!world.disk(store).messages().is_empty());
}

/// Saves are confirmed by their order, so one that never left would put all later ones off by one.
#[test]
fn what_a_core_removes_as_it_starts_is_its_first_save() {
    let world = World::new(lossy(1, 3, 0));
    let (voided, now) = (b"v1".to_vec(), Now::default());
    let mut setup = world.setup(Node(0)).clone();
    setup.saved = vec![(voided.clone(), Vec::new())];
    let mut out = Vec::new();
    mesh::Machine::handle(&mut Core::new(setup, now), now, Input::Wake, &mut out);
    let first = out.iter().find(|it| matches!(it, Output::Save { .. }));
    assert!(
        matches!(first, Some(Output::Save { key, value: None }) if *key == voided),
        "{first:?}"
    );
}
