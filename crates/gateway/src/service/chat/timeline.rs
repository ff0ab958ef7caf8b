//! The messages of this node's rooms. The network has them too, so the file may be removed.
//!
//! A message gets the next *number* whenever it is shown or ceases to be. So all that is new since any
//! moment is one range of an index, and nothing waits in memory for a client that reads slowly.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use base::{NodeId, Stamp};
use rooms::record::Signed;
use rooms::{Message, RecordId, RoomId, Scope};
use rusqlite::{Row, params_from_iter};

use super::database::{Database, integer};

pub const FILE: &str = "rooms.db";
/// A power cut may take the last transactions whole, and those are read again.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS messages (
        room BLOB NOT NULL, id BLOB NOT NULL, author BLOB NOT NULL, origin BLOB NOT NULL,
        sent_at INTEGER NOT NULL, shown INTEGER NOT NULL, number INTEGER, record BLOB NOT NULL,
        UNIQUE (room, id)
    );
    CREATE INDEX IF NOT EXISTS by_time ON messages (room, sent_at, id);
    CREATE INDEX IF NOT EXISTS by_number ON messages (room, number);
    CREATE INDEX IF NOT EXISTS by_author ON messages (room, author);
    CREATE INDEX IF NOT EXISTS by_origin ON messages (room, origin);
    CREATE TABLE IF NOT EXISTS tries (
        room BLOB, id BLOB, sent_at INTEGER NOT NULL, PRIMARY KEY (room, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS numbers (id INTEGER PRIMARY KEY, last INTEGER NOT NULL);
";
const SELECT: &str = "SELECT origin, sent_at, shown, number, record FROM messages WHERE room = ?";

pub struct Timeline {
    pub database: Database,
    /// The last that was given out, and the last that was written.
    number: u64,
    saved: u64,
    /// The one at the start.
    pub first: u64,
    /// For each room, the last that a message has had since then.
    latest: HashMap<RoomId, u64>,
}

pub struct Kept {
    pub message: Message,
    pub is_shown: bool,
    /// Zero if no client is told of it.
    pub number: u64,
}

impl Timeline {
    pub fn open(path: &Path, now: Stamp) -> Result<Self> {
        let database = Database::open(path, SCHEMA)?;
        let last = database.all("SELECT last FROM numbers", [], |row| Ok(row.get::<_, i64>(0)?))?;
        // The time keeps numbers rising where the file has lost some.
        let first = last.first().map_or(0, |last| *last as u64 + 1).max(now.0);
        Ok(Self { database, number: first, saved: 0, first, latest: HashMap::new() })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn next_number(&mut self) -> u64 {
        self.number += 1;
        self.number
    }

    pub fn commit(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.saved, self.number) != self.number {
            self.database.write("REPLACE INTO numbers VALUES (0, ?)", [integer(self.number)])?;
        }
        self.database.commit()
    }

    /// A new message gets a number if clients are to be told of it. Returns whether it got one.
    pub fn keep(
        &mut self,
        room: RoomId,
        message: &Message,
        is_shown: bool,
        is_told: bool,
    ) -> Result<bool> {
        let Message { post, origin, sent_at } = message;
        let (key, id, sent_at) = (room.0.0, post.id.0.0, integer(sent_at.0));
        self.database.write("DELETE FROM tries WHERE room = ? AND id = ?", (key, id))?;
        let number = is_told.then_some(integer(self.number + 1));
        let row = (key, id, post.author.0.0, origin.0, sent_at, is_shown, number, &post.bytes[..]);
        if self
            .database
            .write("INSERT OR IGNORE INTO messages VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row)?
            == 0
        {
            let earlier =
                "UPDATE messages SET sent_at = ?3 WHERE room = ?1 AND id = ?2 AND sent_at > ?3";
            return self.database.write(earlier, (key, id, sent_at)).map(|_| false);
        }
        if is_told {
            self.number_in(room);
        }
        Ok(is_told)
    }

    /// Asks `shows` again of each message in `scope`. Returns whether any answer is new.
    pub fn review(
        &mut self,
        room: RoomId,
        scope: Scope,
        shows: impl Fn(&Message) -> bool,
    ) -> Result<bool> {
        let mut flipped = Vec::new();
        self.visit(room, scope, |it| {
            flipped.extend((shows(&it.message) != it.is_shown).then_some(it.message.post.id));
        })?;
        for id in &flipped {
            let sql = "UPDATE messages SET shown = NOT shown, number = ? WHERE room = ? AND id = ?";
            let number = integer(self.number_in(room));
            self.database.write(sql, (number, room.0.0, id.0.0))?;
        }
        Ok(!flipped.is_empty())
    }

    pub fn list(&self, room: RoomId, scope: Scope) -> Result<Vec<Message>> {
        let mut all = Vec::new();
        self.visit(room, scope, |it| all.push(it.message)).map(|()| all)
    }

    pub fn expire(&self, room: RoomId, before: Stamp) -> Result<()> {
        for table in ["messages", "tries"] {
            let sql = format!("DELETE FROM {table} WHERE room = ? AND sent_at < ?");
            self.database.write(&sql, (room.0.0, integer(before.0)))?;
        }
        Ok(())
    }

    /// When this node first tried to publish a message, if it has.
    pub fn first_try(&self, room: RoomId, id: RecordId) -> Result<Option<Stamp>> {
        let sql = "SELECT sent_at FROM messages WHERE room = ?1 AND id = ?2
            UNION ALL SELECT sent_at FROM tries WHERE room = ?1 AND id = ?2";
        let times = self.database.all(sql, (room.0.0, id.0.0), |row| Ok(row.get::<_, i64>(0)?))?;
        Ok(times.first().map(|it| Stamp(*it as u64)))
    }

    pub fn note_try(&self, room: RoomId, id: RecordId, at: Stamp) -> Result<()> {
        let row = (room.0.0, id.0.0, integer(at.0));
        self.database.write("INSERT INTO tries VALUES (?, ?, ?)", row).map(drop)
    }

    /// Gives `take` the shown messages before a place, the latest first, while it returns true.
    pub fn before(
        &self,
        room: RoomId,
        place: Option<(Stamp, RecordId)>,
        mut take: impl FnMut(Message) -> bool,
    ) -> Result<()> {
        let (sent_at, id) = place.map_or((i64::MAX, [0; 16]), |(at, id)| (integer(at.0), id.0.0));
        let sql =
            format!("{SELECT} AND shown AND (sent_at, id) < (?, ?) ORDER BY sent_at DESC, id DESC");
        self.database.scan(&sql, (room.0.0, sent_at, id), |row| Ok(take(kept(room, row)?.message)))
    }

    /// The same for those with numbers above `after` and up to `through`, in that order.
    pub fn since(
        &self,
        room: RoomId,
        after: u64,
        through: u64,
        mut take: impl FnMut(Kept) -> bool,
    ) -> Result<()> {
        if *self.latest.get(&room).unwrap_or(&self.first) <= after {
            return Ok(());
        }
        let sql = format!("{SELECT} AND number > ? AND number <= ? ORDER BY number");
        self.database.scan(&sql, (room.0.0, integer(after), integer(through)), |row| {
            Ok(take(kept(room, row)?))
        })
    }

    fn number_in(&mut self, room: RoomId) -> u64 {
        self.latest.insert(room, self.number + 1);
        self.next_number()
    }

    fn visit(&self, room: RoomId, scope: Scope, mut visit: impl FnMut(Kept)) -> Result<()> {
        let (condition, value): (_, Option<&[u8]>) = match &scope {
            Scope::All => ("", None),
            Scope::Author(author) => ("AND author = ?", Some(&author.0.0)),
            Scope::Node(node) => ("AND origin = ?", Some(&node.0)),
            Scope::Message(id) => ("AND id = ?", Some(&id.0.0)),
        };
        let params = params_from_iter([&room.0.0[..]].into_iter().chain(value));
        self.database.scan(&format!("{SELECT} {condition}"), params, |row| {
            kept(room, row).map(&mut visit).map(|()| true)
        })
    }
}

fn kept(room: RoomId, row: &Row) -> Result<Kept> {
    let (origin, sent_at, is_shown, number, record): (_, i64, _, Option<i64>, Vec<u8>) =
        row.try_into()?;
    let (origin, sent_at) = (NodeId(origin), Stamp(sent_at as u64));
    let post =
        Signed::trust(record.into(), &(room, origin)).context("a kept message is damaged")?;
    Ok(Kept {
        message: Message { post, origin, sent_at },
        is_shown,
        number: number.unwrap_or(0) as u64,
    })
}
