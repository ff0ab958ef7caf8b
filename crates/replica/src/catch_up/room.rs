//! Catching up with too little room.
//!
//! A group of full stores cannot even out what failed publishes left on some of them. Unless it can
//! tell that from what an old disk has lost, readers must ask them all.

use base::{COPIES, NodeId};

use super::CatchUp;
use crate::answering::Room;
use crate::api::{Access, Action};
use crate::context::Context;
use crate::memory::{Disk, Memory};
use crate::quorum::Quorum;

/// Each is tried once the one before has found no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aim {
    All,
    /// See [`Merge::for_acknowledged`](crate::merge::Merge::for_acknowledged). It makes us ready too.
    Acknowledged,
    /// See [`Merge::for_whole_reads`](crate::merge::Merge::for_whole_reads). It leaves us [`Room::Cramped`].
    WholeReads,
}

impl CatchUp {
    /// A merge that was in time to make us ready has found no room for its `aim`.
    pub(super) fn on_full(&mut self, cx: &mut Context, memory: &Memory, aim: Aim) {
        if self.room != Room::Cramped {
            self.room = Room::Lacking;
        }
        if self.must_look(cx, memory) && self.keepers_hold_all(cx, memory) {
            self.leave_to_keepers(cx);
        }
        // A disk that is new to the span passes for whole only while it has taken no writes.
        self.writable |=
            memory.disk == Disk::Sound && self.quorum(cx, memory).awaited(Access::Write).is_none();
        self.aim = match aim {
            Aim::All if self.is_unharmed(cx, memory) => Aim::Acknowledged,
            Aim::All | Aim::Acknowledged if self.must_look(cx, memory) => Aim::WholeReads,
            _ => Aim::All,
        };
    }

    /// Whether some of what we lack may be on none of today's keepers, or only on one that is given up.
    fn must_look(&self, cx: &Context, memory: &Memory) -> bool {
        self.room == Room::Lacking
            || cx.written_off(&memory.keepers).iter().any(|id| self.relies_on(memory, id))
    }

    pub(super) fn leave_to_keepers(&mut self, cx: &mut Context) {
        self.holders = self.standings().map(|it| it.0).collect();
        self.room = Room::Cramped;
        cx.port.actions.push_back(Action::Changed);
    }

    /// Whether we may have left it to `keeper` to hold what former keepers do.
    pub fn relies_on(&self, memory: &Memory, keeper: &NodeId) -> bool {
        self.holders.contains(keeper) && self.groups(memory).any(|it| it != memory.keepers)
    }

    /// Today's group, and all that we or a source remember. A keeper that is ready cannot stand for
    /// those here, since it may be the only one that has copied from them.
    pub(super) fn groups<'a>(&'a self, memory: &'a Memory) -> impl Iterator<Item = &'a [NodeId]> {
        let earlier = self.standings().flat_map(|it| &it.1.history).chain(&memory.history);
        earlier.map(|past| &past.keepers[..]).chain([&memory.keepers[..]])
    }

    /// Whether we have been ready here, and every store of those groups has answered and lost nothing.
    pub(super) fn is_unharmed(&self, cx: &Context, memory: &Memory) -> bool {
        let quorum = self.quorum(cx, memory);
        memory.disk == Disk::Sound && self.groups(memory).flatten().all(|id| quorum.counts(id))
    }

    /// Whether any three keepers of an earlier group include one of today's that has lost nothing.
    fn keepers_hold_all(&self, cx: &Context, memory: &Memory) -> bool {
        let all = self.quorum(cx, memory);
        // A store that has departed may be the only one that has merged from a group before its own.
        let sources = all.sources.iter().copied().filter(|it| memory.keepers.contains(&it.0));
        let keepers = Quorum { sources: sources.collect(), ..all };
        let is_lost = |id: &&NodeId| !memory.keepers.contains(id) || !keepers.counts(id);
        let mut earlier = all.earlier_groups().into_iter().chain(keepers.earlier_groups());
        earlier.all(|past| past.keepers.iter().filter(is_lost).count() < COPIES)
    }
}
