//! Noticing within about two round trips that a peer acknowledges nothing.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

use super::ACK_DELAY;
use super::outbox::Outbox;
use super::window::Window;

/// For jitter and timers.
const SLACK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Watch {
    /// Since when a batch has been out, and nothing acknowledged.
    since: Option<Instant>,
    overdue: bool,
}

impl Watch {
    pub fn on_sent(&mut self, now: Instant) {
        self.since.get_or_insert(now);
    }

    /// Saves waking up, only to find that all is well.
    pub fn on_acknowledged(&mut self, now: Instant, outbox: &Outbox) {
        if !self.overdue {
            self.since = outbox.has_unacked().then_some(now);
        }
    }

    pub fn due(&self, quic: &Connection) -> Option<Instant> {
        Some(self.since.filter(|_| !self.overdue)? + quic.rtt() + ACK_DELAY + SLACK)
    }

    /// Whether an acknowledgement is overdue, if that has changed.
    pub fn check(&mut self, now: Instant, quic: &Connection, outbox: &Outbox) -> Option<bool> {
        let since = self.since.filter(|_| self.due(quic).is_none_or(|due| due <= now))?;
        // A peer that is slow to read has nothing to acknowledge.
        let overdue = Window::of(quic).last_ack <= since && (self.overdue || !outbox.is_blocked());
        if !overdue {
            self.since = (outbox.has_unacked() && !outbox.is_blocked()).then_some(now);
        }
        (std::mem::replace(&mut self.overdue, overdue) != overdue).then_some(overdue)
    }
}
