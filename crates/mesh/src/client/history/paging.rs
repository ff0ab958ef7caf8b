//! The state of one page, across its rounds.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Map, Message, NodeId, Stamp, Topic};
use store::Direction;

use super::Reader;
use super::late::Late;
use super::merge::Merged;
use super::outset::Doubtful;
use super::slices::Slice;
use crate::api::{DEADLINE, MAX_PAGE, MAX_PAGE_BYTES, MAX_WIDE_PAGE, Start};
use crate::wire::chapter::Signs;
use crate::wire::cursor::{self, Cursor, Frontier, Marks};
use crate::wire::digest::Digest;
use crate::wire::frame::MAX_ANSWER;

/// A first round reserves room for messages of this size. Later ones take the most allowed.
pub const USUAL_RECORD: usize = 768;
/// And for no more than this many, since neighbours count what is reserved against our limits.
const USUAL_PAGE: usize = 50;
const LEAST_BUDGET: usize = 8 << 10;
pub const MAX_ROUNDS: u32 = 64;

pub struct Paging {
    pub(super) reader: Reader,
    pub(super) topic: Topic,
    pub(super) direction: Direction,
    pub(super) limit: usize,
    /// It stops growing at this many record bytes.
    pub(super) max_bytes: usize,
    /// More than a page was asked for.
    pub(super) wide: bool,
    pub(super) deadline: Instant,
    /// When its latest round began.
    pub(super) asked: Instant,
    /// The stretches that are read at the same time, itself included, and the bytes of records that they asked for.
    pub(super) abreast: usize,
    pub(super) asked_bytes: usize,
    /// What the reader has had.
    pub(super) from: Cursor,
    /// The cursor's key, and how far its lap had come, when the page was asked for.
    pub(super) began: (Key, Key),
    /// The next round reads beyond `at.through`. The marks are those of the lap's first round.
    pub(super) at: Frontier,
    /// What it has passed in this lap, and only one keeper has found.
    pub(super) lone: Digest,
    /// This page began the lap, which has kept its keepers. So the lap's end is history's end.
    pub(super) current: bool,
    /// The lap's keepers have failed a round.
    pub(super) failed: bool,
    /// A round has had a majority that was too few to be sure.
    pub was_unsure: bool,
    /// Keepers whose answers would have cut off the others', so that a round was read again.
    pub(super) spoilers: Vec<NodeId>,
    /// The last of them, which is not asked again unless the others fail.
    pub(super) outcast: Option<NodeId>,
    /// The one of them that alone would have had it say `expired`.
    pub(super) mourned: Option<NodeId>,
    /// For a stream: the keepers that feed it.
    pub(super) feeding: Marks,
    /// Reading backwards: where the page ends.
    pub(super) newest: Option<Key>,
    /// Reading backwards: no message beyond where the page ends arrived before this.
    pub(super) beyond_since: Stamp,
    /// Nearest first.
    pub(super) messages: Vec<Message>,
    pub(super) cursors: Vec<Cursor>,
    pub(super) bytes: usize,
    pub(super) budget: usize,
    /// Only one keeper is to send records, and none that are in `cached`.
    pub(super) thrifty: bool,
    /// The keepers are to list keys beyond the records that fit, which are then fetched in slices.
    pub(super) lists_on: bool,
    /// How many of those the line has been seen to bear at once.
    pub(super) slices: usize,
    pub(super) has_failed_slice: bool,
    /// In key order.
    pub(super) cached: Vec<Message>,
    /// Those of this round whose records have been found sound.
    pub(super) opened: Map<Key, Message>,
    /// It is the latest page, which the cache may keep.
    pub(super) latest: bool,
    pub(super) rounds: u32,
    /// Enough keepers have answered every round.
    pub(super) complete: bool,
    /// The earliest that any answer has named.
    pub(super) horizon: Stamp,
    pub(super) expired: bool,
    /// Its rounds ask what has in fact expired: its cursor is old enough, or it lists a topic's chapters.
    pub(super) wants_notes: bool,
    pub(super) signs: Signs,
    pub(super) waiting: Option<Box<Waiting>>,
    /// The last round found mostly what the reader has had, so the next lists this many keys alone.
    pub(super) listing: Option<usize>,
    /// How many messages its rounds have found in this lap.
    pub(super) listed: usize,
    /// Something has been passed over, so even an empty page is progress.
    pub(super) skipped: bool,
    /// Going by the last round that found several messages.
    pub(super) spacing: Option<Duration>,
}

/// What one round found.
pub(super) struct Round {
    pub(super) merged: Merged,
    /// How far it reaches, though some messages are taken out.
    pub(super) through: Key,
    /// How many it had at first.
    pub(super) found: usize,
    /// Those that the cursor's digest has shown to be read, in key order.
    pub(super) recalled: VecDeque<Key>,
}

/// A round that waits while the keepers are asked for something more.
pub(super) enum Waiting {
    /// Whether the reader has had its late messages.
    Located(Round, Late),
    /// Before that: whether some of them are old to a stream.
    Dated(Round, Late, Doubtful),
    /// Records that were listed, but not sent.
    Missing(Round),
}

pub(super) enum Step {
    Scan,
    Locate(Vec<Key>, Vec<NodeId>),
    Fetch(Vec<Key>, Vec<NodeId>),
    Slices(Vec<Slice>),
    Finish { more: bool },
}

impl Paging {
    pub(super) fn new(
        (now, salt): (Instant, u32),
        reader: Reader,
        topic: Topic,
        (start, limit, max_bytes): (Start, usize, usize),
        feeding: Marks,
    ) -> Box<Self> {
        let (limit, wide) = (limit.clamp(1, MAX_PAGE), limit >= MAX_WIDE_PAGE);
        let max_bytes = max_bytes.min(MAX_PAGE_BYTES);
        let latest = matches!(start, Start::Latest);
        let beyond_since = match &start {
            Start::Before(cursor) => cursor.caught_up(),
            Start::Latest | Start::After(_) => Stamp::MAX,
        };
        let nothing = || Cursor::new(topic.id(), Key::MIN, Marks::default());
        let (direction, mut from, through) = match start {
            Start::Latest => (Direction::Older, nothing(), Key::MAX),
            Start::Before(cursor) => (Direction::Older, nothing(), cursor::next(cursor.through)),
            Start::After(cursor) => (Direction::Newer, cursor, Key::MIN),
        };
        let began = (from.through, through.max(from.front().0));
        let at = from.lap.take().map_or(Frontier { through, marks: Marks::default() }, |lap| *lap);
        let (expected, partial) = match reader {
            Reader::User { partial, .. } if !wide => (limit.min(USUAL_PAGE), partial),
            Reader::Sweep { large: false, .. } => (0, false),
            _ => (limit, false),
        };
        Box::new(Self {
            reader,
            wants_notes: topic.id().is_contents(),
            topic,
            direction,
            limit,
            max_bytes,
            wide,
            deadline: now + DEADLINE,
            asked: now,
            abreast: 1,
            asked_bytes: 0,
            from,
            began,
            at,
            lone: Digest::empty(salt),
            current: false,
            failed: false,
            was_unsure: false,
            spoilers: Vec::new(),
            outcast: None,
            mourned: None,
            feeding,
            newest: None,
            beyond_since,
            messages: Vec::new(),
            cursors: Vec::new(),
            bytes: 0,
            budget: (LEAST_BUDGET + expected * USUAL_RECORD).min(MAX_ANSWER),
            thrifty: !partial,
            lists_on: matches!(reader, Reader::User { .. }) && !partial && !wide,
            slices: 1,
            has_failed_slice: false,
            cached: Vec::new(),
            opened: Map::default(),
            latest,
            rounds: 0,
            complete: true,
            horizon: Stamp::MAX,
            expired: false,
            signs: Signs::default(),
            waiting: None,
            listing: None,
            listed: 0,
            skipped: false,
            spacing: None,
        })
    }
}
