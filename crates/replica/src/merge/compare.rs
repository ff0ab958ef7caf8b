//! What follows from comparing buckets: a finer comparison, a list, or nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use base::Stamp;
use store::Bucket;

use super::list::Listing;
use super::plan::{Memo, Planner, Sources, Step};
use crate::note::{COARSE, FINE, MAX_BUCKETS, MAX_ENTRIES, MAX_RANGES};

/// So few messages are listed: that costs less than another round trip.
pub(super) const SMALL: u64 = 256;
const PAGE: u64 = MAX_ENTRIES as u64;
/// A bucket is cut into parts of about so many messages: to narrow a small difference down, or to list
/// a large one side by side.
const NARROW: u64 = 16;
const SLICE: u64 = PAGE / 4;
const MAX_PARTS: u64 = 1024;
/// Buckets are nearly alike if their counts differ by less than one part in this many.
const NEAR: u64 = 8;

/// One bucket of each of some sources.
type Buckets = [(usize, Bucket)];

/// A list in the making.
#[derive(Default)]
struct Draft {
    listing: Listing,
    /// The count and the sum of what each source has in it.
    totals: BTreeMap<usize, (u64, u128)>,
    /// The place of its last bucket among all that any source has.
    last: usize,
}

impl Planner<'_> {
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
        let copies_all = self.thrift.is_none() && !self.is_safe((0..self.sources.len()).collect());
        let mut drafts = BTreeMap::<(Sources, Sources), Draft>::new();
        for (place, (index, mut buckets)) in by_index.into_iter().enumerate() {
            let own =
                ours.binary_search_by_key(&index, |bucket| bucket.index).ok().map(|at| ours[at]);
            let range =
                start_of(index).max(sent.start)..start_of(index.saturating_add(1)).min(sent.end);
            if let (Some(own), Some(recount)) = (own, &mut self.recount)
                && (shift, salt) == (COARSE, None)
                && let Some(sent) = recount.take(&range, own.count)
            {
                let (is_whole, salt) = (sent == range, Some(recount.salt));
                steps.push(Step::Compare {
                    sent,
                    shift,
                    salt,
                    from: holders(&buckets),
                    missing: 0,
                });
                if is_whole {
                    continue;
                }
            }
            buckets.retain(|(_, bucket)| Some(*bucket) != own);
            let wanted = self.wanted(shift, &buckets);
            let Some(most) = wanted.iter().map(|(_, bucket)| bucket.count).max() else { continue };
            // What we pass over as three others hold it, we must look at again next time.
            if let (Some(level), None, true) = (Memo::level(shift), salt, copies_all) {
                for (at, bucket) in &wanted {
                    self.learned.insert(level, (index, self.sources[*at].id), bucket.sum as u64);
                }
            }

            // Without the others, these would seem to be the only ones that have what they list.
            let from = holders(&wanted);
            let others = match self.claims.include(from) || !copies_all {
                true => holders(&buckets).but(from),
                false => Sources::default(),
            };
            let held = own.map_or(0, |own| own.count);
            let missing = most.saturating_sub(held);
            if let Some(shift) = finer(shift, held, most, self.is_near(held, most, &buckets)) {
                let from = from.or(others);
                steps.push(Step::Compare { sent: range, shift, salt, from, missing });
                continue;
            }
            if drafts.get(&(from, others)).is_some_and(|draft| !draft.has_room(most)) {
                steps.extend(drafts.remove(&(from, others)).map(Draft::finish));
            }
            let draft = drafts.entry((from, others)).or_insert_with(|| Draft {
                listing: Listing { from, others, bare: true, ..<_>::default() },
                ..<_>::default()
            });
            draft.add(place, range, &buckets, held, missing);
        }
        steps.extend(drafts.into_values().map(Draft::finish));
        steps
    }

    /// Those of the `buckets`, which all differ from ours, that may hold something that we need.
    fn wanted(&self, shift: u32, buckets: &Buckets) -> Vec<(usize, Bucket)> {
        let alike = |bucket| buckets.iter().filter(|it| it.1 == bucket).map(|it| it.0).collect();
        (buckets.iter().copied())
            .filter(|(at, _)| self.claims.wants(Sources::only(*at)))
            .filter(|(_, bucket)| self.checks_dates || !self.is_safe(alike(*bucket)))
            .filter(|(at, bucket)| !self.memo.holds(shift, self.sources[*at].id, bucket))
            .collect()
    }

    /// Whether most parts of a bucket of `count` may turn out to need nothing: we have `held` about as
    /// many, or three vouchers have.
    fn is_near(&self, held: u64, count: u64, buckets: &Buckets) -> bool {
        let is_near = |other: u64| other.abs_diff(count) <= count / NEAR;
        let near = buckets.iter().filter(|it| is_near(it.1.count)).map(|it| it.0);
        is_near(held) || !self.checks_dates && self.is_safe(near.collect())
    }
}

fn holders(buckets: &Buckets) -> Sources {
    buckets.iter().map(|it| it.0).collect()
}

/// The width at which to compare a bucket again, or `None` to list it.
fn finer(shift: u32, ours: u64, theirs: u64, is_near: bool) -> Option<u32> {
    let parts_of = |size: u64| shift.saturating_sub((theirs / size).min(MAX_PARTS).ilog2());
    if theirs <= SMALL || shift == 0 {
        None
    } else if shift == COARSE && (ours > 0 || is_near) {
        // Logs keep these sums, and memos remember them.
        Some(FINE)
    } else if is_near {
        Some(parts_of(NARROW))
    } else {
        // This summary reads every entry of ours, which a spare's few are not worth.
        (theirs > 4 * PAGE && ours / 2 <= theirs).then(|| parts_of(SLICE))
    }
}

impl Draft {
    /// The most that one of these sources has in it.
    fn size(&self, sources: Sources) -> u64 {
        sources.iter().filter_map(|at| Some(self.totals.get(&at)?.0)).max().unwrap_or(0)
    }

    fn has_room(&self, count: u64) -> bool {
        self.listing.sent.len() < MAX_RANGES
            && self.size(self.listing.from).saturating_add(count) <= PAGE
    }

    fn add(
        &mut self,
        place: usize,
        range: Range<Stamp>,
        buckets: &Buckets,
        held: u64,
        missing: u64,
    ) {
        let listing = &mut self.listing;
        match listing.sent.last_mut() {
            Some(last) if self.last + 1 == place => last.end = range.end,
            _ => listing.sent.push(range),
        }
        (self.last, listing.bare) = (place, listing.bare && held == 0);
        listing.missing = listing.missing.saturating_add(missing);
        for (at, bucket) in buckets {
            let (count, sum) = self.totals.entry(*at).or_default();
            (*count, *sum) = (count.saturating_add(bucket.count), sum.wrapping_add(bucket.sum));
        }
    }

    fn finish(mut self) -> Step {
        let Listing { from, others, .. } = self.listing;
        // To ask about a message costs about as much as to list two.
        if self.size(others) <= SMALL.max(self.size(from).saturating_mul(2)) {
            (self.listing.from, self.listing.others) = (from.or(others), Sources::default());
        }
        let from = self.listing.from;
        let alike =
            |at| from.iter().filter(|it| self.totals.get(it) == self.totals.get(&at)).collect();
        let saved = |twins: &Sources| self.size(*twins).saturating_mul((twins.len() - 1).into());
        let twins = from.iter().map(alike).max_by_key(saved).filter(|it| saved(it) > SMALL);
        Step::List(Listing { twins: twins.unwrap_or_default(), ..self.listing })
    }
}
