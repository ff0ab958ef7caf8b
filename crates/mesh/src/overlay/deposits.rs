//! The list of a node's partners, kept by others for the day that its own disk is old or empty.
//!
//! A node deposits the list with the first three keepers of its position that it reaches, and recalls it
//! from all after every start. It deposits with none that has not answered, so a short list replaces no long one.
//! A custodian has it recall again if a twin has deposited meanwhile.

use std::cmp::Reverse;

use base::{Map, NodeId, Set, codec};
use membership::Seat;
use serde::Serialize;

use super::absent::MAX_ABSENT;
use crate::wire::meeting::{Contact, Note, Process};

/// The most contacts that a store keeps for all owners. The family that has the most there loses its
/// longest unchanged deposit first.
const MAX_KEPT: usize = 1 << 17;
/// Additions after which the whole list is sent again, so that the custodian drops what we have.
const MAX_ADDED: usize = 256;

/// The owner's side.
#[derive(Default)]
pub struct Depositor {
    process: Process,
    list: Vec<Contact>,
    /// What was added to it since a whole list last went to all custodians, in order.
    added: Vec<Contact>,
    custodians: Map<NodeId, Custodian>,
}

#[derive(Clone, Copy, PartialEq)]
enum Custodian {
    Asked,
    /// It has answered before, and has had a twin's deposit since.
    AskedAgain,
    /// It has answered in this run, and needs the whole list.
    Answered,
    /// It has the list, with so many of the additions.
    Current(usize),
}

impl Depositor {
    /// `secret` is this process's own.
    pub fn new(secret: &[u8; 32]) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("ledgerpost 4 depositor", secret);
        Self { process: [a, b, c, d], ..Self::default() }
    }

    /// Each custodian will be asked as after a start.
    pub fn start_over(&mut self) {
        self.custodians.clear();
    }

    pub fn set(&mut self, mut list: Vec<Contact>) {
        list.drain(..list.len().saturating_sub(MAX_ABSENT));
        let known: Set<_> = self.list.iter().collect();
        self.added.extend(list.iter().filter(|it| !known.contains(it)));
        self.list = list;
        let current = |it: &Custodian| matches!(it, Custodian::Current(_));
        if self.added.len() > MAX_ADDED || !self.custodians.values().any(current) {
            self.added = Vec::new();
            self.custodians
                .values_mut()
                .filter(|it| current(it))
                .for_each(|it| *it = Custodian::Answered);
        }
    }

    /// Whether to send `Recall` to a peer that may remember, now that its link is ready.
    pub fn asks(&mut self, peer: NodeId) -> bool {
        !self.custodians.contains_key(&peer)
            && self.custodians.insert(peer, Custodian::Asked).is_none()
    }

    /// Whether to send `Recall` to a peer that has refused our deposit.
    pub fn asks_again(&mut self, peer: NodeId) -> bool {
        let sent = self.custodians.get_mut(&peer).filter(|it| matches!(it, Custodian::Current(_)));
        sent.map(|custodian| *custodian = Custodian::AskedAgain).is_some()
    }

    pub fn has_asked_again(&self, peer: NodeId) -> bool {
        self.custodians.get(&peer) == Some(&Custodian::AskedAgain)
    }

    /// Whether we asked for this answer.
    pub fn on_recalled(&mut self, peer: NodeId) -> bool {
        let is_asked = |it: &&mut _| matches!(it, Custodian::Asked | Custodian::AskedAgain);
        let asked = self.custodians.get_mut(&peer).filter(is_asked);
        asked.map(|custodian| *custodian = Custodian::Answered).is_some()
    }

    /// What was sent on the link may be lost, and so may the peer's disk.
    pub fn on_link_down(&mut self, peer: &NodeId) {
        match self.custodians.get_mut(peer) {
            Some(Custodian::Asked) => _ = self.custodians.swap_remove(peer),
            Some(custodian) => *custodian = Custodian::Answered,
            None => {}
        }
    }

    /// What `custodian` has yet to be sent.
    pub fn update_for(&mut self, custodian: &NodeId) -> Option<Note> {
        let custodian = self.custodians.get_mut(custodian)?;
        let (whole, contacts) = match *custodian {
            Custodian::Asked | Custodian::AskedAgain => return None,
            Custodian::Answered => (true, self.list.clone()),
            Custodian::Current(sent) => (false, self.added[sent..].to_vec()),
        };
        *custodian = Custodian::Current(self.added.len());
        (!contacts.is_empty()).then_some(Note::Deposit {
            whole,
            contacts,
            process: Some(self.process),
        })
    }
}

/// The custodian's side. Each deposit is the last whole list, and what was added since.
#[derive(Default)]
pub struct Vault {
    deposits: Map<NodeId, Deposit>,
    unsaved: Set<NodeId>,
}

#[derive(Default, Serialize)]
struct Deposit {
    list: Vec<Contact>,
    added: Vec<Contact>,
    /// That of its owner. Earlier releases did not save it.
    family: Option<Seat>,
    /// The one that sent `list`.
    process: Option<Process>,
}

impl Deposit {
    fn read(saved: &[u8]) -> Option<Self> {
        let ((list, added), rest) = codec::decode_prefix(saved).ok()?;
        let (family, rest) = codec::decode_prefix(rest).unwrap_or_default();
        Some(Self { list, added, family, process: codec::decode(rest).ok().flatten() })
    }

    /// An empty one takes room too.
    fn weight(&self) -> usize {
        self.list.len() + self.added.len() + 16
    }
}

impl Vault {
    pub fn open(saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let read = |(owner, value): (Vec<u8>, Vec<u8>)| {
            Some((NodeId(owner.try_into().ok()?), Deposit::read(&value)?))
        };
        Self { deposits: saved.into_iter().filter_map(read).collect(), unsaved: Set::default() }
    }

    /// Whether the deposit of `owner` is from another process than this.
    pub fn is_anothers(&self, owner: &NodeId, process: Option<Process>) -> bool {
        let held = self.deposits.get(owner).and_then(|it| it.process);
        held.zip(process).is_some_and(|(held, process)| held != process)
    }

    pub fn add(
        &mut self,
        (owner, sender): (NodeId, Option<Process>),
        family: Option<Seat>,
        whole: bool,
        mut contacts: Vec<Contact>,
    ) {
        let Deposit { mut list, mut added, mut process, .. } =
            self.deposits.shift_remove(&owner).unwrap_or_default();
        if whole {
            // An addition may have overtaken the list that it adds to.
            let named: Set<_> = contacts.iter().map(|it| it.id).collect();
            contacts.extend(added.drain(..).filter(|it| !named.contains(&it.id)));
            contacts.truncate(MAX_ABSENT + MAX_ADDED);
            (list, process) = (contacts, sender);
        } else {
            added.extend(contacts);
            added.drain(..added.len().saturating_sub(MAX_ADDED));
        }
        list.shrink_to_fit();
        added.shrink_to_fit();
        self.deposits.insert(owner, Deposit { list, added, family, process });
        self.unsaved.insert(owner);
        while self.deposits.values().map(Deposit::weight).sum::<usize>() > MAX_KEPT {
            let mut weights = Map::<_, usize>::default();
            self.deposits
                .values()
                .for_each(|it| *weights.entry(it.family).or_default() += it.weight());
            let first = self.deposits.iter().min_by_key(|(_, it)| Reverse(weights[&it.family]));
            let Some((&owner, _)) = first else { break };
            self.deposits.shift_remove(&owner);
            self.unsaved.insert(owner);
        }
    }

    pub fn of(&self, owner: &NodeId) -> impl Iterator<Item = Contact> {
        let deposit = self.deposits.get(owner).into_iter();
        deposit.flat_map(|it| it.added.iter().rev().chain(&it.list)).copied()
    }

    pub fn take_unsaved(&mut self) -> impl Iterator<Item = (NodeId, Option<Vec<u8>>)> {
        let owners = std::mem::take(&mut self.unsaved).into_iter();
        owners.map(|owner| (owner, self.deposits.get(&owner).map(codec::encode)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contact(number: u32) -> Contact {
        let mut id = [0; 32];
        id[..4].copy_from_slice(&number.to_be_bytes());
        Contact { id: NodeId(id), address: ([127, 0, 0, 1], 1).into() }
    }

    #[test]
    fn a_custodian_has_every_partner_and_few_others_however_notes_pass_each_other() {
        let (owner, custodian) = (contact(0).id, contact(1).id);
        let (mut depositor, mut vault) = (Depositor::default(), Vault::default());
        let (mut rng, mut next) = (fastrand::Rng::with_seed(1), 100);
        let mut list: Vec<_> = (0..next).map(contact).collect();
        depositor.set(list.clone());
        assert!(depositor.asks(custodian) && depositor.update_for(&custodian).is_none());
        assert!(depositor.on_recalled(custodian) && !depositor.on_recalled(custodian));
        for _ in 0..500 {
            let mut notes = Vec::new();
            for _ in 0..2 {
                list[rng.usize(..100)] = contact(next);
                next += 1;
                depositor.set(list.clone());
                notes.extend(depositor.update_for(&custodian));
            }
            rng.shuffle(&mut notes);
            for note in notes {
                let Note::Deposit { whole, contacts, process } = note else { unreachable!() };
                vault.add((owner, process), None, whole, contacts);
            }
            let saved = vault.take_unsaved().map(|(id, value)| (id.0.to_vec(), value.unwrap()));
            vault = Vault::open(saved.collect());
            let held: Vec<_> = vault.of(&owner).collect();
            assert!(list.iter().all(|it| held.contains(it)));
            assert!(held.len() <= 100 + 2 * MAX_ADDED);
        }
    }

    #[test]
    fn one_familys_many_keys_flush_no_other_deposit() {
        let (old, honest) = (contact(1000), contact(1001));
        let mut mint = membership::mint::Mint::new("test", 1, 1);
        let [ours, theirs] = [(); 2].map(|()| Some(mint.credential(&old.id).pedigree().family()));
        let as_earlier_releases = codec::encode(&(vec![honest], Vec::<Contact>::new()));
        let mut vault = Vault::open(vec![(old.id.0.to_vec(), as_earlier_releases)]);
        vault.add((honest.id, None), ours, true, vec![old]);
        for owner in 0..64 {
            vault.add((contact(owner).id, None), theirs, true, (0..9000).map(contact).collect());
        }
        assert!(vault.of(&old.id).eq([honest]) && vault.of(&honest.id).eq([old]));
    }

    #[test]
    fn a_vault_is_bounded() {
        let mut vault = Vault::default();
        for owner in 0..64 {
            vault.add((contact(owner).id, None), None, true, (0..9000).map(contact).collect());
        }
        assert!((0..64).map(|it| vault.of(&contact(it).id).count()).sum::<usize>() <= MAX_KEPT);
        assert!(vault.take_unsaved().any(|(_, value)| value.is_none()));
    }
}
