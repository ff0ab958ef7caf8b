//! The node's clock as far as it can be known, and the stamps that messages get from it.
//!
//! A greeting may have waited, so it shows only the earliest that the clock can read. One that we asked
//! for also shows the latest. A message is stamped with the latest, and its publish ends once the earliest
//! has passed that. So its time lies within the call, and it keeps its order with any other publish.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use crate::wire::Stamp;

/// A node takes a stamp for ten minutes, and this leaves one for the way there.
pub const STAMP_LIFE: Duration = Duration::from_secs(9 * 60);
/// A node takes a stamp up to 2 s ahead of its clock.
const LEAD: Micros = 1_000_000;
/// Or as far ahead of a message that it has shown, if that is within 10 s of its clock.
const FOLLOWED: Micros = 8_000_000;
/// Two clocks part by at most one in this many.
const DRIFT: Micros = 5000;
/// A wait looks this often for what greetings have shown since.
const GLANCE: Micros = 20_000;

type Micros = i128;

pub struct Clock {
    origin: Instant,
    state: Mutex<State>,
}

/// The first three are readings of the node's clock, less the time since the origin.
#[derive(Default)]
struct State {
    earliest: Micros,
    latest: Micros,
    last_greeting: Micros,
    /// When the bounds were last widened for drift.
    widened: Micros,
    last_stamp: Micros,
    /// The times of the topics whose messages are further ahead than that may be.
    ahead: HashMap<String, Micros>,
    jumps: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { origin: Instant::now(), state: Mutex::default() }
    }
}

impl Clock {
    /// Microseconds on this machine's steady clock, from 1 up.
    pub fn steady(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64 + 1
    }

    /// Takes the time from a greeting. If we `asked` for it, that was at this steady time.
    pub fn set(&self, now: u64, asked: Option<u64>) {
        let (mut state, steady) = self.state();
        let earliest = Micros::from(now) - steady;
        let drift = (steady - state.widened) / DRIFT;
        let (low, high) = (state.earliest - drift, state.latest + drift);
        let width = state.latest - state.earliest;
        (state.earliest, state.latest) = match asked.map(|at| Micros::from(now) - Micros::from(at))
        {
            Some(latest) if earliest <= high && low <= latest => {
                (low.max(earliest), high.min(latest))
            }
            // An older node gives no other kind, so these must not widen the bounds.
            None if earliest <= high => (low.max(earliest), high.min(low.max(earliest) + width)),
            // The node's clock has been set, or this machine has slept.
            latest => {
                state.jumps += 1;
                (earliest, latest.unwrap_or(earliest + width))
            }
        };
        (state.last_greeting, state.widened) = (earliest, steady);
    }

    /// How often the node's clock has turned out to be elsewhere than it was thought to be.
    pub fn jumps(&self) -> u64 {
        self.state().0.jumps
    }

    /// A greeting is old when it arrives, so without this a reply could precede what it answers.
    pub fn observe(&self, sent_at: u64) {
        let (mut state, steady) = self.state();
        if Micros::from(sent_at) <= steady + state.latest + LEAD {
            state.last_stamp = state.last_stamp.max(sent_at.into());
        }
    }

    /// Later than every stamp before it, and than the messages read so far.
    pub fn stamp(&self) -> Stamp {
        let (mut state, steady) = self.state();
        state.last_stamp = (steady + state.latest).max(state.last_stamp + 1);
        Stamp { sent_at: state.last_stamp as u64, salt: fastrand::u32(..) }
    }

    /// Notes a message of `topic`. One from a fast clock moves the stamps of that topic alone.
    pub fn follow(&self, topic: &str, sent_at: SystemTime) {
        let time = sent_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.follow_within(topic, time.as_micros() as Micros, FOLLOWED);
    }

    /// Takes the node's word for the time of `topic`.
    pub fn catch_up(&self, topic: &str, time: u64) {
        self.follow_within(topic, time.into(), u64::MAX.into());
    }

    fn follow_within(&self, topic: &str, time: Micros, lead: Micros) {
        let (mut state, steady) = self.state();
        let now = steady + state.latest;
        if time > state.last_stamp && time <= now + lead {
            state.ahead.retain(|_, latest| *latest >= now - LEAD);
            let latest = state.ahead.entry(topic.to_owned()).or_default();
            *latest = time.max(*latest);
        }
    }

    /// A [stamp](Self::stamp) that also follows the messages of `topic`.
    pub fn stamp_for(&self, topic: &str) -> Stamp {
        let mut stamp = self.stamp();
        if let Some(latest) = self.state().0.ahead.get_mut(topic) {
            *latest = Micros::from(stamp.sent_at).max(*latest + 1);
            stamp.sent_at = *latest as u64;
        }
        stamp
    }

    /// Waits until the node is sure not to find `stamp` too far ahead.
    pub async fn approach(&self, topic: &str, stamp: Stamp) {
        let time = Micros::from(stamp.sent_at);
        let is_followed = {
            let (state, _) = self.state();
            time > state.last_stamp && state.ahead.contains_key(topic)
        };
        if !is_followed {
            self.reach(time - LEAD).await;
        }
    }

    /// Waits until the node's clock is sure to have passed `stamp`.
    pub async fn pass(&self, stamp: Stamp) {
        self.reach(Micros::from(stamp.sent_at) + 1).await;
    }

    async fn reach(&self, time: Micros) {
        while let Some(rest) = self.time_until(time) {
            tokio::time::sleep(Duration::from_micros(rest.min(GLANCE) as u64)).await;
        }
    }

    /// `None` also for a time that is so far ahead that the node's clock must have been set back.
    fn time_until(&self, time: Micros) -> Option<Micros> {
        let (state, steady) = self.state();
        let rest = time - steady - state.earliest;
        (rest > 0 && time <= steady + state.latest + 2 * LEAD).then_some(rest)
    }

    /// Whether the clock explains a refusal of `stamp`. If so, stamps start again from now.
    pub fn disowns(&self, stamp: Stamp) -> bool {
        let (mut state, steady) = self.state();
        // The node greets before such a refusal, and the answer to our asking comes after it.
        if state.earliest > state.last_greeting + LEAD {
            state.latest -= state.earliest - state.last_greeting;
            state.earliest = state.last_greeting;
        }
        if state.last_stamp > steady + state.latest + LEAD {
            state.last_stamp = 0;
        }
        let (now, life) = (steady + state.earliest, STAMP_LIFE.as_micros() as Micros);
        let is_disowned = !(now - life..=now + LEAD).contains(&stamp.sent_at.into());
        if is_disowned {
            state.ahead.clear();
        }
        is_disowned
    }

    /// With the steady time.
    fn state(&self) -> (MutexGuard<'_, State>, Micros) {
        (self.state.lock().expect("nothing panics while it holds the lock"), self.steady().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const HOUR: u64 = 3600 * SECOND;

    /// It has run for a minute.
    fn clock() -> Clock {
        Clock { origin: Instant::now() - Duration::from_secs(60), ..Clock::default() }
    }

    #[test]
    fn a_greeting_that_waited_sets_nothing_back_but_one_that_was_asked_for_does() {
        let clock = clock();
        clock.set(HOUR, Some(clock.steady()));
        [3, 1, 1].into_iter().for_each(|waited_s| clock.set(HOUR - waited_s * SECOND, None));
        assert!(clock.time_until((HOUR - 1000).into()).is_none());
        clock.set(HOUR / 2, Some(clock.steady()));
        assert!(clock.stamp().sent_at < HOUR);
    }

    #[test]
    fn a_first_greeting_that_waited_puts_no_message_out_of_order() {
        let (clock, sent_otherwise) = (clock(), HOUR);
        clock.set(HOUR - 30 * SECOND, Some(clock.steady() - 30 * SECOND));
        let stamp = clock.stamp();
        assert!(stamp.sent_at >= sent_otherwise, "it precedes a message that was acknowledged");
        // The greeting may as well have been asked for late, and the stamp be far ahead.
        assert!(clock.time_until(stamp.sent_at.into()).is_some());
        clock.set(stamp.sent_at, None);
        assert!(clock.time_until(stamp.sent_at.into()).is_none());
    }

    #[test]
    fn greetings_that_nobody_asked_for_do_not_widen_the_bounds() {
        let clock = clock();
        clock.set(HOUR, Some(clock.steady()));
        let width = |state: &State| state.latest - state.earliest;
        let before = width(&clock.state().0);
        clock.state().0.widened -= 60_000_000;
        clock.set(HOUR, None);
        assert!(width(&clock.state().0) <= before);
    }

    #[test]
    fn stamps_follow_what_was_read_but_not_a_wrong_clock() {
        let clock = clock();
        clock.set(HOUR, Some(clock.steady()));
        clock.observe(HOUR + 900_000);
        clock.observe(2 * HOUR);
        assert!((HOUR + 900_001..2 * HOUR).contains(&clock.stamp().sent_at));

        clock.set(2 * HOUR, None);
        let ahead = clock.stamp();
        assert!(!clock.disowns(ahead));
        clock.set(HOUR, None);
        assert!(clock.disowns(ahead) && clock.stamp().sent_at < 2 * HOUR);
    }
}
