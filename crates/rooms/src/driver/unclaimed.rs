//! What the saved rows have of rooms that no saved account is in. The file of accounts may be old or lost, so
//! those are kept until every account is there and has read its backup.

use std::collections::{BTreeMap, BTreeSet};

use base::Stamp;

use super::Driver;
use crate::{AccountId, Joined, Mark, RoomId};

/// Each with the time of the join that it belongs to, if that was saved.
type Marks = BTreeMap<RoomId, (Mark, Option<Stamp>)>;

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
        let has_any = !rooms.is_empty() || !marks.is_empty();
        if has_any && !*awaits_accounts && !self.accounts.values().any(|it| it.is_catching_up) {
            rooms.clear();
            marks.clear();
        }
    }

    /// The account has just come to have this join on its list.
    pub(super) fn claim_mark(&mut self, id: AccountId, joined: &Joined) {
        let Some((marks, account)) = self.unclaimed.marks.get(&id).zip(self.accounts.get_mut(&id))
        else {
            return;
        };
        let room = joined.address.id();
        if let Some((mark, _)) = marks.get(&room).filter(|it| it.1.is_none_or(|at| at == joined.at))
        {
            account.set_mark(room, mark.clone());
        }
    }
}
