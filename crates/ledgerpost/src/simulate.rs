//! `ledgerpost sim`: a workload, or a range of fault seeds, in simulated time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use checker::workload::Workload;
use rayon::prelude::*;
use sim::trial::{self, Case, Fault, Findings, Options, Sabotage};

use crate::resize::Resize;

/// Seeds that are described for each kind of breach. The rest are only counted.
const SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The workload file to run.
    #[arg(required_unless_present = "seeds", conflicts_with_all = ["seeds", "faults", "sabotage"])]
    workload: Option<PathBuf>,
    #[command(flatten)]
    resize: Resize,
    /// Prints the report as one JSON object.
    // Off by default. It gives a report that a program can parse; no gain was measured. It is off
    // because people read tables better. Turn it on to compare runs. No journal entry.
    #[arg(long, conflicts_with = "seeds")]
    json: bool,
    /// Replaces the workload's seed.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Puts the nodes on one-core machines, on each of which a packet costs so many microseconds.
    // Off by default. It runs the real transport, and shows what its packets and their waits cost.
    // It is off because it takes one thread. Turn it on after a change to a timer or to what is sent.
    // See journal/slow-machines-in-the-simulator.md.
    #[arg(long, value_delimiter = ',', conflicts_with = "seeds", value_name = "US,...")]
    packet_costs: Vec<u16>,
    /// Has their hosts pause the first of those machines, each for so many percent of the time.
    // Off by default, so that runs compare with earlier ones. Turn it on to see the slowest requests
    // as shared virtual machines make them. See journal/hosts-that-pause.md.
    #[arg(long, value_delimiter = ',', requires = "packet_costs", value_name = "PERCENT,...")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=90))]
    stolen: Vec<u8>,
    /// Runs a small random network under random faults for each seed: N, or A..B without B.
    /// A single seed also prints its story.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Draws only these faults.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Has users send runs of messages to one topic, and often leave and resume their streams.
    // Off by default. It tries a sender's order far harder. It is off because its trials carry five times
    // the messages. Turn it on after a change to streams. See journal/the-reader-holds-a-sender.md.
    #[arg(long, conflicts_with_all = ["workload", "turnover"])]
    chatty: bool,
    /// Removes one safeguard, to show that the checkers notice.
    // Off by default. It shows that the checkers can fail: in 0.1.0 each of four sabotages failed
    // 164 to 300 of 300 seeds. It is off because it breaks the network. Turn it on after changing a
    // checker. See journal/simulator.md.
    #[arg(long)]
    sabotage: Option<Sabotage>,
    /// Writes every input and output of every core to standard error.
    // Off by default. It shows how a failure came about; no gain was measured. It is off because
    // the output is huge. Turn it on for one failing seed. No journal entry.
    #[arg(long, conflicts_with = "workload")]
    trace: bool,
    /// Runs longer trials, in which stores join, leave, and are revoked, succeeded and voted out.
    // Off by default. It finds what only a changing set of stores shows: one bug took 3 of 600 such
    // trials. It is off because they are longer, and replace the usual ones. Turn it on after a
    // change to membership or replication. See journal/waiting-for-a-store-that-had-left.md.
    #[arg(long, conflicts_with_all = ["workload", "faults", "sabotage", "trace"])]
    turnover: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args { workload, resize, json, seed, seeds, faults, sabotage, trace, turnover, .. } = args;
    if let Some(path) = workload {
        let costs = args.packet_costs.iter().map(|&it| Duration::from_micros(it.into()));
        return run_workload(resize.load(&path)?, seed, costs.collect(), args.stolen, json);
    }
    let seeds = seeds.context("name a workload file, or pass --seeds")?;
    if turnover {
        return run_trials(seeds, sim::turnover::run);
    }
    let options = Options { sabotage, faults, chatty: args.chatty, trace };
    run_trials(seeds, |seed| trial::run(seed, &options))
}

fn run_workload(
    mut workload: Workload,
    seed: Option<u64>,
    packet_costs: Vec<Duration>,
    stolen: Vec<u8>,
    json: bool,
) -> Result<()> {
    workload.seed = seed.unwrap_or(workload.seed);
    let (began, nodes) = (Instant::now(), workload.network.nodes);
    let shown = Cell::new(began);
    let progress = |stage: &str| {
        if shown.get().elapsed().as_secs() >= 5 {
            shown.set(Instant::now());
            eprintln!("{:>5} s  {stage}", began.elapsed().as_secs());
        }
    };
    let settings = sim::Settings { packet_costs, stolen, ..sim::workload::settings(&workload) };
    let mut report = sim::workload::run(workload, settings, &progress)?;
    report.extras.insert("simulator_seconds".into(), began.elapsed().as_secs_f64());
    if let Some(megabytes) = peak_megabytes() {
        report.extras.insert("simulator_peak_mb".into(), megabytes as f64);
        report.max_rss_mb = megabytes.div_ceil(nodes.into());
    }
    println!("{}", report.render(json));
    ensure!(report.violations.is_empty(), "a promise was broken");
    Ok(())
}

fn run_trials(seeds: Range<u64>, trial: impl Fn(u64) -> Findings + Sync) -> Result<()> {
    thread_local!(static SEED: Cell<u64> = const { Cell::new(0) });
    // A release build aborts at a panic, so the seed must be named before that.
    std::panic::set_hook(Box::new(|panic| eprintln!("seed {}: {panic}", SEED.get())));
    let (began, alone) = (Instant::now(), seeds.end - seeds.start == 1);
    let run = |seed| {
        SEED.set(seed);
        let findings = trial(seed);
        (seed, if alone { findings } else { Findings { story: Vec::new(), ..findings } })
    };
    let all: Vec<(u64, Findings)> = seeds.into_par_iter().map(run).collect();

    all.iter().flat_map(|(_, findings)| &findings.story).for_each(|line| println!("{line}"));
    let failed: Vec<_> = all.iter().filter(|(_, findings)| !findings.breaches.is_empty()).collect();
    let mut counts: BTreeMap<_, usize> = BTreeMap::new();
    for (seed, findings) in &failed {
        for (breach, detail) in &findings.breaches {
            let count = counts.entry(breach).or_default();
            *count += 1;
            if *count <= SHOWN {
                println!("seed {seed}: {breach}: {detail}");
            }
        }
    }
    println!("\n  seeds  reached");
    for case in Case::ALL {
        let reached = all.iter().filter(|(_, findings)| findings.cases.contains(&case));
        println!("{:>7}  {case}", reached.count());
    }
    let distrust = all.iter().filter(|(_, findings)| findings.distrust).count();
    println!("{distrust:>7}  an honest node is distrusted for a fault behind it");
    counts.iter().for_each(|(breach, count)| println!("{count:>7}  BROKEN: {breach}"));
    let acknowledged: usize = all.iter().map(|(_, findings)| findings.acknowledged).sum();
    let repeats: usize = all.iter().map(|(_, findings)| findings.repeats).sum();
    let seconds = began.elapsed().as_secs_f64();
    let owed: usize = all.iter().map(|(_, findings)| findings.owed).sum();
    let refused: usize = all.iter().map(|(_, findings)| findings.refused).sum();
    println!("\n{owed} requests had to succeed; {refused} others were refused");
    println!("{} seeds, {acknowledged} messages, {repeats} repeats, {seconds:.1} s", all.len());
    ensure!(failed.is_empty(), "{} seeds broke a promise; replay one with --seeds N", failed.len());
    Ok(())
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "the range holds no seed");
    Ok(seeds)
}

/// This process's peak resident memory, where the system tells it.
fn peak_megabytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? / 1024)
}
