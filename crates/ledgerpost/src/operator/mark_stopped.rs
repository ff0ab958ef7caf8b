//! `ledgerpost mark-stopped`.

use anyhow::{Result, ensure};
use node::Config;

use super::print::say;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { target }: Args) -> Result<()> {
    ensure!(!target.is_remote(), "this needs the node's files; give --config");
    let config = Config::load(&target.config_path()?)?;
    Ok(match node::mark_stopped(&config.resolve(&config.data))? {
        true => say!("Marked. The store can resume after a reboot, or on another machine."),
        false => say!("There is no note to keep. A store will catch up when it next starts."),
    }?)
}
