//! One client's conversation with the core, whatever the protocol.
//!
//! Requests go in with [`Session::request`] and leave together at [`Session::flush`]. Each is
//! answered through [`Session::next`]. No request has a task, a channel or a timer of its own.

use std::collections::{BTreeMap, VecDeque};
use std::convert::identity;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use base::{Key, Stamp, Topic, TopicId};
use client::wire::{self, Hello, Receipt, Request, Tag};
use client::{Code, Id, Refusal, invalid};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesh::{Call, Command, Cursor, MAX_PAGE, Reply, Start};
use tokio::time::Sleep;
use users::{Kind, Lease, RingPosition, User};

use super::brake::{self, Brake};
use super::charges::Charge;
use super::key_table::KeyId;
use super::mailbox::{BITE, Delivery, Item, Letter, Mail, fell_behind};
use super::producers::Number;
use super::publishing::{Publishes, Time, published};
use super::reads::Read;
use super::subscriptions::Subscriptions;
use super::switch::Line;
use super::{DEADLINE, Service, clock, no_buffers, refused, too_late};

/// The memory that a request takes in the gateway and the core, beside its payload, roughly.
pub const REQUEST_COST: usize = 512;
/// Overdue requests are looked for at most this often.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// So many pages that are asked for together count as one request.
const READS_A_REQUEST: usize = 10;
/// Room kept for outcomes between bursts.
const IDLE_CAPACITY: usize = 256;

pub enum Outcome {
    Published(Receipt),
    /// With the memory that it takes, to be kept until it is written.
    Page(Topic, Box<mesh::Page>, Lease),
    /// No message after this cursor will be missed.
    Subscribed(String),
    Event(Arc<Delivery>),
    Notice(wire::Notice),
    /// Ends the request or the subscription.
    Refused(Refusal),
}

pub struct Session {
    pub(super) service: Arc<Service>,
    pub user: Arc<User>,
    pub(super) line: Line,
    pub(super) subscriptions: Subscriptions,
    /// By the number of their calls, which mostly begin and end in order.
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    pub(super) publishes: Publishes,
    /// Receipts whose times are ahead of the clock, until those have been saved or have passed.
    held: FuturesUnordered<Held>,
    /// The same for the messages among the outcomes that are ready.
    hold: Option<super::hub::Hold>,
    /// All other commands.
    pub(super) outbox: Vec<(Call, Command)>,
    pub(super) ready: VecDeque<(Tag, Outcome)>,
    /// Never later than the earliest deadline, but for the sweep interval.
    sweep: Pin<Box<Sleep>>,
    in_flight: Lease,
    pub(super) brake: Brake,
    /// The memory of the large messages among the last outcomes, until the client has taken them.
    unwritten: Vec<Lease>,
    /// The protocol leaves blocked origins out of pages itself.
    pub(super) gives_whole_pages: bool,
    max_page_bytes: usize,
    /// Why the session ends, once the outcomes that are ready have been taken.
    ending: Option<Refusal>,
}

/// Gives the number of a call, and its reply.
type Held = Pin<Box<dyn Future<Output = (u64, Reply)> + Send + Sync>>;

struct Pending {
    deadline: Instant,
    cost: usize,
    wait: Wait,
}

/// What a call is waiting for.
pub(super) enum Wait {
    Publish {
        charge: Charge,
        tag: Tag,
        topic: TopicId,
        message: Key,
        key: Option<KeyId>,
        number: Option<Number>,
    },
    History {
        tag: Tag,
        topic: Topic,
    },
    /// The start of the subscription with the same number.
    Subscription,
}

impl Session {
    pub fn open(service: Arc<Service>, user: Arc<User>) -> Result<Self, Refusal> {
        let line = service.switch.connect_user(&user);
        user.enrol(&line.mailbox)?;
        Ok(Self {
            subscriptions: Subscriptions::new(user.subscriptions.lease()),
            pending: BTreeMap::new(),
            next_number: 0,
            publishes: Publishes::default(),
            held: FuturesUnordered::new(),
            hold: None,
            outbox: Vec::new(),
            ready: VecDeque::new(),
            sweep: Box::pin(tokio::time::sleep(DEADLINE)),
            in_flight: user.in_flight.lease(),
            brake: Brake::default(),
            unwritten: Vec::new(),
            gives_whole_pages: false,
            max_page_bytes: usize::MAX,
            ending: None,
            service,
            user,
            line,
        })
    }

    /// A greeting for when the clock reads `now`.
    pub fn hello(&self, now: Stamp) -> Hello {
        Hello { node: Id(self.service.id.0), user: self.user.name.clone(), now: now.0 }
    }

    /// See [`wire::RUN`].
    pub fn run(&self) -> u64 {
        self.service.own_run()
    }

    pub fn steps(&self) -> &clock::Steps {
        &self.service.steps
    }

    pub fn request(&mut self, tag: Tag, request: Request<'_>) {
        let started = match request {
            Request::Publish { topic, stamp: None, payload } => {
                self.publish_in_batch(tag, topic, payload)
            }
            Request::Publish { topic, stamp: Some(stamp), payload } => self
                .publish(tag, topic, Time::Stamp(stamp), payload)
                .map(drop)
                .map_err(Refusal::unsent),
            Request::FirstTry { topic, stamp, payload } => self
                .publish(tag, topic, Time::FirstTry(stamp), payload)
                .map(drop)
                .map_err(Refusal::unsent),
            Request::Numbered { topic, sequence, payload } => self
                .publish(tag, topic, Time::Numbered(sequence), payload)
                .map(drop)
                .map_err(Refusal::unsent),
            Request::History { topic, start, limit, partial } => page_limit(limit)
                .and_then(|limit| self.history(self.admit()?, tag, topic, start, limit, partial)),
            Request::Subscribe { topic, after } => {
                // A refusal always means that the tag's subscription is over.
                let permitted =
                    self.permit(topic, Kind::Read).inspect_err(|_| self.unsubscribe(tag));
                permitted.and_then(|()| self.subscribe(tag, topic, after))
            }
            Request::Unsubscribe => return self.unsubscribe(tag),
        };
        started.unwrap_or_else(|refusal| self.refuse(tag, refusal));
    }

    /// Asks for a page of each topic, at a fraction of the rate that single requests would take.
    pub fn read_many(
        &mut self,
        reads: Vec<(Tag, &str, wire::Start<'_>)>,
        limit: u32,
    ) -> Result<(), Refusal> {
        let limit = page_limit(limit)?;
        let now = self.admit_many(reads.len().div_ceil(READS_A_REQUEST).max(1))?;
        for (tag, name, start) in reads {
            self.history(now, tag, name, start, limit, false)
                .unwrap_or_else(|refusal| self.refuse(tag, refusal));
        }
        Ok(())
    }

    /// For a protocol that would have to cut a longer page.
    pub fn ask_for_pages_of(&mut self, bytes: usize) {
        self.max_page_bytes = bytes;
    }

    /// Answers `tag` with `refusal`, in turn with the other outcomes.
    pub fn refuse(&mut self, tag: Tag, refusal: Refusal) {
        self.ready.push_back((tag, Outcome::Refused(refusal)));
    }

    /// Hands the requests made so far to the core.
    pub fn flush(&mut self) {
        self.flush_publishes();
        let is_read = |(_, command): &mut (Call, Command)| {
            matches!(command, Command::History { .. } | Command::More { .. })
        };
        // Reads go last, since a backlog's first must follow its subscription.
        let reads: Vec<_> = self.outbox.extract_if(.., is_read).collect();
        if !self.outbox.is_empty() {
            self.service.switch.submit(self.outbox.drain(..));
        }
        for (call, command) in reads {
            let topic = match &command {
                Command::History { topic, .. } => Some(topic),
                _ => self.subscriptions.topic_of(call.number),
            };
            let topic = topic.map_or(RingPosition::default(), |topic| topic.id().into());
            self.service.switch.read(&self.user, call, Read { topic, command, opening: None });
        }
    }

    /// Flushes, and waits for an outcome. An error ends the session. Safe to cancel.
    ///
    /// Backlogs are read only while this waits, which is to say at the client's pace.
    pub async fn next(&mut self) -> Result<(Tag, Outcome), Refusal> {
        loop {
            self.flush();
            if let Some(hold) = &mut self.hold {
                hold.await;
                self.hold = None;
            }
            if let Some(outcome) = self.ready.pop_front() {
                return Ok(outcome);
            }
            self.ending.take().map_or(Ok(()), Err)?;
            self.free_room();
            if self.read_backlogs() {
                continue;
            }
            tokio::select! {
                biased;
                () = &mut self.sweep, if !self.pending.is_empty() => self.expire(Instant::now()),
                Some((number, reply)) = self.held.next() => self.succeed(number, reply),
                mail = self.line.mailbox.take() => match mail {
                    Err(reason) if !reason.code.is_temporary() => self.end_after_publishes(reason),
                    mail => self.read(mail)?,
                },
            }
        }
    }

    /// Call when all outcomes have been taken. Most sessions only listen, and those keep no room.
    fn free_room(&mut self) {
        self.unwritten = Vec::new();
        match self.pending.is_empty() {
            true => (self.ready, self.pending, self.outbox) = Default::default(),
            false => self.ready.shrink_to(IDLE_CAPACITY),
        }
    }

    /// The requests that wait for the core.
    pub fn unanswered(&self) -> usize {
        self.pending.len()
    }

    /// How long to leave the connection alone, if most of what it brings is refused.
    pub fn pause(&self) -> Option<Duration> {
        self.brake.is_on(Instant::now()).then_some(brake::PAUSE)
    }

    /// Whether outcomes must be written before more requests are made.
    pub fn is_full(&self) -> bool {
        self.ready.len() >= IDLE_CAPACITY
    }

    /// An empty lease for large messages in buffers. `None` for the admin, who needs none.
    pub fn buffer_lease(&self) -> Option<Lease> {
        self.user.buffers.as_ref().map(|share| share.lease())
    }

    /// Counts `bytes` of a buffer against the user, until the result is dropped.
    pub fn lease(&self, bytes: usize) -> Result<Option<Lease>, Refusal> {
        self.user.buffers.as_ref().map(|share| share.take(bytes).ok_or_else(no_buffers)).transpose()
    }

    /// An outcome that came with the last one from [`Session::next`].
    pub fn next_ready(&mut self) -> Option<(Tag, Outcome)> {
        self.ready.pop_front_if(|_| self.hold.is_none())
    }

    /// Holds all outcomes back, if those from the `first` on show a time that a crash would forget.
    pub(super) fn hold_if_ahead(&mut self, first: usize) {
        let shown = self.ready.range(first..).flat_map(|(_, outcome)| match outcome {
            Outcome::Event(delivery) => std::slice::from_ref(&delivery.message),
            Outcome::Page(_, page, _) => &page.messages,
            _ => &[],
        });
        let hold = self.service.hub.shown.hold(clock::wall_clock(), shown.map(|it| it.key.sent_at));
        self.hold = hold.or(self.hold.take());
    }

    pub(super) fn history(
        &mut self,
        now: Instant,
        tag: Tag,
        name: &str,
        start: wire::Start<'_>,
        limit: usize,
        partial: bool,
    ) -> Result<(), Refusal> {
        self.permit(name, Kind::Read)?;
        let topic = self.topic(name)?;
        let start = match start {
            wire::Start::Latest => Start::Latest,
            wire::Start::Before(text) => Start::Before(cursor(text, &topic)?),
            wire::Start::After(text) => Start::After(cursor(text, &topic)?),
        };
        let call = self.begin(now, REQUEST_COST, Wait::History { tag, topic: topic.clone() })?;
        let max_bytes = self.max_page_bytes;
        self.outbox.push((call, Command::History { topic, start, limit, max_bytes, partial }));
        Ok(())
    }

    /// The other nodes at which its token works.
    pub fn siblings(&self) -> Vec<client::Sibling> {
        self.service.siblings_of(&self.user)
    }

    /// Every request passes here, and is charged to the user's rate. Returns the time.
    pub(super) fn admit(&self) -> Result<Instant, Refusal> {
        self.admit_many(1)
    }

    fn admit_many(&self, count: usize) -> Result<Instant, Refusal> {
        self.user.admit()?;
        let now = Instant::now();
        if self.user.rate.as_ref().is_some_and(|rate| !rate.allow(clock::monotonic(now), count)) {
            return Err(self
                .service
                .shed(Code::Throttled, "this user is past their rate; slow down"));
        }
        if self.service.switch.is_stalled(now) {
            return Err(self.service.shed(Code::Overloaded, "this node is busy; retry shortly"));
        }
        Ok(now)
    }

    pub(super) fn new_call(&mut self) -> Call {
        self.next_number += 1;
        self.line.call(self.next_number)
    }

    pub(super) fn begin(&mut self, now: Instant, cost: usize, wait: Wait) -> Result<Call, Refusal> {
        let call = self.new_call();
        self.expect(call.number, now, cost, wait).map(|()| call)
    }

    /// Starts the clock on call `number`, and reserves `cost` bytes until it is answered.
    pub(super) fn expect(
        &mut self,
        number: u64,
        now: Instant,
        cost: usize,
        wait: Wait,
    ) -> Result<(), Refusal> {
        if cost > 0 && !self.in_flight.take(cost) {
            let message = "this user has too many unanswered requests; retry shortly";
            return Err(self.service.shed(Code::Overloaded, message));
        }
        self.pending.insert(number, Pending { deadline: now + DEADLINE, cost, wait });
        Ok(())
    }

    pub(super) fn wait_of(&mut self, number: u64) -> Option<&mut Wait> {
        Some(&mut self.pending.get_mut(&number)?.wait)
    }

    pub(super) fn finish(&mut self, number: u64) -> Option<Wait> {
        let pending = self.pending.remove(&number)?;
        self.in_flight.give_back(pending.cost);
        Some(pending.wait)
    }

    /// A lasting refusal says that nothing was stored, which is not true of publishes on their way.
    fn end_after_publishes(&mut self, reason: Refusal) {
        let message = format!("it may have been stored, but {}", reason.message);
        let publishes = self.pending.iter().filter(|it| matches!(it.1.wait, Wait::Publish { .. }));
        for number in publishes.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.fail(number, Refusal::new(Code::Unavailable, message.clone()));
        }
        self.ending = Some(reason);
    }

    fn read(&mut self, mail: Result<Mail, Refusal>) -> Result<(), Refusal> {
        let mail = mail.inspect_err(|reason| {
            let dropped = u64::from(*reason == fell_behind());
            self.service.totals.api_clients_dropped.fetch_add(dropped, Relaxed);
        })?;
        self.user.admit()?;
        if mail.weight > BITE {
            self.unwritten.extend(self.lease(2 * mail.weight)?);
        }
        let first = self.ready.len();
        for Letter { number, item, .. } in mail.letters {
            match item {
                // It comes from the stream that the subscription had before it joined a feed.
                Item::Reply(Reply::Subscribed(_) | Reply::Event(_) | Reply::Notice(_))
                    if self.subscriptions.is_shared(number) => {}
                Item::Reply(reply) | Item::Shared(reply) => self.on_reply(number, reply),
                Item::Called(outcome) => self.on_called(number, outcome),
                Item::Page(page, memory) => self.on_page(number, page, memory),
                Item::Bundle(bundle) => self.on_bundle(number, &bundle),
                Item::Refusal(refusal) => self.fail_publish(number, refusal),
            }
        }
        self.share_streams();
        self.screen(first);
        Ok(())
    }

    fn on_reply(&mut self, number: u64, reply: Reply) {
        match reply {
            Reply::Tried { may_be_kept } => self.on_tried(number, may_be_kept),
            Reply::Published(Err(refusal)) => self.on_unpublished(number, refusal),
            Reply::Published(Ok(_)) => self.on_published(number, reply),
            Reply::Page(Err(refusal)) | Reply::Subscribed(Err(refusal)) => {
                self.fail(number, refused(refusal));
            }
            Reply::Subscribed(Ok(cursor)) => self.on_subscribed(number, &cursor),
            Reply::Event(event) => self.on_event(number, event.message, &event.cursor),
            Reply::Notice(notice) => self.on_notice(number, notice),
            reply => self.succeed(number, reply),
        }
    }

    fn on_published(&mut self, number: u64, reply: Reply) {
        let Some(&mut Wait::Publish { topic, message, .. }) = self.wait_of(number) else { return };
        match self.service.hub.shown.note_receipt(clock::wall_clock(), topic, message.sent_at) {
            Some(hold) => self.held.push(Box::pin(async move {
                hold.await;
                (number, reply)
            })),
            None => self.succeed(number, reply),
        }
    }

    fn on_unpublished(&mut self, number: u64, refusal: base::Refusal) {
        if let Some(&mut Wait::Publish { key, number, message, charge, .. }) = self.wait_of(number)
            && (key.is_some() || number.is_some())
            && !charge.has_left
        {
            self.service.keys.take_back(key, number, message.sent_at);
            if refusal == base::Refusal::OwnClock {
                self.service.keys.doubt_clock(message.sent_at);
            }
        }
        let mark = if refusal == base::Refusal::OwnClock { Refusal::unsent } else { identity };
        self.fail_publish(number, mark(refused(refusal)));
        self.brake.on_refused(Instant::now(), refusal, self.unanswered());
    }

    /// Fails a call, and if it is a publish gives back what it need not count for.
    pub(super) fn fail_publish(&mut self, number: u64, refusal: Refusal) {
        self.refund(number, false);
        self.fail(number, refusal);
    }

    fn on_page(&mut self, number: u64, page: Box<mesh::Page>, memory: Lease) {
        match self.finish(number) {
            Some(Wait::History { tag, topic }) => {
                let (now, shown) = (clock::wall_clock(), &self.service.hub.shown);
                page.messages.iter().for_each(|it| shown.note(now, topic.id(), it.key.sent_at));
                self.ready.push_back((tag, Outcome::Page(topic, page, memory)));
            }
            Some(Wait::Subscription) | None => {
                self.unwritten.push(memory);
                self.on_backlog(number, *page);
            }
            Some(_) => unreachable!("the core answered another command with a page"),
        }
    }

    fn succeed(&mut self, number: u64, reply: Reply) {
        // A call that was given up on is no longer pending.
        let Some(wait) = self.finish(number) else { return };
        match (wait, reply) {
            (
                Wait::Publish { tag, topic, message, key, charge, .. },
                Reply::Published(Ok(receipt)),
            ) => {
                self.on_acknowledged(charge);
                self.publishes.on_acknowledged(topic, message.sent_at);
                if let Some(key) = key {
                    self.service.keys.acknowledge(key, message.sent_at, &receipt.copies);
                }
                self.brake.on_served();
                self.ready.push_back((tag, published(message, &receipt.copies)));
            }
            // Its turn ran out, and the refusal for that is on its way.
            (Wait::Subscription, Reply::Page(_)) => {}
            (_, reply) => unreachable!("the core answered another command with {reply:?}"),
        }
    }

    pub(super) fn fail(&mut self, number: u64, refusal: Refusal) {
        let tag = match self.finish(number) {
            Some(Wait::Publish { tag, message, .. }) => {
                self.publishes.on_refused(message.sent_at);
                Some(tag)
            }
            Some(Wait::History { tag, .. }) => Some(tag),
            Some(Wait::Subscription) | None => self.end_subscription(number),
        };
        if let Some(tag) = tag {
            self.refuse(tag, refusal);
        }
    }

    fn expire(&mut self, now: Instant) {
        // An answer that has only waited for a slow client is not overdue.
        let answered = self.line.mailbox.answered();
        let overdue = self
            .pending
            .iter()
            .filter(|(number, it)| it.deadline <= now && !answered.contains(number));
        for number in overdue.map(|(number, _)| *number).collect::<Vec<_>>() {
            if !self.answer_overdue_resume(number) {
                self.refund(number, true);
                self.fail(number, too_late());
            }
        }
        let earliest = self.pending.values().map(|pending| pending.deadline).min();
        let next = earliest.unwrap_or(now + DEADLINE).max(now + SWEEP_INTERVAL);
        self.sweep.as_mut().reset(next.into());
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.end_subscriptions();
        self.flush();
    }
}

fn page_limit(limit: u32) -> Result<usize, Refusal> {
    let limit = Some(limit as usize).filter(|limit| (1..=MAX_PAGE).contains(limit));
    limit.ok_or_else(|| invalid(format!("limit must be from 1 to {MAX_PAGE}")))
}

pub(super) fn cursor(text: &str, topic: &Topic) -> Result<Cursor, Refusal> {
    Cursor::decode(text, topic.id()).map_err(invalid)
}
