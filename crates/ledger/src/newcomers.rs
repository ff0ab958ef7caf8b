//! What all strangers together may cost: one pool of starter credit.

use base::{Bucket, Instant, Rate};

use crate::Config;

/// What the handshake and probe of a new identity take from the pool: as much as a small publish.
const WELCOME: u64 = 14;

pub(crate) struct Newcomers {
    pool: Bucket,
    rate: Rate,
    /// The share of our work for members that refills the pool too.
    share: f64,
    /// Work proven for members since the pool was last refilled.
    worked: u64,
    /// The share of the pool that is open to strangers that have not served.
    open: f64,
}

impl Newcomers {
    pub fn new(config: &Config) -> Self {
        let rate = Rate::new(config.newcomer_floor as f64, config.newcomer_pool as f64);
        Self { pool: Bucket::default(), rate, share: config.newcomer_share, worked: 0, open: 0.5 }
    }

    /// Every node has a pool, so a network `times` the size of a small one opens that much less of each.
    pub fn set_scale(&mut self, times: f64) {
        self.open = 0.5 / times.max(1.0);
    }

    pub fn on_work(&mut self, units: u64) {
        self.worked = self.worked.saturating_add(units);
    }

    /// Lends `units` if the pool has them. At least half of it is kept for strangers that have
    /// `served`, which a flood of throwaway identities therefore cannot starve.
    ///
    /// Each of those must leave as much as it has `borrowed` before, up to half. So busy ones leave
    /// some for the next.
    pub fn lend(&mut self, now: Instant, units: u64, served: bool, borrowed: u64) -> bool {
        self.pool.spend(now, self.rate, -(std::mem::take(&mut self.worked) as f64) * self.share);
        let kept = match served {
            true => (borrowed as f64).min(self.rate.burst / 2.0),
            false => self.rate.burst * (1.0 - self.open),
        };
        self.pool.left(now, self.rate) - units as f64 >= kept
            && self.pool.take(now, self.rate, units as f64)
    }

    /// A flood of identities thus spends the open part of the pool on its own arrival.
    pub fn welcome(&mut self, now: Instant) {
        self.lend(now, WELCOME, false, 0);
    }

    pub fn repay(&mut self, now: Instant, units: u64) {
        self.pool.spend(now, self.rate, -(units as f64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No rule can tell a new key from a new stranger.
    #[test]
    #[should_panic(expected = "they use up the pool")]
    fn sybils_that_serve_under_ever_new_keys_leave_a_stranger_a_loan() {
        let (mut newcomers, now) = (Newcomers::new(&Config::default()), Instant(0));
        (0..1000).for_each(|_| _ = newcomers.lend(now, WELCOME, true, 0));
        assert!(newcomers.lend(now, WELCOME, true, 0), "they use up the pool");
    }
}
