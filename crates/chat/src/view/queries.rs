//! The calls that look at an account and at a room's members.

use client::{Refusal, invalid};
use rooms::record::Role;
use rooms::{RoomId, Standing, text};

use super::View;
use crate::answer::{self, Invitation, Me, Members, Person, RoomUnread, Unread};
use crate::failure::Failure;

const MAX_PEOPLE: usize = 1000;

/// A node that is cut off stops within a minute. As much again is for the clocks of two siblings.
const UNNOTICED: std::time::Duration = std::time::Duration::from_secs(120);

impl View<'_> {
    pub fn me(
        &self,
        mut count: impl FnMut(RoomId) -> anyhow::Result<RoomUnread>,
    ) -> anyhow::Result<Me> {
        let summary = |room| {
            let RoomUnread { counts, channels, .. } = count(room)?;
            let community = self.describe_community(room, &channels)?;
            anyhow::Ok(answer::Room { community, ..self.summary(room, counts) })
        };
        let rooms = self.rooms().map(summary).collect::<Result<_, _>>()?;
        let (account, device) = (self.account(), self.asker.user.device.as_ref());
        let sees_all = self.asker.sees_all();
        let invitations = self.driver.invitations(self.asker.account).map(|(it, _)| Invitation {
            id: it.id,
            from: it.author,
            from_name: it.body.from_name,
            kind: it.body.address.kind,
            room: it.body.address.id(),
            room_name: it.body.room_name,
        });
        Ok(Me {
            account: self.asker.account,
            name: account.name.clone(),
            rooms,
            invitations: invitations.filter(|_| sees_all).collect(),
            ignored: account.ignored.iter().copied().filter(|_| sees_all).collect(),
            device: device.map(Into::into),
            is_admin: self.asker.user.is_admin,
            catching_up: account.is_catching_up,
            moved: match sees_all && account.rooms.is_empty() {
                true => self.accounts.moved_from(&self.asker.user.key).into(),
                false => Vec::new(),
            },
            cursor: self.timeline.number(),
            resume: self.resume(),
        })
    }

    /// A time by which all had reached a client that is up to date now, unless a room is held up.
    pub fn resume(&self) -> Option<u64> {
        self.notes.has_siblings().then(|| (self.clock().wall() - UNNOTICED).0)
    }

    pub fn summary(&self, id: RoomId, counts: Unread) -> answer::Room {
        let account = self.account();
        let (me, joined) = (account.id(), &account.rooms[&id]);
        let (room, standing) = (self.driver.room(me, id).ok(), self.driver.standing(me, id));
        let about = room.and_then(|room| room.about());
        let peer = joined.address.other(me);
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
            peer_absent: room
                .zip(peer)
                .is_some_and(|(room, peer)| room.member(peer).is_none_or(|it| it.name.is_none())),
            role: match standing {
                Some(Standing::In(role)) => Some(role),
                Some(Standing::Unknown) => Some(Role::Member),
                _ => None,
            },
            banned: standing == Some(Standing::Banned),
            left: standing == Some(Standing::Left),
            held_up: match standing {
                Some(Standing::Unknown) => self.driver.room(me, id).err().map(|it| it.to_string()),
                _ => self.hold_up(id),
            },
            notify: Some(account.level(id)),
            counts,
            community: None,
        }
    }

    /// Why what is new in the room does not come.
    pub fn hold_up(&self, room: RoomId) -> Option<String> {
        let interruption = self.uplink.hold_up(room).map(|reason| reason.to_string());
        let flood =
            || Some(rooms::Error::<Refusal>::Flooded(self.driver.flooder(room)?).to_string());
        let problem = "the node is still hiding or showing many of this room's messages";
        let review = || self.messages.is_overdue(room).then(|| problem.into());
        interruption
            .or_else(flood)
            .or_else(review)
            .or_else(|| Some(self.driver.hold_up(room)?.message.to_string()))
    }

    /// With a `text`, only those who have that in their names or at the start of their ids.
    pub fn members(
        &self,
        room: RoomId,
        after: Option<String>,
        text: Option<String>,
        only_waiting: bool,
        only_moderators: bool,
        limit: Option<usize>,
    ) -> Result<Members, Failure> {
        let limit = Some(limit.unwrap_or(MAX_PEOPLE)).filter(|it| (1..=MAX_PEOPLE).contains(it));
        let limit =
            limit.ok_or_else(|| invalid(format!("limit must be from 1 to {MAX_PEOPLE}")))?;
        let (text, now) = (text.map(|it| it.to_lowercase()), self.clock().wall());
        let room = self.driver.room(self.asker.account, room)?;
        let after = after.map(|it| it.parse()).transpose().map_err(invalid)?;
        // One who awaits approval is shown only the moderators, and only they are shown that name.
        let me = self.asker.account;
        let (sees_all, is_waiting) = (room.is_moderator(me), room.awaits_approval(me));
        let is_named = |it| sees_all || it == me || !room.awaits_approval(it);
        let person = |account| match room.member(account) {
            Some(member) => Some(Person {
                account,
                mention: (member.name.as_ref().filter(|_| !room.awaits_approval(account)))
                    .map(|name| text::mention(account, name)),
                name: member.name.filter(|_| is_named(account)),
                role: Some(member.role),
                waiting: room.awaits_approval(account),
                timed_out_until: room.timeout(account, now).map(answer::time),
            }),
            None if room.is_banned(account) => Some(Person {
                account,
                name: room.name_of(account).filter(|_| is_named(account)).map(Into::into),
                mention: None,
                role: None,
                waiting: false,
                timed_out_until: None,
            }),
            None => None,
        };
        let least = after.unwrap_or(rooms::AccountId(base::NodeId([0; 32])));
        let has_text = |account: &rooms::AccountId, text: &str| {
            room.name_of(*account).is_some_and(|it| it.to_lowercase().contains(text))
                && is_named(*account)
                || text.len() >= text::SHORT_ID && account.to_string().starts_with(text)
        };
        let is_listed = |it| !is_waiting || it == me || room.is_moderator(it);
        let is_wanted = |account: &_| {
            Some(*account) > after
                && is_listed(*account)
                && text.as_ref().is_none_or(|it| has_text(account, it))
                && (!only_waiting || room.awaits_approval(*account) && !room.is_banned(*account))
        };
        let accounts: Box<dyn Iterator<Item = _>> = match only_moderators {
            true => Box::new(room.moderators()),
            false => Box::new(room.people_from(least)),
        };
        let mut all = accounts.filter(is_wanted).filter_map(person);
        let members: Vec<_> = all.by_ref().take(limit).collect();
        let next = all.next().and(members.last()).map(|last| last.account);
        Ok(Members { members, links: room.links().count(), next })
    }
}
