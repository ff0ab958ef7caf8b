//! What fellow keepers say to each other about keeping messages for their time.

use std::time::Duration;

use base::{Instant, Record, Stamp};
use serde::{Deserialize, Serialize};
use store::Entry;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeeperNote {
    /// Asks for a [`Reckoning`]. The answer repeats the asker's own time.
    AskTime(Instant),
    Time(Instant, Reckoning),
    /// Asks a fellow to show that it holds a message. One that cannot says nothing.
    Challenge {
        entry: Entry,
        nonce: u64,
    },
    /// The hash of the home's id, the nonce and the record.
    Shown([u8; 16]),
    /// A message that is short of copies, for the fellow to fetch and to challenge the others with.
    Inspect(Record),
}

/// One store's view of the time, and of how long messages are kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reckoning {
    /// Its operator's `store.retention`.
    pub setting: Duration,
    /// The time that it has counted up to. `None` while it has nothing to count from.
    pub count: Option<Stamp>,
    /// When its newest message was stored, if it started with a log and no count.
    pub logged: Option<Stamp>,
    pub wall: Stamp,
    /// As far as it has heard, no store of the network has dated a message earlier.
    pub dawn: Stamp,
    /// It may lack messages that were stored before this.
    pub gone: Stamp,
    /// It has a new disk, and has yet to learn what went before. So its `gone` may be too early.
    pub is_new: bool,
    /// What its arrival clock showed, each time so long before its count.
    pub readings: Vec<(Duration, Stamp)>,
}
