//! What neighbours say to each other. `docs/internals/protocol.md` describes each exchange.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::codec::extensible::{self, Unknown};
use base::{GROUP, Instant, NodeId, Record, Refusal, Stamp, TopicId};
use ledger::Lane;
use membership::{Credential, View};
use serde::{Deserialize, Serialize};

use crate::wire::bell::Parcel;
use crate::wire::bundle::Bundle;
pub use crate::wire::keeping::*;
use crate::wire::meeting;
pub use crate::wire::meeting::{Hello, Place, Welcome};
use crate::wire::proof::{Lock, Proof};
pub use crate::wire::reading::*;
pub use crate::wire::stream::*;

/// Nodes link only if they agree on this number. New frames and fields do not change it.
pub const PROTOCOL: u16 = 4;
/// No encoded frame is longer.
pub const MAX_FRAME: usize = 400 << 10;
/// The most record bytes in one keeper's answer to a read.
pub const MAX_ANSWER: usize = 256 << 10;
/// The most relays between an origin and a keeper: one on a straight path, and the rest for detours.
pub const MAX_RELAYS: u8 = 4;

/// It is [`extensible`]: new variants and fields go at the end. See `docs/internals/protocol.md`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Frame {
    /// Of a later release, and so skipped.
    Unknown(Unknown),
    Request(Request),
    /// The keeper in place `slot` of the request has done the work.
    Done {
        id: u64,
        slot: u8,
        /// The relays that the work crossed beyond the sender. It only serves to count hops.
        relays: u8,
        queued: Queued,
        grant: Grant,
        proof: Proof,
        reading: Option<Box<Reading>>,
        /// It also goes [straight to the origin](Express), so the sender's transport need not copy it.
        #[serde(skip)]
        has_express: bool,
    },
    /// The keepers whose places are set in `slots` will not do it.
    Refused {
        id: u64,
        slots: u8,
        #[serde(deserialize_with = "any_refusal")]
        reason: Refusal,
    },
    /// Asks for a topic's new messages. A higher `stream` replaces a lower one.
    Subscribe {
        topic: TopicId,
        stream: u64,
        from: Upstream,
        /// It is for others, and not for the sender's own users.
        relayed: bool,
        /// It has been refused for room, and is for somebody who takes few streams.
        pleads: bool,
        /// How far an earlier source has brought it.
        #[serde(default)]
        after: Option<Box<Position>>,
    },
    /// Item number `seq` of a stream, counted from zero.
    Item {
        stream: u64,
        seq: u64,
        #[serde(with = "extensible")]
        item: Item,
    },
    /// Asks a witness for a report. While it is `prompt`, it answers at once and sends the next ones unasked.
    /// Sent to a source, it shows whether that is still there, and is passed on towards the root. If it is
    /// `prompt`, the root then sends fresh reports down.
    Poll {
        topic: TopicId,
        stream: u64,
        prompt: bool,
    },
    /// Asks a witness for messages that it has reported.
    Want {
        topic: TopicId,
        stream: u64,
        prints: Vec<Print>,
    },
    /// The sender feeds enough others, and names a store to ask. A stream that has started goes on
    /// until then.
    Crowded {
        topic: TopicId,
        stream: u64,
        to: NodeId,
    },
    Ended {
        topic: TopicId,
        stream: u64,
        #[serde(deserialize_with = "any_refusal")]
        reason: Refusal,
    },
    Unsubscribe {
        topic: TopicId,
        stream: u64,
    },
    /// These deliveries reached a subscriber that could open them, so the sender owes for them.
    /// An empty list only shows whether the receiver is still there.
    Receipts(Vec<u64>),
    /// Word that this store is dead. Sent to the store itself, it only shows whether it is still there.
    Silent(NodeId),
    /// Asks a home, or a node beside it, for word of a topic's new messages.
    Overhear {
        topic: TopicId,
        interest: Interest,
    },
    /// That word, for all the topics that have any.
    Tip(Vec<Latest>),
    /// Withdraws a request with this number or a lower one.
    Enough {
        topic: TopicId,
        number: u64,
    },
    Hello(Box<Hello>),
    Place(Box<Place>),
    Overlay(Box<meeting::Note>),
    Ledger(Box<ledger::Note>),
    Gossip(Box<membership::Note>),
    Replica(Box<replica::Note>),
    Keeper(Box<KeeperNote>),
    /// All that two processes with one key say to each other.
    Twin(Claim),
    Clock(Step),
    Standstill(Box<Halts>),
    /// Bells or their answers, for the receiver or to be passed on.
    Bell(Box<Parcel>),
    /// The sender has no link to any keeper of these positions, which are in its cell.
    Orphaned(Vec<u64>),
}

base::extensible_enum!(Frame);

/// A cause that only a later release knows is still a refusal, after which another way is tried.
fn any_refusal<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Refusal, D::Error> {
    Ok(Refusal::deserialize(from).unwrap_or(Refusal::RelayBusy))
}

/// All that the sender, a store, has long refused. Frames may overtake each other, so the highest number counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Halts {
    pub number: u32,
    pub all: Vec<Halt>,
}

/// With the start of its span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Halt {
    Publishes(u64),
    Reads(u64),
}

/// The sender's wall clock, which has stepped or was asked for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub wall: Stamp,
    /// Its monotonic clock, by which the latest counts.
    pub at: Instant,
    /// A machine that was suspended has lost track of its neighbours' clocks too.
    pub asks: bool,
}

/// The lesser of two serves: one that is serving already, and else the elder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub stands_by: bool,
    pub started: Stamp,
    pub process: u64,
}

/// How soon a transport should send a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A checkpoint that the sender already shows. It passes all work at both ends, whatever the
    /// link's rank, so that no queue keeps the two apart. One that is out of turn ends the link.
    First,
    Urgent,
    Normal,
    /// A hot topic's requests and pages, which wait behind all others' at both ends of a link.
    Hot,
    Bulk,
}

/// Whether a transport may keep a frame back, so that it shares a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    No,
    /// On a busy link, for whatever is sent next.
    ForCompany,
}

impl Frame {
    pub fn wait(&self) -> Wait {
        match self {
            Self::Item { .. }
            | Self::Receipts(_)
            | Self::Poll { .. }
            | Self::Overhear { .. }
            | Self::Tip { .. }
            | Self::Enough { .. }
            | Self::Subscribe { .. }
            | Self::Unsubscribe { .. } => Wait::ForCompany,
            _ => Wait::No,
        }
    }

    pub fn live_messages(&self) -> impl Iterator<Item = &Record> {
        let item = if let Self::Item { item, .. } = self { Some(item) } else { None };
        item.into_iter().flat_map(Item::deliveries).map(|delivery| &delivery.record)
    }

    /// Whether the receiver answers it without asking another node.
    pub fn is_answered_at_once(&self) -> bool {
        matches!(self, Self::Request(request) if request.path.paid() == 0)
    }

    /// Whether it holds a packet of a [tunnel](crate::Tunnel), and so may be dropped.
    pub fn wraps_packet(&self) -> bool {
        use meeting::Note::{Carried, Carry};
        matches!(self, Self::Overlay(note) if matches!(**note, Carry(..) | Carried(..)))
    }

    pub fn urgency(&self) -> Urgency {
        match self {
            // A new link has a poor rank, and would time out at a busy node and be made again.
            Self::Hello(_) => Urgency::First,
            // The other notes must not leave behind the proofs and receipts that they count.
            Self::Ledger(note) if matches!(**note, ledger::Note::Accept { .. }) => Urgency::First,
            Self::Request(request) if request.path.lane() == Lane::Hot => Urgency::Hot,
            Self::Done { reading: Some(_), queued, .. } if queued.0 & HOT != 0 => Urgency::Hot,
            Self::Refused { reason: Refusal::OverQuota, .. } => Urgency::Normal,
            Self::Request(Request { work: Work::Store(_), .. })
            | Self::Done { reading: None, .. }
            | Self::Refused { .. }
            | Self::Ledger(_) => Urgency::Urgent,
            Self::Replica(note) if note.is_bulk() => Urgency::Bulk,
            Self::Gossip(_) => Urgency::Bulk,
            _ if self.wraps_packet() => Urgency::Bulk,
            _ => Urgency::Normal,
        }
    }

    pub fn purpose(&self) -> Purpose {
        match self {
            // So it is not sent twice, as a publish is.
            Self::Request(it) if it.work.topic().is_watchers() => Purpose::Subscription,
            Self::Request(Request { work: Work::Store(_), .. })
            | Self::Done { reading: None, .. } => Purpose::Publish,
            Self::Request(_) | Self::Done { .. } => Purpose::History,
            Self::Refused { .. } => Purpose::Refusal,
            Self::Item { .. } if self.live_messages().next().is_some() => Purpose::Delivery,
            Self::Ledger(_) => Purpose::Checkpoint,
            Self::Overlay(note) if matches!(**note, meeting::Note::Custody(_)) => {
                Purpose::Checkpoint
            }
            Self::Replica(_) | Self::Keeper(_) => Purpose::Replica,
            Self::Hello(_)
            | Self::Place(_)
            | Self::Overlay(_)
            | Self::Gossip(_)
            | Self::Clock(_)
            | Self::Standstill(_)
            | Self::Twin(_) => Purpose::Overlay,
            _ => Purpose::Subscription,
        }
    }
}

/// What a frame is sent for, in the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Publish,
    History,
    Refusal,
    Delivery,
    Subscription,
    Checkpoint,
    Replica,
    Overlay,
}

impl Purpose {
    /// In the order of the variants.
    pub const NAMES: [&str; 8] = [
        "publish",
        "history",
        "refusal",
        "delivery",
        "subscription",
        "checkpoint",
        "replica",
        "overlay",
    ];
}

/// One piece of work for `need` of up to five keepers, which are in order of choice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub attempt: Attempt,
    pub path: Path,
    /// The sender pays for no more proofs.
    pub need: u8,
    pub targets: ArrayVec<Target, GROUP>,
    pub work: Work,
    /// The origin's, from a relay whose neighbour may lack it.
    pub credential: Option<Box<Credential>>,
    #[serde(default)]
    pub express: Express,
}

/// Whether the keepers of a publish are to send its origin an [`ExpressProof`] each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Express {
    #[default]
    No,
    /// From the origin.
    Wanted,
    /// From a relay.
    To(Box<ReturnAddress>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnAddress {
    pub address: SocketAddr,
    /// That of the origin's own request.
    pub id: u64,
}

/// It travels on no link, and may be lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExpressProof {
    pub id: u64,
    pub queued: Queued,
    pub proof: Proof,
}

/// What a proof is bound to, beside the work and the keeper.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub view: View,
    /// Little-endian. The high half names the origin's life, and the low half counts up within it.
    pub nonce: [u8; 8],
}

/// Two counts of relays, the receiver included, the request's lane and whether it yields, in one byte.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Path(u8);

impl Path {
    const YIELDS: u8 = 0x08;

    pub fn new(paid: u8, allowed: u8) -> Self {
        Self(paid << 4 | allowed)
    }

    pub fn in_lane(self, lane: Lane) -> Self {
        Self(in_lane(self.0, lane))
    }

    pub fn lane(self) -> Lane {
        if self.0 & HOT == 0 { Lane::Ordinary } else { Lane::Hot }
    }

    pub fn yielding(self, yields: bool) -> Self {
        Self(if yields { self.0 | Self::YIELDS } else { self.0 })
    }

    /// Whether an earlier relay has put it behind other work.
    pub fn yields(self) -> bool {
        self.0 & Self::YIELDS != 0
    }

    /// The relays that the sender pays for.
    pub fn paid(self) -> u8 {
        (self.0 >> 4 & 7).min(MAX_RELAYS)
    }

    /// The relays that the request may still cross.
    pub fn allowed(self) -> u8 {
        (self.0 & 7).min(MAX_RELAYS)
    }
}

/// The longest standing queue that a request or its proof met, in steps of 8 ms, and the lane that
/// the request came by.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Queued(u8);

impl Queued {
    const STEP_MS: u64 = 8;

    pub fn new(delay: Duration, lane: Lane) -> Self {
        let steps = (delay.as_millis() as u64 / Self::STEP_MS).min(u64::from(!HOT));
        Self(in_lane(steps as u8, lane))
    }

    pub fn delay(self) -> Duration {
        Duration::from_millis(u64::from(self.0 & !HOT) * Self::STEP_MS)
    }
}

/// How many sixteenths of a new request an answer lets its receiver send on that link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant(pub u8);

impl Grant {
    /// The link has no standing queue.
    pub const OPEN: Self = Self(u8::MAX);
}

/// The bit of a [`Path`] or a [`Queued`] that names the hot lane.
const HOT: u8 = 0x80;

fn in_lane(byte: u8, lane: Lane) -> u8 {
    if lane == Lane::Hot { byte | HOT } else { byte }
}

/// The first eight bytes of a keeper's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortId(pub [u8; 8]);

impl From<&NodeId> for ShortId {
    fn from(id: &NodeId) -> Self {
        Self(id.prefix().to_be_bytes())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Target {
    /// `None` is the receiver.
    pub keeper: Option<ShortId>,
    pub lock: Lock,
}

/// The part of a request that reaches the keepers unchanged, with whatever a relay does not know of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Store(#[serde(with = "extensible")] Bundle),
    Read(#[serde(with = "extensible")] Box<Read>),
}

impl Work {
    /// The topic that it is routed by.
    pub fn topic(&self) -> TopicId {
        match self {
            Self::Store(bundle) => bundle[0].topic(),
            Self::Read(read) => read.topic,
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Self::Read(_))
    }

    pub fn origin(&self) -> NodeId {
        match self {
            Self::Store(bundle) => bundle.sender(),
            Self::Read(read) => read.origin,
        }
    }
}
