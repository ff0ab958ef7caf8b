//! A link's round trip, and the timeouts that follow from it.

use std::time::Duration;

use base::Instant;

use crate::transport::lateness::{Estimate, Lateness};

/// The shortest round trip is remembered for between one and two epochs. An epoch lasts this long,
/// and for this many samples.
const EPOCH: Duration = Duration::from_secs(15);
const EPOCH_SAMPLES: u8 = 8;
/// A handshake's round trip may have waited for a starting machine, or be a lie. So no longer one is
/// believed until a sample bears it out.
const LONGEST_FIRST_TRIP: Duration = Duration::from_millis(500);
/// Older samples say less of a link than the node's others say.
const FRESH: Duration = Duration::from_secs(2);
/// For the timers at both ends.
const SLACK: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// For an acknowledgement that is sent at once.
    pub ack: Duration,
    /// How far a packet may be overtaken without being lost.
    pub reordering: Duration,
    /// For a peer that lets nothing through.
    pub silence: Duration,
}

pub struct Trip {
    /// Of this epoch and the one before.
    shortest: [Duration; 2],
    epoch: (Instant, u8),
    /// Its round trip, until the first sample.
    handshake: Option<Duration>,
    /// Of how much longer than that a trip takes.
    excess: Estimate,
    latest: (Instant, Duration),
}

impl Trip {
    pub fn new(now: Instant, handshake: Duration) -> Self {
        let first = handshake.min(LONGEST_FIRST_TRIP);
        Self {
            handshake: Some(handshake),
            shortest: [first; 2],
            epoch: (now, 0),
            excess: Estimate::default(),
            latest: (now, first),
        }
    }

    pub fn shortest(&self) -> Duration {
        self.shortest[0].min(self.shortest[1])
    }

    pub fn latest(&self) -> Duration {
        self.latest.1
    }

    pub fn sample(&mut self, now: Instant, trip: Duration) {
        if let Some(handshake) = self.handshake.take() {
            self.shortest = [handshake.min(trip); 2];
        }
        let (began, samples) = self.epoch;
        self.epoch.1 = samples.saturating_add(1);
        if now - began > EPOCH && samples >= EPOCH_SAMPLES {
            (self.shortest, self.epoch) = ([trip, self.shortest[0]], (now, 0));
        }
        self.shortest[0] = self.shortest[0].min(trip);
        if now - self.latest.0 > FRESH {
            self.excess = Estimate::default();
        }
        self.excess.add(trip - self.shortest(), 8);
        self.latest = (now, trip);
    }

    pub fn timeouts(&self, now: Instant, node: &Lateness) -> Timeouts {
        let own = if now - self.latest.0 > FRESH { Duration::ZERO } else { self.excess.bound() };
        let reordering = self.shortest() / 4 + SLACK / 4;
        let excess = own.max(node.margin()).max(self.shortest() / 8);
        Timeouts { ack: self.shortest() + excess + SLACK, reordering, silence: node.silence(now) }
    }
}
