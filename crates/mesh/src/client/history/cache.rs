//! The newest messages of the topics that this node's users have read lately.
//!
//! It never decides what a page holds: a quorum still lists the keys. It only spares the keepers
//! sending records that are already here.

use std::time::Duration;

use base::{Instant, Message, TopicId};
use hashlink::LruCache;

use crate::wire::frame::MAX_CACHED;

const MAX_WEIGHT: usize = 8 << 20;
/// A topic that is not read for this long is dropped.
const LIFE: Duration = Duration::from_secs(120);
/// That is, unless a stream has brought one of its messages within this time. It then stays current for free.
const FOLLOWED: Duration = Duration::from_secs(3600);

pub struct Cache {
    /// In the order of their last reads.
    topics: LruCache<TopicId, Shelf>,
    weight: usize,
}

struct Shelf {
    read: Instant,
    followed: Option<Instant>,
    /// In key order.
    messages: Vec<Message>,
}

const SHELF_WEIGHT: usize = 2 * size_of::<(TopicId, Shelf)>();

fn weight(message: &Message) -> usize {
    2 * size_of::<Message>() + message.payload.len()
}

impl Default for Cache {
    fn default() -> Self {
        Self { topics: LruCache::new_unbounded(), weight: 0 }
    }
}

impl Cache {
    /// Notes a read of a topic's latest page, and returns what is here of it, in key order.
    pub fn read(&mut self, now: Instant, topic: TopicId) -> Vec<Message> {
        if let Some(shelf) = self.topics.get_mut(&topic) {
            shelf.read = now;
            return shelf.messages.clone();
        }
        self.topics.insert(topic, Shelf { read: now, followed: None, messages: Vec::new() });
        self.weight += SHELF_WEIGHT;
        self.make_room();
        Vec::new()
    }

    /// Keeps a message, if its topic has been read lately and it is among the newest.
    pub fn offer(&mut self, topic: TopicId, message: &Message) {
        let Some(shelf) = self.topics.peek_mut(&topic) else { return };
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

    /// The same for a live message.
    pub fn follow(&mut self, now: Instant, topic: TopicId, message: &Message) {
        self.topics.peek_mut(&topic).into_iter().for_each(|shelf| shelf.followed = Some(now));
        self.offer(topic, message);
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some((&topic, shelf)) =
            self.topics.iter().next().filter(|it| now - it.1.read > LIFE)
        {
            if shelf.followed.is_some_and(|at| now - at < FOLLOWED) {
                self.topics.get_mut(&topic).expect("it was just seen").read = now;
                continue;
            }
            self.drop_oldest();
            if self.topics.is_empty() {
                *self = Self::default();
            }
        }
    }

    fn make_room(&mut self) {
        while self.weight > MAX_WEIGHT {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        let (_, shelf) = self.topics.remove_lru().expect("only shelves have weight");
        self.weight -= SHELF_WEIGHT + shelf.messages.iter().map(weight).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, NodeId, Stamp};

    use super::*;

    #[test]
    fn the_cache_keeps_the_newest_of_topics_that_are_read_within_its_weight_and_then_lapses() {
        let (mut cache, payload) = (Cache::default(), bytes::Bytes::from(vec![0; 4000]));
        let message = |at| Message {
            key: Key::first_at(Stamp(at)),
            origin: NodeId([0; 32]),
            sender: String::new(),
            payload: payload.clone(),
            verified: true,
            predecessor: None,
        };
        for number in 0..100 {
            let (now, topic) = (Instant(number.into()), TopicId([number; 16]));
            cache.offer(topic, &message(1000));
            assert!(cache.read(now, topic).is_empty());
            (0..100).for_each(|at| cache.offer(topic, &message(at)));
            let times = cache.read(now, topic).into_iter().map(|it| it.key.sent_at.0);
            assert!(times.eq(100 - MAX_CACHED as u64..100) && cache.weight <= MAX_WEIGHT);
        }
        cache.follow(Instant(1000), TopicId([99; 16]), &message(100));
        cache.tick(Instant(1000) + LIFE);
        assert_eq!(cache.topics.len(), 1);
        cache.tick(Instant(1000) + FOLLOWED);
        assert_eq!((cache.topics.len(), cache.weight), (0, 0));
    }
}
