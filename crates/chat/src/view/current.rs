//! A room in which a call may look up names and rights.
//!
//! After a start, a pause or a cut, the node has a room's records as they were long ago. A channel's name may have
//! passed to another since, and a moderator may have been demoted. So those lookups are methods of [`Current`], which
//! a call gets only once the room's log has been read.

use chat_store::timeline::Kept;
use client::invalid;
use rooms::text::{Mention, mentions};
use rooms::{AccountId, Action, ChannelId, Error, Request, Room, RoomId};

use super::View;
use super::finding::missing;
use crate::failure::Failure;

#[derive(Clone, Copy)]
pub struct Current<'a> {
    room: &'a Room,
    asker: AccountId,
}

impl<'a> View<'a> {
    /// The room with every change from over [`rooms::FRESH`] ago. If the node may lack one, the call waits for a
    /// read and begins again. Only a public room has channels and rules, so no other is waited for.
    pub fn current(self, room: RoomId) -> Result<Current<'a>, Failure> {
        let is_public =
            self.account().rooms.get(&room).is_some_and(|it| it.address.kind.is_public());
        if is_public && !self.driver.has_fresh_log(room) {
            return Err(Failure::Behind(room));
        }
        self.as_it_stands(room)
    }

    /// For a page, which has had its own read, or is asked for as `partial`.
    pub(super) fn as_it_stands(self, room: RoomId) -> Result<Current<'a>, Failure> {
        let asker = self.asker.account;
        Ok(Current { room: self.driver.room(asker, room)?, asker })
    }
}

impl<'a> Current<'a> {
    pub fn room(self) -> &'a Room {
        self.room
    }

    /// By its id, or else its name.
    pub fn find_channel(self, name: &str) -> Result<ChannelId, Failure> {
        if let Some(id) = channel_by_id(self.room, name) {
            return Ok(id);
        }
        let name = name.trim_start_matches('#');
        let found: Vec<_> = match self.room.community() {
            Some(all) => all.channels().filter(|it| it.name == name).map(|it| it.id).collect(),
            None => Vec::from_iter((name == "general").then_some(ChannelId::GENERAL)),
        };
        match found[..] {
            [id] => Ok(id),
            [] => Err(missing(self.room.id, Error::NoChannel)),
            _ => Err(Failure::Missing(
                Request::In(self.room.id, Action::Refresh).into(),
                invalid("two channels have that name; give its id"),
            )),
        }
    }

    pub fn check_moderator(self) -> Result<(), Failure> {
        if self.room.is_moderator(self.asker) { Ok(()) } else { Err(Error::Role.into()) }
    }

    /// Nobody adds to a message of a closed channel.
    pub fn check_open(self, kept: &Kept) -> Result<(), Failure> {
        match self.channel_of(kept).and_then(|it| it.closed) {
            Some(_) => Err(Error::ChannelClosed.into()),
            None => Ok(()),
        }
    }

    /// What a moderator has sent keeps its rights after a demotion, and an edit must not borrow those.
    pub fn check_edit(self, kept: &Kept, text: &str) -> Result<(), Failure> {
        self.check_open(kept)?;
        if self.room.community().is_none() || self.room.is_moderator(self.asker) {
            return Ok(());
        }
        if self.channel_of(kept).is_some_and(|it| it.announcements.is_some()) {
            return Err(Error::Announcements.into());
        }
        let post = &kept.message.post;
        let calls = mentions(&post.body.content, text).contains(&Mention::everybody());
        if calls && self.room.is_by_moderator(post) { Err(Error::Role.into()) } else { Ok(()) }
    }

    fn channel_of(self, kept: &Kept) -> Option<rooms::community::Channel<'a>> {
        self.room.community()?.channel(kept.message.post.body.label.channel)
    }
}

/// An id never passes to another channel, so records of any age will do.
pub(super) fn channel_by_id(room: &Room, name: &str) -> Option<ChannelId> {
    let exists =
        |id: &ChannelId| room.community().map_or(id.is_general(), |it| it.channel(*id).is_some());
    name.parse().ok().filter(exists)
}
