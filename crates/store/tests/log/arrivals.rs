//! Arrivals by a clock that an earlier release let run out.

use base::{Key, Stamp};
use store::{Answer, Append, Direction, Had, MemoryDisk, Query, RENEWED, Scan, Store};

use crate::{START, publish, seconds, small_segments, topic};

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
    let late = |by| {
        let had = Some(Had { through: Key::MAX, by, backdated_by: by });
        let (from, direction, until) = (Key::MIN, Direction::Newer, store.last_arrival());
        let (topic, limit, max_bytes) = (topic.id(), 1000, usize::MAX);
        let scan = Scan { topic, from, direction, until, had, limit, max_bytes };
        let Ok(Answer::Arrivals { arrivals, .. }) = store.query(&Query::Keys(scan)) else {
            panic!("no answer")
        };
        arrivals.len()
    };
    assert_eq!([late(before), late(after)], [101, 1]);
}
