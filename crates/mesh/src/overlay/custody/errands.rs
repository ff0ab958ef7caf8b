//! Copies that neighbours could not leave with their custodians, and that we take there.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId};
use ledger::Sealed;
use membership::Directory;

use super::safe::MAX_SEALED;
use crate::wire::meeting::Contact;

const MAX_ERRANDS: usize = 256;
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);

/// By owner, the oldest first.
#[derive(Default)]
pub struct Errands(Map<NodeId, Errand>);

struct Errand {
    copy: Sealed,
    since: Instant,
    given: Vec<NodeId>,
}

impl Errands {
    pub fn add(&mut self, now: Instant, owner: NodeId, copy: Sealed) {
        if copy.bytes.len() <= MAX_SEALED
            && self.0.get(&owner).is_none_or(|it| it.copy.version < copy.version)
        {
            self.0.insert(owner, Errand { copy, since: now, given: Vec::new() });
            self.0.drain(..self.0.len().saturating_sub(MAX_ERRANDS));
        }
    }

    pub fn awaited<'a>(&'a self, directory: &'a Directory) -> impl Iterator<Item = Contact> {
        let ids = self.0.iter().flat_map(|(owner, it)| it.awaited(owner, directory));
        let stores = ids.filter_map(|id| directory.live_store(&id));
        stores.map(|it| Contact { id: it.id, address: it.address })
    }

    /// Each custodian that can be given a copy now, with its owner.
    pub fn take_due(
        &mut self,
        now: Instant,
        directory: &Directory,
        is_reached: impl Fn(&NodeId) -> bool,
    ) -> Vec<(NodeId, NodeId, Sealed)> {
        let mut due = Vec::new();
        self.0.retain(|owner, errand| {
            let reached = Vec::from_iter(errand.awaited(owner, directory).filter(&is_reached));
            due.extend(reached.iter().map(|it| (*it, *owner, errand.copy.clone())));
            errand.given.extend(reached);
            errand.given.len() < COPIES
                && errand.awaited(owner, directory).next().is_some()
                && now - errand.since < REMEMBERED
        });
        due
    }
}

impl Errand {
    fn awaited(&self, owner: &NodeId, directory: &Directory) -> impl Iterator<Item = NodeId> {
        let keepers = directory.group(directory.position_of(owner)).keepers.iter().copied();
        keepers.filter(move |it| it != owner && !self.given.contains(it))
    }
}
