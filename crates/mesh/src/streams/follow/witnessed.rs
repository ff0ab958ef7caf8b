//! Showing by the keepers' reports, and with no read, that a follower has all that was acknowledged by some time.
//!
//! The reports come down the feed once for a whole crowd. See `journal/the-root-keeps-time.md`.

use std::time::Duration;

use base::{COPIES, Instant, Refusal, Stamp};

use super::Queue;
use super::follower::Follower;
use crate::api::{DEADLINE, Reply};
use crate::streams::host::Cx;
use crate::streams::sighting::Sighting;

/// One keeper's clock may be so far ahead of what the reports have shown.
const SKEW: Duration = Duration::from_millis(500);
/// A keeper's report reaches so near to the present, with some to spare.
const SETTLING: Duration = Duration::from_millis(300);
/// Between inquiries.
const PAUSE: Duration = Duration::from_secs(1);
/// After so many inquiries in vain it reads: if the budget allows, and then unless the node is strained.
/// At its deadline it reads whatever holds, since marks that have lost their keepers mend only so.
const INQUIRIES: (u8, u8) = (2, 3);
/// Between reads, while too few keepers answer for their reports to show anything.
const REST: Duration = Duration::from_secs(2);
/// A report that is so far ahead of the clock shows that this has stepped.
const STEP: Duration = Duration::from_secs(1);

/// The arrival clock, by which a follower dates its marks.
#[derive(Default)]
pub struct Clock {
    sighting: Sighting,
    /// It is by a read, and so is not slow. Reports alone are as slow as their way, which does only for
    /// messages that come that same way.
    is_timed: bool,
}

impl Clock {
    pub fn on_mark(&mut self, now: Instant, mark: Stamp) {
        self.is_timed &= mark - self.sighting.reading(now) < STEP;
        self.sighting.note(now, mark);
    }

    /// Keepers have shown `stamp` to a read that was `asked` for then.
    pub fn on_read(&mut self, asked: Instant, stamp: Stamp, is_part: bool) {
        if stamp < self.sighting.reading(asked) || is_part && !self.is_timed {
            *self = Self { sighting: Sighting { stamp, at: asked }, is_timed: true };
        }
    }
}

/// A [`Command::Confirm`](crate::Command::Confirm) that has yet to be answered.
pub struct Confirmation {
    through: Instant,
    /// When it next inquires, and how often it has.
    pub due: Instant,
    inquiries: u8,
    pub deadline: Instant,
    /// For a [`Command::CatchUp`](crate::Command::CatchUp) instead: how far the feed must come.
    mark: Option<Stamp>,
}

impl Follower {
    pub fn confirm(&mut self, cx: &mut Cx, queue: &mut Queue, through: Instant) {
        if self.is_awaited() || self.confirmation.as_ref().is_some_and(|it| it.mark.is_some()) {
            return self.catch_up(cx, queue);
        }
        let (due, deadline) = (cx.now.max(through + SKEW + SETTLING), cx.now + DEADLINE);
        self.confirmation =
            Some(Confirmation { through, due, inquiries: 0, deadline, mark: None }.into());
    }

    pub fn await_feed(&mut self, now: Instant, mark: Stamp, deadline: Instant) {
        let mark = Some(mark);
        self.confirmation =
            Some(Confirmation { through: now, due: now, inquiries: 0, deadline, mark }.into());
    }

    /// It has given up the read for a newcomer, which would fetch again what the feed brings, and hold that up.
    pub fn await_feed_again(&mut self, now: Instant) {
        let deadline = std::mem::replace(&mut self.awaited, Instant::MAX);
        if deadline < Instant::MAX {
            self.await_feed(now, self.keepers_clock.reading(deadline - DEADLINE), deadline);
        }
    }

    /// Keepers have shown `stamp` to a read that was `asked` for then. Our own clock may have gained on theirs,
    /// and would then have a feed that is current seem behind for good.
    pub fn on_timed(&mut self, now: Instant, asked: Instant, stamp: Stamp) {
        if stamp < self.keepers_clock.reading(asked) {
            self.keepers_clock = Sighting { stamp, at: asked };
        }
        let joining = self.mark_for_joining(now).unwrap_or(Stamp::MAX);
        let marks = self.confirmation.iter_mut().flat_map(|it| &mut it.mark);
        marks.for_each(|mark| *mark = joining.min(*mark));
    }

    /// It waits for a feed that is behind for as long as that flows, and reads only once it has stopped.
    fn pursue_mark(
        &mut self,
        cx: &mut Cx,
        queue: &mut Queue,
        mut it: Box<Confirmation>,
        mark: Stamp,
    ) {
        if self.is_live() && self.fed_through >= mark {
            cx.out.reply(self.call, Reply::CaughtUp(Ok(())));
        } else if it.deadline <= cx.now {
            cx.out.reply(self.call, Reply::CaughtUp(Err(Refusal::Overloaded)));
        } else if self.mark_for_joining(cx.now).is_some() {
            it.due = self.silent_at();
            self.confirmation = Some(it);
        } else {
            self.catch_up_in_silence(cx, queue);
            self.awaited = it.deadline;
        }
    }

    /// Answers its confirmation if it can. Returns whether its channel is to inquire.
    pub fn pursue(&mut self, cx: &mut Cx, queue: &mut Queue) -> bool {
        let Some(mut it) = self.confirmation.take() else { return false };
        if let Some(mark) = it.mark {
            self.pursue_mark(cx, queue, it, mark);
            return false;
        }
        let (is_live, is_due) = (self.is_live(), it.due <= cx.now);
        let lacks_reports = self.is_quiet || self.topic.is_part() && !self.clock.is_timed;
        let (is_unsure, is_rested) = (self.watch.is_unsure, cx.now - self.checked >= REST);
        if is_live && !lacks_reports && !is_unsure && self.has_all_through(cx.now, it.through) {
            cx.out.reply(self.call, Reply::CaughtUp(Ok(())));
        } else if it.deadline <= cx.now
            || is_live && (lacks_reports || is_unsure && is_rested)
            || is_due && it.inquiries >= INQUIRIES.1 && !cx.is_strained()
            || is_due && it.inquiries >= INQUIRIES.0 && cx.may_check(self.source)
        {
            self.checked = cx.now;
            self.catch_up(cx, queue);
        } else {
            if is_due {
                (it.due, it.inquiries) = (cx.now + PAUSE, it.inquiries + u8::from(is_live));
            }
            self.confirmation = Some(it);
            return is_due && is_live;
        }
        false
    }

    fn has_all_through(&self, now: Instant, time: Instant) -> bool {
        let clock = self.clock.sighting;
        self.cursor().is_some_and(|it| {
            (it.lap.is_none() && it.rewind.is_none() && it.marks.len() >= COPIES)
                && (clock.reading(time) + SKEW..=clock.reading(now)).contains(&it.marks.covered())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The follower cannot tell it from a step of the clock, so its marks look too old until it reads.
    #[test]
    #[should_panic(expected = "the clock is ahead")]
    fn one_report_dated_ahead_makes_no_follower_read() {
        let (mut clock, now, honest) = (Clock::default(), Instant(0), Stamp(1));
        clock.on_read(now, honest, true);
        clock.on_mark(now, honest + Duration::from_secs(60));
        (0..COPIES).for_each(|_| clock.on_mark(now, honest));
        assert!(clock.sighting.reading(now) - honest < SKEW, "the clock is ahead");
    }
}
