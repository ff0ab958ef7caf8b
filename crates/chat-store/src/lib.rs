//! What a node keeps of its rooms, in SQLite.
//!
//! | module | job |
//! |---|---|
//! | [`timeline`] | the rooms' messages in order, with the index for searches and the read marks |
//! | `database` | one file of SQLite: commits, damage, and the image that a backup can copy |

mod database;
pub mod timeline;

pub use database::{Database, integer};
