//! A quiet stream has its next message within a minute, whichever nodes on its path fail together.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Map, NodeId, Now, Set, Topic, TopicId};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Item;
use mesh::{Call, Command, Core, Frame, Input, LinkId, Output, Reply, Setup};
use sim::{Blocks, Node, Settings, World};

use crate::{SECOND, lossy, topic};

const PROMISED: Duration = Duration::from_secs(60);
/// Each reader's topics: those that all follow, whose trees are deep, and its own. So many take all
/// its shortcuts, and its beats are at their slowest.
const CROWDED: usize = 30;
const OWN: usize = 90;
const OUTAGE_S: u32 = 15;

/// By node and topic: who last started its stream, and the entry that it last asked for tips.
#[derive(Default)]
struct Paths {
    sources: Map<(NodeId, TopicId), NodeId>,
    entries: Map<(NodeId, TopicId), NodeId>,
}

struct Tracer {
    id: NodeId,
    peers: Map<LinkId, NodeId>,
    paths: Arc<Mutex<Paths>>,
    /// A store under strain tells nobody that another has died.
    hides_deaths: bool,
}

impl Filter for Tracer {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::LinkUp { link, peer, .. } => _ = self.peers.insert(*link, *peer),
            Input::Frame { link, frame: Frame::Item { item: Item::Started(start), .. } } => {
                self.paths.lock().unwrap().sources.insert((self.id, start.topic), self.peers[link]);
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match &output {
            Output::Send { frame: Frame::Silent(_), .. } if self.hides_deaths => return,
            Output::Send { link, frame: Frame::Overhear { topic, interest } }
                if !interest.is_direct =>
            {
                self.paths.lock().unwrap().entries.insert((self.id, *topic), self.peers[link]);
            }
            Output::Send { frame: Frame::Subscribe { topic, .. }, .. } => {
                self.paths.lock().unwrap().sources.swap_remove(&(self.id, *topic));
            }
            _ => {}
        }
        pass.outward(output);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fate {
    Runs,
    Dies,
    Restarts,
    IsCutOff,
}

/// The fates of a reader's entry, its source, and so on up to the root.
type Case = Vec<Fate>;

struct Stream {
    reader: Node,
    topic: Topic,
    call: Call,
}

struct Scene {
    world: World,
    paths: Arc<Mutex<Paths>>,
    streams: Vec<Stream>,
    rng: fastrand::Rng,
    /// The longest delay of each case so far.
    delays: Map<Case, Duration>,
}

impl Scene {
    fn new(seed: u64, hides_deaths: bool) -> Self {
        // Every topic has a feed, as where its keepers cannot ring.
        let feeds = mesh::FeedPolicy { spare: usize::MAX, ..Default::default() };
        let settings = Settings { cells: Some(4), encode: false, feeds, ..lossy(seed, 100, 60) };
        let (mut world, paths) = (World::new(settings), Arc::<Mutex<Paths>>::default());
        for node in world.nodes() {
            let paths = paths.clone();
            let build = move |setup: Setup, now| {
                let (id, peers, paths) = (setup.identity.id(), Map::default(), paths.clone());
                filter(Box::new(Core::new(setup, now)), Tracer { id, peers, paths, hides_deaths })
            };
            world.set_build(node, Arc::new(build));
            world.start(node);
        }
        world.settle(60 * SECOND).unwrap();
        let (streams, delays) = Default::default();
        let mut scene = Self { world, paths, streams, rng: fastrand::Rng::with_seed(seed), delays };
        scene.subscribe(&scene.world.relays());
        scene
    }

    fn subscribe(&mut self, readers: &[Node]) {
        self.streams.retain(|it| !readers.contains(&it.reader));
        let mut numbers = Vec::from_iter(0..CROWDED + OWN);
        self.rng.shuffle(&mut numbers);
        for number in numbers {
            for &reader in readers {
                let topic =
                    topic(number + usize::from(number >= CROWDED) * OWN * reader.0 as usize);
                let command = Command::Subscribe { topic: topic.clone(), after: None };
                let call = self.world.command(reader, command);
                self.streams.push(Stream { reader, topic, call });
            }
            self.world.run_for(SECOND / 4);
        }
        self.world.run_for(30 * SECOND);
    }

    fn path(&self, stream: &Stream, nodes: &Map<NodeId, Node>) -> Option<Set<Node>> {
        let (paths, topic) = (self.paths.lock().unwrap(), stream.topic.id());
        let reader = self.world.id(stream.reader);
        let source = |node: &NodeId| paths.sources.get(&(*node, topic)).copied();
        let entry = *paths.entries.get(&(reader, topic))?;
        let sources = std::iter::successors(source(&reader), source).take(8);
        Some([entry].into_iter().chain(sources).map(|id| nodes[&id]).collect())
    }

    /// One stream of each sound reader, the untried cases first. Its others stay silent.
    fn choose(&mut self, fates: &Map<Node, Fate>) -> Map<Call, (Topic, Case)> {
        self.rng.shuffle(&mut self.streams);
        let nodes: Map<_, _> = self.world.nodes().map(|it| (self.world.id(it), it)).collect();
        let case = |it: &Stream| -> Option<Case> {
            let group = self.world.setup(Node(0)).directory.group(it.topic.id().prefix());
            let sound = group.keepers.iter().filter(|id| fates[&nodes[*id]] == Fate::Runs);
            let is_owed = sound.count() >= 3 && fates[&it.reader] == Fate::Runs;
            let path = self.path(it, &nodes).filter(|_| is_owed)?;
            Some(path.iter().map(|node| fates[node]).collect())
        };
        let mut cases: Vec<_> =
            self.streams.iter().filter_map(|it| Some((it, case(it)?))).collect();
        cases.sort_by_key(|(_, case)| case.iter().filter(|it| **it != Fate::Runs).count());
        let (mut chosen, mut readers) = (Map::default(), Set::default());
        for repeats in [false, true] {
            for (stream, case) in cases.iter().rev() {
                if (repeats || !self.delays.contains_key(case)) && readers.insert(stream.reader) {
                    self.delays.entry(case.clone()).or_default();
                    chosen.insert(stream.call, (stream.topic.clone(), case.clone()));
                }
            }
        }
        chosen
    }

    /// A quarter of the nodes fail, and so many seconds later some topics get a message.
    fn strike(&mut self, published_s: u32) {
        let mut draw = |node| {
            let faults = [Fate::Dies, Fate::Restarts, Fate::IsCutOff];
            (node, faults.get(self.rng.usize(..12)).copied().unwrap_or(Fate::Runs))
        };
        let fates: Map<_, _> = self.world.nodes().map(&mut draw).collect();
        let those = |fate| fates.iter().filter(move |it| *it.1 == fate).map(|it| *it.0);
        let (mut awaited, world) = (self.choose(&fates), &mut self.world);
        let crashed: Vec<_> = those(Fate::Dies).chain(those(Fate::Restarts)).collect();
        crashed.iter().for_each(|&node| world.power_cut(node));
        let mut cut = Some(world.partition(&Vec::from_iter(those(Fate::IsCutOff)), Blocks::Both));
        let mut sent = Set::default();
        for second in 0.. {
            if second == OUTAGE_S {
                cut.take().into_iter().for_each(|cut| world.heal(cut));
                those(Fate::Restarts).for_each(|node| world.start(node));
            }
            if second == published_s {
                let topics: Map<_, _> = awaited.values().map(|it| (it.0.id(), &it.0)).collect();
                for (id, topic) in topics {
                    let keepers = &world.setup(Node(0)).directory.group(id.prefix()).keepers;
                    let writer = those(Fate::Runs).find(|&it| keepers.contains(&world.id(it)));
                    sent.insert(world.send(writer.unwrap(), topic, b"anybody?").1);
                }
            }
            world.run_for(SECOND);
            for heard in world.replies() {
                assert!(!matches!(heard.reply, Reply::Published(Err(_))), "{:?}", heard.reply);
                if let Reply::Event(event) = heard.reply
                    && sent.contains(&event.message.key.id)
                    && let Some((_, case)) = awaited.swap_remove(&heard.call)
                {
                    let delay = &mut self.delays[&case];
                    *delay = (*delay).max((second + 1 - published_s) * SECOND);
                }
            }
            if awaited.is_empty() && second >= OUTAGE_S {
                break;
            }
            assert!(second < 600, "{} messages have not come", awaited.len());
        }
        those(Fate::Dies).for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let readers: Vec<_> =
            world.relays().into_iter().filter(|it| crashed.contains(it)).collect();
        self.subscribe(&readers);
    }
}

fn assert_within_a_minute(hides_deaths: bool) {
    let mut scene = Scene::new(1, hides_deaths);
    // Until an entry and a root have met every pair of fates. Longer paths fill each round.
    while scene.delays.keys().filter(|case| case.len() == 2).count() < 4 * 4 {
        [0, OUTAGE_S + 5].into_iter().for_each(|published_s| scene.strike(published_s));
    }
    scene.delays.retain(|_, delay| *delay > PROMISED);
    assert_eq!(scene.delays, Map::<Case, Duration>::default());
}

#[test]
fn a_quiet_stream_is_at_most_a_minute_late_whichever_nodes_on_its_path_fail() {
    assert_within_a_minute(false);
}

#[test]
fn a_quiet_stream_is_at_most_a_minute_late_though_no_store_tells_of_a_death() {
    assert_within_a_minute(true);
}
