//! The messages of this node's rooms, with their edits and reactions. The network has them too, so the
//! file may be removed.
//!
//! A message gets its *position* once, and pages go by that, so rows never move. What a room held when
//! the node first read it, its *history*, is placed by its times. Whatever comes later goes to the end.
//!
//! A post gets the next *number* whenever it changes what is shown. So all that is new since any moment
//! is one range of an index, and nothing waits in memory for a client that reads slowly. The recent ones are
//! there too.
//!
//! Positions keep close to the time in microseconds. Numbers count up from a random start, far above any
//! time, so a cursor of a lost file or of another node is not taken for one of this file.

mod amendments;
mod arrivals;
mod census;
mod dropping;
mod erasing;
mod expiry;
mod index;
mod labels;
mod lookup;
mod marks;
mod mentions;
mod reading;
mod recent;
mod retractions;
mod reviews;
mod rows;
mod sends;
mod times;
mod writing;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, bail};
use base::{MessageId, NodeId, Stamp};
use clock::Clock;
use rooms::record::Signed;
use rooms::{Account, Message, Number, Position, RecordId, RoomId};
use rusqlite::Row;

pub use amendments::Outlived;
pub use census::Revision;
pub use index::{ALWAYS, Aliases, Query};
pub use labels::{Part, Place};
pub use lookup::{Lookup, Places};
pub use reading::{Direction, Reactions};
pub use rows::Damaged;

use super::database::{Database, integer};

pub const FILE: &str = "rooms.db";
/// A power cut may take the last transactions whole, and those are read again. An edit or a reaction has
/// a `target`, and `stands` if it is the one that holds. A post that was published more than once has its
/// earliest time in `posts`, and its latest in `copies`.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA wal_autocheckpoint = 4096;
    PRAGMA cache_size = -32000;
    PRAGMA secure_delete = ON;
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
        record BLOB NOT NULL, channel INTEGER, thread BLOB, send BLOB
    );
    CREATE UNIQUE INDEX IF NOT EXISTS by_id ON posts (room, id);
    CREATE UNIQUE INDEX IF NOT EXISTS by_position ON posts (position);
    CREATE INDEX IF NOT EXISTS by_time ON posts (room, sent_at);
    CREATE INDEX IF NOT EXISTS by_number ON posts (room, number);
    CREATE INDEX IF NOT EXISTS by_author ON posts (room, author);
    CREATE INDEX IF NOT EXISTS by_origin ON posts (room, origin);
    CREATE INDEX IF NOT EXISTS in_order ON posts (room, position, author, channel)
        WHERE shown = 1 AND target IS NULL;
    CREATE INDEX IF NOT EXISTS unplaced ON posts (room, sent_at, id)
        WHERE position IS NULL AND shown = 1 AND target IS NULL;
    CREATE INDEX IF NOT EXISTS displaced ON posts (room, position) WHERE position > sent_at;
    CREATE INDEX IF NOT EXISTS by_publish ON posts (room, published, sent_at)
        WHERE target IS NULL AND (position IS NOT NULL OR shown = 0);
    CREATE INDEX IF NOT EXISTS retried ON posts (room, published, sent_at)
        WHERE published > sent_at AND target IS NULL AND (position IS NOT NULL OR shown = 0);
    CREATE INDEX IF NOT EXISTS versions ON posts (room, target, author, emoji, version, id)
        WHERE shown = 1 AND target IS NOT NULL;
    CREATE INDEX IF NOT EXISTS amendments ON posts (room, target, emoji, author) WHERE target IS NOT NULL;
    CREATE INDEX IF NOT EXISTS standing ON posts (room, target, emoji, author) WHERE stands = 1;
    CREATE VIRTUAL TABLE IF NOT EXISTS words
        USING fts5(terms, content = '', contentless_delete = 1, tokenize = 'ascii');
    CREATE TABLE IF NOT EXISTS unindexed (
        room INTEGER, position INTEGER, PRIMARY KEY (room, position)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS reviews (
        room INTEGER, scope BLOB, after INTEGER NOT NULL, PRIMARY KEY (room, scope)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS tries (
        room INTEGER, id BLOB, sent_at INTEGER NOT NULL, PRIMARY KEY (room, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS runs (first INTEGER PRIMARY KEY, last INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS file (born INTEGER NOT NULL, shift INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS inherited (room INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS copies (
        room INTEGER, id BLOB, published INTEGER NOT NULL, PRIMARY KEY (room, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS arrivals (
        room INTEGER, account BLOB, joined INTEGER NOT NULL, number INTEGER NOT NULL,
        passed INTEGER, owed INTEGER NOT NULL, closed INTEGER NOT NULL, PRIMARY KEY (room, account)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS retractions (
        room INTEGER, id BLOB, author BLOB, until INTEGER NOT NULL, PRIMARY KEY (room, id, author)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS replaced (
        room INTEGER, id BLOB, lead BLOB NOT NULL, was_shown INTEGER NOT NULL, PRIMARY KEY (room, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS lost_places (
        account BLOB, room BLOB, PRIMARY KEY (account, room)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS returns (account BLOB PRIMARY KEY, number INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS imports (account BLOB PRIMARY KEY, at INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS owed (
        room INTEGER, account BLOB, first INTEGER, second INTEGER NOT NULL,
        PRIMARY KEY (room, account, first)
    ) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS by_second ON owed (room, account, second);
    CREATE TABLE IF NOT EXISTS expiries (room INTEGER NOT NULL, through INTEGER NOT NULL, spared TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS forgotten (room INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS erasures (
        room BLOB, id BLOB, author BLOB, after INTEGER NOT NULL, PRIMARY KEY (room, id, author)
    ) WITHOUT ROWID;
    -- Before version 5, deleted messages kept their text. Writing the file anew may renumber its rows.
    UPDATE reviews SET after = 0 WHERE (SELECT user_version FROM pragma_user_version) < 5;
    INSERT OR IGNORE INTO erasures SELECT rooms.id, posts.id, author, 0
        FROM (SELECT 1 FROM pragma_user_version WHERE user_version < 5) CROSS JOIN rooms CROSS JOIN posts
        WHERE room = key AND shown = 0 AND target IS NULL;
    -- Before version 4, the voicing mark of a kana was a word by itself.
    INSERT OR IGNORE INTO unindexed SELECT key, words.rowid FROM pragma_user_version CROSS JOIN rooms CROSS JOIN words
        WHERE user_version < 4 AND words MATCH format('%dw\u{3099} OR %dw\u{309a}', key, key);
    -- Without this table, the index does not say what replies answer. Each of them mentions an id.
    INSERT OR IGNORE INTO unindexed SELECT key, words.rowid FROM rooms CROSS JOIN words
        WHERE 'knows_replies' NOT IN (SELECT name FROM sqlite_schema) AND words MATCH format('%di*', key);
    CREATE TABLE IF NOT EXISTS knows_replies (unused INTEGER);
    -- Without this one, it has mentions by the rules of 0.3.0, and none of a file that is a reply. Such a
    -- record ends with a 1 and two ids. The first 104 bytes of any record are no text.
    INSERT OR IGNORE INTO unindexed SELECT it.room, it.position FROM
        (SELECT 1 WHERE 'knows_mentions' NOT IN (SELECT name FROM sqlite_schema)) CROSS JOIN posts part
        CROSS JOIN posts it INDEXED BY by_id ON it.room = part.room AND it.id = ifnull(part.target, part.id)
        WHERE it.position IS NOT NULL AND it.shown = 1 AND part.emoji IS NULL AND (
            instr(substr(part.record, 105), CAST('@' AS BLOB)) OR instr(substr(part.record, 105), CAST('|' AS BLOB))
            OR instr(part.record, CAST('＠' AS BLOB)) OR substr(part.record, -49, 1) = x'01');
    CREATE TABLE IF NOT EXISTS knows_mentions (unused INTEGER);
    -- The rooms in which a message has outlived an edit or a reaction. Earlier releases looked at each start.
    CREATE TABLE IF NOT EXISTS outliving AS SELECT DISTINCT it.room FROM posts it INDEXED BY amendments
        CROSS JOIN posts message INDEXED BY by_id ON message.room = it.room AND message.id = it.target
        LEFT JOIN copies ON copies.room = it.room AND copies.id = it.target
        WHERE it.target IS NOT NULL AND it.published < max(message.published, ifnull(copies.published, 0));
    CREATE UNIQUE INDEX IF NOT EXISTS outliving_rooms ON outliving (room);
";
/// A later time counts as this one, in the year 2184, so that there is always a position above it.
const LATEST: Position = Position(rooms::MAX_POSITION / 4 * 3);
/// A run's first number is at least the time plus the file's random *shift*, which is below this. So
/// JavaScript holds each number exactly, and a restored file does not give out the same ones again.
const MAX_SHIFT: u64 = 1 << 52;
/// In place of a number, for history that is to get one in its order.
const AWAITED: Number = Number(i64::MAX as u64);
/// No client is told of a number that is further above the last synced one. A start begins beyond that,
/// so it gives out none again that a power cut took, whatever the clock says.
const UNSYNCED: u64 = 250_000;
const COLUMNS: &str =
    "rowid, origin, sent_at, shown, number, position, late, record, published, id";

pub struct Timeline {
    pub database: Database,
    clock: Clock,
    seed: u64,
    rooms: HashMap<RoomId, Room, base::Hasher>,
    recent: recent::Recent,
    census: RefCell<census::Census>,
    unsaved: BTreeSet<RoomId>,
    digests: RefCell<HashMap<RoomId, marks::Digests>>,
    arrivals: arrivals::Arrivals,
    /// The accounts whose cursors may have passed a room.
    passers: base::Set<rooms::AccountId>,
    imports: arrivals::Imports,
    returns: dropping::Returns,
    /// The latest of its [times].
    sample: Option<(Stamp, Number)>,
    /// The millisecond in which a message was last placed, and the rooms that got one in it.
    just_placed: (u64, BTreeSet<RoomId>),
    /// The numbers that the last reviews gave out, the latest first.
    reviews: VecDeque<RangeInclusive<Number>>,
    /// The last number that was given out, the last that was written, and the last that was synced.
    number: Number,
    saved: Number,
    synced: Number,
    /// The next commit has something that no read could bring back, and so waits for the disk.
    pub must_sync: bool,
    /// It has such a thing that can wait for company: a read mark, whose answer waits too.
    pub owes_sync: bool,
    /// Siblings may have shown its clients the posts that come hidden here.
    pub has_siblings: bool,
    /// This start has made the file.
    pub is_new: bool,
    /// The number at this start.
    pub first: Number,
    /// The time at which the file was made. Only history from before that has a lower number.
    pub born: Number,
    /// The rooms with messages that await a position or a number.
    pub unplaced: BTreeSet<RoomId>,
    /// Those in which a message has come to outlive an edit or a reaction, since this was last emptied.
    pub outliving: BTreeSet<RoomId>,
    /// Those with messages whose words the index lacks.
    pub unindexed: BTreeSet<RoomId>,
    /// The keys of those that may have threads.
    threaded: BTreeSet<i64>,
    /// Those of the rooms that may have a message with several [tries](sends).
    merged: BTreeSet<i64>,
    indexing: index::Progress,
    erasing: erasing::Progress,
    /// The keys of rooms that were [forgotten](Self::forget), and still have rows.
    pub forgotten: BTreeSet<i64>,
    expiring: HashMap<RoomId, expiry::Progress>,
    /// The rooms with a review or an expiry under way.
    pub unreviewed: BTreeSet<RoomId>,
    /// How many posts of each have been reviewed since the last commit.
    reviewed: HashMap<RoomId, usize>,
    /// Those that have given out a number, until the engine has told their members.
    pub news: BTreeSet<RoomId>,
    /// Those that have been [set aside](Self::set_aside).
    pub damaged: BTreeSet<RoomId>,
    /// The table `retractions` may have rows.
    has_retractions: bool,
    /// The id in a row of `rooms` is damaged.
    has_nameless_room: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Room {
    /// What stands for it in the file. No row has zero.
    key: i64,
    /// The node has read it to its end once.
    pub has_history: bool,
    /// The node had it before it had this file, so only cursors of another can have missed its history.
    is_inherited: bool,
    /// The highest position that it has given out.
    pub end: Position,
    /// Its end when the node last dropped it. Clients may have been told of what lies up to there.
    pub dropped: Position,
    /// The latest time of a message that it has placed.
    time: Stamp,
    /// The last number that it has given out, or that of the start.
    pub number: Number,
    /// No account is [owed](arrivals) a later one.
    owed: Number,
    /// The last that it has given to its history since the start.
    pub history_number: Number,
    /// Rises whenever what it shows changes, other than at its end.
    pub revision: u64,
}

#[derive(Clone)]
pub struct Kept {
    row: i64,
    pub room: RoomId,
    pub message: Message,
    pub is_shown: bool,
    /// Zero if no client is told of it.
    pub number: Number,
    pub position: Option<Position>,
    /// It stands below messages that were sent well after it.
    pub is_late: bool,
}

impl Timeline {
    /// The `seed` is random, and stays secret.
    pub fn open(path: &Path, clock: Clock, seed: u64) -> Result<Self> {
        let (database, now) = (Database::open(path, SCHEMA)?, clock.wall());
        if !database.begin_shrinking()? {
            let path = path.display();
            tracing::warn!("{path} cannot shrink until a start finds room for two more copies");
        }
        let threaded = labels::prepare(&database)?;
        mentions::prepare(&database)?;
        let merged = sends::prepare(&database)?;
        take_back_wild_positions(&database)?;
        // A file that has runs and no such row began its numbers at the time.
        let sql = "INSERT INTO file SELECT coalesce((SELECT min(first) FROM runs), ?), ?
            WHERE NOT EXISTS (SELECT 1 FROM file)";
        database.write(sql, [now.0, scatter(seed, 0) % MAX_SHIFT].map(integer))?;
        let sql = "SELECT born, shift, (SELECT max(last) FROM runs) FROM file";
        let read = |row: &Row| Ok([unsigned(row, 0)?, unsigned(row, 1)?, unsigned(row, 2)?]);
        let Some([Some(born), Some(shift), last]) = database.one(sql, [], read)? else {
            bail!("it does not say when it was made");
        };
        let first = Number(last.map_or(0, |last| last + UNSYNCED + 1).max(now.0 + shift));
        let sql = "SELECT id, key, has_history,
            last_position, (SELECT max(sent_at) FROM posts WHERE room = key),
            EXISTS (SELECT 1 FROM posts INDEXED BY in_order
                WHERE room = key AND position IS NULL AND shown = 1 AND target IS NULL)
                OR EXISTS (SELECT 1 FROM posts WHERE room = key AND number = ?),
            dropped, key IN inherited, EXISTS (SELECT 1 FROM unindexed WHERE room = key),
            EXISTS (SELECT 1 FROM reviews WHERE room = key), key IN (SELECT room FROM expiries),
            (SELECT max(position) FROM posts INDEXED BY in_order WHERE room = key AND shown = 1 AND target IS NULL)
            FROM rooms";
        let read = |row: &Row| {
            let (key, has_history) = (row.get(1)?, row.get(2)?);
            let end = Position(unsigned(row, 3)?.max(unsigned(row, 11)?).unwrap_or(0));
            let time = Stamp(unsigned(row, 4)?.unwrap_or(0).min(now.0));
            let dropped = Position(unsigned(row, 6)?.unwrap_or(0));
            let room = Room { number: first, owed: first, ..Room::default() };
            anyhow::Ok((
                Room { key, has_history, is_inherited: row.get(7)?, end, dropped, time, ..room },
                row.get::<_, bool>(5)?,
                row.get::<_, bool>(8)?,
                row.get::<_, bool>(9)?,
                row.get::<_, bool>(10)?,
            ))
        };
        let listed = database.sound("rooms", sql, [integer(AWAITED)], |row| {
            Ok((RoomId(MessageId(row.get(0)?)), read(row)))
        })?;
        let has_nameless_room = !database.damage().is_empty();
        let mut timeline = Self {
            sample: times::prepare(&database)?,
            returns: dropping::load_returns(&database)?,
            imports: arrivals::load_imports(&database)?,
            forgotten: dropping::load_forgotten(&database)?,
            has_retractions: database.one("SELECT 1 FROM retractions", [], |_| Ok(()))?.is_some(),
            number: first,
            is_new: last.is_none(),
            first,
            born: Number(born),
            has_nameless_room,
            threaded,
            merged,
            seed,
            ..Self::over(database, clock)
        };
        for (id, room) in listed {
            let Ok((room, is_unplaced, is_unindexed, is_unreviewed, is_expiring)) = room else {
                timeline.set_aside(id);
                continue;
            };
            timeline.rooms.insert(id, room);
            timeline.unplaced.extend(is_unplaced.then_some(id));
            timeline.unindexed.extend(is_unindexed.then_some(id));
            timeline.unreviewed.extend((is_unreviewed || is_expiring).then_some(id));
            timeline.expiring.extend(is_expiring.then_some((id, expiry::START)));
            timeline.load_arrivals(id)?;
        }
        Ok(timeline)
    }

    /// One that knows nothing yet of what is in the file.
    fn over(database: Database, clock: Clock) -> Self {
        Self {
            reviews: VecDeque::new(),
            database,
            clock,
            seed: 0,
            rooms: HashMap::default(),
            recent: recent::Recent::default(),
            census: RefCell::default(),
            unsaved: BTreeSet::new(),
            digests: RefCell::default(),
            arrivals: arrivals::Arrivals::default(),
            passers: base::Set::default(),
            imports: arrivals::Imports::default(),
            returns: dropping::Returns::default(),
            sample: None,
            has_siblings: false,
            just_placed: Default::default(),
            number: Number::ZERO,
            saved: Number::ZERO,
            synced: Number::ZERO,
            must_sync: false,
            owes_sync: false,
            is_new: false,
            first: Number::ZERO,
            born: Number::ZERO,
            unplaced: BTreeSet::new(),
            outliving: BTreeSet::new(),
            unindexed: BTreeSet::new(),
            threaded: BTreeSet::new(),
            merged: BTreeSet::new(),
            indexing: index::Progress::default(),
            erasing: erasing::Progress::new(),
            forgotten: BTreeSet::new(),
            expiring: HashMap::new(),
            unreviewed: BTreeSet::new(),
            reviewed: HashMap::new(),
            news: BTreeSet::new(),
            damaged: BTreeSet::new(),
            has_retractions: true,
            has_nameless_room: false,
        }
    }

    pub fn room(&self, id: RoomId) -> Room {
        self.rooms.get(&id).copied().unwrap_or_default()
    }

    /// One that is above all that the account's rooms have, and all that is dated before now.
    pub fn next_position(&self, account: &Account) -> Position {
        account
            .rooms
            .keys()
            .map(|it| self.room(*it).end)
            .fold(Position::at(self.clock.wall()), Position::max)
            + 1
    }

    pub fn number(&self) -> Number {
        self.number
    }

    pub fn next_number(&mut self) -> Number {
        self.number = self.number + 1;
        self.number
    }

    /// Whether this file knows of giving out `cursor`. If not, it has lost what was shown then.
    pub fn has_given(&self, cursor: Number) -> Result<bool> {
        self.is_in_a_run(cursor, 0)
    }

    /// The same, or a power cut may have taken it. All that it has not passed then lies after it.
    pub fn may_have_given(&self, cursor: Number) -> Result<bool> {
        self.is_in_a_run(cursor, UNSYNCED)
    }

    /// An earlier run may have gone so far `beyond` its last known number.
    fn is_in_a_run(&self, cursor: Number, beyond: u64) -> Result<bool> {
        if cursor >= self.first {
            return Ok(cursor <= self.number);
        }
        let sql = "SELECT last + ?2 >= ?1 FROM runs WHERE first <= ?1 ORDER BY first DESC";
        let values = [cursor.0, beyond].map(integer);
        Ok(self.database.one(sql, values, |row| Ok(row.get(0)?))? == Some(true))
    }

    /// Whether `cursor` is where this file has stopped in the history of `room`.
    pub fn has_number(&self, room: RoomId, cursor: Number) -> Result<bool> {
        Ok(!self.since(room, cursor - 1, cursor, 1)?.is_empty())
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.number
    }

    pub fn commit(&mut self) -> Result<()> {
        self.indexing.long = 0;
        self.reviewed.clear();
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
        if std::mem::take(&mut self.must_sync) || self.number > self.synced + UNSYNCED {
            self.database.sync()?;
            (self.synced, self.owes_sync) = (self.number, false);
        }
        self.truncate_log()
    }
}

/// In 0.3.0 an imported account could push a room's positions to the last that there is, or close to it.
/// Those messages are placed anew, so far below the bound that the room never reaches it again.
fn take_back_wild_positions(database: &Database) -> Result<()> {
    let bound = LATEST.0.midpoint(rooms::MAX_POSITION);
    let is_wild = format!("max(last_position, dropped) BETWEEN {bound} AND {}", i64::MAX);
    let posts = format!("position > {LATEST} AND +room IN (SELECT key FROM rooms WHERE {is_wild})");
    [
        format!("DELETE FROM words WHERE rowid IN (SELECT position FROM posts WHERE {posts})"),
        format!("UPDATE posts SET position = NULL WHERE {posts}"),
        format!(
            "UPDATE rooms SET dropped = 0,
                last_position = (SELECT coalesce(max(position), 0) FROM posts WHERE room = key)
                WHERE {is_wild}"
        ),
    ]
    .iter()
    .try_for_each(|sql| database.write(sql, []).map(drop))
}

fn scatter(seed: u64, value: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, value))
}

fn unsigned(row: &Row, column: usize) -> Result<Option<u64>> {
    Ok(row.get::<_, Option<i64>>(column)?.map(u64::try_from).transpose()?)
}

fn number(row: &Row, column: usize) -> Result<u64> {
    unsigned(row, column)?.context("a number is missing")
}

/// Reads the [`COLUMNS`].
fn kept(room: RoomId, row: &Row) -> Result<Kept> {
    let (origin, sent_at) = (NodeId(row.get(1)?), Stamp(number(row, 2)?));
    let post = Signed::trust(row.get::<_, Vec<u8>>(7)?.into(), &(room, origin));
    let (published, id) = (Stamp(number(row, 8)?), MessageId(row.get(9)?));
    Ok(Kept {
        row: row.get(0)?,
        room,
        message: Message {
            post: post
                .and_then(|it| erasing::with_id(it, RecordId(id)))
                .context("a kept message is damaged")?,
            origin,
            sent_at,
            published,
        },
        is_shown: row.get(3)?,
        number: Number(unsigned(row, 4)?.unwrap_or(0)),
        position: unsigned(row, 5)?.map(Position),
        is_late: row.get(6)?,
    })
}

#[cfg(test)]
mod file_tests;
#[cfg(test)]
mod tests;
