//! Admission at the origin: the one place where refusing work wastes none.
//!
//! The gate limits how many errands are under way, as a congestion window does. While they meet no
//! queue the limit triples in each round trip, and nothing is refused. While most meet a long one
//! the gate is *strained*: it steers the limit to hold that queue short, and refuses what cannot go soon.

use std::collections::VecDeque;
use std::time::Duration;

use base::Instant;

/// The queue that the limit aims for, well short of that at which others refuse a contributor.
const TARGET: Duration = Duration::from_millis(100);
/// The least limit of a gate that is not strained.
const OPENING: f32 = 16.0;
/// How much of the limit a round trip adds with no queue, or takes with one of twice the target.
const GAIN: f32 = 0.15;
/// The pressure follows about this much time, or the last thirty errands if they come faster.
const MEMORY: Duration = Duration::from_millis(300);
/// Strain ends after this long without a queue.
const CALM: Duration = Duration::from_secs(2);
/// How long an errand waits in line.
pub const PATIENCE: Duration = Duration::from_millis(500);

pub struct Gate {
    under_way: usize,
    limit: f32,
    /// The most that have lately been under way.
    peak: f32,
    line: VecDeque<u64>,
    /// The mean queue that errands met, from 0 for none to 2 for twice the target or more.
    pressure: f32,
    sampled: Instant,
    strained_until: Instant,
    lateness: Lateness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Pass,
    Wait,
    Refuse,
}

impl Default for Gate {
    fn default() -> Self {
        let (under_way, peak, line, pressure, sampled, strained_until, lateness) =
            Default::default();
        Self { under_way, limit: OPENING, peak, line, pressure, sampled, strained_until, lateness }
    }
}

impl Gate {
    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained_until
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    pub fn enter(&mut self, now: Instant, errand: u64) -> Turn {
        if self.line.is_empty() && self.has_room() {
            self.count();
            Turn::Pass
        } else if self.is_strained(now) && self.line.len() as f32 >= self.limit + OPENING / 2.0 {
            Turn::Refuse
        } else {
            self.line.push_back(errand);
            Turn::Wait
        }
    }

    /// Lets the first errand that is still `in_line` through, if there is room.
    pub fn next(&mut self, in_line: impl Fn(u64) -> bool) -> Option<u64> {
        while self.line.pop_front_if(|errand| !in_line(*errand)).is_some() {}
        let room = self.has_room();
        self.line.pop_front_if(|_| room).inspect(|_| self.count())
    }

    /// An errand that was let through no longer counts as under way.
    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// An errand has met this queue, by its proofs. `started`: when, if it took one attempt.
    pub fn on_served(&mut self, now: Instant, queued: Duration, started: Option<Instant>) {
        let strained = self.is_strained(now);
        let hidden =
            started.map_or(Some(Duration::ZERO), |it| self.lateness.observe(now, it, strained));
        if let Some(hidden) = hidden.or((!queued.is_zero()).then_some(queued)) {
            self.observe(now, queued.max(hidden).div_duration_f32(TARGET));
        }
    }

    /// An errand was refused for overload.
    pub fn on_shed(&mut self, now: Instant) {
        self.observe(now, 4.0);
    }

    /// An errand was refused for something else.
    pub fn on_refused(&mut self, now: Instant) {
        self.observe(now, 0.0);
    }

    pub fn tick(&mut self, now: Instant) {
        self.peak = (self.peak * 0.75).max(self.under_way as f32);
        // A limit that is not reached must not stay, or it would not hold the next flood.
        let least = if self.is_strained(now) { 1.0 } else { OPENING };
        self.limit = self.limit.min(self.ceiling()).max(least);
        self.lateness.tick(!self.is_strained(now) || self.limit <= 1.0);
        self.line.shrink_to(2 * self.line.len());
    }

    /// Takes an errand's queue, in multiples of the target.
    fn observe(&mut self, now: Instant, level: f32) {
        let weight = (now - self.sampled).div_duration_f32(MEMORY).clamp(0.03, 0.3);
        self.pressure += weight * (level.min(2.0) - self.pressure);
        self.sampled = now;
        let (strained, most) = (self.is_strained(now), self.pressure > 1.0);
        if most || strained && self.pressure > 0.5 {
            self.strained_until = now + CALM;
        }
        let limit = match strained {
            // A few long queues must not outweigh many short ones. The last term evens out the
            // limits of origins that share a queue.
            true => {
                self.limit
                    + GAIN * (1.0 - level.min(if most { 1.0 / GAIN } else { 2.0 }))
                    + 0.25 / self.limit
            }
            false if most => self.limit.min(self.under_way as f32 / 2.0),
            false if level < 0.25 => self.limit + 2.0,
            false => self.limit,
        };
        self.limit = limit.clamp(1.0, self.ceiling());
    }

    fn ceiling(&self) -> f32 {
        (3.0 * self.peak).max(OPENING)
    }

    fn has_room(&self) -> bool {
        (self.under_way as f32) < self.limit
    }

    fn count(&mut self) {
        self.under_way += 1;
        self.peak = self.peak.max(self.under_way as f32);
    }
}

/// Queues that no node reports. When many machines are short of CPU, packets wait in their kernels,
/// and each link is too quiet to measure that. It shows only in how long errands take.
#[derive(Default)]
struct Lateness {
    samples: u8,
    /// The mean time of the last errands, and the least that that has lately been.
    recent: Duration,
    usual: Duration,
    late_since: Option<Instant>,
}

impl Lateness {
    /// The time that an errand took beyond twice the usual. Those that a pause held up all end
    /// together, so nothing is known until one that started after the first late one is late too.
    fn observe(&mut self, now: Instant, started: Instant, strained: bool) -> Option<Duration> {
        let took = now - started;
        self.samples = (self.samples + 1).min(16);
        self.recent = (self.recent * u32::from(self.samples - 1) + took) / self.samples.into();
        self.usual = if self.samples <= 4 { self.recent } else { self.usual.min(self.recent) };
        // It is shared by the two machines that a path crosses, and gates go by the longest one queue.
        let hidden = took.saturating_sub(2 * self.usual) / 2;
        if hidden < TARGET / 4 {
            self.late_since.take_if(|_| !strained);
            return Some(hidden);
        }
        (strained || started >= *self.late_since.get_or_insert(now)).then_some(hidden)
    }

    /// Paths may really grow longer, so the usual time rises slowly unless we may be the cause.
    fn tick(&mut self, may_rise: bool) {
        if may_rise {
            self.usual = self.recent.min(self.usual + self.usual / 32 + Duration::from_millis(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(80);

    /// Offers `count` errands, and ends those that pass after `took`. Returns how they fared.
    fn round(
        gate: &mut Gate,
        now: &mut Instant,
        count: u64,
        took: Duration,
        queued: impl Fn(usize) -> Duration,
    ) -> [usize; 3] {
        let turns: Vec<_> = (0..count).map(|errand| gate.enter(*now, errand)).collect();
        let started = std::mem::replace(now, *now + took);
        for at in 0..gate.under_way() {
            gate.on_served(*now, queued(at), Some(started));
        }
        (gate.under_way, gate.line) = Default::default();
        [Turn::Pass, Turn::Wait, Turn::Refuse]
            .map(|it| turns.iter().filter(|&&turn| turn == it).count())
    }

    fn warm() -> (Gate, Instant) {
        let (mut gate, mut now) = (Gate::default(), Instant(1));
        for passed in [16, 48, 100, 100] {
            assert_eq!(
                round(&mut gate, &mut now, 100, TRIP, |_| Duration::ZERO),
                [passed, 100 - passed, 0]
            );
        }
        (gate, now)
    }

    #[test]
    fn only_a_queue_that_most_errands_meet_has_any_refused() {
        for (tenths, refuses) in [(2, false), (10, true)] {
            let (mut gate, mut now) = warm();
            let queued = |at| if at % 10 < tenths { 10 * TARGET } else { Duration::ZERO };
            let [.., refused] = [(); 3].map(|()| round(&mut gate, &mut now, 100, TRIP, queued))[2];
            assert_eq!(refused > 0, refuses);
            assert!(!gate.is_strained(now + CALM));
        }
    }

    #[test]
    fn under_strain_errands_wait_in_order_in_a_short_line() {
        let (mut gate, now) = warm();
        (0..100).for_each(|_| gate.on_shed(now));
        let turns: Vec<_> = (0..11).map(|errand| gate.enter(now, errand)).collect();
        assert_eq!(turns, [&[Turn::Pass][..], &[Turn::Wait; 9], &[Turn::Refuse]].concat());
        // The second in line has lost patience.
        for next in [1, 3] {
            assert_eq!(gate.next(|errand| errand != 2), None);
            gate.leave();
            assert_eq!(gate.next(|errand| errand != 2), Some(next));
        }
    }

    #[test]
    fn lateness_is_a_queue_only_if_it_outlasts_a_pause() {
        let (mut gate, mut now) = warm();
        for (took, strained) in [(50, false), (1, false), (8, false), (8, true)] {
            round(&mut gate, &mut now, 100, took * TRIP, |_| Duration::ZERO);
            assert_eq!(gate.is_strained(now), strained);
        }
    }
}
