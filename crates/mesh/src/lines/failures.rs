//! The tries that have failed lately, and may have arrived.
//!
//! Keepers and streams take tries within [`REARRIVAL`] for one. A stream that began between a failed
//! try and such a retry would never get the message, so the retry waits. A failed try can also arrive long
//! after it has failed, so a retry [says](store::retry_of) that it is one.

use std::time::Duration;

use base::{Instant, Key, Now};
use hashlink::LinkedHashMap;
use store::REARRIVAL;

/// Keepers' arrival clocks differ a little.
const PAUSE: Duration = REARRIVAL.saturating_add(Duration::from_millis(500));
/// No queue holds a failed try for longer.
const MEMORY: Duration = Duration::from_secs(60);
/// No node takes a stamp that is further ahead of its clock.
const MAX_LEAD: Duration = Duration::from_secs(12);
const MAX_FAILED: usize = 1 << 16;

#[derive(Clone, Copy)]
pub struct Failure {
    at: Instant,
    /// How many tries in a row have waited, and then run out of time.
    cut_short: u8,
    /// How many of the message's tries have failed. It wraps.
    pub count: u8,
}

impl Failure {
    pub fn retry_due(self) -> Instant {
        self.at + PAUSE
    }

    /// Whether a retry that has waited is to be refused, so that the next need not wait, and has all its time.
    pub fn is_hopeless(self) -> bool {
        self.cut_short >= 2
    }
}

pub struct Failures {
    /// Oldest first.
    noted: LinkedHashMap<Key, Failure>,
    /// Tries may have failed unnoted until then, as in an earlier run.
    since: Instant,
}

impl Failures {
    pub fn new(now: Instant) -> Self {
        Self { noted: LinkedHashMap::new(), since: now }
    }

    pub fn get(&self, key: Key) -> Option<Failure> {
        self.noted.get(&key).copied()
    }

    /// The failure to assume for a message that may have been tried before these notes begin.
    pub fn unnoted(&self, now: Now, key: Key) -> Option<Failure> {
        let age = (now.wall - key.sent_at).max(key.sent_at - now.wall).saturating_add(MAX_LEAD);
        let is_older = age >= MEMORY.min(now.instant - self.since);
        is_older.then_some(Failure { at: self.since, cut_short: 0, count: 1 })
    }

    /// Notes the failure that has followed the `last`.
    pub fn note(&mut self, now: Instant, key: Key, last: Option<Failure>, is_cut_short: bool) {
        let (cut_short, count) = last.map_or((0, 0), |it| (it.cut_short, it.count));
        let cut_short = if is_cut_short { cut_short + 1 } else { 0 };
        self.noted.insert(key, Failure { at: now, cut_short, count: count.wrapping_add(1) });
        if self.noted.len() > MAX_FAILED
            && let Some((_, Failure { at, .. })) = self.noted.pop_front()
        {
            self.since = at;
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while self.noted.front().is_some_and(|it| now - it.1.at > MEMORY) {
            self.noted.pop_front();
        }
        if self.noted.is_empty() {
            self.noted.shrink_to_fit();
        }
    }
}
