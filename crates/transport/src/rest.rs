//! How often a busy node turns. Waking up costs more than the work that it finds, so a node that is
//! woken all the time lets work gather, for a time that is small beside its links' round trips.
//! On short links it does so only at rates where wakes and small syncs would take most of its time.

use std::time::Duration;

use base::Instant;

/// Turns are this part of the usual round trip apart, up to [`LONGEST`].
const PART: u32 = 20;
const LONGEST: Duration = Duration::from_millis(2);
/// A shorter rest gathers nothing.
const SHORTEST: Duration = Duration::from_micros(500);
/// Pieces of work a second that call for the shortest rest on any links. More call for more.
const HEAVY: f64 = 20_000.0;
/// That rate is measured over this time, so that a burst is not taken for load.
const PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Rest {
    /// The spacing that the round trips allow, and that which the load calls for.
    for_distance: Duration,
    for_load: Duration,
    /// The work since a time.
    work: (usize, Instant),
    last_turn: Instant,
    /// A running mean of the time between turns.
    usual_gap: Duration,
}

impl Rest {
    pub fn count(&mut self, pieces: usize) {
        self.work.0 += pieces;
    }

    /// Notes a turn, and returns the longest that the rest before it can have kept work waiting.
    /// `trip` is the round trip of the usual link.
    pub fn turn(&mut self, now: Instant, trip: Duration) -> Duration {
        let rested = self.until() - self.last_turn;
        self.for_distance = within_bounds(trip / PART);
        let gap = now - std::mem::replace(&mut self.last_turn, now);
        self.usual_gap = (3 * self.usual_gap + gap.min(8 * LONGEST)) / 4;
        let (pieces, since) = self.work;
        if now - since >= PERIOD {
            let load = pieces as f64 / (now - since).as_secs_f64() / HEAVY;
            (self.for_load, self.work) = (within_bounds(SHORTEST.mul_f64(load)), (0, now));
        }
        rested.min(gap)
    }

    /// The earliest start of the next turn. If work is rare, a rest would only add a wake-up.
    pub fn until(&self) -> Instant {
        let spacing = self.for_distance.max(self.for_load);
        self.last_turn + if self.usual_gap < 2 * spacing { spacing } else { Duration::ZERO }
    }
}

fn within_bounds(spacing: Duration) -> Duration {
    if spacing < SHORTEST { Duration::ZERO } else { spacing.min(LONGEST) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rest_us(rtt_ms: u64, gap_ms: u64) -> u128 {
        let mut now = Instant(0);
        let mut rest = Rest::default();
        for _ in 0..20 {
            now = now + Duration::from_millis(gap_ms);
            rest.turn(now, Duration::from_millis(rtt_ms));
        }
        (rest.until() - now).as_micros()
    }

    #[test]
    fn a_lightly_loaded_node_rests_only_if_it_is_often_woken_and_its_links_are_far() {
        assert_eq!((rest_us(20, 1), rest_us(300, 1)), (1000, 2000));
        assert_eq!((rest_us(1, 0), rest_us(40, 5), rest_us(0, 0)), (0, 0, 0));
    }

    #[test]
    fn on_short_links_only_a_lasting_load_brings_rests() {
        let mut now = Instant(0);
        let mut rest = Rest::default();
        let mut rest_us = |turns, pieces| {
            for _ in 0..turns {
                now = now + Duration::from_micros(500);
                rest.count(pieces);
                rest.turn(now, Duration::ZERO);
            }
            (rest.until() - now).as_micros()
        };
        assert_eq!([rest_us(1, 400), rest_us(199, 1)], [0, 0]);
        assert_eq!([rest_us(100, 20), rest_us(100, 1000), rest_us(100, 1)], [1000, 2000, 0]);
    }
}
