//! Keeps the users on disk, and notices a backup that was put in their place.
//!
//! `users.json` is one JSON object with every user, and then a line for each change since. It is
//! written anew when the node starts or stops, and when the changes outnumber the users.
//!
//! Two files in the data folder guard against a backup. `revoked-tokens` has a hash a line, so a
//! token stays revoked unless that folder goes back too. `users-written` has the time at which the
//! file system last saw this node change `users.json`, which no copy of that file can carry.
//!
//! If `users.json` is a copy, and those two are copies or missing, nothing knows which tokens were
//! revoked. Then none works until the operator confirms the users.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::users::Profile;
use crate::json;

pub const FILE: &str = "users.json";
const REVOKED: &str = "revoked-tokens";
const WRITTEN: &str = "users-written";
const FORMAT: u32 = 1;
/// The newest of these are kept.
const MAX_REVOKED: usize = 100_000;
/// Reading the clock, making a file and naming it may be this many seconds apart.
const SLACK: u64 = 5;

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub profile: Profile,
    pub token_hash: String,
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    format: u32,
    users: Vec<Account>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    restored: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    suspended: bool,
    /// In seconds since 1970. A file that was made later is a copy.
    written: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Put(Account),
    Remove(String),
}

pub struct UserFile {
    path: PathBuf,
    data: PathBuf,
    /// By name, in lower case.
    accounts: BTreeMap<String, Account>,
    /// Lines after the snapshot. `None` if the file is missing or may end in a torn one.
    changes: Option<usize>,
    /// Something else has put the file there, and the operator has yet to look through it.
    restored: bool,
    /// And it may hold tokens that were revoked since.
    suspended: bool,
}

impl UserFile {
    pub fn open(home: &Path, data: &Path) -> Result<Self> {
        let (path, data, accounts) = (home.join(FILE), data.to_owned(), BTreeMap::new());
        let mut file =
            Self { path, data, accounts, changes: None, restored: false, suspended: false };
        if !file.path.try_exists()? {
            return Ok(file);
        }
        let written = file.load()?;
        let is_noted = file.has_own_note();
        file.suspended |= !is_noted && written.is_some_and(|at| was_made_after(&file.path, at));
        let revoked = file.revoked().with_context(|| format!("cannot read {REVOKED}"))?;
        let count = file.accounts.len();
        file.accounts.retain(|_, account| !revoked.contains(&account.token_hash));
        let revived = count - file.accounts.len();
        if revived > 0 {
            tracing::warn!(revived, "{FILE} has tokens that were revoked since; they stay revoked");
        }
        let is_foreign = file.is_foreign()?;
        file.restored |= is_foreign || file.suspended;
        if file.restored {
            tracing::warn!("{}", client::USERS_RESTORED);
        }
        // A full disk must not keep the node from starting.
        if (is_foreign || !is_noted || revived > 0 || file.changes != Some(0))
            && let Err(error) = file.rewrite()
        {
            tracing::warn!(%error, "cannot write {FILE}");
        }
        Ok(file)
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = &Account> {
        self.accounts.values()
    }

    pub fn get(&self, name: &str) -> Option<&Account> {
        self.accounts.get(&name.to_ascii_lowercase())
    }

    pub fn is_restored(&self) -> bool {
        self.restored
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended
    }

    /// Takes the operator's word that the users are right.
    pub fn confirm(&mut self) -> io::Result<()> {
        let was = (self.restored, self.suspended);
        (self.restored, self.suspended) = (false, false);
        self.rewrite().inspect_err(|_| (self.restored, self.suspended) = was)
    }

    /// Leaves one plain JSON object, as other programs expect.
    pub fn compact(&mut self) -> io::Result<()> {
        // Somebody may have put another file there, which the next start must see.
        if self.changes.is_some_and(|changes| changes > 0) && !self.is_foreign()? {
            self.rewrite()
        } else {
            Ok(())
        }
    }

    /// Makes `change` once it is on disk.
    pub fn save(&mut self, change: Change) -> io::Result<()> {
        if self.changes.is_none_or(|changes| changes > self.accounts.len().max(64)) {
            self.rewrite()?;
        }
        if let Change::Remove(name) = &change {
            let hash = &self.get(name).expect("the caller has found it").token_hash;
            // The leading break ends any line that a crash tore.
            append(&self.data.join(REVOKED), &format!("\n{hash}"))?;
        }
        let changes = self.changes.take();
        append(&self.path, &(json::encode(&change) + "\n"))?;
        self.changes = changes.map(|changes| changes + 1);
        self.apply(change);
        self.note_written();
        Ok(())
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Put(it) => self.accounts.insert(it.profile.name.to_ascii_lowercase(), it),
            Change::Remove(name) => self.accounts.remove(&name.to_ascii_lowercase()),
        };
    }

    /// Returns when the snapshot was written, if it says.
    fn load(&mut self) -> Result<Option<u64>> {
        let text = durable::read_text(&self.path)?;
        let mut values = serde_json::Deserializer::from_str(&text).into_iter();
        let Snapshot { format, users, restored, suspended, written } =
            values.next().context("it is empty")??;
        ensure!(format == FORMAT, "its format is {format}, not {FORMAT}");
        users.into_iter().for_each(|account| self.apply(Change::Put(account)));
        (self.restored, self.suspended, self.changes) = (restored, suspended, Some(0));
        for line in
            text[values.byte_offset()..].split_inclusive('\n').filter(|it| !it.trim().is_empty())
        {
            self.changes = None;
            match serde_json::from_str(line) {
                Ok(change) => self.apply(change),
                // A crash tore it, so it was never confirmed.
                Err(_) if !line.ends_with('\n') => {}
                Err(error) => {
                    return Err(error).context("a change after the list of users is damaged");
                }
            }
        }
        Ok(written)
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let users = self.accounts.values().cloned().collect();
        let (restored, suspended, written) =
            (self.restored, self.suspended, seconds(SystemTime::now()));
        let snapshot = Snapshot { format: FORMAT, users, restored, suspended, written };
        self.changes = None;
        durable::write_private(&self.path, (json::encode(&snapshot) + "\n").as_bytes())?;
        self.changes = Some(0);
        self.note_written();
        Ok(())
    }

    fn revoked(&self) -> io::Result<HashSet<String>> {
        let path = self.data.join(REVOKED);
        let text = if path.try_exists()? { fs::read(&path)? } else { Vec::new() };
        let text = String::from_utf8_lossy(&text);
        let hashes: Vec<_> = text.split_whitespace().collect();
        let kept = &hashes[hashes.len().saturating_sub(MAX_REVOKED)..];
        if hashes.len() > 2 * MAX_REVOKED {
            durable::write_private(&path, kept.join("\n").as_bytes())?;
        }
        Ok(kept.iter().map(|&hash| hash.to_owned()).collect())
    }

    /// Whether the data folder has the note that this node wrote, and not a copy of it.
    fn has_own_note(&self) -> bool {
        let path = self.data.join(WRITTEN);
        let noted = || fs::read_to_string(&path).ok()?.split_once('.')?.0.parse().ok();
        noted().is_some_and(|at| !was_made_after(&path, at))
    }

    fn is_foreign(&self) -> io::Result<bool> {
        let file = self.path.metadata()?;
        Ok(match fs::read_to_string(self.data.join(WRITTEN)) {
            Ok(written) => written != change_time(&file),
            // Most ways to copy a file keep the time of its contents.
            Err(_) => {
                self.note_written();
                file.ctime() - file.mtime() > SLACK as i64
            }
        })
    }

    /// If this fails, the next start only warns for nothing.
    fn note_written(&self) {
        let note = || {
            let file = OpenOptions::new()
                .create(true)
                .truncate(false)
                .write(true)
                .open(self.data.join(WRITTEN));
            let mut file = file?;
            file.write_all(change_time(&self.path.metadata()?).as_bytes())?;
            file.sync_data()
        };
        note().unwrap_or_else(|error| tracing::warn!(%error, "cannot write {WRITTEN}"));
    }
}

/// A file's birth outlasts a rename, an append and a change of owner, but not a copy.
fn was_made_after(path: &Path, at: u64) -> bool {
    let born = path.metadata().and_then(|file| file.created());
    born.ok().and_then(seconds).is_some_and(|born| born.saturating_sub(at) > SLACK)
}

fn seconds(time: SystemTime) -> Option<u64> {
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

/// Of one length, so that it can be written in place.
fn change_time(file: &fs::Metadata) -> String {
    format!("{:020}.{:09}\n", file.ctime(), file.ctime_nsec())
}

fn append(path: &Path, text: &str) -> io::Result<()> {
    let is_new = !path.try_exists()?;
    let mut file = File::options().create(true).append(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()?;
    if is_new { durable::sync_name(path) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(name: &str) -> Change {
        let profile = Profile { name: name.into(), ..Profile::default() };
        Change::Put(Account { profile, token_hash: format!("{:064x}", fastrand::u64(..)) })
    }

    fn names(file: &UserFile) -> Vec<String> {
        file.accounts().map(|account| account.profile.name.clone()).collect()
    }

    #[test]
    fn changes_survive_restarts_and_torn_lines_and_cost_little_to_write() {
        let (home, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let open = || UserFile::open(home.path(), home.path()).unwrap();
        let (mut file, mut rewrites) = (open(), 0);
        for round in 1..=400 {
            let name = format!("u{}", rng.u8(..50));
            file.save(if file.get(&name).is_some() { Change::Remove(name) } else { put(&name) })
                .unwrap();
            rewrites += usize::from(file.changes == Some(1));
            if round % 100 == 0 {
                append(&file.path, r#"{"put":{"prof"#).unwrap();
                file.note_written();
                let reopened = open();
                assert_eq!((names(&reopened), reopened.restored), (names(&file), false));
                file = reopened;
            }
        }
        assert_eq!(rewrites, 8);
    }
}
