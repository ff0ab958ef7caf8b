//! The table of accounts, connected or remembered, and their timers.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use base::{Instant, Map, NodeId};

use crate::AccountId;
use crate::account::Account;

/// Disconnected strangers that are remembered, without a checkpoint and with one. Keys are free, so
/// some must go. That loses only a debt and a record, which a new key would shed anyway: a stranger
/// brings its own checkpoint back to claim any credit.
const MAX_UNSIGNED_STRANGERS: usize = 256;
const MAX_SIGNED_STRANGERS: usize = 4096;
/// Past this, members are forgotten if they have signed nothing and are trusted.
const MANY_MEMBERS: usize = 4096;
/// Three times the nodes of the largest network. Only a family that mints keys gets there.
const MAX_REMEMBERED_MEMBERS: usize = 1 << 17;

const IN_USE: &str = "an account is not used after it is closed";

#[derive(Default)]
pub(crate) struct Roster {
    slots: Vec<Option<Box<Account>>>,
    free: Vec<AccountId>,
    by_peer: Map<NodeId, AccountId>,
    timers: BTreeSet<(Instant, AccountId)>,
}

impl Roster {
    pub fn find(&self, peer: &NodeId) -> Option<AccountId> {
        self.by_peer.get(peer).copied()
    }

    pub fn insert(&mut self, account: Account) -> AccountId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            AccountId(self.slots.len() as u32 - 1)
        });
        self.by_peer.reserve_exact(base::growth(self.by_peer.len(), self.by_peer.capacity()));
        self.by_peer.insert(account.peer, id);
        self.slots[id.index()] = Some(Box::new(account));
        id
    }

    pub fn remove(&mut self, id: AccountId) -> Box<Account> {
        let account = self.slots[id.index()].take().expect(IN_USE);
        self.timers.remove(&(account.wake, id));
        self.by_peer.swap_remove(&account.peer);
        self.free.push(id);
        account
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.slots.iter().flatten().map(|account| &**account)
    }

    /// The account to forget, if too many are remembered of the kind that has just `left`.
    pub fn surplus(&self, left: AccountId) -> Option<AccountId> {
        let left = &self[left];
        let surplus = match left.is_stranger() {
            true => self.surplus_stranger(left.exchange.has_checkpoint()),
            false => self.surplus_member(),
        };
        self.find(&surplus?.peer)
    }

    /// The one that has signed for the least debt, so that pushing a debt out takes greater ones. Any
    /// sum can be signed, so what the pool has really lent counts first.
    /// Among equals, the longest gone of those that never served.
    fn surplus_stranger(&self, signed: bool) -> Option<&Account> {
        let many = if signed { MAX_SIGNED_STRANGERS } else { MAX_UNSIGNED_STRANGERS };
        let remembered = || {
            let strangers = self.iter().filter(|it| !it.connected && it.is_stranger());
            strangers.filter(|it| it.exchange.has_checkpoint() == signed)
        };
        if self.by_peer.len() <= many || remembered().count() <= many {
            return None;
        }
        remembered().min_by_key(|it| {
            let debt = it.state.book.signed_balance().max(0) as u64;
            (debt.min(it.state.starter), debt, it.state.check.served, it.since)
        })
    }

    /// The longest gone of those that never served, or failing that of all that may go.
    fn surplus_member(&self) -> Option<&Account> {
        let remembered = || self.iter().filter(|it| !it.connected && !it.is_stranger());
        let count = (self.by_peer.len() > MANY_MEMBERS).then(|| remembered().count());
        let count = count.filter(|&it| it > MANY_MEMBERS)?;
        let largest = (count > MAX_REMEMBERED_MEMBERS).then(|| {
            let mut families = Map::<_, usize>::default();
            remembered().for_each(|it| *families.entry(it.lineage().family).or_default() += 1);
            families.into_iter().max_by_key(|it| it.1).map(|it| it.0)
        });
        let may_go = |it: &&Account| {
            it.trusted() && !it.exchange.has_checkpoint()
                || largest.flatten() == Some(it.lineage().family)
        };
        remembered().filter(may_go).min_by_key(|it| (it.state.check.served, it.since))
    }

    /// Has the account returned by [`Roster::due`] no later than `at`.
    #[inline]
    pub fn wake_by(&mut self, id: AccountId, at: Instant) {
        let old = self[id].wake;
        if at < old {
            self.timers.remove(&(old, id));
            self.timers.insert((at, id));
            self[id].wake = at;
        }
    }

    /// Takes the connected accounts whose time has come.
    pub fn due(&mut self, now: Instant) -> Vec<AccountId> {
        let mut due = Vec::new();
        while let Some(&(_, id)) = self.timers.first().filter(|&&(at, _)| at <= now) {
            self.timers.pop_first();
            self[id].wake = Instant::MAX;
            due.extend(self[id].connected.then_some(id));
        }
        due
    }
}

impl Index<AccountId> for Roster {
    type Output = Account;

    #[inline]
    fn index(&self, id: AccountId) -> &Account {
        self.slots[id.index()].as_ref().expect(IN_USE)
    }
}

impl IndexMut<AccountId> for Roster {
    #[inline]
    fn index_mut(&mut self, id: AccountId) -> &mut Account {
        self.slots[id.index()].as_mut().expect(IN_USE)
    }
}
