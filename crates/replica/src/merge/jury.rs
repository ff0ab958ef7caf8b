//! Telling a message that was never acknowledged. Its copy counts as new, since readers have passed
//! its date without it.
//!
//! A keeper that is ready holds every acknowledged message, or has seen three others hold it. So if
//! all of a group but two lack one, and have lost nothing since they were ready there, it was not.
//!
//! A disk that has lost power speaks too, though it may be a moment old. Then readers get a repeat.

use base::{COPIES, NodeId};

use super::Merge;
use super::plan::Sources;

/// The sources that can speak for one group.
#[derive(Clone, Copy, Debug)]
pub(super) struct Jury {
    members: Sources,
    /// How many of them must lack a message that we lack.
    needed: u32,
}

impl Merge {
    /// Adds one of the groups that may have acknowledged what it copies. With none, no copy is new.
    pub fn with_jury(
        mut self,
        me: &NodeId,
        keepers: &[NodeId],
        is_juror: impl Fn(&NodeId) -> bool,
    ) -> Self {
        let sits = |id: &NodeId| keepers.contains(id) && is_juror(id);
        let members = self.alive.iter().filter(|at| sits(&self.sources[*at].id)).collect();
        let needed = keepers.len().saturating_sub(COPIES) + usize::from(!sits(me));
        self.juries.push(Jury { members, needed: needed as u32 });
        self
    }

    /// Whether what `holders` have listed was never acknowledged.
    pub(super) fn is_unacknowledged(&self, holders: Sources) -> bool {
        let finds = |it: &Jury| it.members.and(self.alive).but(holders).len() >= it.needed;
        !self.juries.is_empty() && self.juries.iter().all(finds)
    }
}
