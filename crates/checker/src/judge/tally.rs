//! The end of a run: what was offered and served, how fast, and what is still owed.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Key, Map, MessageId};
use serde::{Deserialize, Serialize};

use super::{Checker, Outcome, PATIENCE, Publish, RECOVERY, Request, Violation, Violations};
use crate::plan::{Op, OpKind, Plan};
use crate::workload::AdversaryKind;

/// Exact latencies. A failure counts as infinitely slow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Histogram", into = "Histogram")]
pub struct Latencies {
    micros: Vec<u32>,
    failures: u64,
}

impl Latencies {
    pub fn add(&mut self, micros: Option<u32>) {
        match micros {
            Some(micros) => self.micros.push(micros),
            None => self.failures += 1,
        }
    }

    pub fn successes(&self) -> u64 {
        self.micros.len() as u64
    }

    pub fn count(&self) -> u64 {
        self.successes() + self.failures
    }

    /// By nearest rank. `None` if it falls on a failure, and zero if nothing was timed.
    pub fn percentile_ms(&mut self, percent: f64) -> Option<f64> {
        let Some(place) = ((self.count() as f64 * percent / 100.0).ceil() as usize).checked_sub(1)
        else {
            return Some(0.0);
        };
        (place < self.micros.len())
            .then(|| f64::from(*self.micros.select_nth_unstable(place).1) / 1e3)
    }

    /// Of those that succeeded.
    pub fn slowest_ms(&self) -> f64 {
        self.micros.iter().max().map_or(0.0, |&micros| f64::from(micros) / 1e3)
    }

    pub fn merge(&mut self, mut other: Self) {
        self.micros.append(&mut other.micros);
        self.failures += other.failures;
    }
}

/// Latencies in a file: how many took each number of milliseconds, and the failures. Times are
/// rounded up, by less than 1 ms or 0.8%.
type Histogram = (BTreeMap<u32, usize>, u64);

impl From<Latencies> for Histogram {
    fn from(Latencies { micros, failures }: Latencies) -> Self {
        let mut counts = BTreeMap::new();
        for ms in micros.into_iter().map(|it| it.div_ceil(1000)) {
            let step = 1 << ms.max(1).ilog2().saturating_sub(7);
            *counts.entry(ms.next_multiple_of(step)).or_default() += 1;
        }
        (counts, failures)
    }
}

impl From<Histogram> for Latencies {
    fn from((counts, failures): Histogram) -> Self {
        let each = |(ms, count): (u32, usize)| std::iter::repeat_n(ms.saturating_mul(1000), count);
        Self { micros: counts.into_iter().flat_map(each).collect(), failures }
    }
}

/// How many requests ended each way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes(pub BTreeMap<Outcome, u64>);

impl Outcomes {
    pub fn of(&self, outcome: Outcome) -> u64 {
        self.0.get(&outcome).copied().unwrap_or(0)
    }

    fn add(&mut self, outcome: Outcome, count: u64) {
        *self.0.entry(outcome).or_default() += count;
    }

    fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(outcome, count)| self.add(outcome, count));
    }
}

/// How many of each thing a run could not check. They have neither passed nor failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unobserved(pub BTreeMap<String, u64>);

impl Unobserved {
    pub fn add(&mut self, what: &str, count: u64) {
        if count > 0 {
            *self.0.entry(what.to_owned()).or_default() += count;
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, count)| self.add(&what, count));
    }
}

/// How a subscriber has missed a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Miss {
    /// It came during the drain.
    Late,
    /// It never came, and one that was sent later did.
    PassedOver,
    /// Nor did any that was sent later.
    Last,
}

impl Miss {
    pub fn report(self, violations: &mut Violations, describe: impl FnOnce() -> String) {
        let (kind, rest) = match self {
            Self::Late => (Violation::DeliveredLate, ""),
            Self::PassedOver => (Violation::NotDelivered, ", which got later ones"),
            Self::Last => (Violation::NotDelivered, ", which got no later one"),
        };
        violations.add(kind, || describe() + rest);
    }
}

/// What the checkers found. The latencies and outcomes are of honest users who were not excused.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub publishes: Latencies,
    pub publish_outcomes: Outcomes,
    pub deliveries: Latencies,
    /// Deliveries that a resumed stream gave again.
    pub repeats: u64,
    pub reads: Latencies,
    pub read_outcomes: Outcomes,
    /// Honest requests left out because their own node was down, cut off or recovering.
    pub excused: u64,
    /// Honest publishes acknowledged, excused or not.
    pub acknowledged: u64,
    pub adversaries: BTreeMap<AdversaryKind, Outcomes>,
    /// Publishes and history messages served in the last third of the run.
    pub served_late: BTreeMap<AdversaryKind, u64>,
    pub honest_served_late: u64,
    pub violations: Violations,
    pub unobserved: Unobserved,
    /// Only where several machines share a run.
    #[serde(skip)]
    pub loose_ends: LooseEnds,
}

/// What only the other machines' tallies can settle.
#[derive(Clone, Debug, Default)]
pub struct LooseEnds {
    /// The honest publishes that were not acknowledged, by number.
    pub unacknowledged: Vec<u32>,
    pub doubts: Vec<Doubt>,
}

/// A publish of another machine that missed subscribers here, and was perhaps refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub publish: u32,
    pub origin: u32,
    /// One of those that it missed, and how many they are.
    pub subscriber: u32,
    pub missed: u32,
    pub miss: Miss,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.publishes.merge(other.publishes);
        self.publish_outcomes.merge(other.publish_outcomes);
        self.deliveries.merge(other.deliveries);
        self.reads.merge(other.reads);
        self.read_outcomes.merge(other.read_outcomes);
        self.repeats += other.repeats;
        self.excused += other.excused;
        self.acknowledged += other.acknowledged;
        for (kind, outcomes) in other.adversaries {
            self.adversaries.entry(kind).or_default().merge(outcomes);
        }
        for (kind, served) in other.served_late {
            *self.served_late.entry(kind).or_default() += served;
        }
        self.honest_served_late += other.honest_served_late;
        self.violations.merge(other.violations);
        self.unobserved.merge(other.unobserved);
    }
}

/// One line of a `--record` file.
#[derive(Clone, Debug, Serialize)]
pub struct Operation {
    pub kind: &'static str,
    pub node: String,
    pub honest: bool,
    pub topic: String,
    pub id: Option<MessageId>,
    pub due_ms: f64,
    pub done_ms: Option<f64>,
    pub outcome: Outcome,
}

impl Checker {
    /// Call once every answer has had time to come: what is still missing is a violation.
    pub fn tally(&self) -> Tally {
        let (violations, repeats) = (self.violations.clone(), self.repeats);
        let mut tally = Tally { violations, repeats, ..Tally::default() };
        let newest =
            if self.deliveries_due() > 0 { self.newest_delivered() } else { Map::default() };
        for (number, publish) in (0..).zip(&self.publishes) {
            let request = &publish.request;
            if !publish.elsewhere && self.count(request, 1, &mut tally) {
                tally.publishes.add(request.latency());
                tally.publish_outcomes.add(request.outcome, 1);
            }
            let honest = self.plan.is_honest(request.node);
            tally.acknowledged += u64::from(honest && request.outcome == Outcome::Ok);
            if honest && !publish.elsewhere && request.outcome != Outcome::Ok {
                tally.loose_ends.unacknowledged.push(number);
            }
            for (node, delay) in self.deliveries(publish) {
                let miss = match delay {
                    Some(delay) => {
                        (request.after(delay) > self.last_delivery).then_some(Miss::Late)
                    }
                    None if newest.get(&(node, request.topic)) > Some(&request.due_us) => {
                        Some(Miss::PassedOver)
                    }
                    None => Some(Miss::Last),
                };
                if let Some(miss) = miss.filter(|_| publish.elsewhere) {
                    let doubts = &mut tally.loose_ends.doubts;
                    match doubts.last_mut().filter(|it| (it.publish, it.miss) == (number, miss)) {
                        Some(doubt) => doubt.missed += 1,
                        None => doubts.push(Doubt {
                            publish: number,
                            origin: request.node,
                            subscriber: node,
                            missed: 1,
                            miss,
                        }),
                    }
                    continue;
                }
                if let Some(miss) = miss {
                    miss.report(&mut tally.violations, || {
                        let (id, topic, due) = (publish.key.id, request.topic, request.due());
                        format!("{id} in t{topic}, sent at {due:.3?}, to n{node}")
                    });
                }
                // An adversary's publish may wait long to be let in, which delays no honest message.
                if honest
                    && !self.is_excused(node, request, delay)
                    && !self.is_excused(request.node, request, delay)
                {
                    tally.deliveries.add(delay.filter(|_| miss.is_none()));
                }
            }
        }
        for read in &self.reads {
            if self.count(&read.request, read.messages, &mut tally) {
                tally.reads.add(read.request.latency());
                tally.read_outcomes.add(read.request.outcome, 1);
            }
        }
        tally
    }

    /// By node and topic: when the newest message that has come was due.
    fn newest_delivered(&self) -> Map<(u32, u32), u64> {
        let mut newest = Map::default();
        for publish @ Publish { request, .. } in &self.publishes {
            for (node, _) in self.deliveries(publish).filter(|it| it.1.is_some()) {
                let due_us = newest.entry((node, request.topic)).or_default();
                *due_us = request.due_us.max(*due_us);
            }
        }
        newest
    }

    /// Deliveries of acknowledged messages that have yet to arrive.
    pub fn deliveries_due(&self) -> usize {
        let deliveries = self.publishes.iter().flat_map(|publish| self.deliveries(publish));
        deliveries.filter(|(_, delay)| delay.is_none()).count()
    }

    /// Each of those: the number of its publish, that publish, and the subscriber.
    pub fn missed(&self) -> impl Iterator<Item = (u32, Op, u32)> {
        (0..).zip(&self.publishes).flat_map(|(number, publish @ Publish { request, len, .. })| {
            let kind = OpKind::Publish { len: *len };
            let op = Op { due: request.due(), node: request.node, topic: request.topic, kind };
            let absent = self.deliveries(publish).filter(|it| it.1.is_none());
            absent.map(move |(subscriber, _)| (number, op, subscriber))
        })
    }

    /// Every publish with its deliveries, then every read.
    pub fn operations(&self) -> impl Iterator<Item = Operation> {
        let line = |kind, request: &Request, node, id, took: Option<u32>, outcome| Operation {
            kind,
            node: Plan::node_name(node),
            honest: self.plan.is_honest(node),
            topic: Plan::topic_name(request.topic),
            id,
            due_ms: request.due_us as f64 / 1e3,
            done_ms: took.map(|micros| (request.due_us + u64::from(micros)) as f64 / 1e3),
            outcome,
        };
        let publishes = self.publishes.iter().flat_map(move |publish| {
            let (request, id) =
                (&publish.request, (publish.key != Key::MIN).then_some(publish.key.id));
            let deliveries = self.deliveries(publish).map(move |(node, delay)| {
                let outcome = delay.map_or(Outcome::Unanswered, |_| Outcome::Ok);
                line("delivery", request, node, id, delay, outcome)
            });
            let own = line("publish", request, request.node, id, request.took(), request.outcome);
            std::iter::once(own).chain(deliveries)
        });
        let reads = self.reads.iter().map(|read| &read.request);
        publishes.chain(reads.map(move |r| line("history", r, r.node, None, r.took(), r.outcome)))
    }

    /// Counts what publishes and reads have in common, and says whether the request belongs in
    /// the honest users' figures.
    fn count(&self, request: &Request, work: u32, tally: &mut Tally) -> bool {
        let Request { node, topic, outcome, .. } = *request;
        let kind = self.plan.gang(node).map(|gang| gang.kind);
        if outcome == Outcome::Ok && request.due() >= self.plan.workload.duration() * 2 / 3 {
            *match kind {
                Some(kind) => tally.served_late.entry(kind).or_default(),
                None => &mut tally.honest_served_late,
            } += u64::from(work);
        }
        if self.is_excused(node, request, request.took()) {
            tally.excused += 1;
            return false;
        }
        if outcome == Outcome::Unsent {
            tally.unobserved.add("requests of sybils that had not started in time", 1);
        }
        if outcome == Outcome::Unanswered {
            let describe = || format!("from n{node} on t{topic} at {:.3?}", request.due());
            tally.violations.add(Violation::Silence, describe);
        }
        if let Some(kind) = kind {
            tally.adversaries.entry(kind).or_default().add(outcome, 1);
        }
        kind.is_none()
    }

    /// The subscribers who are owed `publish`, and how long each waited.
    fn deliveries(&self, publish: &Publish) -> impl Iterator<Item = (u32, Option<u32>)> {
        let (request, due) = (&publish.request, publish.request.due());
        // Adversaries are mostly refused, so theirs are owed only where their answer is known.
        let presumed = publish.elsewhere && self.plan.is_honest(request.node);
        let nodes = if request.outcome == Outcome::Ok || presumed {
            self.plan.subscribers(request.topic)
        } else {
            &[]
        };
        let live_since = &self.live_since[self.plan.subscriptions(request.topic)];
        let delays = &self.delays_us[publish.delays_at..];
        nodes.iter().zip(live_since).zip(delays).filter_map(move |((&node, since), &delay)| {
            let gone = || self.outages(node).any(|outage| outage.end == Duration::MAX);
            let owed = since.is_some_and(|since| since <= due) && (delay > 0 || !gone());
            owed.then_some((node, (delay > 0).then_some(delay)))
        })
    }

    pub(super) fn outages(&self, node: u32) -> impl Iterator<Item = &std::ops::Range<Duration>> {
        self.outages.get(&node).into_iter().flatten()
    }

    pub(super) fn is_excused(&self, node: u32, request: &Request, took: Option<u32>) -> bool {
        self.outages(node).any(|outage| {
            let done = took.map_or(request.due() + PATIENCE, |micros| request.after(micros));
            done >= outage.start && request.due() < outage.end.saturating_add(RECOVERY)
        })
    }
}

impl Request {
    pub(super) fn took(&self) -> Option<u32> {
        (self.outcome != Outcome::Unanswered).then_some(self.took_us)
    }

    fn latency(&self) -> Option<u32> {
        (self.outcome == Outcome::Ok).then_some(self.took_us)
    }
}
