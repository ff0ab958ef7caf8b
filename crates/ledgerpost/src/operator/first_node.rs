//! The ticket with which one node, once, begins a network's directory.
//!
//! `found` writes it and `join` uses it up. It is no part of an invitation, since those are copied
//! and restored, and a second beginning would be a second network under the same charter.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base::NetworkId;
use durable::Birth;
use node::Address;
use node::files::read_json;
use serde::{Deserialize, Serialize};

use super::address;

pub const FILE: &str = "first-node.json";

#[derive(Serialize, Deserialize)]
struct Ticket {
    network: NetworkId,
    /// Where the first node may be.
    addresses: Vec<Address>,
    /// Of its own file, since a copy may outlast its use.
    birth: Birth,
}

pub fn write(path: &Path, network: NetworkId, addresses: Vec<Address>) -> Result<()> {
    let fill = |file: &mut File| {
        let birth = Birth::of(&file.metadata()?);
        Ok(serde_json::to_writer_pretty(file, &Ticket { network, addresses, birth })?)
    };
    durable::replace(path, fill).with_context(|| format!("cannot write {}", path.display()))
}

/// A ticket that has been found, and is yet to be used.
pub struct Found {
    path: PathBuf,
    is_original: bool,
}

/// Whether `folder` has a ticket of `network` that is yet to be used.
pub fn is_unused(folder: &Path, network: NetworkId) -> bool {
    read_json::<Ticket>(&folder.join(FILE)).is_ok_and(|it| it.network == network)
}

/// The ticket in `folder`, if there is one for a node of `network` at `own`. One that has
/// `nobody_else` to join through may be anywhere.
pub fn find(
    folder: &Path,
    network: NetworkId,
    own: SocketAddr,
    nobody_else: bool,
) -> Option<Found> {
    let path = folder.join(FILE);
    let ticket = read_json::<Ticket>(&path).ok()?;
    let is_own = |name: &Address| address::resolve(name).is_ok_and(|it| it == own);
    let fits = ticket.network == network && (nobody_else || ticket.addresses.iter().any(is_own));
    fits.then(|| Found { is_original: ticket.birth.is_at(&path), path })
}

impl Found {
    pub fn ensure_original(&self) -> Result<()> {
        ensure!(
            self.is_original,
            "{} is a copy, so the network may have begun since. Delete it, and give --first only if \
             the network has never run",
            self.path.display()
        );
        Ok(())
    }

    /// Of two that race for it, only one is told that it has it.
    pub fn take(self) -> Result<bool> {
        let path = &self.path;
        match std::fs::remove_file(path).and_then(|()| durable::sync_name(path)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            removed => {
                removed.map(|()| true).with_context(|| format!("cannot remove {}", path.display()))
            }
        }
    }
}
