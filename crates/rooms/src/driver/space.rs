//! One room on one node: its records, and the topics that bring them. All the node's accounts share it.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use base::{Instant, NodeId, Stamp};
use bytes::Bytes;

use super::api::{Done, Output, Source};
use super::entrance::Entrance;
use super::expiry::Expiry;
use super::feed::{Feed, LONGEST_UNREAD};
use super::jobs::{Finished, Job, Task};
use super::moves::{Move, Stopgap};
use super::overtaking::Overtaking;
use super::presences::Presences;
use super::{Accounts, Cx, Slot};
use crate::record::Role;
use crate::room::Carrier;
use crate::{Account, AccountId, KeyId, Kind, MAX_KEYS, Message, RecordId, Room};

/// A topic that the room has left is read once more this long after the move is stored, when no send can be on its way.
pub(super) const LINGER: Duration = Duration::from_secs(60);
/// A slow send or an import can still add to it, so so many of those are followed, the latest first.
const MAX_FOLLOWED: usize = 16;
/// The others are read ever more rarely. A room makes one such read in this time at most.
const LOOK_BACK: Duration = Duration::from_secs(10);
/// How often a node looks for what it should publish unasked, unless the retention is very short.
const UPKEEP: Duration = Duration::from_secs(20);

pub(super) fn upkeep_interval<E>(cx: &mut Cx<E>, retention: Duration) -> Duration {
    UPKEEP.min(retention / 20).mul_f64(cx.jitter())
}

/// Whether members may still be sending to the topic of this key.
pub(super) fn is_in_use(room: &Room, key: Option<KeyId>) -> bool {
    key.is_none_or(|key| room.keyring.in_use.contains(&key))
}

pub(super) struct Space<E> {
    pub room: Room,
    /// Those that have it on their lists.
    pub accounts: BTreeSet<AccountId>,
    /// Those that have come to it since the start, before it was read.
    pub newcomers: BTreeSet<AccountId>,
    pub log: Feed<E>,
    /// A private room has one for each key.
    pub topics: BTreeMap<Option<KeyId>, MessageTopic<E>>,
    /// The nodes that have sent to each of those since the room last left one.
    heard: BTreeSet<(KeyId, NodeId)>,
    pub jobs: Vec<Job<E>>,
    pub next_move: Option<Move>,
    pub stopgap: Option<Stopgap>,
    pub overtaking: Overtaking,
    /// The first letter that was owed at the last upkeep.
    pub owed: Option<RecordId>,
    /// This node renews a record whose latest copy has had this part of the retention.
    patience: f64,
    next_upkeep: Instant,
    /// That has something to follow up, or to try again.
    pub awaits_upkeep: bool,
    /// The last had a member to pay for the room's own needs.
    had_payer: bool,
    pub presences: Presences,
    pub expiry: Expiry,
    pub entrance: Option<Entrance<E>>,
    /// All its topics have been read since the start, or were finished before it.
    pub has_read: bool,
    /// As its users were last told.
    is_held_up: bool,
    /// It stays until then, though nobody is in it.
    pub kept_until: Instant,
}

pub(super) struct MessageTopic<E> {
    pub feed: Feed<E>,
    /// Until when messages may still come.
    pub open_until: Option<Instant>,
    /// When this run found that the room has left it.
    left_at: Option<Instant>,
    next_look: Instant,
}

impl<E: Clone> Space<E> {
    pub fn new(cx: &mut Cx<E>, room: Room) -> Self {
        let mut space = Self {
            accounts: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            log: Feed::new(Source::Log(room.id), room.address.log(&cx.network)),
            topics: BTreeMap::new(),
            heard: BTreeSet::new(),
            jobs: Vec::new(),
            next_move: None,
            stopgap: None,
            overtaking: Overtaking::default(),
            owed: None,
            patience: cx.jitter() / 3.0,
            next_upkeep: Instant(0),
            awaits_upkeep: false,
            had_payer: false,
            presences: Presences::default(),
            expiry: Expiry::default(),
            entrance: None,
            has_read: false,
            is_held_up: false,
            kept_until: Instant(0),
            room,
        };
        space.add_topics(cx);
        space
    }

    /// Ends the loading. The kept messages were reviewed by these same records, though not by the same
    /// revocations.
    pub fn restore(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        let (first, cursor) = (cx.outputs.len(), self.log.cursor.clone());
        self.settle(cx, accounts);
        let outputs = cx.outputs.split_off(first).into_iter();
        cx.outputs.extend(outputs.filter(|it| {
            matches!(it, Output::Review(_, crate::Scope::Node(_)) | Output::Retract { .. })
        }));
        // They may be of any age.
        self.expiry.note(Stamp(0));
        if self.log.cursor != cursor {
            self.log.save(cx);
        }
    }

    pub fn seat(&mut self, account: AccountId) {
        self.accounts.insert(account);
        self.kept_until = Instant(0);
        self.room.recheck_keys();
    }

    pub fn set_retention(&mut self, retention: Duration) {
        if self.room.retention.replace(retention).is_none_or(|old| retention < old) {
            self.hasten_upkeep();
        }
    }

    fn hasten_upkeep(&mut self) {
        self.next_upkeep = Instant(0);
    }

    /// The account has a new name, or has just caught up. At a start all do, and an upkeep looks at every member.
    pub fn announce(&mut self, account: AccountId) {
        if self.had_payer && self.room.role(account) < Some(Role::Moderator) {
            self.presences.unchecked.insert(account);
        } else {
            self.hasten_upkeep();
        }
    }

    /// Whether a read is under way that may bring messages or records from before the messages that have just come.
    pub fn is_catching_up(&self) -> bool {
        self.overtaking.holds()
            || self.open_topics().any(|(key, feed)| {
                feed.is_catching_up() || (feed.is_behind() && !is_in_use(&self.room, key))
            })
    }

    /// Whether the network is known to have more than the node has taken in.
    pub fn is_behind(&self) -> bool {
        !self.has_read || self.log.is_behind() || self.open_topics().any(|it| it.1.is_behind())
    }

    fn open_topics(&self) -> impl Iterator<Item = (Option<KeyId>, &Feed<E>)> {
        self.topics.iter().filter_map(|(key, it)| it.open_until.map(|_| (*key, &it.feed)))
    }

    pub fn hold_up(&self) -> Option<&E> {
        let needed =
            self.topics.values().filter(|it| it.open_until.is_some() || it.feed.is_behind());
        let mut feeds = needed.map(|it| &it.feed).chain([&self.log]);
        feeds.find_map(|it| it.hold_up.as_ref())
    }

    /// Whether time alone gives it nothing to do before its next upkeep.
    pub fn is_at_rest(&self, cx: &Cx<E>) -> bool {
        let is_calm = |(key, it): (&Option<KeyId>, &MessageTopic<E>)| {
            it.feed.is_at_rest() && (it.open_until.is_none() || is_in_use(&self.room, *key))
        };
        let is_up_to_date = || cx.now.instant < self.next_upkeep && self.topics.iter().all(is_calm);
        !self.is_held_up
            && self.jobs.is_empty()
            && self.presences.unchecked.is_empty()
            && !self.accounts.is_empty()
            && self.entrance.is_none()
            && !self.overtaking.holds()
            && !self.expiry.has_gap()
            && !self.awaits_move(cx)
            && self.room.is_settled()
            && (LONGEST_UNREAD..=cx.network.retention).contains(&self.room.retention(&cx.network))
            && self.log.is_at_rest()
            && (!self.log.has_been_read() || is_up_to_date())
    }

    /// Whether it cannot wait for its turn in the [sweep](super::sweep).
    pub fn needs_watching(&self, cx: &Cx<E>) -> bool {
        self.awaits_upkeep || !self.is_at_rest(cx)
    }

    pub fn is_deserted(&self) -> bool {
        self.accounts.is_empty() && self.jobs.is_empty()
    }

    /// Records whose latest copy is from before this time are due: between a third and a half of the
    /// retention ago, so the first node to renew them spares the others.
    pub fn due(&self, cx: &Cx<E>) -> Stamp {
        cx.now.wall - self.room.retention(&cx.network).mul_f64(self.patience)
    }

    pub fn receive(&mut self, cx: &mut Cx<E>, source: Source, carrier: Carrier, payload: &Bytes) {
        let (id, Carrier { origin, sent_at }) = (self.room.id, carrier);
        self.expiry.note(sent_at);
        match source {
            Source::Inbox(_) | Source::Backup(_) => {}
            Source::Log(_) => self.room.receive(&cx.network, carrier, payload),
            Source::Messages(_, key) => {
                key.into_iter().for_each(|key| self.await_stragglers(cx, key, origin));
                // An author can sign for any node, so only a node that the room hears can carry what names another.
                let is_heard = self.room.hears(&origin);
                let own = (origin == cx.network.node).then(|| {
                    Message::open_own(payload, id, origin, sent_at, |it| cx.has_signed(it))
                });
                let all = own
                    .flatten()
                    .map_or_else(|| Message::open_all(payload, id, origin, sent_at), |it| vec![it]);
                for message in all.into_iter().filter(|it| is_heard || it.origin == origin) {
                    for id in [message.post.id, message.post.send()] {
                        self.room.note_copy(id, message.post.author, sent_at);
                    }
                    if self.accounts.contains(&message.post.author) {
                        let is_new = cx.has_signed(message.post.id);
                        cx.pauses.note(&self.room, &message, is_new, cx.now.wall);
                    }
                    self.expiry.spare(&message);
                    self.check_overtaking(cx, &message);
                    if let Some(Entrance { news: Some(news), .. }) = &mut self.entrance {
                        news.insert((message.post.id, sent_at));
                    }
                    cx.push(Output::Keep(id, Box::new(message)));
                }
            }
        }
    }

    /// A node sends under a new key only once its sends under others are answered. So its first message there
    /// waits for a read of the topics that the room has just left, whose streams may be late. So may the log's, and
    /// that node may have made a key of its own at the same time as this one.
    fn await_stragglers(&mut self, cx: &mut Cx<E>, key: KeyId, origin: NodeId) {
        let is_open = self.topics.get(&Some(key)).is_some_and(|it| it.open_until.is_some());
        let may_pass = is_open && origin != cx.network.node && self.topics.len() > 1;
        if may_pass && self.heard.insert((key, origin)) {
            let mut has_just_moved = false;
            for (_, topic) in self.topics.iter_mut().filter(|it| *it.0 != Some(key)) {
                if topic.left_at.and(topic.open_until).is_some() {
                    topic.feed.catch_up(cx);
                    has_just_moved = true;
                }
            }
            if has_just_moved {
                self.hold_for_log(cx);
            }
        }
    }

    pub fn drive(&mut self, cx: &mut Cx<E>, accounts: &Accounts) -> Vec<Finished<E>> {
        self.settle(cx, accounts);
        self.drive_hold(cx);
        self.expire_before_gap(cx);
        self.read_news(cx);
        if self.log.has_been_read() && cx.now.instant >= self.next_upkeep {
            self.upkeep(cx, accounts);
            self.awaits_upkeep = self.owed.is_some() || self.jobs.iter().any(Job::is_upkeep);
        }
        if self.log.has_been_read() {
            self.renew_presences(cx, accounts);
        }
        self.plan_move(cx, accounts);
        let finished = self.run_jobs(cx, accounts);
        if !self.accounts.is_empty() || self.jobs.iter().any(Job::is_half_joined) {
            self.log.drive(cx, true);
        } else if finished.is_empty() {
            self.log.unfollow(cx);
        }
        // The log goes first, so that nothing which it has deleted is ever shown.
        if self.log.has_been_read() && !self.accounts.is_empty() {
            self.log.watch_retention(cx, self.room.retention(&cx.network));
            self.drive_topics(cx);
            let is_read = |it: &MessageTopic<E>| it.feed.has_been_read() || it.feed.is_finished();
            if !self.has_read && self.topics.values().all(is_read) {
                self.has_read = true;
                self.newcomers.clear();
                let entered = self.end_entrance(cx);
                cx.push(Output::HasRead(self.room.id, entered));
            }
        }
        if self.is_held_up != self.hold_up().is_some() {
            self.is_held_up = !self.is_held_up;
            cx.push(Output::RoomChanged(self.room.id));
        }
        self.room
            .take_stored_tries()
            .into_iter()
            .for_each(|it| cx.save(Slot::Tried(self.room.id, it), None));
        for part in self.room.take_unsaved() {
            cx.save(Slot::Room(self.room.id, part), self.room.save(part));
        }
        finished
    }

    /// Forgets all of it.
    pub fn close(mut self, cx: &mut Cx<E>) {
        self.end_entrance(cx);
        self.log.reset(cx);
        self.topics.values_mut().for_each(|topic| topic.feed.reset(cx));
        cx.push(Output::Forget(self.room.id));
        self.room.tries().for_each(|id| cx.save(Slot::Tried(self.room.id, id), None));
        self.room.parts().for_each(|part| cx.save(Slot::Room(self.room.id, part), None));
    }

    fn settle(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        let readers = || {
            let own = self.accounts.iter().chain(self.jobs.iter().map(|job| &job.account));
            let own = own.filter_map(|id| accounts.get(id)).map(|account| account.key.clone());
            own.chain(self.jobs.iter().filter_map(Job::link_key)).collect()
        };
        let id = self.room.id;
        let settled = self.room.settle(&cx.network, readers);
        for (author, messages, sent_at) in settled.shed {
            let until = sent_at + self.room.retention(&cx.network);
            cx.push(Output::Retract { room: id, author, messages, until });
        }
        cx.outputs.extend(settled.reviews.into_iter().map(|scope| Output::Review(id, scope)));
        cx.outputs.extend(settled.has_changed.then_some(Output::RoomChanged(id)));
        if settled.has_changed
            && let Some(wait) = self.wait_to_dismiss(accounts)
        {
            self.next_upkeep = self.next_upkeep.min(cx.now.instant + wait);
        }
        // Letters may be owed, or records unconfirmed.
        self.awaits_upkeep |= settled.has_changed;
        if settled.must_reread {
            self.log.reset(cx);
        }
        self.add_topics(cx);
    }

    fn add_topics(&mut self, cx: &Cx<E>) {
        let Room { address, id, secrets, keyring, .. } = &self.room;
        let keys = keyring.used.iter().map(|key| (Some(*key), Some(&secrets[key].0)));
        for (key, secret) in keys.chain((address.kind != Kind::Private).then_some((None, None))) {
            self.topics.entry(key).or_insert_with(|| MessageTopic {
                feed: Feed::new(Source::Messages(*id, key), address.messages(&cx.network, secret)),
                open_until: Some(cx.now.instant + LINGER),
                left_at: None,
                next_look: Instant(0),
            });
        }
    }

    fn drive_topics(&mut self, cx: &mut Cx<E>) {
        let (may_be_alone, count) = (self.room.may_have_moved_alone(), self.topics.len() as u32);
        let left = self.topics.iter().filter(|(key, _)| !is_in_use(&self.room, **key));
        let last_use = |key: Option<KeyId>| Some((self.room.secrets.get(&key?)?.1, key));
        let mut left = BinaryHeap::from_iter(left.filter_map(|(key, _)| last_use(*key)));
        let followed = Vec::from_iter((0..MAX_FOLLOWED).map_while(|_| left.pop()).map(|it| it.1));
        for (key, topic) in &mut self.topics {
            let is_in_use = is_in_use(&self.room, *key);
            if is_in_use {
                topic.left_at = None;
            } else if topic.left_at.is_none() {
                // What it has must be shown before anything of the next.
                topic.left_at = Some(cx.now.instant);
                topic.open_until = topic.open_until.map(|_| cx.now.instant + LINGER);
                topic.feed.catch_up(cx);
                self.heard.clear();
            }
            if topic.feed.is_finished() && !is_in_use {
                topic.open_until = None;
            } else if is_in_use || (may_be_alone && topic.open_until.is_some()) {
                topic.open_until = Some(cx.now.instant + LINGER);
                topic.feed.set_finished(cx, false);
            } else if topic.open_until.is_some_and(|until| until <= cx.now.instant)
                // One who was removed can go on filling it.
                && topic.feed.has_all_so_far(cx)
            {
                topic.open_until = None;
                topic.feed.stop(cx);
                topic.feed.set_finished(cx, true);
            }
            let is_followed = followed.contains(key);
            topic.feed.drive(cx, is_in_use || is_followed);
            if topic.open_until.is_some() || is_followed {
                continue;
            }
            topic.feed.unfollow(cx);
            if let Some(left_at) = topic.left_at
                && topic.next_look <= cx.now.instant
            {
                let pause = ((cx.now.instant - left_at) / 4).min(LONGEST_UNREAD);
                topic.next_look = cx.now.instant + pause.max(LOOK_BACK * count);
                topic.feed.look(cx);
            }
        }
    }

    fn upkeep(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        self.next_upkeep = cx.now.instant + upkeep_interval(cx, self.room.retention(&cx.network));
        if self.has_read {
            self.check_expiry(cx);
        }
        let (Room { secrets, keyring, .. }, is_crowded) =
            (&self.room, self.topics.len() > MAX_KEYS);
        let stays =
            |key| secrets.contains_key(&key) && (!is_crowded || keyring.used.contains(&key));
        let is_gone = |key: &Option<_>| !key.is_none_or(stays);
        self.topics.extract_if(.., |key, _| is_gone(key)).for_each(|(_, mut it)| it.feed.reset(cx));
        self.settle(cx, accounts);
        if self.jobs.iter().any(|it| it.is_upkeep() && !it.is_presence()) {
            return;
        }
        let members =
            Vec::from_iter(self.accounts.iter().filter_map(|it| self.member(*it, accounts)));
        self.had_payer = !members.is_empty();
        // They take turns to pay for the room's own needs.
        let payer = u32::from_le_bytes(cx.rng.bytes()) as usize % members.len().max(1);
        let payer = members.get(payer).copied();
        self.presences.unchecked = members.iter().map(|it| it.id()).collect();
        if let Some(payer) = payer {
            self.presences.unchecked.remove(&payer.id());
            self.renew(cx, payer, Task::Upkeep);
        }
        // A node whose members were all removed may be the only one that has read so.
        let witness = payer.map(Account::id).or(self.accounts.first().copied());
        self.follow_up(cx, accounts);
        if let Some(account) = witness.filter(|_| !self.room.unconfirmed.is_empty()) {
            let task = Task::Confirm(self.room.unconfirmed.clone(), Done::Ok);
            _ = self.enqueue(cx, None, account, task);
        }
    }
}
