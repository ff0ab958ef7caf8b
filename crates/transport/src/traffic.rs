//! What the node has sent, for its metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Instant;
use mesh::frame::Purpose;

const PURPOSES: usize = Purpose::NAMES.len();
/// The kinds of packet that follow those with frames.
const OTHER_KINDS: [&str; 5] = ["ack", "copy", "resend", "ping", "handshake"];
/// A link is busy while it carries more than 100 frames a second.
const BUSY_PERIOD: Duration = Duration::from_millis(500);
const BUSY_FRAMES: u64 = 50;

/// Why a packet was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// For the first of its frames.
    Frames(Purpose),
    Ack,
    Copy,
    Resend,
    Ping,
    /// To begin or end a link.
    Handshake,
}

/// What one link has sent lately.
#[derive(Default)]
pub struct Usage {
    since: Instant,
    frames: u64,
    pub wire_bytes: u64,
    checkpoint_bytes: u64,
}

/// Totals since the start. Bytes on the wire are UDP payloads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub wire_bytes_sent: u64,
    pub wire_bytes_received: u64,
    pub repeated_bytes: u64,
    checkpoint_bytes: u64,
    busy_wire_bytes: u64,
    busy_checkpoint_bytes: u64,
    frames: [u64; PURPOSES],
    packets: [u64; PURPOSES + OTHER_KINDS.len()],
}

impl Traffic {
    pub fn packets_sent(&self) -> u64 {
        self.packets.iter().sum()
    }

    pub fn frames_sent(&self) -> u64 {
        self.frames.iter().sum()
    }

    /// By the names that `/v1/status` shows.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        let totals = [
            ("packets_sent", self.packets_sent()),
            ("wire_bytes_sent", self.wire_bytes_sent),
            ("wire_bytes_received", self.wire_bytes_received),
            ("checkpoint_bytes_sent", self.checkpoint_bytes),
            ("repeated_bytes_sent", self.repeated_bytes),
            ("busy_wire_bytes_sent", self.busy_wire_bytes),
            ("busy_checkpoint_bytes_sent", self.busy_checkpoint_bytes),
        ];
        let totals = totals.into_iter().map(|(name, total)| (name.to_owned(), total));
        let frames = Purpose::NAMES.iter().map(|name| format!("{name}_frames_sent"));
        let kinds = Purpose::NAMES.iter().chain(&OTHER_KINDS);
        let packets = kinds.map(|name| format!("{name}_packets_sent"));
        totals.chain(frames.zip(self.frames)).chain(packets.zip(self.packets)).collect()
    }

    pub(super) fn count(&mut self, kind: Kind, bytes: usize) {
        let place = match kind {
            Kind::Frames(purpose) => purpose as usize,
            Kind::Ack => PURPOSES,
            Kind::Copy => PURPOSES + 1,
            Kind::Resend => PURPOSES + 2,
            Kind::Ping => PURPOSES + 3,
            Kind::Handshake => PURPOSES + 4,
        };
        self.packets[place] += 1;
        self.wire_bytes_sent += bytes as u64;
        self.repeated_bytes += if kind == Kind::Copy { bytes as u64 } else { 0 };
    }

    pub(super) fn count_frame(
        &mut self,
        now: Instant,
        link: &mut Usage,
        purpose: Purpose,
        bytes: usize,
    ) {
        if now - link.since >= BUSY_PERIOD {
            let last = std::mem::replace(link, Usage { since: now, ..Usage::default() });
            if last.frames > BUSY_FRAMES {
                self.busy_wire_bytes += last.wire_bytes;
                self.busy_checkpoint_bytes += last.checkpoint_bytes;
            }
        }
        let checkpoint = if purpose == Purpose::Checkpoint { bytes as u64 } else { 0 };
        link.frames += 1;
        link.checkpoint_bytes += checkpoint;
        self.frames[purpose as usize] += 1;
        self.checkpoint_bytes += checkpoint;
    }
}
