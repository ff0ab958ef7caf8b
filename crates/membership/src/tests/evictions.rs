//! A store that was voted out stays out, whatever becomes of its voters.

use std::time::Duration;

use super::network::Network;
use super::{World, address};
use crate::{Directory, Error, Gossip};

const WHILE: Duration = Duration::from_secs(5);

/// Every member runs, and the first `stores` are listed.
fn running(world: World, stores: usize) -> Network {
    let (directory, nodes) = (world.directory(stores), world.keys.len());
    let mut network = Network::new(world, nodes, &directory, 1);
    (0..stores).for_each(|n| network.nodes[n].stores = true);
    (0..nodes).for_each(|n| network.link_around(n, 3));
    network
}

impl Network {
    fn join(&mut self, n: usize) {
        self.nodes[n].stores = true;
        self.run(WHILE);
    }

    /// `dead` only relays from now on, and `voters` vote it out.
    fn evict(&mut self, dead: usize, voters: impl IntoIterator<Item = usize>) {
        self.nodes[dead].stores = false;
        let id = self.world.id(dead);
        voters.into_iter().for_each(|n| self.act(n, |gossip, now| gossip.vote_out(now, id)));
        self.run(WHILE);
        assert!(!self.lists(dead));
    }

    fn lists(&self, n: usize) -> bool {
        self.directory(0).live_store(&self.world.id(n)).is_some()
    }

    fn revoke(&mut self, n: usize) -> Result<(), Error> {
        let founder = self.world.mint.founder(0);
        let (revocation, mut result) = (founder.revoke(self.world.credentials[n].chain()), Ok(()));
        self.act(0, |gossip, now| result = gossip.revoke(now, revocation.unwrap()));
        self.run(WHILE);
        result
    }
}

/// Members `first` and `second` have the same operator, and the given numbers under it.
fn with_pair(members: usize, [first, second]: [(usize, u32); 2]) -> World {
    let mut file = None;
    World::admitting(members, 1, |mint, n, id| match [first, second].iter().find(|it| it.0 == n) {
        Some(it) => file.get_or_insert_with(|| mint.operator()).admit_nth(id, it.1).unwrap(),
        None => mint.credential(id),
    })
}

#[test]
fn a_voters_revocation_brings_no_dead_store_back() {
    let mut network = running(World::new(5, 1), 4);
    network.evict(3, 0..3);
    assert_eq!(network.revoke(2), Err(Error::LastStores));
    network.join(4);
    network.revoke(2).unwrap();
    assert_eq!((network.lists(3), network.directory(0).len()), (false, 3));
}

#[test]
fn a_new_operator_brings_no_dead_store_back() {
    let mut network = running(with_pair(5, [(1, 0), (2, 1)]), 4);
    network.evict(3, 0..3);
    network.nodes[4].stores = true;
    for _ in 0..500 {
        network.run(WHILE / 500);
        assert!((0..5).all(|n| network.directory(n).live_store(&network.world.id(3)).is_none()));
    }
    assert!(network.lists(4));
}

/// A store may wait on a serial until its holder has left, and then takes the holder's listing.
#[test]
fn a_voters_successor_on_its_serial_brings_no_dead_store_back() {
    let world = with_pair(7, [(1, 0), (6, 0)]);
    let plus = |directory: &Directory, more: Vec<_>| directory.and(&Directory::with(more));
    let is_live = |directory: &Directory| directory.live_store(&world.id(0)).is_some();
    let voted = plus(&world.directory(6), (1..4).map(|it| world.ballot(it, 0, &[0])).collect());
    let slot = voted.ever_listed(&world.id(1)).unwrap().slot;
    let left = plus(&voted, vec![world.listing(1, slot, 1, false)]);
    assert!(!is_live(&voted) && !is_live(&left));
    assert!(!is_live(&plus(&left, vec![world.listing(6, 0, 2, true)])), "it is listed again");
}

#[test]
fn a_voters_successor_that_votes_in_its_turn_brings_no_dead_store_back() {
    let mut network = running(with_pair(6, [(1, 0), (5, 0)]), 5);
    network.evict(3, 0..3);
    network.act(1, Gossip::leave);
    network.join(5);
    network.evict(4, [0, 2, 5]);
    assert!(!network.lists(3));
}

#[test]
fn a_network_that_grows_twentyfold_brings_no_dead_store_back() {
    let mut network = running(World::new(80, 1), 4);
    network.evict(3, 0..3);
    for n in 4..80 {
        network.join(n);
        assert!(network.lists(n) && !network.lists(3), "at {n} stores");
    }
}

#[test]
fn more_dead_stores_than_fit_a_ballot_stay_out() {
    let mut network = running(World::new(43, 1), 3);
    for n in 3..43 {
        network.join(n);
        // Or its voters would reach the limit on the replacements of a record.
        network.run(12 * WHILE);
        network.evict(n, 0..3);
        assert_eq!(network.directory(0).len(), 3, "after store {n}");
    }
}

#[test]
fn a_store_that_was_seen_voted_out_can_still_return() {
    let mut network = running(World::new(6, 1), 6);
    network.evict(3, 0..6);
    let credential = network.world.credentials[3].clone();
    network.act(3, |gossip, now| gossip.join(now, credential, address(3)));
    network.settle(6);
}

/// One operator runs the first three stores, and the others have one each.
#[test]
fn one_operator_votes_a_store_out_only_if_it_runs_all_others_but_one() {
    for (stores, left) in [(5, 3), (6, 6)] {
        let mut file = None;
        let world = World::admitting(stores, 1, |mint, n, id| match n {
            ..3 => file.get_or_insert_with(|| mint.operator()).admit(id).unwrap(),
            _ => mint.credential(id),
        });
        let targets: Vec<_> = (3..stores).collect();
        let ballots = Directory::with((0..3).map(|voter| world.ballot(voter, 0, &targets)));
        assert_eq!(world.directory(stores).and(&ballots).len(), left);
    }
}

/// The others learn of the votes and of the revocation together.
#[test]
fn an_eviction_outlasts_voters_that_are_revoked_before_others_see_it() {
    let mut network = running(World::new(7, 1), 7);
    (0..3).for_each(|near| (3..7).for_each(|far| network.unlink(near, far)));
    network.evict(3, 0..3);
    network.revoke(2).unwrap();
    (4..7).for_each(|far| network.link(0, far));
    network.run(4 * WHILE);
    assert!(!network.lists(3), "the dead store is listed again");
}

#[test]
fn a_vote_that_is_brought_in_for_a_revoked_operator_evicts_nobody() {
    let mut network = running(World::new(7, 1), 7);
    network.revoke(2).unwrap();
    for ballot in [0, 1, 2].map(|voter| network.world.ballot(voter, 0, &[3])) {
        network.act(0, |gossip, now| gossip.originate(now, ballot));
    }
    network.nodes[3].stores = false;
    network.revoke(6).unwrap();
    assert!(network.lists(3));
}

#[test]
fn a_listing_that_is_brought_in_for_a_revoked_operator_adds_no_store() {
    let mut network = running(World::new(6, 1), 5);
    network.revoke(5).unwrap();
    let listing = network.world.listing(5, 0, 1, true);
    network.act(1, |gossip, now| gossip.originate(now, listing));
    network.run(WHILE);
    for directory in (0..5).map(|n| network.directory(n)) {
        assert!(directory.live_store(&network.world.id(5)).is_none());
        assert_eq!(directory.len(), 5);
    }
}

mod beyond_the_assumptions {
    use super::*;

    /// Nothing shows when a listing was signed. One from before the revocation must reach every node, even
    /// if the revoker never saw it, since its store may hold messages.
    ///
    /// What holds: `a_listing_that_is_brought_in_for_a_revoked_operator_adds_no_store`.
    #[test]
    #[should_panic(expected = "it has added a listing")]
    fn no_listed_store_can_bring_in_what_a_revoked_operator_signs() {
        let mut network = running(World::new(6, 1), 5);
        network.revoke(5).unwrap();
        let listing = network.world.listing(5, 0, 1, true);
        network.act(1, |gossip, now| gossip.originate(now, listing));
        network.run(WHILE);
        let added = network.directory(0).ever_listed(&network.world.id(5));
        assert!(added.is_none_or(|it| !it.live), "it is a store");
        assert!(added.is_none(), "it has added a listing");
    }
}
