//! Many messages with one `sent_at`, which any sender can make.

use store::{Had, MemoryDisk};

use crate::*;

const TIED: u32 = 20_000;

/// A log whose closed segments hold the tied messages, which came at `START` and 10 s later.
fn repeated(disk: &MemoryDisk) -> (Store, Vec<Append>) {
    let config = Config { segment_bytes: 8 << 20, ..Config::default() };
    let store = Store::open(disk.clone(), config, START).unwrap();
    let first = publish(&topic(0), START);
    let tied = |salt| Append { record: record(&topic(0), START, salt, b"x"), ..first.clone() };
    let mut sent: Vec<_> = (0..TIED).map(tied).collect();
    store.append(&sent).unwrap();
    sent.iter_mut().for_each(|it| it.arrived = START + seconds(10));
    store.append(&sent).unwrap();
    for salt in 0..200 {
        let record = record(&topic(1), START, salt, &[0; 60_000]);
        store.append(&[Append { record, ..first.clone() }]).unwrap();
    }
    store.upkeep();
    sent.sort_by_key(|it| it.record.key());
    (store, sent)
}

fn late(from: Key, by: Stamp, limit: usize) -> Query {
    let had = Some(Had { through: Key::MAX, by, backdated_by: by });
    let (topic, direction, until) = (topic(0).id(), Direction::Newer, Stamp::MAX);
    Query::Keys(Scan { topic, from, direction, until, had, limit, max_bytes: usize::MAX })
}

fn keys(answer: Answer) -> Vec<Key> {
    let Answer::Arrivals { arrivals, .. } = answer else { panic!("no keys") };
    arrivals.into_iter().map(|it| it.0).collect()
}

#[test]
fn one_of_many_tied_messages_is_found_in_a_few_reads() {
    let disk = MemoryDisk::new();
    let (store, sent) = repeated(&disk);
    for key in sent.iter().step_by(61).map(|it| it.record.key()) {
        let (before, query) =
            (disk.reads(), Query::Locate { topic: topic(0).id(), keys: vec![key] });
        assert_eq!(keys(store.query(&query).unwrap()), [key]);
        assert!((1..=25).contains(&(disk.reads() - before)), "{}", disk.reads() - before);
    }
}

#[test]
fn a_page_of_repeats_reads_no_more_than_it_gives() {
    let disk = MemoryDisk::new();
    let (store, sent) = repeated(&disk);
    let mut from = Key::MIN;
    for wanted in sent.chunks(50).take(8) {
        let before = disk.reads();
        let page = keys(store.query(&late(from, START + seconds(5), 50)).unwrap());
        assert!(page.iter().copied().eq(wanted.iter().map(|it| it.record.key())));
        assert!(disk.reads() - before <= 25 * 52, "{}", disk.reads() - before);
        from = page[49];
    }
}

#[test]
fn a_short_page_that_takes_a_long_search_is_not_answered_on_the_spot() {
    let (store, _) = repeated(&MemoryDisk::new());
    let Query::Page(scan) = latest(&topic(0), 1) else { unreachable!() };
    assert!(store.query_cached(&Query::Keys(scan.clone())).is_some());
    let none_in_time = Query::Keys(Scan { until: START - seconds(1), ..scan });
    assert!(store.query_cached(&none_in_time).is_none());
    assert_eq!(keys(store.query(&none_in_time).unwrap()), []);
}
