//! The background check of every byte, a bounded step at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::index::Blocks;
use crate::segment::{Fault, Index, Segment};
use crate::{FileName, Store, StoreError, frame};

/// Rounds of upkeep from the start of one pass to the next, so that a small log is mostly left alone.
const PASS_INTERVAL: u32 = 10;

#[derive(Default)]
pub struct Scrub {
    /// The segment and offset that this pass has reached. `None` between passes.
    next: Option<(u64, u32)>,
    /// Rounds until another may start.
    rest: u32,
}

impl Store {
    pub(crate) fn scrub(&self) -> Result<(), StoreError> {
        let mut scrub = self.scrub.lock();
        scrub.rest = scrub.rest.saturating_sub(1);
        if scrub.next.is_none() && scrub.rest > 0 {
            return Ok(());
        }
        self.mending(|segments| {
            self.check_lengths(segments)?;
            if scrub.next.is_none() {
                *scrub = Scrub { next: Some((0, 0)), rest: PASS_INTERVAL };
            }
            self.check_frames(segments, &mut scrub.next)
        })
    }

    /// Finds files that were removed or cut short, which an open descriptor could hide for long.
    fn check_lengths(&self, segments: &[Arc<Segment>]) -> Result<(), Fault> {
        let files: BTreeMap<_, _> = self.disk.list()?.into_iter().collect();
        let short = segments.iter().map(|it| &it.facts).find(|facts| {
            files.get(&FileName::Segment(facts.number)).unwrap_or(&0) < &facts.len.into()
        });
        short.map_or(Ok(()), |facts| Err(Fault::Damaged(facts.number)))
    }

    fn check_frames(
        &self,
        segments: &[Arc<Segment>],
        next: &mut Option<(u64, u32)>,
    ) -> Result<(), Fault> {
        let mut budget = self.config.scrub_bytes.try_into().unwrap_or(u32::MAX);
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
            let scanned = frame::scan(&*self.disk, facts.number, step, facts.len, drop)?;
            let is_known = |hole: &Range<u32>| {
                let at = facts.holes.partition_point(|known| known.end <= hole.start);
                facts.holes.get(at).is_some_and(|it| it.start <= hole.start && hole.end <= it.end)
            };
            if !scanned.holes.iter().all(is_known) {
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
        Ok(())
    }
}
