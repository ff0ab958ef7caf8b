//! When each account came to each of its rooms, in the timeline's own numbers. What has a later number is
//! news to it, whatever the clocks say.
//!
//! An account's cursors pass the numbers of a room that is closed to it. If the room opens, those posts are
//! *owed*: they get second numbers, which take the place of their own for that account alone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use base::{NodeId, Stamp};
use rooms::{AccountId, Number, RoomId};

use super::reading::Numbered;
use super::{Database, Timeline, integer, number, unsigned};

/// By accounts and rooms' keys.
pub type Arrivals = BTreeMap<(AccountId, i64), Arrival>;
/// When accounts came from other nodes.
pub type Imports = BTreeMap<AccountId, Stamp>;

#[derive(Clone, Copy, Default)]
pub struct Arrival {
    /// The time that the account has for this join, which tells it from its others.
    joined: Stamp,
    pub number: Number,
    /// The node was still catching up with the room until this number.
    pub backlog_end: Number,
    /// A cursor has gone on from this number without the room.
    passed: Option<Number>,
    /// The last of the second numbers.
    owed: Number,
    /// The number at which the room last closed. A client may have had the owed posts from before.
    pub closed: Number,
}

fn read(row: &rusqlite::Row) -> Result<((AccountId, i64), Arrival)> {
    let get = |column| unsigned(row, column).map(Option::unwrap_or_default);
    let (joined, number, passed) = (Stamp(get(2)?), Number(get(3)?), unsigned(row, 4)?.map(Number));
    let (owed, closed) = (Number(get(5)?), Number(get(6)?));
    let arrival = Arrival { joined, number, backlog_end: number, passed, owed, closed };
    Ok(((AccountId(NodeId(row.get(1)?)), row.get(0)?), arrival))
}

pub(super) fn load_imports(database: &Database) -> Result<Imports> {
    let read = |row: &rusqlite::Row| Ok((AccountId(NodeId(row.get(0)?)), Stamp(number(row, 1)?)));
    database.sound("imports", "SELECT account, at FROM imports", [], read).map(Imports::from_iter)
}

impl Timeline {
    pub fn note_import(&mut self, account: AccountId, at: Stamp) -> Result<()> {
        self.imports.insert(account, at);
        let row = (account.0.0, integer(at.0));
        self.database.write("REPLACE INTO imports VALUES (?, ?)", row).map(drop)
    }

    pub fn imported(&self, account: AccountId) -> Option<Stamp> {
        self.imports.get(&account).copied()
    }

    pub(super) fn load_arrivals(&mut self, room: RoomId) -> Result<()> {
        let sql = "SELECT room, account, joined, number, passed, owed, closed FROM arrivals WHERE room = ?";
        for row in self.database.all(sql, [self.room(room).key], |row| Ok(read(row)))? {
            match row {
                Ok((key, arrival)) => self.hold_arrival(key, arrival),
                Err(_) => self.set_aside(room),
            }
        }
        Ok(())
    }

    pub fn arrival(&self, room: RoomId, account: AccountId, joined: Stamp) -> Option<Arrival> {
        self.last_arrival(room, account).filter(|it| it.joined == joined)
    }

    pub fn arrive(&mut self, room: RoomId, account: AccountId, joined: Stamp) -> Result<()> {
        debug_assert!(self.room(room).has_history, "the rest of its history would pass for news");
        self.note_return(room, account)?;
        let (number, last) = (self.number, self.last_arrival(room, account).unwrap_or_default());
        self.set_arrival(
            self.room(room).key,
            account,
            Arrival { joined, number, backlog_end: number, ..last },
        )
    }

    /// The post with this `number` came after the account.
    pub fn arrive_before(
        &mut self,
        room: RoomId,
        account: AccountId,
        number: Number,
    ) -> Result<()> {
        let Some(it) = self.last_arrival(room, account) else { return Ok(()) };
        self.set_arrival(
            self.room(room).key,
            account,
            Arrival { number: it.number.min(number - 1), ..it },
        )
    }

    /// All after this `number` came after the account, whose cursors have passed it.
    pub fn arrive_at(&mut self, room: RoomId, account: AccountId, number: Number) -> Result<()> {
        let Some(it) = self.last_arrival(room, account) else { return Ok(()) };
        let arrival = Arrival { number, backlog_end: number, ..it };
        self.set_arrival(self.room(room).key, account, arrival)?;
        if self.room(room).number > number {
            self.pass(room, account, number)?;
            self.make_up(room, account)?;
        }
        Ok(())
    }

    pub fn extend_backlog(&mut self, room: RoomId, account: AccountId) {
        let key = (account, self.room(room).key);
        self.arrivals.entry(key).and_modify(|it| it.backlog_end = self.number);
    }

    /// A cursor of the account goes on from `cursor`, and leaves the room out.
    pub fn pass(&mut self, room: RoomId, account: AccountId, cursor: Number) -> Result<()> {
        self.pass_key(self.room(room).key, account, cursor)
    }

    /// The same for all that it has had, and that are not `open`.
    pub fn pass_all_but(
        &mut self,
        open: &[RoomId],
        account: AccountId,
        cursor: Number,
    ) -> Result<()> {
        self.all_but(open, account)
            .into_iter()
            .try_for_each(|it| self.pass_key(it, account, cursor))
    }

    /// Whether the account's cursors have passed any room only from beyond this one.
    pub fn has_passed_beyond(&self, account: AccountId, cursor: Number) -> bool {
        let all = || self.arrivals.range((account, 0)..(account, i64::MAX));
        self.passers.contains(&account) && all().any(|it| it.1.passed > Some(cursor))
    }

    fn pass_key(&mut self, room: i64, account: AccountId, cursor: Number) -> Result<()> {
        match self
            .arrivals
            .get(&(account, room))
            .filter(|it| it.passed.is_none_or(|it| cursor < it))
        {
            Some(&it) => self.set_arrival(room, account, Arrival { passed: Some(cursor), ..it }),
            None => Ok(()),
        }
    }

    /// The account is out of the room, so its cursors leave that out from here on.
    pub fn close(&mut self, room: RoomId, account: AccountId) -> Result<()> {
        self.close_key(self.room(room).key, account)
    }

    /// The same for all that it has had, and that are not `listed`.
    pub fn close_all_but(&mut self, listed: &[RoomId], account: AccountId) -> Result<()> {
        self.all_but(listed, account).into_iter().try_for_each(|room| self.close_key(room, account))
    }

    fn all_but(&self, listed: &[RoomId], account: AccountId) -> Vec<i64> {
        let listed = BTreeSet::from_iter(listed.iter().map(|it| self.room(*it).key));
        let had = self.arrivals.range((account, 0)..(account, i64::MAX)).map(|(key, _)| key.1);
        had.filter(|it| !listed.contains(it)).collect()
    }

    fn close_key(&mut self, room: i64, account: AccountId) -> Result<()> {
        let (open, closed) = (self.arrivals.get(&(account, room)), self.number);
        let Some(&open) = open.filter(|it| it.passed.is_none()) else { return Ok(()) };
        self.set_arrival(room, account, Arrival { passed: Some(closed), closed, ..open })
    }

    /// The room is open to the account, which is owed all that its cursors have passed.
    pub fn make_up(&mut self, id: RoomId, account: AccountId) -> Result<()> {
        let Some(arrival @ Arrival { passed: Some(passed), .. }) = self.last_arrival(id, account)
        else {
            return Ok(());
        };
        let sql = "REPLACE INTO owed
            SELECT ?1, ?2, first, ?4 + row_number() OVER (ORDER BY last) FROM (
                SELECT posts.number AS first, coalesce(owed.second, posts.number) AS last FROM posts
                LEFT JOIN owed ON owed.room = ?1 AND account = ?2 AND owed.first = posts.number
                WHERE posts.room = ?1 AND posts.number > ?5 AND posts.number <= ?4
            ) WHERE last > ?3";
        let lowest = if passed < arrival.owed { Number::ZERO } else { passed };
        let [passed, last, lowest] = [passed, self.number, lowest].map(integer);
        let values = (self.room(id).key, account.0.0, passed, last, lowest);
        self.number = self.number + self.database.write(sql, values)? as u64;
        let owed = self.number_in(id)?;
        self.room_mut(id)?.owed = owed;
        self.set_arrival(self.room(id).key, account, Arrival { passed: None, owed, ..arrival })
    }

    /// [`since_in`](Self::since_in), by the numbers that hold for `account`.
    pub fn news_for(
        &self,
        account: AccountId,
        rooms: &[RoomId],
        after: Number,
        most: usize,
    ) -> Result<(Vec<Numbered>, Number)> {
        self.merge(rooms, after, self.number, most, |room, through| {
            if self.room(room).owed <= after
                || self.last_arrival(room, account).is_none_or(|it| it.owed <= after)
            {
                return self.since(room, after, through, most);
            }
            let sql = "SELECT number, rowid FROM posts WHERE room = ?1 AND number > ?3 AND number <= ?4
                    AND NOT EXISTS (SELECT 1 FROM owed WHERE room = ?1 AND account = ?2 AND first = number)
                UNION ALL SELECT second, posts.rowid FROM owed CROSS JOIN posts
                    ON posts.room = ?1 AND number = first
                    WHERE owed.room = ?1 AND account = ?2 AND second > ?3 AND second <= ?4
                ORDER BY 1 LIMIT ?5";
            let values = (self.room(room).key, account.0.0, integer(after), integer(through), most as i64);
            self.rows(room).all(sql, values, |row| Ok((Number(row.get::<_, i64>(0)? as u64), row.get(1)?)))
        })
    }

    pub(super) fn forget_arrivals(&mut self, room: i64) -> Result<()> {
        let sql = "SELECT account FROM arrivals WHERE room = ?";
        let accounts = self.database.all(sql, [room], |row| Ok(row.get(0).ok()))?;
        for account in accounts.into_iter().flatten() {
            self.arrivals.remove(&(AccountId(NodeId(account)), room));
        }
        self.database.write("DELETE FROM arrivals WHERE room = ?", [room]).map(drop)
    }

    fn last_arrival(&self, room: RoomId, account: AccountId) -> Option<Arrival> {
        self.arrivals.get(&(account, self.room(room).key)).copied()
    }

    fn hold_arrival(&mut self, key: (AccountId, i64), it: Arrival) {
        self.passers.extend(it.passed.map(|_| key.0));
        self.arrivals.insert(key, it);
    }

    fn set_arrival(&mut self, room: i64, account: AccountId, it: Arrival) -> Result<()> {
        self.hold_arrival((account, room), it);
        let [joined, number, owed] = [it.joined.0, it.number.0, it.owed.0].map(integer);
        let row =
            (room, account.0.0, joined, number, it.passed.map(integer), owed, integer(it.closed));
        self.database.write("REPLACE INTO arrivals VALUES (?, ?, ?, ?, ?, ?, ?)", row).map(drop)
    }
}
