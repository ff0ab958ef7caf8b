//! Finds posts: by their ids, their positions and their numbers.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::{NodeId, Stamp};
use rooms::record::{Byline, Ids};
use rooms::{AccountId, Number, Position, RecordId, RoomId, Scope, Try};
use rusqlite::{Params, Row};

use super::{COLUMNS, Damaged, Kept, Timeline, integer, kept, number, unsigned};

/// So many bytes of a post nearly always hold its byline.
const START: usize = 2048;
/// A list comes in parts of so many posts.
const A_PART: usize = 128;

/// A post without its content.
pub struct Listed {
    pub(super) row: i64,
    pub post: Try,
    pub is_shown: bool,
    /// The room has another try of its send.
    pub(super) has_others: bool,
    pub(super) has_number: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Older,
    Newer,
}

/// A post's number, its room and its [row](Timeline::row).
pub type Numbered = (Number, RoomId, i64);

/// Each reaction to a message that holds: its emoji, its author and its [row](Timeline::row), by emoji.
pub type Reactions = Arc<[(String, AccountId, i64)]>;

impl Timeline {
    /// Whether or not it is shown.
    pub fn post(&self, room: RoomId, id: RecordId) -> Result<Option<Kept>> {
        if let Some(post) = self.recent_post(room, id) {
            return Ok(Some(post.kept.clone()));
        }
        self.find(room, "WHERE room = ? AND id = ?", (self.room(room).key, id.0.0))
    }

    /// The same, but for any try of a message its [lead](Self::lead).
    pub fn leading(&self, room: RoomId, id: RecordId) -> Result<Option<Kept>> {
        self.post(room, self.lead(room, id)?)
    }

    /// The same, if pages have that.
    pub fn message(&self, room: RoomId, id: RecordId) -> Result<Option<Kept>> {
        Ok(self.leading(room, id)?.filter(|it| it.is_shown && it.is_placed()))
    }

    /// Two of the ids that begin with these hex digits, if so many do.
    pub fn ids_from(&self, room: RoomId, digits: &str) -> Result<Vec<RecordId>> {
        let sql =
            "SELECT id FROM posts WHERE room = ? AND id BETWEEN unhex(?) AND unhex(?) LIMIT 2";
        let range = (self.room(room).key, format!("{digits:0<32}"), format!("{digits:f<32}"));
        self.rows(room).all(sql, range, |row| Ok(RecordId(base::MessageId(row.get(0)?))))
    }

    /// The message that has this position.
    pub fn at(&self, room: RoomId, position: Position) -> Result<Kept> {
        self.shown_at(room, position)?.context(Damaged(room))
    }

    /// The same, for one that may have gone since.
    pub fn shown_at(&self, room: RoomId, position: Position) -> Result<Option<Kept>> {
        let place = (integer(position), self.room(room).key);
        self.find(room, "WHERE position = ? AND +room = ? AND shown", place)
    }

    pub fn row(&self, room: RoomId, row: i64) -> Result<Kept> {
        self.borrow_row(room, row).map(Cow::into_owned)
    }

    pub fn borrow_row(&self, room: RoomId, row: i64) -> Result<Cow<'_, Kept>> {
        if let Some(kept) = self.recent_row(room, row) {
            return Ok(Cow::Borrowed(kept));
        }
        self.find(room, "WHERE rowid = ?", [row])?.context(Damaged(room)).map(Cow::Owned)
    }

    /// Gives `take` the position and the author of each shown message in a range, while it returns true.
    pub fn walk(
        &self,
        room: RoomId,
        positions: Range<Position>,
        direction: Direction,
        mut take: impl FnMut(Position, AccountId) -> bool,
    ) -> Result<()> {
        let order = if direction == Direction::Older { "DESC" } else { "ASC" };
        let sql = format!(
            "SELECT position, author FROM posts INDEXED BY in_order
            WHERE room = ? AND position >= ? AND position < ? AND shown = 1 AND target IS NULL
            ORDER BY position {order}"
        );
        let range = (self.room(room).key, integer(positions.start), integer(positions.end));
        self.rows(room).scan(&sql, range, |row| place(row).map(|(at, author)| take(at, author)))
    }

    /// The first `most` numbers above `after` and up to `through`, each with its [row](Self::row).
    pub fn since(
        &self,
        room: RoomId,
        after: Number,
        through: Number,
        most: usize,
    ) -> Result<Vec<(Number, i64)>> {
        if let Some(all) = self.recent_since(room, after) {
            return Ok(all
                .map(|it| (it.number, it.row))
                .take_while(|it| it.0 <= through)
                .take(most)
                .collect());
        }
        let sql = "SELECT number, rowid FROM posts WHERE room = ? AND number > ? AND number <= ?
            ORDER BY number LIMIT ?";
        let range = (self.room(room).key, integer(after), integer(through), most as i64);
        self.rows(room).all(sql, range, |row| Ok((Number(number(row, 0)?), row.get(1)?)))
    }

    /// The same as [`since`](Self::since) for several rooms, and the number up to which that is all.
    pub fn since_in(
        &self,
        rooms: &[RoomId],
        after: Number,
        through: Number,
        most: usize,
    ) -> Result<(Vec<Numbered>, Number)> {
        self.merge(rooms, after, through, most, |room, through| {
            self.since(room, after, through, most)
        })
    }

    pub(super) fn merge(
        &self,
        rooms: &[RoomId],
        after: Number,
        mut through: Number,
        most: usize,
        since: impl Fn(RoomId, Number) -> Result<Vec<(Number, i64)>>,
    ) -> Result<(Vec<Numbered>, Number)> {
        let mut found = Vec::new();
        for &room in rooms.iter().filter(|room| self.room(**room).number > after) {
            let numbers = since(room, through)?;
            found.extend(numbers.into_iter().map(|(number, row)| (number, room, row)));
            found.sort();
            found.truncate(most);
            through = found.get(most - 1).map_or(through, |it| it.0);
        }
        Ok((found, through))
    }

    /// The edit of `message` by `author` that holds, or their reaction with `emoji`.
    pub fn standing(
        &self,
        room: RoomId,
        message: RecordId,
        author: AccountId,
        emoji: Option<&str>,
    ) -> Result<Option<Kept>> {
        self.amendment(room, (message, author, emoji), "standing", "stands = 1")
    }

    /// The highest version of those that is shown, whether or not it holds.
    pub fn latest(
        &self,
        room: RoomId,
        message: RecordId,
        author: AccountId,
        emoji: Option<&str>,
    ) -> Result<Option<Kept>> {
        self.amendment(
            room,
            (message, author, emoji),
            "versions",
            "shown = 1 ORDER BY version DESC, id DESC",
        )
    }

    fn amendment(
        &self,
        room: RoomId,
        (message, author, emoji): (RecordId, AccountId, Option<&str>),
        index: &str,
        choice: &str,
    ) -> Result<Option<Kept>> {
        if self.is_plain(room, message) {
            return Ok(None);
        }
        let clauses = format!(
            "INDEXED BY {index}
            WHERE room = ? AND target = ? AND author = ? AND emoji IS ? AND {choice}"
        );
        let key = (self.room(room).key, self.lead(room, message)?.0.0, author.0.0, emoji);
        self.find(room, &clauses, key)
    }

    fn find(&self, room: RoomId, clauses: &str, values: impl Params) -> Result<Option<Kept>> {
        let sql = format!("SELECT {COLUMNS} FROM posts {clauses}");
        self.rows(room).one(&sql, values, |row| kept(room, row))
    }

    /// Gives `take` its author's edits of a message and then the reactions, shown or not, while it returns true.
    pub fn walk_amendments(
        &self,
        of: &Kept,
        skipped: u64,
        mut take: impl FnMut(Kept) -> bool,
    ) -> Result<()> {
        let sql = format!(
            "SELECT {COLUMNS} FROM posts INDEXED BY amendments
            WHERE room = ? AND target = ? AND (emoji IS NOT NULL OR author = ?)
            ORDER BY emoji, author, rowid LIMIT -1 OFFSET ?"
        );
        let key = (
            self.room(of.room).key,
            self.lead(of.room, of.message.post.id)?.0.0,
            of.message.post.author.0.0,
            integer(skipped),
        );
        self.rows(of.room).scan(&sql, key, |row| kept(of.room, row).map(&mut take))
    }

    /// The position of the last shown message that has no later number than this.
    pub fn end_at(&self, room: RoomId, number: Number) -> Result<Position> {
        let sql = "SELECT position, author FROM posts INDEXED BY in_order
            WHERE room = ? AND position > 0 AND shown = 1 AND target IS NULL AND ifnull(number, 0) <= ?
            ORDER BY position DESC LIMIT 1";
        let last = self.rows(room).one(sql, (self.room(room).key, integer(number)), place)?;
        Ok(last.map_or(Position::ZERO, |it| it.0))
    }

    /// The lowest of those of these posts that are shown.
    pub fn first_number(&self, room: RoomId, posts: &Ids) -> Result<Option<Number>> {
        let sql = "SELECT min(number) FROM json_each(?) CROSS JOIN posts INDEXED BY by_id
            WHERE room = ? AND posts.id = unhex(value) AND shown";
        let values = (serde_json::to_string(posts)?, self.room(room).key);
        Ok(self.rows(room).one(sql, values, |row| unsigned(row, 0))?.flatten().map(Number))
    }

    /// The text that a message has now, and whether that is an edit's.
    pub fn text(&self, kept: &Kept) -> Result<(Option<String>, bool)> {
        if kept.is_erased() {
            return Ok((None, false));
        }
        let post = &kept.message.post;
        let edit = self.standing(kept.room, post.id, post.author, None)?;
        let text = edit.as_ref().unwrap_or(kept).message.post.body.content.text().map(Into::into);
        Ok((text, edit.is_some()))
    }

    pub fn reactions(&self, room: RoomId, message: RecordId) -> Result<Reactions> {
        if self.is_plain(room, message) {
            return Ok(Reactions::default());
        }
        let message = self.lead(room, message)?;
        let sql = "SELECT emoji, author, rowid FROM posts INDEXED BY standing
            WHERE room = ? AND target = ? AND emoji IS NOT NULL AND stands = 1 ORDER BY emoji";
        self.recent.reactions(room, message, || {
            self.rows(room).all(sql, (self.room(room).key, message.0.0), |row| {
                Ok((row.get(0)?, AccountId(NodeId(row.get(1)?)), row.get(2)?))
            })
        })
    }

    /// A post's author, and the time of its latest publish.
    pub fn last_copy(&self, room: RoomId, id: RecordId) -> Result<Option<(AccountId, Stamp)>> {
        let sql = "SELECT author, max(posts.published, ifnull(copies.published, 0))
            FROM posts LEFT JOIN copies USING (room, id) WHERE room = ? AND id = ?";
        self.rows(room).one(sql, (self.room(room).key, id.0.0), |row| {
            Ok((AccountId(NodeId(row.get(0)?)), Stamp(number(row, 1)?)))
        })
    }

    /// When this node first tried to publish a message, if it has, and whether it has kept that since.
    pub fn first_try(&self, room: RoomId, id: RecordId) -> Result<Option<(Stamp, bool)>> {
        let sql = "SELECT sent_at, 1 FROM posts WHERE room = ?1 AND id = ?2
            UNION ALL SELECT sent_at, 0 FROM tries WHERE room = ?1 AND id = ?2";
        let key = (self.room(room).key, id.0.0);
        self.rows(room).one(sql, key, |row| Ok((Stamp(number(row, 0)?), row.get(1)?)))
    }

    /// A few of those in `scope`, from 0 on, and where the next part begins. Their lengths do not add to its cost.
    pub fn list(
        &self,
        room: RoomId,
        scope: Scope,
        after: i64,
    ) -> Result<(Vec<Listed>, Option<i64>)> {
        let key = self.room(room).key;
        let send;
        let (column, value, rest): (_, &[u8], _) = match &scope {
            Scope::All => unreachable!("a whole room is taken node by node"),
            Scope::Author(author) => ("author", &author.0.0, ""),
            Scope::Node(node) => ("origin", &node.0, ""),
            Scope::Message(id) => {
                let sql = "SELECT send FROM posts INDEXED BY by_id WHERE room = ? AND id = ?";
                send = self
                    .rows(room)
                    .one(sql, (key, id.0.0), |row| Ok(row.get::<_, Option<[u8; 16]>>(0)?))?;
                match &send {
                    Some(None) => ("id", &id.0.0, ""),
                    Some(Some(send)) => ("send", send, "AND target IS NULL"),
                    None => ("send", &id.0.0, "AND target IS NULL"),
                }
            }
        };
        let sql = format!(
            "SELECT rowid FROM posts INDEXED BY by_{column}
            WHERE room = ? AND {column} = ? {rest} AND rowid > ? ORDER BY rowid LIMIT {A_PART}"
        );
        let values = (key, value, after);
        let rows: Vec<i64> = self.rows(room).all(&sql, values, |row| Ok(row.get(0)?))?;
        let posts = rows.iter().map(|row| self.listed(room, *row)).collect::<Result<_>>()?;
        Ok((posts, rows.get(A_PART - 1).copied()))
    }

    fn listed(&self, room: RoomId, row: i64) -> Result<Listed> {
        let sql = "SELECT id, author, origin, shown, length(record) > ?2, ifnull(send, id),
                EXISTS (SELECT 1 FROM posts other INDEXED BY by_send
                    WHERE room = it.room AND send = it.send AND target IS NULL AND other.rowid != ?1),
                number IS NOT NULL
            FROM posts it WHERE rowid = ?1";
        let found = self.rows(room).one(sql, (row, START as i64), |it| Ok(it.try_into()?))?;
        let (id, author, origin, is_shown, is_long, send, has_others, has_number) =
            found.context(Damaged(room))?;
        let mut post = None;
        if is_long {
            let mut start = [0; START];
            self.database.read_start("posts", "record", row, &mut start)?;
            post = Byline::trust(RecordId(base::MessageId(id)), &start)
                .filter(|it| it.author == AccountId(NodeId(author)));
        }
        let post =
            post.map_or_else(|| self.row(room, row).map(|it| it.message.post.byline()), Ok)?;
        let post = Try { origin: NodeId(origin), send: RecordId(base::MessageId(send)), post };
        Ok(Listed { row, post, is_shown, has_others, has_number })
    }
}

impl Kept {
    /// One that has yet to get its row, its number and its position.
    pub(super) fn new(room: RoomId, message: rooms::Message, is_shown: bool) -> Self {
        Self {
            row: 0,
            room,
            message,
            is_shown,
            number: Number::ZERO,
            position: None,
            is_late: false,
        }
    }

    /// Whether it is a message that has had its place in the room.
    pub fn is_placed(&self) -> bool {
        self.position.is_some() && self.message.post.body.content.amendment().is_none()
    }
}

/// Reads a position and an author.
pub(super) fn place(row: &Row) -> Result<(Position, AccountId)> {
    Ok((Position(number(row, 0)?), AccountId(NodeId(row.get(1)?))))
}
