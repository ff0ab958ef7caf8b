//! What has been appended since a position.

use std::ops::Range;

use store::{MemoryDisk, Position};

use crate::*;

fn appended(store: &Store, since: Option<Position>) -> (Vec<Range<Stamp>>, Position) {
    match store.query(&Query::Appended { span: Span::ALL, since, limit: 8 }) {
        Ok(Answer::Appended { sent, end }) => (sent, end),
        other => panic!("{other:?}"),
    }
}

fn sent(appends: &[Append]) -> Range<Stamp> {
    appends[0].record.sent_at()..Stamp(appends[appends.len() - 1].record.sent_at().0 + 1)
}

fn write(store: &Store, appends: &[Append]) {
    appends.chunks(7).for_each(|batch| store.append(batch).unwrap());
    store.upkeep();
}

#[test]
fn what_came_after_a_position_is_named_whatever_its_date() {
    let store = Store::open(MemoryDisk::new(), small_segments(), START).unwrap();
    let (all, empty) = (publishes(START, 300), appended(&store, None).1);
    write(&store, &all[..150]);
    let (before, position) = appended(&store, Some(empty));
    assert_eq!(before, [sent(&all[..150])]);
    assert_eq!(appended(&store, Some(position)), (vec![], position));

    let old = publishes(START - seconds(86_400), 3);
    let copies: Vec<_> = old.iter().map(|it| Append { copy: true, ..it.clone() }).collect();
    write(&store, &[&all[150..200], &copies, &all[200..]].concat());
    assert_eq!(appended(&store, Some(position)).0, [sent(&old), sent(&all[150..])]);
}

#[test]
fn a_position_counts_for_nothing_once_hidden_messages_are_back_or_some_are_lost() {
    let disk = MemoryDisk::new();
    let store = Store::open(disk.clone(), Config::default(), START).unwrap();
    let all = publishes(START, 100);
    write(&store, &all);
    let hidden = appended(at(&store, START + seconds(21)), None).1;
    let (everything, back) = appended(at(&store, START), Some(hidden));
    assert_eq!((everything, back.follows(&hidden)), (vec![sent(&all)], false));

    store::Disk::write(&disk, store::FileName::Segment(0), 500, &[0; 8]).unwrap();
    assert!((0..20).any(|_| store.upkeep().damage > 0));
    assert!(!appended(&store, Some(back)).1.follows(&back));
}
