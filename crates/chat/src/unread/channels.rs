//! The marks of a community, which go by channel.

use anyhow::Result;
use chat_store::timeline::Place;
use rooms::{AccountId, ChannelId, Position, Room, RoomId};

use super::Unread;
use crate::model::Model;

/// A fresh log has the channel of every message that is older than this, however slow its sender's clock.
const CHANNEL_COMES_WITHIN: std::time::Duration = mesh::MAX_BEHIND.saturating_add(rooms::FRESH);

impl Unread {
    /// Moves a channel's mark on, and the room's as far as all channels have been read. Returns whether it has moved.
    pub(super) fn mark_channel(
        &mut self,
        model: &mut Model,
        me: AccountId,
        room: RoomId,
        channel: ChannelId,
        position: Position,
    ) -> Result<bool> {
        let now = model.clock().wall();
        let Model { driver, messages, .. } = &mut *model;
        let community = driver.room(me, room).ok().and_then(Room::community);
        let Some((account, community)) = driver.account(me).zip(community) else {
            return Ok(false);
        };
        let (marks, timeline) = (&mut messages.channel_marks, &mut messages.timeline);
        if position <= marks.get(account, room, channel) {
            return Ok(false);
        }
        marks.set(&timeline.database, account, room, channel, position)?;
        let mut read = account.mark(room);
        // A message can come before its channel. One whose channel never comes must not hold the mark for good.
        let unnamed_before = match driver.has_fresh_log(room) {
            true => Position::at(now - CHANNEL_COMES_WITHIN),
            false => Position::ZERO,
        };
        // What is hidden or ignored now can come back, unless its author has deleted it.
        timeline.walk_places(room, read, |Place { position, id, author, channel, is_shown }| {
            let is_read = author == me
                || !is_shown && driver.is_retracted(room, id, author)
                || position <= marks.get(account, room, channel)
                || community.channel(channel).is_none() && position < unnamed_before;
            read = if is_read && is_shown { position } else { read };
            is_read
        })?;
        if read > account.mark(room) {
            self.set_mark(model, me, room, read)?;
        } else {
            self.counts.note_mark(me, room, timeline.next_number());
            model.accounts.note_news([me]);
        }
        Ok(true)
    }
}
