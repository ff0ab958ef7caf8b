//! One lane's WebSocket for one user: requests out, answers to the checker, and reconnection.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use base::{GROUP, Key, Map, MessageId, NodeId, Stamp};
use client::connection::{self, Receiver, Sender};
use client::wire::{self, Answer, Request, Start, Tag};
use client::{Code, Error};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::driver::{Driver, State};
use checker::Violation;
use checker::workload::AdversaryKind;
use checker::{Outcome, PublishId, ReadId, Seen};

/// Subscriptions that one connection waits for at a time.
const SUBSCRIBING: usize = 64;
/// Requests encoded between two writes. The rest wait in the queue, at a few bytes each.
const BATCH: usize = 1024;
/// A subscription's latest notices, refusals and starts that are kept.
const MAX_NEWS: usize = 6;
/// The pause before a failed connection or a refused request is tried again.
pub const RETRY: Duration = Duration::from_millis(200);

/// What an answer's tag stands for.
#[derive(Clone, Copy)]
pub enum Ticket {
    Publish(PublishId),
    Read(ReadId),
    Subscription { topic: u32 },
}

impl Ticket {
    fn tag(self) -> Tag {
        let (number, kind) = match self {
            Self::Publish(PublishId(number)) => (number, 1),
            Self::Read(ReadId(number)) => (number, 2),
            Self::Subscription { topic } => (topic, 3),
        };
        Tag::from(number) << 2 | kind
    }

    fn from_tag(tag: Tag) -> Option<Self> {
        let number = (tag >> 2).try_into().ok()?;
        match tag & 3 {
            1 => Some(Self::Publish(PublishId(number))),
            2 => Some(Self::Read(ReadId(number))),
            3 => Some(Self::Subscription { topic: number }),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Link {
    /// Requests to send, each with its topic.
    queue: VecDeque<(Ticket, u32)>,
    wake: Arc<Notify>,
    unanswered: usize,
    subscriptions: Map<u32, Subscription>,
    /// Topics that are yet to be asked for on this connection.
    unasked: Vec<u32>,
    refused: Vec<u32>,
    subscribing: usize,
    /// Why the last subscription was refused, or the last connection failed.
    pub trouble: Option<String>,
}

#[derive(Default)]
struct Subscription {
    /// Where to resume. `None` until it has been live.
    cursor: Option<String>,
    live: bool,
    last_delivery: Option<Duration>,
    news: VecDeque<(Duration, String)>,
}

impl Subscription {
    fn note(&mut self, now: Duration, news: &str) {
        self.news.drain(..self.news.len().saturating_sub(MAX_NEWS - 1));
        self.news.push_back((now, news.to_owned()));
    }
}

impl Link {
    pub fn want(&mut self, topic: u32) {
        self.subscriptions.insert(topic, Subscription::default());
        self.unasked.push(topic);
    }

    pub fn send(&mut self, ticket: Ticket, topic: u32) {
        if self.queue.is_empty() {
            self.wake.notify_one();
        }
        self.queue.push_back((ticket, topic));
        self.unanswered += 1;
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    pub fn unsent(&self) -> usize {
        self.queue.len()
    }

    /// Subscriptions that are not live.
    pub fn unsubscribed(&self) -> usize {
        self.unasked.len() + self.refused.len() + self.subscribing
    }

    /// What is known of a subscription, for one who traces a message that it has missed.
    pub fn describe(&self, topic: u32) -> String {
        let Subscription { cursor, live, last_delivery, news } = &self.subscriptions[&topic];
        format!("live: {live}; last delivery: {last_delivery:.3?}; {news:.3?}; cursor: {cursor:?}")
    }

    /// Requests die with their connection and are never repeated. Subscriptions resume.
    fn reset(&mut self, cause: &Error) {
        self.subscriptions.values_mut().for_each(|subscription| subscription.live = false);
        *self = Self {
            unasked: self.subscriptions.keys().rev().copied().collect(),
            subscriptions: std::mem::take(&mut self.subscriptions),
            trouble: Some(cause.to_string()),
            ..Self::default()
        };
    }

    /// Notes whether the node has a subscription live, and hands it back.
    fn settle(&mut self, topic: u32, live: bool) -> Option<&mut Subscription> {
        let subscription = self.subscriptions.get_mut(&topic)?;
        if !std::mem::replace(&mut subscription.live, live) {
            self.subscribing = self.subscribing.checked_sub(1)?;
        }
        self.wake.notify_one();
        Some(subscription)
    }
}

/// Gives rising stamps by the clock in the node's greeting.
pub struct Stamper {
    greeted: (Instant, u64),
    last: u64,
    producer: u64,
    number: u64,
}

impl Stamper {
    pub fn new(hello: &wire::Hello) -> Self {
        let greeted = (Instant::now(), hello.now);
        Self { greeted, last: 0, producer: fastrand::u64(..), number: 0 }
    }

    /// A bench retries nothing, and so only pretends to have a batch under way.
    fn number(&mut self) -> wire::Sequence {
        self.number += 1;
        let (producer, number, floor) =
            (self.producer, self.number, self.number.saturating_sub(BATCH as u64));
        wire::Sequence { producer, number, floor, after: None, first_run: None }
    }

    pub fn next(&mut self) -> wire::Stamp {
        let (then, clock) = self.greeted;
        self.last = (clock + then.elapsed().as_micros() as u64).max(self.last + 1);
        wire::Stamp { sent_at: self.last, salt: fastrand::u32(..) }
    }
}

/// Takes back the requests that still wait for a sybil to start, which is the lab's own failure.
pub fn withdraw(state: &mut State, link: usize, now: Duration) {
    end_queued(state, link, now, Outcome::Unsent);
}

fn end_queued(
    State { checker, links, .. }: &mut State,
    link: usize,
    now: Duration,
    outcome: Outcome,
) {
    let link = &mut links[link];
    for (ticket, _) in link.queue.drain(..) {
        match ticket {
            Ticket::Publish(id) => checker.publish_refused(id, now, outcome),
            Ticket::Read(id) => checker.read_refused(id, now, outcome),
            Ticket::Subscription { .. } => continue,
        }
        link.unanswered -= 1;
    }
}

/// Keeps the connection of one of [`State::links`] up, for ever.
pub async fn maintain(driver: Arc<Driver>, link: usize) {
    let (node, _) = driver.target.user(link);
    loop {
        let Err(error) = converse(&driver, link).await;
        if let Error::Protocol(detail) = &error {
            driver
                .state()
                .checker
                .violations
                .add(Violation::Garbled, || format!("n{node}: {detail}"));
        }
        if driver.target.plan.gang(node).is_some_and(|gang| gang.kind == AdversaryKind::Sybil) {
            withdraw(&mut driver.state(), link, driver.target.now());
        }
        driver.state().links[link].reset(&error);
        sleep(RETRY).await;
    }
}

async fn converse(driver: &Driver, link: usize) -> Result<Infallible, Error> {
    let (node, endpoint) = driver.target.user(link);
    let opened = match driver.target.hears_notices && driver.target.plan.is_honest(node) {
        true => connection::open_with_notices(endpoint).await,
        false => connection::open(endpoint).await,
    };
    // A node that admits nobody has refused all who were waiting for it.
    if let Err(Error::Refused(why)) = &opened {
        end_queued(&mut driver.state(), link, driver.target.now(), outcome(why.code));
    }
    let (sender, receiver, hello) = opened?;
    let stamper = Stamper::new(&hello);
    let Err(error) = tokio::select! {
        failure = write(driver, link, sender, stamper) => failure,
        failure = read(driver, link, receiver) => failure,
    };
    // A connection that merely breaks shows as a fault, a failed node or silence.
    if !matches!(error, Error::Connection(_)) {
        eprintln!("lost the connection to n{node}: {error}");
    }
    Err(error)
}

async fn write(
    driver: &Driver,
    link: usize,
    mut sender: Sender,
    mut stamper: Stamper,
) -> Result<Infallible, Error> {
    let wake = driver.state().links[link].wake.clone();
    let (mut payload, mut retry_at) = (String::new(), Instant::now());
    loop {
        let (more, refused) = {
            let State { checker, links, .. } = &mut *driver.state();
            let (link, target) = (&mut links[link], &driver.target);
            if !link.refused.is_empty() && retry_at <= Instant::now() {
                link.unasked.append(&mut link.refused);
                retry_at = Instant::now() + RETRY;
            }
            while link.subscribing < SUBSCRIBING
                && let Some(topic) = link.unasked.pop()
            {
                link.subscribing += 1;
                link.queue.push_back((Ticket::Subscription { topic }, topic));
            }
            for (ticket, number) in link.queue.drain(..link.queue.len().min(BATCH)) {
                let topic = &target.topic_names[number as usize];
                let request = match ticket {
                    Ticket::Publish(id) => {
                        payload.clear();
                        checker.write_payload(id, &mut payload);
                        let (traffic, payload) =
                            (&target.plan.workload.traffic, payload.as_bytes());
                        let stamp = (!traffic.unstamped).then(|| stamper.next());
                        match traffic.numbered {
                            true => {
                                Request::Numbered { topic, sequence: stamper.number(), payload }
                            }
                            false => Request::Publish { topic, stamp, payload },
                        }
                    }
                    Ticket::Read(_) => {
                        let limit = target.plan.workload.traffic.history_page;
                        Request::History { topic, start: Start::Latest, limit, partial: false }
                    }
                    Ticket::Subscription { .. } => {
                        let after = link.subscriptions[&number].cursor.as_deref();
                        Request::Subscribe { topic, after }
                    }
                };
                sender.push(ticket.tag(), &request);
            }
            (!link.queue.is_empty(), !link.refused.is_empty())
        };
        sender.flush().await?;
        match (more, refused) {
            (true, _) => tokio::task::yield_now().await,
            (false, true) => _ = timeout(RETRY, wake.notified()).await,
            (false, false) => wake.notified().await,
        }
    }
}

async fn read(driver: &Driver, link: usize, mut receiver: Receiver) -> Result<Infallible, Error> {
    let (node, _) = driver.target.user(link);
    let honest = driver.target.plan.is_honest(node);
    loop {
        let batch = receiver.next().await?;
        let (now, state) = (driver.target.now(), &mut *driver.state());
        for item in batch.answers() {
            let (tag, answer) = match item? {
                (wire::CONNECTION, Answer::Hello(_)) | (_, Answer::Verified(_)) => continue,
                (wire::CONNECTION, Answer::Refused(refusal)) => return Err(refusal.into()),
                other => other,
            };
            match &answer {
                _ if !honest => {}
                Answer::Published(_) => state.counts.acknowledged += 1,
                Answer::Page(_) => state.counts.pages += 1,
                Answer::Event { .. } => state.counts.delivered += 1,
                Answer::Refused(why) => {
                    state.counts.refused += 1;
                    *state.causes.entry(cause(tag, &why.message)).or_default() += 1;
                }
                _ => {}
            }
            take(state, (node, link), now, tag, answer)
                .ok_or_else(|| Error::Protocol(format!("it does not fit the request {tag}")))?;
        }
    }
}

/// A refusal's first clause says whose trouble it is, and the rest is advice.
fn cause(tag: Tag, message: &str) -> String {
    let what = match Ticket::from_tag(tag) {
        Some(Ticket::Publish(_)) => "publishes",
        Some(Ticket::Read(_)) => "pages",
        _ => "subscriptions",
    };
    format!("{what}, as {}", message.split([';', ',']).next().unwrap_or_default())
}

/// Hands an answer to the checker. `None` if nothing of the kind was asked.
fn take(
    state: &mut State,
    (node, link): (u32, usize),
    now: Duration,
    tag: Tag,
    answer: Answer<'_>,
) -> Option<()> {
    let (checker, link) = (&mut state.checker, &mut state.links[link]);
    let ticket = Ticket::from_tag(tag)?;
    if !matches!(ticket, Ticket::Subscription { .. }) {
        link.unanswered = link.unanswered.checked_sub(1)?;
    }
    match (ticket, answer) {
        (Ticket::Publish(id), Answer::Published(receipt)) => {
            let copies: ArrayVec<_, GROUP> = receipt.copies.iter().map(|id| NodeId(id.0)).collect();
            checker.acknowledged(id, now, key(receipt.sent_at, receipt.id), &copies);
        }
        (Ticket::Read(id), Answer::Page(page)) => {
            let messages: Vec<_> = page.messages.iter().map(seen).collect();
            checker.answered(id, now, &messages, page.older.is_some());
        }
        (Ticket::Publish(id), Answer::Refused(why)) => {
            checker.publish_refused(id, now, outcome(why.code))
        }
        (Ticket::Read(id), Answer::Refused(why)) => {
            checker.read_refused(id, now, outcome(why.code))
        }
        (Ticket::Subscription { topic }, Answer::Subscribed { cursor }) => {
            let subscription = link.settle(topic, true)?;
            subscription.cursor.get_or_insert_with(|| cursor.to_owned());
            subscription.note(now, "subscribed");
            checker.subscribed(node, topic, now);
        }
        (Ticket::Subscription { topic }, Answer::Event { message, cursor }) => {
            let subscription = link.subscriptions.get_mut(&topic)?;
            cursor.clone_into(subscription.cursor.as_mut()?);
            subscription.last_delivery = Some(now);
            checker.delivered(node, topic, now, seen(&message));
        }
        (Ticket::Subscription { topic }, Answer::Refused(why)) => {
            link.settle(topic, false)?.note(now, &why.message);
            link.refused.push(topic);
            link.trouble = Some(why.to_string());
        }
        (Ticket::Subscription { topic }, Answer::Notice(notice)) => {
            link.subscriptions.get_mut(&topic)?.note(now, &format!("{notice:?}"))
        }
        _ => return None,
    }
    Some(())
}

pub fn seen<'a>(message: &wire::Message<'a>) -> Seen<'a> {
    Seen { key: key(message.sent_at, message.id), payload: message.payload }
}

fn key(sent_at: u64, id: client::MessageId) -> Key {
    Key { sent_at: Stamp(sent_at), id: MessageId(id.0) }
}

fn outcome(code: Code) -> Outcome {
    match code {
        Code::Throttled => Outcome::Throttled,
        Code::OverQuota => Outcome::OverQuota,
        Code::Overloaded => Outcome::Overloaded,
        Code::Unavailable => Outcome::Unavailable,
        _ => Outcome::Invalid,
    }
}
