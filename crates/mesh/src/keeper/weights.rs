//! Which topics weigh on this store, and which go on in chapters.

use std::time::Duration;

use base::{Instant, Map, Stamp, TopicId};
use store::{Condition, Expiry, Holdings};

use crate::wire::chapter::Load;

/// Topics that are weighed. The lighter half makes way.
const MAX_TOPICS: usize = 4096;
/// What the log takes for a record, beside its bytes.
const OVERHEAD: u64 = 104;
/// A topic that is past its limit is reported again after this share of it.
const ALARMS: u64 = 16;
const EXPIRY_PERIOD: Duration = Duration::from_secs(5);

/// The bytes of one topic or chapter at which a store of `max_bytes` wants it to go on elsewhere.
/// It falls to next to nothing at nine tenths, where allowances begin to refuse publishes.
pub fn chapter_limit(max_bytes: u64, used: u64) -> u64 {
    let room = (max_bytes - max_bytes / 10).saturating_sub(used);
    (room / 8).clamp(max_bytes / 2048, max_bytes / 16)
}

/// A topic that is kept here, and should not be.
#[derive(Clone, Copy, Debug)]
pub struct Alarm {
    pub topic: TopicId,
    pub limit: u64,
    /// A lower one, if one operator's allowance calls for that.
    pub narrow: u64,
    /// It has brought so many bytes in so much time.
    pub bytes: u64,
    pub took: Duration,
}

pub struct Weights {
    topics: Map<TopicId, Weight>,
    /// The lists of chapters that are here, and when each one's last pointer counts as stored.
    contents: Map<TopicId, Stamp>,
    /// No limit is higher.
    largest: u64,
    next_expiry: Instant,
}

struct Weight {
    bytes: u64,
    since: Instant,
    /// Its bytes at the last alarm or at the start, and when that was.
    alarmed: (u64, Instant),
    narrow: u64,
}

impl Weight {
    fn new(now: Instant, bytes: u64) -> Self {
        Self { bytes, since: now, alarmed: (bytes, now), narrow: u64::MAX }
    }
}

impl Weights {
    pub fn new(now: Instant, holdings: Holdings, last_stored: Stamp, largest: u64) -> Self {
        let topics = holdings.heavy.into_iter().map(|(id, bytes)| (id, Weight::new(now, bytes)));
        let contents = holdings.contents.into_iter().map(|id| (id, last_stored));
        Self { topics: topics.collect(), contents: contents.collect(), largest, next_expiry: now }
    }

    /// False only if this store has no pointer to a chapter of `topic`.
    pub fn has_chapters(&self, topic: TopicId) -> bool {
        !self.contents.is_empty()
            && !topic.is_contents()
            && self.contents.contains_key(&topic.contents())
    }

    /// Returns whether it is the first of those `contents`.
    pub fn on_pointer(&mut self, contents: TopicId, stored_at: Stamp) -> bool {
        let is_first = !self.contents.contains_key(&contents);
        let last = self.contents.entry(contents).or_default();
        *last = stored_at.max(*last);
        is_first
    }

    pub fn on_stored(
        &mut self,
        now: Instant,
        log: &Condition,
        topic: TopicId,
        len: usize,
    ) -> Option<Alarm> {
        if self.topics.len() >= MAX_TOPICS {
            self.topics.sort_by(|_, a, _, b| b.bytes.cmp(&a.bytes));
            self.topics.truncate(MAX_TOPICS / 2);
        }
        let (limit, has_chapters) = (self.limit(log), self.has_chapters(topic));
        let weight = self.topics.entry(topic).or_insert_with(|| Weight::new(now, 0));
        weight.bytes += len as u64 + OVERHEAD;
        let bytes = weight.bytes - weight.alarmed.0;
        let least = limit.min(weight.narrow);
        let is_due = (weight.bytes >= least || has_chapters) && bytes >= least / ALARMS;
        (is_due && !topic.is_chapter()).then(|| {
            let (_, since) = std::mem::replace(&mut weight.alarmed, (weight.bytes, now));
            Alarm { topic, limit, narrow: weight.narrow, bytes, took: now - since }
        })
    }

    pub fn narrow(&mut self, topic: TopicId, size: u64) {
        self.topics.entry(topic).and_modify(|weight| weight.narrow = size);
    }

    pub fn load(&self, log: &Condition, topic: TopicId) -> Load {
        let bytes = self.topics.get(&topic).map_or(0, |it| it.bytes);
        let free = u128::from(log.max_bytes.saturating_sub(log.bytes)) * 1000;
        let free = free.checked_div(log.max_bytes.into()).filter(|_| log.fault.is_none());
        Load { bytes, limit: self.limit(log), free: free.unwrap_or(0) as u16 }
    }

    /// Forgets expired pointers, and weights that are a retention old.
    pub fn expire(&mut self, now: Instant, expiry: Expiry) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_PERIOD;
            self.contents.retain(|_, stored_at| *stored_at >= expiry.horizon());
            self.topics.retain(|_, weight| now - weight.since < expiry.retention);
        }
    }

    fn limit(&self, log: &Condition) -> u64 {
        chapter_limit(log.max_bytes, log.bytes).min(self.largest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_topic_is_found_among_many_and_sooner_on_a_full_store() {
        let (heavy, now) = (TopicId([0xff; 16]), Instant(0));
        for (used, expected) in [(0, 1000), (12_000_000, 300), (16_000_000, 8)] {
            let log = Condition { bytes: used, max_bytes: 16_000_000, ..Condition::default() };
            let mut weights = Weights::new(now, Holdings::default(), Stamp(0), u64::MAX);
            let mut light = (0_u128..).map(|it| TopicId(it.to_le_bytes()));
            let messages = (1..).find(|_| {
                for topic in light.by_ref().take(20) {
                    assert!(weights.on_stored(now, &log, topic, 896).is_none());
                }
                weights.on_stored(now, &log, heavy, 896).is_some()
            });
            assert_eq!(messages, Some(expected));
            assert!(weights.topics.len() <= MAX_TOPICS);
        }
    }
}
