//! What a store must remember of each span across restarts, and how it follows the directory.

use std::time::Duration;

use base::{COPIES, NodeId, Set, Signature, Span, Stamp};
use membership::{Directory, Group, Heirs, MAX_HEIRS, View};
use serde::{Deserialize, Serialize};
use store::Condition;

use crate::absent::Absent;
use crate::arrivals::Watermark;
use crate::clock::Anchor;
use crate::forebears::Forebears;
use crate::generation::Generation;
use crate::lives::{Life, Unsealed};
use crate::losers::Losers;
use crate::whole::Whole;

/// Groups that a span may pass through while a store is never ready in it.
pub(crate) const MAX_HISTORY: usize = 1024;

/// One group's time in charge of one span. Stores work together only if they agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub span: Span,
    pub view: View,
    /// A digest of the departed stores among the keepers' positions. When a store joins and
    /// leaves, it has most keepers that missed both catch up. An epoch can come back all the same.
    departures: u64,
}

impl Epoch {
    pub fn of(group: &Group, directory: &Directory) -> Self {
        let Group { span, view, reach, .. } = *group;
        let distance = |position: u64| position.wrapping_sub(span.first);
        let whole_ring = group.keepers.len() == directory.len();
        let departures = directory
            .departed()
            .filter(|store| whole_ring || distance(store.position) <= reach)
            // A revoked store may hold listings of its own that nobody else takes.
            .filter(|store| !directory.is_revoked_store(&store.id))
            .map(|store| store.position.wrapping_add(store.incarnation.into()))
            .fold(0, u64::wrapping_add);
        Self { span, view, departures }
    }

    /// Whether `next` is the same group, in charge of all or part of the same span.
    pub fn continues_as(&self, next: &Self) -> bool {
        (self.view, self.departures) == (next.view, next.departures) && self.span.covers(&next.span)
    }
}

/// A group that may have acknowledged messages in `span`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Past {
    pub span: Span,
    pub keepers: Vec<NodeId>,
    /// The [`Memory::generation`] and [`Memory::settled`] with which the store left it.
    pub generation: Generation,
    pub settled: Generation,
    /// Keepers that an earlier release left behind, and that may never run this one.
    pub left_behind: Vec<NodeId>,
}

impl Past {
    pub fn remaining(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().copied().filter(|id| !self.left_behind.contains(id))
    }

    /// Whether later groups have been ready in all that it has in common with `span`.
    pub fn is_superseded(&self, span: Span, settled: &[(Span, Generation)]) -> bool {
        let later = settled.iter().filter(|it| it.1 > self.generation).map(|it| it.0);
        cover_common_part(later, [span, self.span])
    }
}

fn cover_common_part(parts: impl Iterator<Item = Span> + Clone, [a, b]: [Span; 2]) -> bool {
    // A gap would begin at one of these.
    let edges = parts.clone().map(|it| it.last.wrapping_add(1)).chain([a.first, b.first]);
    let mut common = edges.filter(|at| a.contains(*at) && b.contains(*at));
    common.all(|at| parts.clone().any(|it| it.contains(at)))
}

/// Whether a store has been ready in all of `span`, under today's group or those of its `history`, and has not
/// forgotten that since.
pub(crate) fn has_served(span: Span, settled: Generation, history: &[Past]) -> bool {
    let never = Generation::default();
    let served = history.iter().filter(|past| past.settled > never).map(|past| past.span);
    settled > never || cover_common_part(served, [span; 2])
}

/// How far this store has come in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// No other store is known to share it, as with the views on the way to a full directory.
    Unheard,
    /// Someone may rely on our being in it.
    Pledged,
    /// We have been ready in it.
    Settled,
}

/// Whether this store may have lost messages of a span. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Disk {
    /// The log has found damage, the disk was emptied, or a fellow has shown that it is old.
    Damaged,
    /// It started with this highest arrival, and has not caught up since.
    Unproven(Stamp),
    /// The same, but we are new to the network, or came to the span after catching up in the rest.
    Unused(Stamp),
    Sound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub epoch: Epoch,
    pub keepers: Vec<NodeId>,
    /// The groups since we were last ready, that one included.
    pub history: Vec<Past>,
    pub stage: Stage,
    pub disk: Disk,
    /// The generation with which we came to this epoch, and the highest that we have saved in it.
    pub entered: Generation,
    pub generation: Generation,
    /// The one at which we became ready in it. Zero if we have not.
    pub settled: Generation,
    /// The stores that a catch-up here went on without, though they may hold the last copy of a message.
    pub unheard: Vec<NodeId>,
    /// We were ready here in an earlier group, and a fellow may be ready without having merged from us.
    pub brings: bool,
    /// The stores that have shown messages which this group lacks, until we have merged from them.
    pub ahead: Vec<NodeId>,
    pub forebears: Forebears,
    pub whole: Whole,
    /// The disk was sound when our last life ended, and is as that life left it.
    #[serde(skip)]
    pub resuming: bool,
    /// Empty unless we are [bereft](crate::losses) here. It is saved apart from the rest.
    #[serde(skip)]
    pub losers: Losers,
}

/// What a store brings to the groups of a new directory.
pub(crate) struct Heritage<'a> {
    pub me: NodeId,
    pub memories: &'a [Memory],
    /// The directory that they followed, and how far the store had come under it.
    pub previous: (&'a Directory, Generation),
    pub directory: &'a Directory,
    pub entered: Generation,
    /// For a span that is new to the store.
    pub disk: Disk,
}

impl Memory {
    /// The memory for `group`, from those of the spans that it overlaps.
    pub fn inherit(group: &Group, epoch: Epoch, heritage: &Heritage) -> Self {
        let &Heritage { me, memories, previous: (previous, generation), directory, entered, disk } =
            heritage;
        let span = group.span;
        let old = || memories.iter().filter(|old| old.epoch.span.overlaps(&span));
        let same = old().find(|old| old.epoch.continues_as(&epoch));
        let mut history: Vec<_> = old().flat_map(|old| old.history.clone()).collect();
        if same.is_none() {
            history.extend(old().filter(|old| old.stage >= Stage::Pledged).map(Self::as_past));
            // A network's first one or two stores may have found others to make a group with.
            let unkept = previous
                .groups_in(span)
                .filter(|before| before.keepers.len() < COPIES || !before.keepers.contains(&me));
            history.extend(unkept.map(|before| Past {
                span: before.span,
                keepers: before.keepers.to_vec(),
                generation,
                settled: Generation::default(),
                left_behind: Vec::new(),
            }));
        }
        // A group that has gone whole may have handed over to one that we have never seen.
        let has_gone = |past: &Past| {
            past.keepers.len() >= COPIES
                && past.keepers.iter().all(|id| directory.live_store(id).is_none())
        };
        let was_ready = history.iter().any(|past| past.settled > Generation::default());
        let holders = match previous.len() < COPIES && old().next().is_none() {
            true => Some(previous),
            false => (!was_ready && history.iter().any(has_gone)).then_some(directory),
        };
        let holders = holders.into_iter().flat_map(|it| last_holders(it, span));
        history.extend(holders.filter(|past| past.keepers != [me]));
        let unheard: Set<_> = old().flat_map(|old| &old.unheard).copied().collect();
        let strangers = group.keepers.iter().filter(|id| previous.ever_listed(id).is_none());
        let whole = old().find(|old| old.epoch.span.covers(&span));
        let whole = whole.map(|old| old.whole.beside(strangers.count()));
        let mut forebears = Forebears::default();
        old().for_each(|old| forebears.extend(&old.forebears));
        let served = old().filter(|old| same.is_none() && old.stage == Stage::Settled);
        served.for_each(|old| forebears.add(&old.keepers));
        // One that has become a keeper meanwhile may be too slow for the catch-up, and is still needed.
        let ahead = same.into_iter().flat_map(|same| &same.ahead);
        let ahead =
            ahead.chain(old().flat_map(|old| &old.ahead).filter(|id| group.keepers.contains(id)));
        let mut memory = Self {
            epoch,
            keepers: group.keepers.to_vec(),
            history: Vec::new(),
            stage: same.map_or(Stage::Unheard, |same| same.stage),
            disk: old().map(|old| old.disk).min().unwrap_or(disk),
            entered: same.map_or(entered, |same| same.entered),
            generation: same.map_or(entered, |same| same.generation),
            settled: same.map(|same| same.settled).unwrap_or_default(),
            unheard: unheard.into_iter().collect(),
            brings: old().any(|old| old.brings || (same.is_none() && old.stage == Stage::Settled)),
            ahead: ahead.copied().collect::<Set<_>>().into_iter().collect(),
            forebears,
            whole: same.map(|same| same.whole).or(whole).unwrap_or_default(),
            resuming: old().any(|old| old.resuming)
                && old().all(|old| old.resuming || old.disk == Disk::Sound),
            losers: Losers::default(),
        };
        old().for_each(|old| memory.losers.extend(&old.losers));
        history.into_iter().filter(|it| it.span.overlaps(&span)).for_each(|it| memory.recall(it));
        memory
    }

    pub fn as_past(&self) -> Past {
        let Self { epoch, generation, settled, .. } = *self;
        let keepers = self.keepers.clone();
        Past { span: epoch.span, keepers, generation, settled, left_behind: Vec::new() }
    }

    fn recall(&mut self, past: Past) {
        let is_same = |it: &&mut Past| (it.span, &it.keepers) == (past.span, &past.keepers);
        if let Some(known) = self.history.iter_mut().find(is_same) {
            known.generation = known.generation.max(past.generation);
            known.settled = known.settled.max(past.settled);
        } else if self.history.len() < MAX_HISTORY {
            self.history.push(past);
        }
    }

    /// We are now ready, at `generation`.
    pub fn settle(&mut self, generation: Generation, unheard: Vec<NodeId>) {
        self.history.clear();
        self.unheard = unheard;
        self.settled = self.settled.max(generation);
        (self.stage, self.disk, self.resuming) = (Stage::Settled, Disk::Sound, false);
    }

    /// The keepers of today and of the history, with repeats.
    pub fn members(&self) -> impl Iterator<Item = &NodeId> {
        self.keepers.iter().chain(self.history.iter().flat_map(|past| &past.keepers))
    }
}

/// The stores that have left or been revoked, and have not handed over. If a whole group has gone,
/// there may be no keeper that remembers them. Each must answer, unless some keeper has been ready.
fn last_holders(directory: &Directory, span: Span) -> impl Iterator<Item = Past> {
    let departed = directory.departed().filter(|it| !it.voted_out);
    let never = Generation::default();
    departed.filter(|it| !directory.has_handed_over(&it.id)).map(move |it| Past {
        span,
        keepers: vec![it.id],
        generation: never,
        settled: never,
        left_behind: Vec::new(),
    })
}

/// How far a fellow's disk is known to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub life: u64,
    pub latest: Stamp,
    /// What `latest` was when the fellow last restarted.
    pub earlier: Option<Stamp>,
}

/// Tells one state of a log's damage from another. The count alone can start again from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Damage(u64, Stamp);

impl Damage {
    pub fn of(condition: &Condition) -> Self {
        Self(condition.damage, condition.last_lost)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub memories: Vec<Memory>,
    pub seen: Vec<(NodeId, Seen)>,
    /// We have caught up on this disk, so what we remember of others is worth having.
    pub can_vouch: bool,
    /// The log's damage when we last caught up.
    pub mended: Damage,
    /// While the log has other damage, its [`Condition::full_len`]. It is saved with the [`Losers`].
    #[serde(skip)]
    pub awaited: Option<u64>,
    pub anchor: Option<Anchor>,
    pub roll: Roll,
    /// The highest of any span, those that were handed over included.
    pub generation: Generation,
    /// Those of [`Roll::others`].
    pub seals: Vec<(NodeId, Signature)>,
    pub heirs: Vec<Heirs>,
    pub watermark: Watermark,
    /// Empty, unless release 0.4.0 saved it.
    pub away: Vec<(Whose, Span, Duration)>,
}

/// A disk, as release 0.4.0 names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Whose {
    Life(NodeId, u64),
    Other(NodeId),
}

/// What follows from our key having run on another disk, which may have lacked some of our arrivals.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// We have not been ready in every span since we learned of it.
    pub open: bool,
    /// Marks up to this one may be the other disk's.
    pub marks_until: Stamp,
}

/// What is known of the disk that a life began on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outset {
    /// The highest arrival at the start. Zero for an empty disk.
    pub mark: Stamp,
    /// A loss is known, and not yet made good.
    pub lossy: bool,
    /// We found no listing of ours in the directory, so an empty disk need not be a lost one.
    pub unlisted: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    pub life: Life,
    pub sure_round: u32,
    pub outset: Outset,
    pub caught_up: bool,
    /// The epochs that it has yet to resume.
    pub resuming: Vec<Epoch>,
    pub others: Vec<(NodeId, Unsealed)>,
    pub absent: Absent,
    pub fork: Fork,
    /// The arrival clock when the process stopped, if this was its last save.
    pub stopped_at: Option<Stamp>,
}

/// Leaves no more than a store may name.
pub(crate) fn forget_oldest_heirs(all: &mut Vec<Heirs>) {
    if all.len() > MAX_HEIRS {
        all.sort_by_key(|it| (!it.are_forgotten(), it.generation));
        let highest = all.drain(..=all.len() - MAX_HEIRS).map(|it| it.generation).max();
        all.splice(..0, highest.map(Heirs::forgotten));
    }
}
