//! A frame that a sender has put inside a record.

use base::{MessageId, NodeId, Record};
use store::{Append, Config, Disk, FileName, MemoryDisk, SECRET_NUMBERS, Store};

use crate::{START, listed, publish, seconds, topic};

/// A frame's header and a record's come before the bytes that a sender chooses.
const PAYLOAD_AT: u32 = 40 + 61;

/// A frame of a made-up message, for the first record of the first segment of a new log.
fn planted() -> Vec<u8> {
    let record = publish(&topic(1), START).record;
    let shape = 0xb2 << 24 | (40 + record.bytes().len() as u32);
    let (time, id) = (START.0.to_le_bytes(), MessageId([7; 16]));
    let rest = [&shape.to_le_bytes()[..], &time, &time, &id.0, record.bytes()].concat();
    let mut checksum = crc32fast::Hasher::new_with_initial(PAYLOAD_AT);
    checksum.update(&rest);
    [&checksum.finalize().to_le_bytes()[..], &rest].concat()
}

/// How many messages a log lists once its only record, which holds that frame, is damaged.
fn surfacing(first_segment: u32) -> usize {
    let (disk, config) = (MemoryDisk::new(), Config { first_segment, ..Config::default() });
    let store = Store::open(disk.clone(), config, START).unwrap();
    let record = Record::decoy(topic(0).id(), NodeId([1; 32]), START, 0, &planted());
    store.append(&[Append { record, ..publish(&topic(0), START) }]).unwrap();
    store.upkeep();
    drop(store);
    disk.write(FileName::Segment(first_segment.into()), 0, &[0; 8]).unwrap();
    listed(&Store::open(disk, config, START).unwrap()).len()
}

#[test]
fn a_planted_frame_surfaces_only_in_a_segment_whose_number_its_sender_knew() {
    assert_eq!([surfacing(0), surfacing(SECRET_NUMBERS.start + 12_345)], [1, 0]);
}

#[test]
fn a_log_moves_to_secret_numbers_once_and_takes_that_for_no_damage() {
    let (disk, secret) = (MemoryDisk::new(), SECRET_NUMBERS.start);
    for (count, first_segment) in (1..).zip([0, secret + 10, secret + 500]) {
        let config = Config { first_segment, segment_bytes: 1, ..Config::default() };
        let store = Store::open(disk.clone(), config, START).unwrap();
        store.append(&[publish(&topic(0), START + seconds(count))]).unwrap();
        drop(store);
        disk.power_cut(count);
        let store = Store::open(disk.clone(), config, START).unwrap();
        assert_eq!((listed(&store).len() as u64, store.condition().damage), (count, 0));
        assert!(store.segments_begun() <= u64::from(secret) + 12);
    }
}
