//! A delay that was measured once, and says less as it ages.

use std::time::Duration;

use crate::Instant;

/// Most links carry a packet every few seconds, and a machine that was slow then is likely slow still.
const HALF_LIFE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, Default)]
pub struct Fading {
    delay: Duration,
    at: Instant,
}

impl Fading {
    #[inline]
    pub fn new(now: Instant, delay: Duration) -> Self {
        Self { delay, at: now }
    }

    #[inline]
    pub fn at(&self, now: Instant) -> Duration {
        let (age, half_life) = ((now - self.at).as_millis() as u64, HALF_LIFE.as_millis() as u64);
        let micros = self.delay.as_micros() as u64 >> (age / half_life).min(63);
        Duration::from_micros(micros - micros * (age % half_life) / half_life / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_halves_in_each_half_life_until_nothing_is_left() {
        let fading = Fading::new(Instant(0), Duration::from_millis(800));
        let left = [0, 1, 2, 4, 1000].map(|it| fading.at(Instant(0) + HALF_LIFE * it / 2));
        assert_eq!(left.map(|it| it.as_millis()), [800, 600, 400, 200, 0]);
    }
}
