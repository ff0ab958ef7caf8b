//! Sealed records, as relays and stores see them.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | format: 2, or 1 for an old record that is not signed |
//! | 16 | topic id |
//! | 8 | `sent_at`, big-endian |
//! | 4 | salt; with `sent_at`, the nonce |
//! | 32 | origin |
//! | rest | AES-256-GCM-SIV of [the message](crate::Topic), over the fields above |
//!
//! A record that is kept in a chapter has an *envelope* in front: the byte 3, and the chapter's id.
//! One that names a [predecessor](Record::predecessor) has the byte 4, the id of its chapter or its topic,
//! and a key. Earlier releases also wrote that with the byte 5.
//! Its own id leaves the envelope out, so it is the same message wherever it is kept.

use aws_lc_rs::aead::Nonce;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::attestation::MAX_ATTESTATION;
use crate::{MessageId, NodeId, Predecessor, Stamp, Standing, TopicId, short_hash};

pub const MAX_TOPIC: usize = 255;
pub const MAX_SENDER: usize = 64;
pub const MAX_PAYLOAD: usize = 64 << 10;
pub const MAX_RECORD: usize = ENVELOPE + MIN_RECORD + MAX_ATTESTATION + MAX_SENDER + MAX_PAYLOAD;

pub(crate) const UNSIGNED: u8 = 1;
pub(crate) const SIGNED: u8 = 2;
const ENVELOPED: u8 = 3;
const WITH_PREDECESSOR: u8 = 4;
const WITH_STRAGGLER: u8 = 5;
pub(crate) const ENVELOPE: usize = 17;
const PREDECESSOR: usize = 24;
const TOPIC_AT: usize = 1;
const SENT_AT: usize = 17;
const SALT_AT: usize = 25;
const ORIGIN_AT: usize = 29;
pub(crate) const HEADER: usize = 61;
pub(crate) const TAG: usize = 16;
const MIN_RECORD: usize = HEADER + 1 + TAG;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("a topic is 1 to {MAX_TOPIC} bytes of UTF-8")]
    Topic,
    #[error("a sender's name is at most {MAX_SENDER} bytes")]
    Sender,
    #[error("a payload is at most {MAX_PAYLOAD} bytes")]
    Payload,
    #[error("not a record of format {UNSIGNED} or {SIGNED}")]
    Malformed,
}

/// A message's place in history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub sent_at: Stamp,
    pub id: MessageId,
}

impl Key {
    pub const MIN: Self = Self::first_at(Stamp(0));
    pub const MAX: Self = Self { sent_at: Stamp::MAX, id: MessageId([0xff; 16]) };

    /// The key before that of every message sent at `sent_at`.
    pub const fn first_at(sent_at: Stamp) -> Self {
        Self { sent_at, id: MessageId([0; 16]) }
    }
}

/// A sealed message. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Record {
    key: Key,
    /// Like the key, it is asked for long after the bytes have left this core's cache.
    topic: TopicId,
    bytes: Bytes,
}

impl Record {
    /// Checks the shape of `bytes` and hashes them.
    pub fn parse(bytes: Bytes) -> Result<Self, RecordError> {
        Self::with_id(MessageId(short_hash(bare(&bytes))), bytes)
    }

    /// Like [`Record::parse`], for bytes whose hash is already known.
    pub fn with_id(id: MessageId, bytes: Bytes) -> Result<Self, RecordError> {
        let bare = bare(&bytes);
        if !(MIN_RECORD..=MAX_RECORD - ENVELOPE).contains(&bare.len())
            || bytes.len() > MAX_RECORD
            || !matches!(bare[0], UNSIGNED | SIGNED)
        {
            return Err(RecordError::Malformed);
        }
        let (topic, sent_at) = (TopicId(field(&bytes, TOPIC_AT)), field(bare, SENT_AT));
        let is_at_home = bytes[0] != ENVELOPED && topic.0 == field(bare, TOPIC_AT);
        if !is_at_home && !topic.is_chapter() {
            return Err(RecordError::Malformed);
        }
        Ok(Self { key: Key { sent_at: Stamp(u64::from_be_bytes(sent_at)), id }, topic, bytes })
    }

    /// The same message, to be kept in `chapter`.
    ///
    /// # Panics
    /// If that is no [chapter's id](TopicId::chapter).
    pub fn in_chapter(&self, chapter: TopicId) -> Self {
        let bytes = [&[ENVELOPED][..], &chapter.0, self.bare()].concat();
        Self::with_id(self.id(), bytes.into()).expect("the id is a chapter's")
    }

    /// The same message as its topic's home keeps it, if this one is in a chapter of a topic.
    pub fn out_of_chapter(&self) -> Option<Self> {
        let bare = self.topic.is_chapter().then(|| self.bytes.slice_ref(self.bare()))?;
        let record = Self::with_id(self.id(), bare).ok()?;
        let record = self.named().and_then(|key| record.after(key)).unwrap_or(record);
        (!record.topic.is_chapter() && !record.topic.is_contents()).then_some(record)
    }

    /// The same message in the same place, with a `predecessor`. The very longest have no room for one.
    pub fn after(&self, predecessor: Key) -> Option<Self> {
        let (sent_at, id) = (predecessor.sent_at.0.to_be_bytes(), predecessor.id.0);
        let bytes = [&[WITH_PREDECESSOR][..], &self.topic.0, &sent_at, &id, self.bare()].concat();
        Self::with_id(self.id(), bytes.into()).ok()
    }

    /// One that has no room to say may follow any.
    pub fn predecessor(&self) -> Option<Predecessor> {
        let has_room = ENVELOPE + PREDECESSOR + self.bare().len() <= MAX_RECORD;
        let unknown = Predecessor::new(None, Standing::UNTOLD);
        self.named().map(Predecessor::from).or((!has_room).then_some(unknown))
    }

    /// The key in its envelope.
    pub fn named(&self) -> Option<Key> {
        matches!(self.bytes[0], WITH_PREDECESSOR | WITH_STRAGGLER).then(|| Key {
            sent_at: Stamp(u64::from_be_bytes(field(&self.bytes, ENVELOPE))),
            id: MessageId(field(&self.bytes, ENVELOPE + size_of::<Stamp>())),
        })
    }

    /// Its bytes as they were sealed.
    #[inline]
    pub fn bare(&self) -> &[u8] {
        bare(&self.bytes)
    }

    /// A record that nobody can open, or tell from a real one. `noise` is 17 to 65,536 random bytes.
    pub fn decoy(topic: TopicId, origin: NodeId, sent_at: Stamp, salt: u32, noise: &[u8]) -> Self {
        let bytes = [&header(SIGNED, topic, origin, sent_at, salt), noise].concat();
        Self::parse(bytes.into()).expect("the noise is as long as a sealed body")
    }

    /// A record for the keepers themselves, whose `body` of 17 to 65,536 bytes is not sealed.
    pub fn clear(topic: TopicId, origin: NodeId, sent_at: Stamp, salt: u32, body: &[u8]) -> Self {
        let bytes = [&header(UNSIGNED, topic, origin, sent_at, salt), body].concat();
        Self::parse(bytes.into()).expect("the body is as long as a sealed one")
    }

    /// What follows the header.
    pub fn body(&self) -> &[u8] {
        &self.bare()[HEADER..]
    }

    /// Whether it has the format whose signature readers check.
    pub fn is_signed(&self) -> bool {
        self.bare()[0] == SIGNED
    }

    #[inline]
    pub fn id(&self) -> MessageId {
        self.key.id
    }

    #[inline]
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Where it is kept: its topic, or a chapter of that.
    #[inline]
    pub fn topic(&self) -> TopicId {
        self.topic
    }

    #[inline]
    pub fn sent_at(&self) -> Stamp {
        self.key.sent_at
    }

    #[inline]
    pub fn origin(&self) -> NodeId {
        NodeId(field(self.bare(), ORIGIN_AT))
    }

    #[inline]
    pub fn key(&self) -> Key {
        self.key
    }
}

impl std::fmt::Debug for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Record({:?} in {:?}, {} B)", self.id(), self.topic, self.bytes.len())
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// The fields before the sealed part.
pub(crate) fn header(
    format: u8,
    topic: TopicId,
    origin: NodeId,
    sent_at: Stamp,
    salt: u32,
) -> [u8; HEADER] {
    let mut bytes = [format; HEADER];
    bytes[TOPIC_AT..SENT_AT].copy_from_slice(&topic.0);
    bytes[SENT_AT..SALT_AT].copy_from_slice(&sent_at.0.to_be_bytes());
    bytes[SALT_AT..ORIGIN_AT].copy_from_slice(&salt.to_be_bytes());
    bytes[ORIGIN_AT..].copy_from_slice(&origin.0);
    bytes
}

#[inline]
fn bare(bytes: &[u8]) -> &[u8] {
    let envelope = match bytes.first() {
        Some(&ENVELOPED) => ENVELOPE,
        Some(&(WITH_PREDECESSOR | WITH_STRAGGLER)) => ENVELOPE + PREDECESSOR,
        _ => 0,
    };
    bytes.get(envelope..).unwrap_or(bytes)
}

#[inline]
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the header is whole")
}

pub(crate) fn nonce(header: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(field(header, SENT_AT))
}
