//! Refuses a flood before it is signed, sealed and handed to the core.
//!
//! Those steps cost too much to spend on twenty publishes for each that is served. So once the core
//! says that it is backlogged, a session keeps about as many requests unanswered as the core then had.

use std::time::{Duration, Instant};

use base::Refusal;

/// A braked connection is read this rarely, so that its refusals share their system calls.
pub const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Brake {
    /// When it last refused, or the core did.
    applied: Option<Instant>,
    /// Twice the requests that may be unanswered.
    halves: usize,
}

impl Brake {
    pub fn is_on(&self, now: Instant) -> bool {
        self.applied.is_some_and(|at| now - at < 4 * PAUSE)
    }

    /// Whether a publish may join so many `unanswered` requests.
    pub fn admits(&mut self, now: Instant, unanswered: usize) -> bool {
        let full = self.is_on(now) && 2 * unanswered > self.halves;
        self.applied = if full { Some(now) } else { self.applied };
        !full
    }

    pub fn on_served(&mut self) {
        self.halves += 1;
    }

    /// Any cause but load releases it, or users would not hear that cause.
    pub fn on_refused(&mut self, now: Instant, reason: Refusal, unanswered: usize) {
        match reason {
            Refusal::Backlogged => (self.applied, self.halves) = (Some(now), 2 * unanswered),
            _ if reason.is_for_load() => {}
            _ => self.applied = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn braked(now: Instant) -> Brake {
        let mut brake = Brake::default();
        assert!(brake.admits(now, 10_000));
        brake.on_refused(now, Refusal::Backlogged, 10);
        brake
    }

    #[test]
    fn the_brake_holds_a_flood_to_what_the_core_keeps_and_opens_as_that_is_served() {
        let mut now = Instant::now();
        let mut brake = braked(now);
        for most in 10..30 {
            assert!(brake.admits(now, most) && !brake.admits(now, most + 1));
            (0..2).for_each(|_| brake.on_served());
            now += PAUSE;
        }
        assert!(brake.admits(now + 4 * PAUSE, 10_000));
    }

    #[test]
    fn a_refusal_for_quota_or_a_hot_topic_does_not_hold_the_brake() {
        let now = Instant::now();
        let mut brake = braked(now);
        brake.on_refused(now, Refusal::OverQuota, 10);
        brake.on_refused(now, Refusal::TooHot, 10);
        assert!(brake.admits(now, 10_000));
    }
}
