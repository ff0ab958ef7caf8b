//! Drops posts that have expired.
//!
//! The driver forgets their deletions at the same stroke. So a room with an unfinished expiry is
//! [`unreviewed`](Timeline::unreviewed), and no review begins before that has ended.

use anyhow::Result;
use base::Stamp;
use rooms::RoomId;
use rooms::record::Ids;

use super::{Timeline, integer};

/// So many posts are looked at in one part.
const A_PART: usize = 256;

/// The time and the row of the last post that an expiry has looked at. After a restart it begins again.
pub(super) type Progress = (i64, i64);
pub(super) const START: Progress = (-1, 0);

impl Timeline {
    /// Drops what was last published `before` that time, but for the edits and reactions of what stays. If that is
    /// much, the rest is left to [`review_next`](Self::review_next).
    pub fn expire(&mut self, id: RoomId, before: Stamp, except: &Ids) -> Result<()> {
        let Some(room) = self.rooms.get(&id) else { return Ok(()) };
        let leads = except.iter().map(|it| self.lead(id, *it)).collect::<Result<Ids>>()?;
        let row = (room.key, integer(before.0) - 1, serde_json::to_string(&(except | &leads))?);
        self.database.write("INSERT INTO expiries VALUES (?, ?, ?)", row)?;
        if *self.expiring.entry(id).or_insert(START) == START {
            self.expire_next(id)?;
        }
        self.unreviewed.extend(self.expiring.contains_key(&id).then_some(id));
        Ok(())
    }

    /// Does a part of the room's first expiry.
    pub(super) fn expire_next(&mut self, id: RoomId) -> Result<()> {
        let (key, after) = (self.room(id).key, self.expiring[&id]);
        let sql =
            "SELECT rowid, through, spared FROM expiries WHERE room = ? ORDER BY rowid LIMIT 2";
        let all: Vec<(i64, i64, String)> =
            self.rows(id).all(sql, [key], |it| Ok(it.try_into()?))?;
        let Some((row, through, except)) = all.first() else {
            self.expiring.remove(&id);
            return Ok(());
        };
        // Nothing is published before it is sent, and that time has the index.
        let part = format!(
            "SELECT sent_at, rowid AS row FROM posts INDEXED BY by_time
            WHERE room = ?1 AND sent_at <= ?2 AND (sent_at, rowid) > (?3, ?4) ORDER BY sent_at, rowid LIMIT {A_PART}"
        );
        let seen: Vec<Progress> =
            self.rows(id).all(&part, (key, through, after.0, after.1), |it| Ok(it.try_into()?))?;
        let posts = format!(
            "FROM posts WHERE rowid IN (SELECT row FROM ({part})) AND published <= ?2
            AND NOT EXISTS (SELECT 1 FROM copies WHERE room = ?1 AND id = posts.id AND published > ?2)
            AND id NOT IN (SELECT unhex(value) FROM json_each(?5))
            AND NOT EXISTS (SELECT 1 FROM posts it INDEXED BY by_id LEFT JOIN copies USING (room, id)
                WHERE it.room = ?1 AND it.id = posts.target AND it.target IS NULL
                    AND max(it.published, ifnull(copies.published, 0)) > ?2)"
        );
        let values = (key, through, after.0, after.1, except);
        let words = format!("DELETE FROM words WHERE rowid IN (SELECT position {posts})");
        self.rewrite(id);
        self.words()?.write(&words, values)?;
        if self.database.write(&format!("DELETE {posts}"), values)? > 0 {
            self.erasing.is_logged = true;
            self.revise_all(id);
        }
        self.forget_digests(id, Stamp(0)..=Stamp((through + 1).cast_unsigned()));
        if let Some(last) = seen.get(A_PART - 1) {
            self.expiring.insert(id, *last);
            return Ok(());
        }
        self.expiring.remove(&id);
        self.expiring.extend((all.len() > 1).then_some((id, START)));
        self.database.write("DELETE FROM expiries WHERE rowid = ?", [row])?;
        let range = (key, through);
        self.database.write("DELETE FROM copies WHERE room = ? AND published <= ?", range)?;
        self.database.write("DELETE FROM tries WHERE room = ? AND sent_at <= ?", range)?;
        self.database.write("DELETE FROM retractions WHERE room = ? AND until <= ?", range)?;
        let replaced = "DELETE FROM replaced WHERE room = ?1
            AND NOT EXISTS (SELECT 1 FROM posts WHERE room = ?1 AND id = replaced.id)";
        self.database.write(replaced, [key])?;
        let owed = "DELETE FROM owed WHERE room = ?1
            AND NOT EXISTS (SELECT 1 FROM posts WHERE room = ?1 AND number = first)";
        self.database.write(owed, [key]).map(drop)
    }
}
