//! Counts the votes against silent stores, and the complaints against restless ones.
//!
//! A vote counts if the voter sits near its target. That covers every fellow keeper, with a
//! margin, and holds for a voter that has since departed. A strict test of fellowship would bring
//! a dead store back whenever a join or a leave pushed one of its voters out of its groups.
//!
//! Voters come and go too, so each store that sees an eviction near it endorses it, which counts
//! as a vote and is never withdrawn. A store that joins does so before it lists itself.

use std::collections::BTreeMap;

use base::{COPIES, GROUP, NodeId, Set};

use crate::record::{Ballot, Charge, Complaint, Exhibit};
use crate::ring::LOOK_AHEAD;
use crate::{Seat, Store};

/// Voters are sought to either side, up to the first live stores of this many operators.
const REACH: usize = LOOK_AHEAD + 4;
/// An eviction can bring more voters within reach. This bounds the recounts.
const MAX_ROUNDS: usize = 8;

/// Stands for every incarnation of a store that is barred.
pub const BARRED: u32 = u32::MAX;

/// A successor on its serial erases a voter's listing, and so stands in for it.
type Voter = (NodeId, Seat);

/// Marks as departed those of `places`, in ring order, whose store enough neighbours voted out.
pub fn apply<'a>(places: &mut [Store], ballots: impl Iterator<Item = &'a Ballot>) {
    let mut votes = BTreeMap::<(NodeId, u32), Vec<Voter>>::new();
    for ballot in ballots {
        for target in &ballot.against {
            votes.entry(*target).or_default().push((ballot.voter, ballot.credential.seat()));
        }
    }
    votes.retain(|_, voters| voters.len() >= COPIES);
    for _ in 0..MAX_ROUNDS {
        let is_out = |it: &&Store| {
            let voters = votes.get(&(it.id, it.incarnation)).filter(|_| it.live);
            voters.is_some_and(|voters| {
                carried(places, it, it.position, voters) || is_all_but_one(places, it, voters)
            })
        };
        let out: Set<_> = places.iter().filter(is_out).map(|it| it.id).collect();
        if out.is_empty() {
            return;
        }
        for place in places.iter_mut().filter(|it| out.contains(&it.id)) {
            (place.live, place.voted_out) = (false, true);
        }
    }
}

/// The evictions to endorse from `positions`, the nearest first. Those lie well within reach.
pub fn near(places: &[Store], positions: &[u64]) -> Vec<(NodeId, u32)> {
    let mut found = Vec::new();
    for &position in positions {
        let seen = around(places, position, GROUP, |_| true).filter(|it| it.voted_out);
        let distance = |it: &Store| (it.position.wrapping_sub(position) as i64).unsigned_abs();
        found.extend(seen.map(|it| (distance(it), it.id, it.incarnation)));
    }
    found.sort_unstable();
    let stores: Set<_> = found.into_iter().map(|(_, id, incarnation)| (id, incarnation)).collect();
    stores.into_iter().collect()
}

/// Does the same for complaints. While they are open, the store shows as one departure that stays
/// as it is whatever the store signs, so that no group has to catch up again.
pub fn bar<'a>(
    places: &mut Vec<Store>,
    complaints: impl Iterator<Item = &'a Complaint>,
    exhibits: impl Iterator<Item = &'a Exhibit>,
) {
    let shown = exhibits.map(|it| Store::new(&it.listing));
    let shown: Set<_> = shown.map(|it| (it.seat(), it.position)).collect();
    let mut charges = BTreeMap::<Seat, Vec<(Voter, Charge)>>::new();
    for complaint in complaints {
        for charge in &complaint.charges {
            charges
                .entry(charge.seat)
                .or_default()
                .push(((complaint.voter, complaint.credential.seat()), *charge));
        }
    }
    let mut out = Vec::new();
    for (seat, charges) in charges.into_iter().filter(|it| it.1.len() >= COPIES) {
        let Some(store) = places.iter().find(|it| it.seat() == seat && it.place == 0) else {
            continue;
        };
        let upheld = |holds: &dyn Fn(Option<u32>) -> bool| {
            let held = charges.iter().filter(|it| holds(it.1.through));
            let (voters, positions): (Vec<_>, Vec<_>) =
                held.map(|it| (it.0, it.1.position)).unzip();
            // Or complainers anywhere could say that it had been beside them.
            let was_at = |&at: &u64| at == store.position || shown.contains(&(seat, at));
            positions
                .into_iter()
                .filter(was_at)
                .filter(|&at| carried(places, store, at, &voters))
                .min()
        };
        if let Some(position) = upheld(&|through| through.is_none()) {
            out.push((
                store.id,
                Some(Store { position, incarnation: BARRED, live: false, ..*store }),
            ));
        } else if upheld(&|through| through.is_none_or(|it| store.incarnation <= it)).is_some() {
            out.push((store.id, None));
        }
    }
    for (id, marker) in out {
        places.iter_mut().for_each(|it| it.live &= it.id != id);
        if let Some(marker) = marker {
            places.retain(|it| it.id != id);
            places.insert(places.partition_point(|it| it.position < marker.position), marker);
        }
    }
}

/// It takes three voters near `position`, of three operators if the target has that many others there.
fn carried(places: &[Store], target: &Store, position: u64, voters: &[Voter]) -> bool {
    let mut near = electorate(places, target, position);
    let others = near.iter().filter(|store| store.live && !store.shares_operator(target));
    let needed = count_operators(others.copied());
    near.retain(|store| has_voted(store, voters));
    near.len() >= COPIES && count_operators(near.into_iter()) >= needed
}

/// Of two stores that die among few operators, each would need the other's vote. So all other live
/// stores but one will do, whoever runs them. They are three keepers of every group as it is.
fn is_all_but_one(places: &[Store], target: &Store, voters: &[Voter]) -> bool {
    let live = electorate(places, target, target.position).into_iter().filter(|it| it.live);
    let (voted, silent): (Vec<_>, Vec<_>) = live.partition(|it| has_voted(it, voters));
    voted.len() >= COPIES && silent.len() <= 1
}

/// The stores whose votes count at `position`, each once.
fn electorate<'a>(places: &'a [Store], target: &Store, position: u64) -> Vec<&'a Store> {
    let mut near: Vec<_> = around(places, position, REACH, |it| it.id != target.id).collect();
    near.sort_by_key(|it| (it.id, !it.live));
    near.dedup_by_key(|it| it.id);
    near
}

fn has_voted(store: &Store, voters: &[Voter]) -> bool {
    voters.iter().any(|&(id, seat)| id == store.id || seat == store.seat())
}

/// The places to either side of `position`, up to the live ones of `reach` operators.
fn around(
    places: &[Store],
    position: u64,
    reach: usize,
    counts: impl Fn(&Store) -> bool + Copy,
) -> impl Iterator<Item = &Store> {
    let (before, after) = places.split_at(places.partition_point(|it| it.position < position));
    let clockwise = after.iter().chain(before).filter(move |it| it.seated && counts(it));
    within(reach, clockwise.clone()).chain(within(reach, clockwise.rev()))
}

fn within<'a>(
    reach: usize,
    stores: impl Iterator<Item = &'a Store>,
) -> impl Iterator<Item = &'a Store> {
    let mut operators = Operators::default();
    stores.take_while(move |store| !store.live || operators.add(store) <= reach)
}

/// Counts no further than [`COPIES`].
fn count_operators<'a>(stores: impl Iterator<Item = &'a Store>) -> usize {
    let mut operators = Operators::default();
    stores.map(|store| operators.add(store)).take_while(|&n| n <= COPIES).last().unwrap_or(0)
}

/// One store of each operator seen.
#[derive(Default)]
struct Operators<'a>(Vec<&'a Store>);

impl<'a> Operators<'a> {
    /// Returns the number of operators so far.
    fn add(&mut self, store: &'a Store) -> usize {
        if !self.0.iter().any(|seen| seen.shares_operator(store)) {
            self.0.push(store);
        }
        self.0.len()
    }
}
