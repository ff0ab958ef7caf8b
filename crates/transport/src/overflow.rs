//! A queue before the socket that overflows, as that of a full tunnel, router or network card does.
//!
//! No wait shows it, and a link that carries a packet a second has no window to cut. Each would try
//! its segments up to nine times, end, and begin again, which keeps the queue full. So a node whose
//! segments mostly need several tries states a backlog, and both ends of all its links slow down.
//! See `journal/a-machine-that-drops-packets.md`.

use std::time::Duration;

use base::{Fading, Instant};

/// The mean resends of a segment from which the backlog begins, and below which it shrinks again.
/// A line that loses 30% each way needs the first, and one that loses 18% the second.
const OVERFLOWING: f32 = 1.0;
const SCATTERED: f32 = 0.5;
/// No segment counts for more.
const MOST_RESENDS: u8 = 4;
/// A mean is of at least so many acknowledgements, and so long.
const PERIOD: (u32, Duration) = (6, Duration::from_millis(400));
/// The backlog doubles or halves with each period, within these bounds.
const FIRST: Duration = Duration::from_millis(250);
pub const LONGEST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Overflow {
    /// Of this period.
    began: Instant,
    acknowledged: u32,
    resends: u32,
    /// The last one's mean. It takes two, since what a pause or a short cut has held up comes at once.
    last: f32,
    backlog: Fading,
}

impl Overflow {
    /// Takes the acknowledgement of a segment that had so many `resends`.
    pub fn on_acknowledged(&mut self, now: Instant, resends: u8) {
        if self.acknowledged == 0 {
            self.began = now;
        }
        self.acknowledged += 1;
        self.resends += u32::from(resends.min(MOST_RESENDS));
        if self.acknowledged >= PERIOD.0 && now - self.began >= PERIOD.1 {
            let (mean, old) = (self.resends as f32 / self.acknowledged as f32, self.backlog(now));
            let grows = mean.min(self.last) > OVERFLOWING || old >= FIRST / 2 && mean > SCATTERED;
            let backlog = if grows { (2 * old).clamp(FIRST, LONGEST) } else { old / 2 };
            *self = Self { last: mean, backlog: Fading::new(now, backlog), ..Self::default() };
        }
    }

    pub fn backlog(&self, now: Instant) -> Duration {
        self.backlog.at(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The backlog in milliseconds after each stretch: so many acknowledgements, so many
    /// milliseconds apart, with resends in this pattern.
    fn backlogs<const N: usize>(stretches: [(usize, u64, &[u8]); N]) -> [u128; N] {
        let (mut overflow, mut now) = (Overflow::default(), Instant(0));
        stretches.map(|(count, gap, pattern)| {
            for &resends in pattern.iter().cycle().take(count) {
                now = now + Duration::from_millis(gap);
                overflow.on_acknowledged(now, resends);
            }
            overflow.backlog(now).as_millis()
        })
    }

    #[test]
    fn heavy_loss_is_a_backlog_until_it_is_only_scattered() {
        let stretches = [(12, 100, &[3, 0][..]), (60, 100, &[1, 1, 0]), (120, 100, &[1, 0, 0])];
        assert_eq!(backlogs(stretches), [250, 3000, 0]);
    }

    #[test]
    fn neither_a_lossy_line_nor_the_end_of_a_short_cut_is_one() {
        let stretches = [(600, 100, &[2, 1, 1, 0, 0, 0][..]), (50, 1, &[9]), (12, 100, &[0])];
        assert_eq!(backlogs(stretches), [0; 3]);
    }
}
