//! An operator's one file: the invitation that it was sent, and whom it has invited since.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use membership::{Chain, Directory, Invitation};
use node::files::{read_json, write_json};
use node::{Config, known};
use serde::{Deserialize, Serialize};

/// An invitation learns of nodes to join through, up to this many, and passes them on.
pub const MAX_BOOTSTRAP: usize = 8;

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct InvitationFile {
    format: u32,
    pub invitation: Invitation,
    /// By the names given to `invite`. These hold no secret.
    pub invitees: BTreeMap<String, Chain>,
}

impl InvitationFile {
    pub fn create(path: &Path, invitation: Invitation) -> Result<()> {
        ensure_absent(path)?;
        write_json(path, &Self { format: FORMAT, invitation, invitees: BTreeMap::new() })
    }

    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = read_json(path).context("expected an invitation")?;
        let name = path.display();
        ensure!(file.format == FORMAT, "{name} has format {}; upgrade Ledgerpost", file.format);
        file.invitation.verify().with_context(|| format!("{name} is not a valid invitation"))?;
        Ok(file)
    }

    /// Adds the invitees that this file is too old to name, but whose stores `node` knows. Returns those stores.
    pub fn catch_up(&mut self, node: Option<&Config>) -> Directory {
        let network = self.invitation.charter.network();
        let directory = node.and_then(|it| known::stores(it, network).ok()?).unwrap_or_default();
        for chain in self.invitation.recall_invitees(&directory) {
            if !self.invitees.values().any(|it| *it == chain) {
                let name = format!("unnamed-{:.16}", chain.operator().to_string());
                self.invitees.insert(name, chain);
            }
        }
        directory
    }

    /// Saves what `change` does before its result can be used, so no serial is handed out twice.
    pub fn update<T>(path: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let path =
            path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
        // The file is replaced at each save, so the lock is on its folder.
        let folder = File::open(durable::folder_of(&path))?;
        folder.lock()?;
        let (mut file, owner) = (Self::read(&path)?, path.metadata()?);
        let result = change(&mut file)?;
        write_json(&path, &file)
            .context("an invitation counts its uses, so it must be writable")?;
        give_to(&path, &owner)?;
        Ok(result)
    }
}

pub fn ensure_absent(path: &Path) -> Result<()> {
    ensure!(
        !durable::exists(path)?,
        "{} exists already; move it, or choose another place",
        path.display()
    );
    Ok(())
}

/// Under `sudo`, makes a file that root wrote belong to the user who is to read it.
pub fn give_to(path: &Path, owner: &std::fs::Metadata) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        chown(path, Some(owner.uid()), Some(owner.gid()))
            .with_context(|| format!("cannot set the owner of {}", path.display()))?;
    }
    Ok(())
}
