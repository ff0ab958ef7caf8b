//! Stores of different sizes.

use std::time::Duration;

use base::{COPIES, GROUP, Set};

use super::World;
use super::network::Network;
use crate::record::Offer;
use crate::{Allowance, Directory, Gossip, Record, sizing};

const GB: u64 = 1_000_000_000;

const MIXED: [u64; 6] = [10, 10, 10, 15, 40, 100];

/// Members whose operators may each run so many `nodes`.
fn operators(count: usize, founders: usize, nodes: u32) -> World {
    World::admitting(count, founders, |mint, _, id| {
        mint.operator_with(Allowance { operators: 1, nodes }).admit(id).unwrap()
    })
}

/// Stores of these sizes, once they have taken their places.
fn grown(sizes: &[u64], fills: bool) -> Network {
    let world = operators(sizes.len(), 3, 32);
    let directory = world.directory(sizes.len());
    let mut network = Network::new(world, sizes.len(), &directory, 1);
    (0..sizes.len()).for_each(|n| network.link_around(n, 2));
    for second in 0..400 {
        for (n, size) in sizes.iter().enumerate() {
            network.act(n, |gossip: &mut Gossip, now| {
                gossip.offer(now, size * GB);
                let growth = gossip.plan_growth(now, fills && second > 150, || true);
                growth.into_iter().for_each(|it| gossip.make(now, it));
            });
        }
        network.run(Duration::from_secs(1));
    }
    network
}

/// How fast each store fills, against the network.
fn paces(directory: &Directory) -> Vec<f64> {
    let total: u64 = directory.stores().map(|it| it.bytes).sum();
    let pace = |store: &crate::Store| {
        let homes =
            directory.groups_of(&store.id).filter(|it| it.keepers[..COPIES].contains(&store.id));
        let share: f64 = homes.map(|it| it.span.last.wrapping_sub(it.span.first) as f64).sum();
        share / u64::MAX as f64 / COPIES as f64 * total as f64 / store.bytes as f64
    };
    directory.stores().map(pace).collect()
}

#[test]
fn large_stores_take_places_until_all_fill_alike() {
    let sizes: Vec<_> = (0..48).map(|n| MIXED[n % 6]).collect();
    let network = grown(&sizes, true);
    let directory = network.directory(0);
    let most = |it: &crate::Store| it.bytes.div_ceil(10 * GB) as usize + sizing::TRIMS;
    assert_eq!(directory.stores().filter(|it| directory.places_of(&it.id) <= most(it)).count(), 48);
    let paces = paces(directory);
    // No store can shed a place, so now and then one is left to its spares.
    let uneven = paces.iter().filter(|&pace| !(0.85..1.15).contains(pace));
    assert!(uneven.count() <= 2, "{paces:.2?}");
    assert!(first_refusal(directory) >= 0.8, "{}", first_refusal(directory));
    for group in directory.groups() {
        assert_eq!(group.keepers.iter().collect::<Set<_>>().len(), GROUP);
    }
    let stake = |n: usize| {
        directory.stakes().of_operator(&network.world.credentials[n].member().operator).share
    };
    assert!(stake(5) > 8.0 * stake(0));
}

#[test]
fn equal_stores_with_two_small_ones_and_some_tiny_ones_leave_the_ring_as_it_is() {
    let network = grown(&[1, 1, 1, 10, 10, 50, 50, 50, 50, 55, 50, 50], false);
    assert_eq!(network.directory(0).groups(), network.world.directory(12).groups());
}

#[test]
fn a_place_takes_a_serial_of_the_invitation_and_departs_with_its_store() {
    let world = operators(6, 1, 3);
    let (id, credential) = (world.id(0), world.credentials[0].clone());
    let places = (1..10).map(|n| n << 60).collect();
    let offer = Offer { id, credential, sequence: 0, bytes: u64::MAX, places };
    let offer = Record::offer(&world.charter().network(), &world.keys[0], offer);
    let records = || world.directory(6).records().chain([offer.clone()]).collect::<Vec<_>>();
    let directory = Directory::verified(world.charter(), records()).unwrap();
    assert_eq!((directory.len(), directory.places_of(&id), directory.groups().len()), (6, 3, 8));

    let leave = world.listing(0, directory.ever_listed(&id).unwrap().slot, 1, false);
    let directory = Directory::with(records().into_iter().chain([leave]));
    assert_eq!((directory.groups().len(), directory.departed().count()), (5, 10));
}

/// How full the network is, under even traffic, when some group first lacks three keepers below 90%.
fn first_refusal(directory: &Directory) -> f64 {
    let total: f64 = directory.stores().map(|it| it.bytes as f64).sum();
    let mut room: base::Map<_, _> =
        directory.stores().map(|it| (it.id, 0.9 * it.bytes as f64)).collect();
    for step in 0..200 {
        for group in directory.groups() {
            let width = group.span.last.wrapping_sub(group.span.first) as f64 / u64::MAX as f64;
            let takers: Vec<_> = group.keepers.iter().filter(|id| room[*id] > 0.0).collect();
            let Some(takers) = takers.get(..COPIES) else { return f64::from(step) / 200.0 };
            takers.iter().for_each(|id| room[*id] -= width * total / 200.0 / COPIES as f64);
        }
    }
    1.0
}
/// Prints the figures in `journal/stores-of-different-sizes.md`.
#[test]
#[ignore = "a measurement; run it with --release --nocapture"]
fn figures() {
    let lopsided = [20, 20, 20, 20, 20, 20, 20, 20, 20, 5, 200];
    for mix in [&[20][..], &MIXED, &lopsided, &[10, 12, 15, 20, 25, 30, 40]] {
        for count in [30, 600] {
            let world = operators(count, 5, 32);
            let offer = |n: usize, places: Vec<u64>| {
                let (id, credential) = (world.id(n), world.credentials[n].clone());
                let (sequence, bytes) = (places.len() as u32, mix[n % mix.len()] * GB);
                let offer = Offer { id, credential, sequence, bytes, places };
                Record::offer(&world.charter().network(), &world.keys[n], offer)
            };
            let offers = (0..count).map(|n| offer(n, Vec::new()));
            let mut directory = Directory::with(world.directory(count).records().chain(offers));
            let (mut places, mut fills) =
                (vec![Vec::new(); count], vec![first_refusal(&directory)]);
            for trims in 0..=sizing::TRIMS {
                for (n, places) in places.iter_mut().enumerate() {
                    let store = directory.ever_listed(&world.id(n)).unwrap();
                    let wanted = directory.places_for(store) + trims;
                    places.extend(sizing::further_places(&directory, store, wanted));
                    let mut table = directory.table().clone();
                    table.insert(offer(n, places.clone()));
                    directory = directory.successor(table);
                }
                fills.push(first_refusal(&directory));
            }
            println!("{count} of {mix:?}: {fills:?}, {} places", directory.groups().len());
        }
    }
}
