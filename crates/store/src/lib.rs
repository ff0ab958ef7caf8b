//! The message log: append-only segments with a topic index each, behind one disk trait.
//!
//! [`Store::append`] commits a batch, [`Store::query`] answers from the indexes, and
//! [`Store::upkeep`] does everything else. `docs/internals/storage.md` has the formats and the
//! guarantees.

mod append;
mod config;
mod cover;
mod disk;
mod envelope;
mod expired;
mod frame;
mod index;
mod manifest;
mod notes;
mod ops;
mod query;
mod reader;
mod recover;
mod row;
mod scrub;
mod segment;
mod shed;
mod stopped;
mod store;
mod summary;
mod tally;
mod unreadable;
mod upkeep;

pub use config::{Config, SECRET_NUMBERS};
pub use cover::cover;
pub use disk::{Disk, FileDisk, FileName, MemoryDisk, is_refusal};
pub use expired::{Expired, Outline};
pub use notes::{MAX_NOTES, notes_within};
pub use ops::*;
pub use stopped::{Gap, list_ids, list_records};
pub use store::{End, Store};
