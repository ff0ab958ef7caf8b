//! How a link of a low rank gives way on a line that it may share with a better one.
//!
//! The queue of a slow line is outside the node, and shows only in round trips. So while a good
//! neighbour has a backlog, such a link sends what makes no queue, and else a trickle. A link whose
//! path is another soon finds that out, and goes on as before.

use std::time::Duration;

use base::Instant;

use super::WINDOW;

const SHORT_SEGMENT: usize = 1200;
/// One such may leave this often, so that refusals are heard and the queue is measured.
const TRICKLE: Duration = Duration::from_millis(100);
/// Besides an eighth of the round trip. It is well under the queue that a better link keeps up.
const QUEUE_ALLOWED: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Deference {
    /// The bytes that have lately been in flight without making a queue, or a little more.
    window: usize,
    /// Until when segments are held back.
    until: Option<Instant>,
}

impl Deference {
    pub fn on_trip(&mut self, trip: Duration, shortest: Duration, acked: usize) {
        if trip > shortest + shortest / 8 + QUEUE_ALLOWED {
            self.window = 0;
        } else {
            (self.window, self.until) = ((self.window + acked).min(WINDOW), None);
        }
    }

    /// The bytes that may leave. If none, the link waits for [`Self::timer`] or a prompt answer.
    pub fn room(&mut self, now: Instant, last_cut: Instant, in_flight: usize) -> Option<usize> {
        let next = last_cut + TRICKLE;
        self.until = (in_flight >= self.window && now < next).then_some(next);
        self.until.is_none().then(|| self.window.saturating_sub(in_flight).max(SHORT_SEGMENT))
    }

    pub fn timer(&self) -> Option<Instant> {
        self.until
    }

    pub fn on_timer(&mut self, now: Instant) {
        self.until.take_if(|at| *at <= now);
    }
}
