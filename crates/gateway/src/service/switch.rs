//! Carries commands to the core and replies back, a batch at a time.
//!
//! Each caller has a [`Line`], whose number is the `session` of its calls, and a [`Mailbox`].
//! The core's thread only moves replies into mailboxes, so it never waits for a client.

use std::mem;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use base::{Message, NodeId, Topic};
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Call, Command, Cursor, Reply};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::{irc, json};

/// New work is refused while a command has waited this long for the core.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The memory that a waiting message takes beside its payload, roughly.
const MESSAGE_OVERHEAD: usize = 256;

pub struct Switch {
    commands: Mutex<Vec<(Call, Command)>>,
    /// When the oldest command was queued, in microseconds since `started`; `u64::MAX` if none.
    waiting_since: AtomicU64,
    started: Instant,
    wake: Box<dyn Fn() + Send + Sync>,
    mailboxes: RwLock<HashMap<u64, Arc<Mailbox>>>,
    next_session: AtomicU64,
}

impl Switch {
    pub(super) fn new(wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            commands: Mutex::default(),
            waiting_since: AtomicU64::new(u64::MAX),
            started: Instant::now(),
            wake,
            mailboxes: RwLock::default(),
            next_session: AtomicU64::new(1),
        }
    }

    /// The mailbox closes if more than `max_backlog` bytes wait in it.
    pub(super) fn connect(self: &Arc<Self>, max_backlog: usize) -> Line {
        let session = self.next_session.fetch_add(1, Relaxed);
        let mailbox =
            Arc::new(Mailbox { max_backlog, state: Mutex::default(), bell: Notify::new() });
        self.mailboxes.write().insert(session, mailbox.clone());
        Line { switch: self.clone(), session, mailbox }
    }

    pub(super) fn submit(&self, batch: impl IntoIterator<Item = (Call, Command)>) {
        let mut commands = self.commands.lock();
        let was_empty = commands.is_empty();
        commands.extend(batch);
        if was_empty && !commands.is_empty() {
            self.waiting_since.store(self.started.elapsed().as_micros() as u64, Relaxed);
            drop(commands);
            (self.wake)();
        }
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        let since = Duration::from_micros(self.waiting_since.load(Relaxed));
        (now - self.started).saturating_sub(since) > MAX_WAIT
    }

    /// Tells `call`'s owner that its command will never reach the core.
    pub(super) fn refuse(&self, call: Call, refusal: Refusal) {
        if let Some(mailbox) = self.mailboxes.read().get(&call.session) {
            mailbox.refuse(call.number, refusal);
        }
    }

    pub fn take_commands(&self, batch: &mut Vec<(Call, Command)>) {
        let mut commands = self.commands.lock();
        self.waiting_since.store(u64::MAX, Relaxed);
        if batch.is_empty() {
            mem::swap(batch, &mut commands);
        } else {
            batch.append(&mut commands);
        }
    }

    pub fn deliver(&self, batch: &mut Vec<(Call, Reply)>) {
        let mailboxes = self.mailboxes.read();
        // Bells ring last, or a thread would wake for the first reply and again for the rest.
        let mut to_ring = Vec::new();
        let mut replies = batch.drain(..).peekable();
        while let Some(session) = replies.peek().map(|(call, _)| call.session) {
            let run = std::iter::from_fn(|| replies.next_if(|(call, _)| call.session == session));
            let mut run = run.map(|(call, reply)| (call.number, reply));
            if let Some(mailbox) = mailboxes.get(&session)
                && mailbox.put(|mail| run.by_ref().for_each(|reply| mail.add_reply(reply)))
            {
                to_ring.push(mailbox);
            }
            run.for_each(drop);
        }
        to_ring.into_iter().for_each(|mailbox| mailbox.bell.notify_one());
    }
}

/// A caller's connection to the switch. Replies that come after it is dropped are discarded.
pub struct Line {
    switch: Arc<Switch>,
    session: u64,
    pub mailbox: Arc<Mailbox>,
}

impl Line {
    pub fn call(&self, number: u64) -> Call {
        Call { session: self.session, number }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.switch.mailboxes.write().remove(&self.session);
    }
}

/// A live message, shared by all of its local subscribers.
pub struct Delivery {
    pub topic: Topic,
    pub message: Message,
    /// Resumes just after the message.
    pub cursor: String,
    json: OnceLock<String>,
    irc: OnceLock<irc::Post>,
}

impl Delivery {
    pub(super) fn new(topic: &Topic, message: Message, cursor: &Cursor) -> Arc<Self> {
        let (topic, cursor) = (topic.clone(), cursor.encode());
        Arc::new(Self { topic, message, cursor, json: OnceLock::new(), irc: OnceLock::new() })
    }

    /// The message as IRC lines for users of the node `here`, rendered once.
    pub fn irc(&self, here: &NodeId) -> &irc::Post {
        self.irc.get_or_init(|| irc::Post::new(self.topic.name(), &self.message, here))
    }

    /// The message as JSON, encoded once.
    pub fn json(&self) -> &str {
        self.json.get_or_init(|| json::encode(&json::Message::new(&self.topic, &self.message)))
    }
}

/// What has come for a caller, by the `number` of its calls. To be read in the order of the fields.
#[derive(Default)]
pub struct Mail {
    pub replies: Vec<(u64, Reply)>,
    pub deliveries: Vec<(u64, Arc<Delivery>)>,
    pub refusals: Vec<(u64, Refusal)>,
    backlog: usize,
}

impl Mail {
    fn is_empty(&self) -> bool {
        self.replies.is_empty() && self.deliveries.is_empty() && self.refusals.is_empty()
    }

    fn add_reply(&mut self, (number, reply): (u64, Reply)) {
        self.backlog += match &reply {
            Reply::Event(event) => weight(&event.message),
            Reply::Page(Ok(page)) => page.messages.iter().map(weight).sum(),
            _ => 0,
        };
        self.replies.push((number, reply));
    }
}

pub struct Mailbox {
    max_backlog: usize,
    state: Mutex<State>,
    bell: Notify,
}

#[derive(Default)]
struct State {
    mail: Mail,
    closed: Option<Refusal>,
}

impl Mailbox {
    pub fn reply(&self, number: u64, reply: Reply) {
        self.post(|mail| mail.add_reply((number, reply)));
    }

    pub fn refuse(&self, number: u64, refusal: Refusal) {
        self.post(|mail| mail.refusals.push((number, refusal)));
    }

    pub fn deliver(&self, number: u64, deliveries: &[Arc<Delivery>]) {
        self.post(|mail| {
            for delivery in deliveries {
                mail.backlog += weight(&delivery.message);
                mail.deliveries.push((number, delivery.clone()));
            }
        });
    }

    /// Discards all mail until the owner has been told `reason`.
    pub fn close(&self, reason: Refusal) {
        *self.state.lock() = State { mail: Mail::default(), closed: Some(reason) };
        self.bell.notify_one();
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
        match mem::take(&mut *self.state.lock()) {
            State { closed: Some(reason), .. } => Some(Err(reason)),
            State { mail, .. } => (!mail.is_empty()).then_some(Ok(mail)),
        }
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        if self.put(add) {
            self.bell.notify_one();
        }
    }

    /// Returns whether the bell must ring.
    fn put(&self, add: impl FnOnce(&mut Mail)) -> bool {
        let mut state = self.state.lock();
        if state.closed.is_some() {
            return false;
        }
        if state.mail.backlog > self.max_backlog {
            drop(state);
            self.close(fell_behind());
            return false;
        }
        let was_empty = state.mail.is_empty();
        add(&mut state.mail);
        was_empty
    }
}

pub fn fell_behind() -> Refusal {
    Refusal::new(Code::Overloaded, "too much was left unread; reconnect and resume")
}

fn weight(message: &Message) -> usize {
    MESSAGE_OVERHEAD + message.payload.len()
}
