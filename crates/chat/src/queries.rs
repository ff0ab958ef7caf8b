//! The calls that look at an account and at a room's members.

use client::{Refusal, invalid};
use rooms::record::Role;
use rooms::{Account, RoomId, Standing, text};
use users::Kind;

use super::answer::{self, Invitation, Me, Members, Person, Unread};
use super::dispatch::{Asker, Failure};
use super::engine::Engine;

const MAX_PEOPLE: usize = 1000;

impl Asker {
    /// What comes from this node's disk counts in the user's quota, and not in the node's allowance.
    pub fn charge(&self, bytes: usize) {
        self.user.usage.add_shared(bytes, usize::MAX);
    }

    /// Whether its token is for all rooms.
    pub fn sees_all(&self) -> bool {
        self.user.device.as_ref().is_none_or(|it| it.rooms.is_none())
    }

    pub fn sees(&self, room: RoomId) -> bool {
        let allowed = self.user.device.as_ref().and_then(|it| it.rooms.as_ref());
        allowed.is_none_or(|all| all.contains(&room))
    }

    pub fn is_limited(&self) -> bool {
        self.user.device.as_ref().is_some_and(|it| it.is_limited())
    }

    pub fn may_read(&self) -> Result<(), Refusal> {
        self.user.check().and_then(|()| self.user.usage.check(Kind::Read))
    }
}

impl Engine {
    pub fn account(&self, asker: &Asker) -> &Account {
        self.driver.account(asker.account).expect("a call begins with an account")
    }

    /// Those on the account's list that its token may use.
    pub fn rooms_of(&self, asker: &Asker) -> impl Iterator<Item = RoomId> {
        self.account(asker).rooms.keys().copied().filter(|it| asker.sees(*it))
    }

    /// Those of them that it has not been removed from.
    pub fn open_rooms(&self, asker: &Asker) -> impl Iterator<Item = RoomId> {
        self.rooms_of(asker).filter(|room| self.driver.room(asker.account, *room).is_ok())
    }

    pub fn me(&mut self, asker: &Asker) -> anyhow::Result<Me> {
        let mut rooms = Vec::new();
        for room in self.rooms_of(asker).collect::<Vec<_>>() {
            let counts = self.unread(asker, room)?;
            rooms.push(self.summary(self.account(asker), room, counts));
        }
        let (account, device) = (self.account(asker), asker.user.device.as_ref());
        let sees_all = asker.sees_all();
        let invitations = self.driver.invitations(asker.account).map(|(it, _)| Invitation {
            id: it.id,
            from: it.author,
            from_name: it.body.from_name,
            kind: it.body.address.kind,
            room: it.body.address.id(),
            room_name: it.body.room_name,
        });
        Ok(Me {
            account: asker.account,
            name: account.name.clone(),
            rooms,
            invitations: invitations.filter(|_| sees_all).collect(),
            ignored: account.ignored.iter().copied().filter(|_| sees_all).collect(),
            device: device.map(Into::into),
            is_admin: asker.user.is_admin,
            catching_up: account.is_catching_up,
            cursor: self.timeline.number(),
        })
    }

    pub fn summary(&self, account: &Account, id: RoomId, counts: Unread) -> answer::Room {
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
        }
    }

    /// Why what is new in the room does not come.
    pub fn hold_up(&self, room: RoomId) -> Option<String> {
        let interruption = self.uplink.hold_up(room).map(|reason| reason.to_string());
        let flood =
            || Some(rooms::Error::<Refusal>::Flooded(self.driver.flooder(room)?).to_string());
        interruption.or_else(flood).or_else(|| Some(self.driver.hold_up(room)?.message.to_string()))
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
            Some(member) => Some(Person {
                account,
                mention: member.name.as_ref().map(|name| text::mention(account, name)),
                name: member.name,
                role: Some(member.role),
            }),
            None if room.is_banned(account) => Some(Person {
                account,
                name: room.name_of(account).map(Into::into),
                mention: None,
                role: None,
            }),
            None => None,
        };
        let least = after.unwrap_or(rooms::AccountId(base::NodeId([0; 32])));
        let mut all = room.people_from(least).filter(|it| Some(*it) > after).filter_map(person);
        let members: Vec<_> = all.by_ref().take(MAX_PEOPLE).collect();
        let next = all.next().and(members.last()).map(|last| last.account);
        Ok(Members { members, links: room.links().count(), next })
    }
}
