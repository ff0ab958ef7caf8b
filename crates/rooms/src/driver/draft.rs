//! Gathers what one job publishes, and turns it into payloads. A private room moves here.

use std::collections::BTreeMap;

use base::{Identity, Stamp, Topic};
use bytes::Bytes;

use super::Cx;
use super::api::Source;
use crate::crypto::Secret;
use crate::packet::{self, Item};
use crate::record::{Act, Byline, Change, Ids, Post, Presence, Signed};
use crate::roster::Roster;
use crate::{Account, AccountId, Error, Kind, MAX_MEMBERS, Network, RecordId, Room, Try};

/// Invitations that cross can take a room past its limit, but only a misused link takes it past this.
const MAX_COPIES: usize = 2 * MAX_MEMBERS;

/// A node renews its own presence by half the retention.
const TAKEOVER: f64 = 0.6;

#[derive(Clone)]
pub(super) struct Publish {
    pub source: Source,
    pub topic: Topic,
    pub payload: Bytes,
    /// The message that it carries, if that may be tried again.
    pub keyed: Option<RecordId>,
    /// What is stored once this is acknowledged. Only a draft's last publish to the log has any, since
    /// it may bring the key to the others.
    pub completes: Stored,
    /// It ends a batch of letters, and more are owed.
    pub leaves_letters: bool,
}

#[derive(Clone, Default)]
pub(super) struct Stored {
    /// The records that other nodes may build on, and so get a receipt for.
    pub shared: Ids,
    /// This node's credential, presences, keyed messages and requests for direct messages.
    pub own: Ids,
    /// The key that all readers then have.
    pub key: Option<Secret>,
}

impl Publish {
    pub fn new(source: Source, topic: Topic, payload: Bytes) -> Self {
        Self {
            source,
            topic,
            payload,
            keyed: None,
            completes: Stored::default(),
            leaves_letters: false,
        }
    }
}

/// What a job has published in the first of two rounds. It reads the log again before the second.
///
/// A join by link and the closing of a link both do so, and at least one of them then sees the other.
pub(super) struct FirstRound {
    /// The links that it closes, with its notice for each.
    pub notices: BTreeMap<AccountId, RecordId>,
    /// The changes that counted until then.
    pub valid: Ids,
}

/// A message that goes out before the log has been read for it.
pub(super) struct Unverified {
    pub post: Box<Signed<Post>>,
    pub is_keyed: bool,
}

pub(super) struct Draft<'a, E> {
    pub cx: &'a mut Cx<E>,
    pub room: &'a Room,
    pub account: &'a Account,
    pub due: Stamp,
    /// For the log. Each follows those that it needs.
    pub records: Vec<Signed<Change>>,
    pub credentials: Vec<Item>,
    /// The room's key must be made ready, even if there are no records.
    needs_key: bool,
    /// They go to other topics, before and after all else.
    pub first: Vec<Publish>,
    pub last: Vec<Publish>,
    pub first_round: Option<FirstRound>,
    pub unverified: Option<Unverified>,
    /// The keyed message that it publishes.
    pub tried: Option<Byline>,
    /// The kept tries of its message, or of those that its account has reported.
    pub kept: Vec<Try>,
    /// The key that its message goes under, though the room has [moved on](super::moves).
    pub stopgap: Option<Secret>,
}

impl Room {
    /// The latest that members have been given, though some may have gone since.
    fn last_key(&self) -> Option<Secret> {
        let Self { keyring, roster, secrets, .. } = self;
        let in_use = || keyring.in_use.iter().find_map(|it| secrets.get(it));
        let made = self.records().filter_map(|it| match &it.body.act {
            Act::Key(key)
                if roster.is_in_good_standing(it.author) && keyring.used.contains(&key.id) =>
            {
                secrets.get(&key.id)
            }
            _ => None,
        });
        keyring.current.or_else(|| in_use().or_else(|| made.max_by_key(|it| it.1)).map(|it| it.0))
    }

    /// Whether members would get a message that this node sent now.
    pub(super) fn is_ready_for_messages(&self, network: &Network) -> bool {
        self.knows_node(network) && (self.address.kind != Kind::Private || self.keyring.is_ready())
    }

    /// The same, but for the key.
    pub(super) fn knows_node(&self, network: &Network) -> bool {
        self.hears(&network.node) && !self.lacks_credential(network)
    }
}

impl<'a, E> Draft<'a, E> {
    pub fn new(cx: &'a mut Cx<E>, room: &'a Room, account: &'a Account, due: Stamp) -> Self {
        let (records, credentials, needs_key, first, last) = Default::default();
        Self {
            cx,
            room,
            account,
            due,
            records,
            credentials,
            needs_key,
            first,
            last,
            first_round: None,
            unverified: None,
            tried: None,
            kept: Vec::new(),
            stopgap: None,
        }
    }

    /// Whether it has nothing for the log.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.credentials.is_empty() && !self.needs_key
    }

    /// Signs a change under the account's grant. The grants above it go along, so that whoever reads
    /// it can check it, though the publish of one of those had failed.
    pub fn change(&mut self, act: Act) -> RecordId {
        self.change_as(&self.account.key, act)
    }

    pub fn change_as(&mut self, key: &Identity, act: Act) -> RecordId {
        let under = self.room.roster.person(AccountId::of(key)).grant().and_then(|it| it.id);
        self.repeat(under);
        self.sign(key, Change { under, act })
    }

    /// Publishes a grant again, with those above it.
    pub fn repeat(&mut self, grant: Option<RecordId>) {
        self.records.extend(self.room.chain(grant).cloned());
    }

    /// Publishes those of these records again that the node has only read. They go before the others.
    pub fn confirm(&mut self, ids: &Ids) {
        let mut read: Vec<_> = self.room.only_read(ids).collect();
        read.sort_by_key(|it| matches!(it.body.act, Act::Remove(_)));
        self.records.splice(..0, read.into_iter().cloned());
    }

    /// Signs a record that takes no grant.
    pub fn note(&mut self, act: Act) -> RecordId {
        self.sign(&self.account.key, Change { under: None, act })
    }

    fn sign(&mut self, key: &Identity, change: Change) -> RecordId {
        self.records.push(Signed::sign(key, &self.room.id, change));
        self.records[self.records.len() - 1].id
    }

    /// Says that the account is in the room or has left, unless the log says so and will for long.
    /// With `is_news` it always does, which outranks failed tries and what it has said through other nodes.
    pub fn presence(&mut self, is_in: bool, after: &Ids, is_news: bool) {
        let (id, node, name) = (self.account.id(), self.cx.network.node, &self.account.name);
        let own = self.room.presences(id).find(|it| !is_news && it.1.node == node);
        // Among siblings only the latest speaks for the account.
        let latest = self.room.presences(id).next().map(|it| it.0.id);
        let own = own.filter(|it| self.cx.siblings.is_empty() || Some(it.0.id) == latest);
        let is_same =
            |it: &Presence| (it.node, &it.name, it.is_in, &it.after) == (node, name, is_in, after);
        if let Some((record, ..)) = own.filter(|it| is_same(it.1)) {
            let is_due = !self.room.is_stored_since(record.id, self.due);
            return self.records.extend(is_due.then(|| record.clone()));
        }
        // Nobody renews a leave, so what a fast clock has dated would outlive it.
        let later = self.room.presences(id).filter(|it| !is_in && it.2.sent_at > self.cx.now.wall);
        let later: Ids = later.take(packet::A_LIST).map(|it| it.0.id).collect();
        if !later.is_empty() {
            self.note(Act::Delete(later));
        }
        let last = self.room.presences(id).next().map_or(0, |it| it.1.version.saturating_add(1));
        // The time puts it above those that this node has forgotten.
        // But upkeep must not outrank a leave through a sibling, which may be on its way.
        let is_shared = !is_news && last > 0 && !self.cx.siblings.is_empty();
        let version = if is_shared { last } else { last.max(self.cx.now.wall.0) };
        self.note(Act::Presence(Presence {
            node,
            version,
            name: name.clone(),
            is_in,
            after: after.clone(),
        }));
    }

    /// Makes the room ready for this node's messages.
    pub fn prepare(&mut self) {
        self.credentials =
            self.room.fading_credentials(&self.cx.network, &self.cx.siblings, self.due);
        self.needs_key = self.room.address.kind == Kind::Private && !self.room.keyring.is_ready();
    }

    /// What a member publishes unasked: for itself, and if it `pays`, for the room.
    pub fn upkeep(&mut self, pays: bool) {
        let (room, account) = (self.room, self.account);
        // Its presence must not outlast a leave through another node, which the backup has yet to bring.
        let (mut all, here) = (room.presences(account.id()).map(|it| it.1), self.cx.network.node);
        let has_left = all.next().is_some_and(|it| !it.is_in && it.node != here)
            && (all.any(|it| it.node == here) || !self.cx.siblings.is_empty());
        if !has_left && !account.is_out_of_touch && !self.is_present_by_sibling() {
            self.presence(true, &account.rooms[&room.id].after, false);
        }
        self.approve_absentees();
        if pays {
            self.prepare();
            // While all can read the history, a move waits for a sender, or every node would make one.
            self.needs_key =
                self.needs_key && (room.keyring.current.is_some() || room.withholds_keys());
            self.records
                .extend(room.fading(self.due).chain(room.fading_markers(self.due)).cloned());
            let deletions = room.fading_deletions(self.due, room.retention(&self.cx.network));
            self.records.extend(deletions.into_iter().cloned());
        }
    }

    /// Siblings share one presence, or a large room would have no space for them all. Its node renews it, and
    /// another takes over when that is overdue.
    fn is_present_by_sibling(&self) -> bool {
        let (room, account) = (self.room, self.account);
        let overdue = self.cx.now.wall - room.retention(&self.cx.network).mul_f64(TAKEOVER);
        room.presences(account.id()).next().is_some_and(|(_, it, carrier)| {
            self.cx.siblings.contains(&it.node)
                && room.hears(&it.node)
                && carrier.sent_at > overdue
                && it.after.is_superset(&account.rooms[&room.id].after)
                // The backup may have yet to bring its name.
                && (it.name == account.name || carrier.sent_at > account.renamed_at())
        })
    }

    /// The publishes, each of which must be acknowledged before the next.
    pub fn finish(mut self) -> Result<Vec<Publish>, Error<E>> {
        if self.is_empty() {
            return Ok([self.first, self.last].concat());
        }
        let (room, node) = (self.room, self.cx.network.node);
        let is_plain_repeat = |it: &Signed<Change>| it.is_plain() && room.record(it.id).is_some();
        self.needs_key |= !self.credentials.is_empty() || !self.records.iter().all(is_plain_repeat);
        let key = match room.address.kind {
            Kind::Private if self.needs_key => Some(self.ready_key()?),
            _ => None,
        };
        let (mut items, mut sealed, mut copies) = (Vec::new(), self.credentials, Vec::new());
        let mut stored = Stored { key, ..Stored::default() };
        stored.own.extend(sealed.iter().filter_map(|item| match item {
            Item::Credential(holder, it) if *holder == node => Some(packet::credential_id(it)),
            _ => None,
        }));
        for record in &self.records {
            let (ids, part) = match record.body.act {
                // The room has moved since, and the move lists those keys anew.
                Act::OldKeys { under, .. } if Some(under) != key.map(|it| it.id()) => continue,
                Act::Key(_) => (&mut stored.shared, &mut copies),
                Act::Presence(_) => (&mut stored.own, &mut sealed),
                _ if record.is_plain() => (&mut stored.shared, &mut items),
                _ => (&mut stored.shared, &mut sealed),
            };
            part.extend(ids.insert(record.id).then(|| record.item()));
        }
        // A lower grant goes before the removal of the higher. A key goes last, so that nobody uses it
        // before the older keys are there.
        let sealed = key.map(|key| packet::seal(&sealed, &key, &mut self.cx.rng)).unwrap_or(sealed);
        let (source, topic) = (Source::Log(self.room.id), self.room.address.log(&self.cx.network));
        let payloads = packet::pack(&[sealed, items, copies].concat()).into_iter();
        let mut all: Vec<_> = payloads.map(|it| Publish::new(source, topic.clone(), it)).collect();
        if let Some(last) = all.last_mut() {
            last.completes = stored;
        }
        Ok([self.first, all, self.last].concat())
    }

    /// The key of the room as it will be after these records. Adds what it takes for all to have it.
    fn ready_key(&mut self) -> Result<Secret, Error<E>> {
        let room = self.room;
        let after = self.roster_after();
        // A farewell is not worth a key, and a topic, of its own. The grants that it is made under are no news.
        let grant = room.roster.person(self.account.id()).grant().and_then(|it| it.id);
        let grants = Ids::from_iter(room.chain(grant).map(|it| it.id));
        if !after.has_member(self.account.id())
            && self.records.iter().all(|it| it.is_farewell() || grants.contains(&it.id))
            && let Some(last) = room.last_key()
        {
            return Ok(last);
        }
        // One who leaves must not make the key that follows.
        let roster = if after.has_member(self.account.id()) { &after } else { &room.roster };
        if roster.holders().count() > MAX_COPIES {
            return Err(Error::Full);
        }
        let keyring = room.keyring.after(roster, room.records(), &room.secrets);
        let (key, acts) = keyring.prepare(roster, &mut self.cx.rng);
        acts.into_iter().for_each(|act| _ = self.change(act));
        Ok(key)
    }

    pub fn roster_after(&self) -> Roster {
        let new = self.records.iter().filter(|it| self.room.record(it.id).is_none());
        Roster::of(&self.room.address, self.room.records().chain(new))
    }
}
