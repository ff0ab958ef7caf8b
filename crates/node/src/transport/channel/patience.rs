//! How long a link waits for one segment before it gives its peer up.

use std::time::Duration;

use base::Instant;

use super::Broken;
use super::trip::Timeouts;

/// Tries back off to this pause. No pause counts for more, so a node that was itself stopped
/// blames nobody.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Patience {
    strikes: u8,
    last: Instant,
    waited: Duration,
}

impl Patience {
    /// Counts a try that brought nothing, and returns how long to wait for the next.
    pub fn strike(&mut self, now: Instant, timeouts: Timeouts) -> Result<Duration, Broken> {
        if self.strikes > 0 {
            self.waited += (now - self.last).min(LONGEST_PAUSE);
        }
        if self.waited >= timeouts.silence {
            return Err("the peer fell silent");
        }
        let pause = timeouts.ack.mul_f32(1.5_f32.powi(self.strikes.min(16).into()));
        (self.strikes, self.last) = (self.strikes.saturating_add(1), now);
        Ok(pause.min(LONGEST_PAUSE).max(timeouts.ack))
    }
}
