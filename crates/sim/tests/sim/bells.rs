//! Keepers ring for watchers. The listeners here are scripts in front of a real core.

use std::sync::{Arc, Mutex};

use base::{Identity, Instant, Map, NodeId, Now, TopicId};
use checker::adversary::{Filter, Pass, filter};
use mesh::bell::{Answer, Heed, Note, Parcel, Watcher};
use mesh::proof::SharedKey;
use mesh::{Command, Core, Frame, Input, LinkId, Output, Start};
use sim::{Blocks, Disk, Role};

use super::*;

/// When each bell came, to whom, for which topic and from which keeper.
type Rings = Arc<Mutex<Vec<(Instant, NodeId, TopicId, NodeId)>>>;

/// Answers every bell by the way that it came.
struct Listener {
    identity: Arc<Identity>,
    rings: Rings,
}

impl Filter for Listener {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        let me = self.identity.id();
        if let Input::Frame { link, frame: Frame::Bell(parcel) } = &input
            && parcel.to == me
            && let key = SharedKey(self.identity.shared_key(&parcel.from).unwrap())
            && let Some(Note::Bells(bells)) = parcel.open(&key)
        {
            let rings = bells.iter().map(|it| (now.instant, me, it.topic, parcel.from));
            self.rings.lock().unwrap().extend(rings);
            let answer = |it: &mesh::bell::Bell| Answer {
                topic: it.topic,
                number: it.number,
                heed: Heed::Armed,
            };
            let note = Note::Answers { nonce: [0; 8], answers: bells.iter().map(answer).collect() };
            let frame = Frame::Bell(Parcel::seal(me, parcel.from, &key, &note).into());
            return pass.outward(Output::Send { link: *link, frame });
        }
        pass.inward(input);
    }
}

fn listening(rings: &Rings) -> sim::Build {
    let rings = rings.clone();
    Arc::new(move |setup, now| {
        let listener = Listener { identity: setup.identity.clone(), rings: rings.clone() };
        filter(Box::new(Core::new(setup, now)), listener)
    })
}

/// Sends no bell, its own or another's.
struct Mute;

impl Filter for Mute {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(output, Output::Send { frame: Frame::Bell(_), .. }) {
            pass.outward(output);
        }
    }
}

struct Net {
    world: World,
    listeners: Vec<Node>,
    rings: Rings,
}

impl Net {
    /// All relays but the first listen, and the first `mutes` stores keep quiet.
    fn new(settings: Settings, mutes: usize) -> Self {
        let (mut world, rings) = (World::new(settings), Rings::default());
        let listeners = world.relays().split_off(1);
        for &node in &listeners {
            world.set_build(node, listening(&rings));
        }
        for node in world.stores().into_iter().take(mutes) {
            world.set_build(
                node,
                Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Mute)),
            );
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        world.run_for(5 * SECOND);
        Self { world, listeners, rings }
    }

    /// Every listener watches, and names no entries.
    fn watch(&mut self, topic: &Topic) {
        let mut calls = Vec::new();
        for &node in &self.listeners {
            let entries = [Watcher::NO_ENTRY; 2];
            let watcher = Watcher { listener: self.world.id(node), topic: topic.id(), entries };
            let record = watcher.record(self.world.wall(node, self.world.now()), 0);
            calls.push(self.world.command(node, Command::Publish(record)));
        }
        for call in calls {
            assert!(matches!(self.world.wait(call), Reply::Published(Ok(_))));
        }
    }

    fn publish(&mut self, topic: &Topic) -> Result<(), Refusal> {
        self.rings.lock().unwrap().retain(|it| it.2 != topic.id());
        self.world.publish(self.world.relays()[0], topic, b"news").map(drop)
    }

    /// The keepers that have rung each listener since the topic's last publish.
    fn rung(&self, topic: &Topic) -> Vec<Vec<NodeId>> {
        let rings = self.rings.lock().unwrap();
        let of = |node: &Node| {
            let own = rings.iter().filter(|it| (it.1, it.2) == (self.world.id(*node), topic.id()));
            own.map(|it| it.3).collect()
        };
        self.listeners.iter().map(of).collect()
    }

    fn has_rung(&self, topic: &Topic) -> bool {
        self.rung(topic).iter().all(|keepers| !keepers.is_empty())
    }

    fn keepers(&self, topic: &Topic) -> Vec<Node> {
        let keepers = &self.world.setup(Node(0)).directory.group(topic.id().prefix()).keepers;
        keepers.iter().map(|id| self.world.node(*id).unwrap()).collect()
    }
}

fn with_cells(seed: u64) -> Settings {
    Settings { cells: Some(4), ..lossy(seed, 40, 24) }
}

#[test]
fn each_home_rings_once_for_a_message_and_then_all_is_silent() {
    for settings in [Settings::default(), Settings { wires: Wires::default(), ..with_cells(1) }] {
        let mut net = Net::new(settings, 0);
        net.watch(&topic(0));
        let mut homes: Vec<_> =
            net.keepers(&topic(0))[..3].iter().map(|it| net.world.id(*it)).collect();
        homes.sort();
        for _ in 0..3 {
            net.publish(&topic(0)).unwrap();
            net.world.run_for(SECOND / 4);
            assert!(net.has_rung(&topic(0)));
            net.world.run_for(30 * SECOND);
            for mut keepers in net.rung(&topic(0)) {
                keepers.sort();
                assert_eq!(keepers, homes);
            }
        }
    }
}

#[test]
fn a_bell_outlasts_an_outage_of_its_listener_and_a_power_cut_of_all_stores() {
    for seed in 0..3 {
        let mut net = Net::new(with_cells(seed), 0);
        net.watch(&topic(0));
        let cut = net.world.partition(&net.listeners, Blocks::Both);
        net.world.run_for(20 * SECOND);
        net.publish(&topic(0)).unwrap();
        net.world.run_for(20 * SECOND);
        let stores = net.world.stores();
        stores.iter().for_each(|&store| net.world.power_cut(store));
        stores.iter().for_each(|&store| net.world.start(store));
        net.world.run_for(20 * SECOND);
        assert!(net.rung(&topic(0)).iter().all(Vec::is_empty));
        net.world.heal(cut);
        net.world.run_for(20 * SECOND);
        assert!(net.has_rung(&topic(0)), "seed {seed}");
    }
}

/// Six stores of 40 drop all bells. Returns the share of watchers that are not rung in 16 s, once all are.
fn late_past_mutes(seed: u64) -> f64 {
    let mut net = Net::new(with_cells(seed), 6);
    let is_sound = |it: &Topic| net.keepers(it).iter().filter(|it| it.0 < 6).count() <= 1;
    let topics: Vec<_> = (0..10).map(topic).filter(is_sound).collect();
    topics.iter().for_each(|it| net.watch(it));
    topics.iter().for_each(|it| net.publish(it).unwrap());
    net.world.run_for(16 * SECOND);
    let late = topics.iter().flat_map(|it| net.rung(it)).filter(Vec::is_empty).count();
    let end = net.world.now() + 300 * SECOND;
    while !topics.iter().all(|it| net.has_rung(it)) {
        assert!(net.world.now() < end, "some are never rung in seed {seed}");
        net.world.run_for(SECOND);
    }
    late as f64 / (topics.len() * net.listeners.len()) as f64
}

/// Each repeat's way is a matter of chance. The next test asks for none to be late.
#[test]
fn a_bell_finds_its_way_past_stores_that_drop_all_bells() {
    for seed in 0..5 {
        let late = late_past_mutes(seed);
        assert!(late < 0.04, "{late} are late in seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bells are late")]
fn no_bell_is_long_delayed_by_stores_that_drop_all_bells() {
    for seed in 0..40 {
        assert_eq!(late_past_mutes(seed), 0.0, "bells are late in seed {seed}");
    }
}

/// A lost watcher would be silent. One store never rings, and there is no renewal.
#[test]
fn watchers_outlast_empty_disks_restarts_and_the_replacement_of_their_keepers() {
    for seed in 0..4 {
        let (mut net, mut rng) = (Net::new(lossy(seed, 7, 4), 1), fastrand::Rng::with_seed(seed));
        let (topics, mut stores) = (Vec::from_iter((0..12).map(topic)), net.world.stores());
        topics.iter().for_each(|it| net.watch(it));
        for round in 0..16 {
            let store = stores[rng.usize(1..stores.len())];
            let mut down = None;
            match rng.u8(..5) {
                0 => {
                    net.world.power_cut(store);
                    net.world.swap_disk(store, Disk::default());
                    net.world.start(store);
                }
                1 => {
                    net.world.power_cut(store);
                    down = Some(store);
                }
                2 => {
                    stores.iter().for_each(|&it| net.world.kill(it));
                    stores.iter().for_each(|&it| net.world.start(it));
                }
                _ => {
                    let newcomer = net.world.add(Role::Store);
                    net.world.start(newcomer);
                    net.world.run_for(20 * SECOND);
                    net.world.command(store, Command::Leave);
                    net.world.run_for(40 * SECOND);
                    net.world.stop(store);
                    stores.retain(|it| *it != store);
                    stores.push(newcomer);
                }
            }
            net.world.run_for(rng.u32(..8) * SECOND);
            for topic in &topics {
                net.publish(topic).unwrap();
            }
            net.world.run_for(5 * SECOND);
            assert!(topics.iter().all(|it| net.has_rung(it)), "seed {seed}, round {round}");
            down.into_iter().for_each(|store| net.world.start(store));
            net.world.settle(60 * SECOND).unwrap();
        }
    }
}

/// The watcher is on one home and both spares, and the message on the three homes.
#[test]
fn a_watcher_that_two_homes_missed_is_rung_though_the_third_keeps_quiet() {
    for seed in 0..4 {
        let mut net = Net::new(lossy(seed, 5, 3), 1);
        let topic = (0..).map(topic).find(|it| net.keepers(it)[0] == Node(0)).unwrap();
        let cut = net.world.partition(&net.keepers(&topic)[1..3], Blocks::Both);
        net.watch(&topic);
        net.world.heal(cut);
        net.publish(&topic).unwrap();
        net.world.run_for(10 * SECOND);
        assert!(net.has_rung(&topic), "seed {seed}");
    }
}

/// The other way round, and the spares have had no time to stand in.
#[test]
fn a_message_that_two_homes_missed_is_rung_though_the_third_keeps_quiet() {
    for seed in 0..4 {
        let replica = replica::Config { repair_after: 120 * SECOND, ..<_>::default() };
        let mut net = Net::new(Settings { replica, ..lossy(seed, 5, 3) }, 1);
        let topic = (0..).map(topic).find(|it| net.keepers(it)[0] == Node(0)).unwrap();
        let keepers = net.keepers(&topic);
        keepers[3..].iter().for_each(|&spare| net.world.stop(spare));
        net.watch(&topic);
        keepers[3..].iter().for_each(|&spare| net.world.start(spare));
        net.world.run_for(10 * SECOND);
        let cut = net.world.partition(&keepers[1..3], Blocks::Both);
        net.publish(&topic).unwrap();
        net.world.run_for(25 * SECOND);
        assert!(!net.has_rung(&topic), "seed {seed}");
        net.world.heal(cut);
        net.world.run_for(30 * SECOND);
        assert!(net.has_rung(&topic), "seed {seed}");
    }
}

#[test]
fn a_listener_is_rung_at_a_new_address_at_which_nobody_can_dial_it() {
    let mut net = Net::new(with_cells(3), 0);
    net.watch(&topic(0));
    for node in std::mem::take(&mut net.listeners).into_iter().take(6) {
        net.world.stop(node);
        let moved = net.world.add_twin(node, true);
        net.world.setup_mut(moved).address = None;
        net.world.set_build(moved, listening(&net.rings));
        net.world.start(moved);
        net.listeners.push(moved);
    }
    net.world.run_for(10 * SECOND);
    net.publish(&topic(0)).unwrap();
    net.world.run_for(2 * SECOND);
    assert!(net.has_rung(&topic(0)));
}

#[test]
fn keepers_that_long_lack_a_quorum_ring_all_their_watchers_once_and_those_on_a_small_side_none() {
    for settings in [Settings::default(), with_cells(1), with_cells(2)] {
        let mut net = Net::new(settings, 0);
        let topics = Vec::from_iter((0..40).map(topic));
        topics.iter().for_each(|it| net.watch(it));
        (0..100).for_each(|_| net.publish(&topics[0]).unwrap());
        let (homes, directory) =
            (&net.keepers(&topics[0])[..3], &net.world.setup(Node(0)).directory);
        let ids: Vec<_> = homes.iter().map(|it| net.world.id(*it)).collect();
        let is_apart = |store: &Node| {
            let id = net.world.id(*store);
            directory.groups_of(&id).flat_map(|it| &it.keepers).all(|it| !ids.contains(it))
        };
        let lone = net.world.stores().into_iter().find(is_apart);
        let away: Vec<_> = homes.iter().copied().chain(lone).collect();
        net.world.run_for(10 * SECOND);
        net.rings.lock().unwrap().clear();
        let cut = net.world.partition(&away, Blocks::Both);
        net.world.run_for(29 * SECOND);
        // Repair may copy some of the first topic's messages, which rings too.
        net.rings.lock().unwrap().retain(|it| it.2 != topics[0].id());
        assert!(net.rings.lock().unwrap().is_empty());
        net.world.run_for(16 * SECOND);
        let is_out =
            |it: &&Topic| net.keepers(it).iter().filter(|it| away.contains(it)).count() >= 3;
        let (out, sound): (Vec<_>, Vec<_>) = topics.iter().partition(is_out);
        assert!(out.iter().all(|it| net.has_rung(it)));
        net.world.run_for(60 * SECOND);
        let rung = net.rings.lock().unwrap().len();
        assert!(rung <= 3 * out.len() * net.listeners.len());
        net.world.heal(cut);
        net.world.run_for(30 * SECOND);
        assert!(sound.iter().all(|it| net.rung(it).iter().all(Vec::is_empty)));
    }
}

#[test]
fn a_watcher_that_has_expired_is_no_missed_message() {
    let mut net = Net::new(Settings { retention: 60 * SECOND, ..Settings::default() }, 0);
    let reader = net.listeners[0];
    let cursor = net.world.page(reader, &topic(0), Start::Latest, 10).unwrap().newer;
    net.watch(&topic(0));
    net.world.run_for(300 * SECOND);
    assert!(!net.world.page(reader, &topic(0), Start::After(cursor), 10).unwrap().expired);
}

#[test]
fn a_node_that_wants_no_bell_gets_one_from_each_home_until_it_reads() {
    let mut world = World::new(Settings::default());
    let (node, bells) = (world.relays()[0], Arc::new(Mutex::new(Map::<LinkId, usize>::default())));
    struct Counter(Arc<Mutex<Map<LinkId, usize>>>);
    impl Filter for Counter {
        fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
            if let Input::Frame { link, frame: Frame::Bell(_) } = input {
                *self.0.lock().unwrap().entry(link).or_default() += 1;
            }
            pass.inward(input);
        }
    }
    let counts = bells.clone();
    world.set_build(
        node,
        Arc::new(move |setup, now| {
            filter(Box::new(Core::new(setup, now)), Counter(counts.clone()))
        }),
    );
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let mut net = Net { world, listeners: vec![node], rings: Rings::default() };
    net.watch(&topic(0));
    for expected in 1..3 {
        for _ in 0..5 {
            net.publish(&topic(0)).unwrap();
            net.world.run_for(5 * SECOND);
        }
        assert_eq!(Vec::from_iter(bells.lock().unwrap().values().copied()), [expected; 3]);
        let cursor = net.world.page(node, &topic(0), Start::Latest, 10).unwrap().newer;
        net.world.page(node, &topic(0), Start::After(cursor), 10).unwrap();
    }
}
