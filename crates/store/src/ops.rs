//! What the core asks of the log, and what it gets back.
//!
//! A message has one or more *arrivals*: readings of this store's arrival clock, which the core
//! supplies. Every answer leaves out expired messages and names each message once.

use std::io;
use std::ops::Range;
use std::time::Duration;

use base::{Key, Map, Record, Set, Span, Stamp, TopicId};
use serde::{Deserialize, Serialize};

use crate::Outline;

/// Publishes of one message that arrive further apart than this are [different tries](is_new_try).
pub const REARRIVAL: Duration = Duration::from_secs(5);

/// How a message came, which the last three bits of its arrival say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Came {
    Published,
    /// From a fellow keeper, soon after it came there. It counts as new.
    Copied,
    /// The same, but later. It is dated back, to stay behind the cursors that have passed it.
    Backdated,
}

impl Came {
    pub fn of(arrival: Stamp) -> Self {
        match arrival.0 % 8 {
            6 => Self::Copied,
            7 => Self::Backdated,
            _ => Self::Published,
        }
    }
}

/// Whether a publish that has `arrived` is a later try than the one that came at `last`. The log then gives the
/// message a new arrival, and readers who have come in between are owed it.
pub fn is_new_try(last: Stamp, arrived: Stamp) -> bool {
    arrived - last > REARRIVAL || follows_copy(last, arrived) || is_another_try(last, arrived)
}

/// Whether `arrived` is a publish's, and later than a copy's at `last`. That is a retry however soon it
/// comes: its sender waits [`REARRIVAL`] after a failure, but cannot know when repair has copied that try.
/// Nor can it know of an [echo](is_echo).
fn follows_copy(last: Stamp, arrived: Stamp) -> bool {
    let was_repaired = Came::of(last) == Came::Copied || is_echo(last) && !is_echo(arrived);
    was_repaired && Came::of(arrived) == Came::Published && arrived > last
}

/// Which retry the publish with this arrival was, by its sender's word: 1 for an odd one, 2 for an even one,
/// and otherwise 0. The publishes of 0.4.0 end in any bits.
pub fn retry_of(arrival: Stamp) -> u8 {
    match arrival.0 % 8 {
        3 => 1,
        4 => 2,
        _ => 0,
    }
}

/// Whether `arrived` is that of a retry, and `last` of an earlier try. A failed one can come at any time,
/// so the two may be close.
fn is_another_try(last: Stamp, arrived: Stamp) -> bool {
    retry_of(arrived) != 0 && retry_of(arrived) != retry_of(last) && arrived > last
}

/// Whether a keeper has let its own copy of a publish arrive anew, with no try behind that. A whole byte
/// says so, since the publishes of 0.4.0 end in any bits, and one that passes for an echo may be repeated.
pub fn is_echo(arrival: Stamp) -> bool {
    arrival.0 % 256 == 0xA5
}

/// Where an arrival clock goes on that had been used up, with 146,000 years to run.
pub const RENEWED: Stamp = Stamp(1 << 62);

/// What an arrival from a disk or a cursor stands for. Earlier releases let two keys push the clock
/// to the end of its range, and all readings near there count as one moment.
pub fn in_range(arrival: Stamp) -> Stamp {
    if arrival.0 < 2 * RENEWED.0 { arrival } else { Stamp(RENEWED.0 + arrival.0 % 8) }
}

/// What has expired. The log reads no clock, and keeps everything until it is told one of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Expiry {
    /// A time that has surely come.
    pub now: Stamp,
    /// How long a message is kept, from its [date](Append::stored_at).
    pub retention: Duration,
}

impl Expiry {
    /// Keepers keep a message longer by this part of its time: an hour in 30 days.
    pub const MARGIN: u32 = 720;

    /// A message that is published again later than this after its date is written and dated anew.
    /// Half of the margin covers an earlier retry, and the other half is for clocks that differ.
    pub fn renewal(&self) -> Duration {
        (self.retention / (2 * Self::MARGIN)).max(REARRIVAL)
    }

    /// Messages stored before this have expired.
    pub fn horizon(&self) -> Stamp {
        if self.now == Stamp(0) {
            self.now
        } else {
            Stamp(self.now.0.saturating_add(1)) - self.retention
        }
    }
}

/// What an append has added to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    /// It is new, or [dated anew](Expiry::renewal).
    Record,
    /// The message was held already. See [`REARRIVAL`].
    Arrival,
    Nothing,
}

/// A batch of appends that is on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Synced {
    /// The highest on the disk.
    pub last_arrival: Stamp,
    /// One for each append.
    pub added: Vec<Added>,
}

#[derive(Clone, Debug)]
pub struct Append {
    pub record: Record,
    /// Rises strictly from one publish to the next. A copy's may lie in the past, or repeat.
    pub arrived: Stamp,
    /// When the message was published, or published again. Expiry counts from here.
    pub stored_at: Stamp,
    /// From another keeper, not from a publisher. A copy of a held message changes no answer.
    pub copy: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub record: Record,
    /// The latest arrival, unless it is [late](Had).
    pub arrived: Stamp,
    /// Its latest date, with the same exception.
    pub stored_at: Stamp,
}

/// A message without its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub topic: TopicId,
    pub key: Key,
}

/// The messages whose `sent_at >> shift` is `index`. One that was written twice counts twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub index: u64,
    pub count: u64,
    /// The wrapping sum of their ids, each read as a little-endian number, and XORed with its
    /// chapter's if it is in one. With a salt, the sum of their hashes.
    pub sum: u128,
}

/// How far a log has been appended to. It means nothing once that log has been opened again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Rises whenever messages go or come back, other than by appends and expiry.
    pub(crate) revision: u64,
    pub(crate) segment: u64,
    pub(crate) offset: u32,
}

impl Position {
    /// Whether only appends and expiry have changed the log since `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.revision == earlier.revision
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Older,
    Newer,
}

/// Up to `limit` messages of a topic, nearest first, strictly beyond `from`.
#[derive(Clone, Debug)]
pub struct Scan {
    pub topic: TopicId,
    pub from: Key,
    pub direction: Direction,
    /// Messages with no arrival at or before this are left out.
    pub until: Stamp,
    /// Reading forwards, what the reader has had.
    pub had: Option<Had>,
    pub limit: usize,
    /// The records' lengths add up to no more than this, even if that leaves none.
    pub max_bytes: usize,
}

/// A message with a key up to `through` is left out unless it has an arrival in `(by, until]`. It
/// is then *late*, and is named with the last such arrival.
#[derive(Clone, Copy, Debug)]
pub struct Had {
    pub through: Key,
    pub by: Stamp,
    /// In place of `by`, for copies that were dated back.
    pub backdated_by: Stamp,
}

impl Had {
    pub fn covers(&self, arrival: Stamp) -> bool {
        arrival <= if Came::of(arrival) == Came::Backdated { self.backdated_by } else { self.by }
    }
}

#[derive(Clone, Debug)]
pub enum Query {
    /// Answered by [`Answer::Records`].
    Page(Scan),
    /// What [`Query::Page`] would return, without the records. Answered by [`Answer::Arrivals`].
    Keys(Scan),
    /// The latest arrival of each of `keys` that is held. Answered by [`Answer::Arrivals`].
    Locate { topic: TopicId, keys: Vec<Key> },
    /// The same without [echoes](is_echo).
    Unechoed { topic: TopicId, keys: Vec<Key> },
    /// Like [`Query::Locate`] for any topics, in the order given. Answered by [`Answer::Entries`].
    Held(Vec<Entry>),
    /// Those of `entries` that are held, in the order given, stopping before `max_bytes` is
    /// passed. Answered by [`Answer::Records`].
    Fetch { entries: Vec<Entry>, max_bytes: usize },
    /// The buckets that are not empty, in order. Answered by [`Answer::Buckets`]. With a `salt`, no
    /// sender can have chosen their sums, but every row must be read.
    Summary { span: Span, sent: Range<Stamp>, shift: u32, salt: Option<u64> },
    /// Up to `limit` entries after `after`, in order, each with its latest arrival. Answered by
    /// [`Answer::Entries`].
    List { span: Span, sent: Range<Stamp>, after: Option<Entry>, limit: usize },
    /// The same for several ranges, which are in order and apart.
    ListEach { span: Span, sent: Vec<Range<Stamp>>, after: Option<Entry>, limit: usize },
    /// Like [`Query::List`], but only those that were published here from the arrival `since` on, each
    /// with the last such arrival. Their records may have been lost.
    Published { span: Span, sent: Range<Stamp>, since: Stamp, after: Option<Entry>, limit: usize },
    /// The same, of any time, and with the copies that were not dated back.
    Arrived { span: Span, since: Stamp, after: Option<Entry>, limit: usize },
    /// Up to `limit` ranges that cover when the messages were sent which have been appended `since`,
    /// whatever their dates. Without a position that the log's end [follows](Position::follows), they
    /// cover all its messages. Answered by [`Answer::Appended`].
    Appended { span: Span, since: Option<Position>, limit: usize },
    /// The message at the byte that `lot` picks, if it was stored in this time. Answered by
    /// [`Answer::Records`].
    Draw { stored: Range<Stamp>, lot: u64 },
    /// What covers all that has expired in a span, and so all that an earlier answer has left out for
    /// its age. Answered by [`Answer::Expired`].
    Expired(Span),
    /// The messages that the device fails to read, and that a copy would mend. Answered by
    /// [`Answer::Entries`].
    Unreadable(Span),
}

/// `more` says that a limit cut the answer short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Records { records: Vec<Stored>, more: bool },
    Arrivals { arrivals: Vec<(Key, Stamp)>, more: bool },
    Buckets(Vec<Bucket>),
    Entries { entries: Vec<(Entry, Stamp)>, more: bool },
    Expired(Outline),
    Appended { sent: Vec<Range<Stamp>>, end: Position },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The size cap or the disk is full. Nothing of the batch was stored.
    #[error("the store is full")]
    Full,
    /// A record failed its checksum. The log now counts it as absent, so it can be copied again.
    #[error("a stored record is damaged")]
    Damaged,
    #[error("the disk failed: {0}")]
    Io(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match DiskFault::of(&error) {
            DiskFault::Full => Self::Full,
            _ => Self::Io(error.to_string()),
        }
    }
}

/// Why a disk takes no writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    #[error(
        "the data folder's disk is full or over its quota; make room, or lower store.max_bytes"
    )]
    Full,
    #[error("the data folder is read-only; check its permissions, and how its disk is mounted")]
    ReadOnly,
    #[error("the data folder's disk fails to write; see the node's log and the kernel's")]
    Failing,
    #[error("the data folder's disk has not finished a write for 10 s; see the kernel's log")]
    Hung,
}

impl DiskFault {
    pub fn of(error: &io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Self::Full,
            ReadOnlyFilesystem | PermissionDenied => Self::ReadOnly,
            _ => Self::Failing,
        }
    }
}

/// What a log knows of its topics without reading them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Every [list of chapters](TopicId::contents) that it has some of.
    pub contents: Set<TopicId>,
    /// The bytes that each topic takes in the segments where it is the heaviest.
    pub heavy: Map<TopicId, u64>,
}

/// The state of the log, at opening and after each round of upkeep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Condition {
    /// The highest arrival ever stored, expired ones included. Zero for an empty disk.
    pub last_arrival: Stamp,
    /// No message on the disk was stored after this.
    pub last_stored: Stamp,
    /// Rises whenever synced data is found missing or damaged. Zero for a whole log.
    pub damage: u64,
    /// No lost message was stored after this. Zero once they would all have expired, or are back
    /// in their files.
    pub last_lost: Stamp,
    /// Like `bytes`, this counts expired messages until their segment is dropped.
    pub messages: u64,
    /// Those of them that the device has failed to read, and that have not been copied again.
    pub unreadable: u64,
    pub bytes: u64,
    /// What its segments would hold if none had been cut short or removed.
    #[serde(skip)]
    pub full_len: u64,
    pub max_bytes: u64,
    /// The cap leaves so little room that publishes are refused, or soon will be.
    pub full: bool,
    /// Set once a write has failed, and until one succeeds. Upkeep keeps trying.
    pub fault: Option<DiskFault>,
    /// A topic that has taken so much of the room that its publishes should be refused.
    pub crowding: Option<TopicId>,
}
