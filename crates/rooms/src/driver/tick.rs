//! What the time alone gives the driver to do. Its cost follows from what is not at rest, and not from the node's size.

use std::mem;
use std::time::Duration;

use super::api::Source;
use super::{Driver, TICK};
use crate::AccountId;

/// Read marks are saved at once among the rows that may be lost. Those that no call waits for are saved this often
/// with their accounts.
const SAVE_MARKS: Duration = Duration::from_secs(60);
const SAVES_A_TICK: usize = 256;
/// If the wall's clock has moved further between two ticks, anything may have become due.
const JUMP: Duration = Duration::from_secs(600);

impl<E: Clone> Driver<E> {
    pub(super) fn tick(&mut self) {
        let now = self.cx.now;
        self.next_tick = now.instant + TICK;
        if now.wall - mem::replace(&mut self.ticked, now.wall) > JUMP {
            self.watch_all();
        }
        let accounts = self.account_sweep.take(&self.accounts);
        accounts.iter().for_each(|id| self.drive_account(*id));
        accounts.into_iter().for_each(|id| self.settle_inherited(id));
        self.end_claims();
        self.refreshing.extend(self.refreshes.keys());
        for room in self.room_sweep.take(&self.spaces) {
            match self.spaces.get(&room) {
                Some(space) if !space.is_at_rest(&self.cx) => _ = self.touched.insert(room),
                Some(space) if space.needs_watching(&self.cx) => self.room_sweep.watch(room),
                _ => {}
            }
        }
        let ended = self.lagging.extract_if(.., |_, it| it.0 <= now.instant);
        self.moved.extend(ended.filter(|(_, it)| it.1).map(|it| it.0));
        if now.instant >= self.next_save && self.saving.is_empty() {
            self.next_save = now.instant + SAVE_MARKS;
            self.cx.pauses.forget_past(now.wall);
            self.saving = mem::take(&mut self.marked);
        }
        for id in Vec::from_iter((0..SAVES_A_TICK).map_while(|_| self.saving.pop_first())) {
            self.save_account(id);
        }
    }

    pub(super) fn drive_account(&mut self, id: AccountId) {
        let feeds = self.inboxes.get_mut(&id).zip(self.backups.get_mut(&id));
        let Some(((inbox, backup), account)) = feeds.zip(self.accounts.get_mut(&id)) else {
            return;
        };
        inbox.drive(&mut self.cx, true);
        backup.drive(&mut self.cx, account);
        if !(inbox.is_at_rest() && backup.is_at_rest(&self.cx) && account.inherited.is_empty()) {
            self.account_sweep.watch(id);
        }
    }

    pub(super) fn watch_source(&mut self, source: Source) {
        match source {
            Source::Inbox(account) | Source::Backup(account) => self.account_sweep.watch(account),
            Source::Log(room) | Source::Messages(room, _) => self.room_sweep.watch(room),
        }
    }

    pub(super) fn watch_all(&mut self) {
        self.room_sweep.watch_all(&self.spaces);
        self.account_sweep.watch_all(&self.accounts);
    }
}
