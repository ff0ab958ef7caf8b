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
    /// By the start of their message's id.
    newer: HashMap<[u8; 8], Count>,
    older: HashMap<[u8; 8], Count>,
}

#[derive(Default)]
struct Count {
    /// Those that were not refused,
    tries: u16,
    /// but the first stays if some keeper may hold the message.
    is_kept: bool,
    /// One that was refused had left this node.
    has_left: bool,
}

impl Tries {
    /// Returns whether this try counts, and whether an earlier one may have left.
    pub fn add(&mut self, now: Instant, message: MessageId) -> (bool, bool) {
        if now - self.began > RETRY_WINDOW || self.newer.len() >= GENERATION {
            (self.began, self.older) = (now, std::mem::take(&mut self.newer));
        }
        let id = start(message);
        let count =
            self.newer.entry(id).or_insert_with(|| self.older.remove(&id).unwrap_or_default());
        count.tries = count.tries.saturating_add(1);
        (counts(count.tries), count.tries > 1 || count.has_left)
    }

    /// A try has been refused. Returns whether something that had counted no longer does.
    pub fn take_back(&mut self, message: MessageId, may_be_kept: bool, has_left: bool) -> bool {
        let id = start(message);
        let Some(count) = self.newer.get_mut(&id).or(self.older.get_mut(&id)) else {
            return !may_be_kept;
        };
        count.is_kept |= may_be_kept;
        count.has_left |= has_left;
        if count.tries <= u16::from(count.is_kept) {
            return false;
        }
        count.tries -= 1;
        counts(count.tries + 1)
    }
}

fn counts(number: u16) -> bool {
    number == 1 || number > TRIES_FOR_ONE
}

fn start(message: MessageId) -> [u8; 8] {
    *message.0.first_chunk().expect("an id has 16 bytes")
}
