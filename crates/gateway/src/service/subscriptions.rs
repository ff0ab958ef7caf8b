//! A session's subscriptions.
//!
//! A fresh one listens to the [hub](super::hub). One that resumes has its own in the core, which
//! gives its backlog a page at a time. Each is asked for only once the client has taken the last.

use std::collections::VecDeque;
use std::mem;
use std::time::Instant;

use base::{Message, Topic};
use client::wire::{self, Tag};
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Command, Cursor, MAX_WIDE_PAGE, Notice, Page};

use super::hub::Listener;
use super::limits::Lease;
use super::mailbox::{Bundle, Delivery, MESSAGE_OVERHEAD};
use super::remembered::Remembered;
use super::session::{Outcome, Session, Wait, cursor};
use super::{invalid, refused};

const BACKLOG_PAGE: usize = 200;
/// A client that has taken this many pages of a backlog gets wide ones.
const NARROW_PAGES: u32 = 3;
/// Backlogs of one session that are read at once. The others wait their turn.
const MAX_READING: usize = 64;

pub struct Subscriptions {
    /// By the number that all of a subscription's calls carry.
    all: HashMap<u64, Subscription>,
    numbers: HashMap<Tag, u64>,
    /// Backlogs to read on.
    waiting: VecDeque<u64>,
    reading: usize,
    /// The one backlog that is being read a wide page at a time, having proved long.
    wide: Option<u64>,
    lease: Lease,
    listener: Listener,
    /// The client takes a later cursor that comes with no message.
    pub(super) renews: bool,
}

struct Subscription {
    tag: Tag,
    topic: Topic,
    stage: Stage,
    /// The pages of its backlog that have been asked for.
    pages: u32,
    is_announced: bool,
    remembered: Option<Box<Remembered>>,
}

enum Stage {
    Shared,
    Waiting,
    Reading,
    Own,
}

impl Subscriptions {
    pub(super) fn topic_of(&self, number: u64) -> Option<&Topic> {
        self.all.get(&number).map(|it| &it.topic)
    }

    pub fn new(lease: Lease) -> Self {
        let (all, numbers, waiting) = Default::default();
        let listener = Listener::WithCursor;
        Self { all, numbers, waiting, reading: 0, wide: None, lease, listener, renews: false }
    }

    fn end_read(&mut self, number: u64) {
        self.reading -= 1;
        self.wide.take_if(|wide| *wide == number);
    }
}

impl Session {
    /// For a client that has no cursors: its fresh subscriptions, once live, never end by themselves.
    pub fn resume_for_client(&mut self) {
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
        let topic = self.topic(name)?;
        let after = after.map(|text| cursor(text, &topic)).transpose()?;
        self.user.usage.check_request()?;
        if !self.subscriptions.lease.take(1) {
            let message = "this user has too many subscriptions; end some";
            return Err(self.service.shed(Code::Overloaded, message));
        }
        self.user.usage.add_request(MESSAGE_OVERHEAD);
        let call = self.new_call();
        let stage = match after {
            Some(after) => {
                self.outbox.push((call, Command::Resume { topic: topic.clone(), after }));
                self.subscriptions.waiting.push_back(call.number);
                Stage::Waiting
            }
            None => {
                self.expect(call.number, now, 0, Wait::Subscription)?;
                self.service.hub.join(
                    &topic,
                    self.subscriptions.listener,
                    call,
                    &self.line.mailbox,
                );
                Stage::Shared
            }
        };
        let share = self.user.streams.as_ref().filter(|_| !matches!(stage, Stage::Shared));
        let remembered = share.map(|share| Box::new(Remembered::new(now, share)));
        let subscription =
            Subscription { tag, topic, stage, pages: 0, is_announced: false, remembered };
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
        self.outbox
            .extend((!matches!(stage, Stage::Shared)).then_some((call, Command::Unsubscribe)));
        match stage {
            Stage::Shared => self.service.hub.leave(&topic, subscriptions.listener, call),
            Stage::Reading => subscriptions.end_read(number),
            // Ended ones are skipped in their turn, and cleared out before they can pile up.
            Stage::Waiting if subscriptions.waiting.len() > 2 * subscriptions.all.len() => {
                subscriptions.waiting.retain(|number| subscriptions.all.contains_key(number));
            }
            Stage::Waiting | Stage::Own => {}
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
            && let Some(number) = self.subscriptions.waiting.pop_front()
        {
            let Some(subscription) = self.subscriptions.all.get_mut(&number) else { continue };
            any = true;
            subscription.stage = Stage::Reading;
            self.subscriptions.reading += 1;
            let wide = subscription.pages >= NARROW_PAGES && self.subscriptions.wide.is_none();
            if wide {
                self.subscriptions.wide = Some(number);
            }
            let limit = if wide { MAX_WIDE_PAGE } else { BACKLOG_PAGE };
            subscription.pages += 1;
            let command = Command::More { limit, max_bytes: usize::MAX };
            match self.expect(number, Instant::now(), 0, Wait::Subscription) {
                Ok(()) => self.outbox.push((self.line.call(number), command)),
                Err(refusal) => self.fail(number, refusal),
            }
        }
        any
    }

    pub(super) fn on_backlog(&mut self, number: u64, page: Page) {
        let subscription = self.subscriptions.all.get_mut(&number).expect("it was pending");
        subscription.stage = if page.more { Stage::Waiting } else { Stage::Own };
        self.subscriptions.end_read(number);
        self.subscriptions.waiting.extend(page.more.then_some(number));
        for (message, cursor) in page.messages.into_iter().zip(&page.cursors) {
            self.give(number, message, cursor, false);
        }
    }

    pub(super) fn on_subscribed(&mut self, number: u64, cursor: &Cursor) {
        let Some(subscription) = self.subscriptions.all.get_mut(&number) else { return };
        let is_quiet = mem::replace(&mut subscription.is_announced, true);
        subscription.remembered.iter_mut().for_each(|it| it.clear());
        if !is_quiet || self.subscriptions.renews {
            self.ready.push_back((subscription.tag, Outcome::Subscribed(cursor.encode())));
        }
        // One that resumes waits on, for its first page.
        if matches!(subscription.stage, Stage::Shared) {
            self.finish(number);
        }
    }

    pub(super) fn on_event(&mut self, number: u64, message: Message, cursor: &Cursor) {
        self.give(number, message, cursor, true);
    }

    fn give(&mut self, number: u64, message: Message, cursor: &Cursor, is_live: bool) {
        let Some(subscription) = self.subscriptions.all.get_mut(&number) else { return };
        let Subscription { tag, topic, remembered, .. } = subscription;
        if remembered.as_mut().is_some_and(|it| !it.add(Instant::now(), is_live)) {
            let message = "this user's resumed streams hold too much memory; resume fewer at once";
            return self.fail(number, self.service.shed(Code::Overloaded, message));
        }
        self.ready.push_back((*tag, Outcome::Event(Delivery::new(topic, message, cursor))));
    }

    pub(super) fn on_notice(&mut self, number: u64, notice: Notice) {
        let Some(subscription) = self.subscriptions.all.get(&number) else { return };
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
        if let Some(subscription) = self.subscriptions.all.get(&number) {
            let events = bundle.deliveries.iter().cloned().map(Outcome::Event);
            self.ready.extend(events.map(|event| (subscription.tag, event)));
        }
    }
}
