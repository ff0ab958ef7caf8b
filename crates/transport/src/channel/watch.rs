//! Finds a relay or keeper that is slow to take a publish, in time for another to be asked.
//!
//! Most links are used too seldom to know that beforehand. Unlike a timeout, this makes no allowance
//! for the link's slowness, and unlike the core's timers, none for the node's other slow peers.

use std::time::Duration;

use base::Instant;

/// No acknowledgement lags sooner, however short the link.
const SOONEST: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Watch {
    /// The oldest and the newest packet that are watched: its stamp, and when it begins to lag.
    packets: Option<[(Instant, Instant); 2]>,
}

impl Watch {
    /// The packet with this stamp should be acknowledged `within` so long.
    pub fn add(&mut self, stamp: Instant, within: Duration) {
        let new = (stamp, stamp + within.max(SOONEST));
        self.packets = Some([self.packets.map_or(new, |[oldest, _]| oldest), new]);
    }

    /// The peer has read the packet with this stamp.
    pub fn on_echo(&mut self, stamp: Instant) {
        if let Some([oldest, newest]) = self.packets
            && oldest.0 <= stamp
        {
            self.packets = (stamp < newest.0).then_some([newest; 2]);
        }
    }

    pub fn timer(&self) -> Option<Instant> {
        self.packets.map(|[(_, due), _]| due)
    }

    /// Whether one lags. That ends the watch.
    pub fn take_lag(&mut self, now: Instant) -> bool {
        self.packets.take_if(|[(_, due), _]| *due <= now).is_some()
    }
}
