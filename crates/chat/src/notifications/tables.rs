//! What notifications keep on disk. What users have chosen is in the users' log. How far they have been
//! told is with the timeline, whose numbers it names, and is lost with that.

use std::marker::PhantomData;
use std::ops::Range;

use anyhow::Result;
use chat_store::Database;
use client::notifications::SubscriptionId;
use rooms::text::Mention;
use rooms::{AccountId, Level, RoomId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sessions::json::encode;
use std::collections::BTreeMap;

use super::Subscription;
use super::choice::Progress;

/// In the registry. Only releases before 0.5.0 wrote these two.
pub const SUBSCRIPTIONS: Table<SubscriptionId, Subscription> = Table("subscriptions", PhantomData);
pub const VAPID_KEY: Table<(), Vec<u8>> = Table("vapid_key", PhantomData);
/// Only 0.3.0 wrote this. A level is part of its account.
pub const LEVELS: Table<AccountId, BTreeMap<RoomId, Level>> = Table("levels", PhantomData);
pub const ALIASES: Table<AccountId, Vec<(Mention, Range<u64>)>> = Table("aliases", PhantomData);
/// In the timeline.
pub const PROGRESS: Table<SubscriptionId, Progress> = Table("notified", PhantomData);
pub const FLOORS: Table<AccountId, BTreeMap<RoomId, u64>> = Table("floors", PhantomData);
pub const PLAIN_FLOORS: Table<AccountId, BTreeMap<RoomId, u64>> =
    Table("plain_floors", PhantomData);

/// Keys and values in JSON.
pub struct Table<K, V>(&'static str, PhantomData<(K, V)>);

impl<K: Serialize + DeserializeOwned + Ord, V: Serialize + DeserializeOwned> Table<K, V> {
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
