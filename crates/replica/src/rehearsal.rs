//! Catching up with a group before it takes over, while today's keepers serve.
//!
//! Each future keeper merges as its catch-up will, and then again and again from where it left off.
//! The catch-up goes on from there too, so it has only the last seconds to compare. Nothing safe rests
//! on a rehearsal but its [`Memo`], which a merge uses only as far as the sources bear it out.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Set, Stamp};
use membership::{Directory, Group};

use crate::answering::majority;
use crate::context::Context;
use crate::memory::Epoch;
use crate::merge::{Memo, Merge, Source};
use crate::note::Role;
use crate::share::{Share, role_in};

/// The pause between two passes.
const PAUSE: Duration = Duration::from_millis(500);
/// A keeper is level once a pass takes no longer than this, or passes have stopped getting shorter.
const QUICK: Duration = Duration::from_secs(1);
/// A catch-up copies so few bytes in one step, so they need no rehearsal.
const LITTLE: u64 = 64 << 10;
/// The [patience](Rehearsal::patience) of a group that holds nothing.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);

/// A group that a planned change would bring about.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Prospect {
    pub epoch: Epoch,
    keepers: Vec<NodeId>,
    /// The groups that keep some of its span today.
    present: Vec<(Epoch, Vec<NodeId>)>,
}

impl Prospect {
    /// `None` if the keepers of `group`, which is one of `after`, would stay ready.
    pub fn of(group: &Group, [today, after]: [&Directory; 2]) -> Option<Self> {
        let epoch = Epoch::of(group, after);
        let present =
            today.groups_in(group.span).map(|it| (Epoch::of(it, today), it.keepers.to_vec()));
        let present: Vec<_> = present.collect();
        (!present.iter().any(|it| it.0.continues_as(&epoch))).then(|| Self {
            epoch,
            keepers: group.keepers.to_vec(),
            present,
        })
    }

    pub fn is_for(&self, id: &NodeId) -> bool {
        self.keepers.contains(id)
    }

    /// Its keepers and today's, with repeats.
    pub fn partners(&self) -> impl Iterator<Item = &NodeId> {
        self.keepers.iter().chain(self.present.iter().flat_map(|it| &it.1))
    }

    /// The keepers that copy before `id` does. Today's homes have little to copy, and come last.
    fn ahead_of(&self, id: &NodeId) -> impl Iterator<Item = &NodeId> {
        let is_home = |id: &NodeId| self.present.iter().all(|it| it.1[..COPIES].contains(id));
        let others = self.keepers.iter().filter(move |it| !is_home(it));
        others.take_while(move |it| *it != id)
    }
}

/// A source: its id, its life, and whether its copies count.
type Footing = (NodeId, Option<u64>, bool);

#[derive(Debug)]
pub(crate) struct Rehearsal {
    pub prospect: Prospect,
    /// `None` until a pass has ended.
    memo: Option<Memo>,
    /// When it began, by our own clock and by the arrival clock.
    since: (Instant, Stamp),
    /// When a plan last led to it.
    pub planned_at: Instant,
    /// When each partner last showed that it takes part.
    shown_at: Map<NodeId, Instant>,
    /// The sources, and whether we have room to copy. `None` while we wait.
    basis: Option<(Vec<Footing>, bool)>,
    /// With the time at which it began.
    pass: Option<(Merge, Instant)>,
    /// When the last pass on this basis began, and how long it took.
    last: Option<(Instant, Duration)>,
    has_converged: bool,
    /// We have nothing to do: we are no future keeper, or there is little to compare.
    is_idle: bool,
    next_pass: Instant,
}

impl Rehearsal {
    pub fn new(cx: &Context, prospect: Prospect, memo: Option<Memo>) -> Self {
        let now = cx.now.instant;
        Self {
            prospect,
            memo,
            since: (now, cx.outages.clock),
            planned_at: now,
            shown_at: Map::default(),
            basis: None,
            pass: None,
            last: None,
            has_converged: false,
            is_idle: false,
            next_pass: now,
        }
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|(merge, _)| merge)
    }

    pub fn backlog(&self) -> u64 {
        self.pass.as_ref().map_or(0, |(merge, _)| merge.backlog())
    }

    pub fn is_for(&self, id: &NodeId) -> bool {
        self.prospect.is_for(id)
    }

    /// What a later merge can go on from.
    pub fn memo(&self) -> Option<&Memo> {
        self.memo.as_ref()
    }

    /// A plan still leads to it.
    pub fn on_planned(&mut self, now: Instant, prospect: &Prospect) {
        self.planned_at = now;
        self.prospect.clone_from(prospect);
    }

    /// The arrival since which we have been copying, if we are no keeper today and so miss retries.
    pub fn outsider_since(&self, me: &NodeId) -> Option<Stamp> {
        let is_outsider = self.prospect.present.iter().any(|it| !it.1.contains(me));
        is_outsider.then_some(self.since.1)
    }

    /// Whether the change would leave us little to compare.
    pub fn is_level(&self, now: Instant) -> bool {
        let is_fresh = |(began, took): (_, Duration)| now - began <= PAUSE + 3 * took.max(QUICK);
        self.is_idle || (self.has_converged && self.last.is_some_and(is_fresh))
    }

    /// Whether the change may be made, as far as this group goes. One more keeper is done without each time
    /// that the [patience](Self::patience) runs out, after the first.
    pub fn is_complete(&self, cx: &Context, shares: &[Share]) -> bool {
        let behind = self.prospect.keepers.iter().filter(|id| self.is_behind(cx, id)).count();
        self.holds_little(cx)
            || !self.may_serve(cx, shares)
            || behind <= self.overruns(cx).saturating_sub(1)
    }

    /// Looks at what the partners say. It `yields` to another change of the same span.
    pub fn review(&mut self, cx: &Context, shares: &[Share], yields: bool) {
        let now = cx.now.instant;
        let partners: Set<_> = self.prospect.partners().filter(|id| **id != cx.me).collect();
        let shown = || partners.iter().copied().filter(|id| self.word(cx, id).is_some());
        let footing = |id: &NodeId| (*id, cx.fellows.life(id), self.is_for(id) && cx.vouches(id));
        let sources: Vec<_> = shown().map(footing).collect();
        let is_gathered =
            shown().count() == partners.iter().filter(|id| self.is_awaited(cx, id)).count();
        self.shown_at.extend(sources.iter().map(|it| (it.0, now)));
        self.is_idle = !self.is_for(&cx.me) || self.holds_little(cx);
        let has_turn = self.basis.is_some()
            || !self.prospect.ahead_of(&cx.me).any(|id| self.is_behind(cx, id));
        let is_due = (has_turn && !yields && self.is_at_rest(cx, shares)) || self.overruns(cx) > 0;
        let runs =
            !self.is_idle && self.planned_at == now && cx.clock_in_use && is_gathered && is_due;
        let basis = runs.then(|| (sources, cx.can_copy()));
        if basis != self.basis {
            (self.basis, self.pass, self.last, self.has_converged) = (basis, None, None, false);
        }
    }

    /// We held every acknowledged message of the span until `whole_until`.
    pub fn advance(&mut self, cx: &mut Context, whole_until: impl FnOnce() -> Stamp) {
        let now = cx.now.instant;
        let Some((sources, can_copy)) = &self.basis else { return };
        if self.pass.is_none() && now >= self.next_pass {
            let sources =
                sources.iter().map(|&(id, _, vouches)| Source { id, vouches, losses: None });
            let merge = Merge::new(cx, self.prospect.epoch, sources).incremental();
            self.pass =
                Some((merge.only_settled(if *can_copy { whole_until() } else { Stamp::MAX }), now));
        }
        let Some((merge, _)) = &mut self.pass else { return };
        merge.advance(cx, self.memo.as_ref().unwrap_or(&Memo::default()));
        // Without one of those, it would copy all that three hold.
        let is_whole = sources.iter().all(|(id, _, vouches)| !vouches || merge.has_source(id));
        let Some((merge, began)) = self.pass.take_if(|it| it.0.is_over() || !is_whole) else {
            return;
        };
        self.next_pass = now + PAUSE;
        if is_whole && merge.finish(cx, self.memo.get_or_insert_default()).is_ok() {
            self.memo.get_or_insert_default().steady =
                sources.iter().map(|it| (it.0, it.1)).collect();
            let took = now - began;
            self.has_converged |= took <= QUICK || self.last.is_some_and(|it| 4 * took >= 3 * it.1);
            self.last = Some((began, took));
        }
    }

    /// Whether `id` says that it is level. `None` unless it takes part.
    fn word(&self, cx: &Context, id: &NodeId) -> Option<bool> {
        if *id == cx.me {
            return Some(self.is_level(cx.now.instant));
        }
        let mut all = cx.fellows.beat(id)?.news.rehearsals.iter();
        all.find(|it| it.0 == self.prospect.epoch).map(|it| it.1)
    }

    /// Whether `id` takes part, or may be about to.
    fn is_awaited(&self, cx: &Context, id: &NodeId) -> bool {
        let until = match self.shown_at.get(id) {
            Some(at) => *at + cx.config.repair_after,
            None => self.since.0 + cx.unseen(),
        };
        self.word(cx, id).is_some() || (cx.now.instant < until && !cx.is_silent(id))
    }

    fn is_behind(&self, cx: &Context, id: &NodeId) -> bool {
        self.word(cx, id) != Some(true) && self.is_awaited(cx, id)
    }

    /// Whether today's keepers have done their own copying. Until then, messages may have too few holders.
    fn is_at_rest(&self, cx: &Context, shares: &[Share]) -> bool {
        self.prospect.present.iter().all(|(epoch, keepers)| {
            let mut roles = keepers.iter().filter_map(|id| role_in(cx, shares, id, epoch));
            roles.all(|role| !matches!(role, Role::CatchingUp | Role::Repairing))
        })
    }

    /// False if the span is refused anyway, perhaps for want of this very change.
    fn may_serve(&self, cx: &Context, shares: &[Share]) -> bool {
        self.prospect.present.iter().any(|(epoch, keepers)| {
            let may_serve = |id: &&NodeId| {
                self.is_awaited(cx, id) && role_in(cx, shares, id, epoch) != Some(Role::Stuck)
            };
            keepers.iter().filter(may_serve).count() >= COPIES
        })
    }

    /// What those of `keepers` that take part have in their logs, the most first.
    fn sizes(&self, cx: &Context, keepers: &[NodeId]) -> Vec<u64> {
        let size = |id: &NodeId| match *id == cx.me {
            true => Some(cx.bytes),
            false => self.word(cx, id).and(cx.fellows.beat(id)).map(|it| it.news.bytes),
        };
        let mut sizes: Vec<_> = keepers.iter().filter_map(size).collect();
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        sizes
    }

    fn holds_little(&self, cx: &Context) -> bool {
        self.prospect.present.iter().all(|(_, keepers)| {
            let sizes = self.sizes(cx, keepers);
            sizes.len() >= majority(keepers.len()) && sizes[0] <= LITTLE
        })
    }

    /// How long a slow or lying partner is waited for: as long as a slow copy of the second largest log.
    fn patience(&self, cx: &Context) -> Duration {
        let second = |keepers: &[NodeId]| self.sizes(cx, keepers).get(1).copied();
        let bytes = self.prospect.present.iter().filter_map(|it| second(&it.1)).max();
        LEAST_PATIENCE + cx.time_to_bring(bytes.unwrap_or(0).min(1 << 44) as usize)
    }

    fn overruns(&self, cx: &Context) -> usize {
        (cx.now.instant - self.since.0).div_duration_f64(self.patience(cx)) as usize
    }
}
