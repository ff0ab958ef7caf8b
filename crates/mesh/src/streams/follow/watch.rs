//! Noticing a source that keeps quiet about messages, which no report can show.
//!
//! The witnesses' reports must keep up with the root's. And since silence looks like an idle topic,
//! a follower reads history now and then. If that finds a message which the stream then fails to
//! bring, the follower changes source, and reads often for a while.

use std::time::Duration;

use base::{Instant, Stamp};

use super::tally::Opened;
use crate::wire::cursor::Marks;
use crate::wire::frame::Print;

/// A node's followers take turns, one in this time, but none waits longer than the slowest.
const CHECK_SPACING: Duration = Duration::from_secs(60);
const SLOWEST_CHECK: Duration = Duration::from_secs(20 * 60);
/// The same without a feed, where only a lost watcher can hide a message.
const SLOWEST_QUIET_CHECK: Duration = Duration::from_secs(6 * 3600);
pub const QUICKEST_CHECK: Duration = Duration::from_secs(1);
/// The first check after a read of too few keepers to be sure.
const UNSURE_CHECK: Duration = Duration::from_secs(4);
/// A message that history has shown should come through the stream within this time.
pub const GRACE: Duration = Duration::from_secs(2);
/// Honest witnesses have reported on a message by then.
pub const WITNESS_PATIENCE: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Watch {
    pub due: Instant,
    /// Between checks, while the source is in doubt.
    pub interval: Option<Duration>,
    /// History has shown it, and the stream has not.
    awaited: Option<Print>,
    /// `due` is for that.
    is_waiting: bool,
    /// A mark of the root's that the witnesses have yet to reach, and when it came.
    unwitnessed: Option<(Stamp, Instant)>,
    /// History was last read from too few keepers to be sure, so it may yet show something older.
    pub is_unsure: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Nothing,
    Check,
    /// Change source, and check.
    Withheld,
}

pub fn usual_interval(followers: usize, is_quiet: bool) -> Duration {
    let slowest = if is_quiet { SLOWEST_QUIET_CHECK } else { SLOWEST_CHECK };
    CHECK_SPACING.saturating_mul(followers as u32).min(slowest)
}

/// Between the checks that keep a cursor from expiring. They are not as frequent as for a doubt.
pub fn longest_interval(retention: Duration) -> Duration {
    (retention / 4).max(2 * UNSURE_CHECK)
}

impl Watch {
    pub fn on_start(&mut self, now: Instant) {
        (self.awaited, self.unwitnessed) = (None, None);
        self.due = self.due.min(now + SLOWEST_CHECK);
    }

    /// It has no source to doubt from now on.
    pub fn on_quiet(&mut self, due: Instant) {
        *self = Self { due, is_unsure: self.is_unsure, ..Self::default() };
    }

    pub fn on_batch(&mut self, batch: &Opened) {
        self.awaited.take_if(|print| batch.messages.contains_key(print));
    }

    /// Whether the witnesses have fallen behind, now that a batch has led to these `marks`.
    pub fn lacks_witnesses(&mut self, now: Instant, marks: &Marks) -> bool {
        self.unwitnessed.take_if(|(mark, _)| marks.covered() >= *mark);
        let (_, since) = *self.unwitnessed.get_or_insert((marks.newest(), now));
        self.unwitnessed.take_if(|_| now - since > WITNESS_PATIENCE).is_some()
    }

    /// Its follower has stopped reading. If that was unsure, it reads again soon.
    pub fn on_live(&mut self, now: Instant) {
        if self.is_unsure && !self.is_waiting {
            self.due = self.due.min(now + *self.interval.get_or_insert(UNSURE_CHECK));
        }
    }

    /// Has the next check, which renews the cursor, come well within the `retention`.
    pub fn outrun(&mut self, now: Instant, retention: Duration) {
        self.due = self.due.min(now + longest_interval(retention));
    }

    /// History has shown a message first. The stream has until `due` to bring it.
    pub fn await_message(&mut self, due: Instant, print: Print) {
        if self.awaited.is_none() {
            (self.awaited, self.is_waiting, self.due) = (Some(print), true, due);
        }
    }

    pub fn on_due(&mut self, now: Instant, quickest: Duration, usual: Duration) -> Verdict {
        let verdict = match (self.awaited.take(), std::mem::take(&mut self.is_waiting)) {
            (Some(_), _) => Verdict::Withheld,
            (None, true) => Verdict::Nothing,
            (None, false) => Verdict::Check,
        };
        self.interval = match verdict {
            Verdict::Withheld => Some(quickest),
            _ => self
                .interval
                .map(|it| (it * 5 / 4).min(usual))
                .filter(|&it| it < usual || self.is_unsure),
        };
        self.due = now + self.interval.unwrap_or(usual);
        verdict
    }
}
