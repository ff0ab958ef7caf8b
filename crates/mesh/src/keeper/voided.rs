//! The retries that we have refused for their time, and that their origins may have called void.
//!
//! A void message is sent again as another. So an earlier try that was still in some queue must stay
//! refused, whatever our clock shows when it comes.

use base::{Key, Set, codec};
use hashlink::LinkedHashMap;

use crate::wire::frame::Attempt;

const MAX_KEPT: usize = 1 << 14;

pub struct Voided {
    /// Each with the nonce of the latest attempt that was refused. Oldest first.
    refused: LinkedHashMap<Key, u64>,
    unsaved: Set<Key>,
}

impl Voided {
    /// `saved` is what [`Self::take_save`] has left.
    pub fn new(saved: &[(Vec<u8>, Vec<u8>)]) -> Self {
        let rows = saved.iter().map(|it| codec::decode(&it.0).ok().zip(codec::decode(&it.1).ok()));
        Self { refused: rows.flatten().collect(), unsaved: Set::default() }
    }

    pub fn on_refused(&mut self, key: Key, attempt: Attempt) {
        if self.bars(key, attempt) {
            return;
        }
        self.refused.insert(key, u64::from_le_bytes(attempt.nonce));
        self.unsaved.insert(key);
        if self.refused.len() > MAX_KEPT {
            self.unsaved.extend(self.refused.pop_front().map(|it| it.0));
        }
    }

    pub fn take_save(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let key = self.unsaved.pop()?;
        Some((codec::encode(&key), self.refused.get(&key).map(codec::encode)))
    }

    /// Only a later attempt of the same life shows that the origin still wants the message.
    pub fn bars(&self, key: Key, attempt: Attempt) -> bool {
        let nonce = u64::from_le_bytes(attempt.nonce);
        self.refused
            .get(&key)
            .is_some_and(|&refused| nonce >> 32 != refused >> 32 || nonce <= refused)
    }
}
