//! When a keeper may answer. Each rule is a pure function of what the store knows.
//!
//! It answers in a span only while it is *ready* there. It gets there in one of three ways:
//!
//! 1. Its last life was ready and [goes on](keeps_life), so it [carries on](carries_on) at once.
//! 2. It carries on in a new life, once enough fellows [confirm](confirmers) that no other came between.
//! 3. It has merged from [enough sources](Sources::suffice) in each group that may hold a message.
//!
//! Even then it may refuse for a time: see [`admits`]. And its proofs count only if no fellow knows
//! of a later [term](crate::terms).

use base::{COPIES, GROUP, NodeId, Refusal};

use crate::api::{Access, Intact};
use crate::generation::Generation;
use crate::memory::{Disk, Memory, Saved, Stage};

/// How many keepers of a group stand for it, in a read or a merge.
///
/// One of three, or two of four, would meet every write too. But the keeper that they meet it in may
/// be a process whose key has started again elsewhere, and a majority has one that knows.
pub fn majority(keepers: usize) -> usize {
    keepers / 2 + 1
}

/// Whether a start is only the end of a pause.
///
/// A store is often stopped in order to run elsewhere, and its note stays behind. Two such stores
/// that come back must not make a whole read without a keeper that knows. They would in a group of
/// three, and in one of four with the keeper that they had done without.
pub(crate) fn keeps_life(intact: Intact, saved: &Saved) -> bool {
    let is_fenced = |id: &NodeId| {
        saved.roll.others.iter().any(|(other, (_, round, floor))| other == id && floor > round)
    };
    let is_watched = |Memory { keepers, .. }: &Memory| {
        keepers.len() == GROUP || (keepers.len() > COPIES && !keepers.iter().any(is_fenced))
    };
    matches!(intact, Intact::ByMemory { .. })
        && (saved.roll.stopped_at.is_none() || saved.memories.iter().all(is_watched))
}

/// Whether a keeper with this `memory` is ready without a merge.
pub(crate) fn carries_on(memory: &Memory) -> bool {
    (memory.stage, memory.disk) == (Stage::Settled, Disk::Sound)
}

/// The fellows that must know of no later life, before a disk counts as its store's latest.
pub(crate) fn confirmers(keepers: usize) -> usize {
    COPIES.min(keepers - 1)
}

/// The fellows that must save a fenced keeper's return, so that two lost disks cannot hide it. A group
/// of three does without no keeper, so it need not be as sure. Nor need one whose operators have given
/// a keeper up, which is one of the two.
pub(crate) fn savers(keepers: usize, has_given_up: bool) -> usize {
    if keepers > COPIES && !has_given_up { COPIES } else { COPIES - 1 }
}

/// What a catch-up has heard from the keepers of one group. All numbers count keepers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sources {
    pub keepers: usize,
    /// Those that have answered, ourselves included.
    pub answered: usize,
    /// Those of them that are sure to have lost nothing.
    pub whole: usize,
    /// Those of them that cannot save. They give their messages, and promise nothing.
    pub unsaved: usize,
    /// One of them is fenced, and too few fellows have saved its return.
    pub has_fenced: bool,
    /// One of them is in doubt, and all the whole ones say that it has proved nothing since it was excused.
    pub has_idle: bool,
    /// Those that may yet have something to say.
    pub awaited: usize,
    /// The first of those is fenced, and others hold whatever it does.
    pub excuse: Excuse,
    pub group: Group,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Excuse {
    pub is_known: bool,
    /// Two sources say so, of which one is honest.
    pub is_seconded: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Group {
    /// With whether we are known to lack what we may have acknowledged, and the whole keepers that
    /// have run our [errand](crate::errand).
    Current { has_lost_data: bool, runners: usize },
    /// With the keepers of today's group, and those of them that were not in this one.
    Earlier { successors: usize, newcomers: usize },
}

impl Sources {
    /// Whether a merge from them gives `access`, as far as this group goes.
    pub fn suffice(&self, access: Access) -> bool {
        let has_lost = self.may_lack_a_copy();
        (self.covers() && !has_lost && self.has_ended(access)) || self.is_everyone(has_lost)
    }

    /// Three keepers acknowledged each message, so any majority holds it. Three besides an idle one hold
    /// each too, but then it still takes three fellows to save our life.
    fn covers(&self) -> bool {
        let is_idle = self.has_idle && self.answered - self.unsaved > COPIES;
        self.whole + usize::from(is_idle) >= majority(self.keepers)
    }

    /// Of three copies we may have lost one, a liar may hide another, and the third may be on any
    /// other keeper.
    fn may_lack_a_copy(&self) -> bool {
        let Group::Current { has_lost_data, runners } = self.group else { return false };
        has_lost_data
            && !(runners >= 2 && self.whole >= majority(self.keepers) && self.awaited == 1)
    }

    /// Whether an earlier group can do nothing behind our back.
    fn has_ended(&self, access: Access) -> bool {
        let Group::Earlier { successors, newcomers } = self.group else { return true };
        // Three fenced keepers leave too few to answer a read under the old view, and meet
        // the three that any rival view has fenced. No silence, however long, stands for one.
        // Nor does a keeper that the others may do without, since two old disks would then hide the end.
        let needed = COPIES + usize::from(self.has_fenced && self.keepers > COPIES);
        let fenced = self.keepers - self.awaited - self.unsaved >= needed;
        // Neither a group of three nor any successor of it can write behind its keepers' backs,
        // and with few newcomers every read has two of those keepers.
        let frozen = self.keepers == COPIES && newcomers + 2 <= majority(successors);
        fenced || (frozen && access == Access::Read)
    }

    /// Whether there is nothing more to be had. A keeper that was excused writes again only when three
    /// fellows have saved its return, so one of them would say.
    fn is_everyone(&self, has_lost: bool) -> bool {
        let Excuse { is_known, is_seconded } = self.excuse;
        match (self.awaited, self.unsaved) {
            (0, 0) => true,
            // One that cannot save has given its messages, as an excused one did before it went.
            // Three others must have saved our life and our view in its place.
            (0, 1) => self.answered > COPIES,
            (1, 0) => self.keepers > COPIES && is_known && (is_seconded || !has_lost),
            _ => false,
        }
    }
}

/// How a keeper stands in a span.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Readiness {
    Ready {
        /// It was fenced, and too few fellows are left to save its return.
        is_stranded: bool,
        /// Former keepers have shown messages which the group lacks.
        is_holding: bool,
    },
    CatchingUp {
        /// Its sources suffice for reads.
        is_readable: bool,
        /// Only room keeps it from being ready.
        is_writable: bool,
        /// A merge has found the disk full.
        is_full: bool,
        room: Room,
        /// All the stores that it waits for are gone.
        is_stranded: bool,
    },
}

/// Whether a store's disk can take what it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    Untried,
    /// It cannot, but all of that is on today's keepers.
    Cramped,
    /// It cannot, and some of that may be only on stores that no reader asks.
    Lacking,
}

pub(crate) fn admits(readiness: Readiness, access: Access) -> Result<(), Refusal> {
    use Access::{Incomplete, Read, Write};
    use Readiness::{CatchingUp, Ready};
    match (readiness, access) {
        (Ready { is_stranded: true, .. }, Write) => Err(Refusal::Stranded),
        (Ready { is_holding: true, .. }, Read | Incomplete) => Err(Refusal::CatchingUp),
        (Ready { .. }, _) => Ok(()),
        (CatchingUp { is_readable: true, .. }, Read | Incomplete) => Ok(()),
        (CatchingUp { room: Room::Cramped, .. }, Incomplete) => Ok(()),
        (CatchingUp { room: Room::Lacking, .. }, Incomplete) => Err(Refusal::Full),
        (CatchingUp { is_writable: true, .. }, Write) => Ok(()),
        (CatchingUp { is_full: true, .. }, Write) => Err(Refusal::Full),
        (CatchingUp { is_stranded: true, .. }, _) => Err(Refusal::Stranded),
        (CatchingUp { .. }, _) => Err(Refusal::CatchingUp),
    }
}

/// The first of the invariants behind these rules that `saved` breaks.
pub(crate) fn broken_by(saved: &Saved) -> Option<&'static str> {
    (0..).zip(&saved.memories).find_map(|(at, memory)| {
        let Memory { epoch, ref keepers, stage, entered, generation, settled, .. } = *memory;
        let is_repeat = |rank: usize| keepers[..rank].contains(&keepers[rank]);
        let overlaps = |other: &Memory| other.epoch.span.overlaps(&epoch.span);
        let invariants = [
            ((COPIES..=GROUP).contains(&keepers.len()), "a group has three to five keepers"),
            (!(0..keepers.len()).any(is_repeat), "no keeper counts twice"),
            (!saved.memories[..at].iter().any(overlaps), "each position has one memory"),
            (entered.max(settled) <= generation, "a span's generation only grows"),
            (generation <= saved.generation, "a store's generation is its highest"),
            (settled == Generation::default() || stage == Stage::Settled, "no stage goes back"),
        ];
        invariants.into_iter().find(|it| !it.0).map(|it| it.1)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each way in which a group can have answered, with nobody excused or written off.
    fn all_answers(group: Group) -> impl Iterator<Item = Sources> {
        let excuse = Excuse { is_known: false, is_seconded: false };
        (COPIES..=GROUP).flat_map(move |keepers| {
            let pairs = (0..=keepers).flat_map(|all| (0..=all).map(move |whole| (all, whole)));
            pairs.map(move |(answered, whole)| {
                let awaited = keepers - answered;
                Sources {
                    keepers,
                    answered,
                    whole,
                    unsaved: 0,
                    has_fenced: false,
                    has_idle: false,
                    awaited,
                    excuse,
                    group,
                }
            })
        })
    }

    #[test]
    fn no_three_holders_are_all_unheard_or_in_doubt_unless_everyone_has_answered() {
        let current = Group::Current { has_lost_data: false, runners: 0 };
        for sources in all_answers(current).filter(|it| it.suffice(Access::Read)) {
            assert!(
                sources.keepers - sources.whole < COPIES || sources.awaited == 0,
                "{sources:?}"
            );
        }
    }

    #[test]
    fn a_store_that_lost_data_hears_everyone() {
        for sources in all_answers(Group::Current { has_lost_data: true, runners: 1 }) {
            assert_eq!(sources.suffice(Access::Read), sources.awaited == 0, "{sources:?}");
        }
    }

    #[test]
    fn no_write_is_taken_before_three_of_an_earlier_group_have_answered() {
        let earlier = Group::Earlier { successors: GROUP, newcomers: 1 };
        for sources in all_answers(earlier).filter(|it| it.suffice(Access::Write)) {
            assert!(sources.answered >= COPIES, "{sources:?}");
        }
    }

    #[test]
    fn a_state_that_names_a_keeper_twice_or_a_span_twice_is_broken() {
        let bytes = include_bytes!("../tests/saved-by-0.2.0.bin");
        let mut saved = Saved::decode(bytes, &<_>::default()).unwrap();
        assert_eq!(broken_by(&saved), None);
        saved.memories.push(saved.memories[0].clone());
        assert_eq!(broken_by(&saved), Some("each position has one memory"));
        saved.memories[0].keepers[1] = saved.memories[0].keepers[0];
        assert_eq!(broken_by(&saved), Some("no keeper counts twice"));
    }
}
