//! `ledgerpost invite`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::Identity;
use membership::Allowance;

use super::address;
use super::invitation_file::{InvitationFile, ensure_absent};
use super::print::say;

#[derive(clap::Args)]
pub struct Args {
    /// Your own name for the invitee, by which you can revoke it.
    #[arg(value_parser = name)]
    name: String,
    /// Your own invitation.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// How many nodes it may admit, with those of its own invitees.
    #[arg(long, value_name = "N", default_value_t = 8)]
    nodes: u32,
    /// How many operators it covers, itself included. Above 1, it can invite others.
    #[arg(long, value_name = "N", default_value_t = 1)]
    operators: u32,
    /// A node to join through. May be repeated [default: those in your invitation]
    #[arg(long, value_name = "HOST:PORT", value_parser = address::parse)]
    bootstrap: Vec<String>,
    /// The file to write [default: NAME.json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

fn name(text: &str) -> Result<String> {
    let plain = text.chars().all(|it| it.is_alphanumeric() || "-_.@".contains(it));
    ensure!(plain && (1..=64).contains(&text.len()), "use up to 64 letters, digits and - _ . @");
    Ok(text.to_owned())
}

pub fn run(args: Args) -> Result<()> {
    let Args { name, from, nodes, operators, bootstrap, out } = args;
    let out = out.unwrap_or_else(|| format!("{name}.json").into());
    ensure_absent(&out)?;
    ensure!(durable::folder_of(&out).is_dir(), "the folder of {} does not exist", out.display());
    let (invitation, left) = InvitationFile::update(&from, |own| {
        ensure!(!own.invitees.contains_key(&name), "you invited {name} before; choose a new name");
        let bootstrap = if bootstrap.is_empty() { &own.invitation.bootstrap } else { &bootstrap };
        let (bootstrap, key) = (bootstrap.clone(), Identity::from_seed(node::files::random()));
        let invitation = own.invitation.invite(key, Allowance { operators, nodes }, bootstrap);
        let left = own.invitation.remaining();
        let invitation = invitation.with_context(|| describe(left))?;
        own.invitees.insert(name.clone(), invitation.chain().clone());
        Ok((invitation, left))
    })?;
    InvitationFile::create(&out, invitation)?;
    say!("Wrote {} for {name}; {}.", out.display(), describe(left))?;
    say!("It holds a private key: send it privately, then delete your copy. Its holder runs:")?;
    Ok(say!("  ledgerpost join {} --address HOST:PORT --store 100GB", out.display())?)
}

fn describe(Allowance { operators, nodes }: Allowance) -> String {
    format!("you have {operators} operators and {nodes} nodes left to give")
}
