//! A database's file in which no byte ever changes, so that a copy is sound however long it takes.
//!
//! It is an SQLite file, and after its last page a line for each transaction since: a checksum, a space,
//! and the statements as a JSON array. It only grows, or is replaced at one stroke by one without lines.
//! No other file belongs to it. The node works on a copy in memory.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};

use crate::json;

/// Format 1 has no lines. SQLite changed it in place, with a journal beside it.
pub const FORMAT: u32 = 2;
/// A file of up to this size is written anew at each commit, which costs little more than a line.
const SMALL: u64 = 256 << 10;
/// A larger one is written anew at this average rate, or when its lines outgrow its pages.
const BYTES_A_SECOND: u64 = 128 << 10;
/// After it could not be written anew.
const REST: Duration = Duration::from_secs(10);
const DRAFT: &str = ".new";
const JOURNAL: &str = "-journal";
/// Places in SQLite's header.
const COMMITS_AT: u64 = 24;
const FORMAT_AT: u64 = 60;

pub struct Image {
    path: PathBuf,
    /// `None` unless this run has made the file, and every write to it has succeeded.
    end: Option<File>,
    page_bytes: u64,
    line_bytes: u64,
    rewrite_at: Instant,
    /// Those of the open transaction.
    statements: Vec<String>,
}

impl Image {
    /// Leaves the file as it is. One that is missing is made with the first change.
    pub fn load(path: &Path) -> Result<(Self, Connection)> {
        let mut image = Self {
            path: path.to_owned(),
            end: None,
            page_bytes: 0,
            line_bytes: 0,
            rewrite_at: Instant::now(),
            statements: Vec::new(),
        };
        // A link's file may only be away, with its volume.
        if !path.try_exists()? && !path.is_symlink() {
            return Ok((image, Connection::open_in_memory()?));
        }
        image.path = path.canonicalize()?;
        let mut file = File::open(path)?;
        // The last run may have ended before these, and this one answers from what it reads.
        file.sync_data()?;
        durable::sync_name(&image.path)?;
        if header(&file, FORMAT_AT)? <= 1
            && let Some(memory) = image.roll_back(&file)?
        {
            return Ok((image, memory));
        }
        let remedy = "it is left as it is; if it is damaged or a torn copy, restore another backup";
        let memory = image.read(&mut file).context(remedy)?;
        Ok((image, memory))
    }

    fn read(&mut self, file: &mut File) -> Result<Connection> {
        let (memory, page_bytes) = read_pages(&self.path)?;
        if (2..=FORMAT).contains(&header(file, FORMAT_AT)?) {
            let mut lines = Vec::new();
            file.seek(SeekFrom::Start(page_bytes))?;
            (self.page_bytes, self.line_bytes) = (page_bytes, file.read_to_end(&mut lines)? as u64);
            let mut lines = lines.split_inclusive(|byte| *byte == b'\n');
            for statement in lines.by_ref().map_while(parse_line).flatten() {
                // The whole error would quote the statement, which may hold a key.
                let failure =
                    memory.execute_batch(&statement).err().map(|it| it.sqlite_error_code());
                ensure!(failure.is_none(), "a change after its pages fails: {failure:?}");
            }
            // Only the last can have been torn by a crash, or by the end of a copy.
            ensure!(lines.next().is_none(), "a change after its pages fails its checksum");
        }
        Ok(memory)
    }

    /// Undoes a commit in which an earlier release was killed. `None` if there is no journal, or if it is
    /// that of a file which a backup has since replaced.
    fn roll_back(&self, file: &File) -> Result<Option<Connection>> {
        let (journal, draft) = (beside(&self.path, JOURNAL), beside(&self.path, DRAFT));
        if !journal.try_exists()? {
            return Ok(None);
        }
        let mut copy = self.new_draft()?;
        io::copy(&mut &*file, &mut copy)?;
        fs::copy(journal, beside(&draft, JOURNAL))?;
        // SQLite plays a journal at the first read.
        match Connection::open(&draft)?.execute_batch("PRAGMA schema_version") {
            Err(it) if it.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseCorrupt) => {}
            played => played?,
        }
        let undone = header(file, COMMITS_AT)?.wrapping_sub(header(&copy, COMMITS_AT)?);
        let memory = (undone <= 1).then(|| read_pages(&draft)).transpose();
        self.remove_draft()?;
        let remedy = || format!("if it is from a backup, remove the {JOURNAL} file beside it");
        Ok(memory.with_context(remedy)?.map(|(memory, _)| memory))
    }

    /// Notes a statement that has changed the copy in memory.
    pub fn push(&mut self, statement: String) {
        self.statements.push(statement);
    }

    /// Makes durable what `memory` has committed. After an error, load the file again.
    pub fn commit(&mut self, memory: &Connection) -> Result<()> {
        if !self.statements.is_empty() && (self.end.is_none() || self.page_bytes <= SMALL) {
            match self.rewrite(memory) {
                // A disk without room for a copy may have some for a line.
                Err(_) if self.end.is_some() => {}
                result => return result,
            }
        }
        if !self.statements.is_empty() {
            self.append()?;
        }
        if self.line_bytes > 0
            && Instant::now() >= self.rewrite_at
            && let Err(error) = self.rewrite(memory)
        {
            tracing::debug!("cannot write {} anew: {error:#}", self.path.display());
            self.rewrite_at = Instant::now() + REST;
        }
        Ok(())
    }

    /// Leaves a plain SQLite file, as other programs expect.
    pub fn close(&mut self, memory: &Connection) {
        if self.line_bytes > 0 && self.end.is_some() && self.statements.is_empty() {
            _ = self.rewrite(memory);
        }
    }

    fn append(&mut self) -> Result<()> {
        let mut file = self.end.take().context("an earlier write has failed")?;
        let statements = json::encode(&self.statements);
        let line = format!("{} {statements}\n", blake3::hash(statements.as_bytes()));
        file.write_all(line.as_bytes())?;
        file.sync_data()?;
        let before = self.line_bytes;
        self.line_bytes += line.len() as u64;
        if (before..self.line_bytes).contains(&self.page_bytes) {
            self.rewrite_at = Instant::now();
        }
        self.statements.clear();
        self.end = Some(file);
        Ok(())
    }

    fn rewrite(&mut self, memory: &Connection) -> Result<()> {
        let file = self.write_draft(memory).inspect_err(|_| _ = self.remove_draft())?;
        self.end = None;
        fs::rename(beside(&self.path, DRAFT), &self.path)?;
        durable::sync_name(&self.path)?;
        // Other programs would play it onto this file.
        remove(&beside(&self.path, JOURNAL))?;
        (self.page_bytes, self.line_bytes) = (file.metadata()?.len(), 0);
        self.rewrite_at = Instant::now() + Duration::from_secs(self.page_bytes / BYTES_A_SECOND);
        self.statements.clear();
        self.end = Some(file);
        Ok(())
    }

    fn write_draft(&self, memory: &Connection) -> Result<File> {
        let file = self.new_draft()?;
        let mut draft = Connection::open(beside(&self.path, DRAFT))?;
        draft.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
        copy(memory, &mut draft)?;
        file.sync_all()?;
        Ok(file)
    }

    fn new_draft(&self) -> io::Result<File> {
        self.remove_draft()?;
        let path = beside(&self.path, DRAFT);
        File::options().read(true).append(true).create_new(true).mode(0o600).open(path)
    }

    fn remove_draft(&self) -> io::Result<()> {
        let draft = beside(&self.path, DRAFT);
        remove(&beside(&draft, JOURNAL)).and_then(|()| remove(&draft))
    }
}

/// Checks them, and returns a copy in memory and their size. It heeds no journal.
fn read_pages(path: &Path) -> Result<(Connection, u64)> {
    let bytes = path.as_os_str().as_encoded_bytes();
    let escaped = percent_encoding::percent_encode(bytes, percent_encoding::NON_ALPHANUMERIC);
    let file = Connection::open(format!("file:{escaped}?mode=ro&immutable=1"))?;
    let number = |name| file.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
    let size = u64::from(number("page_count")?) * u64::from(number("page_size")?);
    ensure!(size <= path.metadata()?.len(), "its last page is cut short");
    let verdict: String = file.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(verdict == "ok", "{}", verdict.replace('\n', " "));
    let mut memory = Connection::open_in_memory()?;
    copy(&file, &mut memory)?;
    Ok((memory, size))
}

fn copy(from: &Connection, to: &mut Connection) -> Result<()> {
    let step = Backup::new(from, to)?.step(-1)?;
    ensure!(step == StepResult::Done, "another program has locked it");
    Ok(())
}

fn parse_line(line: &[u8]) -> Option<Vec<String>> {
    let (checksum, statements) = str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' ')?;
    let is_whole = blake3::Hash::from_hex(checksum).ok()? == blake3::hash(statements.as_bytes());
    serde_json::from_str(statements).ok().filter(|_| is_whole)
}

/// An empty file is an empty database, whose numbers are 0.
fn header(file: &File, at: u64) -> io::Result<u32> {
    let mut number = [0; 4];
    file.read_at(&mut number, at).map(|_| u32::from_be_bytes(number))
}

pub(super) fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

fn remove(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}
