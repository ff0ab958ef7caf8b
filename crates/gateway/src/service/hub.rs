//! Lets all fresh subscribers of a topic share one subscription in the core.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Map, Topic, TopicId};
use client::Refusal;
use foldhash::HashMap;
use mesh::{Call, Command, Cursor, Notice, Reply};
use parking_lot::Mutex;

use super::mailbox::{Bundle, Delivery, Mailbox};
use super::refused;
use super::switch::{Line, Switch};

/// If the hub itself falls this far behind, its subscribers are told to resume.
const MAX_BACKLOG: usize = 128 << 20;

pub struct Hub {
    switch: Arc<Switch>,
    line: Line,
    state: Mutex<State>,
}

/// Whether a client can resume a stream that ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Listener {
    WithCursor,
    /// Its stream never ends by itself.
    WithoutCursor,
}

impl Listener {
    /// The hard limit is a refusal, which every client that can resume must hear as one.
    pub fn is_ended_by(self, reason: base::Refusal) -> bool {
        self == Self::WithCursor && reason.is_over_quota()
    }
}

#[derive(Default)]
struct State {
    /// By the number of the call that subscribed, which is never reused.
    feeds: HashMap<u64, Feed>,
    numbers: HashMap<(TopicId, Listener), u64>,
    next_number: u64,
}

struct Feed {
    topic: Topic,
    kind: Listener,
    /// Where a listener who joins now starts. With when it came, once the subscription is live.
    cursor: Option<(Cursor, Instant)>,
    /// Why its messages are held up, if they are.
    interruption: Option<base::Refusal>,
    listeners: Map<Call, Arc<Mailbox>>,
    /// Gathered from one batch of replies, so that each listener's mailbox is locked once.
    unsent: Vec<Arc<Delivery>>,
}

impl Hub {
    pub fn new(switch: Arc<Switch>) -> Self {
        Self { line: switch.connect(MAX_BACKLOG), switch, state: Mutex::default() }
    }

    /// `mailbox` gets [`Reply::Subscribed`] and then deliveries, or a refusal.
    pub fn join(&self, topic: &Topic, kind: Listener, listener: Call, mailbox: &Arc<Mailbox>) {
        let State { feeds, numbers, next_number } = &mut *self.state.lock();
        let number = *numbers.entry((topic.id(), kind)).or_insert_with(|| {
            *next_number += 1;
            *next_number
        });
        let feed = feeds.entry(number).or_insert_with(|| {
            let subscribe = match kind {
                Listener::WithCursor => Command::Subscribe { topic: topic.clone(), after: None },
                Listener::WithoutCursor => Command::Listen { topic: topic.clone() },
            };
            self.switch.submit([(self.line.call(number), subscribe)]);
            let (cursor, interruption, listeners, unsent) = Default::default();
            Feed { topic: topic.clone(), kind, cursor, interruption, listeners, unsent }
        });
        if let Some(reason) = feed.interruption.filter(|&reason| kind.is_ended_by(reason)) {
            return mailbox.refuse(listener.number, refused(reason));
        }
        let live = feed.cursor.iter().map(|(cursor, came)| {
            let quiet = if feed.interruption.is_none() { came.elapsed() } else { Duration::ZERO };
            Reply::Subscribed(Ok(cursor.clone().after_silence(quiet).into()))
        });
        let held_up = feed.interruption.map(|reason| Reply::Notice(Notice::Interrupted(reason)));
        live.chain(held_up).for_each(|reply| mailbox.reply(listener.number, reply));
        feed.listeners.insert(listener, mailbox.clone());
    }

    pub fn leave(&self, topic: &Topic, kind: Listener, listener: Call) {
        let mut state = self.state.lock();
        let Some(&number) = state.numbers.get(&(topic.id(), kind)) else { return };
        let feed = state.feeds.get_mut(&number).expect("each number has a feed");
        feed.listeners.swap_remove(&listener);
        if feed.listeners.is_empty() {
            state.remove(number);
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
        }
    }

    pub async fn run(&self) {
        loop {
            match self.line.mailbox.take().await {
                Ok(mail) => self.state.lock().spread(mail.replies()),
                Err(reason) => self.end_all(&reason),
            }
            // This thread's connections must get to write what they were just given.
            tokio::task::yield_now().await;
            self.switch.trim();
        }
    }

    fn end_all(&self, reason: &Refusal) {
        let mut state = self.state.lock();
        for number in state.feeds.keys().copied().collect::<Vec<_>>() {
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
            state.remove(number).end(reason);
        }
    }
}

impl State {
    fn spread(&mut self, replies: impl Iterator<Item = (u64, Reply)>) {
        let mut touched = Vec::new();
        for (number, reply) in replies {
            let Some(feed) = self.feeds.get_mut(&number) else { continue };
            match reply {
                Reply::Event(event) => {
                    touched.extend(feed.unsent.is_empty().then_some(number));
                    feed.unsent.push(Delivery::new(&feed.topic, event.message, &event.cursor));
                    feed.cursor = Some((event.cursor, Instant::now()));
                }
                Reply::Subscribed(Ok(cursor)) => {
                    feed.tell(|| Reply::Subscribed(Ok(cursor.clone())));
                    feed.cursor = Some((*cursor, Instant::now()));
                }
                Reply::Notice(notice) => {
                    match notice {
                        Notice::Interrupted(reason) => feed.interruption = Some(reason),
                        Notice::Live => feed.interruption = None,
                        Notice::Expired => {}
                    }
                    feed.tell(|| Reply::Notice(notice));
                }
                Reply::Subscribed(Err(refusal)) => self.remove(number).end(&refused(refusal)),
                other => unreachable!("the core answered Subscribe with {other:?}"),
            }
        }
        for number in touched {
            self.feeds.get_mut(&number).into_iter().for_each(Feed::send);
        }
    }

    fn remove(&mut self, number: u64) -> Feed {
        let feed = self.feeds.remove(&number).expect("the caller has just seen it");
        self.numbers.remove(&(feed.topic.id(), feed.kind));
        feed
    }
}

impl Feed {
    fn send(&mut self) {
        let bundles = Bundle::split(std::mem::take(&mut self.unsent));
        for (listener, mailbox) in self.listeners.iter().filter(|_| !bundles.is_empty()) {
            mailbox.deliver(listener.number, &bundles, self.listeners.len());
        }
    }

    fn tell(&mut self, reply: impl Fn() -> Reply) {
        self.send();
        self.listeners.iter().for_each(|(it, mailbox)| mailbox.reply(it.number, reply()));
    }

    fn end(mut self, reason: &Refusal) {
        self.send();
        self.listeners.iter().for_each(|(it, mailbox)| mailbox.refuse(it.number, reason.clone()));
    }
}
