//! Finds the topics that take a large share of this node's recent work, in constant space.

use base::TopicId;
use ledger::Lane;

use crate::wire::frame::Work;

/// A topic with under one part in this many of the work is never hot. One with two parts soon is.
const PARTS: usize = 8;
/// All counts are halved when their total reaches this.
const MEMORY: u16 = 128;
/// A topic is hot with a count above this. So much of a flood gets in among the ordinary work.
const HOT: u16 = 6;

/// Misra and Gries's summary: each count is low by at most a ninth of the total.
#[derive(Default)]
pub struct Heat {
    topics: [u64; PARTS],
    counts: [u16; PARTS],
    total: u16,
}

impl Heat {
    /// Counts one piece of work, whether or not it will be served.
    pub fn note(&mut self, topic: TopicId) -> Lane {
        let free = || self.counts.iter().position(|&count| count == 0);
        match self.place_of(topic).or_else(free) {
            Some(at) => (self.topics[at], self.counts[at]) = (topic.prefix(), self.counts[at] + 1),
            None => self.counts.iter_mut().for_each(|count| *count -= 1),
        }
        self.total += 1;
        if self.total == MEMORY {
            self.total /= 2;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        self.lane(topic)
    }

    /// Counts each record of a request. Its lane is that of the first.
    pub fn note_all(&mut self, work: &Work) -> Lane {
        if let Work::Store(bundle) = work {
            bundle[1..].iter().for_each(|record| _ = self.note(record.topic()));
        }
        self.note(work.topic())
    }

    pub fn lane(&self, topic: TopicId) -> Lane {
        let count = self.place_of(topic).map_or(0, |at| self.counts[at]);
        if count > HOT { Lane::Hot } else { Lane::Ordinary }
    }

    fn place_of(&self, topic: TopicId) -> Option<usize> {
        self.topics.iter().position(|&prefix| prefix == topic.prefix())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_topic_with_a_large_share_is_hot_and_only_while_it_has_it() {
        let (mut heat, mut rng) = (Heat::default(), fastrand::Rng::with_seed(1));
        let topic = |number: u8| TopicId([number; 16]);
        for (percent, expected) in [(50, Lane::Hot), (3, Lane::Ordinary), (95, Lane::Hot)] {
            for turn in 0..5000 {
                let number = if rng.u8(..100) < percent { 1 } else { rng.u8(2..) };
                let lane = heat.note(topic(number));
                assert!(turn < 500 || lane == if number == 1 { expected } else { Lane::Ordinary });
            }
        }
    }
}
