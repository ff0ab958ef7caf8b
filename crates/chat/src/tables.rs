//! Small tables of JSON, in either database.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use anyhow::Result;
use chat_store::Database;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sessions::json::encode;

/// Keys and values in JSON.
pub struct Table<K, V>(&'static str, PhantomData<(K, V)>);

impl<K: Serialize + DeserializeOwned + Ord, V: Serialize + DeserializeOwned> Table<K, V> {
    pub const fn new(name: &'static str) -> Self {
        Self(name, PhantomData)
    }

    /// Makes it if it is missing. A damaged row is left out, and is not written afterwards.
    pub fn load(&self, database: &Database) -> Result<BTreeMap<K, V>> {
        let columns = "key TEXT PRIMARY KEY, value TEXT NOT NULL";
        database.write(&format!("CREATE TABLE IF NOT EXISTS {} ({columns})", self.0), [])?;
        let rows = database.pairs(self.0)?.into_iter().filter_map(|(key, value)| {
            let row = serde_json::from_slice(&key).ok().zip(serde_json::from_slice(&value).ok());
            if row.is_none() {
                database.note_damage(self.row(&String::from_utf8_lossy(&key)));
            }
            row
        });
        Ok(rows.collect())
    }

    pub fn exists(&self, database: &Database) -> Result<bool> {
        Ok(database
            .one("SELECT 1 FROM sqlite_schema WHERE name = ?", [self.0], |_| Ok(()))?
            .is_some())
    }

    /// For a table of which the users' log has taken a copy.
    pub fn discard(&self, database: &Database) -> Result<()> {
        database.write_if_possible(&format!("DROP TABLE IF EXISTS {}", self.0), [])
    }

    fn row(&self, key: &str) -> String {
        format!("the table {}, with the key {:?}", self.0, key.trim_matches('"'))
    }

    pub fn note_damage(&self, database: &Database, key: &K) {
        database.note_damage(self.row(&encode(key)));
    }

    pub fn is_damaged(&self, database: &Database, key: &K) -> bool {
        database.damage().contains(&self.row(&encode(key)))
    }

    pub fn put(&self, database: &Database, key: &K, value: &V) -> Result<()> {
        if self.is_damaged(database, key) {
            return Ok(());
        }
        let sql = format!("REPLACE INTO {} VALUES (?, ?)", self.0);
        database.write(&sql, (encode(key), encode(value))).map(drop)
    }

    pub fn remove(&self, database: &Database, key: &K) -> Result<()> {
        if self.is_damaged(database, key) {
            return Ok(());
        }
        database.write(&format!("DELETE FROM {} WHERE key = ?", self.0), [encode(key)]).map(drop)
    }
}
