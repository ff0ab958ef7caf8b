//! Watchers, and the bells that keepers ring for them. `docs/internals/bells.md` explains both.

use arrayvec::ArrayVec;
use base::{NodeId, Record, Stamp, TopicId, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::frame::{MAX_RELAYS, Print, ShortId};
use crate::wire::proof::SharedKey;

/// The most arrivals that a bell names.
pub const MAX_NAMED: usize = 4;
/// The most bells, or answers, in one parcel.
pub const MAX_BELLS: usize = 256;
/// No parcel's body is longer.
pub const MAX_BODY: usize = 32 << 10;
/// The topic of a bell whose keeper has had no room to remember which of its topics have news.
pub const EVERY_TOPIC: TopicId = TopicId(*b"\0\0\0\0\0\0\0\0watchers");

/// A node's wish to hear of a topic's new messages. It is kept as a record of that node's, in
/// [`TopicId::watchers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watcher {
    pub listener: NodeId,
    pub topic: TopicId,
    /// Its entries in the topic's cell. They only shorten a bell's way.
    pub entries: [ShortId; 2],
}

impl Watcher {
    /// What stands for a missing entry.
    pub const NO_ENTRY: ShortId = ShortId([0; 8]);

    pub fn record(&self, sent_at: Stamp, salt: u32) -> Record {
        let body = [&self.topic.0[8..], &self.entries[0].0, &self.entries[1].0].concat();
        Record::clear(self.topic.watchers(), self.listener, sent_at, salt, &body)
    }

    /// A later release may add to the body.
    pub fn of(record: &Record) -> Option<Self> {
        let mut topic = Some(record.topic()).filter(|it| it.is_watchers())?;
        let ([end, first, second, ..], _) = record.body().as_chunks() else { return None };
        topic.0[8..].copy_from_slice(end);
        let entries = [ShortId(*first), ShortId(*second)];
        (!topic.is_watchers()).then(|| Self { listener: record.origin(), topic, entries })
    }
}

/// What passes between a keeper and a listener. Relays keep nothing of it, and cannot change it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub from: NodeId,
    pub to: NodeId,
    /// The relays that it may still cross.
    pub relays: u8,
    /// An encoded [`Note`].
    body: Bytes,
    mac: [u8; 16],
}

impl Parcel {
    pub fn seal(from: NodeId, to: NodeId, key: &SharedKey, note: &Note) -> Self {
        let body = codec::encode(note).into();
        let unsealed = Self { from, to, relays: MAX_RELAYS, body, mac: [0; 16] };
        Self { mac: unsealed.mac_under(key), ..unsealed }
    }

    pub fn open(&self, key: &SharedKey) -> Option<Note> {
        (self.mac == self.mac_under(key)).then(|| codec::extensible::decode(&self.body).ok())?
    }

    pub fn is_within_bounds(&self) -> bool {
        self.body.len() <= MAX_BODY && self.relays <= MAX_RELAYS
    }

    fn mac_under(&self, key: &SharedKey) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new_keyed(&key.0);
        hasher.update(b"ledgerpost bells").update(&self.from.0).update(&self.body);
        *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// From a keeper.
    Bells(Vec<Bell>),
    /// From a listener. `nonce` is that of its latest request, so that a keeper can tell an answer
    /// which a later watcher or read has overtaken.
    Answers { nonce: [u8; 8], answers: Vec<Answer> },
}

/// "This topic has news."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bell {
    pub topic: TopicId,
    /// It rises with everything that the keeper stores or rings, and starts anywhere.
    pub number: u64,
    /// The topic's latest, oldest first. With none, the keeper cannot say what the news is.
    pub arrivals: ArrayVec<(Stamp, Print), MAX_NAMED>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub topic: TopicId,
    /// That of the bell.
    pub number: u64,
    pub heed: Heed,
}

/// What a listener wants after a bell. It says so only once a crash can no longer make it miss the news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heed {
    /// A bell for whatever arrives after that one.
    Armed,
    /// None, until it watches the topic anew or reads it forwards.
    Stop,
}

/// A bell that has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ring {
    /// Or [`EVERY_TOPIC`].
    pub topic: TopicId,
    pub keeper: NodeId,
    /// See [`Bell::arrivals`].
    pub arrivals: ArrayVec<(Stamp, Print), MAX_NAMED>,
}

#[cfg(test)]
mod tests {
    use base::Key;

    use super::*;

    const KEY: SharedKey = SharedKey([1; 32]);

    #[test]
    fn a_watcher_is_kept_by_its_topics_keepers_and_names_the_whole_topic() {
        let home = TopicId([7; 16]);
        for topic in [home, home.contents(), home.chapter(b"")] {
            let entries = [ShortId([2; 8]), Watcher::NO_ENTRY];
            let watcher = Watcher { listener: NodeId([3; 32]), topic, entries };
            let record = Record::parse(watcher.record(Stamp(4), 5).bytes().clone()).unwrap();
            assert_eq!(record.topic().prefix(), topic.prefix());
            assert_eq!(Watcher::of(&record), Some(watcher));
        }
        assert!(EVERY_TOPIC.is_watchers());
    }

    #[test]
    fn a_parcel_cannot_be_changed_or_sent_back() {
        let (keeper, listener) = (NodeId([1; 32]), NodeId([2; 32]));
        let parcel = Parcel::seal(keeper, listener, &KEY, &Note::Bells(Vec::new()));
        assert!(parcel.open(&KEY).is_some() && parcel.open(&SharedKey([2; 32])).is_none());
        let answers = Note::Answers { nonce: [0; 8], answers: Vec::new() };
        let changed = Parcel { body: codec::encode(&answers).into(), ..parcel.clone() };
        let returned = Parcel { from: listener, to: keeper, ..parcel };
        assert!(changed.open(&KEY).is_none() && returned.open(&KEY).is_none());
    }

    #[test]
    fn the_fullest_parcel_is_within_bounds() {
        let arrivals = [(Stamp::MAX, Print::of(Key::MAX)); MAX_NAMED].into();
        let bells = vec![Bell { topic: EVERY_TOPIC, number: u64::MAX, arrivals }; MAX_BELLS];
        let id = NodeId([1; 32]);
        assert!(Parcel::seal(id, id, &KEY, &Note::Bells(bells)).is_within_bounds());
    }
}
