//! What waits for one caller, and the memory that this takes.
//!
//! A client takes its mail a bite at a time. So all that a stalled client holds is still in its
//! mailbox, and closing that frees it.

use std::any::Any;
use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use base::{Message, Topic};
use client::{Code, Refusal};
use mesh::{Cursor, Reply};
use parking_lot::Mutex;
use tokio::sync::Notify;
use users::{Kind, Lease, Pool, Revocable, Usage};

use crate::{Blocked, json};

/// A client takes this weight of live messages at a time, or one message that is heavier.
pub const BITE: usize = 64 << 10;
/// The memory that a message takes beside its payload, roughly.
pub const MESSAGE_OVERHEAD: usize = 256;
/// The most lines of IRC that show a message. One payload of short lines must not flood a channel.
pub const MAX_LINES: usize = 50;
/// A bite has no more letters than this, however light.
const MAX_BITE_LETTERS: usize = 4096;
/// The memory of a place in a mailbox, whose queue doubles as it grows.
const LETTER: usize = 2 * size_of::<Letter>();

/// What a message counts as in a quota.
pub fn size(message: &Message) -> usize {
    MESSAGE_OVERHEAD + message.payload.len()
}

/// The most memory that a message takes together with its encodings.
pub fn weight(message: &Message) -> usize {
    /// What a byte may become in JSON, and a line break in IRC.
    const ESCAPE: usize = 6;
    const LINE: usize = 256;
    let is_special = |&byte: &u8| usize::from((byte < b' ') | (byte == b'"') | (byte == b'\\'));
    let special: usize = message.payload.iter().map(is_special).sum();
    let inflation = ESCAPE * special + LINE * special.min(MAX_LINES);
    2 * size(message) + inflation
}

/// A live message, shared by all of its local subscribers.
pub struct Delivery {
    pub topic: Topic,
    pub message: Message,
    /// Resumes just after the message.
    pub cursor: String,
    /// The message's [`weight`].
    pub weight: usize,
    json: OnceLock<String>,
    lines: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl Delivery {
    pub(super) fn new(topic: &Topic, message: Message, cursor: &Cursor) -> Arc<Self> {
        let (topic, cursor, (json, lines)) = (topic.clone(), cursor.encode(), Default::default());
        Arc::new(Self { weight: weight(&message), topic, message, cursor, json, lines })
    }

    /// The message as IRC's lines, rendered once.
    pub fn lines<T: Any + Send + Sync>(&self, render: impl FnOnce() -> T) -> &T {
        let lines = self.lines.get_or_init(|| Box::new(render()));
        lines.downcast_ref().expect("only IRC renders lines")
    }

    /// The message as JSON, encoded once.
    pub fn json(&self) -> &str {
        self.json.get_or_init(|| {
            let mut json = json::encode(&json::Message::new(&self.topic, &self.message));
            json.shrink_to_fit();
            json
        })
    }
}

/// Live messages that came together, up to a bite. They take one place in each listener's mailbox.
#[derive(Default)]
pub struct Bundle {
    pub deliveries: Vec<Arc<Delivery>>,
    weight: usize,
    /// The mailboxes that it waits in.
    waiting: AtomicUsize,
}

impl Bundle {
    pub(super) fn split(deliveries: Vec<Arc<Delivery>>) -> Vec<Arc<Self>> {
        let mut bundles = Vec::<Self>::new();
        for delivery in deliveries {
            let weight = delivery.weight;
            if bundles.last().is_none_or(|last| last.weight + weight > BITE) {
                bundles.push(Self::default());
            }
            let last = bundles.last_mut().expect("there is one by now");
            last.weight += weight;
            last.deliveries.push(delivery);
        }
        bundles.into_iter().map(Arc::new).collect()
    }
}

pub enum Item {
    Reply(Reply),
    /// With the memory that it takes, in its reader's share.
    Page(Box<mesh::Page>, Lease),
    Bundle(Arc<Bundle>),
    /// What the core has told the feed that a subscription listens to.
    Shared(Reply),
    /// The feed that a subscription has waited for has read its backlog, or has failed.
    Called(Result<(), Refusal>),
    /// Ends a call that the core has not answered.
    Refusal(Refusal),
}

pub struct Letter {
    /// That of the call.
    pub number: u64,
    pub item: Item,
    weight: usize,
}

/// Oldest first.
#[derive(Default)]
pub struct Mail {
    pub letters: VecDeque<Letter>,
    /// That of its live messages.
    pub weight: usize,
}

impl Mail {
    pub fn replies(self) -> impl Iterator<Item = (u64, Reply)> {
        self.letters.into_iter().filter_map(|letter| match letter.item {
            Item::Reply(reply) => Some((letter.number, reply)),
            _ => None,
        })
    }

    fn bite(&mut self) -> Self {
        if self.weight <= BITE && self.letters.len() <= MAX_BITE_LETTERS {
            return mem::take(self);
        }
        let mut bite = Self::default();
        while bite.letters.len() < MAX_BITE_LETTERS
            && let Some(letter) = self
                .letters
                .pop_front_if(|next| bite.weight == 0 || bite.weight + next.weight <= BITE)
        {
            bite.weight += letter.weight;
            bite.letters.push_back(letter);
        }
        self.weight -= bite.weight;
        if self.letters.capacity() > 3 * self.letters.len() {
            self.letters.shrink_to(2 * self.letters.len());
        }
        bite
    }
}

pub struct Mailbox {
    max_backlog: usize,
    /// `None` for the node's own mailboxes.
    client: Option<Accounts>,
    state: Mutex<State>,
    bell: Notify,
}

/// Where a client's live messages count.
pub struct Accounts {
    pub unread: Arc<Pool>,
    pub usage: Arc<Usage>,
    pub blocked: Arc<ArcSwap<Blocked>>,
}

#[derive(Default)]
struct State {
    mail: Mail,
    closed: Option<Refusal>,
}

impl Revocable for Mailbox {
    fn revoke(&self, reason: Refusal) {
        self.close(reason);
    }
}

impl Mailbox {
    pub(super) fn new(max_backlog: usize, client: Option<Accounts>) -> Arc<Self> {
        Arc::new(Self { max_backlog, client, state: Mutex::default(), bell: Notify::new() })
    }

    pub fn pass_on(&self, number: u64, reply: Reply) {
        self.post([(number, Item::Shared(reply))]);
    }

    pub fn call_back(&self, number: u64, outcome: Result<(), Refusal>) {
        self.post([(number, Item::Called(outcome))]);
    }

    pub fn refuse(&self, number: u64, refusal: Refusal) {
        self.post([(number, Item::Refusal(refusal))]);
    }

    /// The node fetched each message once, so its `listeners` share that cost. Returns whether that
    /// has woken the client.
    pub fn deliver(&self, number: u64, bundles: &[Arc<Bundle>], listeners: usize) -> bool {
        self.post(bundles.iter().map(|bundle| {
            let paid = self.charge(bundle.deliveries.iter().map(|it| &it.message), listeners);
            (number, paid.map_or_else(Item::Refusal, |()| Item::Bundle(bundle.clone())))
        }))
    }

    /// Live messages are charged as they are queued. A refusal takes their place, and ends their stream.
    /// Those of a blocked origin will not be sent.
    pub(super) fn charge<'a>(
        &self,
        messages: impl IntoIterator<Item = &'a Message>,
        listeners: usize,
    ) -> Result<(), Refusal> {
        let Some(Accounts { usage, blocked, .. }) = &self.client else { return Ok(()) };
        let blocked = blocked.load();
        let bytes =
            messages.into_iter().filter(|it| !blocked.origins.contains(&it.origin)).map(size).sum();
        usage.check(Kind::Read).map(|()| usage.add_shared(bytes, listeners))
    }

    /// The memory of what a client has left unread.
    pub(super) fn backlog(&self) -> usize {
        let mail = &self.state.lock().mail;
        mail.weight + LETTER * mail.letters.len()
    }

    /// The same for several together, with what they share counted once.
    pub(super) fn joint_backlog(mailboxes: &[&Self]) -> usize {
        let (mut shared, mut total) = (foldhash::HashSet::default(), 0);
        for mailbox in mailboxes {
            for Letter { item, weight, .. } in &mailbox.state.lock().mail.letters {
                let is_counted =
                    matches!(item, Item::Bundle(it) if !shared.insert(Arc::as_ptr(it)));
                total += LETTER + if is_counted { 0 } else { *weight };
            }
        }
        total
    }

    /// Discards all mail until the owner has been told `reason`.
    pub fn close(&self, reason: Refusal) {
        let closed = State { mail: Mail::default(), closed: Some(reason) };
        let State { mail, .. } = mem::replace(&mut *self.state.lock(), closed);
        self.release(&mail);
        self.ring();
    }

    /// Waits for mail. An error means that some was lost. If cancelled, it loses nothing.
    pub async fn take(&self) -> Result<Mail, Refusal> {
        loop {
            if let Some(mail) = self.try_take() {
                return mail;
            }
            self.bell.notified().await;
        }
    }

    pub fn try_take(&self) -> Option<Result<Mail, Refusal>> {
        let mut state = self.state.lock();
        if let Some(reason) = state.closed.take() {
            return Some(Err(reason));
        }
        let mail =
            if self.client.is_some() { state.mail.bite() } else { mem::take(&mut state.mail) };
        drop(state);
        self.release(&mail);
        (!mail.letters.is_empty()).then_some(Ok(mail))
    }

    /// The calls that have an answer waiting.
    pub(super) fn answered(&self) -> foldhash::HashSet<u64> {
        self.state.lock().mail.letters.iter().map(|letter| letter.number).collect()
    }

    pub(super) fn ring(&self) {
        self.bell.notify_one();
    }

    fn post(&self, items: impl IntoIterator<Item = (u64, Item)>) -> bool {
        self.put(items).then(|| self.ring()).is_some()
    }

    /// Returns whether the bell must ring. A closed mailbox takes none of the `items`.
    pub(super) fn put(&self, items: impl IntoIterator<Item = (u64, Item)>) -> bool {
        let mut state = self.state.lock();
        if state.closed.is_some() {
            return false;
        }
        if state.mail.weight > self.max_backlog {
            drop(state);
            self.close(fell_behind());
            return false;
        }
        let (was_empty, mut added) = (state.mail.letters.is_empty(), 0);
        for (number, mut item) in items {
            // A client's own stream is shared with nobody.
            if matches!(item, Item::Reply(Reply::Again { .. })) && self.client.is_some() {
                continue;
            }
            if let Item::Reply(Reply::Event(event)) = &item
                && let Err(refusal) = self.charge([&event.message], 1)
            {
                item = Item::Refusal(refusal);
            }
            let (weight, is_first) = match &item {
                Item::Bundle(it) => (it.weight, it.waiting.fetch_add(1, Relaxed) == 0),
                Item::Reply(Reply::Event(event)) if self.client.is_some() => {
                    (weight(&event.message), true)
                }
                // Nothing has encoded it yet.
                Item::Reply(Reply::Event(event) | Reply::Again { event, .. }) => {
                    (size(&event.message), true)
                }
                Item::Refusal(refusal) => (refusal.message.len(), true),
                _ => (0, false),
            };
            added += LETTER + if is_first { weight } else { 0 };
            state.mail.weight += weight;
            state.mail.letters.push_back(Letter { number, item, weight });
        }
        self.client.iter().filter(|_| added > 0).for_each(|client| client.unread.add(added));
        was_empty
    }

    fn release(&self, mail: &Mail) {
        let Some(Accounts { unread, .. }) = &self.client else { return };
        let is_last = |letter: &&Letter| match &letter.item {
            Item::Bundle(bundle) => bundle.waiting.fetch_sub(1, Relaxed) == 1,
            _ => true,
        };
        let weight: usize = mail.letters.iter().filter(is_last).map(|letter| letter.weight).sum();
        unread.remove(weight + LETTER * mail.letters.len());
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.release(&self.state.lock().mail);
    }
}

pub fn fell_behind() -> Refusal {
    Refusal::new(Code::Overloaded, "too much was left unread; reconnect and resume")
}
