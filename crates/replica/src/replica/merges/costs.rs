//! A merge costs what differs, and copies as fast as its rate allows.

use std::time::Duration;

use base::Stamp;
use store::Append;

use super::rig::{Rig, entry, message};
use crate::api::Config;
use crate::merge::Merge;
use crate::note::MAX_FETCH_BYTES;

/// As in a burst, and as over a month.
const DENSE: Duration = Duration::from_micros(500);
const SPARSE: Duration = Duration::from_millis(400);
const ONE_MBIT: f64 = 125_000.0;

fn messages(count: u64, apart: Duration, payload: usize) -> Vec<Append> {
    (0..count).map(|it| message(it, apart, payload)).collect()
}

/// The part of `repair_rate` at which an emptied store copies `all` from two sources, beyond the second's
/// worth that it may take at once.
fn refill(all: &[Append], first_rate: f64) -> (f64, Rig) {
    let mut rig = Rig::new(2, all, |at, _| at > 0);
    rig.stores[1].rate = first_rate;
    let took = rig.merge(Merge::after_loss);
    assert_eq!(rig.held().len(), all.len());
    let bytes: usize = all.iter().map(|it| it.record.bytes().len()).sum();
    let part = (bytes as f64 / Config::default().repair_rate as f64 - 1.0) / took.as_secs_f64();
    println!(
        "{took:?}: {part:.2} of the rate, and {:?}",
        Vec::from_iter(rig.stores.iter().map(|it| it.sent))
    );
    (part, rig)
}

#[test]
fn one_span_is_refilled_at_its_rate_whatever_the_size_of_its_messages() {
    for (count, payload) in [(240_000, 260), (1600, 50_000)] {
        let (part, _) = refill(&messages(count, SPARSE, payload), 1e8);
        assert!((0.8..1.1).contains(&part), "{part:.2} of the rate, at {payload} bytes");
    }
}

/// It must still be heard on every message, since it may be the only honest holder.
#[test]
fn a_source_at_1_mbit_does_not_set_the_pace_of_a_refill() {
    for (count, payload) in [(120_000, 700), (1600, 50_000)] {
        let (part, rig) = refill(&messages(count, SPARSE, payload), ONE_MBIT);
        assert!(part > 0.6, "{part:.2} of the rate, at {payload} bytes");
        // A few bytes on each message, and two replies that show how slow it is.
        assert!(
            rig.stores[1].sent < 4 * count as usize + 2 * MAX_FETCH_BYTES,
            "{}",
            rig.stores[1].sent
        );
    }
}

#[test]
fn sources_that_are_equally_slow_are_all_used() {
    let mut rig = Rig::new(2, &messages(2000, SPARSE, 5000), |at, _| at > 0);
    rig.stores[1..].iter_mut().for_each(|it| it.rate = ONE_MBIT);
    let took = rig.merge(Merge::after_loss).as_secs_f64();
    assert!(rig.held().len() == 2000 && took < 1.1 * 10.3e6 / (2.0 * ONE_MBIT), "{took}");
}

#[test]
fn a_copy_is_dated_by_its_latest_arrival_at_any_of_the_sources_that_hold_the_same() {
    let all = messages(1000, DENSE, 20);
    for late in [1, 2] {
        let mut rig = Rig::new(2, &all, |at, _| at > 0);
        let arrived = Stamp(all[77].arrived.0 + 6_000_000);
        rig.stores.iter().skip(late).take(1).for_each(|it| {
            it.log.append(&[Append { arrived, ..all[77].clone() }]).unwrap();
        });
        rig.merge(Merge::after_loss);
        assert_eq!(rig.copies[&entry(&all[77])].1, arrived);
    }
}

/// To list them all would take 2.4 MB from each source.
#[test]
fn finding_a_few_missing_messages_costs_about_what_they_take() {
    for apart in [DENSE, SPARSE] {
        let all = messages(40_000, apart, 20);
        // A home lacks them, and a spare must copy them since one of the homes does.
        let kinds: [fn(usize, usize) -> bool; 2] = [
            |at, number| at > 0 && at < 3 || at == 0 && number % 2000 > 0,
            |at, number| at > 0 && at < 3 || at == 3 && number % 2000 > 0,
        ];
        for holds in kinds {
            let mut rig = Rig::new(3, &all, holds);
            let took = rig.merge(|it| it);
            println!("{} bytes in {took:?}", rig.sent());
            assert!(rig.copies.keys().eq(&sorted(all.iter().step_by(2000))));
            assert!(
                rig.sent() < 400_000 && took < Duration::from_millis(400),
                "{} in {took:?}",
                rig.sent()
            );
        }
    }
}

/// The fourth source is a spare. All but one of its messages are on the three homes too.
#[test]
fn a_spares_few_messages_do_not_have_all_that_the_homes_hold_listed() {
    for apart in [DENSE, SPARSE] {
        let all = messages(40_000, apart, 20);
        let mut rig = Rig::new(4, &all, |at, number| match at {
            0 => false,
            4 => number % 100 == 0,
            _ => number != 700,
        });
        let took = rig.merge(|it| it);
        println!("{} bytes in {took:?}", rig.sent());
        assert!(rig.copies.keys().eq([&entry(&all[700])]));
        assert!(
            rig.sent() < 400_000 && took < Duration::from_millis(400),
            "{} in {took:?}",
            rig.sent()
        );
    }
}

fn sorted<'a>(
    messages: impl Iterator<Item = &'a Append>,
) -> std::collections::BTreeSet<store::Entry> {
    messages.map(entry).collect()
}
