//! What the chat keeps in the log: its accounts' keys, and settings. Each of these may wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Stamp};
use client::{Code, Refusal};
use rooms::{AccountId, Stay};

use super::{Users, charge};
use crate::User;
use crate::log::{ADMIN, Account, Id, Log, Record, Subject};

impl Users {
    /// The account to serve, of each user who has one.
    pub fn accounts(&self) -> Vec<(Arc<User>, Account)> {
        let log = &self.state.lock().replica.log;
        self.own()
            .into_iter()
            .filter_map(|user| log.account(user.id).copied().map(|it| (user, it)))
            .collect()
    }

    /// All that users of this name have had, revoked or not. The latest come first.
    pub fn accounts_of(&self, name: &str) -> Vec<Account> {
        let state = self.state.lock();
        let log = &state.replica.log;
        let users = log.named(name).filter(|it| it.name == name).map(|it| it.id);
        let users = users.chain((state.config.admin_name == name).then_some(ADMIN));
        let mut accounts = Vec::from_iter(users.flat_map(|it| log.accounts(it)).copied());
        accounts.sort_by_key(|it| std::cmp::Reverse(it.since));
        accounts
    }

    /// Among siblings, the key for a user's first account. Those that make one at once get the same.
    pub fn shared_key(&self, user: &User) -> Option<Identity> {
        let log = &self.state.lock().replica.log;
        let (_, seed) = log.setting(Subject::AccountSeed, user.id)?;
        let key = Identity::from_seed(seed.try_into().ok()?);
        (!log.has_moved(user.id, AccountId::of(&key))).then_some(key)
    }

    /// The same for the seed of the key of Web Push.
    pub fn shared_push_seed(&self) -> Option<[u8; 32]> {
        let replica = &self.state.lock().replica;
        replica.log.is_shared().then(|| replica.keys[0].push_seed())
    }

    /// Gives a user their first account.
    pub fn add_account(&self, user: &User, key: &Identity) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        state.replica.doubt().map_or(Ok(()), Err)?;
        if state.replica.log.account(user.id).is_some() {
            return Err(Refusal::new(
                Code::Unavailable,
                "the node is still loading your account; retry shortly",
            ));
        }
        self.add(state, &[record(user, key, Account::NEW)])?;
        self.new_accounts.lock().insert(user.id, state.replica.log.len());
        Ok(())
    }

    /// Puts another account in the place of theirs, whose key stays in the log.
    pub fn import_account(&self, user: &User, key: &Identity) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        let rank = state.replica.log.account(user.id).map_or(0, |it| it.rank).max(Account::FOUND);
        charge(user, 0, || self.add(state, &[record(user, key, rank.saturating_add(1))]))
    }

    /// That of the account which the user is served.
    pub fn stay(&self, user: &User) -> Option<Stay> {
        self.state.lock().replica.log.account(user.id).map(|it| it.stay(user.id))
    }

    /// Whether that is one of the user's stays here, present or past.
    pub fn has_stay(&self, user: &User, stay: Stay) -> bool {
        self.state.lock().replica.log.accounts(user.id).any(|it| it.stay(user.id) == stay)
    }

    /// Erases the key of an account that has moved to another node. That holds at once, even if the disk fails.
    pub fn give_up_account(&self, id: AccountId) {
        let state = &mut *self.state.lock();
        let (log, moves) = (&state.replica.log, state.replica.log.move_away(id));
        let needs_seed =
            |user| log.is_shared() || log.setting(Subject::AccountSeed, user).is_some();
        let seeds = Vec::from_iter(moves.iter().filter_map(|it| match *it {
            Record::Moved { user, stay, .. } if needs_seed(user) => {
                // Each sibling does this by itself, and all must come to the same.
                let old = log.accounts(user).find(|it| it.stay(user) == stay)?.key;
                let seed = state.replica.keys[0].next_account_seed(old, stay);
                Some(log.change(Subject::AccountSeed, user, seed.into(), clock::wall_clock()))
            }
            _ => None,
        }));
        seeds.iter().chain(&moves).for_each(|record| state.replica.add(record));
        self.keep(state, Duration::MAX);
    }

    /// The accounts that have moved away from their users and are not back, with those users' names and keys.
    pub fn moved_accounts(&self) -> Vec<(AccountId, String, String)> {
        let state = self.state.lock();
        let (log, admin) = (&state.replica.log, super::admin(&state.config.admin_name));
        let gone = log.moves().filter(|(user, id)| log.accounts(*user).all(|it| it.id != *id));
        let person = |user| if user == ADMIN { Some(&admin) } else { log.person(user) };
        gone.filter_map(|(user, id)| person(user).map(|it| (id, it.name.clone(), it.key())))
            .collect()
    }

    /// Whether the log has that user's key of this account.
    pub fn has_account(&self, user: &User, id: AccountId) -> bool {
        self.state.lock().replica.log.accounts(user.id).any(|it| it.id == id)
    }

    /// Takes in accounts that only `accounts.db` has.
    pub fn inherit_accounts(&self, found: &[(Arc<User>, Identity)]) -> Result<(), Refusal> {
        let records =
            Vec::from_iter(found.iter().map(|(user, key)| record(user, key, Account::FOUND)));
        if records.is_empty() { Ok(()) } else { self.add(&mut self.state.lock(), &records) }
    }

    pub fn setting(&self, subject: Subject, id: Id) -> Option<Vec<u8>> {
        self.state.lock().replica.log.setting(subject, id).map(|(_, value)| value.to_vec())
    }

    pub fn settings(&self, subject: Subject) -> Vec<Vec<u8>> {
        self.state.lock().replica.log.settings(subject).map(<[u8]>::to_vec).collect()
    }

    /// It counts in the quota of any `payer`, unless nothing changes.
    pub fn set(
        &self,
        payer: Option<&User>,
        subject: Subject,
        id: Id,
        value: Vec<u8>,
    ) -> Result<(), Refusal> {
        let (state, bytes) = (&mut *self.state.lock(), value.len());
        if state.replica.log.setting(subject, id).is_some_and(|(_, old)| old == value) {
            return Ok(());
        }
        let records = [state.replica.log.change(subject, id, value, clock::wall_clock())];
        match payer {
            Some(user) => charge(user, bytes, || self.add(state, &records)),
            None => self.add(state, &records),
        }
    }

    /// Takes in settings of an earlier release, all or none. Any of this release outranks them.
    pub fn inherit_settings(&self, settings: Vec<(Subject, Id, Vec<u8>)>) -> Result<(), Refusal> {
        let record =
            |(subject, id, value)| Record::Setting { subject, id, version: Stamp(0), value };
        self.add(&mut self.state.lock(), &Vec::from_iter(settings.into_iter().map(record)))
    }

    /// [Ends](Self::end) these settings for good.
    pub fn end_settings(&self, ids: Vec<Id>) {
        self.end(&mut self.state.lock(), ids);
    }
}

/// The user's account, without its name, which only the chat knows.
pub(super) fn in_rooms(log: &Log, user: Id) -> Option<client::RoomAccount> {
    Some(client::RoomAccount { id: log.account(user)?.id.to_string(), name: None })
}

/// See [`Subject::AccountSeed`]. It goes into the log before the record that calls for it.
pub(super) fn new_seed(log: &Log, user: Id) -> Record {
    log.change(Subject::AccountSeed, user, crate::random::<32>().into(), clock::wall_clock())
}

fn record(user: &User, key: &Identity, rank: u32) -> Record {
    let account = Account {
        rank,
        since: clock::wall_clock(),
        id: AccountId::of(key),
        key: client::Id(key.seed()),
    };
    Record::Account { user: user.id, account }
}
