//! The steps of a merge, and which steps follow from each one's answers.

use std::collections::BTreeMap;
use std::ops::Range;

use base::{COPIES, NodeId, Stamp};
use store::{Bucket, Entry};

use super::{Claims, Positions, Recount, Source, Squeeze, Thrift};
use crate::api::Occasion;
use crate::arrivals::{CLOSE, Shown, Stretch, most_close};
use crate::note::{Aged, MAX_BUCKETS, MAX_ENTRIES, MAX_FETCH, SHIFTS};

/// A bucket this small is listed: that costs about what a finer summary would.
const SMALL: u64 = 256;
pub(super) const ALWAYS: Range<Stamp> = Stamp(0)..Stamp::MAX;
const PAGE: u64 = MAX_ENTRIES as u64;
/// Buckets of each width that a memo holds: all of 30 days, or the last hour, for four sources.
const MAX_MEMO: usize = 4096;

/// Some of a merge's sources, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sources(u128);

impl Sources {
    pub const MAX: usize = u128::BITS as usize;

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
    /// `bare` says that we hold nothing in the range.
    List {
        sent: Range<Stamp>,
        after: Option<Entry>,
        from: Sources,
        bare: bool,
        missing: u64,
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
    /// Asks the sources what they have let expire.
    Expired,
}

impl Step {
    pub fn compare_all(from: Sources) -> Self {
        Self::Compare { sent: ALWAYS, shift: SHIFTS[0], salt: None, from, missing: 0 }
    }

    /// The lowest starts first: later steps, which bounds the queue, then the fewest copies.
    pub fn rank(&self) -> (u8, u32) {
        match self {
            Self::Store { .. } | Self::Appended | Self::Expired => (0, 0),
            Self::Fetch { from, .. } => (1, from.len()),
            Self::Check(_) => (2, 0),
            Self::List { from, .. } => (3, from.len()),
            Self::Compare { shift, from, .. } => (*shift as u8, from.len()),
        }
    }

    pub fn missing(&self) -> u64 {
        match self {
            Self::Compare { missing, .. } | Self::List { missing, .. } => *missing,
            Self::Check(_) | Self::Appended | Self::Expired => 0,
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
}

impl Memo {
    fn level(shift: u32) -> Option<usize> {
        SHIFTS[..2].iter().position(|level| *level == shift)
    }

    fn holds(&self, shift: u32, source: NodeId, bucket: &Bucket) -> bool {
        let known =
            Self::level(shift).and_then(|level| self.buckets[level].get(&(bucket.index, source)));
        known == Some(&(bucket.sum as u64))
    }

    fn insert(&mut self, level: usize, key: (u64, NodeId), sum: u64) {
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
    fn is_safe(&self, holders: Sources) -> bool {
        holders.iter().filter(|at| self.sources[*at].vouches).count() >= COPIES
    }

    pub fn after_compare(
        mut self,
        mut sent: Range<Stamp>,
        shift: u32,
        salt: Option<u64>,
        ours: &[Bucket],
        theirs: Vec<(usize, Vec<Bucket>)>,
    ) -> Vec<Step> {
        let start_of = |index: u64| Stamp(index.saturating_mul(1 << shift));
        let mut steps = Vec::new();
        let cut = theirs.iter().filter_map(|(_, buckets)| buckets.get(MAX_BUCKETS - 1));
        let last = cut.map(|bucket| bucket.index).min().unwrap_or(u64::MAX);
        let rest = start_of(last.saturating_add(1))..sent.end;
        if !rest.is_empty() {
            sent.end = rest.start;
            let from = theirs.iter().map(|(at, _)| *at).collect();
            steps.push(Step::Compare { sent: rest, shift, salt, from, missing: 0 });
        }

        let mut by_index = BTreeMap::<u64, Vec<(usize, Bucket)>>::new();
        for (at, buckets) in theirs {
            for bucket in buckets.into_iter().filter(|bucket| bucket.index <= last) {
                by_index.entry(bucket.index).or_default().push((at, bucket));
            }
        }
        // Of the list step being grown: the most entries that a source has in it, and whether it
        // leaves no source out. Only then may it take on more sources, which lists nothing extra.
        let mut open: Option<(u64, bool)> = None;
        for (index, buckets) in by_index {
            let own =
                ours.binary_search_by_key(&index, |bucket| bucket.index).ok().map(|at| ours[at]);
            let range =
                start_of(index).max(sent.start)..start_of(index.saturating_add(1)).min(sent.end);
            if let (Some(own), Some(recount)) = (own, &mut self.recount)
                && (shift, salt) == (SHIFTS[0], None)
                && let Some(sent) = recount.take(&range, own.count)
            {
                let from = buckets.iter().map(|(at, _)| *at).collect();
                let (is_whole, salt) = (sent == range, Some(recount.salt));
                open = None;
                steps.push(Step::Compare { sent, shift, salt, from, missing: 0 });
                if is_whole {
                    continue;
                }
            }
            let alike = |bucket: Bucket| {
                buckets.iter().filter(|(_, other)| *other == bucket).map(|(at, _)| *at).collect()
            };
            let mut differing: Vec<_> = (buckets.iter())
                .filter(|(_, bucket)| Some(*bucket) != own)
                .filter(|(_, bucket)| self.checks_dates || !self.is_safe(alike(*bucket)))
                .filter(|(at, bucket)| !self.memo.holds(shift, self.sources[*at].id, bucket))
                .collect();
            let holders: Sources = differing.iter().map(|(at, _)| *at).collect();
            let copies_all =
                self.thrift.is_none() && !self.is_safe((0..self.sources.len()).collect());
            if holders.is_empty() || !self.claims.wants(holders) {
                differing.clear();
            } else if self.claims.include(holders) || !copies_all {
                // Or those that are left would seem to be the only ones that have what they list.
                differing = buckets.iter().filter(|(_, bucket)| Some(*bucket) != own).collect();
            }
            let Some(most) = differing.iter().map(|(_, bucket)| bucket.count).max() else {
                open = None;
                continue;
            };
            // What we pass over as three others hold it, we must look at again next time.
            if let (Some(level), None, true) = (Memo::level(shift), salt, copies_all) {
                for (at, bucket) in &differing {
                    self.learned.insert(level, (index, self.sources[*at].id), bucket.sum as u64);
                }
            }

            let from: Sources = differing.iter().map(|(at, _)| *at).collect();
            let held = own.map_or(0, |own| own.count);
            let (bare, missing) = (held == 0, most.saturating_sub(held));
            let everyone = differing.len() == buckets.len();
            if let Some(shift) = finer(shift, held, most) {
                open = None;
                steps.push(Step::Compare { sent: range, shift, salt, from, missing });
            } else if let Some((size, all)) = open
                && size.saturating_add(most) <= PAGE
                && let Some(Step::List { sent, from: listed, bare: all_bare, missing: sum, .. }) =
                    steps.last_mut()
                && (*listed == from || (all && everyone))
            {
                open = Some((size + most, all && everyone));
                (sent.end, *listed) = (range.end, listed.or(from));
                (*all_bare, *sum) = (*all_bare && bare, *sum + missing);
            } else {
                open = Some((most, everyone));
                steps.push(Step::List { sent: range, after: None, from, bare, missing });
            }
        }
        steps
    }

    /// Each page is a source, its entries, and whether it has more.
    pub fn after_list(
        self,
        sent: Range<Stamp>,
        bare: bool,
        missing: u64,
        pages: Vec<(usize, Vec<Listed>, bool)>,
    ) -> Vec<Step> {
        // Every source's list is complete up to here.
        let cut = pages.iter().filter(|(.., more)| *more);
        let last = cut.filter_map(|(_, entries, _)| Some(entries.last()?.0)).min();
        let from = pages.iter().map(|(at, ..)| *at).collect();
        let mut lines = Vec::new();
        for (at, entries, _) in pages {
            let complete = entries.into_iter().filter(|it| last.is_none_or(|last| it.0 <= last));
            lines.extend(complete.map(|(entry, shown)| (entry, at, shown)));
        }
        lines.sort_by_key(|it| it.0);
        let messages = lines.chunk_by(|a, b| a.0 == b.0);
        let missing = missing.saturating_sub(messages.clone().count() as u64);
        let needed = messages.filter_map(|lines| self.needed(lines)).collect();
        let mut steps = if bare { fetches(needed) } else { vec![Step::Check(needed)] };
        if last.is_some() {
            steps.push(Step::List { sent, after: last, from, bare, missing });
        }
        steps
    }

    /// Takes the sources' `lines` on one message. Returns it with its holders, unless we can do without it.
    fn needed(&self, lines: &[(Entry, usize, Shown)]) -> Option<(Listed, Sources)> {
        let arrivals = lines.iter().map(|it| it.2.arrived);
        let [latest, next] = arrivals
            .clone()
            .fold([Stamp(0); 2], |[latest, next], at| [at.max(latest), at.min(latest).max(next)]);
        let holders: Sources = lines.iter().map(|it| it.1).collect();
        let counted =
            lines.iter().filter(|it| !self.checks_dates || latest - it.2.arrived <= CLOSE);
        let is_needed = self.claims.wants(holders)
            && !self.is_safe(counted.map(|it| it.1).collect())
            && !self.thrift.is_some_and(|thrift| thrift.passes_over(holders));
        let is_settled = lines.iter().any(|it| it.2.is_settled)
            || most_close(arrivals.map(Stretch::at), None) >= COPIES;
        let arrived = if self.is_wary { next } else { latest };
        is_needed.then_some(((lines[0].0, Shown { arrived, is_settled }), holders))
    }
}

/// The width at which to compare a bucket again, or `None` to list it.
fn finer(shift: u32, ours: u64, theirs: u64) -> Option<u32> {
    let [coarse, fine, finest] = SHIFTS;
    if shift == coarse {
        (theirs > SMALL).then_some(fine)
    } else {
        // This summary reads every entry of ours, which a spare's few are not worth.
        (shift == fine && theirs > 4 * PAGE && ours / 2 <= theirs).then_some(finest)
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
