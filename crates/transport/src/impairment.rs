//! A bad network, for the lab: it delays, loses and blocks UDP packets.
//!
//! The receiver holds each packet for the length of its trip. While it holds one, it need not be woken
//! for those that follow. So the delay costs at most one wake-up a trip, and an idle node none.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use base::{Bucket, Instant, Rate};

use super::wire::Datagram;
use crate::Impairment;

/// Packets past this many on their way are lost.
const MAX_DELAYED: usize = 1 << 16;

/// Packets of `segment` bytes each, end to end, that leave together.
pub struct Departure {
    due: Instant,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
    pub segment: usize,
}

pub struct Impairer {
    config: Impairment,
    rng: fastrand::Rng,
    outages: foldhash::quality::FixedState,
    bottleneck: Option<(Bucket, Rate)>,
    leaving: VecDeque<Departure>,
    /// By the end of their trip, and then in the order of sending.
    arriving: BTreeMap<(Instant, u64), Datagram>,
    serial: u64,
    /// The end of the trip until which the socket was last left unwatched.
    unwatched_until: Instant,
    blocked_to: Vec<SocketAddr>,
    blocked_from: Vec<SocketAddr>,
    reread_at: Instant,
}

impl Impairer {
    pub fn new(config: Impairment) -> Self {
        let mut rng = config.seed.map_or_else(fastrand::Rng::new, fastrand::Rng::with_seed);
        let line = |bytes: f64| Rate::new(bytes, bytes * config.queue.as_secs_f64());
        Self {
            outages: foldhash::quality::FixedState::with_seed(rng.u64(..)),
            rng,
            bottleneck: config.bottleneck.map(|rate| (Bucket::default(), line(rate.0 as f64))),
            leaving: VecDeque::new(),
            arriving: BTreeMap::new(),
            serial: 0,
            unwatched_until: Instant(0),
            blocked_to: Vec::new(),
            blocked_from: Vec::new(),
            reread_at: Instant(0),
            config,
        }
    }

    pub fn shapes_packets(&self) -> bool {
        self.config.shapes_packets()
    }

    /// `None` while it would do nothing to any packet.
    pub fn if_needed(&mut self, now: Instant) -> Option<&mut Self> {
        self.reread(now);
        let blocks = !(self.blocked_to.is_empty() && self.blocked_from.is_empty());
        (blocks || self.config.shapes_packets()).then_some(self)
    }

    /// Takes packets of `segment` bytes each, end to end, on their way out. They travel together,
    /// and [`Impairer::pop_leaving`] returns those that survive.
    pub fn send(&mut self, now: Instant, to: SocketAddr, packets: &[u8], segment: usize) {
        if self.blocked_to.contains(&to) || self.leaving.len() == MAX_DELAYED {
            return;
        }
        let mut bytes = Vec::with_capacity(packets.len());
        for packet in packets.chunks(segment) {
            // A line with no room for a queue still carries one packet at a time.
            let fits = self.bottleneck.as_mut().is_none_or(|(line, rate)| {
                let fits = line.left(now, *rate) >= 0.0;
                line.spend(now, *rate, if fits { packet.len() as f64 } else { 0.0 });
                fits
            });
            if fits && !self.loses(now, to) {
                bytes.extend_from_slice(packet);
            }
        }
        let queued =
            self.bottleneck.map_or(Duration::ZERO, |(line, rate)| line.wait(now, rate, rate.burst));
        if !bytes.is_empty() {
            self.leaving.push_back(Departure { due: now + queued, to, bytes, segment });
        }
    }

    pub fn pop_leaving(&mut self, now: Instant) -> Option<Departure> {
        self.leaving.pop_front_if(|departure| departure.due <= now)
    }

    /// Takes packets that were `sent` together. [`Impairer::pop_arrived`] returns them in time.
    pub fn receive(&mut self, sent: Instant, packets: impl Iterator<Item = Datagram>) {
        let due = sent + (self.config.rtt + self.config.jitter.mul_f64(self.rng.f64())) / 2;
        // One that overtook that packet would seem to have waited for the CPU.
        let due = due.max(self.unwatched_until);
        for packet in packets {
            if !self.blocked_from.contains(&packet.from) && self.arriving.len() < MAX_DELAYED {
                self.serial += 1;
                self.arriving.insert((due, self.serial), packet);
            }
        }
    }

    /// A packet whose trip is over, and when it ended.
    pub fn pop_arrived(&mut self, now: Instant) -> Option<(Instant, Datagram)> {
        let first = self.arriving.first_entry().filter(|first| first.key().0 <= now)?;
        Some((first.key().0, first.remove()))
    }

    /// Whether the node will read its socket by the time that a packet sent now is due.
    pub fn will_look(&mut self) -> bool {
        let first = self.arriving.first_key_value();
        first.inspect(|(key, _)| self.unwatched_until = key.0).is_some()
    }

    pub fn next_due(&self) -> Option<Instant> {
        let leaving = self.leaving.front().map(|departure| departure.due);
        let arriving = self.arriving.first_key_value().map(|(&(due, _), _)| due);
        leaving.into_iter().chain(arriving).min()
    }

    /// With bursts, time is cut into slots, and each path loses all or nothing of a slot.
    fn loses(&mut self, at: Instant, to: SocketAddr) -> bool {
        let draw = match u128::from(at.0).checked_div(self.config.burst.as_micros()) {
            Some(slot) => self.outages.hash_one((to, slot)) as f64 / u64::MAX as f64,
            None => self.rng.f64(),
        };
        draw * 100.0 < self.config.loss_percent
    }

    /// Reads the file only when packets move, so that an idle node is not woken for it.
    fn reread(&mut self, now: Instant) {
        let Some(path) = self.config.blocked.as_ref().filter(|_| now >= self.reread_at) else {
            return;
        };
        self.reread_at = now + Impairment::REREAD;
        self.blocked_to.clear();
        self.blocked_from.clear();
        for line in std::fs::read_to_string(path).unwrap_or_default().lines() {
            let (way, address) = line.split_once(' ').unwrap_or(("both", line));
            let Ok(address) = address.parse::<SocketAddr>() else { continue };
            self.blocked_to.extend((way != "from").then_some(address));
            self.blocked_from.extend((way != "to").then_some(address));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_impairment_loses_the_stated_share_singly_or_in_bursts() {
        let (start, to) = (Instant(0), SocketAddr::from(([127, 0, 0, 1], 1)));
        for (burst, runs) in [(0, 3600..4400), (10, 300..500)] {
            let burst = Duration::from_millis(burst);
            let config = Impairment { loss_percent: 2.0, burst, seed: Some(1), ..<_>::default() };
            let mut impairer = Impairer::new(config);
            let lost: Vec<bool> = (0..200_000)
                .map(|ms| impairer.loses(start + Duration::from_millis(ms), to))
                .collect();
            assert!((3400..4600).contains(&lost.iter().filter(|&&lost| lost).count()));
            assert!(runs.contains(&lost.windows(2).filter(|pair| pair == &[false, true]).count()));
        }
    }
}
