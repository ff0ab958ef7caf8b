//! A network in which one store, the target, is short of something and has a neighbour of each class.
//!
//! There are three stores, so every publish needs the target.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use checker::workload::AdversaryKind;
use client::{Client, Endpoint, Peer};
use lab::cluster::{Cluster, Setting, Shape};
use tokio::time::sleep;

use crate::flow::{Flow, Work};

pub const TARGET: usize = 0;
const STORES: usize = 3;
pub const CREDITOR: usize = 3;
pub const CONTRIBUTORS: [usize; 2] = [4, 5];
/// A freeloader: any other member would soon be a contributor.
pub const NEWCOMER: usize = 6;
pub const MINIMAL_SERVER: usize = 7;
/// In place of the last three kinds: twelve stock relays.
pub const CROWD: Range<usize> = 4..16;

/// With its envelope, just under 8 KiB.
pub const LARGE: usize = 7900;
/// Long enough for a cut link to be closed, and for a healed one to be dialed again.
const SETTLE: Duration = Duration::from_secs(4);

pub struct Rig {
    pub cluster: Cluster,
    /// Topics that the target is the first to be asked about. Each holds a large message.
    pub topics: Arc<[String]>,
}

impl Rig {
    /// `handicap` applies to the target alone.
    pub async fn start(binary: &Path, dir: &Path, handicap: &[Setting]) -> Result<Self> {
        let adversaries = vec![AdversaryKind::Freeloader, AdversaryKind::MinimalServer];
        let shape = Shape { nodes: NEWCOMER, stores: STORES, adversaries, seed: 1 };
        let mut settings = Setting::network(None, Some(40.0), Some(5.0), None);
        // No limit is reached, so only the overload rules protect the target. No debt is forgiven,
        // so the creditor stays one.
        let limits = ["ledger.opening_limit", "ledger.base_limit"];
        settings.extend(limits.map(|key| Setting::new(key, 1_000_000_000)));
        settings.push(Setting::new("ledger.gift", 0));
        Self::launch(Cluster::open(binary, dir, &shape, &settings)?, handicap).await
    }

    /// The ledger's limits are the defaults. Only the creditor forgives nothing, so that it stays one.
    pub async fn crowded(binary: &Path, dir: &Path, handicap: &[Setting]) -> Result<Self> {
        let shape = Shape { seed: 1, ..Shape::new(CROWD.end, STORES) };
        let settings = Setting::network(None, Some(40.0), Some(5.0), None);
        let cluster = Cluster::open(binary, dir, &shape, &settings)?;
        cluster.configure(CREDITOR, &[Setting::new("ledger.gift", 0)])?;
        Self::launch(cluster, handicap).await
    }

    async fn launch(mut cluster: Cluster, handicap: &[Setting]) -> Result<Self> {
        cluster.configure(TARGET, handicap)?;
        cluster.start().await?;
        let mut rig = Self { cluster, topics: Arc::default() };
        rig.topics = rig.seed_topics().await?;
        Ok(rig)
    }

    pub fn endpoint(&self, node: usize) -> Endpoint {
        self.cluster.nodes()[node].endpoint()
    }

    /// What the target says of `node`.
    pub async fn account(&self, node: usize) -> Result<Peer> {
        self.opinion(TARGET, node).await
    }

    pub async fn opinion(&self, judge: usize, node: usize) -> Result<Peer> {
        let id = self.cluster.nodes()[node].id;
        let peers = self.endpoint(judge).peers().await?;
        peers.into_iter().find(|peer| peer.id.0 == id.0).context("they have not met")
    }

    pub async fn bytes_sent(&self) -> Result<u64> {
        Ok(self.endpoint(TARGET).status().await?.counters["wire_bytes_sent"])
    }

    /// Leaves the target one neighbour for a while, and publishes through it.
    pub async fn run_into_debt(&self, per_s: f64) -> Result<()> {
        let manifest = self.cluster.manifest();
        manifest.separate(&[TARGET], (0..manifest.nodes.len()).filter(|&node| node != CREDITOR))?;
        sleep(SETTLE).await;
        let (endpoint, topics) = (self.endpoint(TARGET), ["debt".to_owned()].into());
        let work = Work::Publish { bytes: client::wire::MAX_PAYLOAD };
        Flow { endpoint, work, topics, per_s }.run(4 * SETTLE, 0).await?;
        manifest.heal()?;
        for node in (0..manifest.nodes.len()).filter(|&node| node != TARGET) {
            while !self.account(node).await?.connected {
                sleep(SETTLE / 10).await;
            }
        }
        let standing = self.account(CREDITOR).await?.standing;
        ensure!(standing == "in_credit", "the creditor is {standing}");
        Ok(())
    }

    async fn seed_topics(&self) -> Result<Arc<[String]>> {
        let client = Client::connect(self.endpoint(CONTRIBUTORS[0])).await?;
        let names: Vec<_> = (0..200).map(|number| format!("t{number}")).collect();
        let publishes = names.iter().map(|name| client.publish(name, &[0; LARGE][..]));
        let receipts = futures_util::future::try_join_all(publishes).await?;
        let target = self.cluster.nodes()[TARGET].id;
        let first = names.into_iter().zip(receipts).filter(|it| it.1.copies[0].0 == target.0);
        Ok(first.map(|(name, _)| name).collect())
    }
}
