//! Offers one lane's schedule to the nodes, on time whether or not they keep up.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use base::{Map, NodeId, Set};
use client::wire::{Request, Start};
use client::{Endpoint, connection};
use futures_util::{TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use super::author::Author;
use super::link::{self, Link, Ticket};
use super::senders::Senders;
use checker::plan::{Lane, Op, OpKind, Plan, Schedule};
use checker::workload::AdversaryKind;
use checker::{Checker, DRAIN, Latencies, PATIENCE, PublishId};

/// A driver that is behind lets its connections run after this many operations.
const BATCH: usize = 256;
/// Requests leave at the runtime's ticks of a millisecond. That would show on a network without
/// delay, so there each leaves when it is due, up to this many a second.
const MAX_EXACT_RATE: f64 = 10_000.0;
/// Nodes of one machine that publish a topic's past at once.
const AUTHORS: usize = 4;
/// Those that read their topics at once.
const READERS: usize = 32;
const POLL: Duration = Duration::from_millis(100);
/// How long after the last answer a delivery still counts.
const LAST_DELIVERY: Duration = Duration::from_secs(30);
/// How long a sybil has to find neighbours before its first request.
const SYBIL_HEAD_START: Duration = Duration::from_secs(1);

/// What all lanes share.
pub struct Target {
    pub plan: Arc<Plan>,
    /// By node number. `None` for a node that another machine drives.
    pub endpoints: Vec<Option<Endpoint>>,
    pub senders: Senders,
    /// Whether honest nodes are asked for their streams' notices.
    pub hears_notices: bool,
    pub topic_names: Vec<String>,
    pub stores: Arc<Set<NodeId>>,
    /// When the traffic starts.
    pub start: OnceLock<Instant>,
}

impl Target {
    pub fn endpoint(&self, node: usize) -> &Endpoint {
        self.endpoints[node].as_ref().expect("only this machine's nodes are asked")
    }

    /// The node and the user of one of [`State::links`].
    pub fn user(&self, link: usize) -> (u32, &Endpoint) {
        match link.checked_sub(self.endpoints.len()).map(|at| &self.senders.all()[at]) {
            Some((node, endpoint)) => (*node, endpoint),
            None => (link as u32, self.endpoint(link)),
        }
    }

    fn link_for(&self, op: &Op) -> usize {
        self.senders.pick(op).map_or(op.node as usize, |at| self.endpoints.len() + at)
    }

    fn drives(&self, node: u32) -> bool {
        self.endpoints[node as usize].is_some()
    }

    /// Has this machine's nodes publish the messages that topics start with.
    pub async fn publish_past(&self) -> anyhow::Result<()> {
        let plan = &self.plan;
        let authors = (0..plan.workload.network.nodes)
            .filter(|&node| self.drives(node) && plan.past_topics(node).next().is_some());
        let publish = |node: u32| async move {
            let mut author = Author::connect(self.endpoint(node as usize)).await?;
            for topic in plan.past_topics(node) {
                author.publish(&self.topic_names[topic as usize], plan.past(topic)).await?;
            }
            anyhow::Ok(())
        };
        let published = stream::iter(authors.map(Ok)).try_for_each_concurrent(AUTHORS, publish);
        published.await.context("cannot publish the topics' past")
    }

    /// Has this machine's nodes read the topics that they follow. A refusal only leaves a cache cold.
    pub async fn read_followed(&self) -> anyhow::Result<()> {
        let mut topics = Map::<u32, Vec<u32>>::default();
        for (topic, node) in self.plan.followed().filter(|it| self.drives(it.1)) {
            topics.entry(node).or_default().push(topic);
        }
        let limit = self.plan.workload.traffic.history_page;
        let read = |(node, topics): (u32, Vec<u32>)| async move {
            let (mut sender, mut receiver, _) =
                connection::open(self.endpoint(node as usize)).await?;
            for topic in topics.into_iter().map(|it| &self.topic_names[it as usize]) {
                sender.push(
                    1,
                    &Request::History { topic, start: Start::Latest, limit, partial: false },
                );
                sender.flush().await?;
                timeout(PATIENCE, receiver.next()).await??;
            }
            anyhow::Ok(())
        };
        let all = stream::iter(topics.into_iter().map(Ok)).try_for_each_concurrent(READERS, read);
        all.await.context("cannot read the followed topics")
    }

    /// Zero until the traffic starts.
    pub fn now(&self) -> Duration {
        self.start.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub async fn wait_until(&self, time: Duration) {
        sleep_until((*self.start.get().expect("the start is fixed") + time).into()).await;
    }

    /// Without the runtime's rounding up to a millisecond, which would count against the nodes.
    async fn wait_exactly_until(self: &Arc<Self>, time: Duration) {
        self.wait_until(time.saturating_sub(Duration::from_millis(2))).await;
        let target = self.clone();
        let rest = move || std::thread::sleep(time.saturating_sub(target.now()));
        tokio::task::spawn_blocking(rest).await.expect("sleeping does not panic");
    }
}

pub struct Driver {
    pub target: Arc<Target>,
    lane: Lane,
    /// All of a lane's tasks share one thread, so only the progress line ever waits for this.
    state: Mutex<State>,
}

pub struct State {
    pub checker: Checker,
    /// The admins' by node number, and then those of the further senders.
    pub links: Vec<Link>,
    pub counts: Counts,
    /// The refusals among those, by what was refused and why.
    pub causes: Map<String, usize>,
    /// How late each operation was offered.
    pub lag: Latencies,
    /// Every operation that was due earlier has been offered.
    offered_until: Duration,
}

/// The honest users' running totals, for the progress line.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub acknowledged: usize,
    pub pages: usize,
    pub refused: usize,
    pub delivered: usize,
}

impl Driver {
    pub fn new(target: Arc<Target>, lane: Lane) -> Arc<Self> {
        let plan = &target.plan;
        let users = target.endpoints.len() + target.senders.all().len();
        let mut links: Vec<Link> = (0..users).map(|_| Link::default()).collect();
        for topic in plan.topics().skip(lane.index as usize).step_by(lane.of as usize) {
            plan.subscribers(topic).iter().for_each(|&node| links[node as usize].want(topic));
        }
        let checker = Checker::new(plan.clone(), lane, target.stores.clone());
        let (counts, causes, lag, offered_until) = Default::default();
        let state = State { checker, links, counts, causes, lag, offered_until };
        Arc::new(Self { target, lane, state: Mutex::new(state) })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no task panics")
    }

    /// Connects to every lasting node, a `pause` apart. Each connection then makes its
    /// subscriptions.
    pub async fn connect(self: Arc<Self>, pause: Duration) {
        let mut at = Instant::now();
        for node in (0..self.target.endpoints.len() as u32).filter(|&node| self.target.drives(node))
        {
            if self.target.plan.gang(node).is_none_or(|gang| gang.kind != AdversaryKind::Sybil) {
                sleep_until(at.into()).await;
                at += pause;
                let further =
                    self.target.senders.of(node).map(|it| self.target.endpoints.len() + it);
                for link in further.chain([node as usize]) {
                    tokio::spawn(link::maintain(self.clone(), link));
                }
            }
        }
    }

    /// Tells the checker of every publish in advance, since other machines' clocks may be ahead.
    /// Returns this machine's operations, for [`Driver::offer_these`].
    pub fn rehearse(&self) -> Vec<(Op, Option<PublishId>)> {
        let checker = &mut self.state().checker;
        let own = |op: Op| match (op.kind, self.target.drives(op.node)) {
            (OpKind::Publish { len }, true) => Some((op, Some(checker.publish(&op, len)))),
            (OpKind::Publish { len }, false) => {
                checker.publish_elsewhere(&op, len);
                None
            }
            (OpKind::Read, here) => here.then_some((op, None)),
        };
        Schedule::new(self.target.plan.clone(), self.lane).filter_map(own).collect()
    }

    /// Offers the whole schedule, then waits for answers as long as they keep coming.
    pub async fn offer(self: Arc<Self>) {
        let schedule = Schedule::new(self.target.plan.clone(), self.lane);
        self.offer_these(schedule.map(|op| (op, None))).await;
    }

    /// A publish comes with its id if the checker knows it already.
    pub async fn offer_these(
        self: Arc<Self>,
        schedule: impl Iterator<Item = (Op, Option<PublishId>)>,
    ) {
        let target = &self.target;
        let mut sybils = JoinSet::new();
        for gang in target.plan.gangs.iter().filter(|gang| gang.kind == AdversaryKind::Sybil) {
            for node in gang.nodes.clone().filter(|&node| target.drives(node)) {
                sybils.spawn(self.clone().sybil(node, gang.turn(node)));
            }
        }
        let mut schedule = schedule.peekable();
        let workload = &target.plan.workload;
        let exact = workload.network.rtt_ms == 0.0 && workload.peak_rate() <= MAX_EXACT_RATE;
        target.wait_until(Duration::ZERO).await;
        while let Some((next, _)) = schedule.peek() {
            match next.due > target.now() {
                true if exact => target.wait_exactly_until(next.due).await,
                true => target.wait_until(next.due).await,
                false => tokio::task::yield_now().await,
            }
            let (now, state) = (target.now(), &mut *self.state());
            for (op, known) in
                std::iter::from_fn(|| schedule.next_if(|(op, _)| op.due <= now)).take(BATCH)
            {
                let ticket = match op.kind {
                    OpKind::Publish { len } => {
                        Ticket::Publish(known.unwrap_or_else(|| state.checker.publish(&op, len)))
                    }
                    OpKind::Read => Ticket::Read(state.checker.read(&op, now)),
                };
                state.links[target.link_for(&op)].send(ticket, op.topic);
                state.lag.add((now - op.due).as_micros().try_into().ok());
            }
            state.offered_until = schedule.peek().map_or(Duration::MAX, |(op, _)| op.due);
        }
        wait_for_none(PATIENCE, || self.state().links.iter().map(Link::unanswered).sum()).await;
        sybils.join_all().await;
    }

    /// Waits for the deliveries that are still owed, while they keep coming.
    pub async fn await_deliveries(self: Arc<Self>) {
        let arrivals = wait_for_none(PATIENCE, || self.state().checker.deliveries_due());
        // Those that miss the deadline are violations.
        _ = timeout(LAST_DELIVERY, arrivals).await;
    }

    /// Listens on for the deliveries that have missed that, to tell late from lost.
    pub async fn drain(self: Arc<Self>) {
        if self.state().checker.deliveries_due() > 0 {
            self.state().checker.begin_drain(self.target.now());
            let arrivals = async {
                while self.state().checker.deliveries_due() > 0 {
                    sleep(10 * POLL).await;
                }
            };
            _ = timeout(DRAIN, arrivals).await;
        }
    }

    /// A sybil's identity lasts as long as the connection to it.
    async fn sybil(self: Arc<Self>, node: u32, turn: Range<Duration>) {
        self.target.wait_until(turn.start.saturating_sub(SYBIL_HEAD_START)).await;
        let spent = async {
            self.target.wait_until(turn.end).await;
            // The driver may be running late.
            while self.state().offered_until < turn.end {
                sleep(POLL).await;
            }
            // A request's time counts from when its sybil was there to take it.
            wait_for_none(PATIENCE, || self.state().links[node as usize].unsent()).await;
            link::withdraw(&mut self.state(), node as usize, self.target.now());
            wait_for_none(PATIENCE, || self.state().links[node as usize].unanswered()).await;
        };
        tokio::select! {
            () = link::maintain(self.clone(), node as usize) => {}
            () = spent => {}
        }
    }
}

/// Waits until `count` is zero, or has not fallen for `patience`. Returns the last count.
pub async fn wait_for_none(patience: Duration, mut count: impl FnMut() -> usize) -> usize {
    let (mut least, mut since) = (usize::MAX, Instant::now());
    loop {
        let left = count();
        if left < least {
            (least, since) = (left, Instant::now());
        }
        if left == 0 || since.elapsed() > patience {
            return left;
        }
        sleep(POLL).await;
    }
}
