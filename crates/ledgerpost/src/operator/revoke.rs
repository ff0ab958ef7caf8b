//! `ledgerpost revoke`.

use std::path::PathBuf;

use anyhow::{Result, bail};

use super::invitation_file::InvitationFile;
use super::print::say;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The name that you gave to `invite`.
    name: String,
    /// Your own invitation.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { name, from, target }: Args) -> Result<()> {
    let mut own = InvitationFile::read(&from)?;
    own.catch_up(target.local_config().ok().as_ref());
    let Some(invitee) = own.invitees.get(&name) else {
        let names: Vec<_> = own.invitees.keys().collect();
        let doubt = own.doubt(&from)?.map(|it| format!(". {it}")).unwrap_or_default();
        bail!("{} has not invited {name:?}; its invitees are {names:?}{doubt}", from.display());
    };
    target.endpoint()?.revoke_invitation(&own.invitation.revoke(invitee)?).await?;
    Ok(say!(
        "Revoked {name} and all below it. Its nodes are strangers now, and other stores take over its copies."
    )?)
}
