//! Stores that know nothing of the network, and reach only each other.

use base::Refusal;
use sim::{Disk, Node, Role, World};

use crate::{SECOND, ids, lossy, topic};

const SEEDS: std::ops::Range<u64> = 0..5;

/// Starts `node` with no directory.
fn start_through(world: &mut World, node: Node, through: &[Node]) {
    let setup = world.setup_mut(node);
    setup.bootstrap = through.iter().map(|it| it.address()).collect();
    setup.directory = setup.directory.emptied();
    world.start(node);
}

/// Twelve stores with a message.
fn network(seed: u64) -> World {
    let mut world = World::running(lossy(seed, 12, 1));
    world.publish(world.relays()[0], &topic(0), b"m").unwrap();
    world
}

/// Three new stores. The first joins through `address`, and the others through the first.
fn add_three(world: &mut World, address: Node) -> [Node; 3] {
    let new = [(); 3].map(|()| world.add(Role::Store));
    for store in new {
        start_through(world, store, &[if store == new[0] { address } else { new[0] }]);
    }
    world.run_for(20 * SECOND);
    new
}

fn newcomers(seed: u64, address_is_down: bool) -> (World, [Node; 3]) {
    let mut world = network(seed);
    if address_is_down {
        world.stop(Node(0));
    }
    let new = add_three(&mut world, Node(0));
    (world, new)
}

#[test]
fn newcomers_that_have_only_each_other_serve_no_page() {
    for seed in SEEDS {
        let (mut world, new) = newcomers(seed, true);
        assert_eq!(world.history(new[0], &topic(0)).err(), Some(Refusal::Isolated));
        assert_eq!(world.publish(new[0], &topic(0), b"new").err(), Some(Refusal::Isolated));
        assert!(world.status(new[0]).not_ready.unwrap().contains("has met the network"));
    }
}

#[test]
fn newcomers_find_the_network_once_its_address_is_back() {
    for seed in SEEDS {
        let (mut world, new) = newcomers(seed, true);
        world.start(Node(0));
        world.run_for(60 * SECOND);
        assert_eq!(new.map(|it| world.status(it).stores), [15; 3], "seed {seed}");
    }
}

fn newcomers_lose_no_message(seed: u64, address_is_down: bool) {
    let (mut world, new) = newcomers(seed, address_is_down);
    let publish = |n| Some((topic(n), world.publish(new[0], &topic(n), b"new").ok()?.0));
    let sent: Vec<_> = (0..100).filter_map(publish).collect();
    assert!(address_is_down || sent.len() == 100);
    if address_is_down {
        world.start(Node(0));
    }
    new.iter().for_each(|&store| world.stop(store));
    for store in new {
        world.start(store);
        world.run_for(20 * SECOND);
    }
    world.run_for(60 * SECOND);
    assert_eq!(world.status(Node(1)).stores, 15);
    for (topic, id) in sent {
        let history = world.history(world.relays()[0], &topic).unwrap();
        assert!(ids(&history).contains(&id), "seed {seed}");
    }
}

#[test]
fn what_newcomers_acknowledged_is_found_once_they_have_met_the_network() {
    SEEDS.for_each(|seed| newcomers_lose_no_message(seed, true));
}

#[test]
fn what_newcomers_acknowledged_is_found_if_their_bootstrap_address_is_up() {
    SEEDS.for_each(|seed| newcomers_lose_no_message(seed, false));
}

/// Every store joined through a relay, which has no address to join through and loses all that it knew.
#[test]
fn an_emptied_first_node_founds_nothing_and_is_called_by_the_stores() {
    for seed in SEEDS {
        let mut world = World::new(lossy(seed, 12, 1));
        let first = world.relays()[0];
        for node in world.nodes() {
            world.setup_mut(node).bootstrap = vec![first.address()];
            world.start(node);
        }
        world.settle(60 * SECOND).unwrap();
        let sent = world.publish(Node(0), &topic(0), b"m").unwrap().0;
        world.run_for(100 * SECOND);
        world.kill(first);
        world.swap_disk(first, Disk::default());
        start_through(&mut world, first, &[]);
        let new = add_three(&mut world, first);
        let early = world.history(new[0], &topic(0));
        assert!(early.is_err() || early.is_ok_and(|it| ids(&it) == [sent]), "seed {seed}");

        world.run_for(120 * SECOND);
        assert_eq!(world.status(new[0]).stores, 15, "seed {seed}");
        assert_eq!(ids(&world.history(new[0], &topic(0)).unwrap()), [sent]);
    }
}

#[test]
fn newcomers_find_the_network_though_the_one_that_they_joined_through_has_restarted() {
    for seed in SEEDS {
        let (mut world, new) = newcomers(seed, true);
        world.run_for(seed as u32 * 5 * SECOND);
        world.kill(new[0]);
        world.start(Node(0));
        world.start(new[0]);
        world.run_for(60 * SECOND);
        assert_eq!(new.map(|it| world.status(it).stores), [15; 3], "seed {seed}");
    }
}

/// Two relays come back with a directory whose stores have all gone, and meet each other at once.
#[test]
fn relays_that_know_only_stores_which_have_gone_ask_their_bootstrap_address() {
    for seed in SEEDS {
        let mut world = World::running(lossy(seed, 3, 2));
        let (old, relays) = (world.stores(), world.relays());
        let sent = world.publish(relays[0], &topic(0), b"m").unwrap().0;
        relays.iter().for_each(|&relay| world.stop(relay));
        let new = add_three(&mut world, old[0]);
        for store in old {
            world.command(store, mesh::Command::Leave);
            world.run_for(30 * SECOND);
            world.stop(store);
        }
        let addresses = [relays[1], relays[0]].map(|it| vec![it.address(), new[0].address()]);
        world.stop(new[0]);
        for (&relay, bootstrap) in relays.iter().zip(addresses) {
            world.setup_mut(relay).bootstrap = bootstrap;
            world.start(relay);
        }
        world.run_for(20 * SECOND);
        world.start(new[0]);
        world.run_for(120 * SECOND);
        assert_eq!(world.history(relays[0], &topic(0)).map(|it| ids(&it)), Ok(vec![sent]));
    }
}

/// Two stores left long ago, and return from backups that know only them and the first store.
/// That one has since been replaced, at its address.
#[test]
fn old_stores_that_meet_each_other_find_a_new_key_at_their_bootstrap_address() {
    for seed in SEEDS {
        let mut world = World::running(lossy(seed, 3, 0));
        let sent = world.publish(Node(0), &topic(0), b"m").unwrap().0;
        add_three(&mut world, Node(0));
        for store in [0, 1, 2].map(Node) {
            world.command(store, mesh::Command::Leave);
            world.run_for(30 * SECOND);
            world.stop(store);
            world.swap_disk(store, Disk::default());
        }
        let fresh = world.add(Role::Store);
        let setup = world.setup(fresh).clone();
        *world.setup_mut(Node(0)) = mesh::Setup { address: Some(Node(0).address()), ..setup };
        start_through(&mut world, Node(0), &[Node(3)]);
        world.run_for(25 * 3600 * SECOND);
        for store in [1, 2].map(Node) {
            world.setup_mut(store).bootstrap = vec![Node(0).address()];
            world.start(store);
        }
        world.run_for(120 * SECOND);
        let history = world.history(Node(1), &topic(0));
        assert_eq!(history.map(|it| ids(&it)), Ok(vec![sent]), "seed {seed}");
    }
}
