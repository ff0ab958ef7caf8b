//! Drops rooms that the node has left.
//!
//! A room can have millions of rows. So it gets a new key at once, and those of the old one go bit by bit.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use base::{NodeId, Stamp};
use rooms::{AccountId, Number, Position, RoomId};

use super::{Database, Timeline, integer, number};

const A_PART: i64 = 32;

/// The number at which each account last came back to a room that had been dropped since it was there.
pub type Returns = BTreeMap<AccountId, Number>;

pub(super) fn load_returns(database: &Database) -> Result<Returns> {
    let read = |row: &rusqlite::Row| Ok((AccountId(NodeId(row.get(0)?)), Number(number(row, 1)?)));
    let sql = "SELECT account, number FROM returns";
    database.sound("returns", sql, [], read).map(Returns::from_iter)
}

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
        let sql = "REPLACE INTO lost_places SELECT account, ? FROM arrivals WHERE room = ?";
        self.database.write(sql, (id.0.0, old))?;
        self.forget_arrivals(old)
    }

    /// The account comes to the room. If it has had an earlier copy of that, what its clients hold is out of date.
    pub(super) fn note_return(&mut self, room: RoomId, account: AccountId) -> Result<()> {
        let sql = "DELETE FROM lost_places WHERE account = ? AND room = ?";
        if self.room(room).dropped == Position::ZERO
            || self.database.write(sql, (account.0.0, room.0.0))? == 0
        {
            return Ok(());
        }
        let number = self.number_in(room)?;
        self.returns.insert(account, number);
        let row = (account.0.0, integer(number));
        self.database.write("REPLACE INTO returns VALUES (?, ?)", row).map(drop)
    }

    /// Whether the account has come back to such a room since this cursor.
    pub fn has_returned(&self, account: AccountId, cursor: Number) -> bool {
        self.returns.get(&account).is_some_and(|it| cursor < *it)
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
