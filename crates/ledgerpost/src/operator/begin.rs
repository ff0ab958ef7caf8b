//! `ledgerpost begin`.

use anyhow::{Result, ensure};
use membership::Charter;
use node::files::read_json;
use node::{Config, known};

use super::invitation_file::give_to;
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
    let charter: Charter = read_json(&config.resolve(&config.charter))?;
    let founding = known::begin_again(&config, charter.network())?;
    give_to(&founding, &config.home.metadata()?)?;
    Ok(say!("The node will begin the network when it next starts. Restart it if it is running.")?)
}
