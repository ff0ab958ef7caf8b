//! All that is new in an account's rooms after a cursor.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Kept;
use client::{Code, Refusal};
use rooms::record::Amendment;
use rooms::{AccountId, Kind, RecordId, Request, RoomId};

use super::answer::{Deleted, Reacted, RoomUnread, Updates};
use super::dispatch::{Asker, Failure};
use super::engine::Engine;
use super::lines::{Aside, Unfinished};
use super::view::{MAX_BYTES, size};

/// One answer looks at so many numbers.
const MAX_POSTS: usize = 500;

/// The edits and reactions that an answer has told of. Each is told as it now stands, so once will do.
type Told = BTreeSet<(RecordId, AccountId, Option<String>)>;

/// When a client logged in, and which rooms it had then.
pub struct Login {
    pub at: Stamp,
    pub rooms: BTreeSet<RoomId>,
}

impl Engine {
    pub fn updates(
        &mut self,
        asker: &Asker,
        after: Option<u64>,
        live: Option<(&Login, Option<Unfinished>)>,
    ) -> Result<Updates, Failure> {
        let (login, unfinished) = (live.map(|it| it.0), live.and_then(|it| it.1));
        asker.may_read()?;
        // The cursor would pass the messages of a room that is missing from the list.
        if let (Some(_), Err(refusal)) = (after, self.check_caught_up(asker)) {
            return Err(Failure::Missing(Request::RefreshBackup.into(), refusal));
        }
        let rooms: Vec<_> = self.open_rooms(asker).collect();
        let last = self.timeline.number();
        let mut after = after.unwrap_or(last);
        let rebuilt = after != 0 && !self.timeline.has_given(after)?;
        if rebuilt || after == 0 {
            self.check_rebuilt(asker)?;
        }
        if !self.timeline.may_have_given(after)? {
            // A cursor of a lost file says nothing of what its client has.
            let is_own =
                |found, room: &_| anyhow::Ok(found || self.timeline.has_number(*room, after)?);
            if !rooms.iter().try_fold(false, is_own)? {
                after = 0;
            }
        } else if rebuilt && rooms.iter().any(|it| self.may_have_wavered(asker, *it)) {
            after = 0;
        }
        self.timeline.pass_all_but(&rooms, asker.account, after)?;
        let is_new = |number: Option<&u64>| *number.unwrap_or(&self.timeline.first) > after;
        let mut updates = Updates { cursor: last, rebuilt, ..Updates::default() };
        updates
            .rooms
            .extend(self.rooms_of(asker).filter(|room| is_new(self.room_changes.get(room))));
        let is_account_new = is_new(self.account_changes.get(&asker.account));
        updates.me = is_account_new || !updates.rooms.is_empty();

        let found;
        (found, updates.cursor) =
            self.timeline.news_for(asker.account, &rooms, after, MAX_POSTS)?;
        let (mut bytes, mut told) = (0, Told::new());
        for (number, room, row) in found {
            let kept = self.timeline.row(room, row)?;
            if let Some(login) = login.filter(|login| self.precedes(asker, &kept, login)) {
                // A join counts all before it as read.
                let is_unread = kept.message.post.body.content.amendment().is_none()
                    && (kept.position > Some(self.account(asker).mark(room))
                        || kept.message.sent_at >= login.at
                        || self.timeline.is_reviewed(&kept));
                updates.left_out.extend(is_unread.then_some(room));
                continue;
            }
            let joined = self.account(asker).rooms[&room].at;
            let arrival = self.timeline.arrival(room, asker.account, joined);
            updates.rebuilt |=
                number != kept.number && arrival.is_some_and(|it| kept.number <= it.closed);
            bytes += self.tell(asker, after, &kept, login.is_some(), &mut told, &mut updates)?;
            if let Some(deleted) = updates.deleted.last_mut().filter(|_| login.is_some())
                && deleted.id == kept.message.post.id
            {
                (deleted.later_lines, updates.unfinished) = self.later_lines(&kept, unfinished)?;
                bytes += deleted.later_lines.iter().map(size).sum::<usize>();
            }
            if bytes >= MAX_BYTES || updates.unfinished.is_some() {
                updates.cursor = number - u64::from(updates.unfinished.is_some());
                break;
            }
        }
        asker.charge(bytes);
        updates.more = updates.cursor < last;
        if rebuilt && updates.more {
            self.repeats.insert(asker.account, last);
        }
        updates.rebuilt |= Some(&after) < self.repeats.get(&asker.account);
        for room in rooms {
            let changed =
                self.timeline.room(room).number.max(self.tally(asker.account, room).marked);
            if changed > after || is_account_new {
                updates.unread.push(RoomUnread { room, counts: self.unread(asker, room)? });
            }
        }
        Ok(updates)
    }

    /// Whether writes that the file has lost may have hidden what it shows, or shown what it hides. A change that is
    /// read together with its undoing gets no number.
    fn may_have_wavered(&self, asker: &Asker, room: RoomId) -> bool {
        self.room_changes.contains_key(&room)
            && self.driver.room(asker.account, room).is_ok_and(|it| it.has_reversals())
    }

    /// History is numbered by its times, so a cursor must not pass those before all of it is there. And what
    /// an old file reads again must come in answers that say `rebuilt`.
    fn check_rebuilt(&self, asker: &Asker) -> Result<(), Refusal> {
        let is_read = |room| self.has_read(room) || self.driver.damaged().contains(&room);
        let problem =
            "the node is still reading your rooms; retry shortly, or start without a cursor";
        self.rooms_of(asker)
            .all(is_read)
            .then_some(())
            .ok_or_else(|| Refusal::new(Code::Unavailable, problem))
    }

    /// Whether the post came with its room's history or is shown again, and was sent before the `login` or the join.
    fn precedes(&self, asker: &Asker, kept: &Kept, login: &Login) -> bool {
        let joined = &self.account(asker).rooms[&kept.room];
        // What came with a request is delivered as that is accepted.
        let is_request = !login.rooms.contains(&kept.room) && joined.address.kind == Kind::Direct;
        let arrival = self.timeline.arrival(kept.room, asker.account, joined.at);
        let start = if kept.number <= self.timeline.room(kept.room).history_number {
            login.at.max(joined.at)
        } else if arrival.is_none_or(|it| kept.number <= it.backlog_end) {
            // The network had it by the join. One that came later is live, however slow its sender's clock.
            joined.at
        } else if kept.is_placed() && self.timeline.is_reviewed(kept) {
            login.at.max(joined.at)
        } else {
            return false;
        };
        kept.is_shown && !is_request && kept.message.published < start
    }

    /// Adds what the post means for the account, and returns the size of that.
    fn tell(
        &self,
        asker: &Asker,
        after: u64,
        kept: &Kept,
        in_lines: bool,
        told: &mut Told,
        updates: &mut Updates,
    ) -> Result<usize> {
        let (room, post) = (kept.room, &kept.message.post);
        let amendment = post.body.content.amendment();
        if !kept.is_shown && amendment.is_none() {
            updates.deleted.push(Deleted { room, id: post.id, later_lines: Vec::new() });
            return Ok(0);
        }
        let is_held_back = amendment.is_none() && !kept.is_placed();
        if is_held_back || (kept.is_shown && !self.is_news(asker, kept)) {
            return Ok(0);
        }
        let Some(Amendment { message, emoji, .. }) = amendment else {
            updates.rebuilt |= kept.position <= Some(self.timeline.room(room).dropped);
            return Ok(push(&mut updates.messages, self.view(asker, kept)?));
        };
        let target = self.visible(asker, room, message)?;
        let is_first = told.insert((message, post.author, emoji.map(Into::into)));
        Ok(match (target.filter(|_| is_first), emoji) {
            (None, _) => 0,
            // It comes among the messages, as it is now.
            (Some(target), None) if target.number > after && self.is_news(asker, &target) => 0,
            (Some(target), None) if in_lines => {
                push(&mut updates.asides, Aside::edit(post.id, self.view(asker, &target)?))
            }
            (Some(target), None) => push(&mut updates.edited, self.view(asker, &target)?),
            (Some(_), Some(emoji)) => {
                let standing = self.timeline.standing(room, message, post.author, Some(emoji))?;
                let reacted = Reacted {
                    room,
                    message: self.quote(asker, room, message)?,
                    account: post.author,
                    name: post.body.name.clone(),
                    emoji: emoji.into(),
                    on: standing.is_some(),
                    reactions: self.reactions(asker, room, message)?,
                };
                if !in_lines {
                    return Ok(push(&mut updates.reactions, reacted));
                }
                // A deletion names the lines of the records that give a reaction, and this one may take it back.
                let aside = standing.and_then(|it| Aside::reaction(it.message.post.id, reacted));
                aside.map_or(0, |it| push(&mut updates.asides, it))
            }
        })
    }

    /// What a room held before the account came is no news. Where the numbers cannot tell, as in history, the
    /// times do, with a margin for slow clocks.
    fn is_news(&self, asker: &Asker, kept: &Kept) -> bool {
        let account = self.account(asker);
        let joined = account.rooms[&kept.room].at;
        let arrival = self.timeline.arrival(kept.room, asker.account, joined);
        // A lost file's client may have been owed anything that stores took after the join.
        let slowness =
            if kept.number < self.timeline.born { mesh::MAX_BEHIND } else { Duration::ZERO };
        let latest = kept.message.published + mesh::MAX_AHEAD + slowness;
        let was_read_elsewhere = Some(kept.message.published)
            < self.timeline.imported(asker.account)
            && (kept.message.post.body.content.amendment().is_some()
                || kept.position <= Some(account.mark(kept.room)));
        !account.ignored.contains(&kept.message.post.author)
            && (arrival.is_some_and(|it| kept.number > it.number)
                || (latest.0.max(kept.position.unwrap_or(0)) >= joined.0 && !was_read_elsewhere))
    }
}

fn push<T: serde::Serialize>(list: &mut Vec<T>, item: T) -> usize {
    let bytes = size(&item);
    list.push(item);
    bytes
}
