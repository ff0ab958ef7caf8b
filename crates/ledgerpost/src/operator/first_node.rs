//! The ticket with which one node, once, begins a network's directory.
//!
//! `found` writes it and `join` uses it up. It is no part of an invitation, since those are copied
//! and restored, and a second beginning would be a second network under the same charter.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use base::NetworkId;
use node::files::{read_json, write_json};
use serde::{Deserialize, Serialize};

use super::address;

pub const FILE: &str = "first-node.json";

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub network: NetworkId,
    /// Where the first node may be.
    pub addresses: Vec<String>,
}

impl Ticket {
    pub fn write(&self, folder: &Path) -> Result<()> {
        write_json(&folder.join(FILE), self)
    }

    /// Uses up the ticket in `folder`, if there is one for a node of `network` at `own`. One that
    /// has `nobody_else` to join through may be anywhere.
    pub fn take(
        folder: &Path,
        network: NetworkId,
        own: SocketAddr,
        nobody_else: bool,
    ) -> Result<bool> {
        let path = folder.join(FILE);
        let Ok(ticket) = read_json::<Self>(&path) else { return Ok(false) };
        let is_own = |name: &String| address::resolve(name).is_ok_and(|it| it == own);
        if ticket.network != network || !(nobody_else || ticket.addresses.iter().any(is_own)) {
            return Ok(false);
        }
        // Of two that race for it, only one can remove it.
        match std::fs::remove_file(&path).and_then(|()| durable::sync_name(&path)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            removed => {
                removed.map(|()| true).with_context(|| format!("cannot remove {}", path.display()))
            }
        }
    }
}
