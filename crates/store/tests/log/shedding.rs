//! A log that is nearly full drops what its store has handed over, and nothing else.

use std::io;
use std::sync::{Arc, OnceLock, Weak};

use base::{Span, Stamp};
use store::{Answer, Append, Config, Disk, FileName, MemoryDisk, Query, Store, Stored};

use crate::{START, at, entry, listed, publish, publishes, seconds, topic};

fn config() -> Config {
    Config { max_bytes: 160_000, ..Config::default() }
}

/// The places of the first three topics of five.
fn spans() -> Vec<Span> {
    (0..3).map(|it| topic(it).id().prefix()).map(|at| Span { first: at, last: at }).collect()
}

/// A log of so many messages, of which the first has arrived twice. Also returns those of the spans.
fn filled(count: u64) -> (MemoryDisk, Store, Vec<Append>) {
    let disk = MemoryDisk::new();
    let store = Store::open(disk.clone(), config(), START).unwrap();
    let mut all = publishes(START, count);
    for (turn, batch) in all.chunks(5).enumerate() {
        store.append(batch).unwrap();
        if turn == 20 {
            store.append(&[Append { arrived: START + seconds(6), ..all[0].clone() }]).unwrap();
        }
    }
    store.upkeep();
    all.retain(|it| spans().iter().any(|span| span.contains(it.record.topic().prefix())));
    (disk, store, all)
}

fn fetched(store: &Store, appends: &[Append]) -> Vec<Stored> {
    let entries = appends.iter().map(entry).collect();
    match store.query(&Query::Fetch { entries, max_bytes: usize::MAX }).unwrap() {
        Answer::Records { records, .. } => records,
        other => panic!("no records: {other:?}"),
    }
}

fn settle(store: &Store) -> u64 {
    (0..60).map(|_| store.upkeep().bytes).last().unwrap()
}

const FULL: u64 = 500;

#[test]
fn a_full_log_frees_what_is_outside_its_spans_and_keeps_the_rest_as_it_was() {
    let (disk, store, wanted) = filled(FULL);
    let before = fetched(&store, &wanted);
    assert!(settle(&store) > 140_000, "it has been given no spans");
    store.set_spans(Some(spans()));
    assert!(settle(&store) <= 128_000 && disk.used() < 135_000);
    assert_eq!(fetched(&store, &wanted), before);
    drop(store);
    disk.power_cut(1);
    let store = Store::open(disk, config(), START).unwrap();
    assert_eq!((fetched(&store, &wanted), store.condition().damage), (before, 0));
}

#[test]
fn a_log_with_room_drops_nothing() {
    let (_, store, _) = filled(FULL / 2);
    store.set_spans(Some(spans()));
    settle(&store);
    assert_eq!(listed(&store).len() as u64, FULL / 2);
}

#[test]
fn what_was_moved_expires_on_time() {
    let (_, store, _) = filled(FULL);
    store.set_spans(Some(spans()));
    for step in 0..20 {
        store.append(&[publish(&topic(0), Stamp((START + seconds(15)).0 + step))]).unwrap();
        store.upkeep();
    }
    assert!(settle(at(&store, START + seconds(25))) < 20_000);
}

#[test]
fn no_failed_write_or_power_cut_meanwhile_loses_a_wanted_message() {
    for (changes, cut) in (0..80).flat_map(|changes| [(changes, false), (changes, true)]) {
        let (disk, mut store, wanted) = filled(FULL);
        let before = fetched(&store, &wanted);
        store.set_spans(Some(spans()));
        disk.fail_after(Some(changes));
        (0..4).for_each(|_| _ = store.upkeep());
        disk.fail_after(None);
        if cut {
            drop(store);
            disk.power_cut(changes);
            store = Store::open(disk.clone(), config(), START).unwrap();
        }
        store.set_spans(Some(spans()));
        assert!(settle(&store) <= 128_000, "{changes}, {cut}");
        drop(store);
        let store = Store::open(disk, config(), START).unwrap();
        assert_eq!(store.condition().damage, 0, "{changes}, {cut}");
        assert!(fetched(&store, &wanted) == before, "{changes}, {cut}");
    }
}

#[test]
fn what_a_crash_has_left_in_two_segments_is_freed() {
    let wide = || {
        Some(
            (0..4)
                .map(|it| topic(it).id().prefix())
                .map(|at| Span { first: at, last: at })
                .collect(),
        )
    };
    let config = Config { shed_above: 0, ..config() };
    let after = |changes: Option<u64>| {
        let (disk, store, wanted) = filled(FULL);
        let before = fetched(&store, &wanted);
        store.set_spans(wide());
        disk.fail_after(changes);
        (0..4).for_each(|_| _ = store.upkeep());
        drop(store);
        disk.fail_after(None);
        let store = Store::open(disk, config, START).unwrap();
        store.set_spans(wide());
        settle(&store);
        assert!(fetched(&store, &wanted) == before, "{changes:?}");
        store.condition().messages
    };
    let unharmed = after(None);
    (0..80).for_each(|changes| assert_eq!(after(Some(changes)), unharmed, "{changes}"));
}

#[test]
fn damage_in_what_is_moved_is_counted() {
    for seed in 0..40 {
        let (disk, store, wanted) = filled(FULL);
        disk.corrupt(seed);
        store.set_spans(Some(spans()));
        settle(&store);
        assert!(store.condition().damage > 0 || fetched(&store, &wanted).len() == wanted.len());
    }
}

/// A disk whose store is given the whole ring again as soon as it syncs a segment.
struct Returning(MemoryDisk, Arc<OnceLock<Weak<Store>>>);

impl Disk for Returning {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.0.list()
    }

    fn create(&self, name: FileName) -> io::Result<()> {
        self.0.create(name)
    }

    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(name, at, buffer)
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(name, at, bytes)
    }

    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        self.0.truncate(name, len)
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        if let (FileName::Segment(_), Some(store)) = (name, self.1.get().and_then(Weak::upgrade)) {
            store.set_spans(Some(vec![Span::ALL]));
        }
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
fn a_span_that_comes_back_while_a_segment_is_written_again_leaves_the_log_as_it_was() {
    let ((disk, ..), hook) = (filled(FULL), Arc::new(OnceLock::new()));
    let store = Store::open(Returning(disk.clone(), hook.clone()), config(), START).unwrap();
    let state = |it: &Store| (listed(it), it.holdings().heavy.values().sum::<u64>());
    let (before, store) = (state(&store), Arc::new(store));
    hook.set(Arc::downgrade(&store)).unwrap();
    store.set_spans(Some(spans()));
    store.upkeep();
    assert!(state(&store) == before);
    settle(&store);
    drop(store);
    disk.power_cut(1);
    let store = Store::open(disk, config(), START).unwrap();
    assert_eq!((listed(&store), store.condition().damage), (before.0, 0));
}
