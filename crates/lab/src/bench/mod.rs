//! Runs a workload on real processes, through the public API, and checks every answer.

mod author;
pub(crate) mod driver;
mod faults;
pub(crate) mod link;
pub(crate) mod observer;
pub(crate) mod readback;
pub(crate) mod senders;
mod stages;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use client::Endpoint;
use serde::de::DeserializeOwned;

use crate::cluster::{Cluster, Cores, Member, Setting, Shape, interruption};
use checker::plan::{Gang, Plan};
use checker::report::Report;
use checker::workload::{AdversaryKind, Churn, Joining, Network, Workload, load};
use stages::Bench;

/// The most processes that one group of sybils shares.
const SYBIL_HOSTS: usize = 8;

pub struct Options {
    /// The `ledgerpost` program.
    pub binary: PathBuf,
    /// A new folder for the nodes' files.
    pub dir: PathBuf,
    pub settings: Vec<Setting>,
    /// Where to write a JSON line for each operation.
    pub record: Option<PathBuf>,
    /// Without these, adversaries share the honest nodes' cores.
    pub adversary_cores: Option<Cores>,
}

impl Options {
    /// Lays out a workload's network. Starts nothing.
    pub(crate) fn cluster(
        &self,
        network: &Network,
        adversaries: Vec<AdversaryKind>,
        seed: u64,
    ) -> Result<Cluster> {
        let (nodes, stores) = (network.nodes as usize, network.stores as usize);
        let shape = Shape { nodes, stores, adversaries, seed };
        let settings = [Setting::of(network), self.settings.clone()].concat();
        Cluster::open(&self.binary, &self.dir, &shape, &settings)
    }

    pub(crate) fn ensure_new_folder(&self) -> Result<()> {
        let is_new = Shape::in_folder(&self.dir)?.is_none();
        ensure!(is_new, "{} holds an earlier run; use a new folder", self.dir.display());
        Ok(())
    }
}

/// `None` for a workload file that lacks this table.
pub(crate) fn load_with<T: DeserializeOwned>(table: &str, path: &Path) -> Result<Option<T>> {
    load(path, |text| {
        let all: toml::Table = text.parse()?;
        anyhow::Ok(all.contains_key(table).then(|| all.try_into()).transpose()?)
    })
}

pub(crate) async fn unless_interrupted<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let interrupted = interruption()?;
    tokio::select! {
        outcome = run => outcome,
        () = interrupted => bail!("interrupted"),
    }
}

/// Blocks until the run is over or interrupted. Progress goes to standard error.
pub fn run(workload: Workload, options: &Options) -> Result<Report> {
    ensure!(workload.churn == Churn::default(), "only `ledgerpost sim` plays [churn]");
    ensure!(workload.network.joining == Joining::Briefed, "only `ledgerpost sim` plays `joining`");
    let plan = Arc::new(Plan::new(workload)?);
    options.ensure_new_folder()?;
    let create = |path| {
        Record::create(path).with_context(|| format!("cannot write {}", Path::display(path)))
    };
    let record = options.record.as_deref().map(create).transpose()?;

    let adversaries = plan.gangs.iter().flat_map(|gang| vec![gang.kind; processes(gang)]).collect();
    let mut cluster = options.cluster(&plan.workload.network, adversaries, plan.workload.seed)?;
    cluster.adversary_cores = options.adversary_cores;

    let endpoints = endpoints(&plan, cluster.nodes());
    let bench = Bench::new(plan, cluster, endpoints)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report = runtime.block_on(unless_interrupted(bench.run()))?;
    record.map(|it| it.write(&bench)).transpose().context("cannot write the record")?;
    Ok(report)
}

/// Where the record goes. It is opened first, so that a bad path costs no run.
enum Record {
    File(durable::Draft),
    /// Such as a pipe, or a link to one, which must not be replaced.
    Other(File),
}

impl Record {
    fn create(path: &Path) -> std::io::Result<Self> {
        match path.symlink_metadata().is_ok_and(|it| !it.is_file()) {
            true => File::create(path).map(Self::Other),
            false => durable::Draft::new(path).map(Self::File),
        }
    }

    fn write(self, bench: &Bench) -> Result<()> {
        match self {
            Self::Other(file) => bench.record(&file),
            Self::File(draft) => {
                bench.record(draft.file.as_file()).and_then(|()| Ok(draft.keep(true)?))
            }
        }
    }
}

fn processes(gang: &Gang) -> usize {
    match gang.kind {
        AdversaryKind::Sybil => gang.nodes.len().min(SYBIL_HOSTS),
        _ => gang.nodes.len(),
    }
}

/// The API of each node of the plan.
fn endpoints(plan: &Plan, members: &[Member]) -> Vec<Endpoint> {
    let (honest, mut rest) = members.split_at(plan.workload.network.nodes as usize);
    let mut endpoints: Vec<_> = honest.iter().map(Member::endpoint).collect();
    for gang in &plan.gangs {
        let own = rest.split_off(..processes(gang)).expect("the cluster was made for this plan");
        endpoints.extend(own.iter().map(Member::endpoint).cycle().take(gang.nodes.len()));
    }
    endpoints
}
