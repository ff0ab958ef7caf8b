//! How a frame is sent: how long it may wait to share a packet, and how soon its loss must show.

use std::time::Duration;

use base::Instant;
use mesh::frame::Purpose;
use mesh::{Frame, Urgency, Wait};

/// Waits are in proportion to the link's round trip, up to this one.
const FAR: Duration = Duration::from_millis(40);
/// A shorter wait is not worth a timer.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);
/// Time for a peer to answer, or for a frame of its own to carry the acknowledgement.
pub const ACK_DELAY: Duration = Duration::from_millis(24);
/// A message that seems older has been replayed, or comes from a slow clock.
const OLDEST: Duration = Duration::from_secs(2);
const AGE_STEP: Duration = Duration::from_millis(1);

/// Whether the peer will send a frame back, which can carry the acknowledgement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    None,
    AtOnce,
    /// Once it has asked others.
    Relayed,
}

#[derive(Clone, Copy)]
pub struct Handling {
    pub urgency: Urgency,
    pub wait: Wait,
    pub answer: Answer,
    pub purpose: Purpose,
    /// It only confirms deliveries, so it may leave with their acknowledgement.
    pub is_receipt: bool,
    /// It is a publish of this node's own, which a full line [puts last, and may drop](super::channel).
    pub is_upload: bool,
    /// It is a proof that also goes straight to its origin, and so needs no second copy.
    pub has_express: bool,
    /// For a live message: when it is as old as the usual one that this node sends.
    pub usual: Option<Instant>,
}

impl From<Urgency> for Handling {
    fn from(urgency: Urgency) -> Self {
        Self {
            urgency,
            wait: Wait::No,
            answer: Answer::None,
            purpose: Purpose::Publish,
            is_receipt: false,
            is_upload: false,
            has_express: false,
            usual: None,
        }
    }
}

impl Handling {
    pub fn of(frame: &Frame, usual: Option<Instant>) -> Self {
        let (urgency, wait) = (frame.urgency(), frame.wait());
        let answer = match frame {
            _ if frame.is_answered_at_once() => Answer::AtOnce,
            Frame::Request(_) => Answer::Relayed,
            _ => Answer::None,
        };
        Self {
            urgency,
            wait,
            answer,
            purpose: frame.purpose(),
            is_receipt: matches!(frame, Frame::Receipts(_)),
            is_upload: false,
            has_express: matches!(frame, Frame::Done { has_express: true, .. }),
            usual,
        }
    }

    /// When it must leave a link whose `last` frames left then, if not now. A live message waits
    /// only until two round trips after it has the usual age, so that its waits do not add up.
    pub(super) fn leave_at(&self, now: Instant, last: Instant, trip: Duration) -> Option<Instant> {
        let trip = trip.min(FAR);
        let at = match self.wait {
            Wait::No => now,
            Wait::ForCompany => {
                let turn = last + 4 * trip;
                self.usual.map_or(turn, |usual| turn.min(usual + 2 * trip))
            }
        };
        (at >= now + SHORTEST_WAIT).then_some(at)
    }

    pub(super) fn ack_within(&self, trip: Duration) -> Duration {
        match (self.answer, self.wait) {
            (Answer::Relayed, _) => trip + 2 * ACK_DELAY,
            (Answer::None, Wait::ForCompany) => (8 * trip.min(FAR)).max(ACK_DELAY),
            _ => ACK_DELAY,
        }
    }

    pub(super) fn is_request(&self) -> bool {
        self.answer != Answer::None
    }
}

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
        Some(now + self.0.max(2 * FAR) - age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const START: Instant = Instant(100_000_000);

    /// How long after its last frames a link sends one that comes `after` them.
    fn leave(after: u32, trip: u32, wait: Wait, usual: Option<Instant>) -> u128 {
        let (handling, now) =
            (Handling { wait, usual, ..Urgency::Normal.into() }, START + after * MS);
        (handling.leave_at(now, START, trip * MS).unwrap_or(now) - START).as_millis()
    }

    #[test]
    fn only_a_far_and_busy_link_waits_for_company() {
        let company = |after, trip| leave(after, trip, Wait::ForCompany, None);
        assert_eq!([company(10, 20), company(10, 300)], [80, 160]);
        assert_eq!([company(165, 40), company(3, 1)], [165, 3]);
    }

    #[test]
    fn a_message_that_is_late_for_this_node_waits_less_whatever_its_clock() {
        for clock_ahead in [0, 900] {
            let mut usual = UsualAge::default();
            (0..2000).for_each(|_| _ = usual.reached(START, (clock_ahead + 100) * MS));
            let waits = [10, 160, 200, 60_000].map(|age| {
                leave(0, 40, Wait::ForCompany, usual.reached(START, (clock_ahead + age) * MS))
            });
            assert_eq!(waits, [160, 20, 0, 160]);
        }
    }
}
