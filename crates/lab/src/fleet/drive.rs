//! One machine's share of a run: its users' requests, and its nodes' costs.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use base::Map;
use client::Endpoint;
use futures_util::{StreamExt, stream};

use super::agreement::{Agreement, Heal};
use super::deliveries::MISSED;
use super::machine::Meter;
use super::timing::{Phase, Timing};
use super::{Hosts, Part, START};
use crate::bench::driver::{Driver, Target, wait_for_none};
use crate::bench::link::Link;
use crate::bench::observer::Observer;
use crate::bench::readback::read_back;
use crate::bench::senders::Senders;
use crate::cluster::{Manifest, Member, Role, founding_in, network_in};
use checker::Usage;
use checker::plan::{Lane, Op, Plan};
use checker::workload::{AdversaryKind, Workload};
use checker::{Ledgers, Unobserved, Violation};

/// The nodes' counters are first read this long before the traffic.
const LEAD: Duration = Duration::from_secs(1);
/// On each machine, since all of them read back at once.
const READERS: usize = 1;
/// No stage takes longer, beyond the traffic's own time. One that would is left out, and reported.
const LONGEST_STAGE: Duration = Duration::from_secs(150);
/// Nodes that are asked for their status at a time.
const ASKED: usize = 16;
/// Lines in a file of missed deliveries.
const MAX_MISSED: usize = 100_000;

/// Drives the nodes that run in `dir`, with traffic from `start` on. Subscribes in the time before.
/// If a partition is to `heal`, the ledgers are read then and 10 s later.
pub async fn drive(
    dir: &Path,
    workload: Workload,
    hosts: &Hosts,
    start: SystemTime,
    heal: Option<Heal>,
    has_one_sender: bool,
) -> Result<Part> {
    let members = ready_nodes(dir, start).await?;
    let mut plan = Plan::new(workload)?;
    plan.keep_subscribers(|node| hosts.runs(node as usize));
    let in_all = plan.workload.network.nodes as usize;
    let own: Vec<usize> = hosts.own(in_all).collect();
    let pids: Vec<_> = own.iter().map(|&node| (node, members[node].pid)).collect();
    let network = network_in(dir)?;
    // The first reads counters, and the second ledgers.
    let [observer, auditor] = [(); 2].map(|()| Observer::new(&members, Ledgers::new(network)));

    // Each run has topics of its own, so that one network can serve many.
    let run = start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    let name = |topic| format!("{}-{run}", Plan::topic_name(topic));
    let wait = start.duration_since(SystemTime::now()).ok().context("the start has passed")?;
    let heal =
        heal.map(|it| it.at.duration_since(start).map(|after| (after, it.read_one_in))).transpose();
    let heal = heal.ok().context("the heal is before the start")?;
    let (start, duration) = (Instant::now() + wait, plan.workload.duration());
    let enrols = |node| !has_one_sender && hosts.runs(node);
    let senders = Senders::enrol(&plan, &members, enrols, (run, start - wait * 3 / 4)).await;
    let mut wait = start.saturating_duration_since(Instant::now());
    let target = Arc::new(Target {
        senders,
        hears_notices: true,
        endpoints: endpoints(&plan, &members, hosts)?,
        topic_names: plan.topics().map(name).collect(),
        stores: Arc::new(members.iter().filter(|m| m.is_store()).map(|m| m.id).collect()),
        start: start.into(),
        plan: Arc::new(plan),
    });
    let driver = Driver::new(target.clone(), Lane::ALL);
    let schedule = driver.rehearse();
    if target.plan.past_count(0) > 0 {
        // No machine subscribes before all have done this, or it would be delivered too.
        wait /= 2;
        let published = tokio::time::timeout_at((start - wait).into(), target.publish_past()).await;
        published
            .context("half the time before the start is too little for the topics' past")??;
        tokio::time::sleep_until((start - wait).into()).await;
    }
    if target.plan.followed().next().is_some() {
        wait /= 2;
        let read = tokio::time::timeout_at((start - wait).into(), target.read_followed()).await;
        read.context("there is too little time before the start to read the followed topics")??;
    }
    let processes = || pids.iter().map(|it| it.1);
    let mut meter = Meter::start(processes());
    let unsubscribed = || driver.state().links.iter().map(Link::unsubscribed).sum::<usize>();
    // Subscribing costs far more than the traffic, so it is spread over most of the time left.
    driver.clone().connect(wait * 3 / 4 / (own.len() as u32 + 1)).await;
    let live = wait_for_none(Duration::MAX, unsubscribed);
    _ = tokio::time::timeout_at((start - LEAD).into(), live).await;
    let subscribing =
        Phase { took_s: meter.since.elapsed().as_secs_f32(), load: meter.lap(processes()) };

    tokio::time::sleep_until((start - LEAD).into()).await;
    let late = unsubscribed();
    observer.meter(&pids).await;
    observer.zero();
    let relays: Vec<_> = pids.iter().filter(|(node, _)| !members[*node].is_store()).collect();
    let relay_cpu_s = || relays.iter().filter_map(|it| Some(Usage::of(it.1)?.cpu_s)).sum::<f64>();
    let relay_cpu_before = relay_cpu_s();
    meter.lap(processes());
    let measure = async {
        target.wait_until(duration).await;
        let spent = (relay_cpu_s() - relay_cpu_before, meter.lap(processes()));
        observer.meter(&pids).await;
        spent
    };
    // Reading the ledgers takes seconds of CPU, which must not hold up the requests.
    let (runtime, nodes) = (tokio::runtime::Handle::current(), own.clone());
    let agree = tokio::task::spawn_blocking(move || {
        let observe = |(after, one_in)| {
            runtime.block_on(Agreement::observe(&auditor, &nodes, one_in, start + after))
        };
        (heal.map(observe).unwrap_or_default(), auditor)
    });
    let mut unobserved = Unobserved::default();
    let traffic = async {
        let offer = driver.clone().offer_these(schedule.into_iter());
        let offer = bounded("the traffic", duration, offer, &mut unobserved);
        let (_, spent, agreed) = tokio::join!(offer, measure, agree);
        driver.clone().await_deliveries().await;
        driver.clone().drain().await;
        (spent, agreed)
    };
    let started = node::files::read_json(&dir.join(START))?;
    let mut timing = Timing { start: started, subscribing, ..Timing::default() };
    let watch = async {
        target.wait_until(Duration::ZERO).await;
        timing.watch(&driver).await
    };
    let ((relay_cpu_s, load), agreed) = tokio::select! {
        ended = traffic => ended,
        never = watch => match never {},
    };
    let (agreement, auditor) = agreed?;
    timing.traffic.load = load;

    if let Err(error) = write_missed(&driver, &dir.join(format!("{MISSED}{run}"))) {
        eprintln!("cannot write the missed deliveries: {error}");
    }
    let peaks = peaks(own.iter().map(|&node| &members[node]));
    let mut peaks = bounded("the nodes' peaks", Duration::ZERO, peaks, &mut unobserved).await;
    let unlisted = auditor.audit(own.clone());
    let unlisted = bounded("the last audit", Duration::ZERO, unlisted, &mut unobserved).await;
    let read_back = read_back(driver.clone(), own, READERS);
    let read_back = bounded("reading back", Duration::ZERO, read_back, &mut unobserved).await;

    let state = &mut *driver.state();
    let mut tally = state.checker.tally();
    tally.unobserved.merge(unobserved);
    observer.add_findings(&mut tally);
    auditor.add_findings(&mut tally);
    let mut costs = observer.costs();
    costs.merge(auditor.costs());
    let (charter, directory) = founding_in(dir)?;
    let topics = charter.namespace();
    let numbers: Map<_, _> = members.iter().map(|member| member.id).zip(0..).collect();
    let failures = state.checker.failures(|topic| {
        let topic = topics.topic(&target.topic_names[topic as usize]).expect("the name is short");
        directory.group(topic.id().prefix()).keepers.iter().map(|id| numbers[id]).collect()
    });
    unlisted.into_iter().for_each(|why| tally.violations.add(Violation::NodeFailed, || why));
    peaks.insert("ready_after_s".into(), timing.start.took_s.into());
    peaks.extend(state.lag.percentile_ms(99.0).map(|ms| ("generator_lag_p99_ms".into(), ms)));
    let sums = [
        ("machines", 1.0),
        ("messages_read_back", read_back as f64),
        ("relay_cpu_s", relay_cpu_s),
        ("further_senders", target.senders.all().len() as f64),
        ("further_senders_lacking", target.senders.lacking as f64),
        ("subscriptions_late", late as f64),
    ];
    Ok(Part {
        machine: hosts.index,
        machines: hosts.len(),
        run,
        deliveries: std::mem::take(&mut tally.loose_ends).into(),
        failures: failures.into(),
        tally,
        timing,
        throttled_links: auditor.throttled_links().into_iter().take(2).collect(),
        costs,
        agreement,
        counters: observer.counters(),
        sums: sums.into_iter().map(|(name, figure)| (name.to_owned(), figure)).collect(),
        peaks,
    })
}

/// Gives up a `stage` that takes far more than its `usual` time.
async fn bounded<T: Default>(
    name: &str,
    usual: Duration,
    stage: impl Future<Output = T>,
    unobserved: &mut Unobserved,
) -> T {
    tokio::time::timeout(usual + LONGEST_STAGE, stage).await.unwrap_or_else(|_| {
        unobserved.add(&format!("machines on which {name} did not end"), 1);
        T::default()
    })
}

/// A line for each message that has not come, though it may have been refused on another machine.
fn write_missed(driver: &Driver, path: &Path) -> std::io::Result<()> {
    let state = driver.state();
    let mut missed = state.checker.missed().take(MAX_MISSED).peekable();
    if missed.peek().is_none() {
        return Ok(());
    }
    let mut file = BufWriter::new(std::fs::File::create(path)?);
    for (number, Op { due, node, topic, .. }, subscriber) in missed {
        let name = &driver.target.topic_names[topic as usize];
        let stream = state.links[subscriber as usize].describe(topic);
        writeln!(
            file,
            "publish {number} from n{node}, to n{subscriber}: in {name} at {due:.3?}; {stream}"
        )?;
    }
    file.flush()
}

/// Waits for `fleet up` to say that this machine's nodes are ready.
async fn ready_nodes(dir: &Path, start: SystemTime) -> Result<Vec<Member>> {
    loop {
        match Manifest::load(dir) {
            Err(_) if SystemTime::now() < start => tokio::time::sleep(LEAD / 4).await,
            manifest => return Ok(manifest.context("the nodes were not ready in time")?.nodes),
        }
    }
}

/// The API of each node of the plan that runs here.
fn endpoints(plan: &Plan, members: &[Member], hosts: &Hosts) -> Result<Vec<Option<Endpoint>>> {
    let nodes = plan.workload.network.nodes as usize;
    let honest = members.iter().filter(|member| member.is_honest()).count();
    ensure!(honest == nodes, "the workload has {nodes} nodes, and the network {honest}");
    let endpoint = |at: usize| hosts.runs(at).then(|| members[at].endpoint());
    let mut endpoints: Vec<_> = (0..nodes).map(endpoint).collect();
    let mut next = nodes;
    for gang in &plan.gangs {
        let count = if gang.kind == AdversaryKind::Sybil { hosts.len() } else { gang.nodes.len() };
        let is_one = |member: &Member| member.roles == [Role::Adversary(gang.kind)];
        ensure!(
            members.get(next..next + count).is_some_and(|all| all.iter().all(is_one)),
            "the network was started with other adversaries"
        );
        endpoints.extend((next..next + count).cycle().take(gang.nodes.len()).map(endpoint));
        next += count;
    }
    Ok(endpoints)
}

/// The most neighbours and memory that a relay and a store have.
async fn peaks(members: impl Iterator<Item = &Member>) -> BTreeMap<String, f64> {
    let mut peaks = BTreeMap::<String, f64>::new();
    let ask = |it| async move { (it, Member::endpoint(it).status().await) };
    let mut answers = stream::iter(members).map(ask).buffer_unordered(ASKED);
    while let Some((member, status)) = answers.next().await {
        let role = if member.is_store() { "store" } else { "relay" };
        let neighbours = status.map_or(0, |status| status.neighbours);
        let megabytes = Usage::of(member.pid).map_or(0.0, |usage| usage.peak_rss_mb);
        for (what, figure) in [("neighbours", neighbours as f64), ("mb", megabytes)] {
            let peak = peaks.entry(format!("most_{what}_on_a_{role}")).or_default();
            *peak = peak.max(figure);
        }
    }
    peaks
}
