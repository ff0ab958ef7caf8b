//! A *sweep*: reading a follower's gap from history, while its live messages wait.

use std::time::Duration;

use base::{Backoff, Instant, Key, Message, Now, Refusal};

use super::rung::Owed;
use super::suspicion::Lack;
use super::tally::{Opened, Tally};
use crate::api::{MAX_PAGE, MAX_WIDE_PAGE};
use crate::client::Cut;
use crate::streams::{HELD_UP, Headway};
use crate::wire::cursor::{Cursor, Marks};
use crate::wire::frame::{Print, Report};

/// The weight of the live messages that one sweep holds back. Beyond it, it starts again.
const MAX_HELD: usize = 16 << 20;
const THROTTLED_PAGE: usize = 50;
/// A quiet topic has little to read, and a node may read a thousand at once, on its credit.
const QUIET_PAGE: usize = 16;
/// The pause after a read in vain doubles within these bounds.
const PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cause {
    /// The user has come back, or has been cut off for long. Messages may have expired meanwhile.
    Absence,
    /// A new source starts after our marks.
    Move,
    /// A source has skipped something.
    Skip,
    /// A keeper has rung.
    Bell,
    /// Nothing is known to be missing, so it may fail.
    #[default]
    Check,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Turn {
    Queued {
        urgent: bool,
    },
    Reading(u64),
    /// Until a channel that has failed is live.
    #[default]
    Parked,
    /// Until then.
    Failed(Instant),
}

/// How to read the page that follows a cursor.
pub enum Way {
    /// From any read quorum.
    Any { limit: usize, max_bytes: usize },
    /// The latest, for one without a cursor.
    Latest,
    /// From the keepers that have these marks. Most gaps are small, so only a `large` one reads much.
    From { keepers: Marks, large: bool },
    /// On along the cursor's lap, in many stretches at once.
    Wide(Cut),
}

#[derive(Default)]
pub struct Sweep {
    pub cause: Cause,
    pub turn: Turn,
    /// When it last asked for a page.
    pub asked: Instant,
    pub failures: u8,
    pause: Backoff,
    pub headway: Headway,
    /// When it is held up, unless it has had a page by then.
    pub overdue: Instant,
    /// What a new source started with. The keepers that were read may lack some of it.
    pub listed: Vec<Report>,
    /// The messages that it is reading for, on a tip.
    pub sought: Vec<Lack>,
    /// It reads only since a newcomer has found the feed silent.
    pub is_for_silence: bool,
    pub owed: Owed,
    /// Where a check began, to go on from if it is given up.
    pub before: Option<Cursor>,
    pub large: bool,
    /// It has been refused for debt. A large page would leave it refused for seconds more.
    is_throttled: bool,
    /// The page that is being read was asked for too early to show that the gap is closed.
    is_stale: bool,
    /// Its marks are late enough, as what follows them is held. So it has only to read on up to them.
    cut: Option<Cut>,
    held: Vec<Opened>,
    pub weight: usize,
    /// Messages went out of turn before it had a cut, so it will read some of them again.
    overlaps: bool,
}

impl Sweep {
    pub fn new(now: Instant, cause: Cause, cursor: Option<&Cursor>) -> Box<Self> {
        let before = cursor.filter(|_| cause == Cause::Check).cloned();
        Box::new(Self { cause, before, overdue: now + HELD_UP, is_stale: true, ..Self::default() })
    }

    pub fn due(&self) -> Instant {
        if let Turn::Failed(until) = self.turn { until.min(self.overdue) } else { self.overdue }
    }

    pub fn holds(&self, print: Print) -> bool {
        self.held.iter().any(|batch| batch.messages.contains_key(&print))
    }

    /// Whether its source was only slow.
    pub fn is_answered_by(&self, batch: &Opened) -> bool {
        let has = |lack: &Lack| lack.print.is_some_and(|it| batch.messages.contains_key(&it));
        !self.sought.is_empty() && self.sought.iter().all(has)
            || self.is_for_silence && !batch.messages.is_empty()
    }

    /// More may have been missed since it began.
    pub fn restart(&mut self, cause: Cause) {
        (self.is_stale, self.cut, self.before) = (true, None, None);
        if self.cause != Cause::Absence {
            self.cause = cause;
        }
    }

    /// It is to end only after a read that has yet to begin.
    pub fn prolong(&mut self) {
        (self.is_stale, self.cut, self.is_for_silence) = (true, None, false);
        self.sought.clear();
    }

    pub fn on_failure(&mut self, now: Instant, reason: Refusal) {
        self.failures = self.failures % 128 + 1;
        self.on_refusal(reason);
        // A debtor hears of its hard limit only when it asks.
        let pause = if reason.is_for_debt() { PAUSE.0 } else { self.pause.next(PAUSE.0, PAUSE.1) };
        self.turn = Turn::Failed(now + pause);
    }

    pub fn on_refusal(&mut self, reason: Refusal) {
        if reason.is_for_debt() {
            (self.is_throttled, self.large, self.cut) = (true, false, None);
        }
    }

    /// How to read the next page. Best are the `keepers` whose reports it must join up with, if it has a feed.
    pub fn way(&mut self, tally: &mut Tally, keepers: Option<Marks>) -> Way {
        let (is_quiet, keepers) = (keepers.is_none(), keepers.unwrap_or_default());
        // A lap that is under way may have marks from before a bell.
        if self.is_stale && tally.cursor.lap.is_none() {
            self.owed = Owed::default();
        }
        if std::mem::take(&mut self.is_stale) {
            tally.expect(&keepers);
        }
        let (cursor, is_checked) = (&tally.cursor, tally.are_enough(&keepers));
        let has_failed = self.failures % 2 == 1 || cursor.lap.is_some() && self.failures > 0;
        match self.cut {
            Some(cut) if self.failures == 0 => Way::Wide(cut),
            _ if has_failed || !is_checked || self.is_throttled => Way::Any {
                limit: match self.large {
                    true => MAX_WIDE_PAGE,
                    false if is_quiet => QUIET_PAGE,
                    false if self.is_throttled => THROTTLED_PAGE,
                    false => MAX_PAGE,
                },
                max_bytes: usize::MAX,
            },
            _ => {
                // One without a mark is read from 13 s back, which is much of a busy topic.
                let marked = keepers.among(&cursor.marks);
                let suffice = self.cause != Cause::Skip && tally.stand_for(&marked, &keepers);
                Way::From { keepers: if suffice { marked } else { keepers }, large: self.large }
            }
        }
    }

    /// Takes in a page that `tally` has yet to get. Returns whether it is the last.
    pub fn on_page(&mut self, now: Now, tally: &mut Tally, more: bool, cut: Option<Cut>) -> bool {
        // A lap that was under way may have marks from before the sweep.
        let late_enough = !self.is_stale && (self.cut.is_some() || tally.cursor.lap.is_none());
        let large = more && !self.is_throttled;
        (self.cut, self.large) = (cut.filter(|_| late_enough && large), large);
        self.failures = if more { self.failures % 2 } else { 0 };
        self.overdue = now.instant + HELD_UP;
        // What went out of turn must be remembered until then, however much follows.
        if self.cut.is_some() && std::mem::take(&mut self.overlaps) {
            let given = &mut tally.given;
            given.split(Key::first_at(now.wall).max(given.split_at().unwrap_or(Key::MIN)));
        }
        !more && !self.is_stale
    }

    /// Keeps a batch until the sweep is over, so that the user gets messages in order. If the node
    /// `is_full` of such, it drops them all.
    pub fn postpone(&mut self, now: Now, tally: &mut Tally, mut batch: Opened, is_full: bool) {
        let mut newest = Key::MIN;
        let arrived = batch.reports.last().map(|report| report.to).unwrap_or_default();
        for slot in batch.messages.values_mut() {
            let split = tally.given.split_at();
            if let Some(ahead) = slot.take_if(|it| split.is_some_and(|through| it.key > through)) {
                tally.give_out_of_turn(now.instant, &ahead, arrived);
            }
            newest = newest.max(slot.as_ref().map_or(Key::MIN, |message| message.key));
            self.weight += size_of::<Message>() + slot.as_ref().map_or(0, |it| it.payload.len());
        }
        let listed: usize = batch.reports.iter().map(|report| 8 + report.arrivals.len()).sum();
        self.weight += size_of::<Opened>() + 16 * listed;
        self.held.push(batch);
        if self.weight > MAX_HELD || is_full {
            (self.held, self.weight) = (Vec::new(), 0);
            self.restart(Cause::Move);
        } else if self.weight > MAX_HELD / 2 && tally.given.split_at().is_none() {
            self.overlaps = self.cut.is_none();
            // The topic may be faster than any reading. Later messages go out of turn, and the gap
            // grows no more.
            tally.given.split(newest.min(Key::first_at(now.wall)));
        }
    }

    /// Gives what it held. Returns whether something that was listed is still missing.
    pub fn finish(self, now: Instant, tally: &mut Tally) -> bool {
        let is_short = tally.lacks_any(&self.listed);
        for batch in &self.held {
            _ = tally.take(now, batch, true);
        }
        tally.given.join();
        is_short
    }
}
