//! Which sources are enough. A message was acknowledged by three keepers of some group, so any
//! set that lacks only two of that group holds it.

use base::{COPIES, NodeId};

use crate::context::Context;
use crate::memory::{Disk, Memory};
use crate::note::Standing;

/// The keepers of a group that a merge can do without.
const SPARED: usize = COPIES - 1;

pub(crate) struct Quorum<'a> {
    pub cx: &'a Context,
    pub memory: &'a Memory,
    /// The other stores that have answered in this epoch.
    pub sources: Vec<(NodeId, &'a Standing)>,
}

impl<'a> Quorum<'a> {
    /// The earlier groups that must be merged from, each with whether we saw it ourselves.
    pub fn earlier_groups(&self) -> Vec<(&'a [NodeId], bool)> {
        // A store that has been ready in this epoch has already merged from them all.
        if self.sources.iter().any(|(id, standing)| standing.settled && self.counts(id)) {
            return Vec::new();
        }
        let own = self.memory.history.iter().map(|past| (&past.keepers[..], true));
        let reported = self.sources.iter().flat_map(|(_, standing)| &standing.history);
        own.chain(reported.map(|past| (&past.keepers[..], false))).collect()
    }

    /// The stores to wait for, of the first group that is short of sources. `None` if none is.
    pub fn awaited(&self) -> Option<Vec<NodeId>> {
        let current = (&self.memory.keepers[..], true, false);
        let earlier = self.earlier_groups().into_iter().map(|(group, own)| (group, own, true));
        [current].into_iter().chain(earlier).find_map(|(group, own, replaced)| {
            let absent = group.iter().filter(|id| !self.has_answered(id));
            let answered = group.len() - absent.clone().count();
            let awaited: Vec<_> = absent.filter(|id| !self.is_excused(id, own)).copied().collect();
            let given_up = awaited.iter().all(|id| self.cx.is_silent(id));
            // Our fellows' word on our own disk is the last resort.
            let trusted = given_up && self.cx.is_whole(self.memory);
            let counts = |id: &NodeId| self.counts(id) || (trusted && *id == self.cx.me);
            let covered = group.iter().filter(|id| !counts(id)).count() <= SPARED;
            // Three fenced keepers leave too few to answer a read under the old view, and meet
            // the three that any rival view has fenced.
            let fenced = !replaced || answered >= COPIES || given_up;
            // Once everyone has answered, there is nothing more to be had.
            let enough = (covered && fenced) || awaited.is_empty();
            (!enough).then_some(awaited)
        })
    }

    fn has_answered(&self, id: &NodeId) -> bool {
        *id == self.cx.me || self.sources.iter().any(|(source, _)| source == id)
    }

    fn counts(&self, id: &NodeId) -> bool {
        if *id == self.cx.me {
            return self.memory.disk == Disk::Sound;
        }
        !self.cx.fellows.distrusted.contains(id)
            && self.sources.iter().any(|(source, standing)| source == id && standing.whole)
    }

    /// A departed store that stays silent is given up on. That is soon for a group that only
    /// others report: it is most likely from before our own history, and long handed over.
    fn is_excused(&self, id: &NodeId, own: bool) -> bool {
        let config = &self.cx.config;
        let soon = !own && self.memory.disk == Disk::Sound;
        let patience = if soon { config.repair_after } else { config.vote_out_after };
        self.cx.has_departed(id) && self.cx.silence(id) >= patience
    }
}
