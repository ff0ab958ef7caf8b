//! `ledgerpost mark-stopped`.

use anyhow::Result;

use super::print::say;
use super::target::Target;

pub fn run(target: Target) -> Result<()> {
    let config = target.local_config()?;
    Ok(match node::mark_stopped(&config.resolve(&config.data))? {
        true => say!("Marked. The store can resume after a reboot, or on another machine."),
        false => say!("There is no note to keep. A store will catch up when it next starts."),
    }?)
}
