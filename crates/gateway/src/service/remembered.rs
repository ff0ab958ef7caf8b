//! Counts against its user what the core remembers for a stream that is theirs alone.
//!
//! To give nothing twice, a stream keeps the keys of two generations of its messages.

use std::time::{Duration, Instant};

use super::limits::Lease;

/// A generation ends at this size, or once it has lasted `LIFE`.
const MANY: usize = 1 << 18;
const LIFE: Duration = Duration::from_secs(120);
const BYTES_A_MESSAGE: usize = 48;
/// Memory is taken for so many messages at a time. The first are part of any subscription's cost.
const STEP: usize = 32;

pub struct Remembered {
    began: Instant,
    newer: usize,
    older: usize,
    memory: Lease,
}

impl Remembered {
    pub fn new(now: Instant, memory: Lease) -> Self {
        Self { began: now, newer: 0, older: 0, memory }
    }

    /// Counts one more message. False if the user has no room for it.
    pub fn add(&mut self, now: Instant) -> bool {
        if self.newer >= MANY || now - self.began >= LIFE {
            (self.began, self.older, self.newer) = (now, self.newer, 0);
            self.memory.settle(self.older / STEP * STEP * BYTES_A_MESSAGE);
        }
        self.newer += 1;
        !self.newer.is_multiple_of(STEP) || self.memory.take(STEP * BYTES_A_MESSAGE)
    }
}
