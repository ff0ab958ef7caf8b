//! Pages of a room, and of a search.

use std::cmp::Reverse;
use std::ops::Range;

use client::Refusal;
use rooms::{Error, RoomId, Standing};

use super::answer::{Found, Message, Page};
use super::call::{PageQuery, Search};
use super::dispatch::{Asker, Failure};
use super::engine::Engine;
use super::timeline::{Direction, Query};
use super::view::{MAX_BYTES, size};
use crate::service::invalid;

const USUAL_PAGE: usize = 50;
const MAX_WORDS: usize = 32;

impl Engine {
    pub fn page(&self, asker: &Asker, room: RoomId, query: &PageQuery) -> Result<Page, Failure> {
        asker.may_read()?;
        self.driver.room(asker.account, room)?;
        let limit = page_limit(query.limit)?;
        let around = query.middle();
        // The page has so many from before this position, and the rest from it on.
        let (split, older) = match (query.before, query.after, around, query.unread) {
            (before, None, None, false) => (before.unwrap_or(u64::MAX), limit),
            (None, Some(after), None, false) => (after.saturating_add(1), 0),
            (None, None, None, true) => (self.first_unread(asker, room)?, 0),
            (None, None, Some(name), false) => {
                (self.find_visible(asker, room, name)?.position.ok_or(Error::NoMessage)?, limit / 2)
            }
            _ => return Err(invalid("give only one of before, after, around and unread").into()),
        };
        let bytes = if around.is_some() { MAX_BYTES / 4 } else { MAX_BYTES };
        let (mut messages, has_older) =
            self.stretch(asker, room, 0..split, Direction::Older, older, bytes)?;
        let (later, has_newer) =
            self.stretch(asker, room, split..u64::MAX, Direction::Newer, limit - older, bytes)?;
        messages.reverse();
        messages.extend(later);
        Ok(Page {
            older: has_older.then(|| messages.first().map_or(split, |it| it.position)),
            newer: has_newer
                .then(|| messages.last().map_or(split.saturating_sub(1), |it| it.position)),
            messages,
        })
    }

    /// Its position, or one past the room's end.
    fn first_unread(&self, asker: &Asker, room: RoomId) -> anyhow::Result<u64> {
        let (account, mut first) = (self.account(asker), self.timeline.room(room).end + 1);
        let rest = account.mark(room).saturating_add(1)..u64::MAX;
        self.timeline.walk(room, rest, Direction::Newer, |position, author| {
            let is_unread = author != asker.account && !account.ignored.contains(&author);
            first = if is_unread { position } else { first };
            !is_unread
        })?;
        Ok(first)
    }

    /// Also returns whether the range has more.
    fn stretch(
        &self,
        asker: &Asker,
        room: RoomId,
        positions: Range<u64>,
        direction: Direction,
        limit: usize,
        bytes: usize,
    ) -> Result<(Vec<Message>, bool), Failure> {
        let (ignored, mut found) = (&self.account(asker).ignored, Vec::new());
        self.timeline.walk(room, positions, direction, |position, author| {
            found.extend((!ignored.contains(&author)).then_some((position, room)));
            found.len() <= limit
        })?;
        self.fetch(asker, &found, limit, bytes)
    }

    /// Also returns whether any was left out.
    fn fetch(
        &self,
        asker: &Asker,
        found: &[(u64, RoomId)],
        limit: usize,
        most_bytes: usize,
    ) -> Result<(Vec<Message>, bool), Failure> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for (position, room) in found.iter().take(limit) {
            if bytes >= most_bytes {
                break;
            }
            let message = self.view(asker, &self.timeline.at(*room, *position)?)?;
            bytes += size(&message);
            messages.push(message);
        }
        asker.charge(bytes);
        let has_more = messages.len() < found.len();
        Ok((messages, has_more))
    }

    pub fn search(&self, asker: &Asker, search: &Search) -> Result<Found, Failure> {
        asker.may_read()?;
        let (account, limit) = (self.account(asker), page_limit(search.limit)?);
        let mut query = Query::parse(search.text.as_deref().unwrap_or_default());
        query.author = search.from.as_ref().map(|it| self.find_account(asker, it)).transpose()?;
        if search.mentions {
            query.mentions = self.answers_to(asker);
        }
        if query.is_empty() || query.words() > MAX_WORDS {
            return Err(invalid(format!(
                "search for 1 to {MAX_WORDS} words, a person or your mentions"
            ))
            .into());
        }
        let mut rooms: Vec<_> = match &search.room {
            Some(name) => vec![self.driver.room(asker.account, self.find_room(asker, name)?)?.id],
            None => self.open_rooms(asker).collect(),
        };
        let is_unknown =
            |room| self.driver.standing(asker.account, room) == Some(Standing::Unknown);
        let is_list_whole = !account.is_catching_up && !self.rooms_of(asker).any(is_unknown);
        let complete = (is_list_whole || search.room.is_some())
            && rooms.iter().all(|room| self.is_live(*room));
        rooms.sort_by_key(|room| Reverse(self.timeline.room(*room).end));

        // One more than the page holds shows that there are more.
        let mut found = Vec::<(u64, RoomId)>::new();
        for room in rooms {
            let (floor, before) = (found.get(limit).map_or(0, |it| it.0), found.len());
            if self.timeline.room(room).end < floor {
                break;
            }
            let positions = floor..search.before.unwrap_or(u64::MAX);
            self.timeline.search(room, &query, positions, |position, author| {
                let is_hidden = account.ignored.contains(&author)
                    || (search.mentions && author == asker.account);
                found.extend((!is_hidden).then_some((position, room)));
                found.len() - before <= limit
            })?;
            found.sort_by_key(|it| Reverse(it.0));
            found.truncate(limit + 1);
        }
        let (messages, has_more) = self.fetch(asker, &found, limit, MAX_BYTES)?;
        let older = messages.last().filter(|_| has_more).map(|it| it.position);
        Ok(Found { messages, older, complete })
    }

    /// Whether the node has read the room, and knows of nothing that holds up what is new there.
    fn is_live(&self, room: RoomId) -> bool {
        self.driver.has_read(room) && self.hold_up(room).is_none()
    }
}

fn page_limit(limit: Option<usize>) -> Result<usize, Refusal> {
    let limit = Some(limit.unwrap_or(USUAL_PAGE)).filter(|it| (1..=mesh::MAX_PAGE).contains(it));
    limit.ok_or_else(|| invalid(format!("limit must be from 1 to {}", mesh::MAX_PAGE)))
}
