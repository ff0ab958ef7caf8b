//! Tells a standing queue from a burst, or from a pause of the whole process.

use std::time::Duration;

use base::Instant;

/// A shorter wait is no queue.
const QUEUE: Duration = Duration::from_millis(4);
/// A queue stands once it has been there for this much longer than it has been away.
const STANDING: Duration = Duration::from_millis(100);
/// The most that the time between two samples counts for, so that a pause counts for little.
const STEP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Meter {
    sampled: Option<Instant>,
    queued_for: Duration,
    reported: Duration,
}

impl Meter {
    /// Takes the wait of the work that is next. Returns the delay to report, if there is news.
    pub fn observe(&mut self, now: Instant, wait: Duration) -> Option<Duration> {
        let elapsed = now - self.sampled.replace(now).unwrap_or(now);
        self.queued_for = match wait >= QUEUE {
            true => (self.queued_for + elapsed.min(STEP)).min(2 * STANDING),
            false => self.queued_for.saturating_sub(elapsed),
        };
        let delay = if self.queued_for >= STANDING { wait } else { Duration::ZERO };
        let last = std::mem::replace(&mut self.reported, delay);
        (!delay.is_zero() || !last.is_zero()).then_some(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples are the time and the wait, in milliseconds.
    fn reports(samples: impl Iterator<Item = (u64, u64)>) -> Vec<u128> {
        let (mut meter, start, ms) = (Meter::default(), Instant(0), Duration::from_millis);
        let delays = samples.filter_map(|(at, wait)| meter.observe(start + ms(at), ms(wait)));
        delays.map(|delay| delay.as_millis()).collect()
    }

    #[test]
    fn a_lasting_wait_is_reported_and_its_end_once() {
        let samples = (0..100).map(|step| (10 * step, if step < 12 { 80 } else { 0 }));
        assert_eq!(reports(samples), [80, 80, 0]);
    }

    #[test]
    fn the_work_that_a_pause_leaves_is_no_standing_queue() {
        let draining = (0..50).map(|step| (5000 + step, 5000 - 100 * step));
        assert_eq!(reports([(0, 0)].into_iter().chain(draining)), [0; 0]);
    }
}
