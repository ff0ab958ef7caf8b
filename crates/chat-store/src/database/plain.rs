//! A plain SQLite file with a rollback journal, which is whole by itself between two transactions.
//!
//! Release 0.4.0 put a line after its last page for each transaction since: a checksum, a space, and the
//! statements as a JSON array. A spare number in the header says how many bytes of lines were synced, so that
//! damage to them does not pass for a write that a crash tore.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::failures::{code, explained};
use super::name_aside;

pub const FORMAT: u32 = 2;
const DRAFT: &str = ".new";
const JOURNAL: &str = "-journal";
/// Places in SQLite's header.
const COMMITS_AT: u64 = 24;
const FORMAT_AT: u64 = 60;
const SYNCED_AT: u64 = 68;
const REMEDY: &str =
    "it is left as it is; if it is damaged or a torn copy, restore another backup or move it away";

/// Checks the file, and makes it one that SQLite can take as it is. An empty one may be all that a failed
/// restore has left, so it is refused unless it `may_be_empty`.
pub fn make_plain(path: &Path, schema: &str, may_be_empty: bool) -> Result<()> {
    if !durable::exists(path)? {
        write(path, &Connection::open_in_memory()?)?;
    }
    let path = &path.canonicalize()?;
    settle_journal(path)?;
    if may_be_empty && path.metadata()?.len() == 0 {
        return Ok(());
    }
    let Some(memory) = read(path, schema)? else { return Ok(()) };
    let aside = name_aside(path, "migrated");
    fs::hard_link(path, &aside)?;
    write(path, &memory).inspect_err(|_| _ = fs::remove_file(aside))
}

/// Fails if a start would find it damaged. It writes nothing, so the node may be running.
pub fn check(path: &Path, schema: &str) -> Result<()> {
    if !durable::exists(path)? {
        return Ok(());
    }
    let path = &path.canonicalize()?;
    let version = || path.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()));
    // A journal may yet undo what is wrong, and a file that has just changed may have been read in parts.
    let (before, has_journal) = (version()?, beside(path, JOURNAL).try_exists()?);
    let read = read(path, schema);
    if has_journal || version()? != before { Ok(()) } else { read.map(drop) }
}

/// Copies the file as of one moment, with its lines, though a node may be writing it.
pub fn back_up(from: &Path, to: &Path) -> Result<()> {
    let bytes = read_whole(from)?;
    Ok(durable::replace(to, |copy| copy.write_all(&bytes))?)
}

/// Its lock keeps the node from committing, so it must not last while another disk is written.
fn read_whole(path: &Path) -> Result<Vec<u8>> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.execute_batch("BEGIN; PRAGMA schema_version")?;
    Ok(fs::read(path)?)
}

/// Removes the old copies and journals that were put aside, and a draft that a crash has left.
pub fn remove_leftovers(path: &Path) -> Result<()> {
    let path = &path.canonicalize()?;
    let starts = [".migrated-", "-journal.unfit-", DRAFT].map(|it| beside(path, it));
    for entry in path.parent().expect("it is a file").read_dir()? {
        let other = entry?.path();
        let bytes = other.as_os_str().as_encoded_bytes();
        let is_leftover = |start: &PathBuf| {
            let rest = bytes.strip_prefix(start.as_os_str().as_encoded_bytes());
            rest.is_some_and(|it| it.iter().all(u8::is_ascii_digit))
        };
        if starts.iter().any(is_leftover) {
            fs::remove_file(other)?;
        }
    }
    Ok(durable::sync_name(path)?)
}

/// Puts a copy of `source` at `path` at one stroke.
pub fn write(path: &Path, source: &Connection) -> Result<()> {
    let draft = beside(path, DRAFT);
    let write = || {
        durable::write_private(&draft, &[])?;
        let mut connection = Connection::open(&draft)?;
        connection.execute_batch("PRAGMA journal_mode = OFF")?;
        copy(source, &mut connection)?;
        connection.execute_batch("PRAGMA application_id = 0")?;
        drop(connection);
        // It can only be that of a file which is gone.
        durable::unless_absent(path, fs::remove_file(beside(path, JOURNAL)))?;
        fs::rename(&draft, path)?;
        Ok(durable::sync_name(path)?)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Undoes a commit in which the node was killed. SQLite would also play the journal onto a backup that has
/// since replaced its file, so it is first tried on a copy.
fn settle_journal(path: &Path) -> Result<()> {
    let (journal, draft) = (beside(path, JOURNAL), beside(path, DRAFT));
    if !journal.try_exists()? {
        return Ok(());
    }
    // SQLite plays a journal at the first read.
    let play = |path: &Path| {
        let connection = Connection::open(path)?;
        explained(&connection, || Ok(connection.execute_batch("PRAGMA schema_version")?))
    };
    let try_it = || {
        fs::copy(path, &draft)?;
        fs::copy(&journal, beside(&draft, JOURNAL))?;
        play(&draft).or_else(|it| {
            (code(&it) == Some(ErrorCode::DatabaseCorrupt)).then_some(()).ok_or(it)
        })?;
        let [own, undone] = [path, &draft].map(|it| header(&File::open(it)?, COMMITS_AT));
        anyhow::Ok(own?.wrapping_sub(undone?) <= 1)
    };
    let fits = try_it();
    _ = [beside(&draft, JOURNAL), draft].map(fs::remove_file);
    if !fits? {
        fs::rename(&journal, name_aside(&journal, "unfit"))?;
        return Ok(durable::sync_name(path)?);
    }
    play(path)
        .with_context(|| format!("if it is from a backup, remove the {JOURNAL} file beside it"))?;
    // SQLite leaves one that holds no commit.
    Ok(durable::unless_absent(path, fs::remove_file(journal)).map(drop)?)
}

/// Checks the file, heeding no journal. If it has lines, returns a copy in memory with their changes.
fn read(path: &Path, schema: &str) -> Result<Option<Connection>> {
    let remedy = "it is empty; restore a backup, or remove it";
    ensure!(path.metadata()?.len() > 0, remedy);
    let bytes = path.as_os_str().as_encoded_bytes();
    let escaped = percent_encoding::percent_encode(bytes, percent_encoding::NON_ALPHANUMERIC);
    let pages = Connection::open(format!("file:{escaped}?mode=ro&immutable=1"))?;
    explained(&pages, || replay(&pages, &mut File::open(path)?, schema)).context(REMEDY)
}

fn replay(pages: &Connection, file: &mut File, schema: &str) -> Result<Option<Connection>> {
    let number = |name| pages.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
    let size = u64::from(number("page_count")?) * u64::from(number("page_size")?);
    ensure!(size <= file.metadata()?.len(), "its last page is cut short");
    let verdict: String = pages.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(verdict == "ok", "{}", verdict.replace('\n', " "));
    let (mut bytes, synced) = (Vec::new(), header(file, SYNCED_AT)? as usize);
    file.seek(SeekFrom::Start(size))?;
    file.read_to_end(&mut bytes)?;
    // SQLite cuts a file that has shrunk only after its commit, so a crash can leave old pages there.
    let has_no_lines = synced == 0
        && bytes.len().is_multiple_of(number("page_size")? as usize)
        && bytes.split_inclusive(|byte| *byte == b'\n').next().and_then(parse_line).is_none();
    if header(file, FORMAT_AT)? != FORMAT || has_no_lines {
        return Ok(None);
    }
    let mut memory = Connection::open_in_memory()?;
    copy(pages, &mut memory)?;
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
    let is_torn = sound >= synced || bytes.len() < synced;
    ensure!(lines.next().is_none() && is_torn, "a change after its pages fails its checksum");
    Ok(Some(memory))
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
