//! The machine's two clocks, in the terms of `base`, which reads none itself.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use base::{Now, Stamp};

/// Tells the time to a part of the node that the simulator runs too.
#[derive(Clone)]
pub struct Clock(Source);

#[derive(Clone)]
enum Source {
    Machine,
    Given(Arc<dyn Fn() -> Now + Send + Sync>),
}

impl Clock {
    pub fn new(read: impl Fn() -> Now + Send + Sync + 'static) -> Self {
        Self(Source::Given(Arc::new(read)))
    }

    pub fn machine() -> Self {
        Self(Source::Machine)
    }

    pub fn now(&self) -> Now {
        if let Source::Given(read) = &self.0 { read() } else { now() }
    }

    pub fn wall(&self) -> Stamp {
        if let Source::Given(read) = &self.0 { read().wall } else { wall_clock() }
    }

    pub fn instant(&self) -> base::Instant {
        if let Source::Given(read) = &self.0 { read().instant } else { monotonic(Instant::now()) }
    }

    pub fn since(&self, earlier: base::Instant) -> Duration {
        self.instant() - earlier
    }
}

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
