//! Drops posts that have expired, and rooms that the node has left.
//!
//! A room can have millions of rows. So it gets a new key at once, and those of the old one go bit by bit.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use base::Stamp;
use rooms::record::Ids;
use rooms::{Position, RoomId};

use super::{Database, Timeline, integer};

const A_PART: i64 = 32;

pub(super) fn load_forgotten(database: &Database) -> Result<BTreeSet<i64>> {
    let sql = "SELECT room FROM forgotten WHERE room NOT IN (SELECT key FROM rooms)";
    database.all(sql, [], |row| Ok(row.get(0)?)).map(BTreeSet::from_iter)
}

impl Timeline {
    /// Drops what was last published `before` that time, but for the edits and reactions of what stays.
    pub fn expire(&mut self, id: RoomId, before: Stamp, except: &Ids) -> Result<()> {
        self.forget_digests(id, Stamp(0)..=before);
        let Some(room) = self.rooms.get_mut(&id) else { return Ok(()) };
        let range = (room.key, before.0.checked_sub(1).map_or(-1, integer));
        let values = (range.0, range.1, &serde_json::to_string(except)?);
        // Nothing is published before it is sent, and that time has the index.
        let posts =
            "FROM posts INDEXED BY by_time WHERE room = ?1 AND sent_at <= ?2 AND published <= ?2
            AND id NOT IN (SELECT id FROM copies WHERE room = ?1 AND published > ?2)
            AND id NOT IN (SELECT unhex(value) FROM json_each(?3))
            AND NOT EXISTS (SELECT 1 FROM posts it INDEXED BY by_id LEFT JOIN copies USING (room, id)
                WHERE it.room = ?1 AND it.id = posts.target AND it.target IS NULL
                    AND max(it.published, ifnull(copies.published, 0)) > ?2)";
        let words = format!("DELETE FROM words WHERE rowid IN (SELECT position {posts})");
        room.revision += self.database.write(&words, values)? as u64;
        self.erasing.is_logged |= self.database.write(&format!("DELETE {posts}"), values)? > 0;
        self.database.write("DELETE FROM copies WHERE room = ? AND published <= ?", range)?;
        self.database.write("DELETE FROM tries WHERE room = ? AND sent_at <= ?", range)?;
        self.database.write("DELETE FROM retractions WHERE room = ? AND until <= ?", range)?;
        let owed = "DELETE FROM owed WHERE room = ?1
            AND NOT EXISTS (SELECT 1 FROM posts WHERE room = ?1 AND number = first)";
        self.database.write(owed, [range.0]).map(drop)
    }

    /// From now on the room has nothing.
    pub fn forget(&mut self, id: RoomId) -> Result<()> {
        let Some(room) = self.rooms.get_mut(&id) else { return Ok(()) };
        let next = self.database.one("SELECT max(key) + 1 FROM rooms", [], |it| Ok(it.get(0)?))?;
        let old = std::mem::replace(&mut room.key, next.context("a sum has a row")?);
        self.database.write("UPDATE rooms SET key = ? WHERE key = ?", [room.key, old])?;
        self.database.write("INSERT INTO forgotten VALUES (?)", [old])?;
        (room.dropped, room.end, room.time) =
            (room.dropped.max(room.end), Position::ZERO, Stamp(0));
        (room.has_history, room.is_inherited) = (false, false);
        room.revision += 1;
        self.forgotten.insert(old);
        self.unsaved.insert(id);
        self.unplaced.remove(&id);
        self.digests.remove(&id);
        self.forget_arrivals(old)
    }

    /// Deletes a few rows of a forgotten room. Returns whether there may be more.
    pub fn sweep(&mut self) -> Result<bool> {
        let Some(&key) = self.forgotten.first() else { return Ok(false) };
        let sql = "SELECT rowid FROM posts INDEXED BY by_time WHERE room = ? LIMIT ?";
        let rows = self.database.all(sql, [key, A_PART], |row| Ok(row.get(0)?))?;
        if rows.is_empty() {
            self.forgotten.remove(&key);
            self.erasing.is_logged = true;
            for table in [
                "copies",
                "retractions",
                "tries",
                "owed",
                "unindexed",
                "reviews",
                "inherited",
                "forgotten",
            ] {
                self.database.write(&format!("DELETE FROM {table} WHERE room = ?"), [key])?;
            }
        }
        rows.into_iter().try_for_each(|row| self.delete(row)).map(|()| true)
    }

    /// Whether the position is free, once any forgotten post there has gone.
    pub(super) fn vacate(&self, position: Position) -> Result<bool> {
        let sql = "SELECT room, rowid FROM posts WHERE position = ?";
        match self.database.one(sql, [integer(position)], |row| Ok(<(i64, i64)>::try_from(row)?))? {
            Some((room, row)) if self.forgotten.contains(&room) => self.delete(row).map(|()| true),
            holder => Ok(holder.is_none()),
        }
    }

    fn delete(&self, row: i64) -> Result<()> {
        let words = "DELETE FROM words WHERE rowid = (SELECT position FROM posts WHERE rowid = ?)";
        self.database.write(words, [row])?;
        self.database.write("DELETE FROM posts WHERE rowid = ?", [row]).map(drop)
    }
}
