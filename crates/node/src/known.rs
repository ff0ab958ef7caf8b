//! A copy of the directory, kept beside the node's key.
//!
//! The data folder may be emptied, or swapped for one from when the network was small. A node that
//! then knew only of itself and a few others would take those for the whole network.
//!
//! That file is backed up, and may be impossible to replace. So it never holds a directory that new
//! stores could begin from. The first node has such a one in its data folder, until there are three.

mod rollback;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{COPIES, NetworkId, codec};
use durable::Birth;
use membership::Directory;
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Config, files};

const FILE: &str = "known-stores";
const FOUNDING: &str = "founding";
const FORMAT: u8 = 1;
/// The pause after a write, for each store. It keeps the writing under about 10 kB/s.
const PAUSE: Duration = Duration::from_millis(50);
/// The wait after a write that failed.
const RETRY: Duration = Duration::from_secs(10);

/// Whether a run has saved the copy.
pub fn was_saved(config: &Config) -> bool {
    config.home.join(FILE).exists()
}

/// Makes the node the network's first. Returns the file that says so, in a new data folder.
pub fn begin(config: &Config, network: NetworkId, first: &Directory) -> Result<PathBuf> {
    let [path, _] = foundings(config);
    let data = durable::folder_of(&path);
    durable::create_folder(data).with_context(|| format!("cannot create {}", data.display()))?;
    let fill = |file: &mut File| {
        let birth = Birth::of(&file.metadata()?);
        file.write_all(&encode(network, &(birth, first, rollback::boot()?)))
    };
    durable::replace(&path, fill).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Takes the operator's word that the network has never had three stores, so that the first node may
/// begin it at its next start. Returns the file that says so.
pub fn begin_again(config: &Config, network: NetworkId) -> Result<PathBuf> {
    let is_spent = foundings(config).iter().any(|path| rollback::is_spent(path));
    ensure!(
        !is_spent && !durable::exists(&config.home.join(FILE))?,
        "this node has met the network, which must not begin twice"
    );
    let found = foundings(config).into_iter().find_map(|path| read(&path, network).transpose());
    let ((_, first), _): ((Birth, _), _) = found
        .transpose()?
        .context("this is not the first node of a network that has yet to begin")?;
    begin(config, network, &first)
}

/// Whether the node can begin the network, or has noted its stores.
pub fn exists(config: &Config, network: NetworkId) -> bool {
    foundings(config).iter().any(|path| read_founding(path, network).is_ok_and(|it| it.is_some()))
        || config.home.join(FILE).exists()
}

/// The directory as the node last noted it, if it has.
pub fn stores(config: &Config, network: NetworkId) -> Result<Option<Directory>> {
    Ok(read(&config.home.join(FILE), network)?.map(|(directory, _)| directory))
}

/// Where a founding belongs, and where it is if `data` has been changed since `join`.
fn foundings(config: &Config) -> [PathBuf; 2] {
    [&config.data, &Config::default().data].map(|data| config.resolve(data).join(FOUNDING))
}

/// What the files say, and the scribe that keeps them. The data folder must exist.
pub(crate) fn open(config: &Config, network: NetworkId) -> Result<(Directory, Scribe)> {
    let ([founding, stray], file) = (foundings(config), config.home.join(FILE));
    if stray.canonicalize().is_ok_and(|it| founding.canonicalize().ok() != Some(it))
        && let Some(first) = read_founding(&stray, network)?
    {
        begin(config, network, &first)?;
        remove(&stray).with_context(|| format!("cannot remove {}", stray.display()))?;
    }
    let known = stores(config, network)?.unwrap_or_default();
    let directory = known.and(&read_founding(&founding, network)?.unwrap_or_default());
    // A link is to stay one.
    let file = file.canonicalize().unwrap_or(file);
    Ok((directory, Scribe::start(file, founding, network, known.version())?))
}

/// Only the file that [`begin`] wrote counts, once, and until the machine restarts. Any other may be
/// from a backup or a snapshot, and the network may have run since.
fn read_founding(path: &Path, network: NetworkId) -> Result<Option<Directory>> {
    let Some(((birth, first), boot)) = read::<(Birth, _)>(path, network)? else { return Ok(None) };
    let doubt = if !birth.is_at(path) {
        "is a copy"
    } else if rollback::is_spent(path) {
        "has begun the network once"
    } else if !rollback::boot().is_ok_and(|it| codec::encode(&it) == boot) {
        "is from before this machine started"
    } else {
        return Ok(Some(first));
    };
    tracing::warn!(
        "{} {doubt}, so this node waits for the network. Only if that has never had three stores, \
         run `ledgerpost begin` and restart the node",
        path.display()
    );
    Ok(None)
}

fn remove(path: &Path) -> std::io::Result<()> {
    std::fs::remove_file(path).and_then(|()| durable::sync_name(path))
}

fn encode(network: NetworkId, contents: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(&(FORMAT, network, contents));
    [blake3::hash(&body).as_bytes(), &body[..]].concat()
}

/// A file with unusable contents counts as none, since other nodes have the directory too. Also
/// returns the bytes that follow the value.
fn read<T: DeserializeOwned>(path: &Path, network: NetworkId) -> Result<Option<(T, Vec<u8>)>> {
    let bytes = match durable::read_if_there(path) {
        Err(error) if error.kind() == std::io::ErrorKind::IsADirectory => None,
        bytes => bytes?,
    };
    let decode = |bytes: Vec<u8>| {
        let (hash, body) = bytes.split_first_chunk().context("it is cut short")?;
        ensure!(blake3::hash(body) == *hash, "it is damaged");
        let ((format, of), contents) = codec::decode_prefix::<(u8, NetworkId)>(body)?;
        ensure!((format, of) == (FORMAT, network), "it is of another network or release");
        let (value, rest) = codec::decode_prefix(contents)?;
        Ok((value, rest.to_vec()))
    };
    let ignore = |error: anyhow::Error| tracing::warn!("ignoring {}: {error:#}", path.display());
    Ok(bytes.and_then(|it| decode(it).map_err(ignore).ok()))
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
    /// `file` holds the directory whose version is `written`.
    fn start(
        file: PathBuf,
        founding: PathBuf,
        network: NetworkId,
        mut written: u64,
    ) -> Result<Self> {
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
                let keep = || {
                    // Most nodes have no founding, and some machines no such memory.
                    _ = rollback::spend(&founding);
                    let spent = durable::exists(&founding)
                        .and_then(|is_there| if is_there { remove(&founding) } else { Ok(()) });
                    files::write_private(&file, &encode(network, &directory))?;
                    spent.with_context(|| format!("cannot remove {}", founding.display()))
                };
                match MutexGuard::unlocked(&mut desk, keep) {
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
        if directory.len() >= COPIES {
            self.desk.0.lock().unwritten = Some(directory);
            self.desk.1.notify_one();
        }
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

    const NETWORK: NetworkId = NetworkId([1; 32]);

    /// A first node whose folder is `home`, and the directories with none to three stores.
    fn first_node(home: &Path) -> (Config, [Directory; 4]) {
        let mut mint = Mint::new("test", 1, 1);
        let keys = [0, 1, 2].map(|n| mint::identity(1, "node", n));
        let address = ([127, 0, 0, 1], 1).into();
        let stores = keys.each_ref().map(|key| (key, mint.credential(&key.id()), address));
        let first = Directory::found(mint.charter(), &keys[0], stores[0].1.clone());
        let config = Config { home: home.into(), ..Config::default() };
        begin(&config, NETWORK, &first).unwrap();
        let with = |count| mint::provision(mint.charter(), stores[..count].iter().cloned());
        (config, [0, 1, 2, 3].map(|count| first.and(&with(count))))
    }

    fn run(config: &Config, directory: &Directory) {
        open(config, NETWORK).unwrap().1.note(directory.clone());
    }

    fn is_founded(config: &Config) -> bool {
        open(config, NETWORK).unwrap().0.is_founded()
    }

    #[test]
    fn only_a_sound_file_of_the_same_network_is_read() {
        let home = tempfile::tempdir().unwrap();
        let ((config, [.., three]), file) = (first_node(home.path()), home.path().join(FILE));
        let version = |network| read::<Directory>(&file, network).unwrap().map(|it| it.0.version());
        assert_eq!(version(NETWORK), None);
        run(&config, &three);
        assert_eq!(version(NETWORK), Some(three.version()));
        assert_eq!(version(NetworkId([2; 32])), None);

        let mut bytes = std::fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(version(NETWORK), None);
    }

    #[test]
    fn the_founding_lasts_until_there_are_three_stores_though_nothing_can_replace_it() {
        let home = tempfile::tempdir().unwrap();
        let ((config, [few @ .., three]), file) = (first_node(home.path()), home.path().join(FILE));
        for directory in &few {
            run(&config, directory);
            assert!(is_founded(&config) && !file.exists());
        }
        // No file can be written in its place.
        std::fs::create_dir(&file).unwrap();
        run(&config, &three);
        assert!(!is_founded(&config));
    }

    #[test]
    fn the_founding_follows_the_data_folder_and_leaves_no_copy() {
        let home = tempfile::tempdir().unwrap();
        let (usual, _) = first_node(home.path());
        let at = |data: &str| Config { data: data.into(), ..usual.clone() };
        std::os::unix::fs::symlink("data", home.path().join("link")).unwrap();
        assert!(is_founded(&at("link")) && is_founded(&usual));
        std::fs::create_dir(home.path().join("large")).unwrap();
        assert!(is_founded(&at("large")) && is_founded(&at("large")) && !is_founded(&usual));
    }
}
