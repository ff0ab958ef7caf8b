//! How long a link waits for one segment before it ends its generation.

use std::time::Duration;

use base::Instant;

use super::trip::Timeouts;
use super::{Broken, SILENT};

/// Tries on a sound link back off to this pause.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// How long a sound link may let nothing through: if nothing comes on it either, and anyway.
const SILENCE: Duration = Duration::from_secs(2);
const LONGEST_SILENCE: Duration = Duration::from_secs(8);
/// Each of those grows by so many times the link's slowness.
const SLOW_TRIPS: u32 = 8;
/// In an outage, tries on all the dead links would fill a machine. So each pause is then so many times the last.
const STEEP: u32 = 4;

#[derive(Default)]
pub struct Patience {
    strikes: u8,
    /// Those since anything came from the peer.
    unheard: u8,
    last: Instant,
    /// The longest that the pause since then counts for, so that a node that was itself stopped blames nobody.
    allowed: Duration,
    waited: Duration,
    /// The part of that since anything came from the peer.
    silent: Duration,
    /// The link's, which does not fade while the peer is awaited.
    slowness: Duration,
}

impl Patience {
    /// Counts a try that brought nothing, and returns how long to wait for the next.
    /// What could bear a `delay` of its first acknowledgement is tried less often.
    pub fn strike(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        delay: Duration,
    ) -> Result<Duration, Broken> {
        self.slowness = self.slowness.max(timeouts.slowness);
        let extra = SLOW_TRIPS * self.slowness;
        let longest = LONGEST_PAUSE + extra;
        if self.strikes > 0 {
            let pause = (now - self.last).min(self.allowed.max(longest));
            (self.waited, self.silent) = (self.waited + pause, self.silent + pause);
        }
        // Ending a generation costs all its streams, so the shorter limit grows faster.
        let left = (SILENCE + 4 * extra).saturating_sub(self.silent);
        if left.is_zero() || self.waited >= LONGEST_SILENCE + extra {
            return Err(SILENT);
        }
        let first = timeouts.ack + delay / 2;
        let gentle = first.mul_f32(1.5_f32.powi(self.strikes.min(16).into()));
        let steep = first * STEEP.pow(self.unheard.min(8).into());
        // It puts off neither the end, nor the news that the peer is silent.
        let next = if self.is_silent() { left } else { extra - self.silent };
        self.allowed = match timeouts.is_outage {
            true => steep.min(2 * LONGEST_PAUSE).min(next),
            false => Duration::ZERO,
        };
        (self.strikes, self.last) = (self.strikes.saturating_add(1), now);
        self.unheard = self.unheard.saturating_add(1);
        let gentle = (gentle + self.slowness * self.strikes.into()).min(longest);
        Ok(gentle.max(self.allowed).max(timeouts.ack))
    }

    pub fn on_heard(&mut self) {
        (self.silent, self.unheard) = (Duration::ZERO, 0);
    }

    /// Whether tries have brought nothing at all for longer than slowness explains.
    pub fn is_silent(&self) -> bool {
        self.silent >= SLOW_TRIPS * self.slowness
    }
}
