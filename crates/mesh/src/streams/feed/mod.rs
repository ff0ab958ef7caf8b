//! A keeper's signed reports of what it stores in a topic, for the roots of that topic's trees.
//!
//! A root that is this node, or to which we are an *eager* witness, gets each message at once with
//! its report. Any other has the messages itself, and gets a report when it polls.

mod tail;

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Map, Record, Refusal, Set, Stamp, TopicId};
use membership::View;
use store::{Answer, Came, Direction, Entry, Had, Query, Scan, StoreError, is_echo};

pub use self::tail::REACH;
use self::tail::{FEWEST, Stretch, Tail};
use super::host::{Action, Cx};
use super::sink::Sink;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::timers::Timers;
use crate::wire::frame::{Batch, Item, MAX_ARRIVALS, Print, Report};

/// The most records in one batch, and the bytes beyond which it takes no more.
const BATCH_RECORDS: usize = 64;
const BATCH_BYTES: usize = 64 << 10;
/// A poll's answer leaves out what arrived so lately that the root may still be storing it.
const SETTLING: Duration = Duration::from_secs(1);
/// The same for a report that the root wants promptly.
const BRIEF_SETTLING: Duration = Duration::from_millis(250);
/// A root that has not polled by then may lack the message.
const UNASKED: Duration = Duration::from_secs(16);
/// A lost keeper moves thousands of streams at once, which must leave the disk room for reads.
const MAX_AT_DISK: usize = 64;
/// The bytes a second that a topic may take however slow its subscribers are, since anybody can
/// subscribe. A link with round trips of 40 ms carries nearly twice as much.
const FREE_RATE: u64 = 8 << 20;
/// How far a topic may get ahead of that rate, in time at that rate.
const FREE_BURST: Duration = Duration::from_millis(125);

#[derive(Default)]
pub struct Feeds {
    feeds: Map<TopicId, Box<Feed>>,
    /// How many of them each link has a root in.
    taken: Map<LinkId, usize>,
    /// Those with records to send.
    dirty: VecDeque<TopicId>,
    /// When to look for arrivals that nobody has asked about.
    reminders: Timers<TopicId>,
    /// By their tickets: at the disk, and waiting for it.
    asked: Map<u64, (TopicId, Purpose)>,
    waiting: VecDeque<(u64, TopicId, Purpose, Query)>,
    tickets: u64,
}

struct Feed {
    view: View,
    has_chapters: bool,
    tail: Tail,
    /// The query that it waits for, while its tail is being read from the disk.
    opening: Option<u64>,
    roots: Vec<Root>,
    /// The records of the tail's last arrivals.
    unsent: Vec<(Stamp, Record)>,
    reminder: Instant,
    /// When its messages so far would have been sent, at the free rate.
    due: Instant,
    /// When the last of them came.
    stored: Option<Instant>,
    /// Of all that the log has.
    newest: Key,
}

struct Root {
    sink: Sink,
    eager: bool,
    /// It lacks a spare, so what it misses may be with no eager witness.
    prompt: bool,
    /// How far it has had reports.
    told: Stamp,
    /// Since when there has been more to tell.
    untold: Option<Instant>,
    is_fetching: bool,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// How far back the tail must reach to hold a few messages.
    Latest,
    /// What has arrived since then.
    Tail(Stamp),
    /// Records that a root lacks.
    Wanted(LinkId, u64),
}

impl Root {
    /// When to tell it more, unasked.
    fn due(&self) -> Instant {
        self.untold.map_or(Instant::MAX, |since| if self.prompt { since } else { since + UNASKED })
    }
}

impl Feed {
    fn remind(&mut self, reminders: &mut Timers<TopicId>, earliest: Instant, topic: TopicId) {
        let due = self.roots.iter().map(Root::due).fold(Instant::MAX, Ord::min).max(earliest);
        if due < self.reminder {
            self.reminder = due;
            reminders.set(due, topic);
        }
    }

    fn root(&mut self, link: LinkId, stream: u64) -> Option<&mut Root> {
        self.roots.iter_mut().find(|root| root.sink.link == link && root.sink.stream == stream)
    }

    /// Drops the root on `link`, if its stream is no newer than `stream`.
    fn drop_root(&mut self, taken: &mut Map<LinkId, usize>, link: LinkId, stream: u64) {
        let is_old = |root: &mut Root| root.sink.link == link && root.sink.stream <= stream;
        self.roots.extract_if(.., is_old).for_each(|_| taken[&link] -= 1);
    }

    /// Takes each message's last arrival after `floor`, as the disk has them. An echo may hide a retry before it,
    /// so no report speaks for that time.
    fn reach_back(&mut self, floor: Stamp, arrivals: Vec<(Key, Stamp)>) {
        let earlier = arrivals.into_iter().filter(|it| it.1 <= self.tail.floor);
        let floor = earlier.clone().map(|it| it.1).filter(|at| is_echo(*at)).fold(floor, Ord::max);
        // A copy that was dated back has been acknowledged by others, and is in their reports.
        let listed = earlier.filter(|it| it.1 > floor && Came::of(it.1) != Came::Backdated);
        self.tail.extend_back(floor, listed.map(|(key, at)| (at, key)).collect());
    }

    fn sign(&self, cx: &Cx, topic: TopicId, (span, arrivals): Stretch) -> Report {
        Report::sign(cx.host.identity(), (topic, self.view, self.has_chapters), span, arrivals)
    }

    /// The latest mark that it can report.
    fn mark(&self, cx: &Cx, topic: TopicId) -> Stamp {
        cx.host.log(topic, self.view).map_or(Stamp(0), |log| log.mark).max(self.tail.last())
    }

    /// Sends its first report to the roots from place `first` on.
    fn start(&mut self, cx: &mut Cx, topic: TopicId, first: usize) {
        let mark = self.mark(cx, topic);
        self.tail.trim(mark);
        let report = self.sign(cx, topic, self.tail.latest(mark));
        for root in &mut self.roots[first..] {
            (root.told, root.untold) = (report.to, None);
            root.sink.send(cx, Item::Batch(Batch::free(topic, Some(report.clone()), None)));
        }
    }

    fn flush(&mut self, cx: &mut Cx, topic: TopicId) {
        let mut unsent = std::mem::take(&mut self.unsent).into_iter().peekable();
        while let Some(&(first, _)) = unsent.peek() {
            let (mut records, mut bytes, mut last) = (Vec::new(), 0, first);
            while let Some((arrived, record)) =
                unsent.next_if(|_| records.len() < BATCH_RECORDS && bytes < BATCH_BYTES)
            {
                (bytes, last) = (bytes + record.bytes().len(), arrived);
                records.push(record);
            }
            let report = self.sign(cx, topic, self.tail.after(Stamp(first.0 - 1), last));
            let batch = Batch::free(topic, Some(report), records);
            for root in self.roots.iter_mut().filter(|root| root.eager) {
                root.told = last;
                root.sink.send(cx, Item::Batch(batch.clone()));
            }
        }
        self.tail.trim(self.tail.last());
    }

    /// Reports a first chapter at once, since no message may come here again.
    fn note_chapters(&mut self, cx: &mut Cx, topic: TopicId, has_chapters: bool) {
        if has_chapters
            && !std::mem::replace(&mut self.has_chapters, true)
            && self.opening.is_none()
        {
            self.flush(cx, topic);
            for at in 0..self.roots.len() {
                self.tell(cx, topic, (at, false), self.mark(cx, topic));
            }
        }
    }

    /// Reports up to `to` to the root in place `at`.
    fn tell(&mut self, cx: &mut Cx, topic: TopicId, (at, at_once): (usize, bool), to: Stamp) {
        loop {
            let report = self.sign(cx, topic, self.tail.after(self.roots[at].told, to));
            let root = &mut self.roots[at];
            root.told = report.to;
            root.untold = (self.tail.last() > root.told).then_some(cx.now);
            let is_long = report.arrivals.len() >= BATCH_RECORDS / 2;
            let send =
                if at_once || root.prompt || is_long { Sink::send } else { Sink::send_later };
            send(&mut root.sink, cx, Item::Batch(Batch::free(topic, Some(report), None)));
            if root.told >= to {
                return self.tail.trim(to);
            }
        }
    }
}

impl Feeds {
    /// Adds a root, or replaces an older stream of the same one.
    pub fn open(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        sink: Sink,
        (view, eager): (View, bool),
    ) -> Result<(), Refusal> {
        let log = cx.host.log(topic, view)?;
        let is_fellow = |peer| cx.host.group(topic).keepers.contains(&peer);
        if sink.link != LOCAL && !cx.host.peer(sink.link).is_some_and(is_fellow) {
            return Err(Refusal::StaleView);
        }
        let most = cx.host.room().feeds_of_fellow(self.feeds.len(), sink.pleads);
        // This node's own channels have their limit.
        if sink.link != LOCAL && self.taken.get(&sink.link).is_some_and(|it| *it >= most) {
            self.close(sink.link, topic, sink.stream);
            return Err(Refusal::Overloaded);
        }
        if !self.feeds.contains_key(&topic) {
            let query = keys(topic, Direction::Older, log.mark, None, FEWEST);
            let opening = Some(self.ask(topic, Purpose::Latest, query));
            let (tail, roots, unsent) = (Tail::new(log.mark), Vec::new(), Vec::new());
            let feed = Feed {
                view,
                has_chapters: log.has_chapters,
                tail,
                opening,
                roots,
                unsent,
                reminder: Instant::MAX,
                due: cx.now,
                stored: None,
                newest: Key::MIN,
            };
            self.feeds.insert(topic, Box::new(feed));
        }
        let feed = &mut self.feeds[&topic];
        feed.flush(cx, topic);
        feed.drop_root(&mut self.taken, sink.link, sink.stream);
        if feed.roots.iter().all(|root| root.sink.link != sink.link) {
            *self.taken.entry(sink.link).or_default() += 1;
            feed.roots.reserve_exact(1);
            let (prompt, told, untold, is_fetching) = Default::default();
            feed.roots.push(Root { sink, eager, prompt, told, untold, is_fetching });
            if feed.opening.is_none() {
                feed.start(cx, topic, feed.roots.len() - 1);
            }
        }
        Ok(())
    }

    /// Removes the root on `link`, if its stream is no newer than `stream`.
    pub fn close(&mut self, link: LinkId, topic: TopicId, stream: u64) {
        let Some(feed) = self.feeds.get_mut(&topic) else { return };
        feed.drop_root(&mut self.taken, link, stream);
        if feed.roots.is_empty() {
            self.feeds.swap_remove(&topic);
        }
    }

    /// Returns whether it led to a root.
    pub fn on_link_down(&mut self, link: LinkId) -> bool {
        if self.taken.swap_remove(&link).unwrap_or(0) == 0 {
            return false;
        }
        self.feeds.retain(|_, feed| {
            feed.roots.retain(|root| root.sink.link != link);
            !feed.roots.is_empty()
        });
        true
    }

    /// Ends the feeds of topics that this node no longer keeps as it did.
    pub fn review(&mut self, cx: &mut Cx) {
        self.feeds.retain(|&topic, feed| {
            let reason = match cx.host.log(topic, feed.view) {
                Ok(log) => {
                    feed.note_chapters(cx, topic, log.has_chapters);
                    return true;
                }
                Err(reason) => reason,
            };
            for root in &feed.roots {
                root.sink.end(cx, topic, reason);
                self.taken[&root.sink.link] -= 1;
            }
            false
        });
    }

    /// A record is on disk. It is sent at the next [`Feeds::step`], with those that were synced with it.
    pub fn on_stored(&mut self, now: Instant, record: &Record, arrived: Stamp) {
        let topic = record.topic();
        let Some(feed) = self.feeds.get_mut(&topic) else { return };
        if Came::of(arrived) == Came::Backdated || arrived <= feed.tail.last() {
            return;
        }
        feed.tail.push(arrived, record.key());
        (feed.stored, feed.newest) = (Some(now), feed.newest.max(record.key()));
        let takes = Duration::from_micros(record.bytes().len() as u64 * 1_000_000 / FREE_RATE);
        feed.due = (feed.due.max(now) + takes).min(now + 2 * FREE_BURST);
        if feed.opening.is_some() {
            return;
        }
        if feed.roots.iter().any(|root| root.eager) {
            self.dirty.extend(feed.unsent.is_empty().then_some(topic));
            feed.unsent.push((arrived, record.clone()));
        }
        for root in feed.roots.iter_mut().filter(|root| !root.eager) {
            root.untold.get_or_insert(now);
        }
        feed.remind(&mut self.reminders, now, topic);
    }

    /// The last messages of a topic that has a feed, if they have arrived within `span`.
    pub fn lately(
        &self,
        cx: &Cx,
        topic: TopicId,
        (span, most): (Duration, usize),
    ) -> Vec<(Stamp, Print)> {
        let Some(feed) = self.feeds.get(&topic) else { return Vec::new() };
        let Some(at) = feed.stored.filter(|at| cx.now - *at < span) else { return Vec::new() };
        let since = feed.tail.last() - (span - (cx.now - at));
        let latest = feed.tail.newest_first().take_while(|it| it.0 > since).take(most);
        latest.map(|(arrived, key)| (arrived, Print::of(key))).collect()
    }

    pub fn newest(&self, topic: TopicId) -> Option<Key> {
        self.feeds.get(&topic).map(|feed| feed.newest)
    }

    pub fn is_past_free_rate(&self, now: Instant, topic: TopicId) -> bool {
        self.feeds.get(&topic).is_some_and(|feed| feed.due - now > FREE_BURST)
    }

    pub fn on_poll(
        &mut self,
        cx: &mut Cx,
        link: LinkId,
        (topic, stream): (TopicId, u64),
        prompt: bool,
    ) {
        let Some(feed) = self.feeds.get_mut(&topic).filter(|it| it.opening.is_none()) else {
            return;
        };
        let asker = |root: &Root| root.sink.link == link && root.sink.stream == stream;
        if let Some(at) = feed.roots.iter().position(asker) {
            feed.flush(cx, topic);
            feed.roots[at].prompt = prompt && !feed.roots[at].eager;
            let settling = if prompt { BRIEF_SETTLING } else { SETTLING };
            feed.tell(cx, topic, (at, prompt), feed.mark(cx, topic) - settling);
            feed.remind(&mut self.reminders, cx.now, topic);
        }
    }

    pub fn on_want(&mut self, link: LinkId, topic: TopicId, stream: u64, mut prints: Vec<Print>) {
        let Some(feed) = self.feeds.get_mut(&topic) else { return };
        let Some(root) = feed.root(link, stream).filter(|root| !root.is_fetching) else { return };
        root.is_fetching = true;
        prints.truncate(MAX_ARRIVALS);
        let (mut wanted, count) = (prints.iter().copied().collect::<Set<_>>(), prints.len());
        let found = feed.tail.newest_first().filter(|it| wanted.swap_remove(&Print::of(it.1)));
        let entries = found.take(count).map(|(_, key)| Entry { topic, key }).collect();
        let query = Query::Fetch { entries, max_bytes: 2 * BATCH_BYTES };
        self.ask(topic, Purpose::Wanted(link, stream), query);
    }

    pub fn on_answer(&mut self, cx: &mut Cx, ticket: u64, answer: Result<Answer, StoreError>) {
        let Some((topic, purpose)) = self.asked.swap_remove(&ticket) else { return };
        let Some(feed) = self.feeds.get_mut(&topic) else { return };
        let until = feed.tail.floor;
        match (purpose, answer) {
            (Purpose::Wanted(link, stream), answer) => {
                let Some(root) = feed.root(link, stream) else { return };
                let Ok(Answer::Records { records, .. }) = answer else {
                    root.sink.end(cx, topic, Refusal::CatchingUp);
                    return self.close(link, topic, stream);
                };
                root.is_fetching = false;
                let records = records.into_iter().map(|stored| stored.record);
                return root.sink.send(cx, Item::Batch(Batch::free(topic, None, records)));
            }
            _ if feed.opening != Some(ticket) => return,
            (Purpose::Latest, Ok(Answer::Arrivals { arrivals, more })) => {
                let Ok(log) = cx.host.log(topic, feed.view) else { return };
                feed.newest = arrivals.iter().map(|it| it.0).fold(feed.newest, Ord::max);
                let oldest = arrivals.iter().map(|it| it.1 - Duration::from_micros(1)).min();
                let floor = oldest.filter(|_| more).unwrap_or_default().min(until - REACH);
                let floor = floor.max(log.ready_since).min(until);
                if more && floor < until {
                    // History is in the senders' order, so others may have arrived since.
                    let had = Had { through: Key::MAX, by: floor, backdated_by: until };
                    let query = keys(topic, Direction::Newer, until, Some(had), MAX_ARRIVALS);
                    self.feeds[&topic].opening = Some(self.ask(topic, Purpose::Tail(floor), query));
                    return;
                }
                feed.reach_back(floor, arrivals);
            }
            (Purpose::Tail(floor), Ok(Answer::Arrivals { arrivals, more: false })) => {
                feed.reach_back(floor, arrivals);
            }
            // A short tail only makes subscribers read history.
            _ => {}
        }
        feed.opening = None;
        feed.start(cx, topic, 0);
    }

    fn ask(&mut self, topic: TopicId, purpose: Purpose, query: Query) -> u64 {
        self.tickets += 1;
        match purpose {
            Purpose::Latest => self.waiting.push_back((self.tickets, topic, purpose, query)),
            _ => self.waiting.push_front((self.tickets, topic, purpose, query)),
        }
        self.tickets
    }

    /// Returns whether there was anything to do.
    pub fn step(&mut self, cx: &mut Cx) -> bool {
        if let Some(topic) = self.dirty.pop_front() {
            self.feeds.get_mut(&topic).into_iter().for_each(|feed| feed.flush(cx, topic));
        } else if let Some((ticket, topic, purpose, query)) =
            self.waiting.pop_front_if(|_| self.asked.len() < MAX_AT_DISK)
        {
            // One that was closed and opened again waits for a later query.
            let is_wanted = matches!(purpose, Purpose::Wanted(..));
            if self.feeds.get(&topic).is_some_and(|it| is_wanted || it.opening == Some(ticket)) {
                self.asked.insert(ticket, (topic, purpose));
                cx.out.push(Action::Query(ticket, query));
            }
        } else {
            return false;
        }
        true
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        while let Some((due, topic)) = self.reminders.pop_due(cx.now) {
            let Some(feed) = self.feeds.get_mut(&topic).filter(|it| it.reminder == due) else {
                continue;
            };
            for at in 0..feed.roots.len() {
                let (root, mark) = (&feed.roots[at], feed.mark(cx, topic));
                let to = if root.untold.is_some_and(|it| cx.now - it < SETTLING) {
                    mark - BRIEF_SETTLING
                } else {
                    mark
                };
                if root.due() <= cx.now && feed.tail.has_between(root.told, to) {
                    feed.tell(cx, topic, (at, false), to);
                }
            }
            feed.reminder = Instant::MAX;
            feed.remind(&mut self.reminders, cx.now + BRIEF_SETTLING, topic);
        }
        self.waiting.shrink_to(2 * self.waiting.len());
    }
}

fn keys(
    topic: TopicId,
    direction: Direction,
    until: Stamp,
    had: Option<Had>,
    limit: usize,
) -> Query {
    let from = if direction == Direction::Older { Key::MAX } else { Key::MIN };
    Query::Keys(Scan { topic, from, direction, until, had, limit, max_bytes: usize::MAX })
}
