//! The ratio check: does the peer do what we ask of it?
//!
//! Evidence is judged in rounds of a second, since one outage fails many requests at once. A
//! passed round raises a score by one, and a failed round lowers it: a CUSUM test, whose error
//! rate is [`false_conviction_rate`].
//!
//! Failing the check ends a peer's credit, whatever the cause. It is *blamed* too only if slowness
//! and loss cannot be that cause.

use std::time::Duration;

use base::Instant;
use serde::{Deserialize, Serialize};

use crate::insistence::Insistence;
use crate::{Evidence, Price};

const ROUND: Duration = Duration::from_secs(1);
const FORGER: i8 = -8;
const FAILING: i8 = 0;
const ACQUITTED: i8 = 4;
/// Even a peer that has never served has two more rounds from here.
const SLIPPING: i8 = 6;
const UNTESTED: i8 = 8;
const PROVEN: i8 = 12;
/// Rounds of prompt refusals in a row, on an unbroken link, for which a failing peer is blamed.
const FLAT_REFUSALS: u8 = 4;

/// A failed audit takes this many passed rounds to live down, or four passed audits.
const AUDIT_PENALTY: u16 = 128;
const AUDIT_REWARD: u16 = AUDIT_PENALTY / 4;
const MAX_AUDIT_PENALTY: u16 = 4 * AUDIT_PENALTY;

/// Units that a peer may take without giving evidence before it is probed: at first, and once it
/// has served.
const UNTESTED_PROBE_UNITS: u64 = 256;
const SERVED_PROBE_UNITS: u64 = 4096;
/// A taker can spread relaying and storing thinly over all its links. Until it has served, they count
/// this many times; and in a large network its second request brings the probe.
const FIRST_WEIGHT: u64 = 5;
/// Probes that a peer leaves undone come up to this many rounds apart.
const MAX_PROBE_GAP: u8 = 16;
/// After this many in vain, about four minutes, it is probed only when it asks or links again; or
/// rarely, if it has served before. It may have stopped asking because it was told to.
const MAX_FOLLOW_UPS: u8 = 32;
const RARELY: Duration = Duration::from_secs(45);

/// Convictions per judged round of a proven peer whose rounds fail independently with chance `p`.
pub fn false_conviction_rate(p: f64) -> f64 {
    // The mean time to fall one step, given that of the step above: fail now, or climb and fall twice.
    let falls = (FAILING..PROVEN).scan(0.0, |above: &mut f64, _| {
        *above = (1.0 + (1.0 - p) * *above) / p;
        Some(*above)
    });
    1.0 / falls.sum::<f64>()
}

#[derive(Default)]
struct Round {
    ends: Instant,
    served: u16,
    refused: u16,
    busy: u16,
    dropped: u16,
    delayed: u16,
}

impl Round {
    /// A slow answer counts as dropped and then as served, so slowness alone passes.
    fn passed(&self) -> bool {
        self.served > 0 && self.dropped / 2 <= self.served
    }

    fn is_excused(&self) -> bool {
        self.delayed > 0 && (self.refused, self.busy, self.dropped) == (0, 0, 0)
    }

    fn flatly_refused(&self) -> bool {
        self.served == 0 && self.refused > self.busy.saturating_add(self.dropped)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Check {
    score: i8,
    failing: bool,
    blamed: bool,
    proven: bool,
    failed_last: bool,
    /// It only keeps the saved layout.
    unused: u8,
    audit_penalty: u16,
    #[serde(skip)]
    flat_refusals: u8,
    #[serde(skip)]
    round: Option<Round>,
    /// Whether the peer has sought work since a round last counted.
    #[serde(skip)]
    took: bool,
    /// Units taken since the peer last served or was probed.
    #[serde(skip)]
    untested: u64,
    /// Units taken since the peer last served.
    #[serde(skip)]
    unrequited: u64,
    /// Its link's queues have excused the last round.
    #[serde(skip)]
    excused: bool,
    #[serde(skip)]
    next_probe: Instant,
    /// Probes since the peer last served.
    #[serde(skip)]
    probes: u8,
    /// Since the peer last served.
    #[serde(skip)]
    insistence: Insistence,
    /// Whether the peer has ever done anything for us.
    pub served: bool,
}

impl Default for Check {
    fn default() -> Self {
        Self {
            score: UNTESTED,
            failing: false,
            blamed: false,
            proven: false,
            failed_last: false,
            unused: 0,
            audit_penalty: 0,
            flat_refusals: 0,
            round: None,
            took: false,
            untested: 0,
            unrequited: 0,
            excused: false,
            next_probe: Instant::default(),
            probes: 0,
            insistence: Insistence::default(),
            served: false,
        }
    }
}

impl Check {
    pub fn failing(&self) -> bool {
        self.failing
    }

    pub fn is_slipping(&self) -> bool {
        self.score <= SLIPPING && self.flat_refusals == 0
    }

    pub fn blamed(&self) -> bool {
        self.blamed
    }

    /// Whether it has been asked for anything, with a known result.
    pub fn is_untested(&self) -> bool {
        self.score == UNTESTED && self.round.is_none() && !(self.served || self.failed_last)
    }

    /// Whether it has refused what was asked of it, and has done nothing else.
    pub fn only_refused(&self) -> bool {
        let now_too = self.round.as_ref().is_some_and(Round::flatly_refused);
        !self.served && (self.flat_refusals > 0 || now_too)
    }

    /// Whether it has failed lately, or has left the probe before this one undone.
    pub fn is_doubted(&self) -> bool {
        self.failed_last || self.failing || self.failed_audit() || self.probes > 1
    }

    /// Whether it has failed what was asked of it, and has never served.
    pub fn has_only_failed(&self) -> bool {
        !(self.served || self.is_untested())
    }

    /// A failing peer was told to serve. True if it has gone on asking for too long, and is blamed.
    pub fn on_refused(&mut self, now: Instant) -> bool {
        self.insistence.on_refused(now);
        self.blamed |= self.insistence.is_defiant();
        self.blamed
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

    pub fn unrequited(&self) -> u64 {
        self.unrequited
    }

    /// Queues excuse it no longer. Probes have grown rare meanwhile, which must not put the verdict off.
    pub fn end_excuse(&mut self) {
        if std::mem::take(&mut self.excused) {
            (self.probes, self.next_probe) = (self.probes.min(2), Instant::default());
        }
    }

    pub fn on_earned(&mut self, price: Price, large: bool) {
        self.unrequited = self.unrequited.saturating_add(price.total());
        let first = if large { UNTESTED_PROBE_UNITS } else { FIRST_WEIGHT };
        let weight = if price.send < price.total() && !self.served { first } else { 1 };
        self.on_taken(price.total().saturating_mul(weight));
    }

    pub fn on_close(&mut self) {
        (self.flat_refusals, self.probes) = (0, 0);
    }

    pub fn observe(&mut self, now: Instant, evidence: Evidence) {
        self.judge(now);
        match evidence {
            Evidence::Forged => {
                self.set_score(FORGER);
                return self.blamed = true;
            }
            Evidence::AuditFailed => {
                self.audit_penalty = (self.audit_penalty + AUDIT_PENALTY).min(MAX_AUDIT_PENALTY);
                return;
            }
            Evidence::AuditPassed => {
                self.audit_penalty = self.audit_penalty.saturating_sub(AUDIT_REWARD);
            }
            _ => {}
        }
        let round = self.round.get_or_insert(Round { ends: now + ROUND, ..Round::default() });
        let count = match evidence {
            Evidence::Refused => &mut round.refused,
            Evidence::Busy => &mut round.busy,
            Evidence::Dropped => &mut round.dropped,
            Evidence::Delayed => &mut round.delayed,
            _ => {
                (self.served, self.untested, self.unrequited, self.probes) = (true, 0, 0, 0);
                self.insistence = Insistence::default();
                self.next_probe = self.next_probe.min(now + ROUND);
                &mut round.served
            }
        };
        *count = count.saturating_add(1);
    }

    /// Closes the round if its time is up.
    pub fn judge(&mut self, now: Instant) {
        let Some(round) = self.round.take_if(|round| round.ends <= now) else { return };
        let took = std::mem::take(&mut self.took);
        (self.failed_last, self.excused) = (!round.passed(), round.is_excused());
        if round.passed() {
            self.audit_penalty = self.audit_penalty.saturating_sub(1);
            self.flat_refusals = 0;
            self.set_score((self.score + 1).min(PROVEN));
        } else if (took || self.is_on_trial()) && !self.excused {
            // A peer that is down takes nothing, so an outage of any length costs it one round.
            let fall = if self.served { 1 } else { 2 };
            self.set_score((self.score - fall).max(FAILING.min(self.score)));
            self.flat_refusals =
                if round.flatly_refused() { self.flat_refusals.saturating_add(1) } else { 0 };
            self.blamed |= self.failing && self.flat_refusals >= FLAT_REFUSALS;
        }
    }

    fn set_score(&mut self, score: i8) {
        self.score = score;
        self.failing = score <= FAILING || (self.failing && score < ACQUITTED);
        self.proven = score == PROVEN || (self.proven && !self.failing);
        self.blamed &= self.failing;
    }

    /// It has never served, and has taken enough to be probed. It is then judged to the end, or
    /// taking a little from each of many neighbours would never be noticed by any.
    pub fn is_on_trial(&self) -> bool {
        !self.served && self.probes > 0
    }

    /// Whether a peer that is asking for work should be probed. One that `needs_work` can better
    /// its standing only if we ask something of it.
    pub fn wants_probe(&self, now: Instant, needs_work: bool) -> bool {
        let patience = if self.served { SERVED_PROBE_UNITS } else { UNTESTED_PROBE_UNITS };
        let doubted = self.failed_last || self.failing || self.failed_audit();
        (needs_work || doubted || self.untested >= patience) && now >= self.probe_allowed()
    }

    /// When to probe a peer whether or not it asks for work: to end its trial, or to find that one
    /// that failed has recovered. In a `large` network a trial ends with a hold, and so
    /// with the second probe.
    pub fn follow_up(&self, large: bool) -> Instant {
        let open = if large { self.probes == 1 } else { !self.is_untested() };
        let undecided = self.failing || self.is_on_trial() && open;
        let is_recovering = self.served && !self.failed_last;
        if undecided && (!self.blamed || is_recovering) && self.probes < MAX_FOLLOW_UPS {
            self.probe_allowed()
        } else if self.failing && self.served {
            self.probe_allowed() + RARELY
        } else {
            Instant::MAX
        }
    }

    fn probe_allowed(&self) -> Instant {
        self.round.as_ref().map_or(self.next_probe, |round| round.ends.max(self.next_probe))
    }

    /// Lets a round pass before the next probe, or more if they have been in vain.
    pub fn on_probe(&mut self, now: Instant, stranger: bool, large: bool) {
        self.probes = self.probes.saturating_add(1);
        let gap = match () {
            () if self.blamed => self.probes.saturating_sub(1).saturating_mul(2),
            () if stranger && !self.served => self.probes.saturating_mul(3),
            () if large && !(self.served || self.failing) => {
                self.probes.saturating_sub(1).saturating_mul(4)
            }
            () => self.probes.saturating_sub(2 * FLAT_REFUSALS),
        };
        let gap = gap.clamp(1, MAX_PROBE_GAP);
        (self.untested, self.next_probe) = (0, now + ROUND * gap.into());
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
        assert_eq!(rounds(&mut Check::default(), || Evidence::Refused, Check::blamed), 4);
        let check = &mut Check { served: true, ..Check::default() };
        assert_eq!(rounds(check, || Evidence::Refused, Check::blamed), 8);
        assert_eq!(rounds(check, || Evidence::Served, |it| !it.failing()), 4);
        assert_eq!(rounds(check, || Evidence::Served, Check::proven), 8);
        assert_eq!(rounds(check, || Evidence::Dropped, Check::failing), 12);
        assert!(!check.proven());
        check.observe(Instant(0), Evidence::Forged);
        assert_eq!(rounds(check, || Evidence::Served, |it| !it.failing()), 12);
        check.observe(Instant(0), Evidence::AuditFailed);
        assert_eq!(rounds(check, || Evidence::AuditPassed, |it| !it.failed_audit()), 4);
    }

    #[test]
    fn slowness_and_overload_end_credit_as_soon_but_bring_blame_only_after_a_minute_of_refusals() {
        for evidence in [Evidence::Dropped, Evidence::Busy] {
            let check = &mut Check::default();
            assert_eq!(rounds(check, || evidence, Check::failing), 4);
            // However long it lasts, until the peer has been told.
            for _ in 0..1000 {
                check.on_taken(1);
                check.observe(Instant(0), evidence);
                check.judge(Instant(0) + ROUND);
            }
            assert_eq!((0..).find(|&it| check.on_refused(Instant(0) + ROUND * it)), Some(60));
        }
    }

    #[test]
    fn an_outage_costs_one_round() {
        let mut check = Check { served: true, ..Check::default() };
        check.on_taken(1);
        (0..600).for_each(|second| check.observe(Instant(second * 1_000_000), Evidence::Dropped));
        assert_eq!(check.score, UNTESTED - 1);
    }

    #[test]
    fn the_computed_error_rate_matches_the_test_itself() {
        let (p, runs) = (0.4, 2000);
        let mut rng = fastrand::Rng::with_seed(1);
        let mut evidence = || if rng.f64() < p { Evidence::Dropped } else { Evidence::Served };
        let proven = || Check { score: PROVEN, served: true, ..Check::default() };
        let total: u64 =
            (0..runs).map(|_| rounds(&mut proven(), &mut evidence, Check::failing)).sum();
        let ratio = false_conviction_rate(p) * total as f64 / f64::from(runs);
        assert!((0.93..1.07).contains(&ratio), "{ratio}");
        assert!(false_conviction_rate(0.05) < 5e-16 && false_conviction_rate(0.1) < 3e-12);
    }
}
