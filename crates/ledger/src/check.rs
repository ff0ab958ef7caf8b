//! The ratio check: does the peer do what we ask of it?
//!
//! Evidence is judged in rounds of a second, since one outage fails many requests at once. A
//! passed round raises a score by one, and a failed round lowers it: a CUSUM test, whose error
//! rate is [`false_conviction_rate`].

use std::time::Duration;

use base::Instant;
use serde::{Deserialize, Serialize};

use crate::Evidence;

const ROUND: Duration = Duration::from_secs(1);
const FORGER: i8 = -8;
const CONVICTED: i8 = 0;
const ACQUITTED: i8 = 4;
const UNTESTED: i8 = 8;
const PROVEN: i8 = 12;

/// A failed audit takes this many passed rounds to live down, or four passed audits.
const AUDIT_PENALTY: u16 = 128;
const AUDIT_REWARD: u16 = AUDIT_PENALTY / 4;
const MAX_AUDIT_PENALTY: u16 = 4 * AUDIT_PENALTY;

/// Units that a peer may take without giving evidence before it is probed.
const UNTESTED_PROBE_UNITS: u64 = 256;
const PROVEN_PROBE_UNITS: u64 = 4096;

/// Convictions per judged round of a proven peer whose rounds fail independently with chance `p`.
pub fn false_conviction_rate(p: f64) -> f64 {
    // The mean time to fall one step, given that of the step above: fail now, or climb and fall twice.
    let falls = (CONVICTED..PROVEN).scan(0.0, |above: &mut f64, _| {
        *above = (1.0 + (1.0 - p) * *above) / p;
        Some(*above)
    });
    1.0 / falls.sum::<f64>()
}

struct Round {
    ends: Instant,
    served: u32,
    dropped: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Check {
    score: i8,
    convicted: bool,
    proven: bool,
    failed_last: bool,
    audit_penalty: u16,
    #[serde(skip)]
    round: Option<Round>,
    /// Whether the peer has taken work since a round last counted.
    #[serde(skip)]
    took: bool,
    /// Units taken since the peer last served or was probed.
    #[serde(skip)]
    untested: u64,
    #[serde(skip)]
    next_probe: Instant,
    /// Whether the peer has ever done anything for us.
    pub served: bool,
}

impl Default for Check {
    fn default() -> Self {
        Self {
            score: UNTESTED,
            convicted: false,
            proven: false,
            failed_last: false,
            audit_penalty: 0,
            round: None,
            took: false,
            untested: 0,
            next_probe: Instant::default(),
            served: false,
        }
    }
}

impl Check {
    pub fn convicted(&self) -> bool {
        self.convicted
    }

    pub fn is_untested(&self) -> bool {
        self.score == UNTESTED && self.round.is_none() && !(self.served || self.failed_last)
    }

    pub fn failed_audit(&self) -> bool {
        self.audit_penalty > 0
    }

    pub fn proven(&self) -> bool {
        self.proven
    }

    pub fn rounds_to_acquittal(&self) -> u8 {
        (ACQUITTED - self.score).max(0) as u8
    }

    pub fn audits_to_pass(&self) -> u16 {
        self.audit_penalty.div_ceil(AUDIT_REWARD)
    }

    pub fn round_ends(&self) -> Instant {
        self.round.as_ref().map_or(Instant::MAX, |round| round.ends)
    }

    pub fn on_taken(&mut self, units: u64) {
        self.took = true;
        self.untested = self.untested.saturating_add(units);
    }

    pub fn observe(&mut self, now: Instant, evidence: Evidence) {
        self.judge(now);
        let (served, dropped) = match evidence {
            Evidence::Served => (1, 0),
            Evidence::Refused => (0, 0),
            Evidence::Dropped => (0, 1),
            Evidence::Forged => return self.set_score(FORGER),
            Evidence::AuditPassed => {
                self.audit_penalty = self.audit_penalty.saturating_sub(AUDIT_REWARD);
                (1, 0)
            }
            Evidence::AuditFailed => {
                self.audit_penalty = (self.audit_penalty + AUDIT_PENALTY).min(MAX_AUDIT_PENALTY);
                return;
            }
        };
        let round = self.round.get_or_insert(Round { ends: now + ROUND, served: 0, dropped: 0 });
        round.served = round.served.saturating_add(served);
        round.dropped = round.dropped.saturating_add(dropped);
        if served > 0 {
            (self.served, self.untested) = (true, 0);
        }
    }

    /// Closes the round if its time is up.
    pub fn judge(&mut self, now: Instant) {
        let Some(round) = self.round.take_if(|round| round.ends <= now) else { return };
        self.failed_last = round.served == 0 || round.dropped > round.served;
        if !self.failed_last {
            self.audit_penalty = self.audit_penalty.saturating_sub(1);
            self.set_score((self.score + 1).min(PROVEN));
        } else if self.took && self.score > CONVICTED {
            // A peer that is down takes nothing, so an outage of any length costs it one round.
            self.set_score(self.score - 1);
        }
        self.took = false;
    }

    fn set_score(&mut self, score: i8) {
        self.score = score;
        self.convicted = score <= CONVICTED || (self.convicted && score < ACQUITTED);
        self.proven = score == PROVEN || (self.proven && !self.convicted);
    }

    /// Whether a peer that is asking for work should be probed. One that `needs_work` can better
    /// its standing only if we ask something of it.
    pub fn wants_probe(&self, now: Instant, needs_work: bool) -> bool {
        let patience = if self.proven { PROVEN_PROBE_UNITS } else { UNTESTED_PROBE_UNITS };
        let doubted = self.failed_last || self.convicted || self.failed_audit();
        (needs_work || doubted || self.untested >= patience)
            && now >= self.next_probe
            && now >= self.round.as_ref().map_or(now, |round| round.ends)
    }

    /// Lets a round pass before the next probe.
    pub fn delay_probe(&mut self, now: Instant) {
        (self.untested, self.next_probe) = (0, now + ROUND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs rounds in which the peer takes work, until `done`. Returns how many it took.
    fn rounds(
        check: &mut Check,
        mut evidence: impl FnMut() -> Evidence,
        done: impl Fn(&Check) -> bool,
    ) -> u64 {
        let mut count = 0;
        while !done(check) {
            check.on_taken(1);
            check.observe(Instant(0), evidence());
            check.judge(Instant(0) + ROUND);
            count += 1;
        }
        count
    }

    #[test]
    fn failures_convict_and_passes_acquit() {
        let check = &mut Check::default();
        assert_eq!(rounds(check, || Evidence::Refused, Check::convicted), 8);
        assert_eq!(rounds(check, || Evidence::Served, |it| !it.convicted()), 4);
        assert_eq!(rounds(check, || Evidence::Served, Check::proven), 8);
        assert_eq!(rounds(check, || Evidence::Dropped, Check::convicted), 12);
        assert!(!check.proven());
        check.observe(Instant(0), Evidence::Forged);
        assert_eq!(rounds(check, || Evidence::Served, |it| !it.convicted()), 12);
        check.observe(Instant(0), Evidence::AuditFailed);
        assert_eq!(rounds(check, || Evidence::AuditPassed, |it| !it.failed_audit()), 4);
    }

    #[test]
    fn an_outage_costs_one_round() {
        let mut check = Check::default();
        check.on_taken(1);
        (0..600).for_each(|second| check.observe(Instant(second * 1_000_000), Evidence::Dropped));
        assert_eq!(check.score, UNTESTED - 1);
    }

    #[test]
    fn the_computed_error_rate_matches_the_test_itself() {
        let (p, runs) = (0.4, 2000);
        let mut rng = fastrand::Rng::with_seed(1);
        let mut evidence = || if rng.f64() < p { Evidence::Dropped } else { Evidence::Served };
        let proven = || Check { score: PROVEN, ..Check::default() };
        let total: u64 =
            (0..runs).map(|_| rounds(&mut proven(), &mut evidence, Check::convicted)).sum();
        let ratio = false_conviction_rate(p) * total as f64 / f64::from(runs);
        assert!((0.93..1.07).contains(&ratio), "{ratio}");
        assert!(false_conviction_rate(0.05) < 5e-16 && false_conviction_rate(0.1) < 3e-12);
    }
}
