//! The node's clock as far as it can be known, and the stamps that messages get from it.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::wire::Stamp;

/// A node takes a stamp for ten minutes, and this leaves one for the way there.
pub const STAMP_LIFE: Duration = Duration::from_secs(9 * 60);
/// A node takes a stamp up to 2 s ahead of its clock.
const LEAD: Duration = Duration::from_secs(1);
/// Two clocks part by at most one in this many.
const DRIFT: u32 = 2000;

#[derive(Default)]
pub struct Clock(Mutex<State>);

/// Times are in microseconds.
#[derive(Default)]
struct State {
    /// The greeting that stamps go by.
    reading: Reading,
    latest: Reading,
    last_stamp: u64,
}

/// The time in a greeting, and when that was read.
#[derive(Clone, Copy, Default)]
struct Reading(Option<(u64, Instant)>);

impl Clock {
    /// Takes the time from a greeting. One that is behind may have waited to be read, and would put
    /// our messages before earlier ones. So it counts only as far as the clocks may have drifted.
    pub fn set(&self, now: u64) {
        let (mut state, reading) = (self.state(), Reading(Some((now, Instant::now()))));
        let drift = state.reading.0.map_or(Duration::ZERO, |(_, at)| at.elapsed() / DRIFT);
        if now + drift.as_micros() as u64 >= state.now() {
            state.reading = reading;
        }
        state.latest = reading;
    }

    /// A greeting is old when it arrives, so without this a reply could precede what it answers.
    pub fn witness(&self, sent_at: u64) {
        let mut state = self.state();
        if sent_at > state.last_stamp && sent_at <= state.now() + LEAD.as_micros() as u64 {
            state.last_stamp = sent_at;
        }
    }

    /// Later than every stamp before it, and than the messages read so far.
    pub fn stamp(&self) -> Stamp {
        let mut state = self.state();
        state.last_stamp = state.now().max(state.last_stamp.saturating_add(1));
        Stamp { sent_at: state.last_stamp, salt: fastrand::u32(..) }
    }

    /// Whether the clock explains a refusal of `stamp`. If so, stamps start again from now.
    pub fn disowns(&self, stamp: Stamp) -> bool {
        let mut state = self.state();
        if state.now() > state.latest.now() + LEAD.as_micros() as u64 {
            state.reading = state.latest;
        }
        let [now, sent_at] = [state.now(), stamp.sent_at].map(Duration::from_micros);
        if Duration::from_micros(state.last_stamp) > now + LEAD {
            state.last_stamp = 0;
        }
        !(now.saturating_sub(STAMP_LIFE)..=now + LEAD).contains(&sent_at)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl State {
    fn now(&self) -> u64 {
        self.reading.now()
    }
}

impl Reading {
    fn now(self) -> u64 {
        self.0.map_or(0, |(then, at)| then.saturating_add(at.elapsed().as_micros() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000;

    #[test]
    fn a_greeting_that_waited_sets_nothing_back_but_drift_does() {
        let clock = Clock::default();
        [0, 3, 1, 1].into_iter().for_each(|waited_s| clock.set(HOUR - waited_s * 1_000_000));
        assert!(clock.state().now() >= HOUR);
        let hour_ago = Instant::now() - Duration::from_secs(3600);
        clock.state().reading = Reading(Some((HOUR, hour_ago)));
        clock.set(2 * HOUR - 1000);
        assert_eq!(clock.state().reading.0.unwrap().0, 2 * HOUR - 1000);
    }

    /// Nothing shows how long the only greeting has waited.
    #[test]
    #[should_panic(expected = "it precedes a message that was acknowledged")]
    fn a_first_greeting_that_waited_puts_no_message_out_of_order() {
        let (clock, sent_otherwise) = (Clock::default(), HOUR);
        clock.set(0);
        assert!(
            clock.stamp().sent_at > sent_otherwise,
            "it precedes a message that was acknowledged"
        );
    }

    #[test]
    fn stamps_follow_what_was_read_but_not_a_wrong_clock() {
        let clock = Clock::default();
        clock.set(HOUR);
        clock.witness(HOUR + 900_000);
        clock.witness(2 * HOUR);
        assert!((HOUR + 900_001..2 * HOUR).contains(&clock.stamp().sent_at));

        clock.set(2 * HOUR);
        let ahead = clock.stamp();
        assert!(!clock.disowns(ahead));
        clock.set(HOUR);
        assert!(clock.disowns(ahead) && clock.stamp().sent_at < 2 * HOUR);
    }
}
