//! Everything that a workload's seed decides: who subscribes to what, who fails, who asks when.
//!
//! Nodes are numbered: stores first, then the other honest nodes, then each group of adversaries.
//! Topics are numbered from the busiest. Times count from the start of the traffic.

pub mod random;
mod schedule;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::workload::{Adversary, AdversaryKind, FaultKind, FaultRole, Workload};
use random::Weighted;
pub use schedule::{Lane, Op, OpKind, Schedule};

/// How long one sybil identity asks for work before it is thrown away.
pub const SYBIL_LIFE: Duration = Duration::from_secs(2);

pub struct Plan {
    pub workload: Workload,
    /// In the order of their starts.
    pub outages: Vec<Outage>,
    pub gangs: Vec<Gang>,
    /// Honest nodes, busiest first.
    by_activity: Vec<u32>,
    activity: Weighted,
    /// The sum of the topics' weights by Zipf's law.
    pub(crate) topic_weights: f64,
    subscribers: Vec<u32>,
    /// Where each topic's subscribers start, and where the last one's end.
    subscriber_starts: Vec<usize>,
    /// Each busy topic's subscribers on all machines, if some reads come from them.
    followers: Vec<Vec<u32>>,
}

/// A fault, with its victims chosen.
#[derive(Clone, Debug)]
pub struct Outage {
    pub kind: FaultKind,
    pub nodes: Vec<u32>,
    /// Ends with the traffic at the latest, or at [`Duration::MAX`] for nodes that never return.
    pub during: Range<Duration>,
}

/// The adversaries of one `[[adversary]]` table.
#[derive(Clone, Debug)]
pub struct Gang {
    pub kind: AdversaryKind,
    pub nodes: Range<u32>,
    pub requests_per_s: f64,
    pub during: Range<Duration>,
}

impl Gang {
    /// When `node` makes requests. Sybils take turns; the others are active all along.
    pub fn turn(&self, node: u32) -> Range<Duration> {
        if self.kind != AdversaryKind::Sybil {
            return self.during.clone();
        }
        let start = self.during.start + self.stagger() * (node - self.nodes.start);
        start..(start + SYBIL_LIFE.max(self.stagger())).min(self.during.end)
    }

    fn stagger(&self) -> Duration {
        ((self.during.end - self.during.start) / self.nodes.len() as u32)
            .max(Duration::from_nanos(1))
    }

    /// The nodes whose turn it is.
    fn active(&self, at: Duration) -> Range<u32> {
        if self.kind != AdversaryKind::Sybil {
            return self.nodes.clone();
        }
        let turns = |span: Duration| span.div_duration_f64(self.stagger()) as u32;
        let last = turns(at.saturating_sub(self.during.start)).min(self.nodes.len() as u32 - 1);
        let first = (last + 1).saturating_sub(turns(SYBIL_LIFE).max(1));
        self.nodes.start + first..self.nodes.start + last + 1
    }
}

impl Plan {
    pub fn new(workload: Workload) -> Result<Self> {
        workload.validate()?;
        let mut rng = Rng::with_seed(workload.seed);
        let (nodes, traffic) = (workload.network.nodes, &workload.traffic);
        let mut by_activity: Vec<u32> = (0..nodes).collect();
        rng.shuffle(&mut by_activity);
        let outages = choose_victims(&workload, &mut rng.fork())?;

        let (mut subscribers, mut subscriber_starts) = (Vec::new(), vec![0]);
        let mut pool: Vec<u32> = (0..nodes).collect();
        let interest = Weighted::zipf(0..nodes, traffic.subscriber_skew);
        for topic in 0..traffic.topics + traffic.quiet_topics {
            let count = match topic < traffic.topics {
                true => random::subscriber_count(traffic.subscriber_nodes, topic, traffic.topics),
                false => traffic.subscriber_nodes.median,
            };
            let (count, first) = (count.min(nodes) as usize, subscribers.len());
            if traffic.subscriber_skew > 0.0 {
                let ranks = interest.pick_distinct(count, &mut rng);
                subscribers.extend(ranks.map(|rank| by_activity[rank as usize]));
            } else {
                subscribers.extend_from_slice(draw(&mut pool, count, &mut rng));
            }
            subscribers[first..].sort_unstable();
            subscriber_starts.push(subscribers.len());
        }

        let followed = if traffic.followers_percent > 0.0 { traffic.topics as usize } else { 0 };
        let followers = subscriber_starts.windows(2).take(followed);
        let followers = followers.map(|it| subscribers[it[0]..it[1]].to_vec()).collect();

        let gang = |next: &mut u32, adversary: &Adversary| {
            let nodes = *next..*next + adversary.count;
            *next = nodes.end;
            let during = Duration::from_secs_f64(adversary.at_s)..workload.duration();
            let Adversary { kind, requests_per_s, .. } = *adversary;
            Some(Gang { kind, nodes, requests_per_s, during })
        };
        let gangs = workload.adversaries.iter().scan(nodes, gang).collect();
        let activity = Weighted::zipf(0..nodes, traffic.node_skew);
        let topic_weights = Weighted::zipf(0..traffic.topics, traffic.topic_skew).total();
        Ok(Self {
            workload,
            outages,
            gangs,
            by_activity,
            activity,
            topic_weights,
            subscribers,
            subscriber_starts,
            followers,
        })
    }

    /// Drops the subscriptions of every other node.
    pub fn keep_subscribers(&mut self, keep: impl Fn(u32) -> bool) {
        let (mut kept, mut starts) = (Vec::new(), vec![0]);
        for topic in self.topics() {
            kept.extend(self.subscribers(topic).iter().filter(|&&node| keep(node)));
            starts.push(kept.len());
        }
        (self.subscribers, self.subscriber_starts) = (kept, starts);
    }

    /// All of them, with the quiet ones last.
    pub fn topics(&self) -> Range<u32> {
        0..self.subscriber_starts.len() as u32 - 1
    }

    /// The honest nodes, busiest first, each with its part of the requests.
    pub fn shares(&self) -> impl Iterator<Item = (u32, f64)> {
        self.by_activity.iter().copied().zip(self.activity.shares())
    }

    pub fn is_honest(&self, node: u32) -> bool {
        node < self.workload.network.nodes
    }

    /// `None` for an honest node.
    pub fn gang(&self, node: u32) -> Option<&Gang> {
        self.gangs.iter().find(|gang| gang.nodes.contains(&node))
    }

    /// The name of a node in reports and in `cluster.json`.
    pub fn node_name(node: u32) -> String {
        format!("n{node}")
    }

    pub fn topic_name(topic: u32) -> String {
        format!("t{topic}")
    }

    /// The honest nodes that subscribe to `topic`, in ascending order.
    pub fn subscribers(&self, topic: u32) -> &[u32] {
        &self.subscribers[self.subscriptions(topic)]
    }

    /// The numbers of the topic's subscriptions, in the order of [`Plan::subscribers`].
    pub fn subscriptions(&self, topic: u32) -> Range<usize> {
        self.subscriber_starts[topic as usize]..self.subscriber_starts[topic as usize + 1]
    }

    /// Each topic and node whose page is to be read before the traffic, as it would have been long ago.
    pub fn followed(&self) -> impl Iterator<Item = (u32, u32)> {
        (0..)
            .zip(&self.followers)
            .flat_map(|(topic, all)| all.iter().map(move |&node| (topic, node)))
    }

    pub fn subscription_count(&self) -> usize {
        self.subscribers.len()
    }
}

/// Moves `count` random members of `pool` to its front, and returns them.
fn draw<'a>(pool: &'a mut [u32], count: usize, rng: &mut Rng) -> &'a mut [u32] {
    for place in 0..count {
        pool.swap(place, rng.usize(place..pool.len()));
    }
    &mut pool[..count]
}

/// No node is the victim of two faults at once.
fn choose_victims(workload: &Workload, rng: &mut Rng) -> Result<Vec<Outage>> {
    let mut faults = workload.faults.clone();
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let mut outages: Vec<Outage> = Vec::new();
    for fault in faults {
        let start = Duration::from_secs_f64(fault.at_s);
        let end = match fault.kind {
            FaultKind::Destroy => Duration::MAX,
            _ => (start + Duration::from_secs_f64(fault.for_s)).min(workload.duration()),
        };
        let candidates = match fault.role {
            FaultRole::Store => 0..workload.network.stores,
            FaultRole::Relay => workload.network.stores..workload.network.nodes,
            FaultRole::Any => 0..workload.network.nodes,
        };
        let busy = outages.iter().filter(|outage| outage.during.end >= start);
        let busy: base::Set<u32> = busy.flat_map(|outage| &outage.nodes).copied().collect();
        let mut pool: Vec<u32> = candidates.filter(|node| !busy.contains(node)).collect();
        ensure!(
            pool.len() >= fault.count as usize,
            "the fault at {} s has count = {}, but only {} nodes of its role are running then",
            fault.at_s,
            fault.count,
            pool.len()
        );
        let nodes = draw(&mut pool, fault.count as usize, rng).to_vec();
        outages.push(Outage { kind: fault.kind, nodes, during: start..end });
    }
    Ok(outages)
}

#[cfg(test)]
mod tests;
