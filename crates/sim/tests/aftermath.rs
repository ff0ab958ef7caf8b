//! An overload ends when its load does. The nodes have many quiet streams, and share one slow core.

use std::time::Duration;

use base::{Map, MessageId, Set, Topic};
use mesh::{Call, Command, FeedPolicy, Notice, Reply, Start};
use rayon::prelude::*;
use sim::{Node, Settings, Wires, World};

const SECOND: Duration = Duration::from_secs(1);
const STORES: usize = 24;
const NODES: usize = 64;
const STREAMS: usize = 600;
/// Requests go to so many of the topics.
const ACTIVE: usize = 300;
/// No greater share of the work is put down to checkpoints.
const MOST_SIGNING: f64 = 0.2;

struct Scene {
    world: World,
    rng: fastrand::Rng,
    asked: Map<Call, (Node, usize)>,
    streams: Map<usize, Vec<Call>>,
    sent: Map<Call, (MessageId, usize)>,
    /// Each acknowledged message, with each stream of its topic.
    owed: Set<(MessageId, Call)>,
    given: Set<(MessageId, Call)>,
    interrupted: Set<Call>,
    refused: usize,
}

fn topic(number: usize) -> Topic {
    Topic::new(&format!("t{number}")).unwrap()
}

impl Scene {
    fn new(seed: u64) -> Self {
        Self::with(seed, FeedPolicy::default())
    }

    fn with(seed: u64, feeds: FeedPolicy) -> Self {
        let mut world = World::new(Settings {
            seed,
            feeds,
            stores: STORES,
            relays: NODES - STORES,
            cells: Some(4),
            wires: Wires { loss: 0.02, ..Wires::default() },
            packet_costs: vec![Duration::from_micros(700)],
            ..Settings::default()
        });
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let (asked, streams, sent, owed, given, interrupted, refused) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        let mut scene =
            Self { world, rng, asked, streams, sent, owed, given, interrupted, refused };
        // These have feeds from the start, so that their upkeep is not taken for mending.
        for number in 0..ACTIVE {
            scene.world.send(Node((number % NODES) as u32), &topic(number), b"before");
        }
        scene.world.run_for(5 * SECOND);
        scene.world.replies();
        for _ in 0..STREAMS / 20 {
            for node in scene.world.nodes().flat_map(|node| [node; 20]) {
                let number = scene.rng.usize(..NODES * STREAMS / 3);
                scene.subscribe(node, number);
            }
            scene.run(SECOND / 4);
        }
        scene.run(25 * SECOND);
        assert!(scene.asked.is_empty());
        scene
    }

    fn subscribe(&mut self, node: Node, number: usize) {
        let subscribe = Command::Subscribe { topic: topic(number), after: None };
        self.asked.insert(self.world.command(node, subscribe), (node, number));
    }

    fn run(&mut self, span: Duration) {
        self.world.run_for(span);
        for sim::Heard { call, reply, .. } in self.world.replies() {
            match reply {
                Reply::Subscribed(Ok(_)) => {
                    let number = self.asked.swap_remove(&call).map(|it| it.1);
                    number.inspect(|&it| self.streams.entry(it).or_default().push(call));
                }
                Reply::Published(Ok(_)) => {
                    let (id, number) = self.sent[&call];
                    let streams = self.streams.get(&number).into_iter().flatten();
                    self.owed.extend(streams.map(|&stream| (id, stream)));
                }
                Reply::Published(Err(_)) | Reply::Page(Err(_)) => self.refused += 1,
                Reply::Event(event) => assert!(self.given.insert((event.message.key.id, call))),
                Reply::Notice(Notice::Interrupted(_)) => _ = self.interrupted.insert(call),
                Reply::Notice(Notice::Live) => _ = self.interrupted.swap_remove(&call),
                Reply::Page(Ok(_)) | Reply::Tried { .. } | Reply::Again { .. } => {}
                other => panic!("{other:?}"),
            }
        }
    }

    /// Asks for `rate` publishes and as many pages a second. Returns how busy the core was, in percent,
    /// with anything but checkpoints.
    fn offer(&mut self, seconds: u32, rate: u32) -> f64 {
        let (fleet, began) = (self.world.fleet.clone().unwrap(), self.world.now());
        fleet.begin();
        for _ in 0..seconds * rate {
            let mut choose = || (Node(self.rng.u32(..NODES as u32)), self.rng.usize(..ACTIVE));
            let [(writer, written), (reader, read)] = [choose(), choose()];
            let (call, id) = self.world.send(writer, &topic(written), &[0; 250]);
            self.sent.insert(call, (id, written));
            let (topic, start, max_bytes) = (topic(read), Start::Latest, usize::MAX);
            let page = Command::History { topic, start, limit: 50, max_bytes, partial: false };
            self.world.command(reader, page);
            self.run(SECOND / rate);
        }
        let figures = fleet.end(began..self.world.now());
        // Links that have been used sign for that minutes later. Each such packet is acknowledged.
        let signing = 2.0 * figures["checkpoint_packets_sent"] / figures["packets_sent"];
        figures["machine_0_busy_percent"] * (1.0 - signing.min(MOST_SIGNING))
    }

    /// A minute after the `trouble` has ended, requests must be served. After four, no message may be missing.
    fn assert_serves_after(&mut self, trouble: impl FnOnce(&mut Self)) -> Aftermath {
        let before = self.offer(15, 1);
        assert_eq!(self.refused, 0);
        trouble(self);
        self.offer(60, 1);
        self.refused = 0;
        self.offer(30, 1);
        assert!(self.refused <= 3, "the overload goes on: {} of 60 are refused", self.refused);
        self.offer(150, 1);
        self.refused = 0;
        let owed = std::mem::take(&mut self.owed);
        let after = self.offer(15, 1);
        let missing = owed.difference(&self.given).count();
        assert_eq!((self.refused, missing), (0, 0));
        Aftermath { interrupted: self.interrupted.len(), busy_percent: [before, after] }
    }

    fn pause_a_quarter_of_the_stores(&mut self) {
        let paused = &self.world.stores()[..STORES / 4];
        paused.iter().for_each(|&store| self.world.pause(store));
        self.offer(20, 1);
        paused.iter().for_each(|&store| self.world.resume(store));
    }
}

/// What is left of the trouble.
#[derive(Debug)]
struct Aftermath {
    interrupted: usize,
    /// Before the trouble, and now.
    busy_percent: [f64; 2],
}

impl Aftermath {
    fn assert_is_as_before(&self) {
        let [before, after] = self.busy_percent;
        assert!(self.interrupted == 0 && after < 1.25 * before, "it is still mending: {self:?}");
    }
}

#[test]
fn an_overload_ends_after_a_step_of_load() {
    Scene::new(2).assert_serves_after(|scene| _ = scene.offer(20, 100)).assert_is_as_before();
}

#[test]
fn all_is_as_before_six_minutes_after_a_pause_of_a_quarter_of_the_stores() {
    let mut scene = Scene::new(2);
    let [before, _] = scene.assert_serves_after(Scene::pause_a_quarter_of_the_stores).busy_percent;
    scene.offer(90, 1);
    let busy_percent = [before, scene.offer(15, 1)];
    Aftermath { interrupted: scene.interrupted.len(), busy_percent }.assert_is_as_before();
}

#[test]
fn an_overload_ends_after_a_pause_of_a_quarter_of_the_stores() {
    (2..12).into_par_iter().for_each(|seed| {
        let mut scene = Scene::new(seed);
        scene.assert_serves_after(Scene::pause_a_quarter_of_the_stores).assert_is_as_before();
    });
}

/// So it is on nodes that follow few topics.
#[test]
#[should_panic(expected = "it is still mending")]
fn an_overload_ends_after_a_pause_though_every_stream_has_a_feed() {
    for seed in 3..7 {
        let mut scene = Scene::with(seed, FeedPolicy { spare: usize::MAX, ..Default::default() });
        scene.assert_serves_after(Scene::pause_a_quarter_of_the_stores).assert_is_as_before();
    }
}
