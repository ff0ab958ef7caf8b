//! A file for redb that keeps room for its next saves. After a start a store answers nothing until it
//! has saved its new life, however full its disk has become.

use std::fs::File;
use std::io;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustix::fs::{FallocateFlags, fallocate};

/// Beyond the length that there is room for.
const RESERVE: u64 = 512 << 10;

/// How far the file can go on a full disk.
#[derive(Clone, Copy, Debug)]
pub enum Room {
    /// For a relay, which needs no save to start, and whose file is most of its folder.
    ToFill = 1,
    /// That is how far redb grows it at a time.
    ToDouble = 2,
}

/// It takes no locks, since the whole data folder is locked.
#[derive(Debug)]
pub struct Reserved {
    backend: FileBackend,
    file: File,
    room: Room,
}

impl Reserved {
    pub fn new(file: File, room: Room) -> io::Result<Self> {
        let reserved = Self { file: file.try_clone()?, backend: FileBackend::new(file), room };
        reserved.reserve(reserved.file.metadata()?.len());
        Ok(reserved)
    }

    /// Saves are tried all the same if the file system cannot do this.
    fn reserve(&self, length: u64) {
        _ = fallocate(
            &self.file,
            FallocateFlags::KEEP_SIZE,
            0,
            self.room as u64 * length + RESERVE,
        );
    }
}

impl StorageBackend for Reserved {
    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)
    }

    /// Cutting a file frees all that lay beyond its end, and redb does that as it closes.
    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let before = self.len()?;
        self.backend.set_len(length)?;
        // On a full disk, only as much as was just freed is to be had.
        [before.min(length), length].into_iter().for_each(|it| self.reserve(it));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.backend.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.backend.write(offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }
}
