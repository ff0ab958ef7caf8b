//! When to ask again: one timer and one budget, for spares and for retries alike.

use std::time::Duration;

use base::{Budget, Rate};

use crate::link::Family;

/// What a link is taken to take before any has been timed, in seconds.
const FIRST_GUESS: f32 = 0.1;
const MIN_HEDGE: Duration = Duration::from_millis(50);
const MAX_HEDGE: Duration = Duration::from_millis(1500);

/// While all round trips are late, one that is no later than this many times as much is no news.
const LATE_TRIPS: u32 = 8;

/// A job earns a tenth of a token. A node with little work has eight for one dead neighbour.
pub const BUDGET: Budget<Family> = Budget::new(Rate::new(0.2, 10.0), 0.1);

/// How long a write and a read take for each link that they cross, and back.
#[derive(Default)]
pub struct Pace {
    estimates: [Option<Estimate>; 2],
    /// How much too long all round trips are now.
    lateness: Duration,
}

/// A running mean and mean deviation, in seconds.
#[derive(Clone, Copy)]
struct Estimate {
    mean: f32,
    deviation: f32,
}

impl Pace {
    /// When an answer is late. Across relays, the last gets the time to turn to a spare first.
    pub fn hedge_after(&self, is_read: bool, relays: u8) -> Duration {
        let known = self.estimates[usize::from(is_read)].or(self.estimates[usize::from(!is_read)]);
        let Estimate { mean, deviation } =
            known.unwrap_or(Estimate { mean: FIRST_GUESS, deviation: 0.0 });
        let trip = Duration::from_secs_f32(mean);
        let direct = (trip + Duration::from_secs_f32(4.0 * deviation).max(trip / 2)).max(MIN_HEDGE);
        // A page has many packets to lose, and a spare only lists it, so it is worth waiting for.
        let direct = if is_read { 2 * direct } else { direct };
        (if relays == 0 { direct } else { 2 * direct + trip * relays.into() }).min(MAX_HEDGE)
            + LATE_TRIPS * self.lateness * u32::from(relays + 1)
    }

    pub fn lateness(&self) -> Duration {
        self.lateness
    }

    pub fn set_lateness(&mut self, lateness: Duration) {
        self.lateness = lateness;
    }

    /// A round trip waits at both its ends, so the longer of the two queues is a part of it.
    pub fn hidden_queue(&self) -> Duration {
        self.lateness * 2 / 3
    }

    pub fn record(&mut self, is_read: bool, took: Duration, relays: u8) {
        let each = took.min(MAX_HEDGE).as_secs_f32() / f32::from(relays + 1);
        let estimate = self.estimates[usize::from(is_read)]
            .get_or_insert(Estimate { mean: each, deviation: each / 8.0 });
        // A few that waited for a dead node must not put off the hedges of all the rest.
        let error = (each - estimate.mean).min(estimate.mean + 0.01);
        estimate.mean += error / 16.0;
        estimate.deviation += (error.abs() - estimate.deviation) / 16.0;
    }
}

/// What a job counts for in the [`BUDGET`], if its last proof met this queue.
pub fn worth(queued: Duration) -> f64 {
    MIN_HEDGE.saturating_sub(queued).div_duration_f64(MIN_HEDGE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_waits_until_its_relay_has_had_time_for_a_spare() {
        let (mut pace, trip) = (Pace::default(), Duration::from_millis(40));
        (0..50).for_each(|turn| pace.record(false, trip * (1 + turn % 2), turn as u8 % 2));
        let [relay, origin] = [0, 1].map(|relays| pace.hedge_after(false, relays));
        assert!(trip < relay && relay + 2 * trip < origin && origin < 5 * trip);
    }

    #[test]
    fn work_that_meets_queues_earns_no_retries() {
        let spendable = |queued| {
            let (mut budget, now) = (BUDGET, base::Instant(0));
            (0..405).for_each(|_| budget.earn(now, worth(queued)));
            (0..400).filter(|_| budget.spend(now, None)).count()
        };
        assert_eq!([Duration::ZERO, MIN_HEDGE].map(spendable), [38, 8]);
    }
}
