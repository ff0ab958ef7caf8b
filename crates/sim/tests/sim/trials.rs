//! A fixed set of fault seeds, and proof that their checkers can fail.

use std::time::Duration;

use checker::Violation;
use mesh::FeedPolicy;
use rayon::prelude::*;
use sim::trial::{Case, Fault, Findings, Options, Sabotage, run, run_with_feeds};

#[test]
fn every_promise_holds_through_every_hard_case() {
    // Too few free seeds need an operator.
    let faults = |seed| if seed < 120 { vec![] } else { vec![Fault::Destroy, Fault::PowerCut] };
    let trial = |seed| run(seed, &Options { faults: faults(seed), ..Options::default() });
    let all: Vec<Findings> = (0..140).into_par_iter().map(trial).collect();
    for (seed, findings) in all.iter().enumerate().filter(|it| it.0 as u64 != RESTLESS) {
        assert!(findings.breaches.is_empty(), "seed {seed}: {:#?}", findings.breaches);
    }
    for case in Case::ALL {
        assert!(all.iter().any(|findings| findings.cases.contains(&case)), "never reached: {case}");
    }
}

/// Its liar makes a page take 3 s, and its readers leave a second after each is answered.
const RESTLESS: u64 = 59;

#[test]
#[should_panic(expected = "it breaks [NotDelivered]")]
fn a_reader_that_leaves_soon_after_each_slow_page_catches_up() {
    assert_no_breach(run(RESTLESS, &Options::default()));
}

/// A reader begins 0.75 s before a retry, whose origin lost its disk 5.7 s earlier.
#[test]
fn a_new_stream_gets_a_retry_from_a_node_that_has_lost_its_disk() {
    assert_no_breach(run(77100005, &Options::default()));
}

/// Only one seed in eight has a liar, so the set above has few. Most of these have one.
#[test]
fn every_promise_holds_beside_more_liars() {
    let seeds = [641323, 641747, 642435, 642995, 643611, 644491, 644603, 646107, 646259, 646923];
    let seeds = seeds.into_iter().chain([649203, 640634, 644616, 623240]);
    let seeds: Vec<_> = seeds.chain([910457, 910539, 910795, 910862, 912201, 916513]).collect();
    let fails = |seed: &u64| !run(*seed, &Options::default()).breaches.is_empty();
    let failed: Vec<_> = seeds.into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "{failed:?}");
}

/// Runs the seed as it draws its feeds, with feeds to spare, and with none.
fn assert_clean(seed: u64) {
    let lean = FeedPolicy { spare: 0, linger: Duration::from_secs(2) };
    for feeds in [None, Some(FeedPolicy::default()), Some(lean)] {
        let breaches = run_with_feeds(seed, &Options::default(), feeds).breaches;
        assert!(breaches.is_empty(), "{feeds:?}: {breaches:?}");
    }
}

#[test]
fn no_partial_page_is_refused_in_seed_8001301() {
    assert_clean(8001301);
}

#[test]
fn no_stream_is_refused_in_seed_27010453() {
    assert_clean(27010453);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        assert_eq!(run(seed, &Options::default()), run(seed, &Options::default()));
    }
}

/// Some seed must show `breach` with the sabotage, and be clean without it.
fn assert_caught(sabotage: Sabotage, faults: &[Fault], breach: Violation) {
    let sound = Options { faults: faults.to_vec(), ..Options::default() };
    let broken = Options { sabotage: Some(sabotage), ..sound.clone() };
    let seed = (0..40).find(|&seed| run(seed, &broken).breaches.contains_key(&breach));
    let seed = seed.unwrap_or_else(|| panic!("{sabotage:?} went unnoticed"));
    assert_eq!(run(seed, &sound).breaches, [].into());
}

#[test]
fn a_missing_sync_is_caught() {
    assert_caught(Sabotage::NoSync, &[Fault::Blackout], Violation::Hole);
    assert_caught(Sabotage::NoSync, &[Fault::Kill], Violation::NotOnDisk);
}

#[test]
fn signing_before_saving_is_caught() {
    assert_caught(Sabotage::SignBeforeSave, &[Fault::Kill], Violation::UnsavedSignature);
    assert_caught(Sabotage::SignBeforeSave, &[Fault::CrashBeforeSending], Violation::RolledBack);
}

#[test]
fn a_missing_catch_up_is_caught() {
    assert_caught(Sabotage::NoCatchUp, &[Fault::EmptyDisk], Violation::Hole);
}

#[test]
fn a_missing_fence_is_caught() {
    assert_caught(Sabotage::NoFence, &[Fault::TwoJoin], Violation::Hole);
}

#[test]
fn dating_copies_early_is_caught() {
    assert_caught(Sabotage::EarlyDates, &[Fault::EmptyDisk], Violation::EarlyExpiry);
}

#[test]
fn a_missing_order_is_caught() {
    let sound = Options { faults: vec![Fault::LossBurst], chatty: true, ..Options::default() };
    let broken = Options { sabotage: Some(Sabotage::NoOrder), ..sound.clone() };
    let seed = (0..40).find(|&seed| run(seed, &broken).breaches.contains_key(&Violation::Swapped));
    assert_eq!(run(seed.expect("it went unnoticed"), &sound).breaches, [].into());
}

/// Three seeds in four have small chapters.
#[test]
fn chatty_senders_keep_their_order_beside_wrong_clocks_and_overlapping_faults() {
    (160..184).into_par_iter().for_each(assert_clean_if_chatty);
}

fn assert_clean_if_chatty(seed: u64) {
    use Fault::*;
    let faults = vec![Clock, Kill, Stop, Pause, Partition, PartialPartition, LossBurst];
    println!("seed {seed}");
    assert_no_breach(run(seed, &Options { faults, chatty: true, ..Options::default() }));
}

/// It names every kind, so that an open bug hides no other.
fn assert_no_breach(Findings { breaches, .. }: Findings) {
    assert!(breaches.is_empty(), "it breaks {:?}: {breaches:?}", Vec::from_iter(breaches.keys()));
}

#[test]
fn messages_are_kept_their_time_and_readers_are_told_when_it_is_over() {
    use Fault::*;
    let faults = vec![Expiry, WildClock, PowerCut, EmptyDisk, Blackout, Partition, Pause];
    let options = Options { faults, ..Options::default() };
    (140..160).into_par_iter().for_each(|seed| assert_eq!(run(seed, &options).breaches, [].into()));
}
