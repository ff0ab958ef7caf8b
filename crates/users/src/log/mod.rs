//! The users' log: a set of records that only grows, so that neither their order nor a repeat matters, and an
//! old copy is merely a subset. Nothing in this folder does IO.
//!
//! | module | job |
//! |---|---|
//! | `record` | what the log holds |
//! | `seal` | its secret, its topics, and the messages in them |
//! | `handover` | how that secret changes when a sibling is removed |
//! | `age`, `parted` | two ways in which a read can miss records: they have expired, or are under another secret |
//! | `replica` | one node's copy: what the network lacks, and whether the copy lacks anything |

mod age;
mod handover;
mod parted;
mod record;
mod replica;
mod seal;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use base::{NodeId, Set, Stamp};
use rooms::{AccountId, Stay};

pub use age::Time;
pub use parted::FAREWELL;
pub use record::{
    ADMIN, Account, AdminToken, Device, Id, Link, Person, Record, Sibling, Subject, hash,
};
pub use replica::{Doubt, Letter, Read, Replica, Standing};
pub use seal::{Key, MAX_RECORD, TOPICS};

#[derive(Default)]
pub struct Log {
    /// As they came, with those of unknown kinds. A record's index is its *place*.
    records: Set<Box<[u8]>>,
    view: View,
    /// The ids that have ended, in the order in which this copy learnt of that.
    ends: Vec<Id>,
}

/// What follows from the records.
#[derive(Default, Debug, PartialEq)]
struct View {
    ended: BTreeSet<Id>,
    /// With those who have ended.
    people: BTreeMap<Id, Person>,
    /// Their names in lower case.
    names: BTreeSet<(String, Id)>,
    /// By user, and then by token.
    devices: BTreeMap<Id, BTreeMap<Id, Device>>,
    /// With their series.
    users_of_devices: BTreeMap<Id, (Id, Option<Id>)>,
    /// The codes of each user's resets, and the user of each code.
    resets: BTreeMap<Id, BTreeSet<Id>>,
    users_of_resets: BTreeMap<Id, Id>,
    /// With those that have ended.
    siblings: BTreeMap<Id, Sibling>,
    admin_tokens: BTreeMap<NodeId, BTreeSet<AdminToken>>,
    links: BTreeMap<Id, Link>,
    /// The code and the token of each, ended or not.
    claims: BTreeMap<Id, (Id, Id)>,
    /// The claims that stand, by code and token.
    uses: BTreeMap<Id, BTreeMap<Id, BTreeSet<Id>>>,
    accounts: BTreeMap<Id, BTreeSet<Account>>,
    /// By user, the stays that have ended.
    moves: BTreeMap<Id, BTreeMap<Stay, AccountId>>,
    /// The records of those, which are not among `accounts`.
    erased: BTreeSet<(Id, Account)>,
    /// The versions of [`Subject::AccountSeed`] that have been replaced.
    spent_seeds: BTreeSet<(Id, (Stamp, Vec<u8>))>,
    settings: BTreeMap<Subject, BTreeMap<Id, (Stamp, Vec<u8>)>>,
}

impl Log {
    /// Returns its place, and whether it is new.
    pub fn insert(&mut self, bytes: &[u8]) -> (usize, bool) {
        if let Some(place) = self.records.get_index_of(bytes) {
            return (place, false);
        }
        Record::decode(bytes).into_iter().for_each(|record| self.view.take(record, &mut self.ends));
        self.records.insert_full(bytes.into())
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self, place: usize) -> &[u8] {
        &self.records[place]
    }

    pub fn record(&self, place: usize) -> Option<Record> {
        Record::decode(self.bytes(place))
    }

    /// Whether a copy without this record would answer differently.
    fn matters(&self, place: usize) -> bool {
        match self.record(place) {
            Some(Record::Device { token: id, .. } | Record::Claim { id, .. }) => !self.is_ended(id),
            Some(Record::Account { user, account }) => !self.view.erased.contains(&(user, account)),
            Some(Record::Admin { token, .. }) => token.since != Stamp(0),
            Some(Record::Setting { subject: Subject::Export, id, version, .. }) => {
                self.latest_export(id) == Some(version)
            }
            Some(Record::Setting { subject, id, version, .. }) => {
                self.setting(subject, id).is_some_and(|(latest, _)| latest == version)
            }
            _ => true,
        }
    }

    /// Whether it ends something that somebody has had, as the end of a claim does not.
    fn is_revocation(&self, place: usize) -> bool {
        match self.record(place) {
            Some(Record::End(id)) => !self.view.claims.contains_key(&id),
            record => matches!(record, Some(Record::Reset { .. })),
        }
    }

    pub fn is_ended(&self, id: Id) -> bool {
        self.view.ended.contains(&id)
    }

    /// In the order in which this copy learnt of them.
    pub fn ended(&self) -> &[Id] {
        &self.ends
    }

    /// The users whose own tokens a reset has ended.
    pub fn reset_users(&self) -> impl Iterator<Item = Id> {
        self.view.resets.keys().copied()
    }

    pub fn was_reset(&self, user: Id) -> bool {
        self.view.resets.contains_key(&user)
    }

    /// When the link of each user's latest reset expires, whether or not it is still open.
    pub fn latest_resets(&self) -> impl Iterator<Item = (Id, Stamp)> {
        let expires = |code| self.view.links.get(code).map(|it: &Link| it.expires);
        let latest = move |codes| BTreeSet::iter(codes).filter_map(expires).max();
        self.view.resets.iter().filter_map(move |(user, codes)| Some((*user, latest(codes)?)))
    }

    /// When an account of each user was last exported, whether or not she has ended.
    pub fn latest_exports(&self) -> impl Iterator<Item = (Id, Stamp)> {
        let all = self.view.settings.get(&Subject::Export).into_iter().flatten();
        all.map(|(user, (version, _))| (*user, *version))
    }

    /// That of one user.
    pub fn latest_export(&self, user: Id) -> Option<Stamp> {
        Some(self.view.settings.get(&Subject::Export)?.get(&user)?.0)
    }

    /// The user to whom the link with this `code` leads, unless it makes a new one.
    pub fn user_of_reset(&self, code: Id) -> Option<Id> {
        self.view.users_of_resets.get(&code).copied()
    }

    /// The record that ends all of a user's tokens.
    pub fn reset(&self, user: Id, code: Id) -> Record {
        let earlier = self.view.resets.get(&user).into_iter().flatten().copied();
        Record::Reset { user, code, ends: earlier.filter(|it| !self.is_ended(*it)).collect() }
    }

    /// That of the devices which this token makes.
    pub fn series(&self, token: Id) -> Option<Id> {
        self.view.users_of_devices.get(&token)?.1
    }

    /// With their ids. A node that is listed twice has changed its address.
    pub fn siblings(&self) -> impl Iterator<Item = (Id, &Sibling)> {
        self.view.siblings.iter().filter(|it| !self.is_ended(*it.0)).map(|(id, it)| (*id, it))
    }

    /// With those that were removed.
    pub fn all_siblings(&self) -> impl Iterator<Item = &Sibling> {
        self.view.siblings.values()
    }

    /// Whether other nodes may write to it.
    pub fn is_shared(&self) -> bool {
        self.siblings().next().is_some()
    }

    pub fn has_sibling(&self, node: NodeId) -> bool {
        self.siblings().any(|(_, it)| it.node == node)
    }

    pub fn has_removed(&self, node: NodeId) -> bool {
        self.all_siblings().any(|it| it.node == node) && !self.has_sibling(node)
    }

    /// Ended or not.
    pub fn person(&self, id: Id) -> Option<&Person> {
        self.view.people.get(&id)
    }

    /// All who have ever had this name, in any case.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Person> {
        let name = name.to_ascii_lowercase();
        let from = self.view.names.range((name.clone(), ADMIN)..);
        from.take_while(move |it| it.0 == name).map(|it| &self.view.people[&it.1])
    }

    /// Those who have not ended, and whose names follow `name`.
    pub fn users_after(&self, name: &str) -> impl Iterator<Item = &Person> {
        let from = self.view.names.range((name.to_ascii_lowercase() + "\0", ADMIN)..);
        from.filter(|it| !self.is_ended(it.1)).map(|it| &self.view.people[&it.1])
    }

    /// Those that have not ended by themselves, with their tokens.
    pub fn devices(&self, user: Id) -> impl Iterator<Item = (Id, &Device)> {
        self.view.devices.get(&user).into_iter().flatten().map(|(token, it)| (*token, it))
    }

    /// The same for one token, with its user.
    pub fn device(&self, token: Id) -> Option<(Id, &Device)> {
        let (user, _) = *self.view.users_of_devices.get(&token)?;
        Some((user, &self.view.devices[&user][&token]))
    }

    /// The latest first.
    pub fn admin_tokens(&self, node: NodeId) -> impl Iterator<Item = AdminToken> {
        self.view.admin_tokens.get(&node).into_iter().flatten().rev().copied()
    }

    pub fn link(&self, code: Id) -> Option<Link> {
        self.view
            .links
            .get(&code)
            .copied()
            .filter(|it| !self.is_ended(code) && !self.is_ended(it.series))
    }

    /// Those that have not ended, with their codes.
    pub fn links(&self) -> impl Iterator<Item = (Id, Link)> {
        self.view.links.keys().filter_map(|code| Some((*code, self.link(*code)?)))
    }

    /// Whether the claims on a link, with one for `token`, are no more than its uses.
    pub fn has_use_for(&self, code: Id, token: Id) -> bool {
        let uses = self.view.uses.get(&code);
        let others = uses.map_or(0, |it| it.len() - usize::from(it.contains_key(&token)));
        self.link(code).is_some_and(|it| others < it.uses as usize)
    }

    /// The claims that stand, though no device has come of them, each with its token.
    pub fn claims_without_devices(&self) -> impl Iterator<Item = (Id, Id)> {
        let by_token = self.view.uses.values().flatten();
        let open =
            by_token.filter(|(token, _)| self.device(**token).is_none() && !self.is_ended(**token));
        open.flat_map(|(token, claims)| claims.iter().map(|it| (*it, *token)))
    }

    /// When each user last imported an account that has not moved on.
    pub fn latest_imports(&self) -> impl Iterator<Item = (Id, Stamp)> {
        let imports = |all| BTreeSet::iter(all).filter(|it: &&Account| it.rank > Account::FOUND);
        let latest = move |all| imports(all).map(|it| it.since).max();
        self.view.accounts.iter().filter_map(move |(user, all)| Some((*user, latest(all)?)))
    }

    /// All that a user has had.
    pub fn accounts(&self, user: Id) -> impl Iterator<Item = &Account> {
        self.view.accounts.get(&user).into_iter().flatten()
    }

    /// The one to serve.
    pub fn account(&self, user: Id) -> Option<&Account> {
        self.accounts(user).min_by_key(|it| (Reverse(it.rank), it.since))
    }

    /// The records that end every user's stay of this account.
    pub fn move_away(&self, id: AccountId) -> Vec<Record> {
        let all =
            self.view.accounts.iter().flat_map(|(user, all)| all.iter().map(|it| (*user, it)));
        let moved =
            |(user, it): (Id, &Account)| Record::Moved { user, account: id, stay: it.stay(user) };
        all.filter(|(_, it)| it.id == id).map(moved).collect()
    }

    /// Each account that has left a user, with that user. It may be back.
    pub fn moves(&self) -> impl Iterator<Item = (Id, AccountId)> {
        self.view.moves.iter().flat_map(|(user, all)| all.values().map(|it| (*user, *it)))
    }

    pub fn has_moved(&self, user: Id, account: AccountId) -> bool {
        self.view.moves.get(&user).is_some_and(|all| all.values().any(|it| *it == account))
    }

    /// The records that no file is to keep.
    pub fn erased(&self) -> impl Iterator<Item = Vec<u8>> {
        let accounts =
            self.view.erased.iter().map(|&(user, account)| Record::Account { user, account });
        let seeds = self.view.spent_seeds.iter().cloned().map(|(id, (version, value))| {
            Record::Setting { subject: Subject::AccountSeed, id, version, value }
        });
        accounts.chain(seeds).map(|it| it.encode())
    }

    pub fn has_accounts(&self) -> bool {
        !self.view.accounts.is_empty()
    }

    pub fn setting(&self, subject: Subject, id: Id) -> Option<(Stamp, &[u8])> {
        let (version, value) = self.view.settings.get(&subject)?.get(&id)?;
        (!self.is_ended(id)).then_some((*version, value))
    }

    /// The records by which the settings of `other` hold here too, whatever their versions.
    pub fn overrule(&self, subject: Subject, other: &Self) -> Vec<Record> {
        let theirs = other.view.settings.get(&subject).into_iter().flatten();
        let differs = |id, value: &[u8]| self.setting(subject, id).is_some_and(|it| it.1 != value);
        let rivals = theirs.filter(|(id, (_, value))| differs(**id, value));
        rivals
            .map(|(id, (version, value))| self.change(subject, *id, value.clone(), *version))
            .collect()
    }

    pub fn settings(&self, subject: Subject) -> impl Iterator<Item = &[u8]> {
        let all = self.view.settings.get(&subject).into_iter().flatten();
        all.filter(|(id, _)| !self.is_ended(**id)).map(|(_, (_, value))| &**value)
    }

    /// The record that changes a setting, whatever the clocks say.
    pub fn change(&self, subject: Subject, id: Id, value: Vec<u8>, now: Stamp) -> Record {
        let least = self.setting(subject, id).map_or(0, |(version, _)| version.0.saturating_add(1));
        Record::Setting { subject, id, version: now.max(Stamp(least)), value }
    }
}

impl View {
    fn take(&mut self, record: Record, ends: &mut Vec<Id>) {
        match record {
            Record::End(id) => self.end(id, ends),
            Record::User(person) => {
                let label = |it: &Person| (it.name.to_ascii_lowercase(), it.id);
                let old = self.people.remove(&person.id);
                old.iter().for_each(|it| _ = self.names.remove(&label(it)));
                let person = old.into_iter().fold(person, Ord::min);
                self.names.insert(label(&person));
                self.people.insert(person.id, person);
            }
            Record::Device { token, user, device, series } => {
                let old = self.remove_device(token);
                let (owner, device) = old.into_iter().fold(((user, series), device), Ord::min);
                self.users_of_devices.insert(token, owner);
                self.devices.entry(owner.0).or_default().insert(token, device);
                self.drop_if_ended(token);
                self.end_if_reset(token, ends);
            }
            Record::Reset { user, code, ends: earlier } => {
                self.resets.entry(user).or_default().insert(code);
                self.users_of_resets.insert(code, user);
                earlier.into_iter().for_each(|it| self.end(it, ends));
                let tokens = self.devices.get(&user).into_iter().flat_map(|it| it.keys().copied());
                Vec::from_iter(tokens).into_iter().for_each(|it| self.end_if_reset(it, ends));
            }
            Record::Sibling { id, sibling } => _ = self.siblings.insert(id, sibling),
            Record::Admin { node, token } => {
                self.admin_tokens.entry(node).or_default().insert(token);
            }
            Record::Link { code, link } => {
                self.links.entry(code).and_modify(|old| *old = link.min(*old)).or_insert(link);
            }
            Record::Claim { id, code, token } => {
                self.claims.insert(id, (code, token));
                self.uses.entry(code).or_default().entry(token).or_default().insert(id);
                self.drop_if_ended(id);
            }
            Record::Account { user, account } => {
                self.accounts.entry(user).or_default().insert(account);
                self.erase_moved(user);
            }
            Record::Moved { user, account, stay } => {
                let known = self.moves.entry(user).or_default().entry(stay).or_insert(account);
                *known = account.min(*known);
                self.erase_moved(user);
            }
            Record::Setting { subject, id, version, value } => {
                let kept = self.settings.entry(subject).or_default().entry(id).or_default();
                let mut other = (version, value);
                if other > *kept {
                    std::mem::swap(kept, &mut other);
                }
                if subject == Subject::AccountSeed && !other.1.is_empty() && other != *kept {
                    self.spent_seeds.insert((id, other));
                }
            }
        }
    }

    fn end(&mut self, id: Id, ends: &mut Vec<Id>) {
        ends.extend(self.ended.insert(id).then_some(id));
        self.drop_if_ended(id);
    }

    fn end_if_reset(&mut self, token: Id, ends: &mut Vec<Id>) {
        let Some((user, series)) = self.users_of_devices.get(&token) else { return };
        if series.map_or(self.resets.contains_key(user), |it| self.ended.contains(&it)) {
            self.end(token, ends);
        }
    }

    fn erase_moved(&mut self, user: Id) {
        let Some((accounts, moves)) = self.accounts.get_mut(&user).zip(self.moves.get(&user))
        else {
            return;
        };
        let moved = accounts.extract_if(.., |it| moves.contains_key(&it.stay(user)));
        self.erased.extend(moved.map(|it| (user, it)));
    }

    /// Devices and claims come and go in numbers, and are counted.
    fn drop_if_ended(&mut self, id: Id) {
        if !self.ended.contains(&id) {
            return;
        }
        self.remove_device(id);
        if let Some((code, token)) = self.claims.get(&id)
            && let Some(uses) = self.uses.get_mut(code)
            && let Some(claims) = uses.get_mut(token)
            && claims.remove(&id)
            && claims.is_empty()
        {
            uses.remove(token);
        }
    }

    fn remove_device(&mut self, token: Id) -> Option<((Id, Option<Id>), Device)> {
        let owner @ (user, _) = self.users_of_devices.remove(&token)?;
        let devices = self.devices.get_mut(&user)?;
        let device = devices.remove(&token)?;
        if devices.is_empty() {
            self.devices.remove(&user);
        }
        Some((owner, device))
    }
}
