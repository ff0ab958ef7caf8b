//! The time by which use lapses.
//!
//! It follows the monotonic clock. The wall clock only tells how long the node was down, so what is
//! saved is how far the two are apart, and a wall clock that is corrected holds nothing up.

use std::time::Duration;

use base::{Instant, Now, Stamp, codec};

/// No meter has an empty key.
pub(super) const KEY: &[u8] = &[];
/// A smaller step of the wall clock is not worth a save.
const STEP: Duration = Duration::from_secs(1);

pub(super) struct Timeline {
    started: Now,
    /// The microseconds that it is ahead of the wall clock, as saved.
    lead: i64,
}

impl Timeline {
    /// It never goes back behind the `newest` use. Releases before it had a lead saved none.
    pub fn resume(now: Now, saved: Option<&[u8]>, newest: Stamp) -> Self {
        let lead = saved.and_then(|bytes| codec::decode(bytes).ok()).unwrap_or(0);
        let wall = Stamp(now.wall.0.saturating_add_signed(lead)).max(newest);
        Self { started: Now { wall, ..now }, lead }
    }

    pub fn at(&self, now: Instant) -> Stamp {
        self.started.wall + (now - self.started.instant)
    }

    /// Returns the value to save, if the wall clock has moved.
    pub fn compare(&mut self, now: Now) -> Option<Vec<u8>> {
        let lead = self.at(now.instant).0.wrapping_sub(now.wall.0) as i64;
        (lead.abs_diff(self.lead) > STEP.as_micros() as u64).then(|| {
            self.lead = lead;
            codec::encode(&lead)
        })
    }
}
