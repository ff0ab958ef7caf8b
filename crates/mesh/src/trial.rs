//! Switches for comparing designs. The losers, and this file, go once they are measured.

use std::sync::LazyLock;

fn number(name: &str, default: usize) -> usize {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

/// Keepers that a write asks at once.
pub static WRITE_TO: LazyLock<usize> = LazyLock::new(|| number("TRIAL_WRITE_TO", 3));
/// What a read's other keepers send: 0 a digest, 1 their keys, 2 their pages.
pub static READS: LazyLock<usize> = LazyLock::new(|| number("TRIAL_READS", 0));
/// The least margin of a hedge over the mean, in percent.
pub static HEDGE: LazyLock<usize> = LazyLock::new(|| number("TRIAL_HEDGE", 60));
