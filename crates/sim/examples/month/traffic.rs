//! The workload as steady flows, in bytes a second.

use std::sync::Arc;

use anyhow::Result;
use base::{COPIES, Map, short_hash};
use lab::plan::{Lane, OpKind, Plan, Schedule};
use lab::workload::Workload;

use crate::network::Network;

/// A record's header and seal, and a listed key.
const HEADER: f64 = 85.0;
const KEY: f64 = 24.0;
/// The streams of one topic that a keeper feeds itself.
const FEEDS: usize = 12;

pub struct Traffic {
    plan: Arc<Plan>,
    /// Publishes a second, by topic.
    rates: Vec<f64>,
    pub record: f64,
    pub page: f64,
    pub pages_a_publish: f64,
    /// Each node's share of the honest users.
    pub users: Vec<f64>,
    chapter: Option<f64>,
}

/// What flows at one time.
pub struct Flows {
    /// Publishes a second, by home and by cell.
    pub homes: Vec<f64>,
    pub cells: Vec<f64>,
    /// Live messages a second, by sender: to a subscriber, and to a relay that passes them on.
    pub deliveries: Vec<Map<usize, f64>>,
    pub feeds: Vec<Map<usize, f64>>,
}

impl Traffic {
    pub fn new(workload: Workload, network: &Network, chapter: Option<f64>) -> Result<Self> {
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
        Ok(Self { plan, rates, record, page, pages_a_publish, users, chapter })
    }

    pub fn at(&self, network: &Network, seconds: f64) -> Flows {
        let nodes = network.owner.len();
        let mut flows = Flows {
            homes: vec![0.0; network.stores()],
            cells: vec![0.0; network.grid.count() as usize],
            deliveries: vec![Map::default(); nodes],
            feeds: vec![Map::default(); nodes],
        };
        for (topic, &rate) in self.rates.iter().enumerate() {
            let chapter = self.chapter.map_or(0.0, |bytes| rate * self.record * seconds / bytes);
            let hash = short_hash(&base::codec::encode(&(topic, chapter as u64)));
            let position = u128::from_be_bytes(hash) as u64;
            let keepers = &network.directory.group(position).keepers[..COPIES];
            let homes: Vec<_> = keepers.iter().map(|id| network.index[id]).collect();
            let cell = network.grid.at(position).index() as usize;
            homes.iter().for_each(|&home| flows.homes[home] += rate);
            flows.cells[cell] += rate;

            let mut fed = base::Set::default();
            for node in self.plan.subscribers(topic as u32).iter().map(|&node| node as usize) {
                let entries = network.entries(node, cell);
                let entry = entries.get(topic % entries.len().max(1)).copied();
                let (place, new) = fed.insert_full(entry.unwrap_or(node));
                let near =
                    network.ways[fed[place]][cell].iter().filter(|&&it| it < network.stores());
                let other = near.clone().nth((topic + place) % near.count().max(1)).copied();
                let source = other.filter(|_| place >= FEEDS).unwrap_or(homes[place % COPIES]);
                // A stream that one relay refuses goes on through the next, so they share it in time.
                let senders = if entries.is_empty() { &homes } else { entries };
                for &sender in senders {
                    *flows.deliveries[sender].entry(node).or_default() +=
                        rate / senders.len() as f64;
                }
                if let Some(entry) = entry.filter(|&it| new && it != source) {
                    *flows.feeds[source].entry(entry).or_default() += rate;
                }
            }
        }
        flows
    }
}

/// `count` parts of `total`.
fn zipf(count: usize, skew: f64, total: f64) -> Vec<f64> {
    let weights: Vec<f64> = (1..=count).map(|rank| (rank as f64).powf(-skew)).collect();
    let sum: f64 = weights.iter().sum();
    weights.iter().map(|weight| total * weight / sum).collect()
}
