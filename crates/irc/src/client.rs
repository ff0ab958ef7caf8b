//! A client that has logged in.
//!
//! IRC clients expect each command to see the effect of those before it. Commands of one kind do
//! not depend on each other, so they run together. Any other waits until they are answered.

use std::collections::VecDeque;
use std::sync::Arc;

use ::client::wire::Tag;
use chat::{Caller, Chat};
use futures_util::future::BoxFuture;
use sessions::{Outcome, Session};

use super::channels::{Channels, Marked};
use super::history::{Edge, Query};
use super::input::Command;
use super::marks::Signal;
use super::output::Output;
use super::publish::Publish;
use super::rooms::Rooms;
use super::{Goodbye, info};

/// Enough for 5,000 messages a second at 200 ms each.
const MAX_PUBLISHES: usize = 1024;
const MAX_QUERIES: usize = 4;

pub struct Client {
    pub session: Session,
    pub(super) channels: Channels,
    pub(super) rooms: Rooms,
    /// Unanswered, in the order of their commands and so of their tags.
    pub(super) publishes: VecDeque<Publish>,
    pub(super) queries: VecDeque<Query>,
    /// One for each channel, the latest first.
    pub(super) edges: Vec<Edge>,
    /// A read mark on its way to the disk.
    pub(super) marking: Option<BoxFuture<'static, Marked>>,
    pub(super) marks: Signal,
    last_tag: Tag,
}

impl Client {
    pub fn new(mut session: Session, chat: &Arc<Chat>, marks: Signal) -> Self {
        session.give_whole_pages();
        let (channels, publishes, queries, edges, last_tag) = Default::default();
        Self {
            rooms: Rooms::new(Caller::new(chat, &session), chat.service.id),
            session,
            channels,
            publishes,
            queries,
            edges,
            marking: None,
            marks,
            last_tag,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.publishes.is_empty()
            && self.queries.is_empty()
            && self.marking.is_none()
            && !self.channels.is_joining()
            && !self.rooms.is_busy()
    }

    pub fn may_start(&self, command: &Command) -> bool {
        let may_join_in = match &*command.verb {
            _ if Rooms::target(command).is_some() => {
                return self.is_idle() && !self.rooms.is_starting();
            }
            _ if Rooms::concern(command) && self.rooms.is_starting() => return false,
            "PRIVMSG" | "NOTICE" => (1..MAX_PUBLISHES).contains(&self.publishes.len()),
            "CHATHISTORY" => (1..MAX_QUERIES).contains(&self.queries.len()),
            "JOIN" => self.channels.is_joining() && command.params.first() != Some(&"0"),
            // Typing notices and keep-alives change nothing.
            "TAGMSG" | "PONG" => true,
            _ => false,
        };
        may_join_in || self.is_idle()
    }

    pub fn obey(&mut self, command: &Command, out: &mut Output) -> Result<(), Goodbye> {
        out.check_quit(command)?;
        let label = out.label(command);
        match (&*command.verb, &command.params[..]) {
            (verb, _) if let Some(flaw) = command.flaw => {
                out.respond(label, |out| out.reject(verb, flaw));
            }
            _ if let Some(target) = Rooms::target(command) => {
                self.rooms.obey(command, target, label, out)
            }
            ("PRIVMSG", params) => self.publish("PRIVMSG", params, label, out),
            ("NOTICE", params) => self.publish("NOTICE", params, label, out),
            ("CHATHISTORY", params) => self.query(params, label, out),
            ("JOIN", [names, ..]) => self.join(names, label, out),
            ("PART", [names, reason @ ..]) => {
                out.respond(label, |out| self.part(names, reason, out))
            }
            ("MARKREAD", params) => self.mark_read(params, label, out),
            ("LIST", params) => {
                let channels = self.channels.joined().map(|it| it.name().to_owned()).collect();
                let wanted = params.first().map(|it| it.to_string());
                self.rooms.count_members(command, label, out, move |rooms, refusal, out| {
                    info::list(wanted.as_deref(), channels, rooms, refusal, out);
                });
            }
            (verb, params) => out.respond(label, |out| info::answer(verb, params, self, out)),
        }
        Ok(())
    }

    pub fn on_outcome(&mut self, tag: Tag, outcome: Outcome, out: &mut Output) {
        match outcome {
            Outcome::Event(delivery) => self.channels.on_delivery(tag, &delivery, out),
            Outcome::Subscribed(_) => self.channels.on_live(tag, &self.session, out),
            Outcome::Notice(notice) => self.channels.on_notice(tag, &notice, out),
            Outcome::Published(_) => self.on_published(tag, Ok(())),
            Outcome::Page(_, page, _) => self.on_page(tag, Ok(*page), out),
            Outcome::Refused(refusal) if self.channels.has(tag) => {
                self.channels.on_refused(tag, &refusal, out);
            }
            Outcome::Refused(refusal) if self.queries.is_empty() => {
                self.on_published(tag, Err(refusal));
            }
            Outcome::Refused(refusal) => self.on_page(tag, Err(refusal), out),
        }
        self.answer_publishes(out);
    }

    pub(super) fn new_tag(&mut self) -> Tag {
        self.last_tag += 1;
        self.last_tag
    }
}
