//! The promise checker: it is told each request and each answer, and trusts nothing else.
//!
//! It does no IO and reads no clock, so real and simulated runs share it. Times count from the
//! start of the traffic. It keeps about 70 bytes a publish and 4 a delivery, and no payloads.

mod ledgers;
mod quorum;
pub mod rules;
mod tally;
mod violations;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base::{Key, Map, Message, MessageId, NodeId, Refusal, Set};
use serde::{Deserialize, Serialize};

use crate::payload;
use crate::plan::{Lane, Op, Plan};
pub use ledgers::{Ledgers, Newest};
pub use quorum::{Failure, failed_with_quorum};
pub use rules::{AGREE_WITHIN, DRAIN, PATIENCE};
pub use tally::{Doubt, LooseEnds, Miss, Unobserved};
pub use tally::{Latencies, Operation, Outcomes, Tally};
pub use violations::{Violation, Violations};

/// A node's users are left out of the figures for this long after it returns.
pub const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublishId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReadId(pub u32);

/// How a request ended. The refusals are the API's error codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok,
    Unanswered,
    Throttled,
    OverQuota,
    Overloaded,
    Unavailable,
    Invalid,
    /// The lab did not get as far as sending it.
    Unsent,
}

impl From<Refusal> for Outcome {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Throttled | Refusal::NearAllowance => Self::Throttled,
            Refusal::OverQuota | Refusal::OverAllowance => Self::OverQuota,
            _ if refusal.is_for_load() => Self::Overloaded,
            _ => Self::Unavailable,
        }
    }
}

/// A message as a subscriber or a reader got it.
#[derive(Clone, Copy, Debug)]
pub struct Seen<'a> {
    pub key: Key,
    pub payload: &'a [u8],
}

impl<'a> From<&'a Message> for Seen<'a> {
    fn from(message: &'a Message) -> Self {
        Self { key: message.key, payload: &message.payload }
    }
}

/// What was asked of history.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    pub topic: u32,
    /// When the request left. Whatever was acknowledged earlier must be in the answer.
    pub sent: Duration,
    pub limit: u32,
    /// The oldest key of the page whose `older` cursor was followed. `None` for the latest page.
    pub before: Option<Key>,
}

struct Request {
    due_us: u64,
    /// From `due_us` to the answer.
    took_us: u32,
    node: u32,
    topic: u32,
    outcome: Outcome,
}

struct Publish {
    request: Request,
    len: u32,
    /// Another machine makes it, so its answer is not known here.
    elsewhere: bool,
    /// Where its subscribers' entries start in `Checker::delays_us`.
    delays_at: usize,
    /// [`Key::MIN`] until an answer shows it.
    key: Key,
}

struct Read {
    request: Request,
    sent: Duration,
    messages: u32,
}

/// A topic's acknowledged publishes. They are put in order only when a page needs checking.
#[derive(Default)]
struct Acknowledged {
    publishes: Vec<u32>,
    ordered: usize,
}

pub struct Checker {
    plan: Arc<Plan>,
    lane: Lane,
    stores: Arc<Set<NodeId>>,
    publishes: Vec<Publish>,
    reads: Vec<Read>,
    topics: Vec<Acknowledged>,
    /// For each publish and each subscriber of its topic: from due to delivery, or zero.
    delays_us: Vec<u32>,
    /// For each subscription of the plan: when it went live.
    live_since: Vec<Option<Duration>>,
    /// By node and topic: when the subscription was last resumed.
    resumed: Map<(u32, u32), Duration>,
    /// By node and publish: when the last stream that repeated it began.
    repeated_by: Map<(u32, u32), Duration>,
    repeats: u64,
    /// A delivery that comes after this is late.
    last_delivery: Duration,
    outages: Map<u32, Vec<Range<Duration>>>,
    pub violations: Violations,
}

impl Request {
    fn new(op: &Op) -> Self {
        let Op { due, node, topic, .. } = *op;
        let due_us = due.as_micros() as u64;
        Self { due_us, took_us: 0, node, topic, outcome: Outcome::Unanswered }
    }

    fn due(&self) -> Duration {
        Duration::from_micros(self.due_us)
    }

    fn after(&self, micros: u32) -> Duration {
        self.due() + Duration::from_micros(micros.into())
    }

    /// Microseconds from due to `at`, and never zero.
    fn micros_until(&self, at: Duration) -> u32 {
        at.saturating_sub(self.due()).as_micros().clamp(1, u32::MAX.into()) as u32
    }

    fn end(&mut self, at: Duration, outcome: Outcome) {
        (self.took_us, self.outcome) = (self.micros_until(at), outcome);
    }
}

impl Checker {
    /// The victims of the plan's faults are already [excused](Checker::excuse).
    pub fn new(plan: Arc<Plan>, lane: Lane, stores: Arc<Set<NodeId>>) -> Self {
        // Growing this list in mid-run would stall the load generator.
        let expected = 1.05 * plan.workload.traffic.publishes_per_s * plan.workload.duration_s;
        let publishes = Vec::with_capacity((expected as usize / lane.of as usize).min(1 << 24));
        let mut checker = Self {
            lane,
            stores,
            publishes,
            reads: Vec::new(),
            topics: lane.topics(&plan).map(|_| Acknowledged::default()).collect(),
            delays_us: Vec::new(),
            live_since: vec![None; plan.subscription_count()],
            resumed: Map::default(),
            repeated_by: Map::default(),
            repeats: 0,
            last_delivery: Duration::MAX,
            outages: Map::default(),
            violations: Violations::default(),
            plan: plan.clone(),
        };
        for outage in &plan.outages {
            outage.nodes.iter().for_each(|&node| checker.excuse(node, outage.during.clone()));
        }
        checker
    }

    /// Leaves a node's users out of the figures while it is down or cut off, and while it
    /// recovers. Their answers must still be right. If the outage ends, at anything but
    /// [`Duration::MAX`], their subscriptions must still get every message.
    pub fn excuse(&mut self, node: u32, during: Range<Duration>) {
        self.outages.entry(node).or_default().push(during);
    }

    /// Notes a publish of `len` bytes, whose payload [`Checker::write_payload`] then gives.
    pub fn publish(&mut self, op: &Op, len: u32) -> PublishId {
        let delays_at = self.delays_us.len();
        self.delays_us.resize(delays_at + self.plan.subscribers(op.topic).len(), 0);
        let request = Request::new(op);
        self.publishes.push(Publish { request, len, elsewhere: false, delays_at, key: Key::MIN });
        PublishId(self.publishes.len() as u32 - 1)
    }

    /// Notes a publish that another machine's checker follows. This one will still know it on sight.
    pub fn publish_elsewhere(&mut self, op: &Op, len: u32) {
        let id = self.publish(op, len);
        self.publishes[id.0 as usize].elsewhere = true;
    }

    pub fn write_payload(&self, id: PublishId, out: &mut String) {
        let publish = &self.publishes[id.0 as usize];
        payload::write(id.0, publish.request.topic, publish.len, out);
    }

    pub fn acknowledged(&mut self, id: PublishId, at: Duration, key: Key, copies: &[NodeId]) {
        if let Err(violation) = rules::acknowledgement(copies, |copy| self.stores.contains(copy)) {
            self.violations.add(violation, || format!("{}: {copies:?}", key.id));
        }
        self.identify(id.0, key);
        let request = &mut self.publishes[id.0 as usize].request;
        if request.outcome != Outcome::Ok {
            request.end(at, Outcome::Ok);
            self.topics[(request.topic / self.lane.of) as usize].publishes.push(id.0);
        }
    }

    pub fn publish_refused(&mut self, id: PublishId, at: Duration, outcome: Outcome) {
        self.publishes[id.0 as usize].request.end(at, outcome);
    }

    /// Notes a read of the latest page, which left at `sent`.
    pub fn read(&mut self, op: &Op, sent: Duration) -> ReadId {
        self.reads.push(Read { request: Request::new(op), sent, messages: 0 });
        ReadId(self.reads.len() as u32 - 1)
    }

    /// `older` says whether the page came with a cursor to older messages.
    pub fn answered(&mut self, id: ReadId, at: Duration, messages: &[Seen<'_>], older: bool) {
        let read = &mut self.reads[id.0 as usize];
        read.request.end(at, Outcome::Ok);
        read.messages = messages.len() as u32;
        let limit = self.plan.workload.traffic.history_page;
        let question = Question { topic: read.request.topic, sent: read.sent, limit, before: None };
        self.check_page(question, messages, older);
    }

    pub fn read_refused(&mut self, id: ReadId, at: Duration, outcome: Outcome) {
        self.reads[id.0 as usize].request.end(at, outcome);
    }

    /// Checks any page, without counting it in the figures.
    pub fn check_page(&mut self, question: Question, messages: &[Seen<'_>], older: bool) {
        let Question { topic, sent, limit, before } = question;
        let before = before.unwrap_or(Key::MAX);
        let page = match rules::Page::new(messages, older, before, limit as usize) {
            Ok(page) => page,
            Err(violation) => {
                return self.violations.add(violation, || format!("t{topic} at {sent:.3?}"));
            }
        };
        for message in messages {
            self.recognise(topic, message);
        }

        if self.plan.lacks_past(topic, messages, [!older, before == Key::MAX]) {
            self.violations.add(Violation::Hole, || format!("the past of t{topic}, at {sent:.3?}"));
        }

        let from = page.covers.start;
        let acknowledged = &mut self.topics[(topic / self.lane.of) as usize];
        let key = |number: &u32| self.publishes[*number as usize].key;
        let ordered = acknowledged.in_order(key);
        let covered = ordered[ordered.partition_point(|number| key(number) < from)..].iter();
        for publish in covered.map(|&number| &self.publishes[number as usize]) {
            if publish.key >= before {
                break;
            }
            let done = publish.request.after(publish.request.took_us);
            if page.has_hole(publish.key, done, sent) {
                let id = publish.key.id;
                self.violations.add(Violation::Hole, || {
                    format!("{id} in t{topic}, acknowledged at {done:.3?}, read at {sent:.3?}")
                });
            }
        }
    }

    /// Notes that a subscription of the plan is live, for the first time or resumed by its cursor.
    pub fn subscribed(&mut self, node: u32, topic: u32, at: Duration) {
        let subscription = self.plan.subscriptions(topic).start + self.place(node, topic);
        match &mut self.live_since[subscription] {
            first @ None => *first = Some(at),
            Some(_) => _ = self.resumed.insert((node, topic), at),
        }
    }

    /// A [repeat](rules::repeat) that is no violation is counted.
    pub fn delivered(&mut self, node: u32, topic: u32, at: Duration, message: Seen<'_>) {
        let Some(number) = self.recognise(topic, &message) else { return };
        let (publish, place) = (&self.publishes[number as usize], self.place(node, topic));
        let delay = &mut self.delays_us[publish.delays_at + place];
        if *delay == 0 {
            *delay = publish.request.micros_until(at);
            return;
        }
        let first = publish.request.after(*delay);
        let stream = self.resumed.get(&(node, topic)).copied().unwrap_or_default();
        // The first delivery was this stream's, unless it came before this stream began.
        let last = self.repeated_by.insert((node, number), stream).unwrap_or(first.min(stream));
        match rules::repeat(last, stream) {
            Ok(()) => self.repeats += 1,
            Err(violation) => self.violations.add(violation, || {
                format!("{} in t{topic} to n{node} at {first:.3?} and {at:.3?}", message.key.id)
            }),
        }
    }

    /// Every delivery should have come by now. Go on listening for the [`DRAIN`], which tells those
    /// that are late from those that are lost.
    pub fn begin_drain(&mut self, at: Duration) {
        self.last_delivery = at;
    }

    /// The lane's topics that hold an acknowledged message, busiest first.
    pub fn written_topics(&self) -> impl Iterator<Item = u32> {
        let topics = self.lane.topics(&self.plan).zip(&self.topics);
        topics.filter(|(_, written)| !written.publishes.is_empty()).map(|(topic, _)| topic)
    }

    /// Checks that each acknowledged message is on enough disks, given how many hold it.
    pub fn check_disks(&mut self, holders: impl Fn(&MessageId) -> usize) {
        for publish in self.publishes.iter().filter(|p| p.request.outcome == Outcome::Ok) {
            let (id, held) = (publish.key.id, holders(&publish.key.id));
            if let Err(violation) = rules::durability(held) {
                let (topic, due) = (publish.request.topic, publish.request.due());
                self.violations.add(violation, || {
                    format!("{id} in t{topic}, sent at {due:.3?}, is on {held}")
                });
            }
        }
    }

    fn place(&self, node: u32, topic: u32) -> usize {
        self.plan.subscribers(topic).binary_search(&node).expect("the plan has this subscription")
    }

    /// The number of the publish that `message` came from, if it is genuine and of the traffic.
    fn recognise(&mut self, topic: u32, message: &Seen<'_>) -> Option<u32> {
        let genuine = payload::number(message.payload).filter(|&number| {
            self.publishes.get(number as usize).is_some_and(|publish| {
                publish.request.topic == topic
                    && payload::is_intact(message.payload, number, topic, publish.len)
            })
        });
        match genuine {
            Some(number) => self.identify(number, message.key),
            None if self.plan.past_index(topic, message.payload).is_some() => {}
            None => {
                self.violations.add(Violation::Forged, || format!("{} in t{topic}", message.key.id))
            }
        }
        genuine
    }

    fn identify(&mut self, number: u32, key: Key) {
        let known = &mut self.publishes[number as usize].key;
        if *known == Key::MIN {
            *known = key;
        } else if *known != key {
            self.violations.add(Violation::TwoIds, || format!("{known:?} and {key:?}"));
        }
    }
}

impl Acknowledged {
    fn in_order(&mut self, key: impl Fn(&u32) -> Key) -> &[u32] {
        if let Some(oldest) = self.publishes[self.ordered..].iter().map(&key).min() {
            let settled = self.publishes[..self.ordered].partition_point(|n| key(n) < oldest);
            self.publishes[settled..].sort_by_key(&key);
            self.ordered = self.publishes.len();
        }
        &self.publishes
    }
}

#[cfg(test)]
mod tests;
