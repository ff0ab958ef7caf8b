//! Ties a write-ahead log to its file. SQLite plays any log that it finds, so one that a kill has left
//! would be laid over a file that has since been restored.
//!
//! Each run puts a random *serial* into the file's header, and each transaction adds one. So a log fits only
//! a file whose serial it has, or follows.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};

use super::failures::{code, explained};
use super::name_aside;
use super::plain::beside;

/// How long a write waits for another program's, as rusqlite has it.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
/// Places in the headers of a file and of a log.
const SERIAL: u64 = 68;
const PAGE_SIZE: u64 = 8;
/// The lengths of the headers of a log and of each page in it.
const LOG_HEADER: u64 = 32;
const FRAME_HEADER: u64 = 24;

pub fn log_of(path: &Path) -> PathBuf {
    beside(path, "-wal")
}

/// An empty file, which keeps the verdict of [`vet`] until the database itself does.
pub fn doubt_of(path: &Path) -> PathBuf {
    beside(path, "-doubt")
}

/// Moves a log that does not fit aside, and [notes](doubt_of) if the file is in doubt. It was then copied at another
/// time than the log, perhaps while it was written, or else both are of 0.3.0, which has no serials.
pub fn vet(path: &Path) -> Result<()> {
    let (log, file) = (log_of(path), File::open(path)?);
    if !log.try_exists()?
        || log.metadata()?.len() <= LOG_HEADER
        || file.metadata()?.len() < SERIAL + 4
    {
        return Ok(());
    }
    let own = integer_at(&file, SERIAL)?;
    drop(file);
    let connection = Connection::open(path)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let fits = match explained(&connection, || serial(&connection)) {
        Err(error) if code(&error) == Some(ErrorCode::DatabaseCorrupt) => false,
        Ok(0) if own == 0 => return Ok(durable::write_private(&doubt_of(path), &[])?),
        Ok(last) if last == own => true,
        last => {
            let base = first_serial(&File::open(&log)?)?.wrapping_sub(1);
            own.wrapping_sub(base).cast_unsigned() <= last?.wrapping_sub(base).cast_unsigned()
        }
    };
    drop(connection);
    if !fits {
        durable::write_private(&doubt_of(path), &[])?;
        std::fs::rename(&log, name_aside(&log, "unfit"))?;
        durable::sync_name(path)?;
    }
    Ok(())
}

/// That of the first transaction in a log that has one.
fn first_serial(log: &File) -> Result<i32> {
    let (mut frame, page_size) = (LOG_HEADER, u64::try_from(integer_at(log, PAGE_SIZE)?)?);
    while integer_at(log, frame)? != 1 {
        frame += FRAME_HEADER + page_size;
    }
    integer_at(log, frame + FRAME_HEADER + SERIAL)
}

fn integer_at(file: &File, offset: u64) -> Result<i32> {
    let mut bytes = [0; 4];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(i32::from_be_bytes(bytes))
}

/// Gives a file that passes the `check` a new serial. If another program has it open, the old ones go on:
/// that program could keep the file from getting the new one, and it ties the log to the file itself.
pub fn begin_run(path: &Path, check: impl Fn(&Connection) -> Result<()>) -> Result<()> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(Duration::ZERO)?;
    let begin = || {
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        check(&connection)?;
        let serial: i32 = connection.query_one("SELECT random() >> 33", [], |row| row.get(0))?;
        ensure!(truncate(&connection)?, "its log is in use");
        let file = File::options().write(true).open(path)?;
        if file.metadata()?.len() == 0 {
            return Ok(connection.execute_batch(&stamp(serial))?);
        }
        // By way of the log, a crash or a failed read could leave one that does not fit.
        file.write_all_at(&serial.to_be_bytes(), SERIAL)?;
        Ok(file.sync_data()?)
    };
    match explained(&connection, begin) {
        Err(error) if code(&error) == Some(ErrorCode::DatabaseBusy) => Ok(()),
        result => result,
    }
}

/// Waits for no reader, and returns whether none was in the way.
pub fn truncate(connection: &Connection) -> Result<bool> {
    connection.busy_timeout(Duration::ZERO)?;
    let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
    let is_busy = connection.query_one(sql, [], |row| row.get::<_, bool>(0));
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(!is_busy?)
}

/// That of the last transaction.
pub fn serial(connection: &Connection) -> Result<i32> {
    Ok(connection.pragma_query_value(None, "application_id", |row| row.get(0))?)
}

pub fn stamp(serial: i32) -> String {
    format!("PRAGMA application_id = {serial}")
}
