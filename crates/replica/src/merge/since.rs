//! Comparing only where something has changed since the last merge.
//!
//! A merge leaves us with all that its sources held when it began, but for what three of them vouched
//! for. So the next need only compare the times of sending that any has appended to since. It goes by
//! positions in their logs, since repair and imports append messages with old dates.

use std::ops::Range;

use base::{COPIES, Map, NodeId, Stamp};
use store::{Position, cover};

use super::Merge;
use super::plan::{Memo, Sources, Step};
use crate::memory::Epoch;
use crate::note::{COARSE, FINE, LogEnd, MAX_BUCKETS, MAX_RANGES};
use crate::port::Need;

/// Where the logs ended before a merge compared them.
#[derive(Clone, Debug)]
pub(super) struct Positions {
    epoch: Epoch,
    own: Position,
    /// Of the sources that were merged in full.
    ends: Map<NodeId, LogEnd>,
    /// Those on whose word it may have passed something over.
    vouchers: Vec<NodeId>,
    checked_dates: bool,
    /// When the messages were sent that it [left](Merge::only_settled) for the next.
    left: Vec<Range<Stamp>>,
}

impl Memo {
    /// Where the log of `source` ended before our last merge from it.
    pub(super) fn end_of(&self, source: &NodeId) -> Option<LogEnd> {
        self.positions.as_ref()?.ends.get(source).copied()
    }
}

impl Merge {
    /// Compares only what has changed since the last such merge that was finished with the same
    /// [`Memo`], unless something has happened that could hide a difference. It costs a round trip.
    pub fn incremental(mut self) -> Self {
        self.queue.clear();
        self.push(Step::Appended);
        self
    }

    /// Copies only what can be new to no reader: three sources list it, it is settled, and it arrived no
    /// earlier than `whole_until`. The next merge looks at the rest again.
    pub fn only_settled(self, whole_until: Stamp) -> Self {
        Self { settled_since: Some(whole_until), ..self }
    }

    /// Takes out of a fetch what [`Merge::only_settled`] leaves. Returns whether it has any more.
    pub(super) fn keep_settled(&mut self, step: &mut Step) -> bool {
        let (Some(since), Step::Fetch { entries, from }) = (self.settled_since, step) else {
            return true;
        };
        let is_shared = from.len() as usize >= COPIES;
        let left =
            entries.extract_if(.., |(_, it)| !(is_shared && it.is_settled && it.arrived >= since));
        let left = left.map(|(entry, _)| entry.key.sent_at);
        self.left.extend(left.map(|at| at..Stamp(at.0.saturating_add(1))));
        if self.left.len() > 16 * MAX_RANGES {
            self.left = cover(self.left.drain(..), MAX_RANGES);
        }
        !entries.is_empty()
    }

    /// Takes where our own log ends, and each source's answer.
    pub(super) fn after_appended(
        &mut self,
        memo: &Memo,
        own: Position,
        theirs: Vec<(usize, Vec<Range<Stamp>>, LogEnd)>,
    ) -> Vec<Step> {
        let from: Sources = theirs.iter().map(|it| it.0).collect();
        let vouchers = from.iter().map(|at| &self.sources[at]).filter(|it| it.vouches);
        let mut now = Positions {
            epoch: self.epoch,
            own,
            ends: theirs.iter().map(|(at, _, end)| (self.sources[*at].id, *end)).collect(),
            vouchers: vouchers.map(|it| it.id).collect(),
            checked_dates: self.checks_dates,
            left: Vec::new(),
        };
        let absent = memo.positions.as_ref().and_then(|last| now.absent_voucher(last));
        let absent = absent.filter(|id| self.need == Need::CatchUp && memo.steady.contains_key(id));
        let last = memo.positions.as_ref().filter(|last| now.follows(last, absent));
        now.vouchers.extend(last.and(absent));
        self.positions = Some(Box::new(now));
        let Some(last) = last else { return vec![Step::compare_all(from)] };
        let changed = theirs.into_iter().flat_map(|it| it.1).chain(last.left.iter().cloned());
        let compare = |sent: Range<Stamp>| {
            let is_wide = (sent.end.0 - sent.start.0) >> FINE >= MAX_BUCKETS as u64;
            let shift = if is_wide { COARSE } else { FINE };
            Step::Compare { sent: aligned(sent, shift), shift, salt: None, from, missing: 0 }
        };
        cover(changed.map(|it| aligned(it, FINE)), MAX_RANGES).into_iter().map(compare).collect()
    }

    /// What the next merge may go on from, if these sources have been `merged` in full.
    pub(super) fn take_positions(&mut self, merged: &[NodeId]) -> Option<Box<Positions>> {
        let is_after_all = self.thrift.is_none() && self.claims.wants(Sources::default());
        let mut positions = self.positions.take().filter(|_| is_after_all)?;
        positions.ends.retain(|id, _| merged.contains(id));
        positions.left = cover(self.left.drain(..), MAX_RANGES);
        Some(positions)
    }
}

impl Positions {
    /// Whether all still holds that the merge after `last` relied on. A source whose log has not merely
    /// grown names all its times by itself. The word of one that is `absent` stands.
    fn follows(&self, last: &Self, absent: Option<NodeId>) -> bool {
        let still_vouches = |id: &NodeId| {
            let ends = self.ends.get(id).zip(last.ends.get(id));
            self.vouchers.contains(id) && ends.is_some_and(|(now, then)| now.follows(then))
                || absent == Some(*id)
        };
        let (inner, outer) = (self.epoch.span, last.epoch.span);
        let offset = |position: u64| position.wrapping_sub(outer.first);
        let is_inside =
            offset(inner.first) <= offset(inner.last) && offset(inner.last) <= offset(outer.last);
        is_inside
            && self.own.follows(&last.own)
            && (last.checked_dates || !self.checked_dates)
            && (last.vouchers.len() < COPIES || last.vouchers.iter().all(still_vouches))
    }

    /// One that vouched for this very group, and has not answered again.
    fn absent_voucher(&self, last: &Self) -> Option<NodeId> {
        let absent = last.vouchers.iter().find(|id| !self.ends.contains_key(*id));
        absent.copied().filter(|_| self.epoch == last.epoch)
    }
}

/// Widened to whole buckets, whose sums logs keep.
fn aligned(sent: Range<Stamp>, shift: u32) -> Range<Stamp> {
    let end = sent.end.0.checked_next_multiple_of(1 << shift).unwrap_or(u64::MAX);
    Stamp(sent.start.0 >> shift << shift)..Stamp(end)
}
