//! When a link sends. A packet costs far more than the frames in it, so frames that can wait share
//! one, and acknowledgements ride along. On a link that has been quiet, they leave at once.

use std::time::{Duration, Instant};

use mesh::Wait;

use super::ACK_DELAY;

/// Waits are in proportion to the link's round trip, up to this one.
const FAR: Duration = Duration::from_millis(40);
/// A shorter wait is not worth a timer.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);
/// A message that seems older has been replayed, or comes from a slow clock.
const OLDEST: Duration = Duration::from_secs(2);
const AGE_STEP: Duration = Duration::from_millis(1);

/// The running median of how old the live messages are that this node sends. One that is much
/// older has waited or been lost on an earlier hop. Being relative, this needs no right clock.
#[derive(Default)]
pub struct UsualAge(Duration);

impl UsualAge {
    /// When a message that is `age` old now has the usual age.
    pub fn reached(&mut self, now: Instant, age: Duration) -> Option<Instant> {
        if age > OLDEST {
            return None;
        }
        self.0 = if age > self.0 { self.0 + AGE_STEP } else { self.0 - AGE_STEP.min(self.0) };
        (now + self.0.max(2 * FAR)).checked_sub(age)
    }
}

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
    /// when either end is short of CPU, it waits longer. A live message waits only until two round
    /// trips after it has the `usual` age, so that its waits on several hops do not add up.
    pub fn hold(
        &mut self,
        now: Instant,
        (wait, usual): (Wait, Option<Instant>),
        rtt: Duration,
        lag: Duration,
    ) {
        let trip = rtt.min(FAR);
        let until = match wait {
            Wait::No => now,
            Wait::ForRest => now + trip / 4,
            Wait::ForCompany => {
                let turn = self.last_batch + 3 * trip;
                usual.map_or(turn, |usual| turn.min(usual + 2 * trip)) + lag.min(2 * trip)
            }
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
        waits.iter().for_each(|&wait| cadence.hold(now, (wait, None), rtt * MS, lag * MS));
        (cadence.held_until().unwrap_or(now) - start).as_millis()
    }

    #[test]
    fn only_a_far_and_busy_link_waits_for_company() {
        let company = &[Wait::ForCompany];
        assert_eq!(leave(10, 20, 0, company), 60);
        assert_eq!(leave(10, 300, 0, company), 120);
        assert_eq!(leave(10, 40, 500, company), 200);
        assert_eq!((leave(125, 40, 0, company), leave(2, 1, 0, company)), (125, 2));
    }

    #[test]
    fn a_message_that_is_late_for_this_node_waits_less_whatever_its_clock() {
        for clock_ahead in [0, 900] {
            let (now, mut usual) = (Instant::now(), UsualAge::default());
            (0..2000).for_each(|_| _ = usual.reached(now, (clock_ahead + 100) * MS));
            let waits = [20, 160, 200, 60_000].map(|age| {
                let mut cadence = Cadence::new(now);
                let usual = usual.reached(now, (clock_ahead + age) * MS);
                cadence.hold(now, (Wait::ForCompany, usual), FAR, Duration::ZERO);
                (cadence.held_until().unwrap_or(now) - now).as_millis()
            });
            assert_eq!(waits, [120, 20, 0, 120]);
        }
    }

    #[test]
    fn the_least_patient_frame_takes_the_others_with_it() {
        assert_eq!(leave(10, 40, 0, &[Wait::ForRest, Wait::ForCompany]), 20);
        assert_eq!(leave(10, 40, 0, &[Wait::ForCompany, Wait::ForRest, Wait::No]), 10);
    }
}
