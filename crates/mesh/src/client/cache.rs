//! The newest messages of the topics that this node's users read often.
//!
//! It never decides what a page holds: a quorum still lists the keys. It only spares the keepers
//! sending records that are already here.

use std::time::Duration;

use base::{Instant, Map, Message, TopicId};

/// The messages kept of one topic.
pub const MAX_CACHED: usize = 64;
const MAX_WEIGHT: usize = 8 << 20;
/// A topic that is not read for this long is dropped.
const LIFE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Cache {
    topics: Map<TopicId, Shelf>,
    weight: usize,
    /// Goes round the topics, to find those that have lapsed.
    hand: usize,
}

struct Shelf {
    read: Instant,
    /// Most topics are read only once, so messages are kept from the second read on.
    wanted: bool,
    /// In key order.
    messages: Vec<Message>,
}

const SHELF_WEIGHT: usize = 2 * size_of::<(TopicId, Shelf)>();

fn weight(message: &Message) -> usize {
    2 * size_of::<Message>() + message.payload.len()
}

impl Cache {
    /// Notes a read of a topic's latest page, and returns what is here of it, in key order.
    pub fn read(&mut self, now: Instant, topic: TopicId) -> Vec<Message> {
        if let Some(shelf) = self.topics.get_mut(&topic) {
            (shelf.read, shelf.wanted) = (now, true);
            return shelf.messages.clone();
        }
        self.topics.insert(topic, Shelf { read: now, wanted: false, messages: Vec::new() });
        self.weight += SHELF_WEIGHT;
        self.make_room();
        Vec::new()
    }

    /// Keeps a message, if its topic is wanted and it is among the newest.
    pub fn offer(&mut self, topic: TopicId, message: &Message) {
        let Some(shelf) = self.topics.get_mut(&topic).filter(|shelf| shelf.wanted) else { return };
        let Err(at) = shelf.messages.binary_search_by_key(&message.key, |it| it.key) else {
            return;
        };
        shelf.messages.insert(at, message.clone());
        self.weight += weight(message);
        if shelf.messages.len() > MAX_CACHED {
            self.weight -= weight(&shelf.messages.remove(0));
        }
        self.make_room();
    }

    pub fn tick(&mut self, now: Instant) {
        for _ in 0..self.topics.len().div_ceil(64) {
            self.hand = (self.hand + 1) % self.topics.len();
            if now - self.topics[self.hand].read > LIFE {
                self.remove(self.hand);
            }
        }
        if self.topics.is_empty() {
            self.topics.shrink_to_fit();
        }
    }

    /// Drops the least recently read of the next few topics, as often as it takes.
    fn make_room(&mut self) {
        while self.weight > MAX_WEIGHT {
            self.hand = (self.hand + 8) % self.topics.len();
            let few = (self.hand..self.hand + 8).map(|at| at % self.topics.len());
            self.remove(few.min_by_key(|&at| self.topics[at].read).expect("there are eight"));
        }
    }

    fn remove(&mut self, at: usize) {
        let (_, shelf) = self.topics.swap_remove_index(at).expect("it is within the table");
        self.weight -= SHELF_WEIGHT + shelf.messages.iter().map(weight).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, NodeId, Stamp};

    use super::*;

    #[test]
    fn it_keeps_the_newest_of_topics_read_twice_within_its_weight_and_then_lapses() {
        let (mut cache, payload) = (Cache::default(), bytes::Bytes::from(vec![0; 4000]));
        let message = |at| Message {
            key: Key::first_at(Stamp(at)),
            origin: NodeId([0; 32]),
            sender: String::new(),
            payload: payload.clone(),
        };
        for number in 0..100 {
            let (now, topic) = (Instant(number.into()), TopicId([number; 16]));
            cache.read(now, topic);
            cache.offer(topic, &message(1000));
            assert!(cache.read(now, topic).is_empty());
            (0..100).for_each(|at| cache.offer(topic, &message(at)));
            let times = cache.read(now, topic).into_iter().map(|it| it.key.sent_at.0);
            assert!(times.eq(100 - MAX_CACHED as u64..100) && cache.weight <= MAX_WEIGHT);
        }
        (0..1000).for_each(|_| cache.tick(Instant(1000) + LIFE));
        assert_eq!((cache.topics.len(), cache.weight), (0, 0));
    }
}
