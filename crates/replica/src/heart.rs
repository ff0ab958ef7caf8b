//! Sending beats: at once when there is news, and otherwise hardly ever.
//!
//! A link fails only when something is sent on it. So each store has one *watcher*, the next keeper
//! of its own span, which keeps sending it beats. A store that loses a link tells all its fellows,
//! which tries its other links, and has them try theirs to the one that was lost.

use std::time::Duration;

use base::{Instant, NodeId, Stamp};

use crate::absent::MAX_ABSENT;
use crate::clock::Clock;
use crate::context::Context;
use crate::fellows::Fellow;
use crate::lives::Known;
use crate::note::{Beat, Body, Health, MAX_RELIEVED, MAX_STATUSES, News};
use crate::plans::Plans;
use crate::quorum::has_lost_data;
use crate::share::Share;

/// A watcher beats this many times in `repair_after`.
const WATCHES: u32 = 3;
/// A fellow is asked for a beat once its horizon is this near, or its clock seems this far behind.
const NEAR_HORIZON: Duration = Duration::from_secs(90);
const LAG: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Heart {
    arrival: Stamp,
    news: News,
    /// Our disk saves nothing.
    pub failed: bool,
    /// See [`News::restorations`].
    pub restorations: u32,
}

impl Heart {
    pub fn new(arrival: Stamp) -> Self {
        Self { arrival, news: News::default(), failed: false, restorations: 0 }
    }

    pub fn reached(&mut self, arrival: Stamp) {
        self.arrival = self.arrival.max(arrival);
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        (shares, plans): (&[Share], &Plans),
        clock: &Clock,
        can_vouch: bool,
    ) {
        // Our word would help to excuse a keeper that may hold the last honest copy of what we lost.
        let is_needed = |id: &NodeId| {
            let mut lost = shares.iter().filter(|it| it.is_kept() && has_lost_data(cx, &it.memory));
            lost.any(|it| it.memory.keepers.contains(id))
        };
        let silent = cx.fellows.wanted().filter(|id| cx.is_silent(id) && !is_needed(id));
        // One that has left has only its messages to give.
        let has_left = cx.health == Health::Retiring && !shares.iter().any(Share::is_kept);
        let rehearsals: Vec<_> = plans.words(cx.now.instant).collect();
        let news = News {
            can_vouch,
            health: if self.failed && !has_left { Health::Failed } else { cx.health },
            statuses: shares.iter().filter_map(|it| it.status(cx)).take(MAX_STATUSES).collect(),
            silent: silent.map(|id| (id, cx.lives.of(&id))).take(MAX_ABSENT).collect(),
            given_up: cx.absent.given_up().to_vec(),
            given_up_here: cx.absent.here.clone(),
            relieved: shares.iter().flat_map(|it| it.relieved(cx)).take(MAX_RELIEVED).collect(),
            plans: plans.own().cloned().collect(),
            bytes: if rehearsals.is_empty() { 0 } else { cx.bytes },
            rehearsals,
            restorations: self.restorations,
        };
        // That somebody has stopped waiting for our word is no news to anyone.
        if self.news.relieved != news.relieved {
            self.news.relieved.retain(|it| news.relieved.contains(it));
        }
        if news != self.news {
            self.news = news;
            cx.fellows.tell_all();
        }
        let (now, period) = (cx.now.instant, cx.config.repair_after / WATCHES);
        for at in 0..cx.fellows.table.len() {
            let (&peer, fellow) = cx.fellows.table.get_index(at).expect("none is removed");
            let idle = fellow.told_at.is_some_and(|at| now - at >= period);
            let awaited =
                || shares.iter().any(|share| share.awaits(&peer)) || plans.awaits(cx, &peer);
            let asks = idle && (is_out_of_date(now, fellow, clock) || awaited());
            let due = asks
                || fellow.told_at.is_none()
                || fellow.told != Some((yours(cx, &peer, fellow), cx.lives.own().term()))
                || (idle && shares.iter().any(|share| share.watches(cx, &peer)));
            if due && cx.fellows.linked.contains(&peer) {
                self.beat(cx, peer, clock, asks);
            }
        }
    }

    fn beat(&self, cx: &mut Context, peer: NodeId, clock: &Clock, asks: bool) {
        let (now, own) = (cx.now.instant, cx.lives.own());
        let (earlier, yours) =
            (cx.fellows.earlier(&peer), yours(cx, &peer, &cx.fellows.table[&peer]));
        let lost = cx.fellows.wanted().filter(|id| cx.fellows.is_lost(id) && !cx.is_silent(id));
        let lost = lost.take(MAX_ABSENT).collect();
        let fellow = &mut cx.fellows.table[&peer];
        (fellow.told_at, fellow.told) = (Some(now), Some((yours, own.term())));
        fellow.owes_since = fellow.owes_since.or(asks.then_some(now));
        let beat = Beat {
            number: cx.port.next_id(),
            own,
            yours,
            clock: clock.read(now),
            horizon: clock.horizon,
            arrival: self.arrival,
            earlier,
            wants: fellow.wanted,
            asks: fellow.owes_since.is_some(),
            lost,
            // We cannot vouch for a store before we know which life it is in.
            news: News {
                can_vouch: self.news.can_vouch && fellow.beat.is_some(),
                ..self.news.clone()
            },
        };
        cx.port.send(peer, Body::Beat(Box::new(beat)));
    }
}

/// What we know of `id`, and whether that is on disk.
fn yours(cx: &Context, id: &NodeId, fellow: &Fellow) -> (Known, bool) {
    let known = cx.lives.of(id);
    let saved = fellow.told.is_some_and(|(yours, _)| yours == (known, true));
    (known, saved || cx.saves.has_finished(cx.saves.pledges))
}

/// Whether what we know of the fellow's clock will soon be too little to stamp by.
fn is_out_of_date(now: Instant, fellow: &Fellow, clock: &Clock) -> bool {
    let time = clock.read(now).time;
    fellow.wanted
        && clock.is_in_use()
        && (fellow.horizon < time + NEAR_HORIZON || time - fellow.clock(now) > LAG)
}
