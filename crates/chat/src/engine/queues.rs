//! An account's calls that change a room, or its settings there, take effect in the order in which they came.
//!
//! The driver keeps the order of what it is given. But a call may first wait for a read, and then begin again. So
//! while one does, the account's later calls in that room queue behind it.

use std::collections::{HashMap, VecDeque};

use client::Refusal;
use rooms::text::SHORT_ID;
use rooms::{AccountId, Error};

use super::Errand;
use super::dispatch::Read;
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

/// A read that has ended, with its error if it has failed.
pub type Made = (Read, Option<Error<Refusal>>);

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
    /// The last of each kind. It began after so many calls had come, and so counts for those too.
    reads: Vec<(Made, u64)>,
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

    /// The calls must then be [taken](Self::pop).
    pub fn end(&mut self, hold: &Hold, read: Made) {
        let queue = self.0.get_mut(&hold.key).expect("it is held");
        queue.holds -= 1;
        queue.reads.retain(|it| it.0.0 != read.0);
        queue.reads.push((read, hold.arrivals));
    }

    /// The next call, unless the queue is held, with the reads that have been made since it came.
    pub fn pop(&mut self, key: &Key) -> Option<(Errand, Vec<Made>)> {
        let queue = self.0.get_mut(key).filter(|it| it.holds == 0)?;
        let earlier = queue.arrivals - queue.errands.len() as u64;
        let reads = queue.reads.iter().filter(|it| earlier < it.1).map(|it| it.0.clone()).collect();
        let next = queue.errands.pop_front();
        if next.is_none() {
            self.0.remove(key);
        }
        Some((next?, reads))
    }
}
