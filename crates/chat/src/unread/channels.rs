//! The marks and the counts of a community, which go by channel.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use chat_store::timeline::{ALWAYS, Part, Query};
use rooms::text::Mention;
use rooms::{AccountId, ChannelId, Position, Room, RoomId};

use super::Unread;
use crate::answer::{self, ChannelUnread, MAX_UNREAD};
use crate::model::Model;
use crate::view::View;

/// So many new messages are looked at, to spare counting the channels that have none.
const GLANCE: usize = 64;

/// One count looks at so many mentions, which may all be folded.
const MAX_CHECKED: usize = 2 * MAX_UNREAD as usize;

/// A fresh log has the channel of every message that is older than this, however slow its sender's clock.
const CHANNEL_COMES_WITHIN: std::time::Duration = mesh::MAX_BEHIND.saturating_add(rooms::FRESH);

/// The timeline's revision, and how much the room had judged. Roles and rules say which mentions count.
type Basis = (u64, usize);

/// A community's latest `@room`s that count, each with its channel and its author. Anybody can write that by the
/// thousand, so they are sifted once for all members.
#[derive(Default)]
pub(super) struct Calls {
    found: BTreeMap<Position, (ChannelId, AccountId)>,
    basis: Basis,
    end: Position,
}

/// An account's last counts in one community, which the next go on from while that only grows.
#[derive(Default)]
pub(super) struct Tallies {
    channels: BTreeMap<ChannelId, answer::Unread>,
    basis: Basis,
    end: Position,
}

impl Calls {
    fn update(&mut self, view: View, room: &Room, basis: Basis) -> Result<()> {
        if self.basis != basis {
            *self = Self { basis, ..Self::default() };
        }
        let (timeline, mut new) = (view.timeline, Vec::new());
        let end = timeline.room(room.id).end;
        if self.end < end && timeline.may_mention(room.id, self.end) {
            let query = Query::mentioning([(Mention::everybody(), ALWAYS)].into());
            timeline.search(room.id, &query, self.end + 1..Position::MAX, |position, author| {
                new.extend(room.has_moderated(author).then_some(position));
                new.len() < MAX_CHECKED
            })?;
        }
        for position in new {
            let post = timeline.at(room.id, position)?.message.post;
            let call = (position, (post.body.label.channel, post.author));
            self.found.extend(room.is_by_moderator(&post).then_some(call));
        }
        while self.found.len() > MAX_CHECKED {
            self.found.pop_first();
        }
        self.end = end;
        Ok(())
    }
}

impl Tallies {
    pub fn count(
        &mut self,
        view: View,
        room: &Room,
        calls: &mut Calls,
    ) -> Result<Vec<ChannelUnread>> {
        let now = view.timeline.room(room.id);
        let basis = (now.revision, room.judged);
        calls.update(view, room, basis)?;
        let mut old = std::mem::take(&mut self.channels);
        old.retain(|_, _| self.basis == basis);
        let grown = grown(view, room.id, self.end)?;
        for id in room.community().into_iter().flat_map(|it| it.channels()).map(|it| it.id) {
            let read = view.mark(room.id, id);
            let counts = match old.get(&id).filter(|it| it.read == read) {
                Some(counts) if grown.as_ref().is_some_and(|it| !it.contains(&id)) => *counts,
                Some(counts) => add(view, room.id, calls, id, *counts, self.end.max(read))?,
                None => add(
                    view,
                    room.id,
                    calls,
                    id,
                    answer::Unread { read, ..Default::default() },
                    read,
                )?,
            };
            self.channels.insert(id, counts);
        }
        (self.basis, self.end) = (basis, now.end);
        Ok(self.channels.iter().map(|(id, it)| ChannelUnread { id: *id, counts: *it }).collect())
    }
}

/// The channels with messages after that position, unless those are many.
fn grown(view: View, room: RoomId, after: Position) -> Result<Option<BTreeSet<ChannelId>>> {
    let mut all = Vec::new();
    if after < view.timeline.room(room).end {
        view.timeline.walk_channels(room, after, |_, _, channel| {
            all.push(channel);
            all.len() < GLANCE
        })?;
    }
    Ok((all.len() < GLANCE).then(|| all.into_iter().collect()))
}

/// Adds the channel's messages `after` a position.
fn add(
    view: View,
    room: RoomId,
    calls: &Calls,
    channel: ChannelId,
    mut counts: answer::Unread,
    after: Position,
) -> Result<answer::Unread> {
    let except: Vec<_> =
        view.account().ignored.iter().copied().chain([view.asker.account]).collect();
    let (part, most) = (Part::Channel(channel), MAX_UNREAD - counts.unread);
    let new = view.timeline.count_in(room, part, after, &except, most)?;
    counts.unread += new;
    if new == 0 && most > 0 || !view.timeline.may_mention(room, after) {
        return Ok(counts);
    }
    let later =
        calls.found.range(after + 1..).filter(|(_, it)| it.0 == channel && !except.contains(&it.1));
    counts.mentions = MAX_UNREAD.min(counts.mentions + later.count() as u32);
    let mut query = Query::mentioning(view.aliases().as_ref().clone());
    query.channel = Some(channel);
    let (mut failure, mut left) = (Ok(()), MAX_CHECKED);
    view.timeline.search(room, &query, after + 1..Position::MAX, |position, author| {
        if counts.mentions < MAX_UNREAD
            && !except.contains(&author)
            && !calls.found.contains_key(&position)
        {
            left -= 1;
            match view.timeline.at(room, position).and_then(|it| view.is_mentioned_in(&it)) {
                Ok(is_mentioned) => counts.mentions += u32::from(is_mentioned),
                Err(error) => failure = Err(error),
            }
        }
        failure.is_ok() && counts.mentions < MAX_UNREAD && left > 0
    })?;
    failure.map(|()| counts)
}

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
        timeline.walk_channels(room, read, |position, author, channel| {
            let is_read = author == me
                || account.ignored.contains(&author)
                || position <= marks.get(account, room, channel)
                || community.channel(channel).is_none() && position < unnamed_before;
            read = if is_read { position } else { read };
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
