//! The congestion controller. Once a round trip it asks whether the path is full: did a queue
//! stand throughout, or was more lost than chance explains? Scattered loss alone changes nothing.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, RttEstimator};

use super::strain::Lag;
use super::{ACK_DELAY, ACK_EVERY, LINK_WINDOW};

/// Lets the largest message leave a quiet link in one flight.
const INITIAL: u64 = 128 << 10;
const MIN_PACKETS: u64 = 4;
/// The queue that a path may hold, besides a quarter of its round trip.
const QUEUE_ALLOWED: Duration = Duration::from_millis(15);
/// Of so many packets, some are acknowledged without delay.
const THICK_ROUND: u64 = 2 * ACK_EVERY as u64;
/// Lost packets that never count against a round.
const STRAY_PACKETS: u64 = 3;
/// Beyond those, a round that loses one byte in this many has met a full path.
const FULL_LOSS: u64 = 12;
/// How long the shortest round trip is remembered: between once and twice this.
const BASE_RTT_EPOCH: Duration = Duration::from_secs(15);

pub struct WindowFactory(pub Lag);

impl ControllerFactory for WindowFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now, mtu, self.0.clone()))
    }
}

#[derive(Clone)]
pub struct Window {
    size: u64,
    mtu: u64,
    lag: Lag,
    round: Round,
    /// The shortest round trip of this epoch and of the one before.
    base_rtt: [Duration; 2],
    epoch_start: Instant,
    /// When the path was last found full.
    last_cut: Option<Instant>,
    /// Whether every packet of the last round was late.
    was_late: bool,
    in_flight: u64,
    pub last_ack: Instant,
}

/// Lasts until a packet sent after its start is acknowledged.
#[derive(Clone)]
struct Round {
    start: Instant,
    over: bool,
    min_rtt: Duration,
    acked: u64,
    lost: u64,
    /// A router marked a packet, or nothing got through for several round trips.
    alarm: bool,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self { start, over: false, min_rtt: Duration::MAX, acked: 0, lost: 0, alarm: false }
    }
}

impl Window {
    fn new(now: Instant, mtu: u16, lag: Lag) -> Self {
        Self {
            size: INITIAL,
            mtu: mtu.into(),
            lag,
            round: Round::new(now),
            base_rtt: [Duration::MAX; 2],
            epoch_start: now,
            last_cut: None,
            was_late: false,
            in_flight: 0,
            last_ack: now,
        }
    }

    /// A copy of the controller of `connection`.
    pub fn of(connection: &Connection) -> Box<Self> {
        let copy = connection.congestion_state().clone_box().into_any();
        copy.downcast().expect("every connection has this controller")
    }

    /// Whether the path has room to carry what is in flight, and `bytes` more, twice over.
    pub fn has_room_to_repeat(&self, bytes: u64) -> bool {
        self.size >= INITIAL && 2 * (self.in_flight + bytes) <= self.size
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        if now - self.epoch_start > BASE_RTT_EPOCH {
            (self.base_rtt, self.epoch_start) = ([Duration::MAX, self.base_rtt[0]], now);
        }
        self.base_rtt[0] = self.base_rtt[0].min(round.min_rtt);
        let base_rtt = self.base_rtt[0].min(self.base_rtt[1]);

        // Packets sent before a cut still show the queue that caused it.
        let judged = self.last_cut != Some(round.start);
        // Waiting for the CPU, here and likely at the peer too, is no queue on the path.
        let thin = round.acked < THICK_ROUND * self.mtu;
        let hosts = 2 * self.lag.get() + if thin { ACK_DELAY } else { Duration::ZERO };
        let late = round.min_rtt > base_rtt + base_rtt / 4 + hosts + QUEUE_ALLOWED;
        // One lost acknowledgement makes all of a thin round late, so that takes two to convict.
        let was_late = std::mem::replace(&mut self.was_late, late);
        let queued = late && (was_late || round.acked > self.size / 4);
        let excess_loss = round.lost.saturating_sub(STRAY_PACKETS * self.mtu);
        let lossy = excess_loss * FULL_LOSS > round.acked + round.lost;
        if queued || lossy || round.alarm {
            if judged {
                // Far enough to empty the queue, or `base_rtt` would creep up to include it.
                let drained = 0.8 * base_rtt.as_secs_f64() / round.min_rtt.as_secs_f64().max(1e-6);
                self.size = (self.size as f64 * drained.clamp(0.4, 0.7)) as u64;
                self.last_cut = Some(now);
            }
        } else if round.acked > self.size / 2 {
            let step = if self.last_cut.is_none() { self.size } else { self.size / 16 };
            self.size += step.max(self.mtu);
        } else if !late && self.size < INITIAL {
            // A link that hardly uses its window did not fill the path. More often than not, one
            // of its two ends was kept from running.
            self.size = INITIAL.min(2 * self.size);
        }
        self.size = self.size.clamp(MIN_PACKETS * self.mtu, 2 * LINK_WINDOW as u64);
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.last_ack = now;
        self.round.acked += bytes;
        self.round.min_rtt = self.round.min_rtt.min(now - sent);
        self.round.over |= sent >= self.round.start;
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight = in_flight;
        if self.round.over {
            self.end_round(now);
        }
    }

    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.in_flight += bytes;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, persistent: bool, lost: u64) {
        self.round.lost += lost;
        // quinn reports an ECN mark as a loss of no bytes.
        self.round.alarm |= persistent || lost == 0;
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu.into();
        self.size = self.size.max(MIN_PACKETS * self.mtu);
    }

    fn window(&self) -> u64 {
        self.size
    }

    fn initial_window(&self) -> u64 {
        INITIAL
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(40);

    /// Sends a full window each round through a path that holds `pipe` bytes and queues `buffer`
    /// more, and returns the window of the last round.
    fn settle(pipe: u64, buffer: u64, loss_percent: u64) -> u64 {
        let mut now = Instant::now();
        let mut window = Window::new(now, 1200, Lag::default());
        for _ in 0..200 {
            let carried = window.size.min(pipe + buffer);
            let acked = carried - carried * loss_percent / 100;
            let min_rtt = RTT.mul_f64(carried.max(pipe) as f64 / pipe as f64);
            let lost = window.size - acked;
            window.round = Round { min_rtt, acked, lost, ..window.round };
            now += min_rtt;
            window.end_round(now);
        }
        window.size
    }

    #[test]
    fn a_wait_for_the_cpu_is_no_full_path() {
        for (lag, shrinks) in [(Duration::ZERO, true), (RTT, false)] {
            let (mut now, shared) = (Instant::now(), Lag::default());
            let mut window = Window::new(now, 1200, shared.clone());
            shared.observe(lag);
            for min_rtt in [RTT, 3 * RTT, 3 * RTT, 3 * RTT] {
                window.round = Round { min_rtt, acked: 1200, ..window.round };
                now += min_rtt;
                window.end_round(now);
            }
            assert_eq!(window.size < INITIAL, shrinks);
        }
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
