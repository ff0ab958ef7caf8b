//! The message log: append-only segments with a topic index each, behind one disk trait.

mod config;
mod disk;
mod ops;
mod store;

pub use config::Config;
pub use disk::{Disk, FileDisk, FileName, MemoryDisk};
pub use ops::*;
pub use store::{Store, list_ids};
