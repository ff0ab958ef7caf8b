//! The libraries' primitives, in the shapes that rooms use: BLAKE3, AES-256-GCM-SIV, and HPKE
//! (RFC 9180) to an account's key.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base::{Identity, MessageId, codec};
use bytes::Bytes;
use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand_core::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{AccountId, KeyId};

const ENCAPSULATED: usize = 32;

/// All of a driver's randomness, so that a seed replays.
pub struct Rng(chacha20::ChaCha20Rng);

impl Rng {
    pub fn new(seed: [u8; 32]) -> Self {
        Self(SeedableRng::from_seed(seed))
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill_bytes(&mut bytes);
        bytes
    }
}

pub(crate) fn derive(purpose: &str, value: &impl Serialize) -> [u8; 32] {
    blake3::derive_key(purpose, &codec::encode(value))
}

pub(crate) fn hash(purpose: &str, value: &impl Serialize) -> MessageId {
    MessageId(*derive(purpose, value).first_chunk().expect("a hash has 32 bytes"))
}

/// It stays out of logs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub fn id(&self) -> KeyId {
        KeyId(hash("ledgerpost 3 room key id", self))
    }

    pub fn seal(&self, mut plain: Vec<u8>, rng: &mut Rng) -> Bytes {
        let nonce: [u8; NONCE_LEN] = rng.bytes();
        let sealed =
            self.cipher().seal_in_place_append_tag((&nonce).into(), Aad::empty(), &mut plain);
        sealed.expect("a packet is short enough to seal");
        [&nonce[..], &plain].concat().into()
    }

    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = sealed.split_first_chunk::<NONCE_LEN>()?;
        let mut body = body.to_vec();
        let plain = self.cipher().open_in_place(Nonce::from(nonce), Aad::empty(), &mut body);
        Some(plain.ok()?.to_vec())
    }

    /// [`seal_to`] with the same bytes each time: *Encrypt-with-Hash*, of Bellare, Boldyreva and O'Neill
    /// (CRYPTO 2007). That is safe only if the plain text cannot be guessed, and the hash covers all of
    /// it and the reader. See journal/rooms-review-of-key-copies.md.
    pub(crate) fn seal_itself_to(&self, to: AccountId, purpose: &str) -> Option<Bytes> {
        let mut rng = Rng::new(derive("ledgerpost 3 room key copy", &(self, to)));
        seal_to(to, purpose, &self.0, &mut rng)
    }

    fn cipher(&self) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &derive("ledgerpost 3 room cipher", self));
        LessSafeKey::new(key.expect("the key has 32 bytes"))
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// `None` if `to` is not a usable key.
pub fn seal_to(to: AccountId, purpose: &str, plain: &[u8], rng: &mut Rng) -> Option<Bytes> {
    let key = Deserializable::from_bytes(&to.0.exchange_key()?).ok()?;
    let (mode, info) = (&OpModeS::Base, purpose.as_bytes());
    let sealed =
        hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(mode, &key, info, plain, &[], &mut rng.0);
    let (encapsulated, body) = sealed.ok()?;
    Some([&encapsulated.to_bytes()[..], &body].concat().into())
}

pub(crate) fn open_as(key: &Identity, purpose: &str, sealed: &[u8]) -> Option<Vec<u8>> {
    let (encapsulated, body) = sealed.split_at_checked(ENCAPSULATED)?;
    let encapsulated = Deserializable::from_bytes(encapsulated).ok()?;
    let key = Deserializable::from_bytes(&key.exchange_secret()).ok()?;
    let (mode, info) = (&OpModeR::Base, purpose.as_bytes());
    hpke::single_shot_open::<Aead, Kdf, Kem>(mode, &key, &encapsulated, info, body, &[]).ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_secret_seals_itself_repeatably_and_shares_no_ephemeral_key_with_another_or_across_readers()
    {
        let mut ephemeral = BTreeSet::new();
        for (secret, reader) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            let (secret, reader) = (Secret([secret; 32]), Identity::from_seed([reader; 32]));
            let seal = || secret.seal_itself_to(AccountId::of(&reader), "test").unwrap();
            assert_eq!(seal(), seal());
            assert_eq!(open_as(&reader, "test", &seal()).unwrap(), secret.0);
            assert!(ephemeral.insert(seal().slice(..ENCAPSULATED)));
        }
    }
}
