//! An operator's one file: the invitation that it was sent, and whom it has invited since.
//!
//! Each use also leaves a note in a folder beside the file, which restoring a backup does not undo.
//! A file that was used and has no such folder may be an old copy, whose next serials are taken.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use base::OperatorId;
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

/// The note of one use. It holds no secret.
#[derive(Serialize, Deserialize)]
struct Use {
    operator: OperatorId,
    admitted: u32,
    /// Those that it added.
    invitees: BTreeMap<String, Chain>,
}

impl Use {
    fn folder(invitation: &Path) -> std::io::Result<PathBuf> {
        Ok(invitation.canonicalize()?.with_added_extension("uses"))
    }

    /// Those that can be read. The invitation does not need any.
    fn all_of(invitation: &Path) -> impl Iterator<Item = Self> {
        let entries = Self::folder(invitation).and_then(|it| it.read_dir()).into_iter().flatten();
        entries.filter_map(|it| read_json(&it.ok()?.path()).ok())
    }

    fn write(&self, invitation: &Path, owner: &std::fs::Metadata) -> Result<()> {
        let folder = Self::folder(invitation)?;
        durable::create_folder(&folder)?;
        give_to(&folder, owner)?;
        let path = folder.join(format!("{:016x}", fastrand::u64(..)));
        write_json(&path, self)?;
        give_to(&path, owner)
    }
}

impl InvitationFile {
    pub fn create(path: &Path, invitation: Invitation) -> Result<()> {
        ensure_absent(path)?;
        write_json(path, &Self { format: FORMAT, invitation, invitees: BTreeMap::new() })
    }

    pub fn read(path: &Path) -> Result<Self> {
        let mut file: Self = read_json(path).context("expected an invitation")?;
        let name = path.display();
        ensure!(file.format == FORMAT, "{name} has format {}; upgrade Ledgerpost", file.format);
        file.invitation.verify().with_context(|| format!("{name} is not a valid invitation"))?;
        let operator = file.invitation.operator();
        for Use { admitted, invitees, .. } in Use::all_of(path).filter(|it| it.operator == operator)
        {
            file.invitation.recall_nodes(admitted);
            for (name, chain) in invitees {
                if let Some(chain) = file.invitation.recall_invitee(&chain) {
                    file.name_invitee(Some(name), chain);
                }
            }
        }
        Ok(file)
    }

    /// Does nothing if the invitee has a name already.
    fn name_invitee(&mut self, name: Option<String>, chain: Chain) {
        if !self.invitees.values().any(|it| *it == chain) {
            let name = name.filter(|it| !self.invitees.contains_key(it));
            let unnamed = || format!("unnamed-{:.16}", chain.operator().to_string());
            self.invitees.insert(name.unwrap_or_else(unnamed), chain);
        }
    }

    /// Adds the uses that this file is too old to have counted, but whose stores `node` knows. Returns those stores.
    pub fn catch_up(&mut self, node: Option<&Config>) -> Directory {
        let network = self.invitation.charter.network();
        let directory = node.and_then(|it| known::stores(it, network).ok()?).unwrap_or_default();
        for chain in self.invitation.recall(&directory) {
            self.name_invitee(None, chain);
        }
        directory
    }

    /// What to tell the holder of a file that may not know of its later uses.
    pub fn doubt(&self, path: &Path) -> Result<Option<String>> {
        let is_used = self.invitation.admitted() > 0 || !self.invitees.is_empty();
        let folder = Use::folder(path)?;
        Ok((is_used && !durable::exists(&folder)?).then(|| {
            format!(
                "{} has been used, but the notes of its uses are missing, so it may be an old copy. Put the folder {folder} back, \
                from where the invitation was last used. If you are sure that this is its latest copy, run `mkdir {folder}`",
                path.display(),
                folder = folder.display()
            )
        }))
    }

    /// Saves what `change` does before its result can be used, so no serial is handed out twice.
    /// It refuses a file in [doubt](Self::doubt), unless the caller `has_other_count` of its uses.
    pub fn update<T>(
        path: &Path,
        has_other_count: bool,
        change: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let path =
            path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
        // The file is replaced at each save, so the lock is on its folder.
        let _lock = lock_folder(durable::folder_of(&path))?;
        let (mut file, owner) = (Self::read(&path)?, path.metadata()?);
        let doubt = file.doubt(&path)?;
        match doubt {
            Some(doubt) if !has_other_count => bail!(doubt),
            Some(_) => eprintln!(
                "warning: {} has no notes of its uses, so this may give out serials again",
                path.display()
            ),
            None => {}
        }
        let earlier = file.invitees.clone();
        let result = change(&mut file)?;
        write_json(&path, &file)
            .context("an invitation counts its uses, so it must be writable")?;
        give_to(&path, &owner)?;
        // A new folder of notes would pass the file off as the latest copy.
        if doubt.is_some() {
            return Ok(result);
        }
        let Self { invitation, mut invitees, .. } = file;
        invitees.retain(|name, _| !earlier.contains_key(name));
        let note =
            Use { operator: invitation.operator(), admitted: invitation.admitted(), invitees };
        // The serials are spent by now, so failing would only lose them.
        if let Err(error) = note.write(&path, &owner) {
            eprintln!("warning: {error:#}; back {} up again", path.display());
        }
        Ok(result)
    }
}

/// Waits for any other command that has locked it. The lock lasts as long as the result.
pub fn lock_folder(path: &Path) -> Result<File> {
    let lock = || File::open(path).and_then(|folder| folder.lock().map(|()| folder));
    lock().with_context(|| format!("cannot lock {}", path.display()))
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
