//! The machine's two clocks, in the terms of `base`, which reads none itself.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use base::{Now, Stamp};

pub fn wall_clock() -> Stamp {
    Stamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now() -> Now {
    Now { instant: monotonic(Instant::now()), wall: wall_clock() }
}

pub fn monotonic(instant: Instant) -> base::Instant {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    base::Instant(0) + instant.saturating_duration_since(*START)
}
