//! How late an outage makes the live messages of those whom it spares, and of its victims.

use std::time::Duration;

use base::{Map, Set, Topic};
use checker::plan::Plan;

use crate::{Node, World};

pub(super) struct Delays {
    /// Each outage's.
    victims: Vec<Set<u32>>,
    /// The subscriber, the topic and the delay of each message from a node that no outage strikes.
    all: Vec<(u32, u32, Duration)>,
}

impl Delays {
    pub fn new(plan: &Plan) -> Self {
        let victims = plan.outages.iter().map(|it| it.nodes.iter().copied().collect()).collect();
        Self { victims, all: Vec::new() }
    }

    pub fn add(&mut self, [origin, subscriber]: [Node; 2], topic: u32, delay: Duration) {
        if !self.victims.is_empty() && !self.is_victim(origin.0) {
            self.all.push((subscriber.0, topic, delay));
        }
    }

    /// *The others* are the spared subscribers of topics that keep three keepers, by the first directory.
    pub fn figures(&self, world: &World, topics: &[Topic]) -> Map<String, f64> {
        let (directory, stores) = (&world.setup(Node(0)).directory, world.by_id(&world.stores()));
        let has_quorum = |topic: u32| {
            let keepers = &directory.group(topics[topic as usize].id().prefix()).keepers;
            let sound =
                |down: &Set<_>| keepers.iter().filter(|it| !down.contains(&stores[*it].0)).count();
            self.victims.iter().all(|down| sound(down) >= base::COPIES)
        };
        let (victims, mut others): (Vec<_>, Vec<_>) =
            self.all.iter().copied().partition(|it| self.is_victim(it.0));
        others.retain(|it| has_quorum(it.1));
        let mut figures = Map::default();
        for (whose, mut delays) in [("others", others), ("victims", victims)] {
            delays.sort_unstable_by_key(|it| it.2);
            for (rank, share) in [("p99", 0.99), ("p999", 0.999), ("longest", 1.0)] {
                let delay = delays.get((delays.len().saturating_sub(1) as f64 * share) as usize);
                let name = format!("{whose}_delivery_{rank}_ms");
                figures.extend(delay.map(|it| (name, it.2.as_millis() as f64)));
            }
        }
        figures
    }

    fn is_victim(&self, node: u32) -> bool {
        self.victims.iter().any(|it| it.contains(&node))
    }
}
