//! A local network of real nodes, one process each, with the means to break it.

mod cores;
mod manifest;
mod ports;
mod process;
mod provision;
mod serve;
mod setting;
mod share;

use std::fs::File;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base::{COPIES, NetworkId};
use client::Status;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use checker::workload::AdversaryKind;
pub use cores::Cores;
pub use manifest::{Manifest, Member, Role};
pub use ports::Claim;
pub use process::Process;
pub(crate) use provision::{Site, founding_in, network_in};
pub use serve::serve;
pub use setting::Setting;

/// With this many stores or more, all start from one directory instead of joining in turn.
const PROVISIONED_FROM: usize = 32;
/// Relays start this many at a time, so that their handshakes do not swamp the stores.
const WAVE: usize = 64;
const READY_WITHIN: Duration = Duration::from_secs(60);
const STOP_WITHIN: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);
/// The manifest without process ids. It marks a folder as a cluster's, running or not.
const LAYOUT: &str = "layout.json";

/// What a cluster is made of. It cannot change once the cluster has a folder.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Honest nodes, stores included.
    pub nodes: usize,
    pub stores: usize,
    /// One more node for each.
    pub adversaries: Vec<AdversaryKind>,
    /// Decides every key, and so the ring.
    pub seed: u64,
}

impl Shape {
    /// An honest cluster with fresh keys.
    pub fn new(nodes: usize, stores: usize) -> Self {
        let seed = u64::from_le_bytes(node::files::random());
        Self { nodes, stores, adversaries: Vec::new(), seed }
    }

    /// The shape of the cluster that `dir` holds, if it holds one.
    pub fn in_folder(dir: &Path) -> Result<Option<Self>> {
        let Some(Manifest { nodes }) = layout(dir)? else { return Ok(None) };
        let count = |is: fn(&Member) -> bool| nodes.iter().filter(|member| is(member)).count();
        let kind = |member: &Member| match member.roles[..] {
            [Role::Adversary(kind)] => Some(kind),
            _ => None,
        };
        let honest = Self::new(count(Member::is_honest), count(Member::is_store));
        Ok(Some(Self { adversaries: nodes.iter().filter_map(kind).collect(), ..honest }))
    }

    fn roles(&self) -> impl Iterator<Item = Vec<Role>> {
        let honest = (0..self.nodes).map(|index| match index < self.stores {
            true => vec![Role::Relay, Role::Store],
            false => vec![Role::Relay],
        });
        honest.chain(self.adversaries.iter().map(|&kind| vec![Role::Adversary(kind)]))
    }

    /// The stores that know each other from the start. The others join by gossip.
    fn founding_stores(&self) -> usize {
        if self.stores < PROVISIONED_FROM { COPIES } else { self.stores }
    }
}

/// Dropping it kills every node that it started.
pub struct Cluster {
    processes: Vec<Option<Process>>,
    manifest: Manifest,
    dir: PathBuf,
    binary: PathBuf,
    /// The stores that start together. The others join one by one.
    founding_stores: usize,
    ready_within: Duration,
    /// Where adversaries run, from their next start.
    pub adversary_cores: Option<Cores>,
    _ports: Option<Claim>,
    _lock: File,
}

impl Cluster {
    /// Lays out a cluster in `dir`, or takes over the stopped one that is there. Starts nothing.
    /// `binary` is the `ledgerpost` program.
    pub fn open(binary: &Path, dir: &Path, shape: &Shape, settings: &[Setting]) -> Result<Self> {
        let Shape { nodes, stores, .. } = *shape;
        ensure!(stores >= COPIES, "a network needs at least {COPIES} stores, not {stores}");
        ensure!(stores <= nodes, "{stores} stores need at least as many nodes, not {nodes}");
        let (dir, lock) = lock(dir)?;

        let count = nodes.saturating_add(shape.adversaries.len());
        let (ports, manifest, founding_stores) = match layout(&dir)? {
            Some(manifest) => {
                let same =
                    manifest.nodes.iter().map(|member| member.roles.clone()).eq(shape.roles());
                ensure!(
                    same,
                    "{} holds a cluster of another size; use a new folder",
                    dir.display()
                );
                let moved = manifest.nodes.iter().any(|member| !member.config.starts_with(&dir));
                ensure!(!moved, "the cluster in {} was made in another folder", dir.display());
                let ports_of = |member: &Member| [member.address.port(), member.irc.port()];
                let ports = Claim::again(manifest.nodes.iter().flat_map(ports_of))?;
                provision::update(&manifest.nodes, settings)?;
                // Every store has its place already.
                (ports, manifest, stores)
            }
            None => {
                let (ports, numbers) = Claim::fresh(count.saturating_mul(2))?;
                let sites: Vec<_> = numbers.as_chunks().0.iter().map(Site::loopback).collect();
                let founding = shape.founding_stores();
                let manifest = provision::create(&dir, shape, founding, &sites, settings)?;
                node::files::write_json(&dir.join(LAYOUT), &manifest)?;
                (ports, manifest, founding)
            }
        };
        manifest::remove_if_present(&dir.join(manifest::FILE))?;
        manifest.heal()?;

        Ok(Self {
            processes: (0..count).map(|_| None).collect(),
            manifest,
            dir,
            binary: binary.to_owned(),
            founding_stores,
            ready_within: READY_WITHIN,
            adversary_cores: None,
            _ports: Some(ports),
            _lock: lock,
        })
    }

    /// Changes one node's config, from its next start.
    pub fn configure(&self, node: usize, settings: &[Setting]) -> Result<()> {
        provision::update(&self.nodes()[node..=node], settings)
    }

    /// Starts every node, waits until all are ready, and writes `cluster.json`.
    pub async fn start(&mut self) -> Result<()> {
        let count = self.nodes().len();
        let stores = self.nodes().iter().filter(|member| member.is_store()).count();
        (0..self.founding_stores).try_for_each(|store| self.restart(store))?;
        // A store chooses its place on the ring from the stores before it, so they join in turn.
        for store in self.founding_stores..stores {
            self.restart(store)?;
            self.wait_for(0..store + 1, |status| knows(status, store + 1)).await?;
        }
        for first in (stores..count).step_by(WAVE) {
            let wave = first..count.min(first + WAVE);
            wave.clone().try_for_each(|node| self.restart(node))?;
            self.wait_for(wave, |status| knows(status, stores)).await?;
        }
        self.wait_until_ready(0..count).await?;
        self.announce()
    }

    pub(crate) fn announce(&self) -> Result<()> {
        node::files::write_json(&self.dir.join(manifest::FILE), &self.manifest)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn nodes(&self) -> &[Member] {
        &self.manifest.nodes
    }

    /// `None` while the node is killed.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.processes[node].as_ref().map(Process::pid)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn network(&self) -> Result<NetworkId> {
        network_in(&self.dir)
    }

    /// Waits until each of `nodes` is healthy.
    pub async fn wait_until_ready(&mut self, nodes: impl Iterator<Item = usize>) -> Result<()> {
        self.wait_for(nodes, healthy).await
    }

    /// Starts a node's process, after killing any that it has. Does not wait until it is ready.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        let member = &mut self.manifest.nodes[node];
        let mut command = Command::new(&self.binary);
        command.args(["node", "--config"]).arg(&member.config);
        let mut spawn = || Process::spawn(&mut command, &member.log);
        let process = match (self.adversary_cores, &member.roles[..]) {
            (Some(cores), [Role::Adversary(_)]) => cores.run(spawn),
            _ => spawn(),
        }?;
        member.pid = process.pid();
        self.processes[node] = Some(process);
        Ok(())
    }

    /// As in a crash.
    pub fn kill(&mut self, node: usize) {
        self.processes[node] = None;
    }

    /// Kills a node and empties its disk. It keeps its key.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        let data = &self.nodes()[node].data;
        std::fs::remove_dir_all(data).with_context(|| format!("cannot remove {}", data.display()))
    }

    pub fn pause(&mut self, node: usize) {
        self.processes[node].iter_mut().for_each(|process| process.signal(Signal::STOP));
    }

    pub fn resume(&mut self, node: usize) {
        self.processes[node].iter_mut().for_each(|process| process.signal(Signal::CONT));
    }

    /// Describes each node that has ended by itself, or by another's hand, since the last call.
    pub fn failures(&mut self) -> Vec<String> {
        (0..self.processes.len()).filter_map(|node| self.failure(node)).collect()
    }

    /// Reports the nodes that end, and restarts none. Never returns, unless it cannot listen.
    pub async fn watch(&mut self, mut report: impl FnMut(String)) -> Result<()> {
        let mut ends = signal(SignalKind::child())?;
        loop {
            self.failures().into_iter().for_each(&mut report);
            ends.recv().await;
        }
    }

    /// Asks every node to stop, and kills those that do not.
    pub async fn stop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            process.signal(Signal::TERM);
            process.signal(Signal::CONT);
        }
        let deadline = Instant::now() + STOP_WITHIN;
        for mut process in self.processes.iter_mut().filter_map(Option::take) {
            while process.is_running() && Instant::now() < deadline {
                tokio::time::sleep(POLL).await;
            }
        }
    }

    async fn wait_for(
        &mut self,
        nodes: impl Iterator<Item = usize>,
        check: impl Fn(Status) -> Result<()>,
    ) -> Result<()> {
        let (within, began) = (self.ready_within, Instant::now());
        for node in nodes {
            let Member { name, log, roles, .. } = self.nodes()[node].clone();
            // Sybils are made on demand, so the one that answers has only just started.
            let sybil = roles == [Role::Adversary(AdversaryKind::Sybil)];
            let (endpoint, check) =
                (
                    self.nodes()[node].endpoint(),
                    |status| if sybil { Ok(()) } else { check(status) },
                );
            while let Err(why) = endpoint.status().await.map_err(Into::into).and_then(check) {
                if let Some(failure) = self.failures().pop() {
                    bail!(failure);
                }
                let log = log.display();
                ensure!(
                    began.elapsed() < within,
                    "{name} is not ready in {within:?}: {why}; see {log}"
                );
                // Asking often would slow a machine that is already slow to start.
                tokio::time::sleep(POLL.max(began.elapsed() / 100)).await;
            }
        }
        Ok(())
    }

    fn failure(&mut self, node: usize) -> Option<String> {
        let obituary = self.processes[node].as_mut()?.obituary()?;
        self.processes[node] = None;
        Some(format!("{} stopped: {obituary}", self.nodes()[node].name))
    }
}

/// Starts listening for SIGINT, SIGTERM and the closing of the terminal, which nodes would outlive.
/// The future ends at the first of them.
pub fn interruption() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (mut hangup, has_terminal) =
        (signal(SignalKind::hangup())?, std::io::stderr().is_terminal());
    Ok(async move {
        tokio::select! {
            _ = hangup.recv(), if has_terminal => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Takes a cluster's folder, and as many open files as the system allows.
fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let dir = dir.canonicalize()?;
    let lock = File::open(&dir)?;
    lock.try_lock().map_err(|_| anyhow!("a cluster is already running in {}", dir.display()))?;
    let limit = getrlimit(Resource::Nofile).maximum;
    // Some systems refuse an unlimited number. A small cluster needs no more than it has.
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
    Ok((dir, lock))
}

fn layout(dir: &Path) -> Result<Option<Manifest>> {
    let path = dir.join(LAYOUT);
    path.exists().then(|| node::files::read_json(&path)).transpose()
}

fn healthy(status: Status) -> Result<()> {
    status.not_ready.map_or(Ok(()), |why| Err(anyhow!(why)))
}

fn knows(status: Status, stores: usize) -> Result<()> {
    ensure!(status.stores >= stores, "it knows {} of {stores} stores", status.stores);
    Ok(())
}
