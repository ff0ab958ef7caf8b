//! Summaries. Keepers ask for the same few again and again, so each sealed segment's is kept.

use std::sync::Arc;

use base::Span;
use hashlink::LruCache;
use parking_lot::Mutex;

use crate::Bucket;
use crate::index::{FileIndex, TALLY_SHIFT};
use crate::reader::Reader;
use crate::row::{Period, Selection};
use crate::segment::{Fault, Segment};
use crate::tally::{Tallies, Tally};

/// About 4 MiB.
const MAX_CACHED_TALLIES: usize = 1 << 16;
/// What a cache entry costs beside its tallies, in tallies.
const ENTRY_COST: usize = 2;
/// Buckets of 4 s. They and the saved ones are asked for again and again, and no others.
const FINE_SHIFT: u32 = 22;

#[derive(Default)]
pub struct Summaries(Mutex<Cache>);

struct Cache {
    entries: LruCache<Question, Arc<[Tally]>>,
    cost: usize,
}

impl Default for Cache {
    fn default() -> Self {
        Self { entries: LruCache::new_unbounded(), cost: 0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Question {
    segment: u64,
    edition: u32,
    span: Span,
    shift: u32,
}

impl Summaries {
    pub fn buckets(
        &self,
        reader: &mut Reader<'_>,
        span: Span,
        sent: Period,
        shift: u32,
        salt: Option<u64>,
    ) -> Result<Vec<Bucket>, Fault> {
        let live = reader.live;
        let mut total = Tallies::new(shift).salted(salt);
        for segment in reader.segments {
            if !Selection::span(span, sent, live).any(|part| segment.may_hold(&part)) {
                continue;
            }
            if let (Some(index), None, FINE_SHIFT | TALLY_SHIFT) = (segment.file(), salt, shift) {
                let all = self.of_sealed(reader, segment, index, span, shift)?;
                let met =
                    all.iter().filter(|it| sent.overlaps(it.sent) && live.overlaps(it.stored));
                // A tally that the question or expiry cuts through has to be counted again.
                if met.clone().all(|it| sent.covers(it.sent) && live.covers(it.stored)) {
                    met.for_each(|tally| total.add(tally));
                    continue;
                }
            }
            for part in Selection::span(span, sent, live) {
                segment.sweep(&mut reader.blocks, &part, |row| total.count(row))?;
            }
        }
        Ok(total.finish().iter().map(|tally| tally.bucket).collect())
    }

    /// When the messages were sent that lie at or past this offset of this segment.
    pub fn sent_since(
        &self,
        reader: &mut Reader<'_>,
        span: Span,
        since: (u64, u32),
    ) -> Result<Vec<Period>, Fault> {
        let (mut sent, mut rows) = (Vec::new(), Tallies::new(FINE_SHIFT));
        for segment in reader.segments.iter().filter(|it| (it.facts.number, it.facts.len) > since) {
            let is_new = |offset| (segment.facts.number, offset) >= since;
            if let (Some(index), true) = (segment.file(), is_new(0)) {
                let all = self.of_sealed(reader, segment, index, span, TALLY_SHIFT)?;
                sent.extend(all.iter().map(|it| it.sent));
                continue;
            }
            for part in Selection::span(span, Period::ALL, Period::ALL) {
                segment.sweep(&mut reader.blocks, &part, |row| {
                    if is_new(row.offset()) {
                        rows.count(row);
                    }
                })?;
            }
        }
        sent.extend(rows.finish().iter().map(|it| it.sent));
        Ok(sent)
    }

    /// The tallies of all that `segment` holds of `span`, expired or not.
    fn of_sealed(
        &self,
        reader: &mut Reader<'_>,
        segment: &Segment,
        index: &FileIndex,
        span: Span,
        shift: u32,
    ) -> Result<Arc<[Tally]>, Fault> {
        let question =
            Question { segment: segment.facts.number, edition: segment.edition, span, shift };
        if let Some(cached) = self.0.lock().entries.get(&question) {
            return Ok(cached.clone());
        }
        let mut tallies = Tallies::new(shift);
        for part in Selection::span(span, Period::ALL, Period::ALL) {
            index.tally(&mut reader.blocks, &part, &mut tallies)?;
        }
        let tallies: Arc<[Tally]> = tallies.finish().into();
        self.0.lock().insert(question, tallies.clone());
        Ok(tallies)
    }
}

impl Cache {
    fn insert(&mut self, question: Question, tallies: Arc<[Tally]>) {
        let cost = |tallies: &Arc<[Tally]>| tallies.len() + ENTRY_COST;
        self.cost += cost(&tallies);
        self.cost -= self.entries.insert(question, tallies).as_ref().map_or(0, cost);
        while self.cost > MAX_CACHED_TALLIES
            && let Some((_, oldest)) = self.entries.remove_lru()
        {
            self.cost -= cost(&oldest);
        }
    }
}
