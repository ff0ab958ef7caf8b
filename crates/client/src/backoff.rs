//! The pauses between tries.

use std::time::Duration;

pub const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backoff {
    last: Duration,
}

impl Backoff {
    /// Longer each time. Jitter keeps the clients of a node that restarts from returning at once.
    pub fn pause(&mut self) -> tokio::time::Sleep {
        self.last = (2 * self.last).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        tokio::time::sleep(self.last.mul_f64(0.5 + fastrand::f64()))
    }
}
