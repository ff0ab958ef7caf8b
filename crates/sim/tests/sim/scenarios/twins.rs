//! A store's folder is copied, and both copies run.

use std::sync::Arc;

use base::{MessageId, NodeId, Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Input, Output, Setup};
use sim::{Blocks, Disk, Node, Role, Settings, World};

use crate::{SECOND, ids, lossy, offer, topic};

/// Publishes and reads through each of `nodes` in turn. Any page must be whole.
fn exercise(world: &mut World, nodes: &[Node], rounds: usize, acknowledged: &mut Vec<MessageId>) {
    for &node in nodes.iter().cycle().take(rounds) {
        acknowledged.extend(world.publish(node, &topic(0), b"m").map(|(id, _)| id));
        for &reader in nodes {
            let Ok(history) = world.history(reader, &topic(0)) else { continue };
            let found = ids(&history);
            let lost = acknowledged.iter().find(|id| !found.contains(id));
            assert_eq!(lost, None, "through {reader}");
        }
    }
}

fn first_home(world: &mut World, acknowledged: &mut Vec<MessageId>) -> Node {
    let (id, published) = world.publish(world.relays()[0], &topic(0), b"first").unwrap();
    acknowledged.push(id);
    world.node(published.copies[0]).unwrap()
}

#[test]
fn the_copy_stands_by_and_says_so_until_the_other_has_gone() {
    for (seed, stores) in (0..12).zip([3, 4, 5].into_iter().cycle()) {
        let (mut world, mut acknowledged) = (World::running(lossy(seed, stores, 3)), Vec::new());
        let (relays, store) = (world.relays(), first_home(&mut world, &mut acknowledged));
        let copy = world.add_twin(store, seed % 2 == 0);
        world.start(copy);
        exercise(&mut world, &relays, 60, &mut acknowledged);

        let [first, second] = [store, copy].map(|node| world.status(node));
        assert!(second.not_ready.unwrap().contains("running twice"), "seed {seed}");
        assert_eq!((first.not_ready, first.twin), (None, Some(copy.address())), "seed {seed}");
        let asked = world.now();
        assert_eq!(world.publish(copy, &topic(0), b"m").err(), Some(Refusal::StandingBy));
        assert_eq!(world.history(copy, &topic(0)).err(), Some(Refusal::StandingBy));
        assert!(world.now() - asked < SECOND / 10, "seed {seed}");
        assert!(acknowledged.len() > 55, "seed {seed}");
        if seed % 2 == 0 {
            world.kill(store);
            world.settle(20 * SECOND).unwrap();
            exercise(&mut world, &relays, 6, &mut acknowledged);
        }
    }
}

/// The first does not know that it was replaced, and meets the spares before anybody tells it.
#[test]
fn a_store_that_was_replaced_behind_its_back_makes_no_quorum() {
    for seed in 0..8 {
        let (mut world, mut acknowledged) = (World::running(lossy(seed, 5, 1)), Vec::new());
        let (relay, store) = (world.relays()[0], first_home(&mut world, &mut acknowledged));
        let group = world.setup(relay).directory.group(topic(0).id().prefix()).keepers.clone();
        let homes = [1, 2].map(|rank| world.node(group[rank]).unwrap());
        world.kill(store);
        let deaf = super::steps::deafen(&mut world, store);
        world.start(store);
        world.settle(20 * SECOND).unwrap();

        deaf.store(true, std::sync::atomic::Ordering::Relaxed);
        let copy = world.add_twin(store, false);
        let cut = world.partition(&[store], Blocks::Both);
        world.start(copy);
        world.run_for(8 * SECOND);
        exercise(&mut world, &[relay], 5, &mut acknowledged);
        [copy].into_iter().chain(homes).for_each(|node| world.kill(node));
        world.heal(cut);
        exercise(&mut world, &[store], 2, &mut acknowledged);
    }
}

/// Of three or four, all but two keepers would be the first alone, or with one that knows no better.
#[test]
fn a_store_of_a_small_group_that_was_replaced_behind_its_back_gives_no_stale_page() {
    for (seed, stores) in (0..8).zip([3, 4].into_iter().cycle()) {
        let (mut world, mut acknowledged) = (World::running(lossy(seed, stores, 2)), Vec::new());
        let ([near, far], store) = (world.relays().try_into().unwrap(), Node(0));
        exercise(&mut world, &[near, far], 2, &mut acknowledged);
        let copy = world.add_twin(store, seed % 4 < 2);
        let mut behind = [&[store, far], &world.stores()[3..stores]].concat();
        let cut = world.partition(&behind, Blocks::Both);
        world.start(copy);
        world.run_for(15 * SECOND);
        acknowledged.extend(world.publish(near, &topic(0), b"m").map(|(id, _)| id));
        assert!(stores == 4 || acknowledged.len() == 3, "seed {seed}");
        exercise(&mut world, &[far, store], 1, &mut acknowledged);

        // A fellow that knew of the copy forgets it, and meets only the first.
        world.kill(Node(1));
        world.swap_disk(Node(1), Disk::default());
        behind.push(Node(1));
        world.partition(&behind, Blocks::Both);
        world.heal(cut);
        world.start(Node(1));
        world.run_for(15 * SECOND);
        exercise(&mut world, &[far, store], 1, &mut acknowledged);
    }
}

/// Each change of the listing is a change of group, which all its fellows must catch up with.
#[test]
fn twins_that_cannot_meet_do_not_fight_over_the_listing() {
    for seed in 0..4 {
        let (mut world, mut acknowledged) = (World::new(lossy(seed, 7, 2)), Vec::new());
        let blind = |setup: Setup, now| {
            let id = setup.identity.id();
            filter(Box::new(Core::new(setup, now)), Blind(id))
        };
        world.nodes().for_each(|node| world.set_build(node, Arc::new(blind)));
        world.nodes().for_each(|node| world.start(node));
        world.settle(20 * SECOND).unwrap();
        let (relays, store) = (world.relays(), first_home(&mut world, &mut acknowledged));
        let copy = world.add_twin(store, true);
        world.set_build(copy, Arc::new(blind));
        world.start(copy);
        let started = world.now();
        exercise(&mut world, &relays, 400, &mut acknowledged);
        assert_eq!(acknowledged.len(), 401, "seed {seed}");
        assert!(world.now() - started < 150 * SECOND, "seed {seed}: {:?}", world.now() - started);
    }
}

/// A copy takes the first store's place while that is paused. Returns both.
fn displaced(mut settings: Settings) -> (World, [Node; 2]) {
    settings.ledger.checkpoint_interval = SECOND;
    let (mut world, store) = (World::running(settings), Node(0));
    sign(&mut world, 0);
    let copy = world.add_twin(store, true);
    world.pause(store);
    world.start(copy);
    world.run_for(20 * SECOND);
    (world, [store, copy])
}

/// Starts so many `new` relays, and has every relay sign with its neighbours.
fn sign(world: &mut World, new: usize) {
    for _ in 0..new {
        let relay = world.add(Role::Relay);
        world.start(relay);
    }
    world.run_for(10 * SECOND);
    offer(world, &world.relays(), 10, 5 * SECOND);
    world.run_for(30 * SECOND);
}

/// The `store` stands by, and takes over when its `copy` dies.
fn assert_that_checkpoints_agree_after_a_takeover(mut world: World, [store, copy]: [Node; 2]) {
    assert!(world.status(store).not_ready.unwrap().contains("running twice"));
    world.kill(copy);
    while world.status(store).twin.is_some() {
        world.run_for(SECOND / 4);
    }
    let running: Vec<_> = world.nodes().filter(|&node| world.is_running(node)).collect();
    assert_eq!(world.disagreements(&running), []);
}

#[test]
fn a_standby_that_takes_over_meets_those_that_signed_only_with_its_twin() {
    for seed in 0..4 {
        let (mut world, twins) = displaced(Settings { cells: Some(2), ..lossy(seed, 16, 4) });
        sign(&mut world, 24);
        world.resume(twins[0]);
        world.run_for(10 * SECOND);
        assert_that_checkpoints_agree_after_a_takeover(world, twins);
    }
}

/// The directory then gives the twin's address for good.
#[test]
fn a_standby_that_leaves_meets_those_that_signed_only_with_its_twin() {
    for seed in 0..4 {
        let (mut world, twins) = displaced(lossy(seed, 5, 1));
        sign(&mut world, 2);
        world.resume(twins[0]);
        world.run_for(10 * SECOND);
        world.command(twins[0], Command::Leave);
        assert_that_checkpoints_agree_after_a_takeover(world, twins);
    }
}

/// A copy takes a relay's place while that is paused, on an empty disk, and finds other partners.
/// The relay never learns of it from the directory, and so never stands by.
fn disagreements_after_a_relays_twin(seed: u64, reaches_custodians: bool) -> Vec<(Node, Node)> {
    let mut settings = Settings { cells: Some(4), ..lossy(seed, 24, 1) };
    settings.ledger.checkpoint_interval = SECOND;
    let mut world = World::running(settings);
    let relay = world.relays()[0];
    sign(&mut world, 0);
    let copy = world.add_twin(relay, true);
    world.swap_disk(copy, Disk::default());
    world.pause(relay);
    let directory = world.setup(Node(0)).directory.clone();
    let custodians = &directory.group(directory.position_of(&world.id(relay))).keepers;
    let custodians = Vec::from_iter(custodians.iter().map(|id| world.node(*id).unwrap()));
    let cut = (!reaches_custodians).then(|| world.sever(&[copy], &custodians));
    world.start(copy);
    world.run_for(20 * SECOND);
    offer(&mut world, &[copy], 10, 5 * SECOND);
    world.run_for(30 * SECOND);
    world.kill(copy);
    cut.into_iter().for_each(|cut| world.heal(cut));
    world.resume(relay);
    let running: Vec<_> = world.nodes().filter(|&node| world.is_running(node)).collect();
    world.disagreements(&running)
}

#[test]
fn a_relay_meets_those_that_signed_only_with_its_twin() {
    (0..4).for_each(|seed| assert_eq!(disagreements_after_a_relays_twin(seed, true), []));
}

/// Those know only the twin's address, so they must take word to its custodians.
#[test]
fn a_relay_meets_those_that_signed_with_a_twin_which_reached_no_custodian() {
    for seed in 0..4 {
        assert_eq!(disagreements_after_a_relays_twin(seed, false), [], "they disagree");
    }
}

/// Fails every call to its own key.
struct Blind(NodeId);

impl Filter for Blind {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Dial { address, peer, .. } if peer == Some(self.0) => {
                pass.inward(Input::DialFailed { address })
            }
            other => pass.outward(other),
        }
    }
}
