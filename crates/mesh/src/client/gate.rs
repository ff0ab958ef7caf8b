//! Admission at the origin: the one place where refusing work wastes none.
//!
//! The gate limits how many errands are under way, as a congestion window does. While they meet no
//! queue the limit triples in each round trip, a short one only slows that, and nothing is refused.
//! While most meet a long one the gate is *strained*: it steers the limit to hold that queue
//! short, and refuses what cannot go soon.
//!
//! But a queue may be of others' making, and then no limit shortens it. So light use, and a load
//! that has not risen, pass a strained gate at any limit. That *floor* is a rate: a number of errands
//! under way would let fewer through the longer each takes.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::ops::Range;
use std::time::Duration;

use base::{Bucket, Instant, Rate};

/// The queue that the limit aims for, well short of that at which others refuse a contributor.
pub const TARGET: Duration = Duration::from_millis(100);
/// The least limit of a gate that is not strained.
const OPENING: f32 = 16.0;
/// How much of the limit a round trip adds with no queue, or takes with one of twice the target.
const GAIN: f32 = 0.15;
/// The pressure follows about this much time, or the last thirty errands if they come faster.
const MEMORY: Duration = Duration::from_millis(300);
/// Strain ends after this long without a queue.
const CALM: Duration = Duration::from_secs(2);
/// The least floor. Its burst is a user who opens all their topics.
const LIGHT: Rate = Rate::new(2.0, 32.0);
/// An origin that is only so many errands ahead of its floor's rate loses no burst for their lateness.
const FEW: f64 = 8.0;
/// The floor has room for this many times the usual load.
const HEADROOM: f64 = 1.25;
/// A load is usual once it has met no queue for so many ticks, since a queue takes seconds to build.
const TRIAL_TICKS: usize = 16;
/// An errand that takes this long counts against the usual load, since a hidden queue sheds none.
const UNBEARABLE: Duration = Duration::from_secs(2);
/// One that is shed shows a true overload, and costs the floor so many more.
const SHED_COST: f64 = 3.0;
/// How long an errand waits in line at a strained gate.
pub const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Gate {
    under_way: usize,
    limit: f32,
    /// The most that have lately been under way.
    peak: f32,
    line: VecDeque<u64>,
    /// What the floor still lets through. Every errand draws on it, so a flood finds it empty.
    floor: Bucket,
    /// Errands a second that the network has been seen to carry.
    usual: f64,
    /// The load at each of the last ticks that found no queue, oldest first.
    on_trial: [u32; TRIAL_TICKS],
    /// Errands let through since the last tick, and turned away.
    admitted: u32,
    refused: u32,
    /// The mean queue that errands met, from 0 for none to 2 for twice the target or more.
    pressure: f32,
    sampled: Instant,
    strained: Range<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Pass,
    Wait,
    Refuse,
}

impl Gate {
    pub fn new() -> Self {
        Self { limit: OPENING, ..Self::default() }
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained.end
    }

    pub fn was_strained(&self, now: Instant, within: Duration) -> bool {
        !self.strained.is_empty() && now - self.strained.end < within
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// A strain that has only begun may pass, so its line is not yet kept short.
    pub fn enter(&mut self, now: Instant, errand: u64) -> Turn {
        if !self.is_strained(now) {
            // Only here, or a short wait in line would use the floor up before it is needed.
            self.floor.take(now, self.floor_rate(), 1.0);
        }
        if self.line.is_empty() && self.admit(now) {
            Turn::Pass
        } else if self.is_strained(now)
            && now - self.strained.start >= 2 * PATIENCE
            && self.line.len() as f32 >= self.limit + OPENING / 2.0
        {
            self.refused += 1;
            Turn::Refuse
        } else {
            self.line.push_back(errand);
            Turn::Wait
        }
    }

    /// Lets the first errand that is still `in_line` through, if there is room.
    pub fn next(&mut self, now: Instant, in_line: impl Fn(u64) -> bool) -> Option<u64> {
        while self.line.pop_front_if(|errand| !in_line(*errand)).is_some() {
            self.refused += 1;
        }
        if !self.line.is_empty() && self.admit(now) { self.line.pop_front() } else { None }
    }

    /// An errand that was let through no longer counts as under way.
    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// An errand `took` so long, and by its proofs met this queue.
    pub fn on_served(&mut self, now: Instant, took: Duration, queued: Duration) {
        if took > UNBEARABLE {
            self.usual = (self.usual - 0.25).max(0.0);
        }
        self.observe(now, queued.div_duration_f32(TARGET));
    }

    /// An errand was refused for overload.
    pub fn on_shed(&mut self, now: Instant) {
        self.floor.overdraw(now, self.floor_rate(), SHED_COST);
        self.observe(now, 4.0);
    }

    /// An errand is late on a link of this `slowness`, though its wait allowed for that. So the queue is
    /// growing, and the floor has no room for a burst: many origins' together would be seconds of work.
    /// Half a second of the usual load is no burst, while the queue can be borne.
    pub fn on_late(&mut self, now: Instant, slowness: Duration) {
        let rate = self.floor_rate();
        let left = self.floor.left(now, rate);
        let unevenness = if slowness < UNBEARABLE / 2 { self.usual / 2.0 } else { 0.0 };
        if LIGHT.burst + self.usual - left <= FEW + unevenness {
            return self.observe(now, 4.0);
        }
        if self.is_strained(now) {
            self.floor.spend(now, rate, (left - self.usual).max(0.0));
        }
        self.on_shed(now);
    }

    /// An errand was refused for something else.
    pub fn on_refused(&mut self, now: Instant) {
        self.observe(now, 0.0);
    }

    /// Call twice a second, with the queue that all this node's packets meet.
    pub fn tick(&mut self, now: Instant, hidden: Duration) {
        // If all errands are slow, none brings that news in time.
        if hidden > TARGET {
            self.pressure = 2.0;
            self.observe(now, hidden.div_duration_f32(TARGET));
        }
        // No errand tells an idle gate that the queue has gone.
        if self.under_way == 0 && !self.is_strained(now) {
            self.pressure /= 2.0;
        }
        self.learn_usual_load();
        self.peak = (self.peak * 0.75).max(self.under_way as f32);
        // A limit that is not reached must not stay, or it would not hold the next flood.
        let least = if self.is_strained(now) { 1.0 } else { OPENING };
        self.limit = self.limit.min(self.ceiling()).max(least);
        self.line.shrink_to(2 * self.line.len());
    }

    /// Takes an errand's queue, in multiples of the target.
    fn observe(&mut self, now: Instant, level: f32) {
        let weight = (now - self.sampled).div_duration_f32(MEMORY).clamp(0.03, 0.3);
        self.pressure += weight * (level.min(2.0) - self.pressure);
        self.sampled = now;
        let (strained, most) = (self.is_strained(now), self.pressure > 1.0);
        if most || strained && self.pressure > 0.5 {
            self.strained = if strained { self.strained.start } else { now }..now + CALM;
        }
        let limit = match strained {
            // A few long queues must not outweigh many short ones. The last term evens out the
            // limits of origins that share a queue.
            true => {
                self.limit
                    + GAIN * (1.0 - level.min(if most { 1.0 / GAIN } else { 2.0 }))
                    + if level < 1.5 { 0.25 / self.limit } else { 0.0 }
            }
            false if most => self.limit.min(self.under_way as f32 / 2.0),
            false => self.limit + 2.0 * (1.0 - level).max(0.0),
        };
        self.limit = limit.min(self.ceiling()).max(1.0);
    }

    fn learn_usual_load(&mut self) {
        let (admitted, refused) = (take(&mut self.admitted), take(&mut self.refused));
        let news = |count: u32| f64::from(2 * count) - self.usual;
        self.usual += match refused {
            0 if self.pressure <= 0.5 => {
                let tried = replace(&mut self.on_trial[0], admitted);
                self.on_trial.rotate_left(1);
                // What has been carried all through the trial needs no further one.
                let least = self.on_trial.into_iter().fold(tried, u32::min);
                if news(least) > news(tried).abs() / 8.0 { news(least) } else { news(tried) / 8.0 }
            }
            // A load that rises along with a queue may be its cause.
            0 => news(admitted) / 128.0,
            _ if 2 * refused <= admitted => 0.0,
            _ => -self.usual / 8.0,
        };
    }

    fn floor_rate(&self) -> Rate {
        Rate::new(LIGHT.per_second + HEADROOM * self.usual, LIGHT.burst + self.usual)
    }

    fn ceiling(&self) -> f32 {
        (3.0 * self.peak).max(OPENING)
    }

    /// Counts one more errand as under way, if the floor or the limit has room for it.
    fn admit(&mut self, now: Instant) -> bool {
        let is_below_floor = self.is_strained(now) && self.floor.take(now, self.floor_rate(), 1.0);
        let has_room = (self.under_way as f32) < self.limit || is_below_floor;
        self.admitted += u32::from(has_room);
        self.under_way += usize::from(has_room);
        self.peak = self.peak.max(self.under_way as f32);
        has_room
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
        *now = *now + took;
        for at in 0..gate.under_way() {
            gate.on_served(*now, took, queued(at));
        }
        (gate.under_way, gate.line) = Default::default();
        [Turn::Pass, Turn::Wait, Turn::Refuse]
            .map(|it| turns.iter().filter(|&&turn| turn == it).count())
    }

    fn warm() -> (Gate, Instant) {
        let (mut gate, mut now) = (Gate::new(), Instant(1));
        for passed in [16, 48, 100, 100] {
            assert_eq!(
                round(&mut gate, &mut now, 100, TRIP, |_| Duration::ZERO),
                [passed, 100 - passed, 0]
            );
        }
        (gate, now)
    }

    #[test]
    fn a_few_late_errands_get_no_light_use_refused() {
        let (mut gate, mut now) = (Gate::new(), Instant(1));
        for errand in 0..5 {
            assert_eq!(gate.enter(now, errand), Turn::Pass);
        }
        for _ in 0..5 {
            now = now + TARGET;
            gate.on_late(now, 2 * TARGET);
        }
        assert!(gate.is_strained(now));
        assert_eq!([5, 6, 7].map(|errand| gate.enter(now + PATIENCE, errand)), [Turn::Pass; 3]);
    }

    #[test]
    fn only_a_queue_that_most_errands_meet_has_any_refused() {
        for (tenths, refuses) in [(2, false), (10, true)] {
            let (mut gate, mut now) = warm();
            let queued = |at| if at % 10 < tenths { 10 * TARGET } else { Duration::ZERO };
            let [.., refused] =
                [(); 20].map(|()| round(&mut gate, &mut now, 100, TRIP, queued))[19];
            assert_eq!(refused > 0, refuses);
            assert!(!gate.is_strained(now + CALM));
        }
    }

    #[test]
    fn under_strain_errands_wait_in_order_in_a_short_line() {
        let (mut gate, now) = warm();
        (0..100).for_each(|_| gate.on_shed(now));
        let now = now + 2 * PATIENCE;
        let turns: Vec<_> = (0..11).map(|errand| gate.enter(now, errand)).collect();
        assert_eq!(turns, [&[Turn::Pass][..], &[Turn::Wait; 9], &[Turn::Refuse]].concat());
        // The second in line has lost patience.
        for next in [1, 3] {
            assert_eq!(gate.next(now, |errand| errand != 2), None);
            gate.leave();
            assert_eq!(gate.next(now, |errand| errand != 2), Some(next));
        }
    }

    #[test]
    fn a_steady_load_is_not_refused_for_a_queue_of_others_making() {
        let (mut gate, mut now) = warm();
        let mut second = |gate: &mut Gate, count, queued: Duration| {
            let halves = [(); 2].map(|()| {
                gate.tick(now, Duration::ZERO);
                let began = now;
                let [.., refused] = round(gate, &mut now, count, TRIP + queued, |_| queued);
                now = began + PATIENCE;
                refused
            });
            halves[1]
        };
        (0..20).for_each(|_| _ = second(&mut gate, 40, Duration::ZERO));
        (0..30).for_each(|_| assert_eq!(second(&mut gate, 40, 4 * TARGET), 0));
        assert!([(); 2].map(|()| second(&mut gate, 400, 4 * TARGET))[1] > 350);
    }

    #[test]
    fn a_queue_that_all_packets_meet_needs_no_answer_to_show_it() {
        let (mut gate, now) = warm();
        for (hidden, strained) in [(TARGET / 2, false), (2 * TARGET, true)] {
            gate.tick(now, hidden);
            assert_eq!(gate.is_strained(now), strained);
        }
    }
}
