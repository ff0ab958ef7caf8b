//! How people name rooms, accounts, messages and invitations where they type: by the start of an id.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;

use chat_store::timeline::Kept;
use client::{Code, Refusal, invalid};
use rooms::file::Piece;
use rooms::text::SHORT_ID as SHORT;
use rooms::{AccountId, Action, Error, MAX_ROOMS, RecordId, Request, RoomId};

use super::dispatch::{Asker, Failure};
use super::engine::Engine;

/// In bytes, so that a handle fits a nick in IRC, and the other a user's name.
const MAX_STEM: usize = 34;
const MAX_USER_STEM: usize = 23;

/// Such as `Ada-1f2e3d4c` or `李雷-1f2e3d4c`. It is safe in IRC, and calls take it for the id.
pub fn handle(name: &str, id: &impl Display) -> String {
    join(name, unicode_ident::is_xid_continue, MAX_STEM, id)
}

/// The same in ASCII.
pub fn user_name(name: &str, id: &impl Display) -> String {
    join(name, |it| it.is_ascii_alphanumeric(), MAX_USER_STEM, id)
}

fn join(name: &str, stays: fn(char) -> bool, max_stem: usize, id: &impl Display) -> String {
    let words = name.split(|it| !stays(it)).filter(|it| !it.is_empty());
    let mut stem = words.collect::<Vec<_>>().join("_");
    if !stem.starts_with(char::is_alphabetic) {
        stem.insert(0, 'x');
    }
    stem.truncate(stem.floor_char_boundary(max_stem));
    format!("{stem}-{:.SHORT$}", id.to_string())
}

/// The one of `known` whose id starts as `name` ends. Eight digits can be matched by trying keys, so
/// a name that fits two is refused.
pub fn find<T: Display + Ord>(
    what: &str,
    name: &str,
    known: impl Iterator<Item = T>,
) -> Result<T, Refusal> {
    let start = digits(name);
    let fits = |id: &T| start.len() >= SHORT && id.to_string().starts_with(&start);
    let mut found: BTreeSet<_> = known.filter(fits).collect();
    match found.pop_first() {
        Some(_) if !found.is_empty() => {
            Err(invalid(format!("that fits more than one {what}; give the whole id")))
        }
        Some(id) => Ok(id),
        None => {
            Err(Refusal::new(Code::NotFound, format!("you know no such {what}; give its whole id")))
        }
    }
}

fn digits(name: &str) -> String {
    name.rsplit(['-', '|']).next().unwrap_or_default().to_ascii_lowercase()
}

/// The room and the message of a link such as `http://NODE/#message=ROOM.MESSAGE`, or of its end.
fn link(name: &str) -> Option<(&str, &str)> {
    name.trim().rsplit('=').next()?.split_once('.')
}

pub fn linked_message(name: &str) -> Option<&str> {
    link(name).map(|(_, message)| message)
}

fn missing(room: RoomId) -> Failure {
    let refusal = Refusal::new(Code::NotFound, Error::<Refusal>::NoMessage.to_string());
    after_read(Request::In(room, Action::Refresh), refusal)
}

/// The node may yet have to `read` what it does not find.
fn after_read(read: Request, refusal: Refusal) -> Failure {
    match refusal.code {
        Code::NotFound => Failure::Missing(read.into(), refusal),
        _ => refusal.into(),
    }
}

impl Engine {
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
        let post = self.timeline.post(room, self.find_message(room, name)?)?;
        post.filter(Kept::is_placed).ok_or_else(|| missing(room))
    }

    /// What came before a post lies below the start of this, and what came after it from the end on.
    pub fn find_position(&self, room: RoomId, name: &str) -> Result<Range<u64>, Failure> {
        let post = self.timeline.post(room, self.find_message(room, name)?)?;
        let Kept { message, position, number, .. } = post.ok_or_else(|| missing(room))?;
        if message.post.body.content.amendment().is_none() {
            // One that was deleted before it came has no position, and would have stood at its time.
            let position = position.unwrap_or(message.sent_at.0);
            return Ok(position..position.saturating_add(1));
        }
        // An edit or a reaction was told at the end of the room. It may have had a new number since.
        let end = self.timeline.end_at(room, number)? + 1;
        Ok(end..end.min(message.sent_at.0))
    }

    /// One that the account's pages have.
    pub fn find_visible(&self, asker: &Asker, room: RoomId, name: &str) -> Result<Kept, Failure> {
        self.visible(asker, room, self.find_message(room, name)?)?.ok_or_else(|| missing(room))
    }

    /// A piece of a message's file, or with no `index` its preview.
    pub fn find_piece(
        &self,
        asker: &Asker,
        room: RoomId,
        name: &str,
        index: Option<usize>,
    ) -> Result<Piece, Failure> {
        let content = self.find_visible(asker, room, name)?.message.post.body.content;
        let piece =
            content.file().and_then(|it| index.map_or(it.preview, |at| it.pieces.get(at).copied()));
        Ok(piece
            .ok_or(Refusal::new(Code::NotFound, "that message has no file, or no such piece"))?)
    }

    pub fn find_room(&self, asker: &Asker, name: &str) -> Result<RoomId, Refusal> {
        let name = link(name).map_or(name, |(room, _)| room);
        let least = format!("{:0<32}", digits(name)).parse::<RoomId>();
        let next = least.into_iter().flat_map(|it| self.account(asker).rooms.range(it..));
        let next = next.map(|(id, _)| *id).filter(|it| asker.sees(*it)).take(2);
        find("room", name, next).or_else(|refusal| self.check_caught_up(asker).and(Err(refusal)))
    }

    /// Each once.
    pub fn find_rooms(&self, asker: &Asker, names: &[String]) -> Result<Vec<RoomId>, Refusal> {
        if names.len() > MAX_ROOMS {
            return Err(invalid(format!("name at most {MAX_ROOMS} rooms")));
        }
        let mut seen = BTreeSet::new();
        let rooms = names.iter().map(|name| self.find_room(asker, name));
        rooms.filter(|room| room.as_ref().map_or(true, |id| seen.insert(*id))).collect()
    }

    /// For an answer that rests on the account's being in no other room.
    pub fn check_caught_up(&self, asker: &Asker) -> Result<(), Refusal> {
        let problem = "the node is still reading your list of rooms; retry shortly";
        match self.account(asker).is_catching_up {
            true => Err(Refusal::new(Code::Unavailable, problem)),
            false => Ok(()),
        }
    }

    /// A short name must be that of somebody in the asker's rooms, or whom they ignore.
    pub fn find_account(&self, asker: &Asker, name: &str) -> Result<AccountId, Failure> {
        if let Ok(id) = name.parse() {
            return Ok(id);
        }
        let known_from = |least: AccountId| {
            let rooms = self.rooms_of(asker).flat_map(|it| self.driver.room(asker.account, it));
            let ignored = self.account(asker).ignored.range(least..).copied();
            rooms.flat_map(move |it| it.people_from(least).take(2)).chain(ignored.take(2))
        };
        let users = self.chat.users.lock();
        let mut named = users.iter().filter(|(_, it)| it.name.eq_ignore_ascii_case(name));
        let local = named.find(|(id, _)| known_from(**id).any(|it| it == **id)).map(|it| *it.0);
        drop(users);
        let least = format!("{:0<64}", digits(name)).parse();
        let found = find("account", name, least.into_iter().flat_map(known_from));
        if local.is_some_and(|it| found.as_ref().is_ok_and(|id| *id != it)) {
            return Err(invalid("that fits more than one account; give the whole id").into());
        }
        local.map_or(found, Ok).or_else(|refusal| {
            self.check_caught_up(asker)?;
            Err(after_read(Request::RefreshLogs, refusal))
        })
    }

    pub fn find_invitation(&self, asker: &Asker, name: &str) -> Result<RecordId, Failure> {
        let known = self.driver.answerable(asker.account);
        find("invitation", name, known).map_err(|it| after_read(Request::RefreshInbox, it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handle_is_plain_whatever_the_name_and_finds_only_an_id_that_has_no_double() {
        assert_eq!(handle("Ada :Love\r\nlace", &"1f2e3d4c5b"), "Ada_Love_lace-1f2e3d4c");
        assert_eq!(handle("ボ\u{202e}ブ", &"1f2e3d4c5b"), "ボ_ブ-1f2e3d4c");
        assert_eq!(handle(&"李".repeat(64), &"1f2e3d4c5b").len(), 42);
        assert_eq!(handle("लक्ष्मी น้ำ", &"1f2e3d4c5b"), "लक्ष्मी_น้ำ-1f2e3d4c");
        assert_eq!(user_name("ボブ", &"1f2e3d4c5b"), "x-1f2e3d4c");
        assert_eq!(user_name(&"a".repeat(64), &"1f2e3d4c5b").len(), 32);
        let find = |name| find("id", name, ["1f2e3d4c00", "1f2e3d4c11", "abcdef0122"].into_iter());
        assert_eq!(find("&Ada-ABCDEF01").ok(), Some("abcdef0122"));
        assert_eq!(find("1f2e3d4c1").ok(), Some("1f2e3d4c11"));
        assert_eq!(find("Ada-1f2e3d4c").unwrap_err().code, Code::Invalid);
        assert_eq!(find("abc").unwrap_err().code, Code::NotFound);
    }
}
