//! An account's name, rooms, levels, cutoffs, ignored people and answered invitations as entries of a secret topic, its *backup*. A node
//! whose disk is old, or which imports an old export, finds there what has changed since. All nodes that have
//! the account follow it.
//!
//! Each entry is about one subject, and the highest version holds.

use std::collections::{BTreeMap, BTreeSet};

use base::{MAX_PAYLOAD, Stamp, Topic, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::account::read_if_there;
use crate::crypto::{self, Rng, Secret};
use crate::inbox::MAX_ANSWERED;
use crate::record::{decode, is_name};
use crate::{
    Account, AccountId, Cutoff, FormerNames, Joined, Level, MAX_POSITION, MAX_ROOMS, Network,
    RecordId, RoomId, Silence, Stay,
};

/// Past this many subjects, the oldest room that was left or person who was unignored is forgotten.
pub(crate) const MAX_SUBJECTS: usize = 6 * MAX_ROOMS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    Name,
    Room(RoomId),
    Person(AccountId),
    Level(RoomId),
    Stay(Stay),
    Invitation(RecordId),
    Cutoff(Silence),
}

impl Subject {
    /// Whether release 0.5.0 would refuse an account that had it among its [versions](Account::versions).
    fn is_later(self) -> bool {
        matches!(self, Self::Invitation(_) | Self::Cutoff(_))
    }
}

pub(crate) type Versions = BTreeMap<Subject, Version>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// Former names add up, whatever the versions, since release 0.3.0 renews an entry without them.
    Name(String, #[serde(deserialize_with = "read_if_there")] FormerNames),
    /// `None` if the account has left it.
    Room(RoomId, Option<Box<Joined>>),
    Ignores(AccountId, bool),
    /// `None` for the default.
    Level(RoomId, Option<Level>),
    /// The account has moved from the node that knows this name.
    Ended(Stay),
    /// That invitation was accepted or declined.
    Answered(RecordId),
    Cutoff(Silence, Cutoff),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    version: u64,
    pub fact: Fact,
}

/// What an account knows of its entry for a subject.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Version {
    number: u64,
    /// The time of the latest copy that this node has had acknowledged.
    copied: Stamp,
}

impl Fact {
    /// Whoever has an account's key can write anything to its backup.
    fn is_sound(&self) -> bool {
        match self {
            Self::Name(name, _) => is_name(name),
            Self::Room(id, Some(joined)) => joined.is_sound(*id),
            Self::Cutoff(_, cutoff) => cutoff.is_sound(),
            _ => true,
        }
    }

    pub fn subject(&self) -> Subject {
        match *self {
            Self::Name(..) => Subject::Name,
            Self::Room(room, _) => Subject::Room(room),
            Self::Ignores(person, _) => Subject::Person(person),
            Self::Level(room, _) => Subject::Level(room),
            Self::Ended(stay) => Subject::Stay(stay),
            Self::Answered(id) => Subject::Invitation(id),
            Self::Cutoff(silence, _) => Subject::Cutoff(silence),
        }
    }
}

impl Account {
    /// The topic of its backup.
    pub fn backup(&self, network: &Network) -> Topic {
        network.topic(&("backup", self.backup_key()))
    }

    /// The stays from which it has moved on.
    pub fn ended_stays(&self) -> impl Iterator<Item = Stay> {
        let stays = self.versions.range(Subject::Stay(Stay([0; 32]))..);
        stays.filter_map(
            |(subject, _)| if let Subject::Stay(it) = subject { Some(*it) } else { None },
        )
    }

    /// The latest first. Earlier releases would refuse an export that had such subjects.
    pub(crate) fn take_ended_stays(&mut self) -> Vec<Stay> {
        let mut stays = Vec::from_iter(self.ended_stays());
        stays.sort_by_key(|it| std::cmp::Reverse(self.version(Subject::Stay(*it)).number));
        self.versions.retain(|subject, _| !matches!(subject, Subject::Stay(_)));
        stays
    }

    /// An entry that outranks all that the account knows of.
    pub(crate) fn entry(&self, fact: Fact, now: Stamp) -> Entry {
        Entry { version: now.0.max(self.version(fact.subject()).number.saturating_add(1)), fact }
    }

    /// By the clock of the node that did it.
    pub(crate) fn changed_at(&self, subject: Subject) -> Stamp {
        Stamp(self.version(subject).number)
    }

    pub(crate) fn renamed_at(&self) -> Stamp {
        self.changed_at(Subject::Name)
    }

    /// The time of its join of a room on its list. Unlike [`Joined::at`], a direct room has one too.
    pub fn entered_at(&self, room: RoomId) -> Stamp {
        let at = self.rooms.get(&room).map(|it| it.at).filter(|it| *it > Stamp(0));
        at.unwrap_or_else(|| self.changed_at(Subject::Room(room)))
    }

    /// An entry that every other outranks, if the account knows of none.
    pub(crate) fn first_entry(&self, fact: Fact) -> Option<Entry> {
        (self.version(fact.subject()).number == 0).then_some(Entry { version: 1, fact })
    }

    /// The rooms and ignored people of `other` of which this account knows nothing. An export may not date them.
    pub(crate) fn lacking(&self, other: &Self) -> Vec<Entry> {
        let rooms = other.rooms.keys().filter(|it| !self.rooms.contains_key(it));
        let people = other.ignored.difference(&self.ignored).map(|it| Subject::Person(*it));
        let subjects = rooms.map(|it| Subject::Room(*it)).chain(people);
        subjects.filter_map(|it| self.first_entry(other.fact(it))).collect()
    }

    /// Takes in an entry whose latest copy is of that time. Returns whether it is news.
    pub(crate) fn apply(&mut self, Entry { version, fact }: Entry, copied: Stamp) -> bool {
        let has_names = matches!(&fact, Fact::Name(_, former) if self.former_names.merge(former));
        let subject = fact.subject();
        let versions =
            if subject.is_later() { &mut self.later_versions } else { &mut self.versions };
        let known = versions.entry(subject).or_default();
        if version <= known.number {
            known.copied =
                if version == known.number { copied } else { Stamp(0) }.max(known.copied);
            return has_names;
        }
        *known = Version { number: version, copied };
        match fact {
            Fact::Name(name, _) => self.name = name,
            Fact::Room(room, Some(joined)) => {
                let at = joined.at;
                self.inherited.extend(self.is_inherited.then_some(room));
                // All from before a new join counts as read.
                if self.rooms.insert(room, *joined).is_some_and(|old| old.at != at) {
                    self.marks.retain(|id, mark| *id != room || mark.position.time() >= at);
                }
            }
            Fact::Room(room, None) => {
                _ = (
                    self.rooms.remove(&room),
                    self.marks.remove(&room),
                    self.inherited.remove(&room),
                )
            }
            Fact::Ignores(person, true) => _ = self.ignored.insert(person),
            Fact::Ignores(person, false) => _ = self.ignored.remove(&person),
            Fact::Level(room, Some(level)) => _ = self.levels.insert(room, level),
            Fact::Level(room, None) => _ = self.levels.remove(&room),
            Fact::Cutoff(silence, cutoff) => _ = self.cutoffs.insert(silence, cutoff),
            Fact::Ended(_) | Fact::Answered(_) => {}
        }
        if self.later_versions.len() > MAX_ANSWERED {
            let oldest = self.later_versions.iter().min_by_key(|it| it.1.number).map(|it| *it.0);
            self.forget_later(|subject, _| Some(subject) == oldest);
        }
        if self.versions.len() > MAX_SUBJECTS {
            let is_over = |it: &Subject| {
                matches!(
                    self.fact(*it),
                    Fact::Room(_, None)
                        | Fact::Ignores(_, false)
                        | Fact::Level(_, None)
                        | Fact::Ended(_)
                )
            };
            let oldest = self.subjects().filter(is_over).min_by_key(|it| self.version(*it).number);
            oldest.into_iter().for_each(|subject| _ = self.versions.remove(&subject));
        }
        true
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry> {
        self.subjects().map(|it| Entry { version: self.version(it).number, fact: self.fact(it) })
    }

    /// For another node, which must make its own. A version that nothing could outrank goes too.
    pub(crate) fn forget_copies(&mut self) {
        self.versions.retain(|_, it| it.number < MAX_POSITION);
        self.versions.values_mut().for_each(|it| it.copied = Stamp(0));
    }

    pub(crate) fn has_answered(&self, invitation: RecordId) -> bool {
        self.later_versions.contains_key(&Subject::Invitation(invitation))
    }

    /// Forgets the answers and the cutoffs from `before` that time, whose invitations and messages have expired.
    pub(crate) fn forget_spent(&mut self, before: Stamp) {
        self.forget_later(|_, version| version < before.0);
    }

    fn forget_later(&mut self, is_meant: impl Fn(Subject, u64) -> bool) {
        self.later_versions.retain(|subject, it| !is_meant(*subject, it.number));
        self.cutoffs.retain(|it, _| self.later_versions.contains_key(&Subject::Cutoff(*it)));
    }

    /// The subjects of which this node has had no copy acknowledged.
    pub(crate) fn unsaved(&self) -> impl Iterator<Item = Subject> {
        self.subjects().filter(|it| self.version(*it).copied == Stamp(0))
    }

    /// The entries that have had no copy since `due`, as many as fit in one publish.
    pub(crate) fn fading(&self, due: Stamp) -> Vec<Entry> {
        let mut room = MAX_PAYLOAD / 2;
        self.entries()
            .filter(|it| self.version(it.fact.subject()).copied < due)
            .take_while(|entry| {
                let fits = room > 0;
                room = room.saturating_sub(codec::encoded_len(entry));
                fits
            })
            .collect()
    }

    pub(crate) fn seal_entries(&self, entries: &[Entry], rng: &mut Rng) -> Bytes {
        let entries: Vec<Bytes> = entries.iter().map(|it| codec::encode(it).into()).collect();
        self.backup_key().seal(codec::encode(&entries), rng)
    }

    /// Leaves out those that this release cannot read.
    pub(crate) fn open_entries(&self, payload: &[u8]) -> Vec<Entry> {
        let entries = self.backup_key().open(payload).and_then(|it| decode::<Vec<Bytes>>(&it));
        entries
            .unwrap_or_default()
            .iter()
            .filter_map(|it| decode::<Entry>(it))
            .filter(|it| it.version <= MAX_POSITION && it.fact.is_sound())
            .collect()
    }

    fn subjects(&self) -> impl Iterator<Item = Subject> + use<> {
        let rooms = self.rooms.keys().copied().map(Subject::Room);
        let people = self.ignored.iter().copied().map(Subject::Person);
        rooms
            .chain(people)
            .chain(self.levels.keys().copied().map(Subject::Level))
            .chain(self.versions.keys().chain(self.later_versions.keys()).copied())
            .collect::<BTreeSet<_>>()
            .into_iter()
    }

    fn fact(&self, subject: Subject) -> Fact {
        match subject {
            Subject::Name => Fact::Name(self.name.clone(), self.former_names.clone()),
            Subject::Room(room) => Fact::Room(room, self.rooms.get(&room).cloned().map(Box::new)),
            Subject::Person(person) => Fact::Ignores(person, self.ignored.contains(&person)),
            Subject::Level(room) => Fact::Level(room, self.levels.get(&room).copied()),
            Subject::Stay(stay) => Fact::Ended(stay),
            Subject::Invitation(id) => Fact::Answered(id),
            Subject::Cutoff(it) => Fact::Cutoff(it, self.cutoff(it).cloned().unwrap_or_default()),
        }
    }

    fn version(&self, subject: Subject) -> Version {
        self.versions
            .get(&subject)
            .or(self.later_versions.get(&subject))
            .copied()
            .unwrap_or_default()
    }

    fn backup_key(&self) -> Secret {
        Secret(crypto::derive("ledgerpost 3 account backup", &self.key.seed()))
    }
}
