//! What siblings tell each other besides the users' log: read marks, declined invitations, and which notifications
//! have gone out.
//!
//! These *notes* are sealed in one topic. Nothing waits for a publish, and there is no stream: a node reads now and
//! then, and before it notifies. A crash can lose the word of a notification, which is then repeated, but no mark.

mod marks;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{Instant, Key, MAX_PAYLOAD, Message, Stamp, Topic, codec};
use chat_store::Database;
use chat_store::timeline::Timeline;
use client::Id;
use client::notifications::SubscriptionId;
use mesh::{Command, Cursor, Reply, Start};
use rooms::{AccountId, ChannelId, Mark, RecordId, RoomId};
use serde::{Deserialize, Serialize};
use users::Siblings;

use crate::channel_marks::ChannelMarks;
use crate::host::{Driver, Host, Letter};
use crate::tables::Table;
use marks::{Place, Unfollowed, Untold};

pub use marks::Heard;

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
    /// For release 0.5.0, which does not find that in the account's backup.
    Declined(AccountId, RecordId),
    ChannelMark(AccountId, RoomId, ChannelId, Mark),
    /// The node is sending notifications that have waited for their turn, and may have more.
    Behind,
}

impl Note {
    /// That of the mark which is now in this place, if there is one.
    fn of_mark(
        driver: &Driver,
        timeline: &mut Timeline,
        channels: &ChannelMarks,
        (id, room, channel): Place,
    ) -> Result<Option<Self>> {
        let Some(account) = driver.account(id).filter(|it| it.rooms.contains_key(&room)) else {
            return Ok(None);
        };
        let Some(channel) = channel else {
            return Ok(account.marks.get(&room).map(|it| Self::Mark(id, room, it.clone())));
        };
        let mark = timeline.mark(room, channels.get(account, room, channel), id)?;
        Ok(Some(Self::ChannelMark(id, room, channel, mark)))
    }

    fn place(&self) -> Option<Place> {
        match *self {
            Self::Mark(account, room, _) => Some((account, room, None)),
            Self::ChannelMark(account, room, channel, _) => Some((account, room, Some(channel))),
            _ => None,
        }
    }
}

pub struct Notes {
    host: Rc<dyn Host>,
    pub siblings: Arc<Siblings>,

    /// What is to be published, and what is on its way.
    outbox: VecDeque<Note>,
    untold: Untold,
    publishing: Option<Vec<Note>>,
    next_publish: Instant,

    cursor: Option<Cursor>,
    /// When the read that is under way began, and the last whole one.
    reading: Option<Instant>,
    read_at: Option<Instant>,
    next_read: Instant,
    taken: Stamp,

    pub marks: Unfollowed,
    sent: HashSet<(SubscriptionId, Id<16>)>,
    sent_in_order: VecDeque<(Stamp, SubscriptionId, Id<16>)>,
    /// When a sibling last served each, and when one last said that it was behind.
    served: BTreeMap<SubscriptionId, Instant>,
    behind: Option<Instant>,
}

impl Notes {
    pub fn open(host: Rc<dyn Host>, timeline: &Database, driver: &mut Driver) -> Result<Self> {
        let siblings = host.siblings();
        driver.set_siblings(&siblings.others);
        Ok(Self {
            host,
            siblings,
            outbox: VecDeque::new(),
            untold: Untold::load(timeline)?,
            publishing: None,
            next_publish: Instant::default(),
            cursor: None,
            reading: None,
            read_at: None,
            next_read: Instant::default(),
            taken: TAKEN.load(timeline)?.remove(&()).unwrap_or_default(),
            marks: Unfollowed::default(),
            sent: HashSet::new(),
            sent_in_order: VecDeque::new(),
            served: BTreeMap::new(),
            behind: None,
        })
    }

    pub fn has_siblings(&self) -> bool {
        !self.siblings.present.is_empty()
    }

    pub fn follow_siblings(&mut self, driver: &mut Driver) {
        let known = std::mem::replace(&mut self.siblings, self.host.siblings());
        if !Arc::ptr_eq(&known, &self.siblings) {
            driver.set_siblings(&self.siblings.others);
        }
    }

    /// The mark in that `place` has moved, by a write to the `timeline` that is not committed yet.
    pub fn tell_mark(&mut self, timeline: &Database, place: Place) -> Result<()> {
        if self.has_siblings() { self.untold.add(timeline, place) } else { Ok(()) }
    }

    /// A sibling may be about to notify of what has been read.
    pub fn hurry(&mut self) {
        self.next_publish = Instant::default();
    }

    pub fn tell_sent(&mut self, subscription: SubscriptionId, id: Id<16>) {
        if self.has_siblings() {
            self.note_sent(self.host.clock().wall(), subscription, id);
            self.tell(Note::Sent(subscription, id));
        }
    }

    pub fn tell_behind(&mut self) {
        if !matches!(self.outbox.front(), Some(Note::Behind)) {
            self.outbox.push_front(Note::Behind);
            self.hurry();
        }
    }

    pub fn tell_declined(&mut self, account: AccountId, invitation: RecordId) {
        self.tell(Note::Declined(account, invitation));
    }

    fn tell(&mut self, note: Note) {
        if self.has_siblings() && self.outbox.len() < MAX_SENT {
            self.outbox.push_back(note);
            self.hurry();
        }
    }

    pub fn was_sent(&self, subscription: SubscriptionId, id: Id<16>) -> bool {
        self.sent.contains(&(subscription, id))
    }

    /// Whether a sibling has served the subscription within that time, or has been at work on a long queue.
    pub fn was_served_within(&self, subscription: SubscriptionId, time: Duration) -> bool {
        let last = self.served.get(&subscription).copied().max(self.behind);
        last.is_some_and(|at| self.host.clock().since(at) < time)
    }

    fn note_sent(&mut self, at: Stamp, subscription: SubscriptionId, id: Id<16>) {
        if self.sent.insert((subscription, id)) {
            self.sent_in_order.push_back((at, subscription, id));
        }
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

    /// The users' log must be trusted, and these `accounts` that it names be served.
    pub fn tick(
        &mut self,
        driver: &Driver,
        (timeline, channels): (&mut Timeline, &ChannelMarks),
        accounts: impl Iterator<Item = AccountId>,
    ) -> Result<()> {
        let now = self.host.clock().now();
        if !self.has_siblings() {
            return Ok(());
        }
        if self.reading.is_none() && now.instant >= self.next_read {
            self.read(driver, now.instant);
        }
        if self.publishing.is_none() {
            let all = marks::places(driver, channels, accounts);
            self.untold.tend(&timeline.database, &self.siblings, all)?;
            if now.instant >= self.next_publish {
                self.publish(driver, timeline, channels)?;
            }
        }
        if self.host.users().are_trusted() {
            self.marks.tick(driver);
        }
        let mut excess = self.sent_in_order.len().saturating_sub(MAX_SENT);
        while let Some((_, subscription, id)) =
            self.sent_in_order.pop_front_if(|it| excess > 0 || now.wall - it.0 > MEMORY)
        {
            self.sent.remove(&(subscription, id));
            excess = excess.saturating_sub(1);
        }
        self.served.retain(|_, at| now.instant - *at < 4 * INTERVAL);
        let is_taken =
            self.marks.0.is_empty() && self.read_at.is_some_and(|at| now.instant - at < INTERVAL);
        if is_taken && now.wall - self.taken > MEMORY / 4 {
            self.taken = now.wall;
            TAKEN.put(&timeline.database, &(), &self.taken)?;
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

    fn publish(
        &mut self,
        driver: &Driver,
        timeline: &mut Timeline,
        channels: &ChannelMarks,
    ) -> Result<()> {
        let (mut notes, mut bytes) = (Vec::new(), Vec::new());
        while bytes.len() < MAX_PAYLOAD / 2 {
            let note = match self.outbox.pop_front() {
                Some(note) => note,
                None if let Some(place) = self.untold.pop() => {
                    let Some(note) = Note::of_mark(driver, timeline, channels, place)? else {
                        self.untold.end(place, true);
                        continue;
                    };
                    note
                }
                None => break,
            };
            // Each has its length, so that a later release can add kinds.
            bytes.extend(codec::encode(&codec::encode(&note)));
            notes.push(note);
        }
        let (clock, is_last) =
            (self.host.clock(), self.outbox.is_empty() && self.untold.is_empty());
        self.next_publish = clock.instant() + if is_last { INTERVAL } else { Duration::ZERO };
        if notes.is_empty() {
            return Ok(());
        }
        let (key, sent_at) = (self.host.users().key(), self.host.stamp(clock.wall()));
        let (topic, payload) = (&self.topic(driver, &key), &key.seal_note(bytes));
        let record = self.host.seal(Letter { topic, sender: "", sent_at, payload });
        self.host.submit(PUBLISH, Command::Publish(record.expect("it is short enough")));
        self.publishing = Some(notes);
        Ok(())
    }

    /// Gives back a reply that is not its own.
    pub fn on_reply(&mut self, driver: &mut Driver, number: u64, reply: Reply) -> Option<Reply> {
        match (number, reply) {
            (PUBLISH, Reply::Published(result)) => {
                for note in self.publishing.take().into_iter().flatten() {
                    match note.place() {
                        Some(place) => self.untold.end(place, result.is_ok()),
                        None => self.outbox.extend(result.is_err().then_some(note)),
                    }
                }
                if result.is_err() {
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
        // Its clock may be off, but it was stored after the last read.
        let now = self.host.clock().now();
        let stored = (now.instant - (now.wall - sent_at)).max(self.read_at.unwrap_or_default());
        while let Ok((note, more)) = codec::decode_prefix::<&[u8]>(rest) {
            rest = more;
            match codec::decode_prefix(note).map(|it| it.0) {
                Ok(Note::Sent(subscription, id)) if now.wall - sent_at < MEMORY => {
                    self.served.extend((!is_own).then_some((subscription, stored)));
                    self.note_sent(sent_at, subscription, id);
                }
                Ok(Note::Behind) if !is_own => self.behind = self.behind.max(Some(stored)),
                Ok(Note::Mark(account, room, mark)) => {
                    self.marks.add((account, room, None), origin, mark)
                }
                Ok(Note::ChannelMark(account, room, channel, mark)) => {
                    self.marks.add((account, room, Some(channel)), origin, mark)
                }
                Ok(Note::Declined(account, invitation)) => _ = driver.decline(account, invitation),
                _ => {}
            }
        }
    }
}
