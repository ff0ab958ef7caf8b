//! The one boundary between the log and its storage.

mod file;
mod memory;

use std::{fmt, io};

pub use file::FileDisk;
pub use memory::MemoryDisk;

/// A flat folder of files. A change may be lost in a power cut until it is synced: a file's
/// bytes by [`Disk::sync`], its creation or removal by [`Disk::sync_folder`].
pub trait Disk: Send + Sync + 'static {
    /// Every file with its length, in order.
    fn list(&self) -> io::Result<Vec<(FileName, u64)>>;
    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: FileName) -> io::Result<()>;
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Any part of `bytes` may have been written if this fails.
    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, name: FileName, len: u64) -> io::Result<()>;
    fn sync(&self, name: FileName) -> io::Result<()>;
    fn remove(&self, name: FileName) -> io::Result<()>;
    fn sync_folder(&self) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// The records of the segment with this number.
    Segment(u64),
    /// The index of the segment with this number.
    Index(u64),
    /// What the log knows of itself beyond its segments.
    Manifest,
}

impl FileName {
    fn parse(text: &str) -> Option<Self> {
        let name = match text.split_once('.') {
            Some((number, "log")) => Self::Segment(number.parse().ok()?),
            Some((number, "index")) => Self::Index(number.parse().ok()?),
            _ => Self::Manifest,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(number) => write!(f, "{number:010}.log"),
            Self::Index(number) => write!(f, "{number:010}.index"),
            Self::Manifest => f.write_str("manifest"),
        }
    }
}
