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
        let read = self.mending(|segments| {
            self.check_lengths(segments)?;
            scrub.next.get_or_insert((0, 0));
            self.check_frames(segments, &mut scrub.next)
        })?;
        scrub.settled |= scrub.next.is_none();
        if scrub.settled {
            scrub.rest = LEAST_REST.max(2 * LEAST_REST * read / self.config.scrub_bytes.max(1));
        }
        Ok(())
    }

    /// Finds files that were removed or cut short, which an open descriptor could hide for long.
    fn check_lengths(&self, segments: &[Arc<Segment>]) -> Result<(), Fault> {
        let files: BTreeMap<_, _> = self.disk.list()?.into_iter().collect();
        let short = segments.iter().map(|it| &it.facts).find(|facts| {
            files.get(&FileName::Segment(facts.number)).unwrap_or(&0) < &facts.len.into()
        });
        short.map_or(Ok(()), |facts| Err(Fault::Damaged(facts.number)))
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
            let step = start..start.saturating_add(budget);
            let scanned = frame::scan_readable(&*self.disk, facts.number, step, facts.len, drop);
            let (scanned, _) = scanned.map_err(|error| Fault::reading(facts.number, error))?;
            if !scanned.holes.iter().all(|hole| facts.has_counted(hole)) {
                return Err(Fault::Damaged(facts.number));
            }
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
