//! What one machine found, and the report that all of them make together.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use base::codec;
use serde::{Deserialize, Serialize};

use super::agreement::{self, Agreement};
use super::deliveries::{self, Deliveries};
use super::outages::{self, Outage};
use super::timing::{self, Phase, Timing};
use crate::sample::Sample;
use checker::report::{Costs, Report};
use checker::workload::Workload;
use checker::{Failure, Tally};

/// No part is longer, so that those of a thousand machines can be collected whatever went wrong.
const MAX_BYTES: usize = 49_000;
/// The most of that for missed deliveries.
const DELIVERY_BYTES: usize = 16_000;
const FAILURE_BYTES: usize = 6000;
const SLOWEST_SHOWN: usize = 5;

type Figures = BTreeMap<String, f64>;

#[derive(Default, Serialize, Deserialize)]
pub struct Part {
    pub(super) machine: usize,
    pub(super) machines: usize,
    /// The start of the traffic, in seconds since 1970.
    pub(super) run: u64,
    pub(super) tally: Tally,
    pub(super) costs: Costs,
    pub(super) timing: Timing,
    pub(super) deliveries: Deliveries,
    pub(super) failures: Sample<Failure>,
    pub(super) agreement: Agreement,
    pub(super) throttled_links: Vec<String>,
    pub(super) counters: Figures,
    /// Figures that add up over the machines, and figures of which the largest counts.
    pub(super) sums: Figures,
    pub(super) peaks: Figures,
}

impl Part {
    /// Thins out the lists that would make it too long.
    pub fn encode(mut self) -> Vec<u8> {
        self.deliveries.fit(DELIVERY_BYTES);
        self.failures.fit(FAILURE_BYTES);
        let mut agreement = std::mem::take(&mut self.agreement);
        agreement.fit(MAX_BYTES.saturating_sub(codec::encoded_len(&self)));
        codec::encode(&Self { agreement, ..self })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        codec::decode(bytes).context("it is not the whole output of this version's `fleet drive`")
    }
}

/// One machine's users and core.
struct Standing {
    machine: usize,
    publishes: u64,
    p99_ms: f64,
    packets_per_s: f64,
    timing: Timing,
}

impl Standing {
    fn busy(&self) -> f64 {
        self.timing.traffic.load.busy().into()
    }
}

/// The users of a machine whose part is not given are left out, as publishers and as subscribers.
/// Those of one that had an outage count in no figure, but are still held to the promises.
pub fn merge(workload: &Workload, parts: Vec<Part>, outages: &[Outage]) -> Result<Report> {
    let &Part { machines, run, .. } = parts.first().context("there is no part to merge")?;
    let (mut tally, mut costs) = (Tally::default(), Costs::default());
    let (mut counters, mut extras) = (Figures::new(), Figures::new());
    let (mut agreements, mut deliveries) = (BTreeMap::new(), BTreeMap::new());
    let (mut standings, mut throttled_links, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    if let Some(Outage { machine, .. }) = outages.iter().find(|it| it.machine >= machines) {
        bail!("the run had {machines} machines, so none has the number {machine}");
    }
    for mut part in parts {
        let machine = part.machine;
        ensure!(part.run == run, "the part of machine {machine} is from another run");
        let unseen = part.agreement.unseen_nodes();
        tally.unobserved.add("nodes that did not list their peers at the heal", unseen);
        let first = agreements.insert(machine, part.agreement).is_none();
        ensure!(first, "machine {machine} has two parts");
        deliveries.insert(machine, part.deliveries);
        throttled_links.extend(part.throttled_links);
        if outages.iter().any(|it| it.machine == machine) {
            let Costs { honest_throttles, honest_deferrals, honest_links, .. } = part.costs;
            costs.merge(Costs {
                honest_throttles,
                honest_deferrals,
                honest_links,
                ..<_>::default()
            });
            tally.violations.merge(part.tally.violations);
            tally.unobserved.merge(part.tally.unobserved);
            continue;
        }
        let p99_ms = part.tally.publishes.percentile_ms(99.0).unwrap_or(f64::INFINITY);
        let (publishes, timing) = (part.tally.publishes.count(), part.timing);
        let packets_per_s = part.counters.get("packets_sent").unwrap_or(&0.0) / workload.duration_s;
        standings.push(Standing { machine, publishes, p99_ms, packets_per_s, timing });
        tally.merge(part.tally);
        costs.merge(part.costs);
        failures.push(part.failures);
        combine(&mut counters, part.counters, |a, b| a + b);
        combine(&mut extras, part.sums, |a, b| a + b);
        combine(&mut extras, part.peaks, f64::max);
    }
    ensure!(!standings.is_empty(), "every machine that has a part had an outage");
    let mut notes = Vec::new();
    let missing: Vec<_> = (0..machines).filter(|it| !agreements.contains_key(it)).collect();
    if !missing.is_empty() {
        notes.push(format!("{} of {machines} parts are missing: {missing:?}", missing.len()));
    }
    if deliveries::settle(&deliveries, machines, &mut tally, &mut notes) {
        notes.push("so many deliveries were in doubt that a sample of them was checked".into());
    }
    let ends = agreement::check(&agreements, machines, &mut tally.violations);
    tally.unobserved.add("checkpoints, of which an end did not answer in time", ends.unobserved);
    extras.extend(outages::needless(&failures, outages, machines));
    let median = |of: fn(&Standing) -> f64| {
        let mut all: Vec<_> = standings.iter().map(of).collect();
        *all.select_nth_unstable_by(standings.len() / 2, f64::total_cmp).1
    };
    let more = [
        ("parts_missing", missing.len() as f64),
        ("checkpoints_compared", ends.compared as f64),
        ("checkpoints_left_out", ends.left_out as f64),
        ("median_busy_percent", median(Standing::busy)),
        ("median_stolen_percent", median(|it| it.timing.traffic.load.stolen.into())),
        ("median_packets_per_s", median(|it| it.packets_per_s)),
    ];
    extras.extend(more.map(|(name, figure)| (name.to_owned(), figure)));
    notes.extend(worst(&mut standings, "slowest", |it| it.p99_ms));
    notes.extend(worst(&mut standings, "busiest", Standing::busy));
    notes.extend(phases(&standings));
    notes.extend(timing::timeline(&Vec::from_iter(standings.iter().map(|it| &it.timing))));
    throttled_links.truncate(SLOWEST_SHOWN);
    Ok(Report { extras, counters, notes, throttled_links, ..Report::new(workload, tally, costs) })
}

fn phases(standings: &[Standing]) -> Vec<String> {
    let describe = |name, unit, of: fn(&Standing) -> (f32, Phase)| {
        let ends = standings.iter().map(of).map(|(end, phase)| (end, phase.load));
        timing::describe(name, unit, ends.collect())
    };
    [
        describe("start", "s", |it| (it.timing.start.took_s, it.timing.start)),
        describe("subscribing", "s", |it| (it.timing.subscribing.took_s, it.timing.subscribing)),
        describe("last answer", "s", |it| (it.timing.traffic.took_s, it.timing.traffic)),
        describe("last delivery", "s", |it| (it.timing.last_delivery_s, it.timing.traffic)),
        describe("publish p99", "ms", |it| (it.p99_ms as f32, it.timing.traffic)),
    ]
    .concat()
}

fn worst(standings: &mut [Standing], word: &str, by: fn(&Standing) -> f64) -> Vec<String> {
    standings.sort_by(|a, b| by(b).total_cmp(&by(a)));
    let describe = |Standing { machine, publishes, p99_ms, packets_per_s, timing }: &Standing| {
        let load = timing.traffic.load;
        format!(
            "{word}: machine {machine}, p99 {p99_ms:.0} ms of {publishes} publishes, \
             {packets_per_s:.0} packets/s, {load}"
        )
    };
    standings.iter().take(SLOWEST_SHOWN).map(describe).collect()
}

fn combine(into: &mut Figures, more: Figures, by: fn(f64, f64) -> f64) {
    for (name, figure) in more {
        into.entry(name).and_modify(|old| *old = by(*old, figure)).or_insert(figure);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use checker::{Doubt, LooseEnds, Miss};

    #[test]
    fn the_part_of_a_run_in_which_everything_failed_is_small() {
        let mut tally = Tally::default();
        for micros in (0..120_000_000).step_by(500) {
            for times in [&mut tally.publishes, &mut tally.deliveries, &mut tally.reads] {
                times.add(Some(micros));
            }
        }
        let doubt = |publish| Doubt {
            publish,
            origin: 39_999,
            subscriber: 39_998,
            missed: 3,
            miss: Miss::Last,
        };
        let (unacknowledged, doubts) = ((0..300_000).collect(), (0..300_000).map(doubt).collect());
        let heights = || Vec::from_iter((0..600).map(|peer| (60 * peer, 1 << 30))).into();
        let readings = (0..40).map(|node| (1000 * node, [heights(), heights(), heights()]));
        let failure =
            |at| Failure { is_read: true, during_ms: at..at + 8000, keepers: vec![5999; 5] };
        let part = Part {
            tally,
            deliveries: LooseEnds { unacknowledged, doubts }.into(),
            failures: Vec::from_iter((0..60_000).map(failure)).into(),
            agreement: Agreement::new(readings.collect()),
            ..Part::default()
        };
        let bytes = part.encode();
        assert!(bytes.len() < 50_000, "{} bytes", bytes.len());
        assert_eq!(Part::decode(&bytes).unwrap().tally.reads.count(), 240_000);
    }
}
