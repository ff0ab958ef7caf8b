//! A store's arrival clock, whose readings order what it stores and say how each message came.

use std::time::Duration;

use base::{Instant, Stamp};

use crate::wire::arrival::{ARRIVAL_SPREAD, Came};

/// It keeps up with the clock that the keepers share, and never steps back.
pub struct ArrivalClock {
    /// A reading, and when it was made.
    origin: (Stamp, Instant),
    last: Stamp,
}

impl ArrivalClock {
    pub fn new(now: Instant, last: Stamp) -> Self {
        Self { origin: (last, now), last }
    }

    pub fn read(&self, now: Instant) -> Stamp {
        (self.origin.0 + (now - self.origin.1)).max(self.last)
    }

    /// Moves the clock up to `floor`, if it is behind.
    pub fn raise(&mut self, now: Instant, floor: Stamp) {
        if self.read(now) < floor {
            self.origin = (floor, now);
        }
    }

    /// The arrival of a copy that came to its source `age` ago.
    pub fn for_copy(&mut self, now: Instant, age: Duration) -> Stamp {
        let back = age.saturating_sub(ARRIVAL_SPREAD);
        // Never back by only a little, or a publish of the same message would not arrive anew.
        if back <= store::REARRIVAL {
            return self.next(now, Came::Copied);
        }
        Stamp((self.read(now) - back).0 | 7)
    }

    pub fn next(&mut self, now: Instant, came: Came) -> Stamp {
        self.next_try(now, came, 0)
    }

    /// The same for a [`retry`](store::retry_of), which must be a publish.
    pub fn next_try(&mut self, now: Instant, came: Came, retry: u8) -> Stamp {
        assert!(retry == 0 || retry <= 2 && came == Came::Published);
        self.next_that(now, |it| {
            Came::of(it) == came && !store::is_echo(it) && store::retry_of(it) == retry
        })
    }

    /// The arrival of our own copy, which `came` in that way and is to arrive anew.
    pub fn again(&mut self, now: Instant, came: Came) -> Stamp {
        match came {
            Came::Published => self.next_that(now, store::is_echo),
            Came::Copied | Came::Backdated => self.next(now, came),
        }
    }

    fn next_that(&mut self, now: Instant, fits: impl Fn(Stamp) -> bool) -> Stamp {
        self.last = self.read(now).max(Stamp(self.last.0 + 1));
        while !fits(self.last) {
            self.last.0 += 1;
        }
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_say_how_they_came_and_new_ones_always_rise() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut now, mut last) = (Instant(0), Stamp(1 << 40));
        let mut clock = ArrivalClock::new(now, last);
        for _ in 0..2000 {
            now.0 += rng.u64(..3);
            let old = clock.for_copy(now, Duration::from_secs(rng.u64(16..99)));
            assert!(Came::of(old) == Came::Backdated && last - old > store::REARRIVAL);
            let (arrival, came) = match rng.bool() {
                true => (clock.next(now, Came::Published), Came::Published),
                false => (clock.for_copy(now, Duration::from_secs(rng.u64(..=15))), Came::Copied),
            };
            assert!(Came::of(arrival) == came && arrival > last);
            last = arrival;
        }
    }
}
