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

/// A log from before the secret numbers, whose first record holds that frame. Some 160 KB follow.
fn old_log() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let store = Store::open(disk.clone(), Config::default(), START).unwrap();
    let bodies = [planted(), vec![1; 60_000], vec![2; 50_000], vec![3; 50_000]];
    for body in bodies {
        let record = Record::decoy(topic(0).id(), NodeId([1; 32]), START, 0, &body);
        store.append(&[Append { record, ..publish(&topic(0), START) }]).unwrap();
    }
    store.upkeep();
    disk
}

fn upgraded(disk: &MemoryDisk) -> Store {
    let config = Config { first_segment: SECRET_NUMBERS.start + 7, ..Config::default() };
    Store::open(disk.clone(), config, START).unwrap()
}

#[test]
fn a_planted_frame_does_not_surface_in_a_segment_from_before_the_secret_numbers() {
    for is_running in [false, true] {
        let disk = old_log();
        let running = is_running.then(|| upgraded(&disk));
        running.iter().for_each(|store| assert_eq!(listed(store).len(), 4));
        disk.write(FileName::Segment(0), 0, &[0; 8]).unwrap();
        let store = running.unwrap_or_else(|| upgraded(&disk));
        assert!(store.upkeep().damage > 0);
        let left = listed(&store);
        assert!(left.iter().all(|it| it.topic == topic(0).id()), "the planted one is listed");
        assert_eq!(left.len(), 1, "what lies beyond the reach of the damaged record is kept");
    }
}

#[test]
fn a_flipped_bit_in_a_segment_without_secret_numbers_costs_one_message_unless_it_holds_a_frame() {
    let first_len = u64::from(PAYLOAD_AT) + planted().len() as u64;
    for (at, left) in [(first_len + 1000, 3), (50, 1)] {
        let (disk, mut byte) = (old_log(), [0]);
        disk.read(FileName::Segment(0), at, &mut byte).unwrap();
        disk.write(FileName::Segment(0), at, &[byte[0] ^ 1]).unwrap();
        let store = upgraded(&disk);
        assert!(store.upkeep().damage > 0);
        assert!(listed(&store).iter().all(|it| it.topic == topic(0).id()), "it is planted");
        assert_eq!(listed(&store).len(), left);
    }
}

#[test]
fn a_length_that_is_flipped_to_end_at_a_planted_frame_does_not_surface_it() {
    let (disk, mut body) = (MemoryDisk::new(), planted());
    body.resize(1 << 10, 0);
    let store = Store::open(disk.clone(), Config::default(), START).unwrap();
    let record = Record::decoy(topic(0).id(), NodeId([1; 32]), START, 0, &body);
    store.append(&[Append { record, ..publish(&topic(0), START) }]).unwrap();
    store.upkeep();
    disk.write(FileName::Segment(0), 5, &[0]).unwrap();
    assert_eq!(listed(&upgraded(&disk)).len(), 0);
}

#[test]
fn nothing_is_appended_to_a_segment_from_before_the_secret_numbers() {
    let disk = old_log();
    let store = upgraded(&disk);
    store.append(&[publish(&topic(2), START + seconds(1))]).unwrap();
    assert!(store.segments_begun() > SECRET_NUMBERS.start.into());
    drop(store);
    let store = upgraded(&disk);
    assert_eq!((listed(&store).len(), store.condition().damage), (5, 0));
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
