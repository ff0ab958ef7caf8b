//! The keepers' arrival clock, as a subscriber can tell it from its own.

use base::{Instant, Stamp};

/// The arrival clock showed `stamp` at that instant. It runs as ours does, but for steps forward.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    pub stamp: Stamp,
    pub at: Instant,
}

impl Sighting {
    /// What it shows at another `time`, earlier or later.
    pub fn reading(&self, time: Instant) -> Stamp {
        self.stamp + (time - self.at) - (self.at - time)
    }

    /// A report up to `mark` has come.
    pub fn note(&mut self, now: Instant, mark: Stamp) {
        *self = Self { stamp: self.reading(now).max(mark), at: now };
    }
}
