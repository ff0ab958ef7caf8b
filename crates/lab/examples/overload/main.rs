//! Overloads one store of a new cluster: `overload LEDGERPOST NEW_DIR cpu|uplink|disk|room|crowd`.
//!
//! `docs/internals/overload.md` describes the experiment.

mod flow;
mod rig;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use client::{Endpoint, User};
use futures_util::future::try_join_all;
use lab::cluster::Setting;

use crate::flow::{Flow, ONSET, Work};
use crate::rig::{CONTRIBUTORS, CREDITOR, CROWD, LARGE, MINIMAL_SERVER, NEWCOMER, Rig, TARGET};

/// Requests a second that each handicap leaves the target.
const CAPACITY: f64 = 500.0;
const CROWD_CAPACITY: f64 = 200.0;
/// The share of it that the user under observation asks for.
const WATCHED: f64 = 0.25;
const PHASE: Duration = Duration::from_secs(10);
const FILLING: Duration = Duration::from_secs(60);
const REST: Duration = Duration::from_secs(4);
/// The uplink's cap, over its capacity in pages.
const PAGE_BYTES: u64 = 8000;

/// A flow, and the node that it enters.
type Source = (usize, Flow);

struct Trial {
    rig: Rig,
    work: Work,
    /// Of each phase.
    span: Duration,
    capacity: f64,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [binary, dir, shortage] = &args[..] else {
        bail!("usage: overload LEDGERPOST NEW_DIR cpu|uplink|disk|room|crowd");
    };
    let (key, value, work) = match shortage.as_str() {
        "cpu" => ("impairment.request_time", "2ms", Work::Publish { bytes: 250 }),
        "crowd" => ("impairment.request_time", "5ms", Work::Publish { bytes: 250 }),
        "uplink" => ("uplink", "4MB/s", Work::Read),
        "disk" => ("impairment.disk", "4MB/s", Work::Publish { bytes: LARGE }),
        "room" => ("store.max_bytes", "40MB", Work::Publish { bytes: LARGE }),
        other => bail!("{other:?} is not cpu, uplink, disk, room or crowd"),
    };
    let start = async |folder: &str, span| {
        let (dir, handicap) = (Path::new(dir).join(folder), [Setting::new(key, value)]);
        let (rig, capacity) = match folder {
            "crowd" => (Rig::crowded(Path::new(binary), &dir, &handicap).await?, CROWD_CAPACITY),
            _ => (Rig::start(Path::new(binary), &dir, &handicap).await?, CAPACITY),
        };
        anyhow::Ok(Trial { rig, work, span, capacity })
    };
    if shortage == "crowd" {
        return start(shortage, PHASE).await?.crowd().await;
    }
    if shortage == "room" {
        let trial = start("topic", FILLING).await?;
        trial.fill("one flooded topic", trial.one_topic(CONTRIBUTORS[0], 0.25)).await?;
        let trial = start("peer", FILLING).await?;
        return trial.fill("one minimal server", trial.source(MINIMAL_SERVER, 0.25)).await;
    }
    let trial = start(shortage, PHASE).await?;
    trial.creditors().await?;
    trial.bystanders().await?;
    for node in [CREDITOR, CONTRIBUTORS[0], CONTRIBUTORS[1]] {
        let standing = trial.rig.opinion(node, TARGET).await?.standing;
        println!("to n{node}, the target is {standing}");
    }
    Ok(())
}

impl Trial {
    /// Watches the creditor while all the other classes flood.
    async fn creditors(&self) -> Result<()> {
        self.rig.run_into_debt(25.0).await?;
        let takers = [CONTRIBUTORS[0], CONTRIBUTORS[1], NEWCOMER];
        // The target probes whoever takes from it, which settles each one's standing.
        self.phase("warming up", takers.map(|node| self.source(node, 0.1)).into()).await?;
        let watched = || self.source(CREDITOR, WATCHED);
        self.phase("unloaded", vec![watched()]).await?;
        for load in [2.0, 10.0] {
            let floods = takers.map(|node| self.source(node, (load - WATCHED) / 3.0));
            self.phase(&format!("{load}x"), [watched()].into_iter().chain(floods).collect())
                .await?;
        }
        Ok(())
    }

    /// Watches a creditor that asks for most of the capacity, while twelve others ask for half each.
    async fn crowd(&self) -> Result<()> {
        self.rig.run_into_debt(3.0).await?;
        self.phase("warming up", CROWD.map(|node| self.source(node, 0.02)).collect()).await?;
        for share in [0.7, 0.9] {
            let crowd = CROWD.map(|node| self.source(node, 0.5));
            let sources = [self.source(CREDITOR, share)].into_iter().chain(crowd).collect();
            self.phase(&format!("a creditor at {share}"), sources).await?;
        }
        Ok(())
    }

    /// Watches a contributor's user while one topic, user or node asks for ten times the capacity.
    async fn bystanders(&self) -> Result<()> {
        let home = CONTRIBUTORS[0];
        let bystander = self.user(home, "bystander", Some(1000)).await?;
        let watched =
            || (home, Flow { endpoint: bystander.clone(), ..self.source(home, WATCHED).1 });
        self.phase("a bystander alone", vec![watched()]).await?;
        let [near, far] = CONTRIBUTORS.map(|node| self.one_topic(node, 5.0));
        self.phase("one flooded topic", vec![watched(), near, far]).await?;

        let endpoint = self.user(home, "busy", None).await?;
        let busy = (home, Flow { endpoint, ..self.source(home, 10.0).1 });
        self.phase("one busy user", vec![watched(), busy]).await?;
        self.phase("one minimal server", vec![watched(), self.source(MINIMAL_SERVER, 10.0)]).await
    }

    /// Watches a contributor's user while `flood` offers more than the target has room for.
    async fn fill(&self, name: &str, flood: Source) -> Result<()> {
        self.phase(name, vec![self.source(CONTRIBUTORS[0], 0.005), flood]).await?;
        let store = self.rig.endpoint(TARGET).status().await?.store.unwrap_or_default();
        println!(
            "{name} left {} of {} bytes used",
            store["log"]["bytes"], store["log"]["max_bytes"]
        );
        Ok(())
    }

    async fn user(&self, node: usize, name: &str, rate: Option<u32>) -> Result<Endpoint> {
        let user = User { name: name.into(), rate, burst: None };
        let token = self.rig.endpoint(node).create_user(&user).await?;
        Ok(Endpoint::new(&self.rig.cluster.nodes()[node].api, &token)?)
    }

    /// `load` times the target's capacity, over many topics.
    fn source(&self, node: usize, load: f64) -> Source {
        let (endpoint, topics) = (self.rig.endpoint(node), self.rig.topics[1..].into());
        (node, Flow { endpoint, work: self.work, topics, per_s: load * self.capacity })
    }

    fn one_topic(&self, node: usize, load: f64) -> Source {
        (node, Flow { topics: self.rig.topics[..1].into(), ..self.source(node, load).1 })
    }

    /// Starts all `sources` at once, so the figures include the onset of a flood.
    async fn phase(&self, name: &str, sources: Vec<Source>) -> Result<()> {
        let before = self.rig.bytes_sent().await?;
        let start =
            |(seed, (_, flow)): (u64, &Source)| tokio::spawn(flow.clone().run(self.span, seed));
        let began = tokio::time::Instant::now();
        let runs: Vec<_> = (0..).zip(&sources).map(start).collect();
        tokio::time::sleep(ONSET).await;
        let early_bytes = self.rig.bytes_sent().await? - before;
        tokio::time::sleep_until(began + self.span).await;
        let bytes = self.rig.bytes_sent().await? - before;
        let outcomes = try_join_all(runs).await?.into_iter().collect::<Result<Vec<_>>>()?;
        let useful = |time, bytes| match self.work {
            Work::Publish { .. } => outcomes.iter().map(|it| it.served_by(time)).sum(),
            // The other stores answer the reads that the target refuses.
            Work::Read => (bytes / PAGE_BYTES) as usize,
        };
        let percent =
            |count, span: Duration| 100.0 * count as f64 / (self.capacity * span.as_secs_f64());
        let (all, early) = (useful(self.span, bytes), useful(ONSET, early_bytes));
        let (share, later) = (percent(all, self.span), percent(all - early, self.span - ONSET));
        let machine = std::fs::read_to_string("/proc/loadavg")?;
        let machine = machine.split(' ').next().unwrap_or_default();
        println!(
            "{name}: useful work {share:.1}% ({later:.1}% after the onset); load average {machine}"
        );
        for ((node, _), outcome) in sources.iter().zip(outcomes) {
            println!("  n{node} {:12}{outcome}", self.rig.account(*node).await?.standing);
        }
        tokio::time::sleep(REST).await;
        Ok(())
    }
}
