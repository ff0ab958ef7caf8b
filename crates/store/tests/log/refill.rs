//! What a log costs once repair has mixed old messages with new ones, and when nothing of it is cached.
//! Counted in reads, and not timed.

use std::io;
use std::sync::{Arc, Mutex};

use base::TopicId;
use store::{Disk, FileName, MemoryDisk};

use crate::*;

const SPANS: u64 = 4;
const TOPICS: u64 = 8;
/// Of copies, from each span.
const BATCH: u64 = 64;

fn open(disk: impl Disk) -> Store {
    Store::open(disk, Config { segment_bytes: 160 << 10, ..Config::default() }, START).unwrap()
}

fn topic_of(span: u64, number: u64) -> TopicId {
    TopicId((u128::from(span << 62 | number) << 64).to_be_bytes())
}

fn message(topic: TopicId, sent_at: Stamp, copy: bool) -> Append {
    let record = Record::decoy(topic, NodeId([2; 32]), sent_at, 0, &[0; 20]);
    Append { record, arrived: sent_at, stored_at: sent_at, copy }
}

/// Copies a batch of each span, whose messages lie further apart the later the span, beside a publish
/// to a topic of its own. Returns the copies.
fn refill_step(store: &Store, step: u64) -> Vec<Append> {
    let copy = |span: u64, number: u64| {
        let sent_at = START + seconds((1 + span) * number) + Duration::from_micros(span);
        message(topic_of(span, number % TOPICS), sent_at, true)
    };
    let numbers = step * BATCH..(step + 1) * BATCH;
    let copies = (0..SPANS).flat_map(|span| numbers.clone().map(move |it| copy(span, it)));
    let copies: Vec<_> = copies.collect();
    store.append(&copies).unwrap();
    let now = START + seconds(1_000_000 + step);
    store.append(&[message(topic_of(0, TOPICS), now, false)]).unwrap();
    store.upkeep_indexes();
    copies
}

fn page(store: &Store, topic: TopicId) -> usize {
    let Query::Page(scan) = latest(&crate::topic(0), 50) else { unreachable!() };
    match store.query(&Query::Keys(Scan { topic, ..scan })) {
        Ok(Answer::Arrivals { arrivals, .. }) => arrivals.len(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_refill_reads_no_more_at_its_end_than_early_on_and_its_pages_read_few_indexes() {
    let disk = MemoryDisk::new();
    let (store, mut copies) = (open(disk.clone()), Vec::new());
    let fifths = [0, 1, 2, 3, 4].map(|fifth| {
        let before = disk.reads();
        (48 * fifth..48 * (fifth + 1)).for_each(|step| copies.extend(refill_step(&store, step)));
        disk.reads() - before
    });
    assert!(store.segments_begun() > 40);
    assert!(fifths.iter().all(|reads| *reads < 48 * SPANS), "over a read a batch: {fifths:?}");

    drop(store);
    let (store, before) = (open(disk.clone()), disk.reads());
    assert_eq!(page(&store, topic_of(1, 0)), 50);
    assert!(disk.reads() - before < 10, "a page took {} reads", disk.reads() - before);

    let messages = store.condition().messages;
    store.append(&copies).unwrap();
    assert_eq!(store.condition().messages, messages, "a copy that was held was written again");
}

#[test]
fn messages_from_both_ends_of_time_are_found_in_a_sealed_segment() {
    let store = open(MemoryDisk::new());
    let ends = [Stamp(0), Stamp(Stamp::MAX.0 - 1), Stamp::MAX];
    let wild = ends.map(|it| Append {
        arrived: START,
        stored_at: START,
        ..message(topic_of(0, 0), it, true)
    });
    store.append(&wild).unwrap();
    (0..8).for_each(|step| drop(refill_step(&store, step)));
    let held = store.query(&Query::Held(wild.iter().map(entry).collect()));
    let entries = wild.iter().map(|it| (entry(it), START)).collect();
    assert_eq!(held, Ok(Answer::Entries { entries, more: false }));
}

/// A disk with nothing cached. A read waits for the device, and so for all that was prefetched before.
#[derive(Clone, Default)]
struct Cold(MemoryDisk, Arc<Mutex<Device>>);

#[derive(Default)]
struct Device {
    asked: Vec<(FileName, u64)>,
    /// How many of those have been read.
    done: usize,
    waits: usize,
}

impl Disk for Cold {
    fn prefetch(&self, name: FileName, at: u64, _: usize) {
        self.1.lock().unwrap().asked.push((name, at));
    }
    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Device { asked, done, waits } = &mut *self.1.lock().unwrap();
        if !asked[..*done].contains(&(name, at)) {
            asked.extend(Some((name, at)).filter(|it| !asked.contains(it)));
            (*done, *waits) = (asked.len(), *waits + 1);
        }
        self.0.read(name, at, buffer)
    }
    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(name, at, bytes)
    }
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.0.list()
    }
    fn create(&self, name: FileName) -> io::Result<()> {
        self.0.create(name)
    }
    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        self.0.truncate(name, len)
    }
    fn sync(&self, name: FileName) -> io::Result<()> {
        self.0.sync(name)
    }
    fn remove(&self, name: FileName) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
}

#[test]
fn a_cold_page_over_many_segments_waits_for_the_device_a_few_times_and_reads_little_in_vain() {
    let disk = Cold::default();
    let store = Store::open(disk.clone(), small_segments(), START).unwrap();
    let topics: Vec<_> = (0..30).map(topic).collect();
    for round in 0..150u64 {
        let now = |at: u64| START + seconds(30 * round + at);
        let batch: Vec<_> = (0..).zip(&topics).map(|(at, it)| publish(it, now(at))).collect();
        store.append(&batch).unwrap();
    }
    store.upkeep_indexes();
    *disk.1.lock().unwrap() = Device::default();
    let answer = store.query(&latest(&topics[0], 50));
    assert!(matches!(answer, Ok(Answer::Records { records, .. }) if records.len() == 50));
    let Device { asked, waits, .. } = &*disk.1.lock().unwrap();
    assert!(*waits <= 4 && asked.len() <= 120, "{waits} waits for {} reads", asked.len());
}
