//! Changes of group among stores that take long to copy what they hold, under a steady load.

use std::time::Duration;

use base::{COPIES, Instant, Key, Map, Set};
use membership::{Allowance, Directory};
use mesh::{Call, Command, Notice, Reply, Start};
use rayon::prelude::*;
use sim::{Blocks, Disk, Node, Role, World};

use crate::{SECOND, TOPICS, add_store, invitations, lossy, provision, topic};

const STEP: Duration = Duration::from_millis(50);
const VOTE_OUT: Duration = Duration::from_secs(20);
/// A store's part of these takes about half a minute to copy.
const MESSAGES: usize = 2000;
const PAYLOAD: [u8; 1000] = [b'x'; 1000];
const REPAIR_RATE: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Join,
    /// The newcomer's operator has a store already, which then ceases to keep some spans.
    Displace,
    Grow,
    Leave,
    Vote,
    Revoke,
    TwoLeave,
    TwoRevoke,
    TwoDisplace,
}

struct Run {
    world: World,
    /// Those that join, grow or go.
    subjects: Vec<Node>,
    change: Change,
    /// By topic.
    acknowledged: Vec<Vec<Key>>,
    /// Each with its topic, and the message or how many had been acknowledged there.
    pending: Map<Call, (Instant, usize, Result<Key, usize>)>,
    refused: usize,
    slowest: Duration,
    steps: usize,
}

impl Run {
    /// Eight stores of as many operators, in which `change` has just begun.
    fn begin(seed: u64, change: Change, messages: usize) -> Self {
        let mut settings = lossy(seed, 8);
        (settings.replica.repair_rate, settings.replica.vote_out_after) = (REPAIR_RATE, VOTE_OUT);
        settings.log.max_bytes = 20_000_000_000;
        let mut world = World::new(settings);
        let (stores, (mut mint, _)) = (world.stores(), invitations(seed));
        let mut operators: Vec<_> = stores
            .iter()
            .map(|_| mint.operator_with(Allowance { operators: 1, nodes: 8 }))
            .collect();
        for (&store, operator) in stores.iter().zip(&mut operators) {
            world.setup_mut(store).credential = operator.admit_nth(&world.id(store), 0).ok();
        }
        let directory = provision(&world, &stores);
        world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let (acknowledged, subjects) = (vec![Vec::new(); TOPICS], Vec::new());
        let (pending, refused, slowest, steps) = Default::default();
        let mut run =
            Self { world, subjects, change, acknowledged, pending, refused, slowest, steps };
        for batch in 0..messages / TOPICS {
            (0..TOPICS)
                .for_each(|number| run.publish(stores[batch % stores.len()], number, &PAYLOAD));
            run.world.run_for(2 * STEP);
            run.hear();
        }
        run.world.run_for(15 * SECOND);
        run.hear();
        (run.refused, run.slowest) = Default::default();

        let world = &mut run.world;
        let is_pair = matches!(change, Change::TwoLeave | Change::TwoRevoke | Change::TwoDisplace);
        let count = if is_pair { 2 } else { 1 };
        for (&store, operator) in stores.iter().zip(&mut operators).take(count) {
            let subject = match change {
                Change::Join => world.add(Role::Store),
                Change::Displace | Change::TwoDisplace => add_store(world, operator, 1),
                _ => store,
            };
            match change {
                Change::Leave | Change::TwoLeave => _ = world.command(store, Command::Leave),
                Change::Vote => world.kill(store),
                Change::Revoke | Change::TwoRevoke => {
                    let revoke = |founder| mint.founder(founder).revoke(operator.chain()).ok();
                    let revocation = (0..).find_map(revoke).unwrap();
                    world.command(world.relays()[0], Command::Revoke(Box::new(revocation)));
                }
                Change::Grow => {
                    world.kill(store);
                    world.log_mut(store).max_bytes *= 4;
                    world.start(store);
                }
                _ => {
                    world.setup_mut(subject).directory = directory.clone();
                    world.start(subject);
                }
            }
            run.subjects.push(subject);
        }
        run
    }

    fn publish(&mut self, origin: Node, number: usize, payload: &[u8]) {
        let record = self.world.seal(origin, self.world.now(), &topic(number), payload);
        let (key, call) = (record.key(), self.world.command(origin, Command::Publish(record)));
        self.pending.insert(call, (self.world.now(), number, Ok(key)));
    }

    /// A publish and a page.
    fn step(&mut self) {
        let (relay, number) = (self.world.relays()[0], self.steps % TOPICS);
        self.publish(relay, number, b"m");
        let (topic, start) = (topic(number), Start::Latest);
        let page =
            Command::History { topic, start, limit: 5, max_bytes: usize::MAX, partial: false };
        let (call, had) = (self.world.command(relay, page), self.acknowledged[number].len());
        self.pending.insert(call, (self.world.now(), number, Err(had)));
        self.world.run_for(STEP);
        self.hear();
        self.steps += 1;
    }

    fn hear(&mut self) {
        for heard in self.world.replies() {
            let Some((asked, number, what)) = self.pending.swap_remove(&heard.call) else {
                continue;
            };
            self.slowest = self.slowest.max(heard.at - asked);
            match (heard.reply, what) {
                (Reply::Published(Ok(_)), Ok(key)) => self.acknowledged[number].push(key),
                (Reply::Page(Ok(page)), Err(had)) => {
                    let shown: Vec<_> = page.messages.iter().map(|it| it.key).collect();
                    let mut due = self.acknowledged[number][..had].iter();
                    assert_eq!(due.find(|it| **it > shown[0] && !shown.contains(it)), None);
                }
                _ => self.refused += 1,
            }
        }
    }

    fn directory(&mut self) -> Directory {
        let call = self.world.command(self.world.relays()[0], Command::Membership);
        self.world.run_for(Duration::from_micros(1));
        match self.world.wait(call) {
            Reply::Membership(it) => it.directory,
            other => panic!("{other:?}"),
        }
    }

    /// Whether the relay's directory has the change.
    fn has_switched(&mut self) -> bool {
        let directory = self.directory();
        self.subjects.iter().all(|&subject| {
            let places = directory.places_of(&self.world.id(subject));
            match self.change {
                Change::Join | Change::Displace | Change::TwoDisplace => places > 0,
                Change::Grow => places > 1,
                Change::Leave | Change::TwoLeave | Change::Vote => places == 0,
                Change::Revoke | Change::TwoRevoke => places == 0,
            }
        })
    }

    fn until_switched(&mut self) {
        let deadline = self.world.now() + 300 * SECOND;
        while !self.has_switched() {
            assert!(self.world.now() < deadline, "the change was never made");
            self.step();
        }
    }

    /// Destroys the stores that have gone, and then reads everything.
    fn assert_whole(&mut self) {
        self.until_switched();
        if matches!(self.change, Change::Leave | Change::TwoLeave | Change::Revoke) {
            for subject in self.subjects.clone() {
                let deadline = self.world.now() + 120 * SECOND;
                while !self.world.status(subject).store.unwrap().replica.handed_over {
                    assert!(self.world.now() < deadline, "{subject} has not handed over");
                    self.step();
                }
                self.world.kill(subject);
            }
        }
        self.world.run_for(SECOND);
        self.world.settle(120 * SECOND).unwrap();
        let (directory, relay) = (self.directory(), self.world.relays()[0]);
        let held =
            |store| (self.world.id(store), Set::from_iter(self.world.disk(store).messages()));
        let disks: Map<_, _> = self.world.stores().into_iter().map(held).collect();
        for (number, sent) in self.acknowledged.iter().enumerate() {
            let history = self.world.history(relay, &topic(number)).unwrap();
            let shown: Set<_> = history.iter().map(|it| it.key).collect();
            assert!(sent.iter().all(|key| shown.contains(key)), "t{number} has a hole");
            let keepers = &directory.group(topic(number).id().prefix()).keepers;
            let copies = |id| keepers.iter().filter(|it| disks[*it].contains(id)).count();
            assert!(sent.iter().all(|key| copies(&key.id) >= COPIES), "t{number} lacks copies");
        }
    }
}

fn assert_no_outage(change: Change) {
    let figures = (0..4).into_par_iter().map(|seed| {
        let mut run = Run::begin(seed, change, MESSAGES);
        let began = run.world.now();
        // A death holds requests up by itself.
        if change == Change::Vote {
            (0..300).for_each(|_| run.step());
            (run.refused, run.slowest) = Default::default();
        }
        run.until_switched();
        let took = run.world.now() - began;
        (0..200).for_each(|_| run.step());
        let figures = (run.refused, run.slowest);
        println!("{change:?} seed {seed}: {took:?} {figures:?}");
        run.assert_whole();
        figures
    });
    let figures: Vec<_> = figures.collect();
    assert!(figures.iter().all(|it| it.0 == 0 && it.1 < 2 * SECOND), "{figures:?}");
}

#[test]
fn nothing_is_refused_while_a_store_joins() {
    assert_no_outage(Change::Join);
}

#[test]
fn nothing_is_refused_while_a_store_takes_the_place_of_its_operators_other() {
    assert_no_outage(Change::Displace);
}

#[test]
fn nothing_is_refused_while_a_store_takes_further_places() {
    assert_no_outage(Change::Grow);
}

#[test]
fn nothing_is_refused_while_a_store_leaves() {
    assert_no_outage(Change::Leave);
}

#[test]
fn nothing_is_refused_while_a_store_is_voted_out() {
    assert_no_outage(Change::Vote);
}

#[test]
fn nothing_is_refused_while_two_stores_leave_at_once() {
    assert_no_outage(Change::TwoLeave);
}

#[test]
fn nothing_is_refused_while_two_stores_take_others_places_at_once() {
    assert_no_outage(Change::TwoDisplace);
}

#[test]
fn nothing_is_refused_while_a_store_is_revoked() {
    let mut run = Run::begin(0, Change::Revoke, MESSAGES);
    run.until_switched();
    (0..400).for_each(|_| run.step());
    assert_eq!(run.refused, 0, "requests are refused");
    run.assert_whole();
}

/// Only one of today's keepers may then hold a message, and that one could lie.
#[test]
#[should_panic(expected = "requests are refused")]
fn nothing_is_refused_while_two_stores_are_revoked_together() {
    let mut run = Run::begin(0, Change::TwoRevoke, MESSAGES);
    run.until_switched();
    (0..400).for_each(|_| run.step());
    assert_eq!(run.refused, 0, "requests are refused");
}

/// Keepers that copy feed no streams.
#[test]
#[should_panic(expected = "streams are refused or interrupted")]
fn no_stream_is_held_up_while_a_store_is_revoked() {
    let mut run = Run::begin(0, Change::Revoke, MESSAGES);
    let relay = run.world.relays()[0];
    let subscribe = |number| Command::Subscribe { topic: topic(number), after: None };
    let streams = Vec::from_iter((0..TOPICS).map(|it| run.world.command(relay, subscribe(it))));
    for step in 0..600 {
        run.publish(relay, step % TOPICS, b"m");
        run.world.run_for(STEP);
    }
    let mut heard = run.world.replies();
    heard.retain(|it| streams.contains(&it.call));
    let has_begun = |it: &&sim::Heard| matches!(it.reply, Reply::Subscribed(Ok(_)));
    let refused = TOPICS - heard.iter().filter(has_begun).count();
    assert!(run.has_switched());
    heard.retain(|it| matches!(it.reply, Reply::Notice(Notice::Interrupted(_))));
    assert_eq!([refused, heard.len()], [0; 2], "streams are refused or interrupted");
}

/// Nobody has noticed the death by the switch.
#[test]
fn nothing_is_refused_though_a_future_keeper_dies_just_before_the_switch() {
    let [mut clean, mut run] = [(); 2].map(|()| Run::begin(0, Change::Leave, MESSAGES));
    clean.until_switched();
    while run.steps + 10 < clean.steps {
        assert!(!run.has_switched());
        run.step();
    }
    run.world.power_cut(Node(3));
    run.until_switched();
    (0..400).for_each(|_| run.step());
    assert_eq!(run.refused, 0, "requests are refused");
}

/// Retries that take no turns cost about nine requests a switch.
#[test]
fn retries_crowd_out_no_switch_of_a_leave_among_stores_that_are_short_of_cpu() {
    let refused: Vec<_> = (0..48).into_par_iter().map(refused_at_a_slow_switch).collect();
    let clean = refused.iter().filter(|it| **it == 0).count();
    assert!(clean >= 16 && refused.iter().sum::<usize>() <= 72, "{refused:?}");
}

/// The keepers' own comparisons can queue for longer than a request may wait.
#[test]
#[should_panic(expected = "the switch refuses requests")]
fn no_switch_among_stores_that_are_short_of_cpu_sheds_a_request() {
    for seed in 0..24 {
        assert_eq!(refused_at_a_slow_switch(seed), 0, "the switch refuses requests");
    }
}

fn refused_at_a_slow_switch(seed: u64) -> usize {
    let mut run = Run::begin(seed, Change::Leave, MESSAGES);
    for store in run.world.stores() {
        run.world.set_frame_time(store, Duration::from_millis(6));
    }
    run.until_switched();
    let before = run.refused;
    (0..400).for_each(|_| run.step());
    run.refused - before
}

#[test]
fn a_slow_keeper_keeps_no_store_from_joining() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut run = Run::begin(seed, Change::Displace, MESSAGES / 4);
        run.world.set_frame_time(Node(1 + seed as u32), SECOND / 20);
        run.assert_whole();
    });
}

/// Its plan may have come first, and other changes of those spans wait for that one.
#[test]
fn a_store_that_dies_before_it_has_joined_keeps_no_other_from_joining() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut run = Run::begin(seed, Change::TwoDisplace, MESSAGES / 4);
        (0..20).for_each(|_| run.step());
        run.subjects.sort_by_key(|store| run.world.id(*store));
        let dead = run.subjects.remove(0);
        run.world.kill(dead);
        run.assert_whole();
        assert!(run.directory().ever_listed(&run.world.id(dead)).is_none() && run.refused == 0);
    });
}

#[test]
#[should_panic(expected = "the other has not joined")]
fn a_store_that_plans_to_join_and_never_copies_keeps_no_other_from_joining() {
    let mut run = Run::begin(0, Change::TwoDisplace, MESSAGES / 4);
    run.subjects.sort_by_key(|store| run.world.id(*store));
    let [idle, other] = run.subjects[..] else { unreachable!() };
    run.world.kill(idle);
    run.world.setup_mut(idle).store.as_mut().unwrap().replica.repair_rate = 1;
    run.world.start(idle);
    run.world.run_for(300 * SECOND);
    let id = run.world.id(other);
    assert!(run.directory().ever_listed(&id).is_some(), "the other has not joined");
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerCut,
    EmptyDisk,
    Partition,
}

/// Runs `change` once to see when it switches, and then again with each fault at each of these `times`, in
/// milliseconds from then. The victims are the subject and the other stores, in turn.
fn assert_whole_after_faults(seed: u64, change: Change, times: &[i64]) {
    let begin = || Run::begin(seed, change, MESSAGES / 4);
    let mut clean = begin();
    clean.until_switched();
    let faults = [Fault::Kill, Fault::PowerCut, Fault::EmptyDisk, Fault::Partition];
    let cases: Vec<_> = times.iter().flat_map(|at| faults.map(|fault| (*at, fault))).collect();
    cases.into_par_iter().enumerate().for_each(|(turn, (at, fault))| {
        let mut run = begin();
        let steps = clean.steps.saturating_add_signed((at / STEP.as_millis() as i64) as isize);
        while run.steps < steps {
            run.has_switched();
            run.step();
        }
        let mut stores = run.world.stores();
        stores.retain(|&store| run.world.is_running(store));
        let subject = run.subjects.iter().filter(|it| turn % 3 == 0 && stores.contains(it));
        let victim =
            subject.copied().next().unwrap_or(stores[(turn / 3 + seed as usize) % stores.len()]);
        let case = format!("seed {seed}, {change:?}: {fault:?} of {victim} at {at} ms");
        let _guard = Case(case);
        let cut =
            matches!(fault, Fault::Partition).then(|| run.world.partition(&[victim], Blocks::Both));
        match fault {
            Fault::Kill => run.world.kill(victim),
            Fault::PowerCut | Fault::EmptyDisk => run.world.power_cut(victim),
            Fault::Partition => {}
        }
        if let Fault::EmptyDisk = fault {
            run.world.swap_disk(victim, Disk::default());
        }
        (0..[4, 60, 300][turn / 4 % 3]).for_each(|_| run.step());
        match cut {
            Some(cut) => run.world.heal(cut),
            None => run.world.start(victim),
        }
        if run.subjects.contains(&victim) && matches!(change, Change::Leave | Change::TwoLeave) {
            run.world.command(victim, Command::Leave);
        }
        run.assert_whole();
    });
}

/// Names the case that has failed.
struct Case(String);

impl Drop for Case {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("FAILED {}", self.0);
        }
    }
}

#[test]
fn no_fault_before_or_during_the_switch_loses_or_hides_a_message() {
    for change in [Change::Displace, Change::Leave] {
        assert_whole_after_faults(0, change, &[-2000, -200, 100]);
    }
}

/// The keepers serve while they copy, which takes them some seconds.
#[test]
fn no_fault_after_a_revocation_loses_or_hides_a_message() {
    let seed = std::env::var("SEED").map_or(0, |it| it.parse().unwrap());
    assert_whole_after_faults(seed, Change::Revoke, &[1200, 1600, 2400]);
}

/// Tries each change at one of its steps. With `SEED` set it tries them all, which takes minutes.
#[test]
fn no_fault_at_any_step_of_any_change_loses_or_hides_a_message() {
    let times: Vec<_> = (-6000..-1000).step_by(500).chain((-1000..600).step_by(50)).collect();
    let seed = std::env::var("SEED").ok().map(|it| it.parse().unwrap());
    use Change::*;
    let changes = [Leave, Displace, Grow, TwoDisplace, Vote, Join, TwoLeave];
    for (change, time) in changes.into_iter().zip(times.chunks(1).step_by(6)) {
        assert_whole_after_faults(seed.unwrap_or(1), change, seed.map_or(time, |_| &times));
    }
}
