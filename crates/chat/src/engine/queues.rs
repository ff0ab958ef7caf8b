//! An account's calls that change a room, or its settings there, take effect in the order in which they came.
//!
//! The driver keeps the order of what it is given. But a call may first wait for a read, and then begin again. So
//! while one does, the account's later calls in that room queue behind it.

use std::collections::{HashMap, VecDeque};

use rooms::AccountId;
use rooms::text::SHORT_ID;

use super::Errand;
use crate::call::Call;
use crate::names::{digits, link};

/// Of one account in one room.
const MAX_QUEUED: usize = 256;

/// With the first digits of the room's id, which all its names have. The node may have yet to learn of the room.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key(AccountId, String);

impl Key {
    /// `None` for a call whose effect does not depend on its order.
    pub fn of(account: AccountId, call: &Call) -> Option<Self> {
        use Call::{Locate, MarkRead, Refresh, Typing, Upload};
        let is_free = call.only_reads()
            || matches!(
                call,
                Locate { .. } | MarkRead { .. } | Refresh { .. } | Typing { .. } | Upload { .. }
            );
        let room = call.room().filter(|_| !is_free)?;
        let digits = digits(link(room).map_or(room, |it| it.0));
        Some(Self(account, digits.chars().take(SHORT_ID).collect()))
    }
}

/// A read that holds a queue up.
#[derive(Clone)]
pub struct Hold {
    pub key: Key,
    /// So many calls had come to the queue when it began.
    arrivals: u64,
}

#[derive(Default)]
pub struct Queues(HashMap<Key, Queue, base::Hasher>);

#[derive(Default)]
struct Queue {
    holds: usize,
    errands: VecDeque<Errand>,
    arrivals: u64,
    /// The room's log has been read since so many had come, so none of them needs another read before a refusal.
    covered: u64,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_held(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn is_full(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|it| it.errands.len() >= MAX_QUEUED)
    }

    /// To a queue that [is held](Self::is_held).
    pub fn push(&mut self, key: &Key, errand: Errand) {
        let queue = self.0.get_mut(key).expect("it is held");
        queue.errands.push_back(errand);
        queue.arrivals += 1;
    }

    pub fn hold(&mut self, key: Key) -> Hold {
        let queue = self.0.entry(key.clone()).or_default();
        queue.holds += 1;
        Hold { key, arrivals: queue.arrivals }
    }

    /// The calls must then be [taken](Self::pop). It `has_read_log` if that was new, and whole.
    pub fn end(&mut self, hold: &Hold, has_read_log: bool) {
        let queue = self.0.get_mut(&hold.key).expect("it is held");
        queue.holds -= 1;
        queue.covered = queue.covered.max(if has_read_log { hold.arrivals } else { 0 });
    }

    /// The next call, unless the queue is held. With it comes whether the log has been read since it came.
    pub fn pop(&mut self, key: &Key) -> Option<(Errand, bool)> {
        let queue = self.0.get_mut(key).filter(|it| it.holds == 0)?;
        let is_covered = queue.arrivals - (queue.errands.len() as u64) < queue.covered;
        let next = queue.errands.pop_front();
        if next.is_none() {
            self.0.remove(key);
        }
        Some((next?, is_covered))
    }
}
