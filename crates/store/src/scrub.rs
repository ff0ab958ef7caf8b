//! The background check of every byte, a bounded step at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::index::Blocks;
use crate::segment::{Fault, Index, Segment};
use crate::{Disk, FileName, Store, StoreError, frame};

/// After the first pass, steps are at least this many rounds of upkeep apart, and a whole one twice
/// as many. At the usual settings that reads 18 GB a day.
const LEAST_REST: u64 = 10;

#[derive(Default)]
pub struct Scrub {
    /// The segment and offset that this pass has reached. `None` between passes.
    next: Option<(u64, u32)>,
    /// The first pass is over. It takes a step in every round, since the log was not watched before.
    settled: bool,
    /// Rounds until the next step.
    rest: u64,
}

impl Store {
    pub(crate) fn scrub(&self) -> Result<(), StoreError> {
        let mut scrub = self.scrub.lock();
        scrub.rest = scrub.rest.saturating_sub(1);
        if scrub.rest > 0 {
            return Ok(());
        }
        self.mending(|segments| self.check_lengths(segments))?;
        scrub.next.get_or_insert((0, 0));
        let read = self.mending(|segments| self.check_frames(segments, &mut scrub.next));
        // A segment that cannot be checked or mended now must not keep the others from it.
        let read = read.inspect_err(|_| scrub.next = scrub.next.map(|it| (it.0 + 1, 0)))?;
        scrub.settled |= scrub.next.is_none();
        if scrub.settled {
            scrub.rest = LEAST_REST.max(2 * LEAST_REST * read / self.config.scrub_bytes.max(1));
        }
        Ok(())
    }

    /// Finds files that were removed or cut short, which an open descriptor could hide for long,
    /// and those that have come back.
    fn check_lengths(&self, segments: &[Arc<Segment>]) -> Result<(), Fault> {
        let files: BTreeMap<_, _> = self.disk.list()?.into_iter().collect();
        let changed = segments.iter().map(|it| &it.facts).find(|facts| {
            let len = files.get(&FileName::Segment(facts.number)).copied().unwrap_or(0);
            len.min(facts.full_len().into()) != u64::from(facts.len)
        });
        changed.map_or(Ok(()), |facts| Err(Fault::Damaged(facts.number)))
    }

    /// Returns the bytes that it read.
    fn check_frames(
        &self,
        segments: &[Arc<Segment>],
        next: &mut Option<(u64, u32)>,
    ) -> Result<u64, Fault> {
        let whole = self.config.scrub_bytes.try_into().unwrap_or(u32::MAX);
        let mut budget = whole;
        let mut blocks = Blocks::new(&*self.disk);
        while let Some((number, offset)) = *next
            && budget > 0
        {
            let Some(segment) = segments.iter().find(|it| it.facts.number >= number) else {
                *next = None;
                break;
            };
            let facts = &segment.facts;
            let start = if facts.number == number { offset.min(facts.len) } else { 0 };
            *next = Some((facts.number, start));
            let step = start..start.saturating_add(budget);
            let mut is_back = false;
            let scanned = frame::scan_readable(&*self.disk, facts.number, step, facts.len, |it| {
                is_back |= facts.has_counted(&it.row.place());
            });
            let (scanned, unread) = scanned.map_err(|error| Fault::reading(facts.number, error))?;
            if is_back && unread.is_empty()
                || !scanned.holes.iter().all(|hole| facts.has_counted(hole))
            {
                return Err(Fault::Damaged(facts.number));
            }
            self.note_unreadable_parts(segment, &unread)?;
            if let Index::File(index) = &segment.index {
                index.verify(&mut blocks, start..scanned.end, facts.len)?;
            }
            budget = budget.saturating_sub(scanned.end - start);
            *next = match scanned.end < facts.len {
                true => Some((facts.number, scanned.end)),
                false => facts.number.checked_add(1).map(|number| (number, 0)),
            };
        }
        Ok((whole - budget).into())
    }
}
