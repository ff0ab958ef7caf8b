//! The messages of a topic that went by lately, which reports to come may list.

use std::time::Duration;

use base::{Map, Stamp};
use store::{Came, REARRIVAL, is_echo, is_new_try};

use crate::wire::arrival::came_by;
use crate::wire::cursor::{Marks, Name};
use crate::wire::digest::Digest;
use crate::wire::frame::{MAX_HAD, Position, Print, Start};

const MAX_KEPT: usize = 1 << 18;
/// The arrivals of one message at its keepers are seldom further apart.
pub const USUAL_SPREAD: Duration = Duration::from_secs(3);
/// A message reaches a further keeper within this time, unless it is published again.
const SPREAD: Duration = Duration::from_secs(20);

#[derive(Clone, Default)]
pub struct Recent {
    arrivals: Map<Print, Entry>,
    /// Those that only one keeper has listed.
    pub lone: Digest,
    /// How many were left when it last forgot.
    kept: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The last of its arrivals that was news.
    arrived: Stamp,
    /// The one with which it was last passed on. Zero if it has only been listed.
    passed: Stamp,
    /// The first keeper that has listed it, until a second does.
    keeper: Option<Name>,
}

impl Recent {
    pub fn salted(salt: u32) -> Self {
        Self { lone: Digest::empty(salt), ..Self::default() }
    }

    pub fn has(&self, print: Print) -> bool {
        self.arrivals.contains_key(&print)
    }

    /// Whether this arrival is of a message that has not gone by, or may be a later try of one. That may have
    /// failed before a subscriber came.
    pub fn is_news(&self, (arrived, print): (Stamp, Print)) -> bool {
        match self.arrivals.get(&print) {
            Some(entry) if is_echo(arrived) => arrived - entry.arrived > REARRIVAL,
            _ => self.lacks((arrived, print)),
        }
    }

    /// The same, but for an echo, which may stand for no try.
    pub fn lacks(&self, (arrived, print): (Stamp, Print)) -> bool {
        let is_try = Came::of(arrived) == Came::Published && !is_echo(arrived);
        self.arrivals.get(&print).is_none_or(|it| is_try && is_new_try(it.passed, arrived))
    }

    /// The arrival with which it was last passed on.
    pub fn passed(&self, print: Print) -> Option<Stamp> {
        Some(self.arrivals.get(&print)?.passed).filter(|it| *it > Stamp(0))
    }

    /// Notes an arrival, with the keeper that lists it. A try stays news until it has been [passed on](Self::pass).
    pub fn list(&mut self, print: Print, arrived: Stamp, keeper: Option<Name>) {
        let is_news = self.is_news((arrived, print));
        if let Some(entry) = self.arrivals.get_mut(&print) {
            entry.arrived = if is_news { entry.arrived.max(arrived) } else { entry.arrived };
            return keeper.into_iter().for_each(|keeper| self.confirm(print, keeper));
        }
        if self.arrivals.len() == MAX_KEPT {
            let lone = self.arrivals.drain(..MAX_KEPT / 4).filter(|it| it.1.keeper.is_some());
            self.lone = self.lone.without(lone.map(|it| it.0));
        }
        self.arrivals.insert(print, Entry { arrived, passed: Stamp(0), keeper });
        keeper.into_iter().for_each(|_| self.lone.add(print));
    }

    /// The same for one that goes by now. Unless a keeper has given that time, it must be from [`came_by`].
    pub fn pass(&mut self, print: Print, arrived: Stamp, keeper: Option<Name>) {
        self.list(print, arrived, keeper);
        let entry = &mut self.arrivals[&print];
        entry.passed = entry.passed.max(arrived);
    }

    /// Notes what went by before `start`.
    pub fn add_passed(&mut self, start: &Start) {
        let newest = start.reports.iter().map(|report| report.to).max().unwrap_or_default();
        // A false mark, or a false clock, would have every retry pass for the try that has gone by.
        let began = came_by(start.clock.min(newest + USUAL_SPREAD));
        start.passed.iter().rev().for_each(|&(print, by)| self.pass(print, began, by));
        for &(arrived, print) in start.earlier.iter().rev() {
            if !self.has(print) {
                self.pass(print, came_by(arrived).min(began), None);
            }
        }
    }

    /// `keeper` lists it too.
    pub fn confirm(&mut self, print: Print, keeper: Name) {
        let first =
            self.arrivals.get_mut(&print).and_then(|it| it.keeper.take_if(|it| *it != keeper));
        first.into_iter().for_each(|_| self.lone.remove(print));
    }

    /// A quorum has been read since they came.
    pub fn confirm_all(&mut self) {
        if !self.lone.is_empty() {
            self.arrivals.values_mut().for_each(|it| it.keeper = None);
            self.lone = self.lone.emptied();
        }
    }

    pub fn clear(&mut self) {
        *self = Self { lone: self.lone.emptied(), ..Self::default() };
    }

    /// Those that first arrived after `mark`, or after `lone_mark` at one keeper alone. Newest first.
    pub fn after(
        &self,
        mark: Stamp,
        lone_mark: Stamp,
    ) -> impl Iterator<Item = (Print, Option<Name>)> {
        let all = self.arrivals.iter().rev().map(|(&print, it)| (print, it.arrived, it.keeper));
        let is_late = move |at, is_lone| at > if is_lone { lone_mark } else { mark };
        all.filter(move |it| is_late(it.1, it.2.is_some())).map(|it| (it.0, it.2))
    }

    /// Those from before [`Self::after`] that a keeper may yet list or copy, newest first. One that a
    /// single keeper has listed counts only `with_lone`.
    pub fn before(&self, mark: Stamp, with_lone: bool) -> impl Iterator<Item = (Stamp, Print)> {
        let all = self.arrivals.iter().rev().filter(move |it| with_lone || it.1.keeper.is_none());
        all.map(|(&print, it)| (it.arrived, print))
            .filter(move |it| (mark - SPREAD..=mark).contains(&it.0))
    }

    /// Of one that has had these and reports up to `marks`. Another keeper's times differ, so half of
    /// what it names is from before the time that it gives.
    pub fn position(&self, marks: Marks) -> Box<Position> {
        let since = marks.newest() - USUAL_SPREAD;
        let late = self.arrivals.iter().filter(|it| it.1.arrived > since - USUAL_SPREAD);
        let mut late: Vec<_> = late.map(|(&print, it)| (it.arrived, print)).collect();
        late.sort_by_key(|it| it.0);
        let since = late.iter().nth_back(MAX_HAD / 2).map_or(since, |it| it.0.max(since));
        let had = late.iter().rev().take(MAX_HAD).map(|it| it.1).collect();
        Box::new(Position { marks, since, had })
    }

    /// May forget what no keeper can list again, now that a quorum has reported up to `covered`.
    pub fn forget(&mut self, covered: Stamp) {
        if self.arrivals.len() > self.kept + self.kept / 2 + 2 {
            self.arrivals.retain(|&print, &mut Entry { arrived, keeper, .. }| {
                let stays = covered - arrived <= SPREAD;
                if !stays && keeper.is_some() {
                    self.lone.remove(print);
                    self.lone.has_lapsed = true;
                }
                stays
            });
            self.kept = self.arrivals.len();
            self.arrivals.shrink_to(2 * self.kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, MessageId, NodeId};

    use super::*;

    #[test]
    fn a_message_is_kept_until_a_quorum_has_left_it_behind() {
        let second = |n: u8| Stamp(u64::from(n) * 1_000_000);
        let print = |n| Print::of(Key { sent_at: Stamp(0), id: MessageId([n; 16]) });
        let (mut recent, [a, b]) = (Recent::salted(7), [1, 2].map(|it| NodeId([it; 32]).into()));
        for n in 0..200 {
            assert_eq!(recent.passed(print(n)), None);
            recent.pass(print(n), second(n), Some(a));
            recent.forget(second(n));
            assert!((n.saturating_sub(20)..=n).all(|it| recent.has(print(it))));
            assert!(recent.arrivals.len() < 40);
        }
        recent.list(print(190), second(199), Some(a));
        assert_eq!(recent.passed(print(190)), Some(second(190)));
        (0..199).for_each(|n| recent.confirm(print(n), b));
        assert!(!recent.lone.is_empty() && recent.lone.without([print(199)]).is_empty());
    }
}
