//! `ledgerpost bench`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use lab::bench::Options;
use lab::cluster::{Cores, Setting};
use lab::rooms::Following;

use crate::resize::Resize;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "WORKLOAD.toml")]
    workload: PathBuf,
    /// Prints one JSON object instead of the table.
    // Off by default. It gives a report that a program can parse; no gain was measured. It is off
    // because people read tables better. Turn it on to compare runs. No journal entry.
    #[arg(long)]
    json: bool,
    /// Writes a JSON line for each operation.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    #[command(flatten)]
    resize: Resize,
    /// Cells in the grid, instead of the file's.
    // Off by default. `node::Config::cells` says what it gains and when to turn it on. See
    // journal/two-hops.md.
    #[arg(long, value_name = "C")]
    cells: Option<u32>,
    /// Leaves out the file's adversaries. The honest traffic stays the same.
    // Off by default. It shows the honest load's figures alone; what the adversaries cost was not
    // measured with it. It is off because the targets count with them. Turn it on to compare with
    // the baseline. See journal/baseline.md.
    #[arg(long)]
    no_adversaries: bool,
    /// Cores that only the file's adversaries use, even if they are left out. A quarter by default.
    #[arg(long, value_name = "N")]
    adversary_cores: Option<usize>,
    /// Overrides a key of every node's config, as in `--set ledger.gift=0`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// Keeps the nodes' data and logs in this new folder, instead of a temporary one.
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// The build that the nodes run, instead of this one.
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Has the users of rooms poll for updates, as they must with release 0.4.0.
    // Off by default. It lets a build that cannot push be timed, and gains nothing else. Turn it on with
    // `--program`. See journal/fast-rooms.md.
    #[arg(long)]
    long_poll: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut scratch = tempfile::Builder::new().prefix("ledgerpost-bench-").tempdir()?;
    let dir = args.dir.unwrap_or_else(|| scratch.path().to_owned());
    let binary = args.program.map_or_else(std::env::current_exe, Ok)?;
    let (settings, record) = (args.settings, args.record);
    let mut options = Options { binary, dir, settings, record, adversary_cores: None };
    let (text, violations) =
        if let Some(mut workload) = args.resize.load_community(&args.workload)? {
            ensure!(options.record.is_none(), "--record does not apply to a community");
            workload.network.cells = args.cells.or(workload.network.cells);
            let report = lab::community::run(&workload, &options)?;
            (report.render(args.json), report.violations)
        } else if let Some(mut workload) = args.resize.load_rooms(&args.workload)? {
            ensure!(options.record.is_none(), "--record does not apply to rooms");
            workload.network.cells = args.cells.or(workload.network.cells);
            let following = if args.long_poll { Following::LongPoll } else { Following::Pushed };
            let report = lab::rooms::run(&workload, following, &options)?;
            (report.render(args.json), report.violations)
        } else {
            let mut workload = args.resize.load(&args.workload)?;
            workload.network.cells = args.cells.or(workload.network.cells);
            if !workload.adversaries.is_empty() {
                options.adversary_cores = Cores::set_aside(args.adversary_cores)?;
            }
            if args.no_adversaries {
                workload.adversaries.clear();
            }
            let report = lab::bench::run(workload, &options)?;
            if report.shows_a_loss && options.dir == scratch.path() {
                scratch.disable_cleanup(true);
                eprintln!("a message is missing, so {} is kept", options.dir.display());
            }
            (report.render(args.json), report.violations)
        };
    println!("{text}");
    ensure!(violations.is_empty(), "the run broke a promise; see its violations");
    Ok(())
}
