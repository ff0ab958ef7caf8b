//! The congestion window. Once a round trip it asks whether the path is full: did a queue stand
//! throughout, or was more lost than chance explains? Scattered loss alone changes nothing.

use std::time::Duration;

use base::{Bucket, Instant, Rate};

use super::WINDOW;

/// Lets the largest message leave a quiet link in one flight.
const INITIAL: usize = 128 << 10;
const MIN_PACKETS: usize = 4;
/// A path that has been found full gets no longer bursts, unless they last under a turn of the loop.
const BURST_PACKETS: usize = 6;
const BURST_SECONDS: f64 = 0.002;
/// The queue that a path may hold, besides a quarter of its round trip.
const QUEUE_ALLOWED: Duration = Duration::from_millis(15);
/// Lost packets that never count against a round.
const STRAY_PACKETS: usize = 3;
/// Beyond those, a round that loses one byte in this many has met a full path.
const FULL_LOSS: usize = 12;

pub struct Congestion {
    size: usize,
    packet: usize,
    round: Round,
    /// When the path was last found full.
    last_cut: Option<Instant>,
    /// Whether every packet of the last round was late.
    was_late: bool,
    pacer: Bucket,
}

/// Lasts until a packet sent after its start is acknowledged.
struct Round {
    start: Instant,
    shortest: Duration,
    acked: usize,
    lost: usize,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self { start, shortest: Duration::MAX, acked: 0, lost: 0 }
    }
}

impl Congestion {
    pub fn new(now: Instant, packet: usize) -> Self {
        Self {
            size: INITIAL,
            packet,
            round: Round::new(now),
            last_cut: None,
            was_late: false,
            pacer: Bucket::default(),
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// A little faster than one window in each round `trip`.
    fn pace(&self, trip: Duration) -> Rate {
        let per_second = 1.25 * self.size as f64 / trip.as_secs_f64().max(1e-4);
        Rate::new(
            per_second,
            (per_second * BURST_SECONDS).max((BURST_PACKETS * self.packet) as f64),
        )
    }

    /// When the next segment may leave, if that is later than `now`.
    pub fn paced_until(&self, now: Instant, trip: Duration) -> Option<Instant> {
        self.last_cut?;
        let rate = self.pace(trip);
        (self.pacer.left(now, rate) <= 0.0)
            .then(|| now + self.pacer.wait(now, rate, rate.burst / 4.0))
    }

    pub fn on_sent(&mut self, now: Instant, trip: Duration, bytes: usize) {
        if self.last_cut.is_some() {
            self.pacer.spend(now, self.pace(trip), bytes as f64);
        }
    }

    /// Whether the path has room to carry these bytes twice over.
    pub fn has_room_to_copy(&self, in_flight: usize) -> bool {
        self.size >= INITIAL && 2 * in_flight <= self.size
    }

    pub fn on_acked(&mut self, bytes: usize) {
        self.round.acked += bytes;
    }

    pub fn on_lost(&mut self, bytes: usize) {
        self.round.lost += bytes;
    }

    /// A packet that was `sent` then has taken `trip`, less its waits for a CPU, on a path whose
    /// `shortest` round trip is known.
    pub fn on_trip(&mut self, now: Instant, sent: Instant, trip: Duration, shortest: Duration) {
        self.round.shortest = self.round.shortest.min(trip);
        if sent >= self.round.start {
            self.end_round(now, trip, shortest);
        }
    }

    fn end_round(&mut self, now: Instant, last: Duration, shortest: Duration) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        // Packets sent before a cut still show the queue that caused it.
        let judged = self.last_cut != Some(round.start);
        let allowed = shortest + shortest / 4 + QUEUE_ALLOWED;
        let late = round.shortest > allowed;
        // A thin round may be one unlucky packet, so that takes two to convict.
        let was_late = std::mem::replace(&mut self.was_late, late);
        let queued = late && (was_late || round.acked > self.size / 4);
        let excess_loss = round.lost.saturating_sub(STRAY_PACKETS * self.packet);
        if queued || excess_loss * FULL_LOSS > round.acked + round.lost {
            if judged {
                // Far enough to empty the queue, or `shortest` would creep up to include it.
                let drained = 0.8 * shortest.as_secs_f64() / round.shortest.as_secs_f64().max(1e-6);
                self.size = (self.size as f64 * drained.clamp(0.4, 0.7)) as usize;
                self.last_cut = Some(now);
            }
        } else if round.acked > self.size / 4 * 3 && last <= allowed {
            let step = if self.last_cut.is_none() { self.size } else { self.size / 16 };
            self.size += step.max(self.packet);
        } else if !late && self.size < INITIAL {
            // A link that hardly uses its window did not fill the path. More often than not, one
            // of its two ends was kept from running.
            self.size = INITIAL.min(2 * self.size);
        }
        self.size = self.size.clamp(MIN_PACKETS * self.packet, WINDOW);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(40);

    /// Sends a full window each round through a path that holds `pipe` bytes and queues `buffer`
    /// more, and returns the window of the last round.
    fn settle(pipe: usize, buffer: usize, loss_percent: usize) -> usize {
        let mut now = Instant(0);
        let mut window = Congestion::new(now, 1200);
        for _ in 0..200 {
            let carried = window.size.min(pipe + buffer);
            let acked = carried - carried * loss_percent / 100;
            let (sent, trip) = (now, RTT.mul_f64(carried.max(pipe) as f64 / pipe as f64));
            window.on_lost(window.size - acked);
            window.on_acked(acked);
            now = now + trip;
            window.on_trip(now, sent, trip, RTT);
        }
        window.size
    }

    #[test]
    fn scattered_loss_does_not_shrink_the_window() {
        assert_eq!(settle(100 << 20, 0, 2), settle(100 << 20, 0, 0));
    }

    #[test]
    fn a_full_path_holds_the_window_near_what_it_carries() {
        for buffer in [0, 100 << 10, 10 << 20] {
            let window = settle(200 << 10, buffer, 2);
            assert!((130 << 10..400 << 10).contains(&window), "{window} with a buffer of {buffer}");
        }
    }
}
