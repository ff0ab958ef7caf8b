//! What a node keeps of its rooms, in SQLite.
//!
//! | module | job |
//! |---|---|
//! | [`timeline`] | the rooms' messages in order, with the index for searches and the read marks |
//! | [`record_copy`] | the copy of rooms' records that a backup has |
//! | `database` | one file of SQLite: commits, damage, and backups |

mod database;
#[cfg(test)]
mod failing_reads;
pub mod record_copy;
pub mod timeline;

pub use database::{Database, back_up, integer};
