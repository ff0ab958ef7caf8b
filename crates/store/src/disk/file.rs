//! A real folder.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

use super::{Disk, FileName, is_refusal, naming};

/// Leaves most of the usual limit of 1,024 descriptors to sockets.
const MAX_OPEN_FILES: usize = 256;

#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    folder: File,
    writable: bool,
    open: RwLock<BTreeMap<FileName, Arc<File>>>,
}

impl FileDisk {
    /// Creates the folder if need be, and locks it against other writers.
    pub fn open(dir: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(dir)?;
        durable::create_folder(&path)?;
        let disk = Self { writable: true, ..Self::read_only(&path)? };
        match disk.folder.try_lock() {
            Ok(()) => Ok(disk),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("another process is using {}", path.display()),
            )),
        }
    }

    /// For [`list_ids`](crate::list_ids): needs no right to write, and takes no lock.
    pub fn read_only(dir: impl AsRef<Path>) -> io::Result<Self> {
        let path = dir.as_ref().to_owned();
        Ok(Self { folder: File::open(&path)?, path, writable: false, open: RwLock::default() })
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    fn file(&self, name: FileName) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.read().get(&name) {
            return Ok(file.clone());
        }
        let file = File::options().read(true).write(self.writable).open(self.path_of(name))?;
        let mut open = self.open.write();
        if open.len() >= MAX_OPEN_FILES {
            // The oldest segment, which is the least likely to be read again.
            open.pop_first();
        }
        Ok(open.entry(name).or_insert(Arc::new(file)).clone())
    }
}

impl Disk for FileDisk {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        let mut files = Vec::new();
        let entries = match fs::read_dir(&self.path) {
            // The log must learn that its files are gone, though their descriptors still work.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(files),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
                // A link is followed. One that leads nowhere may be to a disk that is not mounted yet.
                match fs::metadata(entry.path()) {
                    Ok(file) => files.push((name, file.len())),
                    Err(error)
                        if error.kind() == io::ErrorKind::NotFound
                            && !entry.file_type()?.is_symlink() => {}
                    Err(error) => return Err(naming(name, &error)),
                }
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn create(&self, name: FileName) -> io::Result<()> {
        self.open.write().remove(&name);
        File::create(self.path_of(name)).map(drop)
    }

    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = match self.file(name) {
            // It is not kept open, since the file system may take writes again.
            Err(error) if is_refusal(&error) => Arc::new(File::open(self.path_of(name))?),
            file => file?,
        };
        // A descriptor from before an outage may never work again.
        file.read_exact_at(buffer, at).inspect_err(|_| drop(self.open.write().remove(&name)))
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.open.read().get(&name).cloned().ok_or(io::ErrorKind::WouldBlock)?;
        let (len, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        let read = rustix::io::preadv2(&*file, &mut [io::IoSliceMut::new(buffer)], at, flags)?;
        if read == len { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, name: FileName, at: u64, len: usize) {
        // The read that follows reports whatever is wrong.
        if let (Ok(file), len @ Some(_)) = (self.file(name), std::num::NonZero::new(len as u64)) {
            _ = rustix::fs::fadvise(&*file, at, len, rustix::fs::Advice::WillNeed);
        }
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(name)?.write_all_at(bytes, at)
    }

    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        self.file(name)?.set_len(len)
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        let file = self.file(name)?;
        file.sync_data()?;
        // A descriptor outlives its name, and the next start would not find what it took.
        let [open, named] = [file.metadata()?, fs::metadata(self.path_of(name))?];
        if (open.dev(), open.ino()) != (named.dev(), named.ino()) {
            // To write past the end of an older copy would hide from the scrub what it lacks. So ours counts
            // as gone, until the scrub has closed it.
            let mut kind = io::ErrorKind::NotFound;
            if named.len() >= open.len() {
                self.open.write().remove(&name);
                kind = io::ErrorKind::Other;
            }
            return Err(io::Error::new(kind, format!("{name} was replaced by another file")));
        }
        Ok(())
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        let removed = fs::remove_file(self.path_of(name));
        // Closing the last descriptor frees the blocks, which is too slow to do under the lock.
        let file = self.open.write().remove(&name);
        drop(file);
        removed
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn check_writable(&self) -> io::Result<()> {
        Ok(rustix::fs::access(&self.path, rustix::fs::Access::WRITE_OK)?)
    }
}
