//! Read marks, and the counts of what lies after them.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::{Direction, Query};
use rooms::{AccountId, Entered, Error, Kind, Mark, RoomId};

use super::answer::Unread;
use super::dispatch::{Asker, Failure};
use super::engine::Engine;

/// Counting stops here, which bounds what one room can cost.
pub const MAX_UNREAD: u32 = 999;

/// One account's, by room. They are dropped whenever the account changes.
pub type Tallies = HashMap<RoomId, Tally>;

/// The last count, which the next goes on from while the room only grows.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    counts: Unread,
    /// The room's, as it was counted.
    revision: u64,
    end: u64,
    /// The timeline's number at which the mark last moved.
    pub marked: u64,
}

impl Engine {
    /// Without a `message`, all that the node has counts as read.
    pub fn mark_read(
        &mut self,
        asker: &Asker,
        room: RoomId,
        message: Option<&str>,
    ) -> Result<Unread, Failure> {
        self.driver.room(asker.account, room)?;
        let position = match message {
            Some(name) => self.find_placed(room, name)?.position.ok_or(Error::NoMessage)?,
            None => self.timeline.room(room).end,
        };
        if position > self.account(asker).mark(room) {
            self.set_mark(asker.account, room, position)?;
            self.timeline.must_sync = true;
        }
        Ok(self.unread(asker, room)?)
    }

    fn set_mark(&mut self, account: AccountId, room: RoomId, position: u64) -> Result<()> {
        self.driver.mark_read(account, room, self.timeline.mark(room, position, account)?);
        let tally = self.tallies.entry(account).or_default().entry(room).or_default();
        tally.marked = self.timeline.next_number();
        self.accounts_with_news.insert(account);
        Ok(())
    }

    /// The node has read the room to its end.
    pub fn on_read(&mut self, room: RoomId, entered: Option<Entered>) -> Result<()> {
        let entered = entered.filter(|_| !self.timeline.room(room).has_history);
        let (entrants, news) = entered.map(|it| (it.accounts, it.news)).unwrap_or_default();
        let places = self.timeline.take_for_news(room, &news)?;
        let end = self.timeline.room(room).end;
        let start = |account| {
            let unread = places.iter().filter(|(_, author)| *author != account);
            unread.map(|(position, _)| position.saturating_sub(1)).min().unwrap_or(end)
        };
        self.timeline.end_history(room)?;
        for account in Vec::from_iter(self.driver.joined(room)) {
            self.lower_floor(account, room, start(account))?;
            if entrants.contains(&account) {
                self.start_mark(account, room, start(account))?;
            }
        }
        self.place(room)?;
        let first_number = self.timeline.first_number(room, &news)?;
        for account in Vec::from_iter(self.driver.joined(room)) {
            self.arrive(account, room)?;
            first_number
                .into_iter()
                .try_for_each(|it| self.timeline.arrive_before(room, account, it))?;
            self.adopt_mark(account, room)?;
        }
        Ok(())
    }

    /// A join is about to be answered, which was asked for at that `time` and `number`. Returns whether the
    /// room must first be read to its end, since the node may lack some of what it had by then. It lacks none
    /// if it `has_looked` just before.
    pub fn on_join(
        &mut self,
        account: AccountId,
        room: RoomId,
        asked: (Stamp, u64),
        has_looked: bool,
    ) -> Result<bool> {
        self.timeline.must_sync = true;
        let Some(at) = self.joined_since(account, room, asked).filter(|_| !has_looked) else {
            return Ok(false);
        };
        let end = self.timeline.end_at(room, asked.1)?;
        if at.0 < end {
            self.start_mark(account, room, end)?;
        }
        Ok(true)
    }

    /// The account has just changed. If a join has looked at its room first, all since is news. The backup can
    /// tell of that join before its answer does.
    pub fn arrive_at_looks(&mut self, account: AccountId) -> Result<()> {
        let looks = BTreeSet::from_iter(self.pending.values().filter_map(|it| it.look_of(account)));
        for (room, asked @ (_, number)) in looks {
            if self.joined_since(account, room, asked).is_some()
                && self.backlogs.remove(&(room, account))
            {
                let end = self.timeline.end_at(room, number)?;
                self.start_mark(account, room, end)?;
                self.notify_from(account, room, number, end)?;
                self.timeline.arrive_at(room, account, number)?;
            }
        }
        Ok(())
    }

    /// The time of the account's join, if that has come since, to a room that the node had by then.
    fn joined_since(
        &self,
        account: AccountId,
        room: RoomId,
        (time, number): (Stamp, u64),
    ) -> Option<Stamp> {
        let at = self.driver.account(account)?.rooms.get(&room)?.at;
        let arrival = self.timeline.arrival(room, account, at)?;
        let had_room = self.timeline.room(room).history_number <= number;
        (had_room && at >= time && arrival.number >= number).then_some(at)
    }

    /// Once a join is answered and the room's backlog placed, all that comes is unread, whatever its time.
    pub fn end_entry(&mut self, account: AccountId, room: RoomId) {
        let is_awaited = |it| self.pending.contains_key(it);
        if !self.entries.get(&(room, account)).is_some_and(is_awaited)
            && !self.driver.is_catching_up(room)
            && !self.timeline.unplaced.contains(&room)
        {
            self.entries.remove(&(room, account));
        }
    }

    /// Puts a new member's mark at `position`, unless the time of their join comes to the same.
    fn start_mark(&mut self, account: AccountId, room: RoomId, position: u64) -> Result<()> {
        let (at, mut differs) = (self.driver.account(account).map_or(0, |it| it.mark(room)), false);
        let between = at.min(position) + 1..at.max(position) + 1;
        self.timeline.walk(room, between, Direction::Newer, |_, author| {
            differs = author != account;
            !differs
        })?;
        match self.mark(account, room) {
            None if differs => self.replace_mark(account, room, position),
            _ => Ok(()),
        }
    }

    /// Once the node has the room's history, notes where an account that has joined it came in.
    pub fn arrive(&mut self, account: AccountId, room: RoomId) -> Result<()> {
        let joined = self.driver.account(account).and_then(|it| it.rooms.get(&room));
        let Some(at) = joined.map(|it| it.at).filter(|_| self.timeline.room(room).has_history)
        else {
            return Ok(());
        };
        if self.timeline.arrival(room, account, at).is_some() {
            return Ok(());
        }
        self.timeline.arrive(room, account, at)?;
        self.backlogs.insert((room, account));
        match self.mark(account, room) {
            None if let Some(unread) = self.timeline.first_retried(room, at)? => {
                self.replace_mark(account, room, unread.saturating_sub(1).min(at.0))
            }
            // 0.3.0 named a file by its birth, and left a mark from before a later join in place.
            Some(mark) if mark.timeline == self.timeline.born && mark.position < at.0 => {
                self.replace_mark(account, room, self.timeline.room(room).end.min(at.0))
            }
            _ => Ok(()),
        }
    }

    /// All of a direct room is written to the one who accepts it. If the other is on this node, it has had
    /// its numbers already.
    pub fn hand_over_requests(&mut self, id: AccountId) -> Result<()> {
        let rooms = self.driver.account(id).into_iter().flat_map(|it| &it.rooms);
        let accepted = rooms.filter(|&(&room, joined)| {
            joined.address.kind == Kind::Direct
                && self.timeline.room(room).has_history
                && self.timeline.arrival(room, id, joined.at).is_none()
                && self.mark(id, room).is_none()
        });
        for room in Vec::from_iter(accepted.map(|it| *it.0)) {
            self.arrive(id, room)?;
            self.timeline.pass(room, id, 0)?;
            self.timeline.make_up(room, id)?;
        }
        Ok(())
    }

    pub fn arrive_in_all(&mut self, account: AccountId) -> Result<()> {
        let rooms = self.driver.account(account).into_iter().flat_map(|it| it.rooms.keys());
        let rooms = Vec::from_iter(rooms.copied());
        self.timeline.close_all_but(&rooms, account)?;
        rooms.into_iter().try_for_each(|room| {
            self.arrive(account, room)?;
            self.make_up(account, room)
        })
    }

    /// Notes when the room closes to the account. Once it opens, gives that what its cursors have passed.
    pub fn make_up(&mut self, account: AccountId, room: RoomId) -> Result<()> {
        match self.driver.room(account, room) {
            Ok(_) => self.timeline.make_up(room, account),
            Err(_) => self.timeline.close(room, account),
        }
    }

    /// Once the room has been read, finds the place here of a mark from another timeline.
    pub fn adopt_mark(&mut self, account: AccountId, room: RoomId) -> Result<()> {
        if let Some(mark) = self.mark(account, room)
            && self.has_read(room)
            && !self.timeline.has_made(room, mark)?
        {
            self.replace_mark(account, room, self.timeline.locate(room, mark, account)?)?;
        }
        Ok(())
    }

    /// A message of this time has gone after the room's former `end`. No mark may pass it off as read
    /// elsewhere, nor may the time of a join.
    pub fn correct_marks(&mut self, room: RoomId, sent_at: Stamp, end: u64) -> Result<()> {
        if self.timeline.room(room).end == end {
            return Ok(());
        }
        for account in Vec::from_iter(self.driver.joined(room)) {
            let read = self.driver.account(account).map_or(0, |it| it.mark(room));
            match self.mark(account, room) {
                None if self.entries.contains_key(&(room, account)) => {}
                None if sent_at.0 <= read => self.replace_mark(account, room, read.min(end))?,
                Some(mark) if sent_at < mark.since && self.timeline.has_made(room, mark)? => {
                    self.set_mark(account, room, read)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn replace_mark(&mut self, account: AccountId, room: RoomId, position: u64) -> Result<()> {
        self.driver.save_marks_soon();
        self.set_mark(account, room, position)
    }

    fn mark(&self, account: AccountId, room: RoomId) -> Option<&Mark> {
        self.driver.account(account)?.marks.get(&room)
    }

    pub fn unread(&mut self, asker: &Asker, id: RoomId) -> Result<Unread> {
        let (account, room) = (self.account(asker), self.timeline.room(id));
        let none = Unread { read: account.mark(id), ..Unread::default() };
        if self.driver.room(asker.account, id).is_err() {
            return Ok(none);
        }
        let last = self.tally(asker.account, id);
        let (mut counts, counted) =
            match (last.counts.read, last.revision) == (none.read, room.revision) {
                true => (last.counts, last.end.max(none.read)),
                false => (none, none.read),
            };
        if counted < room.end {
            let except: Vec<_> = account.ignored.iter().copied().chain([asker.account]).collect();
            counts.unread +=
                self.timeline.count(id, counted, &except, MAX_UNREAD - counts.unread)?;
            let query = Query::mentioning(self.answers_to(asker.account));
            self.timeline.search(id, &query, counted + 1..u64::MAX, |_, author| {
                counts.mentions =
                    MAX_UNREAD.min(counts.mentions + u32::from(!except.contains(&author)));
                counts.mentions < MAX_UNREAD
            })?;
        }
        let tally = Tally { counts, revision: room.revision, end: room.end, ..last };
        self.tallies.entry(asker.account).or_default().insert(id, tally);
        Ok(counts)
    }

    pub fn tally(&self, account: AccountId, room: RoomId) -> Tally {
        self.tallies.get(&account).and_then(|it| it.get(&room)).copied().unwrap_or_default()
    }
}
