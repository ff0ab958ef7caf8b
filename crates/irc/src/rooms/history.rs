//! `CHATHISTORY` and `MARKREAD`. A message's time is its position, so none is ever late, and every
//! reference is a range of positions.

use std::ops::Range;

use ::client::{Code, Refusal};
use chat::Call;
use chat::answer::{Message, Page, Unread};
use chat::lines::Origin;
use rooms::{Position, RoomId};
use serde_json::{Value, json};
use users::Lease;

use super::seat::Place;
use super::task::{NO_ROOM, Outcome, Task, fail};
use crate::channels::MARK_USAGE;
use crate::history::{MAX_MESSAGES, USAGE};
use crate::names;

const MILLISECOND: u64 = 1000;
/// A message is held as read, as written, and while it is tagged.
const COPIES: usize = 3;

/// The messages of an answer, oldest first, each with whether it counts towards the limit.
#[derive(Default)]
struct Found {
    messages: Vec<(Message, bool)>,
    memory: Vec<Lease>,
}

struct Window {
    positions: Range<Position>,
    /// Whether the messages are the oldest of the range, not the newest.
    forwards: bool,
    limit: usize,
}

/// Asks for what the node has: the latest, unless `fields` say otherwise.
pub fn page((room, channel): Place, limit: usize, fields: &[(&str, Value)]) -> Call {
    let mut call = json!({ "type": "messages", "room": room, "limit": limit, "partial": true });
    call["channel"] = json!(channel);
    fields.iter().for_each(|(name, value)| call[name] = value.clone());
    serde_json::from_value(call).expect("a page has these fields")
}

impl Task {
    pub async fn mark_read(&mut self, time: Option<&str>) -> Outcome {
        let malformed = || fail("INVALID_PARAMS", &[&self.target, MARK_USAGE]);
        let time = time.map(|it| names::parse_timestamp(it).ok_or_else(malformed)).transpose()?;
        let Some((id, mut read)) = self.room.as_ref().map(|it| (it.id, it.counts.read)) else {
            let target = self.target.clone();
            self.then(move |_, out| out.read_mark(&target, None));
            return Ok(());
        };
        if let Some(time) = time {
            let last = page((id, self.channel), 1, &[("before", json!(time.0 + MILLISECOND))]);
            if let Some(last) = self.ask::<Page>(last).await?.messages.pop() {
                let (room, message) = (id.to_string(), Some(last.id.to_string()));
                let channel = Some(self.channel.to_string());
                read = self.ask::<Unread>(Call::MarkRead { room, message, channel }).await?.read;
            }
        }
        self.update(move |seat, out| {
            seat.room.counts.read = read;
            seat.tell_mark(out);
        });
        Ok(())
    }

    pub async fn history(&mut self, way: &str, params: &[&str]) -> Outcome {
        let (way, target) = (way.to_ascii_uppercase(), self.target.clone());
        let refused = |it: Refusal| fail("MESSAGE_ERROR", &[&way, &target, &it.to_string()]);
        self.unknown.take().map_or(Ok(()), Err).map_err(refused)?;
        let id = self.room().map_err(|_| fail("INVALID_TARGET", &[&way, &target, NO_ROOM]))?.id;
        let found = self.find(id, &way, params).await.map_err(refused)?;
        let found = found.ok_or_else(|| fail("INVALID_PARAMS", &[&way, USAGE]))?;
        self.batch = Some("chathistory");
        let place = (id, self.channel);
        self.then(move |rooms, out| {
            let Some(seat) = rooms.seats.get_mut(&place) else { return };
            seat.is_advised = false;
            for (message, counts) in found.messages {
                let post = seat.post(&rooms.reader.caller, &message, out);
                if counts {
                    out.post(&post)
                } else {
                    out.context(&post)
                }
                seat.edge = message.position;
            }
            out.held.extend(found.memory);
        });
        Ok(())
    }

    /// `None` if the question is malformed.
    async fn find(
        &mut self,
        room: RoomId,
        way: &str,
        params: &[&str],
    ) -> Result<Option<Found>, Refusal> {
        let Some((Ok(limit @ 1..), references @ ([_] | [_, _]))) =
            params.split_last().map(|(limit, rest)| (limit.parse::<usize>(), rest))
        else {
            return Ok(None);
        };
        match self.read_to_end(room).await {
            Err(it) if it.code == Code::Unavailable => self.is_partial = true,
            result => result?,
        }
        let mut points = Vec::new();
        for reference in references {
            points.push(
                match (names::parse_timestamp(reference), reference.strip_prefix("msgid=")) {
                    (Some(time), _) => Position::at(time)..Position::at(time) + MILLISECOND,
                    (_, Some(id)) => self.place(room, id).await?,
                    _ if (way, *reference) == ("LATEST", "*") => Position::ZERO..Position::ZERO,
                    _ => return Ok(None),
                },
            );
        }
        let (limit, by_time) = (limit.min(MAX_MESSAGES), !references[0].starts_with("msgid="));
        let newest = |positions, limit| Window { positions, forwards: false, limit };
        let oldest = |positions, limit| Window { positions, forwards: true, limit };
        let windows = match (way, &points[..]) {
            ("LATEST", [it]) => vec![newest(it.end..Position::MAX, limit)],
            ("AFTER", [it]) => vec![oldest(it.end..Position::MAX, limit)],
            ("BEFORE", [it]) => vec![newest(Position::ZERO..it.start, limit)],
            ("AROUND", [it]) => {
                vec![
                    newest(Position::ZERO..it.end, limit.div_ceil(2)),
                    oldest(it.end..Position::MAX, limit / 2),
                ]
            }
            ("BETWEEN", [from, to]) if from.start <= to.start => {
                vec![oldest(from.end..to.start, limit)]
            }
            ("BETWEEN", [from, to]) => vec![newest(to.end..from.start, limit)],
            _ => return Ok(None),
        };
        let (mut found, named) = (Found::default(), points.swap_remove(0));
        // A time names any message of its millisecond, so all but the first may be new to the client.
        if by_time && matches!(way, "LATEST" | "AFTER") {
            self.read(room, oldest(named.clone(), 1), true, &mut found).await?;
            let had = Some(self.edge).filter(|it| named.contains(it));
            found.messages.retain(|(it, counts)| !counts && Some(it.position) > had);
        }
        // The client names that line, and has yet to see the messages of its time.
        if by_time && way == "BEFORE" && self.borrowed.is_some_and(|it| named.contains(&it)) {
            self.read(room, oldest(named, 1), true, &mut found).await?;
            found.messages.iter_mut().for_each(|(_, counts)| *counts = false);
        }
        for window in windows {
            self.read(room, window, by_time, &mut found).await?;
        }
        found.messages.sort_by_key(|it| it.0.position);
        Ok(Some(found))
    }

    /// Has the node read what it may lack.
    pub async fn read_to_end(&self, room: RoomId) -> Result<(), Refusal> {
        self.call(page((room, self.channel), 1, &[("partial", json!(false))])).await.map(drop)
    }

    async fn place(&self, room: RoomId, line: &str) -> Result<Range<Position>, Refusal> {
        let message = Origin::parse(line).map_or(line.into(), |it| it.record().to_string());
        self.ask(Call::Locate { room: room.to_string(), message }).await
    }

    /// If the client goes on `by_time`, this reads past the limit to the end of a millisecond.
    async fn read(
        &self,
        room: RoomId,
        window: Window,
        by_time: bool,
        found: &mut Found,
    ) -> Result<(), Refusal> {
        let Window { positions, forwards, limit } = window;
        let start = if forwards { positions.start - 1 } else { positions.end };
        let (mut next, mut count, mut last) =
            (Some(start).filter(|_| !positions.is_empty()), 0, None);
        while next.is_some() {
            let from = (if forwards { "after" } else { "before" }, json!(next));
            let size = if count < limit { limit - count + 1 } else { MAX_MESSAGES };
            let page: Page = self.ask(page((room, self.channel), size, &[from])).await?;
            found.memory.push(self.reader.caller.lease(COPIES * base::codec::encoded_len(&page))?);
            let Page { mut messages, older, newer } = page;
            next = if forwards { newer } else { older };
            if !forwards {
                messages.reverse();
            }
            for message in messages {
                let is_tied = last.replace(message.position.0 / MILLISECOND) == last && by_time;
                if !positions.contains(&message.position) || count >= limit && !is_tied {
                    return Ok(());
                }
                found.messages.push((message, count < limit));
                count += 1;
            }
        }
        Ok(())
    }
}
