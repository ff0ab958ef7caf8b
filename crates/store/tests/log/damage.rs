//! Damage is counted, costs only what it touches, and can be repaired by copying.

use fastrand::Rng;
use store::{
    Answer, Append, Direction, Disk, FileName, Had, MemoryDisk, Query, Scan, Store, StoreError,
};

use crate::random::seeds;
use crate::*;

const COUNT: usize = 150;

struct Log {
    disk: MemoryDisk,
    sent: Vec<Append>,
}

impl Log {
    /// Four sealed segments of 35 messages and the active one of 10, with a manifest.
    fn new() -> Self {
        let log = Self { disk: MemoryDisk::new(), sent: publishes(START, COUNT as u64) };
        let store = log.open();
        log.sent.chunks(5).for_each(|batch| store.append(batch).unwrap());
        assert_eq!(store.upkeep().damage, 0);
        assert_eq!(log.len(FileName::Segment(4)), 10 * log.frame());
        log
    }

    fn open(&self) -> Store {
        Store::open(self.disk.clone(), small_segments(), START).unwrap()
    }

    fn frame(&self) -> u64 {
        40 + self.sent[0].record.bytes().len() as u64
    }

    fn len(&self, name: FileName) -> u64 {
        self.disk.list().unwrap().into_iter().find(|file| file.0 == name).unwrap().1
    }

    fn flip(&self, name: FileName, at: u64) {
        let mut byte = [0];
        self.disk.read(name, at, &mut byte).unwrap();
        self.disk.write(name, at, &[!byte[0]]).unwrap();
    }

    fn fetch_all(&self) -> Query {
        Query::Fetch { entries: self.sent.iter().map(entry).collect(), max_bytes: usize::MAX }
    }

    /// Every kind of answer lacks exactly `lost` messages, and copying brings them back.
    fn assert_lacks(&self, store: &Store, lost: usize) {
        assert_eq!(store.condition().damage > 0, lost > 0);
        assert_eq!((listed(store).len(), summarised(store)), (COUNT - lost, COUNT - lost));
        self.assert_repairs(store);
    }

    fn assert_repairs(&self, store: &Store) {
        let copies: Vec<_> =
            self.sent.iter().map(|it| Append { copy: true, ..it.clone() }).collect();
        store.append(&copies).unwrap();
        let Ok(Answer::Records { records, .. }) = store.query(&self.fetch_all()) else {
            panic!("the repaired log cannot be read");
        };
        assert!(records.iter().map(|it| &it.record).eq(self.sent.iter().map(|it| &it.record)));
        assert_eq!(summarised(store), COUNT);
    }
}

#[test]
fn a_read_that_meets_damage_fails_once_and_the_record_is_then_absent() {
    for segment in [1, 4] {
        let log = Log::new();
        let store = log.open();
        assert_eq!(summarised(&store), COUNT);
        log.flip(FileName::Segment(segment), 3 * log.frame() + 100);
        assert_eq!(store.query(&log.fetch_all()), Err(StoreError::Damaged));
        store.upkeep();
        log.assert_lacks(&store, 1);
        let reopened = log.open();
        assert_eq!((reopened.upkeep().damage, summarised(&reopened)), (1, COUNT));
    }
}

/// Two frames are unreadable for a while. Then another is damaged, or the file loses its last.
#[test]
fn frames_that_can_be_read_again_hide_no_later_loss() {
    for is_cut in [false, true] {
        let (log, segment) = (Log::new(), FileName::Segment(1));
        let store = log.open();
        let flip_two = || [3, 4].map(|frame| log.flip(segment, frame * log.frame() + 100));
        flip_two();
        assert_eq!(store.query(&log.fetch_all()), Err(StoreError::Damaged));
        let before = store.upkeep().damage;
        flip_two();
        match is_cut {
            true => log.disk.truncate(segment, log.len(segment) - log.frame()).unwrap(),
            false => log.flip(segment, 20 * log.frame() + 100),
        }
        assert!(store.query(&log.fetch_all()) == Err(StoreError::Damaged), "it hides the loss");
        assert!(store.upkeep().damage > before);
        log.assert_lacks(&store, 1);
    }
}

#[test]
fn any_damaged_byte_of_a_frame_costs_that_frame_alone() {
    let whole = Log::new();
    for at in 0..whole.frame() {
        // In a sealed segment, in the active one, and in the very last frame.
        for (segment, frame) in [(0, 0), (4, 2), (4, 9)] {
            let log = Log { disk: whole.disk.snapshot(), sent: whole.sent.clone() };
            log.flip(FileName::Segment(segment), frame * log.frame() + at);
            let store = log.open();
            assert_eq!(store.upkeep().damage, 1);
            log.assert_lacks(&store, 1);
        }
    }
}

#[test]
fn a_later_batch_proves_damage_that_the_manifest_has_not_reached() {
    let log = Log { disk: MemoryDisk::new(), sent: publishes(START, 10) };
    let store = log.open();
    log.sent.chunks(5).for_each(|batch| store.append(batch).unwrap());
    log.flip(FileName::Segment(0), 4 * log.frame());
    let store = log.open();
    assert_eq!((store.condition().damage, listed(&store).len()), (1, 9));
}

#[test]
fn a_missing_or_shortened_segment_is_damage_whether_the_log_was_open_or_not() {
    let cases = [(0, None, 35), (2, None, 35), (4, None, 10), (1, Some(30), 5), (4, Some(5), 5)];
    for ((segment, keep, lost), was_open) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let log = Log::new();
        let running = was_open.then(|| log.open());
        match keep {
            Some(frames) => log.disk.truncate(FileName::Segment(segment), frames * log.frame()),
            None => log.disk.remove(FileName::Segment(segment)),
        }
        .unwrap();
        let store = running.unwrap_or_else(|| log.open());
        store.upkeep();
        log.assert_lacks(&store, lost);
        assert_eq!(log.open().upkeep().damage, store.condition().damage);
    }
}

#[test]
fn damage_is_forgotten_once_what_it_cost_would_have_expired() {
    let log = Log::new();
    log.disk.remove(FileName::Segment(1)).unwrap();
    assert_eq!(log.open().condition().damage, 1);
    assert_eq!(at(&log.open(), START + seconds(19)).upkeep().damage, 1);
    assert_eq!(at(&log.open(), START + seconds(21)).upkeep().damage, 1);
    assert_eq!(log.open().condition().damage, 0);
}

#[test]
fn a_damaged_index_or_manifest_loses_nothing() {
    let whole = Log::new();
    for name in [FileName::Index(1), FileName::Manifest(0), FileName::Manifest(1)] {
        for at in (0..whole.len(name)).step_by(13) {
            let log = Log { disk: whole.disk.snapshot(), sent: whole.sent.clone() };
            log.flip(name, at);
            log.assert_lacks(&log.open(), 0);
        }
    }
}

#[test]
fn a_publish_is_not_acknowledged_on_the_strength_of_a_damaged_record() {
    let log = Log::new();
    let store = log.open();
    log.flip(FileName::Segment(0), 100);
    store.append(&log.sent[..1]).unwrap();
    assert_eq!(store.query(&log.fetch_all()), Err(StoreError::Damaged));
    assert!(store.query(&log.fetch_all()).is_ok());
    assert_eq!(summarised(&store), COUNT);
}

#[test]
fn a_later_arrival_does_not_stand_in_for_a_lost_record() {
    let log = Log::new();
    let store = log.open();
    store.append(&[Append { arrived: START + seconds(9), ..log.sent[0].clone() }]).unwrap();
    log.flip(FileName::Segment(0), 100);
    store.upkeep();
    let Entry { topic, key } = entry(&log.sent[0]);
    let (from, direction, until) = (Key::MIN, Direction::Newer, Stamp::MAX);
    let had = Some(Had { through: Key::MAX, by: Stamp(0), backdated_by: Stamp(0) });
    let late = Scan { topic, from, direction, until, had, limit: 999, max_bytes: usize::MAX };
    let Ok(Answer::Arrivals { arrivals, more: false }) = store.query(&Query::Keys(late)) else {
        panic!("the log has no answer")
    };
    assert!(arrivals.iter().all(|arrival| arrival.0 != key));
    log.assert_lacks(&store, 1);
}

#[test]
fn a_log_of_a_later_format_is_refused_and_left_alone() {
    let log = Log::new();
    let checked = [4, 0, 0, 0, 0];
    let manifest = [&crc32fast::hash(&checked).to_le_bytes()[..], &checked].concat();
    log.disk.write(FileName::Manifest(0), 0, &manifest).unwrap();
    let files = log.disk.list().unwrap();
    let error = Store::open(log.disk.clone(), small_segments(), START).err().unwrap();
    assert!(error.to_string().contains("format 4"), "{error}");
    assert_eq!(log.disk.list().unwrap(), files);
}

#[test]
fn a_whole_frame_of_a_later_format_is_refused_and_left_alone() {
    let (last, kind, record_format) = (FileName::Segment(4), 7, 40);
    for changed in [kind, record_format] {
        let log = Log::new();
        let (mut frame, end) = (vec![0; log.frame() as usize], log.len(last));
        log.disk.read(last, 0, &mut frame).unwrap();
        frame[changed] = 0x77;
        let mut checksum = crc32fast::Hasher::new_with_initial(4u32.reverse_bits() ^ end as u32);
        checksum.update(&frame[4..]);
        frame[..4].copy_from_slice(&checksum.finalize().to_le_bytes());
        log.disk.write(last, end, &frame).unwrap();
        let files = log.disk.list().unwrap();
        let error = Store::open(log.disk.clone(), small_segments(), START).err().unwrap();
        assert!(error.to_string().contains("unknown format"), "{error}");
        assert_eq!(log.disk.list().unwrap(), files);
    }
}

fn mutate(disk: &MemoryDisk, rng: &mut Rng) {
    let files = disk.list().unwrap();
    let (name, len) = files[rng.usize(..files.len())];
    let (at, size) = (rng.u64(..=len), rng.usize(1..700));
    let mut bytes = vec![0; size];
    match rng.usize(..7) {
        0 => disk.truncate(name, at).unwrap(),
        1 => disk.remove(name).unwrap(),
        2 => assert!(disk.corrupt(rng.u64(..))),
        3 => disk.write(name, at, &bytes).unwrap(),
        4 => {
            rng.fill(&mut bytes);
            disk.write(name, at, &bytes).unwrap();
        }
        // A write that went to the wrong place.
        _ => {
            let (source, len) = files[rng.usize(..files.len())];
            let from = if rng.bool() { at } else { rng.u64(..=len) };
            if disk.read(source, from, &mut bytes).is_ok() {
                disk.write(name, at, &bytes).unwrap();
            }
        }
    }
}

#[test]
fn a_mutated_disk_opens_and_keeps_every_whole_record_and_admits_any_loss() {
    let whole = Log::new();
    for seed in seeds(3000) {
        let mut rng = Rng::with_seed(seed);
        let log = Log { disk: whole.disk.snapshot(), sent: whole.sent.clone() };
        let manifest = |disk: &MemoryDisk| {
            let mut bytes = [0; 512];
            disk.read(FileName::Manifest(1), 0, &mut bytes).ok().map(|()| bytes)
        };
        let running = rng.bool().then(|| log.open());
        (0..rng.usize(1..5)).for_each(|_| mutate(&log.disk, &mut rng));
        // Without its newest manifest, a log that has stopped cannot know where it ended.
        let knows_its_end = running.is_some() || manifest(&log.disk) == manifest(&whole.disk);
        let mut intact = Vec::new();
        store::list_ids(&log.disk, |id| intact.push(id)).unwrap();

        let store = running.unwrap_or_else(|| log.open());
        let damage = store.upkeep().damage;
        let mut held: Vec<_> = listed(&store).iter().map(|entry| entry.key.id).collect();
        held.sort();
        intact.sort();
        assert!(held.iter().all(|id| intact.binary_search(id).is_ok()), "seed {seed}");
        if knows_its_end {
            assert_eq!(held, intact, "seed {seed}");
            assert!(held.len() == COUNT || damage > 0, "seed {seed}");
        }
        log.assert_repairs(&store);
    }
}

#[test]
fn the_scrub_hurries_through_its_first_pass_and_goes_on_slowly() {
    let log = Log::new();
    let config = store::Config { scrub_bytes: 4 << 10, ..small_segments() };
    let steps = log.disk.used() as usize / (4 << 10) + 2;
    let store = Store::open(log.disk.clone(), config, START).unwrap();
    let rounds_until = |damage| (1..).find(|_| store.upkeep().damage == damage).unwrap();
    log.flip(FileName::Segment(2), 100);
    assert!(rounds_until(1) <= steps);
    (0..steps).for_each(|_| _ = store.upkeep());
    log.flip(FileName::Segment(2), 1000);
    assert!((steps..20 * steps).contains(&rounds_until(2)));
}
