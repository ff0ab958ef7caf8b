//! `ledgerpost fleet`.

use std::io::Write;
use std::num::NonZeroU8;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use checker::workload::Workload;
use lab::cluster::Setting;
use lab::fleet::{self, Heal, Hosts, Outage, Part};

use crate::resize::Resize;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs this machine's share of the nodes in the foreground. Resumes the folder's, if any.
    Up {
        #[command(flatten)]
        share: Share,
        /// When the nodes start, in seconds since 1970 [default: now]
        #[arg(long, value_name = "T", default_value_t = 0, hide_default_value = true)]
        at: u32,
        /// Whether the nodes add the workload's delay and loss. `false` if the network has them.
        #[arg(long, value_name = "BOOL")]
        impair: Option<bool>,
        /// Overrides a key of every node's config, as in `--set ledger.gift=0`.
        #[arg(long = "set", value_name = "KEY=VALUE")]
        settings: Vec<Setting>,
    },
    /// Makes this machine's share of the traffic, checks the answers, and writes its part to
    /// standard output.
    Drive {
        #[command(flatten)]
        share: Share,
        /// When the traffic starts, in seconds since 1970. Subscribing needs the time before it.
        #[arg(long, value_name = "T")]
        at: u32,
        /// When a partition will heal. The merge then requires ledgers to agree 10 s later.
        #[arg(long, value_name = "T")]
        heal_at: Option<u32>,
        /// Compares the ledgers of only one node in so many after the heal.
        // By default all are read, since a sample can miss a disagreement. That halved the answers of
        // 40,000 nodes for seconds, so give 3 to time a recovery. See journal/where-the-time-goes.md.
        #[arg(long, value_name = "N", default_value = "1")]
        read_one_in: NonZeroU8,
        /// Makes all of a node's requests as one user, however busy it is.
        // Off by default. It creates no users, and so gains a few seconds before the traffic. It is off
        // because one failed publish then holds up all that a busy node sends in its topic. Turn it on
        // to compare with figures that were taken so. See journal/where-the-time-goes.md.
        #[arg(long)]
        one_sender: bool,
    },
    /// Makes one report of the machines' parts.
    Merge {
        #[arg(value_name = "WORKLOAD.toml")]
        workload: PathBuf,
        #[command(flatten)]
        resize: Resize,
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        /// A machine that was down or cut off, and in which seconds of the traffic, as in 4:5-20.
        #[arg(long = "outage", value_name = "MACHINE:FROM-TO")]
        outages: Vec<Outage>,
        /// Prints one JSON object instead of the table.
        // Off by default. It gives a report that a program can parse; no gain was measured. It is
        // off because people read tables better. Turn it on to compare runs. No journal entry.
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct Share {
    #[arg(value_name = "WORKLOAD.toml")]
    workload: PathBuf,
    #[command(flatten)]
    resize: Resize,
    /// A line of HOST or HOST:PORT for each machine, the same on all of them.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This machine's line, counted from 0.
    #[arg(long, value_name = "I")]
    index: usize,
    /// The folder of this machine's keys, configs, data and logs.
    #[arg(long, value_name = "D", default_value = "ledgerpost-fleet")]
    dir: PathBuf,
}

impl Share {
    fn load(&self) -> Result<(Workload, Hosts)> {
        Ok((self.resize.load(&self.workload)?, Hosts::load(&self.hosts, self.index)?))
    }
}

pub fn run(command: Command) -> Result<()> {
    let moment = |at: u32| SystemTime::UNIX_EPOCH + Duration::from_secs(at.into());
    match command {
        Command::Up { share, at, impair, settings } => {
            let ((workload, hosts), binary) = (share.load()?, std::env::current_exe()?);
            let cluster = fleet::open(&binary, &share.dir, &workload, &hosts, impair, &settings)?;
            crate::cluster::supervise_with(cluster, async |cluster| {
                let took = fleet::start(cluster, &hosts, moment(at)).await?;
                println!("ready after {took:.1?}");
                Ok(true)
            })
        }
        Command::Drive { share, at, heal_at, read_one_in, one_sender } => {
            let (workload, hosts) = share.load()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let drive = fleet::drive(
                &share.dir,
                workload,
                &hosts,
                moment(at),
                heal_at.map(|at| Heal { at: moment(at), read_one_in }),
                one_sender,
            );
            let part = runtime.block_on(drive)?;
            Ok(std::io::stdout().write_all(&part.encode())?)
        }
        Command::Merge { workload, resize, parts, outages, json } => {
            let read = |path: &PathBuf| Part::decode(&std::fs::read(path)?);
            // A machine that failed leaves an empty or broken part, which counts as missing.
            let usable = |path: &PathBuf| {
                read(path).inspect_err(|error| eprintln!("{}: {error}", path.display())).ok()
            };
            let parts = parts.iter().filter_map(usable).collect();
            let report = fleet::merge(&resize.load(&workload)?, parts, &outages)?;
            println!("{}", report.render(json));
            ensure!(report.violations.is_empty(), "the run broke a promise; see its violations");
            ensure!(report.unobserved.0.is_empty(), "not every promise could be checked");
            Ok(())
        }
    }
}
