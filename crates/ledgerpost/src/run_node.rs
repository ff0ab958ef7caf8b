//! `ledgerpost node`.

use std::io::IsTerminal;
use std::path::PathBuf;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    #[command(flatten)]
    pub log: Log,
}

#[derive(clap::Args)]
pub struct Log {
    /// What to log: a level, then levels for single modules, as in `info,mesh=debug`.
    #[arg(long, env = "LEDGERPOST_LOG", value_name = "FILTER", default_value = "info")]
    log: Targets,
    /// Logs one JSON object a line.
    // Off by default. It gives fields that a collector can index; no gain was measured. It is off
    // because people read plain lines better. Turn it on if a program reads the log. No journal
    // entry.
    #[arg(long)]
    log_json: bool,
}

impl Log {
    /// Sends this process's log to standard error.
    pub fn start(self) {
        let lines = tracing_subscriber::fmt::layer()
            .with_writer(std::io::stderr)
            .with_ansi(std::io::stderr().is_terminal())
            .log_internal_errors(false);
        let lines = if self.log_json { lines.json().boxed() } else { lines.boxed() };
        let level = self.log.default_level().unwrap_or(tracing::Level::INFO.into());
        let filter = self.log.with_default(level);
        tracing_subscriber::registry().with(lines).with(filter).init();
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.log.start();
    crate::large_pages::advise();
    lab::cluster::serve(node::Config::load(&args.config)?)
}
