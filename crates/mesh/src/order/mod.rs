//! A stream gives each sender's messages in the order that they were sent.
//!
//! The origin names each message's *predecessor* (in `lines`). The reading node holds a message until it
//! has given that one ([`stream`]), or until the keepers show that it is not to come ([`proof`]). No wait ends
//! because its time is up. Other senders go on, with cursors that name what they have passed ([`recall`]).
//!
//! Subscriptions pass through here, and it needs of the parts below only their cursors,
//! [`Command::History`], [`Command::Sweep`] and [`Command::Confirm`].

mod given;
mod held;
mod name;
mod numbering;
mod proof;
mod recall;
mod stream;

use std::collections::VecDeque;

use base::{Instant, Map, Now, Stamp};

use self::given::Given;
pub use self::given::NAMED;
use self::recall::Recall;
pub use self::stream::SILENCE;
use self::stream::Stream;
use crate::api::{Call, Command, Reply, Start};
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
    /// Users' pages of messages that their cursors have passed, each with its limits.
    recalls: Map<Call, (Box<Recall>, (usize, usize))>,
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
    /// This node's own requests are queueing.
    is_strained: bool,
    /// No store runs release 0.4.0. So cursors may name what they have passed, which that cannot read.
    may_name: bool,
    /// This node's clock at the last tick.
    wall: Stamp,
}

impl Shared {
    /// Has a page read for a stream.
    fn read(&mut self, stream: Call, command: Command) -> Call {
        self.numbers += 1;
        let call = Call { number: Call::ORDER + self.numbers, ..stream };
        self.pages.insert(call, stream);
        self.actions.push_back(Action::Command(call, command));
        call
    }
}

impl Order {
    /// Returns what the parts below are to do with a user's command, if anything.
    pub fn handle_command(
        &mut self,
        now: Instant,
        call: Call,
        mut command: Command,
    ) -> Option<Command> {
        match &mut command {
            Command::Subscribe { .. }
            | Command::Resume { .. }
            | Command::Listen { .. }
            | Command::Unsubscribe => {
                self.end(call);
                if let Some(stream) = Stream::new(now, &mut self.shared, call, &mut command) {
                    self.streams.insert(call, Box::new(stream));
                }
            }
            Command::More { .. } | Command::CatchUp => {
                if let Some(stream) = self.streams.get_mut(&call) {
                    return stream.on_command(now, &mut self.shared, command);
                }
            }
            Command::History { topic, start: Start::After(cursor), limit, max_bytes, partial } => {
                if let Some(mut recall) = Recall::take(cursor, topic, *partial) {
                    let read = recall.begin(now);
                    self.recalls.insert(call, (recall, (*limit, *max_bytes)));
                    return Some(read);
                }
            }
            Command::History { start: Start::Before(cursor), .. } => {
                if let Some(ahead) = cursor.ahead.take() {
                    *cursor = ahead.place;
                }
            }
            _ => {}
        }
        Some(command)
    }

    /// Takes a reply on its way up. Gives it back if it is for no stream.
    pub fn handle_reply(&mut self, now: Instant, call: Call, reply: Reply) -> Option<Reply> {
        let is_own = call.number >= Call::ORDER;
        let user = if is_own { self.shared.pages.swap_remove(&call)? } else { call };
        let outcome = match (self.streams.get_mut(&user), reply) {
            (Some(stream), Reply::Page(page)) if is_own => {
                stream.on_read(now, &mut self.shared, call, page)
            }
            _ if is_own => return None,
            (_, Reply::Page(page))
                if let Some((mut recall, limits)) = self.recalls.swap_remove(&call) =>
            {
                match recall.on_users_page(now, page) {
                    Ok(Some(read)) => self.shared.actions.push_back(Action::Command(call, read)),
                    over => return Some(Reply::Page(over.map(|_| recall.into_page(limits)))),
                }
                self.recalls.insert(call, (recall, limits));
                return None;
            }
            (Some(stream), reply) => stream.on_reply(now, &mut self.shared, reply),
            (None, reply) => return Some(reply),
        };
        if let Err(last) = outcome {
            self.end(user);
            self.shared.actions.push_back(Action::Reply(user, last));
        }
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

    pub fn tick(&mut self, now: Now, may_name: bool, is_strained: bool) {
        self.shared.is_strained = is_strained;
        (self.shared.wall, self.shared.may_name) = (now.wall, may_name);
        self.shared.given.tick(now.instant);
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.shared.actions.pop_front()
    }
}
