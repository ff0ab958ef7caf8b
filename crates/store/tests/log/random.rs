//! Seeded runs of the log beside the model, through crashes, power cuts, failing and full disks.
//! `SEEDS=10000` makes them longer.

use std::time::Duration;

use base::{Key, Span, Stamp, Topic};
use fastrand::Rng;
use store::{Append, Config, Direction, Disk, Entry, FileName, Had, MemoryDisk};
use store::{Expiry, Query, Scan, Store, StoreError};

use crate::model::Model;
use crate::{ALWAYS, START, entry, record, seconds, topic};

pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(usual, |count| count.parse().unwrap())
}

struct Run {
    seed: u64,
    rng: Rng,
    config: Config,
    retention: Duration,
    disk: MemoryDisk,
    store: Store,
    model: Model,
    now: Stamp,
    /// The most that time moves in a step, and that a sender's clock is off by a few times.
    pace: Duration,
    max_batch: usize,
    topics: Vec<Topic>,
    sent: Vec<Append>,
}

impl Run {
    fn new(seed: u64, segment_bytes: u64, max_batch: usize) -> Self {
        let mut rng = Rng::with_seed(seed);
        let pace = seconds([1, 20, 2000][rng.usize(..3)]);
        let retention = pace * [10, 50, 10_000][rng.usize(..3)];
        let config = Config { segment_bytes, scrub_bytes: 3000, ..Config::default() };
        let disk = MemoryDisk::new();
        let store = Store::open(disk.clone(), config, START).unwrap();
        let topics = (0..rng.u64(1..40)).map(|n| topic(seed * 100 + n)).collect();
        let (model, sent) = (Model::new(retention), Vec::new());
        Self {
            seed,
            rng,
            config,
            retention,
            disk,
            store,
            model,
            now: START,
            pace,
            max_batch,
            topics,
            sent,
        }
    }

    fn store(&self) -> &Store {
        self.store.set_expiry(Expiry { now: self.now, retention: self.retention });
        &self.store
    }

    fn step(&mut self) {
        self.now = self.now + self.pace.mul_f64(self.rng.f64());
        self.model.expire(self.now);
        match self.rng.usize(..20) {
            0..10 => {
                let batch = self.batch();
                self.commit(&batch);
            }
            10..13 => assert_eq!(self.store().upkeep().damage, 0, "seed {}", self.seed),
            13 => self.restart(&[]),
            14..16 => {
                self.break_disk();
                self.store().upkeep();
                self.restart(&[]);
            }
            _ => self.append_to_broken_disk(),
        }
        self.compare();
    }

    fn commit(&mut self, batch: &[Append]) {
        assert_eq!(self.store().append(batch), Ok(()), "seed {}", self.seed);
        batch.iter().for_each(|append| self.model.append(self.now, append));
    }

    fn break_disk(&mut self) {
        if self.rng.bool() {
            self.disk.set_capacity(Some(self.disk.used() + self.rng.u64(..1500)));
        }
        if self.rng.bool() {
            self.disk.fail_after(Some(self.rng.u64(..8)));
        }
    }

    fn append_to_broken_disk(&mut self) {
        let batch = self.batch();
        self.break_disk();
        let result = self.store().append(&batch);
        if result.is_ok() {
            batch.iter().for_each(|append| self.model.append(self.now, append));
        }
        self.compare();
        match result {
            Err(StoreError::Io(_)) if self.rng.bool() => self.restart(&batch),
            Ok(()) | Err(StoreError::Full) => self.restart(&[]),
            Err(_) => {
                self.disk.fail_after(None);
                self.disk.set_capacity(None);
                self.commit(&batch);
            }
        }
    }

    /// Any start of `in_doubt` may have survived, but nothing else may have changed.
    fn restart(&mut self, in_doubt: &[Append]) {
        // Sometimes the start itself is cut short. A disk that was full still is.
        for failure in [Some(self.rng.u64(..12)), None] {
            if self.rng.bool() {
                self.disk.power_cut(self.rng.u64(..));
            }
            self.disk.fail_after(failure);
            match Store::open(self.disk.clone(), self.config, self.now) {
                Ok(store) => self.store = store,
                Err(error) => assert!(failure.is_some(), "seed {}: {error}", self.seed),
            }
        }
        self.disk.set_capacity(None);
        assert_eq!(self.store.condition().damage, 0, "seed {}", self.seed);

        let entries = in_doubt.iter().map(entry).collect();
        let query = Query::Fetch { entries, max_bytes: usize::MAX };
        let answer = self.store().query(&query).unwrap();
        for append in in_doubt {
            if self.model.answer(&query) != answer {
                self.model.append(self.now, append);
            }
        }
        self.check(&query);
        self.check(&Query::List { span: Span::ALL, sent: ALWAYS, after: None, limit: usize::MAX });
    }

    fn batch(&mut self) -> Vec<Append> {
        (0..self.rng.usize(..=self.max_batch)).map(|_| self.append()).collect()
    }

    fn append(&mut self) -> Append {
        self.now.0 += 1;
        self.model.expire(self.now);
        let record = match self.earlier() {
            Some(earlier) if self.rng.usize(..5) == 0 => earlier.record,
            _ => {
                let sent_at = if self.rng.bool() { self.now } else { self.stamp(3) };
                let payload = vec![0; self.rng.usize(..400)];
                record(&self.topic(), sent_at, self.rng.u32(..), &payload)
            }
        };
        let append = match self.rng.usize(..4) {
            0 => {
                let (arrived, stored_at) = (self.stamp(5), self.stamp(20));
                Append { record, arrived: arrived.min(self.now), stored_at, copy: true }
            }
            _ => Append { record, arrived: self.now, stored_at: self.now, copy: false },
        };
        self.sent.push(append.clone());
        append
    }

    fn topic(&mut self) -> Topic {
        let among = self.rng.usize(1..=self.topics.len());
        self.topics[self.rng.usize(..among)].clone()
    }

    fn earlier(&mut self) -> Option<Append> {
        let back = self.rng.usize(..=self.sent.len());
        self.rng.choice(&self.sent[back..]).cloned()
    }

    /// Up to `paces` ago or a little ahead, on a coarse grid, so that many are equal.
    fn stamp(&mut self, paces: u32) -> Stamp {
        let stamp = self.now + self.pace - self.pace * self.rng.u32(..=paces);
        Stamp(stamp.0 - stamp.0 % self.pace.as_micros() as u64)
    }

    /// Often one that lies exactly on a message or on an end of time.
    fn edge(&mut self) -> Stamp {
        match (self.rng.usize(..6), self.earlier()) {
            (0, _) => Stamp(0),
            (1, _) => Stamp::MAX,
            (2, Some(append)) => append.arrived,
            (3, Some(append)) => append.record.sent_at(),
            _ => self.stamp(30),
        }
    }

    fn entry(&mut self) -> Entry {
        match self.earlier() {
            Some(append) if self.rng.bool() => entry(&append),
            _ => {
                let key = [Key::MIN, Key::MAX, Key::first_at(self.edge())][self.rng.usize(..3)];
                Entry { topic: self.topic().id(), key }
            }
        }
    }

    fn query(&mut self) -> Query {
        let Entry { topic, key } = self.entry();
        let (since, until) = (self.edge(), self.edge());
        let limit = [0, 1, 3, 50, usize::MAX][self.rng.usize(..5)];
        let max_bytes = [self.rng.usize(..3000), usize::MAX][self.rng.usize(..2)];
        let direction = [Direction::Older, Direction::Newer][self.rng.usize(..2)];
        let scan = Scan { topic, from: key, direction, until, had: None, limit, max_bytes };
        let had = Some(Had { through: self.entry().key, by: since, backdated_by: self.edge() });
        let ends = [0, u64::MAX, topic.prefix(), self.rng.u64(..), self.rng.u64(..)];
        let span = Span { first: ends[self.rng.usize(..5)], last: ends[self.rng.usize(..5)] };
        let sent = if self.rng.bool() { ALWAYS } else { since..until };
        let entries: Vec<_> = (0..self.rng.usize(..12)).map(|_| self.entry()).collect();
        match self.rng.usize(..8) {
            0 => Query::Page(scan),
            1 => Query::Keys(Scan { had: had.filter(|_| self.rng.bool()), ..scan }),
            2 => Query::Page(Scan { had, ..scan }),
            3 if limit % 2 == 0 => {
                Query::Unechoed { topic, keys: entries.iter().map(|entry| entry.key).collect() }
            }
            3 => Query::Locate { topic, keys: entries.iter().map(|entry| entry.key).collect() },
            4 if limit == 0 => Query::Held(entries),
            4 => Query::Fetch { entries, max_bytes },
            5 if self.rng.usize(..3) == 0 => {
                let sent = store::cover((0..6).map(|_| self.edge()..self.edge()), 3);
                Query::ListEach { span, sent, after: entries.first().copied(), limit }
            }
            5 => Query::List { span, sent, after: entries.first().copied(), limit },
            _ => Query::Summary {
                span,
                sent,
                shift: [32, 32, 22, 0, 64][self.rng.usize(..5)],
                salt: None,
            },
        }
    }

    fn compare(&mut self) {
        for _ in 0..6 {
            let query = self.query();
            self.check(&query);
        }
        let (span, since) = (Span::ALL, self.now - 3 * self.pace);
        let after = self.sent.last().map(entry).filter(|_| self.sent.len().is_multiple_of(2));
        self.check(&Query::Published { span, sent: ALWAYS, since, after, limit: 5 });
        self.check(&Query::Arrived { span, since, after, limit: 5 });
        // Random bounds seldom cut a page among late messages.
        let (topic, had) =
            (self.topics[0].id(), Had { through: Key::MAX, by: since, backdated_by: since });
        let (from, direction, until, max_bytes) =
            (Key::MIN, Direction::Newer, Stamp::MAX, usize::MAX);
        for limit in 1..4 {
            self.check(&Query::Keys(Scan {
                topic,
                from,
                direction,
                until,
                had: Some(had),
                limit,
                max_bytes,
            }));
        }
        assert_eq!(
            self.store.condition().last_arrival,
            self.model.last_arrival,
            "seed {}",
            self.seed
        );
    }

    fn check(&self, query: &Query) {
        let (actual, expected) = (self.store().query(query), self.model.answer(query));
        assert!(
            self.store.query_cached(query).is_none_or(|it| it == expected),
            "seed {}",
            self.seed
        );
        assert_eq!(actual, Ok(expected), "seed {}: {query:?}", self.seed);
    }
}

#[test]
fn many_small_segments_agree_with_the_model() {
    for seed in seeds(150) {
        let mut run = Run::new(seed, 6 << 10, 12);
        (0..120).for_each(|_| run.step());
    }
}

#[test]
fn indexes_of_many_blocks_agree_with_the_model() {
    for seed in seeds(150).step_by(25) {
        let mut run = Run::new(seed, 2 << 20, 2000);
        (0..40).for_each(|_| run.step());
    }
}

#[test]
fn saved_tallies_are_right_wherever_a_span_ends() {
    let mut run = Run::new(0, 1 << 20, 0);
    run.topics = (0..200).map(topic).collect();
    let batch: Vec<_> = (0..8000).map(|_| run.append()).collect();
    run.commit(&batch);
    let closing: Vec<_> = (0..8000).map(|_| run.append()).collect();
    run.commit(&closing);
    run.store().upkeep();
    assert!(run.disk.list().unwrap().iter().any(|(name, _)| *name == FileName::Index(0)));
    for position in run.topics.iter().map(|topic| topic.id().prefix()) {
        for (first, last) in [(0, position), (position, u64::MAX)] {
            run.check(&Query::Summary {
                span: Span { first, last },
                sent: ALWAYS,
                shift: 32,
                salt: None,
            });
        }
    }
}

#[test]
#[should_panic(expected = "seed")]
fn a_disk_that_ignores_syncs_is_caught() {
    let mut run = Run::new(0, 6 << 10, 12);
    run.disk.ignore_syncs(true);
    (0..120).for_each(|_| run.step());
}
