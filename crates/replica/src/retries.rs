//! Retries that went past us, of messages that we hold from a try that failed.
//!
//! Digests do not show those, and our copy would pass for one of three with a date that cursors have
//! passed. So a home asks its fellows what was published there, when it has been out of touch or has
//! met a later arrival. It takes two fellows' word.

use std::ops::Range;
use std::time::Duration;

use base::{Instant, Stamp};
use store::{Came, Condition, REARRIVAL};

/// One publish reaches its keepers within this time, and a reader looks back further.
const SPREAD: Duration = REARRIVAL.saturating_mul(2);
/// A span that has become ours so long after an outage is not asked about that.
const OUTAGE_LIFE: Duration = Duration::from_secs(600);

/// Whether a fellow's arrival is that of a publish that came after `ours`.
pub(crate) fn is_retry(theirs: Stamp, ours: Stamp) -> bool {
    Came::of(theirs) == Came::Published && theirs - ours > SPREAD
}

/// Messages that were `sent` then may have been published again, from the arrival `since` on.
#[derive(Clone, Debug)]
pub(crate) struct Doubt {
    pub sent: Range<Stamp>,
    pub since: Stamp,
}

impl Doubt {
    /// About one message, which a fellow says has `arrived` there.
    pub fn of(sent_at: Stamp, arrived: Stamp) -> Self {
        Self { sent: sent_at..sent_at + Duration::from_micros(1), since: arrived - SPREAD }
    }

    /// About all that a log holds.
    fn of_all(log: &Condition, since: Stamp) -> Self {
        // No message is dated before it was sent, but the condition is a moment old.
        Self { sent: Stamp(0)..log.last_stored + SPREAD, since: since - SPREAD }
    }

    pub fn add_to(self, other: &mut Option<Self>) {
        let Self { sent, since } = other.get_or_insert_with(|| self.clone());
        *sent = sent.start.min(self.sent.start)..sent.end.max(self.sent.end);
        *since = self.since.min(*since);
    }
}

/// What this store may have missed while it heard no fellow.
#[derive(Debug)]
pub(crate) struct Outages {
    /// The arrival clock at the last tick.
    pub clock: Stamp,
    /// When a fellow was last heard, and the clock then.
    heard: (Instant, Stamp),
    missed: Option<Doubt>,
    /// When the last one ended.
    ended: Instant,
}

impl Outages {
    pub fn new(now: Instant, log: &Condition) -> Self {
        let clock = log.last_arrival;
        let missed = (clock > Stamp(0)).then(|| Doubt::of_all(log, clock));
        Self { clock, heard: (now, clock), missed, ended: now }
    }

    /// A fellow was last `heard` then. They beat more often than every `unseen`.
    pub fn tick(&mut self, clock: Stamp, heard: Instant, unseen: Duration, log: &Condition) {
        if heard - self.heard.0 > unseen {
            Doubt::of_all(log, self.heard.1).add_to(&mut self.missed);
            self.ended = heard;
        } else if heard - self.ended > OUTAGE_LIFE {
            self.missed = None;
        }
        if heard > self.heard.0 {
            // The last tick came before it, though this one may be long after.
            self.heard = (heard, self.clock);
        }
        self.clock = clock;
    }

    /// It has begun to keep a span that it has been copying, as no keeper, `since` that arrival.
    pub fn was_away(&mut self, now: Instant, since: Stamp) {
        Doubt { sent: Stamp(0)..Stamp::MAX, since: since - SPREAD }.add_to(&mut self.missed);
        self.ended = now;
    }

    pub fn last_heard(&self) -> Instant {
        self.heard.0
    }

    /// What it has missed, unless that ended when the caller last `noted`.
    pub fn news(&self, noted: &mut Option<Instant>) -> Option<Doubt> {
        self.missed.clone().filter(|_| noted.replace(self.ended) != Some(self.ended))
    }
}
