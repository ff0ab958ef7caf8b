//! The limits on links, and crowds that join through one address.

use lab::workload::Joining;
use sim::{Disk, Node, Role, Settings, World};

use crate::{SECOND, lossy, offer, topic};

fn dials(world: &World) -> u64 {
    world.nodes().map(|node| world.traffic(node).dials).sum()
}

#[test]
fn visitors_and_strangers_count_against_the_limit_on_links() {
    // The relay's neighbours leave room for every kind of guest. The store's leave little.
    for (host, relays, guests, limit) in [(Role::Relay, 10, 120, 64), (Role::Store, 340, 160, 256)]
    {
        let settings = Settings { cells: Some(2), encode: false, ..lossy(1, 48, relays) };
        let mut world = World::running(settings);
        let host = if host == Role::Relay { world.relays()[0] } else { world.stores()[0] };
        for role in [Role::Relay, Role::Stranger].into_iter().cycle().take(guests) {
            let guest = world.add(role);
            let setup = world.setup_mut(guest);
            (setup.bootstrap, setup.directory) = (vec![host.address()], setup.directory.emptied());
            world.start(guest);
        }
        world.settle(30 * SECOND).unwrap();
        assert_eq!(world.traffic(host).most_links, limit);
        assert!(world.stores().into_iter().all(|store| world.traffic(store).most_links <= 256));
        world.publish(host, &topic(0), b"hello").unwrap();
    }
}

#[test]
fn a_crowd_gets_the_directory_from_each_other_and_not_from_the_address_that_it_joins_through() {
    let settings = Settings { joining: Joining::OneAddress, encode: false, ..lossy(1, 400, 400) };
    let mut world = World::running(settings);
    let nodes: Vec<_> = world.nodes().collect();
    assert!(world.statuses(&nodes).iter().all(|status| status.stores == 400));
    let copy = base::codec::encoded_len(&world.setup(Node(0)).directory) as u64;
    let copies = world.traffic(Node(0)).bytes / copy;
    assert!(copies < 250, "it sent as much as {copies} directories");
    world.publish(Node(799), &topic(0), b"hello").unwrap();
}

#[test]
fn a_network_that_grows_from_three_stores_comes_to_rest() {
    let settings = Settings { joining: Joining::FromScratch, encode: false, ..lossy(1, 70, 400) };
    let mut world = World::running(settings);
    world.run_for(30 * SECOND);
    let before = dials(&world);
    world.run_for(10 * SECOND);
    assert!(dials(&world) - before < 470, "{} dials", dials(&world) - before);
}

#[test]
fn a_lost_disk_gets_its_checkpoints_back_from_former_neighbours_too() {
    let mut world = World::running(Settings { cells: Some(16), encode: false, ..lossy(1, 5, 2) });
    let users = [world.stores()[0], world.relays()[0], world.relays()[1]];
    offer(&mut world, &users, 10, 5 * SECOND);
    // New stores take over most topics, so many neighbours part.
    for _ in 0..40 {
        let store = world.add(Role::Store);
        world.start(store);
        world.run_for(SECOND);
    }
    world.run_for(180 * SECOND);
    let partners = |world: &mut World, node| {
        let peers = world.peers(node).into_iter().filter(|it| it.checkpoint.is_some());
        peers.map(|it| it.id).collect::<Vec<_>>()
    };
    let mut parted = 0;
    for node in users {
        let (before, status) = (partners(&mut world, node), world.status(node));
        parted += status.links - status.neighbours;
        world.kill(node);
        world.swap_disk(node, Disk::default());
        world.start(node);
        world.run_for(10 * SECOND);
        let after = partners(&mut world, node);
        assert!(before.iter().all(|id| after.contains(id)), "{node}: {before:?} {after:?}");
    }
    assert!(parted > 0, "every partner was still a neighbour");
}

#[test]
fn no_publish_takes_a_fourth_hop_where_keepers_past_a_cells_edge_are_full() {
    let wires = sim::Wires { jitter: std::time::Duration::ZERO, ..<_>::default() };
    let settings = Settings { stores: 96, relays: 544, wires, encode: false, ..<_>::default() };
    let mut world = World::running(settings);
    world.run_for(4 * SECOND);
    let (nodes, began) = (world.relays(), world.now());
    for (number, &node) in nodes.iter().enumerate() {
        world.send(node, &topic(number), b"hello");
    }
    world.run_for(SECOND);
    let taken =
        |heard: &sim::Heard| ((heard.at - began).as_millis() / wires.rtt.as_millis()) as u64;
    let taken: Vec<_> = world.replies().iter().map(taken).collect();
    assert_eq!((taken.len(), taken.iter().max()), (nodes.len(), Some(&3)));
    let counted: u64 = world.statuses(&nodes).iter().map(|it| it.counters.publish_hops).sum();
    assert_eq!(counted, taken.iter().sum::<u64>());
}
