//! The system's clocks, as the core counts them.

use std::time::{Duration, Instant, SystemTime};

use base::{Now, Stamp};

/// Further ahead than this, a wake-up is asked for again before it is due.
const HORIZON: Duration = Duration::from_secs(3600);

pub struct Clock {
    start: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { start: Instant::now() }
    }

    pub fn read(&self, now: Instant) -> Now {
        Now { instant: base::Instant(0) + (now - self.start), wall: wall() }
    }

    /// When the core's clock will show `instant`.
    pub fn when(&self, now: Instant, instant: base::Instant) -> Instant {
        let elapsed = now - self.start;
        self.start + Duration::from_micros(instant.0).min(elapsed + HORIZON)
    }
}

pub fn wall() -> Stamp {
    Stamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
