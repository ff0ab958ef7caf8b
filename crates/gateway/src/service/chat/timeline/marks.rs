//! Carries read marks between timelines, whose orders differ.

use anyhow::Result;
use base::{MessageId, Stamp};
use rooms::{AccountId, Mark, RecordId, RoomId};
use rusqlite::Row;

use super::{Timeline, integer, unsigned};

/// A mark names so many messages. Then the export of an account in the most rooms still fits a call.
const NAMED: usize = 32;

impl Timeline {
    /// The mark of a `reader` who has read up to `position`.
    pub fn mark(&self, room: RoomId, position: u64, reader: AccountId) -> Result<Mark> {
        let (key, at) = (self.room(room).key, integer(position));
        let sql = "SELECT position, id FROM posts INDEXED BY in_order
            WHERE room = ? AND position <= ? AND shown = 1 AND target IS NULL ORDER BY position DESC LIMIT ?";
        let read = self.database.all(sql, (key, at, NAMED as i64 + 1), tagged)?;
        // No message stands before its time, so those that are not named were all sent before this.
        let named = read.get(NAMED).map_or(0, |(position, _)| position + 1);
        let sql = "SELECT min(sent_at) FROM posts INDEXED BY displaced
            WHERE room = ? AND position > ? AND position > sent_at AND author != ? AND target IS NULL";
        let late = self.database.one(sql, (key, at, reader.0.0), |row| unsigned(row, 0))?.flatten();
        let since = Stamp(late.map_or(named, |late| late.min(named)));
        let last = read.iter().take(NAMED).map(|(_, tag)| *tag).collect();
        Ok(Mark { timeline: self.born, position, since, last })
    }

    /// The position just before the first message that another timeline's `mark` does not cover.
    pub fn locate(&self, room: RoomId, mark: &Mark, reader: AccountId) -> Result<u64> {
        let sql = "SELECT position, id FROM posts INDEXED BY in_order
            WHERE room = ?1 AND position >= ?2 AND sent_at >= ?2 AND author != ?3
                AND shown = 1 AND target IS NULL ORDER BY position LIMIT ?4";
        let room = self.room(room);
        let values = (room.key, integer(mark.since.0), reader.0.0, NAMED as i64 + 1);
        let mut all = self.database.all(sql, values, tagged)?.into_iter();
        Ok(all
            .find(|(_, tag)| !mark.last.contains(tag))
            .map_or(room.end, |it| it.0.saturating_sub(1)))
    }
}

fn tagged(row: &Row) -> Result<(u64, [u8; 4])> {
    Ok((row.get::<_, i64>(0)? as u64, Mark::tag(RecordId(MessageId(row.get(1)?)))))
}
