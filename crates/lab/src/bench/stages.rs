//! A run from end to end: start, subscribe, measure, verify.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base::{Map, MessageId};
use client::Endpoint;
use futures_util::future::join_all;
use tokio::runtime::{Builder, Runtime};

use super::driver::{Driver, State, Target, wait_for_none};
use super::faults::Faults;
use super::link::Link;
use super::observer::Observer;
use super::readback::read_back;
use crate::cluster::{Cluster, Member};
use checker::Usage;
use checker::plan::{Lane, Outage, Plan};
use checker::report::Report;
use checker::workload::{AdversaryKind, FaultKind};
use checker::{Latencies, Ledgers, Tally, Violation};

/// Requests a second that one thread offers, with room to spare.
const LANE_RATE: f64 = 200_000.0;
const MAX_LANES: u32 = 16;
/// Connections that read history back, for each lane.
const READERS: usize = 32;
/// A lost disk's messages are on three live stores again within this time.
const REPAIR_WITHIN: Duration = Duration::from_secs(20);
/// How soon a group excuses a dead keeper.
const EXCUSED_WITHIN: Duration = Duration::from_secs(12);
/// Subscribing fails once it has made no headway for this long.
const SUBSCRIBE_PATIENCE: Duration = Duration::from_secs(30);
/// Between fixing the start of the traffic and that start, for the lanes to prepare.
const LEAD: Duration = Duration::from_millis(200);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

pub struct Bench {
    /// Each lane's driver, with the one thread that it runs on.
    lanes: Vec<(Runtime, Arc<Driver>)>,
    target: Arc<Target>,
    cluster: RefCell<Cluster>,
    observer: Observer,
}

#[expect(
    clippy::await_holding_refcell_ref,
    reason = "only faults share the cluster, and never across a wait"
)]
impl Bench {
    pub fn new(plan: Arc<Plan>, cluster: Cluster, endpoints: Vec<Endpoint>) -> Result<Self> {
        let (members, topics) = (cluster.nodes(), plan.workload.traffic.topics);
        // Each lane has connections of its own, and each connection to a sybil is a new identity.
        let sybils = plan.gangs.iter().any(|gang| gang.kind == AdversaryKind::Sybil);
        let most = if sybils { 1 } else { MAX_LANES.min(topics) };
        let of = ((plan.workload.peak_rate() / LANE_RATE).ceil() as u32).clamp(1, most);
        let target = Arc::new(Target {
            endpoints: endpoints.into_iter().map(Some).collect(),
            topic_names: plan.topics().map(Plan::topic_name).collect(),
            stores: Arc::new(members.iter().filter(|m| m.is_store()).map(|m| m.id).collect()),
            senders: <_>::default(),
            hears_notices: false,
            start: OnceLock::new(),
            plan,
        });
        let lane = |index| {
            let thread = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            Ok((thread, Driver::new(target.clone(), Lane { index, of })))
        };
        let lanes = (0..of).map(lane).collect::<Result<_>>()?;
        let observer = Observer::new(members, Ledgers::new(cluster.network()?));
        Ok(Self { lanes, target, cluster: cluster.into(), observer })
    }

    pub async fn run(&self) -> Result<Report> {
        let (plan, began) = (&*self.target.plan, Instant::now());
        eprintln!("starting {} processes", self.cluster.borrow().nodes().len());
        self.cluster.borrow_mut().start().await?;
        eprintln!(
            "ready after {:.1?}; making {} subscriptions",
            began.elapsed(),
            plan.subscription_count()
        );
        self.target.publish_past().await?;
        self.target.read_followed().await?;
        self.subscribe().await?;
        tokio::time::sleep(Duration::from_secs(plan.workload.traffic.warm_up_s.into())).await;
        eprintln!(
            "subscribed after {:.1?}; {:?} of traffic",
            began.elapsed(),
            plan.workload.duration()
        );
        let mut extras = self.measure().await?;
        eprintln!("checking deliveries, ledgers, history and disks");
        let (failures, read_back) = self.verify().await?;

        let (mut tally, mut lag) = (Tally::default(), Latencies::default());
        for (_, driver) in &self.lanes {
            let state = &mut *driver.state();
            tally.merge(state.checker.tally());
            lag.merge(std::mem::take(&mut state.lag));
        }
        self.observer.add_findings(&mut tally);
        failures
            .into_iter()
            .for_each(|failure| tally.violations.add(Violation::NodeFailed, || failure));
        extras.extend(lag.percentile_ms(99.0).map(|ms| ("generator_lag_p99_ms".into(), ms)));
        extras.insert("slowest_acknowledgement_ms".into(), tally.publishes.slowest_ms());
        extras.insert("busiest_node_cpu_s".into(), self.observer.busiest_cpu_s());
        extras.insert("messages_read_back".into(), read_back as f64);
        let report = Report::new(&plan.workload, tally, self.observer.costs());
        let (counters, throttled_links) =
            (self.observer.counters(), self.observer.throttled_links());
        Ok(Report { extras, counters, throttled_links, ..report })
    }

    pub fn record(&self, file: &File) -> Result<()> {
        let mut file = BufWriter::new(file);
        for (_, driver) in &self.lanes {
            for operation in driver.state().checker.operations() {
                serde_json::to_writer(&mut file, &operation)?;
                file.write_all(b"\n")?;
            }
        }
        Ok(file.flush()?)
    }

    async fn subscribe(&self) -> Result<()> {
        self.each_lane(|driver| driver.connect(Duration::ZERO)).await;
        let left = || self.sum(|state| state.links.iter().map(Link::unsubscribed).sum());
        let progress = async {
            loop {
                tokio::time::sleep(PROGRESS_EVERY).await;
                eprintln!("{} subscriptions to go; {}", left(), self.subscription_trouble());
            }
        };
        let left = tokio::select! {
            left = wait_for_none(SUBSCRIBE_PATIENCE, left) => left,
            never = progress => never,
        };
        let why =
            || self.cluster.borrow_mut().failures().pop().unwrap_or(self.subscription_trouble());
        ensure!(left == 0, "{left} subscriptions did not go live; {}", why());
        Ok(())
    }

    /// Describes the node with the most subscriptions that are not live.
    fn subscription_trouble(&self) -> String {
        let links = self.lanes.iter().flat_map(|(_, driver)| {
            let describe =
                |(node, link): (usize, &Link)| (link.unsubscribed(), node, link.trouble.clone());
            driver.state().links.iter().enumerate().map(describe).collect::<Vec<_>>()
        });
        let (count, node, trouble) = links.max().unwrap_or_default();
        format!("n{node} has {count} ({})", trouble.as_deref().unwrap_or("none refused"))
    }

    /// The traffic and the faults. Returns figures for the report.
    async fn measure(&self) -> Result<BTreeMap<String, f64>> {
        let Self { target, cluster, observer, .. } = self;
        observer.meter(&self.pids()).await;
        observer.zero();
        let own_cpu_s = || Usage::of(std::process::id()).map_or(0.0, |usage| usage.cpu_s);
        let own_cpu_before = own_cpu_s();
        target.start.get_or_init(|| Instant::now() + LEAD);
        let traffic = async {
            self.each_lane(Driver::offer).await;
            target.wait_until(target.plan.workload.duration()).await;
            observer.meter(&self.pids()).await;
            Ok(own_cpu_s() - own_cpu_before)
        };
        let faults = Faults { target, cluster, observer };
        let (own_cpu_s, agreement) = tokio::select! {
            ended = async { tokio::try_join!(traffic, faults.inflict()) } => ended?,
            never = self.show_progress() => match never {},
        };
        let mut figures = BTreeMap::from([("generator_cpu_s".into(), own_cpu_s)]);
        figures.extend(agreement.map(|time| ("agreement_after_heal_s".into(), time.as_secs_f64())));
        Ok(figures)
    }

    /// Checks what outlasts the traffic, and stops the nodes. Returns the nodes' own failures, and
    /// how many messages were read back.
    async fn verify(&self) -> Result<(Vec<String>, usize)> {
        let Self { target, cluster, observer, .. } = self;
        let outages = |kinds: &'static [FaultKind]| {
            target.plan.outages.iter().filter(|outage: &&Outage| kinds.contains(&outage.kind))
        };
        let mut nodes: Vec<usize> = (0..target.plan.workload.network.nodes as usize).collect();
        for destroyed in outages(&[FaultKind::Destroy]) {
            nodes.retain(|&node| !destroyed.nodes.contains(&(node as u32)));
        }
        let losses = outages(&[FaultKind::Wipe, FaultKind::Destroy]);
        let repaired =
            losses.map(|loss| loss.during.start + REPAIR_WITHIN).max().unwrap_or_default();
        let mut failures = cluster.borrow_mut().failures();
        if failures.is_empty() {
            let mut waits = Vec::new();
            for wipe in outages(&[FaultKind::Wipe]) {
                for death in outages(&[FaultKind::Destroy]) {
                    waits.extend(self.waits(wipe, death).await);
                }
            }
            if !waits.is_empty() {
                failures.extend(self.give_up(&waits, &nodes, repaired).await?);
            }
            let ready = cluster.borrow_mut().wait_until_ready(nodes.iter().copied()).await;
            failures.extend(ready.err().map(|error| error.to_string()));
        }
        self.each_lane(Driver::await_deliveries).await;
        self.each_lane(Driver::drain).await;
        let read_back = self.each_lane(|driver| read_back(driver, nodes.clone(), READERS)).await;
        failures.extend(observer.audit(nodes.clone()).await);
        let newest = observer
            .newest(|a, b, connected| connected && nodes.contains(&a) && nodes.contains(&b));
        observer.await_agreement(&newest, "the traffic").await;

        target.wait_until(repaired).await;
        failures.extend(cluster.borrow_mut().failures());
        cluster.borrow_mut().stop().await;
        self.check_disks(&nodes)?;
        Ok((failures, read_back.into_iter().sum()))
    }

    /// An emptied store waits for a fellow that died too lately to be excused. These are the stores
    /// whose health asks for such a one to be given up, each with that one.
    async fn waits(&self, wipe: &Outage, death: &Outage) -> Vec<[usize; 2]> {
        let mut waits = Vec::new();
        if wipe.during.start.abs_diff(death.during.start) > EXCUSED_WITHIN {
            return waits;
        }
        for &emptied in wipe.nodes.iter().filter(|it| !death.nodes.contains(it)) {
            let status = self.member(emptied as usize).endpoint().status().await;
            let reason = status.ok().and_then(|it| it.not_ready);
            let reason = reason.filter(|it| it.contains("give-up")).unwrap_or_default();
            let pairs = death.nodes.iter().map(|&dead| [emptied as usize, dead as usize]);
            waits.extend(
                pairs.filter(|it| reason.contains(&format!("{:?}", self.member(it[1]).id))),
            );
        }
        waits
    }

    /// Ends those waits as an operator would. That ends every other store's wait too, so first the rest
    /// must be ready, streams whole, and each message on three disks by the time that all is `repaired`.
    async fn give_up(
        &self,
        waits: &[[usize; 2]],
        nodes: &[usize],
        repaired: Duration,
    ) -> Result<Option<String>> {
        let rest = nodes.iter().copied().filter(|node| waits.iter().all(|it| it[0] != *node));
        let ready = self.cluster.borrow_mut().wait_until_ready(rest).await;
        self.each_lane(Driver::await_deliveries).await;
        self.target.wait_until(repaired).await;
        self.check_disks(nodes)?;
        for [emptied, dead] in waits.iter().map(|it| it.map(|node| self.member(node))) {
            eprintln!("{} gives {} up", emptied.name, dead.name);
            emptied.endpoint().give_up(client::Id(dead.id.0)).await?;
        }
        Ok(ready.err().map(|error| error.to_string()))
    }

    fn member(&self, node: usize) -> Member {
        self.cluster.borrow().nodes()[node].clone()
    }

    fn check_disks(&self, nodes: &[usize]) -> Result<()> {
        let (cluster, mut holders) = (self.cluster.borrow(), Map::<MessageId, u8>::default());
        for member in nodes.iter().map(|&node| &cluster.nodes()[node]).filter(|m| m.is_store()) {
            let count = |id| {
                let held = holders.entry(id).or_default();
                *held = held.saturating_add(1);
            };
            let unreadable = || format!("cannot read the disk of {}", member.name);
            let disk = store::FileDisk::read_only(member.data.join(node::LOG_FOLDER));
            store::list_ids(&disk.with_context(unreadable)?, count).with_context(unreadable)?;
        }
        for (_, driver) in &self.lanes {
            driver.state().checker.check_disks(|id| holders.get(id).map_or(0, |&held| held.into()));
        }
        Ok(())
    }

    async fn show_progress(&self) -> Infallible {
        let mut time = Duration::ZERO;
        loop {
            time += PROGRESS_EVERY;
            self.target.wait_until(time).await;
            eprintln!(
                "{:5.1} s  {} acknowledged, {} delivered, {} pages, {} refused, {} waiting",
                time.as_secs_f64(),
                self.sum(|state| state.counts.acknowledged),
                self.sum(|state| state.counts.delivered),
                self.sum(|state| state.counts.pages),
                self.sum(|state| state.counts.refused),
                self.sum(|state| state.links.iter().map(Link::unanswered).sum()),
            );
        }
    }

    async fn each_lane<F>(&self, work: impl Fn(Arc<Driver>) -> F) -> Vec<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let tasks = self.lanes.iter().map(|(thread, driver)| thread.spawn(work(driver.clone())));
        join_all(tasks).await.into_iter().map(|ended| ended.expect("no task panics")).collect()
    }

    fn sum(&self, count: impl Fn(&State) -> usize) -> usize {
        self.lanes.iter().map(|(_, driver)| count(&driver.state())).sum()
    }

    /// The honest nodes that have a process, with its id.
    fn pids(&self) -> Vec<(usize, u32)> {
        let nodes = 0..self.target.plan.workload.network.nodes as usize;
        nodes.filter_map(|node| Some((node, self.cluster.borrow().pid(node)?))).collect()
    }
}
