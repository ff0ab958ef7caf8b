//! Signing keys, and the secret that any two nodes share.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::signature::{self, Ed25519KeyPair};
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{SigningKey, VerifyingKey};

use crate::signers::Signer;
use crate::{NodeId, OperatorId, Signature};

/// An Ed25519 key pair: a node's, or an operator's.
#[derive(Clone)]
pub struct Identity {
    key: SigningKey,
    /// The same secret, in a library that signs in half the time.
    signer: Arc<Ed25519KeyPair>,
    /// And for X25519.
    exchange: Arc<PrivateKey>,
}

impl Identity {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = SigningKey::from_bytes(&seed);
        let exchange = PrivateKey::from_private_key(&X25519, &key.to_scalar_bytes());
        let exchange = Arc::new(exchange.expect("any 32 bytes are a key"));
        let signer = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a key");
        Self { key, signer: Arc::new(signer), exchange }
    }

    /// The private key.
    pub fn seed(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    pub fn id(&self) -> NodeId {
        NodeId(self.key.verifying_key().to_bytes())
    }

    pub fn operator_id(&self) -> OperatorId {
        OperatorId(self.id().0)
    }

    /// Signs `bytes`, which must start with a tag that names their purpose.
    pub fn sign(&self, bytes: &[u8]) -> Signature {
        Signature(self.signer.sign(bytes).as_ref().try_into().expect("a signature has 64 bytes"))
    }

    /// The same private key, for X25519.
    pub fn exchange_secret(&self) -> [u8; 32] {
        self.key.to_scalar_bytes()
    }

    /// The X25519 secret shared with `peer`, hashed. `None` if `peer` is not a usable key.
    pub fn shared_key(&self, peer: &NodeId) -> Option<[u8; 32]> {
        let public = UnparsedPublicKey::new(&X25519, peer.exchange_key()?);
        let derive = |point: &[u8]| Ok(blake3::derive_key("ledgerpost 1 shared key", point));
        agree(&self.exchange, public, (), derive).ok()
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Identity({:?})", self.id())
    }
}

impl NodeId {
    /// The same public key, for X25519. `None` if it is not a usable key.
    pub fn exchange_key(&self) -> Option<[u8; 32]> {
        let key = VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())?;
        Some(key.to_montgomery().to_bytes())
    }

    pub fn verify(&self, bytes: &[u8], signature: &Signature) -> bool {
        if self.is_weak() {
            return false;
        }
        let key = signature::UnparsedPublicKey::new(&signature::ED25519, &self.0);
        match Signer::if_frequent(self) {
            Some(signer) => signer.verify(bytes, signature),
            None => key.verify(bytes, &signature.0).is_ok(),
        }
    }

    /// Whether it is a point of small order, for which anybody can sign.
    pub(crate) fn is_weak(&self) -> bool {
        static WEAK: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
        // A point and its negative differ only in the top bit.
        let mut y = self.0;
        y[31] &= 0x7f;
        let is_reduced = y[0] < 0xed || y[1..31] != [0xff; 30] || y[31] != 0x7f;
        !is_reduced || WEAK.contains(&y)
    }
}

impl OperatorId {
    pub fn verify(&self, bytes: &[u8], signature: &Signature) -> bool {
        NodeId(self.0).verify(bytes, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_derive_one_key_that_a_third_does_not() {
        let [a, b, c] = [1, 2, 3].map(|n| Identity::from_seed([n; 32]));
        assert_eq!(a.shared_key(&b.id()), b.shared_key(&a.id()));
        assert_ne!(a.shared_key(&b.id()), c.shared_key(&b.id()));
        assert_eq!(a.shared_key(&NodeId([0; 32])), None);
    }

    #[test]
    fn no_form_of_a_weak_key_verifies_anything() {
        let above_the_prime = [0xed, 0xee].map(|low| {
            let mut y = [0xff; 32];
            y[0] = low;
            y
        });
        let mut anybodys = Signature([0; 64]);
        anybodys.0[0] = 1;
        for mut key in EIGHT_TORSION.map(|it| it.compress().0).into_iter().chain(above_the_prime) {
            for _ in 0..2 {
                key[31] ^= 0x80;
                assert!(VerifyingKey::from_bytes(&key).unwrap().is_weak());
                // Without the check, this signature fits one message in eight or more.
                assert!((0..64).all(|message| !NodeId(key).verify(&[message], &anybodys)));
            }
        }
    }

    #[test]
    fn a_signature_binds_signer_and_bytes() {
        let [a, b] = [1, 2].map(|n| Identity::from_seed([n; 32]));
        let signature = a.sign(b"one");
        assert!(a.id().verify(b"one", &signature));
        assert!(!a.id().verify(b"two", &signature));
        assert!(!b.id().verify(b"one", &signature));
    }
}
