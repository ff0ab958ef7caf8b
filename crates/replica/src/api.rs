//! What a [`Replica`](crate::Replica) is told, and what it asks for.

use std::sync::Arc;
use std::time::Duration;

use base::{Identity, NodeId, Record, Span, Stamp};
use serde::{Deserialize, Serialize};
use store::{Came, Condition, Outline, Query};

use crate::note::Note;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Bytes a second that this store copies in, and that it hands out, for catch-up and repair.
    pub repair_rate: u64,
    /// How long a keeper is silent before its messages are copied to a spare.
    #[serde(with = "base::duration")]
    pub repair_after: Duration,
    /// How long a keeper is silent before this store votes it out.
    #[serde(with = "base::duration")]
    pub vote_out_after: Duration,
    /// Stores that, on the operator's word, will never run again. Nothing else can tell the dead
    /// from those that are cut off and still answer.
    pub dead: Vec<NodeId>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            repair_rate: 16 << 20,
            repair_after: Duration::from_secs(10),
            vote_out_after: Duration::from_secs(3600),
            dead: Vec::new(),
        }
    }
}

/// What a store starts from.
#[derive(Debug)]
pub struct Setup {
    pub config: Config,
    pub identity: Arc<Identity>,
    pub condition: Condition,
    /// The value of the last [`Action::Save`] that is on disk.
    pub saved: Option<Vec<u8>>,
    pub intact: Intact,
    /// Must differ at every start.
    pub seed: u64,
}

/// Whether the log and the saved value hold all that the process which saved it had synced. That
/// need not have been the store's latest process: fellows check it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intact {
    #[default]
    Unknown,
    /// A marker in the folder says so, and may be in a copy of the folder too.
    ByMarker,
    /// This machine's memory says so, and that the process has crashed or stopped. `clock` is its last
    /// [`Action::NoteClock`], with the time since.
    ByMemory { clock: Option<Stamp> },
    /// This machine's memory says that the log once had later arrivals, as it does after a restore.
    Refuted,
    /// The log has gone back without the saved value, or is a new one beside it.
    LogAlone,
}

/// A span may answer reads before it can take writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// A read that counts towards no quorum, short of every keeper of the group.
    Incomplete,
    Read,
    Write,
}

/// What this store counts on a fellow to hold of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// Nothing, since it is unfit or others come before it.
    Excused,
    /// It has an acting home's place, and is not ready.
    CatchingUp,
    /// It has yet to compare everything with its fellows.
    Repairing,
    All,
}

/// Two readings of this store's arrival clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// The clock now.
    pub clock: Stamp,
    /// The highest arrival that is synced to disk.
    pub durable: Stamp,
}

/// Why a copy is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// It is settled, so readers that have passed its date have had it.
    Lacking,
    /// No source has settled it.
    Unsettled,
    /// A source says that it has, but this group's readers may have passed its date without it.
    News,
    /// We hold it from an earlier try, and it is to arrive anew.
    Retry,
    /// Our own copy cannot settle as it is. It is to arrive anew in the way that it came, and to keep its date.
    Again(Came),
}

#[derive(Debug)]
pub enum Action {
    Send {
        peer: NodeId,
        note: Note,
    },
    /// Answered by [`Replica::answered`](crate::Replica::answered), in any order.
    Query {
        ticket: u64,
        query: Query,
    },
    /// Stores a copy that arrived at its source `age` ago. Answered by
    /// [`Replica::copied`](crate::Replica::copied).
    Copy {
        record: Record,
        age: Duration,
        stored_at: Stamp,
        /// The latest arrival that any source has listed. Its own may be that of a try that failed.
        latest: Stamp,
        occasion: Occasion,
    },
    /// Replaces the value to pass at the next start. Answered by
    /// [`Replica::saved`](crate::Replica::saved).
    Save(Vec<u8>),
    /// The arrival clock has stepped to this. Note it in memory that outlives the process, before
    /// anything more is sent.
    NoteClock(Stamp),
    /// Whether we have let a fellow catch up, and have yet to save its life. Note it likewise. A
    /// process that ends meanwhile forgets that life, so its folder must not count as [`Intact`].
    NoteUnsaved(bool),
    /// The publish that `arrived` then has reached no more keepers than this, and repair makes the other copies.
    Underpaid {
        arrived: Stamp,
        copies: usize,
    },
    /// This fellow has long been silent, and what it held is on other stores.
    VoteOut(NodeId),
    /// This fellow has been heard from, so any vote of ours against it should be withdrawn.
    Pardon(NodeId),
    /// This peer's directory differs from ours.
    Reconcile(NodeId),
    /// Another process seems to be running with our key.
    Overtaken,
    /// The readiness of some span has changed, or the stores that we want links to.
    Changed,
    /// A source has let this much expire, so we could not copy it. Save that before any later save.
    Expired(Span, Outline),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// Why some span is refused. `None` once all are served.
    pub not_ready: Option<String>,
    /// Spans of the ring that this store keeps, and how many of them it serves.
    pub spans: usize,
    pub ready_spans: usize,
    /// Messages known to be missing here, and not yet copied.
    pub backlog: u64,
    /// Totals since the start.
    pub copied_messages: u64,
    pub copied_bytes: u64,
    /// Fellow keepers that we have no link to.
    pub missing: Vec<NodeId>,
    /// Fellow keepers that have been silent for long enough to be repaired around.
    pub silent: Vec<NodeId>,
    /// Those of them that no span needs any more, even after a restart of all the others.
    pub excused: Vec<NodeId>,
    /// This store is retiring, and three other keepers hold everything of each of its spans.
    pub drained: bool,
    /// This store is not in the ring, and every span that it kept is served without it.
    pub handed_over: bool,
}
