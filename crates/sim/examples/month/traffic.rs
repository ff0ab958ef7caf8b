//! The workload as steady flows, in bytes a second.

use std::sync::Arc;

use anyhow::Result;
use base::{COPIES, Map};
use fastrand::Rng;
use lab::plan::{Lane, OpKind, Plan, Schedule};
use lab::workload::Workload;
use rayon::prelude::*;

use crate::STEP;
use crate::chapters::Topic;
use crate::network::Network;
use crate::server::{DISK_OVERHEAD, Server};

/// A record's header and seal, and a listed key.
const HEADER: f64 = 85.0;
const KEY: f64 = 24.0;
/// The streams of one topic that a keeper feeds itself.
const FEEDS: usize = 12;
/// A node that has not used a topic for so many seconds knows no chapter that is still open.
const FORGOTTEN: f64 = 5.0 * 3600.0;

pub struct Traffic {
    plan: Arc<Plan>,
    /// Publishes a second, by topic.
    rates: Vec<f64>,
    pub record: f64,
    pub page: f64,
    pub pages_a_publish: f64,
    /// Each node's share of the honest users.
    pub users: Vec<f64>,
}

/// What flows during one step.
pub struct Flows {
    /// Publishes a second, by home and by cell.
    pub homes: Vec<f64>,
    pub cells: Vec<f64>,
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
        let rates = zipf(traffic.topics as usize, traffic.topic_skew, traffic.publishes_per_s);
        let mut users = vec![0.0; network.owner.len()];
        for operator in &network.operators {
            let shares = zipf(operator.nodes.len(), traffic.node_skew, operator.users);
            operator.nodes.iter().rev().zip(shares).for_each(|(&node, share)| users[node] = share);
        }
        let pages_a_publish = traffic.history_reads_per_s / traffic.publishes_per_s;
        Ok(Self { plan, rates, record, page, pages_a_publish, users })
    }

    pub fn publishes_per_s(&self) -> f64 {
        self.plan.workload.traffic.publishes_per_s
    }

    pub fn topics(&self, network: &Network) -> Vec<Topic> {
        let topic = |(number, rate): (usize, &f64)| {
            let uses = rate * (1.0 + self.pages_a_publish) * FORGOTTEN;
            let firsts: f64 = self.users.iter().map(|users| 1.0 - (-users * uses).exp()).sum();
            Topic::new(network, &Plan::topic_name(number as u32), firsts / uses)
        };
        self.rates.par_iter().enumerate().map(topic).collect()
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
            refused: 0.0,
            deliveries: vec![Map::default(); nodes],
            feeds: vec![Map::default(); nodes],
        };
        let bytes = part * STEP.as_secs_f64() * (self.record + DISK_OVERHEAD);
        for (number, (topic, rate)) in topics.iter_mut().zip(&self.rates).enumerate() {
            for (place, share) in topic.write(network, servers, rng, rate * bytes) {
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
