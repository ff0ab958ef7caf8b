//! Puts a new file in the place of a damaged one, which is kept under another name.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rooms::Saved;
use rusqlite::ErrorCode;

use super::failures::{code, is_corruption};
use super::plain::beside;
use super::{Database, wal};

const EIO: i32 = 5;
const CHUNK: usize = 1 << 20;

impl Database {
    /// Does so if `error` came from damage or from a bad sector, and returns the old file's new name. The new one
    /// has the saved rows that it `keeps`, unless those are what is damaged. No connection may be open.
    pub fn renew(
        path: &Path,
        error: &anyhow::Error,
        keeps: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<PathBuf>> {
        let has_failed_read = error.downcast_ref().and_then(io::Error::raw_os_error) == Some(EIO);
        if !has_failed_read && !is_corruption(error) {
            return Ok(None);
        }
        let path = &path.canonicalize()?;
        let mut suspect = None;
        if has_failed_read {
            suspect = first_unreadable(path, 0..path.metadata()?.len())?;
            if suspect.is_none() {
                return Ok(None);
            }
        }
        let rows = match Self::open_snapshot(path, i32::MAX, || false).and_then(|it| it.saved()) {
            Err(it) if is_corruption(&it) || code(&it) == Some(ErrorCode::Unknown) => Vec::new(),
            rows => rows?,
        };
        // A sector is bad if it fails both before and after the disk has served other reads.
        if let Some(at) = suspect
            && first_unreadable(path, at..at + 1)?.is_none()
        {
            return Ok(None);
        }
        let draft = beside(path, ".new");
        durable::write_private(&draft, &[])?;
        let database = Self::open(&draft, "")?;
        for (key, value) in rows.into_iter().filter(|it| keeps(&it.0)) {
            database.save(Saved { key, value: Some(value), is_of_account: false })?;
        }
        database.commit()?;
        drop(database);

        // With links, a crash at any point leaves one whole file or the other in place.
        let aside = name_aside(path, "damaged");
        fs::hard_link(path, &aside)?;
        let has_log = durable::exists(&wal::log_of(path))?;
        if has_log {
            fs::hard_link(wal::log_of(path), wal::log_of(&aside))?;
        }
        durable::sync_name(path)?;
        fs::rename(draft, path)?;
        if has_log {
            fs::remove_file(wal::log_of(path))?;
        }
        durable::sync_name(path)?;
        Ok(Some(aside))
    }
}

/// A new name for a file that is of no more use to the node, for this reason.
pub fn name_aside(path: &Path, reason: &str) -> PathBuf {
    beside(path, &format!(".{reason}-{}", clock::wall_clock().0))
}

/// The start of the first chunk that does not read.
fn first_unreadable(path: &Path, starts: std::ops::Range<u64>) -> Result<Option<u64>> {
    let (file, mut buffer) = (File::open(path)?, vec![0; CHUNK]);
    let is_unreadable = |at: &u64| {
        file.read_exact_at(&mut buffer, *at).is_err_and(|it| it.raw_os_error() == Some(EIO))
    };
    Ok(starts.step_by(CHUNK).find(is_unreadable))
}
