//! What the data folder knows about the users, which a backup of `users.json` cannot.
//!
//! `revoked-tokens` has a hash a line. The first line of `users-written` is the time at which the
//! file system last saw this node change `users.json`. The second is a [`Seal`], which says for which
//! versions of that file the list of hashes is whole.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use base::{NodeId, Set};
use durable::Birth;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::mark::Mark;
use crate::json;

const REVOKED: &str = "revoked-tokens";
const NOTE: &str = "users-written";
/// In place of the time, while this node changes the file.
const CHANGING: &str = "00000000000000000000.000000000";
/// The newest of these are kept.
const MAX_REVOKED: usize = 100_000;
/// Room for about a thousand revocations on a full disk.
const RESERVE: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
struct Seal {
    birth: Birth,
    /// The list has every token that was revoked since any `users.json` of this era was written.
    era: String,
    /// The list is at least this long.
    listed_bytes: u64,
    admin: Option<Admin>,
    #[serde(default)]
    is_unchecked: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Admin {
    pub node: NodeId,
    pub token_hash: String,
}

pub struct RevokedTokens {
    data: PathBuf,
    written: Option<String>,
    /// It has a seal, if only a copy.
    is_sealed: bool,
    era: Option<String>,
    admin: Option<Admin>,
    /// The oldest first.
    revoked: Set<String>,
    /// So many of them are on the disk.
    saved: usize,
    digest: u128,
    /// The folder was emptied or a copy at a start, and the node has been in doubt ever since.
    is_unchecked: bool,
}

impl RevokedTokens {
    /// `has_run` says that the files beside the config show an earlier start.
    pub fn open(data: &Path, mark: &Mark, has_run: bool) -> io::Result<Self> {
        let (list, note) = (data.join(REVOKED), data.join(NOTE));
        let listed = if list.try_exists()? { fs::read(&list)? } else { Vec::new() };
        let text = String::from_utf8_lossy(&listed);
        // A power cut can leave zeros in place of the break after a hash.
        let words = text.split(|it: char| !it.is_ascii_hexdigit());
        let hashes: Vec<_> = words.filter(|it| !it.is_empty()).collect();
        let newest = &hashes[hashes.len().saturating_sub(MAX_REVOKED)..];
        let is_cut = hashes.len() > 2 * MAX_REVOKED
            && durable::write_private(&list, newest.join("\n").as_bytes()).is_ok();

        let noted = fs::read_to_string(&note).unwrap_or_default();
        let mut lines = noted.lines();
        let written = lines.next().map(str::to_owned);
        let seal: Option<Seal> = lines.next().and_then(|line| serde_json::from_str(line).ok());
        let is_whole = |seal: &&Seal| {
            !is_cut
                && listed.len() as u64 >= seal.listed_bytes
                && mark
                    .reached()
                    .all(|it| it.era == seal.era && listed.len() as u64 >= it.listed_bytes)
                && seal.birth.is_at(&note)
        };
        let mut tokens = Self {
            data: data.to_owned(),
            written,
            is_sealed: seal.is_some(),
            era: seal.as_ref().filter(is_whole).map(|seal| seal.era.clone()),
            is_unchecked: seal.as_ref().map_or(has_run, |it| it.is_unchecked || !is_whole(&it)),
            admin: seal.and_then(|seal| seal.admin),
            revoked: Set::default(),
            saved: 0,
            digest: 0,
        };
        hashes.into_iter().for_each(|hash| tokens.insert(hash));
        tokens.saved = tokens.revoked.len();
        Ok(tokens)
    }

    fn insert(&mut self, token_hash: &str) {
        if self.revoked.insert(token_hash.to_owned()) {
            let number = token_hash.get(..32).and_then(|it| u128::from_str_radix(it, 16).ok());
            self.digest = self.digest.wrapping_add(number.unwrap_or(0));
        }
    }

    /// Of all the revocations, in any order.
    pub fn digest(&self) -> [u8; 16] {
        self.digest.to_le_bytes()
    }

    /// The era for which it knows every revocation.
    pub fn era(&self) -> Option<&str> {
        self.era.as_deref()
    }

    pub fn listed_bytes(&self) -> u64 {
        self.data.join(REVOKED).metadata().map_or(0, |list| list.len())
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    /// It lacks no revocation. Returns whether that is news, and needs a seal.
    pub fn note_checked(&mut self) -> bool {
        std::mem::take(&mut self.is_unchecked)
    }

    pub fn has_note(&self) -> bool {
        self.written.is_some()
    }

    /// When the users' file had last changed, as of the note.
    pub fn noted_at(&self) -> Option<Duration> {
        let (seconds, nanos) = self.written.as_ref()?.trim().split_once('.')?;
        Duration::from_secs(seconds.parse().ok()?)
            .checked_add(Duration::from_nanos(nanos.parse().ok()?))
    }

    /// Whether nothing but this node has changed `users` since the last note.
    pub fn has_seen(&self, users: &Metadata) -> bool {
        self.written.as_ref().is_some_and(|it| it == CHANGING || *it == change_time(users))
    }

    pub fn is_revoked(&self, token_hash: &str) -> bool {
        self.revoked.contains(token_hash)
    }

    pub fn revoked(&self) -> &Set<String> {
        &self.revoked
    }

    /// Also saves those for which that failed before.
    pub fn revoke(&mut self, token_hashes: &[String]) -> io::Result<()> {
        token_hashes.iter().for_each(|hash| self.insert(hash));
        let unsaved = self.revoked.iter().skip(self.saved);
        // The leading break ends any line that a crash tore.
        let lines: String = unsaved.flat_map(|hash| ["\n", hash]).collect();
        if !lines.is_empty() {
            append(&self.data.join(REVOKED), &lines)?;
            self.saved = self.revoked.len();
        }
        Ok(())
    }

    pub fn admin(&self) -> Option<&Admin> {
        self.admin.as_ref()
    }

    /// Revokes the admin token that `admin` replaces.
    pub fn set_admin(&mut self, admin: Admin, era: &str) -> io::Result<()> {
        match self.admin.replace(admin.clone()) {
            Some(old) if old == admin => return Ok(()),
            Some(old) if old.node == admin.node => self.revoke(&[old.token_hash])?,
            _ => {}
        }
        self.seal(era)
    }

    /// Makes the note anew, so that no earlier copy passes for it.
    pub fn seal(&mut self, era: &str) -> io::Result<()> {
        self.revoke(&[])?;
        let list = open_to_append(&self.data.join(REVOKED))?;
        reserve(&list, 0)?;
        let (listed_bytes, admin) = (list.metadata()?.len(), self.admin.clone());
        let written = self.written.get_or_insert_with(|| "-".repeat(CHANGING.len()));
        durable::replace(&self.data.join(NOTE), |file| {
            let birth = Birth::of(&file.metadata()?);
            let seal = Seal {
                birth,
                era: era.to_owned(),
                listed_bytes,
                admin,
                is_unchecked: self.is_unchecked,
            };
            file.write_all(format!("{written}\n{}\n", json::encode(&seal)).as_bytes())
        })?;
        (self.is_sealed, self.era) = (true, Some(era.to_owned()));
        Ok(())
    }

    /// Runs `change`, which writes to `users`, so that no start takes it for somebody else's doing.
    pub fn watch(
        &mut self,
        users: &Path,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.note(CHANGING.to_owned());
        let changed = change();
        users.metadata().into_iter().for_each(|file| self.note(change_time(&file)));
        changed
    }

    /// If this fails, the next start only warns for nothing.
    fn note(&mut self, written: String) {
        let note = || {
            let mut file = File::options().write(true).open(self.data.join(NOTE))?;
            file.write_all(written.as_bytes())?;
            file.sync_data()
        };
        if self.is_sealed {
            note().unwrap_or_else(|error| tracing::warn!(%error, "cannot write {NOTE}"));
        }
        self.written = Some(written);
    }
}

/// Of one length, so that it can be written in place.
fn change_time(file: &Metadata) -> String {
    format!("{:020}.{:09}", file.ctime(), file.ctime_nsec())
}

pub fn open_to_append(path: &Path) -> io::Result<File> {
    let is_new = !path.try_exists()?;
    let file = File::options().create(true).append(true).mode(0o600).open(path)?;
    if is_new { durable::sync_name(path).map(|()| file) } else { Ok(file) }
}

pub fn append(path: &Path, text: &str) -> io::Result<()> {
    let mut file = open_to_append(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

/// Sets room aside past the file's end, for `bytes` and then for revocations.
pub fn reserve(file: &File, bytes: usize) -> io::Result<()> {
    let (end, room) = (file.metadata()?.len(), bytes as u64 + RESERVE);
    match fallocate(file, FallocateFlags::KEEP_SIZE, end, room) {
        Err(full @ (Errno::NOSPC | Errno::DQUOT)) => Err(full.into()),
        // Not every file system can.
        _ => Ok(()),
    }
}
