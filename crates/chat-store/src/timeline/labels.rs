//! Finds messages by their channels and threads.
//!
//! Both columns are null for most messages, which then cost neither index a row.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use base::{MessageId, NodeId, Stamp};
use rooms::record::{Post, Signed};
use rooms::{AccountId, ChannelId, Label, Position, RecordId, RoomId};
use rusqlite::types::Value;

use super::reading::place;
use super::{Database, Direction, Kept, Timeline, integer, unsigned};

/// An author's posts come nearly in order, so slow mode looks at only so many.
const NEAR: usize = 16;

/// Some of a room's messages.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Whole,
    Channel(ChannelId),
    /// Without the message that it began with.
    Thread(RecordId),
}

/// A message, shown or not, where it stands in its room.
pub struct Place {
    pub position: Position,
    pub id: RecordId,
    pub author: AccountId,
    pub channel: ChannelId,
    pub is_shown: bool,
}

impl Part {
    /// Its shown messages in the room `?1`, and the value of `?2`.
    fn source(self) -> (String, Value) {
        let (index, condition, value) = match self {
            Self::Whole => ("in_order", "?2 IS NULL", Value::Null),
            Self::Channel(ChannelId::GENERAL) => ("in_order", "channel IS ?2", Value::Null),
            Self::Channel(id) => ("by_channel", "channel = ?2", id.0.into()),
            Self::Thread(id) => ("by_thread", "thread = ?2", id.0.0.to_vec().into()),
        };
        let shown = "shown = 1 AND target IS NULL";
        (format!("posts INDEXED BY {index} WHERE room = ?1 AND {condition} AND {shown}"), value)
    }
}

/// The values of `channel` and `thread`.
pub(super) fn columns(label: &Label) -> (Option<u32>, Option<[u8; 16]>) {
    (column(label.channel), label.thread.map(|it| it.0.0))
}

fn column(channel: ChannelId) -> Option<u32> {
    Some(channel.0).filter(|_| !channel.is_general())
}

/// Gives a file of an earlier release the columns. That release has kept labels without reading them. Returns the
/// keys of the rooms that have threads.
pub(super) fn prepare(database: &Database) -> Result<BTreeSet<i64>> {
    let has = |sql| anyhow::Ok(database.one(sql, [], |_| Ok(()))?.is_some());
    if !has("SELECT 1 FROM pragma_table_info('posts') WHERE name = 'channel'")? {
        add_columns(database)?;
    }
    if !has("SELECT 1 FROM sqlite_schema WHERE name = 'by_thread'")? {
        for column in ["channel", "thread"] {
            let sql = format!(
                "CREATE INDEX by_{column} ON posts (room, {column}, position, author)
                WHERE {column} IS NOT NULL AND shown = 1 AND target IS NULL"
            );
            database.write(&sql, [])?;
        }
        database.commit()?;
    }
    let sql = "SELECT key FROM rooms WHERE EXISTS (SELECT 1 FROM posts
        INDEXED BY by_thread WHERE room = key AND thread IS NOT NULL AND shown = 1 AND target IS NULL)";
    database.all(sql, [], |row| Ok(row.get(0)?)).map(BTreeSet::from_iter)
}

fn add_columns(database: &Database) -> Result<()> {
    database.write("ALTER TABLE posts ADD COLUMN channel INTEGER", [])?;
    database.write("ALTER TABLE posts ADD COLUMN thread BLOB", [])?;
    let mut labelled = Vec::new();
    // Only its id depends on a post's context. A damaged row is found when it is read.
    let context = (RoomId(MessageId([0; 16])), NodeId([0; 32]));
    database.scan("SELECT rowid, record FROM posts WHERE target IS NULL", [], |row| {
        let record = row.get_ref(1)?.as_bytes().unwrap_or_default().to_vec();
        let found =
            Signed::<Post>::trust(record.into(), &context).map(|it| columns(&it.body.label));
        let id: i64 = row.get(0)?;
        labelled.extend(found.filter(|it| *it != (None, None)).map(|it| (it.0, it.1, id)));
        Ok(true)
    })?;
    for values in labelled {
        database.write("UPDATE posts SET channel = ?, thread = ? WHERE rowid = ?", values)?;
    }
    database.write("DROP INDEX in_order", [])?;
    let sql = "CREATE INDEX in_order ON posts (room, position, author, channel)
        WHERE shown = 1 AND target IS NULL";
    database.write(sql, []).map(drop)
}

impl Timeline {
    /// As [`walk`](Self::walk), in a `part` of the room.
    pub fn walk_in(
        &self,
        room: RoomId,
        part: Part,
        positions: Range<Position>,
        direction: Direction,
        mut take: impl FnMut(Position, AccountId) -> bool,
    ) -> Result<()> {
        if part == Part::Whole {
            return self.walk(room, positions, direction, take);
        }
        let order = if direction == Direction::Older { "DESC" } else { "ASC" };
        let (source, value) = part.source();
        let sql = format!(
            "SELECT position, author FROM {source} AND position >= ?3 AND position < ?4 ORDER BY position {order}"
        );
        let values = (self.room(room).key, value, integer(positions.start), integer(positions.end));
        self.rows(room).scan(&sql, values, |row| place(row).map(|(at, author)| take(at, author)))
    }

    /// Gives `take` each message that has a place after a position, in their order, while it returns true.
    pub fn walk_places(
        &self,
        room: RoomId,
        after: Position,
        mut take: impl FnMut(Place) -> bool,
    ) -> Result<()> {
        // No index of positions has the hidden ones, but each stands at its time or is displaced.
        let columns = "author, ifnull(channel, 0), shown, id FROM posts";
        let sql = format!(
            "SELECT sent_at, {columns} INDEXED BY by_time
                WHERE room = ?1 AND sent_at > ?2 AND +position = sent_at AND target IS NULL
            UNION ALL SELECT position, {columns} INDEXED BY displaced
                WHERE room = ?1 AND position > ?2 AND position > sent_at AND target IS NULL
            ORDER BY 1"
        );
        self.rows(room).scan(&sql, (self.room(room).key, integer(after)), |row| {
            let ((position, author), channel) = (place(row)?, ChannelId(row.get(2)?));
            let (is_shown, id) = (row.get(3)?, RecordId(MessageId(row.get(4)?)));
            Ok(take(Place { position, id, author, channel, is_shown }))
        })
    }

    pub fn has_threads(&self, room: RoomId) -> bool {
        self.threaded.contains(&self.room(room).key)
    }

    /// A message is shown, and belongs to the thread of whichever try [leads](Self::lead) its first.
    pub(super) fn note_thread(&mut self, kept: &Kept) -> Result<()> {
        let Some(first) = kept.message.post.body.label.thread else { return Ok(()) };
        let key = self.room(kept.room).key;
        self.threaded.insert(key);
        if self.merged.contains(&key) {
            let values = (self.lead(kept.room, first)?.0.0, kept.row);
            self.database.write("UPDATE posts SET thread = ? WHERE rowid = ?", values)?;
        }
        Ok(())
    }

    /// The last message of theirs up to that time, shown or not, among so many that came last.
    pub fn last_of(&self, room: RoomId, author: AccountId, until: Stamp) -> Result<Option<Kept>> {
        let sql = format!(
            "SELECT rowid FROM (SELECT rowid, sent_at FROM posts INDEXED BY by_author
                WHERE room = ? AND author = ? AND target IS NULL ORDER BY rowid DESC LIMIT {NEAR})
            WHERE sent_at <= ? ORDER BY sent_at DESC LIMIT 1"
        );
        let values = (self.room(room).key, author.0.0, integer(until.0));
        let row = self.rows(room).one(&sql, values, |row| Ok(row.get(0)?))?;
        row.map(|row| self.row(room, row)).transpose()
    }

    /// The time of its author's last shown message before this one, among so many of their posts on either side.
    pub fn sent_before(&self, kept: &Kept) -> Result<Option<Stamp>> {
        let own = "SELECT sent_at, shown, target FROM posts INDEXED BY by_author WHERE room = ?1 AND author = ?2";
        let sql = format!(
            "SELECT max(sent_at) FROM (SELECT * FROM ({own} AND rowid < ?3 ORDER BY rowid DESC LIMIT {NEAR})
                UNION ALL SELECT * FROM ({own} AND rowid > ?3 ORDER BY rowid LIMIT {NEAR}))
            WHERE shown AND target IS NULL AND sent_at <= ?4"
        );
        let rooms::Message { post, sent_at, .. } = &kept.message;
        let values = (self.room(kept.room).key, post.author.0.0, kept.row, integer(sent_at.0));
        Ok(self.rows(kept.room).one(&sql, values, |row| unsigned(row, 0))?.flatten().map(Stamp))
    }
}
