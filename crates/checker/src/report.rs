//! The result of a run, as JSON or as a table with each gate beside its figure.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::workload::{AdversaryKind, Workload};
use crate::{Outcome, Outcomes, Tally, Unobserved};

/// What the honest nodes spent while the traffic ran.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// Requests that one honest node throttled or refused for another's debt.
    pub honest_throttles: u64,
    /// Those that it refused as overloaded, because the other had to wait for its account.
    pub honest_deferrals: u64,
    /// Links between honest nodes, each counted once.
    pub honest_links: f64,
    pub wire_bytes: u64,
    pub checkpoint_bytes: u64,
    /// Live messages sent from one node to another.
    pub delivery_sends: u64,
    /// Links crossed, summed over `hop_publishes` publishes.
    pub hops: u64,
    pub hop_publishes: u64,
    pub cpu_s: f64,
    pub max_rss_mb: f64,
}

impl Costs {
    pub fn merge(&mut self, other: Self) {
        self.honest_throttles += other.honest_throttles;
        self.honest_deferrals += other.honest_deferrals;
        self.honest_links += other.honest_links;
        self.wire_bytes += other.wire_bytes;
        self.checkpoint_bytes += other.checkpoint_bytes;
        self.delivery_sends += other.delivery_sends;
        self.hops += other.hops;
        self.hop_publishes += other.hop_publishes;
        self.cpu_s += other.cpu_s;
        self.max_rss_mb = self.max_rss_mb.max(other.max_rss_mb);
    }
}

const THROTTLED_LINKS_SHOWN: usize = 8;

/// How often one honest node throttled or refused another, and what it says of the cause.
#[derive(Clone, Debug, Default)]
pub struct Throttles {
    pub count: u64,
    pub deferrals: u64,
    pub cause: Option<String>,
}

impl Throttles {
    /// Describes the worst of `links`, which are named by holder and peer.
    pub fn worst(links: impl IntoIterator<Item = ((usize, usize), Self)>) -> Vec<String> {
        let mut links: Vec<_> =
            links.into_iter().filter(|(_, it)| it.count + it.deferrals > 0).collect();
        links.sort_by_key(|(_, it)| std::cmp::Reverse((it.count, it.deferrals)));
        let describe = |((holder, peer), Self { count, deferrals, cause })| {
            let cause = cause.unwrap_or_default();
            format!(
                "n{holder} throttled n{peer} {count} times and deferred it {deferrals}. {cause}"
            )
        };
        links.into_iter().take(THROTTLED_LINKS_SHOWN).map(describe).collect()
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub seed: u64,
    pub publishes: Publishes,
    pub deliveries: Deliveries,
    pub history: History,
    /// Honest requests left out because their own node was down, cut off or recovering.
    pub excused: u64,
    pub honest_throttles: u64,
    pub honest_deferrals: u64,
    /// The honest links with the most throttles, or else deferrals, and why.
    pub throttled_links: Vec<String>,
    pub link_hours: f64,
    pub adversary_share: f64,
    pub adversaries: BTreeMap<AdversaryKind, Adversaries>,
    pub receipt_byte_share: f64,
    pub mean_hops: f64,
    pub sends_per_delivery: f64,
    pub node_cpu_s: f64,
    pub publishes_per_cpu_s: u64,
    pub wire_bytes_per_publish: u64,
    pub max_rss_mb: u64,
    /// Figures that only one kind of run has.
    #[serde(flatten)]
    pub extras: BTreeMap<String, f64>,
    /// What the honest nodes' own counters gained, summed. The table shows only the packets.
    pub counters: BTreeMap<String, f64>,
    /// What else explains the figures.
    pub notes: Vec<String>,
    pub unobserved: Unobserved,
    pub violations: Vec<String>,
    /// One of those is a missing message.
    pub shows_a_loss: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Publishes {
    pub offered: u64,
    pub acknowledged: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub outcomes: Outcomes,
}

#[derive(Clone, Debug, Serialize)]
pub struct Deliveries {
    pub expected: u64,
    pub arrived: u64,
    /// Given again by a stream that was resumed.
    pub repeated: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct History {
    pub offered: u64,
    pub answered: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub outcomes: Outcomes,
}

#[derive(Clone, Debug, Serialize)]
pub struct Adversaries {
    /// Publishes and history messages served in the last third of the run, and their share of all.
    pub served: u64,
    pub share: f64,
    pub outcomes: Outcomes,
}

impl Report {
    pub fn new(workload: &Workload, mut tally: Tally, costs: Costs) -> Self {
        let all = tally.honest_served_late + tally.served_late.values().sum::<u64>();
        let adversaries: BTreeMap<_, _> = (tally.adversaries.into_iter())
            .map(|(kind, outcomes)| {
                let served = tally.served_late.get(&kind).copied().unwrap_or(0);
                (kind, Adversaries { served, share: ratio(served as f64, all as f64), outcomes })
            })
            .collect();
        let (offered, acknowledged) = (tally.publishes.count(), tally.publishes.successes());
        let unanswered = tally.publish_outcomes.of(Outcome::Unanswered);
        Self {
            workload: workload.name.clone(),
            seed: workload.seed,
            publishes: Publishes {
                offered,
                acknowledged,
                refused: offered - acknowledged - unanswered,
                unanswered,
                p50_ms: tally.publishes.percentile_ms(50.0),
                p99_ms: tally.publishes.percentile_ms(99.0),
                p999_ms: tally.publishes.percentile_ms(99.9),
                outcomes: tally.publish_outcomes,
            },
            deliveries: Deliveries {
                expected: tally.deliveries.count(),
                arrived: tally.deliveries.successes(),
                repeated: tally.repeats,
                p50_ms: tally.deliveries.percentile_ms(50.0),
                p99_ms: tally.deliveries.percentile_ms(99.0),
            },
            history: History {
                offered: tally.reads.count(),
                answered: tally.reads.successes(),
                p50_ms: tally.reads.percentile_ms(50.0),
                p99_ms: tally.reads.percentile_ms(99.0),
                outcomes: tally.read_outcomes,
            },
            excused: tally.excused,
            honest_throttles: costs.honest_throttles,
            honest_deferrals: costs.honest_deferrals,
            throttled_links: Vec::new(),
            link_hours: costs.honest_links * workload.duration_s / 3600.0,
            adversary_share: adversaries.values().fold(0.0, |sum, kind| sum + kind.share),
            adversaries,
            receipt_byte_share: ratio(costs.checkpoint_bytes as f64, costs.wire_bytes as f64),
            mean_hops: ratio(costs.hops as f64, costs.hop_publishes as f64),
            sends_per_delivery: ratio(
                costs.delivery_sends as f64,
                tally.deliveries.successes() as f64,
            ),
            node_cpu_s: costs.cpu_s,
            publishes_per_cpu_s: ratio(tally.acknowledged as f64, costs.cpu_s) as u64,
            wire_bytes_per_publish: costs.wire_bytes.checked_div(tally.acknowledged).unwrap_or(0),
            max_rss_mb: costs.max_rss_mb.ceil() as u64,
            extras: BTreeMap::new(),
            counters: BTreeMap::new(),
            notes: Vec::new(),
            unobserved: tally.unobserved,
            violations: tally.violations.lines(),
            shows_a_loss: tally.violations.show_a_loss(),
        }
    }

    /// The JSON on one line, or the table.
    pub fn render(&self, json: bool) -> String {
        if json { serde_json::to_string(self).expect("a report is JSON") } else { self.to_string() }
    }

    fn rows(&self) -> Vec<Row> {
        let Self { publishes, deliveries, history, .. } = self;
        let acknowledged = publishes.acknowledged * 1000 >= publishes.offered * 999;
        let throttles = format!("{} in {:.1} link-hours", self.honest_throttles, self.link_hours);
        let mut rows = vec![
            Row::new("violations", self.violations.len()).gate("0", self.violations.is_empty()),
            Row::part("publishes acknowledged", publishes.acknowledged, publishes.offered)
                .gate("at least 99.9%", acknowledged),
            Row::time("publish p50", publishes.p50_ms, None),
            Row::time("publish p99", publishes.p99_ms, None),
            Row::time("publish p99.9", publishes.p999_ms, None),
            Row::part("deliveries arrived", deliveries.arrived, deliveries.expected),
            Row::new("repeated after a resume", deliveries.repeated),
            Row::time("delivery p50", deliveries.p50_ms, None),
            Row::time("delivery p99", deliveries.p99_ms, Some(600.0)),
            Row::part("history pages answered", history.answered, history.offered),
            Row::time("history p50", history.p50_ms, None),
            Row::time("history p99", history.p99_ms, Some(1000.0)),
            Row::new("honest throttles", throttles).gate("0", self.honest_throttles == 0),
            Row::new("honest requests deferred", self.honest_deferrals),
            Row::share("adversaries' share of work", self.adversary_share),
            Row::share("checkpoints' share of bytes", self.receipt_byte_share),
            Row::new("mean hops", format!("{:.2}", self.mean_hops)),
            Row::new("sends for each delivery", format!("{:.2}", self.sends_per_delivery)),
            Row::new("node CPU", format!("{:.1} s", self.node_cpu_s)),
            Row::new("publishes per CPU-second", self.publishes_per_cpu_s),
            Row::new("wire bytes per publish", self.wire_bytes_per_publish),
            Row::new("largest node", format!("{} MB", self.max_rss_mb)),
            Row::new("requests excused", self.excused),
        ];
        let extra = |(name, value): (&String, &f64)| {
            Row::new(&name.replace('_', " "), (value * 100.0).round() / 100.0)
        };
        rows.extend(self.extras.iter().map(extra));
        for hops in 1..=3 {
            let of = |what| self.counters.get(&format!("{what}_in_{hops}_hops")).copied();
            if let (Some(count @ 1.0..), Some(ms)) = (of("publishes"), of("publish_ms")) {
                let figure = format!("{count}, {:.0} ms on average", ms / count);
                rows.push(Row::new(&format!("publishes over {hops} links"), figure));
            }
        }
        let packets = self.counters.iter().filter(|(name, _)| name.ends_with("packets_sent"));
        rows.extend(packets.map(|(name, &count)| {
            let each = ratio(count, publishes.offered as f64);
            Row::new(&name.replace('_', " "), format!("{count} ({each:.2} a publish)"))
        }));
        rows
    }
}

struct Row {
    name: String,
    figure: String,
    gate: String,
}

impl Row {
    fn new(name: &str, figure: impl ToString) -> Self {
        Self { name: name.to_owned(), figure: figure.to_string(), gate: String::new() }
    }

    fn gate(self, limit: &str, met: bool) -> Self {
        Self { gate: format!("{} ({limit})", if met { "ok" } else { "MISSED" }), ..self }
    }

    fn part(name: &str, part: u64, whole: u64) -> Self {
        let percent = 100.0 - 100.0 * ratio((whole - part) as f64, whole as f64);
        Self::new(name, format!("{part} of {whole} ({percent:.2}%)"))
    }

    fn time(name: &str, ms: Option<f64>, limit: Option<f64>) -> Self {
        let row = Self::new(name, ms.map_or("not served".into(), |ms| format!("{ms:.1} ms")));
        let Some(limit) = limit else { return row };
        row.gate(&format!("at most {limit} ms"), ms.is_some_and(|ms| ms <= limit))
    }

    fn share(name: &str, share: f64) -> Self {
        Self::new(name, format!("{:.2}%", 100.0 * share)).gate("at most 5%", share <= 0.05)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, seed {}", self.workload, self.seed)?;
        for Row { name, figure, gate } in self.rows() {
            write!(f, "\n  {}", format!("{name:<29} {figure:<32} {gate}").trim_end())?;
        }
        let honest = [("publishes", &self.publishes.outcomes), ("reads", &self.history.outcomes)];
        let hostile = self.adversaries.iter().map(|(kind, of)| (kind.name(), &of.outcomes));
        for (name, outcomes) in honest.into_iter().chain(hostile) {
            if outcomes.0.keys().any(|&outcome| outcome != Outcome::Ok) {
                let counts =
                    outcomes.0.iter().map(|(outcome, count)| format!("{count} {outcome:?}"));
                write!(f, "\n  {name}: {}", counts.collect::<Vec<_>>().join(", "))?;
            }
        }
        let mut remarks = self.notes.iter().chain(&self.throttled_links);
        remarks.try_for_each(|remark| write!(f, "\n  {remark}"))?;
        for (what, count) in &self.unobserved.0 {
            write!(f, "\nNOT OBSERVED: {count} {what}")?;
        }
        self.violations.iter().try_for_each(|violation| write!(f, "\nVIOLATION: {violation}"))
    }
}

fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}
