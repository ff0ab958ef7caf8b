//! How fast streams are started and mended: as fast as the network shows that it can take.
//!
//! One lost link can leave thousands of streams to mend, on every node at once. A window would not
//! do, since many nodes with one request each already make a long queue. So this is a rate.

/// Beside a queue, work that was in vain costs so many times more, up to an overdraft of so many turns.
const WASTE: f64 = 3.0;
const OVERDRAFT: f64 = 3.0;
/// It doubles with each tick until it meets a queue, and for so many ticks afterwards grows by a tenth.
const WARY_TICKS: u8 = 30;
/// A queue may be of others' making, so the pace would always clear the line in so many ticks.
const LONGEST_LINE: f64 = 600.0;

pub struct Pace {
    /// Turns for each tick: at least, in calm times, and now.
    least: f64,
    usual: f64,
    rate: f64,
    /// So many unused turns add up, so that light use is never held up.
    kept: f64,
    left: f64,
    /// Since the last tick: the turns taken, and the longest line that has found none.
    taken: f64,
    waiting: usize,
    wary: u8,
}

impl Pace {
    pub const fn new(least: f64, usual: f64, kept: f64) -> Self {
        Self { least, usual, rate: usual, kept, left: usual, taken: 0.0, waiting: 0, wary: 0 }
    }

    /// Whether the first of so many that are `waiting` may go.
    pub fn has_turn(&mut self, waiting: usize) -> bool {
        if self.left < 1.0 {
            self.waiting = self.waiting.max(waiting);
        }
        self.left >= 1.0 && waiting > 0
    }

    pub fn turns(&self) -> usize {
        self.left as usize
    }

    pub fn take_turn(&mut self) {
        (self.left, self.taken) = (self.left - 1.0, self.taken + 1.0);
    }

    /// Work was done without a wait, so whatever queue there is lies elsewhere. That earns two turns.
    pub fn on_ease(&mut self) {
        self.left = (self.left + 2.0).min(self.rate.max(self.kept));
    }

    /// Whether it has lately met a queue.
    pub fn is_wary(&self) -> bool {
        self.wary > 0
    }

    /// The work of so many `turns` was in vain.
    pub fn on_failure(&mut self, turns: f64) {
        if self.is_wary() {
            self.left = (self.left - WASTE * turns).max(-OVERDRAFT);
        }
    }

    /// Call twice a second.
    pub fn tick(&mut self, is_crowded: bool, may_grow: bool) {
        let (taken, waiting) = (std::mem::take(&mut self.taken), std::mem::take(&mut self.waiting));
        self.wary = if is_crowded { WARY_TICKS } else { self.wary.saturating_sub(1) };
        let rate = match (self.wary, waiting) {
            _ if is_crowded => self.rate.min(taken.max(1.0)) / 2.0,
            (0, 0) => self.usual,
            (0, _) => 2.0 * self.rate,
            (_, 1..) if may_grow => 1.1 * self.rate,
            _ => self.rate,
        };
        self.rate = rate.max(self.least).max(waiting as f64 / LONGEST_LINE);
        self.left = (self.left + self.rate).min(self.rate.max(self.kept));
    }
}
