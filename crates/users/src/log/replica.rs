//! One node's copy of the log: what the network lacks of it, and whether it may lack an `End`.
//!
//! The network keeps a message for one retention. So a whole read completes a copy that was whole less than a
//! retention ago, and any copy if the log was *renewed* since: somebody read it whole, and published all again.
//! Otherwise the operator must confirm.
//!
//! A log without siblings has one writer, so a copy that is whole stays so. Among siblings each read is judged anew.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Identity, NodeId, Stamp};

use super::age::{Renewals, Time};
use super::handover::Handover;
use super::parted::{Authors, FAREWELL};
use super::seal::Content;
use super::{ADMIN, Id, Key, Log, MAX_RECORD, Person, Record, Sibling, Subject, hash};

/// What a record's length takes in a message, at most.
const LENGTH: usize = 3;

pub struct Replica {
    pub log: Log,
    pub standing: Standing,
    /// The first one seals. All of them open.
    pub keys: Vec<Key>,
    identity: Identity,
    /// The places of this node's own records that the network has not acknowledged. To have read one is not
    /// enough, since a publish that failed may have left a single copy.
    owed: BTreeSet<usize>,
    /// Those that the network has lost, or will forget.
    due: BTreeSet<usize>,
    /// The time of the renewal that they complete.
    renewing: Option<Stamp>,
    /// Those in the network.
    renewals: Renewals,
    /// That of the latest message of this node's that no key opens, or of a sibling's that leads to another key.
    unopened: Stamp,
    /// This node has said [`FAREWELL`] to these topics, or has lost to a sibling whose removal crossed its own.
    must_rejoin: bool,
    authors: Authors,
    /// The places that this run has found in the network, until the copy has been whole.
    found: Option<BTreeSet<usize>>,
    /// Other nodes' messages. They wait for the read's end, which may show that a node was removed.
    unjudged: Vec<Message>,
    /// The nodes that have written under the present key.
    writers: BTreeSet<NodeId>,
    /// Those that were read under the present key, by the ids of the next.
    handovers: BTreeMap<Id, Handover>,
    /// The one that this node follows, and whether it has had that stored.
    change: Option<(Handover, bool)>,
    doubt: Option<Doubt>,
    /// Tokens are admitted before the first whole read.
    is_waived: bool,
}

/// One that has been opened.
struct Message {
    origin: Option<NodeId>,
    sent_at: Stamp,
    content: Content,
    /// The id of its key, if that has been replaced.
    former: Option<Id>,
    /// That is the key which seals, the only one that a new sibling gets.
    is_current: bool,
}

/// What a disk knows of its own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Standing {
    /// It has all that the network had stored by then.
    pub whole_at: Time,
    /// It has users from an earlier release's backup, and nothing tells who was revoked since. Or a sibling's
    /// removal has crossed this node's, and it revokes under a secret of its own.
    pub is_suspect: bool,
}

/// Why a token that a copy admits may have been revoked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Unread,
    Suspect,
    /// The network may have forgotten an `End`.
    Expired,
    /// One may be under another secret.
    Unopened,
    /// The secret has changed, and this node was not given the next.
    Replaced,
    /// It would be `Expired` or `Unopened`, but there are siblings that go on revoking under another secret.
    Parted,
}

/// A whole read that is under way.
pub struct Read {
    began: Time,
    /// So many had been seen by then. Of a later one, a part may have come behind the read.
    renewals: usize,
    follows_handover: bool,
}

/// A message to publish in all topics.
pub struct Letter {
    pub payload: Vec<u8>,
    owed: Vec<usize>,
    due: Vec<usize>,
    renewal: Option<Stamp>,
    /// The id of the key that has sealed it.
    key: Id,
    is_handover: bool,
}

impl Standing {
    pub fn at(whole_at: impl Into<Time>) -> Self {
        Self { whole_at: whole_at.into(), is_suspect: false }
    }
}

impl Replica {
    pub fn new(identity: Identity, keys: Vec<Key>, standing: Standing) -> Self {
        assert!(!keys.is_empty());
        Self {
            log: Log::default(),
            standing,
            keys,
            identity,
            owed: BTreeSet::new(),
            due: BTreeSet::new(),
            renewing: None,
            renewals: Renewals::default(),
            unopened: Stamp(0),
            must_rejoin: false,
            authors: Authors::default(),
            found: Some(BTreeSet::new()),
            unjudged: Vec::new(),
            writers: BTreeSet::new(),
            handovers: BTreeMap::new(),
            change: None,
            doubt: Some(Doubt::Unread),
            is_waived: false,
        }
    }

    /// Takes a record from a disk, or one that this node has just made and so owes. Returns whether it is new.
    pub fn insert(&mut self, bytes: &[u8], is_owed: bool) -> bool {
        let (place, is_new) = self.log.insert(bytes);
        if is_new && is_owed && self.log.matters(place) {
            self.owed.insert(place);
        }
        is_new
    }

    /// The same for one that must reach the network, though it may have been read from there.
    pub fn add(&mut self, record: &Record) {
        let (place, _) = self.log.insert(&record.encode());
        self.owed.extend(self.log.matters(place).then_some(place));
    }

    pub fn owed(&self) -> &BTreeSet<usize> {
        &self.owed
    }

    /// Whether a restore could revive something.
    pub fn owes_revocation(&self) -> bool {
        self.owed.iter().any(|place| self.log.is_revocation(*place))
    }

    pub fn doubt(&self) -> Option<Doubt> {
        match self.doubt {
            Some(Doubt::Parted) => self.doubt,
            _ if self.standing.is_suspect => Some(Doubt::Suspect),
            Some(Doubt::Unread) if self.is_waived => None,
            doubt => doubt,
        }
    }

    /// Whether this run has read the network's log, and needs nothing from the operator.
    pub fn is_whole(&self) -> bool {
        self.doubt.is_none() && !self.standing.is_suspect
    }

    /// The node's key is new, so there is nothing to wait for.
    pub fn waive_read(&mut self) {
        self.is_waived = true;
    }

    /// Its key is new, but the node may have had another, whose log the network has forgotten, at any time `since`.
    pub fn backdate(&mut self, since: Stamp) {
        self.keys[0].made = self.keys[0].made.min(since);
        self.standing.whole_at = self.keys[0].made.into();
    }

    /// Whether it is trusted only while it is read again and again.
    pub fn can_lapse(&self) -> bool {
        self.log.is_shared() && !self.is_waived
    }

    /// Its last whole read is too long ago.
    pub fn lapse(&mut self) {
        self.doubt = self.doubt.or(Some(Doubt::Unread));
    }

    fn accept_unopened(&mut self) {
        if self.has_unopened() {
            let (subject, version) = (Subject::Confirmation, self.unopened);
            self.add(&Record::Setting { subject, id: ADMIN, version, value: Vec::new() });
        }
    }

    /// Takes the operator's word that the copy lacks no `End`. Another read should follow.
    pub fn confirm(&mut self, now: impl Into<Time>) {
        self.accept_unopened();
        self.standing.is_suspect = false;
        // Otherwise the read must still be able to find that the node has been parted from its siblings.
        if self.doubt != Some(Doubt::Unread) {
            self.standing.whole_at = now.into();
        }
        (self.doubt, self.is_waived) = (self.doubt.and(Some(Doubt::Unread)), true);
    }

    /// The doubt, if the operator's word would leave the node deaf to what its siblings revoke.
    pub fn lacks_secret(&self) -> Option<Doubt> {
        self.doubt.filter(|it| matches!(it, Doubt::Replaced | Doubt::Parted))
    }

    /// Whether a sibling writes what this node cannot read. It may be the one that has lost its secret.
    pub fn has_parted_sibling(&self, retention: Duration) -> bool {
        self.authors.parted(retention).any(|it| self.log.has_sibling(it))
    }

    /// Whether it may lack a record that no read will bring.
    pub fn may_stay_short(&self, now: Time, retention: Duration) -> bool {
        match self.doubt {
            Some(Doubt::Unread) => !self.standing.whole_at.is_recent(now, retention),
            doubt => doubt.is_some(),
        }
    }

    fn has_unopened(&self) -> bool {
        self.unopened > self.log.setting(Subject::Confirmation, ADMIN).map_or(Stamp(0), |it| it.0)
    }

    pub fn begin_read(&self, now: impl Into<Time>) -> Read {
        let follows_handover = matches!(self.change, Some((_, true)));
        Read { began: now.into(), renewals: self.renewals.count(), follows_handover }
    }

    /// Takes a message of one of the topics, with its `origin` if that has signed it. Anybody who has had the
    /// first node's key can name those, so one that no key opens raises no doubt unless it is this node's own.
    pub fn on_message(&mut self, payload: &[u8], sent_at: Stamp, origin: Option<NodeId>) {
        if origin.is_some_and(|from| self.keys[0].is_led_to_by(payload, from)) {
            return;
        }
        let is_own = origin == Some(self.identity.id());
        let present = self
            .keys
            .iter()
            .enumerate()
            .find_map(|(at, key)| Some((None, at == 0, key.open(payload)?)));
        let former = || self.keys[0].open_former(payload).map(|(id, it)| (Some(id), false, it));
        let opened = present.or_else(former);
        if let Some(node) = origin.filter(|_| !is_own) {
            self.authors.note(node, sent_at, opened.is_some());
        }
        let Some((former, is_current, content)) = opened else {
            self.unopened = self.unopened.max(if is_own { sent_at } else { Stamp(0) });
            self.must_rejoin |= is_own && payload == FAREWELL;
            return;
        };
        if let Some(handover) = content.handover.as_ref().filter(|_| former.is_none())
            && !(handover.is_bare() && self.handovers.contains_key(&handover.next))
        {
            self.handovers.insert(handover.next, handover.clone());
        }
        self.writers.extend(origin.filter(|_| former.is_none()));
        let message = Message { origin, sent_at, content, former, is_current };
        if is_own {
            self.take(message);
        } else if !(former.is_some() && origin.is_none_or(|it| self.log.has_removed(it))) {
            self.unjudged.push(message);
        }
    }

    fn take(&mut self, Message { content, former, is_current, .. }: Message) {
        for record in content.records {
            let (place, _) = self.log.insert(&record);
            self.found.iter_mut().filter(|_| is_current).for_each(|it| _ = it.insert(place));
        }
        match (former, content.handover, content.renewal) {
            (Some(old), Some(it), _) if !it.is_bare() && self.keys[0].has_had(it.next) => {
                self.insert(&it.record(old).encode(), true);
            }
            (_, _, Some(date)) if is_current => self.renewals.note(date),
            _ => {}
        }
    }

    /// Takes the messages that have waited. Under a former secret only siblings may write, who had yet to learn
    /// of the change.
    fn take_unjudged(&mut self) {
        let all = std::mem::take(&mut self.unjudged).into_iter();
        let (former, present): (Vec<_>, Vec<_>) = all.partition(|it| it.former.is_some());
        present.into_iter().for_each(|it| self.take(it));
        for message in former {
            if message.origin.is_some_and(|it| self.log.has_sibling(it)) {
                // Two removals have crossed, so that sibling writes under a secret of its own.
                let handover = message.content.handover.as_ref();
                if let Some(rival) =
                    handover.filter(|it| !it.is_bare() && !self.keys[0].has_had(it.next))
                {
                    self.unopened = self.unopened.max(message.sent_at);
                    // Were both confirmed, they would list each other and hear nothing.
                    let own = self.identity.id();
                    let followed = Handover::leading_to(self.keys[0].id(), &self.log);
                    let side = followed.map_or(own, |(_, it)| it.from);
                    self.must_rejoin |= !rival.has_heir(own) || rival.from < side;
                }
                self.take(message);
            }
        }
    }

    /// Two topics have been read to their ends. Returns false if it takes another read to tell. That begins at
    /// the topics' starts if the key has changed.
    pub fn end_read(&mut self, read: Read, now: impl Into<Time>, retention: Duration) -> bool {
        if self.change.is_some() || !self.handovers.is_empty() {
            return self.follow_handover(&read);
        }
        self.take_unjudged();
        let now = now.into();
        if !self.is_whole() || self.log.is_shared() {
            let vouch = |count| self.renewals.vouch(count, now, retention);
            let is_recent =
                self.standing.whole_at.is_recent(now, retention) || vouch(read.renewals);
            let mut others = self.authors.parted(retention).filter(|it| !self.log.has_removed(*it));
            let is_parted = self.must_rejoin || others.next().is_some();
            drop(others);
            self.doubt = match (self.has_unopened(), is_recent) {
                (false, true) => None,
                (false, false) if vouch(usize::MAX) => return false,
                _ if is_parted => Some(Doubt::Parted),
                (true, _) => Some(Doubt::Unopened),
                (false, false) => (!self.is_waived).then_some(Doubt::Expired),
            };
            if !self.is_whole() {
                return true;
            }
        }
        let began = read.began.as_of(now);
        (self.standing.whole_at, self.is_waived) = (began, false);
        let found = self.found.take();
        let is_idle = self.renewing.is_none() && self.due.is_empty();
        if is_idle && self.renewals.is_due(now.wall, retention) {
            self.publish_again(|_| true);
            self.renewing = (!self.due.is_empty() || !self.owed.is_empty()).then_some(began.wall);
        } else if let Some(found) = found {
            self.publish_again(|place| !found.contains(&place));
        }
        true
    }

    /// What a folder with an earlier key must find in the network, each with the key of its topics.
    pub fn reminders(&self) -> Vec<(Key, Vec<u8>)> {
        let key = &self.keys[0];
        let handovers = key.handovers(&self.log, self.identity.id());
        // Each says it for all, since one that is off for a retention may come back from any backup.
        let own_log = |(_, it): (Id, &Sibling)| self.log.setting(Subject::OwnLog, hash(it.node.0));
        let left = self.log.siblings().filter_map(own_log).filter_map(|it| it.1.try_into().ok());
        let left = BTreeSet::from_iter(left.map(client::Id).filter(|it| *it != key.log));
        let farewells = left.into_iter().map(|log| (Key::naming(log), FAREWELL.to_vec()));
        handovers.into_iter().map(|it| (key.clone(), it)).chain(farewells).collect()
    }

    /// Keeps in the log what the siblings need to know of this node.
    pub fn introduce(&mut self, admin_name: &str, now: Stamp) {
        let node = self.identity.id();
        if !self.is_whole() || !self.log.has_sibling(node) {
            return;
        }
        let (id, own_log) = (hash(node.0), Key::log_of(&self.identity).0);
        for (subject, value) in
            [(Subject::AdminName, admin_name.as_bytes()), (Subject::OwnLog, &own_log)]
        {
            if self.log.setting(subject, id).is_none_or(|(_, it)| it != value) {
                self.add(&self.log.change(subject, id, value.into(), now));
            }
        }
    }

    /// Begins to change the secret, so that only these nodes know the next. The copy must be whole.
    pub fn hand_over(&mut self, heirs: &BTreeSet<NodeId>) {
        assert!(heirs.contains(&self.identity.id()));
        let handover = || (Handover::new(&self.identity, &self.keys[0], heirs), false);
        self.change = self.change.take().or_else(|| Some(handover()));
    }

    /// Whether the network has yet to store the handover that this node follows.
    pub fn owes_handover(&self) -> bool {
        matches!(self.change, Some((_, false)))
    }

    /// Whether it follows one that it has made itself.
    pub fn is_handing_over(&self) -> bool {
        self.change.as_ref().is_some_and(|(it, _)| it.from == self.identity.id())
    }

    /// Whether a read has shown that its secret is not the latest.
    pub fn is_outdated(&self) -> bool {
        !self.handovers.is_empty()
    }

    /// As [`end_read`](Self::end_read).
    fn follow_handover(&mut self, read: &Read) -> bool {
        let open = |it: &Handover| it.open(&self.identity, &self.keys);
        let Some((handover, _)) = self.change.take_if(|_| read.follows_handover) else {
            // A removed node can make one too, so of several only its own is sure.
            let is_sure =
                |it: &&Handover| it.from == self.identity.id() || self.handovers.len() == 1;
            let sure = self.handovers.values().filter(is_sure).find(|it| open(it).is_some());
            self.change = self.change.take().or_else(|| Some((sure?.clone(), false)));
            self.doubt = if self.change.is_some() { self.doubt } else { Some(Doubt::Replaced) };
            return self.change.is_none();
        };
        let key = open(&handover).expect("it has opened before");
        // What a copy that was whole just now finds of a removed node, that has written just now. Any other cannot
        // tell when, and needs a renewal by one that could. It takes nothing yet, since more removals may follow.
        let is_lost = |it: &Message| {
            it.origin.is_none_or(|node| !handover.has_heir(node))
                && it.content.records.iter().any(|record| !self.log.records.contains(&record[..]))
        };
        if self.is_whole() {
            self.take_unjudged();
        } else if self.unjudged.iter().any(is_lost) {
            self.standing.whole_at = Time::default();
        }
        let is_out = |node| handover.is_sole() || !handover.has_heir(node);
        let out = self.log.siblings().filter(|(_, it)| is_out(it.node)).map(|(id, _)| id);
        Vec::from_iter(out).into_iter().for_each(|id| self.add(&Record::End(id)));
        // Of two removals that cross, at least one finds both handovers. The other may have gone on, and revoked.
        self.standing.is_suspect |= self.handovers.keys().any(|next| *next != handover.next);
        self.change_key(key);
        false
    }

    /// Another copy of the log, which has only the network's, with no other key than this.
    pub fn trial(&self, key: Key) -> Self {
        let standing = Standing::at(key.made);
        Self::new(self.identity.clone(), vec![key], standing)
    }

    /// Those that write to the log of `trial`, though a removal that crossed another has ended them in this copy.
    pub fn survivors(&self, trial: &Self) -> Vec<Sibling> {
        let is_other = trial.keys[0].id() != self.keys[0].id();
        let ended = trial.log.siblings().filter(|(id, _)| is_other && self.log.is_ended(*id));
        ended.map(|(_, it)| it.clone()).filter(|it| trial.writers.contains(&it.node)).collect()
    }

    /// Makes its records part of the log of which `trial` has been read.
    pub fn join(&mut self, trial: &Self) {
        if trial.keys[0].id() != self.keys[0].id() {
            self.standing = Standing::at(trial.keys[0].made);
            self.change_key(trial.keys[0].clone().replacing(&self.keys));
            (self.doubt, self.is_waived, self.unopened) = (Some(Doubt::Unread), false, Stamp(0));
        }
        // Whoever wrote the secret had no doubt, so that holds for all whom her log has too.
        let is_known = |user: &Person| {
            let mut devices = self.log.devices(user.id);
            trial.log.person(user.id).is_some()
                && devices.all(|(token, _)| {
                    trial.log.device(token).is_some() || trial.log.is_ended(token)
                })
        };
        self.standing.is_suspect &= !self.log.users_after("").all(is_known);
        self.unopened = self.unopened.max(trial.unopened);
        self.accept_unopened();
    }

    fn change_key(&mut self, key: Key) {
        (self.keys, self.found) = (vec![key], Some(BTreeSet::new()));
        (self.due, self.renewing, self.renewals) = Default::default();
        (self.must_rejoin, self.authors) = Default::default();
        (self.unjudged, self.writers, self.handovers, self.change) = Default::default();
        // They may have been under the new one.
        self.unopened = Stamp(0);
    }

    /// Leaves out what is owed, since that goes first anyway.
    fn publish_again(&mut self, is_wanted: impl Fn(usize) -> bool) {
        let places = (0..self.log.len()).filter(|it| is_wanted(*it) && !self.owed.contains(it));
        self.due = places.filter(|it| self.log.matters(*it)).collect();
    }

    /// When the renewal that is under way began.
    pub fn renewing(&self) -> Option<Stamp> {
        self.renewing
    }

    /// How many it knows to be done.
    pub fn renewals(&self) -> usize {
        self.renewals.count()
    }

    pub fn has_letter(&self) -> bool {
        let has_records = !self.owed.is_empty() || !self.due.is_empty() || self.renewing.is_some();
        // A removed node would read what is sealed with the old secret.
        self.owes_handover() || has_records && self.change.is_none() && !self.is_outdated()
    }

    /// What to publish next. Only one is to be under way.
    pub fn letter(&self) -> Letter {
        let (key, handover) = (&self.keys[0], self.change.as_ref().map(|it| it.0.clone()));
        let (mut bytes, is_handover) = (0, handover.is_some());
        let mut fits = |place: &usize| {
            bytes += self.log.bytes(*place).len() + LENGTH;
            bytes <= MAX_RECORD + LENGTH && !is_handover
        };
        let owed = Vec::from_iter(self.owed.iter().copied().take_while(&mut fits));
        let due = Vec::from_iter(self.due.iter().copied().take_while(&mut fits));
        let is_last = owed.len() + due.len() == self.owed.len() + self.due.len();
        let records = owed.iter().chain(&due).map(|it| self.log.bytes(*it).to_vec()).collect();
        let renewal = self.renewing.filter(|_| is_last);
        let payload = key.seal(&Content { records, renewal, handover });
        Letter { payload, owed, due, renewal, key: key.id(), is_handover }
    }

    /// Two topics have acknowledged it.
    pub fn on_stored(&mut self, letter: &Letter) {
        if letter.key != self.keys[0].id() {
            return;
        }
        self.change.iter_mut().for_each(|(_, is_stored)| *is_stored |= letter.is_handover);
        letter.owed.iter().for_each(|place| _ = self.owed.remove(place));
        letter.due.iter().for_each(|place| _ = self.due.remove(place));
        self.found.iter_mut().for_each(|it| it.extend(&letter.owed));
        if let Some(began) = letter.renewal {
            self.renewals.note(began);
            self.renewing = None;
        }
    }
}
