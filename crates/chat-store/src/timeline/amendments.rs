//! Finds the edits and reactions that stores would drop before their messages: those that a fast clock has
//! dated, and those that were published again.

use anyhow::Result;
use base::Stamp;
use rooms::{Message, RoomId};

use super::{Kept, Timeline, integer, number};

/// One look finds so many.
const MAX_OUTLIVED: usize = 1024;

/// The latest of an author's edits of a message, or of their reactions to it with one emoji.
pub struct Outlived {
    pub row: i64,
    /// The time of its latest copy.
    pub published: Stamp,
    /// That of its message's first.
    pub message_published: Stamp,
}

impl Timeline {
    /// Notes whether this copy of a post outlives an amendment, or is one that its message outlives.
    /// Returns whether the post has any.
    pub(super) fn note_lifetime(&mut self, room: RoomId, copy: &Message) -> Result<bool> {
        let mut found = None;
        let is_outliving = match copy.post.body.content.amendment() {
            Some(it) => self
                .last_copy(room, self.lead(room, it.message)?)?
                .is_some_and(|it| it.1 > copy.published),
            None => {
                let sql = "SELECT published FROM posts INDEXED BY amendments WHERE room = ? AND target = ?";
                self.rows(room).scan(sql, (self.room(room).key, copy.post.id.0.0), |row| {
                    found = Some(Stamp(number(row, 0)?));
                    Ok(found >= Some(copy.published))
                })?;
                found.is_some_and(|it| it < copy.published)
            }
        };
        if is_outliving {
            self.outliving.insert(room);
            let sql = "INSERT OR IGNORE INTO outliving VALUES (?)";
            self.database.write(sql, [self.room(room).key])?;
        }
        Ok(found.is_some())
    }

    /// Whether it only says again what its author's last edit or reaction did, as one does that is renewed.
    pub fn is_renewal(&self, kept: &Kept) -> Result<bool> {
        let (room, post) = (kept.room, &kept.message.post);
        let Some(it) = post.body.content.amendment().filter(|_| kept.is_shown) else {
            return Ok(false);
        };
        let sql = "SELECT rowid FROM posts INDEXED BY versions
            WHERE room = ? AND target = ? AND author = ? AND emoji IS ? AND shown = 1 AND version = ?";
        let (target, version) =
            (self.lead(room, it.message)?.0.0, integer(it.version.wrapping_sub(1)));
        let values = (self.room(room).key, target, post.author.0.0, it.emoji, version);
        let Some(row) = self.rows(room).one(sql, values, |row| Ok(row.get(0)?))? else {
            return Ok(false);
        };
        Ok(self.row(room, row)?.message.post.body.content.renewal().as_ref()
            == Some(&post.body.content))
    }

    /// False if it surely has none that is [outlived](Self::outlived). To find those reads all its amendments.
    pub fn may_have_outlived(&self, room: RoomId) -> Result<bool> {
        let sql = "SELECT 1 FROM outliving WHERE room = ?";
        Ok(self.database.one(sql, [self.room(room).key], |_| Ok(()))?.is_some())
    }

    /// Those that are shown, of shown messages. Edits that were last published before `due` come first, and then the oldest.
    /// A later copy from before the `doubted` time does not count.
    pub fn outlived(&self, room: RoomId, due: Stamp, doubted: Stamp) -> Result<Vec<Outlived>> {
        let sql = format!(
            "SELECT it.rowid, max(it.published, iif(own.published >= ?3, own.published, 0)) AS last, message.published
            FROM posts it INDEXED BY versions
            CROSS JOIN posts message INDEXED BY by_id ON message.room = it.room AND message.id = it.target
            LEFT JOIN copies own ON own.room = it.room AND own.id = it.id
            LEFT JOIN copies ON copies.room = it.room AND copies.id = it.target
            WHERE it.room = ?1 AND it.shown = 1 AND it.target IS NOT NULL
                AND message.shown = 1 AND message.target IS NULL
                AND (it.emoji IS NOT NULL OR it.author = message.author)
                AND last < max(message.published, ifnull(copies.published, 0))
                AND length(it.record) <= {}
                AND NOT EXISTS (SELECT 1 FROM posts later INDEXED BY versions
                    WHERE later.room = it.room AND later.target = it.target AND later.author = it.author
                        AND later.emoji IS it.emoji AND later.shown = 1
                        AND (later.version, later.id) > (it.version, it.id))
            ORDER BY it.emoji IS NULL AND last < ?2 DESC, last LIMIT {MAX_OUTLIVED}",
            Message::MAX_CARRIED
        );
        self.rows(room).all(
            &sql,
            (self.room(room).key, integer(due.0), integer(doubted.0)),
            |row| {
                let [published, message_published] = [number(row, 1)?, number(row, 2)?].map(Stamp);
                Ok(Outlived { row: row.get(0)?, published, message_published })
            },
        )
    }
}
