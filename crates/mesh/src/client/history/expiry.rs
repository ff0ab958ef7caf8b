//! Whether a page says `expired`: its cursor must be old enough, and the keepers' notes must not clear it.

use std::time::Duration;

use base::{NodeId, Stamp};
use store::{Expired, Expiry};

use super::Reader;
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
        let notes = whole().try_fold(Expired::default(), |all, it| Some(all.and(it.note()?)));
        self.signs.expired = notes.filter(|_| are_enough);
        let Some(reach) = self.signs.reach.filter(|it| !self.expired && self.is_beyond(*it)) else {
            return true;
        };
        // A stream has only the home's word on chapters that have come and gone.
        let may_clear = !(self.signs.has_chapters && self.reader.stream().is_some());
        if may_clear && !std::mem::replace(&mut self.wants_notes, true) {
            return false;
        }
        let is_clear =
            findings.iter().all(|(keeper, it)| it.incomplete || self.is_cleared_by(*keeper, it));
        self.expired = !(may_clear && is_clear && (are_enough || self.is_judged_again(reach)));
        let may_wait = !self.is_plain() && !self.topic.id().is_contents();
        self.signs.is_expiry_unsure = self.expired && may_clear && is_clear && may_wait;
        if self.expired && self.is_disputed(findings) && !self.topic.id().is_contents() {
            self.complete &= !matches!(self.reader, Reader::User { partial: true, .. });
            self.expired = !self.is_judged_again(reach);
            self.signs.is_expiry_unsure = self.expired;
            self.signs.is_expiry_disputed = self.expired;
        }
        true
    }

    /// Whether one keeper's word stands against another's, by more than honest ones differ, and no third has seconded it.
    fn is_disputed(&self, findings: &[(NodeId, Finding)]) -> bool {
        let margin = |reach: Reach| (reach.age / Expiry::MARGIN).max(store::REARRIVAL);
        let keeper = self.lone_word(findings, margin);
        keeper.is_some_and(|keeper| self.mourned.is_none_or(|first| first == keeper))
    }

    fn is_cleared_by(&self, keeper: NodeId, finding: &Finding) -> bool {
        let has_passed = |it| self.from.has_passed(self.unread_of(it));
        let is_own = finding.inherited().is_some_and(has_passed);
        finding.note().is_some_and(|it| has_passed(it) || is_own && self.has_read(keeper, it))
    }

    /// Whether `keeper` would have listed none of its own messages, had they not `expired`.
    fn has_read(&self, keeper: NodeId, expired: Expired) -> bool {
        let had = self.from.marks.had(keeper, self.from.through);
        let read = Expired::through(had.backdated_by, had.through);
        self.from.rewind.is_none() && read.covers(self.unread_of(expired))
    }

    /// The cursor's key is that of a message already read. A later arrival may be a retry that it is owed.
    fn unread_of(&self, expired: Expired) -> Expired {
        let is_read = expired.key == self.from.through
            && expired.arrived - self.from.marks.newest() <= store::REARRIVAL;
        if is_read { expired.but_last() } else { expired }
    }

    /// Whether the page says that it is incomplete, and leaves its cursor as old as it is. What the absent
    /// keepers have let go is then told by the next page that has them. A stream's cursor moves on unasked.
    fn is_judged_again(&self, reach: Reach) -> bool {
        !self.complete
            && self.is_plain()
            && (Stamp(2)..reach.arrived).contains(&self.from.marks.covered())
    }

    /// Whether it is a user's page of a topic without chapters.
    fn is_plain(&self) -> bool {
        !self.topic.is_part() && matches!(self.reader, Reader::User { ticket: None, due: None, .. })
    }

    /// Goes by the cursor, and by the key that a complete page is about to take it back to.
    fn is_beyond(&self, reach: Reach) -> bool {
        let back = |through| Cursor { through, at_end: false, ..self.from.clone() };
        let rewind = self.from.rewind.as_ref().filter(|_| self.complete);
        self.from.is_beyond(reach) || rewind.is_some_and(|it| back(it.key).is_beyond(reach))
    }

    /// The one of only two keepers that would have the page say `expired`. The third can settle that.
    pub(super) fn mourner(&mut self, findings: &[(NodeId, Finding)]) -> Option<NodeId> {
        let may_change = self.call().is_some() || self.at.marks.is_empty();
        let is_free = may_change && self.waiting.is_none() && self.spoilers.is_empty();
        let keeper = self.lone_word(findings, |_| Duration::ZERO).filter(|_| is_free)?;
        Some(*self.mourned.insert(keeper))
    }

    /// Such a keeper, if the other would not say it even a `margin` later.
    fn lone_word(
        &self,
        findings: &[(NodeId, Finding)],
        margin: impl Fn(Reach) -> Duration,
    ) -> Option<NodeId> {
        let [(a, first), (b, second)] = findings else { return None };
        let mut words = [(*a, first.reach?), (*b, second.reach?)];
        words.sort_by_key(|it| (it.1.arrived, it.1.sent));
        let [(_, least), (keeper, most)] = words;
        let both = Reach { sent: most.sent.max(least.sent), ..most };
        let later = |time: Stamp| if time > Stamp(0) { time + margin(least) } else { time };
        let least = Reach { sent: later(least.sent), arrived: later(least.arrived), ..least };
        (self.from.is_beyond(both) && !self.from.is_beyond(least)).then_some(keeper)
    }
}
