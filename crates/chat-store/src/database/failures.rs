//! Tells damage from a read that has failed. SQLite reports both as corruption, but remembers the system's error.

use std::io;
use std::ptr::null_mut;

use anyhow::Result;
use rusqlite::{Connection, ErrorCode, ffi};

/// If `work` has failed after a read did, its error is the system's.
pub fn explained<T>(connection: &Connection, work: impl FnOnce() -> Result<T>) -> Result<T> {
    work().map_err(|error| {
        let is_vague = is_corruption(&error) || code(&error) == Some(ErrorCode::Unknown);
        is_vague.then(|| system_error(connection)).flatten().map_or(error, Into::into)
    })
}

pub fn is_corruption(error: &anyhow::Error) -> bool {
    matches!(code(error), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

pub fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code)
}

/// The last that the connection has had from its file or its log.
#[expect(unsafe_code, reason = "rusqlite has no safe way to ask for it")]
fn system_error(connection: &Connection) -> Option<io::Error> {
    let of = |which| {
        let (mut file, mut errno) = (null_mut::<ffi::sqlite3_file>(), 0);
        // SAFETY: The connection is open and stays on this thread, and so does the file that it names.
        // Each call writes one value of the type that it is given.
        unsafe {
            let name = c"main".as_ptr();
            ffi::sqlite3_file_control(connection.handle(), name, which, (&raw mut file).cast());
            let control = file.as_ref()?.pMethods.as_ref()?.xFileControl?;
            control(file, ffi::SQLITE_FCNTL_LAST_ERRNO, (&raw mut errno).cast());
        }
        (errno != 0).then(|| io::Error::from_raw_os_error(errno))
    };
    of(ffi::SQLITE_FCNTL_FILE_POINTER).or_else(|| of(ffi::SQLITE_FCNTL_JOURNAL_POINTER))
}
