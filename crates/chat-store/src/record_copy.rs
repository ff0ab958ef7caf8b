//! A copy of rooms' records, among the files that an operator backs up.
//!
//! Stores drop a record that nobody renews. So once a room's nodes have been off for long, only they have its
//! roles, bans and keys. The copy is replaced at one stroke, soon after a change, on a thread of its own.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use base::{Instant, codec};
use clock::Clock;

use crate::database::{Database, name_aside};

pub const FILE: &str = "room-records";
/// Then come a checksum and the rows.
const HEADER: &[u8] = b"ledgerpost room records 1\n";
/// After a write, or a failure, it rests for so long and for as long as the file takes at this rate.
const REST: Duration = Duration::from_secs(2);
const BYTES_A_SECOND: f64 = (128 << 10) as f64;

/// Keys and values of the table `saved`.
type Rows = Vec<(Vec<u8>, Vec<u8>)>;
/// Of a key and its value.
type IsSound = fn(&[u8], &[u8]) -> bool;

#[derive(Clone)]
struct Job {
    path: PathBuf,
    source: PathBuf,
    is_copied: fn(&[u8]) -> bool,
    is_sound: IsSound,
}

pub struct RecordCopy {
    job: Job,
    /// Until then it may have rows that the source lacks, and is not written.
    has_been_read: bool,
    /// The source has changes that the copy lacks: in its open transaction, and committed.
    has_pending: bool,
    is_stale: bool,
    clock: Clock,
    due: Instant,
    writer: Option<Receiver<Result<usize>>>,
    /// Why the last read or write has failed.
    pub failure: Option<String>,
}

impl RecordCopy {
    /// Of the saved rows of the database at `source` whose keys pass `is_copied`. Only one that `is_sound`
    /// replaces its copy.
    pub fn new(
        path: &Path,
        source: &Path,
        clock: Clock,
        is_copied: fn(&[u8]) -> bool,
        is_sound: IsSound,
    ) -> Self {
        Self {
            job: Job { path: path.into(), source: source.into(), is_copied, is_sound },
            has_been_read: false,
            has_pending: false,
            is_stale: false,
            clock,
            due: Instant::default(),
            writer: None,
            failure: None,
        }
    }

    pub fn on_save(&mut self, key: &[u8]) {
        self.has_pending |= (self.job.is_copied)(key);
    }

    pub fn on_commit(&mut self) {
        self.is_stale |= std::mem::take(&mut self.has_pending);
    }

    /// Does what is due. Once it returns the file's rows, the next commit must have those that still matter.
    pub fn tend(&mut self, spawn: impl FnOnce(Box<dyn FnOnce() + Send>) -> io::Result<()>) -> Rows {
        if let Some(written) = self.writer.as_ref().and_then(|it| it.try_recv().ok()) {
            self.writer = None;
            let bytes = self.note(written);
            self.is_stale |= bytes.is_none();
            self.due =
                self.due + Duration::from_secs_f64(bytes.unwrap_or(0) as f64 / BYTES_A_SECOND);
        }
        if self.writer.is_some() || self.clock.instant() < self.due {
            return Rows::new();
        }
        if !self.has_been_read {
            let rows = self.note(self.job.read());
            (self.has_been_read, self.has_pending, self.is_stale) = (rows.is_some(), true, false);
            return rows.unwrap_or_default();
        }
        if self.is_stale {
            let (job, (result, writer)) = (self.job.clone(), channel());
            match spawn(Box::new(move || _ = result.send(job.write()))) {
                Ok(()) => (self.writer, self.is_stale) = (Some(writer), false),
                Err(error) => _ = self.note::<()>(Err(error.into())),
            }
        }
        Rows::new()
    }

    fn note<T>(&mut self, result: Result<T>) -> Option<T> {
        let failure = result.as_ref().err().map(|it| format!("{it:#}"));
        if let (None, Some(failure)) = (&self.failure, &failure) {
            tracing::warn!("rooms' records have no current copy: {failure}");
        }
        (self.failure, self.due) = (failure, self.clock.instant() + REST);
        result.ok()
    }
}

impl Drop for RecordCopy {
    fn drop(&mut self) {
        let has_failed = self.writer.take().is_some_and(|it| !matches!(it.recv(), Ok(Ok(_))));
        if self.has_been_read && (self.is_stale || has_failed) {
            self.note(self.job.write());
        }
    }
}

impl Job {
    fn read(&self) -> Result<Rows> {
        let Some(bytes) = durable::read_if_there(&self.path)? else { return Ok(Rows::new()) };
        if let Some(rows) = parse(&bytes) {
            return Ok(rows);
        }
        let aside = name_aside(&self.path, "damaged");
        std::fs::rename(&self.path, &aside)?;
        tracing::error!("{} was damaged, and is now {}", self.path.display(), aside.display());
        Ok(Rows::new())
    }

    /// Returns its length.
    fn write(&self) -> Result<usize> {
        let mut rows = Database::open_snapshot(&self.source, i32::MAX, || false)?.saved()?;
        rows.retain(|it| (self.is_copied)(&it.0));
        rows.sort();
        let old = durable::read_if_there(&self.path)?;
        for (key, copy) in old.as_deref().and_then(parse).unwrap_or_default() {
            if let Ok(at) = rows.binary_search_by(|it| it.0.cmp(&key))
                && rows[at].1 != copy
                && !(self.is_sound)(&key, &rows[at].1)
            {
                rows[at].1 = copy;
            }
        }
        let body = codec::encode(&rows);
        let bytes = [HEADER, blake3::hash(&body).as_bytes(), &body].concat();
        if old.map_or(!rows.is_empty(), |old| old != bytes) {
            // A link stays one.
            let path = self.path.canonicalize().unwrap_or_else(|_| self.path.clone());
            durable::write_private(&path, &bytes)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(bytes.len())
    }
}

/// `None` if the file is damaged.
fn parse(file: &[u8]) -> Option<Rows> {
    let (checksum, body) = file.strip_prefix(HEADER)?.split_first_chunk()?;
    codec::decode(body).ok().filter(|_| blake3::hash(body) == *checksum)
}
