//! Which of two groups had a span later.
//!
//! The directory cannot say: stores learn its records in any order, and a group that has been
//! replaced may come back. So each store keeps a number that only grows, as an acceptor does in
//! Paxos. It takes a higher one with each epoch that it enters, and becomes ready at one that is no
//! lower than its sources entered with, and that they have all saved. A later group must hear from
//! one of those sources, and so becomes ready at a higher number.

use base::Stamp;
use membership::{Directory, Store};
use serde::{Deserialize, Serialize};

/// The room between two ages of the directory.
const SPACING: u64 = 1 << 8;
/// More incarnations than these add nothing to an age, since a store can claim any.
const MAX_INCARNATION: u32 = 1 << 12;
/// More than any directory's age.
const LEAST_CEILING: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Generation(u64);

impl From<u64> for Generation {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl From<Generation> for u64 {
    fn from(generation: Generation) -> Self {
        generation.0
    }
}

impl Generation {
    /// Grows with each join and departure. Nothing safe rests on that, but stores that start from it
    /// mostly choose the same number, and one that has been away is plainly behind.
    pub fn age_of(directory: &Directory) -> Self {
        let is_first = |it: &&Store| directory.ever_listed(&it.id) == Some(it) && !it.live;
        let stores = directory.stores().chain(directory.departed().filter(is_first));
        let steps = stores.map(|store| {
            let listings = 2 * store.incarnation.min(MAX_INCARNATION) + u32::from(!store.live);
            u64::from(listings) + directory.places_of(&store.id) as u64
        });
        Self(SPACING * (steps.sum::<u64>() + directory.departed().count() as u64))
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// The highest that one store believes of another, when the arrival clock shows `time`. Fellows
    /// share that clock, so whatever one has believed the others soon do, and there is always more.
    pub fn ceiling(time: Stamp) -> Self {
        Self(LEAST_CEILING.saturating_add(time.0))
    }
}
