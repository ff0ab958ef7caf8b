//! Reads a room's rows, and sets the room aside if one of them cannot be decoded.

use std::fmt;

use anyhow::{Context, Result, ensure};
use rooms::RoomId;
use rusqlite::{Params, Row};

use super::{Database, Timeline};

/// The error of a read that has come upon such a row. The engine starts over without that room.
#[derive(Debug)]
pub struct Damaged(pub RoomId);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a row of the room {} is damaged", self.0)
    }
}

/// The reads of a [`Database`], for the rows of one room.
pub(super) struct Rows<'a>(&'a Database, RoomId);

impl Timeline {
    pub(super) fn rows(&self, room: RoomId) -> Rows<'_> {
        Rows(&self.database, room)
    }

    /// Its rows stay as they are. The driver must not serve it either.
    pub fn set_aside(&mut self, id: RoomId) {
        self.database.note_damage(format!("the room {id}, which is out of service"));
        self.damaged.insert(id);
        self.recent.forget(id);
        self.unplaced.remove(&id);
        self.unreviewed.remove(&id);
        self.unindexed.remove(&id);
        // Without a history, nothing is placed in it and nobody arrives.
        self.rooms.entry(id).and_modify(|it| it.has_history = false);
    }

    /// A room that it does not list would pass for empty, though a damaged row may be the one that lists it.
    pub fn check_listed(&self, id: RoomId) -> Result<()> {
        let is_known = self.rooms.contains_key(&id) || self.damaged.contains(&id);
        ensure!(is_known || !self.has_nameless_room, Damaged(id));
        Ok(())
    }
}

impl Rows<'_> {
    pub fn scan(
        &self,
        sql: &str,
        params: impl Params,
        mut visit: impl FnMut(&Row) -> Result<bool>,
    ) -> Result<()> {
        self.0.scan(sql, params, |row| visit(row).context(Damaged(self.1)))
    }

    pub fn one<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.0.one(sql, params, |row| read(row).context(Damaged(self.1)))
    }

    pub fn all<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.0.all(sql, params, |row| read(row).context(Damaged(self.1)))
    }
}
