//! Notes in shared memory. One outlasts its process and is in no backup, so it can show that a folder has gone back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FsWord, statfs};

pub const FOLDER: &str = "/dev/shm";
const TMPFS: FsWord = 0x0102_1994;

/// `None` unless a note there is sure to end with the page cache.
pub fn path(name: &str) -> Option<PathBuf> {
    statfs(FOLDER).ok().filter(|it| it.f_type == TMPFS)?;
    Some(Path::new(FOLDER).join(format!("ledgerpost-{name}")))
}

pub fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Reads and removes a note, if it is this user's: anybody can put a file there.
pub fn take(path: &Path) -> Option<Vec<u8>> {
    path.symlink_metadata().ok().filter(|it| it.uid() == rustix::process::geteuid().as_raw())?;
    let bytes = fs::read(path).ok()?;
    fs::remove_file(path).ok().map(|()| bytes)
}
