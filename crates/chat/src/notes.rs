//! What siblings tell each other besides the users' log: read marks, declined invitations, and which notifications
//! have gone out.
//!
//! These *notes* are sealed in one topic. Losing one costs a repeated notification or an older mark, so nothing
//! waits for a publish, and there is no stream: a node reads now and then, and before it notifies.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{Instant, Key, MAX_PAYLOAD, Message, Stamp, Topic, codec};
use chat_store::Database;
use client::Id;
use client::notifications::SubscriptionId;
use mesh::{Command, Cursor, Reply, Start};
use rooms::{AccountId, ChannelId, Mark, RecordId, RoomId};
use serde::{Deserialize, Serialize};
use users::Siblings;

use crate::host::{Driver, Host, Letter};
use crate::tables::Table;

/// The numbers of its calls. Tickets stay far below them.
const READ: u64 = mesh::Call::INNER - 2;
const PUBLISH: u64 = mesh::Call::INNER - 3;
/// How often marks are published and read, if nothing presses.
const INTERVAL: Duration = Duration::from_secs(30);
/// The least time between two reads, and after a publish that has failed.
const PAUSE: Duration = Duration::from_millis(500);
/// No notification is sent later than a day, and clocks differ.
const MEMORY: Duration = push::MAX_AGE.saturating_add(Duration::from_secs(3600));
const MAX_SENT: usize = 1 << 20;
/// The time up to which the notes have been taken in.
const TAKEN: Table<(), Stamp> = Table::new("notes_taken");

#[derive(Clone, Serialize, Deserialize)]
enum Note {
    /// With the id of the message or the invitation.
    Sent(SubscriptionId, Id<16>),
    Mark(AccountId, RoomId, Mark),
    Declined(AccountId, RecordId),
    ChannelMark(AccountId, RoomId, ChannelId, Mark),
}

pub struct Notes {
    host: Rc<dyn Host>,
    pub siblings: Arc<Siblings>,

    /// What is to be published, and what is on its way.
    outbox: VecDeque<Note>,
    marked: BTreeSet<(AccountId, RoomId)>,
    channel_marks: BTreeMap<(AccountId, RoomId, ChannelId), Mark>,
    publishing: Option<Vec<Note>>,
    next_publish: Instant,

    cursor: Option<Cursor>,
    /// When the read that is under way began, and the last whole one.
    reading: Option<Instant>,
    read_at: Option<Instant>,
    next_read: Instant,
    taken: Stamp,

    /// Siblings' marks, until their rooms have been read here.
    pub marks: BTreeMap<(AccountId, RoomId, Option<ChannelId>), Mark>,
    sent: HashSet<(SubscriptionId, Id<16>)>,
    sent_in_order: VecDeque<(Stamp, SubscriptionId, Id<16>)>,
    /// When a sibling last served each.
    served: BTreeMap<SubscriptionId, Stamp>,
}

impl Notes {
    pub fn open(host: Rc<dyn Host>, timeline: &Database, driver: &mut Driver) -> Result<Self> {
        let siblings = host.users().siblings();
        driver.set_siblings(&siblings.others);
        Ok(Self {
            host,
            siblings,
            outbox: VecDeque::new(),
            marked: BTreeSet::new(),
            channel_marks: BTreeMap::new(),
            publishing: None,
            next_publish: Instant::default(),
            cursor: None,
            reading: None,
            read_at: None,
            next_read: Instant::default(),
            taken: TAKEN.load(timeline)?.remove(&()).unwrap_or_default(),
            marks: BTreeMap::new(),
            sent: HashSet::new(),
            sent_in_order: VecDeque::new(),
            served: BTreeMap::new(),
        })
    }

    pub fn has_siblings(&self) -> bool {
        !self.siblings.present.is_empty()
    }

    /// One that is new gets all marks of these `accounts`.
    pub fn follow_siblings(
        &mut self,
        driver: &mut Driver,
        accounts: impl Iterator<Item = AccountId>,
    ) {
        let known = std::mem::replace(&mut self.siblings, self.host.users().siblings());
        if Arc::ptr_eq(&known, &self.siblings) {
            return;
        }
        driver.set_siblings(&self.siblings.others);
        if self.siblings.present.iter().any(|it| !known.present.contains(it)) {
            for account in accounts.filter_map(|it| driver.account(it)) {
                self.marked.extend(account.marks.keys().map(|room| (account.id(), *room)));
            }
        }
    }

    /// It `is_pressing` if a sibling may be about to notify of what has been read.
    pub fn tell_mark(&mut self, account: AccountId, room: RoomId, is_pressing: bool) {
        if self.has_siblings() {
            self.marked.insert((account, room));
            self.next_publish = if is_pressing { Instant::default() } else { self.next_publish };
        }
    }

    /// It goes with the room's.
    pub fn tell_channel_mark(
        &mut self,
        account: AccountId,
        room: RoomId,
        channel: ChannelId,
        mark: Mark,
    ) {
        self.channel_marks.insert((account, room, channel), mark);
    }

    pub fn tell_sent(&mut self, subscription: SubscriptionId, id: Id<16>) {
        self.tell(Note::Sent(subscription, id));
    }

    pub fn tell_declined(&mut self, account: AccountId, invitation: RecordId) {
        self.tell(Note::Declined(account, invitation));
    }

    fn tell(&mut self, note: Note) {
        if self.has_siblings() && self.outbox.len() < MAX_SENT {
            self.outbox.push_back(note);
            self.next_publish = Instant::default();
        }
    }

    pub fn was_sent(&self, subscription: SubscriptionId, id: Id<16>) -> bool {
        self.sent.contains(&(subscription, id))
    }

    pub fn was_served_within(&self, subscription: SubscriptionId, time: Duration) -> bool {
        self.served.get(&subscription).is_some_and(|at| self.host.clock().wall() - *at < time)
    }

    /// Whether it has all that was stored by then, but for the `slack`. If not, it starts to read.
    pub fn has_read_since(&mut self, driver: &Driver, since: Instant, slack: Duration) -> bool {
        let now = self.host.clock().instant();
        let has_read = self.read_at.is_some_and(|at| at + slack >= since);
        if !has_read && self.reading.is_none() && self.next_read <= now + (INTERVAL - PAUSE) {
            self.read(driver, now);
        }
        has_read
    }

    /// The users' log must be trusted, and the accounts that it names be served.
    pub fn tick(&mut self, driver: &Driver, timeline: &Database) -> Result<()> {
        let now = self.host.clock().now();
        if !self.has_siblings() {
            return Ok(());
        }
        if self.reading.is_none() && now.instant >= self.next_read {
            self.read(driver, now.instant);
        }
        if self.publishing.is_none() && now.instant >= self.next_publish {
            self.publish(driver);
        }
        let mut excess = self.sent_in_order.len().saturating_sub(MAX_SENT);
        while let Some((_, subscription, id)) =
            self.sent_in_order.pop_front_if(|it| excess > 0 || now.wall - it.0 > MEMORY)
        {
            self.sent.remove(&(subscription, id));
            excess = excess.saturating_sub(1);
        }
        self.served.retain(|_, at| now.wall - *at < 4 * INTERVAL);
        let is_taken =
            self.marks.is_empty() && self.read_at.is_some_and(|at| now.instant - at < INTERVAL);
        if is_taken && now.wall - self.taken > MEMORY / 4 {
            self.taken = now.wall;
            TAKEN.put(timeline, &(), &self.taken)?;
        }
        Ok(())
    }

    fn topic(&self, driver: &Driver, key: &users::Key) -> Topic {
        driver.network().topic(&("notes", key.notes_topic()))
    }

    fn read(&mut self, driver: &Driver, began: Instant) {
        let topic = self.topic(driver, &self.host.users().key());
        let first = || {
            Cursor::at(topic.id(), Key::first_at(self.taken.min(self.host.clock().wall()) - MEMORY))
        };
        let start = Start::After(self.cursor.clone().unwrap_or_else(first));
        let (limit, max_bytes) = (mesh::MAX_PAGE, mesh::MAX_PAGE_BYTES);
        self.host.submit(READ, Command::History { topic, start, limit, max_bytes, partial: false });
        (self.reading, self.next_read) = (Some(began), began + INTERVAL);
    }

    fn publish(&mut self, driver: &Driver) {
        let (mut notes, mut bytes) = (Vec::new(), Vec::new());
        while bytes.len() < MAX_PAYLOAD / 2 {
            let note = match self.outbox.pop_front() {
                Some(note) => note,
                None if let Some((account, room)) = self.marked.pop_first() => {
                    let Some(mark) = driver.account(account).and_then(|it| it.marks.get(&room))
                    else {
                        continue;
                    };
                    Note::Mark(account, room, mark.clone())
                }
                None if let Some(((account, room, channel), mark)) =
                    self.channel_marks.pop_first() =>
                {
                    Note::ChannelMark(account, room, channel, mark)
                }
                None => break,
            };
            // Each has its length, so that a later release can add kinds.
            bytes.extend(codec::encode(&codec::encode(&note)));
            notes.push(note);
        }
        let (clock, is_last) = (
            self.host.clock(),
            self.outbox.is_empty() && self.marked.is_empty() && self.channel_marks.is_empty(),
        );
        self.next_publish = clock.instant() + if is_last { INTERVAL } else { Duration::ZERO };
        if notes.is_empty() {
            return;
        }
        let (key, sent_at) = (self.host.users().key(), self.host.stamp(clock.wall()));
        let (topic, payload) = (&self.topic(driver, &key), &key.seal_note(bytes));
        let record = self.host.seal(Letter { topic, sender: "", sent_at, payload });
        self.host.submit(PUBLISH, Command::Publish(record.expect("it is short enough")));
        self.publishing = Some(notes);
    }

    /// Gives back a reply that is not its own.
    pub fn on_reply(&mut self, driver: &mut Driver, number: u64, reply: Reply) -> Option<Reply> {
        match (number, reply) {
            (PUBLISH, Reply::Published(result)) => {
                for note in self.publishing.take().into_iter().flatten().filter(|_| result.is_err())
                {
                    match note {
                        Note::Mark(account, room, _) => _ = self.marked.insert((account, room)),
                        Note::ChannelMark(account, room, channel, mark) => {
                            self.channel_marks.entry((account, room, channel)).or_insert(mark);
                        }
                        note => self.outbox.push_back(note),
                    }
                    self.next_publish = self.host.clock().instant() + PAUSE;
                }
            }
            (READ, Reply::Page(page)) => {
                let (began, page) = self.reading.take().zip(page.ok())?;
                let key = self.host.users().key();
                page.messages.iter().for_each(|it| self.take(driver, &key, it));
                self.cursor = Some(page.newer);
                if page.more { self.read(driver, began) } else { self.read_at = Some(began) }
            }
            (PUBLISH | READ, _) => {}
            (_, reply) => return Some(reply),
        }
        None
    }

    fn take(&mut self, driver: &mut Driver, key: &users::Key, message: &Message) {
        let (origin, sent_at) = (message.origin, message.key.sent_at);
        let is_own = origin == self.host.id();
        // A node that was removed, or this one in an earlier run, matters only for the past.
        let counts = match self.read_at {
            None => is_own || self.siblings.others.contains(&origin),
            Some(_) => !is_own && self.siblings.present.iter().any(|it| it.node == origin),
        };
        let bytes = (counts && message.verified).then(|| key.open_note(&message.payload)).flatten();
        let mut rest = bytes.as_deref().unwrap_or_default();
        while let Ok((note, more)) = codec::decode_prefix::<&[u8]>(rest) {
            rest = more;
            match codec::decode_prefix(note).map(|it| it.0) {
                Ok(Note::Sent(subscription, id)) if self.host.clock().wall() - sent_at < MEMORY => {
                    self.served.extend(
                        (!is_own).then_some((subscription, sent_at.min(self.host.clock().wall()))),
                    );
                    if self.sent.insert((subscription, id)) {
                        self.sent_in_order.push_back((sent_at, subscription, id));
                    }
                }
                Ok(Note::Mark(account, room, mark)) => {
                    _ = self.marks.insert((account, room, None), mark)
                }
                Ok(Note::ChannelMark(account, room, channel, mark)) => {
                    self.marks.insert((account, room, Some(channel)), mark);
                }
                Ok(Note::Declined(account, invitation)) => _ = driver.decline(account, invitation),
                _ => {}
            }
        }
    }
}
