//! What a script can ask of a node, as its user.
//!
//! [`World::command`] returns at once. The other calls run the world until they have their answer.

use std::time::Duration;

use base::{Draft, Instant, MessageId, Record, Refusal, Topic};
use ledger::PeerReport;
use mesh::{Call, Command, Cursor, Event, Input, Notice, Page, Published, Reply, Start, Status};

use crate::{Heard, Node, World};

/// The session of the calls that the world numbers. A script's own calls use any other.
const SESSION: u64 = u64::MAX;
/// How finely a waiting script watches for its answer.
const STEP: Duration = Duration::from_millis(10);
/// The public API answers within this time.
const PATIENCE: Duration = Duration::from_secs(10);

impl World {
    pub fn command(&mut self, node: Node, command: Command) -> Call {
        self.calls += 1;
        let call = Call { session: SESSION, number: self.calls };
        self.inject(node, self.now(), Input::Command { call, command });
        call
    }

    /// Every reply that has not been taken yet, oldest first.
    pub fn replies(&mut self) -> Vec<Heard> {
        std::mem::take(&mut self.heard)
    }

    /// The next reply to `call`.
    ///
    /// # Panics
    /// If none comes in time, for nothing may be dropped silently.
    pub fn wait(&mut self, call: Call) -> Reply {
        let deadline = self.now() + PATIENCE;
        loop {
            if let Some(at) = self.heard.iter().position(|heard| heard.call == call) {
                return self.heard.remove(at).reply;
            }
            assert!(self.now() < deadline, "{call:?} was not answered");
            self.run_for(STEP);
        }
    }

    /// Seals a new message as the node would at the world's time `at`.
    pub fn seal(&mut self, node: Node, at: Instant, topic: &Topic, payload: &[u8]) -> Record {
        let (origin, sent_at) = (self.id(node), self.wall(node, at));
        let draft = Draft { origin, sent_at, salt: self.rng.u32(..), sender: "user", payload };
        topic.seal(draft, &self.setup(node).identity).expect("the payload is not too large")
    }

    /// Starts a publish, and does not wait for it.
    pub fn send(&mut self, node: Node, topic: &Topic, payload: &[u8]) -> (Call, MessageId) {
        let record = self.seal(node, self.now(), topic, payload);
        let id = record.id();
        (self.command(node, Command::Publish(record)), id)
    }

    pub fn publish(
        &mut self,
        node: Node,
        topic: &Topic,
        payload: &[u8],
    ) -> Result<(MessageId, Published), Refusal> {
        let (call, id) = self.send(node, topic, payload);
        match self.wait(call) {
            Reply::Published(result) => result.map(|published| (id, published)),
            other => unexpected(other),
        }
    }

    pub fn page(
        &mut self,
        node: Node,
        topic: &Topic,
        start: Start,
        limit: usize,
    ) -> Result<Page, Refusal> {
        let topic = topic.clone();
        match self.ask(
            node,
            Command::History { topic, start, limit, max_bytes: usize::MAX, partial: false },
        ) {
            Reply::Page(result) => result.map(|page| *page),
            other => unexpected(other),
        }
    }

    /// A topic's whole history, oldest first, read backwards page by page.
    pub fn history(&mut self, node: Node, topic: &Topic) -> Result<Vec<base::Message>, Refusal> {
        let (mut messages, mut next) = (Vec::new(), Some(Start::Latest));
        while let Some(start) = next {
            let page = self.page(node, topic, start, mesh::MAX_PAGE)?;
            messages.splice(..0, page.messages);
            next = page.older.map(Start::Before);
        }
        Ok(messages)
    }

    /// Returns once the subscription is live. Pass the call to [`World::events`].
    pub fn subscribe(
        &mut self,
        node: Node,
        topic: &Topic,
        after: Option<Cursor>,
    ) -> Result<Call, Refusal> {
        let call = self.command(node, Command::Subscribe { topic: topic.clone(), after });
        match self.wait(call) {
            Reply::Subscribed(result) => result.map(|_| call),
            other => unexpected(other),
        }
    }

    /// What a subscription has delivered since this was last asked. Takes no time.
    pub fn events(&mut self, call: Call) -> Vec<Event> {
        let taken = self
            .heard
            .extract_if(.., |heard| heard.call == call && !matches!(heard.reply, Reply::Notice(_)));
        let event = |heard: Heard| match heard.reply {
            Reply::Event(event) => Some(*event),
            Reply::Subscribed(Ok(_)) => None,
            other => unexpected(other),
        };
        taken.filter_map(event).collect()
    }

    /// The same for its notices.
    pub fn notices(&mut self, call: Call) -> Vec<Notice> {
        let notice = |heard: &Heard| match heard.reply {
            Reply::Notice(notice) if heard.call == call => Some(notice),
            _ => None,
        };
        let taken = self.heard.extract_if(.., |heard| notice(heard).is_some());
        taken.filter_map(|heard| notice(&heard)).collect()
    }

    /// Tells `node` that `dead` will never run again. Returns whether it took the word.
    pub fn give_up(&mut self, node: Node, dead: Node) -> bool {
        match self.ask(node, Command::GiveUp(self.id(dead))) {
            Reply::GivenUp(taken) => taken,
            other => unexpected(other),
        }
    }

    pub fn status(&mut self, node: Node) -> Status {
        self.statuses(&[node]).remove(0)
    }

    pub fn peers(&mut self, node: Node) -> Vec<PeerReport> {
        self.ledgers(&[node]).remove(0)
    }

    /// The status of each of these running nodes, all at one moment.
    pub fn statuses(&mut self, nodes: &[Node]) -> Vec<Status> {
        let status = |reply| match reply {
            Reply::Status(status) => *status,
            other => unexpected(other),
        };
        self.survey(nodes, || Command::Status).map(status).collect()
    }

    /// The peers of each of these running nodes, all at one moment.
    pub fn ledgers(&mut self, nodes: &[Node]) -> Vec<Vec<PeerReport>> {
        let peers = |reply| match reply {
            Reply::Peers(peers) => peers,
            other => unexpected(other),
        };
        self.survey(nodes, || Command::Peers).map(peers).collect()
    }

    /// Runs until every running node is ready, or says which is not after `limit`.
    pub fn settle(&mut self, limit: Duration) -> Result<(), String> {
        let deadline = self.now() + limit;
        loop {
            let nodes: Vec<Node> = self.nodes().filter(|&node| self.is_running(node)).collect();
            let statuses = self.statuses(&nodes);
            let mut late = nodes.iter().zip(statuses).filter_map(|(n, s)| Some((n, s.not_ready?)));
            let Some((node, reason)) = late.next() else { return Ok(()) };
            if self.now() >= deadline {
                return Err(format!("{node} and {} more are not ready: {reason}", late.count()));
            }
            self.run_for(50 * STEP);
        }
    }

    fn ask(&mut self, node: Node, command: Command) -> Reply {
        let call = self.command(node, command);
        self.wait(call)
    }

    /// Asks each node something that it answers at once, and gives the answers in the same order.
    fn survey(
        &mut self,
        nodes: &[Node],
        command: fn() -> Command,
    ) -> impl Iterator<Item = Reply> + use<> {
        let first = Call { session: SESSION, number: self.calls + 1 };
        for &node in nodes {
            self.command(node, command());
        }
        self.run_for(Duration::from_micros(1));
        let mut answers: Vec<_> = self.heard.extract_if(.., |heard| heard.call >= first).collect();
        assert_eq!(answers.len(), nodes.len(), "only running nodes answer");
        answers.sort_by_key(|heard| heard.call);
        answers.into_iter().map(|heard| heard.reply)
    }
}

fn unexpected(reply: Reply) -> ! {
    panic!("a reply of the wrong kind: {reply:?}")
}
