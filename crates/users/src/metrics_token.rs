//! A token that reads `/metrics` and nothing else.
//!
//! It follows from the node's key and the admin token, and tells nothing of either. So it is kept
//! nowhere, ends with the admin token, and cannot come back from a backup.

use base::Identity;
use parking_lot::RwLock;

use super::users::hash;
use crate::Token;

pub fn metrics_token(identity: &Identity, admin: &Token) -> Token {
    Token(MetricsToken::new(identity, &hash(&admin.0)).token.into_inner().to_string())
}

pub struct MetricsToken {
    key: [u8; 32],
    token: RwLock<blake3::Hash>,
}

impl MetricsToken {
    pub(super) fn new(identity: &Identity, admin_hash: &str) -> Self {
        let key = blake3::derive_key("ledgerpost metrics token", &identity.seed()[..]);
        let new = Self { key, token: RwLock::new([0; 32].into()) };
        new.follow(admin_hash);
        new
    }

    pub(super) fn follow(&self, admin_hash: &str) {
        *self.token.write() = blake3::keyed_hash(&self.key, admin_hash.as_bytes());
    }

    /// The admin token is revoked, and there may be no other to follow.
    pub(super) fn end(&self) {
        self.follow(&Token::generate().0);
    }

    /// Hashes are compared in constant time.
    pub fn is(&self, token: &str) -> bool {
        blake3::Hash::from_hex(token).is_ok_and(|it| it == *self.token.read())
    }
}
