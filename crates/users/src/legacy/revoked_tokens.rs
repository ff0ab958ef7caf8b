//! What the data folder knew about the users, which a backup of `users.json` cannot.
//!
//! `revoked-tokens` has a hash a line. The first line of `users-written` is the time at which the
//! file system last saw the node change `users.json`. The second is a [`Seal`], which says for which
//! versions of that file the list of hashes is whole.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use base::NodeId;
use durable::Birth;
use serde::Deserialize;

use super::marks::Mark;
use crate::log::Id;

pub const NOTE: &str = "users-written";
/// In place of the time, while the node changed the file.
const CHANGING: &str = "00000000000000000000.000000000";

#[derive(Deserialize)]
struct Seal {
    birth: Birth,
    /// The list has every token that was revoked since any `users.json` of this era was written.
    era: String,
    /// The list is at least this long.
    listed_bytes: u64,
    admin: Option<Admin>,
}

#[derive(Deserialize)]
pub struct Admin {
    pub node: NodeId,
    pub token_hash: Id,
}

pub struct RevokedTokens {
    pub hashes: Vec<Id>,
    /// The era for which it knows every revocation.
    pub era: Option<String>,
    /// It has a seal, if only a copy.
    pub is_sealed: bool,
    /// That seal is the very file that the node wrote.
    pub is_original: bool,
    /// The admin token that it last saw.
    pub admin: Option<Admin>,
    written: Option<String>,
}

impl RevokedTokens {
    pub fn read(data: &Path, mark: &Mark) -> io::Result<Self> {
        let note = data.join(NOTE);
        let listed = durable::read_if_there(&data.join("revoked-tokens"))?.unwrap_or_default();
        let noted = durable::read_if_there(&note)?.unwrap_or_default();
        let (text, noted) = (String::from_utf8_lossy(&listed), String::from_utf8_lossy(&noted));
        // A power cut can leave zeros in place of the break after a hash.
        let words = text.split(|it: char| !it.is_ascii_hexdigit());
        let mut lines = noted.lines();
        let written = lines.next().map(str::to_owned);
        let seal: Option<Seal> = lines.next().and_then(|line| serde_json::from_str(line).ok());
        let length = listed.len() as u64;
        let is_whole = |seal: &&Seal| {
            length >= seal.listed_bytes
                && mark.reached().all(|it| it.era == seal.era && length >= it.listed_bytes)
                && seal.birth.is_at(&note)
        };
        Ok(Self {
            hashes: words.filter_map(|it| it.parse().ok()).collect(),
            era: seal.as_ref().filter(is_whole).map(|seal| seal.era.clone()),
            is_sealed: seal.is_some(),
            is_original: seal.as_ref().is_some_and(|seal| seal.birth.is_at(&note)),
            admin: seal.and_then(|seal| seal.admin),
            written,
        })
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

    /// Whether nothing but the node has changed `users` since the last note.
    pub fn has_seen(&self, users: &Metadata) -> bool {
        let changed = format!("{:020}.{:09}", users.ctime(), users.ctime_nsec());
        self.written.as_ref().is_some_and(|it| it == CHANGING || *it == changed)
    }
}
