//! Signing keys, and the secret that any two nodes share.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::signature::Ed25519KeyPair;
use ed25519_dalek::{SigningKey, VerifyingKey};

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
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(bytes, &signature).is_ok())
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
    fn a_signature_binds_signer_and_bytes() {
        let [a, b] = [1, 2].map(|n| Identity::from_seed([n; 32]));
        let signature = a.sign(b"one");
        assert!(a.id().verify(b"one", &signature));
        assert!(!a.id().verify(b"two", &signature));
        assert!(!b.id().verify(b"one", &signature));
    }
}
