//! What all strangers together may cost: one pool of starter credit.

use base::Instant;

use crate::Config;
use crate::bucket::Bucket;

/// What the handshake and probe of a new identity take from the pool: as much as a small publish.
const WELCOME: u64 = 14;

pub(crate) struct Newcomers {
    pool: Bucket,
    /// Work proven for members since the pool was last refilled.
    worked: u64,
}

impl Newcomers {
    pub fn new(now: Instant, config: &Config) -> Self {
        Self { pool: Bucket::new(now, config.newcomer_pool as f64), worked: 0 }
    }

    pub fn on_work(&mut self, units: u64) {
        self.worked = self.worked.saturating_add(units);
    }

    /// Lends `units` if the pool has them. Half of it is kept for strangers that have `served`,
    /// which a flood of throwaway identities therefore cannot starve.
    pub fn lend(&mut self, now: Instant, config: &Config, units: u64, served: bool) -> bool {
        let depth = config.newcomer_pool as f64;
        self.pool.tokens += std::mem::take(&mut self.worked) as f64 * config.newcomer_share;
        self.pool.refill(now, config.newcomer_floor as f64, depth);
        let lent = self.pool.tokens - units as f64 >= if served { 0.0 } else { depth / 2.0 };
        if lent {
            self.pool.tokens -= units as f64;
        }
        lent
    }

    /// A flood of identities thus spends the open half of the pool on its own arrival.
    pub fn welcome(&mut self, now: Instant, config: &Config) {
        self.lend(now, config, WELCOME, false);
    }

    pub fn repay(&mut self, units: u64) {
        self.pool.tokens += units as f64;
    }
}
