//! A part's wake-ups.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use base::Instant;

/// Timers are never cancelled. Their owner says whether one still counts.
pub struct Timers<T>(BinaryHeap<Reverse<(Instant, T)>>);

impl<T: Ord> Default for Timers<T> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<T: Ord + Copy> Timers<T> {
    pub fn set(&mut self, at: Instant, timer: T) {
        self.0.push(Reverse((at, timer)));
    }

    pub fn peek(&self) -> Option<(Instant, T)> {
        self.0.peek().map(|timer| timer.0)
    }

    pub fn pop(&mut self) -> Option<(Instant, T)> {
        self.0.pop().map(|timer| timer.0)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(Instant, T)> {
        if self.next_wake() <= now { self.pop() } else { None }
    }

    pub fn next_wake(&self) -> Instant {
        self.peek().map_or(Instant::MAX, |(at, _)| at)
    }
}
