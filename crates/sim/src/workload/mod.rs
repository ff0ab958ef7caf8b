//! Runs a workload file in simulated time, with the plan, checker and report of a real run.

mod agreement;
mod delays;
mod figures;
mod script;
mod users;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use base::{Instant, Map, MessageId};
use checker::plan::{Lane, Plan, Schedule};
use checker::report::{Costs, Report, Throttles};
use checker::workload::{AdversaryKind, Workload};
use checker::{PATIENCE, Violation};
use rayon::prelude::*;

use crate::{Node, Role, Settings, Traffic, Wires, World, adversary};
use agreement::Agreement;
use script::Script;
use users::Users;

/// Requests are handed out, and replies checked, this often.
const STEP: Duration = Duration::from_millis(100);
const START_LIMIT: Duration = Duration::from_secs(180);
/// The longest that deliveries and repairs get after the traffic ends.
const DRAIN_LIMIT: Duration = Duration::from_secs(60);
/// Streams have found their places by then, so that slow machines carry only the traffic.
const FLEET_REST: Duration = Duration::from_secs(12);
/// Networks up to this size encode and decode every frame.
const ENCODE_UP_TO: u32 = 32;

/// The world that a workload's `[network]` table describes.
pub fn settings(workload: &Workload) -> Settings {
    let network = &workload.network;
    let millis = |ms: f64| Duration::from_secs_f64(ms / 1e3);
    let (mut ledger, mut log) = (ledger::Config::default(), store::Config::default());
    ledger.monthly_traffic = network.monthly_traffic.unwrap_or(ledger.monthly_traffic);
    log.max_bytes = network.store_bytes.map_or(log.max_bytes, |size| size.0);
    Settings {
        ledger,
        log,
        seed: workload.seed,
        stores: network.stores as usize,
        relays: (network.nodes - network.stores) as usize,
        cells: network.cells,
        largest_chapter: network.largest_chapter.map_or(u64::MAX, |size| size.0),
        wires: Wires {
            rtt: millis(network.rtt_ms),
            jitter: millis(network.jitter_ms),
            loss: network.loss_percent / 100.0,
        },
        encode: network.nodes <= ENCODE_UP_TO,
        keep_saves: !workload.faults.is_empty(),
        joining: network.joining,
        ..Settings::default()
    }
}

/// Runs `workload` in a world with these [`settings`], and tells `progress` how far it is.
pub fn run(workload: Workload, settings: Settings, progress: &dyn Fn(&str)) -> Result<Report> {
    let (mut plan, mut world) = (Plan::new(workload)?, World::new(settings));
    world.fleet.iter().for_each(|fleet| fleet.strike_machines(&mut plan));
    let plan = Arc::new(plan);
    let honest: Vec<Node> = world.nodes().collect();
    honest.iter().for_each(|&node| world.start(node));
    add_adversaries(&mut world, &plan);
    let joiners: Vec<_> = (0..plan.workload.churn.joins).map(|_| world.add(Role::Store)).collect();
    while let Err(late) = settle(&mut world, &honest, plan.workload.network.stores as usize) {
        ensure!(world.now() - Instant(0) < START_LIMIT, "the network did not start: {late}");
        progress(&format!("at {} s, {late}", world.now().0 / 1_000_000));
    }
    let mut extras = figures::start(&world, &honest);

    progress("subscribing");
    let mut users = Users::new(&world, plan.clone());
    users.subscribe_all(&mut world, START_LIMIT)?;
    if let Some(fleet) = world.fleet.clone() {
        world.run_for(FLEET_REST);
        fleet.begin();
    }
    let before = Usage::of(&world, &honest);
    let frames: Vec<_> = honest.iter().map(|&node| world.traffic(node).frames).collect();
    let mut agreement = Agreement::new(&plan);
    let late = drive(&mut world, (&mut users, &mut agreement), &plan, &honest, &joiners, progress);
    extras.extend(agreement.longest.map(|it| ("agreement_after_heal_s".into(), it.as_secs_f64())));
    let after = Usage::of(&world, &honest);
    let counters = world.fleet.as_ref().map(|it| it.end(before.at..after.at)).unwrap_or_default();
    let node_seconds = honest.len() as f64 * (after.at - late.at).as_secs_f64();
    let rate = |part: fn(&Usage) -> u64| (part(&after) - part(&late)) as f64 / node_seconds;
    extras.insert("last_third_bytes_per_node_s".into(), rate(|it| it.traffic.bytes));
    extras.insert("last_third_dials_per_node_s".into(), rate(|it| it.traffic.dials));
    extras.extend(figures::load(&world, &frames, plan.workload.duration_s));
    extras.extend(figures::links(&mut world, &plan));

    progress("checking");
    let alive: Vec<Node> = honest.into_iter().filter(|&node| world.is_running(node)).collect();
    let mut costs = Costs {
        wire_bytes: after.traffic.bytes - before.traffic.bytes,
        checkpoint_bytes: after.traffic.checkpoint_bytes - before.traffic.checkpoint_bytes,
        cpu_s: after.cpu_s - before.cpu_s,
        ..Costs::default()
    };
    for (a, b) in world.disagreements(&alive) {
        users.checker.violations.add(Violation::Disagreement, || format!("{a} and {b}"));
    }
    users.drain(&mut world, PATIENCE, DRAIN_LIMIT);
    users.read_back(&mut world, &alive);
    let held = check_disks(&world, &mut users, &[alive.as_slice(), &joiners].concat());
    extras.extend(figures::balance(&held, &users.ordinary));
    let most_deliveries = count_work(&mut world, &alive, &mut costs);
    let throttled_links = count_throttles(&mut world, &alive, &mut costs);
    let fan_out = most_deliveries as f64 / costs.hop_publishes.max(1) as f64;
    extras.insert("busiest_sends_per_publish".into(), fan_out);
    if !plan.outages.is_empty() {
        extras.extend(users.failed_with_quorum(&world));
        extras.extend(users.delays(&world));
    }
    extras.extend(figures::newcomer(&mut world));

    let report = Report::new(&plan.workload, users.checker.tally(), costs);
    Ok(Report { extras, counters, throttled_links, ..report })
}

/// Gives the network a second to be ready, with `stores` in the directory of each of `nodes`.
fn settle(world: &mut World, nodes: &[Node], stores: usize) -> Result<(), String> {
    let second = Duration::from_secs(1);
    world.settle(second)?;
    let behind = world.statuses(nodes).iter().filter(|it| it.stores < stores).count();
    if behind > 0 {
        world.run_for(second);
        return Err(format!("{behind} nodes do not know every store"));
    }
    Ok(())
}

/// Members start with the network. The script starts each sybil when its turn comes.
fn add_adversaries(world: &mut World, plan: &Plan) {
    for gang in &plan.gangs {
        let kind = gang.kind;
        for _ in gang.nodes.clone() {
            let sybil = kind == AdversaryKind::Sybil;
            let node = world.add(if sybil { Role::Stranger } else { Role::Relay });
            world.set_build(node, adversary(kind));
            if !sybil {
                world.start(node);
            }
        }
    }
}

/// Returns what the `honest` nodes had spent when the last third began.
fn drive(
    world: &mut World,
    (users, agreement): (&mut Users, &mut Agreement),
    plan: &Arc<Plan>,
    honest: &[Node],
    joiners: &[Node],
    progress: &dyn Fn(&str),
) -> Usage {
    let (start, duration) = (users.begin(world), plan.workload.duration());
    let mut script = Script::new(plan, joiners);
    let mut ops = Schedule::new(plan.clone(), Lane::ALL).peekable();
    let (mut at, mut late) = (Duration::ZERO, None);
    while at < duration {
        if late.is_none() && at + STEP > duration * 2 / 3 {
            late = Some(Usage::of(world, honest));
        }
        script.play(world, users, at);
        let until = (at + STEP).min(duration).min(script.next());
        while let Some(op) = ops.next_if(|op| op.due < until) {
            users.ask(world, &op);
        }
        agreement.look(world, at, &mut users.checker.violations);
        users.run_until(world, (start + until).max(world.now()));
        if until.as_secs() > at.as_secs() {
            progress(&format!("{} of {} s", until.as_secs(), duration.as_secs()));
        }
        at = until;
    }
    script.play(world, users, duration);
    late.expect("the last step ends the last third")
}

/// Requires three copies of every acknowledged message. Returns what each store holds.
fn check_disks(world: &World, users: &mut Users, alive: &[Node]) -> Vec<Vec<MessageId>> {
    let disks: Vec<_> = (alive.iter().filter(|&&node| world.setup(node).store.is_some()))
        .map(|&node| world.disk(node))
        .collect();
    let held: Vec<Vec<MessageId>> = disks.par_iter().map(|disk| disk.messages()).collect();
    let mut copies: Map<MessageId, usize> = Map::default();
    held.iter().flatten().for_each(|&id| *copies.entry(id).or_default() += 1);
    users.checker.check_disks(|id| copies.get(id).copied().unwrap_or(0));
    held
}

/// Returns the most live messages that one node sent.
fn count_work(world: &mut World, alive: &[Node], costs: &mut Costs) -> u64 {
    let mut most_deliveries = 0;
    for status in world.statuses(alive) {
        most_deliveries = most_deliveries.max(status.counters.deliveries_sent);
        costs.delivery_sends += status.counters.deliveries_sent;
        costs.hops += status.counters.publish_hops;
        costs.hop_publishes += status.counters.publishes_acknowledged;
    }
    most_deliveries
}

/// Describes the links that were throttled most.
fn count_throttles(world: &mut World, alive: &[Node], costs: &mut Costs) -> Vec<String> {
    let mut links = Vec::new();
    world.visit_ledgers(alive, &world.by_id(alive), |holder, peer, report| {
        let (count, deferrals) =
            (report.throttled_total + report.refused_total, report.deferred_total);
        costs.honest_throttles += count;
        costs.honest_deferrals += deferrals;
        costs.honest_links += if report.connected { 0.5 } else { 0.0 };
        if count + deferrals > 0 {
            let ends = (holder.0 as usize, peer.0 as usize);
            links.push((ends, Throttles { count, deferrals, cause: report.last_refusal.clone() }));
        }
    });
    Throttles::worst(links)
}

/// What some nodes have spent so far.
#[derive(Default)]
struct Usage {
    traffic: Traffic,
    at: Instant,
    /// Of this whole process. The one figure that a seed does not replay.
    cpu_s: f64,
}

impl Usage {
    fn of(world: &World, nodes: &[Node]) -> Self {
        let cpu_s = checker::Usage::of(std::process::id()).map_or(0.0, |it| it.cpu_s);
        nodes.iter().fold(Self { at: world.now(), cpu_s, ..Self::default() }, |mut sum, &node| {
            sum.traffic.bytes += world.traffic(node).bytes;
            sum.traffic.checkpoint_bytes += world.traffic(node).checkpoint_bytes;
            sum.traffic.dials += world.traffic(node).dials;
            sum
        })
    }
}
