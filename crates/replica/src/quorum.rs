//! Which sources are enough. A message was acknowledged by three keepers of some group, so any
//! majority of that group holds it.

use std::borrow::Cow;
use std::cmp::Reverse;

use base::{COPIES, Map, NodeId, Set};
use membership::Heirs;

use crate::answering::{Excuse, Group, Sources, majority};
use crate::api::Access;
use crate::context::Context;
use crate::generation::Generation;
use crate::heirs;
use crate::memory::{Disk, MAX_HISTORY, Memory, Past};
use crate::merge::Merge;
use crate::note::{Integrity, Standing};
use crate::terms::recorded_in_history;

/// Whether we are known to lack what we may have acknowledged. An empty disk that no fellow has seen
/// in use is only in doubt.
pub(crate) fn has_lost_data(cx: &Context, memory: &Memory) -> bool {
    memory.disk == Disk::Damaged && (cx.earlier.is_some() || memory.settled > Generation::default())
}

pub(crate) struct Quorum<'a> {
    pub cx: &'a Context,
    pub memory: &'a Memory,
    /// The other stores that have answered in this epoch.
    pub sources: Vec<(NodeId, &'a Standing)>,
    /// Those that have run our [errand](crate::errand).
    pub runners: &'a [NodeId],
}

/// What one store says of its time in the span.
struct Account<'a> {
    id: NodeId,
    entered: Generation,
    settled: Generation,
    history: &'a [Past],
}

/// What one store says of its heirs.
struct Told {
    all: Vec<Heirs>,
    /// Those that matter, and are yet to be added to the earlier groups.
    unadded: Vec<Past>,
    may_have_forgotten: bool,
}

impl<'a> Quorum<'a> {
    /// The earlier groups that must be merged from.
    pub fn earlier_groups(&self) -> Vec<Cow<'a, Past>> {
        // A store that has been ready has merged from all groups of a lower generation. Even an old
        // disk that says so still has those copies.
        let is_live = |it: &Account| self.cx.directory.live_store(&it.id).is_some();
        let intact =
            || self.accounts().filter(|it| self.integrity(&it.id) != Some(Integrity::Lossy));
        let keeping = intact().filter(|it| self.memory.keepers.contains(&it.id));
        let (span, settled) = (self.memory.epoch.span, keeping.map(|it| it.settled).max());
        if settled.is_some_and(|settled| self.has_lasted_since(settled)) {
            return Vec::new();
        }
        // A store that has departed is believed only about a group that a live one remembers too.
        let is_shared = |past: &Past| {
            let mut known = self.accounts().filter(is_live).flat_map(|it| it.history);
            known.any(|it| it.keepers == past.keepers && it.generation >= past.settled)
        };
        let earlier = intact().flat_map(|account| {
            let kept = account.history.iter().filter(|past| past.settled > Generation::default());
            let is_live = is_live(&account);
            kept.filter(move |past| is_live || is_shared(past)).map(|it| (it.span, it.settled))
        });
        let mut settled: Vec<_> = earlier.chain(settled.map(|it| (span, it))).collect();
        settled.sort_unstable();
        settled.dedup();
        let histories = self.accounts().flat_map(|it| it.history);
        let matters = |past: &Past| !past.is_superseded(span, &settled);
        let mut groups: Vec<_> = histories.filter(|it| matters(it)).map(Cow::Borrowed).collect();
        self.add_heirs(&mut groups, matters);
        groups
    }

    /// Adds the groups that keepers of these have [handed over to](crate::heirs), if they `matter`, and so
    /// on. A group's are not needed if any three of its keepers include one that still knows the span,
    /// or if one of a network's first two stores does.
    fn add_heirs(&self, groups: &mut Vec<Cow<'a, Past>>, matter: impl Fn(&Past) -> bool) {
        let mut told = Map::<NodeId, Told>::default();
        let ask = |id: &NodeId| {
            let all = heirs::told_by(self.cx, id, self.standing(id));
            let named = all.iter().filter(|it| !it.are_forgotten());
            let unadded: Vec<_> = named.map(Past::of_heirs).filter(&matter).collect();
            Told { may_have_forgotten: !unadded.is_empty() || !self.counts(id), all, unadded }
        };
        let (mut next, most) = (0, groups.len() + MAX_HISTORY);
        while let Some(past) = groups.get(next).filter(|_| groups.len() < most) {
            let (mut forgetful, mut lost) = (past.keepers.clone(), Vec::new());
            forgetful.retain(|id| {
                let told = told.entry(*id).or_insert_with(|| ask(id));
                let forgotten = self.forgotten_by(id, &told.all, past).filter(&matter);
                forgotten.map(|it| lost.push(it)).is_some() || told.may_have_forgotten
            });
            let enough = COPIES.min(past.keepers.len());
            if lost.len() >= enough {
                groups.extend(lost.pop().map(Cow::Owned));
            }
            if forgetful.len() >= enough {
                let heirs = forgetful.iter().flat_map(|id| std::mem::take(&mut told[id].unadded));
                groups.extend(heirs.map(Cow::Owned));
            }
            next += 1;
        }
    }

    /// The heirs that `id` has forgotten, if they may have followed `past`. They have not where it still
    /// remembers keeping the span, or names later ones.
    fn forgotten_by(&self, id: &NodeId, heirs: &[Heirs], past: &Past) -> Option<Past> {
        let span = self.memory.epoch.span;
        let lost = heirs.iter().filter(|it| it.are_forgotten()).max_by_key(|it| it.generation)?;
        let later =
            heirs.iter().filter(|it| !it.are_forgotten() && it.generation >= lost.generation);
        let mut known: Vec<_> = later.map(|it| it.span).collect();
        if let Some(Account { settled, history, .. }) = self.accounts().find(|it| it.id == *id) {
            let never = Generation::default();
            let kept = history.iter().filter(|it| it.settled > never || it.keepers == past.keepers);
            known.extend(kept.map(|it| it.span).chain((settled > never).then_some(span)));
        }
        let known: Vec<_> = known.into_iter().map(|it| (it, past.generation.next())).collect();
        (!past.is_superseded(span, &known)).then(|| Past::of_heirs(lost))
    }

    /// Gives `merge` a [jury](Merge::with_jury) for today's group, and for each that a source has been
    /// ready in. That a later one has been ready does not do, since its first ready keeper may be
    /// the very one that brings a message.
    pub fn empanel(&self, merge: Merge) -> Merge {
        let (me, never) = (&self.cx.me, Generation::default());
        let is_sound = |id: &NodeId| self.integrity(id).is_some_and(|it| it != Integrity::Lossy);
        let account = |id: &NodeId| self.accounts().find(|it| it.id == *id);
        let is_settled = |id: &NodeId| account(id).is_some_and(|it| it.settled > never);
        let merge = merge.with_own_group((me, self.memory), is_sound, is_settled);
        let histories = self.accounts().flat_map(|it| it.history);
        let mut earlier: Vec<_> = histories.filter(|past| past.settled > never).collect();
        earlier.sort_by_key(|past| Reverse(past.settled));
        earlier.into_iter().fold(merge, |merge, past| {
            let is_kept = |it: &Past| {
                it.keepers == past.keepers && it.span.overlaps(&past.span) && it.settled > never
            };
            let was_ready =
                |id: &NodeId| account(id).is_some_and(|it| it.history.iter().any(is_kept));
            merge.with_jury(me, (past.span, &past.keepers), is_sound, was_ready)
        })
    }

    /// Whether we or a source have been ready in the span, under any group.
    pub fn has_been_ready(&self) -> bool {
        let earlier = self.accounts().flat_map(|it| it.history).map(|past| past.settled);
        self.accounts().map(|it| it.settled).chain(earlier).any(|it| it > Generation::default())
    }

    /// Whether most keepers have been in this epoch since `generation`. No other group can then
    /// have fenced it.
    fn has_lasted_since(&self, generation: Generation) -> bool {
        let keepers = &self.memory.keepers;
        let stayed = self.accounts().filter(|it| it.entered <= generation && self.counts(&it.id));
        stayed.filter(|it| keepers.contains(&it.id)).count() >= majority(keepers.len())
    }

    /// The sources' and our own.
    fn accounts(&self) -> impl Iterator<Item = Account<'a>> {
        let &Memory { entered, settled, ref history, .. } = self.memory;
        let theirs = self.sources.iter().map(|&(id, standing)| {
            let &Standing { entered, settled, ref history, .. } = standing;
            Account { id, entered, settled, history }
        });
        [Account { id: self.cx.me, entered, settled, history }].into_iter().chain(theirs)
    }

    /// The stores to wait for, of the first group that is short of sources. `None` if none is.
    pub fn awaited(&self, access: Access) -> Option<Vec<NodeId>> {
        let current = (&self.memory.keepers, self.memory.epoch.span, None);
        let earlier = self.earlier_groups();
        let earlier = earlier.iter().map(|past| (&past.keepers, past.span, Some(past)));
        [current].into_iter().chain(earlier).find_map(|(group, span, past)| {
            let awaited = match past.filter(|past| self.does_without_the_left_behind(past)) {
                Some(past) => self.absent(&past.remaining().collect::<Vec<_>>()),
                None => self.absent(group),
            };
            let count =
                |is: fn(&Self, &NodeId) -> bool| group.iter().filter(|id| is(self, id)).count();
            let Context { absent, lives, .. } = self.cx;
            let is_cleared = |id| absent.is_cleared(lives, id, [span, current.1]);
            let sources = Sources {
                keepers: group.len(),
                answered: count(|all, id| all.integrity(id).is_some()),
                whole: count(Self::counts),
                unsaved: count(Self::is_unsaved),
                has_fenced: past.is_some() && group.iter().any(|id| self.is_fenced(id)),
                has_idle: past.is_none() && group.iter().any(|id| self.is_idle(id)),
                awaited: awaited.len(),
                excuse: Excuse {
                    is_known: awaited.first().is_some_and(is_cleared),
                    is_seconded: awaited.first().is_some_and(|id| self.is_cleared_by_two(id)),
                },
                group: match past {
                    None => Group::Current {
                        has_lost_data: has_lost_data(self.cx, self.memory),
                        runners: self.runners.iter().filter(|id| self.counts(id)).count(),
                    },
                    Some(_) => Group::Earlier {
                        successors: current.0.len(),
                        newcomers: current.0.iter().filter(|id| !group.contains(id)).count(),
                    },
                },
            };
            (!sources.suffice(access)).then_some(awaited)
        })
    }

    /// The keepers that have not answered, of the groups in which they may hold what no source does.
    pub fn unheard(&self) -> Set<NodeId> {
        let earlier = self.earlier_groups();
        let groups = earlier.iter().map(|past| &past.keepers);
        let short = groups.chain([&self.memory.keepers]).filter(|group| !self.covers(group));
        short.flatten().copied().filter(|id| self.integrity(id).is_none()).collect()
    }

    /// Whether the sources are sure to hold all that `group` has acknowledged.
    fn covers(&self, group: &[NodeId]) -> bool {
        group.iter().filter(|id| self.counts(id)).count() >= majority(group.len())
    }

    /// Whether three others have answered from disks that show no loss. After an upgrade no disk is
    /// proven, but an emptied one has also forgotten that it was a keeper.
    fn does_without_the_left_behind(&self, past: &Past) -> bool {
        let has_kept = |it: &Account| {
            it.settled > Generation::default()
                || it.history.iter().any(|past| past.keepers.contains(&it.id))
        };
        let is_unharmed = |id: &NodeId| {
            self.integrity(id) != Some(Integrity::Lossy)
                && self.accounts().any(|it| it.id == *id && has_kept(&it))
        };
        !past.left_behind.is_empty() && past.remaining().filter(is_unharmed).count() >= COPIES
    }

    /// Whether two sources say that others hold whatever `id` does, so that one of them is honest.
    fn is_cleared_by_two(&self, id: &NodeId) -> bool {
        let absence = self.cx.lives.of(id).fenced().map(|term| (*id, term));
        let clears = |it: &Standing| it.cleared.iter().any(|it| Some(it.1) == absence);
        self.sources.iter().filter(|it| clears(it.1)).count() >= 2
    }

    /// See [`Sources::has_fenced`].
    fn is_fenced(&self, id: &NodeId) -> bool {
        let Self { cx, memory, sources, .. } = self;
        let (known, recorded) = match *id == cx.me {
            true => (cx.lives.own(), Some(recorded_in_history(cx, memory))),
            false => (cx.lives.of(id), self.standing(id).and_then(|it| it.recorded)),
        };
        recorded.is_some_and(|it| it < known.round.max(known.floor))
            && (sources.iter().any(|it| it.1.fenced.contains(id))
                || cx.absent.fenced_in(memory.epoch.span).contains(id))
    }

    /// See [`Sources::has_idle`]. Three fellows save any return, so one of two whole ones would know of it.
    /// In the life that followed, a keeper proves nothing here until its disk is out of doubt.
    fn is_idle(&self, id: &NodeId) -> bool {
        let was_ready = |it: Account| it.id == *id && it.settled > Generation::default();
        if self.integrity(id) != Some(Integrity::Unknown) || !self.accounts().any(was_ready) {
            return false;
        }
        let life = self.standing(id).map_or(self.cx.lives.own(), |it| it.own).life;
        let says_so = |standing: &Standing| {
            standing.lives.iter().any(|it| it.0 == *id && it.1.life == life)
                && standing.cleared.iter().any(|(span, (store, term))| {
                    store == id && life.is_next_after(*term) && span.covers(&self.memory.epoch.span)
                })
        };
        let mut whole = self.memory.keepers.iter().filter(|it| self.counts(it));
        whole.all(|it| self.standing(it).is_some_and(says_so))
    }

    fn standing(&self, id: &NodeId) -> Option<&'a Standing> {
        self.sources.iter().find(|it| it.0 == *id).map(|it| it.1)
    }

    /// The keepers of `group` that may yet have something to say.
    fn absent(&self, group: &[NodeId]) -> Vec<NodeId> {
        let cx = self.cx;
        // One that has handed over would have nothing to say.
        let is_done = |id: &NodeId| !cx.is_in_reach(id) && cx.directory.has_handed_over(id);
        let mut absent = group.to_vec();
        absent.retain(|id| self.integrity(id).is_none() && !is_done(id));
        let dead = cx.written_off(&absent);
        absent.retain(|id| !dead.contains(id));
        absent
    }

    /// `None` for a store that has not answered.
    fn integrity(&self, id: &NodeId) -> Option<Integrity> {
        if *id == self.cx.me {
            return Some(self.cx.integrity(self.memory));
        }
        let standing = self.standing(id)?;
        let distrusted = self.cx.fellows.distrusted.contains(id);
        Some(match standing.integrity {
            _ if distrusted => Integrity::Lossy,
            Integrity::Whole if !standing.is_saved => Integrity::Unknown,
            told => told,
        })
    }

    fn is_unsaved(&self, id: &NodeId) -> bool {
        self.sources.iter().any(|(source, standing)| source == id && !standing.is_saved)
    }

    pub fn counts(&self, id: &NodeId) -> bool {
        let on_hearsay = *id == self.cx.me && self.memory.disk != Disk::Sound;
        self.integrity(id) == Some(Integrity::Whole)
            && (!on_hearsay || self.sources.len() + 1 >= COPIES)
    }
}
