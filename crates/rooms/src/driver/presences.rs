//! Renews the presences of a node's members in a room. Tens of thousands can be due at once, so a few go at a time.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use super::draft::Draft;
use super::jobs::Task;
use super::space::Space;
use super::{Accounts, Cx};
use crate::{Account, AccountId};

/// So many are published side by side.
const MAX_RENEWING: usize = 32;
/// One pass over the room looks at so many members.
const A_PASS: usize = 1024;

#[derive(Default)]
pub(super) struct Presences {
    /// They may need a new one.
    pub unchecked: BTreeSet<AccountId>,
    /// They take turns, so that none waits behind others whose publishes keep failing.
    last: Option<AccountId>,
}

impl Presences {
    fn next(&mut self) -> Option<AccountId> {
        let rest = (self.last.map_or(Unbounded, Excluded), Unbounded);
        self.last = Some(*self.unchecked.range(rest).next().or(self.unchecked.first())?);
        self.unchecked.take(&self.last?)
    }
}

impl<E: Clone> Space<E> {
    pub fn renew_presences(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        if self.presences.unchecked.is_empty() {
            return;
        }
        let mut renewing = self.jobs.iter().filter(|it| it.is_presence()).count();
        for _ in 0..A_PASS {
            let Some(id) = (renewing < MAX_RENEWING).then(|| self.presences.next()).flatten()
            else {
                return;
            };
            let member = self.member(id, accounts);
            renewing += usize::from(member.is_some_and(|it| self.renew(cx, it, Task::Presence)));
        }
    }

    /// The account, if it is in the room and up to date.
    pub fn member<'a>(&self, id: AccountId, accounts: &'a Accounts) -> Option<&'a Account> {
        accounts.get(&id).filter(|it| it.is_in(&self.room) && !it.is_catching_up)
    }

    /// Gives the account this part of the upkeep as a job, if it has something to publish. Returns whether it has.
    pub fn renew(&mut self, cx: &mut Cx<E>, account: &Account, task: Task) -> bool {
        let due = self.due(cx);
        let mut draft = Draft::new(cx, &self.room, account, due);
        draft.upkeep(matches!(task, Task::Upkeep));
        let is_due = !draft.is_empty();
        self.awaits_upkeep |= is_due;
        is_due && self.enqueue(cx, None, account.id(), task).is_ok()
    }
}
