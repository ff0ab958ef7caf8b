//! Every node's users: they make the plan's requests, and show each answer to the checker.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use base::{Instant, Key, Map, MessageId, NodeId, Refusal, Set, Topic};
use checker::plan::{Lane, Op, OpKind, Plan};
use checker::{Checker, DRAIN, PATIENCE, PublishId, Question, ReadId, Seen, Violation};
use mesh::{Call, Command, Cursor, Input, Page, Reply, Start};
use rayon::prelude::*;

use super::STEP;
use super::delays::Delays;
use crate::{Heard, Node, World};

// Sessions. A call's number is the checker's for a publish or a read, and otherwise the topic's.
const PUBLISH: u64 = 0;
const READ: u64 = 1;
const SUBSCRIBE: u64 = 2;
const READ_BACK: u64 = 3;

const RESUBSCRIBE_AFTER: Duration = Duration::from_millis(500);
/// The first subscriptions are spread over this time.
const SUBSCRIBE_OVER: Duration = Duration::from_secs(4);
/// The most topics that are read back at the end, spread from the busiest to the quietest.
const READ_BACK_TOPICS: usize = 1000;
const READ_BACK_GAP: Duration = Duration::from_millis(2);

pub(super) struct Users {
    pub checker: Checker,
    plan: Arc<Plan>,
    topics: Vec<Topic>,
    /// When the traffic began.
    start: Instant,
    keys: Vec<Key>,
    /// The users' messages, but for the busiest hundredth of the topics.
    pub ordinary: Set<MessageId>,
    /// Where each subscription resumes, on the nodes that the plan will fail.
    cursors: Map<u32, Map<u32, Cursor>>,
    live: usize,
    delays: Delays,
    nodes: Map<NodeId, Node>,
    /// Topics being read back, and when they were asked for.
    reading_back: Map<u32, Duration>,
    payload: String,
}

impl Users {
    pub fn new(world: &World, plan: Arc<Plan>) -> Self {
        let stores = Arc::new(world.stores().into_iter().map(|node| world.id(node)).collect());
        let topic = |topic| Topic::new(&Plan::topic_name(topic)).expect("the name is short");
        let victims = plan.outages.iter().flat_map(|outage| &outage.nodes);
        Self {
            checker: Checker::new(plan.clone(), Lane::ALL, stores),
            topics: plan.topics().into_par_iter().map(topic).collect(),
            start: Instant::MAX,
            keys: Vec::new(),
            ordinary: Set::default(),
            cursors: victims.map(|&node| (node, Map::default())).collect(),
            live: 0,
            delays: Delays::new(&plan),
            nodes: world.by_id(&Vec::from_iter(world.nodes())),
            reading_back: Map::default(),
            payload: String::new(),
            plan,
        }
    }

    /// Each node publishes one topic's at a time, and repeats those that are refused.
    fn publish_past(&self, world: &mut World) -> Result<()> {
        let nodes = 0..self.plan.workload.network.nodes;
        let mut authors: Vec<_> = nodes.map(|it| (Node(it), self.plan.past_topics(it))).collect();
        loop {
            let (began, mut records) = (world.now(), Vec::new());
            for (node, topic) in authors.iter_mut().filter_map(|it| Some((it.0, it.1.next()?))) {
                for (text, micros) in self.plan.past(topic).zip(0..) {
                    let (at, topic) =
                        (began + Duration::from_micros(micros), &self.topics[topic as usize]);
                    records.push((node, world.seal(node, at, topic, text.as_bytes())));
                }
            }
            let (mut due, mut left) = (Vec::from_iter(0..records.len() as u64), records.len());
            if left == 0 {
                return Ok(());
            }
            while left > 0 {
                ensure!(world.now() - began < 6 * PATIENCE, "cannot publish the topics' past");
                for number in due.drain(..) {
                    let ((node, record), now) = (records[number as usize].clone(), world.now());
                    let call = Call { session: PUBLISH, number };
                    command_at(world, node, now, call, Command::Publish(record));
                }
                world.run_for(STEP);
                for heard in world.replies() {
                    match heard.reply {
                        Reply::Published(Ok(_)) => left -= 1,
                        Reply::Published(Err(_)) => due.push(heard.call.number),
                        _ => {}
                    }
                }
            }
        }
    }

    /// A refusal only leaves a cache cold.
    fn read_followed(&self, world: &mut World) {
        let (began, mut turns) = (world.now(), Map::<u32, u32>::default());
        for (topic, node) in self.plan.followed() {
            let (turn, call) =
                (turns.entry(node).or_default(), Call { session: READ, number: topic.into() });
            command_at(world, Node(node), began + *turn * 2 * STEP, call, self.latest(topic));
            *turn += 1;
        }
        if let Some(&most) = turns.values().max() {
            world.run_for(most * 2 * STEP + PATIENCE);
            world.replies();
        }
    }

    /// Returns once the topics have their past, and every subscription of the plan is live.
    pub fn subscribe_all(&mut self, world: &mut World, limit: Duration) -> Result<()> {
        self.publish_past(world)?;
        self.read_followed(world);
        let began = world.now();
        for topic in self.plan.topics() {
            for &node in self.plan.subscribers(topic) {
                let at = began + SUBSCRIBE_OVER.mul_f64(world.rng.f64());
                self.subscribe(world, Node(node), topic, at);
            }
        }
        let all = self.plan.subscription_count();
        while self.live < all {
            let live = self.live;
            ensure!(world.now() - began < limit, "only {live} of {all} subscriptions went live");
            self.run_until(world, world.now() + STEP);
        }
        Ok(())
    }

    /// Resumes the subscriptions of a node that has restarted.
    pub fn resubscribe(&self, world: &mut World, node: Node) {
        for &topic in self.cursors[&node.0].keys() {
            self.subscribe(world, node, topic, world.now());
        }
    }

    /// Starts the traffic's clock.
    pub fn begin(&mut self, world: &World) -> Instant {
        self.start = world.now();
        self.start
    }

    pub fn ask(&mut self, world: &mut World, op: &Op) {
        let (node, at) = (Node(op.node), self.start + op.due);
        let (session, number, command) = match op.kind {
            OpKind::Publish { len } => {
                let id = self.checker.publish(op, len);
                self.payload.clear();
                self.checker.write_payload(id, &mut self.payload);
                let topic = &self.topics[op.topic as usize];
                let record = world.seal(node, at, topic, self.payload.as_bytes());
                self.keys.push(record.key());
                self.ordinary.extend(
                    (op.topic >= self.plan.workload.traffic.topics / 100).then(|| record.id()),
                );
                (PUBLISH, id.0, Command::Publish(record))
            }
            OpKind::Read => (READ, self.checker.read(op, op.due).0, self.latest(op.topic)),
        };
        command_at(world, node, at, Call { session, number: number.into() }, command);
    }

    pub fn run_until(&mut self, world: &mut World, end: Instant) {
        world.run_until(end);
        for heard in world.replies() {
            self.hear(world, heard);
        }
    }

    /// Waits `least` for late answers, and up to `most` for the deliveries that are still due. Then it
    /// listens on for those, to tell late from lost.
    pub fn drain(&mut self, world: &mut World, least: Duration, most: Duration) {
        let began = world.now();
        self.run_until(world, began + least);
        self.await_deliveries(world, began + most);
        if self.checker.deliveries_due() > 0 {
            self.checker.begin_drain(world.now() - self.start);
            self.await_deliveries(world, world.now() + DRAIN);
        }
    }

    fn await_deliveries(&mut self, world: &mut World, until: Instant) {
        while self.checker.deliveries_due() > 0 && world.now() < until {
            self.run_until(world, world.now() + 20 * STEP);
        }
    }

    /// The figures on failures that no outage explains, by the first directory.
    pub fn failed_with_quorum(&self, world: &World) -> [(String, f64); 2] {
        let (directory, stores) = (&world.setup(Node(0)).directory, world.by_id(&world.stores()));
        self.checker.failed_with_quorum(|topic| {
            let group = directory.group(self.topics[topic as usize].id().prefix());
            group.keepers.iter().map(|id| stores[id].0).collect()
        })
    }

    pub fn delays(&self, world: &World) -> Map<String, f64> {
        self.delays.figures(world, &self.topics)
    }

    /// Reads the latest page of a sample of the topics, through each of `nodes` in turn.
    pub fn read_back(&mut self, world: &mut World, nodes: &[Node]) {
        let written: Vec<u32> = self.checker.written_topics().collect();
        let sample = written.iter().step_by(written.len().div_ceil(READ_BACK_TOPICS).max(1));
        let mut at = world.now();
        for (&topic, &node) in sample.zip(nodes.iter().cycle()) {
            at = at + READ_BACK_GAP;
            self.reading_back.insert(topic, at - self.start);
            let call = Call { session: READ_BACK, number: topic.into() };
            command_at(world, node, at, call, self.latest(topic));
        }
        while !self.reading_back.is_empty() && world.now() < at + PATIENCE {
            self.run_until(world, world.now() + STEP);
        }
        for topic in self.reading_back.keys() {
            self.checker.violations.add(Violation::Silence, || format!("reading back t{topic}"));
        }
    }

    fn hear(&mut self, world: &mut World, Heard { at, node, call, reply }: Heard) {
        let (at, number) = (at - self.start, call.number as u32);
        match reply {
            Reply::Published(Ok(published)) => {
                let key = self.keys[number as usize];
                self.checker.acknowledged(PublishId(number), at, key, &published.copies);
            }
            Reply::Published(Err(refusal)) => {
                self.checker.publish_refused(PublishId(number), at, refusal.into());
            }
            Reply::Page(result) if call.session == READ_BACK => {
                self.hear_read_back(number, result.map(|page| *page))
            }
            Reply::Page(Ok(page)) => {
                self.checker.answered(ReadId(number), at, &seen(&page), page.older.is_some());
            }
            Reply::Page(Err(refusal)) => {
                self.checker.read_refused(ReadId(number), at, refusal.into());
            }
            Reply::Subscribed(Ok(cursor)) => {
                self.live += 1;
                self.checker.subscribed(node.0, number, at);
                self.advance(node, number, *cursor);
            }
            Reply::Subscribed(Err(_)) => {
                self.subscribe(world, node, number, world.now() + RESUBSCRIBE_AFTER);
            }
            Reply::Event(event) => {
                self.checker.delivered(node.0, number, at, (&event.message).into());
                let delay = world.wall(node, self.start + at) - event.message.key.sent_at;
                if let Some(&origin) = self.nodes.get(&event.message.origin) {
                    self.delays.add([origin, node], number, delay);
                }
                self.advance(node, number, event.cursor);
            }
            Reply::Notice(_) | Reply::Tried { .. } | Reply::Again { .. } | Reply::CaughtUp(_) => {}
            Reply::Status(_)
            | Reply::Peers(_)
            | Reply::Work(_)
            | Reply::Operators(_)
            | Reply::Membership(_)
            | Reply::GivenUp(_)
            | Reply::Revoked(_)
            | Reply::Imported(_) => {
                unreachable!("users only chat")
            }
        }
    }

    fn hear_read_back(&mut self, topic: u32, result: Result<Page, Refusal>) {
        let sent = self.reading_back.swap_remove(&topic).expect("one answer to each call");
        let limit = self.plan.workload.traffic.history_page;
        match result {
            Ok(page) => {
                let question = Question { topic, sent, limit, before: None };
                self.checker.check_page(question, &seen(&page), page.older.is_some());
            }
            Err(refusal) => {
                let describe = || format!("t{topic}: {refusal:?}");
                self.checker.violations.add(Violation::Unreadable, describe);
            }
        }
    }

    fn advance(&mut self, node: Node, topic: u32, cursor: Cursor) {
        if let Some(cursors) = self.cursors.get_mut(&node.0) {
            cursors.insert(topic, cursor);
        }
    }

    fn subscribe(&self, world: &mut World, node: Node, topic: u32, at: Instant) {
        let after = self.cursors.get(&node.0).and_then(|cursors| cursors.get(&topic)).cloned();
        let command = Command::Subscribe { topic: self.topics[topic as usize].clone(), after };
        command_at(world, node, at, Call { session: SUBSCRIBE, number: topic.into() }, command);
    }

    fn latest(&self, topic: u32) -> Command {
        Command::History {
            topic: self.topics[topic as usize].clone(),
            start: Start::Latest,
            limit: self.plan.workload.traffic.history_page as usize,
            max_bytes: usize::MAX,
            partial: false,
        }
    }
}

fn command_at(world: &mut World, node: Node, at: Instant, call: Call, command: Command) {
    world.inject(node, at, Input::Command { call, command });
}

fn seen(page: &Page) -> Vec<Seen<'_>> {
    page.messages.iter().map(Seen::from).collect()
}
