//! What the node has sent, for its metrics.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use mesh::frame::Purpose;

/// Totals of what was sent on some set of links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    pub frames: u64,
    pub packets: u64,
    /// UDP payloads, with retransmissions, repeats and acknowledgements.
    pub wire_bytes: u64,
    pub checkpoint_bytes: u64,
    /// The part of `wire_bytes` that repeated a packet in case of loss.
    pub repeated_bytes: u64,
}

impl AddAssign for Sent {
    fn add_assign(&mut self, more: Self) {
        self.frames += more.frames;
        self.packets += more.packets;
        self.wire_bytes += more.wire_bytes;
        self.checkpoint_bytes += more.checkpoint_bytes;
        self.repeated_bytes += more.repeated_bytes;
    }
}

/// Totals since the start, up to the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub all: Sent,
    /// Of links while they carried more than 100 frames a second.
    pub busy: Sent,
    pub wire_bytes_received: u64,
    /// By [`Purpose`].
    pub frames: [u64; Purpose::NAMES.len()],
}

impl Traffic {
    /// By the names that `/v1/status` shows.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        let totals = [
            ("packets_sent", self.all.packets),
            ("wire_bytes_sent", self.all.wire_bytes),
            ("wire_bytes_received", self.wire_bytes_received),
            ("checkpoint_bytes_sent", self.all.checkpoint_bytes),
            ("repeated_bytes_sent", self.all.repeated_bytes),
            ("busy_wire_bytes_sent", self.busy.wire_bytes),
            ("busy_checkpoint_bytes_sent", self.busy.checkpoint_bytes),
        ];
        let frames = Purpose::NAMES.iter().map(|name| format!("{name}_frames_sent"));
        let totals = totals.into_iter().map(|(name, total)| (name.to_owned(), total));
        totals.chain(frames.zip(self.frames)).collect()
    }

    /// Adds what one link sent in one tick.
    pub(super) fn add(&mut self, sent: Sent) {
        self.all += sent;
        if sent.frames as f64 > 100.0 * super::TICK.as_secs_f64() {
            self.busy += sent;
        }
    }
}
