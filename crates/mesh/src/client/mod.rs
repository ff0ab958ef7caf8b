//! This node's own publishes and reads.
//!
//! Publishes are bundled and pages are read in rounds. Each bundle and each round is an *errand*,
//! which asks a topic's keepers until it has a quorum. Every call is answered once.

mod bars;
mod errand;
mod errands;
mod gate;
mod history;
mod probe;
mod publish;
mod quorum;
mod traces;

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Identity, Instant, Key, Message, NodeId, Now, Record, Refusal, Stamp};
use base::{Topic, TopicId};
use ledger::Lane;

use self::errand::{Errand, Task};
use self::errands::{Errands, Publishers};
pub use self::history::{Answer, Cut, Memory, Outset, Reader, Recall};
use self::history::{History, Outlook, Paging};
use self::publish::{Bundler, Publish};
use self::quorum::Whom;
pub use self::quorum::read_quorum;
use crate::api::{Call, Counters, DEADLINE, Page, Published, Reply, Start};
use crate::lines::Lines;
use crate::machine::{LinkId, Sealed};
use crate::transfer::{Bursts, Failed, Net, Outcome, Ticket, Transfer};
use crate::wire::bundle::Bundle;
use crate::wire::chapter::Leases;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Finding, Read, Work};
use crate::wire::proof::KeyCache;

/// How long keepers are waited for where no user waits.
const CONSULTATION: Duration = Duration::from_secs(1);

/// What it needs of the rest of the node.
pub struct Context<'a> {
    pub id: NodeId,
    pub wall: Stamp,
    /// The directory is the network's, and not one that has yet to be fetched.
    pub informed: bool,
    pub net: Net<'a>,
    pub transfer: &'a mut Transfer,
    pub identity: &'a Identity,
    pub keys: &'a mut KeyCache,
    pub lines: &'a Lines,
    pub leases: &'a dyn Leases,
}

impl Context<'_> {
    fn doubts(&self, keeper: &NodeId) -> bool {
        self.transfer.doubts(self.net.links, self.net.ledger, keeper.into())
    }
}

pub enum Action {
    Reply {
        call: Call,
        reply: Reply,
    },
    /// Answered by [`Client::handle_opened`].
    Open(Sealed),
    /// A page for a subscription.
    Swept {
        call: Call,
        ticket: u64,
        page: Box<Answer>,
    },
    /// A user's publish was acknowledged, by these of its homes.
    Stored {
        bundle: Bundle,
        homes: ArrayVec<NodeId, COPIES>,
    },
    /// The answer to [`Client::inquire`], if there was one.
    Inquired {
        ticket: u64,
        finding: Option<Box<Finding>>,
    },
    /// See [`Reply::Tried`].
    Tried {
        call: Call,
        may_be_kept: bool,
    },
    /// A publish has failed, and may have arrived. It `is_late` if it has run out of time.
    Missed {
        call: Call,
        is_late: bool,
    },
    /// The topic of a user's publish may go on in chapters.
    HasChapters {
        call: Call,
        topic: TopicId,
    },
    /// In place of the reply to that publish.
    Unplaced(Unplaced),
    /// A part of a page over chapters will have these keys, and perhaps more.
    Listed(Call, Vec<Key>, bool),
    /// A page is held up, since only three of its five keepers answer.
    Unsure(Call),
    /// The answers to [`Client::consult`], and whether all that it needed came.
    Consulted {
        call: Call,
        findings: Vec<(NodeId, Finding)>,
        is_whole: bool,
    },
    /// The answer to [`Client::watch`].
    Watched(TopicId, Result<(), Refusal>),
    /// This neighbour's directory differs from ours.
    Reconcile(NodeId),
}

/// A publish that its topic's home has no room for, or will never store.
pub struct Unplaced {
    pub call: Call,
    pub record: Record,
    pub reason: Refusal,
    pub deadline: Instant,
}

/// Who waits for an errand.
enum Purpose {
    /// One call for each record.
    Publish(Vec<Call>),
    History(Box<Paging>),
    Slice((u64, usize)),
    /// Another part, with its ticket.
    Inquiry(u64),
    Consultation(Call),
    Watch(TopicId),
    Probe,
}

impl Publishers for Purpose {
    fn calls(&self) -> Option<&[Call]> {
        match self {
            Self::Publish(calls) => Some(calls),
            _ => None,
        }
    }
}

pub struct Client {
    rng: fastrand::Rng,
    errands: Errands<Purpose>,
    bundler: Bundler,
    history: History,
    sessions: Bursts,
    /// The standing queue of our own users' commands.
    delay: Duration,
    actions: VecDeque<Action>,
}

impl Client {
    pub fn new(mut rng: fastrand::Rng) -> Self {
        let (bundler, sessions, delay, actions) = Default::default();
        let errands = Errands::new(rng.u32(..));
        let history = History::new(rng.clone().fork());
        Self { rng, errands, bundler, history, sessions, delay, actions }
    }

    pub fn publish(&mut self, cx: &mut Context, call: Call, record: Record, deadline: Instant) {
        self.sessions.on_request(cx.net.now, call.user());
        if let Err(reason) = self.admit(cx, record.topic()) {
            return self.reply(call, Reply::Published(Err(reason)));
        }
        let lane = self.lane(cx, record.topic(), Some(call));
        if let Some(full) = self.bundler.add(&cx.net, call, record, lane, deadline) {
            self.start_publish(cx, full);
        }
    }

    /// Reads a page of up to so many messages and bytes. A stream's comes from those `feeding` it.
    pub fn read(
        &mut self,
        cx: &mut Context,
        reader: Reader,
        topic: Topic,
        extent: (Start, usize, usize),
        feeding: Marks,
    ) {
        if let Reader::User { call, .. } = reader {
            self.sessions.on_request(cx.net.now, call.user());
        }
        match self.admit(cx, topic.id()) {
            Ok(()) => self.in_history(cx, |it, at| it.read(at, reader, topic, extent, feeding)),
            Err(reason) => self.answer(cx, reader, Box::new(Err(reason))),
        }
    }

    /// Reads on from `page` in several stretches at once.
    pub fn widen(&mut self, cx: &Context, reader: Reader, topic: Topic, page: Page, cut: Cut) {
        self.in_history(cx, |history, at| history.widen(at, reader, topic, page, cut, true));
    }

    /// Puts a question to one keeper. Answered by [`Action::Inquired`].
    pub fn inquire(
        &mut self,
        cx: &mut Context,
        ticket: u64,
        keeper: NodeId,
        read: Read,
        until: Instant,
    ) {
        let (work, whom) = (Work::Read(Box::new(read)), Whom::Exactly(vec![keeper]));
        let task = self.task(cx, work, whom, until, None);
        self.errands.start(cx, Purpose::Inquiry(ticket), task);
    }

    /// Puts work to a quorum of its keepers, or to `all`. Answered by [`Action::Consulted`].
    pub fn consult(&mut self, cx: &mut Context, call: Call, work: Work, all: bool) {
        let group = &cx.net.directory.group(work.topic().prefix()).keepers;
        let whom = if all { Whom::Exactly(group.to_vec()) } else { Whom::Any };
        let task = self.task(cx, work, whom, cx.net.now + CONSULTATION, None);
        self.errands.start(cx, Purpose::Consultation(call), task);
    }

    /// Publishes this node's `watcher` of `topic`. Answered by [`Action::Watched`].
    pub fn watch(&mut self, cx: &mut Context, topic: TopicId, watcher: Record) {
        let task =
            self.task(cx, Work::Store(watcher.into()), Whom::Any, cx.net.now + DEADLINE, None);
        self.errands.start(
            cx,
            Purpose::Watch(topic),
            Task { gated: true, is_for_stream: true, ..task },
        );
    }

    /// That of this node's latest request.
    pub fn nonce(&self) -> [u8; 8] {
        self.errands.nonce()
    }

    /// Publishes a record that has been tried elsewhere.
    pub fn republish(&mut self, cx: &mut Context, call: Call, record: Record, deadline: Instant) {
        let lane = self.lane(cx, record.topic(), Some(call));
        self.start_publish(
            cx,
            Publish { calls: vec![call], bundle: record.into(), lane, deadline },
        );
    }

    /// Gives a neighbour work, to see whether it does it.
    pub fn probe(&mut self, cx: &mut Context, link: LinkId) {
        let strained = self.is_strained(cx.net.now);
        let Some((work, whom, patience)) = probe::plan(cx, &mut self.rng, link, strained) else {
            return;
        };
        cx.net.counters.probes += 1;
        let task = self.task(cx, work, whom, cx.net.now + patience, None);
        self.errands.start(cx, Purpose::Probe, Task { probes: Some(link), ..task });
    }

    /// Takes a live message, which a later page then need not be sent.
    pub fn offer(&mut self, now: Instant, topic: TopicId, message: &Message) {
        self.history.offer(now, topic, message);
    }

    pub fn handle_outcome(&mut self, cx: &mut Context, ticket: Ticket, outcome: Outcome) {
        if let Outcome::Failed(Failed { reason: Refusal::StaleView, via, .. }) = outcome {
            self.actions.extend(cx.net.links.get(via).map(|link| Action::Reconcile(link.peer)));
        }
        self.errands.handle_outcome(cx, ticket, outcome);
    }

    pub fn disregard_line(&mut self) {
        self.errands.spares_line = false;
    }

    pub fn set_spare_cores(&mut self, count: usize) {
        self.history.set_spare_cores(count);
    }

    pub fn handle_opened(&mut self, cx: &Context, ticket: u64, messages: Vec<Message>) {
        self.in_history(cx, |history, at| history.handle_opened(at, ticket, messages));
    }

    pub fn handle_delay(&mut self, delay: Duration) {
        self.delay = delay;
    }

    /// Whether most of this node's own work has lately met long queues, here or on its way.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.errands.is_strained(now)
    }

    pub fn next_wake(&self, now: Instant) -> Instant {
        if self.bundler.is_empty() { self.errands.next_wake() } else { now }
    }

    pub fn wake(&mut self, cx: &mut Context) {
        for publish in self.bundler.take_all() {
            self.start_publish(cx, publish);
        }
        self.errands.wake(cx);
    }

    /// Call twice a second, with the node's shortest round `trip`.
    pub fn tick(&mut self, cx: &mut Context, trip: Duration) {
        let now = cx.net.now;
        self.errands.tick(now, cx.transfer.hidden_queue(), trip);
        self.history.tick(now);
    }

    /// Does one piece of the work that calls have left, and returns whether there was any. `given`
    /// says whether a stream has had a message.
    pub fn step(&mut self, cx: &mut Context, given: Recall) -> bool {
        if let Some((purpose, errand, result)) = self.errands.poll() {
            self.conclude(cx, purpose, errand, result, given);
        } else if let Some(Purpose::History(paging)) = self.errands.poll_unsure() {
            paging.was_unsure = true;
            self.actions.extend(paging.call().map(Action::Unsure));
        } else if let Some(action) = self.history.poll() {
            match action {
                history::Action::Ask { paging, read, whom, deadline } => {
                    let task = self.task(cx, Work::Read(read), whom, deadline, paging.call());
                    // A page's later rounds do not wait, since refusing them would waste the first.
                    let insists = paging.insists() && !matches!(task.whom, Whom::Exactly(_));
                    let (gated, is_optional) = (paging.is_new(), paging.is_locating());
                    let is_hurried = paging.is_hurried(cx.net.now);
                    let is_for_stream = paging.is_for_stream();
                    let task =
                        Task { gated, is_for_stream, insists, is_optional, is_hurried, ..task };
                    self.errands.start(cx, Purpose::History(paging), task);
                }
                history::Action::AskSlice { slice, call, read, keeper, deadline } => {
                    let task = self.task(
                        cx,
                        Work::Read(read),
                        Whom::Exactly(vec![keeper]),
                        deadline,
                        call,
                    );
                    self.errands.start(cx, Purpose::Slice(slice), task);
                }
                history::Action::Listed(call, keys, more) => {
                    self.actions.push_back(Action::Listed(call, keys, more))
                }
                history::Action::Open(sealed) => self.actions.push_back(Action::Open(sealed)),
                history::Action::Doubt(keeper) => {
                    cx.transfer.doubt(cx.net.now, (&keeper).into(), None)
                }
                history::Action::Answer(reader, page) => self.answer(cx, reader, page),
            }
        } else {
            return self.errands.start_waiting(cx);
        }
        true
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Whether to take a user's request. Each user has a rate, so a hot topic needs no haste here.
    fn admit(&mut self, cx: &mut Context, topic: TopicId) -> Result<(), Refusal> {
        cx.transfer.note(topic);
        cx.net
            .ledger
            .bears(cx.net.now, None, Lane::Ordinary, self.delay)
            .map_err(|_| Refusal::Backlogged)
    }

    /// The lane of this node's own work, which a user's `call` may be waiting for.
    fn lane(&self, cx: &Context, topic: TopicId, call: Option<Call>) -> Lane {
        let busy = call.is_some_and(|call| self.sessions.is_busy(cx.net.now, call.user()));
        if busy { Lane::Hot } else { cx.transfer.lane(topic) }
    }

    fn task(
        &self,
        cx: &Context,
        work: Work,
        whom: Whom,
        deadline: Instant,
        call: Option<Call>,
    ) -> Task {
        let lane = self.lane(cx, work.topic(), call);
        Task::new(work, whom, lane, deadline)
    }

    fn start_publish(&mut self, cx: &mut Context, publish: Publish) {
        let Publish { calls, mut bundle, lane, deadline } = publish;
        if let Some(failed) = calls.iter().find_map(|it| cx.lines.failed_tries(*it)) {
            bundle.mark_retry(failed);
        }
        let task =
            Task { gated: true, ..Task::new(Work::Store(bundle), Whom::Any, lane, deadline) };
        self.errands.start(cx, Purpose::Publish(calls), task);
    }

    fn in_history(&mut self, cx: &Context, call: impl FnOnce(&mut History, &Outlook)) {
        let outlook = Outlook {
            id: cx.id,
            now: Now { instant: cx.net.now, wall: cx.wall },
            directory: cx.net.directory,
            strained: self.is_strained(cx.net.now),
            doubts: &|keeper| cx.doubts(keeper),
        };
        call(&mut self.history, &outlook);
    }

    fn conclude(
        &mut self,
        cx: &mut Context,
        purpose: Purpose,
        errand: Errand,
        result: Result<(), Refusal>,
        given: Recall,
    ) {
        match purpose {
            Purpose::Publish(calls)
                if result == Err(Refusal::BadClock) && errand.quorum.is_undecided() =>
            {
                self.on_published(cx, &calls, &errand, Err(Refusal::MaybeStored))
            }
            Purpose::Publish(calls) => self.on_published(cx, &calls, &errand, result),
            Purpose::History(paging) => self.in_history(cx, |history, at| {
                history.handle_findings(at, paging, errand.quorum.into_findings(), result, given)
            }),
            Purpose::Slice(slice) => self.in_history(cx, |history, at| {
                history.handle_slice(at, slice, errand.quorum.into_findings(), given)
            }),
            Purpose::Inquiry(ticket) => {
                let finding = errand.quorum.into_findings().pop().map(|it| Box::new(it.1));
                self.actions.push_back(Action::Inquired { ticket, finding });
            }
            Purpose::Consultation(call) => {
                let (findings, is_whole) = (errand.quorum.into_findings(), result.is_ok());
                self.actions.push_back(Action::Consulted { call, findings, is_whole });
            }
            Purpose::Watch(topic) => self.actions.push_back(Action::Watched(topic, result)),
            Purpose::Probe => {}
        }
    }

    fn on_published(
        &mut self,
        cx: &mut Context,
        calls: &[Call],
        errand: &Errand,
        result: Result<(), Refusal>,
    ) {
        let Work::Store(bundle) = &errand.task.work else { unreachable!("a publish stores") };
        let (now, deadline) = (cx.net.now, errand.task.deadline);
        let began = deadline - DEADLINE;
        if result.is_err() && errand.traces.has_cost() {
            let may_be_kept = errand.traces.may_be_kept();
            self.actions.extend(calls.iter().map(|&call| Action::Tried { call, may_be_kept }));
        }
        if result.is_err() && errand.traces.may_have_arrived() {
            let is_late = now >= deadline && errand.traces.awaits_answers();
            self.actions.extend(calls.iter().map(|&call| Action::Missed { call, is_late }));
        }
        // One record can bring these on a whole bundle, so each gets a try of its own.
        if let Err(Refusal::Full | Refusal::BadClock | Refusal::StaleView) = result
            && bundle.len() > 1
            && now < deadline
        {
            for (&call, record) in calls.iter().zip(bundle.iter()) {
                let (calls, bundle) = (vec![call], record.clone().into());
                self.start_publish(cx, Publish { calls, bundle, lane: errand.task.lane, deadline });
            }
            return;
        }
        if result.is_ok() {
            count_publishes(cx.net.counters, calls.len() as u64, errand.hops, now - began);
            self.bundler.on_acknowledged(cx.net.now, bundle);
            let (bundle, homes) = (bundle.clone(), errand.quorum.copies(COPIES).collect());
            self.actions.push_back(Action::Stored { bundle, homes });
        }
        let (call, topic, arrived) = (calls[0], bundle[0].topic(), errand.quorum.last_date());
        if let (Err(reason @ (Refusal::Full | Refusal::WrongTime)), [record]) =
            (result, &bundle[..])
            && !topic.is_chapter()
        {
            let record = record.clone();
            return self.actions.push_back(Action::Unplaced(Unplaced {
                call,
                record,
                reason,
                deadline,
            }));
        } else if errand.quorum.has_chapters() && !topic.is_chapter() {
            self.actions.push_back(Action::HasChapters { call, topic });
        }
        let published =
            result.map(|()| Published { copies: errand.quorum.copies(GROUP).collect(), arrived });
        calls.iter().for_each(|&call| self.reply(call, Reply::Published(published.clone())));
    }

    fn answer(&mut self, cx: &mut Context, reader: Reader, mut page: Box<Answer>) {
        // Only the chapters know whom their reads are for.
        let is_part = matches!(reader, Reader::User { call, partial: true, ticket: None, .. }
            if (Call::INNER..Call::ORDER).contains(&call.number));
        if !is_part && matches!(&*page, Ok((page, _)) if page.signs.is_expiry_unsure) {
            *page = Err(Refusal::Unconfirmed);
        }
        match reader {
            Reader::Sweep { call, sweep: ticket, .. }
            | Reader::User { call, ticket: Some(ticket), .. } => {
                self.actions.push_back(Action::Swept { call, ticket, page })
            }
            Reader::User { call, .. } => {
                cx.net.counters.pages_answered += u64::from(page.is_ok());
                self.reply(call, Reply::Page(page.map(|(page, _)| Box::new(page))));
            }
            Reader::Stretch { .. } => unreachable!("stretches are joined into their page"),
        }
    }

    fn reply(&mut self, call: Call, reply: Reply) {
        self.actions.push_back(Action::Reply { call, reply });
    }
}

fn count_publishes(counters: &mut Counters, count: u64, hops: u8, took: Duration) {
    counters.publishes_acknowledged += count;
    counters.publish_hops += count * u64::from(hops);
    let (publishes, ms) = match hops {
        ..=1 => (&mut counters.publishes_in_1_hops, &mut counters.publish_ms_in_1_hops),
        2 => (&mut counters.publishes_in_2_hops, &mut counters.publish_ms_in_2_hops),
        _ => (&mut counters.publishes_in_3_hops, &mut counters.publish_ms_in_3_hops),
    };
    *publishes += count;
    *ms += count * took.as_millis() as u64;
}
