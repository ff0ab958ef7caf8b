//! Publishes that are to reach streams in the order of their commands, though nobody waits between them.
//!
//! Requests overtake each other whenever a packet is lost, and a stream gives messages as they arrive.
//! So a session has one *flight* under way in each topic: all that has waited, as one bundle if it fits.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Record, TopicId};

use crate::api::{Call, DEADLINE};

/// One that has waited longer would leave its whole flight too little time.
const PATIENCE: Duration = Duration::from_secs(4);

/// A session and a topic.
type Sender = (u64, TopicId);

pub struct Flight {
    pub publishes: Vec<(Call, Record)>,
    pub deadline: Instant,
}

#[derive(Default)]
pub struct Turns {
    lines: Map<Sender, Line>,
    under_way: Map<Call, TopicId>,
    /// Those that have no flight.
    ready: VecDeque<Sender>,
}

#[derive(Default)]
struct Line {
    /// Of its flight.
    unanswered: usize,
    /// Each with when it came.
    waiting: VecDeque<(Instant, Call, Record)>,
}

impl Turns {
    pub fn add(&mut self, now: Instant, call: Call, record: Record) {
        let sender = (call.session, record.topic());
        self.ready.extend((!self.lines.contains_key(&sender)).then_some(sender));
        self.lines.entry(sender).or_default().waiting.push_back((now, call, record));
    }

    /// Whether a publish of `call` to `topic` would pass some that wait.
    pub fn has_waiting(&self, call: Call, topic: TopicId) -> bool {
        self.lines.get(&(call.session, topic)).is_some_and(|it| !it.waiting.is_empty())
    }

    pub fn has_flight(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_flight(&mut self) -> Option<Flight> {
        let sender = self.ready.pop_front()?;
        let line = &mut self.lines[&sender];
        let deadline = line.waiting[0].0 + DEADLINE;
        line.unanswered = line.waiting.len();
        let publishes: Vec<_> =
            line.waiting.drain(..line.unanswered).map(|it| (it.1, it.2)).collect();
        self.under_way.extend(publishes.iter().map(|it| (it.0, sender.1)));
        Some(Flight { publishes, deadline })
    }

    /// Takes the answer to any publish.
    pub fn on_answered(&mut self, call: Call) {
        let Some(topic) = self.under_way.swap_remove(&call) else { return };
        let sender = (call.session, topic);
        let line = &mut self.lines[&sender];
        line.unanswered -= 1;
        match (line.unanswered, line.waiting.is_empty()) {
            (0, true) => _ = self.lines.swap_remove(&sender),
            (0, false) => self.ready.push_back(sender),
            _ => {}
        }
    }

    /// Those that have waited too long.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<Call> {
        let mut overdue = Vec::new();
        for line in self.lines.values_mut().filter(|it| it.unanswered > 0) {
            // Later ones go too, or they would pass the first.
            if line.waiting.front().is_some_and(|it| now - it.0 > PATIENCE) {
                overdue.extend(line.waiting.drain(..).map(|it| it.1));
            }
        }
        self.lines.shrink_to(2 * self.lines.len() + 8);
        self.under_way.shrink_to(2 * self.under_way.len() + 8);
        overdue
    }
}
