//! The one boundary between the log and its storage.

mod file;
mod memory;
mod owing;

use std::{fmt, io};

pub use file::FileDisk;
pub use memory::MemoryDisk;
pub(crate) use owing::{Chore, Owing};

/// A flat folder of files. A change may be lost in a power cut until it is synced: a file's
/// bytes by [`Disk::sync`], its creation or removal by [`Disk::sync_folder`].
pub trait Disk: Send + Sync + 'static {
    /// Every file with its length, in order.
    fn list(&self) -> io::Result<Vec<(FileName, u64)>>;
    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: FileName) -> io::Result<()>;
    /// Like [`Disk::read`], but fails where that would wait for the device.
    fn read_cached(&self, _name: FileName, _at: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }
    /// Starts reading these bytes and does not wait for them, so that the device can work on many
    /// reads at once. It is only a hint.
    fn prefetch(&self, _name: FileName, _at: u64, _len: usize) {}
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Any part of `bytes` may have been written if this fails.
    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, name: FileName, len: u64) -> io::Result<()>;
    fn sync(&self, name: FileName) -> io::Result<()>;
    fn remove(&self, name: FileName) -> io::Result<()>;
    fn sync_folder(&self) -> io::Result<()>;
    /// Fails if no file could be made, which writes to open files need not show.
    fn check_writable(&self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// The records of the segment with this number.
    Segment(u64),
    /// The index of the segment with this number.
    Index(u64),
    /// One of the two copies of what the log knows of itself beyond its segments.
    Manifest(u64),
    /// One of the two copies of the notes of what has expired.
    Notes(u64),
}

impl FileName {
    fn parse(text: &str) -> Option<Self> {
        let name = match text.split_once('.')? {
            (number, "log") => Self::Segment(number.parse().ok()?),
            (number, "index") => Self::Index(number.parse().ok()?),
            (number, "manifest") => Self::Manifest(number.parse().ok()?),
            (number, "expired") => Self::Notes(number.parse().ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(number) => write!(f, "{number:010}.log"),
            Self::Index(number) => write!(f, "{number:010}.index"),
            Self::Manifest(copy) => write!(f, "{copy}.manifest"),
            Self::Notes(copy) => write!(f, "{copy}.expired"),
        }
    }
}

/// Whether a failed read shows that the bytes are not there. Any other failure says nothing of them.
pub(crate) fn is_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound)
}

/// Whether the device itself failed, as a bad sector makes it do for good.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// Whether a disk has refused a write that it may take later, and can be read meanwhile.
pub fn is_refusal(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
}

/// Counts a change to a file that no longer exists as done.
pub(crate) fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Reads `len` bytes, or fails with an error that names the file.
pub(crate) fn read_bytes(
    disk: &dyn Disk,
    name: FileName,
    at: u64,
    len: usize,
) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    disk.read(name, at, &mut bytes).map_err(|error| naming(name, &error))?;
    Ok(bytes)
}

fn naming(name: FileName, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {name}: {error}"))
}
