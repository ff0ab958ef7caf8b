//! A token that reads `/metrics` and nothing else.
//!
//! It follows from the node's key and the admin token, and tells nothing of either. So it is kept
//! nowhere, ends with the admin token, and cannot come back from a backup.

use base::Identity;
use parking_lot::RwLock;

use crate::Token;
use crate::log::{Id, hash};

pub fn metrics_token(identity: &Identity, admin: &Token) -> Token {
    Token(MetricsToken::new(identity, hash(&admin.0)).token.into_inner().to_string())
}

pub struct MetricsToken {
    key: [u8; 32],
    token: RwLock<blake3::Hash>,
}

impl MetricsToken {
    pub(super) fn new(identity: &Identity, admin_hash: Id) -> Self {
        let key = blake3::derive_key("ledgerpost metrics token", &identity.seed()[..]);
        let new = Self { key, token: RwLock::new([0; 32].into()) };
        new.follow(Some(admin_hash));
        new
    }

    /// With no admin token that holds, it is one that nobody has.
    pub(super) fn follow(&self, admin_hash: Option<Id>) {
        let text = admin_hash.map_or_else(|| Token::generate().0, |it| it.to_string());
        *self.token.write() = blake3::keyed_hash(&self.key, text.as_bytes());
    }

    /// Hashes are compared in constant time.
    pub fn is(&self, token: &str) -> bool {
        blake3::Hash::from_hex(token).is_ok_and(|it| it == *self.token.read())
    }
}
