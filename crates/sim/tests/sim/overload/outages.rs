//! What failures cost everyone else, and what their users are told.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, Map, Refusal};
use mesh::{Call, Command, Reply};
use sim::{Blocks, Node, Settings, World};

use crate::health::set_disk;
use crate::{SECOND, lossy, offer, outcomes, topic};

const TOPICS: usize = 2000;

struct Trial {
    world: World,
    rng: fastrand::Rng,
    /// The nodes that are down or cut off.
    lost: Vec<Node>,
    /// When each publish began, and whether its topic then had three keepers.
    sent: Map<Call, (Instant, bool)>,
}

/// How the publishes of one stretch of time have ended.
#[derive(Debug)]
struct Tally {
    acknowledged: f64,
    /// Of those whose topics had three keepers. A refusal counts as infinitely slow.
    p99: Duration,
    slowest: Duration,
    refused: BTreeMap<String, usize>,
    for_load: usize,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut world =
            World::running(Settings { cells: Some(8), encode: false, ..lossy(seed, 80, 120) });
        let (nodes, mut rng) = (world.nodes().collect::<Vec<_>>(), fastrand::Rng::with_seed(seed));
        for number in 0..TOPICS / 2 {
            let subscribe = Command::Subscribe { topic: topic(number), after: None };
            world.command(nodes[rng.usize(..nodes.len())], subscribe);
        }
        let mut trial = Self { world, rng, lost: Vec::new(), sent: Map::default() };
        trial.publish(&nodes, 5);
        trial.tally();
        trial
    }

    /// Chooses a tenth of the stores and of the relays to be lost. Returns them, and the rest.
    fn split(&mut self) -> (Vec<Node>, Vec<Node>) {
        let mut tenth = self.rng.choose_multiple(self.world.stores(), 8);
        tenth.extend(self.rng.choose_multiple(self.world.relays(), 12));
        self.lost.clone_from(&tenth);
        (tenth.clone(), self.world.nodes().filter(|node| !tenth.contains(node)).collect())
    }

    fn publish(&mut self, nodes: &[Node], seconds: u32) {
        for _ in 0..50 * seconds {
            for _ in 0..4 {
                let (node, topic) =
                    (nodes[self.rng.usize(..nodes.len())], topic(self.rng.usize(..TOPICS)));
                let keepers = &self.world.setup(node).directory.group(topic.id().prefix()).keepers;
                let lost =
                    self.lost.iter().filter(|&&it| keepers.contains(&self.world.id(it))).count();
                self.sent
                    .insert(self.world.send(node, &topic, b"load").0, (self.world.now(), lost < 3));
            }
            self.world.run_for(SECOND / 50);
        }
    }

    fn tally(&mut self) -> Tally {
        self.world.run_for(9 * SECOND);
        let (offered, mut times, mut refusals) = (self.sent.len(), Vec::new(), Vec::new());
        for heard in self.world.replies() {
            let Some((sent, possible)) = self.sent.swap_remove(&heard.call) else { continue };
            let Reply::Published(result) = heard.reply else { unreachable!() };
            times.extend(possible.then_some(if result.is_ok() {
                heard.at - sent
            } else {
                Duration::MAX
            }));
            refusals.extend(result.err());
        }
        assert!(self.sent.is_empty(), "a publish was dropped silently");
        times.sort();
        let mut refused = BTreeMap::new();
        refusals.iter().for_each(|it| *refused.entry(format!("{it:?}")).or_default() += 1);
        let for_load = refusals.iter().filter(|it| it.is_for_load() || it.is_for_debt()).count();
        let acknowledged = 1.0 - refusals.len() as f64 / offered as f64;
        Tally {
            acknowledged,
            p99: times[times.len() * 99 / 100],
            slowest: times[times.len() - 1],
            refused,
            for_load,
        }
    }
}

#[test]
fn the_rest_go_on_while_a_tenth_lose_power_or_are_cut_off() {
    let seeds = std::env::var("SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    for seed in 1..=seeds {
        let mut trial = Trial::new(seed);
        let (tenth, rest) = trial.split();
        tenth.iter().for_each(|&node| trial.world.power_cut(node));
        trial.publish(&rest, 15);
        tenth.iter().for_each(|&node| trial.world.start(node));
        trial.publish(&rest, 5);
        let without_power = trial.tally();

        let (tenth, rest) = trial.split();
        let cut = trial.world.partition(&tenth, Blocks::Both);
        trial.publish(&rest, 10);
        trial.world.heal(cut);
        trial.publish(&rest, 5);
        for tally in [without_power, trial.tally()] {
            println!("seed {seed}: {tally:?}");
            assert!(tally.p99 <= Duration::from_millis(400) && tally.slowest < 3 * SECOND);
            assert!(tally.for_load == 0, "{:?}", tally.refused);
        }
    }
}

#[test]
fn either_side_of_a_partition_is_told_what_it_lacks() {
    let mut trial = Trial::new(1);
    let nodes: Vec<_> = trial.world.nodes().collect();
    trial.world.partition(&trial.rng.choose_multiple(nodes.clone(), 70), Blocks::Both);
    trial.publish(&nodes, 25);
    let tally = trial.tally();
    println!("{tally:?}");
    assert!(tally.acknowledged < 0.9 && tally.for_load == 0, "{:?}", tally.refused);
}

#[test]
fn a_broken_store_is_spared_and_users_hear_at_once_if_it_is_needed() {
    for (stores, cells) in [(3, None), (5, None), (3, Some(4))] {
        let mut world = World::running(Settings { cells, ..lossy(1, stores, 4) });
        let user = world.relays()[0];
        let asked = |world: &mut World| {
            let before = world.traffic(Node(0)).frames;
            offer(world, &[user], 200, 10 * SECOND);
            world.run_for(SECOND / 2);
            (world.traffic(Node(0)).frames - before, outcomes(world, user))
        };
        let (usual, _) = asked(&mut world);
        set_disk(&world, Node(0), Some(Refusal::DiskFailing));
        let (answers, ends) = asked(&mut world);
        println!("of {stores} stores, it sent {usual} frames and then {answers}");
        let expected = if stores == 3 { Err(Refusal::DiskFailing) } else { Ok(()) };
        assert_eq!(ends, [expected; 2000]);
        assert!(answers < usual || cells.is_some() && answers < 2 * usual);
    }
}

#[test]
fn only_the_first_users_of_an_outage_wait_for_their_deadline() {
    let mut world = World::running(lossy(1, 3, 1));
    let user = world.relays()[0];
    world.power_cut(Node(0));
    for most in [9 * SECOND, SECOND / 2] {
        let asked = world.now();
        assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::Unreachable));
        assert!(world.now() - asked < most);
    }
    world.start(Node(0));
    world.settle(60 * SECOND).unwrap();
    world.run_for(5 * SECOND);
    world.publish(user, &topic(0), b"").unwrap();

    // A node that has long been without the link need not find that out again.
    let mut world = World::running(lossy(1, 3, 1));
    world.stop(Node(0));
    world.run_for(12 * SECOND);
    let (user, asked) = (world.relays()[0], world.now());
    assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::Unreachable));
    assert!(world.now() - asked < SECOND / 2);

    let mut world = World::new(lossy(1, 2, 1));
    world.nodes().for_each(|node| world.start(node));
    world.run_for(5 * SECOND);
    let (user, asked) = (world.relays()[0], world.now());
    assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::TooFewStores));
    assert!(world.now() - asked < SECOND / 2);
}
