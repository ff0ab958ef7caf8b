//! Moves read marks.

use anyhow::Result;
use chat_store::timeline::Direction;
use rooms::{Account, AccountId, ChannelId, Error, Mark, Position, RoomId};

use super::Unread;
use crate::answer;
use crate::asker::Asker;
use crate::failure::Failure;
use crate::messages::Placed;
use crate::model::Model;
use crate::notes::Heard;
use crate::view::View;

/// Of those that siblings have told of.
const MARKS_A_ROUND: usize = 64;

impl Unread {
    /// Without a `message`, all that the node has counts as read. The counts are those of the `channel`, if one is given.
    pub fn mark_read(
        &mut self,
        model: &mut Model,
        asker: &Asker,
        room: RoomId,
        channel: Option<ChannelId>,
        message: Option<&str>,
    ) -> Result<answer::Unread, Failure> {
        model.driver.room(asker.account, room)?;
        let position = match message {
            Some(name) => {
                View::new(model, asker).find_placed(room, name)?.position.ok_or(Error::NoMessage)?
            }
            None => model.messages.timeline.room(room).end,
        };
        if let Some(channel) = channel.filter(|_| model.driver.is_community(room)) {
            if self.mark_channel(model, asker.account, room, channel, position)? {
                model.messages.timeline.owes_sync = true;
                model.tell_mark(asker.account, room, Some(channel))?;
                model.tell_mark(asker.account, room, None)?;
            }
            let all = self.counts.by_channel(View::new(model, asker), room)?.channels;
            return Ok(all
                .into_iter()
                .find(|it| it.id == channel)
                .map(|it| it.counts)
                .unwrap_or_default());
        }
        if position > View::new(model, asker).account().mark(room) {
            self.set_mark(model, asker.account, room, position)?;
            model.tell_mark(asker.account, room, None)?;
            model.messages.timeline.owes_sync = true;
        }
        Ok(self.counts.count(View::new(model, asker), room)?)
    }

    /// Moves marks as far as siblings have, once their rooms have been read here, and again as the messages come
    /// that they name.
    pub fn follow_siblings(&mut self, model: &mut Model) -> Result<()> {
        let Model { driver, messages, notes, .. } = &mut *model;
        let is_due = |&((account, room, _), _): &((AccountId, RoomId, _), _), it: &mut Heard| {
            it.lacks.is_none_or(|(_, number)| number < messages.timeline.room(room).number)
                && driver.account(account).is_some_and(|it| it.rooms.contains_key(&room))
                && messages.has_read(driver, room)
                && !driver.is_catching_up(room)
        };
        for (key, mut heard) in
            Vec::from_iter(notes.marks.0.extract_if(.., is_due).take(MARKS_A_ROUND))
        {
            let (place @ (_, room, _), timeline) = (key.0, &model.messages.timeline);
            let number = timeline.room(room).number;
            let lacking = match heard.lacks {
                Some((tag, _)) if !timeline.has_tag(room, tag)? => Some(tag),
                _ => self.follow_mark(model, place, &heard.mark)?,
            };
            heard.lacks = lacking.map(|tag| (tag, number));
            model.notes.marks.0.extend(lacking.map(|_| (key, heard)));
        }
        Ok(())
    }

    /// Returns the tag of a message that the mark names, and the room lacks.
    fn follow_mark(
        &mut self,
        model: &mut Model,
        (account, room, channel): (AccountId, RoomId, Option<ChannelId>),
        mark: &Mark,
    ) -> Result<Option<[u8; 4]>> {
        let position = model.messages.timeline.locate(room, mark, account)?;
        if let Some(channel) = channel {
            self.mark_channel(model, account, room, channel, position)?;
        } else if model.driver.account(account).is_some_and(|it| position > it.mark(room)) {
            self.set_mark(model, account, room, position)?;
        }
        model.messages.timeline.first_lacking(room, mark)
    }

    pub(super) fn set_mark(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        position: Position,
    ) -> Result<()> {
        self.put_mark(model, account, room, position)?;
        self.counts.note_mark(account, room, model.messages.timeline.next_number());
        model.accounts.note_news([account]);
        Ok(())
    }

    /// The same, where no count changes.
    fn put_mark(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        position: Position,
    ) -> Result<()> {
        let mark = model.messages.timeline.mark(room, position, account)?;
        self.bounds.entry(room).and_modify(|it| *it = mark.since.max(*it));
        model.driver.mark_read(account, room, mark);
        Ok(())
    }

    /// Puts a new member's mark at `position`. The time of their join would not tell another timeline what was unread.
    pub(super) fn start_mark(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        position: Position,
    ) -> Result<()> {
        if mark(model, account, room).is_some() {
            return Ok(());
        }
        let (at, mut moves) =
            (model.driver.account(account).map_or(Position::ZERO, |it| it.mark(room)), false);
        let between = at.min(position) + 1..at.max(position) + 1;
        model.messages.timeline.walk(room, between, Direction::Newer, |_, author| {
            moves = author != account;
            !moves
        })?;
        match moves {
            true => self.set_mark(model, account, room, position)?,
            false => self.put_mark(model, account, room, position)?,
        }
        model.driver.save_account(account);
        model.notes.hurry();
        model.tell_mark(account, room, None)
    }

    /// Once the room has been read, finds the place here of a mark from another timeline.
    pub fn adopt_mark(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
    ) -> Result<()> {
        if let Some(mark) = mark(model, account, room)
            && model.messages.has_read(&model.driver, room)
            && !model.messages.timeline.has_made(room, mark)?
        {
            self.replace_mark(
                model,
                account,
                room,
                model.messages.timeline.locate(room, mark, account)?,
            )?;
        }
        Ok(())
    }

    /// What is placed now is unread for all, whatever the clocks say. No mark may pass it off as read elsewhere,
    /// nor may the time of a join.
    pub fn correct_marks(
        &mut self,
        model: &mut Model,
        room: RoomId,
        Placed { sent_at, end }: Placed,
    ) -> Result<()> {
        let is_after_all = self.bounds.get(&room).is_some_and(|it| sent_at > *it);
        if is_after_all || model.messages.timeline.room(room).end == end {
            return Ok(());
        }
        let members = model.driver.joined(room).filter_map(|it| model.driver.account(it));
        let bound =
            |it: &Account| it.marks.get(&room).map_or_else(|| it.mark(room).time(), |it| it.since);
        self.bounds.insert(room, members.map(bound).max().unwrap_or_default());
        for account in Vec::from_iter(model.driver.joined(room)) {
            let read = model.driver.account(account).map_or(Position::ZERO, |it| it.mark(room));
            match mark(model, account, room) {
                None if self.entries.contains_key(&(room, account)) => {}
                None if Position::at(sent_at) <= read => {
                    self.replace_mark(model, account, room, read.min(end))?
                }
                Some(mark)
                    if sent_at < mark.since && model.messages.timeline.has_made(room, mark)? =>
                {
                    self.set_mark(model, account, room, read)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Accounts have changed.
    pub fn forget_bounds(&mut self) {
        self.bounds = Default::default();
    }

    pub(super) fn replace_mark(
        &mut self,
        model: &mut Model,
        account: AccountId,
        room: RoomId,
        position: Position,
    ) -> Result<()> {
        model.driver.save_marks_soon();
        self.set_mark(model, account, room, position)
    }
}

pub(super) fn mark(model: &Model, account: AccountId, room: RoomId) -> Option<&Mark> {
    model.driver.account(account)?.marks.get(&room)
}
