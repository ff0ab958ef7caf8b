//! Merges that go on from the last.

use std::time::Duration;

use base::Stamp;
use store::Append;

use super::rig::{Rig, entry, message, replica};
use crate::merge::Merge;

const APART: Duration = Duration::from_secs(200);

/// A month of messages. Three sources hold all, and the fourth every tenth. Store 0 has merged from them.
fn after_a_merge() -> (Rig, Vec<Append>) {
    let all: Vec<_> = (0..12_000).map(|it| message(it, APART, 20)).collect();
    let mut rig =
        Rig::new(4, &all, |at, number| (1..4).contains(&at) || at == 4 && number % 10 == 0);
    rig.merge(Merge::incremental);
    assert!(rig.held().is_empty() && rig.sent() > 100_000);
    (rig, all)
}

/// With an old date, and in nobody's log yet.
fn old(number: u64) -> Append {
    message(number, APART, 21)
}

#[test]
fn only_what_was_appended_since_is_compared_whatever_its_date() {
    let (mut rig, _) = after_a_merge();
    let took = rig.merge(Merge::incremental);
    assert!(rig.sent() < 1000 && took < Duration::from_millis(50), "{} in {took:?}", rig.sent());

    let (imported, published, shared) = (old(5), old(12_000), old(12_001));
    rig.append(&[4], &imported);
    rig.append(&[1, 2], &published);
    rig.append(&[1, 2, 4], &shared);
    rig.merge(Merge::incremental);
    assert_eq!(rig.held(), [entry(&imported), entry(&published)].into());
    assert!(rig.sent() < 5000, "{}", rig.sent());
}

#[test]
fn what_was_passed_over_is_copied_once_one_of_its_three_holders_cannot_be_counted_on() {
    let changes: [fn(&mut Rig); 3] = [
        |rig| rig.stores[1].vouches = false,
        |rig| drop(rig.stores.remove(1)),
        // It comes back with an empty log, whose positions begin anew.
        |rig| {
            rig.stores[1].log = Rig::new(0, &[], |_, _| false).stores.remove(0).log;
            rig.stores[1].replica = replica(1, 1);
        },
    ];
    for change in changes {
        let (mut rig, all) = after_a_merge();
        change(&mut rig);
        rig.merge(Merge::incremental);
        assert_eq!(rig.held().len(), all.len() / 10 * 9);
    }
}

#[test]
fn a_new_source_is_compared_only_where_it_holds_something() {
    let (mut rig, _) = after_a_merge();
    let brought = [old(7)];
    let newcomer = Rig::new(5, &brought, |at, _| at == 5).stores.remove(5);
    rig.stores.push(newcomer);
    rig.merge(Merge::incremental);
    assert_eq!(rig.held(), [entry(&brought[0])].into());
    assert!(rig.sent() < 3000, "{}", rig.sent());
}

#[test]
fn what_a_merge_of_settled_messages_leaves_is_copied_by_the_next() {
    let all: Vec<_> = (0..1000).map(|it| message(it, APART, 20)).collect();
    let mut rig = Rig::new(3, &all, |at, number| at > 0 && (at, number) != (3, 500));
    rig.stores.iter_mut().for_each(|it| it.vouches = false);
    for _ in 0..2 {
        rig.merge(|it| it.incremental().only_settled(Stamp(all[9].arrived.0 + 1)));
        assert_eq!(rig.held().len(), 1000 - 11);
    }
    rig.merge(Merge::incremental);
    assert_eq!(rig.held().len(), 1000);
    assert!(rig.sent() < 10_000, "{}", rig.sent());
}
