//! Drops rooms that the node has left.
//!
//! A room can have millions of rows. So it gets a new key at once, and those of the old one go bit by bit.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use base::Stamp;
use rooms::{Position, RoomId};

use super::{Database, Timeline, integer};

const A_PART: i64 = 32;

pub(super) fn load_forgotten(database: &Database) -> Result<BTreeSet<i64>> {
    let sql = "SELECT room FROM forgotten WHERE room NOT IN (SELECT key FROM rooms)";
    database.all(sql, [], |row| Ok(row.get(0)?)).map(BTreeSet::from_iter)
}

impl Timeline {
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
        self.revise_all(id);
        self.forgotten.insert(old);
        self.rewrite(id);
        self.unplaced.remove(&id);
        self.expiring.remove(&id);
        self.digests.get_mut().remove(&id);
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
                "replaced",
                "retractions",
                "tries",
                "owed",
                "unindexed",
                "reviews",
                "expiries",
                "inherited",
                "outliving",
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
        self.words()?.write(words, [row])?;
        self.database.write("DELETE FROM posts WHERE rowid = ?", [row]).map(drop)
    }
}
