//! A rate limit in eight bytes.

use std::time::Duration;

use base::Instant;

/// Each act costs some time. Acts are allowed while they run ahead of the clock by a burst at most.
#[derive(Default)]
pub struct Pace {
    paid_until: Instant,
}

impl Pace {
    pub fn starting(now: Instant) -> Self {
        Self { paid_until: now }
    }

    pub fn allow(&mut self, now: Instant, cost: Duration, burst: Duration) -> bool {
        let until = self.paid_until.max(now) + cost;
        let allowed = until <= now + burst;
        if allowed {
            self.paid_until = until;
        }
        allowed
    }
}
