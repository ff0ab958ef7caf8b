//! Sending beats: at once when there is news, and otherwise often enough not to seem silent.

use std::time::Duration;

use base::{Instant, Now, Stamp};

use crate::clock::Clock;
use crate::context::Context;
use crate::note::{Beat, Body, MAX_STATUSES, News};
use crate::share::Share;

/// The time between beats while messages are being stored.
const BUSY: Duration = Duration::from_secs(1);
/// A store that is idle beats this many times before it would be taken for silent.
const IDLE_BEATS: u32 = 3;

#[derive(Debug)]
pub(crate) struct Heart {
    pub life: u64,
    arrival: Stamp,
    news: News,
    /// `arrival` and the count of copies, when they were last announced.
    announced: (Stamp, u64),
    announced_at: Instant,
}

impl Heart {
    pub fn new(now: Now, arrival: Stamp) -> Self {
        Self {
            life: now.wall.0 ^ now.instant.0.rotate_left(32),
            arrival,
            news: News::default(),
            announced: (arrival, 0),
            announced_at: now.instant,
        }
    }

    pub fn reached(&mut self, arrival: Stamp) {
        self.arrival = self.arrival.max(arrival);
    }

    pub fn advance(&mut self, cx: &mut Context, shares: &[Share], clock: &Clock, witness: bool) {
        let now = cx.now.instant;
        let (clock, horizon) = (clock.read(now), clock.horizon);
        let news = News {
            witness,
            health: cx.health,
            statuses: shares
                .iter()
                .filter_map(|share| share.status(cx))
                .take(MAX_STATUSES)
                .collect(),
        };
        let (arrival, copies) = (self.arrival, cx.port.copied_messages);
        let stored = (arrival, copies) != self.announced && now - self.announced_at >= BUSY;
        let everyone = stored || news != self.news;
        if everyone {
            (self.news, self.announced, self.announced_at) = (news, (arrival, copies), now);
        }
        let idle = cx.config.repair_after / IDLE_BEATS;
        let due = cx.fellows.table.iter().filter(|(id, fellow)| {
            (everyone || fellow.told_at.is_none_or(|at| now - at >= idle))
                && cx.fellows.linked.contains(*id)
        });
        for peer in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            let earlier = cx.fellows.earlier(&peer);
            let fellow = &mut cx.fellows.table[&peer];
            fellow.told_at = Some(now);
            let (number, life, wants) = (cx.port.next_id(), self.life, fellow.wanted);
            // We cannot bear witness to a store before we know which life it is in.
            let news =
                News { witness: self.news.witness && fellow.beat.is_some(), ..self.news.clone() };
            let beat = Beat { number, life, clock, horizon, arrival, copies, earlier, wants, news };
            cx.port.send(peer, Body::Beat(beat));
        }
    }
}
