//! How far each account has read the channels of its communities.
//!
//! A room's own mark stands before the first message that is unread in any channel. Only that one outlasts
//! `rooms.db` and goes into an export, so losing these makes messages unread, and never read.

use std::collections::BTreeMap;

use anyhow::Result;
use base::Stamp;
use chat_store::Database;
use rooms::{Account, AccountId, ChannelId, Position, RoomId};

use crate::tables::Table;

/// With the time of the join that they are from.
type Marks = (Stamp, BTreeMap<ChannelId, Position>);

const MARKS: Table<(AccountId, RoomId), Marks> = Table::new("channel_marks");

pub struct ChannelMarks(BTreeMap<(AccountId, RoomId), Marks>);

impl ChannelMarks {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self(if MARKS.exists(database)? { MARKS.load(database)? } else { BTreeMap::new() }))
    }

    pub fn get(&self, account: &Account, room: RoomId, channel: ChannelId) -> Position {
        let joined = account.rooms.get(&room).map(|it| it.at);
        let marks = self.0.get(&(account.id(), room)).filter(|it| Some(it.0) == joined);
        let own = marks.and_then(|it| it.1.get(&channel)).copied();
        account.mark(room).max(own.unwrap_or_default())
    }

    /// The channels that have one, with their accounts and rooms.
    pub fn all(&self) -> impl Iterator<Item = (AccountId, RoomId, ChannelId)> {
        self.0.iter().flat_map(|(&(account, room), (_, marks))| {
            marks.keys().map(move |it| (account, room, *it))
        })
    }

    pub fn set(
        &mut self,
        database: &Database,
        account: &Account,
        room: RoomId,
        channel: ChannelId,
        position: Position,
    ) -> Result<()> {
        if self.0.is_empty() {
            // That makes the table.
            self.0 = MARKS.load(database)?;
        }
        let (key, joined) = ((account.id(), room), account.rooms[&room].at);
        let (since, marks) = self.0.entry(key).or_default();
        marks.retain(|_, it| *since == joined && *it > account.mark(room));
        marks.insert(channel, position);
        *since = joined;
        MARKS.put(database, &key, &self.0[&key])
    }

    /// The node has dropped the room, and would give it other positions.
    pub fn forget(&mut self, database: &Database, room: RoomId) -> Result<()> {
        let mut gone = self.0.extract_if(.., |key, _| key.1 == room);
        gone.try_for_each(|(key, _)| MARKS.remove(database, &key))
    }
}
