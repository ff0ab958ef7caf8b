//! Signatures that are bound to one network and one purpose.

use std::collections::HashSet;
use std::sync::Mutex;

use base::{Identity, NetworkId, NodeId, Signature, codec};
use serde::Serialize;

use crate::{Charter, Error};

/// Good signatures remembered, in about 2 MB at most.
const MAX_REMEMBERED: usize = 100_000;

#[derive(Clone, Copy, Serialize)]
pub enum Purpose {
    Invite,
    Admit,
    List,
    Vote,
    Revoke,
    Offer,
}

pub fn sign(
    key: &Identity,
    network: &NetworkId,
    purpose: Purpose,
    body: &impl Serialize,
) -> Signature {
    key.sign(&message(network, purpose, body))
}

fn message(network: &NetworkId, purpose: Purpose, body: &impl Serialize) -> Vec<u8> {
    let mut bytes = b"ledgerpost 1 membership".to_vec();
    codec::encode_into(&(network, purpose, body), &mut bytes);
    bytes
}

/// Hashes of signatures found good, so that the links which chains share are checked once.
#[derive(Default)]
pub struct Remembered(Mutex<HashSet<[u8; 16]>>);

pub struct Verifier<'a> {
    pub charter: &'a Charter,
    pub network: NetworkId,
    remembered: &'a Remembered,
}

impl<'a> Verifier<'a> {
    pub fn new(charter: &'a Charter, remembered: &'a Remembered) -> Self {
        Self { charter, network: charter.network(), remembered }
    }

    pub fn check(
        &self,
        signer: [u8; 32],
        purpose: Purpose,
        body: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), Error> {
        let message = message(&self.network, purpose, body);
        let hash = digest(&[&signer[..], &signature.0, &message].concat());
        let remembered = || self.remembered.0.lock().expect("no holder panics");
        if remembered().contains(&hash) {
            return Ok(());
        }
        if !NodeId(signer).verify(&message, signature) {
            return Err(Error::BadSignature);
        }
        let mut remembered = remembered();
        if remembered.len() == MAX_REMEMBERED {
            remembered.clear();
        }
        remembered.insert(hash);
        Ok(())
    }
}

/// The first `N` bytes of a hash.
pub fn digest<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("at most 32 bytes are asked for")
}
