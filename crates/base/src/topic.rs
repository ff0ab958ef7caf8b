//! Topics, and the messages that are signed and sealed for them.
//!
//! Only those who know a topic's name can read or write in it, and only in their own node's name.
//! A record seals an [attestation](crate::attestation), the sender's length, the sender and the
//! payload. Its id covers them all, so a record with its signature spoiled or taken off is another
//! record, which hides nothing.

use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use arrayvec::ArrayVec;
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, UnboundKey};
use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use bytes::{Bytes, BytesMut};

use crate::attestation::{self, Attestation, Claim, Hash, MAX_ATTESTATION, MAX_BATCH};
use crate::record::{HEADER, SIGNED, TAG, UNSIGNED, header, nonce};
use crate::{Identity, Key, NetworkId, NodeId, Record, RecordError, Stamp, TopicId, short_hash};
use crate::{MAX_PAYLOAD, MAX_SENDER, MAX_TOPIC, Predecessor};

/// A message before sealing.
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
    /// Whether `origin` signed it. If not, anybody who knows the topic may have written it.
    pub verified: bool,
    pub predecessor: Option<Predecessor>,
}

/// A topic's name with the id and key that derive from it. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Topic(Arc<TopicParts>);

#[derive(Debug)]
struct TopicParts {
    name: String,
    id: TopicId,
    secret: [u8; 32],
    /// Made at its first use, since it is large and most topics are quiet.
    key: OnceLock<Box<LessSafeKey>>,
    /// Whether its history may go back to before records were signed.
    has_unsigned: bool,
    is_part: bool,
}

impl Topic {
    /// A topic of a network whose charter has format 1. It is the same on all such networks.
    pub fn new(name: &str) -> Result<Self, RecordError> {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("ledgerpost 1 topic key"));
        Self::derive(&mut blake3::Hasher::new_from_context_key(&CONTEXT), name, true)
    }

    /// A topic of any later network. A list of guessed names opens only the network it was made for.
    pub fn bound_to(network: &NetworkId, name: &str) -> Result<Self, RecordError> {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("ledgerpost 2 topic key"));
        Self::derive(blake3::Hasher::new_from_context_key(&CONTEXT).update(&network.0), name, false)
    }

    fn derive(
        hasher: &mut blake3::Hasher,
        name: &str,
        has_unsigned: bool,
    ) -> Result<Self, RecordError> {
        if name.is_empty() || name.len() > MAX_TOPIC {
            return Err(RecordError::Topic);
        }
        let secret: [u8; 32] = hasher.update(name.as_bytes()).finalize().into();
        Ok(Self::keyed(name, secret, has_unsigned, None))
    }

    fn keyed(name: &str, secret: [u8; 32], has_unsigned: bool, part: Option<TopicId>) -> Self {
        let (name, key, is_part) = (name.to_owned(), OnceLock::new(), part.is_some());
        let id = part.unwrap_or_else(|| TopicId(short_hash(&secret)));
        Self(Arc::new(TopicParts { name, id, secret, key, has_unsigned, is_part }))
    }

    fn key(&self) -> &LessSafeKey {
        let key = || UnboundKey::new(&AES_256_GCM_SIV, &self.0.secret).expect("it has 32 bytes");
        self.0.key.get_or_init(|| Box::new(LessSafeKey::new(key())))
    }

    /// Only those of its messages that are kept under `id`: a chapter's, or its own.
    pub fn part(&self, id: TopicId) -> Self {
        Self::keyed(self.name(), self.0.secret, self.0.has_unsigned, Some(id))
    }

    /// The part of `topic` that lists its chapters. Keepers write it, so it needs no name to open.
    pub fn contents(topic: TopicId) -> Self {
        let id = topic.contents();
        Self::keyed("", blake3::derive_key("ledgerpost 2 contents", &id.0), true, Some(id))
    }

    pub fn is_part(&self) -> bool {
        self.0.is_part
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn id(&self) -> TopicId {
        self.0.id
    }

    /// Signs `draft` alone. Equal drafts then seal to equal records, so a retry is the same message.
    pub fn seal(&self, draft: Draft<'_>, signer: &Identity) -> Result<Record, RecordError> {
        let mut batch = Batch::default();
        batch.add(self.clone(), draft)?;
        Ok(batch.seal(signer, &mut BytesMut::new()).remove(0))
    }

    /// A record of format 1, as release 0.1.0 wrote them.
    pub fn seal_unsigned(&self, draft: Draft<'_>) -> Result<Record, RecordError> {
        let mut content = Vec::new();
        draft.write_content(&mut content)?;
        Ok(self.encrypt(&mut BytesMut::new(), &draft.header(UNSIGNED, self), None, &content))
    }

    fn encrypt(
        &self,
        room: &mut BytesMut,
        header: &[u8; HEADER],
        attestation: Option<Attestation>,
        content: &[u8],
    ) -> Record {
        room.reserve(HEADER + MAX_ATTESTATION + content.len() + TAG);
        room.extend_from_slice(header);
        attestation.inspect(|it| it.write(room));
        room.extend_from_slice(content);
        let (nonce, body) = (nonce(header), &mut room[HEADER..]);
        let tag = self.key().seal_in_place_separate_tag(nonce, Aad::from(header), body);
        room.extend_from_slice(tag.expect("the body is short enough to seal").as_ref());
        Record::parse(room.split().freeze()).expect("the draft was within the limits")
    }

    /// `None` if the record was not sealed for this topic, or its signature is not its origin's.
    pub fn open(&self, record: &Record) -> Option<Message> {
        self.accept(record, self.decrypt(record)?)
    }

    /// The same for each of `records`, but cheaper, since their signatures are checked together.
    pub fn open_all<'a>(&self, records: impl Iterator<Item = &'a Record>) -> Vec<Option<Message>> {
        let all: Vec<_> = records.map(|record| (record, self.decrypt(record))).collect();
        attestation::check_together(all.iter().filter_map(|it| it.1.as_ref()?.1));
        all.into_iter().map(|(record, plain)| self.accept(record, plain?)).collect()
    }

    fn accept(&self, record: &Record, (content, claim): (Bytes, Option<Claim>)) -> Option<Message> {
        let start = 1 + usize::from(*content.first()?);
        let sender = str::from_utf8(content.get(1..start)?).ok()?.to_owned();
        let (key, origin, payload) = (record.key(), record.origin(), content.slice(start..));
        let (verified, predecessor) = (claim.is_some(), record.predecessor());
        let message = Message { key, origin, sender, payload, verified, predecessor };
        claim.map_or(self.0.has_unsigned, |claim| claim.holds()).then_some(message)
    }

    fn decrypt(&self, record: &Record) -> Option<(Bytes, Option<Claim>)> {
        let (header, sealed) = record.bare().split_at(HEADER);
        let mut body = sealed.to_vec();
        let plain = self.key().open_in_place(nonce(header), Aad::from(header), &mut body).ok()?;
        let (mut range, mut claim) = (0..plain.len(), None);
        if header[0] == SIGNED {
            let (attestation, content) = Attestation::read(plain)?;
            let leaf = attestation::leaf(&self.0.secret, header, content);
            range.start = range.end - content.len();
            claim = Some(attestation.claim(record.origin(), leaf));
        }
        Some((Bytes::from(body).slice(range), claim))
    }
}

impl Draft<'_> {
    fn header(&self, format: u8, topic: &Topic) -> [u8; HEADER] {
        header(format, topic.id(), self.origin, self.sent_at, self.salt)
    }

    fn write_content(&self, out: &mut Vec<u8>) -> Result<(), RecordError> {
        if self.sender.len() > MAX_SENDER {
            return Err(RecordError::Sender);
        }
        if self.payload.len() > MAX_PAYLOAD {
            return Err(RecordError::Payload);
        }
        out.reserve(1 + self.sender.len() + self.payload.len());
        out.push(self.sender.len() as u8);
        out.extend_from_slice(self.sender.as_bytes());
        out.extend_from_slice(self.payload);
        Ok(())
    }
}

/// Drafts that will share a signature. A record's id depends on the whole batch, so a message that
/// may have to be sealed again must be [sealed alone](Topic::seal).
#[derive(Default)]
pub struct Batch {
    drafts: Vec<(Topic, [u8; HEADER], Range<usize>)>,
    contents: Vec<u8>,
}

impl Batch {
    pub fn is_full(&self) -> bool {
        self.drafts.len() == MAX_BATCH
    }

    /// # Panics
    /// If the batch is full.
    pub fn add(&mut self, topic: Topic, draft: Draft<'_>) -> Result<(), RecordError> {
        assert!(!self.is_full());
        let (start, header) = (self.contents.len(), draft.header(SIGNED, &topic));
        draft.write_content(&mut self.contents)?;
        self.drafts.push((topic, header, start..self.contents.len()));
        Ok(())
    }

    /// Empties the batch, in the order that it was filled. The records take their bytes from the spare
    /// capacity of `room`: those that lie end to end are much cheaper for another core to read.
    pub fn seal(&mut self, signer: &Identity, room: &mut BytesMut) -> ArrayVec<Record, MAX_BATCH> {
        if self.drafts.is_empty() {
            return ArrayVec::new();
        }
        let Self { drafts, contents } = self;
        let leaf = |(topic, header, range): &(Topic, [u8; HEADER], Range<usize>)| {
            attestation::leaf(&topic.0.secret, header, &contents[range.clone()])
        };
        let leaves: ArrayVec<Hash, MAX_BATCH> = drafts.iter().map(leaf).collect();
        let signed = drafts.drain(..).zip(attestation::attest(signer, &leaves));
        let records = signed.map(|((topic, header, range), attestation)| {
            topic.encrypt(room, &header, Some(attestation), &contents[range])
        });
        let records = records.collect();
        contents.clear();
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static ORIGIN: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([7; 32]));

    fn draft(payload: &[u8]) -> Draft<'_> {
        Draft { origin: ORIGIN.id(), sent_at: Stamp(9), salt: 1, sender: "ada", payload }
    }

    fn general() -> Topic {
        Topic::bound_to(&NetworkId([1; 32]), "general").unwrap()
    }

    fn full_batch(topic: &Topic, draft: Draft<'_>) -> ArrayVec<Record, MAX_BATCH> {
        let mut batch = Batch::default();
        (0..MAX_BATCH as u32)
            .for_each(|salt| batch.add(topic.clone(), Draft { salt, ..draft }).unwrap());
        batch.seal(&ORIGIN, &mut BytesMut::new())
    }

    #[test]
    fn only_the_name_on_the_same_network_opens_a_record() {
        let record = general().seal(draft(b"hello"), &ORIGIN).unwrap();
        let message = general().open(&record).unwrap();
        assert_eq!((&*message.sender, &*message.payload), ("ada", &b"hello"[..]));
        assert!(message.verified);
        assert_eq!((record.topic(), record.sent_at()), (general().id(), Stamp(9)));
        for other in [
            Topic::bound_to(&NetworkId([1; 32]), "other").unwrap(),
            Topic::bound_to(&NetworkId([2; 32]), "general").unwrap(),
            Topic::new("general").unwrap(),
        ] {
            assert!(other.id() != record.topic() && other.open(&record).is_none());
        }
    }

    /// A retry may come after a restart, or an upgrade.
    #[test]
    fn the_documented_record_keeps_its_id() {
        let record = general().seal(draft(b"hello"), &ORIGIN).unwrap();
        assert_eq!(record.id().to_string(), "46a9bb9557ce91e303871894004d0fc2");
    }

    #[test]
    fn a_forgery_among_records_that_are_opened_together_fails_alone() {
        let (topic, forger) = (general(), Identity::from_seed([8; 32]));
        let seal = |salt| {
            let signer = if salt == 5 { &forger } else { &*ORIGIN };
            topic.seal(Draft { salt, ..draft(b"together") }, signer).unwrap()
        };
        let records: Vec<_> = (0..12).map(seal).collect();
        let opened = topic.open_all(records.iter());
        assert!(opened.iter().map(Option::is_some).eq((0..12).map(|it| it != 5)));
    }

    #[test]
    fn a_record_is_the_same_message_in_any_chapter_and_can_be_put_nowhere_else() {
        let (record, chapter) =
            (general().seal(draft(b"hello"), &ORIGIN).unwrap(), general().id().chapter(b"1"));
        let moved = Record::parse(record.in_chapter(chapter).bytes().clone()).unwrap();
        assert_eq!((moved.key(), moved.origin()), (record.key(), record.origin()));
        assert_eq!(moved.topic(), chapter);
        assert_eq!(general().part(chapter).open(&moved).unwrap(), general().open(&record).unwrap());
        for (place, inner) in [(general().id().contents(), &record), (chapter, &moved)] {
            assert!(Record::parse([&[3][..], &place.0, inner.bytes()].concat().into()).is_err());
        }
    }

    #[test]
    fn any_changed_byte_is_noticed() {
        let record = general().seal(draft(b"hello"), &ORIGIN).unwrap();
        for at in 0..record.bytes().len() {
            let mut bytes = record.bytes().to_vec();
            bytes[at] ^= 1;
            assert_eq!(Record::parse(bytes.into()).ok().and_then(|r| general().open(&r)), None);
        }
    }

    #[test]
    fn knowing_the_name_is_not_enough_to_write_as_another_or_to_change_a_message() {
        let topic = general();
        let forged = topic.seal(draft(b"hello"), &Identity::from_seed([8; 32])).unwrap();
        assert_eq!(topic.open(&forged), None);

        let records = full_batch(&topic, draft(b"hello"));
        assert!(records.iter().all(|it| topic.open(it).is_some_and(|it| it.verified)));
        let (header, sealed) = records[5].bytes().split_at(HEADER);
        let mut plain = sealed.to_vec();
        topic.key().open_in_place(nonce(header), Aad::from(header), &mut plain).unwrap();
        let original = [header, &plain[..plain.len() - TAG]].concat();
        let reseal = |bytes: &[u8]| {
            let (header, body) = bytes.split_first_chunk().unwrap();
            topic.encrypt(&mut BytesMut::new(), header, None, body)
        };
        assert_eq!(reseal(&original), records[5]);
        for at in 1..original.len() {
            let mut changed = original.clone();
            changed[at] ^= 1;
            let changed = reseal(&changed);
            assert!(changed.id() != records[5].id() && topic.open(&changed).is_none(), "byte {at}");
        }
    }

    #[test]
    fn an_unsigned_record_opens_only_on_an_old_network_and_is_not_verified() {
        let verdict = |topic: Topic| {
            topic.open(&topic.seal_unsigned(draft(b"hello")).unwrap()).map(|it| it.verified)
        };
        assert_eq!([Topic::new("general").unwrap(), general()].map(verdict), [Some(false), None]);
    }

    #[test]
    fn a_predecessor_changes_neither_a_message_nor_where_it_is_kept() {
        let (topic, key) = (general(), Key::first_at(Stamp(7)));
        let home = topic.seal(draft(b"hello"), &ORIGIN).unwrap();
        for record in [home.clone(), home.in_chapter(topic.id().chapter(b""))] {
            let named = Record::parse(record.after(key).unwrap().bytes().clone()).unwrap();
            let message = Message { predecessor: Some(key.into()), ..topic.open(&home).unwrap() };
            assert_eq!((named.topic(), topic.open(&named)), (record.topic(), Some(message)));
            assert_eq!(named.out_of_chapter(), record.out_of_chapter().and(home.after(key)));
            let older = Record::parse([&[5], &named.bytes()[1..]].concat().into()).unwrap();
            assert_eq!(topic.open(&older), topic.open(&named));
        }
        let mut elsewhere = home.after(key).unwrap().bytes().to_vec();
        elsewhere[1] ^= 1;
        assert_eq!(Record::parse(elsewhere.into()), Err(RecordError::Malformed));
    }

    #[test]
    fn the_largest_record_is_sealed_and_one_byte_more_is_refused() {
        let topic = Topic::new(&"x".repeat(MAX_TOPIC)).unwrap();
        let largest = Draft { sender: &"x".repeat(MAX_SENDER), ..draft(&[0; MAX_PAYLOAD]) };
        let largest = full_batch(&topic, largest)[0].in_chapter(topic.id().chapter(b""));
        assert_eq!(largest.bytes().len(), crate::MAX_RECORD);
        assert_eq!(largest.after(Key::MIN), None);
        assert_eq!(topic.seal(draft(&[0; MAX_PAYLOAD + 1]), &ORIGIN), Err(RecordError::Payload));
        assert!(Topic::new("").is_err() && Topic::new(&"x".repeat(MAX_TOPIC + 1)).is_err());
    }
}
