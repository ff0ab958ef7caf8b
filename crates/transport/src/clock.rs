//! The system's clocks, as the core counts them.

use std::time::{Duration, SystemTime};

use base::{Now, Stamp};
use rustix::time::{ClockId, clock_gettime};

/// Linux's monotonic clock stands still while the machine is suspended.
#[cfg(target_os = "linux")]
const COUNTS_SLEEP: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const COUNTS_SLEEP: ClockId = ClockId::Monotonic;

/// Counts from its start.
#[derive(Clone, Copy)]
pub struct Clock(Duration);

impl Clock {
    pub fn start() -> Self {
        Self(uptime())
    }

    pub fn instant(&self) -> base::Instant {
        base::Instant(0) + uptime().saturating_sub(self.0)
    }

    pub fn read(&self) -> Now {
        Now { instant: self.instant(), wall: wall() }
    }
}

/// It counts sleep, so that to the core a suspended machine is only a paused process.
pub fn uptime() -> Duration {
    clock_gettime(COUNTS_SLEEP).try_into().unwrap_or_default()
}

pub fn wall() -> Stamp {
    Stamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
