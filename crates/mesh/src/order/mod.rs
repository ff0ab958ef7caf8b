//! A stream gives each sender's messages in the order that they were sent.
//!
//! The origin names each message's *predecessor* ([`senders`]). The reading node holds a message until it
//! has given that one ([`stream`]), or until a read shows that it is not to come ([`proof`]). No wait ends
//! because its time is up. Subscriptions pass through here, and it needs of the parts below only their
//! cursors, [`Command::History`] and [`Command::Sweep`].

mod given;
mod held;
mod proof;
mod senders;
mod stream;

use std::collections::VecDeque;

use base::{Instant, Map};

use self::given::Given;
pub use self::senders::Senders;
use self::stream::Stream;
use crate::api::{Call, Command, Reply};
use crate::timers::Timers;

#[expect(clippy::large_enum_variant, reason = "it is taken at once")]
pub enum Action {
    Reply(Call, Reply),
    /// For the parts below.
    Command(Call, Command),
}

#[derive(Default)]
pub struct Order {
    streams: Map<Call, Box<Stream>>,
    shared: Shared,
}

/// What all streams have in common.
#[derive(Default)]
struct Shared {
    actions: VecDeque<Action>,
    timers: Timers<Call>,
    given: Given,
    /// The stream that each open page is for.
    pages: Map<Call, Call>,
    /// Numbers streams and pages.
    numbers: u64,
    /// The reads under way, and the weight of what is held.
    reads: usize,
    weight: usize,
}

impl Order {
    /// Sees a user's command on its way down.
    pub fn on_command(&mut self, now: Instant, call: Call, command: &Command) {
        if let Command::Subscribe { .. }
        | Command::Resume { .. }
        | Command::Listen { .. }
        | Command::Unsubscribe = command
        {
            self.end(call);
            let stream = Stream::new(now, &mut self.shared, call, command);
            self.streams.extend(stream.map(|it| (call, Box::new(it))));
        } else if let Command::More { .. } | Command::CatchUp = command
            && let Some(stream) = self.streams.get_mut(&call)
        {
            stream.on_command(now, command);
        }
    }

    /// Takes a reply on its way up. Gives it back if it is for no stream.
    pub fn handle_reply(&mut self, now: Instant, call: Call, reply: Reply) -> Option<Reply> {
        if call.number >= Call::ORDER {
            let stream =
                self.shared.pages.swap_remove(&call).and_then(|it| self.streams.get_mut(&it));
            if let (Some(stream), Reply::Page(page)) = (stream, reply) {
                stream.on_read(now, &mut self.shared, call, page.ok().as_deref());
            }
            return None;
        }
        let Some(stream) = self.streams.get_mut(&call) else { return Some(reply) };
        if !stream.is_ended_by(&reply) {
            stream.on_reply(now, &mut self.shared, reply);
            return None;
        }
        self.end(call);
        self.shared.actions.push_back(Action::Reply(call, reply));
        None
    }

    fn end(&mut self, call: Call) {
        if let Some(stream) = self.streams.swap_remove(&call) {
            stream.end(&mut self.shared);
        }
        let Shared { reads, weight, .. } = self.shared;
        debug_assert!(!self.streams.is_empty() || (reads, weight) == (0, 0));
    }

    pub fn next_wake(&self) -> Instant {
        self.shared.timers.next_wake()
    }

    /// No reply may be on its way up, or it could be taken for that to a read which begins now.
    pub fn wake(&mut self, now: Instant) {
        while let Some((at, call)) = self.shared.timers.pop_due(now) {
            if let Some(stream) = self.streams.get_mut(&call) {
                stream.on_timer(now, &mut self.shared, at);
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.shared.given.tick(now);
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.shared.actions.pop_front()
    }
}
