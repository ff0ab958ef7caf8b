//! Workload files: the network to build, the traffic to offer and what to do to both.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{COPIES, MAX_PAYLOAD, Size};
use serde::{Deserialize, Serialize};

const MAX_NODES: u32 = 1_000_000;
const MAX_TOPICS: u32 = 10_000_000;
const MAX_SECONDS: f64 = 7.0 * 86_400.0;
const MAX_RATE: f64 = 10_000_000.0;
/// The checker numbers operations with 32 bits.
const MAX_OPERATIONS: f64 = 2e9;
const MAX_PAGE: u32 = 500;
const MAX_PAST: u32 = 10_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    pub network: Network,
    pub traffic: Traffic,
    #[serde(default, rename = "adversary")]
    pub adversaries: Vec<Adversary>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub churn: Churn,
}

/// Stores that join and leave the directory, evenly over the traffic. For the simulator alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Churn {
    pub joins: u32,
    pub leaves: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// Honest nodes, stores included.
    pub nodes: u32,
    pub stores: u32,
    pub cells: Option<u32>,
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
    #[serde(default)]
    pub joining: Joining,
    /// Each store's disk, and each node's traffic budget, in place of the defaults.
    pub store_bytes: Option<Size>,
    pub monthly_traffic: Option<Size>,
    /// A topic goes on in chapters after this size, which a short run would never reach otherwise.
    pub largest_chapter: Option<Size>,
}

/// How the nodes come by the directory. All but the first are for the simulator alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Joining {
    /// The launcher spreads it.
    #[default]
    Briefed,
    /// One store has it, and every other node knows only that store's address.
    OneAddress,
    /// The same, but it lists three stores, and the others have yet to join.
    FromScratch,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub publishes_per_s: f64,
    pub topics: u32,
    pub topic_skew: f64,
    pub node_skew: f64,
    pub payload_bytes: PayloadBytes,
    pub subscriber_nodes: SubscriberNodes,
    /// The Zipf exponent by which busier nodes follow more topics.
    #[serde(default)]
    pub subscriber_skew: f64,
    pub history_reads_per_s: f64,
    pub history_page: u32,
    /// Each topic starts with what a month of this traffic would have left, up to this many.
    #[serde(default)]
    pub past_messages: u32,
    /// The busiest start with more.
    #[serde(default)]
    pub long_past: LongPast,
    /// So many of the reads come from a subscriber of their topic, which has read it once before the run.
    #[serde(default)]
    pub followers_percent: f64,
    /// Further topics, which have the median number of subscribers and no traffic.
    #[serde(default)]
    pub quiet_topics: u32,
    /// The busiest node makes so many more publishes, and as many more reads, in the quieter half of
    /// the topics. So a small network has an origin as busy as a large one's, without its deliveries.
    #[serde(default)]
    pub busy_origin_per_s: f64,
    /// The bench's publishes carry no stamps.
    // Off by default. Sixteen publishes can then share a signature, which saves CPU at high rates.
    // It is off because the clients' publishes are signed alone, so that they can be retried. Turn it on to compare with
    // figures that were taken without. See journal/eight-signatures-at-once.md.
    #[serde(default)]
    pub unstamped: bool,
    /// They are numbered instead, as the clients' are.
    // Off by default. It shows what the origin's sync costs. It is off because a bench's connection stands
    // for many users, who would then take turns in each topic, and because nodes of 0.4.0 take no numbers.
    // Turn it on to work on that path. See journal/the-node-stamps.md.
    #[serde(default)]
    pub numbered: bool,
    /// The bench waits so long before the traffic. A node holds stamped publishes in its first
    /// seconds, since each may be a retry.
    #[serde(default)]
    pub warm_up_s: u16,
    #[serde(default, rename = "burst")]
    pub bursts: Vec<Burst>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LongPast {
    pub topics: u32,
    pub messages: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadBytes {
    pub median: u32,
    pub p99: u32,
    pub max: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscriberNodes {
    pub median: u32,
    pub max: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at_s: f64,
    pub for_s: f64,
    pub factor: f64,
    /// Sends the extra publishes to the busiest topic.
    // Off by default. It makes a burst show whether one topic's flood slows the others; there is no
    // gain to measure. It is off because a usual burst is spread like the load. Turn it on to test
    // that isolation. See journal/hot-lanes.md.
    #[serde(default)]
    pub one_topic: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Adversary {
    pub kind: AdversaryKind,
    pub count: u32,
    /// Of all `count` together.
    pub requests_per_s: f64,
    #[serde(default)]
    pub at_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdversaryKind {
    Freeloader,
    Liar,
    NonSigner,
    MinimalServer,
    Taker,
    Sybil,
}

impl AdversaryKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Freeloader => "freeloader",
            Self::Liar => "liar",
            Self::NonSigner => "non_signer",
            Self::MinimalServer => "minimal_server",
            Self::Taker => "taker",
            Self::Sybil => "sybil",
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub role: FaultRole,
    pub count: u32,
    pub at_s: f64,
    #[serde(default)]
    pub for_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    /// A kill, and a restart on an empty disk.
    Wipe,
    /// A kill for good.
    Destroy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultRole {
    Store,
    /// A node that does not store.
    Relay,
    Any,
}

/// Reads a workload file of either kind.
pub fn load<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let parsed = std::fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    parsed.with_context(|| format!("cannot use the workload {}", path.display()))
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self> {
        load(path, Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn duration(&self) -> Duration {
        Duration::from_secs_f64(self.duration_s)
    }

    /// The same workload on `nodes` honest nodes, with as much of everything for each of them.
    pub fn scale_to(&mut self, nodes: u32) {
        let factor = f64::from(nodes) / f64::from(self.network.nodes);
        let scale = |count: &mut u32| *count = (f64::from(*count) * factor).round().max(1.0) as u32;
        self.network.nodes = nodes;
        scale(&mut self.network.stores);
        scale(&mut self.traffic.topics);
        self.traffic.quiet_topics = (f64::from(self.traffic.quiet_topics) * factor).round() as u32;
        let long = &mut self.traffic.long_past.topics;
        *long = (f64::from(*long) * factor).ceil() as u32;
        self.traffic.publishes_per_s *= factor;
        self.traffic.history_reads_per_s *= factor;
        for adversary in &mut self.adversaries {
            scale(&mut adversary.count);
            adversary.requests_per_s *= factor;
        }
        self.faults.iter_mut().for_each(|fault| scale(&mut fault.count));
    }

    pub fn validate(&self) -> Result<()> {
        within("duration_s", self.duration_s, 0.1, MAX_SECONDS)?;
        self.network.validate()?;
        self.traffic.validate(self.duration_s)?;
        for adversary in &self.adversaries {
            within("adversary.count", adversary.count, 1, MAX_NODES)?;
            within("adversary.requests_per_s", adversary.requests_per_s, 0.0, MAX_RATE)?;
            within("adversary.at_s", adversary.at_s, 0.0, self.duration_s)?;
        }
        let adversaries: u64 = self.adversaries.iter().map(|a| u64::from(a.count)).sum();
        within("the number of adversaries", adversaries, 0, MAX_NODES.into())?;
        for fault in &self.faults {
            within("fault.count", fault.count, 1, self.network.nodes)?;
            within("fault.at_s", fault.at_s, 0.0, self.duration_s)?;
            within("fault.for_s", fault.for_s, 0.0, MAX_SECONDS)?;
        }
        within("churn.joins", self.churn.joins, 0, self.network.stores)?;
        within("churn.leaves", self.churn.leaves, 0, self.network.stores - COPIES as u32)?;
        ensure!(
            self.peak_rate() * self.duration_s <= MAX_OPERATIONS,
            "the run has over {MAX_OPERATIONS} operations; lower the rates or duration_s"
        );
        Ok(())
    }

    /// Requests a second if every burst and adversary were active at once.
    pub fn peak_rate(&self) -> f64 {
        let extra: f64 = self.traffic.bursts.iter().map(|burst| burst.factor - 1.0).sum();
        let hostile: f64 = self.adversaries.iter().map(|a| a.requests_per_s).sum();
        let Traffic { publishes_per_s, history_reads_per_s, busy_origin_per_s, .. } = self.traffic;
        publishes_per_s * (1.0 + extra) + history_reads_per_s + 2.0 * busy_origin_per_s + hostile
    }
}

impl Network {
    pub fn validate(&self) -> Result<()> {
        within("nodes", self.nodes, COPIES as u32, MAX_NODES)?;
        within("stores", self.stores, COPIES as u32, self.nodes)?;
        if let Some(cells) = self.cells {
            within("cells", cells, 1, self.stores)?;
            ensure!(cells.is_power_of_two(), "cells must be a power of two, not {cells}");
        }
        within("rtt_ms", self.rtt_ms, 0.0, 10_000.0)?;
        within("jitter_ms", self.jitter_ms, 0.0, 10_000.0)?;
        within("loss_percent", self.loss_percent, 0.0, 100.0)
    }
}

impl Traffic {
    fn validate(&self, duration_s: f64) -> Result<()> {
        within("publishes_per_s", self.publishes_per_s, 0.0, MAX_RATE)?;
        within("topics", self.topics, 1, MAX_TOPICS)?;
        within("quiet_topics", self.quiet_topics, 0, MAX_TOPICS)?;
        within("busy_origin_per_s", self.busy_origin_per_s, 0.0, MAX_RATE)?;
        within("past_messages", self.past_messages, 0, MAX_PAGE)?;
        within("long_past.topics", self.long_past.topics, 0, self.topics)?;
        within("long_past.messages", self.long_past.messages, 0, MAX_PAST)?;
        within("followers_percent", self.followers_percent, 0.0, 100.0)?;
        within("topic_skew", self.topic_skew, 0.0, 10.0)?;
        within("node_skew", self.node_skew, 0.0, 10.0)?;
        within("subscriber_skew", self.subscriber_skew, 0.0, 10.0)?;
        self.payload_bytes.validate()?;
        let SubscriberNodes { median, max } = self.subscriber_nodes;
        within("subscriber_nodes.max", max, 0, MAX_NODES)?;
        within("subscriber_nodes.median", median, 0, max)?;
        within("history_reads_per_s", self.history_reads_per_s, 0.0, MAX_RATE)?;
        within("history_page", self.history_page, 1, MAX_PAGE)?;
        self.bursts.iter().try_for_each(|burst| {
            within("burst.at_s", burst.at_s, 0.0, duration_s)?;
            within("burst.for_s", burst.for_s, 0.0, MAX_SECONDS)?;
            within("burst.factor", burst.factor, 1.0, 1000.0)
        })
    }
}

impl PayloadBytes {
    pub fn validate(self) -> Result<()> {
        let Self { median, p99, max } = self;
        within("payload_bytes.max", max, crate::payload::MIN_LEN, MAX_PAYLOAD as u32)?;
        within("payload_bytes.p99", p99, 1, max)?;
        within("payload_bytes.median", median, 1, p99)
    }
}

pub fn within<T: PartialOrd + std::fmt::Display>(
    key: &str,
    value: T,
    low: T,
    high: T,
) -> Result<()> {
    ensure!(low <= value && value <= high, "{key} must be from {low} to {high}, not {value}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: &str = include_str!("../../../workloads/quick.toml");

    #[test]
    fn an_error_names_its_key() {
        for (from, to, key) in [
            ("stores = 8", "stores = 17", "stores"),
            ("cells = 4", "cells = 3", "cells"),
            ("loss_percent = 2.0", "loss_percent = nan", "loss_percent"),
            ("duration_s = 30", "duration_s = -1", "duration_s"),
            ("topics = 500", "topicz = 500", "topicz"),
            ("p99 = 3000", "p99 = 30", "payload_bytes.median"),
            ("\"freeloader\"", "\"thief\"", "thief"),
            ("at_s = 10", "at_s = 99", "fault.at_s"),
        ] {
            let error = Workload::parse(&QUICK.replace(from, to)).unwrap_err();
            assert!(format!("{error:#}").contains(key), "{to}: {error:#}");
        }
    }
}
