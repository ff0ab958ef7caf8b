//! The time that messages carry.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use base::Stamp;
use client::Refusal;

use super::invalid;

/// A retry within this time is the same message.
pub const RETRY_WINDOW: Duration = Duration::from_secs(600);
/// How far a client's reckoning of this node's clock may run ahead.
const MAX_LEAD: Duration = Duration::from_secs(2);

pub fn wall_clock() -> Stamp {
    Stamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Gives out strictly rising times, so that history keeps the order of each sender's messages.
#[derive(Default)]
pub struct Stamper {
    last: AtomicU64,
}

impl Stamper {
    pub fn next(&self) -> Stamp {
        let now = wall_clock().0;
        let after = |last: u64| now.max(last + 1);
        Stamp(after(self.last.update(Relaxed, Relaxed, after)))
    }
}

/// Checks a time that a client chose.
pub fn check(sent_at: Stamp) -> Result<Stamp, Refusal> {
    let now = wall_clock();
    if (now - RETRY_WINDOW..=now + MAX_LEAD).contains(&sent_at) {
        return Ok(sent_at);
    }
    Err(invalid("a stamp must lie within the last 10 minutes of the clock in the node's greeting"))
}
