//! The boundary between the core and a shell: events and the time go in, effects come out.

use std::net::SocketAddr;
use std::sync::Arc;

use base::{Identity, Instant, Message, NodeId, Now, OperatorId, Record, Stamp, Topic};
pub use ledger::{Lane, Price};
use membership::{Charter, Credential, Directory};
use store::{Answer, Append, Condition, Expiry, Query, StoreError};

use crate::api::{Call, Command, Reply};
use crate::wire::frame::{ExpressProof, Frame, Urgency};

/// What a shell drives: the [`Core`](crate::Core), or something that wraps it.
pub trait Machine: Send {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>);

    /// When to send [`Input::Wake`] next. Ask again after each batch of inputs.
    fn next_wake(&self) -> Instant;
}

/// Links that can wait are made so many times less often than the CPU has time for.
pub const LEISURE: u32 = 8;

/// Names one connection. The shell chooses it, above zero, and never reuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Debug)]
pub enum Input {
    Wake,
    /// The last input. The saves that it brings should be finished.
    Stop,
    /// A connection is up, and `peer` has proved that it holds its key. One that fell silent may come
    /// back so without a dial, under a new id. Both ends may then count as having `dialed`.
    LinkUp {
        link: LinkId,
        peer: NodeId,
        address: SocketAddr,
        dialed: bool,
    },
    /// The peer closed the link, sent bytes that are no frame, or fell silent.
    LinkDown {
        link: LinkId,
    },
    /// The peer is silent: an acknowledgement is late by the link's own delay, and nothing has come
    /// since. Or something now has.
    Overdue {
        link: LinkId,
        overdue: bool,
    },
    /// The peer has not acknowledged a publish in the time that a sound one takes. It may only be slow.
    Lagging {
        link: LinkId,
    },
    /// A round trip on the link may now take this much longer than its shortest. That is a reason to
    /// wait or to prefer another link, and never to do more. It [fades](base::Fading) until it is renewed.
    Slow {
        link: LinkId,
        delay: std::time::Duration,
    },
    /// How much of that is waits for the CPU, as the two ends measure them. Jitter adds none. It fades too.
    Backlog {
        link: LinkId,
        delay: std::time::Duration,
    },
    /// An [`Output::Dial`] brought no link.
    DialFailed {
        address: SocketAddr,
    },
    /// Follows that, if the node there speaks this link protocol and not ours.
    OtherVersion {
        address: SocketAddr,
        protocol: u16,
    },
    /// Somebody at this address has answered an [`Output::Knock`]. That may be forged.
    KnockAnswered {
        address: SocketAddr,
    },
    /// The CPU has time for one [`Output::Dial`] in so long, from now on.
    DialGap(std::time::Duration),
    /// The packet of a neighbour's [`Output::CallBack`] has come, and was [awaited](Output::AwaitCalls).
    CalledBack {
        token: u64,
    },
    /// Some node's [`Output::Express`]. It may be forged.
    Express(ExpressProof),
    /// Replaces those of the [`Setup`], or the last of these.
    Addresses(Box<Addresses>),
    /// While a link lasts, each frame arrives exactly once, in any order.
    Frame {
        link: LinkId,
        frame: Frame,
    },
    Command {
        call: Call,
        command: Command,
    },
    /// The oldest `count` unfinished appends are synced to disk, or have all failed.
    Appended {
        count: usize,
        result: Result<store::Synced, StoreError>,
    },
    Answered {
        ticket: u64,
        result: Result<Answer, StoreError>,
    },
    /// The shell can work on so many of [`Output::Open`] at once. Until it says so, it gets none.
    SpareCores(usize),
    /// See [`Sealed::open`].
    Opened {
        ticket: u64,
        messages: Vec<Message>,
    },
    /// The oldest `count` unfinished saves are synced to disk. A shell retries a failed save.
    Saved {
        count: usize,
    },
    /// Saves have begun to fail, or have stopped failing.
    SaveFault(Option<store::DiskFault>),
    /// Sent after upkeep of the log whenever the condition has changed.
    Condition(Condition),
    /// The transport has sent this much more, with all its overhead.
    Sent {
        bytes: u64,
    },
    /// Frames with this much [fare](Output::Fare) in all have begun to leave. It comes before any answer to them.
    Leaving {
        link: LinkId,
        fare: Price,
    },
    /// This much of the next [`Input::Sent`] was second copies.
    Copied {
        bytes: u64,
    },
    /// The work that comes next from this link, or from local users, waited this long for the CPU or
    /// would wait so long for the uplink. Sent while that queue stands, and as zero when it ends.
    Delay {
        link: Option<LinkId>,
        lane: Lane,
        delay: std::time::Duration,
    },
    /// Round trips to most members take this much longer than they could, for queues that no node sees.
    /// Sent when that changes, and as zero when it is little.
    Lateness {
        delay: std::time::Duration,
    },
}

#[derive(Debug)]
pub enum Output {
    /// Answered by one [`Input::LinkUp`] or [`Input::DialFailed`] within three seconds.
    Dial {
        address: SocketAddr,
        peer: Option<NodeId>,
        /// Checkpoints may differ, or a group waits. A node answers this however busy it is.
        is_pressing: bool,
    },
    /// Asks with one tiny packet whether `peer` is at `address`. Nothing follows if it is not.
    /// If it is, [`Input::KnockAnswered`] does or, where both have the keys of a lost link, [`Input::LinkUp`].
    Knock {
        address: SocketAddr,
        peer: NodeId,
        /// Neither end's work needs the link, so a busy peer answers others first.
        can_wait: bool,
        /// A request has just lacked the link, so the peer answers however busy it is.
        is_pressing: bool,
    },
    /// Sends `token` in one tiny packet, from a port that is not the node's own.
    CallBack {
        address: SocketAddr,
        token: u64,
    },
    /// Sends `proof` in one small packet, if there is one to spare.
    Express {
        address: SocketAddr,
        proof: ExpressProof,
    },
    /// Has the transport take a packet that came through a [tunnel](crate::Tunnel).
    Unwrapped {
        from: SocketAddr,
        packet: bytes::Bytes,
    },
    /// The tokens that are wanted, in place of any others.
    AwaitCalls(Vec<u64>),
    /// Frames already sent get a moment to arrive. No [`Input::LinkDown`] follows.
    Close {
        link: LinkId,
    },
    Send {
        link: LinkId,
        frame: Frame,
    },
    /// The price of the frame that was just sent. Answered by [`Input::Leaving`], unless the link ends first.
    Fare {
        link: LinkId,
        urgency: Urgency,
        fare: Price,
    },
    /// How the shell should rank this link's traffic when it is short: 0 first, 3 last.
    Rank {
        link: LinkId,
        rank: u8,
    },
    /// The peer is a member, of the family that this operator heads.
    Member {
        link: LinkId,
        family: OperatorId,
    },
    Reply {
        call: Call,
        reply: Reply,
    },
    /// No part answered this call in time, so the core refuses it. That is a bug.
    Lapsed(Call),
    /// Appends finish in order, and later queries see them.
    Append(Append),
    /// For [`store::Store::set_expiry`].
    Expire(Expiry),
    /// For [`store::Store::set_spans`], before any later append or query.
    Spans(Option<Vec<base::Span>>),
    /// See [`replica::Action::NoteClock`].
    NoteClock(Stamp),
    /// See [`replica::Action::NoteUnsaved`].
    NoteUnsaved(bool),
    Query {
        ticket: u64,
        query: Query,
    },
    Open(Sealed),
    /// The directory has changed. A copy that outlives the saved values comes back in [`Setup`].
    Directory(Directory),
    /// Writes a small value, or removes it. Saves finish in order.
    Save {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
}

/// Records for another thread to open.
#[derive(Debug)]
pub struct Sealed {
    pub(crate) ticket: u64,
    pub(crate) topic: Topic,
    pub(crate) records: Vec<Record>,
}

impl Sealed {
    /// The core waits for the result.
    pub fn open(self) -> Input {
        let opened = self.topic.open_all(self.records.iter());
        Input::Opened { ticket: self.ticket, messages: opened.into_iter().flatten().collect() }
    }
}

/// What a node's config and its machine say, for now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Addresses {
    /// Where others reach this node, the main one first.
    pub own: Vec<SocketAddr>,
    /// Where a store's socket is on its machine's own network.
    pub local: Option<SocketAddr>,
    pub bootstrap: Vec<SocketAddr>,
}

/// Everything that a core starts from.
#[derive(Clone)]
pub struct Setup {
    pub identity: Arc<Identity>,
    pub charter: Arc<Charter>,
    /// `None` for a stranger.
    pub credential: Option<Credential>,
    /// Where others reach this node. Without it a store finds out, and any other node only dials.
    pub address: Option<SocketAddr>,
    /// Addresses to join through.
    pub bootstrap: Vec<SocketAddr>,
    /// Stores known in advance, often none.
    pub directory: Directory,
    /// Forces the number of cells in the grid: a power of two.
    pub cells: Option<u32>,
    pub ledger: ledger::Config,
    /// `None` for a node that only relays.
    pub store: Option<StoreSetup>,
    pub feeds: FeedPolicy,
    /// Every value of earlier [`Output::Save`]s.
    pub saved: Vec<(Vec<u8>, Vec<u8>)>,
    /// It has surely never run with this key. An empty disk does not show that.
    pub is_new: bool,
    /// Must differ at every start.
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub struct StoreSetup {
    pub condition: Condition,
    pub holdings: store::Holdings,
    /// A topic goes on in a new chapter after this many bytes, or [fewer](crate::chapter_limit).
    pub largest_chapter: u64,
    pub intact: replica::Intact,
    /// What the operator asks for. The store and its fellows agree on what applies.
    pub retention: std::time::Duration,
    pub replica: replica::Config,
}

/// Which of the topics that a node follows have a feed. The others wait for a bell.
#[derive(Clone, Copy, Debug)]
pub struct FeedPolicy {
    /// A node that follows no more topics than this has a feed for each. At zero a small node would have less
    /// to mend after a fault, and its first messages would be slower. See journal/a-quiet-topic-has-no-feed.md.
    pub spare: usize,
    /// Any other opens one for two messages within this time, and closes it after as long without any.
    pub linger: std::time::Duration,
}

impl Default for FeedPolicy {
    fn default() -> Self {
        Self { spare: 64, linger: std::time::Duration::from_secs(10 * 60) }
    }
}
