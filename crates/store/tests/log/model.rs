//! The contract of `ops.rs`, written the slow and obvious way.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Record, Stamp};
use store::{Answer, Append, Bucket, Direction, Entry, Query, REARRIVAL, Scan, Stored};

use crate::entry;

#[derive(Clone)]
pub struct Model {
    retention: Duration,
    messages: BTreeMap<Entry, Message>,
    pub last_arrival: Stamp,
}

#[derive(Clone)]
struct Message {
    record: Record,
    stored_at: Stamp,
    /// Rising.
    arrivals: Vec<Stamp>,
}

impl Message {
    fn stored(&self) -> Stored {
        let arrived = *self.arrivals.last().unwrap();
        Stored { record: self.record.clone(), arrived, stored_at: self.stored_at }
    }
}

impl Model {
    pub fn new(retention: Duration) -> Self {
        Self { retention, messages: BTreeMap::new(), last_arrival: Stamp(0) }
    }

    pub fn expire(&mut self, now: Stamp) {
        self.messages.retain(|_, message| now < message.stored_at + self.retention);
    }

    pub fn append(&mut self, now: Stamp, append: &Append) {
        let Append { record, arrived, stored_at, copy } = append.clone();
        match self.messages.get_mut(&entry(append)) {
            Some(held) if !copy && arrived - held.stored().arrived > REARRIVAL => {
                held.arrivals.push(arrived);
            }
            None if now < stored_at + self.retention => {
                let message = Message { record, stored_at, arrivals: vec![arrived] };
                self.messages.insert(entry(append), message);
            }
            _ => return,
        }
        self.last_arrival = self.last_arrival.max(arrived);
    }

    pub fn answer(&self, query: &Query) -> Answer {
        let all = self.messages.iter();
        match query {
            Query::Page(scan) => {
                let (records, more) = self.page(scan);
                Answer::Records { records, more }
            }
            Query::Keys(scan) => {
                let (records, more) = self.page(scan);
                let arrivals = records.iter().map(|it| (it.record.key(), it.arrived)).collect();
                Answer::Arrivals { arrivals, more }
            }
            Query::Locate { topic, keys } => {
                let found = self.fetch(keys.iter().map(|&key| Entry { topic: *topic, key }));
                let arrivals = found.iter().map(|it| (it.record.key(), it.arrived)).collect();
                Answer::Arrivals { arrivals, more: false }
            }
            Query::Fetch { entries, max_bytes } => {
                let (records, more) =
                    cut(self.fetch(entries.iter().copied()), usize::MAX, *max_bytes);
                Answer::Records { records, more }
            }
            Query::Draw { .. } => unreachable!("what is drawn depends on the layout"),
            Query::Summary { span, sent, shift, .. } => {
                let mut buckets = BTreeMap::new();
                for (Entry { topic, key }, _) in all {
                    if span.contains(topic.prefix()) && sent.contains(&key.sent_at) {
                        let index = key.sent_at.0.checked_shr(*shift).unwrap_or(0);
                        let bucket =
                            buckets.entry(index).or_insert(Bucket { index, count: 0, sum: 0 });
                        bucket.count += 1;
                        bucket.sum = bucket.sum.wrapping_add(u128::from_le_bytes(key.id.0));
                    }
                }
                Answer::Buckets(buckets.into_values().collect())
            }
            Query::List { span, sent, after, limit } => {
                let mut found =
                    all.map(|(entry, it)| (*entry, it.stored().arrived)).filter(|(entry, _)| {
                        span.contains(entry.topic.prefix())
                            && sent.contains(&entry.key.sent_at)
                            && Some(*entry) > *after
                    });
                let entries = found.by_ref().take(*limit).collect();
                Answer::Entries { entries, more: found.next().is_some() }
            }
        }
    }

    fn page(&self, scan: &Scan) -> (Vec<Stored>, bool) {
        let older = scan.direction == Direction::Older;
        let mut found: Vec<_> = (self.messages.iter())
            .filter(|(entry, message)| {
                entry.topic == scan.topic && message.arrivals[0] <= scan.until
            })
            .filter(|(entry, _)| if older { entry.key < scan.from } else { entry.key > scan.from })
            .filter_map(|(entry, message)| {
                let Some(had) = scan.had.filter(|had| !older && entry.key <= had.through) else {
                    return Some(message.stored());
                };
                let late = |at: &&Stamp| !had.covers(**at) && **at <= scan.until;
                Some(Stored { arrived: *message.arrivals.iter().rfind(late)?, ..message.stored() })
            })
            .collect();
        if older {
            found.reverse();
        }
        cut(found, scan.limit, scan.max_bytes)
    }

    fn fetch(&self, entries: impl Iterator<Item = Entry>) -> Vec<Stored> {
        let mut found = Vec::new();
        for stored in entries.filter_map(|entry| self.messages.get(&entry)).map(Message::stored) {
            if !found.contains(&stored) {
                found.push(stored);
            }
        }
        found
    }
}

fn cut(mut records: Vec<Stored>, limit: usize, max_bytes: usize) -> (Vec<Stored>, bool) {
    let all = records.len();
    records.truncate(limit);
    while records.iter().map(|it| it.record.bytes().len()).sum::<usize>() > max_bytes {
        records.pop();
    }
    let more = records.len() < all;
    (records, more)
}
