//! What a sealed packet holds.

use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::Instant;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most that a packet's contents take besides its chunks and its acknowledgement.
pub const SEGMENT_OVERHEAD: usize = 14;
/// The most that a chunk takes besides its bytes.
pub const CHUNK_OVERHEAD: usize = 16;
pub const MAX_RANGES: usize = 32;
/// With a round trip, a lost segment then shows within two seconds.
pub const LONGEST_UNANSWERED: Duration = Duration::from_millis(1900);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    pub ack: Option<Ack>,
    pub segment: Option<Segment>,
}

/// All that the sender has received so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ack {
    /// It has every segment below this, and those in `ranges`.
    pub below: u64,
    /// The lowest ones, in order. If the list is full, there may be more.
    pub ranges: ArrayVec<Range<u64>, MAX_RANGES>,
    /// The stamp of the newest packet that it has, and how many microseconds ago that came.
    pub newest: Instant,
    pub age_us: u32,
    /// The cost of the batches that it has read, which frees the window.
    pub read: u64,
    /// How many segments it has itself sent, so that the loss of its last one shows.
    pub sent: u64,
    /// How long packets may now wait for it to read them. A quiet link could not measure that.
    pub backlog: Delay,
}

/// The unit that is numbered, acknowledged and sent again. An empty one only asks for an [`Ack`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub number: u64,
    pub timing: Timing,
    pub chunks: Vec<Chunk>,
}

/// When the sender expects the acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    Within(Delay),
    /// The same, and it is worth waiting for an answer to carry it.
    WithAnswer(Delay),
    /// With whatever the receiver sends next, however late. The segment leaves with an
    /// acknowledgement that the receiver is waiting for, so the receiver notices its loss.
    Never,
    /// At once: the segment was sent before.
    Overdue,
    /// Once no other such segment has followed for this long, or else after [`LONGEST_UNANSWERED`].
    /// Each shows the loss of the one before, so a steady stream needs hardly any acknowledgement.
    WhenQuiet(Delay),
}

/// In steps of 2 ms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Delay(u16);

impl From<Duration> for Delay {
    fn from(delay: Duration) -> Self {
        Self((delay.as_millis() / 2).try_into().unwrap_or(u16::MAX))
    }
}

impl From<Delay> for Duration {
    fn from(Delay(steps): Delay) -> Self {
        Self::from_millis(2 * u64::from(steps))
    }
}

impl Timing {
    pub fn delay(self) -> Option<Duration> {
        match self {
            Self::Within(delay) | Self::WithAnswer(delay) | Self::WhenQuiet(delay) => {
                Some(delay.into())
            }
            Self::Never => None,
            Self::Overdue => Some(Duration::ZERO),
        }
    }
}

/// A batch of frames, or a part of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub flow: Flow,
    pub part: Option<Part>,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub batch: u32,
    pub length: u32,
    pub offset: u32,
}

/// A part of a link's traffic that is read in turns of its own.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Flow {
    #[default]
    Ordinary,
    Hot,
    Bulk,
    /// Read before all others, without waiting for a turn.
    First,
}

impl Flow {
    pub const ALL: [Self; 4] = [Self::Ordinary, Self::Hot, Self::Bulk, Self::First];

    pub fn of(urgency: mesh::Urgency) -> Self {
        match urgency {
            mesh::Urgency::Hot => Self::Hot,
            mesh::Urgency::Bulk => Self::Bulk,
            mesh::Urgency::First => Self::First,
            mesh::Urgency::Urgent | mesh::Urgency::Normal => Self::Ordinary,
        }
    }
}
