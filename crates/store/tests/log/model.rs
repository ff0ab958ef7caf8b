//! The contract of `ops.rs`, written the slow and obvious way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use base::{Record, Span, Stamp};
use store::{
    Answer, Append, Bucket, Came, Direction, Entry, Expiry, Query, REARRIVAL, Scan, Stored,
    is_echo, retry_of,
};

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
    /// Oldest first.
    frames: Vec<Frame>,
}

/// One arrival, and the date by which that expires.
#[derive(Clone, Copy)]
struct Frame {
    arrived: Stamp,
    stored_at: Stamp,
    has_record: bool,
}

impl Message {
    fn stored(&self) -> Stored {
        let Frame { arrived, stored_at, .. } = *self.frames.last().unwrap();
        Stored { record: self.record.clone(), arrived, stored_at }
    }
}

impl Model {
    pub fn new(retention: Duration) -> Self {
        Self { retention, messages: BTreeMap::new(), last_arrival: Stamp(0) }
    }

    pub fn expire(&mut self, now: Stamp) {
        self.messages.retain(|_, message| {
            message.frames.retain(|it| now < it.stored_at + self.retention);
            !message.frames.is_empty()
        });
    }

    pub fn append(&mut self, now: Stamp, append: &Append) {
        let Append { record, arrived, stored_at, copy } = append.clone();
        let whole = Frame { arrived, stored_at, has_record: true };
        let renewal = Expiry { now, retention: self.retention }.renewal();
        let pause = |last| match (Came::of(last), Came::of(arrived)) {
            (Came::Copied, Came::Published) => Duration::ZERO,
            (_, Came::Published) if is_echo(last) && !is_echo(arrived) => Duration::ZERO,
            _ if ![0, retry_of(last)].contains(&retry_of(arrived)) => Duration::ZERO,
            _ => REARRIVAL,
        };
        match self.messages.get_mut(&entry(append)) {
            Some(held) if !copy && stored_at - held.stored().stored_at > renewal => {
                held.frames.push(whole);
            }
            Some(held)
                if !copy && arrived - held.stored().arrived > pause(held.stored().arrived) =>
            {
                held.frames.push(Frame {
                    arrived,
                    stored_at: held.stored().stored_at,
                    has_record: false,
                });
            }
            None if now < stored_at + self.retention => {
                let message = Message { record, frames: vec![whole] };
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
            Query::Unechoed { topic, keys } => {
                let found = self.fetch(keys.iter().map(|&key| Entry { topic: *topic, key }));
                let last = |key| {
                    let frames = &self.messages[&Entry { topic: *topic, key }].frames;
                    Some((key, frames.iter().map(|it| it.arrived).rfind(|it| !is_echo(*it))?))
                };
                let arrivals = found.iter().filter_map(|it| last(it.record.key())).collect();
                Answer::Arrivals { arrivals, more: false }
            }
            Query::Fetch { entries, max_bytes } => {
                let (records, more) =
                    cut(self.fetch(entries.iter().copied()), usize::MAX, *max_bytes);
                Answer::Records { records, more }
            }
            Query::Expired(_) => unreachable!("notes may cover more than has expired"),
            Query::Draw { .. } | Query::Unreadable(_) | Query::Appended { .. } => {
                unreachable!("it depends on the layout")
            }
            Query::Held(entries) => {
                let found = self.fetch(entries.iter().copied()).into_iter();
                let entry = |it: &Record| Entry { topic: it.topic(), key: it.key() };
                let entries = found.map(|it| (entry(&it.record), it.arrived)).collect();
                Answer::Entries { entries, more: false }
            }
            Query::Summary { span, sent, shift, .. } => {
                let mut buckets = BTreeMap::new();
                let records = |it: &Message| it.frames.iter().filter(|it| it.has_record).count();
                for Entry { topic, key } in all.flat_map(|(entry, it)| vec![entry; records(it)]) {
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
                self.list((*span, sent, *after), *limit, |_| true)
            }
            Query::ListEach { span, sent, after, limit } => {
                let is_wanted = |it: &Entry| sent.iter().any(|sent| sent.contains(&it.key.sent_at));
                let mut wanted = self.clone();
                wanted.messages.retain(|entry, _| is_wanted(entry));
                wanted.list((*span, &(Stamp(0)..Stamp::MAX), *after), *limit, |_| true)
            }
            Query::Arrived { span, since, after, limit } => {
                let is_wanted = |at| at >= *since && Came::of(at) != Came::Backdated;
                self.list((*span, &(Stamp(0)..Stamp::MAX), *after), *limit, is_wanted)
            }
            Query::Published { span, sent, since, after, limit } => {
                let is_wanted = |at| at >= *since && Came::of(at) == Came::Published;
                self.list((*span, sent, *after), *limit, is_wanted)
            }
        }
    }

    fn list(
        &self,
        (span, sent, after): (Span, &Range<Stamp>, Option<Entry>),
        limit: usize,
        is_wanted: impl Fn(Stamp) -> bool,
    ) -> Answer {
        let last = |it: &Message| it.frames.iter().map(|it| it.arrived).rfind(|at| is_wanted(*at));
        let all = self.messages.iter().filter_map(|(entry, it)| Some((*entry, last(it)?)));
        let mut found = all.filter(|(entry, _)| {
            span.contains(entry.topic.prefix())
                && sent.contains(&entry.key.sent_at)
                && Some(*entry) > after
        });
        let entries = found.by_ref().take(limit).collect();
        Answer::Entries { entries, more: found.next().is_some() }
    }

    fn page(&self, scan: &Scan) -> (Vec<Stored>, bool) {
        let older = scan.direction == Direction::Older;
        let mut found: Vec<_> = (self.messages.iter())
            .filter(|(entry, message)| {
                entry.topic == scan.topic && message.frames[0].arrived <= scan.until
            })
            .filter(|(entry, _)| if older { entry.key < scan.from } else { entry.key > scan.from })
            .filter_map(|(entry, message)| {
                let Some(had) = scan.had.filter(|had| !older && entry.key <= had.through) else {
                    return Some(message.stored());
                };
                let late = |it: &&Frame| !had.covers(it.arrived) && it.arrived <= scan.until;
                let (frame, latest) = (message.frames.iter().rfind(late)?, message.stored());
                let stored_at = if frame.has_record { frame.stored_at } else { latest.stored_at };
                Some(Stored { arrived: frame.arrived, stored_at, ..latest })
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
