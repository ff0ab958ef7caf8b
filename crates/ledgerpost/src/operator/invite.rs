//! `ledgerpost invite`.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::Identity;
use membership::{Allowance, Directory, Invitation};
use node::{Address, Config};

use super::invitation_file::{InvitationFile, MAX_BOOTSTRAP, ensure_absent};
use super::print::say;
use super::target::config_path;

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
    /// A node to join through. May be repeated [default: those in your invitation, and stores that your node knows]
    #[arg(long, value_name = "HOST:PORT")]
    bootstrap: Vec<Address>,
    /// Your node's config [env: LEDGERPOST_CONFIG] [default: node.toml, then the package's]
    #[arg(long, value_name = "FILE", conflicts_with = "bootstrap")]
    config: Option<PathBuf>,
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
    let Args { name, from, nodes, operators, bootstrap, config, out } = args;
    let is_node_named = config.is_some();
    let node = match config {
        Some(path) => Some(Config::load(&path)?),
        // An invitation needs no node.
        None => config_path(None).and_then(|path| Config::load(&path)).ok(),
    };
    let out = out.unwrap_or_else(|| format!("{name}.json").into());
    ensure_absent(&out)?;
    ensure!(durable::folder_of(&out).is_dir(), "the folder of {} does not exist", out.display());
    let unwritten = || format!("cannot write {}", out.display());
    // It is written before its serials are counted, and gets its name only after that. An empty file holds the name.
    let folder = tempfile::tempdir_in(durable::folder_of(&out)).with_context(unwritten)?;
    let draft = folder.path().join("draft");
    let (left, placeholder) = InvitationFile::update(&from, is_node_named, |own| {
        let directory = own.catch_up(node.as_ref());
        ensure!(!own.invitees.contains_key(&name), "you invited {name} before; choose a new name");
        let bootstrap = match &bootstrap[..] {
            [] => ways_in(&own.invitation, &directory),
            given => given.iter().map(Address::to_string).collect(),
        };
        let key = Identity::from_seed(node::files::random());
        let invitation = own.invitation.invite(key, Allowance { operators, nodes }, bootstrap);
        let left = own.invitation.remaining();
        let invitation = invitation.with_context(|| describe(left))?;
        own.invitees.insert(name.clone(), invitation.chain().clone());
        InvitationFile::create(&draft, invitation).with_context(unwritten)?;
        File::create_new(&out).with_context(unwritten)?;
        Ok((left, tempfile::TempPath::try_from_path(&out)?))
    })?;
    fs::rename(draft, placeholder.keep()?).with_context(unwritten)?;
    durable::sync_name(&out).with_context(unwritten)?;
    say!("Wrote {} for {name}; {}.", out.display(), describe(left))?;
    say!("It holds a private key: send it privately, then delete your copy. Its holder runs:")?;
    Ok(say!("  ledgerpost join {} --store 100GB", out.display())?)
}

/// The inviter's own addresses, and stores of different operators, so that an invitation outlasts any
/// one of them. Its own take half the room at most, or later invitees would all inherit the same.
fn ways_in(own: &Invitation, directory: &Directory) -> Vec<String> {
    let mut stores: Vec<_> = directory.stores().collect();
    fastrand::shuffle(&mut stores);
    let by_operator: base::Map<_, _> =
        stores.iter().map(|it| (it.operator_seat(), it.address)).collect();
    let (older, newer) =
        own.bootstrap.split_at(own.bootstrap.len().saturating_sub(MAX_BOOTSTRAP / 2));
    let listed = by_operator.values().map(ToString::to_string);
    let all: base::Set<_> =
        newer.iter().cloned().chain(listed).chain(older.iter().cloned()).collect();
    all.into_iter().take(MAX_BOOTSTRAP).collect()
}

fn describe(Allowance { operators, nodes }: Allowance) -> String {
    format!("you have {operators} operators and {nodes} nodes left to give")
}
