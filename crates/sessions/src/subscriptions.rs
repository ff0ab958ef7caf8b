//! A session's subscriptions.
//!
//! A fresh one listens to a feed of the [hub](super::hub). One that resumes does so as soon as it can.
//! What no feed has of its backlog, it reads through a stream of its own in the core. Either way it
//! takes more only once the client has taken the last.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Instant;

use base::{Message, Topic};
use client::wire::{self, Tag};
use client::{Code, Refusal, invalid};
use foldhash::HashMap;
use mesh::{Command, Cursor, MAX_WIDE_PAGE, Notice, Page};
use users::Lease;

use super::hub::{Found, Listener, Seeker};
use super::mailbox::{BITE, Bundle, Delivery, MESSAGE_OVERHEAD, size};
use super::remembered::{Had, Remembered};
use super::session::{Outcome, Session, Wait, cursor};
use super::{clock, refused};

pub const BACKLOG_PAGE: usize = 200;
/// A client that has taken this many pages of a backlog gets wide ones.
pub const NARROW_PAGES: u32 = 3;
/// Backlogs of one session that are read at once. The others wait their turn.
const MAX_READING: usize = 64;

pub struct Subscriptions {
    /// By the number that all of a subscription's calls carry.
    all: HashMap<u64, Subscription>,
    numbers: HashMap<Tag, u64>,
    /// Backlogs to read on.
    waiting: VecDeque<u64>,
    /// Those that a feed has read. They need no turn, since the reads under way may wait for their memory.
    fed: VecDeque<u64>,
    reading: usize,
    /// The one backlog that is being read a wide page at a time, having proved long.
    wide: Option<u64>,
    /// Those whose own streams have just moved, perhaps to where a feed is.
    moved: Vec<u64>,
    lease: Lease,
    listener: Listener,
    /// What trails call a client that has no cursors.
    pub(super) device: String,
    /// The client takes a later cursor that comes with no message.
    pub(super) renews: bool,
}

struct Subscription {
    tag: Tag,
    topic: Topic,
    way: Way,
    is_announced: bool,
    /// Its user has been told that its first read is late, and nothing since.
    is_overdue: bool,
    /// What it gave before it listened to a feed.
    had: Option<Box<Had>>,
}

enum Way {
    /// It listens to the feed with this number.
    Shared(u64),
    Resuming(Box<Resuming>),
}

struct Resuming {
    seeker: Seeker,
    stage: Stage,
    /// The pages of its backlog that have been asked for.
    pages: u32,
    /// It has a stream of its own in the core.
    has_stream: bool,
    /// That has moved since it went live. Until then a feed would save nothing.
    has_moved: bool,
    is_interrupted: bool,
    remembered: Option<Remembered>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// For its turn in this session.
    Waiting,
    /// For a feed to read.
    Expecting,
    Reading,
    Live,
}

impl Resuming {
    fn new(cursor: Cursor) -> Self {
        let seeker =
            Seeker { cursor, is_level: false, may_start: true, has_waited: false, waits_at: None };
        let (pages, has_stream, has_moved, is_interrupted, remembered) = Default::default();
        let stage = Stage::Waiting;
        Self { seeker, stage, pages, has_stream, has_moved, is_interrupted, remembered }
    }
}

impl Subscriptions {
    pub(super) fn topic_of(&self, number: u64) -> Option<&Topic> {
        self.all.get(&number).map(|it| &it.topic)
    }

    pub(super) fn is_shared(&self, number: u64) -> bool {
        self.all.get(&number).is_some_and(|it| matches!(it.way, Way::Shared(_)))
    }

    pub fn new(lease: Lease) -> Self {
        let (all, numbers, waiting, fed, reading, wide, moved) = Default::default();
        let listener = Listener::WithCursor;
        Self {
            all,
            numbers,
            waiting,
            fed,
            reading,
            wide,
            moved,
            lease,
            listener,
            device: String::new(),
            renews: false,
        }
    }

    fn resuming(&mut self, number: u64) -> Option<&mut Resuming> {
        match &mut self.all.get_mut(&number)?.way {
            Way::Resuming(resuming) => Some(resuming),
            Way::Shared(_) => None,
        }
    }

    fn next_backlog(&mut self) -> Option<u64> {
        self.waiting.pop_front_if(|_| self.reading < MAX_READING).or_else(|| self.fed.pop_front())
    }

    /// Moves one that resumes to another stage, and keeps the queue and the count of reads right.
    fn enter(&mut self, number: u64, stage: Stage) {
        let Some(resuming) = self.resuming(number) else { return };
        let is_fed = resuming.seeker.waits_at.is_some();
        if matches!(mem::replace(&mut resuming.stage, stage), Stage::Expecting | Stage::Reading) {
            self.reading -= 1;
            self.wide.take_if(|wide| *wide == number);
        }
        match stage {
            Stage::Waiting if is_fed => self.fed.push_back(number),
            Stage::Waiting => self.waiting.push_back(number),
            Stage::Expecting | Stage::Reading => self.reading += 1,
            Stage::Live => {}
        }
    }
}

impl Session {
    /// For a client that has no cursors: its fresh subscriptions, once live, never end by themselves.
    pub fn resume_for_client(&mut self, client_name: &str) {
        self.subscriptions.device = super::trails::device(&self.user, client_name);
        self.subscriptions.listener = Listener::WithoutCursor;
    }

    /// For a client that can take [`Outcome::Subscribed`] again, whenever a topic has long been quiet.
    pub fn renew_cursors(&mut self) {
        self.subscriptions.renews = true;
    }

    pub(super) fn subscribe(
        &mut self,
        tag: Tag,
        name: &str,
        after: Option<&str>,
    ) -> Result<(), Refusal> {
        if self.subscriptions.numbers.contains_key(&tag) {
            // A refusal always means that the tag's subscription is over.
            self.unsubscribe(tag);
            return Err(invalid("this tag was in use by a subscription, which has now ended"));
        }
        let now = self.admit()?;
        let mut topic = self.topic(name)?;
        let after = after.map(|text| cursor(text, &topic)).transpose()?;
        self.user.usage.check_request()?;
        if !self.subscriptions.lease.take(1) {
            let message = "this user has too many subscriptions; end some";
            return Err(self.service.shed(Code::Overloaded, message));
        }
        self.user.usage.add_request(MESSAGE_OVERHEAD);
        let call = self.new_call();
        self.expect(call.number, now, 0, Wait::Subscription)?;
        let way = match after {
            Some(cursor) => {
                self.subscriptions.waiting.push_back(call.number);
                Way::Resuming(Resuming::new(cursor).into())
            }
            None => {
                let kind = self.subscriptions.listener;
                Way::Shared(self.service.hub.join(&mut topic, kind, call, &self.line.mailbox))
            }
        };
        let subscription =
            Subscription { tag, topic, way, is_announced: false, is_overdue: false, had: None };
        self.subscriptions.all.insert(call.number, subscription);
        self.subscriptions.numbers.insert(tag, call.number);
        Ok(())
    }

    /// One that resumes misses nothing however long it waits, and would only lose its turn by asking again.
    /// So it is told that it is subscribed, and held up. Returns false for any other call.
    pub(super) fn answer_overdue_resume(&mut self, number: u64) -> bool {
        let Some(resuming) = self.subscriptions.resuming(number) else { return false };
        let cursor = resuming.seeker.cursor.clone();
        self.announce(number, &cursor);
        let message = "this stream's first page waits behind other reads, or for slow keepers";
        let notice = wire::Notice::Interrupted(Refusal::new(Code::Unavailable, message));
        let subscription = self.subscriptions.all.get_mut(&number).expect("as above");
        subscription.is_overdue = true;
        self.ready.push_back((subscription.tag, Outcome::Notice(notice)));
        true
    }

    /// Its backlog has begun to come.
    fn end_delay(&mut self, number: u64) {
        if self.subscriptions.all.get(&number).is_some_and(|it| it.is_overdue) {
            self.on_notice(number, Notice::Live);
        }
    }

    pub(super) fn unsubscribe(&mut self, tag: Tag) {
        if let Some(&number) = self.subscriptions.numbers.get(&tag) {
            self.finish(number);
            self.end_subscription(number);
        }
    }

    /// Returns the subscription's tag, unless it had ended already.
    pub(super) fn end_subscription(&mut self, number: u64) -> Option<Tag> {
        let subscriptions = &mut self.subscriptions;
        subscriptions.enter(number, Stage::Live);
        let Subscription { tag, topic, way, is_announced, .. } =
            subscriptions.all.remove(&number)?;
        if is_announced && subscriptions.listener == Listener::WithoutCursor {
            self.service.trails.leave(topic.id(), &subscriptions.device);
        }
        subscriptions.numbers.remove(&tag);
        subscriptions.lease.give_back(1);
        // Ended ones are skipped in their turn, and cleared out before they can pile up.
        for queue in [&mut subscriptions.waiting, &mut subscriptions.fed] {
            if queue.len() > 2 * subscriptions.all.len() {
                queue.retain(|number| subscriptions.all.contains_key(number));
            }
        }
        let call = self.line.call(number);
        let feed = match way {
            Way::Shared(feed) => Some(feed),
            Way::Resuming(resuming) => {
                self.outbox.extend(resuming.has_stream.then_some((call, Command::Unsubscribe)));
                resuming.seeker.waits_at
            }
        };
        feed.into_iter().for_each(|feed| self.service.hub.leave(feed, call));
        Some(tag)
    }

    pub(super) fn end_subscriptions(&mut self) {
        for number in mem::take(&mut self.subscriptions.numbers).into_values() {
            self.end_subscription(number);
        }
    }

    /// Goes on with the backlogs whose turn it is. Returns whether there were any.
    pub(super) fn read_backlogs(&mut self) -> bool {
        let (first, mut any, mut taken) = (self.ready.len(), false, 0);
        while taken < BITE
            && let Some(number) = self.subscriptions.next_backlog()
        {
            any = true;
            match self.take_from_feed(number) {
                Some((stage, bytes)) => {
                    taken += bytes;
                    self.subscriptions.enter(number, stage);
                }
                None if self.subscriptions.reading < MAX_READING => self.read_alone(number),
                None => self.subscriptions.waiting.push_front(number),
            }
        }
        if any {
            self.screen(first);
            for queue in [&mut self.subscriptions.waiting, &mut self.subscriptions.fed] {
                queue.shrink_to(2 * queue.len());
            }
        }
        any
    }

    /// Moves the live streams that have got level with a feed over to that.
    pub(super) fn share_streams(&mut self) {
        let mut moved = mem::take(&mut self.subscriptions.moved);
        moved.sort_unstable();
        moved.dedup();
        let mut taken = 0;
        while taken < BITE
            && let Some(number) = moved.pop()
        {
            taken += self.take_from_feed(number).map_or(0, |(_, bytes)| bytes);
        }
    }

    /// Gives what a feed has for one that resumes, and has it listen there if that is all.
    /// Returns its next stage otherwise, and the bytes given. `None` if no feed is of use to it.
    fn take_from_feed(&mut self, number: u64) -> Option<(Stage, usize)> {
        let Subscription { topic, way, had, is_announced, .. } =
            self.subscriptions.all.get_mut(&number)?;
        let Way::Resuming(resuming) = way else { return None };
        let call = self.line.call(number);
        if resuming.is_interrupted || had.as_ref().is_some_and(|it| it.is_full()) {
            resuming.seeker.waits_at.take().inspect(|&feed| self.service.hub.leave(feed, call));
            return None;
        }
        let who = (call, &self.user, &self.line.mailbox);
        let (replay, joined, sharers, pages) =
            match self.service.hub.resume(topic, &mut resuming.seeker, who) {
                Found::Nothing => return None,
                // Two reads in a row could outlast the time in which it is owed an answer.
                Found::InVain if !*is_announced => {
                    let cursor = resuming.seeker.cursor.clone();
                    self.announce(number, &cursor);
                    return None;
                }
                Found::InVain => return None,
                Found::Soon { has_begun } => {
                    if has_begun && !*is_announced {
                        let cursor = resuming.seeker.cursor.clone();
                        self.announce(number, &cursor);
                    }
                    return Some((Stage::Expecting, 0));
                }
                // Its own stream brings the same.
                Found::Tail { joined: None, .. } if resuming.seeker.is_level => return None,
                Found::Tail { replay, joined, sharers, pages } => (replay, joined, sharers, pages),
            };
        if mem::take(&mut resuming.has_stream) {
            self.outbox.push((call, Command::Unsubscribe));
        }
        (resuming.seeker.cursor, resuming.pages) = (replay.to, resuming.pages.max(pages));
        joined.into_iter().for_each(|feed| *way = Way::Shared(feed));
        if !*is_announced {
            self.announce(number, &replay.from);
        }
        self.end_delay(number);
        let messages = || replay.deliveries.iter().map(|it| &it.message);
        let bytes = messages().map(size).sum();
        match sharers.map_or(Ok(()), |sharers| self.line.mailbox.charge(messages(), sharers)) {
            Ok(()) => replay.deliveries.into_iter().for_each(|it| self.give(number, it)),
            Err(refusal) => self.fail(number, refusal),
        }
        Some((Stage::Waiting, bytes))
    }

    /// Asks the core for the next page of a backlog.
    fn read_alone(&mut self, number: u64) {
        let Some(Subscription { topic, way: Way::Resuming(resuming), .. }) =
            self.subscriptions.all.get_mut(&number)
        else {
            return;
        };
        let call = self.line.call(number);
        if !mem::replace(&mut resuming.has_stream, true) {
            let (topic, after) = (topic.clone(), resuming.seeker.cursor.clone());
            self.outbox.push((call, Command::Resume { topic, after }));
            let share = self.user.streams.as_ref();
            resuming.remembered = share.map(|share| Remembered::new(Instant::now(), share));
        }
        let wide = resuming.pages >= NARROW_PAGES && self.subscriptions.wide.is_none();
        resuming.pages += 1;
        if wide {
            self.subscriptions.wide = Some(number);
        }
        let limit = if wide { MAX_WIDE_PAGE } else { BACKLOG_PAGE };
        self.outbox.push((call, Command::More { limit, max_bytes: usize::MAX }));
        self.subscriptions.enter(number, Stage::Reading);
    }

    pub(super) fn on_called(&mut self, number: u64, outcome: Result<(), Refusal>) {
        match (self.subscriptions.resuming(number).map(|it| it.stage), outcome) {
            (Some(Stage::Expecting), Ok(())) => self.subscriptions.enter(number, Stage::Waiting),
            (Some(Stage::Expecting), Err(refusal)) => self.fail(number, refusal),
            (Some(Stage::Live), _) => self.subscriptions.moved.push(number),
            _ => {}
        }
    }

    pub(super) fn on_backlog(&mut self, number: u64, page: Page) {
        let Some(Resuming { seeker, .. }) = self.subscriptions.resuming(number) else { return };
        (seeker.cursor, seeker.is_level, seeker.may_start) = (page.newer, !page.more, false);
        self.subscriptions.enter(number, if page.more { Stage::Waiting } else { Stage::Live });
        self.subscriptions.moved.extend((!page.more).then_some(number));
        self.end_delay(number);
        for (message, cursor) in page.messages.into_iter().zip(&page.cursors) {
            self.give_own(number, message, cursor, false);
        }
    }

    pub(super) fn on_subscribed(&mut self, number: u64, cursor: &Cursor) {
        if let Some(resuming) = self.subscriptions.resuming(number) {
            resuming.remembered.iter_mut().for_each(|it| it.clear());
        }
        self.note_move(number, cursor);
        self.announce(number, cursor);
    }

    fn announce(&mut self, number: u64, cursor: &Cursor) {
        self.finish(number);
        let Some(subscription) = self.subscriptions.all.get_mut(&number) else { return };
        let is_first = !mem::replace(&mut subscription.is_announced, true);
        if is_first && self.subscriptions.listener == Listener::WithoutCursor {
            self.service.trails.join(subscription.topic.id(), &self.subscriptions.device, cursor);
        }
        let is_behind = matches!(&subscription.way, Way::Resuming(it) if it.stage != Stage::Live);
        if is_first || self.subscriptions.renews && !is_behind {
            self.ready.push_back((subscription.tag, Outcome::Subscribed(cursor.encode())));
        }
    }

    pub(super) fn on_event(&mut self, number: u64, message: Message, cursor: &Cursor) {
        self.note_move(number, cursor);
        self.give_own(number, message, cursor, true);
    }

    fn note_move(&mut self, number: u64, cursor: &Cursor) {
        if let Some(it) = self.subscriptions.resuming(number).filter(|it| it.stage == Stage::Live) {
            it.seeker.cursor.clone_from(cursor);
            it.seeker.may_start |= !mem::replace(&mut it.has_moved, true);
            self.subscriptions.moved.push(number);
        }
    }

    /// Gives a message of a subscription's own stream.
    fn give_own(&mut self, number: u64, message: Message, cursor: &Cursor, is_live: bool) {
        let Some(Subscription { topic, way: Way::Resuming(resuming), .. }) =
            self.subscriptions.all.get_mut(&number)
        else {
            return;
        };
        if resuming.remembered.as_mut().is_some_and(|it| !it.add(Instant::now(), is_live)) {
            let message = "this user's resumed streams hold too much memory; resume fewer at once";
            return self.fail(number, self.service.shed(Code::Overloaded, message));
        }
        let delivery = Delivery::new(topic, message, cursor);
        self.give(number, delivery);
    }

    /// Gives a message, unless the subscription has had it from an earlier source.
    fn give(&mut self, number: u64, delivery: Arc<Delivery>) {
        let Some(it) = self.subscriptions.all.get_mut(&number) else { return };
        if it.had.as_ref().is_some_and(|had| had.has(delivery.message.key)) {
            return;
        }
        let had = it.had.get_or_insert_with(|| Had::new(self.user.streams.clone()).into());
        // Once that is full its own stream is its last source, and repeats nothing.
        if !had.is_full() || !matches!(&it.way, Way::Resuming(it) if it.has_stream) {
            had.add(delivery.message.key);
        }
        let sent_at = delivery.message.key.sent_at;
        self.service.hub.shown.note(clock::wall_clock(), it.topic.id(), sent_at);
        self.ready.push_back((it.tag, Outcome::Event(delivery)));
    }

    pub(super) fn on_notice(&mut self, number: u64, notice: Notice) {
        if let Some(it) = self.subscriptions.resuming(number).filter(|_| notice != Notice::Expired)
        {
            it.is_interrupted = notice != Notice::Live;
        }
        let Some(subscription) = self.subscriptions.all.get_mut(&number) else { return };
        subscription.is_overdue &= notice == Notice::Expired;
        let notice = match notice {
            Notice::Interrupted(reason) if self.subscriptions.listener.is_ended_by(reason) => {
                return self.fail(number, refused(reason));
            }
            Notice::Interrupted(reason) => wire::Notice::Interrupted(refused(reason)),
            Notice::Live => wire::Notice::Live,
            Notice::Expired => wire::Notice::Expired,
        };
        self.ready.push_back((subscription.tag, Outcome::Notice(notice)));
    }

    pub(super) fn on_bundle(&mut self, number: u64, bundle: &Bundle) {
        if let Some(Subscription { tag, had, .. }) = self.subscriptions.all.get(&number) {
            let is_new = |it: &&Arc<Delivery>| !had.as_ref().is_some_and(|h| h.has(it.message.key));
            let events = bundle.deliveries.iter().filter(is_new).cloned().map(Outcome::Event);
            self.ready.extend(events.map(|event| (*tag, event)));
        }
    }
}
