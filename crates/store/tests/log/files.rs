//! Real files and real threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use store::FileDisk;

use crate::*;

#[test]
fn a_folder_has_one_writer_and_can_be_listed_without_change() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("data/log");
    let sent = publishes(START, 200);
    let store = Store::open(FileDisk::open(&path).unwrap(), small_segments(), START).unwrap();
    sent.chunks(20).for_each(|batch| store.append(batch).unwrap());
    store.append(&[Append { arrived: START + seconds(9), ..sent[0].clone() }]).unwrap();
    store.upkeep();
    assert!(FileDisk::open(&path).unwrap_err().to_string().contains("another process"));
    drop(store);

    std::fs::write(path.join("notes.txt"), "not the log's").unwrap();
    let mut ids = Vec::new();
    store::list_ids(&FileDisk::read_only(&path).unwrap(), |id| ids.push(id)).unwrap();
    assert!(ids.into_iter().eq(sent.iter().map(|it| it.record.id())));

    let store = Store::open(FileDisk::open(&path).unwrap(), small_segments(), START).unwrap();
    assert_eq!((store.upkeep().damage, listed(&store).len()), (0, 200));
}

#[test]
fn a_folder_that_is_removed_under_the_log_takes_no_more_appends() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(FileDisk::open(dir.path()).unwrap(), small_segments(), START).unwrap();
    let sent = publishes(START, 10);
    store.append(&sent[..5]).unwrap();
    dir.close().unwrap();
    assert_eq!((store.upkeep().damage, listed(&store).len()), (5, 0));
    assert!(store.append(&sent[5..]).is_err());
}

#[test]
fn pages_are_whole_while_other_threads_append_seal_and_expire() {
    const BATCHES: u64 = 300;
    let dir = tempfile::tempdir().unwrap();
    let config = Config { segment_bytes: 4 << 10, ..Config::default() };
    let store = Store::open(FileDisk::open(dir.path()).unwrap(), config, START).unwrap();
    let (topic, done) = (topic(0), AtomicU64::new(0));
    let time = |batch| START + seconds(batch);
    std::thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for batch in 1..=BATCHES {
                store.append(&publishes(time(batch), 5)).unwrap();
                done.store(batch, Ordering::SeqCst);
            }
        });
        let writer = Arc::new(writer);
        let (watched, store, done) = (writer.clone(), &store, &done);
        threads.spawn(move || {
            while !watched.is_finished() {
                assert_eq!(at(store, time(done.load(Ordering::SeqCst))).upkeep().damage, 0);
            }
        });
        while !writer.is_finished() {
            let before = done.load(Ordering::SeqCst);
            let Ok(Answer::Records { records, .. }) = store.query(&latest(&topic, 500)) else {
                panic!("a page failed");
            };
            let after = done.load(Ordering::SeqCst);
            for batch in after.saturating_sub(19).max(1)..=before {
                assert!(records.iter().any(|it| it.record.sent_at() == time(batch)));
            }
        }
    });
}

#[test]
fn a_query_that_must_not_wait_is_answered_rightly_or_not_at_all() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(FileDisk::open(dir.path()).unwrap(), small_segments(), START).unwrap();
    publishes(START, 200).chunks(10).for_each(|batch| store.append(batch).unwrap());
    store.upkeep();
    let (small, absent) = (latest(&topic(0), 50), latest(&topic(9), 50));
    let expected = store.query(&small).unwrap();
    // Not every file system can tell what is cached.
    assert!(store.query_cached(&small).is_none_or(|it| it == expected));
    assert_eq!(store.query_cached(&absent), store.query(&absent).ok());
    assert_eq!(store.query_cached(&latest(&topic(0), 500)), None);

    std::fs::write(dir.path().join("0000000001.log"), [0; 8 << 10]).unwrap();
    assert_eq!(store.query_cached(&small), None);
    assert_eq!(store.query(&small), Err(store::StoreError::Damaged));
}

#[test]
fn a_segment_may_be_a_link_and_one_that_leads_nowhere_is_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(FileDisk::open(dir.path()).unwrap(), small_segments(), START);
    let store = open().unwrap();
    publishes(START, 200).chunks(10).for_each(|batch| store.append(batch).unwrap());
    store.upkeep();
    drop(store);
    let [segment, away, target] =
        ["0000000001.log", "away", "target"].map(|it| dir.path().join(it));
    std::fs::rename(&segment, &away).unwrap();
    std::os::unix::fs::symlink(&target, segment).unwrap();
    assert!(open().err().unwrap().to_string().contains("0000000001.log"));
    std::fs::rename(away, target).unwrap();
    let store = open().unwrap();
    assert_eq!((store.upkeep().damage, listed(&store).len()), (0, 200));
}
