//! Many users on one node: what they cost it, and how soon they are back after it crashes.

mod report;
mod script;
mod stages;
mod user;

use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;

use crate::bench::Options;
use crate::cluster::{Cluster, Setting, Shape, interruption};
use checker::workload::{Network, PayloadBytes, load, within};
pub use report::{Listening, Report};
pub use script::{Act, Inbox, Script};

/// A workload file that has a `[community]` table in place of `[traffic]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    /// Of the traffic before the crash, and again after it.
    pub duration_s: f64,
    pub network: Network,
    pub community: Community,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Community {
    pub users: u32,
    /// Each user follows one topic of each of these sizes. Earlier ones are busier.
    pub audiences: Vec<u32>,
    pub publishes_per_s: f64,
    pub topic_skew: f64,
    pub payload_bytes: PayloadBytes,
    /// Publishes while the users' node is down.
    pub missed: u32,
}

impl Workload {
    /// `None` for a file with no `[community]`.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        load(path, |text| {
            let table: toml::Table = text.parse()?;
            anyhow::Ok(table.contains_key("community").then(|| table.try_into()).transpose()?)
        })
    }

    pub fn validate(&self) -> Result<()> {
        let community = &self.community;
        self.network.validate()?;
        within("duration_s", self.duration_s, 0.1, 3600.0)?;
        within("users", community.users, 1, 1_000_000)?;
        within("the number of audiences", community.audiences.len(), 1, 100)?;
        for &size in &community.audiences {
            within("an audience", size, 1, community.users)?;
        }
        within("publishes_per_s", community.publishes_per_s, 1.0, 100_000.0)?;
        within("topic_skew", community.topic_skew, 0.0, 10.0)?;
        within("missed", community.missed, 0, 1_000_000)?;
        community.payload_bytes.validate()
    }
}

/// Blocks until the run is over or interrupted. Progress goes to standard error.
pub fn run(workload: &Workload, options: &Options) -> Result<Report> {
    workload.validate()?;
    let fresh = Shape::in_folder(&options.dir)?.is_none();
    ensure!(fresh, "{} holds an earlier run; use a new folder", options.dir.display());
    let (nodes, stores) = (workload.network.nodes as usize, workload.network.stores as usize);
    let shape = Shape { nodes, stores, adversaries: Vec::new(), seed: workload.seed };
    let settings = [Setting::of(&workload.network), options.settings.clone()].concat();
    let cluster = Cluster::open(&options.binary, &options.dir, &shape, &settings)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let interrupted = interruption()?;
        tokio::select! {
            report = stages::run(workload, cluster) => report,
            () = interrupted => bail!("interrupted"),
        }
    })
}
