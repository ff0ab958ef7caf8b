use std::time::Duration;

use super::network::Network;
use super::{World, address};
use crate::record::Attribute;
use crate::{Abilities, Directory, Record};

const SPREAD: Duration = Duration::from_secs(5);

/// Five stores in a row, so that each record is passed on.
fn row() -> Network {
    let world = World::new(5, 3);
    let directory = world.directory(5);
    let mut network = Network::new(world, 5, &directory, 1);
    (1..5).for_each(|n| network.link(n - 1, n));
    network
}

#[test]
fn an_attribute_of_an_unknown_kind_is_passed_on_digested_and_saved() {
    let mut network = row();
    let seed = network.directory(4).clone();
    network.act(0, |gossip, now| gossip.set_attribute(now, 9, b"new"));
    network.run(SPREAD);
    network.restart(4);
    // The records that it was seeded with are not on its disk.
    let saved = seed.and(network.directory(4));
    assert_eq!(saved.attribute(&network.world.id(0), 9), b"new");
    assert_eq!(saved.version(), network.directory(0).version());
    assert_ne!(saved.version(), seed.version());
}

#[test]
fn a_group_can_do_something_only_while_all_its_keepers_can() {
    let (mut network, new) = (row(), Abilities(4));
    let mut can_after = |store, abilities| {
        network.act(store, |gossip, now| gossip.declare(now, abilities));
        network.run(SPREAD);
        network.directory(0).all_can(network.directory(0).group(0), new)
    };
    assert_eq!([0, 1, 2, 3, 4].map(|n| can_after(n, new)), [false, false, false, false, true]);
    assert!(!can_after(3, Abilities::default()));
}

#[test]
fn an_attribute_past_its_bounds_or_signed_by_another_is_refused() {
    let world = World::new(2, 1);
    let is_taken = |signer: usize, kind, bytes| {
        let (id, credential) = (world.id(0), world.credentials[0].clone());
        let attribute = Attribute { id, credential, kind, sequence: 0, value: vec![0; bytes] };
        let record = Record::attribute(&world.charter().network(), &world.keys[signer], attribute);
        Directory::verified(world.charter(), [record]).is_ok()
    };
    assert!(is_taken(0, Attribute::KINDS - 1, Attribute::MAX_BYTES));
    assert!(!is_taken(0, Attribute::KINDS, 1) && !is_taken(0, 1, Attribute::MAX_BYTES + 1));
    assert!(!is_taken(1, 1, 1));
}

#[test]
fn a_store_that_moves_or_adds_addresses_changes_no_group() {
    let mut network = row();
    let (id, credential) = (network.world.id(0), network.world.credentials[0].clone());
    let before = network.directory(4).clone();
    for ports in [&[0][..], &[77], &[77, 78], &[0, 78], &[0]] {
        let addresses: Vec<_> = ports.iter().copied().map(address).collect();
        network.act(0, |gossip, now| gossip.join_at(now, credential.clone(), &addresses, |_| true));
        network.run(SPREAD);
        let after = network.directory(4);
        let store = after.live_store(&id).unwrap();
        assert_eq!((store.address, &after.addresses(store)[..]), (addresses[0], &addresses[..]));
        assert_eq!(after.groups(), before.groups());
    }
}

#[test]
fn a_later_listing_overrides_the_addresses_of_an_earlier_one() {
    let mut network = row();
    let (id, credential) = (network.world.id(0), network.world.credentials[0].clone());
    network.act(0, |gossip, now| gossip.join_at(now, credential.clone(), &[address(77)], |_| true));
    network.act(0, |gossip, now| gossip.join(now, credential.clone(), address(78)));
    network.run(SPREAD);
    assert_eq!(network.directory(4).live_store(&id).unwrap().address, address(78));
}

#[test]
fn addresses_that_are_none_or_nonsense_leave_a_store_where_it_joined() {
    let mut network = row();
    let incarnation = network.directory(0).stores().next().unwrap().incarnation as u8;
    for value in [&[incarnation, 0][..], &[incarnation, 200, 1], &[255]] {
        network.act(0, |gossip, now| gossip.set_attribute(now, 1, value));
        network.run(SPREAD);
        let store = network.directory(4).live_store(&network.world.id(0)).unwrap();
        assert_eq!(network.directory(4).addresses(store)[..], [address(0)]);
    }
}
