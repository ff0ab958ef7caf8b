//! Soft and hard limits, and how they follow a link's traffic.

use std::time::Duration;

use base::{Bucket, Instant, Rate, Refusal};
use serde::{Deserialize, Serialize};

/// How long [`Recent`] remembers.
const MEMORY: Duration = Duration::from_secs(4);
/// The most that one step forgets, so that our own pause does not shrink a peer's limits.
const MAX_FADE: Duration = Duration::from_secs(1);
/// Below this, recent traffic is not worth a timer to forget it.
const NEGLIGIBLE: u64 = 1024;
/// A throttled peer takes this many seconds from its soft limit to its hard one.
const THROTTLE_SECONDS: f64 = 16.0;

/// Debt that was lately settled, by work in return or by gift. Only that grows a limit: if debt
/// itself did, a peer could borrow against its own borrowing.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recent {
    units: u64,
    #[serde(skip)]
    faded_at: Instant,
}

impl Recent {
    pub fn add(&mut self, units: u64) {
        self.units = self.units.saturating_add(units);
    }

    /// What it adds to a soft limit: about eight seconds of steady traffic.
    pub fn growth(&self) -> u64 {
        self.units.saturating_mul(2)
    }

    pub fn needs_fading(&self, floor: u64) -> bool {
        self.units > floor.max(NEGLIGIBLE)
    }

    /// Forgets a share for the time that has passed, but not below `floor`.
    pub fn fade(&mut self, now: Instant, floor: u64) {
        let share = (now - self.faded_at).min(MAX_FADE).div_duration_f64(MEMORY);
        let faded = self.units.saturating_sub((self.units as f64 * share) as u64);
        (self.units, self.faded_at) = (faded.max(floor.min(self.units)), now);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub soft: u64,
    pub hard: u64,
    /// Set at the hard limit, and cleared only back under the soft one.
    pub cut_off: bool,
    /// Units a second for a throttled peer.
    #[serde(skip)]
    pace: f64,
    #[serde(skip)]
    throttle: Bucket,
}

impl Limits {
    /// Moves the soft limit to `soft`, and the hard one to `advance` above twice that. A hard limit
    /// that falls stays `notice` above `pressure`, so the peer is throttled before it is cut off.
    pub fn set(&mut self, soft: u64, advance: u64, pressure: u64, notice: u64) {
        (self.soft, self.pace) = (soft, soft.max(notice) as f64 / THROTTLE_SECONDS);
        self.hard = self.hard.min(pressure + notice).max(2 * soft + advance);
        self.cut_off &= pressure > soft;
    }

    pub fn admit(&mut self, now: Instant, pressure: u64, units: u64) -> Result<(), Refusal> {
        let after = pressure.saturating_add(units);
        if self.cut_off || after > self.hard {
            self.cut_off = pressure > self.soft;
            return Err(Refusal::OverQuota);
        }
        if after > self.soft && !self.throttle.overdraw(now, self.rate(), units as f64) {
            return Err(Refusal::Throttled);
        }
        Ok(())
    }

    /// Gives a throttled peer back the part of a reservation that it did not use.
    pub fn refund(&mut self, now: Instant, units: u64) {
        self.throttle.spend(now, self.rate(), -(units as f64));
    }

    fn rate(&self) -> Rate {
        Rate::new(self.pace, self.pace)
    }
}
