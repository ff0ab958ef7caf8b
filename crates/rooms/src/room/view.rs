//! What a room shows.

use std::ops::Bound::{Excluded, Included, Unbounded};

use base::{Identity, NodeId, Stamp, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Carrier, Room};
use crate::record::{About, Act, Body, Byline, Change, Post, Presence, Repeat, Role, Signed};
use crate::{AccountId, Kind, RecordId, RoomId, Try};

#[derive(Clone, Debug)]
pub struct Message {
    pub post: Signed<Post>,
    pub origin: NodeId,
    /// That of its first try, by its origin's clock. If two copies differ, the earlier counts.
    pub sent_at: Stamp,
    /// That of the publish. Stores refuse one that is over a day old, while a retry can come at any time.
    pub published: Stamp,
}

/// What a publish of others' amendments starts with. No [payload](Message::payload) of one post does.
const CARRIED: u8 = 2;
/// The same for a [`Repeat`]. Releases before 0.5.0 skip it, and have the first copy.
const REPEATED: u8 = 3;

impl Message {
    /// The bytes that a post may have to be [carried](crate::Request::Carry). Any that an honest node makes fits.
    pub const MAX_CARRIED: usize = base::MAX_PAYLOAD - 64;

    /// As few payloads as carry these edits and reactions, each with the node that it was signed for.
    pub fn carrying<'a>(amendments: impl Iterator<Item = &'a Self>) -> Vec<Bytes> {
        let mut payloads: Vec<Vec<u8>> = Vec::new();
        for it in amendments.filter(|it| it.post.bytes.len() <= Self::MAX_CARRIED) {
            let item = codec::encode(&(it.origin, &it.post.bytes));
            match payloads.last_mut().filter(|last| last.len() + item.len() <= base::MAX_PAYLOAD) {
                Some(last) => last.extend(item),
                None => payloads.push([&[CARRIED], &item[..]].concat()),
            }
        }
        payloads.into_iter().map(Bytes::from).collect()
    }

    /// The payload by which the `author` has a node publish her `post` again, which is signed for `origin`.
    pub(crate) fn repeating(
        author: &Identity,
        through: (RoomId, NodeId),
        origin: NodeId,
        post: &Signed<Post>,
    ) -> Bytes {
        let repeat = Signed::sign(author, &through, Repeat { origin, post: post.bytes.clone() });
        [&[REPEATED], &repeat.bytes[..]].concat().into()
    }

    fn open_repeat(bytes: Bytes, room: RoomId, carrier: NodeId, published: Stamp) -> Option<Self> {
        let Signed { author, body: Repeat { origin, post }, .. } =
            Signed::verify(bytes, &(room, carrier))?;
        let post = Signed::verify(post, &(room, origin))
            .filter(|it: &Signed<Post>| it.author == author)?;
        Some(Self { post, origin, sent_at: published, published })
    }

    /// The post that a publish brings, or the amendments that it carries. Only a node that its author has chosen can
    /// publish a message, or anybody could keep it from expiring. An amendment is nothing without its message.
    pub fn open_all(payload: &Bytes, room: RoomId, origin: NodeId, published: Stamp) -> Vec<Self> {
        if payload.first() == Some(&REPEATED) {
            return Vec::from_iter(Self::open_repeat(payload.slice(1..), room, origin, published));
        }
        let Some((&CARRIED, mut rest)) = payload.split_first() else {
            return Vec::from_iter(Self::open(payload, room, origin, published));
        };
        let mut all = Vec::new();
        while let Ok(((origin, post), more)) = codec::decode_prefix::<(NodeId, Bytes)>(rest)
            && let Some(post) = Signed::<Post>::verify(post, &(room, origin))
            && post.body.content.amendment().is_some()
        {
            all.push(Self { post, origin, sent_at: published, published });
            rest = more;
        }
        all
    }

    /// What a publish carries: for a retry the time of the first try, and then the signed `post`.
    pub fn payload(first_try: Option<Stamp>, post: &[u8]) -> Bytes {
        [&codec::encode(&first_try), post].concat().into()
    }

    /// The `payload` for a retry. An earlier try may be stored though it failed, and both must agree.
    pub fn redate(payload: &[u8], first_try: Stamp) -> Bytes {
        let (_, post) = codec::decode_prefix::<Option<Stamp>>(payload).expect("the driver made it");
        Self::payload(Some(first_try), post)
    }

    /// `None` if `payload` is no message that `origin` may publish in `room`.
    pub fn open(payload: &Bytes, room: RoomId, origin: NodeId, published: Stamp) -> Option<Self> {
        Self::open_with(Signed::verify, payload, (room, origin), published)
    }

    /// The same, if it is a post that this node `has_signed`. That needs no check.
    pub(crate) fn open_own(
        payload: &Bytes,
        room: RoomId,
        origin: NodeId,
        published: Stamp,
        has_signed: impl Fn(RecordId) -> bool,
    ) -> Option<Self> {
        let trust = |bytes, context: &_| {
            Signed::<Post>::trust(bytes, context)
                .filter(|it| has_signed(it.id) && it.body.is_within_limits())
        };
        Self::open_with(trust, payload, (room, origin), published)
    }

    fn open_with(
        open: impl Fn(Bytes, &(RoomId, NodeId)) -> Option<Signed<Post>>,
        payload: &Bytes,
        (room, origin): (RoomId, NodeId),
        published: Stamp,
    ) -> Option<Self> {
        let (first_try, post) = codec::decode_prefix::<Option<Stamp>>(payload).ok()?;
        let post = open(payload.slice_ref(post), &(room, origin))?;
        Some(Self {
            post,
            origin,
            sent_at: first_try.map_or(published, |it| it.min(published)),
            published,
        })
    }
}

/// Some of a room's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    All,
    Author(AccountId),
    Node(NodeId),
    /// The post with this id and the other tries of its send, or the tries of the send with this id.
    Message(RecordId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    pub account: AccountId,
    pub role: Role,
    /// `None` for one who has been invited and has not joined, or whose node the room does not hear.
    pub name: Option<String>,
}

impl Kind {
    /// Whether anybody with its link can read it.
    pub fn is_public(self) -> bool {
        matches!(self, Self::Public | Self::Announcements)
    }
}

impl Room {
    /// `None` for a direct room, and until the log has been read.
    pub fn about(&self) -> Option<&About> {
        self.roster.about.as_ref().map(|(.., about)| about)
    }

    /// In the order of their ids.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.people().filter_map(|account| self.member(account))
    }

    /// All of whom it has a record, in the same order.
    pub fn people(&self) -> impl Iterator<Item = AccountId> {
        self.people_from(AccountId(NodeId([0; 32])))
    }

    pub fn people_from(&self, least: AccountId) -> impl Iterator<Item = AccountId> {
        let first = |start| {
            let granted = self.roster.people.range((start, Unbounded)).next().map(|it| *it.0);
            let present = self.presences.range((start, Unbounded)).next().map(|it| *it.0);
            granted.into_iter().chain(present).min()
        };
        std::iter::successors(first(Included(least)), move |it| first(Excluded(*it)))
    }

    /// With the owners, in the order of their ids.
    pub fn moderators(&self) -> impl Iterator<Item = AccountId> {
        self.roster.holders().filter(|it| it.1 >= Role::Moderator).map(|it| it.0)
    }

    pub fn member(&self, account: AccountId) -> Option<Member> {
        let person = self.roster.person(account);
        let presence = self.presences(account).map(|it| it.1).find(|it| self.hears(&it.node));
        let is_back = |it: &Presence| person.expulsions().is_subset(&it.after);
        let name = presence.filter(|it| it.is_in && is_back(it)).map(|it| it.name.clone());
        let role = self.role(account).filter(|_| name.is_some() || person.role().is_some())?;
        Some(Member { account, role, name })
    }

    /// The last name that `account` gave here, though it may have gone since.
    pub fn name_of(&self, account: AccountId) -> Option<&str> {
        self.presences(account).find(|it| self.hears(&it.1.node)).map(|it| &*it.1.name)
    }

    /// The records of its presence that take space in the room.
    pub fn presence_count(&self, account: AccountId) -> usize {
        self.presences(account).count()
    }

    pub fn is_banned(&self, account: AccountId) -> bool {
        self.roster.person(account).is_banned()
    }

    /// The keys of the links that admit people to a private room.
    pub fn links(&self) -> impl Iterator<Item = AccountId> {
        self.roster.holders().filter(|(_, role)| *role == Role::Link).map(|(id, _)| id)
    }

    /// Whether all that admits `account` is links that are being closed, perhaps without naming it.
    pub(crate) fn is_in_doubt(&self, account: AccountId) -> bool {
        let person = self.roster.person(account);
        let is_closing = |link| self.roster.person(link).is_closing();
        person.role().is_some()
            && person.held().all(|it| self.link_of(it.id).is_some_and(is_closing))
    }

    /// The link that made this grant, if one did.
    pub(crate) fn link_of(&self, grant: Option<RecordId>) -> Option<AccountId> {
        match self.chain(grant).nth(1)?.body.act {
            Act::Grant { to, role: Role::Link, .. } => Some(to),
            _ => None,
        }
    }

    /// The role that `account` has, or would have by joining.
    pub(crate) fn role(&self, account: AccountId) -> Option<Role> {
        let person = self.roster.person(account);
        let anybodys =
            (self.address.kind.is_public() && !person.is_banned()).then_some(Role::Member);
        person.role().filter(|role| *role != Role::Link).or(anybodys)
    }

    /// The grant that it takes to send a message.
    pub(crate) fn role_to_send(&self) -> Option<Role> {
        match self.address.kind {
            Kind::Public => None,
            Kind::Private | Kind::Direct => Some(Role::Member),
            Kind::Announcements => Some(Role::Moderator),
        }
    }

    /// Whether it stands. Of several [tries](crate::tries) that do, a node shows one.
    pub fn shows(&self, it: &Try) -> bool {
        self.hears(&it.origin) && self.could_send(&it.post) && !self.is_deleted(it)
    }

    /// Whether a change that can hide or show messages has been undone.
    pub fn has_reversals(&self) -> bool {
        self.records().any(|it| match &it.body.act {
            Act::Delete(_) | Act::Remove(_) => {
                it.body.under.is_some() && !self.roster.valid.contains(&it.id)
            }
            Act::Describe { about, .. } => about.open != self.is_open(),
            _ => false,
        })
    }

    pub(crate) fn could_send(&self, post: &Byline) -> bool {
        self.roster.person(post.author).could_send(post, self.role_to_send())
    }

    /// Whether its author knew of a ban that still holds. A removal that let it stay would show it.
    pub(crate) fn defies_ban(&self, post: &Byline) -> bool {
        !self.could_send(post) && !self.roster.person(post.author).bans().is_disjoint(&post.after)
    }

    pub(crate) fn is_deleted(&self, it: &Try) -> bool {
        it.ids().into_iter().any(|id| self.has_deleted(id, it.post.author))
    }

    pub(crate) fn is_open(&self) -> bool {
        self.about().is_some_and(|about| about.open)
    }

    pub(crate) fn hears(&self, node: &NodeId) -> bool {
        self.is_open() || self.invited.contains(node)
    }

    /// Those that it has heard, and no longer does.
    pub fn revoked_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.credentials.keys().map(|it| it.0).filter(|it| !self.hears(it))
    }

    /// The latest first.
    pub(crate) fn presences(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = (&Signed<Change>, &Presence, &Carrier)> {
        self.presences.get(&account).into_iter().flatten().rev().filter_map(move |(_, id)| {
            let (record, carrier) = self.records.get(id)?;
            let Act::Presence(presence) = &record.body.act else { return None };
            (!self.is_retracted(*id, account)).then_some((record, presence, carrier))
        })
    }
}
