//! A member that keeps replacing its records.

use std::time::Duration;

use super::growth::{GB, operators};
use super::network::Network;
use super::{World, address};
use crate::change::Kind;
use crate::record::{Listing, MAX_PLACES, MAX_VOTES};
use crate::{Change, Directory, Gossip, Record, mint};

const SECOND: Duration = Duration::from_secs(1);

/// What replicas must agree on.
fn outline(directory: &Directory) -> impl PartialEq + std::fmt::Debug + use<> {
    let departed: Vec<_> = directory.departed().map(|it| (it.position, it.incarnation)).collect();
    (directory.groups().to_vec(), departed)
}

fn stores(count: usize) -> Network {
    let world = World::new(count, 3);
    let directory = world.directory(count);
    let mut network = Network::new(world, count, &directory, 1);
    (0..count).for_each(|n| network.link_around(n, 3));
    network
}

#[test]
fn a_store_that_keeps_relisting_is_barred_and_may_return_after_an_hour_of_calm() {
    let mut network = stores(12);
    let credential = network.world.credentials[0].clone();
    let slot = network.directory(1).ever_listed(&network.world.id(0)).unwrap().slot;
    let mut barred = None;
    for turn in 2..400 {
        let listing = network.world.listing(0, slot, turn, true);
        network.act(0, |gossip, now| gossip.originate(now, listing));
        network.run(SECOND / 2);
        if turn > 30 {
            let barred = barred.get_or_insert(outline(network.directory(1)));
            assert!((1..12).all(|n| outline(network.directory(n)) == *barred), "turn {turn}");
        }
    }
    assert_eq!(network.directory(1).len(), 11);
    assert!(network.nodes[1].changes < 30, "{} directories", network.nodes[1].changes);

    for (minutes, stores) in [(55, 11), (10, 12)] {
        network.run(minutes * 60 * SECOND);
        network.act(0, |gossip, now| gossip.join(now, credential.clone(), address(0)));
        network.settle(stores);
    }
}

#[test]
fn a_new_key_for_each_listing_is_no_way_round() {
    let mut operator = None;
    let world = World::admitting(6, 3, |mint, n, id| match n {
        0 => operator.insert(mint.operator()).admit(id).unwrap(),
        _ => mint.credential(id),
    });
    let (directory, mut operator) = (world.directory(6), operator.unwrap());
    let mut network = Network::new(world, 6, &directory, 1);
    (0..6).for_each(|n| network.link_around(n, 3));
    let mut outlines = Vec::new();
    for incarnation in 2..400 {
        let key = mint::identity(2, "spare", incarnation as usize);
        let (id, address) = (key.id(), address(0));
        let credential = operator.admit_nth(&id, 0).unwrap();
        let listing = Listing { id, credential, address, slot: 0, incarnation, live: true };
        let listing = Record::listing(&network.world.charter().network(), &key, listing);
        network.act(0, |gossip: &mut Gossip, now| gossip.originate(now, listing));
        network.run(SECOND / 2);
        outlines.extend((incarnation > 40).then(|| outline(network.directory(1))));
    }
    outlines.dedup();
    assert_eq!((outlines.len(), network.directory(1).len()), (1, 5));
}

#[test]
fn a_store_may_change_its_address_every_ten_minutes() {
    let mut network = stores(6);
    let credential = network.world.credentials[0].clone();
    for turn in 100..130 {
        network.act(0, |gossip, now| gossip.join(now, credential.clone(), address(turn)));
        network.run(600 * SECOND);
        let store = network.directory(3).ever_listed(&network.world.id(0)).unwrap();
        assert_eq!((store.live, store.address), (true, address(turn)));
    }
}

#[test]
fn the_largest_store_takes_its_places_one_by_one_and_is_never_ahead_of_the_others() {
    let world = operators(6, 3, MAX_PLACES as u32);
    let directory = world.directory(6);
    let mut network = Network::new(world, 6, &directory, 1);
    (0..6).for_each(|n| network.link_around(n, 3));
    network.act(0, |gossip, now| gossip.offer(now, 1000 * GB));
    for place in 1..MAX_PLACES as u64 {
        network.act(0, |gossip, now| gossip.make(now, Change(Kind::Grow(vec![place << 58]))));
        network.run(3 * SECOND);
        let places = network.directory(3).places_of(&network.world.id(0));
        assert_eq!(places as u64, place + 1);
    }
}

#[test]
fn a_store_that_votes_against_many_fellows_is_never_ahead_of_the_others() {
    let count = 4 + MAX_VOTES;
    let world = World::new(count, 1);
    let directory = world.directory(4);
    let mut network = Network::new(world, count, &directory, 1);
    (0..count).for_each(|n| network.link_around(n, 3));
    (0..4).for_each(|n| network.nodes[n].stores = true);
    for n in 4..count {
        let (id, credential) = (network.world.id(n), network.world.credentials[n].clone());
        network.act(n, |gossip, now| gossip.join(now, credential, address(n)));
        assert!(network.settle(5) < 5 * SECOND);
        for vote in [Gossip::vote_out, Gossip::pardon] {
            network.act(0, |gossip, now| vote(gossip, now, id));
            network.run(2 * SECOND);
        }
        (0..3).for_each(|voter| network.act(voter, |gossip, now| gossip.vote_out(now, id)));
        assert!(network.settle(4) < 5 * SECOND, "at store {n}");
    }
}

#[test]
#[should_panic(expected = "rebuilds its directory")]
fn a_barred_store_makes_nobody_rebuild_the_directory() {
    let mut network = stores(12);
    let slot = network.directory(1).ever_listed(&network.world.id(0)).unwrap().slot;
    let [early, late] = [2..60, 60..360].map(|turns| {
        for turn in turns {
            let listing = network.world.listing(0, slot, turn, true);
            network.act(0, |gossip, now| gossip.originate(now, listing));
            network.run(SECOND);
        }
        assert_eq!(network.directory(1).len(), 11, "it is not barred");
        network.nodes[1].changes
    });
    assert_eq!(late - early, 0, "a node rebuilds its directory so often in five minutes");
}
