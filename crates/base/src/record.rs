//! Topics and sealed records. Only those who know a topic's name can read or write in it.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | format, 1 |
//! | 16 | topic id |
//! | 8 | `sent_at`, big-endian |
//! | 4 | salt; with `sent_at`, the nonce |
//! | 32 | origin |
//! | rest | AES-256-GCM-SIV of (sender's length, sender, payload), over the fields above |

use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MessageId, NodeId, Stamp, TopicId, short_hash};

pub const MAX_TOPIC: usize = 255;
pub const MAX_SENDER: usize = 64;
pub const MAX_PAYLOAD: usize = 64 << 10;
pub const MAX_RECORD: usize = MIN_RECORD + MAX_SENDER + MAX_PAYLOAD;

const FORMAT: u8 = 1;
const TOPIC_AT: usize = 1;
const SENT_AT: usize = 17;
const SALT_AT: usize = 25;
const ORIGIN_AT: usize = 29;
const HEADER: usize = 61;
const TAG: usize = 16;
const MIN_RECORD: usize = HEADER + 1 + TAG;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("a topic is 1 to {MAX_TOPIC} bytes of UTF-8")]
    Topic,
    #[error("a sender's name is at most {MAX_SENDER} bytes")]
    Sender,
    #[error("a payload is at most {MAX_PAYLOAD} bytes")]
    Payload,
    #[error("not a record of format {FORMAT}")]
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

/// A message before sealing. Equal drafts seal to equal records, so a retry is the same message.
#[derive(Clone, Copy, Debug)]
pub struct Draft<'a> {
    pub origin: NodeId,
    pub sent_at: Stamp,
    /// Tells apart messages that are otherwise equal.
    pub salt: u32,
    pub sender: &'a str,
    pub payload: &'a [u8],
}

/// An opened record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub key: Key,
    pub origin: NodeId,
    pub sender: String,
    pub payload: Bytes,
}

/// A topic's name with the id and key that derive from it. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Topic(Arc<TopicParts>);

#[derive(Debug)]
struct TopicParts {
    name: String,
    id: TopicId,
    key: LessSafeKey,
}

impl Topic {
    pub fn new(name: &str) -> Result<Self, RecordError> {
        if name.is_empty() || name.len() > MAX_TOPIC {
            return Err(RecordError::Topic);
        }
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("ledgerpost 1 topic key"));
        let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
        let secret: [u8; 32] = hasher.update(name.as_bytes()).finalize().into();
        let key = UnboundKey::new(&AES_256_GCM_SIV, &secret).expect("the key has 32 bytes");
        let id = TopicId(short_hash(&secret));
        Ok(Self(Arc::new(TopicParts { name: name.to_owned(), id, key: LessSafeKey::new(key) })))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn id(&self) -> TopicId {
        self.0.id
    }

    pub fn seal(&self, draft: Draft<'_>) -> Result<Record, RecordError> {
        self.seal_in(&mut BytesMut::new(), draft)
    }

    /// Takes the record's bytes from the spare capacity of `room`, which must be empty. Records that
    /// lie end to end are much cheaper for another core to read.
    pub fn seal_in(&self, room: &mut BytesMut, draft: Draft<'_>) -> Result<Record, RecordError> {
        if draft.sender.len() > MAX_SENDER {
            return Err(RecordError::Sender);
        }
        if draft.payload.len() > MAX_PAYLOAD {
            return Err(RecordError::Payload);
        }
        room.reserve(MIN_RECORD + draft.sender.len() + draft.payload.len());
        room.extend_from_slice(&header(self.0.id, draft.origin, draft.sent_at, draft.salt));
        room.extend_from_slice(&[draft.sender.len() as u8]);
        room.extend_from_slice(draft.sender.as_bytes());
        room.extend_from_slice(draft.payload);
        let (header, body) = room.split_at_mut(HEADER);
        let tag = self.0.key.seal_in_place_separate_tag(nonce(header), Aad::from(&*header), body);
        room.extend_from_slice(tag.expect("the body is short enough to seal").as_ref());
        Record::parse(room.split().freeze())
    }

    /// `None` if the record was not sealed for this topic.
    pub fn open(&self, record: &Record) -> Option<Message> {
        let (header, sealed) = record.bytes.split_at(HEADER);
        let mut body = sealed.to_vec();
        let plain = self.0.key.open_in_place(nonce(header), Aad::from(header), &mut body).ok()?;
        let (start, end) = (1 + usize::from(plain[0]), plain.len());
        let sender = str::from_utf8(plain.get(1..start)?).ok()?.to_owned();
        let payload = Bytes::from(body).slice(start..end);
        Some(Message { key: record.key(), origin: record.origin(), sender, payload })
    }
}

/// A sealed message, as relays and stores see it. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Record {
    id: MessageId,
    bytes: Bytes,
}

impl Record {
    /// Checks the shape of `bytes` and hashes them.
    pub fn parse(bytes: Bytes) -> Result<Self, RecordError> {
        Self::with_id(MessageId(short_hash(&bytes)), bytes)
    }

    /// Like [`Record::parse`], for bytes whose hash is already known.
    pub fn with_id(id: MessageId, bytes: Bytes) -> Result<Self, RecordError> {
        if !(MIN_RECORD..=MAX_RECORD).contains(&bytes.len()) || bytes[0] != FORMAT {
            return Err(RecordError::Malformed);
        }
        Ok(Self { id, bytes })
    }

    /// A record that nobody can open, or tell from a real one. `noise` is 17 to 65,536 random bytes.
    pub fn decoy(topic: TopicId, origin: NodeId, sent_at: Stamp, salt: u32, noise: &[u8]) -> Self {
        let bytes = [&header(topic, origin, sent_at, salt), noise].concat();
        Self::parse(bytes.into()).expect("the noise is as long as a sealed body")
    }

    pub fn id(&self) -> MessageId {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn topic(&self) -> TopicId {
        TopicId(field(&self.bytes, TOPIC_AT))
    }

    pub fn sent_at(&self) -> Stamp {
        Stamp(u64::from_be_bytes(field(&self.bytes, SENT_AT)))
    }

    pub fn origin(&self) -> NodeId {
        NodeId(field(&self.bytes, ORIGIN_AT))
    }

    pub fn key(&self) -> Key {
        Key { sent_at: self.sent_at(), id: self.id }
    }
}

impl std::fmt::Debug for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Record({:?} in {:?}, {} B)", self.id, self.topic(), self.bytes.len())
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
fn header(topic: TopicId, origin: NodeId, sent_at: Stamp, salt: u32) -> [u8; HEADER] {
    let mut bytes = [FORMAT; HEADER];
    bytes[TOPIC_AT..SENT_AT].copy_from_slice(&topic.0);
    bytes[SENT_AT..SALT_AT].copy_from_slice(&sent_at.0.to_be_bytes());
    bytes[SALT_AT..ORIGIN_AT].copy_from_slice(&salt.to_be_bytes());
    bytes[ORIGIN_AT..].copy_from_slice(&origin.0);
    bytes
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the header is whole")
}

fn nonce(header: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(field(header, SENT_AT))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draft(payload: &[u8]) -> Draft<'_> {
        Draft { origin: NodeId([7; 32]), sent_at: Stamp(9), salt: 1, sender: "ada", payload }
    }

    #[test]
    fn only_the_name_opens_a_record() {
        let topic = Topic::new("general").unwrap();
        let record = topic.seal(draft(b"hello")).unwrap();
        let message = topic.open(&record).unwrap();
        assert_eq!((&*message.sender, &*message.payload), ("ada", &b"hello"[..]));
        assert_eq!((record.topic(), record.sent_at()), (topic.id(), Stamp(9)));
        assert_eq!(Topic::new("other").unwrap().open(&record), None);
        assert_eq!(topic.seal(draft(b"hello")).unwrap(), record);
    }

    #[test]
    fn any_changed_byte_is_noticed() {
        let topic = Topic::new("general").unwrap();
        let record = topic.seal(draft(b"hello")).unwrap();
        for at in 0..record.bytes().len() {
            let mut bytes = record.bytes().to_vec();
            bytes[at] ^= 1;
            assert_eq!(Record::parse(bytes.into()).ok().and_then(|r| topic.open(&r)), None);
        }
    }

    #[test]
    fn limits_are_exact() {
        let topic = Topic::new(&"x".repeat(MAX_TOPIC)).unwrap();
        assert!(topic.seal(draft(&[0; MAX_PAYLOAD])).is_ok());
        assert_eq!(topic.seal(draft(&[0; MAX_PAYLOAD + 1])), Err(RecordError::Payload));
        assert!(Topic::new("").is_err() && Topic::new(&"x".repeat(MAX_TOPIC + 1)).is_err());
    }
}
