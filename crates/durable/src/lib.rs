//! Files and folders that survive a power cut.
//!
//! Syncing a file keeps its bytes, but not its name: that is part of its folder, whose own name is
//! part of the folder above.

pub mod memory;

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// What tells a file from its copies. It outlasts a rename, an append and a change of owner.
///
/// A file names its own. So a version from before it was last made anew names another, even if it is
/// written over the current one.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Birth {
    inode: u64,
    time: Option<SystemTime>,
}

impl Birth {
    pub fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), time: file.created().ok() }
    }

    /// Whether that very file is at `path`.
    pub fn is_at(self, path: &Path) -> bool {
        path.metadata().is_ok_and(|file| Self::of(&file) == self)
    }
}

/// Creates a folder that only its owner can enter, and any that are missing above it.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<&Path> = path.ancestors().take_while(|folder| !folder.is_dir()).collect();
    // Somebody else may need a way through the folders above, such as the node's own user.
    DirBuilder::new().recursive(true).create(folder_of(&path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Replaces `path` at one stroke with a file that only its owner can read.
pub fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace(path, |file| file.write_all(bytes))
}

/// The same, for contents that depend on the new file itself.
pub fn replace(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder_of(path))?;
    fill(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_name(path)
}

/// A file for a person, with the usual permissions. It gets its name only once it is whole.
pub struct Draft {
    pub file: tempfile::NamedTempFile,
    path: PathBuf,
}

impl Draft {
    pub fn new(path: &Path) -> io::Result<Self> {
        let file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder_of(path))?;
        Ok(Self { file, path: path.into() })
    }

    /// Fails if the name is taken, unless it `replaces`.
    pub fn keep(self, replaces: bool) -> io::Result<()> {
        let Self { file, path } = self;
        file.as_file().sync_all()?;
        if replaces { file.persist(&path) } else { file.persist_noclobber(&path) }?;
        sync_name(&path)
    }
}

/// Makes a symbolic `link` again if its name is gone.
pub fn keep_link(link: &Path, target: &Path) -> io::Result<()> {
    if exists(link)? {
        return Ok(());
    }
    std::os::unix::fs::symlink(target, link)?;
    sync_name(link)
}

/// Reads UTF-8, or what a byte-order mark announces: files that people edit may have one.
pub fn read_text(path: &Path) -> io::Result<String> {
    decode_text(&std::fs::read(path)?)
}

/// Like [`read_text`], for a file that has been read.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text in UTF-8")),
    }
}

/// Unlike [`Path::exists`], this takes neither a failing disk nor a broken link for an absence.
pub fn exists(path: &Path) -> io::Result<bool> {
    Ok(unless_absent(path, path.symlink_metadata())?.is_some())
}

/// `None` only if there is no such file. One that cannot be read may be sound, and must be kept.
pub fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    unless_absent(path, std::fs::read(path))
}

/// Turns the `result` of reading `path` into `None` if that is not there, and names it in any other error.
pub fn unless_absent<T>(path: &Path, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        Err(error) => {
            Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
        }
    }
}

/// Makes it durable that `path` exists.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_made_is_private_and_leaves_nothing_else_behind() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("a/b/c");
        let file = folder.join("file");
        for bytes in [b"first", b"again"] {
            create_folder(&folder).unwrap();
            write_private(&file, bytes).unwrap();
            assert_eq!(std::fs::read(&file).unwrap(), bytes);
        }
        let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!((mode(&folder), mode(&file)), (0o700, 0o600));
        assert_eq!(folder.read_dir().unwrap().count(), 1);
        assert!(create_folder(&file).is_err());
    }
}
