//! Many users on one node: what they cost it, and how soon they are back after it crashes.

mod report;
mod script;
mod stages;
mod user;

use std::path::Path;

use anyhow::Result;
use serde::Deserialize;

use crate::bench::{Options, load_with, unless_interrupted};
use checker::workload::{Network, PayloadBytes, within};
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
        load_with("community", path)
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
    options.ensure_new_folder()?;
    let cluster = options.cluster(&workload.network, Vec::new(), workload.seed)?;
    tokio::runtime::Runtime::new()?.block_on(unless_interrupted(stages::run(workload, cluster)))
}
