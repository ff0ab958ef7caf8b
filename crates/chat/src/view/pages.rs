//! Pages of a room.

use std::ops::Range;

use chat_store::timeline::{Direction, Kept, Part, Places};
use client::{Refusal, invalid};
use rooms::{Error, Position, RoomId};

use super::View;
use super::message::{MAX_BYTES, size};
use crate::answer::{Message, Page};
use crate::call::PageQuery;
use crate::failure::Failure;

const USUAL_PAGE: usize = 50;

impl View<'_> {
    pub fn page(&self, room: RoomId, query: &PageQuery) -> Result<Page, Failure> {
        self.asker.may_read()?;
        self.driver.room(self.asker.account, room)?;
        let limit = page_limit(query.limit)?;
        let around = query.middle();
        let part = self.find_part(room, query.channel.as_deref(), query.thread.as_deref())?;
        // The page has so many from before this position, and the rest from it on.
        let (split, older) = match (query.before, query.after, around, query.unread) {
            (before, None, None, false) => (before.unwrap_or(Position::MAX), limit),
            (None, Some(after), None, false) => (after + 1, 0),
            (None, None, None, true) => (self.first_unread(room, part)?, 0),
            (None, None, Some(name), false) => {
                (self.find_visible(room, name)?.position.ok_or(Error::NoMessage)?, limit / 2)
            }
            _ => return Err(invalid("give only one of before, after, around and unread").into()),
        };
        let bytes = if around.is_some() { MAX_BYTES / 4 } else { MAX_BYTES };
        let (mut messages, has_older) =
            self.stretch(room, part, Position::ZERO..split, Direction::Older, older, bytes)?;
        let (later, has_newer) =
            self.stretch(room, part, split..Position::MAX, Direction::Newer, limit - older, bytes)?;
        messages.reverse();
        messages.extend(later);
        Ok(Page {
            older: has_older.then(|| messages.first().map_or(split, |it| it.position)),
            newer: has_newer.then(|| messages.last().map_or(split - 1, |it| it.position)),
            messages,
        })
    }

    /// Its position, or one past the room's end.
    fn first_unread(&self, room: RoomId, part: Part) -> anyhow::Result<Position> {
        let (account, mut first) = (self.account(), self.timeline.room(room).end + 1);
        let channel = match part {
            Part::Whole => None,
            Part::Channel(id) => Some(id),
            Part::Thread(id) => self.in_thread(room, id)?.map(|it| self.channel_of(&it)),
        };
        let channel = channel.filter(|_| self.driver.is_community(room));
        let read = channel.map_or(account.mark(room), |id| self.mark(room, id));
        self.timeline.walk_in(
            room,
            part,
            read + 1..Position::MAX,
            Direction::Newer,
            |position, author| {
                let is_unread = author != self.asker.account && !account.ignored.contains(&author);
                first = if is_unread { position } else { first };
                !is_unread
            },
        )?;
        Ok(first)
    }

    /// Also returns whether the range has more.
    fn stretch(
        &self,
        room: RoomId,
        part: Part,
        positions: Range<Position>,
        direction: Direction,
        limit: usize,
        bytes: usize,
    ) -> Result<(Vec<Message>, bool), Failure> {
        let (ignored, mut found) = (&self.account().ignored, Vec::new());
        self.timeline.walk_in(room, part, positions, direction, |position, author| {
            found.extend((!ignored.contains(&author)).then_some((position, room)));
            found.len() <= limit
        })?;
        let (messages, rest) = self.fetch(&found, limit, bytes, |_| Ok(true))?;
        Ok((messages, rest > 0))
    }

    /// The first of those that are shown and that `stays` takes. Also returns how many it has not come to.
    pub fn fetch(
        &self,
        found: &Places,
        limit: usize,
        most_bytes: usize,
        stays: impl Fn(&Kept) -> anyhow::Result<bool>,
    ) -> Result<(Vec<Message>, usize), Failure> {
        let (mut messages, mut bytes, mut rest) = (Vec::new(), 0, found.len());
        for (position, room) in found.iter().take(limit) {
            if bytes >= most_bytes {
                break;
            }
            rest -= 1;
            if let Some(kept) = self.timeline.shown_at(*room, *position)?
                && stays(&kept)?
            {
                let message = self.message(&kept)?;
                bytes += size(&message);
                messages.push(message);
            }
        }
        self.asker.charge(bytes);
        Ok((messages, rest))
    }
}

pub fn page_limit(limit: Option<usize>) -> Result<usize, Refusal> {
    let limit = Some(limit.unwrap_or(USUAL_PAGE)).filter(|it| (1..=mesh::MAX_PAGE).contains(it));
    limit.ok_or_else(|| invalid(format!("limit must be from 1 to {}", mesh::MAX_PAGE)))
}
