//! A token bucket that may be overdrawn, since a cost is often known only afterwards.

use std::time::{Duration, Instant};

pub struct Budget {
    per_second: f64,
    burst: Duration,
    /// When everything spent so far has been earned.
    even_at: Instant,
}

impl Budget {
    /// Saves up at most what `burst` earns, and starts with that.
    pub fn new(per_second: u64, burst: Duration, now: Instant) -> Self {
        Self { per_second: per_second as f64, burst, even_at: now }
    }

    /// How long until everything spent so far has been earned.
    pub fn used(&self, now: Instant) -> Duration {
        self.even_at.saturating_duration_since(now)
    }

    /// How long until there is something to spend.
    pub fn wait(&self, now: Instant) -> Duration {
        self.used(now).saturating_sub(self.burst)
    }

    pub fn spend(&mut self, now: Instant, amount: usize) {
        let cost = Duration::from_secs_f64(amount as f64 / self.per_second);
        self.even_at = self.even_at.max(now) + cost;
    }

    pub fn try_spend(&mut self, now: Instant, amount: usize) -> bool {
        let allowed = self.wait(now).is_zero();
        if allowed {
            self.spend(now, amount);
        }
        allowed
    }
}
