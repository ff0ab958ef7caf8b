//! The steps of a merge, and what one merge leaves for the next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Stamp};
use store::{Bucket, Entry};

use super::list::{Line, Listing};
use super::{Claims, Positions, Recount, Source, Squeeze, Thrift};
use crate::api::Occasion;
use crate::arrivals::Shown;
use crate::note::{Aged, COARSE, FINE, MAX_FETCH};

pub(super) const ALWAYS: Range<Stamp> = Stamp(0)..Stamp::MAX;
/// Buckets of each width that a memo holds: all of 30 days, or the last hour, for four sources.
const MAX_MEMO: usize = 4096;

/// Some of a merge's sources, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sources(u128);

impl Sources {
    pub const MAX: usize = u128::BITS as usize;

    pub fn only(at: usize) -> Self {
        Self(1 << at)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn contains(self, at: usize) -> bool {
        self.0 & 1 << at != 0
    }

    pub fn with(self, at: usize) -> Self {
        Self(self.0 | 1 << at)
    }

    pub fn without(self, at: usize) -> Self {
        Self(self.0 & !(1 << at))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn but(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        let end = Self::MAX - self.0.leading_zeros() as usize;
        (0..end).filter(move |at| self.contains(*at))
    }
}

impl FromIterator<usize> for Sources {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        indexes.into_iter().fold(Self::default(), Self::with)
    }
}

/// A message that sources have listed, with its latest arrival at any of them, and whether they show it to be
/// settled. A retry arrives anew only where it is sent, and its copies must not go by the try before.
pub(super) type Listed = (Entry, Shown);

/// `missing` is an estimate, for the backlog.
#[derive(Debug)]
pub(super) enum Step {
    /// Asks the sources what they have appended since the last merge.
    Appended,
    Compare {
        sent: Range<Stamp>,
        shift: u32,
        salt: Option<u64>,
        from: Sources,
        missing: u64,
    },
    List(Listing),
    /// Asks the `others`, which have not listed their own, whether they hold these messages.
    Inquire {
        lines: Vec<Line>,
        others: Sources,
        bare: bool,
    },
    /// Looks these up in our own log. They are in order, each with its holders.
    Check(Vec<(Listed, Sources)>),
    /// The entries are in order.
    Fetch {
        entries: Vec<Listed>,
        from: Sources,
    },
    Store {
        records: Vec<(Occasion, Aged, Stamp)>,
        count: usize,
    },
    /// Asks the sources what they have let expire, from the place `first` on.
    Expired {
        from: Sources,
        first: u64,
        /// What the questions before this one have taken.
        spent: Duration,
        asked: Instant,
    },
    /// Asks our own log what it cannot read.
    Unreadable,
}

impl Step {
    pub fn compare_all(from: Sources) -> Self {
        Self::Compare { sent: ALWAYS, shift: COARSE, salt: None, from, missing: 0 }
    }

    /// The lowest starts first: later steps, which bounds the queue, then the fewest copies.
    pub fn rank(&self) -> (u8, u32) {
        match self {
            Self::Store { .. } | Self::Appended | Self::Expired { .. } | Self::Unreadable => (0, 0),
            Self::Fetch { from, .. } => (1, from.len()),
            Self::Check(_) | Self::Inquire { .. } => (2, 0),
            Self::List(listing) => (3, listing.from.len()),
            Self::Compare { shift, from, .. } => (4 + *shift as u8, from.len()),
        }
    }

    pub fn missing(&self) -> u64 {
        match self {
            Self::Compare { missing, .. } | Self::List(Listing { missing, .. }) => *missing,
            Self::Check(_)
            | Self::Inquire { .. }
            | Self::Appended
            | Self::Expired { .. }
            | Self::Unreadable => 0,
            Self::Fetch { entries, .. } => entries.len() as u64,
            Self::Store { count, .. } => *count as u64,
        }
    }
}

/// What one merge leaves for the next.
#[derive(Clone, Debug, Default)]
pub(crate) struct Memo {
    /// Sources' buckets that differ from ours and yet hold nothing that we lack, as a spare's do.
    buckets: [BTreeMap<(u64, NodeId), u64>; 2],
    pub(super) squeeze: Option<Squeeze>,
    pub(super) positions: Option<Box<Positions>>,
    /// The sources of a rehearsal, with their lives then, that are taken to have dropped nothing since.
    pub steady: Map<NodeId, Option<u64>>,
}

impl Memo {
    pub(super) fn level(shift: u32) -> Option<usize> {
        [COARSE, FINE].iter().position(|level| *level == shift)
    }

    pub(super) fn holds(&self, shift: u32, source: NodeId, bucket: &Bucket) -> bool {
        let known =
            Self::level(shift).and_then(|level| self.buckets[level].get(&(bucket.index, source)));
        known == Some(&(bucket.sum as u64))
    }

    pub(super) fn insert(&mut self, level: usize, key: (u64, NodeId), sum: u64) {
        self.buckets[level].insert(key, sum);
        if self.buckets[level].len() > MAX_MEMO {
            self.buckets[level].pop_first();
        }
    }

    /// Takes over what `other` says of the `merged` sources.
    pub(super) fn absorb(&mut self, other: Self, merged: &[NodeId]) {
        for (level, buckets) in other.buckets.into_iter().enumerate() {
            for (key, sum) in buckets.into_iter().filter(|((_, id), _)| merged.contains(id)) {
                self.insert(level, key, sum);
            }
        }
    }
}

pub(super) struct Planner<'a> {
    pub sources: &'a [Source],
    pub claims: Claims,
    pub thrift: Option<&'a Thrift>,
    pub memo: &'a Memo,
    pub learned: &'a mut Memo,
    pub recount: Option<&'a mut Recount>,
    /// An arrival takes two sources' word.
    pub is_wary: bool,
    /// See [`Merge::after_loss`](super::Merge::after_loss).
    pub checks_dates: bool,
}

impl Planner<'_> {
    pub fn is_safe(&self, holders: Sources) -> bool {
        holders.iter().filter(|at| self.sources[*at].vouches).count() >= COPIES
    }
}

/// Batches entries, which are in order, by their holders.
pub(super) fn fetches(entries: Vec<(Listed, Sources)>) -> Vec<Step> {
    let mut by_holders = BTreeMap::<Sources, Vec<Listed>>::new();
    for (entry, holders) in entries {
        by_holders.entry(holders).or_default().push(entry);
    }
    let batches = by_holders.iter().flat_map(|(&from, entries)| {
        entries.chunks(MAX_FETCH).map(move |batch| Step::Fetch { entries: batch.to_vec(), from })
    });
    batches.collect()
}
