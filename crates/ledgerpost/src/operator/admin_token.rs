//! `ledgerpost admin-token`.

use std::time::{Duration, Instant};

use anyhow::Result;
use client::{Code, Error};
use node::files::read_key;

use super::invitation_file::give_to;
use super::print::say;
use super::target::Target;

/// For a running node to find the token in its files, and for the network to store that.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// Sets the token that its file has now, in place of a random one. It always does so for an api.token that has changed.
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { keep, target }: Args) -> Result<()> {
    let config = target.local_config()?;
    let key = config.resolve(&config.key);
    let data = config.resolve(&config.data);
    let set = config.api.set_admin_token((&config.home, &data), &read_key(&key)?, keep);
    // Root may have written them.
    let token = config.resolve(&config.api.token_file);
    let files = [users::USERS_FILE, users::USERS_KEY_FILE].map(|it| config.home.join(it));
    for file in files.iter().chain([&token]).filter(|it| it.exists()) {
        give_to(file, &key.metadata()?)?;
    }
    let may_change_secret = set?;
    match config.api.token {
        Some(_) => say!(
            "api.token is now the admin token. If the node runs with another, send it SIGHUP."
        )?,
        None => say!("The admin token is in {}.", token.display())?,
    }
    say!("If the old one has leaked, check `ledgerpost sibling list` and `ledgerpost user list`.")?;
    if config.api.token.is_some() || !is_stored(&target).await {
        eprintln!(
            "warning: the network may not have that yet. Until the node runs with it and its health has no warning, \
            a restore could revive the old token"
        );
    }
    if may_change_secret {
        eprintln!("warning: {}", client::SECRET_CHANGED);
    }
    Ok(())
}

/// Whether the node runs, has followed its files, and has had the network store the change.
async fn is_stored(target: &Target) -> bool {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        let Ok(endpoint) = target.endpoint() else { break };
        match tokio::time::timeout(PATIENCE, endpoint.status()).await {
            Ok(Ok(status)) if status.other.get("revocations_owed") == Some(&false.into()) => {
                return true;
            }
            Ok(Ok(_)) => {}
            Ok(Err(Error::Refused(it))) if it.code == Code::Unauthorized => {}
            _ => break,
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    false
}
