//! The log through its public API.

mod arrivals;
mod chapters;
mod damage;
mod files;
mod limits;
mod model;
mod notes;
mod outages;
mod planting;
mod positions;
mod random;
mod refill;
mod shedding;
mod ties;

use std::time::Duration;

use base::{Draft, Key, NodeId, Record, Span, Stamp, Topic};
use store::{Answer, Append, Config, Direction, Entry, Expiry, Query, Scan, Store};

const START: Stamp = Stamp(1_800_000_000_000_000);
const ALWAYS: std::ops::Range<Stamp> = Stamp(0)..Stamp::MAX;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The log at the time `now`, when messages are kept for 20 seconds.
fn at(store: &Store, now: Stamp) -> &Store {
    store.set_expiry(Expiry { now, retention: seconds(20) });
    store
}

fn small_segments() -> Config {
    Config { segment_bytes: 8 << 10, ..Config::default() }
}

fn topic(number: u64) -> Topic {
    Topic::new(&format!("topic {number}")).unwrap()
}

fn record(topic: &Topic, sent_at: Stamp, salt: u32, payload: &[u8]) -> Record {
    topic
        .seal_unsigned(Draft { origin: NodeId([1; 32]), sent_at, salt, sender: "ada", payload })
        .unwrap()
}

fn publish(topic: &Topic, now: Stamp) -> Append {
    Append { record: record(topic, now, 0, &[7; 100]), arrived: now, stored_at: now, copy: false }
}

/// `count` publishes over five topics, a microsecond apart.
fn publishes(from: Stamp, count: u64) -> Vec<Append> {
    let topics: Vec<_> = (0..5).map(topic).collect();
    (0..count).map(|n| publish(&topics[n as usize % 5], Stamp(from.0 + n))).collect()
}

fn entry(append: &Append) -> Entry {
    Entry { topic: append.record.topic(), key: append.record.key() }
}

fn latest(topic: &Topic, limit: usize) -> Query {
    let (from, direction, until) = (Key::MAX, Direction::Older, Stamp::MAX);
    Query::Page(Scan {
        topic: topic.id(),
        from,
        direction,
        until,
        had: None,
        limit,
        max_bytes: usize::MAX,
    })
}

fn listed(store: &Store) -> Vec<Entry> {
    let query = Query::List { span: Span::ALL, sent: ALWAYS, after: None, limit: usize::MAX };
    match store.query(&query).unwrap() {
        Answer::Entries { entries, more: false } => entries.into_iter().map(|it| it.0).collect(),
        other => panic!("not a whole list: {other:?}"),
    }
}

fn summarised(store: &Store) -> usize {
    match store
        .query(&Query::Summary { span: Span::ALL, sent: ALWAYS, shift: 32, salt: None })
        .unwrap()
    {
        Answer::Buckets(buckets) => buckets.iter().map(|bucket| bucket.count as usize).sum(),
        other => panic!("not a summary: {other:?}"),
    }
}
