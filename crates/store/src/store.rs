//! The log's public face. The segments behind it are not written yet.

use base::{MessageId, Stamp};

use crate::{Answer, Append, Condition, Config, Disk, Query, StoreError};

pub struct Store;

impl Store {
    pub fn open(_disk: impl Disk, _config: Config, _now: Stamp) -> Result<Self, StoreError> {
        todo!()
    }

    pub fn append(&self, _now: Stamp, _batch: &[Append]) -> Result<(), StoreError> {
        todo!()
    }

    pub fn query(&self, _now: Stamp, _query: &Query) -> Result<Answer, StoreError> {
        todo!()
    }

    pub fn upkeep(&self, _now: Stamp) -> Condition {
        todo!()
    }

    pub fn condition(&self) -> Condition {
        todo!()
    }
}

/// Calls `each` once for every message on a stopped store's disk, and changes nothing.
pub fn list_ids(_disk: &impl Disk, _each: impl FnMut(MessageId)) -> Result<(), StoreError> {
    todo!()
}
