//! Stores of different sizes.

use base::{COPIES, GROUP, Set};

use super::growth::{GB, MIXED, first_refusal, grown, operators};
use crate::record::Offer;
use crate::{Directory, Record, sizing};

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
