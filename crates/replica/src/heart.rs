//! Sending beats: at once when there is news, and otherwise often enough not to seem silent.

use std::time::Duration;

use base::{Instant, NodeId, Now, Stamp};

use crate::absent::MAX_ABSENT;
use crate::clock::Clock;
use crate::context::Context;
use crate::fellows::Fellow;
use crate::note::{Beat, Body, MAX_STATUSES, News};
use crate::share::Share;

/// The time between beats while messages are being stored.
const BUSY: Duration = Duration::from_secs(1);
/// A store that is idle beats this many times before it would be taken for silent.
const IDLE_BEATS: u32 = 3;

#[derive(Debug)]
pub(crate) struct Heart {
    arrival: Stamp,
    news: News,
    /// `arrival` and the count of copies, when they were last announced.
    announced: (Stamp, u64),
    announced_at: Instant,
}

impl Heart {
    pub fn new(now: Now, arrival: Stamp) -> Self {
        Self { arrival, news: News::default(), announced: (arrival, 0), announced_at: now.instant }
    }

    pub fn reached(&mut self, arrival: Stamp) {
        self.arrival = self.arrival.max(arrival);
    }

    pub fn advance(&mut self, cx: &mut Context, shares: &[Share], clock: &Clock, witness: bool) {
        let now = cx.now.instant;
        let (clock, horizon) = (clock.read(now), clock.horizon);
        let silent = cx.fellows.wanted().filter(|id| cx.is_silent(id));
        let news = News {
            witness,
            health: cx.health,
            statuses: shares
                .iter()
                .filter_map(|share| share.status(cx))
                .take(MAX_STATUSES)
                .collect(),
            silent: silent.map(|id| (id, cx.lives.of(&id))).take(MAX_ABSENT).collect(),
            given_up: cx.absent.given_up().to_vec(),
        };
        let (arrival, copies) = (self.arrival, cx.port.copied_messages);
        let stored = (arrival, copies) != self.announced && now - self.announced_at >= BUSY;
        let everyone = stored || news != self.news;
        if everyone {
            (self.news, self.announced, self.announced_at) = (news, (arrival, copies), now);
        }
        let idle = cx.config.repair_after / IDLE_BEATS;
        let (own, pledged) = (cx.lives.own(), cx.saves.has_finished(cx.saves.pledges));
        let yours = |id: &NodeId, fellow: &Fellow| {
            let known = cx.lives.of(id);
            (known, pledged || fellow.told.is_some_and(|(yours, _)| yours == (known, true)))
        };
        let due = cx.fellows.table.iter().filter(|(id, fellow)| {
            (everyone
                || fellow.told_at.is_none_or(|at| now - at >= idle)
                || fellow.told != Some((yours(id, fellow), own)))
                && cx.fellows.linked.contains(*id)
        });
        for (peer, yours) in due.map(|(id, it)| (*id, yours(id, it))).collect::<Vec<_>>() {
            let earlier = cx.fellows.earlier(&peer);
            let fellow = &mut cx.fellows.table[&peer];
            (fellow.told_at, fellow.told) = (Some(now), Some((yours, own)));
            let (number, wants) = (cx.port.next_id(), fellow.wanted);
            // We cannot bear witness to a store before we know which life it is in.
            let news =
                News { witness: self.news.witness && fellow.beat.is_some(), ..self.news.clone() };
            let beat =
                Beat { number, own, yours, clock, horizon, arrival, copies, earlier, wants, news };
            cx.port.send(peer, Body::Beat(Box::new(beat)));
        }
    }
}
