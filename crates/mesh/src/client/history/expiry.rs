//! Whether a page says `expired`: its cursor must be old enough, and the keepers' notes must not clear it.

use base::NodeId;
use store::Expired;

use super::paging::Paging;
use crate::wire::cursor::{Cursor, Reach};
use crate::wire::frame::Finding;

impl Paging {
    /// Judges a round from a group of so many `keepers`. Returns false if it must be read again with their
    /// notes. Those of another round would not do, since keepers let a message go at different moments.
    pub(super) fn judge_expiry(&mut self, keepers: usize, findings: &[(NodeId, Finding)]) -> bool {
        self.signs.note(findings);
        let whole = || findings.iter().map(|it| &it.1).filter(|it| !it.incomplete);
        let are_enough = whole().count() + 1 >= keepers;
        let notes = whole().try_fold(Expired::default(), |all, it| Some(all.and(it.expired?)));
        self.signs.expired = notes.filter(|_| are_enough);
        if self.expired || !self.signs.reach.is_some_and(|reach| self.is_beyond(reach)) {
            return true;
        }
        // A stream has only the home's word on chapters that have come and gone.
        let may_clear = are_enough && !(self.signs.has_chapters && self.reader.stream().is_some());
        if may_clear && !std::mem::replace(&mut self.wants_notes, true) {
            return false;
        }
        self.expired = !(may_clear && notes.is_some_and(|it| self.from.has_passed(it)));
        true
    }

    /// Goes by the cursor, and by the key that a complete page is about to take it back to.
    fn is_beyond(&self, reach: Reach) -> bool {
        let back = |through| Cursor { through, at_end: false, ..self.from.clone() };
        let rewind = self.from.rewind.as_ref().filter(|_| self.complete);
        self.from.is_beyond(reach) || rewind.is_some_and(|it| back(it.key).is_beyond(reach))
    }

    /// The one of only two keepers that would have the page say `expired`. The third can settle that.
    pub(super) fn mourner(&self, findings: &[(NodeId, Finding)]) -> Option<NodeId> {
        let [(a, first), (b, second)] = findings else { return None };
        let mut words = [(*a, first.reach?), (*b, second.reach?)];
        words.sort_by_key(|it| (it.1.arrived, it.1.sent));
        let [(_, least), (keeper, most)] = words;
        let both = Reach { sent: most.sent.max(least.sent), ..most };
        let may_change = self.call().is_some() || self.at.marks.is_empty();
        let is_free = may_change && self.waiting.is_none() && self.spoilers.is_empty();
        (is_free && self.from.is_beyond(both) && !self.from.is_beyond(least)).then_some(keeper)
    }
}
