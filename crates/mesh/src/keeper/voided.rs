//! The retries that we have refused for their time, and that their origins may have called void.
//!
//! A void message is sent again as another. So an earlier try that was still in some queue must stay
//! refused, whatever our clock shows when it comes.

use base::Key;
use hashlink::LruCache;

use crate::wire::frame::Attempt;

const MAX_KEPT: usize = 1 << 14;

/// Each with the nonce of the latest attempt that was refused.
pub struct Voided(LruCache<Key, u64>);

impl Default for Voided {
    fn default() -> Self {
        Self(LruCache::new(MAX_KEPT))
    }
}

impl Voided {
    pub fn on_refused(&mut self, key: Key, attempt: Attempt) {
        if !self.bars(key, attempt) {
            self.0.insert(key, u64::from_le_bytes(attempt.nonce));
        }
    }

    /// Only a later attempt of the same life shows that the origin still wants the message.
    pub fn bars(&self, key: Key, attempt: Attempt) -> bool {
        let nonce = u64::from_le_bytes(attempt.nonce);
        self.0.peek(&key).is_some_and(|&refused| nonce >> 32 != refused >> 32 || nonce <= refused)
    }
}
