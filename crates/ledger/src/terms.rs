//! The terms on which a peer is served: its standing, its limits, and whether it must wait.
//!
//! A cheat and a slow peer look alike for a while, so both are *held*, which is refused as overload.
//! Only debt and *blame* are throttled.

use base::Instant;

use crate::account::{Account, State};
use crate::{Config, Standing};

const MAX_GROWTH: u64 = 1 << 40;
/// What a peer may have at stake on no evidence at all: a few small requests.
const TOKEN: u64 = 64;
/// A busy link has far more in flight and unsigned than its opening limit before anything can have
/// grown it. So the hard limit also holds what the gift could clear, up to this many opening limits.
const MAX_ADVANCE: u64 = 6;

/// Links are free to make, so an allowance for each new one could be collected from node after node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Probation {
    None,
    /// It has yet to be asked for a signature and for work.
    Pending,
    /// It was asked, and has until then to serve. After that, a probe that nobody could finish is
    /// not held against it.
    Until(Instant),
}

/// Why a peer that is not to blame gets no more work for now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hold {
    Failing,
    Probation,
    Suspect,
    Late,
}

impl Account {
    /// Whether it has done what slowness and loss do not explain.
    pub fn blamed(&self) -> bool {
        let State { check, dunning, .. } = &self.state;
        check.blamed() || check.failed_audit() || dunning.defaulted()
    }

    pub fn trusted(&self) -> bool {
        !(self.blamed() || self.state.check.failing())
    }

    pub fn has_signed_and_served(&self) -> bool {
        self.exchange.has_checkpoint() && self.state.check.served
    }

    /// Whether its signature is overdue.
    pub fn is_late(&self) -> bool {
        self.state.dunning.is_late(self.exchange.has_checkpoint())
    }

    pub fn hold(&self, now: Instant) -> Option<Hold> {
        let check = &self.state.check;
        let unproven = match self.probation {
            Probation::None => false,
            _ if self.listens_only => false,
            Probation::Until(end) if now >= end && check.is_untested() => {
                !self.exchange.has_checkpoint()
            }
            _ => !self.has_signed_and_served(),
        };
        match () {
            () if check.failing() => Some(Hold::Failing),
            () if unproven => Some(Hold::Probation),
            () if self.suspect && !check.served => Some(Hold::Suspect),
            () => self.is_late().then_some(Hold::Late),
        }
    }

    /// Whether its signed debt, which a gift could have cleared, passes its soft limit.
    fn is_deep_in_debt(&self) -> bool {
        self.state.book.debt() > self.state.limits.soft as i64
    }

    /// Whether it is refused for debt at its limits. If not, it is only waiting for its work to be
    /// finished, signed or written off, or for its first chance to serve.
    pub fn is_liable(&self) -> bool {
        let State { check, limits, .. } = &self.state;
        let had_its_chance = !check.failing() && (check.served || check.only_refused());
        self.blamed() || limits.cut_off || self.is_deep_in_debt() && had_its_chance
    }

    /// Whether it has taken all that it may under `hold`.
    pub fn is_held(&self, hold: Option<Hold>, config: &Config) -> bool {
        let taken = || self.state.book.pressure().saturating_sub(self.state.book.wasted);
        let floor = match hold {
            None => return false,
            // It has too many links for each to allow it more than it took while it was tested.
            Some(Hold::Suspect) => 0,
            Some(_) => self.least_limit(config) + self.growth(),
        };
        !self.blamed() && taken() >= floor
    }

    pub fn standing(&self) -> Standing {
        let State { book, check, limits, .. } = &self.state;
        let tested = if self.is_stranger() { check.proven() } else { check.served };
        match () {
            () if limits.cut_off => Standing::CutOff,
            () if book.pressure() > limits.soft && self.is_liable() => Standing::Throttled,
            () if book.net() < 0 => Standing::InCredit,
            () if !self.trusted() => Standing::Indebted,
            () if tested => Standing::Contributor,
            () => Standing::Newcomer,
        }
    }

    /// What recent traffic adds to the soft limit.
    pub fn growth(&self) -> u64 {
        if self.blamed() { 0 } else { self.state.settled.growth().min(MAX_GROWTH) }
    }

    /// The hard limit of a peer that is blamed, and the least at which one is held.
    fn least_limit(&self, config: &Config) -> u64 {
        if self.has_signed_and_served() { config.base_limit } else { config.base_limit.min(TOKEN) }
    }

    /// Brings the limits up to date, and returns the pressure on them.
    pub fn update_limits(&mut self, config: &Config) -> u64 {
        let least = if self.blamed() { self.least_limit(config) } else { config.base_limit };
        let start = if self.blamed() || self.is_stranger() { least } else { config.opening_limit };
        let (soft, pressure) = (start / 2 + self.growth(), self.state.book.pressure());
        let modest = self.blamed() || self.is_stranger() || self.is_deep_in_debt();
        let advance = if modest { 0 } else { config.most_gift().min(MAX_ADVANCE * start) };
        let notice = (pressure / 4).clamp(least / 2, config.base_limit / 2);
        self.state.limits.set(soft, advance, pressure, notice);
        pressure
    }
}
