//! The changes of the ring that this store or a linked one is about to make.
//!
//! The *author* of a change names it in its beats, and links to the keepers of each group that it would
//! end or begin. Those [rehearse](crate::rehearsal), and the author goes ahead once they are level. So a
//! plan is in no directory and on no disk, and ends with its author's links.

use std::time::Duration;

use base::{Bucket, COPIES, Instant, Map, NodeId, Rate, Set, Span, Stamp};
use membership::{Change, Seat};

use crate::api::Action;
use crate::context::Context;
use crate::memory::Epoch;
use crate::merge::Merge;
use crate::note::{MAX_PLANS, MAX_STATUSES};
use crate::rehearsal::{Prospect, Rehearsal};
use crate::share::Share;

/// A plan of ours ends unless it is proposed again within this time.
const LAPSE: Duration = Duration::from_secs(2);
/// A rehearsal is kept this long after its plan, since the new directory may come later.
const LINGER: Duration = Duration::from_secs(15);
/// The new plans that are heeded for each serial, since each costs comparisons. The largest store makes
/// one for each of its 32 places, another whenever a neighbour's change comes first, and one for each vote.
const NEW_PLANS: Rate = Rate::new(1.0 / 60.0, 128.0);

#[derive(Debug, Default)]
pub(crate) struct Plans {
    /// Each with when it was last proposed.
    own: Vec<(Change, Instant)>,
    /// Ours too.
    known: Vec<Plan>,
    budgets: Map<Seat, Bucket>,
    rehearsals: Vec<Rehearsal>,
    /// A beat, a link or the time may have changed something.
    is_stale: bool,
}

#[derive(Debug)]
struct Plan {
    author: NodeId,
    change: Change,
    /// Those that concern us.
    prospects: Vec<Prospect>,
    heard_at: Instant,
}

impl Plan {
    fn foresee(&mut self, cx: &Context) {
        let today = &cx.directory;
        let after = today
            .after(&self.author, &self.change)
            .filter(|it| it.len().min(today.len()) >= COPIES);
        let prospects = after.iter().flat_map(|after| {
            after.groups_unlike(today).filter_map(move |it| Prospect::of(it, [today, after]))
        });
        let concerns = |it: &Prospect| self.author == cx.me || it.partners().any(|id| *id == cx.me);
        self.prospects = prospects.filter(concerns).collect();
    }

    /// Of two changes of one span, that of the lower store goes first. Each would spoil the other's rehearsal.
    fn subject(&self) -> NodeId {
        self.change.target().unwrap_or(self.author)
    }

    /// A store that we still hear is not going to be voted out.
    fn is_active(&self, cx: &Context) -> bool {
        let is_alive =
            |id: NodeId| id == cx.me || (cx.fellows.beat(&id).is_some() && !cx.is_silent(&id));
        self.heard_at == cx.now.instant && !self.change.target().is_some_and(is_alive)
    }
}

impl Plans {
    /// Returns whether to make `change` now. If not, call again at each tick for as long as it is meant.
    pub fn propose(&mut self, cx: &mut Context, shares: &[Share], change: &Change) -> bool {
        match self.own.iter().position(|it| it.0 == *change) {
            Some(at) => self.own[at].1 = cx.now.instant,
            None if self.own.len() < MAX_PLANS => self.own.push((change.clone(), cx.now.instant)),
            None => return false,
        }
        self.review(cx, shares);
        let plan = self.known.iter().find(|it| it.author == cx.me && it.change == *change);
        let is_complete = plan.iter().flat_map(|it| &it.prospects).all(|prospect| {
            self.rehearsal(&prospect.epoch).is_some_and(|it| it.is_complete(cx, shares))
        });
        self.own.retain(|it| !is_complete || it.0 != *change);
        is_complete
    }

    pub fn own(&self) -> impl Iterator<Item = &Change> {
        self.own.iter().map(|it| &it.0)
    }

    /// Whether we are level, for each group that we are a partner of.
    pub fn words(&self, now: Instant) -> impl Iterator<Item = (Epoch, bool)> {
        self.rehearsals
            .iter()
            .map(move |it| (it.prospect.epoch, it.is_level(now)))
            .take(MAX_STATUSES)
    }

    /// Whether `peer` is to keep `epoch`, and so may copy its span.
    pub fn admits(&self, peer: &NodeId, epoch: &Epoch) -> bool {
        self.rehearsal(epoch).is_some_and(|it| it.is_for(peer))
    }

    /// Those that we are to keep.
    pub fn spans(&self, me: NodeId) -> impl Iterator<Item = Span> {
        self.rehearsals.iter().filter(move |it| it.is_for(&me)).map(|it| it.prospect.epoch.span)
    }

    /// Whether we must soon notice if `peer` is gone.
    pub fn awaits(&self, cx: &Context, peer: &NodeId) -> bool {
        self.known.iter().any(|it| it.author == *peer) || self.partners(cx).any(|it| it == peer)
    }

    /// The stores whose word we wait for.
    pub fn partners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a NodeId> {
        let plans = self.known.iter().filter(|it| cx.now.instant - it.heard_at <= LAPSE);
        plans.flat_map(move |plan| {
            let is_ours = move |it: &&Prospect| plan.author == cx.me || it.is_for(&cx.me);
            plan.prospects.iter().filter(is_ours).flat_map(Prospect::partners)
        })
    }

    pub fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        self.rehearsals.iter_mut().filter_map(Rehearsal::merge)
    }

    pub fn backlog(&self) -> u64 {
        self.rehearsals.iter().map(Rehearsal::backlog).fold(0, u64::saturating_add)
    }

    /// Call at each tick, beat and lost link.
    pub fn on_news(&mut self) {
        self.is_stale = true;
    }

    /// Our disk has lost something that they may have seen.
    pub fn forget_rehearsals(&mut self) {
        (self.rehearsals, self.is_stale) = (Vec::new(), true);
    }

    /// Hands each of the `shares` that has just begun to catch up what was rehearsed for it.
    pub fn on_directory(&mut self, cx: &mut Context, shares: &mut [Share]) {
        for share in shares {
            let epoch = share.memory.epoch;
            if let Some(rehearsal) = self.nearest(&epoch, &cx.me)
                && rehearsal.memo().is_some_and(|memo| share.go_on_from(memo))
                && let Some(since) = rehearsal.outsider_since(&cx.me)
            {
                cx.outages.was_away(cx.now.instant, since);
            }
            self.rehearsals.retain(|it| it.prospect.epoch != epoch);
        }
        self.known.iter_mut().for_each(|plan| plan.foresee(cx));
        self.is_stale = true;
    }

    pub fn advance(&mut self, cx: &mut Context, shares: &[Share]) {
        if self.is_stale {
            self.review(cx, shares);
        }
        for rehearsal in &mut self.rehearsals {
            let span = rehearsal.prospect.epoch.span;
            let kept = shares.iter().filter(|it| it.memory.epoch.span.overlaps(&span));
            rehearsal
                .advance(cx, || kept.map(|it| it.memory.whole.until).max().unwrap_or(Stamp(0)));
        }
    }

    fn rehearsal(&self, epoch: &Epoch) -> Option<&Rehearsal> {
        self.rehearsals.iter().find(|it| it.prospect.epoch == *epoch)
    }

    /// Ours for `epoch`, or else one for the same span in another group.
    fn nearest(&self, epoch: &Epoch, me: &NodeId) -> Option<&Rehearsal> {
        let covers = |it: &&Rehearsal| it.is_for(me) && it.prospect.epoch.span.covers(&epoch.span);
        self.rehearsal(epoch).or_else(|| self.rehearsals.iter().rfind(covers))
    }

    fn review(&mut self, cx: &mut Context, shares: &[Share]) {
        let now = cx.now.instant;
        self.is_stale = false;
        self.hear(cx);
        let spans: Vec<_> = self.spans(cx.me).collect();
        let mut first = Map::<Span, NodeId>::default();
        for plan in self.known.iter().filter(|it| it.is_active(cx)) {
            for prospect in &plan.prospects {
                let subject = first.entry(prospect.epoch.span).or_insert(plan.subject());
                *subject = plan.subject().min(*subject);
            }
        }
        let mut turns = Set::default();
        for plan in self.known.iter().filter(|it| it.is_active(cx)) {
            for prospect in &plan.prospects {
                let epoch = prospect.epoch;
                if first.iter().all(|it| *it.1 >= plan.subject() || !it.0.overlaps(&epoch.span)) {
                    turns.insert((epoch.span, epoch.view));
                }
                match self.rehearsals.iter_mut().find(|it| it.prospect.epoch == epoch) {
                    Some(known) => known.on_planned(now, prospect),
                    None => {
                        let memo = self.nearest(&epoch, &cx.me).and_then(Rehearsal::memo).cloned();
                        self.rehearsals.push(Rehearsal::new(cx, prospect.clone(), memo));
                    }
                }
            }
        }
        cx.wants_changed |= !self.known.is_empty();
        self.rehearsals.retain(|it| now - it.planned_at <= LINGER);
        for rehearsal in &mut self.rehearsals {
            let Epoch { span, view, .. } = rehearsal.prospect.epoch;
            rehearsal.review(cx, shares, !turns.contains(&(span, view)));
        }
        if !self.spans(cx.me).eq(spans) {
            cx.port.actions.push_back(Action::Changed);
        }
    }

    fn hear(&mut self, cx: &Context) {
        let now = cx.now.instant;
        self.own.retain(|it| now - it.1 <= LAPSE);
        self.budgets.retain(|_, it| !it.is_full(now, NEW_PLANS));
        let beats = cx.fellows.table.iter().filter_map(|(id, it)| Some((*id, it.beat.as_ref()?)));
        let theirs =
            beats.flat_map(|(id, it)| it.news.plans.iter().take(MAX_PLANS).map(move |it| (id, it)));
        for (author, change) in self.own.iter().map(|it| (cx.me, &it.0)).chain(theirs) {
            let known =
                self.known.iter_mut().find(|it| it.author == author && it.change == *change);
            if let Some(plan) = known {
                plan.heard_at = now;
            } else if let Some(seat) = cx.directory.seat_for(&author, change)
                && (author == cx.me
                    || self.budgets.entry(seat).or_default().take(now, NEW_PLANS, 1.0))
            {
                let mut plan =
                    Plan { author, change: change.clone(), prospects: Vec::new(), heard_at: now };
                plan.foresee(cx);
                self.known.push(plan);
            }
        }
        self.known.retain(|it| now - it.heard_at <= LINGER);
    }
}
