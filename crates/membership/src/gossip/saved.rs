//! The saved form of records: each under its own key, and a large first directory in packs.
//!
//! A record that comes later outranks its copy in a pack, so packs need no upkeep.

use base::codec;

use super::{Action, Pack};
use crate::Record;
use crate::record::Key;
use crate::table::Table;

/// What a value starts with.
const SINGLE: u8 = 1;
const PACK: u8 = 2;
/// A pack is closed at this size, which leaves room for a usual record in 64 KiB of the state file.
const PACK_BYTES: usize = 62 << 10;

pub fn single(record: &Record) -> Action {
    let (key, value) = (codec::encode(&record.key()), codec::encode(&(SINGLE, record)));
    Action::Save { key, value: Some(value) }
}

/// All of `table`.
pub fn packs(table: &Table) -> Vec<Action> {
    let mut records: Vec<_> = table.records().collect();
    records.sort_by_cached_key(|it| match it.key() {
        key @ (Key::Listing(seat) | Key::Attribute(seat, _)) => (Some(seat), key),
        key => (None, key),
    });
    let (mut saves, mut pack, mut bytes) = (Vec::new(), Pack::default(), 0);
    for (count, record) in (1..).zip(&records) {
        bytes += pack.push(record);
        if bytes >= PACK_BYTES || count == records.len() {
            // No record's key begins so.
            let key = codec::encode(&(u8::MAX, saves.len()));
            saves.push(Action::Save { key, value: Some(codec::encode(&(PACK, &pack))) });
            (pack, bytes) = Default::default();
        }
    }
    saves
}

/// None if `value` cannot be read.
pub fn records(value: &[u8]) -> Vec<Record> {
    match value {
        [SINGLE, record @ ..] => codec::decode(record).into_iter().collect(),
        [PACK, pack @ ..] => {
            codec::decode::<Pack>(pack).unwrap_or_default().into_records().collect()
        }
        _ => Vec::new(),
    }
}
