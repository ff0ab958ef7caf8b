//! How long a home has held every acknowledged message.
//!
//! One that it lacks from before then was never acknowledged in its group, so readers have passed
//! its date without it. Unlike a [jury](crate::merge), this needs no fellow's word. If the home is
//! wrong, readers get again only what it had really missed. It overrides the marks of stores that have
//! [settled](crate::settling) a message apart from the rest.
//!
//! It knows too how long its group has had five keepers. Whoever has read from fewer since was on
//! stores that served apart.

use std::time::Duration;

use base::{Instant, Stamp};
use serde::{Deserialize, Serialize};

use crate::delays::{GATHER, PROOF_LIFE};

/// What a home has missed, a spare has named to it by then.
const LAG: Duration = PROOF_LIFE.saturating_add(GATHER);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whole {
    /// By the arrival clock.
    pub until: Stamp,
    /// That moves on by itself, so a saved one is older than it need be.
    pub lasts: bool,
    /// The stores that have come to the group since, and that we had never heard of.
    strangers: u8,
    #[serde(skip)]
    pub unsure_at: Instant,
    /// Since when it has seen five keepers without a break, and when it last did. A store that was away may
    /// have missed a smaller group, so this is not saved.
    #[serde(skip)]
    pub five: Option<(Stamp, Instant)>,
}

/// What a store knows of that just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certainty {
    Unsure,
    /// It is sure, but for what it is fetching.
    Busy,
    Sure,
}

impl Whole {
    /// It was in touch with its fellows at this `time`.
    pub fn reach(&mut self, time: Stamp) {
        (self.until, self.strangers) = (self.until.max(time - LAG), 0);
    }

    /// For a new group, with so many more `strangers`. With two we may have served apart from the
    /// network, on an old disk. All that it has had since must not be new to its readers.
    pub fn beside(self, strangers: usize) -> Self {
        match usize::from(self.strangers) + strangers {
            few @ 0..=1 => Self { strangers: few as u8, ..self },
            _ => Self { five: self.five, ..Self::default() },
        }
    }

    pub fn five_since(&self) -> Option<Stamp> {
        self.five.map(|it| it.0)
    }

    /// The process that saved it ran until `end`, at least.
    pub fn resume(&mut self, end: Stamp) {
        if std::mem::take(&mut self.lasts) {
            self.reach(end);
        }
    }
}
