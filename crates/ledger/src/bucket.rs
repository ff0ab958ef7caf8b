//! A token bucket.

use base::Instant;

/// Its depth bounds what a pause, or a long silence, can save up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bucket {
    /// Negative after a purchase that was larger than what was left.
    pub tokens: f64,
    filled_at: Instant,
}

impl Bucket {
    pub fn new(now: Instant, tokens: f64) -> Self {
        Self { tokens, filled_at: now }
    }

    pub fn refill(&mut self, now: Instant, per_second: f64, depth: f64) {
        let gained = per_second * (now - self.filled_at).as_secs_f64();
        self.tokens = (self.tokens + gained).min(depth);
        self.filled_at = now.max(self.filled_at);
    }

    /// Pays `cost` if any tokens are left, so that no request is too large ever to pass.
    pub fn spend(&mut self, cost: u64) -> bool {
        let paid = self.tokens > 0.0;
        if paid {
            self.tokens -= cost as f64;
        }
        paid
    }
}
