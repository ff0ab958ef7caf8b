//! Ties a write-ahead log to its file. SQLite plays any log that it finds, so one that a kill has left
//! would be laid over a file that has since been restored.
//!
//! Each run puts a random id into the file itself, and into each transaction of its log.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};

/// Its place in SQLite's header.
const ID: std::ops::Range<usize> = 68..72;

/// Removes a log that is another run's.
pub fn remove_if_foreign(path: &Path) -> Result<()> {
    let (log, mut header) = (super::image::beside(path, "-wal"), Vec::new());
    File::open(path)?.take(ID.end as u64).read_to_end(&mut header)?;
    let (Some(own), true) = (header.get(ID), log.try_exists()?) else { return Ok(()) };
    let connection = Connection::open(path)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let is_foreign = match connection.pragma_query_value(None, "application_id", |it| it.get(0)) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => true,
        logged => i32::to_be_bytes(logged?) != own,
    };
    drop(connection);
    if is_foreign {
        std::fs::remove_file(&log)?;
        durable::sync_name(path)?;
    }
    Ok(())
}

/// Gives the file a new id. Returns what begins each transaction from then on.
pub fn begin_run(connection: &Connection) -> Result<String> {
    let id: i32 = connection.query_one("SELECT random() >> 33", [], |row| row.get(0))?;
    let stamp = format!("PRAGMA application_id = {id}");
    // The log has nothing else while its id differs from the file's.
    for statement in ["", &stamp] {
        connection.execute_batch(statement)?;
        let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
        let is_busy: bool = connection.query_one(sql, [], |row| row.get(0))?;
        ensure!(!is_busy, "another program is reading it");
    }
    Ok(format!("BEGIN; {stamp}"))
}
