//! Bytes used in a sliding window.

use std::time::Duration;

use base::{Stamp, codec};

/// A window has this many whole slots, and the one that is filling. A byte thus counts for the
/// whole window, and for at most a tenth longer.
const SLOTS: usize = 10;
const FORMAT: u8 = 1;

/// A moment, as the slot of some window that it falls in.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    number: u64,
    micros: u64,
}

impl Slot {
    pub fn new(at: Stamp, window: Duration) -> Self {
        let micros = (window.as_micros() as u64 / SLOTS as u64).max(1);
        Self { number: at.0 / micros, micros }
    }
}

#[derive(Clone, Default)]
pub(super) struct Meter {
    /// Newest first.
    slots: [u64; SLOTS + 1],
    /// When the newest slot began. It is a time, so that the window may change.
    newest: Stamp,
    /// What has been added since it was last saved.
    pub unsaved: u64,
    pub on_disk: bool,
}

impl Meter {
    pub fn used(&self, now: Slot) -> u64 {
        self.latest(now, SLOTS + 1)
    }

    /// What was used in the last tenth of the window, and up to a tenth before that.
    pub fn used_lately(&self, now: Slot) -> u64 {
        self.latest(now, 2)
    }

    pub fn add(&mut self, now: Slot, bytes: u64) {
        let age = self.age(now);
        if age > 0 {
            self.slots.rotate_right(age);
            self.slots[..age].fill(0);
            self.newest = Stamp(now.number * now.micros);
        }
        self.slots[0] = self.slots[0].saturating_add(bytes);
        self.unsaved = self.unsaved.saturating_add(bytes);
    }

    pub fn newest(&self) -> Stamp {
        self.newest
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, self.newest, self.slots))
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (newest, slots) = codec::decode(bytes.strip_prefix(&[FORMAT])?).ok()?;
        Some(Self { slots, newest, unsaved: 0, on_disk: true })
    }

    fn age(&self, now: Slot) -> usize {
        now.number.saturating_sub(self.newest.0 / now.micros).min(SLOTS as u64 + 1) as usize
    }

    fn latest(&self, now: Slot, slots: usize) -> u64 {
        let live = &self.slots[..slots.saturating_sub(self.age(now))];
        live.iter().fold(0, |sum, &bytes| sum.saturating_add(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_counts_for_the_window_and_at_most_a_tenth_longer() {
        let (window, mut rng) = (Duration::from_micros(1000), fastrand::Rng::with_seed(1));
        let (mut meter, mut added, mut now) = (Meter::default(), Vec::new(), 0);
        for _ in 0..2000 {
            let longest = [30, 300, 3000][rng.usize(..3)];
            now += rng.u64(..longest);
            let (slot, bytes) = (Slot::new(Stamp(now), window), rng.u64(..100));
            let within = |span| added.iter().filter(move |(at, _)| now - at <= span).map(|it| it.1);
            assert!((within(1000).sum()..=within(1100).sum()).contains(&meter.used(slot)));
            meter.add(slot, bytes);
            added.push((now, bytes));
            meter = Meter::decode(&meter.encode()).unwrap();
        }
    }
}
