//! Keeps the work of streams from feeding an overload.
//!
//! A gate passes light use at any load, and a large network's nodes are nearly all light. But each has
//! dozens of streams, which try again for ever. So what they ask in vain of a busy network has a budget.

use std::time::Duration;

use base::{Bucket, Instant, Rate, Refusal};

const BUDGET: Rate = Rate::new(0.3, 24.0);
/// With less than this left, an errand must stake what its failure would cost.
const WARY: f64 = 16.0;
/// What each attempt costs of an errand that has failed under load.
const IN_VAIN: f64 = 3.0;
/// Keepers shed a contributor from this queue on. One that has met it costs a token, though it succeeds.
const SHEDDING: Duration = Duration::from_millis(400);
/// What any other success earns.
const EARNED: f64 = 0.5;

#[derive(Default)]
pub struct Restraint(Bucket);

/// How an errand of a stream has fared.
pub struct Outcome {
    pub result: Result<(), Refusal>,
    pub attempts: u8,
    pub queued: Duration,
    pub has_met_load: bool,
}

impl Restraint {
    /// Returns the errand's stake, if it may begin.
    pub fn admit(&mut self, now: Instant) -> Option<f64> {
        match self.0.left(now, BUDGET) >= WARY {
            true => Some(0.0),
            false => self.0.take(now, BUDGET, IN_VAIN).then_some(IN_VAIN),
        }
    }

    pub fn settle(&mut self, now: Instant, stake: f64, outcome: Outcome) {
        let cost = match outcome.result {
            Ok(()) if outcome.queued < SHEDDING => -EARNED,
            Ok(()) => 1.0,
            Err(_) if outcome.has_met_load => IN_VAIN * f64::from(outcome.attempts),
            Err(_) => 0.0,
        };
        let left = self.0.left(now, BUDGET);
        self.0.spend(now, BUDGET, (cost - stake).clamp(left - BUDGET.burst, left));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of ten errands a second begin in 100 s, if each ends so.
    fn begun(result: Result<(), Refusal>, queued_ms: u64, has_met_load: bool) -> usize {
        let (mut restraint, queued) = (Restraint::default(), Duration::from_millis(queued_ms));
        let begins = |&tenth: &u64| {
            let now = Instant(tenth * 100_000);
            let outcome = Outcome { result, attempts: 2, queued, has_met_load };
            restraint.admit(now).map(|stake| restraint.settle(now, stake, outcome)).is_some()
        };
        (0..1000).filter(begins).count()
    }

    #[test]
    fn only_work_that_fails_under_load_or_meets_long_queues_is_held_back() {
        assert_eq!(begun(Ok(()), 200, true), 1000);
        assert_eq!(begun(Err(Refusal::Unreachable), 0, false), 1000);
        assert!((40..60).contains(&begun(Ok(()), 500, true)));
        assert!((10..16).contains(&begun(Err(Refusal::Overloaded), 0, true)));
    }
}
