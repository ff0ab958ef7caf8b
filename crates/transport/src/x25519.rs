//! X25519 for the handshake, from a library that takes a third of the time of `snow`'s own.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

const LENGTH: usize = 32;

/// Holds the node's own key, which would cost as much to set up for each handshake as a new one.
#[derive(Clone)]
pub struct Resolver(Arc<Key>);

impl Resolver {
    pub fn new(secret: &[u8]) -> Self {
        Self(Key::new(secret))
    }

    pub fn secret(&self) -> &[u8] {
        &self.0.secret
    }
}

impl CryptoResolver for Resolver {
    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519)
            .then(|| Box::new(KeyPair { own: self.0.clone(), key: None }) as _)
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

struct Key {
    secret: [u8; LENGTH],
    public: [u8; LENGTH],
    private: PrivateKey,
}

impl Key {
    fn new(secret: &[u8]) -> Arc<Self> {
        let private =
            PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are a key");
        let public = private.compute_public_key().expect("each has a public key");
        let [secret, public] = [secret, public.as_ref()].map(|it| it.try_into().expect("32 bytes"));
        Arc::new(Self { secret, public, private })
    }
}

struct KeyPair {
    own: Arc<Key>,
    /// Until it is set or generated, it has none.
    key: Option<Arc<Key>>,
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        LENGTH
    }

    fn priv_len(&self) -> usize {
        LENGTH
    }

    fn set(&mut self, secret: &[u8]) {
        let is_own = verify_slices_are_equal(secret, &self.own.secret).is_ok();
        self.key = Some(if is_own { self.own.clone() } else { Key::new(secret) });
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = [0; LENGTH];
        rng.try_fill_bytes(&mut secret).map(|()| self.set(&secret))
    }

    fn pubkey(&self) -> &[u8] {
        self.key.as_ref().map_or(&[0; LENGTH], |it| &it.public)
    }

    fn privkey(&self) -> &[u8] {
        self.key.as_ref().map_or(&[0; LENGTH], |it| &it.secret)
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), snow::Error> {
        let key = &self.key.as_ref().ok_or(snow::Error::Dh)?.private;
        agree(key, UnparsedPublicKey::new(&X25519, &public[..LENGTH]), snow::Error::Dh, |shared| {
            out[..LENGTH].copy_from_slice(shared);
            Ok(())
        })
    }
}
