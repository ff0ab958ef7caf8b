//! The log's secret, its topics, and the messages in them.
//!
//! A message is a nonce, and then a [`Content`] under AES-256-GCM. Only a holder of the secret reads or
//! writes one, so a leaked node key reaches no account.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base::{Identity, MAX_PAYLOAD, Stamp, codec};
use serde::{Deserialize, Serialize};

use super::Id;

/// A message is stored once two of so many topics have it, and a whole read is of two.
pub const TOPICS: usize = 3;
/// The bytes of the records in one message, each with its length.
pub const MAX_RECORD: usize = MAX_PAYLOAD - 128;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Key {
    /// Names the topics. It follows from the first node's key, so that a folder which has lost all else
    /// finds that there is a log.
    pub log: Id,
    secret: Id,
    /// The network had no record under it before.
    pub made: Stamp,
}

#[derive(Serialize, Deserialize)]
pub struct Content {
    pub records: Vec<Vec<u8>>,
    /// With this message, all that had been stored by that time has been published again since.
    pub renewal: Option<Stamp>,
}

impl Key {
    pub fn new(identity: &Identity, secret: [u8; 32], made: Stamp) -> Self {
        let log = blake3::derive_key("ledgerpost users' log", &identity.seed()[..]);
        Self { log: client::Id(log), secret: client::Id(secret), made }
    }

    pub fn topics(&self) -> [String; TOPICS] {
        std::array::from_fn(|number| blake3::keyed_hash(&self.log.0, &[number as u8]).to_string())
    }

    /// The nonce follows from the content, so that no restore can repeat one for another.
    pub fn seal(&self, content: &Content) -> Vec<u8> {
        let mut bytes = codec::encode(content);
        let digest = blake3::keyed_hash(&self.derive("ledgerpost users' nonce"), &bytes);
        let nonce: [u8; NONCE_LEN] = *digest.as_bytes().first_chunk().expect("it is longer");
        self.cipher()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a message is short");
        [&nonce[..], &bytes].concat()
    }

    pub fn open(&self, message: &[u8]) -> Option<Content> {
        let (nonce, sealed) = message.split_first_chunk()?;
        let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let bytes = self.cipher().open_in_place(nonce, Aad::empty(), &mut sealed).ok()?;
        codec::decode_prefix(bytes).ok().map(|(content, _)| content)
    }

    fn cipher(&self) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &self.derive("ledgerpost users' seal"));
        LessSafeKey::new(key.expect("it has 32 bytes"))
    }

    fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.secret.0)
    }
}
