//! What keepers say to one another.

mod brief;

use std::ops::Range;
use std::time::Duration;

use base::{NodeId, Record, Span, Stamp};
use membership::{Change, Credential, Heirs};
use serde::{Deserialize, Serialize};
use store::{Bucket, Entry, Outline, Position, Stored};

pub(crate) use self::brief::Brief;
use crate::absent::Absence;
use crate::arrivals::{Named, Run, Shown, Word};
use crate::clock::{Basis, Reading};
use crate::forebears::Forebears;
use crate::generation::Generation;
use crate::lives::{Floors, Known};
use crate::losers::Losers;
use crate::memory::{Epoch, Past, Whose};

/// These limits keep a note under 300 KB.
pub(crate) const MAX_BUCKETS: usize = 4096;
pub(crate) const MAX_ENTRIES: usize = 2048;
/// So many notes of what has expired take a few packets.
const FEW_NOTES: usize = 64;
pub(crate) const MAX_RANGES: usize = 128;
pub(crate) const MAX_FETCH: usize = 256;
pub(crate) const MAX_FETCH_BYTES: usize = 256 << 10;
pub(crate) const MAX_STATUSES: usize = 2048;
/// A store with 32 places keeps about 160 spans, each with five earlier keepers.
pub(crate) const MAX_RELIEVED: usize = 1024;
pub(crate) const MAX_PLANS: usize = 8;
pub(crate) const MAX_LIVES: usize = 256;
const _: () = assert!(MAX_FETCH_BYTES >= base::MAX_RECORD);

/// The widths of buckets whose sums logs keep, in bits of microseconds: 72 minutes and 4 seconds.
pub(crate) const COARSE: u32 = 32;
pub(crate) const FINE: u32 = 22;

/// One message between two stores. While a link lasts each must arrive once, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note(pub(crate) Body);

impl Note {
    pub fn is_beat(&self) -> bool {
        matches!(self.0, Body::Beat(_))
    }

    /// Strikes out any plan to join under a credential that its sender does not `hold`.
    pub fn screen(&mut self, holds: impl Fn(&Credential) -> bool) {
        if let Body::Beat(beat) = &mut self.0 {
            beat.news.plans.retain(|it| it.credential().is_none_or(&holds));
        }
    }

    /// Whether it may wait behind other traffic.
    pub fn is_bulk(&self) -> bool {
        if let Body::Reply { reply: Reply::Expired(outline), .. } = &self.0 {
            return outline.parts().count() > FEW_NOTES;
        }
        matches!(
            self.0,
            Body::Arrivals { .. }
                | Body::Words { .. }
                | Body::Reply {
                    reply: Reply::Entries { .. } | Reply::Brief { .. } | Reply::Records { .. },
                    ..
                }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Beat(Box<Beat>),
    /// The sender's unsettled copies. Answered by [`Body::Words`].
    Arrivals {
        id: u64,
        named: Vec<Named>,
        runs: Vec<Run>,
    },
    Ask {
        id: u64,
        epoch: Epoch,
        #[serde(with = "base::codec::extensible")]
        question: Question,
    },
    /// `losses` counts the times that the source has found damage. Replies that differ in it do
    /// not describe the same disk.
    Reply {
        id: u64,
        losses: u64,
        #[serde(with = "base::codec::extensible")]
        reply: Reply,
    },
    /// One for each name of the list, and then for each run.
    Words {
        id: u64,
        words: Vec<Word>,
    },
    /// The sender holds these, and they cannot settle unless three keepers take them now.
    Again(Vec<Entry>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beat {
    /// Orders the beats on one link.
    pub number: u64,
    pub own: Known,
    /// What the sender knows of the receiver, and whether it has saved that.
    pub yours: (Known, bool),
    pub clock: Reading,
    /// The sender has saved that its clock will not start again before this.
    pub horizon: Stamp,
    /// The highest arrival on the sender's disk.
    pub arrival: Stamp,
    /// The highest arrival that the sender saw in the receiver's earlier lives, if it knew any.
    pub earlier: Option<Stamp>,
    /// The sender would like to hear our news.
    pub wants: bool,
    /// It would like a beat now.
    pub asks: bool,
    /// The fellows that it has just lost its link to.
    pub lost: Vec<NodeId>,
    #[serde(with = "base::codec::extensible")]
    pub news: News,
}

impl Beat {
    /// The floor that its sender sets in `epoch` for the keeper at `rank`, of which it says that much is `known`.
    pub fn floor_in(&self, epoch: &Epoch, rank: Option<usize>, known: Known) -> u32 {
        let status = self.news.statuses.iter().find(|it| it.epoch == *epoch);
        status.zip(rank).map_or(known.floor, |(status, rank)| status.floors[rank])
    }

    /// Only what its sender says of itself and its spans. Its clock and its word on others go.
    pub fn for_handover(self) -> Self {
        let News { statuses, plans, rehearsals, .. } = self.news;
        let news = News { statuses, plans, rehearsals, ..News::default() };
        let (clock, horizon) = (Reading { basis: Basis::Wall, time: Stamp(0) }, Stamp(0));
        Self { clock, horizon, earlier: None, lost: Vec::new(), news, ..self }
    }
}

/// The part of a beat that is sent as soon as it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct News {
    /// The sender has caught up since its disk was last empty, so its memory of others is worth having.
    pub can_vouch: bool,
    pub health: Health,
    pub statuses: Vec<Status>,
    pub silent: Vec<(NodeId, Known)>,
    pub given_up: Vec<Absence>,
    /// Those that its own operator gave up. The others it has only heard of.
    pub given_up_here: Vec<NodeId>,
    /// The keepers of earlier groups that it has merged from, and the errands that it has run.
    pub relieved: Vec<(Epoch, NodeId, Stay)>,
    /// The changes of the ring that it is about to make. See [`plans`](crate::plans).
    pub plans: Vec<Change>,
    /// The future groups that it has a part in, each with whether it is level.
    pub rehearsals: Vec<(Epoch, bool)>,
    /// While there are any: about how much its log holds.
    pub bytes: u64,
    /// How often this process has seen its log's damage end, as when files are put back.
    #[serde(default)]
    pub restorations: u32,
}

impl News {
    /// Whether the sender has made good whatever it may have lost.
    pub fn caught_up(&self) -> bool {
        !self.statuses.is_empty() && self.statuses.iter().all(|status| status.role.is_ready())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Health {
    #[default]
    Able,
    /// It refuses the topic at this position, which crowds its others out.
    Crowded(u64),
    /// It keeps what it has, and can take no more: its disk is full or failing.
    Unable,
    /// Its copies should no longer be counted.
    Retiring,
    /// It can save nothing, so it can promise nothing. It counts as silent.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    pub epoch: Epoch,
    pub entered: Generation,
    pub role: Role,
    pub integrity: Integrity,
    /// See [`Memory::brings`](crate::memory::Memory::brings).
    pub brings: bool,
    /// It has lost data, and asks for an [errand](crate::errand) of this number.
    pub errand: Option<u64>,
    /// It is a home, and has compared everything since all the others fenced this keeper.
    pub without: Option<Absence>,
    /// See [`Fences`](crate::excuse::Fences).
    pub floors: Floors,
}

/// One stay of one store in an epoch. It takes no more writes for earlier groups, so one merge will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stay {
    pub process: u64,
    pub entered: Generation,
}

/// What a store can tell of its own disk, in one span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Integrity {
    /// It has lost messages, or is empty and was listed before.
    Lossy,
    /// Nothing shows a loss, and nothing rules one out.
    Unknown,
    /// It has lost nothing, or has made the loss good.
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// No longer a keeper, and waiting for the keepers to merge from it.
    Former,
    /// It has long been unable to catch up.
    Stuck,
    CatchingUp,
    /// Ready, and not one of the acting homes.
    Spare,
    /// Ready, and an acting home that has yet to compare everything.
    Repairing,
    Home,
}

impl Role {
    pub fn is_ready(self) -> bool {
        matches!(self, Self::Spare | Self::Repairing | Self::Home)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Also the fence: the reply comes once the source has saved that it is in this epoch, that
    /// the asker is in this life, and this generation.
    Standing(Known, Generation),
    Summary {
        sent: Range<Stamp>,
        shift: u32,
        salt: Option<u64>,
    },
    List {
        /// In order.
        sent: Vec<Range<Stamp>>,
        after: Option<Entry>,
        is_brief: bool,
    },
    Fetch(Vec<Entry>),
    /// A list of only what was published there from the arrival `since` on.
    Published {
        sent: Range<Stamp>,
        since: Stamp,
        after: Option<Entry>,
    },
    Expired {
        /// Only from this place to the end of the span. Release 0.3.0 tells of all in one answer.
        #[serde(default)]
        from: Option<u64>,
    },
    /// When the messages were sent that the source has appended since its log ended here. If that is
    /// unknown or no longer holds, it is about all of them.
    Appended(Option<LogEnd>),
    /// A list of only these.
    Held(Vec<Entry>),
}

/// How far a store's log has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    /// Differs at every start, even within one life.
    pub process: u64,
    pub position: Position,
}

impl LogEnd {
    /// Whether only appends and expiry have changed the log since `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.process == earlier.process && self.position.follows(&earlier.position)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Standing(Box<Standing>),
    /// The first [`MAX_BUCKETS`].
    Buckets(Vec<Bucket>),
    Entries {
        entries: Vec<(Entry, Shown)>,
        more: bool,
    },
    Records {
        records: Vec<Aged>,
        more: bool,
        /// The source's arrival clock, by which it measured their ages.
        clock: Stamp,
    },
    /// The source's directory gives another epoch.
    Stale,
    /// A fetch has waited long for the source's `repair_rate`, and is dropped.
    Busy,
    Failed,
    Expired(Outline),
    Appended {
        sent: Vec<Range<Stamp>>,
        end: LogEnd,
    },
    Brief {
        brief: Brief,
        more: bool,
    },
}

/// What a source's answers are worth.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// False if the source's disk has failed. It can give its messages, and promises nothing.
    pub is_saved: bool,
    pub integrity: Integrity,
    /// See [`Memory`](crate::memory::Memory) for these six.
    pub entered: Generation,
    pub generation: Generation,
    pub settled: Generation,
    pub history: Vec<Past>,
    pub unheard: Vec<NodeId>,
    pub forebears: Forebears,
    /// The groups that it has handed any of the span over to.
    pub heirs: Vec<Heirs>,
    pub own: Known,
    /// What it knows of the asker, and of the span's other keepers, past and present.
    pub lives: Vec<(NodeId, Known)>,
    pub cleared: Vec<(Span, Absence)>,
    /// Empty and unread. It keeps the place of the fields after it.
    #[serde(default)]
    pub away: Vec<(Whose, Duration)>,
    /// `None` from release 0.3.0, and from a store that has forgotten the span.
    #[serde(default)]
    pub losers: Option<Losers>,
    /// The keepers that it has fenced in the span, in their present lives.
    #[serde(default)]
    pub fenced: Vec<NodeId>,
    /// See [`recorded_in_history`](crate::terms::recorded_in_history). `None` as for `losers`.
    #[serde(default)]
    pub recorded: Option<u32>,
}

impl Standing {
    /// Whether a store that becomes ready at `generation` may count this source.
    pub fn backs(&self, generation: Generation) -> bool {
        (self.entered..=self.generation).contains(&generation)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Aged {
    pub record: Record,
    pub age: Duration,
    pub stored_at: Stamp,
    pub is_settled: bool,
}

impl Aged {
    /// `clock` is the arrival clock now.
    pub fn of(stored: Stored, clock: Stamp, is_settled: bool) -> Self {
        let Stored { record, arrived, stored_at } = stored;
        Self { record, age: clock - arrived, stored_at, is_settled }
    }
}
