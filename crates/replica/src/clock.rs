//! The arrival clock that keepers share, however wrong their wall clocks are.
//!
//! A cursor's mark on one keeper must be a safe start for reading another, and a copy is dated by
//! its age. So fellows keep to the fastest of their clocks. Each step forward could hide a message
//! from a cursor, so a store that starts takes the clock of those that run. If all are
//! starting, they go on from the last arrival. Only a new network looks at a wall clock.

use std::time::Duration;

use base::{Instant, Now, Stamp};
use serde::{Deserialize, Serialize};

/// A larger step is passed on at once.
const NEWS: Duration = Duration::from_secs(1);

/// The greater of two readings prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub basis: Basis,
    pub time: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Basis {
    Wall,
    LastArrival,
    /// Arrivals may have been stamped by it, so it cannot go back.
    InUse,
}

#[derive(Debug)]
pub(crate) struct Clock {
    reading: Reading,
    at: Instant,
}

impl Clock {
    pub fn new(now: Now, last_arrival: Stamp) -> Self {
        let reading = match last_arrival {
            Stamp(0) => Reading { basis: Basis::Wall, time: now.wall },
            time => Reading { basis: Basis::LastArrival, time },
        };
        Self { reading, at: now.instant }
    }

    pub fn read(&self, now: Instant) -> Reading {
        Reading { time: self.reading.time + (now - self.at), ..self.reading }
    }

    pub fn start_using(&mut self) {
        self.reading.basis = Basis::InUse;
    }

    /// Returns whether fellows should hear of the result.
    pub fn follow(&mut self, now: Instant, other: Reading) -> bool {
        let own = self.read(now);
        self.at = now;
        self.reading = own.max(other);
        self.reading.time - own.time > NEWS
    }
}
