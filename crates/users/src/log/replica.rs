//! One node's copy of the log: what the network lacks of it, and whether it may lack an `End`.
//!
//! The network keeps a message for one retention. So a whole read completes a copy that was whole less than a
//! retention ago, and any copy if the log was *renewed* since: somebody read it whole, and published all again.
//! Otherwise the operator must confirm.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Stamp;

use super::seal::Content;
use super::{ADMIN, Key, Log, MAX_RECORD, Record, Subject};

/// What a record's length takes in a message, at most.
const LENGTH: usize = 3;

pub struct Replica {
    pub log: Log,
    pub standing: Standing,
    /// The first one seals. All of them open.
    pub keys: Vec<Key>,
    /// The places of this node's own records that the network has not acknowledged. To have read one is not
    /// enough, since a publish that failed may have left a single copy.
    owed: BTreeSet<usize>,
    /// Those that the network has lost, or will forget.
    due: BTreeSet<usize>,
    /// The time of the renewal that they complete.
    renewing: Option<Stamp>,
    /// That of the latest renewal in the network.
    renewed: Stamp,
    /// That of the latest message of this node's that no key opens.
    unopened: Stamp,
    /// The places that this run has found in the network, until the copy is whole.
    found: BTreeSet<usize>,
    doubt: Option<Doubt>,
    /// Tokens are admitted before the first whole read.
    is_waived: bool,
}

/// What a disk knows of its own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Standing {
    /// It has all that the network had stored by then.
    pub whole_at: Stamp,
    /// It has users from an earlier release's backup, and nothing tells who was revoked since.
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
}

/// A whole read that is under way.
pub struct Read {
    began: Stamp,
    /// Only a renewal that had been seen by then counts. Of a later one, a part may have come behind the read.
    renewed: Stamp,
}

/// A message to publish in all topics.
pub struct Letter {
    pub payload: Vec<u8>,
    owed: Vec<usize>,
    due: Vec<usize>,
    renewal: Option<Stamp>,
}

impl Replica {
    pub fn new(keys: Vec<Key>, standing: Standing) -> Self {
        assert!(!keys.is_empty());
        Self {
            log: Log::default(),
            standing,
            keys,
            owed: BTreeSet::new(),
            due: BTreeSet::new(),
            renewing: None,
            renewed: Stamp(0),
            unopened: Stamp(0),
            found: BTreeSet::new(),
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

    /// Takes the operator's word that the copy lacks no `End`. Another read should follow.
    pub fn confirm(&mut self, now: Stamp) {
        if self.has_unopened() {
            let (subject, version) = (Subject::Confirmation, self.unopened);
            self.add(&Record::Setting { subject, id: ADMIN, version, value: Vec::new() });
        }
        self.standing = Standing { whole_at: now, is_suspect: false };
        (self.doubt, self.is_waived) = (self.doubt.and(Some(Doubt::Unread)), true);
    }

    /// Whether it may lack a record that no read will bring.
    pub fn may_stay_short(&self, now: Stamp, retention: Duration) -> bool {
        match self.doubt {
            Some(Doubt::Unread) => !is_recent(self.standing.whole_at, now, retention),
            doubt => doubt.is_some(),
        }
    }

    fn has_unopened(&self) -> bool {
        self.unopened > self.log.setting(Subject::Confirmation, ADMIN).map_or(Stamp(0), |it| it.0)
    }

    pub fn begin_read(&self, now: Stamp) -> Read {
        Read { began: now, renewed: self.renewed }
    }

    /// Takes a message of one of the topics. Anybody who has had the first node's key can name those, so
    /// one that no key opens matters only if it `is_own`: signed with the present key of this node.
    pub fn on_message(&mut self, payload: &[u8], sent_at: Stamp, is_own: bool) {
        let Some(content) = self.keys.iter().find_map(|key| key.open(payload)) else {
            self.unopened = self.unopened.max(if is_own { sent_at } else { Stamp(0) });
            return;
        };
        for record in content.records {
            let (place, _) = self.log.insert(&record);
            self.found.extend((!self.is_whole()).then_some(place));
        }
        self.renewed = self.renewed.max(content.renewal.unwrap_or_default());
    }

    /// Two topics have been read to their ends. Returns false if it takes another read to tell.
    pub fn end_read(&mut self, read: Read, now: Stamp, retention: Duration) -> bool {
        let is_recent = |at| is_recent(at, now, retention);
        // From then on all changes are this node's own.
        if !self.is_whole() {
            if self.has_unopened() {
                self.doubt = Some(Doubt::Unopened);
            } else if self.is_waived || is_recent(self.standing.whole_at.max(read.renewed)) {
                self.doubt = None;
            } else if is_recent(self.renewed) {
                return false;
            } else {
                self.doubt = Some(Doubt::Expired);
            }
            if !self.is_whole() {
                return true;
            }
            let found = std::mem::take(&mut self.found);
            self.publish_again(|place| !found.contains(&place));
        }
        self.standing.whole_at = read.began;
        let is_renewal_due = now - self.renewed.max(self.keys[0].made) > retention / 8;
        if is_renewal_due && self.renewing.is_none() && self.due.is_empty() {
            self.publish_again(|_| true);
            self.renewing = (!self.due.is_empty() || !self.owed.is_empty()).then_some(read.began);
        }
        true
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

    pub fn has_letter(&self) -> bool {
        !self.owed.is_empty() || !self.due.is_empty() || self.renewing.is_some()
    }

    /// What to publish next. Only one is to be under way.
    pub fn letter(&self) -> Letter {
        let mut bytes = 0;
        let mut fits = |place: &usize| {
            bytes += self.log.bytes(*place).len() + LENGTH;
            bytes <= MAX_RECORD + LENGTH
        };
        let owed = Vec::from_iter(self.owed.iter().copied().take_while(&mut fits));
        let due = Vec::from_iter(self.due.iter().copied().take_while(&mut fits));
        let is_last = owed.len() + due.len() == self.owed.len() + self.due.len();
        let records = owed.iter().chain(&due).map(|it| self.log.bytes(*it).to_vec()).collect();
        let renewal = self.renewing.filter(|_| is_last);
        Letter { payload: self.keys[0].seal(&Content { records, renewal }), owed, due, renewal }
    }

    /// Two topics have acknowledged it.
    pub fn on_stored(&mut self, letter: &Letter) {
        letter.owed.iter().for_each(|place| _ = self.owed.remove(place));
        letter.due.iter().for_each(|place| _ = self.due.remove(place));
        if !self.is_whole() {
            self.found.extend(&letter.owed);
        }
        if let Some(began) = letter.renewal {
            (self.renewed, self.renewing) = (self.renewed.max(began), None);
        }
    }
}

/// The rest of a retention is slack for clocks, and for the time between the copies of one message.
fn is_recent(at: Stamp, now: Stamp, retention: Duration) -> bool {
    now - at < retention - retention / 8
}
