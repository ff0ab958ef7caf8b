//! The calls that only look.

use base::Stamp;
use client::Refusal;
use rooms::{Account, Message, RecordId, RoomId, Standing};

use super::answer::{self, Deleted, Invitation, Me, Members, Page, Person, Updates};
use super::dispatch::{Asker, Failure};
use super::engine::Engine;
use crate::service::invalid;
use crate::service::mailbox::MESSAGE_OVERHEAD;
use crate::service::usage::Kind;

const USUAL_PAGE: usize = 50;
/// An answer stops growing at this many bytes of messages, so that as JSON it fits a WebSocket's message.
const MAX_BYTES: usize = 96 << 10;
const MAX_PEOPLE: usize = 1000;

fn size(message: &Message) -> usize {
    MESSAGE_OVERHEAD + message.post.bytes.len()
}

impl Asker {
    /// What comes from this node's disk counts in the user's quota, and not in the node's allowance.
    fn charge(&self, bytes: usize) {
        self.user.usage.add_shared(bytes, usize::MAX);
    }

    fn may_read(&self) -> Result<(), Refusal> {
        self.user.check().and_then(|()| self.user.usage.check(Kind::Read))
    }
}

impl Engine {
    pub fn account(&self, asker: &Asker) -> &Account {
        self.driver.account(asker.account).expect("a call begins with an account")
    }

    /// Those on the account's list that its token may use.
    pub fn rooms_of(&self, asker: &Asker) -> impl Iterator<Item = RoomId> {
        let allowed = asker.user.device.as_ref().and_then(|device| device.rooms.as_ref());
        self.account(asker)
            .rooms
            .keys()
            .copied()
            .filter(move |it| allowed.is_none_or(|all| all.contains(it)))
    }

    pub fn me(&self, asker: &Asker) -> Me {
        let (account, device) = (self.account(asker), asker.user.device.as_ref());
        let sees_all = device.is_none_or(|it| it.rooms.is_none());
        let invitations = self.driver.invitations(asker.account).map(|(it, _)| Invitation {
            id: it.id,
            from: it.author,
            from_name: it.body.from_name,
            kind: it.body.address.kind,
            room_name: it.body.room_name,
        });
        Me {
            account: asker.account,
            name: account.name.clone(),
            rooms: self.rooms_of(asker).map(|room| self.summary(account, room)).collect(),
            invitations: invitations.filter(|_| sees_all).collect(),
            ignored: account.ignored.iter().copied().filter(|_| sees_all).collect(),
            device: device.map(Into::into),
            is_admin: asker.user.is_admin,
            catching_up: account.is_catching_up,
            cursor: self.timeline.number(),
        }
    }

    fn summary(&self, account: &Account, id: RoomId) -> answer::Room {
        let (me, joined) = (account.id(), &account.rooms[&id]);
        let (room, standing) = (self.driver.room(me, id).ok(), self.driver.standing(me, id));
        let about = room.and_then(|room| room.about());
        let peer =
            joined.address.peer.map(|peer| if peer == me { joined.address.founder } else { peer });
        // Until they accept, their name is known only from other rooms.
        let others = account.rooms.keys().filter_map(|it| self.driver.room(me, *it).ok());
        let name_of = |peer| room.into_iter().chain(others).find_map(|it| it.name_of(peer));
        let name = about.map(|it| &*it.name).or(peer.and_then(name_of));
        answer::Room {
            id,
            kind: joined.address.kind,
            name: name.unwrap_or(&joined.name).into(),
            description: about.map(|it| it.description.clone()).unwrap_or_default(),
            open: about.is_some_and(|it| it.open),
            peer,
            role: if let Some(Standing::In(role)) = standing { Some(role) } else { None },
            banned: standing == Some(Standing::Banned),
            held_up: self.uplink.hold_up(id).map(|reason| reason.to_string()),
        }
    }

    pub fn members(
        &self,
        asker: &Asker,
        room: RoomId,
        after: Option<String>,
    ) -> Result<Members, Failure> {
        let room = self.driver.room(asker.account, room)?;
        let after = after.map(|it| it.parse()).transpose().map_err(invalid)?;
        let person = |account| match room.member(account) {
            Some(member) => Some(Person { account, name: member.name, role: Some(member.role) }),
            None if room.is_banned(account) => {
                Some(Person { account, name: room.name_of(account).map(Into::into), role: None })
            }
            None => None,
        };
        let mut all = room.people().filter(|it| Some(*it) > after).filter_map(person);
        let members: Vec<_> = all.by_ref().take(MAX_PEOPLE).collect();
        let next = all.next().and(members.last()).map(|last| last.account);
        Ok(Members { members, links: room.links().count(), next })
    }

    pub fn page(
        &self,
        asker: &Asker,
        room: RoomId,
        before: Option<&str>,
        limit: Option<usize>,
    ) -> Result<Page, Failure> {
        asker.may_read()?;
        self.driver.room(asker.account, room)?;
        let limit = limit.unwrap_or(USUAL_PAGE);
        if !(1..=mesh::MAX_PAGE).contains(&limit) {
            return Err(invalid(format!("limit must be from 1 to {}", mesh::MAX_PAGE)).into());
        }
        let before = before
            .map(|it| parse_place(it).ok_or_else(|| invalid("pass `older` back as it was given")));
        let ignored = &self.account(asker).ignored;
        let (mut found, mut bytes, mut has_more) = (Vec::new(), 0, false);
        self.timeline.before(room, before.transpose()?, |message| {
            has_more = found.len() == limit || bytes >= MAX_BYTES;
            if !has_more && !ignored.contains(&message.post.author) {
                bytes += size(&message);
                self.uplink.note_shown(room, message.sent_at);
                found.push(message);
            }
            !has_more
        })?;
        asker.charge(bytes);
        let older =
            found.last().filter(|_| has_more).map(|it| format!("{}-{}", it.post.id, it.sent_at.0));
        Ok(Page {
            messages: found.into_iter().rev().map(|it| answer::Message::new(room, it)).collect(),
            older,
        })
    }

    pub fn updates(&self, asker: &Asker, after: Option<u64>) -> Result<Updates, Failure> {
        asker.may_read()?;
        let (account, last) = (self.account(asker), self.timeline.number());
        // A cursor from the future is one of a timeline that has been lost.
        let after = after.map_or(last, |after| if after > last { 0 } else { after });
        let is_new = |number: Option<&u64>| *number.unwrap_or(&self.timeline.first) > after;
        let mut updates = Updates { cursor: last, ..Updates::default() };
        updates
            .rooms
            .extend(self.rooms_of(asker).filter(|room| is_new(self.room_changes.get(room))));
        updates.me = !updates.rooms.is_empty() || is_new(self.account_changes.get(&asker.account));

        let mut found = Vec::new();
        for room in
            self.rooms_of(asker).filter(|room| self.driver.room(asker.account, *room).is_ok())
        {
            let mut bytes = 0;
            self.timeline.since(room, after, updates.cursor, |kept| {
                bytes += size(&kept.message);
                found.push((room, kept));
                bytes < MAX_BYTES
            })?;
            // The answer ends at the number with which all rooms so far have filled it.
            found.sort_by_key(|(_, kept)| kept.number);
            let mut total = 0;
            let fills = |(_, kept): &(_, super::timeline::Kept)| {
                total += size(&kept.message);
                total >= MAX_BYTES
            };
            if let Some(end) = found.iter().position(fills) {
                updates.cursor = found[end].1.number;
                found.truncate(end + 1);
            }
        }
        updates.more = updates.cursor < last;
        for (room, kept) in found {
            let (id, author) = (kept.message.post.id, kept.message.post.author);
            // What a room held before the account came is history, and no news.
            let is_news = kept.message.sent_at + mesh::MAX_AHEAD >= account.rooms[&room].at;
            if !kept.is_shown {
                updates.deleted.push(Deleted { room, id });
            } else if is_news && !account.ignored.contains(&author) {
                asker.charge(size(&kept.message));
                self.uplink.note_shown(room, kept.message.sent_at);
                updates.messages.push(answer::Message::new(room, kept.message));
            }
        }
        Ok(updates)
    }
}

fn parse_place(text: &str) -> Option<(Stamp, RecordId)> {
    let (id, sent_at) = text.split_once('-')?;
    Some((Stamp(sent_at.parse().ok()?), id.parse().ok()?))
}
