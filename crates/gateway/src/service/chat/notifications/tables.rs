//! What notifications keep on disk. What users have chosen is with their accounts. How far they have been
//! told is with the timeline, whose numbers it names, and is lost with that.

use std::marker::PhantomData;

use anyhow::Result;
use client::notifications::SubscriptionId;
use rooms::{AccountId, Level, RoomId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

use super::Subscription;
use super::choice::Progress;
use crate::json::encode;
use crate::service::chat::database::Database;

/// In the registry.
pub const SUBSCRIPTIONS: Table<SubscriptionId, Subscription> = Table("subscriptions", PhantomData);
/// Only 0.3.0 wrote this. A level is part of its account.
pub const LEVELS: Table<AccountId, BTreeMap<RoomId, Level>> = Table("levels", PhantomData);
pub const VAPID_KEY: Table<(), Vec<u8>> = Table("vapid_key", PhantomData);
/// In the timeline.
pub const PROGRESS: Table<SubscriptionId, Progress> = Table("notified", PhantomData);
pub const FLOORS: Table<AccountId, BTreeMap<RoomId, u64>> = Table("floors", PhantomData);

/// Keys and values in JSON.
pub struct Table<K, V>(&'static str, PhantomData<(K, V)>);

impl<K: Serialize + DeserializeOwned + Ord, V: Serialize + DeserializeOwned> Table<K, V> {
    /// Makes it if it is missing.
    pub fn load(&self, database: &Database) -> Result<BTreeMap<K, V>> {
        let columns = "key TEXT PRIMARY KEY, value TEXT NOT NULL";
        database.write(&format!("CREATE TABLE IF NOT EXISTS {} ({columns})", self.0), [])?;
        let rows = database.all(&format!("SELECT key, value FROM {}", self.0), [], |row| {
            let (key, value): (String, String) = row.try_into()?;
            Ok((serde_json::from_str(&key)?, serde_json::from_str(&value)?))
        })?;
        Ok(rows.into_iter().collect())
    }

    pub fn put(&self, database: &Database, key: &K, value: &V) -> Result<()> {
        let sql = format!("REPLACE INTO {} VALUES (?, ?)", self.0);
        database.write(&sql, (encode(key), encode(value))).map(drop)
    }

    pub fn remove(&self, database: &Database, key: &K) -> Result<()> {
        database.write(&format!("DELETE FROM {} WHERE key = ?", self.0), [encode(key)]).map(drop)
    }
}
