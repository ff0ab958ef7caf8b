//! The two orders in which a node has its rooms' messages. Both are plain integers in text and on disk.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, Sub};
use std::str::FromStr;

use base::Stamp;
use serde::{Deserialize, Serialize};

macro_rules! place {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// Below all that are given out, and above them.
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);
        }

        /// It saturates, since a client may name any.
        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;
            fn sub(self, steps: u64) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }

        impl From<$name> for u64 {
            fn from(it: $name) -> Self {
                it.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;
            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    };
}

place!(
    /// Where a message stands in a node's pages. It never changes, and keeps close to the message's time.
    Position
);
place!(
    /// When a node came to show something: each change gets the next. A cursor of `updates` is one.
    Number
);

impl Position {
    /// Where a message of this time stands, unless it comes late or the place is taken.
    pub const fn at(time: Stamp) -> Self {
        Self(time.0)
    }

    pub const fn time(self) -> Stamp {
        Stamp(self.0)
    }
}
