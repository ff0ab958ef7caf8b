//! Lets all fresh subscribers of a topic share one subscription in the core.
//!
//! When that ends, they are told so, and resume from their cursors. For those that cannot, the hub
//! resumes it once for all, and drops what comes again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Map, Topic, TopicId};
use client::Refusal;
use foldhash::HashMap;
use mesh::{Call, Command, Cursor, Given, Notice, Novelty, Reply};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval};

use super::mailbox::{Delivery, Mailbox};
use super::refused;
use super::switch::{Line, Switch};

/// If the hub itself falls this far behind, its subscribers are told to resume.
const MAX_BACKLOG: usize = 128 << 20;
/// Ended subscriptions are resumed at most this often.
const RESUME_PAUSE: Duration = Duration::from_millis(500);

pub struct Hub {
    switch: Arc<Switch>,
    line: Line,
    began: Instant,
    state: Mutex<State>,
}

/// What a listener wants when its subscription ends in the core.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AtEnd {
    Tell,
    Resume,
}

impl AtEnd {
    /// The hard limit is a refusal, which every client that can resume must hear as one.
    pub fn is_ended_by(self, reason: base::Refusal) -> bool {
        self == Self::Tell && reason == base::Refusal::OverQuota
    }
}

#[derive(Default)]
struct State {
    /// By the number of the call that subscribed, which is never reused.
    feeds: HashMap<u64, Feed>,
    numbers: HashMap<TopicId, u64>,
    next_number: u64,
    /// Feeds that have yet to subscribe again.
    ended: Vec<u64>,
}

struct Feed {
    topic: Topic,
    /// Where a listener who joins now starts. `None` until the subscription is live.
    cursor: Option<Cursor>,
    /// Why its messages are held up, if they are.
    interruption: Option<base::Refusal>,
    listeners: Map<Call, (Arc<Mailbox>, AtEnd)>,
    /// Kept from when a listener first wants it resumed.
    given: Option<Box<Given>>,
    /// Gathered from one batch of replies, so that each listener's mailbox is locked once.
    unsent: Vec<Arc<Delivery>>,
}

impl Hub {
    pub fn new(switch: Arc<Switch>) -> Self {
        let line = switch.connect(MAX_BACKLOG);
        Self { line, switch, began: Instant::now(), state: Mutex::default() }
    }

    /// `mailbox` gets [`Reply::Subscribed`] and then deliveries, or a refusal.
    pub fn join(&self, topic: &Topic, listener: Call, mailbox: &Arc<Mailbox>, at_end: AtEnd) {
        let State { feeds, numbers, next_number, .. } = &mut *self.state.lock();
        let number = *numbers.entry(topic.id()).or_insert_with(|| {
            *next_number += 1;
            *next_number
        });
        let feed = feeds.entry(number).or_insert_with(|| {
            let subscribe = Command::Subscribe { topic: topic.clone(), after: None };
            self.switch.submit([(self.line.call(number), subscribe)]);
            let (cursor, listeners, given, unsent) = Default::default();
            Feed { topic: topic.clone(), cursor, interruption: None, listeners, given, unsent }
        });
        if let Some(reason) = feed.interruption.filter(|&reason| at_end.is_ended_by(reason)) {
            return mailbox.refuse(listener.number, refused(reason));
        }
        let live = feed.cursor.iter().map(|cursor| Reply::Subscribed(Ok(cursor.clone().into())));
        let held_up = feed.interruption.map(|reason| Reply::Notice(Notice::Interrupted(reason)));
        live.chain(held_up).for_each(|reply| mailbox.reply(listener.number, reply));
        if at_end == AtEnd::Resume {
            feed.given.get_or_insert_default();
        }
        feed.listeners.insert(listener, (mailbox.clone(), at_end));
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
        let mut pause = interval(RESUME_PAUSE);
        pause.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let any_ended = !self.state.lock().ended.is_empty();
            tokio::select! {
                mail = self.line.mailbox.take() => match mail {
                    Ok(mail) => {
                        let now = base::Instant::default() + self.began.elapsed();
                        self.state.lock().spread(now, mail.replies())
                    }
                    Err(reason) => self.end_all(&reason),
                },
                _ = pause.tick(), if any_ended => self.resume(),
            }
            // This thread's connections must get to write what they were just given.
            tokio::task::yield_now().await;
            self.switch.trim();
        }
    }

    fn end_all(&self, reason: &Refusal) {
        let mut state = self.state.lock();
        state.ended.clear();
        for number in state.feeds.keys().copied().collect::<Vec<_>>() {
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
            state.end(number, reason);
        }
    }

    fn resume(&self) {
        let State { feeds, ended, .. } = &mut *self.state.lock();
        self.switch.submit(ended.drain(..).filter_map(|number| {
            let Feed { topic, cursor, .. } = feeds.get(&number)?;
            let subscribe = Command::Subscribe { topic: topic.clone(), after: cursor.clone() };
            Some((self.line.call(number), subscribe))
        }));
    }
}

impl State {
    fn spread(&mut self, now: base::Instant, replies: impl Iterator<Item = (u64, Reply)>) {
        let mut touched = Vec::new();
        for (number, reply) in replies {
            let Some(feed) = self.feeds.get_mut(&number) else { continue };
            match reply {
                Reply::Event(event) => {
                    if feed.unsent.is_empty() {
                        touched.push(number);
                    }
                    // One that may have been given and forgotten is better repeated than lost.
                    let novelty = feed.given.as_mut().map(|it| it.admit(now, &event.message));
                    if novelty != Some(Novelty::Repeat) {
                        feed.unsent.push(Delivery::new(&feed.topic, event.message, &event.cursor));
                    }
                    feed.cursor = Some(event.cursor);
                }
                Reply::Subscribed(Ok(cursor)) => {
                    for (listener, (mailbox, _)) in &feed.listeners {
                        mailbox.reply(listener.number, Reply::Subscribed(Ok(cursor.clone())));
                    }
                    feed.cursor = Some(*cursor);
                    feed.tell(Notice::Live);
                }
                Reply::Notice(notice) => feed.tell(notice),
                // Those who stay hear why it could not be resumed.
                Reply::Subscribed(Err(refusal))
                    if feed.cursor.is_some() && refusal != base::Refusal::TooLate =>
                {
                    feed.tell(Notice::Interrupted(refusal));
                    self.end(number, &refused(refusal))
                }
                Reply::Subscribed(Err(refusal)) => self.end(number, &refused(refusal)),
                other => unreachable!("the core answered Subscribe with {other:?}"),
            }
        }
        for number in touched {
            self.feeds.get_mut(&number).into_iter().for_each(Feed::send);
        }
    }

    /// A feed that goes on does so under a new number, as the old call's replies may have a gap.
    fn end(&mut self, number: u64, reason: &Refusal) {
        let mut feed = self.remove(number);
        feed.send();
        feed.listeners.retain(|listener, (mailbox, at_end)| {
            let stays = *at_end == AtEnd::Resume && feed.cursor.is_some();
            if !stays {
                mailbox.refuse(listener.number, reason.clone());
            }
            stays
        });
        if !feed.listeners.is_empty() {
            self.next_number += 1;
            self.numbers.insert(feed.topic.id(), self.next_number);
            self.feeds.insert(self.next_number, feed);
            self.ended.push(self.next_number);
        }
    }

    fn remove(&mut self, number: u64) -> Feed {
        let feed = self.feeds.remove(&number).expect("the caller has just seen it");
        self.numbers.remove(&feed.topic.id());
        feed
    }
}

impl Feed {
    /// Passes a notice on, unless it is no news.
    fn tell(&mut self, notice: Notice) {
        let news = match notice {
            Notice::Interrupted(reason) => self.interruption.replace(reason) != Some(reason),
            Notice::Live => self.interruption.take().is_some(),
            Notice::Expired => true,
        };
        if news {
            self.send();
            for (listener, (mailbox, _)) in &self.listeners {
                mailbox.reply(listener.number, Reply::Notice(notice));
            }
        }
    }

    fn send(&mut self) {
        let deliveries = std::mem::take(&mut self.unsent);
        for (listener, (mailbox, _)) in &self.listeners {
            mailbox.deliver(listener.number, &deliveries);
        }
    }
}
