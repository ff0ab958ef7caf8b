//! A copy of the directory, kept beside the node's key.
//!
//! The data folder may be emptied, or swapped for one from when the network was small. A node that
//! then knew only of itself and a few others would take those for the whole network.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{NetworkId, codec};
use membership::Directory;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::files;

pub const FILE: &str = "known-stores";
const FORMAT: u8 = 1;
/// The pause after a write, for each store. It keeps the writing under about 10 kB/s.
const PAUSE: Duration = Duration::from_millis(50);
/// The wait after a write that failed.
const RETRY: Duration = Duration::from_secs(10);

pub fn write(home: &Path, network: NetworkId, directory: &Directory) -> Result<()> {
    let body = codec::encode(&(FORMAT, network, directory));
    files::write_private(&home.join(FILE), &[blake3::hash(&body).as_bytes(), &body[..]].concat())
}

/// An unusable file counts as none, since other nodes have the directory too.
pub(crate) fn read(home: &Path, network: NetworkId) -> Directory {
    let path = home.join(FILE);
    let read = || {
        let bytes = std::fs::read(&path)?;
        let (hash, body) = bytes.split_first_chunk().context("it is cut short")?;
        ensure!(blake3::hash(body) == *hash, "it is damaged");
        let ((format, of), records) = codec::decode_prefix::<(u8, NetworkId)>(body)?;
        ensure!((format, of) == (FORMAT, network), "it is of another network or release");
        Ok(codec::decode(records)?)
    };
    let directory = path.exists().then(read).transpose();
    let ignore = |error: anyhow::Error| tracing::warn!("ignoring {}: {error:#}", path.display());
    directory.map_err(ignore).ok().flatten().unwrap_or_default()
}

/// Keeps the file current, on a thread of its own. Dropping it writes what is left.
pub(crate) struct Scribe {
    desk: Arc<(Mutex<Desk>, Condvar)>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Desk {
    unwritten: Option<Directory>,
    closed: bool,
}

impl Scribe {
    /// The file holds the directory whose version is `written`.
    pub fn start(home: PathBuf, network: NetworkId, mut written: u64) -> Result<Self> {
        let desk = Arc::<(Mutex<Desk>, Condvar)>::default();
        let shared = Arc::clone(&desk);
        let work = move || {
            let (mut desk, bell, mut warned) = (shared.0.lock(), &shared.1, false);
            loop {
                bell.wait_while(&mut desk, |it| it.unwritten.is_none() && !it.closed);
                let Some(directory) = desk.unwritten.take() else { return };
                if directory.version() == written {
                    continue;
                }
                let mut pause = PAUSE * directory.len() as u32;
                match MutexGuard::unlocked(&mut desk, || write(&home, network, &directory)) {
                    Ok(()) => (written, warned) = (directory.version(), false),
                    Err(_) if desk.closed => return,
                    Err(error) => {
                        if !std::mem::replace(&mut warned, true) {
                            tracing::warn!("{error:#}");
                        }
                        desk.unwritten.get_or_insert(directory);
                        pause = pause.max(RETRY);
                    }
                }
                bell.wait_while_for(&mut desk, |it| !it.closed, pause);
            }
        };
        let thread = std::thread::Builder::new().name("known-stores".into()).spawn(work)?;
        Ok(Self { desk, thread: Some(thread) })
    }

    pub fn note(&self, directory: Directory) {
        self.desk.0.lock().unwritten = Some(directory);
        self.desk.1.notify_one();
    }
}

impl Drop for Scribe {
    fn drop(&mut self) {
        self.desk.0.lock().closed = true;
        self.desk.1.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use membership::mint::{self, Mint};

    use super::*;

    #[test]
    fn only_a_sound_file_of_the_same_network_is_read() {
        let (home, mut mint) = (tempfile::tempdir().unwrap(), Mint::new("test", 1, 1));
        let (home, key) = (home.path(), mint::identity(1, "node", 0));
        let (credential, network) = (mint.credential(&key.id()), mint.charter().network());
        assert!(!read(home, network).is_founded());
        let scribe = Scribe::start(home.into(), network, 0).unwrap();
        scribe.note(Directory::found(mint.charter(), &key, credential));
        drop(scribe);
        assert!(read(home, network).is_founded());
        assert!(!read(home, NetworkId([1; 32])).is_founded());

        let mut bytes = std::fs::read(home.join(FILE)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(home.join(FILE), bytes).unwrap();
        assert!(!read(home, network).is_founded());
    }
}
