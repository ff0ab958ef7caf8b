//! Keeping a change of group short, though a keeper has gone with no warning.

use base::NodeId;

use super::room::Aim;
use super::{CatchUp, GRACE};
use crate::answering::Room;
use crate::api::Access;
use crate::context::Context;
use crate::memory::{Disk, Memory};

impl CatchUp {
    /// Call before a merge. One that vouched in a rehearsal may have died just before the switch, which
    /// is no worse than just after it. But it may have dropped its copies if it was not a keeper of every
    /// group, or has begun another life.
    pub(super) fn review_steady_keepers(&mut self, cx: &Context, memory: &Memory) {
        let mut steady = std::mem::take(&mut self.memos[Aim::All as usize].steady);
        steady.retain(|id, life| {
            self.groups(memory).all(|group| group.contains(id))
                && *life == Some(cx.lives.of(id).life.process)
                && cx.vouches(id)
                && !cx.is_silent(id)
                && !cx.is_dead(id)
        });
        self.memos[Aim::All as usize].steady = steady;
    }

    /// A revocation cannot wait for a rehearsal. So while we copy what that store held, we answer as one
    /// with [no room](super::room) does: we take writes, and a read must hear every keeper. Two of those
    /// hold each message, so one may still lie.
    pub(super) fn serve_while_copying(&mut self, cx: &mut Context, memory: &Memory) {
        let Some((_, began)) = self.merge else { return };
        let is_due = self.room == Room::Untried
            && began >= cx.hold_until
            && cx.now.instant - began >= GRACE
            && cx.saves.has_finished(cx.saves.pledges)
            && memory.disk != Disk::Damaged;
        if is_due && self.lacks_only_a_revoked_store(cx, memory) {
            self.writable |= memory.disk == Disk::Sound;
            self.leave_to_keepers(cx);
        }
    }

    /// Whether all other stores that have kept the span still do, and have answered from whole disks.
    fn lacks_only_a_revoked_store(&self, cx: &Context, memory: &Memory) -> bool {
        let Some(revoked) = memory.members().find(|id| cx.is_revoked(id)) else { return false };
        let quorum = self.quorum(cx, memory);
        let is_known = |id: &NodeId| id == revoked || memory.keepers.contains(id);
        let is_whole = |id: &NodeId| id == revoked || is_known(id) && quorum.counts(id);
        let mut remembered = self.groups(memory).filter(|it| *it != memory.keepers).flatten();
        self.candidates.iter().all(is_known)
            && remembered.all(is_whole)
            && quorum.earlier_groups().iter().flat_map(|it| &it.keepers).all(is_whole)
            && quorum.awaited(Access::Write).is_none()
    }
}
