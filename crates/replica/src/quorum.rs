//! Which sources are enough. A message was acknowledged by three keepers of some group, so any
//! majority of that group holds it.

use base::{COPIES, NodeId};

use crate::Access;
use crate::context::Context;
use crate::memory::{Departure, Disk, Memory, Past, Stage};
use crate::note::{Integrity, Standing};

/// How many keepers of a group stand for it, in a read or a merge.
///
/// One of three, or two of four, would meet every write too. But the keeper that they meet it in may
/// be a process whose key has started again elsewhere, and a majority has one that knows.
pub fn majority(keepers: usize) -> usize {
    keepers / 2 + 1
}

pub(crate) struct Quorum<'a> {
    pub cx: &'a Context,
    pub memory: &'a Memory,
    /// The other stores that have answered in this epoch.
    pub sources: Vec<(NodeId, &'a Standing)>,
}

impl<'a> Quorum<'a> {
    /// The earlier groups that must be merged from.
    pub fn earlier_groups(&self) -> Vec<&'a Past> {
        // A store that has been ready in this epoch has already merged from them all. Even an old
        // disk that says so still has those copies.
        let settled = self.sources.iter().filter(|(_, standing)| standing.settled);
        let me = (self.memory.stage == Stage::Settled).then_some(&self.cx.me);
        let mut settled = settled.map(|(id, _)| id).chain(me);
        if settled.any(|id| self.integrity(id) != Some(Integrity::Lossy)) {
            return Vec::new();
        }
        let reported = self.sources.iter().flat_map(|(_, standing)| &standing.history);
        let reported = reported.filter(|past| !past.keepers.iter().any(|id| self.is_outlived(id)));
        self.memory.history.iter().chain(reported).collect()
    }

    /// The stores to wait for, of the first group that is short of sources. `None` if none is.
    pub fn awaited(&self, access: Access) -> Option<Vec<NodeId>> {
        let current = (&self.memory.keepers, self.memory.epoch.span, false);
        let earlier =
            self.earlier_groups().into_iter().map(|past| (&past.keepers, past.span, true));
        [current].into_iter().chain(earlier).find_map(|(group, span, replaced)| {
            let absent = group.iter().filter(|id| self.integrity(id).is_none());
            let awaited: Vec<_> = absent.copied().collect();
            let covered =
                group.iter().filter(|id| self.counts(id)).count() >= majority(group.len());
            // Three fenced keepers leave too few to answer a read under the old view, and meet
            // the three that any rival view has fenced. No silence, however long, stands for one.
            let fenced = !replaced || group.len() - awaited.len() >= COPIES;
            // Neither a group of three nor any successor of it can write behind its keepers' backs,
            // and with few newcomers every read has two of those keepers.
            let newcomers = current.0.iter().filter(|id| !group.contains(id));
            let frozen =
                group.len() == COPIES && newcomers.count() + 2 <= majority(current.0.len());
            let enough = covered && (fenced || (frozen && access == Access::Read));
            // Once everyone has answered, there is nothing more to be had. A keeper that was cleared
            // writes again only when three fellows have saved its return, so one of them would say.
            let Context { absent, lives, .. } = self.cx;
            let everyone = match &awaited[..] {
                [] => true,
                [id] => group.len() > COPIES && absent.is_cleared(lives, id, [span, current.1]),
                _ => false,
            };
            (!enough && !everyone).then_some(awaited)
        })
    }

    /// `None` for a store that has not answered.
    fn integrity(&self, id: &NodeId) -> Option<Integrity> {
        if *id == self.cx.me {
            return Some(self.cx.integrity(self.memory));
        }
        let Some((_, standing)) = self.sources.iter().find(|(source, _)| source == id) else {
            return self.cx.is_dead(id).then_some(Integrity::Lossy);
        };
        let distrusted = self.cx.fellows.distrusted.contains(id);
        Some(if distrusted { Integrity::Lossy } else { standing.integrity })
    }

    fn counts(&self, id: &NodeId) -> bool {
        let on_hearsay = *id == self.cx.me && self.memory.disk != Disk::Sound;
        self.integrity(id) == Some(Integrity::Whole)
            && (!on_hearsay || self.sources.len() + 1 >= COPIES)
    }

    /// Whether we or a source have been ready since `id` departed, and so merged from its groups.
    fn is_outlived(&self, id: &NodeId) -> bool {
        let Some(store) = self.cx.directory.ever_listed(id).filter(|store| !store.live) else {
            return false;
        };
        let theirs = self.sources.iter().map(|(id, standing)| (id, &standing.outlived));
        theirs.chain([(&self.cx.me, &self.memory.outlived)]).any(|(witness, outlived)| {
            outlived.contains(&Departure::of(store))
                && self.integrity(witness) != Some(Integrity::Lossy)
        })
    }
}
