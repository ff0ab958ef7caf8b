//! The log always knows what has expired of a topic, or says more.

use base::{Record, Span, Stamp};
use store::{Answer, Append, Config, Disk, Expired, Expiry, FileName, MemoryDisk, Query, Store};

use crate::{START, at, listed, publish, seconds, small_segments, topic};

fn note(store: &Store, number: u64) -> Expired {
    let place = topic(number).id().prefix();
    match store.query(&Query::Expired(Span { first: place, last: place })).unwrap() {
        Answer::Expired(outline) => outline.total(),
        other => panic!("not a note: {other:?}"),
    }
}

fn exact(append: &Append) -> Expired {
    Expired::one(append.arrived, append.record.key())
}

/// A log with one message in each of so many topics.
fn filled(config: Config, topics: u64) -> (MemoryDisk, Store, Vec<Append>) {
    let disk = MemoryDisk::new();
    let store = Store::open(disk.clone(), config, START).unwrap();
    let appends: Vec<_> = (0..topics).map(|n| publish(&topic(n), Stamp(START.0 + n))).collect();
    appends.chunks(10).for_each(|batch| at(&store, START).append(batch).unwrap());
    at(&store, START + seconds(5)).upkeep();
    (disk, store, appends)
}

fn reopened(disk: &MemoryDisk, seed: u64) -> Store {
    disk.fail_after(None);
    disk.power_cut(seed);
    Store::open(disk.clone(), small_segments(), START + seconds(30)).unwrap()
}

fn assert_exact(store: &Store, appends: &[Append]) {
    (0..).zip(appends).for_each(|(n, append)| assert_eq!(note(store, n), exact(append)));
    assert_eq!(note(store, 9999), Expired::default());
}

fn assert_covered(store: &Store, appends: &[Append]) {
    assert!((0..).zip(appends).all(|(n, append)| note(store, n).covers(exact(append))));
}

#[test]
fn a_note_is_exact_once_its_message_is_hidden_once_it_is_deleted_and_after_a_power_cut() {
    let (disk, store, appends) = filled(small_segments(), 100);
    assert_eq!(note(&store, 0), Expired::default());
    assert_exact(at(&store, START + seconds(30)), &appends);
    assert_eq!(store.upkeep().messages, 0);
    assert_exact(&store, &appends);
    assert_exact(&reopened(&disk, 0), &appends);
}

#[test]
fn a_power_cut_at_any_step_of_a_deletion_leaves_each_message_or_its_note() {
    let mut left = std::collections::BTreeSet::new();
    for (steps, seed) in (0..20).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let (disk, store, appends) = filled(small_segments(), 100);
        disk.fail_after(Some(steps));
        at(&store, START + seconds(30)).upkeep();
        let store = reopened(&disk, seed);
        let held = listed(&store);
        for (n, append) in (0..).zip(&appends) {
            let is_known = held.contains(&crate::entry(append)) || note(&store, n) == exact(append);
            assert!(is_known, "after {steps} steps, with seed {seed}");
        }
        left.insert(held.len());
    }
    assert!(left.contains(&0) && left.contains(&100), "{left:?}");
}

#[test]
fn a_message_that_was_hidden_stays_noted_when_the_retention_grows_and_a_later_copy_is_not() {
    let (_, store, appends) = filled(small_segments(), 10);
    let now = START + seconds(30);
    at(&store, now).set_expiry(Expiry { now, retention: seconds(99) });
    store.append(&[Append { copy: true, ..publish(&topic(9999), START) }]).unwrap();
    assert_exact(&store, &appends);
}

#[test]
fn a_copy_that_has_expired_when_it_comes_is_noted_before_the_append_returns() {
    let (disk, store, _) = filled(small_segments(), 0);
    let copy = [Append { copy: true, ..publish(&topic(0), START) }];
    at(&store, START + seconds(30)).append(&copy).unwrap();
    assert_exact(&reopened(&disk, 0), &copy);
}

#[test]
fn past_a_hundredth_of_the_cap_a_floor_stands_for_the_oldest_notes() {
    let config = Config { max_bytes: 1 << 20, ..small_segments() };
    let (disk, store, appends) = filled(config, 1000);
    assert_eq!(at(&store, START + seconds(30)).upkeep().messages, 0);
    let files = disk.list().unwrap().into_iter().filter(|it| matches!(it.0, FileName::Notes(_)));
    assert!(2 * files.map(|it| it.1).max().unwrap() <= config.max_bytes / 100);
    let store = reopened(&disk, 0);
    assert_covered(&store, &appends);
    let (kept, own) = (note(&store, 990), exact(&appends[990]));
    assert_eq!((kept.arrived, kept.key), (own.arrived, own.key));
    assert_eq!(kept, own.and(note(&store, 9999)));
    assert_ne!(note(&store, 9999), Expired::default());
}

#[test]
fn a_floor_stands_for_notes_that_are_damaged_or_removed() {
    for is_removed in [false, true] {
        let (disk, store, appends) = filled(small_segments(), 100);
        at(&store, START + seconds(30)).upkeep();
        let name = FileName::Notes(1);
        let harmed = if is_removed { disk.remove(name) } else { disk.write(name, 99, &[7; 9]) };
        harmed.unwrap();
        assert_covered(&Store::open(disk, small_segments(), START).unwrap(), &appends);
    }
}

#[test]
fn a_disk_with_no_room_for_notes_still_expires_and_forgets_nothing() {
    for steps in (0..20).map(Some).chain([None]) {
        let (disk, store, appends) = filled(small_segments(), 100);
        disk.set_capacity(Some(disk.used()));
        disk.fail_after(steps);
        let left = at(&store, START + seconds(30)).upkeep().messages;
        let store = reopened(&disk, 1);
        assert_covered(at(&store, START + seconds(30)), &appends);
        if steps.is_none() {
            assert_eq!(left, 0);
            assert_exact(&store, &appends);
        }
    }
}

#[test]
fn an_expired_pointer_is_noted_for_its_topic_as_far_as_its_chapter_can_reach() {
    let (_, store, _) = filled(small_segments(), 0);
    let record = Record::decoy(topic(0).id().contents(), base::NodeId([1; 32]), START, 0, &[0; 20]);
    let stored_at = START + seconds(10);
    store.append(&[Append { record, arrived: START, stored_at, copy: false }]).unwrap();
    assert_eq!(note(at(&store, START + seconds(40)), 0), Expired::up_to(stored_at, stored_at));
}
