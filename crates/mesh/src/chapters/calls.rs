//! What this part has asked of those below it, and why.

use std::collections::VecDeque;

use base::{Instant, Map, NodeId, Record, TopicId};

use super::contents::Reading;
use crate::api::{Call, Command, Reply};
use crate::client::Outset;
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Question, Read, Work};

pub enum Action {
    Reply(Call, Reply),
    /// For the client or the streams.
    Command(Call, Command),
    /// The subscription that was just made is a part of one that began there.
    Outset(Call, Outset),
    /// Publishes a record elsewhere, in the time that its first try has left.
    Republish {
        call: Call,
        record: Record,
        deadline: Instant,
    },
    /// Puts work to a quorum of its keepers, or to `all`. Answered by
    /// [`Chapters::handle_findings`](super::Chapters::handle_findings).
    Consult {
        call: Call,
        work: Work,
        all: bool,
    },
    /// Writes the note of a failed publish under this key, or removes it.
    SaveStray(Vec<u8>, Option<Vec<u8>>),
}

#[derive(Clone, Copy)]
pub enum Purpose {
    /// The contents, for the page with this number.
    Contents {
        page: u64,
        reading: Reading,
    },
    /// One part of that page.
    Part {
        page: u64,
        part: TopicId,
    },
    Leg {
        stream: Call,
        part: TopicId,
    },
    /// The steps of bringing a topic's book up to date for writers.
    Update(TopicId, Reading),
    Confirm {
        topic: TopicId,
        all: bool,
    },
    /// Finding out which of a book's chapters have expired.
    Recount(TopicId, Reading),
    /// A planner's steps.
    Weigh {
        topic: TopicId,
        chapter: TopicId,
    },
    Post(TopicId),
    /// Looking for failed publishes in their chapter, and taking the one of this call home.
    Seek,
    BringHome(Call),
    /// The same two steps for the import of this call.
    Import(Call),
}

#[derive(Default)]
pub struct Calls {
    numbers: u64,
    open: Map<Call, Purpose>,
    actions: VecDeque<Action>,
    /// Books that should be brought up to date, each with a call whose user it is for.
    updates: VecDeque<(Call, TopicId)>,
}

impl Calls {
    pub fn reply(&mut self, call: Call, reply: Reply) {
        self.actions.push_back(Action::Reply(call, reply));
    }

    /// Gives a command in the name of the user of `on_behalf`.
    pub fn ask(&mut self, on_behalf: Call, purpose: Purpose, command: Command) -> Call {
        let call = self.begin(on_behalf, purpose);
        self.actions.push_back(Action::Command(call, command));
        call
    }

    /// Has this node ask a question about a topic.
    pub fn consult(&mut self, purpose: Purpose, asking: (NodeId, TopicId, Question), all: bool) {
        let (origin, topic, question) = asking;
        let keys = if let Question::Locate(keys) = &question { keys.len() } else { 0 };
        let max_bytes = Read::room_for_keys(keys) as u32;
        let read = Read {
            origin,
            topic,
            question,
            max_bytes,
            only: None,
            have: Vec::new(),
            rest: <_>::default(),
        };
        let (call, work) = (self.begin(Call::NOBODY, purpose), Work::Read(Box::new(read)));
        self.actions.push_back(Action::Consult { call, work, all });
    }

    /// Stores a pointer on the spares too, so that no read of it rests on one home.
    pub fn post(&mut self, purpose: Purpose, pointer: Record) {
        let (call, work) = (self.begin(Call::NOBODY, purpose), Work::Store(pointer.into()));
        self.actions.push_back(Action::Consult { call, work, all: true });
    }

    /// Has this node take a message to its topic's home.
    pub fn carry(&mut self, purpose: Purpose, bundle: Bundle) {
        let work = Work::Store(bundle);
        let call = self.begin(Call::NOBODY, purpose);
        self.actions.push_back(Action::Consult { call, work, all: false });
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn update(&mut self, on_behalf: Call, topic: TopicId) {
        self.updates.push_back((on_behalf, topic));
    }

    /// Nothing more is heard of `call`.
    pub fn cancel(&mut self, call: Call) {
        self.open.swap_remove(&call);
        self.actions.push_back(Action::Command(call, Command::Unsubscribe));
    }

    /// What `call` was for, unless it has been cancelled.
    pub fn purpose(&mut self, call: Call, is_over: bool) -> Option<Purpose> {
        if is_over { self.open.swap_remove(&call) } else { self.open.get(&call).copied() }
    }

    pub fn peek(&self, call: Call) -> Option<&Purpose> {
        self.open.get(&call)
    }

    pub fn next_update(&mut self) -> Option<(Call, TopicId)> {
        self.updates.pop_front()
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn begin(&mut self, on_behalf: Call, purpose: Purpose) -> Call {
        self.numbers += 1;
        let call = Call { number: Call::INNER + self.numbers, ..on_behalf };
        self.open.insert(call, purpose);
        call
    }
}
