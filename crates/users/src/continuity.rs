//! Whether a start could follow a restore, so that the disk may lack revocations.
//!
//! A disk that is rolled back whole shows no sign of it. So the node keeps a digest of its revocations
//! in shared memory, which is in no backup. A start that finds no such note, or another, is in doubt
//! until the node has read those in the network. So is one that finds an old note,
//! since the node may have run from a copy meanwhile.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use base::Identity;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::SetOnce;

use crate::Token;

/// The note of a key that no node has run with.
const UNUSED: &[u8] = b"unused";
/// A note is good for so many seconds. A running node writes it each minute.
const NOTE_LIFE: i64 = 600;
/// While it is in doubt, the node keeps a secret here. An admin who knows that has the node's files.
const PASS_FILE: &str = "admin.pass";

pub struct Continuity {
    note: PathBuf,
    pass_file: PathBuf,
    pass: String,
    sure: SetOnce<()>,
}

/// Says that this key is new, so that its first start needs no network to admit a token. Returns the
/// file that says so, which must be the node's user's.
pub fn vouch_for_new_key(home: &Path, identity: &Identity) -> io::Result<PathBuf> {
    let note = note_path(home, identity)?;
    write_note(&note, UNUSED).map(|()| note)
}

/// The admin token in the form that also works while the node with this data folder is in doubt.
pub fn token_with_pass(token: String, data: &Path) -> String {
    token + &fs::read_to_string(data.join(PASS_FILE)).unwrap_or_default()
}

impl Continuity {
    /// `digest` is that of the revocations on the disk.
    pub fn open(home: &Path, data: &Path, identity: &Identity, digest: &[u8]) -> io::Result<Self> {
        let (note, pass_file) = (note_path(home, identity)?, data.join(PASS_FILE));
        let noted = read_note(&note).unwrap_or_default();
        let pass = format!("~{}", Token::generate().0);
        let continuity = Self { note, pass_file, pass, sure: SetOnce::new() };
        if noted == digest || noted == UNUSED {
            continuity.settle(digest);
        } else if let Err(error) =
            durable::write_private(&continuity.pass_file, continuity.pass.as_bytes())
        {
            tracing::warn!(%error, "cannot write {PASS_FILE}, so commands wait for the network");
            _ = fs::remove_file(&continuity.pass_file);
        }
        Ok(continuity)
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.sure.initialized()
    }

    /// Returns once the doubt has ended, or a request's time is over.
    pub async fn wait(&self) {
        _ = tokio::time::timeout(mesh::DEADLINE, self.sure.wait()).await;
    }

    /// If `text` ends in a pass: the token in front, and whether the pass is this start's.
    pub fn split_pass<'a>(&self, text: &'a str) -> Option<(&'a str, bool)> {
        let (token, pass) = text.split_at_checked(text.len().checked_sub(self.pass.len())?)?;
        let is_current = blake3::hash(pass.as_bytes()) == blake3::hash(self.pass.as_bytes());
        pass.starts_with('~').then_some((token, is_current))
    }

    /// Ends the doubt.
    pub fn settle(&self, digest: &[u8]) {
        _ = self.sure.set(());
        _ = fs::remove_file(&self.pass_file);
        self.note(digest);
    }

    /// Without a note, the next start only waits for the network.
    pub fn note(&self, digest: &[u8]) {
        if self.is_in_doubt() || write_note(&self.note, digest).is_err() {
            _ = fs::remove_file(&self.note);
        }
    }
}

fn write_note(path: &Path, text: &[u8]) -> io::Result<()> {
    durable::write_private(path, &[text, &uptime().to_le_bytes()].concat())
}

fn read_note(path: &Path) -> Option<Vec<u8>> {
    // Anybody can put a file in shared memory.
    path.symlink_metadata().ok().filter(|it| it.uid() == rustix::process::geteuid().as_raw())?;
    let bytes = fs::read(path).ok()?;
    let (text, written) = bytes.split_last_chunk()?;
    let now = uptime();
    (now - NOTE_LIFE..=now).contains(&i64::from_le_bytes(*written)).then(|| text.to_owned())
}

/// In seconds, with any that the machine has slept.
fn uptime() -> i64 {
    clock_gettime(ClockId::Boottime).tv_sec
}

/// Containers that share their memory may have different nodes' folders at one path.
fn note_path(home: &Path, identity: &Identity) -> io::Result<PathBuf> {
    let mut name = blake3::Hasher::new_derive_key("ledgerpost note of revocations");
    name.update(&identity.seed()[..]).update(home.canonicalize()?.as_os_str().as_encoded_bytes());
    Ok(format!("/dev/shm/ledgerpost-tokens-{:.32}", name.finalize().to_hex()).into())
}
