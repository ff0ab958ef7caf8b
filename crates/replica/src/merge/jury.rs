//! Telling a message that a group's readers have passed without it. Its copy counts as new,
//! though a source has [settled](crate::settling) it: that one may lie, or have served apart.
//!
//! A keeper that is ready holds every acknowledged message, or has seen three others hold it. So if
//! all of a group but two lack one, and have lost nothing, that group did not acknowledge it. If they
//! have all been ready there, nor did any group before it.
//!
//! A disk that has lost power speaks too, though it may be a moment old. Then readers get a repeat.

use base::{COPIES, NodeId, Span, Stamp};

use super::Merge;
use super::plan::Sources;
use crate::memory::Memory;
use crate::note::Aged;

/// What the keepers of one group can say.
#[derive(Clone, Copy, Debug)]
pub(super) struct Jury {
    span: Span,
    /// Those that have lost nothing, and those of them that have been ready in the group.
    sound: Bench,
    ready: Bench,
}

#[derive(Clone, Copy, Debug)]
struct Bench {
    members: Sources,
    /// How many of them must lack a message that we lack.
    needed: u32,
}

impl Merge {
    /// Adds a group that may have acknowledged what it copies, and that is earlier than those that
    /// it has. With none, no copy is new.
    pub fn with_jury(
        mut self,
        me: &NodeId,
        (span, keepers): (Span, &[NodeId]),
        is_sound: impl Fn(&NodeId) -> bool,
        was_ready: impl Fn(&NodeId) -> bool,
    ) -> Self {
        // One store that was long ago one of three must not make all that has come since new.
        let least = if self.juries.is_empty() { 1 } else { 2 };
        let all = (keepers.len() + 1).saturating_sub(COPIES).max(least);
        let bench = |is_juror: &dyn Fn(&NodeId) -> bool| {
            let sits = |id: &NodeId| keepers.contains(id) && is_juror(id);
            let members = self.alive.iter().filter(|at| sits(&self.sources[*at].id)).collect();
            Bench { members, needed: (all - usize::from(sits(me))) as u32 }
        };
        let (sound, ready) = (bench(&is_sound), bench(&|id| is_sound(id) && was_ready(id)));
        self.juries.push(Jury { span, sound, ready });
        self
    }

    /// Adds today's group, and what we know ourselves. It comes before any other.
    pub fn with_own_group(
        self,
        (me, memory): (&NodeId, &Memory),
        is_sound: impl Fn(&NodeId) -> bool,
        was_ready: impl Fn(&NodeId) -> bool,
    ) -> Self {
        let group = (memory.epoch.span, &memory.keepers[..]);
        Self { whole_until: memory.whole.until, ..self }.with_jury(me, group, is_sound, was_ready)
    }

    /// The same for a ready store, which hears only fellows that `are_ready`.
    pub fn with_fellows(
        self,
        me: &NodeId,
        memory: &Memory,
        are_ready: impl Fn(&NodeId) -> bool,
    ) -> Self {
        self.with_own_group((me, memory), |id| id == me || are_ready(id), |_| true)
    }

    /// Whether readers have passed a message that `holders` have listed, with this `latest` arrival.
    /// Going back from today's group, none may have acknowledged it, up to one that can speak for all
    /// before it.
    pub(super) fn is_unread(&self, copy: &Aged, latest: Stamp, holders: Sources) -> bool {
        let lacks = |it: Bench| it.members.and(self.alive).but(holders).len() >= it.needed;
        let juries = self.juries.iter().filter(|it| it.span.contains(copy.record.topic().prefix()));
        latest < self.whole_until
            || juries.take_while(|it| lacks(it.sound)).any(|it| lacks(it.ready))
    }
}
