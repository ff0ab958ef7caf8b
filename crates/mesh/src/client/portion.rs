//! How large an origin's bundles may be.
//!
//! A keeper serves a bundle whole, while others wait. So a bundle holds no more than this node gets
//! acknowledged in a moment: a full one where keepers are fast, and one record where a flood outruns them.

use std::time::Duration;

use base::Instant;

const MOMENT: Duration = Duration::from_millis(2);
/// The moments over which the rate is counted.
const MOMENTS: u32 = 32;

#[derive(Default)]
pub struct Portion {
    /// Bytes acknowledged in the period that `ends` next, and in the one before it.
    current: usize,
    previous: usize,
    ends: Instant,
}

impl Portion {
    pub fn on_acknowledged(&mut self, now: Instant, billed_bytes: usize) {
        if now >= self.ends {
            (self.previous, self.current) = (self.current, 0);
            self.ends = now + MOMENT * MOMENTS;
        }
        self.current += billed_bytes;
    }

    pub fn billed_bytes(&self) -> usize {
        self.current.max(self.previous) / MOMENTS as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_holds_what_is_acknowledged_in_two_milliseconds() {
        let (mut portion, mut now) = (Portion::default(), Instant(0));
        for per_s in [100_000, 250] {
            for _ in 0..per_s {
                now = now + Duration::from_secs(1) / per_s;
                portion.on_acknowledged(now, 1024);
            }
            assert_eq!(portion.billed_bytes() / 1024, per_s as usize / 500);
        }
    }
}
