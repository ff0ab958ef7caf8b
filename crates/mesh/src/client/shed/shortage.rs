//! Queues that no node reports. When many machines are short of CPU, packets wait in their kernels
//! and tunnels, and each link is too quiet to measure that. It shows only in how long errands take.

use std::time::Duration;

use base::Instant;

use crate::client::errand::Errand;
use crate::client::{Context, Errands};

/// The shell says it again at each of its ticks.
const LASTS: Duration = Duration::from_secs(2);
/// The links of a long path. Lateness is shared out among them, as gates go by the longest one queue.
const HOPS: u32 = 3;

#[derive(Default)]
pub struct Shortage {
    until: Instant,
    trip: Duration,
}

impl Errands {
    pub fn on_shortage(&mut self, now: Instant, trip: Duration) {
        self.origin.shortage = Shortage { until: now + LASTS, trip };
    }

    /// A node that has CPU to spare takes lateness for a fault instead, which a hedge can mend.
    pub fn hidden_queue(&self, cx: &Context, errand: &Errand) -> Duration {
        if cx.net.now >= self.origin.shortage.until {
            return Duration::ZERO;
        }
        ((cx.net.now - errand.started) / HOPS).saturating_sub(self.origin.shortage.trip)
    }
}
