//! The time that messages carry.
//!
//! The wall clock may be stepped at any moment, and stepped back again. So it only names times:
//! ages and timers use the monotonic clock, and no reading outlives its correction.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base::{Now, Stamp};
use client::{Refusal, invalid};
use tokio::sync::watch;

pub use clock::{monotonic, now, wall_clock};

/// A retry within this time is the same message.
pub const RETRY_WINDOW: Duration = Duration::from_secs(600);
/// How far a client's reckoning of this node's clock may run ahead.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// A message's time is followed only up to this far ahead of the clock, so no chain of replies adds to it.
pub const MAX_FOLLOWED: Duration = Duration::from_secs(10);
/// No stamp is further ahead, unless the clock has been set back.
pub const MAX_AHEAD: Duration = MAX_FOLLOWED.saturating_add(MAX_LEAD);
/// Stamps keep rising when the clock is set back by less than this, and otherwise follow it.
const MAX_HOLD: Duration = Duration::from_secs(60);
/// The two clocks may part by this much before it counts as a step.
const MAX_DRIFT: Duration = Duration::from_secs(1);
/// Clients hear of a step of this size. A smaller one is hidden by the time that a publish takes.
const LEAST_STEP: Duration = Duration::from_millis(5);

/// What the wall clock would show at `instant`, had nobody set it since `then`.
pub fn reckon(then: Now, instant: base::Instant) -> Stamp {
    then.wall + (instant - then.instant)
}

pub fn has_stepped(then: Now, now: Now) -> bool {
    distance(reckon(then, now.instant), now.wall) > MAX_DRIFT
}

pub fn distance(one: Stamp, other: Stamp) -> Duration {
    (one - other).max(other - one)
}

/// Tells every connection when the clock has been stepped, so that its client stamps by the new time.
pub struct Steps(watch::Sender<Now>);

impl Default for Steps {
    fn default() -> Self {
        Self(watch::Sender::new(now()))
    }
}

impl Steps {
    pub fn watch(&self) -> watch::Receiver<Now> {
        self.0.subscribe()
    }

    /// Called before anything that has the new time can reach a client.
    pub fn look(&self) {
        let now = now();
        let is_step = |then: &Now| distance(reckon(*then, now.instant), now.wall) > LEAST_STEP;
        // A thread that lost the processor between its readings of the two clocks has learnt nothing.
        if is_step(&self.0.borrow()) && monotonic(Instant::now()) - now.instant < LEAST_STEP / 2 {
            self.0.send_replace(now);
        }
    }
}

/// Gives out rising times, so that history keeps the order of each sender's messages.
#[derive(Default)]
pub struct Stamper {
    last: AtomicU64,
}

impl Stamper {
    pub fn next(&self, now: Stamp) -> Stamp {
        let after = |last| if Stamp(last) - now < MAX_HOLD { now.0.max(last + 1) } else { now.0 };
        Stamp(after(self.last.update(Relaxed, Relaxed, after)))
    }
}

/// Checks a time that a client chose, for a topic whose messages have reached `latest`.
pub fn check(sent_at: Stamp, now: Stamp, latest: Stamp) -> Result<Stamp, Refusal> {
    if (now - RETRY_WINDOW..=(latest + MAX_LEAD).min(now + MAX_AHEAD)).contains(&sent_at) {
        return Ok(sent_at);
    }
    Err(invalid("a stamp must lie within the last 10 minutes of the clock in the node's greeting"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_rise_through_a_small_step_back_and_follow_a_large_one() {
        const SECOND: u64 = 1_000_000;
        let stamper = Stamper::default();
        let stamps = [100, 95, 95, 3700, 101].map(|at| stamper.next(Stamp(at * SECOND)).0);
        let held = 100 * SECOND;
        assert_eq!(stamps, [held, held + 1, held + 2, 3700 * SECOND, 101 * SECOND]);
    }
}
