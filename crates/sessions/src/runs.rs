//! The runs of this node whose tries are all in its log.
//!
//! A retry names the run that greeted its first try. If the log lacks the publish, that shows that no try has
//! left, but only for a run in this list: not after the folder was lost, restored or damaged, or on another node.
//!
//! A backup can be from the middle of a run. So the list is made anew with each file of the log, and counts only
//! if neither is a copy. A disk that was rolled back whole still looks like one that lost power.

use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::Path;

use durable::Birth;
use serde::{Deserialize, Serialize};

const FILE: &str = "runs";
/// A node that starts more often within the time for retries refuses some of those.
const MAX_KEPT: usize = 256;

/// Newest first.
#[derive(Clone)]
pub struct Runs(Vec<u64>);

#[derive(Serialize, Deserialize)]
struct Saved {
    own: Birth,
    /// The file of the log that was being written.
    log: Option<(OsString, Birth)>,
    runs: Vec<u64>,
}

impl Runs {
    /// A node must start on a full disk. If the list cannot be read or saved, that costs only refusals.
    pub fn begin(folder: &Path, is_log_whole: bool) -> Self {
        let earlier = earlier(folder).filter(|_| is_log_whole).unwrap_or_default();
        // JavaScript's numbers hold it.
        let own = RandomState::new().hash_one(0) >> 11;
        let runs = Self([own].into_iter().chain(earlier).take(MAX_KEPT).collect());
        if let Err(error) = runs.save(folder, None) {
            tracing::warn!(%error, "after a restart, some retries from this run will be refused");
        }
        runs
    }

    /// Call before anything is written to a new file of the log. It makes that file's name durable too.
    pub fn add_log(&self, path: &Path, file: &File) -> io::Result<()> {
        let birth = Birth::of(&file.metadata()?);
        self.save(durable::folder_of(path), path.file_name().map(|name| (name.into(), birth)))
    }

    pub fn own(&self) -> u64 {
        self.0[0]
    }

    pub fn has(&self, run: u64) -> bool {
        self.0.contains(&run)
    }

    fn save(&self, folder: &Path, log: Option<(OsString, Birth)>) -> io::Result<()> {
        durable::replace(&folder.join(FILE), |file| {
            let own = Birth::of(&file.metadata()?);
            file.write_all(&base::codec::encode(&Saved { own, log, runs: self.0.clone() }))
        })
    }
}

fn earlier(folder: &Path) -> Option<Vec<u64>> {
    let path = folder.join(FILE);
    let Saved { own, log, runs } = base::codec::decode(&fs::read(&path).ok()?).ok()?;
    // The file of a node that has been idle is removed for its age.
    let is_copy = |(name, birth): (OsString, Birth)| {
        let path = folder.join(name);
        path.exists() && !birth.is_at(&path)
    };
    (own.is_at(&path) && !log.is_some_and(is_copy)).then_some(runs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a run counts after its next start, if a backup was taken in it and `then` happened.
    fn counts(then: impl FnOnce(&Path, &Runs, &[u8])) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let runs = Runs::begin(folder.path(), true);
        add_log(&runs, &folder.path().join("1"));
        then(folder.path(), &runs, &fs::read(folder.path().join(FILE)).unwrap());
        Runs::begin(folder.path(), true).has(runs.own())
    }

    fn add_log(runs: &Runs, path: &Path) {
        runs.add_log(path, &File::create_new(path).unwrap()).unwrap();
    }

    #[test]
    fn a_run_counts_after_a_crash_and_once_its_log_has_aged_away() {
        assert!(counts(|_, _, _| {}));
        assert!(counts(|folder, runs, _| add_log(runs, &folder.join("2"))));
        assert!(counts(|folder, _, _| fs::remove_file(folder.join("1")).unwrap()));
    }

    #[test]
    fn a_run_does_not_count_once_a_backup_from_its_middle_is_restored() {
        assert!(!counts(|it, _, backup| durable::write_private(&it.join(FILE), backup).unwrap()));
        // As by a tool that leaves unchanged files alone.
        assert!(!counts(|it, _, _| durable::write_private(&it.join("1"), &[]).unwrap()));
        assert!(!counts(|folder, runs, backup| {
            add_log(runs, &folder.join("2"));
            fs::write(folder.join(FILE), backup).unwrap();
        }));
    }
}
