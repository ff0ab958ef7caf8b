//! Who should hold what, for audits.

use base::{COPIES, NodeId};

use super::Replica;
use crate::Holding;
use crate::memory::Memory;
use crate::note::{Health, Role};

impl Replica {
    /// The keepers of `position`, homes first. Empty unless this store serves it.
    pub fn keepers(&self, position: u64) -> &[NodeId] {
        self.served(position).map_or(&[], |memory| &memory.keepers)
    }

    /// The homes among those, but for this store.
    pub fn other_homes(&self, position: u64) -> impl Iterator<Item = (NodeId, Holding)> {
        let cx = &self.cx;
        self.served(position).into_iter().flat_map(move |memory| {
            let homes = memory.keepers.iter().take(COPIES).filter(|id| **id != cx.me);
            homes.map(|id| {
                let able = !cx.is_silent(id) && cx.fellows.health(id) == Health::Able;
                let holding = match cx.fellows.role(id, &memory.epoch).filter(|_| able) {
                    Some(Role::Home) => Holding::All,
                    Some(role) if role.is_ready() => Holding::Repairing,
                    _ => Holding::Unknown,
                };
                (*id, holding)
            })
        })
    }

    fn served(&self, position: u64) -> Option<&Memory> {
        let ready = self.shares.iter().filter(|share| share.is_ready());
        ready.map(|share| &share.memory).find(|memory| memory.epoch.span.contains(position))
    }
}
