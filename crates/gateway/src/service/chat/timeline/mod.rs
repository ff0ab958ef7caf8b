//! The messages of this node's rooms, with their edits and reactions. The network has them too, so the
//! file may be removed.
//!
//! A message gets its *position* once, and pages go by that, so rows never move. What a room held when
//! the node first read it, its *history*, is placed by its times. Whatever comes later goes to the end.
//!
//! A post gets the next *number* whenever it changes what is shown. So all that is new since any moment
//! is one range of an index, and nothing waits in memory for a client that reads slowly.
//!
//! Both keep close to the time in microseconds, so those of a lost file lie before this one's.

mod index;
mod marks;
mod reading;
mod writing;

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result};
use base::{MessageId, NodeId, Stamp};
use rooms::record::Signed;
use rooms::{Message, RoomId};
use rusqlite::Row;

pub use index::Query;
pub use reading::Direction;

use super::database::{Database, integer};
use crate::service::clock;

pub const FILE: &str = "rooms.db";
/// A power cut may take the last transactions whole, and those are read again. An edit or a reaction has
/// a `target`, and `stands` if it is the one that holds.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -32000;
    CREATE TABLE IF NOT EXISTS rooms (
        key INTEGER PRIMARY KEY, id BLOB NOT NULL,
        has_history INTEGER NOT NULL DEFAULT 0, last_position INTEGER NOT NULL DEFAULT 0,
        dropped INTEGER NOT NULL DEFAULT 0
    );
    CREATE TABLE IF NOT EXISTS posts (
        room INTEGER NOT NULL, id BLOB NOT NULL, author BLOB NOT NULL, origin BLOB NOT NULL,
        sent_at INTEGER NOT NULL, published INTEGER NOT NULL, shown INTEGER NOT NULL,
        number INTEGER, position INTEGER, late INTEGER NOT NULL DEFAULT 0,
        target BLOB, emoji TEXT, version INTEGER, stands INTEGER NOT NULL DEFAULT 0,
        record BLOB NOT NULL
    );
    CREATE UNIQUE INDEX IF NOT EXISTS by_id ON posts (room, id);
    CREATE UNIQUE INDEX IF NOT EXISTS by_position ON posts (position);
    CREATE INDEX IF NOT EXISTS by_time ON posts (room, sent_at);
    CREATE INDEX IF NOT EXISTS by_number ON posts (room, number);
    CREATE INDEX IF NOT EXISTS by_author ON posts (room, author);
    CREATE INDEX IF NOT EXISTS by_origin ON posts (room, origin);
    CREATE INDEX IF NOT EXISTS in_order ON posts (room, position, author) WHERE shown = 1 AND target IS NULL;
    CREATE INDEX IF NOT EXISTS displaced ON posts (room, position) WHERE position > sent_at;
    CREATE INDEX IF NOT EXISTS by_publish ON posts (room, published, sent_at)
        WHERE target IS NULL AND (position IS NOT NULL OR shown = 0);
    CREATE INDEX IF NOT EXISTS versions ON posts (room, target, author, emoji, version, id)
        WHERE shown = 1 AND target IS NOT NULL;
    CREATE INDEX IF NOT EXISTS standing ON posts (room, target, emoji, author) WHERE stands = 1;
    CREATE VIRTUAL TABLE IF NOT EXISTS words
        USING fts5(terms, content = '', contentless_delete = 1, tokenize = 'ascii');
    CREATE TABLE IF NOT EXISTS tries (
        room INTEGER, id BLOB, sent_at INTEGER NOT NULL, PRIMARY KEY (room, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS runs (first INTEGER PRIMARY KEY, last INTEGER NOT NULL);
";
/// In place of a number, for history that is to get one in its order.
const AWAITED: u64 = i64::MAX as u64;
/// No client is told of a number that is further above the last synced one. A start begins beyond that,
/// so it gives out none again that a power cut took, whatever the clock says.
const UNSYNCED: u64 = 250_000;
const COLUMNS: &str = "rowid, origin, sent_at, shown, number, position, late, record, published";

pub struct Timeline {
    pub database: Database,
    rooms: HashMap<RoomId, Room>,
    unsaved: BTreeSet<RoomId>,
    /// By the rooms' keys.
    digests: HashMap<i64, marks::Digests>,
    /// The last number that was given out, the last that was written, and the last that was synced.
    number: u64,
    saved: u64,
    synced: u64,
    /// The number at this start, and that at the file's first.
    pub first: u64,
    pub born: u64,
    /// The rooms with messages that await a position or a number.
    pub unplaced: BTreeSet<RoomId>,
    /// Those that have given out a number, until the engine has told their members.
    pub news: BTreeSet<RoomId>,
}

#[derive(Clone, Copy, Default)]
pub struct Room {
    /// What stands for it in the file. No row has zero.
    key: i64,
    /// The node has read it to its end once.
    pub has_history: bool,
    /// The highest position that it has given out.
    pub end: u64,
    /// Its end when the node last dropped it. Clients may have been told of what lies up to there.
    pub dropped: u64,
    /// The latest time of a message that it has placed.
    time: Stamp,
    /// The last number that it has given out, or that of the start.
    pub number: u64,
    /// The last that it has given to its history since the start.
    pub history_number: u64,
    /// Rises whenever what it shows changes, other than at its end.
    pub revision: u64,
}

pub struct Kept {
    row: i64,
    pub room: RoomId,
    pub message: Message,
    pub is_shown: bool,
    /// Zero if no client is told of it.
    pub number: u64,
    pub position: Option<u64>,
    /// It stands below messages that were sent well after it.
    pub is_late: bool,
}

impl Timeline {
    pub fn open(path: &Path, now: Stamp) -> Result<Self> {
        let database = Database::open(path, SCHEMA)?;
        let (born, last) = database
            .one("SELECT min(first), max(last) FROM runs", [], |row| {
                Ok((unsigned(row, 0)?, unsigned(row, 1)?))
            })?
            .unwrap_or_default();
        let first = last.map_or(0, |last| last + UNSYNCED + 1).max(now.0);
        let sql = "SELECT id, key, has_history,
            last_position, (SELECT max(sent_at) FROM posts WHERE room = key),
            EXISTS (SELECT 1 FROM posts INDEXED BY in_order
                WHERE room = key AND position IS NULL AND shown = 1 AND target IS NULL)
                OR EXISTS (SELECT 1 FROM posts WHERE room = key AND number = ?),
            dropped FROM rooms";
        let (mut rooms, mut unplaced) = (HashMap::new(), BTreeSet::new());
        database.scan(sql, [integer(AWAITED)], |row| {
            let (id, key, has_history) = (RoomId(MessageId(row.get(0)?)), row.get(1)?, row.get(2)?);
            let end = unsigned(row, 3)?.unwrap_or(0);
            let time = Stamp(unsigned(row, 4)?.unwrap_or(0).min(now.0));
            let dropped = unsigned(row, 6)?.unwrap_or(0);
            rooms.insert(
                id,
                Room { key, has_history, end, dropped, time, number: first, ..Room::default() },
            );
            unplaced.extend(row.get::<_, bool>(5)?.then_some(id));
            Ok(true)
        })?;
        let (born, (unsaved, news, digests)) = (born.unwrap_or(first), Default::default());
        Ok(Self {
            database,
            rooms,
            unsaved,
            digests,
            number: first,
            saved: 0,
            synced: 0,
            first,
            born,
            unplaced,
            news,
        })
    }

    pub fn room(&self, id: RoomId) -> Room {
        self.rooms.get(&id).copied().unwrap_or_default()
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn next_number(&mut self) -> u64 {
        self.number = clock::wall_clock().0.max(self.number + 1);
        self.number
    }

    /// Whether this file knows of giving out `cursor`. If not, it has lost what was shown then.
    pub fn has_given(&self, cursor: u64) -> Result<bool> {
        if cursor >= self.first {
            return Ok(cursor <= self.number);
        }
        let sql = "SELECT last >= ?1 FROM runs WHERE first <= ?1 ORDER BY first DESC";
        Ok(self.database.one(sql, [integer(cursor)], |row| Ok(row.get(0)?))? == Some(true))
    }

    /// Whether `cursor` is where this file has stopped in the history of `room`.
    pub fn has_number(&self, room: RoomId, cursor: u64) -> Result<bool> {
        Ok(!self.since(room, cursor.saturating_sub(1), cursor, 1)?.is_empty())
    }

    pub fn commit(&mut self) -> Result<()> {
        while let Some(id) = self.unsaved.pop_first() {
            let Room { key, has_history, end, dropped, .. } = self.room(id);
            let sql =
                "UPDATE rooms SET has_history = ?, last_position = ?, dropped = ? WHERE key = ?";
            self.database.write(sql, (has_history, integer(end), integer(dropped), key))?;
        }
        if std::mem::replace(&mut self.saved, self.number) != self.number {
            let run = (integer(self.first), integer(self.number));
            self.database.write("REPLACE INTO runs VALUES (?, ?)", run)?;
        }
        self.database.commit()?;
        if self.number > self.synced + UNSYNCED {
            self.database.sync()?;
            self.synced = self.number;
        }
        Ok(())
    }
}

fn unsigned(row: &Row, column: usize) -> Result<Option<u64>> {
    Ok(row.get::<_, Option<i64>>(column)?.map(|it| it as u64))
}

/// Reads the [`COLUMNS`].
fn kept(room: RoomId, row: &Row) -> Result<Kept> {
    let (origin, sent_at) = (NodeId(row.get(1)?), Stamp(row.get::<_, i64>(2)? as u64));
    let post = Signed::trust(row.get::<_, Vec<u8>>(7)?.into(), &(room, origin));
    let published = Stamp(row.get::<_, i64>(8)? as u64);
    Ok(Kept {
        row: row.get(0)?,
        room,
        message: Message {
            post: post.context("a kept message is damaged")?,
            origin,
            sent_at,
            published,
        },
        is_shown: row.get(3)?,
        number: unsigned(row, 4)?.unwrap_or(0),
        position: unsigned(row, 5)?,
        is_late: row.get(6)?,
    })
}

#[cfg(test)]
mod tests;
