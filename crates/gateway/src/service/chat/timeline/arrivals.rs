//! When each account came to each of its rooms, in the timeline's own numbers. What has a later number is
//! news to it, whatever the clocks say.

use std::collections::HashMap;

use anyhow::Result;
use base::{NodeId, Stamp};
use rooms::{AccountId, RoomId};

use super::{Database, Timeline, integer};

/// By the rooms' keys.
pub type Arrivals = HashMap<(i64, AccountId), Arrival>;

#[derive(Clone, Copy)]
pub struct Arrival {
    /// The time that the account has for this join, which tells it from its others.
    joined: Stamp,
    pub number: u64,
    /// The node was still catching up with the room until this number.
    pub backlog_end: u64,
}

pub(super) fn load(database: &Database) -> Result<Arrivals> {
    let rows = database.all("SELECT room, account, joined, number FROM arrivals", [], |row| {
        let (room, account, joined, number): (_, _, i64, i64) = row.try_into()?;
        let (joined, number) = (Stamp(joined as u64), number as u64);
        Ok(((room, AccountId(NodeId(account))), Arrival { joined, number, backlog_end: number }))
    })?;
    Ok(rows.into_iter().collect())
}

impl Timeline {
    pub fn arrival(&self, room: RoomId, account: AccountId, joined: Stamp) -> Option<Arrival> {
        self.arrivals.get(&(self.room(room).key, account)).copied().filter(|it| it.joined == joined)
    }

    pub fn arrive(&mut self, room: RoomId, account: AccountId, joined: Stamp) -> Result<()> {
        let (room, number) = (self.room(room), self.number);
        debug_assert!(room.has_history, "the rest of its history would pass for news");
        self.arrivals.insert((room.key, account), Arrival { joined, number, backlog_end: number });
        let row = (room.key, account.0.0, integer(joined.0), integer(number));
        self.database.write("REPLACE INTO arrivals VALUES (?, ?, ?, ?)", row).map(drop)
    }

    pub fn extend_backlog(&mut self, room: RoomId, account: AccountId) {
        let key = (self.room(room).key, account);
        self.arrivals.entry(key).and_modify(|it| it.backlog_end = self.number);
    }

    pub(super) fn forget_arrivals(&mut self, room: i64) -> Result<()> {
        self.arrivals.retain(|key, _| key.0 != room);
        self.database.write("DELETE FROM arrivals WHERE room = ?", [room]).map(drop)
    }
}
