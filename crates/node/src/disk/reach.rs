//! How far the log has come, noted beside it. So a log that goes back alone shows, even after a power cut.
//!
//! The note is synced after each append, and before anybody is told of that. It cannot be synced beside the
//! append, since an end that is ahead of the log looks like a loss.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use base::{codec, short_hash};
use durable::Birth;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::{End, Store};

pub const FILE: &str = "log-end";
/// Every note is as long, so it is written in one piece, and needs no more room than the last.
const LEN: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    end: End,
    /// Only release 0.5.0 wrote these.
    births: Option<[Birth; 2]>,
    /// The log has gone back, and its store has not been ready since.
    is_behind: bool,
}

impl Note {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        bytes.extend(short_hash(&bytes));
        assert!(bytes.len() <= LEN);
        bytes.resize(LEN, 0);
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (note, rest) = codec::decode_prefix(bytes).ok()?;
        rest.starts_with(&short_hash(&bytes[..bytes.len() - rest.len()])).then_some(note)
    }
}

/// It must be dropped after the last append.
pub struct Reach {
    data: PathBuf,
    store: Arc<Store>,
    /// The log had come further than it was found at the start.
    pub has_gone_back: bool,
    /// Opened when needed, so that a store can start on a full disk.
    file: OnceLock<File>,
    /// What the file holds, if this process has written it.
    written: Mutex<Option<Note>>,
    is_behind: AtomicBool,
    is_failing: AtomicBool,
}

impl Reach {
    /// Changes nothing before [`Self::begin`]. A damaged note counts as none.
    pub fn open(data: &Path, store: Arc<Store>) -> io::Result<Self> {
        let note = durable::read_if_there(&data.join(FILE))?.and_then(|it| Note::decode(&it));
        let Note { end, is_behind, .. } = note.unwrap_or_default();
        let has_gone_back = is_behind || !store.has_reached(end);
        let (file, written, is_behind, is_failing) = Default::default();
        Ok(Self { data: data.into(), store, has_gone_back, file, written, is_behind, is_failing })
    }

    /// Notes the log as it was found. Call it before the first append.
    pub fn begin(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
        self.warn_once(self.write());
    }

    /// Call it before anybody is told of an append.
    pub fn on_appended(&self) {
        self.warn_once(self.write());
    }

    /// The store has saved what it lost, and has caught up as far as it can. This waits for no disk.
    pub fn on_ready(&self) {
        self.is_behind.store(false, Relaxed);
    }

    /// Call about once a second.
    pub fn upkeep(&self) {
        let was_behind = self.written.lock().is_some_and(|it| it.is_behind);
        // After a failed sync, only writing it again makes the next one mean something.
        if self.is_failing.load(Relaxed) || was_behind && !self.is_behind.load(Relaxed) {
            self.on_appended();
        }
    }

    fn write(&self) -> io::Result<()> {
        let written = &mut *self.written.lock();
        let note =
            Note { end: self.store.end(), births: None, is_behind: self.is_behind.load(Relaxed) };
        if written.take() != Some(note) {
            self.file()?.write_all_at(&note.encode(), 0)?;
            self.file()?.sync_data()?;
        }
        *written = Some(note);
        Ok(())
    }

    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let path = self.data.join(FILE);
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        durable::sync_name(&path)?;
        Ok(self.file.get_or_init(|| file))
    }

    /// An older note is still true, so the store goes on.
    fn warn_once(&self, result: io::Result<()>) {
        if let (false, Err(error)) = (self.is_failing.swap(result.is_err(), Relaxed), result) {
            tracing::warn!(%error, "cannot write {}", self.data.join(FILE).display());
        }
    }
}

impl Drop for Reach {
    fn drop(&mut self) {
        if self.file.get().is_some() {
            self.warn_once(self.write());
        }
    }
}

#[cfg(test)]
mod tests;
