//! The log's settings.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How long a message is kept, from when it was first stored anywhere.
    pub retention: Duration,
    /// The most that the log's files may hold. Appends past it are refused.
    pub max_bytes: u64,
    /// The most that one round of upkeep reads to look for damage.
    pub scrub_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(30 * 24 * 3600),
            max_bytes: 20_000_000_000,
            scrub_bytes: 1 << 20,
        }
    }
}
