//! The messages that a topic holds before the traffic starts.
//!
//! One node publishes them in order, and the plan decides their payloads. So any machine can check
//! them, and that a page lacks none, without keeping anything.

use fastrand::Rng;

use crate::Seen;
use crate::payload;
use crate::plan::{Plan, random};

/// The number in the first one's payload. No publish of the traffic has one so high.
const FIRST: u32 = 1 << 31;

impl Plan {
    /// How many the topic starts with: what a retention's traffic leaves, up to the workload's limit.
    pub fn past_count(&self, topic: u32) -> u32 {
        let traffic = &self.workload.traffic;
        let share = f64::from(topic + 1).powf(-traffic.topic_skew) / self.topic_weights;
        let left = traffic.publishes_per_s * share * mesh::RETENTION.as_secs_f64();
        let long = traffic.long_past.messages * u32::from(topic < traffic.long_past.topics);
        let most = traffic.past_messages.max(long);
        if topic < traffic.topics { most.min(left.round() as u32) } else { 0 }
    }

    /// The topics whose past this honest node publishes.
    pub fn past_topics(&self, node: u32) -> impl Iterator<Item = u32> {
        let own =
            (node..self.workload.traffic.topics).step_by(self.workload.network.nodes as usize);
        own.take_while(|&topic| self.past_count(topic) > 0)
    }

    /// Their payloads, oldest first.
    pub fn past(&self, topic: u32) -> impl Iterator<Item = String> {
        (0..self.past_count(topic)).map(move |index| {
            let mut text = String::new();
            payload::write(FIRST + index, topic, self.past_len(topic, index), &mut text);
            text
        })
    }

    /// Which of them has this payload, if any.
    pub fn past_index(&self, topic: u32, bytes: &[u8]) -> Option<u32> {
        payload::number(bytes)?.checked_sub(FIRST).filter(|&index| {
            index < self.past_count(topic)
                && payload::is_intact(bytes, FIRST + index, topic, self.past_len(topic, index))
        })
    }

    /// Whether a page skips some of them. It may reach the topic's first message, and its last.
    pub fn lacks_past(&self, topic: u32, page: &[Seen<'_>], [first, last]: [bool; 2]) -> bool {
        let count = self.past_count(topic);
        let held: Vec<u32> =
            page.iter().filter_map(|it| self.past_index(topic, it.payload)).collect();
        let Some((&oldest, &newest)) = held.first().zip(held.last()) else {
            return count > 0 && first && (last || !page.is_empty());
        };
        let start = if first { 0 } else { oldest };
        let end = if last || held.len() < page.len() { count } else { newest + 1 };
        !held.into_iter().eq(start..end)
    }

    fn past_len(&self, topic: u32, index: u32) -> u32 {
        let seed = self.workload.seed ^ (u64::from(topic) << 32 | u64::from(index));
        random::payload_len(self.workload.traffic.payload_bytes, &mut Rng::with_seed(seed).fork())
    }
}
