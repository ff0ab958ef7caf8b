//! A link's round trip, and the timeouts that follow from it.

use std::time::Duration;

use base::{Fading, Instant};

use crate::lateness::{Delays, Lateness};

/// The shortest round trip is remembered for between one and two epochs. An epoch lasts this long,
/// and for this many samples.
const EPOCH: Duration = Duration::from_secs(15);
const EPOCH_SAMPLES: u8 = 8;
/// A handshake's round trip may have waited for a starting machine, or be a lie. So no longer one is
/// believed until a sample bears it out.
const LONGEST_FIRST_TRIP: Duration = Duration::from_millis(500);
/// So much above the shortest round trip is no slowness.
const JITTER: Duration = Duration::from_millis(20);
/// No more is put down to the path, in each direction.
const MOST_JITTER: Duration = Duration::from_secs(1);
/// No more is believed, whatever the peer says or does.
const SLOWEST: Duration = Duration::from_secs(3);
/// But a resend waits for up to this. A node that is so far behind would read little else than resends.
const LONGEST_BACKLOG: Duration = Duration::from_secs(15);
/// For the timers at both ends.
const SLACK: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// For an acknowledgement that is sent at once.
    pub ack: Duration,
    /// How far a packet may be overtaken without being lost.
    pub reordering: Duration,
    /// How much of `ack` is for queues, at either end or between. On a sound link it is zero.
    pub slowness: Duration,
    /// See [`Lateness::is_outage`].
    pub is_outage: bool,
}

impl Timeouts {
    /// After this long without it, the peer has missed a segment that was right behind another.
    pub fn missed(self) -> Duration {
        4 * self.reordering
    }
}

pub struct Trip {
    /// Of this epoch and the one before.
    shortest: [Duration; 2],
    epoch: (Instant, u8),
    /// Its round trip, until the first sample.
    handshake: Option<Duration>,
    /// Of how much longer than that a trip takes.
    excess: Delays,
    latest: Duration,
    /// Of how far the peer's packets overtake each other.
    overtaking: Delays,
    /// What the peer last said of its own.
    backlog: Fading,
}

impl Trip {
    pub fn new(now: Instant, handshake: Duration) -> Self {
        let first = handshake.min(LONGEST_FIRST_TRIP);
        Self {
            handshake: Some(handshake),
            shortest: [first; 2],
            epoch: (now, 0),
            excess: Delays::default(),
            latest: first,
            overtaking: Delays::default(),
            backlog: Fading::default(),
        }
    }

    pub fn shortest(&self) -> Duration {
        self.shortest[0].min(self.shortest[1])
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    pub fn set_backlog(&mut self, now: Instant, backlog: Duration) {
        self.backlog = Fading::new(now, backlog.min(LONGEST_BACKLOG));
    }

    /// How long a packet may wait for the peer to read it.
    pub fn backlog(&self, now: Instant) -> Duration {
        self.backlog.at(now)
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
        self.excess.add(now, trip - self.shortest(), 8);
        self.latest = trip;
    }

    /// A packet has taken so much longer than one that the peer sent after it.
    pub fn on_overtaken(&mut self, now: Instant, by: Duration) {
        self.overtaking.add(now, by.min(MOST_JITTER), 16);
    }

    /// How much the path alone adds to some packets' way and not to others'. A queue keeps them in order, so
    /// this is none of its doing. The two directions are taken to be alike.
    pub fn jitter(&self, now: Instant) -> Duration {
        self.overtaking.bound(now).min(MOST_JITTER).saturating_sub(JITTER / 2)
    }

    /// What few round trips of this length take, by the node's other links.
    pub fn usual(&self, node: &Lateness) -> Duration {
        self.shortest() + node.margin().max(self.shortest() / 4) + SLACK
    }

    pub fn timeouts(&self, now: Instant, node: &Lateness) -> Timeouts {
        let own = self.excess.bound(now).max(self.backlog(now) + node.backlog(now));
        let reordering = (self.shortest() / 4).max(self.jitter(now)) + SLACK / 4;
        let excess = own.min(LONGEST_BACKLOG).max(node.margin());
        let ack = self.shortest() + excess.max(self.shortest() / 8) + SLACK;
        let slowness = excess.min(SLOWEST).saturating_sub(JITTER);
        Timeouts { ack, reordering, slowness, is_outage: node.is_outage() }
    }
}
