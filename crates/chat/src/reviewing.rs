//! A removal or a backlog can concern millions of posts, so they are reviewed or placed in the room's turns.
//! Until that is done the room is *busy*: it takes in nothing, and calls that would show it wait.

use std::collections::BTreeSet;

use anyhow::Result;
use chat_store::timeline::Kept;
use client::Refusal;
use rooms::{AccountId, Done, Error, RecordId, RoomId};

use super::dispatch::Asker;
use super::engine::Engine;
use super::wrapping;
use super::{Call, Errand};

pub enum Held {
    Call(Errand),
    /// The driver's.
    Answer(u64, Result<Done, Error<Refusal>>),
}

impl Engine {
    pub fn busy_rooms(&self) -> impl Iterator<Item = RoomId> {
        self.timeline.unreviewed.union(&self.placing).copied()
    }

    pub fn is_busy(&self, room: RoomId) -> bool {
        self.timeline.unreviewed.contains(&room) || self.placing.contains(&room)
    }

    /// The rooms whose reviews `call` must wait for. One that begins later is of a change that came
    /// after the call, and to wait for those too could last for ever.
    pub fn awaited_reviews(&self, asker: &Asker, call: &Call) -> BTreeSet<RoomId> {
        let name = match call {
            Call::Me {} | Call::Updates { .. } | Call::LiveUpdates { .. } => None,
            Call::Search(search) => search.room.as_ref(),
            Call::Messages(query) => Some(&query.room),
            Call::MarkRead { room, .. } => Some(room),
            _ => return BTreeSet::new(),
        };
        let is_shown = |room: &RoomId| {
            self.driver.room(asker.account, *room).is_ok()
                && name.is_none_or(|it| self.find_room(asker, it).ok() == Some(*room))
        };
        self.timeline.unreviewed.iter().copied().filter(is_shown).collect()
    }

    /// Whether the post is shown, and no review is about to hide it.
    pub fn stays_shown(&self, Kept { room, message, is_shown, .. }: &Kept) -> bool {
        *is_shown
            && (!self.timeline.unreviewed.contains(room)
                || self.driver.shows(*room, message.origin, &message.post.byline()))
    }

    /// Only its author's deletion is final. A moderator's can be undone, so that text stays until it expires.
    pub fn erase_if_retracted(&mut self, room: RoomId, id: RecordId, by: AccountId) -> Result<()> {
        if self.driver.is_retracted(room, id, by) {
            self.timeline.erase_soon(room, id, by)?;
        }
        Ok(())
    }

    /// Returns whether there may be more to erase.
    pub fn erase_next(&mut self) -> Result<bool> {
        let is_retracted = |room, id, author| self.driver.is_retracted(room, id, author);
        self.timeline.erase_next(is_retracted, wrapping::blank)
    }

    /// Does a small part of what keeps the room busy.
    pub fn work_off(&mut self, room: RoomId) -> Result<()> {
        if !self.timeline.unreviewed.contains(&room) {
            self.placing.remove(&room);
            self.place(room)?;
            Vec::from_iter(self.driver.joined(room))
                .into_iter()
                .try_for_each(|it| self.adopt_mark(it, room))?;
        } else if self.driver.has_room(room) {
            self.timeline.review_next(room, |origin, it| self.driver.shows(room, origin, it))?;
        } else {
            self.timeline.unreviewed.remove(&room);
        }
        if self.is_busy(room) {
            return Ok(());
        }
        self.drain()?;
        if self.is_busy(room) {
            return Ok(());
        }
        let free = self.held.extract_if(.., |(rooms, _)| rooms.remove(&room) && rooms.is_empty());
        Vec::from_iter(free).into_iter().try_for_each(|(_, held)| match held {
            Held::Call(errand) => self.dispatch(errand, true),
            Held::Answer(number, done) => self.conclude(number, done),
        })
    }
}
