//! Asking an overloaded or full keeper for little more than it serves.
//!
//! A refusal costs the keeper a good part of what serving would, so it cannot refuse a flood of ten
//! times its capacity and still work. Its neighbours refuse most of the flood for it.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Lane;

/// A request's part of a window. An answer returns a little more and a refusal a quarter, so about
/// one request in sixteen is refused.
const REQUEST: u32 = 20;
const SERVED: u32 = 21;
const REFUSED: u32 = 5;
/// What an answer returns once nothing has been refused for [`LULL`].
const RECOVERING: u32 = 30;
const LULL: Duration = Duration::from_millis(500);
/// What is left after the first refusal, which may be a passing one.
const OPENING: u32 = 8 * REQUEST;
/// Backing off ends after this long without a refusal.
const CALM: Duration = Duration::from_secs(3);

/// Each has a window of its own, so a hot topic holds back no other, and a full disk no read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind {
    pub lane: Lane,
    pub is_read: bool,
}

impl Kind {
    pub const ALL: [Self; 4] = [
        Self { lane: Lane::Ordinary, is_read: false },
        Self { lane: Lane::Ordinary, is_read: true },
        Self { lane: Lane::Hot, is_read: false },
        Self { lane: Lane::Hot, is_read: true },
    ];
}

/// One link's windows of requests. Each exists only while the peer refuses some of its kind.
#[derive(Default)]
pub struct Backoff(Vec<Window>);

struct Window {
    kind: Kind,
    left: u32,
    reason: Refusal,
    refused_at: Instant,
}

impl Backoff {
    /// The refusal that a request would probably get, if it should not be sent.
    pub fn forbids(&self, kind: Kind) -> Option<Refusal> {
        self.0.iter().find(|it| it.kind == kind && it.left < REQUEST).map(|it| it.reason)
    }

    pub fn ask(&mut self, kind: Kind) -> Result<(), Refusal> {
        let Some(window) = self.window(kind) else { return Ok(()) };
        window.left = window.left.checked_sub(REQUEST).ok_or(window.reason)?;
        Ok(())
    }

    pub fn on_answer(&mut self, now: Instant, kind: Kind, answer: Result<(), Refusal>) {
        match (answer, self.window(kind)) {
            (Err(reason @ (Refusal::Overloaded | Refusal::Full | Refusal::DiskFailing)), None) => {
                self.0.push(Window { kind, left: OPENING, reason, refused_at: now });
            }
            (
                Err(reason @ (Refusal::Overloaded | Refusal::Full | Refusal::DiskFailing)),
                Some(window),
            ) => {
                let left = window.left.saturating_add(REFUSED);
                *window = Window { kind, left, reason, refused_at: now };
            }
            (_, Some(window)) => {
                let gain = if now - window.refused_at > LULL { RECOVERING } else { SERVED };
                window.left = window.left.saturating_add(gain);
            }
            (_, None) => {}
        }
    }

    /// A closed window lets one request through for each tick, to learn when there is room.
    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|window| now - window.refused_at <= CALM);
        self.0.iter_mut().for_each(|window| window.left = window.left.max(REQUEST));
    }

    fn window(&mut self, kind: Kind) -> Option<&mut Window> {
        self.0.iter_mut().find(|window| window.kind == kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_held_just_above_what_the_peer_serves_until_it_stops_refusing() {
        let (mut backoff, now) = (Backoff::default(), Instant(0));
        let flood = Kind { lane: Lane::Hot, is_read: false };
        let mut round_trip = |capacity: usize| {
            let sent = (0..1000).filter(|_| backoff.ask(flood).is_ok()).count();
            for place in 0..sent {
                let answer = if place < capacity { Ok(()) } else { Err(Refusal::Overloaded) };
                backoff.on_answer(now, flood, answer);
            }
            sent
        };
        assert_eq!(round_trip(100), 1000);
        for (capacity, settled) in [(100, 105..=108), (0, 0..=0)] {
            let sent = (0..30).map(|_| round_trip(capacity)).last().unwrap();
            assert!(settled.contains(&sent), "{sent}");
        }
        assert_eq!(backoff.forbids(flood), Some(Refusal::Overloaded));
        assert_eq!(backoff.forbids(Kind { lane: Lane::Ordinary, ..flood }), None);
        backoff.tick(now);
        assert_eq!([backoff.ask(flood), backoff.ask(flood)], [Ok(()), Err(Refusal::Overloaded)]);
        backoff.tick(now + 2 * CALM);
        assert!((0..1000).all(|_| backoff.ask(flood).is_ok()));
    }
}
