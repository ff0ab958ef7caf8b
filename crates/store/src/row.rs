//! What an index knows of one arrival.

use base::{Key, MessageId, Stamp, TopicId};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::frame::REARRIVAL_FRAME;
use crate::{Direction, Entry};

/// The same 64 bytes in memory and on disk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Row {
    topic: [u8; 16],
    sent_at: U64,
    id: [u8; 16],
    arrived: U64,
    stored_at: U64,
    offset: U32,
    frame_len: U32,
}

impl Row {
    pub fn new(entry: Entry, arrived: Stamp, stored_at: Stamp, offset: u32, len: usize) -> Self {
        Self {
            topic: entry.topic.0,
            sent_at: entry.key.sent_at.0.into(),
            id: entry.key.id.0,
            arrived: arrived.0.into(),
            stored_at: stored_at.0.into(),
            offset: offset.into(),
            frame_len: (len as u32).into(),
        }
    }

    pub fn topic(&self) -> TopicId {
        TopicId(self.topic)
    }

    pub fn sent_at(&self) -> Stamp {
        Stamp(self.sent_at.get())
    }

    pub fn id(&self) -> MessageId {
        MessageId(self.id)
    }

    pub fn key(&self) -> Key {
        Key { sent_at: self.sent_at(), id: self.id() }
    }

    pub fn entry(&self) -> Entry {
        Entry { topic: self.topic(), key: self.key() }
    }

    pub fn arrived(&self) -> Stamp {
        crate::in_range(Stamp(self.arrived.get()))
    }

    pub fn stored_at(&self) -> Stamp {
        Stamp(self.stored_at.get())
    }

    /// Where the frame starts in its segment.
    pub fn offset(&self) -> u32 {
        self.offset.get()
    }

    pub fn frame_len(&self) -> usize {
        self.frame_len.get() as usize
    }

    /// The bytes that the frame takes in its segment.
    pub fn place(&self) -> std::ops::Range<u32> {
        self.offset()..self.offset() + self.frame_len.get()
    }

    /// False for a later arrival of a message whose record is in another frame.
    pub fn has_record(&self) -> bool {
        self.frame_len() != REARRIVAL_FRAME
    }
}

/// The stamps from `first` to `last`, both included. Empty by default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub first: Stamp,
    pub last: Stamp,
}

impl Default for Period {
    fn default() -> Self {
        Self { first: Stamp::MAX, last: Stamp(0) }
    }
}

impl Period {
    pub const ALL: Self = Self::since(Stamp(0));

    pub const fn since(first: Stamp) -> Self {
        Self { first, last: Stamp::MAX }
    }

    pub fn of(range: &std::ops::Range<Stamp>) -> Self {
        let last = range.end.0.checked_sub(1);
        last.map_or_else(Self::default, |last| Self { first: range.start, last: Stamp(last) })
    }

    pub fn range(&self) -> std::ops::Range<Stamp> {
        self.first..Stamp(self.last.0.saturating_add(1))
    }

    pub fn add(&mut self, stamp: Stamp) {
        self.join(Self { first: stamp, last: stamp });
    }

    pub fn join(&mut self, other: Self) {
        self.first = self.first.min(other.first);
        self.last = self.last.max(other.last);
    }

    pub fn contains(&self, stamp: Stamp) -> bool {
        self.first <= stamp && stamp <= self.last
    }

    pub fn covers(&self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub fn overlaps(&self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }
}

/// The rows from `first` to `last`, both included, that were sent in `sent` and stored in `stored`.
#[derive(Clone, Copy, Debug)]
pub struct Selection {
    pub first: Entry,
    pub last: Entry,
    pub sent: Period,
    pub stored: Period,
}

impl Selection {
    pub fn keys(topic: TopicId, first: Key, last: Key, stored: Period) -> Self {
        let sent = Period { first: first.sent_at, last: last.sent_at };
        Self { first: Entry { topic, key: first }, last: Entry { topic, key: last }, sent, stored }
    }

    /// The one or two selections that make up `span`, in order.
    pub fn span(span: base::Span, sent: Period, stored: Period) -> impl Iterator<Item = Self> {
        let edge = |position: u64, rest: u64, key| {
            let topic = TopicId((u128::from(position) << 64 | u128::from(rest)).to_be_bytes());
            Entry { topic, key }
        };
        let parts = match span.first <= span.last {
            true => [Some((span.first, span.last)), None],
            false => [Some((0, span.last)), Some((span.first, u64::MAX))],
        };
        parts.into_iter().flatten().map(move |(first, last)| Self {
            first: edge(first, 0, Key::MIN),
            last: edge(last, u64::MAX, Key::MAX),
            sent,
            stored,
        })
    }

    /// What lies strictly beyond `entry`. `None` past the last entry that there can be.
    pub fn beyond(mut self, entry: Entry, direction: Direction) -> Option<Self> {
        match direction {
            Direction::Newer => self.first = self.first.max(neighbour(entry, 1)?),
            Direction::Older => self.last = self.last.min(neighbour(entry, -1)?),
        }
        self.tighten();
        (self.first <= self.last).then_some(self)
    }

    /// Leaves out what lies beyond `entry`.
    pub fn stop_at(&mut self, entry: Entry, direction: Direction) {
        match direction {
            Direction::Newer => self.last = entry,
            Direction::Older => self.first = entry,
        }
        self.tighten();
    }

    /// Within one topic, the keys bound the times, by which whole segments are passed over.
    fn tighten(&mut self) {
        if self.only_topic().is_some() {
            self.sent.first = self.sent.first.max(self.first.key.sent_at);
            self.sent.last = self.sent.last.min(self.last.key.sent_at);
        }
    }

    pub fn only_topic(&self) -> Option<TopicId> {
        (self.first.topic == self.last.topic).then_some(self.first.topic)
    }

    /// Whether the times of `row` qualify, wherever it sorts.
    pub fn is_timely(&self, row: &Row) -> bool {
        self.sent.contains(row.sent_at()) && self.stored.contains(row.stored_at())
    }

    pub fn contains(&self, row: &Row) -> bool {
        self.is_timely(row) && (self.first..=self.last).contains(&row.entry())
    }
}

/// The entry just after or before `entry`, counting its fields as the digits of one number.
fn neighbour(Entry { mut topic, key }: Entry, step: i8) -> Option<Entry> {
    let (id, carry) = u128::from_be_bytes(key.id.0).overflowing_add_signed(step.into());
    let (sent_at, carry) = key.sent_at.0.overflowing_add_signed((step * i8::from(carry)).into());
    if carry {
        topic.0 = u128::from_be_bytes(topic.0).checked_add_signed(step.into())?.to_be_bytes();
    }
    Some(Entry { topic, key: Key { sent_at: Stamp(sent_at), id: MessageId(id.to_be_bytes()) } })
}
