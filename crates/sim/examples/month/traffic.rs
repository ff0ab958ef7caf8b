//! The workload as steady flows, in bytes a second.

use std::sync::Arc;

use anyhow::Result;
use base::{COPIES, Map};
use checker::plan::{Lane, OpKind, Plan, Schedule};
use checker::workload::Workload;
use fastrand::Rng;

use crate::STEP;
use crate::chapters::Topic;
use crate::network::Network;
use crate::server::{DISK_OVERHEAD, Server};

/// A record's header and seal, and a listed key.
const HEADER: f64 = 85.0;
const KEY: f64 = 24.0;
/// The streams of one topic that a keeper feeds itself.
const FEEDS: usize = 12;
/// The messages that a page of a topic with chapters reads at its home, and the six answers' frames.
const AT_HOME: f64 = 4.0;
const FRAMES: f64 = 6.0 * 160.0;
const GRAIN: f64 = 8.0;

pub struct Traffic {
    plan: Arc<Plan>,
    /// Publishes a second, by topic.
    rates: Vec<f64>,
    pub record: f64,
    pub page: f64,
    /// What a page that is read from a chapter also takes from the home.
    pub glance: f64,
    pub pages_a_publish: f64,
    /// Each node's share of the honest users.
    pub users: Vec<f64>,
    /// [`Traffic::firsts`], for publishes that double every [`GRAIN`] entries.
    firsts: Vec<f64>,
}

/// What flows during one step.
pub struct Flows {
    /// Publishes a second, by home and by cell.
    pub homes: Vec<f64>,
    pub cells: Vec<f64>,
    /// By home: those of its topics that went to a chapter.
    pub away: Vec<f64>,
    /// Those that found too few keepers with room.
    pub refused: f64,
    /// Live messages a second, by sender: to a subscriber, and to a relay that passes them on.
    pub deliveries: Vec<Map<usize, f64>>,
    pub feeds: Vec<Map<usize, f64>>,
}

impl Traffic {
    pub fn new(workload: Workload, network: &Network) -> Result<Self> {
        let plan = Arc::new(Plan::new(workload)?);
        let traffic = &plan.workload.traffic;
        let sizes = Schedule::new(plan.clone(), Lane::ALL).filter_map(|op| match op.kind {
            OpKind::Publish { len } => Some(f64::from(len)),
            OpKind::Read => None,
        });
        let (count, bytes) = sizes.fold((0.0, 0.0), |sum, len| (sum.0 + 1.0, sum.1 + len));
        let record = bytes / count + HEADER;
        let page = f64::from(traffic.history_page) * (record + 2.0 * KEY);
        let glance = AT_HOME * (record + 2.0 * KEY) + FRAMES;
        let rates = zipf(traffic.topics as usize, traffic.topic_skew, traffic.publishes_per_s);
        let mut users = vec![0.0; network.owner.len()];
        for operator in &network.operators {
            let shares = zipf(operator.nodes.len(), traffic.node_skew, operator.users);
            operator.nodes.iter().rev().zip(shares).for_each(|(&node, share)| users[node] = share);
        }
        let pages_a_publish = traffic.history_reads_per_s / traffic.publishes_per_s;
        let firsts = (0..32 * GRAIN as u32).map(|at| {
            let uses = (f64::from(at) / GRAIN).exp2() * (1.0 + pages_a_publish);
            users.iter().map(|users| 1.0 - (-users * uses).exp()).sum::<f64>() / uses
        });
        let firsts = firsts.collect();
        Ok(Self { plan, rates, record, page, glance, pages_a_publish, users, firsts })
    }

    pub fn publishes_per_s(&self) -> f64 {
        self.plan.workload.traffic.publishes_per_s
    }

    pub fn topics(&self, network: &Network) -> Vec<Topic> {
        let topic = |number| Topic::new(network, &Plan::topic_name(number));
        (0..self.rates.len() as u32).map(topic).collect()
    }

    /// The part of a topic's `publishes` that are their node's first use of it among those.
    fn firsts(&self, publishes: f64) -> f64 {
        let at = (GRAIN * publishes.log2()) as usize;
        self.firsts[at.min(self.firsts.len() - 1)]
    }

    /// Writes a step's messages to each topic, of which this `part` reaches the disks.
    pub fn step(
        &self,
        network: &Network,
        servers: &mut [Server],
        (topics, rng): (&mut [Topic], &mut Rng),
        part: f64,
    ) -> Flows {
        let nodes = network.owner.len();
        let mut flows = Flows {
            homes: vec![0.0; network.stores()],
            cells: vec![0.0; network.grid.count() as usize],
            away: vec![0.0; network.stores()],
            refused: 0.0,
            deliveries: vec![Map::default(); nodes],
            feeds: vec![Map::default(); nodes],
        };
        let bytes = part * STEP.as_secs_f64() * (self.record + DISK_OVERHEAD);
        for (number, (topic, rate)) in topics.iter_mut().zip(&self.rates).enumerate() {
            let unaware = |steps: f64| self.firsts(rate * STEP.as_secs_f64() * steps);
            for (place, share) in topic.write(network, servers, rng, rate * bytes, unaware) {
                if place.keepers != topic.home.keepers {
                    topic.home.keepers[..COPIES]
                        .iter()
                        .for_each(|&it| flows.away[it] += rate * share);
                }
                match place.holders(servers) {
                    Some(homes) => {
                        self.add(network, &mut flows, (number, homes, place.cell), rate * share)
                    }
                    None => flows.refused += rate * share,
                }
            }
        }
        flows
    }

    fn add(
        &self,
        network: &Network,
        flows: &mut Flows,
        (topic, homes, cell): (usize, [usize; COPIES], usize),
        rate: f64,
    ) {
        homes.iter().for_each(|&home| flows.homes[home] += rate);
        flows.cells[cell] += rate;

        let mut fed = base::Set::default();
        for node in self.plan.subscribers(topic as u32).iter().map(|&node| node as usize) {
            let entries = network.entries(node, cell);
            let entry = entries.get(topic % entries.len().max(1)).copied();
            let (place, new) = fed.insert_full(entry.unwrap_or(node));
            let near = network.ways[fed[place]][cell].iter().filter(|&&it| it < network.stores());
            let other = || near.clone().nth((topic + place) % near.clone().count().max(1)).copied();
            let source = (place >= FEEDS).then(other).flatten().unwrap_or(homes[place % COPIES]);
            // A stream that one relay refuses goes on through the next, so they share it in time.
            let senders = if entries.is_empty() { &homes[..] } else { entries };
            for &sender in senders {
                *flows.deliveries[sender].entry(node).or_default() += rate / senders.len() as f64;
            }
            if let Some(entry) = entry.filter(|&it| new && it != source) {
                *flows.feeds[source].entry(entry).or_default() += rate;
            }
        }
    }
}

/// `count` parts of `total`.
fn zipf(count: usize, skew: f64, total: f64) -> Vec<f64> {
    let weights: Vec<f64> = (1..=count).map(|rank| (rank as f64).powf(-skew)).collect();
    let sum: f64 = weights.iter().sum();
    weights.iter().map(|weight| total * weight / sum).collect()
}
