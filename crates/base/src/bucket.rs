//! The one rate limiter: a token bucket that is told the time.

use std::time::Duration;

use crate::Instant;

/// How fast a [`Bucket`] fills, and how much it holds. Many buckets may share one, and it may
/// change between calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rate {
    pub per_second: f64,
    pub burst: f64,
}

impl Rate {
    pub const fn new(per_second: f64, burst: f64) -> Self {
        Self { per_second, burst }
    }
}

/// It starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    /// The tokens that were missing at `at`. More than the burst after an overdraft.
    spent: f64,
    at: Instant,
}

impl Bucket {
    pub fn empty(now: Instant, rate: Rate) -> Self {
        Self { spent: rate.burst, at: now }
    }

    /// Negative after an overdraft.
    #[inline]
    pub fn left(&self, now: Instant, rate: Rate) -> f64 {
        rate.burst - self.missing(now, rate)
    }

    /// A full bucket is as good as a new one, so a table may drop it.
    pub fn is_full(&self, now: Instant, rate: Rate) -> bool {
        self.missing(now, rate) == 0.0
    }

    /// Takes `cost` tokens if there are that many.
    #[inline]
    pub fn take(&mut self, now: Instant, rate: Rate, cost: f64) -> bool {
        let allowed = self.left(now, rate) >= cost;
        if allowed {
            self.spend(now, rate, cost);
        }
        allowed
    }

    /// Takes `cost` tokens if there are any, so that nothing is too large ever to pass.
    #[inline]
    pub fn overdraw(&mut self, now: Instant, rate: Rate, cost: f64) -> bool {
        let allowed = self.left(now, rate) > 0.0;
        if allowed {
            self.spend(now, rate, cost);
        }
        allowed
    }

    /// Takes `cost` tokens whatever is left. A negative cost gives tokens back.
    #[inline]
    pub fn spend(&mut self, now: Instant, rate: Rate, cost: f64) {
        *self = Self { spent: (self.missing(now, rate) + cost).max(0.0), at: now.max(self.at) };
    }

    /// How long until there are `cost` tokens.
    pub fn wait(&self, now: Instant, rate: Rate, cost: f64) -> Duration {
        match cost - self.left(now, rate) {
            ..=0.0 => Duration::ZERO,
            short => Duration::try_from_secs_f64(short / rate.per_second).unwrap_or(Duration::MAX),
        }
    }

    #[inline]
    fn missing(&self, now: Instant, rate: Rate) -> f64 {
        (self.spent - rate.per_second * (now - self.at).as_secs_f64()).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate::new(8.0, 5.0);

    fn at(ms: u64) -> Instant {
        Instant(ms * 1000)
    }

    #[test]
    fn a_bucket_allows_its_burst_and_then_its_rate() {
        let mut bucket = Bucket::default();
        let taken = [0, 124, 375, 60_000]
            .map(|ms| (0..).take_while(|_| bucket.take(at(ms), RATE, 1.0)).count());
        assert_eq!(taken, [5, 0, 3, 5]);
    }

    #[test]
    fn an_overdraft_is_waited_off() {
        let mut bucket = Bucket::default();
        assert!(!bucket.take(at(0), RATE, 21.0) && bucket.overdraw(at(0), RATE, 21.0));
        assert_eq!(bucket.wait(at(0), RATE, 0.0), Duration::from_secs(2));
        assert!(!bucket.overdraw(at(2000), RATE, 1.0) && bucket.overdraw(at(2001), RATE, 1.0));
        assert!(bucket.is_full(at(2751), RATE) && !bucket.is_full(at(2749), RATE));
        assert_eq!(bucket.wait(at(0), Rate::new(0.0, 0.0), 1.0), Duration::MAX);
    }
}
