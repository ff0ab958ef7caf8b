//! Whether this node, or the network around it, is too slow for silence to mean death.
//!
//! Dropping a slow link costs two handshakes and every subscription on it. If many nodes do that at
//! once, the repair keeps them slow for good. So a strained node is patient, and dials sparingly.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Packets or a tick that waited this long show strain.
const LATE: Duration = Duration::from_millis(250);
/// How long one sign counts.
const LASTS: Duration = Duration::from_secs(10);

/// The longest that packets have lately waited for the CPU. Every link's window reads it.
#[derive(Clone, Default)]
pub struct Lag(Arc<AtomicU32>);

impl Lag {
    pub fn get(&self) -> Duration {
        Duration::from_millis(self.0.load(Relaxed).into())
    }

    pub fn observe(&self, wait: Duration) {
        self.0.store(self.get().max(wait.min(LATE)).as_millis() as u32, Relaxed);
    }

    pub fn tick(&self) {
        self.0.store(self.0.load(Relaxed) / 2, Relaxed);
    }
}

/// Whether a node is short of CPU, long before it is strained. Packets to and from it are then
/// worth saving at some cost in how soon a loss or a death is noticed.
#[derive(Default)]
pub struct Shortage {
    /// A running share of the packets that had to wait.
    waited: f32,
    until: Option<Instant>,
}

impl Shortage {
    const WAIT: Duration = Duration::from_millis(5);
    const SHARE: f32 = 0.15;
    const MEMORY: f32 = 128.0;
    /// So that one pause is no shortage.
    const PACKETS_A_TURN: usize = 8;
    const LASTS: Duration = Duration::from_secs(5);

    /// Takes a turn's `packets`, and how long they had waited.
    pub fn observe(&mut self, now: Instant, packets: usize, wait: Duration) {
        let weight = packets.min(Self::PACKETS_A_TURN) as f32 / Self::MEMORY;
        self.waited += weight * (f32::from(wait >= Self::WAIT) - self.waited);
        if self.waited > Self::SHARE && packets > 0 {
            self.declare(now);
        }
    }

    pub fn declare(&mut self, now: Instant) {
        self.until = Some(now + Self::LASTS);
    }

    pub fn holds(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

#[derive(Default)]
pub struct Strain {
    until: Option<Instant>,
}

impl Strain {
    /// Takes how long something waited that should not have.
    pub fn observe(&mut self, now: Instant, wait: Duration) {
        if wait >= LATE {
            self.until = Some(now + LASTS);
        }
    }

    fn holds(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// Ticks in a row without an acknowledgement that end a link. Ticks are counted, not time, so
    /// a node that was itself paused blames nobody.
    pub fn silent_ticks(&self, now: Instant) -> u8 {
        if self.holds(now) { 16 } else { 4 }
    }

    /// Whether to start a dial while so many are `under_way`.
    pub fn may_dial(&self, now: Instant, under_way: impl FnOnce() -> usize) -> bool {
        !self.holds(now) || under_way() < 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_is_many_waits_and_not_one_pause() {
        let (mut shortage, now) = (Shortage::default(), Instant::now());
        shortage.observe(now, 200, LATE);
        assert!(!shortage.holds(now));
        (0..100).for_each(|turn| shortage.observe(now, 2, Shortage::WAIT * (turn % 3) / 2));
        assert!(shortage.holds(now) && !shortage.holds(now + Shortage::LASTS));
    }

    #[test]
    fn a_long_wait_brings_patience_and_few_dials_for_a_while() {
        let (mut strain, now) = (Strain::default(), Instant::now());
        let conduct = |strain: &Strain, at| (strain.silent_ticks(at), strain.may_dial(at, || 50));
        strain.observe(now, LATE / 2);
        assert_eq!(conduct(&strain, now), (4, true));
        strain.observe(now, LATE);
        assert_eq!(conduct(&strain, now + LASTS / 2), (16, false));
        assert!(strain.may_dial(now, || 0));
        assert_eq!(conduct(&strain, now + LASTS), (4, true));
    }
}
