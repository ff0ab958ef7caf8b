//! Signatures that are bound to one network and one purpose.
//!
//! They are checked by the rules of ZIP 215, under which a batch and a single check always agree.

use std::cell::RefCell;
use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};

use base::{Identity, Map, NetworkId, Signature, codec};
use ed25519_zebra::{VerificationKeyBytes, batch};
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
    RevokeSerials,
    Offer,
    Complain,
    Found,
    Revoke,
    Endorsement,
    Exhibit,
    Farewell,
    Attribute,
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

/// Signatures by their hashes.
type Unchecked = Map<[u8; 16], batch::Item>;

pub struct Verifier<'a> {
    pub charter: &'a Charter,
    pub network: NetworkId,
    remembered: &'a Remembered,
    /// While set, signatures are only gathered here.
    gathered: Option<RefCell<Unchecked>>,
}

impl<'a> Verifier<'a> {
    pub fn new(charter: &'a Charter, remembered: &'a Remembered) -> Self {
        Self { charter, network: charter.network(), remembered, gathered: None }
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
        if self.remembered.lock().contains(&hash) {
            return Ok(());
        }
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        let item = batch::Item::from((VerificationKeyBytes::from(signer), signature, &message));
        match &self.gathered {
            Some(gathered) => _ = gathered.borrow_mut().insert(hash, item),
            None => {
                item.verify_single().map_err(|_| Error::BadSignature)?;
                self.remembered.extend([hash]);
            }
        }
        Ok(())
    }

    /// Whether `checks` pass, with all the signatures that they ask for checked together.
    pub fn together(&self, checks: impl FnOnce(&Verifier) -> Result<(), Error>) -> bool {
        let gathering = Verifier { gathered: Some(RefCell::default()), ..*self };
        if checks(&gathering).is_err() {
            return false;
        }
        let (mut batch, mut hashes) = (batch::Verifier::new(), Vec::new());
        for (hash, item) in gathering.gathered.into_iter().flat_map(RefCell::into_inner) {
            batch.queue(item);
            hashes.push(hash);
        }
        let weights = Weights(blake3::Hasher::new().update(hashes.as_flattened()).finalize_xof());
        let are_good = hashes.is_empty() || batch.verify(weights).is_ok();
        if are_good {
            self.remembered.extend(hashes);
        }
        are_good
    }
}

impl Remembered {
    fn lock(&self) -> MutexGuard<'_, HashSet<[u8; 16]>> {
        self.0.lock().expect("no holder panics")
    }

    fn extend(&self, hashes: impl IntoIterator<Item = [u8; 16]>) {
        let mut remembered = self.lock();
        if remembered.len() >= MAX_REMEMBERED {
            remembered.clear();
        }
        remembered.extend(hashes);
    }
}

/// The random weights of a batch. They are a hash of all that it holds, so no signer can aim at them.
struct Weights(blake3::OutputReader);

impl rand_core::TryRng for Weights {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for Weights {}

/// The first `N` bytes of a hash.
pub fn digest<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("at most 32 bytes are asked for")
}
