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
    /// The share of the pool that is open to strangers that have not served.
    open: f64,
}

impl Newcomers {
    pub fn new(now: Instant, config: &Config) -> Self {
        Self { pool: Bucket::new(now, config.newcomer_pool as f64), worked: 0, open: 0.5 }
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
    pub fn lend(&mut self, now: Instant, config: &Config, units: u64, served: bool) -> bool {
        let depth = config.newcomer_pool as f64;
        self.pool.tokens += std::mem::take(&mut self.worked) as f64 * config.newcomer_share;
        self.pool.refill(now, config.newcomer_floor as f64, depth);
        let kept = if served { 0.0 } else { depth * (1.0 - self.open) };
        let lent = self.pool.tokens - units as f64 >= kept;
        if lent {
            self.pool.tokens -= units as f64;
        }
        lent
    }

    /// A flood of identities thus spends the open part of the pool on its own arrival.
    pub fn welcome(&mut self, now: Instant, config: &Config) {
        self.lend(now, config, WELCOME, false);
    }

    pub fn repay(&mut self, units: u64) {
        self.pool.tokens += units as f64;
    }
}
