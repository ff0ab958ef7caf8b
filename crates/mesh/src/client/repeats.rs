//! A retry that came too soon to arrive anew is published once more.
//!
//! Keepers and streams take tries within [`REARRIVAL`] for one. A stream that began between a failed
//! try and such a retry would never get the message.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Record};
use hashlink::LinkedHashMap;
use store::REARRIVAL;

use crate::api::{Call, DEADLINE};

/// Keepers' arrival clocks differ a little.
const PAUSE: Duration = REARRIVAL.saturating_add(Duration::from_secs(1));
const MAX_TRIES: u8 = 3;
const MAX_FAILED: usize = 1 << 16;
const MAX_BYTES: usize = 4 << 20;

pub struct Repeat {
    pub record: Record,
    tries: u8,
}

#[derive(Default)]
pub struct Repeats {
    /// The tries that have failed lately and may be kept, oldest first.
    failed: LinkedHashMap<Key, Failure>,
    /// Each with when it is due, and their bytes.
    waiting: VecDeque<(Instant, Repeat)>,
    bytes: usize,
}

struct Failure {
    at: Instant,
    /// Unless several have failed. One call may try several places, which is no retry.
    only: Option<Call>,
}

impl Repeats {
    pub fn on_failed(&mut self, now: Instant, call: Call, key: Key) {
        let is_only = self.failed.get(&key).is_none_or(|it| it.only == Some(call));
        self.failed.insert(key, Failure { at: now, only: is_only.then_some(call) });
        if self.failed.len() > MAX_FAILED {
            self.failed.pop_front();
        }
    }

    /// Takes a publish that `began` then.
    pub fn on_acknowledged(&mut self, now: Instant, began: Instant, call: Call, record: &Record) {
        let failure = self.failed.remove(&record.key());
        if failure.is_some_and(|it| it.only != Some(call) && began - it.at < PAUSE) {
            self.postpone(now, Repeat { record: record.clone(), tries: 0 });
        }
    }

    pub fn postpone(&mut self, now: Instant, Repeat { record, tries }: Repeat) {
        if tries < MAX_TRIES && self.bytes < MAX_BYTES {
            self.bytes += record.bytes().len();
            self.waiting.push_back((now + PAUSE, Repeat { record, tries: tries + 1 }));
        }
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Repeat> {
        let (_, repeat) = self.waiting.pop_front_if(|it| it.0 <= now)?;
        self.bytes -= repeat.record.bytes().len();
        Some(repeat)
    }

    pub fn tick(&mut self, now: Instant) {
        while self.failed.front().is_some_and(|it| now - it.1.at > PAUSE + DEADLINE) {
            self.failed.pop_front();
        }
        if self.failed.is_empty() {
            self.failed.shrink_to_fit();
        }
    }
}
