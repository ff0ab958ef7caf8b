//! Who links to whom: two hops, limits, crowds that join, and partners that are found again.

mod addresses;
mod callers;
mod cuts;
mod express;
mod newcomers;
mod old_disks;
mod operators;
mod revoked;

use base::NodeId;
use checker::workload::{AdversaryKind, Joining};
use ledger::PeerReport;
use mesh::{Cell, Setup};
use sim::{Blocks, Disk, Node, Role, Settings, World};

use crate::{SECOND, lossy, offer, topic};

fn dials(world: &World) -> u64 {
    world.nodes().map(|node| world.traffic(node).dials).sum()
}

/// 8 cells of about 12 stores and 68 relays each.
fn eight_cells(seed: u64) -> Settings {
    Settings { cells: Some(8), encode: false, ..lossy(seed, 96, 544) }
}

fn cell(world: &World, node: Node) -> u32 {
    let Setup { directory, cells, .. } = world.setup(Node(0));
    Cell::new(directory.position_of(&world.id(node)), directory.len(), *cells).index()
}

/// Each checkpoint that the node shows, with its peer.
fn checkpoints(world: &mut World, node: Node) -> Vec<(NodeId, String)> {
    let signed = |it: PeerReport| Some((it.id, it.checkpoint?.signed_bytes));
    world.peers(node).into_iter().filter_map(signed).collect()
}

#[test]
fn visitors_and_strangers_have_bounded_places_and_take_no_neighbours() {
    for host in [Role::Relay, Role::Store] {
        let mut world =
            World::running(Settings { cells: Some(2), encode: false, ..lossy(1, 48, 10) });
        let host = if host == Role::Relay { world.relays()[0] } else { world.stores()[0] };
        let neighbours = world.neighbours(host);
        for role in [Role::Relay, Role::Stranger].into_iter().cycle().take(400) {
            let guest = world.add(role);
            let setup = world.setup_mut(guest);
            (setup.bootstrap, setup.directory) = (vec![host.address()], setup.directory.emptied());
            world.start(guest);
        }
        world.run_for(10 * SECOND);
        let guests = world.traffic(host).most_links - world.status(host).neighbours;
        assert!((32..=64 + 32).contains(&guests), "{guests} guests");
        assert!(neighbours.iter().all(|it| world.neighbours(host).contains(it)));
        world.settle(20 * SECOND).unwrap();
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
fn a_lost_disk_gets_its_checkpoints_back_even_from_former_neighbours() {
    let mut world = World::running(Settings { cells: Some(4), encode: false, ..lossy(1, 24, 12) });
    let users = world.relays();
    offer(&mut world, &users, 10, 5 * SECOND);
    world.run_for(180 * SECOND);
    // In one cell, relays have no use for each other.
    for node in world.nodes() {
        world.kill(node);
        world.setup_mut(node).cells = Some(1);
        world.start(node);
    }
    world.run_for(60 * SECOND);
    let partners = |world: &mut World, node| {
        let peers = world.peers(node).into_iter().filter(|it| it.checkpoint.is_some());
        peers.map(|it| it.id).collect::<Vec<_>>()
    };
    let mut parted = 0;
    for node in users {
        let before = partners(&mut world, node);
        let linked: Vec<_> = world.neighbours(node).into_iter().map(|it| world.id(it)).collect();
        parted += before.iter().filter(|id| !linked.contains(id)).count();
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
fn no_publish_takes_a_third_hop_even_at_the_edge_of_a_cell() {
    let wires = sim::Wires { jitter: std::time::Duration::ZERO, ..<_>::default() };
    let settings = Settings { stores: 96, relays: 544, wires, encode: false, ..<_>::default() };
    let mut world = World::running(settings);
    world.run_for(4 * SECOND);
    let (nodes, began) = (world.relays(), world.now());
    for (number, &node) in nodes.iter().enumerate() {
        world.send(node, &topic(number), b"hello");
    }
    world.run_for(SECOND);
    // It takes half a round trip for each hop, and one more for the proofs to come straight back.
    let taken = |heard: &sim::Heard| {
        (2 * (heard.at - began).as_millis() / wires.rtt.as_millis()) as u64 - 1
    };
    let taken: Vec<_> = world.replies().iter().map(taken).collect();
    assert_eq!((taken.len(), taken.iter().max()), (nodes.len(), Some(&2)));
    let counted: u64 = world.statuses(&nodes).iter().map(|it| it.counters.publish_hops).sum();
    assert_eq!(counted, taken.iter().sum::<u64>());
}

#[test]
fn every_node_has_two_entries_in_each_cell_and_none_has_many() {
    let mut world = World::running(eight_cells(1));
    world.run_for(20 * SECOND);
    let cells: Vec<_> = world.nodes().map(|node| cell(&world, node)).collect();
    let mut all = Vec::new();
    for node in world.relays() {
        let mut entries = [0; 8];
        world.neighbours(node).iter().for_each(|peer| entries[cells[peer.index()] as usize] += 1);
        assert!(entries.iter().all(|&count| count >= 2), "{node}: {entries:?}");
        let relays = world.neighbours(node).into_iter().filter(|it| it.index() >= 96);
        all.push(relays.count());
    }
    let (most, mean) = (all.iter().max().unwrap(), all.iter().sum::<usize>() / all.len());
    assert!(mean <= 14 && *most <= 2 * mean, "{most} at most, {mean} on average");
}

#[test]
fn a_relay_at_rest_sends_nothing_and_hears_of_a_new_store_from_few() {
    let mut world = World::running(eight_cells(2));
    // It has then tried out its entries, and signed for that.
    world.run_for(900 * SECOND);
    let relays = world.relays();
    let sent = |world: &World| relays.iter().map(|&it| world.traffic(it).frames).sum::<u64>();
    let before = sent(&world);
    world.run_for(300 * SECOND);
    assert_eq!(sent(&world), before);

    let store = world.add(Role::Store);
    world.start(store);
    world.run_for(5 * SECOND);
    assert!(world.statuses(&relays).iter().all(|status| status.stores == 97));
    let each = (sent(&world) - before) / relays.len() as u64;
    assert!(each <= 12, "{each} frames from each relay");
}

#[test]
fn a_node_on_an_old_or_empty_disk_finds_every_silent_partner() {
    let mut settings = Settings { cells: Some(8), encode: false, ..lossy(3, 48, 150) };
    settings.ledger.checkpoint_interval = SECOND;
    let mut world = World::running(settings);
    let nodes: Vec<_> = world.nodes().collect();
    let victims = [nodes[0], nodes[1], nodes[100], nodes[101]];
    let old = victims.map(|node| world.disk(node).snapshot());
    // Its later partners are on no list that the old disk has.
    for _ in 0..50 {
        let relay = world.add(Role::Relay);
        world.start(relay);
    }
    let nodes: Vec<_> = world.nodes().collect();
    world.run_for(5 * SECOND);
    offer(&mut world, &nodes, 4, 12 * SECOND);
    world.run_for(150 * SECOND);
    for (number, (node, old)) in victims.into_iter().zip(old).enumerate() {
        let before = checkpoints(&mut world, node);
        assert!(before.len() >= 8, "{node} has {} partners", before.len());
        world.kill(node);
        world.swap_disk(node, if number % 2 == 0 { old } else { Disk::default() });
        // The stores of its cell restart meanwhile, so only their disks remember.
        let home = |&it: &Node| it != node && cell(&world, it) == cell(&world, node);
        for store in world.stores().into_iter().filter(home).collect::<Vec<_>>() {
            world.power_cut(store);
            world.start(store);
        }
        world.run_for(SECOND);
        world.start(node);
        world.run_for(10 * SECOND);
        let after = checkpoints(&mut world, node);
        let lost = before.iter().filter(|(id, _)| after.iter().all(|it| it.0 != *id)).count();
        assert_eq!(lost, 0, "{node} had {}", before.len());
        assert_eq!(world.disagreements(&nodes), []);
    }
}

#[test]
fn dead_neighbours_cost_few_dials_and_a_cut_off_node_says_so() {
    let mut world = World::running(eight_cells(4));
    let nodes: Vec<_> = world.nodes().collect();
    let (relay, neighbours) = (nodes[639], world.neighbours(nodes[639]).len());
    let cut = world.partition(&[relay], Blocks::Both);
    world.send(relay, &topic(0), b"hello");
    world.run_for(6 * SECOND);
    assert!(world.status(relay).not_ready.is_some_and(|it| it.contains("no other node")));
    offer(&mut world, &[relay], 20, 30 * SECOND);
    let before = world.traffic(relay).dials;
    world.run_for(20 * SECOND);
    let dials = world.traffic(relay).dials - before;
    assert!(dials <= 3 * 20, "{dials} dials");
    world.heal(cut);
    world.run_for(5 * SECOND);
    assert!(world.neighbours(relay).len() >= neighbours);
    assert_eq!(world.status(relay).not_ready, None);
}

#[test]
fn a_stranger_is_served_over_a_few_links_and_makes_the_rest_only_if_it_stays() {
    let mut world = World::running(Settings { cells: Some(4), encode: false, ..lossy(5, 48, 40) });
    let stranger = world.add(Role::Stranger);
    world.start(stranger);
    world.run_for(5 * SECOND);
    for number in 0..12 {
        world.publish(stranger, &topic(number), b"hello").unwrap();
        world.run_for(SECOND);
    }
    assert_eq!(world.traffic(stranger).dials, 3 + 3);
    world.run_for(10 * SECOND);
    assert!(world.neighbours(stranger).len() >= 12 + 3);
}

#[test]
fn stores_that_start_long_after_the_rest_are_linked_and_ready_in_seconds() {
    let mut world = World::new(eight_cells(6));
    let (late, early): (Vec<_>, Vec<_>) = world.nodes().partition(|node| node.index() % 10 == 9);
    early.into_iter().for_each(|node| world.start(node));
    world.run_for(100 * SECOND);
    late.into_iter().for_each(|node| world.start(node));
    world.settle(8 * SECOND).unwrap();
    for node in world.relays() {
        world.send(node, &topic(node.index()), b"hello");
    }
    world.run_for(SECOND);
    let stored = |it: &&sim::Heard| matches!(it.reply, mesh::Reply::Published(Ok(_)));
    assert_eq!(world.replies().iter().filter(stored).count(), 544);
}

#[test]
fn every_pair_agrees_within_ten_seconds_of_a_heal_while_a_tenth_stay_dead() {
    let mut apart = 0;
    for seed in 1..=3 {
        let mut settings = Settings { cells: Some(8), encode: false, ..lossy(seed, 48, 112) };
        settings.ledger.checkpoint_interval = SECOND;
        let mut world = World::running(settings);
        let tenth =
            |rest| -> Vec<_> { world.nodes().filter(|it| it.index() % 10 == rest).collect() };
        let (dead, restarted, cut_off) = (tenth(0), tenth(1), tenth(2));
        let alive: Vec<_> = world.nodes().filter(|node| !dead.contains(node)).collect();
        let old: Vec<_> = restarted.iter().map(|&node| world.disk(node).snapshot()).collect();
        offer(&mut world, &alive, 4, 3 * SECOND);
        dead.iter().chain(&restarted).for_each(|&node| world.power_cut(node));
        let cut = world.partition(&cut_off, Blocks::Both);
        world.run_for(5 * SECOND);
        for (node, disk) in restarted.into_iter().zip(old) {
            world.swap_disk(node, disk);
            world.start(node);
        }
        world.run_for(10 * SECOND);
        apart += world.disagreements(&alive).len();
        world.heal(cut);
        assert_eq!(world.disagreements(&alive), [], "seed {seed}");
    }
    assert!(apart > 0, "the cut kept no checkpoint from an old disk");
}

#[test]
fn no_publish_is_the_one_to_find_that_an_entry_is_a_freeloader() {
    let wires = sim::Wires { jitter: std::time::Duration::ZERO, ..<_>::default() };
    let settings = Settings {
        stores: 48,
        relays: 160,
        cells: Some(8),
        wires,
        encode: false,
        ..<_>::default()
    };
    let mut world = World::new(settings);
    let (cheats, honest): (Vec<_>, Vec<_>) =
        world.relays().into_iter().partition(|it| it.index() % 5 == 0);
    for cheat in cheats {
        world.set_build(cheat, sim::adversary(AdversaryKind::Freeloader));
    }
    world.nodes().for_each(|node| world.start(node));
    world.run_for(40 * SECOND);
    let began = world.now();
    for (number, &node) in honest.iter().cycle().take(8 * honest.len()).enumerate() {
        world.send(node, &topic(number), b"hello");
    }
    world.run_for(SECOND);
    let quick = |it: &&sim::Heard| {
        matches!(it.reply, mesh::Reply::Published(Ok(_))) && it.at - began < wires.rtt * 5 / 2
    };
    assert_eq!(world.replies().iter().filter(quick).count(), 8 * honest.len());
}
