//! A removal can concern millions of posts, so they are reviewed in the room's turns. Until that is done
//! the room takes in nothing, and calls that would show it wait.

use anyhow::Result;
use client::Refusal;
use rooms::{Done, Error, RoomId};

use super::dispatch::Asker;
use super::engine::Engine;
use super::timeline::Kept;
use super::{Call, Errand};

pub enum Held {
    Call(Errand),
    /// The driver's.
    Answer(u64, Result<Done, Error<Refusal>>),
}

impl Engine {
    /// The room whose review `call` must wait for.
    pub fn awaited_review(&self, asker: &Asker, call: &Call) -> Option<RoomId> {
        let mut rooms = self.timeline.unreviewed.iter().copied();
        let name = match call {
            Call::Me {} | Call::Updates { .. } | Call::LiveUpdates { .. } => None,
            Call::Search(search) => search.room.as_ref(),
            Call::Messages(query) => Some(&query.room),
            Call::MarkRead { room, .. } => Some(room),
            _ => return None,
        };
        rooms.find(|room| {
            self.driver.room(asker.account, *room).is_ok()
                && name.is_none_or(|it| self.find_room(asker, it).ok() == Some(*room))
        })
    }

    /// Whether the post is shown, and no review is about to hide it.
    pub fn stays_shown(&self, Kept { room, message, is_shown, .. }: &Kept) -> bool {
        *is_shown
            && (!self.timeline.unreviewed.contains(room)
                || self.driver.shows(*room, message.origin, &message.post.byline()))
    }

    pub fn review_next(&mut self, room: RoomId) -> Result<()> {
        if self.driver.has_room(room) {
            self.timeline.review_next(room, |origin, it| self.driver.shows(room, origin, it))?;
        } else {
            self.timeline.unreviewed.remove(&room);
        }
        if self.timeline.unreviewed.contains(&room) {
            return Ok(());
        }
        self.drain()?;
        self.held.remove(&room).into_iter().flatten().try_for_each(|held| match held {
            Held::Call(errand) => self.dispatch(errand),
            Held::Answer(number, done) => self.conclude(number, done),
        })
    }
}
