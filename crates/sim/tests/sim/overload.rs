//! Promise 5 through the whole core. The simulator has no queues, so a filter reports one.

mod outages;
mod saturation;
mod sharing;
mod slowness;
mod stalls;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Frame, Input, Lane, LinkId};
use sim::{Node, Settings, World};

use crate::{SECOND, lossy, offer, outcomes, topic};

/// Says that every link has a standing queue of this length.
struct Queue(Duration);

impl Filter for Queue {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, .. } = input {
            pass.inward(Input::Delay { link: Some(link), lane: Lane::Ordinary, delay: self.0 });
        }
        pass.inward(input);
    }
}

#[test]
fn an_overloaded_node_is_routed_around_and_never_convicted() {
    // A store and a relay, with a queue that contributors bear, or only creditors, or nobody.
    for (node, millis) in [0, 8].into_iter().flat_map(|it| [300, 600, 1000].map(|ms| (it, ms))) {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
        let (nodes, overloaded) = (world.nodes().collect::<Vec<_>>(), Node(node));
        let delay = Duration::from_millis(millis);
        world.kill(overloaded);
        world.set_build(
            overloaded,
            Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), Queue(delay))),
        );
        world.start(overloaded);
        world.run_for(10 * SECOND);
        offer(&mut world, &nodes, 20, 40 * SECOND);
        world.run_for(10 * SECOND);

        let replies = world.replies();
        assert_eq!(replies.len(), nodes.len() * 20 * 40, "a publish was dropped silently");
        let (own, others): (Vec<_>, Vec<_>) = replies.iter().partition(|it| it.node == overloaded);
        let refused = |heard: &&sim::Heard| matches!(heard.reply, mesh::Reply::Published(Err(_)));
        assert!(millis == 300 || own.iter().any(refused), "n{node} was not overloaded");
        assert_eq!(others.into_iter().filter(refused).count(), 0, "n{node}, {millis} ms");
        for report in world.ledgers(&nodes).into_iter().flatten() {
            let limited = report.throttled_total + report.refused_total;
            assert!(report.trusted && limited == 0, "n{node}, {millis} ms: {report:?}");
        }
    }
}

#[test]
fn new_relays_pass_their_probes_though_one_of_three_stores_sheds_them() {
    for seed in 0..4 {
        let mut world = World::new(lossy(seed, 3, 12));
        let slow = |setup, now| filter(Box::new(Core::new(setup, now)), Queue(SECOND / 10));
        world.set_build(Node(0), Arc::new(slow));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let (stores, relays) = (world.stores(), world.relays());
        for second in 0..40 {
            offer(&mut world, &relays, 13, SECOND);
            for heard in world.replies() {
                let mesh::Reply::Published(Err(refusal)) = heard.reply else { continue };
                assert_eq!(refusal, base::Refusal::Overloaded, "seed {seed}, after {second} s");
            }
            for report in world.ledgers(&stores).into_iter().flatten() {
                assert!(report.trusted, "seed {seed}: {report:?}");
            }
        }
    }
}

/// Says that the link to `peer` has a long queue for a while, and counts what it asks meanwhile.
struct Jam {
    peer: NodeId,
    link: Option<LinkId>,
    asked: Arc<AtomicUsize>,
}

const JAM: std::ops::Range<Instant> = Instant(20_000_000)..Instant(50_000_000);

impl Filter for Jam {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        let jammed = self.link.filter(|_| JAM.contains(&now.instant));
        match &input {
            Input::LinkUp { link, peer, .. } if *peer == self.peer => self.link = Some(*link),
            Input::Frame { link, frame: Frame::Subscribe { .. } | Frame::Request(_) } => {
                self.asked.fetch_add(usize::from(Some(*link) == jammed), Relaxed);
            }
            _ => {}
        }
        if jammed.is_some() {
            pass.inward(Input::Delay { link: jammed, lane: Lane::Ordinary, delay: SECOND });
        }
        pass.inward(input);
    }
}

#[test]
fn a_subscriber_that_is_shed_makes_no_storm_and_misses_nothing() {
    let mut world = World::running(lossy(1, 3, 2));
    let (publisher, subscriber, asked) = (Node(3), Node(4), Arc::new(AtomicUsize::new(0)));
    for store in (0..3).map(Node) {
        let (peer, asked) = (world.id(subscriber), asked.clone());
        let jam = move || Jam { peer, link: None, asked: asked.clone() };
        world.kill(store);
        world.set_build(
            store,
            Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), jam())),
        );
        world.start(store);
    }
    world.run_for(15 * SECOND);
    let stream = world.subscribe(subscriber, &topic(0), None).unwrap();
    for _ in 0..2000 {
        world.send(publisher, &topic(0), b"live");
        world.run_for(SECOND / 50);
    }
    world.run_for(15 * SECOND);
    assert_eq!(world.events(stream).len(), 2000);
    let asked = asked.load(Relaxed);
    println!("{asked} subscriptions and reads in 30 s");
    assert!((1..=150).contains(&asked));
}

#[test]
fn repair_does_not_let_one_topic_fill_a_disk() {
    for (allowances, is_giver) in [(false, false), (true, true), (true, false)] {
        crowd_a_small_home(allowances, is_giver);
    }
}

fn crowd_a_small_home(allowances: bool, is_giver: bool) {
    const ROOM: u64 = 8_000_000;
    let ledger = ledger::Config { allowances, ..Default::default() };
    let mut world = World::running(Settings { ledger, ..lossy(1, 5, 1) });
    let flooded = topic(1000);
    let home = world.setup(Node(0)).directory.group(flooded.id().prefix()).keepers[0];
    let small = world.node(home).unwrap();
    let giver = world.stores().into_iter().find(|store| is_giver && *store != small);
    let user = giver.unwrap_or(world.relays()[0]);
    world.kill(small);
    world.log_mut(small).max_bytes = ROOM;
    world.start(small);
    world.run_for(10 * SECOND);
    for _ in 0..1500 {
        world.send(user, &flooded, &[0; 8000]);
        world.run_for(SECOND / 25);
    }
    world.run_for(30 * SECOND);
    assert_eq!(outcomes(&mut world, user), [Ok(()); 1500]);
    let used = world.status(small).store.unwrap().log.bytes;
    // A taker's allowance ends long before its topic crowds the home.
    let expected =
        if allowances && !is_giver { ROOM / 50..ROOM / 20 } else { ROOM / 2..ROOM * 85 / 100 };
    assert!(expected.contains(&used), "{used}");
}

#[test]
fn a_freeloader_that_is_cut_off_hears_over_quota_even_under_overload() {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
    let (honest, cheat) = (world.nodes().collect::<Vec<_>>(), world.add(sim::Role::Relay));
    world.set_build(cheat, sim::adversary(checker::workload::AdversaryKind::Freeloader));
    world.start(cheat);
    offer(&mut world, &[cheat], 200, 60 * SECOND);
    for node in honest {
        world.kill(node);
        let queue = || Queue(Duration::from_millis(200));
        world.set_build(
            node,
            Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), queue())),
        );
        world.start(node);
        world.run_for(10 * SECOND);
    }
    world.replies();
    offer(&mut world, &[cheat], 200, 30 * SECOND);
    let ends = outcomes(&mut world, cheat);
    let told = ends.iter().filter(|end| **end == Err(base::Refusal::OverQuota)).count();
    assert!(told > 5_500 && ends.len() - told < 60, "{told} of {}", ends.len());
}
