//! How long a turn gives the core its peers' frames.
//!
//! A turn takes in every packet that has come. Where that is slow, a fixed time for their frames would
//! end in *receive livelock*: the node would acknowledge all requests, and answer ever fewer.

use std::time::Duration;

use base::Instant;

/// It is short, since what arrives meanwhile may outrank the rest.
const SHORTEST: Duration = Duration::from_micros(1500);
/// While good neighbours' frames are left waiting, they get so many times as long as all else took.
const WEIGHT: u32 = 4;

#[derive(Default)]
pub struct TimeSlice {
    cut_short: Option<Instant>,
}

impl TimeSlice {
    /// Returns when it ends.
    pub fn begin(&mut self, now: Instant) -> Instant {
        now + SHORTEST.max(WEIGHT * (now - self.cut_short.take().unwrap_or(now)))
    }

    /// It has ended with good neighbours' frames left.
    pub fn cut_short(&mut self, now: Instant) {
        self.cut_short = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(5);

    /// Of 2,000 frames that come a [`GAP`] apart, how many are left waiting. Taking in a packet, handling
    /// its frame and the rest of a turn each take so many milliseconds.
    fn left_waiting(costs: [u64; 3]) -> u32 {
        let [packet, frame, rest] = costs.map(Duration::from_millis);
        let (mut slice, mut now, mut taken, mut handled) = (TimeSlice::default(), Instant(0), 0, 0);
        while taken < 2000 {
            let come = (now - Instant(0)).div_duration_f64(GAP) as u32;
            (now, taken) = (now + rest + packet * (come - taken), come);
            let end = slice.begin(now);
            while handled < taken && now < end {
                (now, handled) = (now + frame, handled + 1);
            }
            if handled < taken {
                slice.cut_short(now);
            }
        }
        taken - handled
    }

    #[test]
    fn frames_do_not_pile_up_in_a_node_that_waits_for_its_cpu_in_each_turn() {
        let left = left_waiting([2, 1, 20]);
        assert!(left < 20, "{left}");
    }

    #[test]
    fn a_slice_is_short_again_once_the_node_has_caught_up() {
        let (mut slice, later) = (TimeSlice::default(), Instant(0) + GAP);
        slice.cut_short(Instant(0));
        assert_eq!([(); 2].map(|()| slice.begin(later) - later), [WEIGHT * GAP, SHORTEST]);
    }
}
