//! What must follow a removal: [strays](crate::Room::strays) are removed, and inboxes are told.
//!
//! Both follow from the log, so any moderator's node does them, whoever made the removal and whatever became of that node.

use std::time::Duration;

use super::jobs::Task;
use super::space::Space;
use super::{Accounts, Cx};
use crate::AccountId;
use crate::record::Role;

/// Each removal moves a private room, so moderators take turns that are so long, the highest first.
const TURN: Duration = Duration::from_secs(2);

impl<E: Clone> Space<E> {
    /// How long this node leaves a stray to others, if it can remove one. They have the room's key meanwhile.
    pub fn wait_to_dismiss(&self, accounts: &Accounts) -> Option<Duration> {
        let (room, roster) = (&self.room, &self.room.roster);
        let standing = |id| (roster.person(id).grant().map(|it| it.rank), id);
        let able = self.moderators(accounts).filter(|it| room.strays(*it).next().is_some());
        let own = able.map(standing).max()?;
        Some(TURN * roster.holders().filter(|(id, _)| standing(*id) > own).count() as u32)
    }

    pub fn follow_up(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        let mut moderators = Vec::from_iter(self.moderators(accounts));
        if moderators.is_empty() || !self.room.hears(&cx.network.node) {
            return;
        }
        // One of them may be past their quota.
        let first = u32::from_le_bytes(cx.rng.bytes()) as usize % moderators.len();
        moderators.rotate_left(first);
        if let Some(&by) = moderators.iter().find(|it| self.room.strays(**it).next().is_some()) {
            _ = self.enqueue(cx, None, by, Task::Dismiss);
        }
        // Whoever is writing them has got further by the next upkeep.
        let owed = self.room.letters_owed(&self.room.roster).first().map(|it| it.marker);
        if std::mem::replace(&mut self.owed, owed) == owed && owed.is_some() {
            _ = self.enqueue(cx, None, moderators[0], Task::Letters);
        }
    }

    fn moderators(&self, accounts: &Accounts) -> impl Iterator<Item = AccountId> {
        self.accounts.iter().copied().filter(|id| {
            self.room.role(*id) >= Some(Role::Moderator)
                && accounts.get(id).is_some_and(|it| it.is_in(&self.room) && !it.is_catching_up)
        })
    }
}
