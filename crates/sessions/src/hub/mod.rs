//! Lets the subscribers of a topic share one subscription in the core: a *feed*.
//!
//! A fresh subscriber starts where the feed is, once that has caught up. One with a cursor
//! [joins](resuming) through the feed's [tail]. A feed that began at a user's cursor serves nobody
//! without one, as it may be made up.

mod resuming;
mod shown;
mod tail;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Map, Topic, TopicId};
use client::Refusal;
use foldhash::HashMap;
use mesh::{Call, Command, Notice, Reply};
use parking_lot::Mutex;
use users::Pool;

use self::resuming::Backlog;
pub use self::resuming::{Found, Seeker};
pub use self::shown::{Hold, Shown};
use self::tail::{Cause, Tail};
use super::mailbox::{Bundle, Delivery, Item, Letter, Mail, Mailbox};
use super::switch::{Line, Switch};
use super::trails::Trails;
use super::{clock, refused};

/// If the hub itself falls this far behind, its subscribers are told to resume.
const MAX_BACKLOG: usize = 128 << 20;
/// The memory of all tails.
const MAX_TAILS: usize = 32 << 20;
/// Writing to a client costs about this much, however little is written. So the hub rests that long for
/// each client that it has woken, and the messages that come meanwhile share the next write. At zero
/// they come sooner, at up to twice the CPU. See journal/what-a-user-costs.md.
const REST_EACH: Duration = Duration::from_micros(10);
const RESTS: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(100);

pub struct Hub {
    pub shown: Shown,
    switch: Arc<Switch>,
    line: Line,
    tails: Arc<Pool>,
    trails: Arc<Trails>,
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
    feeds: HashMap<u64, Box<Feed>>,
    topics: HashMap<TopicId, Feeds>,
    next_number: u64,
}

/// Those of one topic.
#[derive(Default)]
struct Feeds {
    /// Oldest first.
    feeds: Vec<u64>,
    /// The cursors that have fitted none.
    misses: usize,
}

/// Each with the feed's `count` when it came.
type Subscribers = Map<Call, (Arc<Mailbox>, u64)>;

/// Most topics have a few subscribers, so it leaves little room to spare.
fn enrol(among: &mut Subscribers, call: Call, mailbox: &Arc<Mailbox>, count: u64) {
    among.reserve_exact(base::growth(among.len(), among.capacity()));
    among.insert(call, (mailbox.clone(), count));
}

struct Feed {
    topic: Topic,
    source: Source,
    /// A fresh feed's is empty until the subscription is live.
    tail: Tail,
    backlog: Option<Box<Backlog>>,
    /// Where it leaves its trail, if its listeners have no cursors.
    trails: Option<Arc<Trails>>,
    /// Why its messages are held up, if they are.
    interruption: Option<base::Refusal>,
    /// The live messages that it has had.
    count: u64,
    listeners: Subscribers,
    /// Those that resume, and have yet to get level with it.
    waiting: Subscribers,
    /// While it starts, or catches up for them.
    newcomers: Option<Box<Newcomers>>,
    /// Gathered from one batch of replies, so that each listener's mailbox is locked once.
    unsent: Vec<Arc<Delivery>>,
}

/// Fresh subscribers that do not listen yet, since the feed may have older messages to come.
#[derive(Default)]
struct Newcomers {
    /// Those that came before the core was asked to subscribe or to catch up, and the rest.
    due: Subscribers,
    later: Subscribers,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Fresh(Listener),
    /// It began at a cursor, and reads its backlog.
    Reading,
    /// It has read that, and is live.
    Resumed,
    /// It has given that up, and only its tail is left.
    Stopped,
}

impl Hub {
    pub fn new(switch: Arc<Switch>, trails: Arc<Trails>, shown: Shown) -> Self {
        let (line, tails) = (switch.connect(MAX_BACKLOG), Pool::new(MAX_TAILS));
        Self { shown, line, switch, tails, trails, state: Mutex::default() }
    }

    /// `mailbox` gets [`Reply::Subscribed`] and then deliveries, or a refusal. Returns the feed, and
    /// replaces `topic` by that one's copy, so that all its subscribers keep one key.
    pub fn join(
        &self,
        topic: &mut Topic,
        kind: Listener,
        listener: Call,
        mailbox: &Arc<Mailbox>,
    ) -> u64 {
        let (state, source) = (&mut *self.state.lock(), Source::Fresh(kind));
        let mut known = state.topics.get(&topic.id()).into_iter().flat_map(|it| &it.feeds);
        let shared = known.find(|it| state.feeds[it].source == source).copied();
        let is_first = shared.is_none();
        let (number, feed) = match shared {
            Some(number) => (number, state.feeds.get_mut(&number).expect("it was just found")),
            None => {
                let (number, feed) = state.add(topic, source, &self.tails);
                let topic = topic.clone();
                let subscribe = match kind {
                    Listener::WithCursor => Command::Subscribe { topic, after: None },
                    Listener::WithoutCursor => {
                        // It may repeat a message.
                        feed.tail.spoil();
                        feed.trails = Some(self.trails.clone());
                        Command::Listen { topic }
                    }
                };
                self.switch.submit([(self.line.call(number), subscribe)]);
                (number, feed)
            }
        };
        *topic = feed.topic.clone();
        if let Some(reason) = feed.interruption.filter(|&reason| kind.is_ended_by(reason)) {
            mailbox.refuse(listener.number, refused(reason));
            return number;
        }
        let is_idle = feed.newcomers.is_none() && feed.tail.end().is_some();
        let Newcomers { due, later } = &mut **feed.newcomers.get_or_insert_default();
        enrol(if is_first { due } else { later }, listener, mailbox, 0);
        if is_idle {
            self.catch_up(number, feed);
        }
        number
    }

    /// Has a feed catch up for the newcomers that it has not been asked to for, if there are any.
    fn catch_up(&self, number: u64, feed: &mut Feed) {
        feed.newcomers.take_if(|it| it.later.is_empty());
        if let Some(newcomers) = &mut feed.newcomers {
            newcomers.due = std::mem::take(&mut newcomers.later);
            self.switch.submit([(self.line.call(number), Command::CatchUp)]);
        }
    }

    /// For one that listens to the feed `number`, or waits for it.
    pub fn leave(&self, number: u64, subscriber: Call) {
        let state = &mut *self.state.lock();
        if let Some(newcomers) = state.feeds.get_mut(&number).and_then(|it| it.newcomers.as_mut()) {
            newcomers.due.swap_remove(&subscriber);
            newcomers.later.swap_remove(&subscriber);
        }
        self.release(state, number, subscriber, |feed| &mut feed.listeners);
        self.release(state, number, subscriber, |feed| &mut feed.waiting);
    }

    /// Takes a subscriber out from `among` some of a feed's, and frees what only it has kept.
    fn release(
        &self,
        state: &mut State,
        number: u64,
        subscriber: Call,
        among: fn(&mut Feed) -> &mut Subscribers,
    ) {
        let Some(feed) = state.feeds.get_mut(&number) else { return };
        among(feed).swap_remove(&subscriber);
        if !feed.waiting.is_empty() {
            return;
        }
        (feed.waiting, feed.backlog) = Default::default();
        feed.tail.trim(Instant::now());
        let is_awaited = feed.newcomers.iter().any(|it| it.due.len() + it.later.len() > 0);
        if feed.listeners.is_empty() && !is_awaited {
            state.remove(number);
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
        }
    }

    pub async fn run(&self) {
        tokio::join!(self.take_mail(), self.trim_tails());
    }

    async fn take_mail(&self) {
        loop {
            let (mail, began) = (self.line.mailbox.take().await, tokio::time::Instant::now());
            let mail = mail.inspect_err(|reason| self.end_all(reason));
            let rest = REST_EACH * mail.map_or(0, |mail| self.spread(mail));
            // This thread's connections must get to write what they were just given.
            tokio::task::yield_now().await;
            self.switch.trim();
            if rest >= *RESTS.start() {
                tokio::time::sleep_until(began + rest.min(*RESTS.end())).await;
            }
        }
    }

    async fn trim_tails(&self) {
        loop {
            tokio::time::sleep(tail::LIFE).await;
            let (now, mut state) = (Instant::now(), self.state.lock());
            for feed in state.feeds.values_mut().filter(|it| it.source != Source::Reading) {
                feed.tail.trim(now);
                feed.backlog.take_if(|_| !feed.tail.has_messages());
            }
        }
    }

    fn end_all(&self, reason: &Refusal) {
        let mut state = self.state.lock();
        for number in state.feeds.keys().copied().collect::<Vec<_>>() {
            self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
            state.remove(number).end(reason);
        }
    }

    /// Returns about how many clients it has woken with messages.
    fn spread(&self, mail: Mail) -> u32 {
        let (now, state, mut touched) = (Instant::now(), &mut *self.state.lock(), Vec::new());
        let wall = clock::wall_clock();
        for Letter { number, item, .. } in mail.letters {
            let feed = state.feeds.get_mut(&number).filter(|it| it.source != Source::Stopped);
            let Some(feed) = feed else {
                // One that everybody left before its turn has begun all the same.
                self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
                continue;
            };
            match item {
                Item::Reply(Reply::Event(event)) => {
                    touched.extend(feed.unsent.is_empty().then_some(number));
                    self.shown.note(wall, feed.topic.id(), event.message.key.sent_at);
                    let delivery = Delivery::new(&feed.topic, event.message, &event.cursor);
                    feed.count += 1;
                    feed.unsent.push(delivery.clone());
                    feed.tail.push(now, Cause::Message(delivery), event.cursor);
                }
                Item::Reply(Reply::Again { event, since }) => {
                    touched.push(number);
                    let delivery = Delivery::new(&feed.topic, event.message, &event.cursor);
                    feed.send_again(&delivery, since);
                    feed.tail.push(now, Cause::Message(delivery), event.cursor);
                }
                Item::Reply(Reply::Subscribed(Ok(cursor))) if feed.source == Source::Reading => {
                    feed.tail.push(now, Cause::Brought, *cursor);
                }
                Item::Reply(Reply::Subscribed(Ok(cursor))) => {
                    feed.tell(|| Reply::Subscribed(Ok(cursor.clone())));
                    if feed.tail.end().is_none() {
                        self.switch.submit([(self.line.call(number), Command::ConfirmStart)]);
                    }
                    feed.tail.push(now, Cause::Announced, *cursor);
                    touched.push(number);
                }
                Item::Reply(Reply::CaughtUp(Ok(()))) => {
                    feed.welcome();
                    self.catch_up(number, feed);
                }
                Item::Reply(Reply::CaughtUp(Err(reason))) => feed.turn_away(&refused(reason)),
                Item::Reply(Reply::Notice(notice)) => {
                    match notice {
                        Notice::Interrupted(reason) => feed.interruption = Some(reason),
                        Notice::Live => feed.interruption = None,
                        Notice::Expired => feed.tail.spoil(),
                    }
                    feed.tell(|| Reply::Notice(notice));
                }
                Item::Reply(Reply::Subscribed(Err(refusal)) | Reply::Page(Err(refusal))) => {
                    state.remove(number).end(&refused(refusal));
                }
                Item::Page(page, memory) => self.on_page(number, feed, *page, memory),
                Item::Refusal(refusal) => self.on_refusal(state, number, &refusal),
                // Its turn ran out, and the refusal for that is on its way.
                Item::Reply(Reply::Page(Ok(_))) => {}
                _ => unreachable!("the core answered a subscription with something else"),
            }
        }
        let mut woken = 0;
        for number in touched {
            if let Some(feed) = state.feeds.get_mut(&number) {
                woken += feed.send();
                feed.tail.trim(now);
            }
        }
        woken
    }
}

impl State {
    fn add(&mut self, topic: &Topic, source: Source, tails: &Arc<Pool>) -> (u64, &mut Box<Feed>) {
        self.next_number += 1;
        self.topics.entry(topic.id()).or_default().feeds.push(self.next_number);
        let (topic, tail) = (topic.clone(), Tail::new(tails.clone()));
        let (backlog, trails, interruption, count, listeners, waiting, unsent) = Default::default();
        let feed = Feed {
            topic,
            source,
            tail,
            backlog,
            trails,
            interruption,
            count,
            listeners,
            waiting,
            newcomers: None,
            unsent,
        };
        (self.next_number, self.feeds.entry(self.next_number).or_insert(feed.into()))
    }

    fn remove(&mut self, number: u64) -> Feed {
        let feed = self.feeds.remove(&number).expect("the caller has just seen it");
        let known = self.topics.get_mut(&feed.topic.id()).expect("each feed is listed");
        known.feeds.retain(|it| *it != number);
        if known.feeds.is_empty() {
            self.topics.remove(&feed.topic.id());
        }
        *feed
    }
}

impl Feed {
    /// Returns how many clients it has woken.
    fn send(&mut self) -> u32 {
        let (bundles, mut woken) = (Bundle::split(std::mem::take(&mut self.unsent)), 0);
        for (listener, (mailbox, _)) in self.listeners.iter().filter(|_| !bundles.is_empty()) {
            woken += u32::from(mailbox.deliver(listener.number, &bundles, self.listeners.len()));
        }
        if let Some(trails) = self.trails.as_ref().filter(|_| !bundles.is_empty()) {
            let deliveries = bundles.iter().flat_map(|it| &it.deliveries);
            trails.on_messages(self.topic.id(), deliveries.map(|it| &**it));
        }
        woken
    }

    /// Gives a retry to those who came after its last try, which lies `since` messages back.
    fn send_again(&mut self, delivery: &Arc<Delivery>, since: u32) {
        self.send();
        let (bundles, count) = (Bundle::split(vec![delivery.clone()]), self.count);
        for (listener, (mailbox, came)) in &self.listeners {
            if count - came <= since.into() {
                mailbox.deliver(listener.number, &bundles, self.listeners.len());
            }
        }
        self.count += 1;
    }

    fn tell(&mut self, reply: impl Fn() -> Reply) {
        self.send();
        self.listeners.iter().for_each(|(it, (mailbox, _))| mailbox.pass_on(it.number, reply()));
    }

    /// It has caught up.
    fn welcome(&mut self) {
        self.send();
        let (Some(newcomers), Some(end)) = (&mut self.newcomers, self.tail.end()) else { return };
        for (call, (mailbox, _)) in std::mem::take(&mut newcomers.due) {
            mailbox.pass_on(call.number, Reply::Subscribed(Ok(end.clone().into())));
            if let Some(reason) = self.interruption {
                mailbox.pass_on(call.number, Reply::Notice(Notice::Interrupted(reason)));
            }
            enrol(&mut self.listeners, call, &mailbox, self.count);
        }
    }

    fn turn_away(&mut self, reason: &Refusal) {
        let Newcomers { due, later } = *self.newcomers.take().unwrap_or_default();
        for (call, (mailbox, _)) in due.into_iter().chain(later) {
            mailbox.refuse(call.number, reason.clone());
        }
    }

    fn end(mut self, reason: &Refusal) {
        self.turn_away(reason);
        self.send();
        self.listeners
            .iter()
            .for_each(|(it, (mailbox, _))| mailbox.refuse(it.number, reason.clone()));
        for (it, (mailbox, _)) in &self.waiting {
            mailbox.call_back(it.number, Err(reason.clone()));
        }
    }
}
