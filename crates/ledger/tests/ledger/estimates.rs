//! A node's first heavy user gets half of its estimate, so that must be near what keepers will take.

use std::sync::Arc;

use base::{COPIES, Disk, GROUP, Instant, Lineage, NodeId, OperatorId, Span, Stakes, Straits};
use ledger::{Allowances, Config, Leftover, Payer, Usage};

const LARGE: u64 = 400_000_000;
const SMALL: u64 = LARGE / 4;
const CHUNK: u64 = 5_000;
const MEMBER: Lineage = lineage(200, 200);

const fn lineage(operator: u8, family: u8) -> Lineage {
    Lineage { operator: OperatorId([operator; 32]), family: OperatorId([family; 32]) }
}

fn among(stores: impl Iterator<Item = (Lineage, u64)>) -> Allowances {
    let mut allowances = Allowances::new(&Config::default(), Instant(0));
    allowances.set_stakes(Arc::new(Stakes::new(stores.map(|(who, size)| (who, size, 1)))));
    allowances
}

/// Of stores with these families and sizes. The group at each position begins with that store.
fn straits(disks: &[(u8, u64)]) -> Straits {
    let disk = |at: usize| {
        let (store, (family, bytes)) = (at % disks.len(), disks[at % disks.len()]);
        Disk { store: NodeId([store as u8; 32]), family: OperatorId([family; 32]), bytes }
    };
    let group = |at: usize| {
        let keepers = (at..at + disks.len().min(GROUP)).map(disk);
        (Span { first: at as u64, last: at as u64 }, keepers.collect())
    };
    let stakes =
        Stakes::new(disks.iter().map(|&(family, size)| (lineage(family, family), size, 1)));
    Straits::new(stakes.usable_bytes(), (0..disks.len()).map(group))
}

/// What `who` can write to a `keeper`.
fn flood(keeper: &mut Allowances, who: Lineage) -> u64 {
    let (payer, usage, mut taken) =
        (Payer::Operator(who), Usage { disk: CHUNK, ..Usage::default() }, 0);
    while keeper.check(Instant(0), payer, usage).is_ok() {
        keeper.charge(Instant(0), payer, usage);
        taken += CHUNK;
    }
    taken
}

/// Checks the estimate against what `who` can write to a topic whose keepers include the `small` stores.
/// A publish there must count `weight` times in it.
fn assert_near(who: Lineage, small: usize, stores: usize, weight: f64) {
    let size = |store: usize| if store < small { SMALL } else { LARGE };
    let node = || among((0..stores).map(|it| (lineage(it as u8, it as u8), size(it))));
    let mut keeper = node();
    keeper.set_disk(size(stores.min(GROUP) - COPIES), 0);
    let taken = flood(&mut keeper, who);
    let estimate = node().estimate(who, LARGE, Leftover::ALL).unwrap();
    let expected = estimate.store_bytes * COPIES as u64 / stores as u64;
    let disks: Vec<_> = (0..stores).map(|it| (it as u8, size(it))).collect();
    assert_eq!(straits(&disks).weight(0), weight, "with {small} small of {stores}");
    let ratio = expected as f64 / weight / taken as f64;
    assert!((0.9..1.1).contains(&ratio), "{ratio:.0} times, with {small} small of {stores}");
}

#[test]
fn a_guest_expects_what_its_host_can_give() {
    for (host, stores) in [(201, 3), (201, 9), (201, 64), (0, 3), (0, 9), (0, 64)] {
        assert_near(lineage(200, host), 0, stores, 1.0);
    }
}

#[test]
fn a_node_expects_no_more_than_the_stores_that_a_topic_needs_would_take() {
    for (small, stores) in [(1, 3), (1, 4), (2, 4), (2, 5), (3, 5), (2, 7), (3, 7), (3, 9)] {
        assert_near(MEMBER, small, stores, 1.0);
    }
}

#[test]
fn one_familys_small_stores_lower_nothing_where_other_groups_do_without_them() {
    let expected = |size| {
        let own = (0..3).map(|it| (lineage(it, 0), size));
        let others = (3..9).map(|it| (lineage(it, it), LARGE));
        among(own.chain(others)).estimate(MEMBER, LARGE, Leftover::ALL)
    };
    assert_eq!(expected(1), expected(LARGE));
}

#[test]
fn a_node_expects_no_more_of_three_small_keepers_in_a_large_network() {
    assert_near(MEMBER, 3, 12, 4.0);
}

#[test]
fn small_keepers_lower_it_only_where_three_families_have_them_in_one_group() {
    let weights = |small: &[(u8, u64)]| {
        let large = (small.len() as u8..20).map(|it| (it, LARGE));
        let straits = straits(&small.iter().copied().chain(large).collect::<Vec<_>>());
        [0, 2, 3, 17].map(|position| straits.weight(position))
    };
    assert_eq!(weights(&[(0, SMALL), (1, SMALL), (2, SMALL)]), [4.0, 4.0, 1.0, 1.0]);
    assert_eq!(weights(&[(0, 1), (1, 1), (2, 1)]), [16.0, 16.0, 1.0, 1.0]);
    assert_eq!(weights(&[(0, 1), (0, 1), (1, 1)]), [1.0; 4]);
}

#[test]
fn a_guest_expects_no_more_than_its_hosts_other_guests_have_left() {
    for (host, others) in [(200, 1), (200, 3), (0, 1)] {
        let mut keeper = among((0..3).map(|it| (lineage(it, it), LARGE)));
        keeper.set_disk(LARGE, 0);
        (0..others).for_each(|other| _ = flood(&mut keeper, lineage(100 + other, host)));
        let guest = lineage(202, host);
        let left = keeper.leftover(Instant(0), guest);
        let expected = keeper.estimate(guest, LARGE, left).unwrap().store_bytes;
        let ratio = expected as f64 / flood(&mut keeper, guest) as f64;
        assert!((0.7..1.3).contains(&ratio), "{ratio} after {others} guests of {host}");
    }
}
