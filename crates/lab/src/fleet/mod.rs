//! One network over many machines, which need no channel between them but the network itself.
//!
//! Every machine derives all keys and the whole schedule from the workload's seed. It runs its own
//! share of the nodes, makes their users' requests from an agreed moment, and reports its [`Part`].

mod agreement;
mod deliveries;
mod drive;
mod hosts;
mod machine;
mod outages;
mod part;
mod timing;

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};

use crate::cluster::{Cluster, Setting, Shape};
pub use agreement::Heal;
use checker::workload::{Adversary, AdversaryKind, Churn, Joining, Network, Workload};
pub use drive::drive;
pub use hosts::Hosts;
use machine::Meter;
pub use outages::Outage;
pub use part::{Part, merge};
use timing::Phase;

/// In a machine's folder: the [`Phase`] in which its nodes became ready.
const START: &str = "start.json";

/// Lays out this machine's share of the workload's network in `dir`, or takes over the stopped one
/// that is there. Starts nothing. `impair` says whether nodes add the workload's delay and loss.
pub fn open(
    binary: &Path,
    dir: &Path,
    workload: &Workload,
    hosts: &Hosts,
    impair: Option<bool>,
    settings: &[Setting],
) -> Result<Cluster> {
    let calm = workload.faults.is_empty() && workload.churn == Churn::default();
    ensure!(calm, "a fleet plays no faults or churn; break its machines instead");
    ensure!(workload.network.joining == Joining::Briefed, "only `ledgerpost sim` plays `joining`");
    // Each machine makes its own sybils, in one process.
    let processes = |&Adversary { kind, count, .. }: &Adversary| {
        vec![kind; if kind == AdversaryKind::Sybil { hosts.len() } else { count as usize }]
    };
    let shape = Shape {
        nodes: workload.network.nodes as usize,
        stores: workload.network.stores as usize,
        adversaries: workload.adversaries.iter().flat_map(processes).collect(),
        seed: workload.seed,
    };
    let sites = hosts.sites(shape.nodes + shape.adversaries.len())?;
    let Network { cells, rtt_ms, jitter_ms, loss_percent, .. } = workload.network;
    let plain = rtt_ms + jitter_ms + loss_percent == 0.0 || hosts.are_this_machine();
    let impair = impair.or(plain.then_some(true)).context(
        "say where the workload's delay and loss come from: `--impair true` if the nodes are to \
         add them, `--impair false` if the machines' network has them already",
    )?;
    let network = match impair {
        true => Setting::of(&workload.network),
        false => (Setting::network(cells, None, None, None).into_iter())
            .chain(Setting::budgets(&workload.network))
            .collect(),
    };
    let settings = [&network, settings].concat();
    Cluster::open_share(binary, dir, &shape, &sites, &settings)
}

/// Starts all of this machine's nodes at once, at `at`. Returns how long they took to be ready.
pub async fn start(cluster: &mut Cluster, hosts: &Hosts, at: SystemTime) -> Result<Duration> {
    tokio::time::sleep(at.duration_since(SystemTime::now()).unwrap_or_default()).await;
    let mut meter = Meter::start([]);
    cluster.start_share(hosts.own(cluster.nodes().len())).await?;
    let took = meter.since.elapsed();
    let honest = (0..cluster.nodes().len()).filter(|&node| cluster.nodes()[node].is_honest());
    let load = meter.lap(honest.filter_map(|node| cluster.pid(node)));
    let phase = Phase { took_s: took.as_secs_f32(), load };
    node::files::write_json(&cluster.dir().join(START), &phase)?;
    cluster.announce()?;
    Ok(took)
}
