use std::time::Duration;

use base::codec;

use super::network::{Network, seeded, total_bytes};
use super::{World, address};
use crate::{Directory, Gossip, mint};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_join_reaches_each_node_once_and_then_all_is_quiet() {
    let mut network = seeded(200, 10, 50);
    network.run(5 * SECOND);
    assert_eq!(total_bytes(&network), 0);
    network.nodes[199].stores = true;
    network.act(199, Gossip::tick);
    assert!(network.settle(51) < 2 * SECOND);
    network.run(SECOND);
    assert!(
        network.nodes[..199].iter().all(|node| (node.records_received, node.changes) == (1, 1))
    );
    let shared = |n| std::ptr::eq(network.directory(n).groups(), network.directory(0).groups());
    assert!((0..200).all(shared));
    let before = total_bytes(&network);
    network.run(30 * SECOND);
    assert_eq!(total_bytes(&network), before);
}

#[test]
fn a_new_node_pulls_one_copy_and_restarts_from_its_disk() {
    let mut network = seeded(20, 4, 1200);
    network.restart(0);
    assert!(!network.nodes[0].gossip.is_synced());
    (1..20).for_each(|n| network.link(0, n));
    network.settle(1200);
    network.run(5 * SECOND);
    let node = &network.nodes[0];
    assert_eq!((node.gossip.is_synced(), node.records_received, node.changes), (true, 1200, 1));
    network.nodes[0].disk.insert(vec![9], vec![9]);
    network.restart(0);
    network.run(SECOND);
    assert_eq!(network.directory(0).version(), network.directory(1).version());
    assert!(!network.nodes[0].disk.contains_key(&vec![9]));
}

#[test]
fn a_large_first_directory_comes_and_is_saved_in_few_bytes_and_later_records_outrank_it() {
    let world = World::new(1100, 3);
    let store = |n: usize| (&world.keys[n], world.credentials[n].clone(), address(n));
    let listed = codec::encoded_len(&world.directory(1100));
    let directory = mint::provision_running(world.charter(), (0..1100).map(store));
    let mut network = Network::new(world, 2, &directory, 1);
    network.restart(0);
    network.link(0, 1);
    network.settle(1100);
    assert!(network.nodes[0].bytes_received < listed * 5 / 4);
    let disk = &network.nodes[0].disk;
    assert!(disk.len() < 10 && disk.values().map(Vec::len).sum::<usize>() < listed * 5 / 4);
    let (own, other) = (network.world.charter(), World::new(1, 1));
    assert!(disk.values().all(|it| !Gossip::is_foreign(own, it)));
    assert!(disk.values().all(|it| Gossip::is_foreign(other.charter(), it)));

    network.act(1, Gossip::leave);
    network.settle(1099);
    network.restart(0);
    assert_eq!(network.directory(0).version(), network.directory(1).version());
}

#[test]
fn a_directory_too_large_for_one_offer_comes_in_parts() {
    let stores = 6200;
    let world = World::new(stores, 1);
    let records = (0..stores).flat_map(|n| [world.listing(n, 0, 1, true), world.ballot(n, 0, &[])]);
    let directory = Directory::with(records);
    let mut network = Network::new(world, 2, &directory, 1);
    network.restart(0);
    network.link(0, 1);
    network.settle(stores);
    assert_eq!((network.nodes[0].records_received, network.nodes[0].changes), (2 * stores, 1));
}

#[test]
fn a_crowd_of_joins_is_taken_in_batches() {
    let mut network = seeded(150, 10, 0);
    network.nodes.iter_mut().for_each(|node| node.stores = true);
    network.settle(150);
    assert!(network.nodes.iter().all(|node| node.records_received == 149 && node.changes < 30));
}

#[test]
fn nodes_converge_after_churn_and_reordering() {
    for seed in 0..25 {
        let world = World::new(16, 2);
        let founded = world.founded();
        let mut network = Network::new(world, 16, &founded, seed);
        network.delay = 1..400;
        (0..16).for_each(|n| network.link_around(n, 1));
        for _ in 0..150 {
            let (n, other) = (network.rng.usize(..16), network.rng.usize(..16));
            let id = network.world.id(other);
            match network.rng.u8(..12) {
                0..3 => network.nodes[n].stores = true,
                3 => network.act(n, Gossip::leave),
                4..7 => network.act(n, |gossip, now| gossip.vote_out(now, id)),
                7 => network.act(n, |gossip, now| gossip.reconcile(now, id)),
                8 => network.unlink(n, (n + 1) % 16),
                9 => network.link_around(n, 1),
                kind => {
                    network.nodes[n].disk.retain(|_, _| kind == 10);
                    network.restart(n);
                    network.link_around(n, 1);
                }
            }
            let pause = Duration::from_millis(network.rng.u64(..300));
            network.run(pause);
        }
        (0..16).for_each(|n| network.link_around(n, 0));
        network.run(30 * SECOND);
        network.settle(network.directory(0).len());

        (0..16).for_each(|n| network.restart(n));
        (0..16).for_each(|n| network.link_around(n, 0));
        network.nodes.iter_mut().for_each(|node| node.stores = true);
        network.settle(16);
    }
}

#[test]
fn a_store_is_voted_out_and_returns_to_its_place() {
    let mut network = seeded(5, 8, 5);
    let id = network.world.id(4);
    let before = network.directory(0).ever_listed(&id).unwrap().clone();
    let vote = |network: &mut Network, n| network.act(n, |gossip, now| gossip.vote_out(now, id));
    vote(&mut network, 0);
    network.act(0, |gossip, now| gossip.pardon(now, id));
    vote(&mut network, 1);
    vote(&mut network, 2);
    network.settle(5);
    vote(&mut network, 3);
    network.settle(4);

    network.nodes[4].stores = true;
    network.settle(5);
    let after = network.directory(0).ever_listed(&id).unwrap();
    assert_eq!((after.position, after.incarnation), (before.position, 2));
    network.act(4, Gossip::leave);
    network.run(5 * SECOND);
    network.settle(4);
}

#[test]
fn a_store_that_moves_is_listed_at_its_new_address() {
    let mut network = seeded(4, 4, 4);
    let credential = network.world.credentials[1].clone();
    network.act(1, |gossip, now| gossip.join(now, credential, address(77)));
    network.settle(4);
    let store = network.directory(3).ever_listed(&network.world.id(1)).unwrap();
    assert_eq!((store.address, store.incarnation), (address(77), 2));
}

#[test]
fn two_nodes_on_one_serial_do_not_fight() {
    let mut world = World::new(4, 1);
    let file = world.mint.operator();
    for n in [0, 2] {
        world.credentials[n] = file.clone().admit(&world.id(n)).unwrap();
    }
    let founded = world.founded();
    let mut network = Network::new(world, 4, &founded, 1);
    network.nodes.iter_mut().for_each(|node| node.stores = true);
    (0..4).for_each(|n| network.link_around(n, 0));
    network.run(20 * SECOND);
    network.settle(3);
    assert!(network.directory(0).stores().all(|store| store.incarnation == 1));
}

#[test]
fn a_revocation_removes_listed_stores_and_bars_new_ones() {
    let mut network = seeded(6, 4, 4);
    // Node 5 never hears of the revocations before it lists itself.
    (0..5).for_each(|n| network.unlink(5, n));
    network.link(0, 4);
    for n in [3, 4, 5] {
        let chain = network.world.credentials[n].chain();
        let revocation = network.world.mint.founder(n % 3).revoke(chain).unwrap();
        network.act(0, |gossip, now| gossip.revoke(now, revocation).unwrap());
    }
    network.run(5 * SECOND);
    network.nodes.iter_mut().for_each(|node| node.stores = true);
    network.run(5 * SECOND);
    network.link(5, 0);
    network.run(10 * SECOND);
    assert!(network.directory(1).is_revoked(&network.world.credentials[3]));
    assert_eq!([0, 3, 4, 5].map(|n| network.directory(n).len()), [3; 4]);
    assert_eq!(network.directory(0).departed().count(), 1);

    let last = network.world.mint.founder(0).revoke(network.world.credentials[0].chain()).unwrap();
    network
        .act(1, |gossip, now| assert_eq!(gossip.revoke(now, last), Err(crate::Error::LastStores)));
}

#[test]
fn a_store_with_only_ipv6_is_not_listed_among_ipv4_ones() {
    let mut network = seeded(4, 3, 3);
    let credential = network.world.credentials[3].clone();
    for (address, listed) in [("[2001:db8::1]:7", 3), ("192.0.2.1:7", 4)] {
        let address = address.parse().unwrap();
        network.act(3, |gossip, now| gossip.join(now, credential.clone(), address));
        network.run(5 * SECOND);
        assert_eq!(network.directory(0).len(), listed);
    }
}

#[test]
fn a_store_of_unusual_size_says_so_once_and_changes_no_group() {
    let mut network = seeded(8, 4, 4);
    let groups = network.directory(7).groups().to_vec();
    let operator = network.directory(7).stores().next().unwrap().operator;
    let store = |network: &Network| network.directory(7).stores().next().unwrap().clone();
    let node = network.world.index(&store(&network).id);
    let usual = store(&network).bytes;
    for (bytes, share, records) in [(usual, 0.25, 0), (usual / 5, 1.0 / 16.0, 1), (usual, 0.25, 2)]
    {
        for _ in 0..2 {
            network.act(node, |gossip, now| gossip.offer(now, bytes));
            network.run(3 * SECOND);
        }
        assert_eq!(network.directory(7).stakes().of_operator(&operator).share, share);
        assert_eq!(network.nodes[7].records_received, records);
        assert_eq!(network.directory(7).groups(), groups);
    }
}
