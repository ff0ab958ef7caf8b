//! Admission at the origin: the one place where refusing work wastes none.
//!
//! Each proof says how long a queue it met. While most meet a long one, the gate limits how many
//! errands are under way. The rest wait here, briefly, and are then refused.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use base::Instant;

/// The queue that the limit aims for, well short of that at which others refuse a contributor.
pub const TARGET: Duration = Duration::from_millis(100);
/// How much of the limit a round trip adds with no queue, or takes with one of twice the target.
const GAIN: f32 = 0.15;
/// What a round trip adds besides, which evens out the limits of origins that share a queue.
const STEP: f32 = 0.25;
const LEAST: f32 = 1.0;
/// The weight of one errand in the pressure, which within these bounds follows the last [`MEMORY`].
const LEARNING: RangeInclusive<f32> = 0.03..=0.3;
const MEMORY: Duration = Duration::from_millis(300);
/// The limit is lifted after this long without strain or a wait.
const CALM: Duration = Duration::from_secs(2);
/// How long an errand may wait in a passing line, and in one that has stood for [`STANDING`].
const PATIENCE: Duration = Duration::from_millis(500);
const STANDING_PATIENCE: Duration = Duration::from_millis(50);
const STANDING: Duration = Duration::from_secs(1);
const MAX_WAITING: usize = 4096;

pub struct Gate<T> {
    under_way: usize,
    limit: Option<f32>,
    /// The mean queue that errands met, from 0 for none to 2 for twice the target or more.
    pressure: f32,
    sampled: Instant,
    troubled: Instant,
    /// Each with the end of its patience.
    line: VecDeque<(Instant, T)>,
    /// When an errand last passed without waiting.
    free: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Pass,
    /// It is in line, and is to be refused if it is still there after so long.
    Wait(Duration),
    Refuse,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        let (sampled, troubled, free) = Default::default();
        let line = VecDeque::new();
        Self { under_way: 0, limit: None, pressure: 0.0, sampled, troubled, line, free }
    }
}

impl<T> Gate<T> {
    /// Whether most of the recent errands met a long queue.
    fn is_strained(&self, now: Instant) -> bool {
        self.pressure > 1.0 && now - self.sampled < CALM
    }

    /// Whether the limit is in force: there has been strain, and no calm since.
    pub fn is_limited(&self, now: Instant) -> bool {
        self.limit.is_some() && now - self.troubled < CALM
    }

    pub fn enter(&mut self, now: Instant, errand: T) -> Turn {
        while self.line.pop_front_if(|(until, _)| *until <= now).is_some() {}
        if self.line.is_empty() && self.has_room(now) {
            (self.under_way, self.free) = (self.under_way + 1, now);
            return Turn::Pass;
        }
        self.troubled = now;
        if self.line.len() == MAX_WAITING {
            return Turn::Refuse;
        }
        let patience = if now - self.free > STANDING { STANDING_PATIENCE } else { PATIENCE };
        self.line.push_back((now + patience, errand));
        Turn::Wait(patience)
    }

    /// Lets the first in line through, if there is room.
    pub fn next(&mut self, now: Instant) -> Option<T> {
        while !self.line.is_empty() && self.has_room(now) {
            if let Some((_, errand)) = self.line.pop_front().filter(|(until, _)| now < *until) {
                self.under_way += 1;
                return Some(errand);
            }
        }
        None
    }

    /// An errand that was let through no longer counts as under way.
    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// Takes the longest queue that an errand met.
    pub fn observe(&mut self, now: Instant, queued: Duration) {
        let level = queued.div_duration_f32(TARGET);
        let weight = (now - self.sampled).div_duration_f32(MEMORY);
        let weight = weight.clamp(*LEARNING.start(), *LEARNING.end());
        self.pressure += weight * (level.min(2.0) - self.pressure);
        self.sampled = now;
        // A few long queues must not outweigh many short ones.
        let level = level.min(if self.is_strained(now) { 1.0 / GAIN } else { 2.0 });
        let (limit, in_use) = (self.limit.filter(|_| self.is_limited(now)), self.under_way as f32);
        self.limit = match limit {
            // A limit that is not reached must not grow, or it would not hold the next flood.
            Some(limit) if level < 1.0 && limit > 2.0 * in_use + 8.0 => Some(limit),
            Some(limit) => Some((limit + GAIN * (1.0 - level) + STEP / limit).max(LEAST)),
            None => self.is_strained(now).then_some((in_use / 2.0).max(LEAST)),
        };
        if self.is_strained(now) {
            self.troubled = now;
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        !self.is_limited(now) || self.limit.is_some_and(|limit| (self.under_way as f32) < limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(10_000_000);

    /// A gate with 40 errands under way, after 400 answers of which `percent` met a long queue.
    fn after(percent: usize) -> Gate<u32> {
        let mut gate = Gate::default();
        (0..40).for_each(|errand| assert_eq!(gate.enter(NOW, errand), Turn::Pass));
        for answer in 0..400 {
            let long = answer % 10 < percent / 10;
            gate.observe(NOW, if long { Duration::from_secs(1) } else { Duration::ZERO });
        }
        gate
    }

    #[test]
    fn a_few_long_queues_hold_nothing_back() {
        assert_eq!(after(20).enter(NOW, 0), Turn::Pass);
    }

    #[test]
    fn under_strain_errands_wait_in_order_and_a_standing_line_is_short() {
        let mut gate = after(100);
        assert_eq!([1, 2].map(|errand| gate.enter(NOW, errand)), [Turn::Wait(PATIENCE); 2]);
        assert_eq!(gate.next(NOW), None);
        (0..40).for_each(|_| gate.leave());
        assert_eq!([gate.next(NOW), gate.next(NOW)], [Some(1), None]);
        let later = NOW + STANDING + PATIENCE;
        assert_eq!(gate.enter(later, 3), Turn::Wait(STANDING_PATIENCE));
        assert_eq!(gate.enter(later + CALM, 4), Turn::Pass);
    }
}
