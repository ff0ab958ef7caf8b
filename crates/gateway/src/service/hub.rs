//! Lets all fresh subscribers of a topic share one subscription in the core.

use std::sync::Arc;

use base::{Map, Topic, TopicId};
use client::Refusal;
use foldhash::HashMap;
use mesh::{Call, Command, Cursor, Reply};
use parking_lot::Mutex;

use super::refused;
use super::switch::{Delivery, Line, Mailbox, Switch};

/// If the hub itself falls this far behind, its subscribers are told to resume.
const MAX_BACKLOG: usize = 128 << 20;

pub struct Hub {
    switch: Arc<Switch>,
    line: Line,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the number of the call that subscribed, which is never reused.
    feeds: HashMap<u64, Feed>,
    numbers: HashMap<TopicId, u64>,
    next_number: u64,
}

struct Feed {
    topic: Topic,
    /// Where a listener who joins now starts. `None` until the subscription is live.
    cursor: Option<Cursor>,
    listeners: Map<Call, Arc<Mailbox>>,
    /// Gathered from one batch of replies, so that each listener's mailbox is locked once.
    unsent: Vec<Arc<Delivery>>,
}

impl Hub {
    pub fn new(switch: Arc<Switch>) -> Self {
        Self { line: switch.connect(MAX_BACKLOG), switch, state: Mutex::default() }
    }

    /// `mailbox` gets [`Reply::Subscribed`] and then deliveries, or a refusal.
    pub fn join(&self, topic: &Topic, listener: Call, mailbox: &Arc<Mailbox>) {
        let State { feeds, numbers, next_number } = &mut *self.state.lock();
        let number = *numbers.entry(topic.id()).or_insert_with(|| {
            *next_number += 1;
            *next_number
        });
        let feed = feeds.entry(number).or_insert_with(|| {
            let subscribe = Command::Subscribe { topic: topic.clone(), after: None };
            self.switch.submit([(self.line.call(number), subscribe)]);
            let topic = topic.clone();
            Feed { topic, cursor: None, listeners: Map::default(), unsent: Vec::new() }
        });
        if let Some(cursor) = &feed.cursor {
            mailbox.reply(listener.number, Reply::Subscribed(Ok(cursor.clone())));
        }
        feed.listeners.insert(listener, mailbox.clone());
    }

    pub fn leave(&self, topic: &Topic, listener: Call) {
        let mut state = self.state.lock();
        let Some(&number) = state.numbers.get(&topic.id()) else { return };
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
                Ok(mail) => self.state.lock().spread(mail.replies),
                Err(reason) => self.end_all(&reason),
            }
            // This thread's connections must get to write what they were just given.
            tokio::task::yield_now().await;
        }
    }

    fn end_all(&self, reason: &Refusal) {
        let mut state = self.state.lock();
        state.numbers.clear();
        for (number, feed) in state.feeds.drain() {
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
            feed.end(reason);
        }
    }
}

impl State {
    fn spread(&mut self, replies: Vec<(u64, Reply)>) {
        let mut touched = Vec::new();
        for (number, reply) in replies {
            let Some(feed) = self.feeds.get_mut(&number) else { continue };
            match reply {
                Reply::Event(event) => {
                    if feed.unsent.is_empty() {
                        touched.push(number);
                    }
                    feed.unsent.push(Delivery::new(&feed.topic, event.message, &event.cursor));
                    feed.cursor = Some(event.cursor);
                }
                Reply::Subscribed(Ok(cursor)) => {
                    for (listener, mailbox) in &feed.listeners {
                        mailbox.reply(listener.number, Reply::Subscribed(Ok(cursor.clone())));
                    }
                    feed.cursor = Some(cursor);
                }
                Reply::Subscribed(Err(refusal)) => self.remove(number).end(&refused(refusal)),
                other => unreachable!("the core answered Subscribe with {other:?}"),
            }
        }
        for number in touched {
            let Some(feed) = self.feeds.get_mut(&number) else { continue };
            let deliveries = std::mem::take(&mut feed.unsent);
            for (listener, mailbox) in &feed.listeners {
                mailbox.deliver(listener.number, &deliveries);
            }
        }
    }

    fn remove(&mut self, number: u64) -> Feed {
        let feed = self.feeds.remove(&number).expect("the caller has just seen it");
        self.numbers.remove(&feed.topic.id());
        feed
    }
}

impl Feed {
    fn end(self, reason: &Refusal) {
        for (listener, mailbox) in self.listeners {
            mailbox.refuse(listener.number, reason.clone());
        }
    }
}
