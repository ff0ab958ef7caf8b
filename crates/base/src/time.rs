//! Time as plain numbers, so that the core can be told it. Both clocks count microseconds.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! clock {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            pub const MAX: Self = Self(u64::MAX);
        }

        impl Add<Duration> for $name {
            type Output = Self;
            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(micros(span)))
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;
            #[inline]
            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(micros(span)))
            }
        }

        /// Zero if `earlier` is in fact later.
        impl Sub for $name {
            type Output = Duration;
            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

clock!(
    /// Monotonic time, which means nothing to another process. All timers and budgets use it.
    Instant
);
clock!(
    /// Time since the Unix epoch on some node's clock, which may be wrong.
    Stamp
);

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    pub wall: Stamp,
}

#[inline]
fn micros(span: Duration) -> u64 {
    span.as_secs().saturating_mul(1_000_000).saturating_add(span.subsec_micros().into())
}
