//! What all strangers together may cost: one pool of starter credit.

use base::{Bucket, Instant, Rate};
use hashlink::LruCache;

use crate::Config;

/// What the handshake and probe of a new identity take from the pool: as much as a small publish.
const WELCOME: u64 = 14;
const MAX_MACHINES: usize = 1024;

/// A stranger that has served.
#[derive(Clone, Copy)]
pub(crate) struct Server {
    pub borrowed: u64,
    pub machine: u128,
}

pub(crate) struct Newcomers {
    pool: Bucket,
    rate: Rate,
    /// The share of our work for members that refills the pool too.
    share: f64,
    /// Work proven for members since the pool was last refilled.
    worked: u64,
    /// The share of the pool that is open to strangers that have not served.
    open: f64,
    /// What the strangers of each machine have borrowed once they had served.
    machines: LruCache<u128, u64>,
}

impl Newcomers {
    pub fn new(config: &Config) -> Self {
        let rate = Rate::new(config.newcomer_floor as f64, config.newcomer_pool as f64);
        let (share, machines) = (config.newcomer_share, LruCache::new(MAX_MACHINES));
        Self { pool: Bucket::default(), rate, share, worked: 0, open: 0.5, machines }
    }

    /// Every node has a pool, so a network `times` the size of a small one opens that much less of each.
    pub fn set_scale(&mut self, times: f64) {
        self.open = 0.5 / times.max(1.0);
    }

    pub fn on_work(&mut self, units: u64) {
        self.worked = self.worked.saturating_add(units);
    }

    /// Lends `units` if the pool has them. At least half of it is kept for strangers that have
    /// served, which a flood of throwaway identities therefore cannot starve.
    ///
    /// Each of those must leave as much as it has borrowed before, up to half. So busy ones leave
    /// some for the next. Keys are free, so the same goes for its machine. That leaves only a quarter,
    /// since an honest stranger may share its address with a flood.
    pub fn lend(&mut self, now: Instant, units: u64, server: Option<Server>) -> bool {
        self.pool.spend(now, self.rate, -(std::mem::take(&mut self.worked) as f64) * self.share);
        let before = server.and_then(|it| self.machines.get(&it.machine).copied()).unwrap_or(0);
        let kept = match server {
            Some(Server { borrowed, .. }) => {
                let of_machine = (before as f64).min(self.rate.burst / 4.0);
                (borrowed as f64).min(self.rate.burst / 2.0).max(of_machine)
            }
            None => self.rate.burst * (1.0 - self.open),
        };
        let is_lent = self.pool.left(now, self.rate) - units as f64 >= kept
            && self.pool.take(now, self.rate, units as f64);
        if let Some(Server { machine, .. }) = server.filter(|_| is_lent) {
            self.machines.insert(machine, before.saturating_add(units));
        }
        is_lent
    }

    /// A flood of identities thus spends the open part of the pool on its own arrival.
    pub fn welcome(&mut self, now: Instant) {
        self.lend(now, WELCOME, None);
    }

    pub fn repay(&mut self, now: Instant, units: u64, machine: u128) {
        self.machines.peek_mut(&machine).into_iter().for_each(|it| *it = it.saturating_sub(units));
        self.pool.spend(now, self.rate, -(units as f64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a stranger at a machine of its own gets a loan, after a thousand new keys at `machine`s.
    fn is_lent_after(machine: fn(u128) -> u128) -> bool {
        let (mut newcomers, now) = (Newcomers::new(&Config::default()), Instant(0));
        let mut lend =
            |machine| newcomers.lend(now, WELCOME, Some(Server { borrowed: 0, machine }));
        (1..=1000).for_each(|key| _ = lend(machine(key)));
        lend(0)
    }

    #[test]
    fn sybils_that_serve_under_ever_new_keys_leave_a_stranger_a_loan() {
        assert!(is_lent_after(|_| 1) && is_lent_after(|key| 1 + key % 32), "they use up the pool");
    }

    mod beyond_the_assumptions {
        use super::*;

        /// No rule can tell a new key at a new address from an honest stranger. Each gets what that stranger
        /// would, and the pool is finite.
        ///
        /// What holds: `sybils_that_serve_under_ever_new_keys_leave_a_stranger_a_loan`.
        #[test]
        #[should_panic(expected = "they use up the pool")]
        fn sybils_that_serve_from_ever_new_addresses_leave_a_stranger_a_loan() {
            assert!(is_lent_after(|key| key), "they use up the pool");
        }
    }
}
