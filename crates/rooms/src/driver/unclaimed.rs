//! What the saved rows have of rooms that no saved account is in. The file of accounts may be old or lost, so
//! those are kept until every account is there and has read its backup.

use std::collections::{BTreeMap, BTreeSet};

use super::Driver;
use crate::account::Marks;
use crate::{AccountId, RoomId};

#[derive(Default)]
pub(super) struct Unclaimed {
    pub rooms: BTreeSet<RoomId>,
    pub marks: BTreeMap<AccountId, Marks>,
    awaits_accounts: bool,
}

impl<E: Clone> Driver<E> {
    /// Says whether accounts may yet be [added](Self::add_account) that the node had before it started.
    pub fn await_accounts(&mut self, is_on: bool) {
        self.unclaimed.awaits_accounts = is_on;
    }

    pub(super) fn end_claims(&mut self) {
        let Unclaimed { rooms, marks, awaits_accounts } = &mut self.unclaimed;
        if !*awaits_accounts && !self.accounts.values().any(|it| it.is_catching_up) {
            rooms.clear();
            marks.clear();
        }
    }

    /// The account has just come to have the room on its list.
    pub(super) fn claim_mark(&mut self, id: AccountId, room: RoomId) {
        let mark = self.unclaimed.marks.get_mut(&id).and_then(|it| it.remove(&room));
        if let Some((mark, account)) = mark.zip(self.accounts.get_mut(&id)) {
            account.set_mark(room, mark);
        }
    }
}
