//! A database's file in which no data ever changes, so that a copy is sound however long it takes.
//!
//! It is an SQLite file, and after its last page a line for each transaction since: a checksum, a space,
//! and the statements as a JSON array. It only grows, or is replaced at one stroke by one without lines.
//! No other file belongs to it. The node works on a copy in memory.
//!
//! A spare number in the header says how many bytes of lines have been synced, so that damage to them
//! does not pass for a write that a crash tore.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};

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
const SYNCED_AT: u64 = 68;

pub struct Image {
    path: PathBuf,
    /// The name that leads to it, if that is another.
    link: Option<PathBuf>,
    end: End,
    page_bytes: u64,
    line_bytes: u64,
    rewrite_at: Instant,
    has_existed: bool,
    restore_at: Instant,
    /// Those that the file lacks.
    statements: Vec<String>,
    /// Whether a commit must save them, or may leave them to a later one.
    pub must_save: bool,
    retry_at: Instant,
}

/// Whether a line can follow.
enum End {
    /// The file is missing or of format 1, or a write to it has failed.
    Closed,
    /// An earlier run wrote it. These last lines may be only in the system's cache, after a failed sync.
    Inherited {
        unsure: Vec<u8>,
    },
    Open(File),
}

impl Image {
    fn new(path: &Path) -> io::Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            link: path.is_symlink().then(|| path.to_owned()),
            end: End::Closed,
            page_bytes: 0,
            line_bytes: 0,
            rewrite_at: Instant::now(),
            // A link's file may only be away, with its volume.
            has_existed: path.try_exists()? || path.is_symlink(),
            restore_at: Instant::now(),
            statements: Vec::new(),
            must_save: false,
            retry_at: Instant::now(),
        })
    }

    /// Fails if a start would find it damaged. It writes nothing, so the node may be running.
    pub fn check(path: &Path, schema: &str) -> Result<()> {
        let mut image = Self::new(path)?;
        if !image.has_existed {
            return Ok(());
        }
        image.path = path.canonicalize()?;
        let version = || path.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()));
        let (before, mut file) = (version()?, File::open(path)?);
        let read = image.read(&mut file, schema);
        // A journal may yet undo what is wrong, and a file that has just changed may have been read in parts.
        let is_unsettled = version()? != before
            || header(&file, FORMAT_AT)? <= 1 && beside(&image.path, JOURNAL).try_exists()?;
        if is_unsettled { Ok(()) } else { read.map(drop) }
    }

    /// Leaves the file as it is. One that is missing is made with the first change.
    pub fn load(path: &Path, schema: &str) -> Result<(Self, Connection)> {
        let mut image = Self::new(path)?;
        if !image.has_existed {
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
        let memory = image.read(&mut file, schema)?;
        image.remove_journal()?;
        Ok((image, memory))
    }

    fn read(&mut self, file: &mut File, schema: &str) -> Result<Connection> {
        let remedy = "it is empty; restore a backup, or remove it if the node never had accounts";
        ensure!(file.metadata()?.len() > 0, remedy);
        let remedy = "it is left as it is; if it is damaged or a torn copy, restore another backup";
        self.replay(file, schema).context(remedy)
    }

    fn replay(&mut self, file: &mut File, schema: &str) -> Result<Connection> {
        let (memory, page_bytes) = read_pages(&self.path)?;
        if !(2..=FORMAT).contains(&header(file, FORMAT_AT)?) {
            return Ok(memory);
        }
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(page_bytes))?;
        file.read_to_end(&mut bytes)?;
        // A line may be from a later release than the pages.
        memory.execute_batch(schema)?;
        let (mut lines, mut sound) = (bytes.split_inclusive(|byte| *byte == b'\n'), 0);
        while let Some(line) = lines.next()
            && let Some(statements) = parse_line(line)
        {
            // The whole error would quote the statement, which may hold a key.
            let played = statements.iter().try_for_each(|it| memory.execute_batch(it));
            let failure = played.err().map(|it| it.sqlite_error_code());
            ensure!(failure.is_none(), "a change after its pages fails: {failure:?}");
            sound += line.len();
        }
        // A crash tears only a last line that was not synced. A copy ends where the file did as it began.
        let synced = header(file, SYNCED_AT)? as usize;
        let is_torn = sound >= synced || bytes.len() < synced;
        ensure!(lines.next().is_none() && is_torn, "a change after its pages fails its checksum");
        if sound < synced {
            tracing::warn!("{} is a copy that lacks its last changes", self.path.display());
        }
        (self.page_bytes, self.line_bytes) = (page_bytes, sound as u64);
        self.end = End::Inherited { unsure: bytes[synced.min(sound)..sound].into() };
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
        self.must_save = true;
    }

    /// Makes durable what `memory` has committed. After an error, load the file again.
    pub fn commit(&mut self, memory: &Connection) -> Result<()> {
        self.keep_link();
        if self.must_save || self.statements.is_empty() {
            self.save(memory)?;
            self.must_save = false;
        } else if Instant::now() >= self.retry_at && self.save(memory).is_err() {
            self.retry_at = Instant::now() + REST;
        }
        Ok(())
    }

    fn keep_link(&self) {
        self.link.iter().for_each(|link| _ = durable::keep_link(link, &self.path));
    }

    fn save(&mut self, memory: &Connection) -> Result<()> {
        if self.is_deleted() && (!self.statements.is_empty() || Instant::now() >= self.restore_at) {
            self.restore_at = Instant::now() + REST;
            return self.restore(memory);
        }
        if !self.statements.is_empty() && (!self.is_open() || self.page_bytes <= SMALL) {
            match self.rewrite(memory) {
                // A disk without room for a copy may have some for a line.
                Err(_) if !matches!(self.end, End::Closed) => {}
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
        let is_due = self.line_bytes > 0 && self.is_open() || self.is_deleted();
        if is_due && !self.must_save {
            _ = self.rewrite(memory);
        }
        self.keep_link();
    }

    /// Or emptied. Then the copy in memory may be the last.
    fn is_deleted(&self) -> bool {
        let is_missing = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
        self.has_existed && self.path.metadata().map_or_else(is_missing, |it| it.len() == 0)
    }

    /// It fails only if a change is not saved.
    fn restore(&mut self, memory: &Connection) -> Result<()> {
        tracing::warn!("{} is gone, so the node writes it again", self.path.display());
        self.rewrite(memory).or_else(|error| self.statements.is_empty().then_some(()).ok_or(error))
    }

    fn is_open(&self) -> bool {
        matches!(self.end, End::Open(_))
    }

    fn append(&mut self) -> Result<()> {
        let size = self.page_bytes + self.line_bytes;
        let file = match std::mem::replace(&mut self.end, End::Closed) {
            End::Closed => bail!("an earlier write has failed"),
            End::Inherited { unsure } => {
                let file = File::options().write(true).open(&self.path)?;
                file.set_len(size)?;
                note_synced(&file, self.line_bytes - unsure.len() as u64)?;
                file.write_all_at(&unsure, size - unsure.len() as u64)?;
                file.sync_data()?;
                file
            }
            End::Open(file) => file,
        };
        let statements = serde_json::to_string(&self.statements).expect("they are plain data");
        let line = format!("{} {statements}\n", blake3::hash(statements.as_bytes()));
        file.write_all_at(line.as_bytes(), size)?;
        file.sync_data()?;
        let before = self.line_bytes;
        self.line_bytes += line.len() as u64;
        note_synced(&file, self.line_bytes)?;
        if (before..self.line_bytes).contains(&self.page_bytes) {
            self.rewrite_at = Instant::now();
        }
        self.statements.clear();
        self.end = End::Open(file);
        Ok(())
    }

    fn rewrite(&mut self, memory: &Connection) -> Result<()> {
        let file = self.write_draft(memory).inspect_err(|_| _ = self.remove_draft())?;
        self.end = End::Closed;
        fs::rename(beside(&self.path, DRAFT), &self.path)?;
        self.has_existed = true;
        durable::sync_name(&self.path)?;
        self.remove_journal()?;
        (self.page_bytes, self.line_bytes) = (file.metadata()?.len(), 0);
        self.rewrite_at = Instant::now() + Duration::from_secs(self.page_bytes / BYTES_A_SECOND);
        self.statements.clear();
        self.end = End::Open(file);
        Ok(())
    }

    fn write_draft(&self, memory: &Connection) -> Result<File> {
        let file = self.new_draft()?;
        let mut draft = Connection::open(beside(&self.path, DRAFT))?;
        draft.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
        copy(memory, &mut draft)?;
        note_synced(&file, 0)?;
        file.sync_all()?;
        Ok(file)
    }

    fn new_draft(&self) -> io::Result<File> {
        self.remove_draft()?;
        let path = beside(&self.path, DRAFT);
        File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
    }

    /// Other programs would play it onto this file.
    fn remove_journal(&self) -> io::Result<()> {
        remove(&beside(&self.path, JOURNAL))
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

fn note_synced(file: &File, line_bytes: u64) -> io::Result<()> {
    file.write_all_at(&u32::try_from(line_bytes).unwrap_or(u32::MAX).to_be_bytes(), SYNCED_AT)
}

pub(super) fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

fn remove(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}
