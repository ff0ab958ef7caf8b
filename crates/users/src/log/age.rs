//! Whether a copy is recent enough that the network has forgotten nothing since, when clocks may have been wrong.

use std::time::Duration;

use base::{Set, Stamp};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Time {
    /// By the neighbours' clocks, which may all be wrong.
    pub wall: Stamp,
    /// Since the machine was booted. `None` for a time from another boot, or from another machine.
    pub uptime: Option<Duration>,
}

/// The dates of the renewals that a run has seen, in that order.
#[derive(Default)]
pub struct Renewals(Set<Stamp>);

impl From<Stamp> for Time {
    fn from(wall: Stamp) -> Self {
        Self { wall, uptime: None }
    }
}

impl Time {
    fn until(self, now: Self) -> Option<Duration> {
        now.uptime?.checked_sub(self.uptime?)
    }

    /// Whether the network still has all that it has stored since. Dates tell only where the machine cannot.
    pub fn is_recent(self, now: Self, retention: Duration) -> bool {
        let by_date = || has_come(self.wall, now.wall, retention).then(|| now.wall - self.wall);
        self.until(now).or_else(by_date).is_some_and(|age| age < retention - slack(retention))
    }

    /// The same moment, by the clocks of `now`. A node that has just started has only its own to go by.
    pub fn as_of(self, now: Self) -> Self {
        let wall = self.until(now).map_or(self.wall.min(now.wall), |age| now.wall - age);
        Self { wall, ..self }
    }
}

impl Renewals {
    pub fn note(&mut self, date: Stamp) {
        self.0.insert(date);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether one of the first `count` is recent.
    pub fn vouch(&self, count: usize, now: Time, retention: Duration) -> bool {
        self.0.iter().take(count).any(|it| Time::from(*it).is_recent(now, retention))
    }

    pub fn is_due(&self, now: Stamp, retention: Duration) -> bool {
        !self.0.iter().any(|it| has_come(*it, now, retention) && now - *it <= slack(retention))
    }
}

/// For clocks that differ, and for the time between the copies of one message.
pub fn slack(retention: Duration) -> Duration {
    retention / 8
}

/// Otherwise the clocks were wrong then, or are now, and the date says nothing.
fn has_come(date: Stamp, now: Stamp, retention: Duration) -> bool {
    date <= now + slack(retention)
}
