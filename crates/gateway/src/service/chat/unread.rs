//! Read marks, and the counts of what lies after them.

use std::collections::HashMap;

use anyhow::Result;
use base::Stamp;
use rooms::text::Mention;
use rooms::{AccountId, Error, Mark, RoomId};

use super::answer::Unread;
use super::dispatch::{Asker, Failure};
use super::engine::Engine;
use super::timeline::Query;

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

    /// Once the room has been read, finds the place here of a mark from another timeline.
    pub fn adopt_mark(&mut self, account: AccountId, room: RoomId) -> Result<()> {
        let mark = self.mark(account, room).filter(|it| it.timeline != self.timeline.born);
        match mark.filter(|_| self.driver.has_read(room)) {
            Some(mark) => self.set_mark(account, room, self.timeline.locate(room, mark, account)?),
            None => Ok(()),
        }
    }

    /// A message of this time has gone to the room's end. No mark may pass it off as read elsewhere.
    pub fn correct_marks(&mut self, room: RoomId, sent_at: Stamp) -> Result<()> {
        let wrong = |id| {
            Some((
                id,
                self.mark(id, room)
                    .filter(|it| it.timeline == self.timeline.born && sent_at < it.since)?
                    .position,
            ))
        };
        let wrong: Vec<_> = self.driver.joined(room).filter_map(wrong).collect();
        wrong.into_iter().try_for_each(|(account, position)| self.set_mark(account, room, position))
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
            let query = Query::mentioning(Mention::of(asker.account, &account.name));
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
