//! How often each message has been tried lately, so that a retry does not count again in a quota.

use base::{Instant, MessageId};
use foldhash::HashMap;

use super::clock::RETRY_WINDOW;

/// Each try is work for the network, so those after this many count in full.
const TRIES_FOR_ONE: u16 = 8;
/// Exactly fills a hash table of 2^20 slots. A busier node forgets sooner.
const GENERATION: usize = (1 << 20) / 8 * 7;

#[derive(Default)]
pub struct Tries {
    began: Instant,
    /// Those that were not refused, by the start of their message's id.
    newer: HashMap<[u8; 8], u16>,
    older: HashMap<[u8; 8], u16>,
}

impl Tries {
    /// Returns whether this try counts.
    pub fn add(&mut self, now: Instant, message: MessageId) -> bool {
        if now - self.began > RETRY_WINDOW || self.newer.len() >= GENERATION {
            (self.began, self.older) = (now, std::mem::take(&mut self.newer));
        }
        let id = start(message);
        let tries = self.newer.entry(id).or_insert_with(|| self.older.remove(&id).unwrap_or(0));
        *tries = tries.saturating_add(1);
        counts(*tries)
    }

    /// Returns whether the last try had counted, as that of an unknown message has.
    pub fn take_back(&mut self, message: MessageId) -> bool {
        let id = start(message);
        let Some(tries) = self.newer.get_mut(&id).or(self.older.get_mut(&id)) else { return true };
        counts(std::mem::replace(tries, tries.saturating_sub(1)))
    }
}

fn counts(number: u16) -> bool {
    number == 1 || number > TRIES_FOR_ONE
}

fn start(message: MessageId) -> [u8; 8] {
    *message.0.first_chunk().expect("an id has 16 bytes")
}
