//! How far the log has come, noted beside it. So a log that goes back alone shows, even after a power cut.
//!
//! The note follows each append before anybody is told of that, and is synced within a second. It also
//! names the very file that takes the appends, and is synced at once when that changes. So a copy that
//! takes that file's place shows, however little it lacks.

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
use store::{End, FileName, Store};

pub const FILE: &str = "log-end";
/// Every note is as long, so it is written in one piece, and needs no more room than the last.
const LEN: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    end: End,
    /// Those of the note's own file and of the last segment. `None` if no append has followed `end`.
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

/// What the note says of the log at a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Nothing,
    /// The last process was cut short, and the file that it appended to has been replaced since.
    Replaced,
    Behind,
}

/// It must be dropped after the last append.
pub struct Reach {
    data: PathBuf,
    store: Arc<Store>,
    pub finding: Finding,
    /// Opened when needed, so that a store can start on a full disk.
    file: OnceLock<File>,
    /// What the file holds, if this process has written it.
    written: Mutex<Option<Note>>,
    is_unsynced: AtomicBool,
    is_behind: AtomicBool,
    is_failing: AtomicBool,
}

impl Reach {
    /// Changes nothing before [`Self::begin`]. A damaged note counts as none.
    pub fn open(data: &Path, store: Arc<Store>) -> io::Result<Self> {
        let path = data.join(FILE);
        let note = durable::read_if_there(&path)?.and_then(|it| Note::decode(&it));
        let Note { end, births, is_behind } = note.unwrap_or_default();
        let finding = match births.zip(birth(&segment_path(data, end))?) {
            _ if is_behind || !store.has_reached(end) => Finding::Behind,
            // In a copy of the whole folder, every file is another.
            Some(([own, last], found)) if last != found && Some(own) == birth(&path)? => {
                Finding::Replaced
            }
            _ => Finding::Nothing,
        };
        let (file, written, is_unsynced, is_behind, is_failing) = Default::default();
        let data = data.into();
        Ok(Self { data, store, finding, file, written, is_unsynced, is_behind, is_failing })
    }

    /// Notes the log as it was found. Call it before the first append.
    pub fn begin(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
        self.warn_once(self.write(false));
    }

    /// Call it before anybody is told of an append.
    pub fn on_appended(&self) {
        self.warn_once(self.write(true));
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
        if let Some(file) = self.file.get().filter(|_| self.is_unsynced.swap(false, Relaxed))
            && let Err(error) = file.sync_data()
        {
            self.warn_once(Err(error));
        }
    }

    /// `may_grow` unless the note is sure to be written again before any append is confirmed.
    fn write(&self, may_grow: bool) -> io::Result<()> {
        let written = &mut *self.written.lock();
        let (last, file, end) = (written.take(), self.file()?, self.store.end());
        let mut births = last.filter(|it| it.end.segment == end.segment).and_then(|it| it.births);
        if births.is_none() && may_grow {
            let own = Birth::of(&file.metadata()?);
            births = birth(&segment_path(&self.data, end))?.map(|segment| [own, segment]);
        }
        let births = births.filter(|_| may_grow);
        let note = Note { end, births, is_behind: self.is_behind.load(Relaxed) };
        file.write_all_at(&note.encode(), 0)?;
        match last.is_some_and(|it| it.births == births) {
            true => self.is_unsynced.store(true, Relaxed),
            false => file.sync_data()?,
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
            self.warn_once(self.write(false));
        }
    }
}

fn segment_path(data: &Path, end: End) -> PathBuf {
    data.join(super::LOG_FOLDER).join(FileName::Segment(end.segment).to_string())
}

fn birth(path: &Path) -> io::Result<Option<Birth>> {
    Ok(durable::unless_absent(path, path.metadata())?.as_ref().map(Birth::of))
}

#[cfg(test)]
mod tests;
