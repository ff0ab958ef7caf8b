//! A sibling may have revoked a token, so a node admits tokens only for a while after it began to read the log.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use client::Refusal;
use rustix::time::{ClockId, clock_gettime};

use crate::Doubt;

/// Some seconds of the promised minute are left for what is under way.
pub const TRUST: Duration = Duration::from_secs(55);

/// The [`uptime`] at which it ends, in milliseconds.
pub struct Trust(AtomicU64);

impl Trust {
    pub fn endless() -> Self {
        Self(u64::MAX.into())
    }

    pub fn set_end(&self, end: Option<Duration>) {
        self.0.store(end.map_or(u64::MAX, |it| it.as_millis() as u64), Relaxed);
    }

    /// It asks the clock, since no timer runs first when a process that was paused goes on.
    pub fn check(&self) -> Result<(), Refusal> {
        match self.0.load(Relaxed) {
            end if end == u64::MAX || uptime() < Duration::from_millis(end) => Ok(()),
            _ => Err(Doubt::Unread.into()),
        }
    }
}

/// Two uptimes can be compared only if this is the same.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().map(|it| it.trim().into())
}

/// With any time that the machine has slept.
pub fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
