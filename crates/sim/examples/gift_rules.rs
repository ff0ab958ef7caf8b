//! Runs a workload under each rule of forgiveness, and prints a line of CSV for each.
//!
//! `cargo run --release -p ledgerpost-sim --example gift_rules -- workloads/gift-rules.toml RULE:VALUE...`

use anyhow::{Context, Result, bail};
use lab::checker::Outcome;
use lab::workload::{AdversaryKind, Workload};
use ledger::{Config, Rival};
use rayon::prelude::*;

const BOUNDLESS: u64 = 1 << 40;
/// The least budget under which the busy node is not throttled.
const FLOOR: u64 = 25_000;
const KINDS: [AdversaryKind; 5] = [
    AdversaryKind::Freeloader,
    AdversaryKind::Liar,
    AdversaryKind::NonSigner,
    AdversaryKind::Sybil,
    AdversaryKind::MinimalServer,
];

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (path, rules) = args.split_first().context("name a workload")?;
    let workload = Workload::load(path.as_ref())?;
    let kinds = KINDS.map(AdversaryKind::name).join(",");
    println!("rule,value,honest_throttles,honest_holds,honest_refused,bytes_per_publish,{kinds}");
    rules.par_iter().try_for_each(|rule| run(&workload, rule))
}

fn run(workload: &Workload, rule: &str) -> Result<()> {
    let (name, value) = rule.split_once(':').context("a rule is RULE:VALUE")?;
    let value = value.parse()?;
    let (gift, rival) = match name {
        "barter" => (0, None),
        "budget" => (value, None),
        "traffic" => (FLOOR, Some(Rival::Traffic(value))),
        "flat" => (BOUNDLESS, Some(Rival::Flat(value))),
        "cap" => (BOUNDLESS, Some(Rival::Cap(value))),
        "cap_with_probes" => (BOUNDLESS, Some(Rival::CapWithProbes(value))),
        _ => bail!("no rule is called {name}"),
    };
    let mut settings = sim::workload::settings(workload);
    (settings.ledger, settings.encode) = (Config { gift, rival, ..Config::default() }, false);
    let report = sim::workload::run(workload.clone(), settings, &|_| {})?;
    let refused = report.publishes.offered - report.publishes.outcomes.of(Outcome::Ok);
    let served = KINDS.map(|kind| report.adversaries.get(&kind).map_or(0, |it| it.served));
    let rates = served.map(|served| format!("{:.1}", served as f64 * 3.0 / workload.duration_s));
    let rates = rates.join(",");
    let (throttles, bytes) = (report.honest_throttles, report.wire_bytes_per_publish);
    let holds = report.honest_deferrals;
    println!("{name},{value},{throttles},{holds},{refused},{bytes},{rates}");
    Ok(())
}
