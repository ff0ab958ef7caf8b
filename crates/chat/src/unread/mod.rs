//! What each account has yet to read.

mod arrivals;
mod channels;
mod counts;
mod marks;
mod mentions;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use base::Stamp;
use rooms::{AccountId, RoomId};

pub use arrivals::Asked;
pub use counts::Counts;

#[derive(Default)]
pub struct Unread {
    pub counts: Counts,
    /// For some rooms, a time after which no message can pass for read by any member's mark or join.
    bounds: HashMap<RoomId, Stamp, base::Hasher>,
    /// The accounts that have just come to rooms with which the node may still be catching up.
    backlogs: BTreeSet<(RoomId, AccountId)>,
    /// By room, the members whose marks may be of another timeline, and have yet to be placed in this one.
    unadopted: BTreeMap<RoomId, Vec<AccountId>>,
    /// How much each room had judged when its members were last [looked at](Self::follow_roster).
    judged: HashMap<RoomId, Option<usize>, base::Hasher>,
    /// Those for whom what is dated before their join is still history, each with the read that its join awaits.
    entries: BTreeMap<(RoomId, AccountId), Option<u64>>,
}
