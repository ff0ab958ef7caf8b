//! What the arrival clock has shown at some counts of the last retention. It may have stepped since,
//! which has made no message older.

use std::time::Duration;

use base::Stamp;
use serde::{Deserialize, Serialize};

/// How many are taken in a retention.
const PER_RETENTION: u32 = 16;

/// Each is a count and the clock, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Readings(Vec<(Stamp, Stamp)>);

impl Readings {
    pub fn is_due(&self, count: Stamp, retention: Duration) -> bool {
        self.0.last().is_none_or(|last| count - last.0 >= retention / PER_RETENTION)
    }

    pub fn add(&mut self, count: Stamp, clock: Stamp, retention: Duration) {
        self.0.retain(|it| count - it.0 <= retention);
        self.0.push((count, clock));
    }

    /// The most that the clock showed at an earlier `count`, going by the next reading.
    pub fn at(&self, count: Stamp) -> Stamp {
        self.0.iter().find(|it| it.0 >= count).map_or(Stamp::MAX, |it| it.1 - (it.0 - count))
    }
}
