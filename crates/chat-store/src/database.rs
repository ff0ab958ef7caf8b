//! What the two SQLite files share: how they are opened, their transactions, and the driver's rows.

mod failures;
mod plain;
mod renewal;
#[cfg(test)]
mod tests;
mod wal;

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rooms::Saved;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params, Row, Statement, StatementStatus, ffi};

use failures::explained;
pub use plain::back_up;
pub(crate) use renewal::name_aside;

const FORMAT: u32 = 6;

pub struct Database {
    pub path: PathBuf,
    connection: Connection,
    /// It was [opened](Self::open_plain) so.
    is_plain: bool,
    writes: Cell<Writes>,
    /// Its open transaction only [reads](Self::begin_reads).
    is_reading: Cell<bool>,
    syncs: Cell<u64>,
    steps: Cell<u64>,
    /// That of the last transaction, if it has a [log](wal).
    serial: Cell<Option<i32>>,
    /// Of what each row is that could not be decoded.
    damage: RefCell<BTreeSet<String>>,
    /// By their rows: the [deferred](Self::defer) statements, each with its text.
    deferred: RefCell<BTreeMap<i64, (&'static str, String)>>,
}

/// What the writes since the last commit are.
#[derive(Clone, Copy, Default)]
struct Writes {
    /// Some must be saved.
    are_required: bool,
    /// Those that need not have failed, so any more of their kind are left out.
    are_dropped: bool,
}

impl Database {
    /// Creates it if it is missing, so that only its owner can read it.
    pub fn open(path: &Path, schema: &str) -> Result<Self> {
        let open = || {
            if !path.try_exists()? {
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
                durable::sync_name(path)?;
            }
            let file = &path.canonicalize()?;
            wal::vet(file)?;
            wal::begin_run(file, |it| format_of(it, FORMAT).map(drop))?;
            let database = Self::prepare(path, Connection::open(path)?, schema, FORMAT)?;
            explained(&database.connection, || database.take_up(file))?;
            anyhow::Ok(database)
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// Goes on from the file's serial, and checks it if it is in doubt.
    fn take_up(&self, file: &Path) -> Result<()> {
        self.serial.set(Some(wal::serial(&self.connection)?));
        let note = wal::doubt_of(file);
        if durable::exists(&note)? {
            self.write("CREATE TABLE IF NOT EXISTS doubt (unused)", [])?;
            self.commit()?;
            self.sync()?;
            std::fs::remove_file(note)?;
        }
        if self.is_in_doubt()? {
            let sql = "PRAGMA integrity_check(1)";
            let verdict: String = self.connection.query_one(sql, [], |row| row.get(0))?;
            let code = ffi::Error::new(ffi::SQLITE_CORRUPT);
            ensure!(verdict == "ok", rusqlite::Error::SqliteFailure(code, Some(verdict)));
        }
        Ok(())
    }

    /// The same as [`open`](Self::open), for a [plain] file, whose every commit is synced.
    pub fn open_plain(path: &Path, schema: &str, may_be_empty: bool) -> Result<Self> {
        let open = || {
            plain::make_plain(path, schema, may_be_empty)?;
            let connection = Connection::open(path)?;
            connection.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON")?;
            let mut database = Self::prepare(path, connection, schema, plain::FORMAT)?;
            database.is_plain = true;
            anyhow::Ok(database)
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// Whether [that](Self::open_plain) could read it.
    pub fn check_plain(path: &Path, schema: &str) -> Result<()> {
        plain::check(path, schema).with_context(|| format!("cannot open {}", path.display()))
    }

    /// What an open file has had committed, to read. Every so many `steps`, a query fails if it `is_over`.
    pub fn open_snapshot(
        path: &Path,
        steps: i32,
        is_over: impl FnMut() -> bool + Send + 'static,
    ) -> Result<Self> {
        let open = || {
            let mut connection =
                Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
            let sql = "PRAGMA temp_store = MEMORY; BEGIN";
            explained(&connection, || Ok(connection.execute_batch(sql)?))?;
            connection.progress_handler(steps, Some(is_over))?;
            anyhow::Ok(Self::new(path, connection))
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    fn prepare(path: &Path, connection: Connection, schema: &str, latest: u32) -> Result<Self> {
        connection.set_prepared_statement_cache_capacity(128);
        // It would otherwise compile a statement again for each new value of a range.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        explained(&connection, || {
            let format = format_of(&connection, latest)?;
            connection.execute_batch(schema)?;
            connection.execute_batch(
                "CREATE TABLE IF NOT EXISTS saved (key BLOB PRIMARY KEY, value BLOB NOT NULL)",
            )?;
            if format < latest {
                connection.pragma_update(None, "user_version", latest)?;
            }
            Ok(())
        })?;
        Ok(Self::new(path, connection))
    }

    fn new(path: &Path, connection: Connection) -> Self {
        let (is_plain, writes, is_reading, syncs, serial, damage, deferred) = Default::default();
        let (path, steps) = (path.into(), Cell::new(0));
        Self {
            path,
            connection,
            is_plain,
            writes,
            is_reading,
            syncs,
            steps,
            serial,
            damage,
            deferred,
        }
    }

    /// Names the file in any error.
    fn naming<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        explained(&self.connection, work)
            .with_context(|| format!("cannot use {}", self.path.display()))
    }

    pub fn damage(&self) -> Ref<'_, BTreeSet<String>> {
        self.damage.borrow()
    }

    pub fn note_damage(&self, of: String) {
        self.damage.borrow_mut().insert(of);
    }

    /// Returns how many rows it changed. It is on the disk after the next [`commit`](Self::commit).
    pub fn write(&self, sql: &str, params: impl Params) -> Result<usize> {
        let rows = self.naming(|| self.execute(sql, params))?;
        self.writes.update(|it| Writes { are_required: true, ..it });
        Ok(rows)
    }

    /// The same, for a change that the file can do without. If one fails, as on a full disk, so many as there are
    /// until the next commit are dropped together. Only a transaction with other writes then fails.
    pub fn write_if_possible(&self, sql: &str, params: impl Params) -> Result<()> {
        if self.writes.get().are_dropped {
            return Ok(());
        }
        self.unless_optional(self.naming(|| self.execute(sql, params).map(drop)))
    }

    /// Writes a row's `text` at the next commit or [flush](Self::flush), together with others in the order of their rows.
    pub fn defer(&self, sql: &'static str, row: i64, text: String) {
        self.deferred.borrow_mut().insert(row, (sql, text));
    }

    pub fn flush(&self) -> Result<()> {
        self.deferred
            .take()
            .into_iter()
            .try_for_each(|(row, (sql, text))| self.write(sql, (row, text)).map(drop))
    }

    fn unless_optional(&self, result: Result<()>) -> Result<()> {
        if result.is_err() && self.is_plain && !self.writes.get().are_required {
            self.writes.update(|it| Writes { are_dropped: true, ..it });
            return self.end_transaction("ROLLBACK");
        }
        result
    }

    fn end_transaction(&self, sql: &str) -> Result<()> {
        self.naming(|| {
            self.is_reading.set(false);
            if !self.connection.is_autocommit() {
                self.connection.prepare_cached(sql)?.execute([])?;
            }
            Ok(())
        })
    }

    /// Until the next commit, reads share one lock on the file. To take it costs more than most of them do.
    pub fn begin_reads(&self) -> Result<()> {
        if self.connection.is_autocommit() {
            self.naming(|| Ok(self.connection.prepare_cached("BEGIN")?.execute([])?))?;
            self.is_reading.set(true);
        }
        Ok(())
    }

    fn is_deleted(&self) -> bool {
        self.is_plain && durable::exists(&self.path).is_ok_and(|exists| !exists)
    }

    fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        // A transaction that has read could not wait for another program's lock.
        if self.is_reading.get() {
            self.end_transaction("COMMIT")?;
        }
        if self.connection.is_autocommit() {
            self.connection.execute_batch(&format!("BEGIN; {}", self.next_stamp()))?;
        }
        self.run(sql, |statement| Ok(statement.execute(params)?))
    }

    fn next_stamp(&self) -> String {
        self.serial.update(|it| it.map(|it| it.wrapping_add(1)));
        self.serial.get().map(wal::stamp).unwrap_or_default()
    }

    /// Whether its pages may be of different times, so that rows can be missing without a sign.
    pub fn is_in_doubt(&self) -> Result<bool> {
        Ok(self.one("SELECT 1 FROM sqlite_schema WHERE name = 'doubt'", [], |_| Ok(()))?.is_some())
    }

    pub fn end_doubt(&self) -> Result<()> {
        self.write("DROP TABLE doubt", []).map(drop)
    }

    /// From now on each commit gives back the pages that it frees. A file that did not is written anew for
    /// that, without what was deleted. Returns false if the disk has no room for it.
    pub fn begin_shrinking(&self) -> Result<bool> {
        const FULL: u8 = 1;
        if self.one("PRAGMA auto_vacuum", [], |row| Ok(row.get(0)?))? == Some(FULL) {
            return Ok(true);
        }
        let sql = format!("PRAGMA auto_vacuum = {FULL}; VACUUM; {}", self.next_stamp());
        let done = self.naming(|| Ok(self.connection.execute_batch(&sql)?));
        match done.as_ref().err().and_then(failures::code) {
            Some(ErrorCode::DiskFull | ErrorCode::CannotOpen) => self.truncate_log().map(|_| false),
            _ => done.map(|()| true),
        }
    }

    /// Whether no byte is left of what a [plain] file has [erased](Self::note_erasure). Those of earlier releases
    /// may have any.
    pub fn is_scrubbed(&self) -> Result<bool> {
        Ok(self
            .one("SELECT 1 FROM sqlite_schema WHERE name = 'scrubbed'", [], |_| Ok(()))?
            .is_some())
    }

    /// This transaction deletes a secret.
    pub fn note_erasure(&self) -> Result<()> {
        self.write("DROP TABLE IF EXISTS scrubbed", []).map(drop)
    }

    /// Commits, writes the file anew, and removes its old copies. SQLite zeroes a row that it deletes, but not what it
    /// has left behind when it moved that row earlier. After a failure the file is as it was.
    pub fn scrub(&self) -> Result<()> {
        self.commit()?;
        self.naming(|| {
            self.connection.execute_batch("PRAGMA temp_store = MEMORY; VACUUM")?;
            plain::remove_leftovers(&self.path)?;
            Ok(self.connection.execute_batch("CREATE TABLE IF NOT EXISTS scrubbed (unused)")?)
        })
    }

    /// Moves all of the log into the file, and empties it. Returns false if a reader prevents that.
    pub fn truncate_log(&self) -> Result<bool> {
        self.naming(|| wal::truncate(&self.connection))
    }

    /// Of rows, those of an index's own tables among them.
    pub fn total_changes(&self) -> u64 {
        self.connection.total_changes()
    }

    /// Returns the new row's id.
    pub fn insert(&self, sql: &str, params: impl Params) -> Result<i64> {
        self.write(sql, params).map(|_| self.connection.last_insert_rowid())
    }

    pub fn commit(&self) -> Result<()> {
        ensure!(!self.is_deleted(), "{} is gone, so the node writes it again", self.path.display());
        self.flush()?;
        self.unless_optional(self.end_transaction("COMMIT"))?;
        self.writes.take();
        Ok(())
    }

    /// Syncs all that has been committed, in a file whose commits do not.
    pub fn sync(&self) -> Result<()> {
        self.syncs.update(|it| it + 1);
        // SQLite syncs only at a commit that has written something.
        let write = self.next_stamp();
        let sql = format!("PRAGMA synchronous = FULL; {write}; PRAGMA synchronous = NORMAL");
        self.naming(|| Ok(self.connection.execute_batch(&sql)?))
    }

    /// How often it has been [synced](Self::sync).
    pub fn syncs(&self) -> u64 {
        self.syncs.get()
    }

    /// How many instructions SQLite has run for its statements. Unlike their time, that is the same on any machine.
    pub fn steps(&self) -> u64 {
        self.steps.get()
    }

    fn run<T>(&self, sql: &str, work: impl FnOnce(&mut Statement) -> Result<T>) -> Result<T> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let result = work(&mut statement);
        let steps = statement.reset_status(StatementStatus::VmStep).cast_unsigned();
        self.steps.update(|it| it + u64::from(steps));
        result
    }

    /// Gives each row to `visit`, for as long as that returns true.
    pub fn scan(
        &self,
        sql: &str,
        params: impl Params,
        mut visit: impl FnMut(&Row) -> Result<bool>,
    ) -> Result<()> {
        self.naming(|| {
            self.run(sql, |statement| {
                let mut rows = statement.query(params)?;
                while let Some(row) = rows.next()?
                    && visit(row)?
                {}
                Ok(())
            })
        })
    }

    /// The first row, if there is any.
    pub fn one<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.naming(|| self.run(sql, |it| it.query_and_then(params, read)?.next().transpose()))
    }

    pub fn all<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.naming(|| self.run(sql, |it| it.query_and_then(params, read)?.collect()))
    }

    /// Fills `start` from a longer value. A query would load all of that.
    pub fn read_start(&self, table: &str, column: &str, row: i64, start: &mut [u8]) -> Result<()> {
        self.naming(|| {
            let value = self.connection.blob_open("main", table, column, row, true)?;
            Ok(value.read_at_exact(start, 0)?)
        })
    }

    /// All but the rows of `table` that `read` cannot decode, which are noted.
    pub fn sound<T>(
        &self,
        table: &str,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let note = |_| self.note_damage(format!("the table {table}"));
        let rows = self.all(sql, params, |row| Ok(read(row).map_err(note)))?;
        Ok(rows.into_iter().flatten().collect())
    }

    pub fn saved(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        self.pairs("saved")
    }

    /// The keys and values of `table` as bytes, whatever has become of their types.
    pub fn pairs(&self, table: &str) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let bytes =
            |row: &Row, at| anyhow::Ok(row.get_ref(at)?.as_bytes().unwrap_or_default().to_vec());
        self.all(&format!("SELECT key, value FROM {table}"), [], |row| {
            Ok((bytes(row, 0)?, bytes(row, 1)?))
        })
    }

    pub fn save(&self, Saved { key, value, .. }: Saved) -> Result<()> {
        match value {
            Some(value) => {
                let sql = "INSERT INTO saved VALUES (?, ?) ON CONFLICT DO UPDATE SET value = ?2";
                self.write(sql, (key, value))
            }
            None => self.write("DELETE FROM saved WHERE key = ?", [key]),
        }
        .map(drop)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // The connection then has the last copy.
        if self.is_deleted() {
            _ = self
                .end_transaction("ROLLBACK")
                .and_then(|()| plain::write(&self.path, &self.connection));
        }
    }
}

/// Refuses a file that is newer than the `latest`.
fn format_of(connection: &Connection, latest: u32) -> Result<u32> {
    let format = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(format <= latest, "a later release has written it");
    Ok(format)
}

/// SQLite's integers are signed.
pub fn integer(number: impl Into<u64>) -> i64 {
    number.into().try_into().unwrap_or(i64::MAX)
}
