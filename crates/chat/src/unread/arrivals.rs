//! Where an account has come into a room: what lies before that is history, and the rest is news.

use std::collections::BTreeSet;

use anyhow::Result;
use base::Stamp;
use rooms::{AccountId, Entered, Kind, Number, Position, RecordId, RoomId};

use super::Unread;
use super::marks::mark;
use crate::model::Model;

const MARKS_A_PART: usize = 16;

/// When a call was made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asked {
    pub time: Stamp,
    /// The timeline's.
    pub number: Number,
}

/// How a room's history has ended.
pub struct History {
    /// For each member, the position after which all is news.
    pub ends: Vec<(AccountId, Position)>,
    /// The posts that came while it was read.
    news: BTreeSet<RecordId>,
}

impl Unread {
    /// The node has read the room to its end. Its members [arrive](Self::arrive_after) once it has been placed.
    pub fn end_history(
        &mut self,
        model: &mut Model,
        room: RoomId,
        entered: Option<Entered>,
    ) -> Result<History> {
        let timeline = &mut model.messages.timeline;
        let entered = entered.filter(|_| !timeline.room(room).has_history);
        let (entrants, news) = entered.map(|it| (it.accounts, it.news)).unwrap_or_default();
        let news = timeline.new_among(room, &news)?;
        let places = timeline.take_for_news(room, &news)?;
        let end = timeline.room(room).end;
        let end_for = |account| {
            let unread = places.iter().filter(|(_, author)| *author != account);
            unread.map(|(position, _)| *position - 1).min().unwrap_or(end)
        };
        timeline.end_history(room)?;
        let ends = Vec::from_iter(model.driver.joined(room).map(|it| (it, end_for(it))));
        for &(account, end) in ends.iter().filter(|it| entrants.contains(&it.0)) {
            self.start_mark(model, account, room, end)?;
        }
        Ok(History { ends, news })
    }

    pub fn arrive_after(
        &mut self,
        model: &mut Model,
        room: RoomId,
        history: History,
    ) -> Result<()> {
        let first_number = model.messages.timeline.first_number(room, &history.news)?;
        for (account, _) in history.ends {
            self.arrive(model, account, room)?;
            if let Some(number) = first_number {
                model.messages.timeline.arrive_before(room, account, number)?;
            }
        }
        self.adopt_marks(model, room)
    }

    /// [Adopts](Self::adopt_mark) the next few marks of the room's members. It stays busy until all are placed.
    pub fn adopt_marks(&mut self, model: &mut Model, room: RoomId) -> Result<()> {
        if !model.messages.has_read(&model.driver, room) {
            return Ok(());
        }
        let mut rest = self.unadopted.remove(&room).unwrap_or_default();
        if rest.is_empty() {
            rest.extend(model.driver.joined(room).filter(|it| mark(model, *it, room).is_some()));
            // Marks that are close in time share their digests.
            rest.sort_by_cached_key(|it| mark(model, *it, room).map(|it| it.since));
        }
        for account in rest.split_off(rest.len().saturating_sub(MARKS_A_PART)) {
            self.adopt_mark(model, account, room)?;
        }
        if !rest.is_empty() {
            model.messages.go_on_placing(room);
            self.unadopted.insert(room, rest);
        }
        Ok(())
    }

    /// The account has come with a mark, which its room may be too busy for now.
    pub fn adopt_mark_soon(
        &mut self,
        model: &mut Model,
        id: AccountId,
        room: RoomId,
    ) -> Result<()> {
        self.unadopted.get_mut(&room).into_iter().for_each(|rest| rest.push(id));
        self.adopt_mark(model, id, room)
    }

    /// The node has dropped it.
    pub fn forget_room(&mut self, room: RoomId) {
        self.unadopted.remove(&room);
        self.judged.remove(&room);
        self.counts.forget_room(room);
    }

    /// A join is about to be answered, which was asked for then. Returns whether the
    /// room must first be read to its end, since the node may lack some of what it had by then. It lacks none
    /// if it `has_looked` just before.
    pub fn on_join(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        asked: Asked,
        has_looked: bool,
    ) -> Result<bool> {
        model.messages.timeline.must_sync = true;
        let Some(at) = joined_since(model, account, room, asked).filter(|_| !has_looked) else {
            return Ok(false);
        };
        let end = model.messages.timeline.end_at(room, asked.number)?;
        if Position::at(at) < end {
            self.start_mark(model, account, room, end)?;
        }
        Ok(true)
    }

    /// The account has just changed, and a join of its has looked at the room. If that has succeeded, all since is
    /// news, and this returns the room's end at the look. The backup can tell of a join before its answer does.
    pub fn arrive_at_look(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        asked: Asked,
    ) -> Result<Option<Position>> {
        if joined_since(model, account, room, asked).is_none()
            || !self.backlogs.remove(&(room, account))
        {
            return Ok(None);
        }
        let end = model.messages.timeline.end_at(room, asked.number)?;
        self.start_mark(model, account, room, end)?;
        model.messages.timeline.arrive_at(room, account, asked.number)?;
        Ok(Some(end))
    }

    /// A join awaits the read with this number.
    pub fn begin_entry(&mut self, account: AccountId, room: RoomId, read: u64) {
        self.entries.insert((room, account), Some(read));
        self.backlogs.insert((room, account));
    }

    /// That join is answered.
    pub fn end_entry(&mut self, model: &Model, account: AccountId, room: RoomId, read: u64) {
        if let Some(awaited) = self.entries.get_mut(&(room, account)) {
            awaited.take_if(|it| *it == read);
        }
        self.close_entries(model);
    }

    /// Once a join is answered and the room's backlog placed, all that comes is unread, whatever its time.
    fn close_entries(&mut self, Model { driver, messages, .. }: &Model) {
        self.entries.retain(|(room, _), awaited| {
            awaited.is_some()
                || driver.is_catching_up(*room)
                || messages.timeline.unplaced.contains(room)
        });
    }

    /// After the engine has taken in all that the driver had.
    pub fn follow_backlogs(&mut self, model: &mut Model) {
        self.close_entries(model);
        self.backlogs.retain(|&(room, account)| {
            model.messages.timeline.extend_backlog(room, account);
            // A stream can be late and not know it, which only a join's own read shows.
            self.entries.get(&(room, account)).is_some_and(Option::is_some)
                || model.driver.is_catching_up(room)
                || model.messages.is_placing(room)
        });
    }

    /// Once the node has the room's history, notes where an account that has joined it came in.
    fn arrive(&mut self, model: &mut Model, account: AccountId, room: RoomId) -> Result<()> {
        let joined = model.driver.account(account).and_then(|it| it.rooms.get(&room));
        let Some(at) =
            joined.map(|it| it.at).filter(|_| model.messages.timeline.room(room).has_history)
        else {
            return Ok(());
        };
        if model.messages.timeline.arrival(room, account, at).is_some() {
            return Ok(());
        }
        model.messages.timeline.arrive(room, account, at)?;
        self.backlogs.insert((room, account));
        match mark(model, account, room) {
            None if let Some(unread) = model.messages.timeline.first_retried(room, at)? => {
                self.replace_mark(model, account, room, (unread - 1).min(Position::at(at)))
            }
            // 0.3.0 named a file by its birth, and left a mark from before a later join in place.
            Some(mark)
                if mark.timeline == model.messages.timeline.born
                    && mark.position < Position::at(at) =>
            {
                self.replace_mark(
                    model,
                    account,
                    room,
                    model.messages.timeline.room(room).end.min(Position::at(at)),
                )
            }
            _ => Ok(()),
        }
    }

    /// All of a direct room is written to the one who accepts it. If the other is on this node, it has had
    /// its numbers already.
    pub fn hand_over_requests(&mut self, model: &mut Model, id: AccountId) -> Result<()> {
        let rooms = model.driver.account(id).into_iter().flat_map(|it| &it.rooms);
        let accepted = rooms.filter(|&(&room, joined)| {
            joined.address.kind == Kind::Direct
                && model.messages.timeline.room(room).has_history
                && model.messages.timeline.arrival(room, id, joined.at).is_none()
                && mark(model, id, room).is_none()
        });
        for room in Vec::from_iter(accepted.map(|it| *it.0)) {
            self.arrive(model, id, room)?;
            model.messages.timeline.pass(room, id, Number::ZERO)?;
            model.messages.timeline.make_up(room, id)?;
        }
        Ok(())
    }

    /// The room has changed. If that was by more than presences, it may have closed or opened to any member.
    pub fn follow_roster(&mut self, model: &mut Model, room: RoomId) -> Result<()> {
        let judged = model.driver.judged(room);
        if self.judged.insert(room, judged) == Some(judged) {
            return Ok(());
        }
        let accounts = Vec::from_iter(model.driver.joined(room));
        accounts.into_iter().try_for_each(|account| make_up(model, account, room))
    }

    pub fn arrive_in_all(&mut self, model: &mut Model, account: AccountId) -> Result<()> {
        let rooms = model.driver.account(account).into_iter().flat_map(|it| it.rooms.keys());
        let rooms = Vec::from_iter(rooms.copied());
        // Its list may lack rooms until then, and no cursor of its moves. Each would be owed all that came meanwhile.
        if model.driver.account(account).is_none_or(|it| !it.is_catching_up) {
            model.messages.timeline.close_all_but(&rooms, account)?;
        }
        rooms.into_iter().try_for_each(|room| {
            self.arrive(model, account, room)?;
            make_up(model, account, room)
        })
    }
}

/// The time of the account's join, if that has come since, to a room that the node had by then.
fn joined_since(
    model: &Model,
    account: AccountId,
    room: RoomId,
    Asked { time, number }: Asked,
) -> Option<Stamp> {
    let at = model.driver.account(account)?.rooms.get(&room)?.at;
    let arrival = model.messages.timeline.arrival(room, account, at)?;
    let had_room = model.messages.timeline.room(room).history_number <= number;
    (had_room && at >= time && arrival.number >= number).then_some(at)
}

/// Notes when the room closes to the account. Once it opens, gives that what its cursors have passed.
fn make_up(model: &mut Model, account: AccountId, room: RoomId) -> Result<()> {
    match model.driver.room(account, room) {
        Ok(_) => model.messages.timeline.make_up(room, account),
        Err(_) => model.messages.timeline.close(room, account),
    }
}
