//! The system's clocks, as the core counts them.

use std::time::{Instant, SystemTime};

use base::{Now, Stamp};

/// Counts from its start.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn instant(&self) -> base::Instant {
        base::Instant(0) + self.0.elapsed()
    }

    pub fn read(&self) -> Now {
        Now { instant: self.instant(), wall: wall() }
    }
}

pub fn wall() -> Stamp {
    Stamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
