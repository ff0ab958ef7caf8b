//! Expiry and the size cap.

use store::{MemoryDisk, StoreError};

use crate::*;

const CAP: u64 = 1_000_000;

fn capped(disk: &MemoryDisk) -> Store {
    let config = Config { max_bytes: CAP, retention: seconds(20), ..Config::default() };
    Store::open(disk.clone(), config, START).unwrap()
}

/// Appends until the store refuses, and returns how many it took.
fn fill(store: &Store, appends: &[Append]) -> usize {
    let taken = appends.chunks(10).take_while(|batch| store.append(START, batch).is_ok());
    let taken = 10 * taken.count();
    assert_eq!(store.append(START, &appends[taken..][..10]), Err(StoreError::Full));
    taken
}

#[test]
fn an_unused_log_writes_nothing() {
    let disk = MemoryDisk::new();
    assert_eq!(capped(&disk).upkeep(START).last_arrival, Stamp(0));
    assert_eq!(disk.used(), 0);
}

#[test]
fn a_message_is_hidden_on_time_and_its_room_is_freed_soon_after() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    let sent = publishes(START, 100);
    store.append(START, &sent).unwrap();
    let end = START + seconds(20);
    assert_eq!(listed(&store, Stamp(end.0 - 1)).len(), 100);
    assert_eq!((listed(&store, end).len(), summarised(&store, end)), (99, 99));

    let condition = store.upkeep(end + seconds(1));
    assert_eq!((condition.messages, condition.bytes, disk.used()), (0, 0, 1024));
    let reopened = capped(&disk).condition();
    assert_eq!((reopened.last_arrival, reopened.damage), (sent[99].arrived, 0));
}

#[test]
fn steady_traffic_levels_off() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    for second in 0..200 {
        let now = START + seconds(second);
        store.append(now, &publishes(now, 10)).unwrap();
        assert!(store.upkeep(now).messages <= 230);
    }
    assert!(disk.used() < 230 * 320);
}

#[test]
fn a_full_store_refuses_publishes_then_copies_and_evicts_nothing() {
    let disk = MemoryDisk::new();
    let store = capped(&disk);
    let sent = publishes(START, 5000);
    let published = fill(&store, &sent);
    let copies: Vec<_> =
        sent[published..].iter().map(|it| Append { copy: true, ..it.clone() }).collect();
    let copied = fill(&store, &copies);
    assert!(copied > published / 25, "{copied} copies after {published} publishes");
    assert_eq!(store.append(START, &sent[..10]), Ok(()), "these are held already");

    store.upkeep(START);
    assert!((CAP * 95 / 100..=CAP).contains(&disk.used()), "{}", disk.used());
    assert_eq!(listed(&capped(&disk), START).len(), published + copied);

    let later = START + seconds(21);
    store.upkeep(later);
    assert_eq!(store.append(later, &publishes(later, 1000)), Ok(()));
}

#[test]
fn expiry_frees_a_disk_that_is_really_full() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(CAP / 5));
    let taken = fill(&capped(&disk), &publishes(START, 5000));
    let store = capped(&disk);
    assert_eq!((store.upkeep(START).damage, listed(&store, START).len()), (0, taken));
    let later = START + seconds(21);
    store.upkeep(later);
    assert_eq!(store.append(later, &publishes(later, 100)), Ok(()));
}

#[test]
fn a_hot_topic_is_named_while_there_is_still_room_for_the_others() {
    let store = capped(&MemoryDisk::new());
    let hot = topic(99);
    let mut stamps = (START.0..).map(Stamp);
    while store.condition().crowding.is_none() {
        store.append(START, &[publish(&hot, stamps.next().unwrap())]).unwrap();
    }
    let condition = store.condition();
    assert_eq!(condition.crowding, Some(hot.id()));
    assert!((CAP * 70 / 100..CAP * 80 / 100).contains(&condition.bytes));
}
