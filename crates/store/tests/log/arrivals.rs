//! Which messages are late, going by their arrivals.

use base::{Key, Stamp};
use store::{Answer, Append, Config, Direction, Had, MemoryDisk, Query, RENEWED, Scan, Store};

use crate::{START, publish, seconds, small_segments, topic};

/// How many messages of the first topic are listed as having come after `by`, and whether more have.
fn late(store: &Store, by: Stamp, limit: usize) -> (usize, bool) {
    let had = Some(Had { through: Key::MAX, by, backdated_by: by });
    let (from, direction, until) = (Key::MIN, Direction::Newer, store.last_arrival());
    let (topic, max_bytes) = (topic(0).id(), usize::MAX);
    let scan = Scan { topic, from, direction, until, had, limit, max_bytes };
    let Ok(Answer::Arrivals { arrivals, more }) = store.query(&Query::Keys(scan)) else {
        panic!("no answer")
    };
    (arrivals.len(), more)
}

#[test]
fn arrivals_at_the_end_of_the_range_come_before_new_ones() {
    let (disk, topic) = (MemoryDisk::default(), topic(0));
    let at = |number, arrived| Append { arrived, ..publish(&topic, START + seconds(number)) };
    let store = Store::open(disk.clone(), small_segments(), START).unwrap();
    (0..100).for_each(|number| store.append(&[at(number, Stamp(u64::MAX - number))]).unwrap());
    store.upkeep();
    drop(store);

    let store = Store::open(disk, small_segments(), START).unwrap();
    let (before, after) = (RENEWED - seconds(1), RENEWED + seconds(1));
    assert!((before..after).contains(&store.last_arrival()));
    store.append(&[at(100, after + seconds(1))]).unwrap();
    assert_eq!([before, after].map(|by| late(&store, by, 1000).0), [101, 1]);
}

#[test]
fn a_message_that_was_written_again_takes_one_place_among_the_late() {
    let store = Store::open(MemoryDisk::default(), Config::default(), START).unwrap();
    for now in [START, START + seconds(3600)] {
        let first = |number| publish(&topic(0), START - seconds(number));
        let at = |number| Append { arrived: now, stored_at: now, ..first(number) };
        store.append(&(0..5).map(at).collect::<Vec<_>>()).unwrap();
    }
    let pages = [1, 2, 3, 4, 5].map(|limit| late(&store, Stamp(0), limit));
    assert_eq!(pages, [(1, true), (2, true), (3, true), (4, true), (5, false)]);
}
