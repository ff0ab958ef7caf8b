//! A session's subscriptions.
//!
//! A fresh one listens to the [hub](super::hub). One that resumes first reads its backlog, a page
//! at a time and no faster than the client, and then subscribes in the core from where it got to.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Message, Topic};
use client::wire::{self, Tag};
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Command, Cursor, Given, MAX_WIDE_PAGE, Notice, Novelty, Page, Start};

use super::hub::AtEnd;
use super::limits::Lease;
use super::mailbox::Delivery;
use super::session::{Outcome, Session, Wait, cursor};
use super::topics::topic;
use super::{clock, invalid, refused};

const BACKLOG_PAGE: usize = 200;
/// A client that has taken this many pages of a backlog gets wide ones.
const NARROW_PAGES: u32 = 3;
/// A backlog must get shorter over this many pages.
const TRIAL_PAGES: u32 = 8;
/// Backlogs of one session that are read at once. The others wait their turn.
const MAX_READING: usize = 64;

pub struct Subscriptions {
    /// By the number that all of a subscription's calls carry.
    all: HashMap<u64, Subscription>,
    numbers: HashMap<Tag, u64>,
    /// Backlogs to read on, and from where.
    waiting: VecDeque<(u64, Cursor)>,
    reading: usize,
    /// The one backlog that is being read a wide page at a time, having proved long.
    wide: Option<u64>,
    began: Instant,
    lease: Lease,
    at_end: AtEnd,
}

struct Subscription {
    tag: Tag,
    topic: Topic,
    stage: Stage,
    /// The client has been told [`Outcome::Subscribed`].
    announced: bool,
    pages: u32,
    /// How far behind its backlog was, when that was last looked at.
    lag: Duration,
    /// Once it has read a backlog. The next page, or the core's first sweep, may ask other keepers,
    /// and those can take a message that the cursor has passed for a late one.
    given: Option<Box<Given>>,
}

enum Stage {
    Shared,
    Waiting,
    Reading(Box<Cursor>),
    Own,
}

impl Subscription {
    /// Counts a page of the backlog, and returns whether the topic grows faster than it is read.
    fn note_page(&mut self, page: &Page) -> bool {
        self.pages += 1;
        let last = page.messages.last().filter(|_| self.pages.is_multiple_of(TRIAL_PAGES));
        let Some(lag) = last.map(|message| clock::wall_clock() - message.key.sent_at) else {
            return false;
        };
        lag >= mem::replace(&mut self.lag, lag)
    }
}

impl Subscriptions {
    pub fn new(lease: Lease) -> Self {
        let (all, numbers, waiting) = Default::default();
        let (began, at_end) = (Instant::now(), AtEnd::Tell);
        Self { all, numbers, waiting, reading: 0, wide: None, began, lease, at_end }
    }

    fn end_read(&mut self, number: u64) {
        self.reading -= 1;
        self.wide.take_if(|wide| *wide == number);
    }
}

impl Session {
    /// For a client that has no cursors: its fresh subscriptions, once live, never end by themselves.
    pub fn resume_for_client(&mut self) {
        self.subscriptions.at_end = AtEnd::Resume;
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
        let topic = topic(name)?;
        let after = after.map(|text| cursor(text, &topic)).transpose()?;
        if !self.subscriptions.lease.take(1) {
            let message = "this user has too many subscriptions; end some";
            return Err(self.service.shed(Code::Overloaded, message));
        }
        let call = self.new_call();
        let stage = match after {
            Some(cursor) => {
                self.subscriptions.waiting.push_back((call.number, cursor));
                Stage::Waiting
            }
            None => {
                self.expect(call.number, now, 0, Wait::Subscription)?;
                self.service.hub.join(&topic, call, &self.line.mailbox, self.subscriptions.at_end);
                Stage::Shared
            }
        };
        let subscription = Subscription {
            tag,
            topic,
            stage,
            announced: false,
            pages: 0,
            lag: Duration::MAX,
            given: None,
        };
        self.subscriptions.all.insert(call.number, subscription);
        self.subscriptions.numbers.insert(tag, call.number);
        Ok(())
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
        let Subscription { tag, topic, stage, .. } = subscriptions.all.remove(&number)?;
        subscriptions.numbers.remove(&tag);
        subscriptions.lease.give_back(1);
        let call = self.line.call(number);
        match stage {
            Stage::Shared => self.service.hub.leave(&topic, call),
            Stage::Reading(_) => subscriptions.end_read(number),
            Stage::Own => self.outbox.push((call, Command::Unsubscribe)),
            // Ended ones are skipped in their turn, and cleared out before they can pile up.
            Stage::Waiting if subscriptions.waiting.len() > 2 * subscriptions.all.len() => {
                subscriptions.waiting.retain(|(number, _)| subscriptions.all.contains_key(number));
            }
            Stage::Waiting => {}
        }
        Some(tag)
    }

    pub(super) fn end_subscriptions(&mut self) {
        for number in mem::take(&mut self.subscriptions.numbers).into_values() {
            self.end_subscription(number);
        }
    }

    /// Asks for the next page of the backlogs whose turn it is. Returns whether there were any.
    pub(super) fn read_backlogs(&mut self) -> bool {
        let mut any = false;
        while self.subscriptions.reading < MAX_READING
            && let Some((number, cursor)) = self.subscriptions.waiting.pop_front()
        {
            let Some(subscription) = self.subscriptions.all.get_mut(&number) else { continue };
            any = true;
            subscription.stage = Stage::Reading(Box::new(cursor.clone()));
            self.subscriptions.reading += 1;
            let (topic, start) = (subscription.topic.clone(), Start::After(cursor));
            let wide = subscription.pages >= NARROW_PAGES && self.subscriptions.wide.is_none();
            if wide {
                self.subscriptions.wide = Some(number);
            }
            let limit = if wide { MAX_WIDE_PAGE } else { BACKLOG_PAGE };
            self.step(
                number,
                0,
                Command::History { topic, start, limit, max_bytes: usize::MAX, partial: false },
            );
        }
        any
    }

    pub(super) fn on_backlog(&mut self, number: u64, page: Page) {
        let subscription = self.subscriptions.all.get_mut(&number).expect("it was pending");
        let Stage::Reading(from) = mem::replace(&mut subscription.stage, Stage::Waiting) else {
            unreachable!("only a backlog that is being read gets a page")
        };
        if !page.messages.is_empty() {
            subscription.given.get_or_insert_default();
        }
        let topic = subscription.topic.clone();
        let outrun = subscription.note_page(&page);
        self.subscriptions.end_read(number);
        self.on_live(number, &from);
        if page.expired {
            self.on_notice(number, Notice::Expired);
        }
        for (message, cursor) in page.messages.into_iter().zip(&page.cursors) {
            self.on_event(number, message, cursor);
        }
        let Some(subscription) = self.subscriptions.all.get_mut(&number) else { return };
        let command = match (page.more, outrun) {
            (true, false) => return self.subscriptions.waiting.push_back((number, page.newer)),
            // The core can give live messages while it reads the rest.
            (true, true) => Command::Subscribe { topic, after: Some(page.newer) },
            (false, _) => Command::Continue { topic, after: page.newer },
        };
        subscription.stage = Stage::Own;
        self.step(number, 0, command);
    }

    pub(super) fn on_live(&mut self, number: u64, cursor: &Cursor) {
        let subscription = self.subscriptions.all.get_mut(&number).expect("it was pending");
        if !mem::replace(&mut subscription.announced, true) {
            self.ready.push_back((subscription.tag, Outcome::Subscribed(cursor.encode())));
        }
    }

    pub(super) fn on_event(&mut self, number: u64, message: Message, cursor: &Cursor) {
        let Subscriptions { all, began, .. } = &mut self.subscriptions;
        let Some(Subscription { tag, topic, given, stage, .. }) = all.get_mut(&number) else {
            return;
        };
        let now = || base::Instant::default() + began.elapsed();
        let novelty = match given {
            None => Novelty::New,
            // The core remembers what it gives itself.
            Some(given) if matches!(stage, Stage::Own) => {
                given.age(now());
                given.judge(&message)
            }
            Some(given) => given.admit(now(), &message),
        };
        match novelty {
            Novelty::New => {
                self.ready.push_back((*tag, Outcome::Event(Delivery::new(topic, message, cursor))))
            }
            Novelty::Repeat => {}
            Novelty::Unsure => self.fail(number, refused(base::Refusal::TooLate)),
        }
    }

    pub(super) fn on_notice(&mut self, number: u64, notice: Notice) {
        let Some(subscription) = self.subscriptions.all.get(&number) else { return };
        let notice = match notice {
            Notice::Interrupted(reason) if self.subscriptions.at_end.is_ended_by(reason) => {
                return self.fail(number, refused(reason));
            }
            Notice::Interrupted(reason) => wire::Notice::Interrupted(refused(reason)),
            Notice::Live => wire::Notice::Live,
            Notice::Expired => wire::Notice::Expired,
        };
        self.ready.push_back((subscription.tag, Outcome::Notice(notice)));
    }

    pub(super) fn on_delivery(&mut self, number: u64, delivery: Arc<Delivery>) {
        if let Some(subscription) = self.subscriptions.all.get(&number) {
            self.ready.push_back((subscription.tag, Outcome::Event(delivery)));
        }
    }

    fn step(&mut self, number: u64, cost: usize, command: Command) {
        match self.expect(number, Instant::now(), cost, Wait::Subscription) {
            Ok(()) => self.outbox.push((self.line.call(number), command)),
            Err(refusal) => self.fail(number, refusal),
        }
    }
}
