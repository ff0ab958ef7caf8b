//! How frames that wait for company spare packets, their own and their acknowledgements.
//!
//! Only another packet can show that one was lost. The next in the same direction does that for
//! nothing, so an acknowledgement is needed soon only for a segment that travels alone.

use std::mem::replace;
use std::time::Duration;

use base::Instant;

use super::contents::{Delay, LONGEST_UNANSWERED, Timing};
use super::trip::Timeouts;

/// From this backlog a node is short of CPU.
pub const BUSY: Duration = Duration::from_millis(12);
/// From this one, even a segment that nothing follows is acknowledged late. A lower one saves more
/// packets, but makes over one delivery in a hundred late: see `journal/who-shows-a-loss.md`.
const LAZY: Duration = Duration::from_millis(30);
/// Packets leave further apart by so many times what the backlog is above this, up to the longest.
const MERGING_BACKLOGS: u32 = 8;
const MERGING_FROM: Duration = Duration::from_millis(50);
const LONGEST_MERGING: Duration = Duration::from_secs(4);

/// How far apart packets leave, at the longer `backlog` of the two ends.
pub fn merging(backlog: Duration) -> Duration {
    (MERGING_BACKLOGS * backlog.saturating_sub(MERGING_FROM)).min(LONGEST_MERGING)
}

#[derive(Default)]
pub struct Thrift {
    /// When the last segment left, and whether another was right behind it.
    last: Instant,
    was_followed: bool,
}

impl Thrift {
    /// Call for each segment that leaves, after any [`Self::timing`].
    pub fn on_sent(&mut self, now: Instant) {
        self.last = now;
    }

    pub fn quiet_for(&self, now: Instant) -> Duration {
        now - self.last
    }

    /// For a segment whose loss should show `within` this time, and which may be `followed` at once.
    pub fn timing(
        &mut self,
        now: Instant,
        (within, followed): (Delay, bool),
        backlog: Duration,
        timeouts: Timeouts,
    ) -> Timing {
        let quiet_for = self.quiet_for(now);
        let follows = replace(&mut self.was_followed, followed) && quiet_for < timeouts.reordering;
        let merging = merging(backlog);
        if followed {
            // The next one puts that acknowledgement off, unless it is lost.
            Timing::WhenQuiet(timeouts.missed().into())
        } else if quiet_for > LONGEST_UNANSWERED && merging.is_zero() {
            // Nothing is likely to share an acknowledgement, so waiting would only cost a wake-up.
            Timing::Within(Delay::default())
        } else if follows || backlog >= LAZY {
            Timing::WhenQuiet(LONGEST_UNANSWERED.max(merging + LONGEST_UNANSWERED / 2).into())
        } else {
            Timing::WhenQuiet(within)
        }
    }
}
