//! Keeping three live copies: the acting homes of a span pull what they lack from their fellows.
//!
//! They compare everything whenever a keeper comes, goes or restarts. In between they fetch only the
//! *strays* that spares [list](crate::settling): publishes that those took in a home's place.

mod pickups;

use std::time::Duration;

use base::{COPIES, GROUP, Instant, NodeId, Stamp};

use self::pickups::Pickups;
use crate::absent::Absence;
use crate::arrivals::{Named, Word};
use crate::context::Context;
use crate::memory::Memory;
use crate::merge::{Memo, Merge, Recount, Source};
use crate::note::{Health, Role};
use crate::retries::{Doubt, is_retry};
use crate::whole::Certainty;

/// The time between comparisons while nothing is known to be amiss.
const PERIOD: Duration = Duration::from_secs(600);
/// The same when strays may have gone unnamed.
const SOON: Duration = Duration::from_secs(10);
/// The least time between two comparisons.
const RETRY: Duration = Duration::from_secs(3);
/// After a pause or a partition the links return one by one, and a spare that acted on the first
/// would copy everything.
const STEADY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Repair {
    /// When the span became ready.
    pub since: Instant,
    /// `None` unless we are an acting home.
    home: Option<Home>,
    pub pickups: Pickups,
}

#[derive(Debug, Default)]
struct Home {
    basis: Vec<Footing>,
    /// A keeper that all the others have fenced.
    fenced: Option<Absence>,
    /// We copy only what three others do not hold.
    sparing: bool,
    /// The basis or one of those has changed since everything was last compared.
    behind: bool,
    /// With whether it compares everything, on today's basis.
    pass: Option<(Merge, bool)>,
    memo: Memo,
    retries: Retries,
    /// When the next comparison is due, and how soon it may begin.
    due: Instant,
    earliest: Instant,
    /// When the last [`Recount`] began, and where the next will.
    recounted: (Instant, Stamp),
    /// When strays may last have gone unnamed.
    doubted: Instant,
    /// When the last comparison began, and the last that has heard every fellow.
    began: Instant,
    compared: Instant,
    ran_at: Instant,
}

/// What a home has yet to ask about [retries](crate::retries).
#[derive(Debug, Default)]
struct Retries {
    doubt: Option<Doubt>,
    /// What the pass that is under way asks about, if that is its kind.
    asked: Option<Doubt>,
    earliest: Instant,
    /// When the last outage ended that it has taken up.
    noted: Option<Instant>,
}

/// A keeper that is not silent: its id, its life, whether its copies count, and how often its files came back.
type Footing = (NodeId, Option<u64>, bool, u32);

impl Repair {
    pub fn new(since: Instant) -> Self {
        Self { since, home: None, pickups: Pickups::default() }
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.home.as_mut()?.pass.as_mut().map(|(merge, _)| merge)
    }

    pub fn backlog(&self) -> u64 {
        self.home.iter().flat_map(|home| &home.pass).map(|(merge, _)| merge.backlog()).sum()
    }

    pub fn role(&self) -> Role {
        match &self.home {
            None => Role::Spare,
            Some(Home { behind: true, .. }) => Role::Repairing,
            Some(_) => Role::Home,
        }
    }

    /// Whether we have copied all that any fellow held at the last comparison.
    pub fn holds_all(&self) -> bool {
        self.home.as_ref().is_some_and(|home| !home.behind && !home.sparing)
    }

    /// Whether we hold all that has been acknowledged. With two fellows silent, the third may be
    /// taking publishes with them.
    pub fn certainty(&self, memory: &Memory) -> Certainty {
        let is_sure =
            |it: &&Home| it.compared > it.doubted && it.basis.len() + 1 >= memory.keepers.len();
        match self.home.as_ref().filter(|_| self.holds_all()).filter(is_sure) {
            None => Certainty::Unsure,
            Some(home) if home.pass.is_some() || !self.pickups.is_empty() => Certainty::Busy,
            Some(_) => Certainty::Sure,
        }
    }

    /// The fenced keeper, once we have compared everything without it.
    pub fn without(&self) -> Option<Absence> {
        self.home.as_ref().filter(|home| !home.behind)?.fenced
    }

    /// `ours` is what we have of it.
    pub fn on_stray(&mut self, cx: &Context, spare: NodeId, stray: &Named, ours: Word) {
        let (Some(home), &Named { entry, arrived, .. }) = (&mut self.home, stray) else { return };
        match ours.shown() {
            Some(ours) if is_retry(arrived, ours.arrived) => {
                Doubt::of(entry.key.sent_at, arrived).add_to(&mut home.retries.doubt)
            }
            None if !self.pickups.add(spare, entry, arrived) => home.compare_soon(cx.now.instant),
            _ => {}
        }
    }

    pub fn compare_soon(&mut self, now: Instant) {
        self.home.iter_mut().for_each(|home| home.compare_soon(now));
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &Memory, fenced: Option<Absence>) {
        self.pickups
            .rescue(cx, || Merge::of_unreadable(cx, memory.epoch, sources(cx, memory, false)));
        self.pickups.advance(cx, memory.epoch);
        if is_acting_home(cx, memory, &cx.me) {
            self.home.get_or_insert_default().advance(cx, memory, fenced, self.since);
        } else {
            self.home = None;
        }
    }
}

impl Home {
    fn compare_soon(&mut self, now: Instant) {
        (self.due, self.doubted) = (self.due.min(now + SOON), now);
    }

    fn advance(
        &mut self,
        cx: &mut Context,
        memory: &Memory,
        fenced: Option<Absence>,
        since: Instant,
    ) {
        let now = cx.now.instant;
        // Its fellows may have done without a process that has stood still.
        if now - std::mem::replace(&mut self.ran_at, now) > cx.unseen() && !self.basis.is_empty() {
            self.compare_soon(now);
        }
        let live = memory.keepers.iter().filter(|id| !cx.is_silent(id));
        let restorations = |id| cx.fellows.beat(id).map_or(0, |it| it.news.restorations);
        let basis = live.map(|id| (*id, cx.fellows.life(id), cx.vouches(id), restorations(id)));
        let sparing = is_sparing(cx, memory);
        let moved = !basis.clone().eq(self.basis.iter().copied()) || sparing != self.sparing;
        self.sparing = sparing;
        if moved || fenced != self.fenced {
            self.earliest = if moved { now + STEADY } else { self.earliest.min(now + STEADY) };
            (self.basis, self.fenced, self.behind, self.due) = (basis.collect(), fenced, true, now);
            self.pass.iter_mut().for_each(|(_, whole)| *whole = false);
            // Missing copies come first.
            if let Some(asked) = self.retries.asked.take() {
                asked.add_to(&mut self.retries.doubt);
                self.pass = None;
            }
        }
        if self.pass.is_none() && now >= self.due.max(self.earliest) {
            self.compare(cx, memory, since);
        } else if self.pass.is_none()
            && !self.behind
            && let Some(doubt) = self.retries.begin(cx)
        {
            let sources = sources(cx, memory, false);
            self.pass = Some((Merge::of_retries(cx, memory.epoch, sources, doubt), false));
        }
        self.pass.iter_mut().for_each(|(merge, _)| merge.advance(cx, &self.memo));
        let Some((merge, whole)) = self.pass.take_if(|(merge, _)| merge.is_over()) else { return };
        merge.doubt.clone().into_iter().for_each(|it| it.add_to(&mut self.retries.doubt));
        merge.recount.iter().for_each(|it| self.recounted.1 = it.end.unwrap_or_default());
        let merged = merge.finish(cx, &mut self.memo).unwrap_or_default();
        // Two others suffice to show a retry, so one fellow cannot have it asked again and again.
        if let Some(asked) =
            self.retries.asked.take().filter(|_| merged.len() + 2 < self.basis.len())
        {
            asked.add_to(&mut self.retries.doubt);
        }
        if whole && self.basis.iter().all(|(id, ..)| *id == cx.me || merged.contains(id)) {
            (self.behind, self.compared) = (false, self.began);
        } else if whole {
            self.due = now;
        }
    }

    fn compare(&mut self, cx: &Context, memory: &Memory, since: Instant) {
        let sources = sources(cx, memory, self.sparing);
        let (mut merge, now) = (Merge::new(cx, memory.epoch, sources), cx.now.instant);
        // Copies that are known to be missing come first.
        if !self.behind && now >= self.recounted.0.max(since) + PERIOD {
            self.recounted.0 = now;
            merge.recount = Some(Recount::new(cx.lives.secret(now.0), self.recounted.1));
        }
        let is_ready = |id: &NodeId| {
            cx.fellows.role(id, &memory.epoch).is_some_and(Role::is_ready)
                && !cx.fellows.distrusted.contains(id)
        };
        let merge = merge.with_fellows(&cx.me, memory, is_ready);
        (self.pass, self.began) = (Some((merge, true)), now);
        // A keeper that we distrust takes itself for a home, and names no strays.
        let unnamed = self.basis.iter().any(|(id, ..)| cx.fellows.distrusted.contains(id));
        (self.due, self.earliest) = (now + if unnamed { SOON } else { PERIOD }, now + RETRY);
    }
}

impl Retries {
    /// What to ask about now, if anything.
    fn begin(&mut self, cx: &Context) -> Option<Doubt> {
        cx.outages.news(&mut self.noted).into_iter().for_each(|it| it.add_to(&mut self.doubt));
        self.asked = Some(self.doubt.take_if(|_| cx.now.instant >= self.earliest)?);
        self.earliest = cx.now.instant + SOON;
        self.asked.clone()
    }
}

fn sources(cx: &Context, memory: &Memory, is_sparing: bool) -> impl Iterator<Item = Source> {
    (memory.keepers.iter())
        .filter(|id| cx.fellows.role(id, &memory.epoch).is_some() && !cx.is_silent(id))
        .map(move |&id| Source { id, vouches: is_sparing && cx.vouches(&id), losses: None })
}

/// The homes hold everything, so that they agree and comparing them is cheap. A spare that stands in
/// makes no fourth copy, and nor does a home while a keeper is full: new stores would fill at once.
fn is_sparing(cx: &Context, memory: &Memory) -> bool {
    !memory.keepers[..COPIES].contains(&cx.me)
        || memory.keepers.iter().any(|id| cx.fellows.health(id) == Health::Unable)
}

/// Whether `id` is among the first three keepers that are fit to hold everything, but for our own
/// opinion of it. Those that are [small](is_small) come last, as do those that a topic of this span
/// crowds, or they would copy from their fellows all that they have refused.
pub(crate) fn is_acting_home(cx: &Context, memory: &Memory, id: &NodeId) -> bool {
    let comes_last = |keeper: &NodeId| {
        let answers = || {
            !cx.is_silent(keeper)
                && cx.lives.of(keeper).fenced().is_none()
                && (keeper == id || !cx.fellows.distrusted.contains(keeper))
                && cx.fellows.role(keeper, &memory.epoch) != Some(Role::Stuck)
        };
        let own = (*keeper == cx.me).then_some(cx.health);
        match own.or_else(|| answers().then(|| cx.fellows.health(keeper)))? {
            Health::Crowded(position) if memory.epoch.span.contains(position) => Some(true),
            Health::Able | Health::Crowded(_) => Some(is_small(cx, memory, keeper)),
            Health::Retiring if must_stay(cx, memory, keeper) => Some(true),
            Health::Unable | Health::Retiring | Health::Failed => None,
        }
    };
    let fit = |last| memory.keepers.iter().filter(move |it| comes_last(it) == Some(last));
    fit(false).chain(fit(true)).take(COPIES).any(|home| home == id)
}

/// Whether `id`, which retires, would leave a network of one group with too few stores. The lower ids go
/// first, and need it as a home meanwhile.
pub(crate) fn must_stay(cx: &Context, memory: &Memory, id: &NodeId) -> bool {
    let health = |it: &NodeId| if *it == cx.me { cx.health } else { cx.fellows.health(it) };
    let outlasts = |it: &&NodeId| *it > id || health(it) != Health::Retiring;
    cx.directory.len() <= GROUP && memory.keepers.iter().filter(outlasts).count() < COPIES
}

/// Whether three keepers each claim over twice the disk of `id`. Allowances go by the disk, so those take
/// that much more from each operator.
pub(crate) fn is_small(cx: &Context, memory: &Memory, id: &NodeId) -> bool {
    let bytes = |id| cx.directory.live_store(id).map_or(0, |store| store.bytes);
    let own = bytes(id);
    own > 0 && memory.keepers.iter().filter(|it| bytes(it) / 2 > own).count() >= COPIES
}
