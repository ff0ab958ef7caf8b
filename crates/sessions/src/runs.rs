//! The runs of this node whose tries are all in its log.
//!
//! A retry names the run that greeted its first try. If the log lacks the publish, that shows that no try has
//! left, but only for a run in this list: not after the folder was lost, restored or damaged, or on another node.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;

const FILE: &str = "runs";
/// A node that starts more often within the time for retries refuses some of those.
const MAX_KEPT: usize = 256;

/// Newest first.
pub struct Runs(Vec<u64>);

impl Runs {
    /// A node must start on a full disk. If the list cannot be read or saved, that costs only refusals.
    pub fn begin(folder: &Path, is_log_whole: bool) -> Self {
        let path = folder.join(FILE);
        let saved = durable::read_text(&path).ok().filter(|_| is_log_whole).unwrap_or_default();
        let earlier = saved.lines().filter_map(|line| line.parse().ok());
        // JavaScript's numbers hold it.
        let own = RandomState::new().hash_one(0) >> 11;
        let runs: Vec<u64> = [own].into_iter().chain(earlier).take(MAX_KEPT).collect();
        let text: String = runs.iter().map(|run| format!("{run}\n")).collect();
        if let Err(error) = durable::write_private(&path, text.as_bytes()) {
            tracing::warn!(%error, "after a restart, some retries from this run will be refused");
        }
        Self(runs)
    }

    pub fn own(&self) -> u64 {
        self.0[0]
    }

    pub fn has(&self, run: u64) -> bool {
        self.0.contains(&run)
    }
}
