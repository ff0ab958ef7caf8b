//! What a node's own users ask of the core.

use std::collections::BTreeMap;
use std::time::Duration;

use std::sync::Arc;

use base::{Message, NodeId, Record, Refusal, Stamp, Topic};
use serde::Serialize;

use crate::wire::chapter::Signs;
use crate::wire::cursor::Cursor;

/// A publish or a read is answered within this time.
pub const DEADLINE: Duration = Duration::from_secs(8);
/// Keepers refuse a message that is stamped further ahead of their clock than this.
pub const MAX_AHEAD: Duration = Duration::from_secs(15 * 60);
/// The same for one that is behind it.
pub const MAX_BEHIND: Duration = Duration::from_secs(24 * 3600);

/// Whether a keeper whose clock shows `wall` takes a new message that was sent at `sent_at`.
pub fn is_timely(sent_at: base::Stamp, wall: base::Stamp) -> bool {
    (wall - MAX_BEHIND..=wall + MAX_AHEAD).contains(&sent_at)
}
/// How long messages are kept, unless the stores agree on another time.
pub const RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);
/// The most messages in one page.
pub const MAX_PAGE: usize = 500;
/// A page stops growing at this many bytes of records, or at the fewer that its reader asks for.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// The most messages for a reader that is catching up. It reads forwards, and several stretches at once.
pub const MAX_WIDE_PAGE: usize = 17 * MAX_PAGE;
pub const MAX_IMPORT: usize = 128;

/// Ties replies to their command. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call {
    pub session: u64,
    pub number: u64,
}

impl Call {
    /// The high bits of a session name its user.
    pub const USER_SHIFT: u32 = 40;

    /// Numbers from this one on are the core's own.
    pub const INNER: u64 = 1 << 63;
    /// Those from this one on are for keeping its streams in order.
    pub(crate) const ORDER: u64 = Self::INNER + (1 << 62);
    /// For work that no user has asked for.
    pub(crate) const NOBODY: Self = Self { session: 0, number: Self::INNER };

    pub fn user(self) -> u64 {
        self.session >> Self::USER_SHIFT
    }
}

#[derive(Debug)]
pub enum Command {
    /// A record sealed with this node as its origin. Answered by [`Reply::Published`]. Streams give it
    /// after its user's earlier ones, unless those fail.
    Publish(Record),
    /// The same for the sender with this number, where several share a user.
    PublishAs(u64, Record),
    /// A [`Command::Publish`] that is known to have been tried before, perhaps in an earlier run. It reaches the
    /// streams that have begun since, and may wait some seconds for that.
    Retry(Record),
    /// Answered by [`Reply::Page`]. With `partial`, one keeper is enough if no more answer.
    /// A page passes `max_bytes` by one keeper's answer at most, and has a message if there is one.
    History { topic: Topic, start: Start, limit: usize, max_bytes: usize, partial: bool },
    /// Answered by [`Reply::Subscribed`], then by a [`Reply::Event`] for each message, with no gap
    /// whatever fails. Everything after `after` comes first, as fast as it can be read.
    Subscribe { topic: Topic, after: Option<Cursor> },
    /// The same at the user's pace. Nothing happens until [`Command::More`].
    Resume { topic: Topic, after: Cursor },
    /// Reads on in the backlog of the [`Command::Resume`] with the same [`Call`]. Always answered by
    /// one [`Reply::Page`], which has no repeats. After one without `more` come events, and a refusal
    /// ends the subscription. The first page follows [`Reply::Subscribed`].
    More { limit: usize, max_bytes: usize },
    /// Subscribes from now on, for users who have no cursor. Where another stream would end with
    /// [`Refusal::TooLate`], this one gives the message.
    Listen { topic: Topic },
    /// Has the live subscription with the same [`Call`] give all that has been acknowledged so far. That takes
    /// a read, unless its feed flows until it has come so far, or is under a second behind.
    /// Answered by [`Reply::CaughtUp`], unless the subscription ends. Further ones before that share it.
    CatchUp,
    /// The core's own. The same, always by a read that has yet to begin.
    Sweep,
    /// The same for what had been acknowledged when it subscribed. One that began with a read has that already.
    ConfirmStart,
    /// The core's own. The same for what had been acknowledged by then, which a live feed shows with no read.
    Confirm(base::Instant),
    /// Ends the subscription that was made with the same [`Call`]. Not answered.
    Unsubscribe,
    /// Answered by [`Reply::Status`].
    Status,
    /// Answered by [`Reply::Peers`].
    Peers,
    /// Answered by [`Reply::Work`].
    Work,
    /// Answered by [`Reply::Operators`].
    Operators,
    /// Has the spares take this store's place, then takes it out of the directory.
    /// [`Status::store`] shows the handoff. Not answered.
    Leave,
    /// Has neighbours call this node back now. [`Status::address`] shows the outcome. Not answered.
    TestAddress,
    /// Pings a few neighbours, if [none has been heard](Status::silence) for a second. Not answered.
    Ping,
    /// Tells the fellows of this store that it will never run again. Answered by [`Reply::GivenUp`].
    GiveUp(NodeId),
    /// Answered by [`Reply::Membership`].
    Membership,
    /// Spreads a revocation. Answered by [`Reply::Revoked`].
    Revoke(Box<membership::Revocation>),
    /// Has this store bring in those of these messages that the network lacks. They are up to
    /// [`MAX_IMPORT`] records of one topic or chapter. Answered by [`Reply::Imported`].
    Import(Vec<(Record, base::Stamp)>),
}

impl Command {
    /// What it publishes, if anything.
    pub fn published(&self) -> Option<&Record> {
        match self {
            Self::Publish(record) | Self::PublishAs(_, record) | Self::Retry(record) => {
                Some(record)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Start {
    Latest,
    Before(Cursor),
    After(Cursor),
}

/// Small, since every publish's is moved several times.
#[derive(Debug)]
pub enum Reply {
    Published(Result<Published, Refusal>),
    /// Comes before that, for each try that has failed at some cost: it has left this node, and
    /// perhaps stays with some keepers, who then charge the operator for it.
    Tried {
        may_be_kept: bool,
    },
    Page(Result<Box<Page>, Refusal>),
    /// The subscription is live from this cursor, or is over. A live one ends only with
    /// [`Refusal::TooLate`] or [`Refusal::Overfull`]. One that has long had no message says it again, with a
    /// later cursor.
    Subscribed(Result<Box<Cursor>, Refusal>),
    Event(Box<Event>),
    /// A message that the stream has given has come again, as when a failed publish is retried. It is
    /// news to those who share the stream, unless they have had more than its last `since` messages.
    /// These count as messages too.
    Again {
        event: Box<Event>,
        since: u32,
    },
    /// Those who join the stream here get nothing from before the [`Command::CatchUp`]. It goes on after
    /// a refusal too.
    CaughtUp(Result<(), Refusal>),
    Notice(Notice),
    Status(Box<Status>),
    Peers(Vec<ledger::PeerReport>),
    Work(Vec<(NodeId, ledger::Work)>),
    Operators(Box<ledger::Operators>),
    /// False unless the store is a fellow keeper that this one cannot reach.
    GivenUp(bool),
    Revoked(Result<(), membership::Error>),
    Membership(Box<Membership>),
    Imported(Result<Imported, Refusal>),
}

/// One command adds only a few, so it is repeated while some are `lacking`.
#[derive(Clone, Copy, Debug, Default, Serialize, serde::Deserialize)]
pub struct Imported {
    pub added: usize,
    pub lacking: usize,
}

/// All that it takes to show that this node is invited, and to check that another is.
#[derive(Debug)]
pub struct Membership {
    pub charter: membership::Charter,
    pub credential: Option<membership::Credential>,
    pub directory: membership::Directory,
}

/// News of a subscription that goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Messages are held up, for this reason. None will be lost.
    Interrupted(Refusal),
    /// The interruption is over.
    Live,
    /// Messages after its cursor may have expired unread.
    Expired,
}

#[derive(Clone, Debug)]
pub struct Published {
    pub copies: Arc<[NodeId]>,
    /// When it reached the last of them, by their arrival clock, rounded down by up to a second or so.
    pub arrived: Stamp,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub message: Message,
    /// Resumes just after this message.
    pub cursor: Cursor,
}

#[derive(Clone, Debug)]
pub struct Page {
    /// Oldest first.
    pub messages: Vec<Message>,
    /// For a page read forwards, the cursor that resumes after each message. Otherwise empty.
    pub cursors: Vec<Cursor>,
    /// `None` if nothing is older.
    pub older: Option<Cursor>,
    pub newer: Cursor,
    /// Reading on in the same direction would find more now.
    pub more: bool,
    /// False only if `partial` was asked for and too few keepers answered.
    pub complete: bool,
    /// The cursor that it was read from is older than history, so unread messages may be gone.
    pub expired: bool,
    /// For the core alone.
    pub signs: Signs,
}

impl Page {
    /// How long its keepers hold messages. Only a page that was read forwards tells.
    pub fn retention(&self) -> Option<Duration> {
        self.signs.reach.map(|reach| reach.age)
    }

    /// Whether most keepers have answered, as a page that is not `complete` may lack.
    pub fn has_majority(&self) -> bool {
        !self.signs.is_early
    }

    /// One that has yet to be read, from `newer` on.
    pub(crate) fn empty(newer: Cursor) -> Self {
        let (messages, cursors, signs) = Default::default();
        Self {
            messages,
            cursors,
            older: None,
            newer,
            more: true,
            complete: true,
            expired: false,
            signs,
        }
    }

    /// Ends a backlog that cannot be read yet. The rest comes as events.
    pub(crate) fn held_up(newer: Cursor) -> Self {
        Self { more: false, complete: false, ..Self::empty(newer) }
    }

    /// Whether a reader lacked nothing already, where this page of newer messages began.
    pub(crate) fn finds_nothing_unread(&self) -> bool {
        self.messages.is_empty() && self.complete && !self.more && !self.expired
    }

    /// What a stream says after a page that has only said `expired`, or each resume would say so again.
    pub(crate) fn renewal(&self) -> Option<Reply> {
        let is_spent = self.messages.is_empty() && self.complete && !self.more && self.expired;
        is_spent.then(|| Reply::Subscribed(Ok(Box::new(self.newer.clone()))))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub id: NodeId,
    /// Why the node is not ready, if it is not.
    pub not_ready: Option<String>,
    /// No neighbour has been heard for a while, so the node may be cut off and not know it.
    #[serde(skip)]
    pub is_unheard: bool,
    /// Since any link was last heard.
    #[serde(skip)]
    pub silence: std::time::Duration,
    /// Trouble that leaves it ready.
    pub warning: Option<String>,
    /// Where another process is running with this store's key.
    pub twin: Option<std::net::SocketAddr>,
    pub address: AddressStatus,
    pub member: bool,
    pub cell: u32,
    pub cells: u32,
    pub links: usize,
    /// The links to members that carry work. The rest are visits and strangers.
    pub neighbours: usize,
    /// The links that the peer dialed.
    pub inbound_links: usize,
    pub versions: Versions,
    /// How far this node's clock is ahead of the median neighbour's. Members count if there are any.
    pub clock_ahead_seconds: Option<f64>,
    /// Stores in the directory.
    pub stores: usize,
    pub subscriptions: usize,
    pub store: Option<StoreStatus>,
    /// How other nodes treat this one.
    pub standing: ledger::OwnStanding,
    /// What its operator can expect of them. `None` for a stranger.
    pub allowance: Option<ledger::Allowance>,
    /// Where small keepers grant less than their part of that.
    #[serde(skip)]
    pub straits: Arc<base::Straits>,
    pub budgets: ledger::Budgets,
    pub counters: Counters,
}

/// Where the node is, and whether others can reach it there.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AddressStatus {
    /// The main one first.
    pub given_out: Vec<std::net::SocketAddr>,
    /// Where its packets come from, as neighbours see it.
    pub seen: Option<std::net::IpAddr>,
    /// Whether their calls back arrive. `None` until a test can tell, and for a node that only dials.
    pub reachable: Option<bool>,
    /// If they do not, where, and the remedy.
    pub trouble: Option<String>,
    /// The tests that have ended since the start.
    pub tests: u64,
}

/// Who runs what.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Versions {
    pub own: String,
    /// How many linked peers run each release.
    pub peers: BTreeMap<String, usize>,
    /// How many stores of the directory have each ability, by its number.
    pub abilities: BTreeMap<u32, usize>,
}

#[derive(Clone, Debug, Serialize)]
pub struct StoreStatus {
    pub leaving: bool,
    /// How long messages are kept here, and what this store's operator asked for.
    pub retention_seconds: u64,
    pub retention_setting_seconds: u64,
    pub log: store::Condition,
    pub replica: replica::Report,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub publishes_acknowledged: u64,
    /// Links between this node and the keeper, summed over the last copy of each publish.
    pub publish_hops: u64,
    /// Acknowledged publishes by the links that they crossed, and their milliseconds in all.
    pub publishes_in_1_hops: u64,
    pub publishes_in_2_hops: u64,
    pub publishes_in_3_hops: u64,
    pub publish_ms_in_1_hops: u64,
    pub publish_ms_in_2_hops: u64,
    pub publish_ms_in_3_hops: u64,
    pub pages_answered: u64,
    /// Spare keepers that were asked because another was slow.
    pub hedges: u64,
    /// Further attempts at this node's own work.
    pub retries: u64,
    pub requests_relayed: u64,
    pub copies_stored: u64,
    pub deliveries_sent: u64,
    #[serde(flatten)]
    pub refusals: crate::refusals::Refusals,
    /// Requests that the ledger found past a hard limit. Each is owed a refusal that says so.
    pub requests_over_quota: u64,
    /// Pointers to new chapters that this keeper has written.
    pub chapters_named: u64,
    pub probes: u64,
    pub audits: u64,
    pub audits_failed: u64,
}
