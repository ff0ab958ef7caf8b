//! What all of a store's spans have in common.

use std::time::Duration;

use base::{COPIES, Instant, NodeId, Now, Stamp};
use membership::Directory;

use crate::Config;
use crate::fellows::Fellows;
use crate::memory::{Disk, Memory, Stage};
use crate::note::Health;
use crate::port::{Port, Saves, Throttle};

#[derive(Debug)]
pub(crate) struct Context {
    pub config: Config,
    pub me: NodeId,
    pub retention: Duration,
    pub now: Now,
    pub directory: Directory,
    pub fellows: Fellows,
    pub port: Port,
    pub saves: Saves,
    pub intake: Throttle,
    pub health: Health,
    /// The stores that we need links to may be different now.
    pub wants_changed: bool,
    /// A merge makes us ready only if it starts at this time or later.
    pub hold_until: Instant,
    /// The highest arrival that any fellow saw in our earlier lives, if one knew such a life.
    pub earlier: Option<Stamp>,
}

impl Context {
    pub fn silence(&self, id: &NodeId) -> Duration {
        self.fellows.silence(self.now.instant, id)
    }

    pub fn is_silent(&self, id: &NodeId) -> bool {
        self.silence(id) >= self.config.repair_after
    }

    pub fn has_departed(&self, id: &NodeId) -> bool {
        self.directory.store(id).is_some_and(|store| !store.live)
    }

    /// Whether we can tell that we have lost nothing of a span.
    pub fn is_whole(&self, memory: &Memory) -> bool {
        let Disk::Unproven(mark) = memory.disk else { return memory.disk == Disk::Sound };
        // An empty disk is whole only in a store's first life.
        let empty = mark == Stamp(0);
        if self.earlier.is_some_and(|earlier| empty || mark < earlier) {
            return false;
        }
        // Of two witnesses, one may have lost its disk together with us.
        let needed = if memory.keepers.len() > COPIES { 2 } else { 1 };
        let witnesses = self.fellows.table.iter().filter(|(id, fellow)| {
            let beat = fellow.beat.as_ref();
            beat.is_some_and(|beat| beat.news.witness && (empty || beat.earlier.is_some()))
                && memory.members().any(|member| member == *id)
        });
        witnesses.count() >= needed
    }

    /// Notes that another store shares the epoch. See [`Saves::pledges`].
    pub fn pledge(&mut self, memory: &mut Memory) {
        if memory.stage == Stage::Unheard {
            memory.stage = Stage::Pledged;
            self.saves.pledges = self.saves.request();
        }
    }
}
