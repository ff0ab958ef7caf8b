//! A retry waits until it can arrive anew.
//!
//! Keepers and streams take tries within [`REARRIVAL`] for one. A stream that began between a failed
//! try and such a retry would never get the message. A failed try can also arrive long after it has failed,
//! so a retry [says](store::retry_of) that it is one.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, Key, Map, Now, Record, TopicId};
use hashlink::LinkedHashMap;
use store::REARRIVAL;

use crate::api::{Call, DEADLINE};
use crate::wire::bundle::Bundle;

/// Keepers' arrival clocks differ a little.
const PAUSE: Duration = REARRIVAL.saturating_add(Duration::from_millis(500));
/// No queue holds a failed try for longer.
const MEMORY: Duration = Duration::from_secs(60);
/// No node takes a stamp that is further ahead of its clock.
const MAX_LEAD: Duration = Duration::from_secs(12);
const MAX_FAILED: usize = 1 << 16;

pub struct Retry {
    pub call: Call,
    pub record: Record,
    pub deadline: Instant,
    /// How many tries in a row before it have waited too, and then run out of time.
    pub cut_short: u8,
}

impl Retry {
    /// Whether it is to be refused, so that the next try need not wait, and has all its time.
    pub fn is_hopeless(&self) -> bool {
        self.cut_short >= 2
    }
}

pub struct Retries {
    /// The tries that have failed lately and may have arrived, oldest first. In another chapter, a retry is new anyway.
    failed: LinkedHashMap<(TopicId, Key), Failure>,
    /// Tries may have failed unnoted until then, as in an earlier run.
    unnoted: Instant,
    /// The messages that may have had such a try, or one that is forgotten. Each with when it came, oldest first.
    announced: LinkedHashMap<Key, Instant>,
    /// By when they are due.
    waiting: BTreeMap<(Instant, Call), Retry>,
    /// When the last of those is due, by a user's session and the place. Its later publishes wait as long.
    last_due: Map<(u64, TopicId), Instant>,
}

struct Failure {
    at: Instant,
    cut_short: u8,
    /// How many of the message's tries have failed. It wraps.
    count: u8,
}

impl Retries {
    pub fn new(now: Instant) -> Self {
        Self {
            failed: LinkedHashMap::new(),
            unnoted: now,
            announced: LinkedHashMap::new(),
            waiting: BTreeMap::new(),
            last_due: Map::default(),
        }
    }

    pub fn on_failed(&mut self, now: Instant, record: &Record, cut_short: u8) {
        let count = self.failed_tries(record).unwrap_or(0).wrapping_add(1);
        self.failed.insert((record.topic(), record.key()), Failure { at: now, cut_short, count });
        if self.failed.len() > MAX_FAILED
            && let Some((_, Failure { at, .. })) = self.failed.pop_front()
        {
            self.unnoted = at;
        }
    }

    fn failed_tries(&self, record: &Record) -> Option<u8> {
        let noted = self.failed.get(&(record.topic(), record.key())).map(|it| it.count);
        noted.or(self.announced.contains_key(&record.key()).then_some(1))
    }

    /// Has `bundle` say if it has a retry.
    pub fn mark(&self, mut bundle: Bundle) -> Bundle {
        if let Some(failed) = bundle.iter().find_map(|it| self.failed_tries(it)) {
            bundle.mark_retry(failed);
        }
        bundle
    }

    /// The publish of this message that comes next may not be its first try. It counts as a retry, unless any
    /// earlier try would be noted.
    pub fn announce(&mut self, now: Now, key: Key) {
        let age = (now.wall - key.sent_at).max(key.sent_at - now.wall).saturating_add(MAX_LEAD);
        if age >= MEMORY.min(now.instant - self.unnoted) {
            self.announced.insert(key, now.instant);
        }
    }

    /// Gives `record` back, unless it must wait.
    pub fn admit(
        &mut self,
        now: Instant,
        call: Call,
        record: Record,
        deadline: Instant,
    ) -> Option<Record> {
        let failure = self.failed.get(&(record.topic(), record.key()));
        let unnoted = self.announced.contains_key(&record.key()).then_some(self.unnoted);
        let own = failure.map(|it| it.at).or(unnoted).map(|at| at + PAUSE);
        let sender = (call.session, record.topic());
        let Some(due) = own.max(self.last_due.get(&sender).copied()).filter(|it| *it > now) else {
            return Some(record);
        };
        // The node's own sessions carry many senders.
        if call.user() != 0 {
            self.last_due.insert(sender, due);
        }
        let cut_short = failure.filter(|it| now - it.at <= PAUSE).map_or(0, |it| it.cut_short);
        self.waiting.insert((due, call), Retry { call, record, deadline, cut_short });
        None
    }

    pub fn next_wake(&self) -> Instant {
        self.waiting.first_key_value().map_or(Instant::MAX, |it| it.0.0)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Retry> {
        self.waiting.first_entry().filter(|it| it.key().0 <= now).map(|it| it.remove())
    }

    /// The next that is due, if it is of the same user's session as `first`, and `add` takes its record.
    pub fn take_follower(
        &mut self,
        now: Instant,
        first: Call,
        add: impl FnOnce(&Record) -> bool,
    ) -> Option<Call> {
        let entry = self.waiting.first_entry().filter(|it| it.key().0 <= now)?;
        let next = entry.get();
        let follows = first.user() != 0 && next.call.session == first.session;
        (follows && !next.is_hopeless() && add(&next.record)).then(|| entry.remove().call)
    }

    pub fn tick(&mut self, now: Instant) {
        while self.failed.front().is_some_and(|it| now - it.1.at > MEMORY) {
            self.failed.pop_front();
        }
        self.last_due.retain(|_, due| *due > now);
        // It may wait for its turn, and then for its answer.
        while self.announced.front().is_some_and(|it| now - *it.1 > 2 * DEADLINE) {
            self.announced.pop_front();
        }
        if self.announced.is_empty() {
            self.announced.shrink_to_fit();
        }
        if self.failed.is_empty() {
            self.last_due.shrink_to_fit();
            self.failed.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{NodeId, Stamp};

    use super::*;

    #[test]
    fn a_publish_counts_as_a_retry_whenever_an_earlier_try_could_be_unnoted() {
        let second = Duration::from_secs(1);
        let is_marked = |(run_s, age_s): (u32, u32)| {
            let now = Now { instant: Instant(0) + run_s * second, wall: Stamp(1 << 50) };
            let sent_at = now.wall - age_s * second;
            let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), sent_at, 0, &[0; 20]);
            let mut retries = Retries::new(Instant(0));
            retries.announce(now, record.key());
            retries.failed_tries(&record).is_some()
        };
        assert_eq!([(1, 0), (6, 15), (30, 20), (3600, 70)].map(is_marked), [true; 4]);
        assert_eq!([(20, 0), (3600, 20)].map(is_marked), [false; 2]);
    }
}
