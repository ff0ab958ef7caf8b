//! The stores whose [losses](crate::losses) may add up to a message that is gone.

use std::collections::BTreeSet;

use base::{COPIES, NodeId, Set};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// It holds a message of the topic at this position, and fails to read it.
    Unreadable(u64),
    /// Its log has counted damage, which ends when the files are back.
    Damage,
    /// Its disk was emptied, or is old.
    Disk,
    /// Release 0.3.0 names no cause, and calls itself whole after any catch-up.
    Untold,
}

/// The stores that have lost messages of one span.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Losers(pub BTreeSet<(NodeId, Cause)>);

/// A source of a merge, and the position of a topic of which it failed to read a last copy.
pub(crate) type Unread = (NodeId, u64);

impl Losers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, id: &NodeId) -> bool {
        self.0.iter().any(|it| it.0 == *id)
    }

    pub fn stores(&self) -> Vec<NodeId> {
        self.0.iter().map(|it| it.0).collect::<Set<_>>().into_iter().collect()
    }

    /// Whether a message of the topic at `position` may be gone.
    pub fn affect(&self, position: u64) -> bool {
        let is_elsewhere = |cause| matches!(cause, Cause::Unreadable(at) if at != position);
        let here = self.0.iter().filter(|it| !is_elsewhere(it.1)).map(|it| it.0);
        !self.is_empty() && here.collect::<Set<_>>().len() >= COPIES
    }

    pub fn extend(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    /// Whether `id` is a loser only until its files are back.
    pub fn awaits_files_of(&self, id: &NodeId) -> bool {
        self.0.iter().filter(|it| it.0 == *id).map(|it| it.1).eq([Cause::Damage])
    }

    /// `id` lacks more than its log has counted, so the end of that damage will prove nothing.
    pub fn on_uncounted_loss(&mut self, id: NodeId) {
        self.0.remove(&(id, Cause::Damage));
        self.0.insert((id, Cause::Disk));
    }

    /// Whether they name `id` for more than what it fails to read.
    pub fn has_lost(&self, id: &NodeId) -> bool {
        [Cause::Disk, Cause::Untold].iter().any(|cause| self.0.contains(&(*id, *cause)))
    }

    /// `id` lacks nothing any more, and we have merged from it since.
    pub fn on_restored(&mut self, id: &NodeId) {
        self.remove(id);
        self.forget_if_few();
    }

    pub fn believes(&self, id: &NodeId) -> bool {
        !self.0.contains(&(*id, Cause::Untold))
    }

    pub fn remove(&mut self, id: &NodeId) {
        self.0.retain(|it| it.0 != *id);
    }

    pub fn forget_if_few(&mut self) {
        if self.stores().len() < COPIES {
            self.0.clear();
        }
    }
}
