//! `ledgerpost metrics-token`.

use anyhow::Result;
use node::files::read_key;

use super::print::say;
use super::target::{Target, admin_token};

pub fn run(target: Target) -> Result<()> {
    let config = target.local_config()?;
    let (identity, admin) = (read_key(&config.resolve(&config.key))?, admin_token(&config)?);
    Ok(say!("{}", users::metrics_token(&identity, &users::Token(admin)).0)?)
}
