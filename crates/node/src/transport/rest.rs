//! How often a busy node turns. Waking up costs more than the work that it finds, so a node that is
//! woken all the time lets work gather, for a time that is small beside its links' round trips.

use std::time::{Duration, Instant};

/// Turns are this part of the usual round trip apart, up to [`LONGEST`].
const PART: u32 = 20;
const LONGEST: Duration = Duration::from_millis(2);
/// A shorter rest gathers nothing.
const SHORTEST: Duration = Duration::from_micros(500);

pub struct Rest {
    spacing: Duration,
    last_turn: Instant,
    /// A running mean of the time between turns.
    usual_gap: Duration,
}

impl Rest {
    pub fn new(now: Instant) -> Self {
        Self { spacing: Duration::ZERO, last_turn: now, usual_gap: Duration::ZERO }
    }

    /// Takes the round trip of each link.
    pub fn adapt(&mut self, mut rtts: Vec<Duration>) {
        rtts.sort_unstable();
        let spacing = rtts.get(rtts.len() / 2).map(|&rtt| (rtt / PART).min(LONGEST));
        self.spacing = spacing.filter(|&spacing| spacing >= SHORTEST).unwrap_or_default();
    }

    /// Notes a turn, and returns the longest that the rest before it can have kept work waiting.
    pub fn turn(&mut self, now: Instant) -> Duration {
        let rested = self.until() - self.last_turn;
        let gap = now - std::mem::replace(&mut self.last_turn, now);
        self.usual_gap = (3 * self.usual_gap + gap.min(8 * LONGEST)) / 4;
        rested.min(gap)
    }

    /// The earliest start of the next turn. If work is rare, a rest would only add a wake-up.
    pub fn until(&self) -> Instant {
        let busy = self.usual_gap < 2 * self.spacing;
        self.last_turn + if busy { self.spacing } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rest_us(rtts_ms: &[u64], gap_ms: u64) -> u128 {
        let mut now = Instant::now();
        let mut rest = Rest::new(now);
        rest.adapt(rtts_ms.iter().copied().map(Duration::from_millis).collect());
        for _ in 0..20 {
            now += Duration::from_millis(gap_ms);
            rest.turn(now);
        }
        (rest.until() - now).as_micros()
    }

    #[test]
    fn only_a_busy_node_with_far_links_rests() {
        assert_eq!((rest_us(&[0, 20, 20], 1), rest_us(&[300], 1)), (1000, 2000));
        assert_eq!((rest_us(&[0, 1, 40], 0), rest_us(&[40], 5), rest_us(&[], 0)), (0, 0, 0));
    }
}
