//! A lone frame costs two packets, itself and its acknowledgement. So a small batch that is in no
//! hurry, and unlikely to be lost, is sent *lazily*: its acknowledgement waits for seconds for a
//! packet to ride on.
//!
//! QUIC would take that wait for loss, and for a long round trip. So while a link has nothing else
//! under way it *dozes*: QUIC's timers are not run, and its clock stands still from one round trip
//! after the last packet.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

/// Set in the first byte of a lazy batch.
pub const LAZY: u8 = 0x80;
/// Set in that of any batch whose sender is [short of CPU](super::strain::Shortage).
pub const SHORT: u8 = 0x40;
/// The longest wait for a packet to ride on, before the next tick. A receipt comes sooner.
const ACK_WAIT: Duration = Duration::from_millis(3500);
/// After this the sender stops waiting, and QUIC probes.
pub const PATIENCE: Duration = Duration::from_millis(4300);

#[derive(Default)]
pub struct Doze {
    dozing: bool,
    /// How long QUIC's clock has stood still in all, and where it next stops.
    lost: Duration,
    stop: Option<Instant>,
    /// When the last packet left, on that clock.
    sent: Option<Instant>,
    owed: Asked,
    owed_since: Option<Instant>,
    pings: u64,
}

/// When the peer wants an acknowledgement.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asked {
    #[default]
    Nothing,
    Lazily,
    Now,
}

impl Asked {
    /// Given the first byte of a batch.
    pub fn by(head: u8) -> Self {
        if head & LAZY == 0 { Self::Now } else { Self::Lazily }
    }
}

/// How often lazy batches are lost although somebody waits for them, over all links. Where packets
/// are lost in bursts a second copy is no help, and such batches must be watched like any other.
#[derive(Default)]
pub struct Risk(u32);

impl Risk {
    /// One loss in so many batches is borne.
    const RARE: u32 = 500;

    pub fn is_low(&self) -> bool {
        self.0 <= 2 * Self::RARE
    }

    /// Counts a batch that was lazy, or would have been at a low risk.
    pub fn on_batch(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }

    pub fn on_loss(&mut self) {
        self.0 = (self.0 + Self::RARE).min(8 * Self::RARE);
    }
}

impl Doze {
    pub fn is_dozing(&self) -> bool {
        self.dozing
    }

    /// The time to tell QUIC.
    pub fn clock(&self, now: Instant) -> Instant {
        self.stop.map_or(now - self.lost, |stop| stop.min(now - self.lost))
    }

    /// When one of QUIC's timers really runs out.
    pub fn timer(&self, at: Option<Instant>) -> Option<Instant> {
        Some(at.filter(|_| !self.dozing)? + self.lost)
    }

    /// Takes what the batches that have come since the last call have `asked` for.
    pub fn heard(&mut self, now: Instant, quic: &Connection, asked: Asked) {
        let pings = quic.stats().frame_rx.ping;
        let pinged = std::mem::replace(&mut self.pings, pings) != pings;
        if self.owed == Asked::Nothing {
            self.owed_since = Some(now);
        }
        self.owed = if pinged { Asked::Now } else { self.owed.max(asked) };
    }

    /// Every packet acknowledges all that has come.
    pub fn sent_packet(&mut self, now: Instant) {
        (self.owed, self.sent) = (Asked::Nothing, Some(self.clock(now)));
    }

    /// Whether an acknowledgement has now waited too long.
    pub fn tick(&mut self, now: Instant) -> bool {
        let due =
            self.owed == Asked::Lazily && self.owed_since.is_some_and(|it| now - it >= ACK_WAIT);
        if due {
            self.owed = Asked::Now;
        }
        due
    }

    /// Dozes or wakes, given whether `lazy` batches are out, and anything that is in a `hurry`.
    pub fn review(&mut self, now: Instant, quic: &Connection, lazy: bool, hurry: bool) {
        let clock = self.clock(now);
        self.lost = now - clock;
        self.dozing = match self.owed {
            Asked::Nothing => lazy && !hurry,
            Asked::Lazily => !hurry,
            Asked::Now => false,
        };
        // The acknowledgement will seem to have taken this long.
        let trip = quic.rtt().min(quic.min_rtt() * 3 / 2);
        self.stop = self.sent.filter(|_| self.dozing && lazy).map(|sent| clock.max(sent + trip));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100,000 batches go lazily, if one in so many of those is lost.
    fn lazy_batches(one_in: u32) -> u32 {
        let (mut risk, mut lazy) = (Risk::default(), 0);
        for _ in 0..100_000 {
            risk.on_batch();
            if risk.is_low() {
                lazy += 1;
                if lazy % one_in == 0 {
                    risk.on_loss();
                }
            }
        }
        lazy
    }

    #[test]
    fn where_both_copies_get_lost_few_batches_are_risked() {
        assert_eq!(lazy_batches(2500), 100_000);
        assert!(lazy_batches(50) / 50 < 210);
    }
}
