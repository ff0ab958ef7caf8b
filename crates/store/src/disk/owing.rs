//! Opening a log on a disk that takes no writes, so that its messages can still be read.
//!
//! What recovery would have changed is owed, and nothing else is written before that is done.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;

use super::{Disk, FileName, is_refusal, unless_gone};

/// Each can be tried again from its start.
pub(crate) enum Chore {
    Remove(FileName),
    Truncate(FileName, u64),
    /// Writes these bytes at this offset, and syncs them.
    Rewrite(FileName, u64, Vec<u8>),
    Sync(FileName),
    SyncFolder,
}

pub(crate) struct Owing {
    disk: Box<dyn Disk>,
    chores: Mutex<VecDeque<Chore>>,
}

impl Owing {
    pub fn new(disk: impl Disk) -> Self {
        Self { disk: Box::new(disk), chores: Mutex::default() }
    }

    /// Does `chore` now, or else as soon as the disk takes writes.
    pub fn owe(&self, chore: Chore) -> io::Result<()> {
        self.chores.lock().push_back(chore);
        self.settle().or_else(|error| if is_refusal(&error) { Ok(()) } else { Err(error) })
    }

    /// Until this has succeeded, what the log reads may not be on the disk.
    pub fn settle(&self) -> io::Result<()> {
        let (disk, mut chores) = (&self.disk, self.chores.lock());
        while let Some(chore) = chores.front() {
            unless_gone(match *chore {
                Chore::Remove(name) => disk.remove(name),
                Chore::Truncate(name, len) => disk.truncate(name, len),
                Chore::Rewrite(name, at, ref bytes) => {
                    disk.write(name, at, bytes).and_then(|()| disk.sync(name))
                }
                Chore::Sync(name) => disk.sync(name),
                Chore::SyncFolder => disk.sync_folder(),
            })?;
            chores.pop_front();
        }
        Ok(())
    }

    fn settled(&self) -> io::Result<&dyn Disk> {
        self.settle().map(|()| &*self.disk)
    }
}

impl Disk for Owing {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.disk.list()
    }

    fn read_cached(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read_cached(name, at, buffer)
    }

    fn prefetch(&self, name: FileName, at: u64, len: usize) {
        self.disk.prefetch(name, at, len);
    }

    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(name, at, buffer)
    }

    fn create(&self, name: FileName) -> io::Result<()> {
        self.settled()?.create(name)
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.settled()?.write(name, at, bytes)
    }

    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        self.settled()?.truncate(name, len)
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        self.settled()?.sync(name)
    }

    /// It may free the room that a chore needs.
    fn remove(&self, name: FileName) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.settled()?.sync_folder()
    }

    fn check_writable(&self) -> io::Result<()> {
        self.settled()?.check_writable()
    }
}
