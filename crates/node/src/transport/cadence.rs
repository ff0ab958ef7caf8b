//! When a link sends. A packet costs far more than the frames in it, so frames that can wait share
//! one, and acknowledgements ride along. On a link that has been quiet, they leave at once.

use std::time::{Duration, Instant};

use mesh::Wait;

use super::ACK_DELAY;

/// Waits are in proportion to the link's round trip, up to this one.
const FAR: Duration = Duration::from_millis(40);
/// A shorter wait is not worth a timer.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);

pub struct Cadence {
    /// When the frames that are being kept back must leave.
    held_until: Option<Instant>,
    last_batch: Instant,
    last_packet: Instant,
    /// The peer has asked for something that this node answers itself.
    answer_expected: bool,
}

impl Cadence {
    pub fn new(now: Instant) -> Self {
        Self { held_until: None, last_batch: now, last_packet: now, answer_expected: false }
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.held_until
    }

    /// Takes a frame for a link on which nothing else is about to leave. If its packets `lag`, as
    /// when either end is short of CPU, it waits up to twice as long.
    pub fn hold(&mut self, now: Instant, wait: Wait, rtt: Duration, lag: Duration) {
        let gap = rtt.min(FAR) * 5 / 2;
        let until = match wait {
            Wait::No => now,
            Wait::ForRest => now + gap / 10,
            Wait::ForCompany => self.last_batch + gap + lag.min(gap),
        };
        let until = self.held_until.map_or(until, |held| held.min(until));
        self.held_until = (until >= now + SHORTEST_WAIT).then_some(until);
    }

    pub fn release(&mut self) {
        self.held_until = None;
    }

    pub fn expect_answer(&mut self) {
        self.answer_expected = true;
    }

    pub fn sent_batch(&mut self, now: Instant) {
        self.last_batch = now;
    }

    pub fn sent_packet(&mut self, now: Instant) {
        (self.last_packet, self.answer_expected) = (now, false);
    }

    /// Whether no packet is likely to leave in time to carry an acknowledgement.
    pub fn is_quiet(&self, now: Instant) -> bool {
        self.held_until.is_none() && !self.answer_expected && now - self.last_packet >= ACK_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How long after its last batch a link sends these frames, which come `after` it.
    fn leave(after: u32, rtt: u32, lag: u32, waits: &[Wait]) -> u128 {
        let start = Instant::now();
        let (mut cadence, now) = (Cadence::new(start), start + after * MS);
        waits.iter().for_each(|&wait| cadence.hold(now, wait, rtt * MS, lag * MS));
        (cadence.held_until().unwrap_or(now) - start).as_millis()
    }

    #[test]
    fn only_a_far_and_busy_link_waits_for_company() {
        let company = &[Wait::ForCompany];
        assert_eq!(leave(10, 20, 0, company), 50);
        assert_eq!(leave(10, 300, 0, company), 100);
        assert_eq!(leave(10, 40, 500, company), 200);
        assert_eq!((leave(105, 40, 0, company), leave(1, 1, 0, company)), (105, 1));
    }

    #[test]
    fn the_least_patient_frame_takes_the_others_with_it() {
        assert_eq!(leave(10, 40, 0, &[Wait::ForRest, Wait::ForCompany]), 20);
        assert_eq!(leave(10, 40, 0, &[Wait::ForCompany, Wait::ForRest, Wait::No]), 10);
    }
}
