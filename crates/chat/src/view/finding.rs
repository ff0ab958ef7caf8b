//! Finds the rooms, accounts, messages and invitations that a call names.

use std::collections::BTreeSet;
use std::ops::Range;

use chat_store::timeline::Kept;
use client::{Code, Refusal, invalid};
use rooms::file::{File, Piece};
use rooms::{AccountId, Action, Error, MAX_ROOMS, Position, RecordId, Request, RoomId};

use super::View;
use crate::attachment::Located;
use crate::failure::Failure;
use crate::names::{digits, find, link, linked_message};

pub(super) fn missing(room: RoomId, what: Error<Refusal>) -> Failure {
    let refusal = Refusal::new(Code::NotFound, what.to_string());
    after_read(Request::In(room, Action::Refresh), refusal)
}

/// The node may yet have to `read` what it does not find.
fn after_read(read: Request, refusal: Refusal) -> Failure {
    match refusal.code {
        Code::NotFound => Failure::Missing(read.into(), refusal),
        _ => refusal.into(),
    }
}

impl View<'_> {
    /// A whole id is not looked up, since the node may be about to read its message.
    pub fn find_message(&self, room: RoomId, name: &str) -> Result<RecordId, Failure> {
        let name = linked_message(name).unwrap_or(name);
        match name.parse() {
            Ok(id) => Ok(id),
            Err(_) => {
                let known = self.timeline.ids_from(room, &digits(name))?;
                find("message", name, known.into_iter())
                    .map_err(|it| after_read(Request::In(room, Action::Refresh), it))
            }
        }
    }

    /// A message that the room shows, or has shown.
    pub fn find_placed(&self, room: RoomId, name: &str) -> Result<Kept, Failure> {
        let kept = Some(self.find_kept(room, name)?);
        kept.filter(Kept::is_placed).ok_or_else(|| missing(room, Error::NoMessage))
    }

    /// A message, though it may have been deleted, even before the node read it.
    pub fn find_kept(&self, room: RoomId, name: &str) -> Result<Kept, Failure> {
        let post = self.timeline.leading(room, self.find_message(room, name)?)?;
        post.filter(|it| it.message.post.body.content.amendment().is_none())
            .ok_or_else(|| missing(room, Error::NoMessage))
    }

    /// What came before a post lies below the start of this, and what came after it from the end on.
    pub fn find_position(&self, room: RoomId, name: &str) -> Result<Range<Position>, Failure> {
        let post = self.timeline.leading(room, self.find_message(room, name)?)?;
        let Kept { message, position, number, .. } =
            post.ok_or_else(|| missing(room, Error::NoMessage))?;
        if message.post.body.content.amendment().is_none() {
            // One that was deleted before it came has no position, and would have stood at its time.
            let position = position.unwrap_or(Position::at(message.sent_at));
            return Ok(position..position + 1);
        }
        // An edit or a reaction was told at the end of the room. It may have had a new number since.
        let end = self.timeline.end_at(room, number)? + 1;
        Ok(end..end.min(Position::at(message.sent_at)))
    }

    /// One that the account's pages have.
    pub fn find_visible(&self, room: RoomId, name: &str) -> Result<Kept, Failure> {
        self.visible(room, self.find_message(room, name)?)?
            .ok_or_else(|| missing(room, Error::NoMessage))
    }

    /// A piece of a message's file, or with no `index` its preview.
    pub fn find_piece(
        &self,
        room: RoomId,
        name: &str,
        index: Option<usize>,
    ) -> Result<Located, Failure> {
        let post = self.find_visible(room, name)?.message.post;
        let locate = |file: &File| {
            // A preview is a file of one piece.
            let (pieces, at) = index.map_or((file.preview.as_slice(), 0), |at| (&file.pieces, at));
            let sum = |pieces: &[Piece]| pieces.iter().map(|it| u64::from(it.size)).sum();
            let piece = pieces.get(at)?.to_string();
            Some(Located { piece, message: post.id, size: sum(pieces), offset: sum(&pieces[..at]) })
        };
        Ok(post
            .body
            .content
            .file()
            .and_then(locate)
            .ok_or(Refusal::new(Code::NotFound, "that message has no file, or no such piece"))?)
    }

    pub fn find_room(&self, name: &str) -> Result<RoomId, Refusal> {
        let name = link(name).map_or(name, |(room, _)| room);
        let least = format!("{:0<32}", digits(name)).parse::<RoomId>();
        let next = least.into_iter().flat_map(|it| self.account().rooms.range(it..));
        let next = next.map(|(id, _)| *id).filter(|it| self.asker.sees(*it)).take(2);
        find("room", name, next).or_else(|refusal| self.check_caught_up().and(Err(refusal)))
    }

    /// Each once.
    pub fn find_rooms(&self, names: &[String]) -> Result<Vec<RoomId>, Refusal> {
        if names.len() > MAX_ROOMS {
            return Err(invalid(format!("name at most {MAX_ROOMS} rooms")));
        }
        let mut seen = BTreeSet::new();
        let rooms = names.iter().map(|name| self.find_room(name));
        rooms.filter(|room| room.as_ref().map_or(true, |id| seen.insert(*id))).collect()
    }

    /// For an answer that rests on the account's being in no other room.
    pub fn check_caught_up(&self) -> Result<(), Refusal> {
        let problem = "the node is still reading your list of rooms; retry shortly";
        match self.account().is_catching_up {
            true => Err(Refusal::new(Code::Unavailable, problem)),
            false => Ok(()),
        }
    }

    /// A short name must be that of somebody in the asker's rooms, or whom they ignore.
    pub fn find_account(&self, name: &str) -> Result<AccountId, Failure> {
        if let Ok(id) = name.parse() {
            return Ok(id);
        }
        let known_from = |least: AccountId| {
            let rooms = self.rooms().flat_map(|it| self.driver.room(self.asker.account, it));
            let ignored = self.account().ignored.range(least..).copied();
            rooms.flat_map(move |it| it.people_from(least).take(2)).chain(ignored.take(2))
        };
        let local = self.accounts.named(name).find(|id| known_from(*id).any(|it| it == *id));
        let least = format!("{:0<64}", digits(name)).parse();
        let found = find("account", name, least.into_iter().flat_map(known_from));
        if local.is_some_and(|it| found.as_ref().is_ok_and(|id| *id != it)) {
            return Err(invalid("that fits more than one account; give the whole id").into());
        }
        local.map_or(found, Ok).or_else(|refusal| {
            self.check_caught_up()?;
            Err(after_read(Request::RefreshLogs, refusal))
        })
    }

    pub fn find_invitation(&self, name: &str) -> Result<RecordId, Failure> {
        let known = self.driver.answerable(self.asker.account);
        find("invitation", name, known).map_err(|it| after_read(Request::RefreshInbox, it))
    }
}
