//! How much a neighbour may ask: the receiver grants it with each answer.
//!
//! A link with no standing queue has open credit. Otherwise each answer grants a little more or
//! less than one new request, and so steers the link's queue to half of what its class bears. The
//! sender refuses the rest itself, which costs the receiver nothing.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Lane;

use crate::wire::frame::Grant;

/// The parts of a request that grants count in.
const REQUEST: u8 = 16;
/// What a sender may still send after the first grant that is not open, which may be a passing one.
const OPENING: u32 = 8 * REQUEST as u32;
/// Credit is open again after this long without such a grant.
const CALM: Duration = Duration::from_secs(3);

/// Each has credit of its own, so a hot topic holds back no other, and a full disk no read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind {
    pub lane: Lane,
    pub is_read: bool,
}

impl Kind {
    /// What this node's users hear when it has too much of such work.
    pub fn backlogged(self) -> Refusal {
        if self.lane == Lane::Hot { Refusal::TooHot } else { Refusal::Backlogged }
    }
}

/// What an answer grants on a link whose standing queue is `delay`.
pub fn grant(delay: Duration, patience: impl FnOnce() -> Duration) -> Grant {
    if delay.is_zero() {
        return Grant::OPEN;
    }
    let (level, whole) = (delay.div_duration_f32(patience() / 2), f32::from(REQUEST));
    Grant((whole * (1.0 + (1.0 - level) / 4.0)).max(whole / 4.0) as u8)
}

/// What a refusal grants.
pub fn grant_of(reason: Refusal) -> Grant {
    match reason {
        Refusal::Overloaded | Refusal::RelayBusy | Refusal::Full => Grant(REQUEST / 4),
        Refusal::DiskFailing => Grant(0),
        _ => Grant::OPEN,
    }
}

/// The sender's side of one link. It is empty while all credit is open.
#[derive(Default)]
pub struct Credit(Vec<Limited>);

struct Limited {
    kind: Kind,
    left: u32,
    /// What a request would be told.
    reason: Refusal,
    until: Instant,
}

impl Credit {
    /// Why a request must not be sent, if so.
    pub fn lacks(&self, kind: Kind) -> Option<Refusal> {
        self.0.iter().find(|it| it.kind == kind && it.left < REQUEST.into()).map(|it| it.reason)
    }

    /// Whether the receiver has lately had a queue for such work, in either lane.
    pub fn is_pressed(&self, is_read: bool) -> bool {
        self.0.iter().any(|it| it.kind.is_read == is_read && it.reason.is_for_load())
    }

    pub fn spend(&mut self, kind: Kind) {
        self.0.iter_mut().filter(|it| it.kind == kind).for_each(|it| it.left -= u32::from(REQUEST));
    }

    /// Takes the grant of an answer, which may be a refusal, from a keeper or else a relay.
    pub fn on_grant(
        &mut self,
        now: Instant,
        kind: Kind,
        grant: Grant,
        refusal: Option<Refusal>,
        keeper: bool,
    ) {
        let busy = if keeper { Refusal::Overloaded } else { Refusal::RelayBusy };
        let (reason, until) = (refusal.unwrap_or(busy), now + CALM);
        match (self.0.iter_mut().find(|it| it.kind == kind), grant) {
            (None, Grant::OPEN) => {}
            (None, _) => self.0.push(Limited { kind, left: OPENING, reason, until }),
            // The queue may have gone only because of the limit, so that is lifted by degrees.
            (Some(limited), Grant::OPEN) => {
                limited.left = limited.left.saturating_add(u32::from(REQUEST) * 5 / 4)
            }
            (Some(limited), Grant(parts)) => {
                *limited = Limited {
                    kind,
                    left: limited.left.saturating_add(parts.into()),
                    reason,
                    until,
                };
            }
        }
    }

    /// One request may go in each tick, to learn when there is room.
    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|limited| now < limited.until);
        self.0.iter_mut().for_each(|limited| limited.left = limited.left.max(REQUEST.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD: Kind = Kind { lane: Lane::Hot, is_read: false };
    const PATIENCE: Duration = Duration::from_millis(400);

    #[test]
    fn a_flood_is_held_at_half_the_queue_that_would_have_it_refused() {
        // The receiver serves 500 requests a second, 40 ms away.
        let (mut credit, now, mut open) = (Credit::default(), Instant(0), 1000);
        let queue =
            |open: u32| (Duration::from_millis(2) * open).saturating_sub(Duration::from_millis(40));
        for _ in 0..20_000 {
            credit.on_grant(now, FLOOD, grant(queue(open), || PATIENCE), None, true);
            open -= 1;
            while credit.lacks(FLOOD).is_none() {
                credit.spend(FLOOD);
                open += 1;
            }
        }
        assert!((PATIENCE / 3..=PATIENCE * 2 / 3).contains(&queue(open)), "{open}");
        assert_eq!(credit.lacks(FLOOD), Some(Refusal::Overloaded));
        assert_eq!(credit.lacks(Kind { lane: Lane::Ordinary, ..FLOOD }), None);
    }

    #[test]
    fn a_broken_store_is_asked_once_a_tick_until_it_is_mended() {
        let (mut credit, mut now, broken) = (Credit::default(), Instant(0), Refusal::DiskFailing);
        credit.on_grant(now, FLOOD, grant_of(broken), Some(broken), true);
        for allowed in [8, 1, 1] {
            for _ in 0..allowed {
                credit.spend(FLOOD);
                credit.on_grant(now, FLOOD, grant_of(broken), Some(broken), true);
            }
            assert_eq!(credit.lacks(FLOOD), Some(broken));
            now = now + CALM / 2;
            credit.tick(now);
        }
        credit.tick(now + CALM);
        assert!(credit.0.is_empty());
    }
}
