//! `ledgerpost begin`.

use anyhow::Result;
use membership::Charter;
use node::files::read_json;
use node::known;

use super::invitation_file::give_to;
use super::print::say;
use super::target::Target;

pub fn run(target: Target) -> Result<()> {
    let config = target.local_config()?;
    let charter: Charter = read_json(&config.resolve(&config.charter))?;
    let founding = known::begin_again(&config, charter.network())?;
    give_to(&founding, &config.home.metadata()?)?;
    Ok(say!("The node will begin the network when it next starts. Restart it if it is running.")?)
}
