//! The arrival clock that keepers share, however wrong their wall clocks are.
//!
//! A cursor's mark on one keeper must be a safe start for reading another, and a copy is dated by
//! its age. So fellows keep to the fastest of their clocks. Each step forward holds up
//! publishes, so a store that starts takes the clock of those that run. If all are
//! starting, they go on from what they saved, by as long as their wall clocks say they were down.
//!
//! A cursor may hold a mark from a keeper that ran on meanwhile, and then lost its disk. So each
//! store saves a *horizon*, behind which it will never start, and a keeper stamps only what lies
//! before the horizons of three keepers.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Now, Stamp};
use serde::{Deserialize, Serialize};
use store::{RENEWED, in_range};

/// The year 2500: the latest that a wall clock or one fellow can put the clock to at once. A limit
/// that went by our own wall clock would split the keepers.
const CEILING: Stamp = Stamp(16_725_225_600_000_000);
/// Beyond that, one fellow can lead us by this much, which covers a start after an outage...
const MAX_LEAD: Duration = Duration::from_secs(24 * 3600);
/// ...and this many times as fast as time passes. Liars would take centuries to use the clock up.
const MAX_PACE: u32 = 1000;
/// The latest that any number of fellows can put it to. It then has 73,000 years to run.
const LAST: Stamp = Stamp(RENEWED.0 / 2 * 3);
/// A larger step is passed on at once.
const NEWS: Duration = Duration::from_secs(1);
/// The most that a wall clock is believed about an outage.
const MAX_OUTAGE: Duration = Duration::from_secs(12 * 3600);
/// How far a horizon lies beyond the save that set it.
pub(crate) const HORIZON: Duration = Duration::from_secs(300);
/// The most time between saves.
const RENEWAL: Duration = Duration::from_secs(60);
/// A publish must lie this far before the horizons, since its copies can be stamped later.
pub(crate) const COPY_MARGIN: Duration = Duration::from_secs(17);
/// Three keepers' clocks must have come this near to a stamp. A mark further ahead could lie beyond
/// the date of a later copy from one of them.
pub(crate) const MAX_LAG: Duration = Duration::from_secs(3);

/// The shared clock and our wall clock, at one moment when the first was in use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    time: Stamp,
    wall: Stamp,
}

impl Anchor {
    fn project(self, wall: Stamp) -> Stamp {
        self.time + (wall - self.wall).min(MAX_OUTAGE)
    }

    fn horizon(self) -> Stamp {
        self.time + HORIZON
    }
}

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
    /// The last that was saved.
    anchor: Option<Anchor>,
    /// The horizon in each unfinished save.
    saving: VecDeque<Stamp>,
    /// The one that is on disk.
    pub horizon: Stamp,
    /// What the machine's memory was last told, and when.
    noted: Option<(Stamp, Instant)>,
    /// How far one fellow could lead it beyond the ceiling, and when that was.
    leeway: (Stamp, Instant),
}

impl Clock {
    pub fn new(now: Now, last_arrival: Stamp, anchor: Option<Anchor>) -> Self {
        let anchor = anchor.map(|anchor| Anchor { time: in_range(anchor.time), ..anchor });
        let resumed = anchor.map(|anchor| anchor.project(now.wall).max(anchor.horizon()));
        let reading = match last_arrival.max(resumed.unwrap_or_default()) {
            Stamp(0) => Reading { basis: Basis::Wall, time: now.wall.min(CEILING) },
            time => Reading { basis: Basis::LastArrival, time },
        };
        let (saving, horizon, noted) = Default::default();
        Self {
            reading,
            at: now.instant,
            anchor,
            saving,
            horizon,
            noted,
            leeway: (Stamp::MAX, now.instant),
        }
    }

    /// Goes on from where the last process's clock would be by now.
    pub fn carry_on(&mut self, time: Stamp) {
        self.reading = Reading { basis: Basis::InUse, time: in_range(time) };
        self.noted = Some((Stamp(0), self.at));
    }

    /// Whether the clock, which shows `time`, has passed what a start after a crash would carry on from.
    /// Before a span is `ready`, it may yet be behind the last life's marks.
    pub fn needs_noting(
        &mut self,
        now: Instant,
        time: Stamp,
        ready: impl FnOnce() -> bool,
    ) -> bool {
        let needed = self.noted.map_or_else(ready, |(noted, at)| time > noted + (now - at));
        self.noted = needed.then_some((time, now)).or(self.noted);
        needed
    }

    /// Whether the horizon draws near, or a start now would misjudge the clock.
    pub fn needs_saving(&self, now: Now) -> bool {
        let Reading { basis, time } = self.read(now.instant);
        let near = |other: Stamp| (time - other).max(other - time) <= NEWS;
        let holds = |anchor: Anchor| time - anchor.time < RENEWAL && near(anchor.project(now.wall));
        basis == Basis::InUse && !self.anchor.is_some_and(holds)
    }

    /// Returns what to save for the next start.
    pub fn anchor(&mut self, now: Now) -> Option<Anchor> {
        if let Reading { basis: Basis::InUse, time } = self.read(now.instant) {
            self.anchor = Some(Anchor { time, wall: now.wall });
        }
        self.saving.push_back(self.anchor.map(Anchor::horizon).unwrap_or_default());
        self.anchor
    }

    /// Takes the end of `count` saves. Returns whether fellows may be waiting for the new horizon.
    pub fn saved(&mut self, count: usize) -> bool {
        let Some(horizon) = self.saving.drain(..count).next_back() else { return false };
        horizon - std::mem::replace(&mut self.horizon, horizon) > RENEWAL + NEWS
    }

    pub fn is_in_use(&self) -> bool {
        self.reading.basis == Basis::InUse
    }

    pub fn read(&self, now: Instant) -> Reading {
        Reading { time: self.reading.time + (now - self.at), ..self.reading }
    }

    pub fn start_using(&mut self) {
        self.reading.basis = Basis::InUse;
    }

    /// The latest time that a fellow's word can put the clock to, if enough others have `confirmed` one.
    pub fn credible(&mut self, now: Instant, confirmed: Stamp) -> Stamp {
        let (own, (leeway, at)) = (self.read(now).time, self.leeway);
        let leeway = (leeway + (now - at).saturating_mul(MAX_PACE)).clamp(own, own + MAX_LEAD);
        self.leeway = (leeway, now);
        leeway.max(confirmed.min(LAST)).max(CEILING)
    }

    /// Restates `ages` that were measured at `theirs`, by a clock whose last step we may not have
    /// heard of. They would otherwise date copies that much too early.
    pub fn adapt_ages(
        &mut self,
        now: Instant,
        theirs: Stamp,
        cap: Stamp,
        ages: Vec<&mut Duration>,
    ) {
        let Some(newest) = ages.iter().map(|age| theirs - **age).max() else { return };
        self.follow(now, Reading { time: newest.min(cap), ..self.reading });
        let lead = theirs - self.reading.time;
        ages.into_iter().for_each(|age| *age = age.saturating_sub(lead));
    }

    /// Returns whether fellows should hear of the result.
    pub fn follow(&mut self, now: Instant, other: Reading) -> bool {
        let own = self.read(now);
        self.at = now;
        self.reading = own.max(other);
        self.reading.time - own.time > NEWS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_lies_leaves_the_clock_room_to_run() {
        let start = Now { instant: Instant(0), wall: Stamp::MAX };
        let mut clock = Clock::new(start, Stamp(0), None);
        for second in (0..365 * 86_400).step_by(10) {
            let now = start.instant + Duration::from_secs(second);
            let time = clock.credible(now, Stamp(0));
            clock.follow(now, Reading { basis: Basis::InUse, time });
        }
        assert!(clock.reading.time < Stamp(CEILING.0 * 3));
    }

    #[test]
    fn a_copy_is_never_dated_before_its_arrival_at_the_source() {
        let (now, seconds) =
            (Now { instant: Instant(0), wall: Stamp(1 << 40) }, Duration::from_secs);
        for (ahead, age) in [(0, 30), (20, 30), (60, 30)] {
            let (mut clock, theirs) = (Clock::new(now, Stamp(0), None), now.wall + seconds(ahead));
            let mut adapted = seconds(age);
            clock.adapt_ages(now.instant, theirs, Stamp::MAX, vec![&mut adapted]);
            assert_eq!(clock.read(now.instant).time - adapted, theirs - seconds(age));
        }
    }
}
