//! `ledgerpost admin-token`.

use anyhow::Result;
use node::files::read_key;

use super::invitation_file::give_to;
use super::print::say;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Sets the token that its file has now, in place of a random one. It always does so for an api.token that has changed.
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { keep, target }: Args) -> Result<()> {
    let config = target.local_config()?;
    let key = config.resolve(&config.key);
    let set = config.api.set_admin_token(&config.home, &read_key(&key)?, keep);
    // Root may have written them.
    let token = config.resolve(&config.api.token_file);
    let files = [users::USERS_FILE, users::USERS_KEY_FILE].map(|it| config.home.join(it));
    for file in files.iter().chain([&token]).filter(|it| it.exists()) {
        give_to(file, &key.metadata()?)?;
    }
    set?;
    match config.api.token {
        Some(_) => say!(
            "api.token is now the admin token. If the node runs with another, send it SIGHUP."
        )?,
        None => say!(
            "The admin token is in {}. A running node follows within five seconds.",
            token.display()
        )?,
    }
    Ok(())
}
