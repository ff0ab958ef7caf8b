//! What the arrival clock has shown at some counts of the last retention. It may have stepped since,
//! which has made no message older, and has closed no chapter to a writer that did not hear of it.

use std::time::Duration;

use base::{Instant, Stamp};
use serde::{Deserialize, Serialize};

use crate::wire::chapter::SMALL_STEP;

/// How many are taken in a retention.
const PER_RETENTION: u32 = 16;
/// No more of a fellow's are heeded. It has more only after the retention has grown.
pub const MAX_TOLD: usize = 4 * PER_RETENTION as usize;

/// Each is a count and the clock, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readings(Vec<(Stamp, Stamp)>);

impl Readings {
    pub fn is_due(&self, count: Stamp, retention: Duration) -> bool {
        self.0.last().is_none_or(|last| count - last.0 >= retention / PER_RETENTION)
    }

    pub fn add(&mut self, count: Stamp, clock: Stamp, retention: Duration) {
        self.0.retain(|it| count - it.0 <= retention);
        self.0.push((count, clock));
    }

    /// Adds the `last` reading before a step, or all that came since the one before would seem older.
    pub fn end_run(&mut self, last: (Stamp, Stamp)) {
        if self.has_room() && self.0.last().is_none_or(|it| it.0 < last.0) {
            self.0.push(last);
        }
    }

    /// Moves those from the count `since` on to counts that are later `by` so much.
    pub fn postpone(&mut self, since: Stamp, by: Duration) {
        self.0.iter_mut().filter(|it| it.0 >= since).for_each(|it| it.0 = it.0 + by);
    }

    /// For one more than the regular ones. Any fellow can make the clock step.
    fn has_room(&self) -> bool {
        self.0.len() < MAX_TOLD - PER_RETENTION as usize
    }

    /// For a fellow, whose own count differs.
    pub fn to_ages(&self, count: Stamp) -> Vec<(Duration, Stamp)> {
        self.0.iter().map(|it| (count - it.0, it.1)).collect()
    }

    pub fn from_ages(ages: &[(Duration, Stamp)], count: Stamp) -> Self {
        Self(ages.iter().map(|it| (count - it.0, it.1)).collect())
    }

    /// Fills the times before `now` that it has missed, from its fellows'. It goes by the second lowest,
    /// so that one of them can neither hide an expiry nor, beside two honest ones, a step.
    pub fn learn(&mut self, told: &[Self], now: Stamp, retention: Duration) {
        let mut counts: Vec<_> = told.iter().flat_map(|it| &it.0).map(|it| it.0).collect();
        counts.retain(|&count| {
            let before = self.0.iter().rfind(|it| it.0 <= count + SMALL_STEP);
            let is_missed = before.is_none_or(|it| count - it.0 >= retention / PER_RETENTION);
            is_missed && count + SMALL_STEP < now && now - count <= retention
        });
        counts.sort_unstable();
        for count in counts.into_iter().rev() {
            let mut clocks: Vec<_> = told.iter().map(|it| it.at(count)).collect();
            clocks.sort_unstable();
            let Some(&clock) = clocks.get(1).filter(|it| **it < Stamp::MAX) else { continue };
            let next = self.0.partition_point(|it| it.0 < count);
            let is_due =
                self.0.get(next).is_none_or(|it| it.0 - count >= retention / PER_RETENTION);
            if is_due || self.has_room() && clock + SMALL_STEP < self.at(count) {
                self.0.insert(next, (count, clock));
            }
        }
    }

    /// The most that the clock showed at an earlier `count`, going by the next reading.
    pub fn at(&self, count: Stamp) -> Stamp {
        self.0.iter().find(|it| it.0 >= count).map_or(Stamp::MAX, |it| it.1 - (it.0 - count))
    }

    /// What the clock would show at `count`, if it had not stepped for at least so `long`.
    pub fn unstepped(&self, count: Stamp, long: Duration) -> Stamp {
        let before = self.0.iter().rfind(|it| count - it.0 >= long).or(self.0.first());
        before.map_or(Stamp(0), |it| it.1 + (count - it.0))
    }
}

/// Since when the clock has gained no more than a [`SMALL_STEP`], and what it showed then.
pub struct Calm(Instant, Stamp);

impl Calm {
    pub fn new(now: Instant) -> Self {
        Self(now, Stamp(0))
    }

    pub fn note(&mut self, now: Instant, clock: Stamp) {
        if self.lasted(now, clock).is_none() {
            *self = Self(now, clock);
        }
    }

    /// `None` if the clock has just stepped.
    pub fn lasted(&self, now: Instant, clock: Stamp) -> Option<Duration> {
        Some(now - self.0).filter(|lasted| clock <= self.1 + *lasted + SMALL_STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    #[test]
    fn a_newcomer_learns_of_a_step_whatever_one_fellow_says() {
        let (day, retention) = (|number: u32| Stamp(0) + (100 + number) * DAY, 16 * DAY);
        let clock = |number| day(number) + if number < 8 { Duration::ZERO } else { 1000 * DAY };
        let honest = Readings((0..16).map(|it| (day(it), clock(it))).collect());
        for lie in [Stamp(1), day(9999)] {
            let liar = Readings((0..16).rev().map(|it| (day(it), lie)).collect());
            let mut own = Readings::default();
            own.learn(&[liar, honest.clone(), honest.clone()], day(16), retention);
            assert_eq!(own, honest);
            assert_eq!(own.unstepped(day(16), 9 * DAY), day(16));
        }
    }
}
