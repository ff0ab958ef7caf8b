//! The log's secret, its topics, and the messages in them.
//!
//! A message is a nonce, and then a [`Content`] under AES-256-GCM. Only a holder of the secret reads or
//! writes one, so a leaked node key reaches no account.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base::{Identity, MAX_PAYLOAD, Stamp, codec};
use serde::{Deserialize, Serialize};

use super::Id;
use super::handover::Handover;

/// A message is stored once two of so many topics have it, and a whole read is of two.
pub const TOPICS: usize = 3;
/// The bytes of the records in one message, each with its length.
pub const MAX_RECORD: usize = MAX_PAYLOAD - 128;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Key {
    /// Names the topics. It follows from the first node's key, so that a folder which has lost all else
    /// finds that there is a log.
    pub log: Id,
    pub(super) secret: Secret,
    /// The network had no record before. Zero if this secret has replaced another, or may have.
    pub made: Stamp,
    /// Those that it has replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) former: Vec<Secret>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Secret(pub(super) Id);

#[derive(Default, Serialize, Deserialize)]
pub struct Content {
    pub records: Vec<Vec<u8>>,
    /// With this message, all that had been stored by that time has been published again since.
    pub renewal: Option<Stamp>,
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "super::record::if_present"
    )]
    pub handover: Option<Handover>,
}

impl Key {
    pub fn new(identity: &Identity, secret: [u8; 32], made: Stamp) -> Self {
        Self {
            log: Self::log_of(identity),
            secret: Secret(client::Id(secret)),
            made,
            former: Vec::new(),
        }
    }

    /// Whether its topics follow from this node's key.
    pub fn is_of(&self, identity: &Identity) -> bool {
        self.log == Self::log_of(identity)
    }

    pub(super) fn log_of(identity: &Identity) -> Id {
        client::Id(blake3::derive_key("ledgerpost users' log", &identity.seed()[..]))
    }

    /// It only names the topics of this `log`.
    pub(super) fn naming(log: Id) -> Self {
        Self { log, secret: Secret(super::ADMIN), made: Stamp(0), former: Vec::new() }
    }

    pub fn topics(&self) -> [String; TOPICS] {
        std::array::from_fn(|number| self.topic(number))
    }

    /// The topic of what siblings tell each other besides the log.
    pub fn notes_topic(&self) -> String {
        self.topic(TOPICS)
    }

    fn topic(&self, number: usize) -> String {
        blake3::keyed_hash(&self.log.0, &[number as u8]).to_string()
    }

    /// Tells keys apart, and gives no secret away.
    pub fn id(&self) -> Id {
        self.secret.id()
    }

    pub fn has_replaced(&self, other: &Self) -> bool {
        self.former.contains(&other.secret)
    }

    /// The same key, as the successor of `old` too.
    pub fn replacing(mut self, old: &[Self]) -> Self {
        for secret in old.iter().flat_map(|it| it.former.iter().chain([&it.secret])) {
            if *secret != self.secret && !self.former.contains(secret) {
                self.former.push(*secret);
            }
        }
        self
    }

    /// The seed of the first key of Web Push, so that siblings which make that at once make the same. Its first bit is
    /// clear, so that it is a scalar of P-256.
    pub fn push_seed(&self) -> [u8; 32] {
        let mut seed = self.secret.derive("ledgerpost users' push key");
        seed[0] &= 0x7f;
        seed
    }

    /// The seed of a user's next account, once that with the `old` key has moved and ended this `stay`. The old key
    /// is then erased, so neither the secret nor an export gives the next by itself.
    pub fn next_account_seed(&self, old: Id, stay: rooms::Stay) -> [u8; 32] {
        let key = self.secret.derive("ledgerpost users' next account");
        blake3::keyed_hash(&key, &[old.0, stay.0].concat()).into()
    }

    pub fn seal(&self, content: &Content) -> Vec<u8> {
        self.secret.seal(codec::encode(content))
    }

    pub fn open(&self, message: &[u8]) -> Option<Content> {
        decode(&self.secret.open(message)?)
    }

    /// The same for a message under a secret that it has replaced, with the id of that.
    pub fn open_former(&self, message: &[u8]) -> Option<(Id, Content)> {
        self.former.iter().find_map(|it| Some((it.id(), decode(&it.open(message)?)?)))
    }

    pub fn seal_note(&self, note: Vec<u8>) -> Vec<u8> {
        self.secret.for_notes().seal(note)
    }

    pub fn open_note(&self, message: &[u8]) -> Option<Vec<u8>> {
        [&self.secret].into_iter().chain(&self.former).find_map(|it| it.for_notes().open(message))
    }
}

fn decode(bytes: &[u8]) -> Option<Content> {
    codec::decode_prefix(bytes).ok().map(|(content, _)| content)
}

impl Secret {
    pub(super) fn id(&self) -> Id {
        client::Id(self.derive("ledgerpost users' key id"))
    }

    /// The nonce follows from the content, so that no restore can repeat one for another.
    pub(super) fn seal(&self, bytes: Vec<u8>) -> Vec<u8> {
        self.seal_with(self.nonce("ledgerpost users' nonce", &bytes), bytes)
    }

    pub(super) fn nonce(&self, purpose: &str, bytes: &[u8]) -> [u8; NONCE_LEN] {
        *blake3::keyed_hash(&self.derive(purpose), bytes)
            .as_bytes()
            .first_chunk()
            .expect("it is longer")
    }

    /// No other content may ever get this `nonce`.
    pub(super) fn seal_with(&self, nonce: [u8; NONCE_LEN], mut bytes: Vec<u8>) -> Vec<u8> {
        self.cipher()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a message is short");
        [&nonce[..], &bytes].concat()
    }

    pub(super) fn open(&self, message: &[u8]) -> Option<Vec<u8>> {
        let (nonce, sealed) = message.split_first_chunk()?;
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let length = self.cipher().open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }

    fn for_notes(&self) -> Self {
        Self(client::Id(self.derive("ledgerpost users' notes")))
    }

    fn cipher(&self) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &self.derive("ledgerpost users' seal"));
        LessSafeKey::new(key.expect("it has 32 bytes"))
    }

    fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.0.0)
    }
}
