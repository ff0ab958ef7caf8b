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

use base::{COPIES, GROUP, Instant, Stamp};
use serde::{Deserialize, Serialize};

use crate::PROOF_LIFE;
use crate::context::Context;
use crate::memory::Disk;
use crate::settling::GATHER;
use crate::share::{Share, State};

/// What a home has missed, a spare has named to it by then.
const LAG: Duration = PROOF_LIFE.saturating_add(GATHER);
/// A home saves that it is sure only after so long, or a link that flaps would keep its disk busy.
const STEADY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whole {
    /// By the arrival clock.
    pub until: Stamp,
    /// That moves on by itself, so a saved one is older than it need be.
    lasts: bool,
    /// The stores that have come to the group since, and that we had never heard of.
    strangers: u8,
    #[serde(skip)]
    unsure_at: Instant,
    /// Since when it has seen five keepers without a break, and when it last did. A store that was away may
    /// have missed a smaller group, so this is not saved.
    #[serde(skip)]
    five: Option<(Stamp, Instant)>,
}

/// What a store knows of that just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certainty {
    Unsure,
    /// It is sure, but for what it is fetching.
    Busy,
    Sure,
}

/// Keeps what `share` remembers of that current. `clock` is the arrival clock.
pub(crate) fn follow(cx: &mut Context, Share { memory, state, .. }: &mut Share, clock: Stamp) {
    let certainty = match state {
        State::Ready(repair) => repair.certainty(memory),
        _ => Certainty::Unsure,
    };
    let (whole, now) = (&mut memory.whole, cx.now.instant);
    if certainty == Certainty::Unsure {
        whole.unsure_at = now;
    }
    let lasts = now - whole.unsure_at >= STEADY;
    if memory.disk == Disk::Damaged {
        whole.until = Stamp(0);
    } else if certainty == Certainty::Sure {
        whole.reach(clock - (now - cx.outages.last_heard()));
    }
    let is_apart = memory.keepers.iter().filter(|id| !cx.is_silent(id)).count() < COPIES;
    let since = whole.five.filter(|it| now - it.1 <= cx.unseen()).map(|it| it.0);
    let since = match state {
        State::Ready(_) => since.or(Some(clock)),
        State::CatchingUp(_) => since,
        State::Dormant | State::Former => None,
    };
    whole.five = since.filter(|_| memory.keepers.len() == GROUP && !is_apart).map(|it| (it, now));
    if std::mem::replace(&mut whole.lasts, lasts) != lasts {
        cx.saves.request();
    }
}

impl Whole {
    /// It was in touch with its fellows at this `time`.
    fn reach(&mut self, time: Stamp) {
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
