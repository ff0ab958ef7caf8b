//! Ties a write-ahead log to its file. SQLite plays any log that it finds, so one that a kill has left
//! would be laid over a file that has since been restored.
//!
//! Each run puts a random *serial* into the file's header, and each transaction adds one. So a log fits only
//! a file whose serial it has, or follows.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};

/// Places in the headers of a file and of a log.
const SERIAL: u64 = 68;
const PAGE_SIZE: u64 = 8;
/// The lengths of the headers of a log and of each page in it.
const LOG_HEADER: u64 = 32;
const FRAME_HEADER: u64 = 24;

/// Removes a log that does not fit. Returns whether the file is in doubt: it was then copied at another time
/// than the log, perhaps while it was written, or else both are of 0.3.0, which has no serials.
pub fn vet(path: &Path) -> Result<bool> {
    let (log, file) = (super::image::beside(path, "-wal"), File::open(path)?);
    if !log.try_exists()?
        || log.metadata()?.len() <= LOG_HEADER
        || file.metadata()?.len() < SERIAL + 4
    {
        return Ok(false);
    }
    let own = integer_at(&file, SERIAL)?;
    drop(file);
    let connection = Connection::open(path)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let fits = match connection.pragma_query_value(None, "application_id", |it| it.get::<_, i32>(0))
    {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => false,
        Ok(last) if last == own => return Ok(own == 0),
        last => {
            let base = first_serial(&File::open(&log)?)?.wrapping_sub(1);
            own.wrapping_sub(base).cast_unsigned() <= last?.wrapping_sub(base).cast_unsigned()
        }
    };
    drop(connection);
    if !fits {
        std::fs::remove_file(&log)?;
        durable::sync_name(path)?;
    }
    Ok(!fits)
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

/// Gives the file a new serial, and returns that.
pub fn begin_run(connection: &Connection) -> Result<i32> {
    let serial = connection.query_one("SELECT random() >> 33", [], |row| row.get(0))?;
    // The log has nothing else while its serial does not follow the file's.
    for statement in ["", &stamp(serial)] {
        connection.execute_batch(statement)?;
        let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
        let is_busy: bool = connection.query_one(sql, [], |row| row.get(0))?;
        ensure!(!is_busy, "another program is reading it");
    }
    Ok(serial)
}

pub fn stamp(serial: i32) -> String {
    format!("PRAGMA application_id = {serial}")
}
