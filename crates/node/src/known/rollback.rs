//! Telling the first node's founding from one on a disk that has been rolled back.
//!
//! The two are the same file. Only the time and the machine's memory have moved on.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use base::codec;
use durable::Birth;

/// How long the first node may be off before there are three stores.
const LIFE: Duration = Duration::from_secs(24 * 3600);
pub const RENEWAL: Duration = Duration::from_secs(600);

/// Why the network may have run since `founding` was as it is now.
pub fn doubt(founding: &Path) -> Option<String> {
    let (file, path) = (founding.metadata().ok()?, founding.display());
    let age = file.modified().ok()?.elapsed().unwrap_or_else(|early| early.duration());
    if receipt(&file).symlink_metadata().is_ok_and(|it| it.uid() == file.uid()) {
        Some(format!("{path} has begun the network once, so this node waits for that"))
    } else {
        (age > LIFE).then(|| {
            format!(
                "{path} is over a day old, as after a restore, so this node waits for the network. \
                 Only if that has never had three stores, `touch` the file and start the node again"
            )
        })
    }
}

/// Notes that the node is running, and has yet to see three stores.
pub fn renew(founding: &Path) -> io::Result<()> {
    File::open(founding)?.set_modified(SystemTime::now())
}

/// Notes until the machine restarts that `founding` has been used.
pub fn spend(founding: &Path) -> io::Result<()> {
    File::create_new(receipt(&founding.metadata()?)).map(drop)
}

fn receipt(file: &Metadata) -> PathBuf {
    let birth = blake3::hash(&codec::encode(&(file.dev(), Birth::of(file))));
    format!("/dev/shm/ledgerpost-founded-{}-{:.16}", file.ino(), birth.to_hex()).into()
}
