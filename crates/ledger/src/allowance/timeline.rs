//! The time by which use lapses.
//!
//! It follows the monotonic clock. The wall clock only tells how long the node was down, as far as the
//! neighbours' clocks bear that out. So what is saved is how far the two are apart, and a wall clock
//! that is corrected holds nothing up.

use std::time::Duration;

use base::{Instant, Now, Stamp, codec};

/// No meter has an empty key.
pub(super) const KEY: &[u8] = &[];
/// A smaller step of the wall clock is not worth a save.
const STEP: Duration = Duration::from_secs(1);

pub(super) struct Timeline {
    started: Now,
    /// The start by this node's clock alone, until the neighbours' have reached it.
    claimed: Option<Stamp>,
    /// The microseconds that it was ahead of the wall clock before this start.
    first_lead: i64,
    /// The same, as saved.
    lead: i64,
}

impl Timeline {
    /// It goes on from the `newest` use. Releases before it had a lead saved none.
    pub fn resume(now: Now, saved: Option<&[u8]>, newest: Option<Stamp>) -> Self {
        let lead = saved.and_then(|bytes| codec::decode(bytes).ok()).unwrap_or(0);
        let claimed = Stamp(now.wall.0.saturating_add_signed(lead));
        let wall = newest.unwrap_or(claimed);
        let claimed = Some(claimed).filter(|it| *it > wall);
        Self { started: Now { wall, ..now }, claimed, first_lead: lead, lead }
    }

    pub fn at(&self, now: Instant) -> Stamp {
        self.started.wall + (now - self.started.instant)
    }

    /// Takes the time by the neighbours' clocks too. Returns the value to save, if the wall clock has moved.
    pub fn compare(&mut self, now: Now, theirs: impl Fn() -> Option<Stamp>) -> Option<Vec<u8>> {
        if let Some(claimed) = self.claimed {
            let theirs = Stamp(theirs()?.0.saturating_add_signed(self.first_lead));
            let borne_out = theirs + STEP - (now.instant - self.started.instant);
            self.started.wall = borne_out.clamp(self.started.wall, claimed);
            self.claimed.take_if(|it| *it <= borne_out);
        }
        let at = self.at(now.instant);
        let new_lead = |wall: Stamp| {
            let lead = at.0.wrapping_sub(wall.0) as i64;
            (lead.abs_diff(self.lead) > STEP.as_micros() as u64).then_some(lead)
        };
        // A lead over a clock that is behind would count as time that has passed, once that is right.
        self.lead = new_lead(now.wall).and_then(|_| new_lead(now.wall.max(theirs()?)))?;
        Some(codec::encode(&self.lead))
    }
}
