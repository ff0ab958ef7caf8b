//! `ledgerpost node`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    anyhow::bail!("cannot run {}: this build has no node yet", args.config.display())
}
