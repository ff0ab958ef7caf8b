//! Carries read marks between timelines, whose orders differ.
//!
//! A mark names the last messages that were read, and has digests of the earlier ones. Those show whether
//! another timeline has any that had yet to reach this one. Where it cannot tell, they are unread.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::Result;
use base::{MessageId, Stamp};
use rooms::{AccountId, Mark, Position, RecordId, RoomId};
use rusqlite::Row;

use super::reading::place;
use super::{Timeline, integer, number, unsigned};

/// A mark names so many messages. Then the export of an account in the most rooms still fits a call.
const NAMED: usize = 32;
/// Each span of a digest reaches four times as far back as the last. The longest passes the day after
/// which stores refuse a publish, so nothing earlier can still come.
const SHORTEST_SPAN: Duration = Duration::from_secs(25);
const SPANS: u32 = 7;
const _: () = assert!(
    SHORTEST_SPAN.as_secs() * 4u64.pow(SPANS - 1)
        > mesh::MAX_BEHIND.as_secs() + mesh::MAX_AHEAD.as_secs()
);
/// Of one room.
const MAX_CACHED: usize = 32;

/// A room's latest, by their spans. Making one reads an index entry for each message.
pub type Digests = Vec<(Range<i64>, Digest)>;

#[derive(Default)]
pub struct Digest {
    sums: (u32, u32),
    /// Its span's, once another timeline's digest has differed. Many members' marks then do.
    firsts: Option<Firsts>,
}

/// Where the unread messages of a span may begin.
struct Firsts {
    /// The first that is shown, and the first by anybody else.
    of_all: Vec<(Position, AccountId)>,
    /// Each, with its place if it is shown.
    by_checksum: Vec<(u32, Option<(Position, AccountId)>)>,
}

impl Timeline {
    /// The mark of a `reader` who has read up to `position`.
    pub fn mark(&mut self, room: RoomId, position: Position, reader: AccountId) -> Result<Mark> {
        let (key, at) = (self.room(room).key, integer(position));
        let sql = "SELECT position, id FROM posts INDEXED BY in_order
            WHERE room = ? AND position <= ? AND shown = 1 AND target IS NULL ORDER BY position DESC LIMIT ?";
        let read = self.rows(room).all(sql, (key, at, NAMED as i64 + 1), placed)?;
        // No message stands before its time, so those that are not named were all sent before this.
        let named = read.get(NAMED).map_or(0, |(position, _)| position.0 + 1);
        // Positions stay ahead after fast clocks, and the digests must reach what is sent from now on.
        let named = named.min(self.clock.wall().0);
        let sql = "SELECT min(sent_at) FROM posts INDEXED BY displaced
            WHERE room = ? AND position > ? AND position > sent_at AND author != ? AND target IS NULL";
        let late =
            self.rows(room).one(sql, (key, at, reader.0.0), |row| unsigned(row, 0))?.flatten();
        let since = Stamp(late.map_or(named, |late| late.min(named)));
        let last = read.iter().take(NAMED).map(|(_, id)| Mark::tag(*id)).collect();
        let mut digests: Vec<_> =
            spans(since).map(|it| self.cached_digest(room, since, it)).collect::<Result<_>>()?;
        digests.extend(pack(&self.trail(room, since, NAMED)?));
        Ok(Mark { timeline: self.next_number(), position, since, last, digests })
    }

    /// Whether `mark` names a position of this file. An older copy of it, or what a power cut has left,
    /// never gave out the mark's number.
    pub fn has_made(&self, room: RoomId, mark: &Mark) -> Result<bool> {
        Ok(mark.position <= self.room(room).end && self.has_given(mark.timeline)?)
    }

    /// The position of the first message that is dated before that time, and was published after it.
    pub fn first_retried(&self, room: RoomId, at: Stamp) -> Result<Option<Position>> {
        let sql = format!("SELECT min(position) {}", in_span(at, integer(at.0)));
        let later = (self.room(room).key, integer(at.0), i64::MAX, integer(at.0));
        Ok(self.rows(room).one(&sql, later, |row| unsigned(row, 0))?.flatten().map(Position))
    }

    /// The position just before the first message that another timeline's `mark` does not cover.
    pub fn locate(&self, room: RoomId, mark: &Mark, reader: AccountId) -> Result<Position> {
        let sql = "SELECT position, id FROM posts INDEXED BY in_order
            WHERE room = ?1 AND position >= ?2 AND sent_at >= ?2 AND author != ?3
                AND shown = 1 AND target IS NULL ORDER BY position LIMIT ?4";
        let values = (self.room(room).key, integer(mark.since.0), reader.0.0, NAMED as i64 + 1);
        let mut unread = Vec::new();
        for (position, id) in self.rows(room).all(sql, values, placed)? {
            // The other timeline may have had it under another try's id.
            let mut ids = self.aliases(room, id)?.into_iter().chain([id]);
            if !ids.any(|it| mark.last.contains(&Mark::tag(it))) {
                unread.push(position);
                break;
            }
        }
        let doubtful = if self.has_only_lost(room, mark)? { 1 } else { usize::MAX };
        for (span, digest) in spans(mark.since).zip(&mark.digests).take(doubtful) {
            unread.extend(self.first_new(room, mark.since, &span, *digest, reader)?);
        }
        Ok(unread.into_iter().min().map_or(self.room(room).end, |it| it - 1))
    }

    /// The tag of a message that another timeline's `mark` names, and that has no place here yet.
    pub fn first_lacking(&self, room: RoomId, mark: &Mark) -> Result<Option<[u8; 4]>> {
        for tag in mark.last.iter().take(NAMED) {
            if !self.has_tag(room, *tag)? {
                return Ok(Some(*tag));
            }
        }
        Ok(None)
    }

    /// Whether a message with this tag has its place, or is hidden.
    pub fn has_tag(&self, room: RoomId, tag: [u8; 4]) -> Result<bool> {
        let sql = "SELECT 1 FROM posts INDEXED BY by_id
            WHERE room = ? AND id BETWEEN ? AND ? AND (position IS NOT NULL OR shown = 0)";
        let ids = (self.room(room).key, tag, [&tag[..], &[255; 12]].concat());
        Ok(self.rows(room).one(sql, ids, |_| Ok(()))?.is_some())
    }

    /// The latest of the messages that were published after that time, hidden ones too.
    pub fn published_after(
        &self,
        room: RoomId,
        time: Stamp,
        most: usize,
    ) -> Result<Vec<(Stamp, RecordId)>> {
        let sql = "SELECT published, id FROM posts INDEXED BY by_publish WHERE room = ? AND published > ?
            AND target IS NULL AND (position IS NOT NULL OR shown = 0) ORDER BY published DESC LIMIT ?";
        let values = (self.room(room).key, integer(time.0), most as i64);
        self.rows(room)
            .all(sql, values, |row| Ok((Stamp(number(row, 0)?), RecordId(MessageId(row.get(1)?)))))
    }

    /// Short tags of the latest messages that the digests are of, but for retries, the latest first.
    fn trail(&self, room: RoomId, since: Stamp, most: usize) -> Result<Vec<u16>> {
        let (start, end) = (spans(since).last().map_or(0, |it| it.start), integer(since.0));
        let posts = in_span(since, start);
        let sql = format!("SELECT id {posts} ORDER BY published DESC, sent_at DESC LIMIT ?");
        self.rows(room).all(&sql, (self.room(room).key, start, end, end, most as i64), |row| {
            let [a, b, ..] = Mark::tag(RecordId(MessageId(row.get(0)?)));
            Ok(u16::from_le_bytes([a, b]))
        })
    }

    /// Whether this timeline has no others of those than the latest that `mark` has. Expiry has then taken the
    /// rest, which a digest could not tell from a late message among fewer.
    fn has_only_lost(&self, room: RoomId, mark: &Mark) -> Result<bool> {
        let own = self.trail(room, mark.since, NAMED + 1)?;
        let pairs = mark.digests.iter().skip(spans(mark.since).count());
        let words = pairs.flat_map(|(first, second)| [first, second]);
        let theirs = words.flat_map(|it| [*it as u16, (it >> 16) as u16]);
        Ok(Vec::from_iter(theirs).starts_with(&own))
    }

    /// Messages that were `published` in that time have come, changed or gone.
    pub(super) fn forget_digests(&mut self, room: RoomId, published: RangeInclusive<Stamp>) {
        let (first, last) = (integer(published.start().0), integer(published.end().0));
        let Some(cached) = self.digests.get_mut().get_mut(&room) else { return };
        cached.retain(|(span, _)| span.end <= first || last < span.start);
    }

    fn cached_digest(&self, room: RoomId, since: Stamp, span: Range<i64>) -> Result<(u32, u32)> {
        // Nothing is published before it is sent, so only the first span's digest depends on `since`.
        if span.end > integer(since.0) {
            return self.digest(room, since, &span);
        }
        // The second ends at `since`, which moves. A busy room has thousands in it, so only the difference is read.
        let mut cached = self.digests.borrow_mut().remove(&room).unwrap_or_default();
        let is_near = |it: &Range<i64>| {
            it.start == span.start && (it.end == span.end || span.end == integer(since.0))
        };
        let known = cached.iter().position(|it| is_near(&it.0)).map(|at| cached.remove(at));
        let (end, Digest { sums: (count, sum), firsts }) =
            known.map_or((span.start, Digest::default()), |(span, digest)| (span.end, digest));
        let between = end.min(span.end)..end.max(span.end);
        let (more, added) =
            if between.is_empty() { (0, 0) } else { self.digest(room, Stamp::MAX, &between)? };
        let join = if end <= span.end { u32::wrapping_add } else { u32::wrapping_sub };
        let sums = (join(count, more), join(sum, added));
        cached.insert(0, (span, Digest { sums, firsts: firsts.filter(|_| between.is_empty()) }));
        cached.truncate(MAX_CACHED);
        self.digests.borrow_mut().insert(room, cached);
        Ok(sums)
    }

    /// The checksum is the sum of their times, which are in microseconds.
    fn digest(&self, room: RoomId, since: Stamp, span: &Range<i64>) -> Result<(u32, u32)> {
        let posts = in_span(since, span.start);
        let sql = format!("SELECT count(*), sum(sent_at & 0xffffffff) {posts}");
        let low = |row: &Row, column| anyhow::Ok(unsigned(row, column)?.unwrap_or(0) as u32);
        let values = (self.room(room).key, span.start, span.end, integer(since.0));
        Ok(self
            .rows(room)
            .one(&sql, values, |it| Ok((low(it, 0)?, low(it, 1)?)))?
            .unwrap_or_default())
    }

    /// The position of the first message for `reader` that another timeline's digest may lack.
    fn first_new(
        &self,
        room: RoomId,
        since: Stamp,
        span: &Range<i64>,
        old: (u32, u32),
        reader: AccountId,
    ) -> Result<Option<Position>> {
        let (count, sum) = self.cached_digest(room, since, span.clone())?;
        if (count, sum) == old {
            return Ok(None);
        }
        // If just one is new, the checksums differ by its time.
        let checksum = (count.checked_sub(old.0) == Some(1)).then(|| sum.wrapping_sub(old.1));
        let (mut all, mut uncached) = (self.digests.borrow_mut(), None);
        let cached = all.get_mut(&room).into_iter().flatten().find(|it| it.0 == *span);
        let firsts = match cached.map_or(&mut uncached, |it| &mut it.1.firsts) {
            Some(firsts) => firsts,
            none => none.insert(self.firsts(room, since, span)?),
        };
        Ok(firsts.unread_for(reader, checksum))
    }

    fn firsts(&self, room: RoomId, since: Stamp, span: &Range<i64>) -> Result<Firsts> {
        let posts = in_span(since, span.start);
        let sql = format!("SELECT position, author, sent_at, shown {posts}");
        let values = (self.room(room).key, span.start, span.end, integer(since.0));
        let mut by_checksum = self.rows(room).all(&sql, values, |row| {
            let place = row.get::<_, bool>(3)?.then(|| place(row)).transpose()?;
            Ok((row.get::<_, i64>(2)? as u32, place))
        })?;
        by_checksum.sort_unstable();
        let shown = by_checksum.iter().filter_map(|it| it.1);
        let first = shown.clone().min();
        let second = shown.filter(|it| first.is_some_and(|first| first.1 != it.1)).min();
        Ok(Firsts { of_all: first.into_iter().chain(second).collect(), by_checksum })
    }
}

impl Firsts {
    /// Among those with the `checksum`, if there are any, and otherwise among all.
    fn unread_for(&self, reader: AccountId, checksum: Option<u32>) -> Option<Position> {
        let rest =
            &self.by_checksum[self.by_checksum.partition_point(|it| Some(it.0) < checksum)..];
        let alike = &rest[..rest.partition_point(|it| Some(it.0) == checksum)];
        let others = |it: &(Position, AccountId)| (it.1 != reader).then_some(it.0);
        match alike {
            [] => self.of_all.iter().find_map(others),
            _ => alike.iter().filter_map(|it| it.1.as_ref()).find_map(others),
        }
    }
}

/// A room's messages that were published in a span from `start` on, and sent before `since`. It takes the room, the
/// span and that time. In a later span there are only retries, which have an index of their own.
fn in_span(since: Stamp, start: i64) -> String {
    let (index, only) = match start >= integer(since.0) {
        true => ("retried", "AND published > sent_at"),
        false => ("by_publish", ""),
    };
    format!(
        "FROM posts INDEXED BY {index} WHERE room = ? AND published >= ? AND published < ? AND sent_at < ?
            AND target IS NULL AND (position IS NOT NULL OR shown = 0) {only}"
    )
}

/// The times of publishes that a mark's digests are of. The first is for retries of earlier messages.
fn spans(since: Stamp) -> impl Iterator<Item = Range<i64>> {
    // Each starts at a round time, so that marks which are close share their long spans.
    let start = move |index: u32| {
        let age = index.checked_sub(1).map_or(Duration::ZERO, |it| SHORTEST_SPAN * 4u32.pow(it));
        let unit = (age.as_micros() as u64).max(1);
        integer((since - age).0 / unit * unit)
    };
    (0..=SPANS).map(move |it| start(it)..it.checked_sub(1).map_or(i64::MAX, start))
}

/// A [trail](Timeline::trail) follows a mark's digests in their form, so that every release reads the mark.
fn pack(trail: &[u16]) -> impl Iterator<Item = (u32, u32)> {
    let word = |tags: &[u16], at: usize| u32::from(tags.get(at).copied().unwrap_or(0));
    trail
        .chunks(4)
        .map(move |it| (word(it, 0) | word(it, 1) << 16, word(it, 2) | word(it, 3) << 16))
}

fn placed(row: &Row) -> Result<(Position, RecordId)> {
    Ok((Position(number(row, 0)?), RecordId(MessageId(row.get(1)?))))
}
