//! The core's replies on their way to the gateway.
//!
//! Handing them over wakes a thread and writes to a socket, which costs more than a live message
//! does. So on a node that gets those all the time they wait for company, as they do on a link.

use std::time::Duration;

use base::Instant;
use mesh::{Call, Reply};

/// They wait for a usual round trip at most, and never longer than this.
const LONGEST: Duration = Duration::from_millis(40);
/// A shorter wait gathers nothing.
const SHORTEST: Duration = Duration::from_millis(4);
/// So many are company enough.
const ENOUGH: usize = 16;

#[derive(Default)]
pub struct Replies {
    waiting: Vec<(Call, Reply)>,
    /// When they must go. `None` if there are none.
    due: Option<Instant>,
    handed_over: Instant,
    /// When the last live message came, and a running mean of the time between them.
    last_event: Instant,
    usual_gap: Duration,
}

impl Replies {
    /// `trip` is the round trip of the usual link.
    pub fn push(&mut self, now: Instant, trip: Duration, call: Call, reply: Reply) {
        let is_event = matches!(reply, Reply::Event(_));
        self.waiting.push((call, reply));
        let due = if is_event { self.event_due(now, trip) } else { now };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    fn event_due(&mut self, now: Instant, trip: Duration) -> Instant {
        let gap = now - std::mem::replace(&mut self.last_event, now);
        if !gap.is_zero() {
            self.usual_gap = (7 * self.usual_gap + gap.min(8 * LONGEST)) / 8;
        }
        let spacing = trip.min(LONGEST);
        // If they are rare, a wait would only add a wake-up.
        let waits = spacing >= SHORTEST && self.usual_gap < spacing && self.waiting.len() < ENOUGH;
        if waits { self.handed_over + spacing } else { now }
    }

    pub fn due(&self) -> Instant {
        self.due.unwrap_or(Instant::MAX)
    }

    /// All of them, in order, if it is time. The caller empties the list.
    pub fn take(&mut self, now: Instant) -> Option<&mut Vec<(Call, Reply)>> {
        self.due.take_if(|due| *due <= now)?;
        self.handed_over = now;
        Some(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, Message, NodeId, TopicId};
    use mesh::{Cursor, Event};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn event() -> Reply {
        let (sender, payload, origin) = (String::new(), Default::default(), NodeId([0; 32]));
        let message =
            Message { key: Key::MIN, origin, sender, payload, verified: true, predecessor: None };
        Reply::Event(Box::new(Event { message, cursor: Cursor::at(TopicId([0; 16]), Key::MIN) }))
    }

    /// The most replies that went together, and the longest that one waited, once it has settled.
    fn gathered(trip_ms: u32, gap_ms: u32, reply: impl Fn(u32) -> Reply) -> (usize, u32) {
        let (mut replies, mut worst) = (Replies::default(), (0, 0));
        for ms in 0..20_000 {
            let now = Instant(0) + ms * MS;
            if ms % gap_ms == 0 {
                replies.push(now, trip_ms * MS, Call { session: 0, number: ms.into() }, reply(ms));
            }
            let taken = replies.take(now).map(std::mem::take).unwrap_or_default();
            assert!(taken.is_sorted_by_key(|(call, _)| call.number));
            if let Some((first, _)) = taken.first().filter(|_| ms > 10_000) {
                worst = (worst.0.max(taken.len()), worst.1.max(ms - first.number as u32));
            }
        }
        worst
    }

    #[test]
    fn live_messages_wait_only_if_they_are_frequent_and_come_from_afar() {
        let live = |trip_ms, gap_ms| gathered(trip_ms, gap_ms, |_| event());
        assert_eq!([live(40, 10), live(300, 10), live(40, 1)], [(4, 30), (4, 30), (16, 15)]);
        assert_eq!([live(40, 50), live(1, 1)], [(1, 0), (1, 0)]);
    }

    #[test]
    fn an_answer_never_waits_and_takes_the_rest_along() {
        let mixed = |ms| if ms % 20 == 0 { Reply::GivenUp(true) } else { event() };
        assert_eq!(gathered(40, 10, mixed), (2, 10));
    }
}
