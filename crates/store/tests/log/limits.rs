//! Expiry and the size cap.

use std::collections::BTreeSet;
use std::io;

use store::{Disk, DiskFault, FileName, MemoryDisk, StoreError};

use crate::*;

const CAP: u64 = 1_000_000;

fn capped(disk: &MemoryDisk) -> Store {
    let config = Config { max_bytes: CAP, ..Config::default() };
    Store::open(disk.clone(), config, START).unwrap()
}

/// Appends until the store refuses, and returns how many it took.
fn fill(store: &Store, appends: &[Append]) -> usize {
    let taken = appends.chunks(10).take_while(|batch| store.append(batch).is_ok());
    let taken = 10 * taken.count();
    assert_eq!(store.append(&appends[taken..][..10]), Err(StoreError::Full));
    taken
}

#[test]
fn an_unused_log_writes_nothing() {
    let disk = MemoryDisk::new();
    assert_eq!(capped(&disk).upkeep().last_arrival, Stamp(0));
    assert_eq!(disk.used(), 0);
}

#[test]
fn a_message_is_hidden_on_time_and_its_room_is_freed_soon_after() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    let sent = publishes(START, 100);
    store.append(&sent).unwrap();
    let end = START + seconds(20);
    assert_eq!(listed(at(&store, Stamp(end.0 - 1))).len(), 100);
    assert_eq!((listed(at(&store, end)).len(), summarised(&store)), (99, 99));

    let condition = at(&store, end + seconds(1)).upkeep();
    let (manifests, five_notes) = (1024, 292);
    assert_eq!((condition.messages, condition.bytes, disk.used()), (0, 0, manifests + five_notes));
    let reopened = capped(&disk).condition();
    assert_eq!((reopened.last_arrival, reopened.damage), (sent[99].arrived, 0));
}

#[test]
fn steady_traffic_levels_off() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    for second in 0..200 {
        let now = START + seconds(second);
        at(&store, now).append(&publishes(now, 10)).unwrap();
        assert!(store.upkeep().messages <= 230);
    }
    assert!(disk.used() < 230 * 320);
}

#[test]
fn a_full_store_refuses_publishes_then_copies_and_evicts_nothing() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    let sent = publishes(START, 5000);
    assert!(!store.condition().full);
    let published = fill(&store, &sent);
    assert!(store.condition().full && store.condition().fault.is_none());
    let copies: Vec<_> =
        sent[published..].iter().map(|it| Append { copy: true, ..it.clone() }).collect();
    let copied = fill(&store, &copies);
    assert!(copied > published / 25, "{copied} copies after {published} publishes");
    assert_eq!(store.append(&sent[..10]), Ok(()), "these are held already");

    store.upkeep();
    assert!((CAP * 95 / 100..=CAP).contains(&disk.used()), "{}", disk.used());
    assert_eq!(listed(&capped(&disk)).len(), published + copied);

    let later = START + seconds(21);
    at(&store, later).upkeep();
    assert_eq!(store.append(&publishes(later, 1000)), Ok(()));
}

#[test]
fn copies_leave_room_for_a_pointer() {
    let store = capped(&MemoryDisk::new());
    let mut copies = publishes(START, 5000).into_iter().map(|it| Append { copy: true, ..it });
    assert!(copies.any(|copy| store.append(&[copy]) == Err(StoreError::Full)));
    let pointer = publish(&Topic::contents(topic(0).id()), START + seconds(1));
    assert_eq!(store.append(&[pointer]), Ok(()));
}

#[test]
fn expiry_frees_a_disk_that_is_really_full() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(CAP / 5));
    let taken = fill(&capped(&disk), &publishes(START, 5000));
    let store = capped(&disk);
    assert_eq!((store.upkeep().damage, listed(&store).len()), (0, taken));
    let later = START + seconds(21);
    at(&store, later).upkeep();
    assert_eq!(store.append(&publishes(later, 100)), Ok(()));
}

/// A file system that copies on write: once over its quota, it refuses even writes in place.
struct Quota(MemoryDisk, u64);

impl Disk for Quota {
    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        if self.0.used() > self.1 {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.0.write(name, at, bytes)
    }
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.0.list()
    }
    fn create(&self, name: FileName) -> io::Result<()> {
        self.0.create(name)
    }
    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(name, at, buffer)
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
fn expiry_frees_a_disk_that_is_over_its_quota() {
    let store = Store::open(Quota(MemoryDisk::new(), CAP / 5), small_segments(), START).unwrap();
    fill(&store, &publishes(START, 5000));
    let later = START + seconds(21);
    assert_eq!(at(&store, later).upkeep().messages, 0);
    assert_eq!(store.append(&publishes(later, 100)), Ok(()));
}

#[test]
fn opening_with_a_wrong_clock_hides_and_deletes_nothing() {
    let disk = MemoryDisk::new();
    capped(&disk).append(&publishes(START, 100)).unwrap();
    let store = Store::open(disk, Config::default(), START + seconds(40 * 24 * 3600)).unwrap();
    assert_eq!((store.upkeep().messages, listed(&store).len()), (100, 100));
}

#[test]
fn a_hot_topic_is_named_while_there_is_still_room_for_the_others() {
    let store = capped(&MemoryDisk::new());
    let hot = topic(99);
    let mut stamps = (START.0..).map(Stamp);
    while store.condition().crowding.is_none() {
        store.append(&[publish(&hot, stamps.next().unwrap())]).unwrap();
    }
    let condition = store.condition();
    assert_eq!(condition.crowding, Some(hot.id()));
    assert!((CAP * 70 / 100..CAP * 80 / 100).contains(&condition.bytes));
}

#[test]
fn a_draw_can_pick_any_message_of_the_time_asked_for_and_no_other() {
    let store = Store::open(MemoryDisk::new(), small_segments(), START).unwrap();
    let sent = publishes(START, 200);
    sent.chunks(7).for_each(|batch| store.append(batch).unwrap());
    store.upkeep();
    let drawn = (0..1000).flat_map(|step| {
        let stored = sent[50].stored_at..sent[150].stored_at;
        match store.query(&Query::Draw { stored, lot: 97 * step }) {
            Ok(Answer::Records { records, .. }) => records,
            other => panic!("{other:?}"),
        }
    });
    let drawn: BTreeSet<_> = drawn.map(|it| it.stored_at).collect();
    assert!(drawn.into_iter().eq(sent[50..150].iter().map(|it| it.stored_at)));
}

#[test]
fn a_disk_that_takes_no_writes_is_named_until_it_does_again() {
    let disk = MemoryDisk::new();
    let (store, sent) = (capped(&disk), publishes(START, 2000));
    disk.set_capacity(Some(CAP / 5));
    let taken = fill(&store, &sent);
    assert_eq!([(); 2].map(|()| store.upkeep().fault), [Some(DiskFault::Full); 2]);
    disk.set_capacity(None);
    assert_eq!(store.upkeep().fault, None);

    disk.set_read_only(true);
    assert_eq!(store.upkeep().fault, Some(DiskFault::ReadOnly), "without any append");
    disk.set_read_only(false);
    disk.fail_after(Some(0));
    assert_eq!(store.upkeep().fault, Some(DiskFault::Failing));
    disk.fail_after(None);
    assert_eq!(store.upkeep().fault, None);

    disk.power_cut(1);
    let store = capped(&disk);
    assert_eq!((store.upkeep().damage, listed(&store).len()), (0, taken));
}

/// The last batch was never synced, and has a torn frame behind it.
#[test]
fn a_log_opens_on_a_disk_that_takes_no_writes_and_promises_nothing_until_it_does() {
    for seed in 0..20 {
        let (disk, sent) = (MemoryDisk::new(), publishes(START, 300));
        let open = || Store::open(disk.clone(), small_segments(), START).unwrap();
        let store = open();
        sent[..280].chunks(10).for_each(|batch| store.append(batch).unwrap());
        disk.fail_after(Some(1));
        assert!(store.append(&sent[280..282]).is_err());
        drop(store);
        disk.fail_after(None);
        let mut files = disk.list().unwrap().into_iter();
        let (last, len) = files.rfind(|it| matches!(it.0, FileName::Segment(_))).unwrap();
        disk.write(last, len, &[7; 90]).unwrap();

        disk.set_read_only(true);
        let store = open();
        assert_eq!(store.condition().fault, Some(DiskFault::ReadOnly));
        assert_eq!((store.upkeep().damage, listed(&store).len()), (0, 282));
        assert!(store.append(&sent[280..282]).is_err() && store.append(&sent[282..]).is_err());

        disk.set_read_only(false);
        if seed % 2 == 0 {
            assert_eq!(store.upkeep().fault, None);
        }
        sent[280..].chunks(2).for_each(|batch| store.append(batch).unwrap());
        drop(store);
        disk.power_cut(seed);
        let store = open();
        assert_eq!((store.upkeep().damage, listed(&store).len()), (0, 300));
    }
}
