//! The runs of this node whose tries are all in its log.
//!
//! A retry names the run that greeted its first try. If the log lacks the publish, that shows that no try has
//! left, but only for a run in this list.
//!
//! No file can show that it is the latest. So the list is in shared memory, with how far the log has come, and counts
//! only if the folder has all of that. It outlasts a crash, and not a restart of the machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use base::{Instant, NodeId, Stamp, codec};
use durable::memory;

use super::clock::{self, RETRY_WINDOW};

/// A node that starts more often within the time for retries refuses some of those.
const MAX_KEPT: usize = 128;
/// A client names this if it has heard from no run. It counts once one has lasted for the whole time for retries.
const UNKNOWN: u64 = 0;

#[derive(Clone)]
pub struct Runs {
    /// Newest first.
    all: Vec<u64>,
    began: Instant,
}

/// How many sound records each file of the log begins with, by the two times in its name.
pub type Extent = BTreeMap<(Duration, Stamp), u64>;

/// Keeps the list for the next run. If it cannot, that costs only refusals.
pub struct Note {
    pub runs: Runs,
    /// The log lacks something that the last run wrote.
    pub shows_loss: bool,
    extent: Extent,
    path: Option<PathBuf>,
    file: Option<File>,
}

impl Runs {
    pub fn own(&self) -> u64 {
        self.all[0]
    }

    pub fn has(&self, now: Instant, run: u64) -> bool {
        self.all.contains(&run) || run == UNKNOWN && now - self.began > RETRY_WINDOW
    }
}

impl Note {
    /// Begins a run on the log in `folder`, which has this `extent`, and had that of the `removed` files too.
    pub fn begin(folder: &Path, node: NodeId, extent: Extent, removed: &Extent) -> Self {
        let path = path(folder, node);
        let earlier = path.as_ref().and_then(|path| {
            let ((runs, noted), _): ((Vec<u64>, Extent), _) =
                codec::decode_prefix(&memory::take(path)?).ok()?;
            let has = |(file, count)| extent.get(file).or(removed.get(file)) >= Some(count);
            Some(noted.iter().all(has).then_some(runs))
        });
        let (shows_loss, earlier) = (earlier == Some(None), earlier.flatten());
        // JavaScript's numbers hold it.
        let own = RandomState::new().hash_one(0) >> 11;
        let runs = [own].into_iter().chain(earlier.into_iter().flatten()).take(MAX_KEPT);
        let runs = Runs { all: runs.collect(), began: clock::now().instant };
        let mut note = Self { runs, shows_loss, extent, path, file: None };
        if let Err(error) = note.write() {
            tracing::warn!(%error, "after a restart, some retries from this run will be refused");
        }
        note
    }

    /// Call before a try leaves whose record is new, and before a file is removed.
    pub fn change(&mut self, change: impl FnOnce(&mut Extent)) {
        change(&mut self.extent);
        _ = self.write();
    }

    pub fn tick(&mut self, now: Instant) {
        if self.runs.has(now, UNKNOWN) && !self.runs.all.contains(&UNKNOWN) {
            self.runs.all.insert(1, UNKNOWN);
            _ = self.write();
        }
    }

    fn write(&mut self) -> io::Result<()> {
        let path =
            self.path.as_ref().ok_or_else(|| io::Error::other("there is no shared memory"))?;
        let bytes = codec::encode(&(&self.runs.all, &self.extent));
        let file = self.file.take().map_or_else(|| memory::create(path), Ok)?;
        // One that is behind would vouch for a backup.
        file.write_all_at(&bytes, 0).inspect_err(|_| _ = fs::remove_file(path))?;
        self.file = Some(file);
        Ok(())
    }
}

/// Containers that share their memory may have different nodes' folders at one path.
fn path(folder: &Path, node: NodeId) -> Option<PathBuf> {
    let mut name = blake3::Hasher::new();
    name.update(&node.0).update(folder.canonicalize().ok()?.as_os_str().as_encoded_bytes());
    memory::path(&format!("runs-{:.32}", name.finalize().to_hex()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId([1; 32]);

    fn extent(counts: &[u64]) -> Extent {
        (0..).map(|number| (Duration::ZERO, Stamp(number))).zip(counts.iter().copied()).collect()
    }

    /// Whether a run that wrote two files counts after `then`, at a start that finds these `counts`.
    fn counts(then: impl FnOnce(&Path), counts: &[u64], removed: &[u64]) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let mut note = Note::begin(folder.path(), NODE, extent(&[1]), &Extent::new());
        note.change(|it| *it = extent(&[2, 3]));
        then(note.path.as_ref().unwrap());
        let start = || Note::begin(folder.path(), NODE, extent(counts), &extent(removed));
        let [next, later] =
            [start(), start()].map(|it| it.runs.has(it.runs.began, note.runs.own()));
        assert_eq!(next, later);
        fs::remove_file(note.path.unwrap()).unwrap();
        next
    }

    #[test]
    fn a_run_counts_only_if_the_log_has_all_that_it_wrote() {
        assert!(counts(|_| {}, &[2, 3], &[]));
        assert!(counts(|_| {}, &[2, 4, 1], &[]));
        assert!(counts(|_| {}, &[], &[2, 3]));
        for restored in [&[][..], &[2], &[2, 2], &[1, 3]] {
            assert!(!counts(|_| {}, restored, &[]), "{restored:?}");
        }
    }

    #[test]
    fn an_unknown_run_counts_only_while_the_log_is_whole_since_before_any_first_try() {
        let folder = tempfile::tempdir().unwrap();
        let start = |count| Note::begin(folder.path(), NODE, extent(&[count]), &Extent::new());
        let counts = |note: &Note, age| note.runs.has(note.runs.began + age, UNKNOWN);
        let mut first = start(2);
        first.tick(first.runs.began + RETRY_WINDOW);
        assert!(!counts(&first, RETRY_WINDOW) && counts(&first, 2 * RETRY_WINDOW));
        first.tick(first.runs.began + 2 * RETRY_WINDOW);
        assert_eq!([2, 1].map(|it| counts(&start(it), Duration::ZERO)), [true, false]);
        fs::remove_file(first.path.unwrap()).unwrap();
    }

    #[test]
    fn no_run_counts_once_the_machine_has_restarted() {
        assert!(!counts(|note| fs::remove_file(note).unwrap(), &[2, 3], &[]));
    }
}
