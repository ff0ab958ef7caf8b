//! What the two SQLite files share: how they are opened, their transactions, and the driver's rows.

mod image;
#[cfg(test)]
mod tests;
mod wal;

use std::cell::RefCell;
use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rooms::Saved;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, Params, Row};

use image::Image;

const FORMAT: u32 = 2;

/// With an [`Image`], the connection is to a copy in memory. The text begins a transaction.
pub struct Database(Connection, Option<RefCell<Image>>, String);

impl Database {
    /// Creates it if it is missing, so that only its owner can read it.
    pub fn open(path: &Path, schema: &str) -> Result<Self> {
        let open = || {
            if !path.try_exists()? {
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
                durable::sync_name(path)?;
            }
            wal::remove_if_foreign(&path.canonicalize()?)?;
            let mut database = Self::prepare(Connection::open(path)?, schema, FORMAT, None)?;
            database.2 = wal::begin_run(&database.0)?;
            anyhow::Ok(database)
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// The same, for a file that may be copied while it is in use. Each write must follow from its
    /// parameters and the rows alone, since the next start may run it again.
    pub fn open_image(path: &Path, schema: &str) -> Result<Self> {
        Image::load(path)
            .and_then(|(image, memory)| Self::prepare(memory, schema, image::FORMAT, Some(image)))
            .with_context(|| format!("cannot open {}", path.display()))
    }

    fn prepare(
        connection: Connection,
        schema: &str,
        latest: u32,
        image: Option<Image>,
    ) -> Result<Self> {
        connection.set_prepared_statement_cache_capacity(64);
        // It would otherwise compile a statement again for each new value of a range.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(format <= latest, "a later release has written it");
        connection.execute_batch(schema)?;
        connection.execute_batch(
            "CREATE TABLE IF NOT EXISTS saved (key BLOB PRIMARY KEY, value BLOB NOT NULL)",
        )?;
        if format < latest {
            connection.pragma_update(None, "user_version", latest)?;
        }
        Ok(Self(connection, image.map(RefCell::new), "BEGIN".into()))
    }

    /// Returns how many rows it changed. It is on the disk after the next [`commit`](Self::commit).
    pub fn write(&self, sql: &str, params: impl Params) -> Result<usize> {
        if self.0.is_autocommit() {
            self.0.execute_batch(&self.2)?;
        }
        let mut statement = self.0.prepare_cached(sql)?;
        let Some(image) = &self.1 else { return Ok(statement.execute(params)?) };
        let before = self.changes()?;
        let rows = statement.execute(params)?;
        if self.changes()? != before {
            image.borrow_mut().push(statement.expanded_sql().context("a row is too large")?);
        }
        Ok(rows)
    }

    /// Counts of the changes to rows, and to tables.
    fn changes(&self) -> Result<(u64, Option<i64>)> {
        Ok((self.0.total_changes(), self.one("PRAGMA schema_version", [], |row| Ok(row.get(0)?))?))
    }

    /// Returns the new row's id.
    pub fn insert(&self, sql: &str, params: impl Params) -> Result<i64> {
        self.write(sql, params).map(|_| self.0.last_insert_rowid())
    }

    pub fn commit(&self) -> Result<()> {
        if !self.0.is_autocommit() {
            self.0.execute_batch("COMMIT")?;
        }
        self.1.iter().try_for_each(|image| image.borrow_mut().commit(&self.0))
    }

    /// Syncs all that has been committed, in a file whose commits do not.
    pub fn sync(&self) -> Result<()> {
        // SQLite syncs only at a commit that has written something.
        let write = format!("PRAGMA user_version = {FORMAT}");
        let sql = format!("PRAGMA synchronous = FULL; {write}; PRAGMA synchronous = NORMAL");
        Ok(self.0.execute_batch(&sql)?)
    }

    /// Gives each row to `visit`, for as long as that returns true.
    pub fn scan(
        &self,
        sql: &str,
        params: impl Params,
        mut visit: impl FnMut(&Row) -> Result<bool>,
    ) -> Result<()> {
        let mut statement = self.0.prepare_cached(sql)?;
        let mut rows = statement.query(params)?;
        while let Some(row) = rows.next()?
            && visit(row)?
        {}
        Ok(())
    }

    /// The first row, if there is any.
    pub fn one<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.0.prepare_cached(sql)?.query_and_then(params, read)?.next().transpose()
    }

    pub fn all<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.0.prepare_cached(sql)?.query_and_then(params, read)?.collect()
    }

    pub fn saved(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        self.all("SELECT key, value FROM saved", [], |row| Ok(row.try_into()?))
    }

    pub fn save(&self, Saved { key, value, .. }: Saved) -> Result<()> {
        match value {
            Some(value) => self.write("REPLACE INTO saved VALUES (?, ?)", (key, value)),
            None => self.write("DELETE FROM saved WHERE key = ?", [key]),
        }
        .map(drop)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if let Some(image) = &mut self.1
            && self.0.is_autocommit()
        {
            image.get_mut().close(&self.0);
        }
    }
}

/// SQLite's integers are signed.
pub fn integer(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
