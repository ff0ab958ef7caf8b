//! One command on its way. It makes its calls apart from the connection, and notes what then to write.

use std::collections::{BTreeMap, BTreeSet};

use ::client::{Code, Refusal};
use base::NodeId;
use chat::Call;
use chat::answer::{Invitation, Message, Room, Updates};
use client::invalid;
use rooms::{ChannelId, Kind, Position, RecordId, RoomId};
use serde::de::DeserializeOwned;

use super::news::{News, Reader};
use super::people::Source;
use super::seat::{self, Seat};
use super::{Event, Rooms, SERVICE};
use crate::history::{INCOMPLETE, warn_of_gap};
use crate::input::Command;
use crate::numeric;
use crate::output::{Label, Output};

pub const NO_ROOM: &str = "You are in no such room";

/// An answer waits for at most so many parts of the news, of 500 messages each.
const MAX_READS: usize = 4;

type Effect = Box<dyn FnOnce(&mut Rooms, &mut Output) + Send + Sync>;
pub type Outcome<T = ()> = Result<T, Failure>;

pub struct Task {
    pub reader: Reader,
    pub here: NodeId,
    pub verb: String,
    params: Vec<String>,
    /// As the client knows it, if it is one of its rooms.
    pub target: String,
    pub room: Option<Room>,
    pub channel: ChannelId,
    /// See [`Seat::part`].
    pub part: Option<String>,
    /// See [`Seat::edge`].
    pub edge: Position,
    /// See [`Seat::borrowed`].
    pub borrowed: Option<Position>,
    /// Those to the rooms that have the target's name.
    invitations: BTreeMap<RoomId, RecordId>,
    /// For a command about all channels, those whose members the client is not told of.
    pub unfollowed: BTreeSet<RoomId>,
    /// The kind of batch that the answer is, if any.
    pub batch: Option<&'static str>,
    /// That batch may lack messages.
    pub is_partial: bool,
    /// The message that it has sent, which the news must leave out.
    sent: Option<RecordId>,
    /// The news has not got as far as that.
    overtakes: bool,
    /// See [`Rooms::unknown`].
    pub unknown: Option<Refusal>,
    news: Vec<Result<Box<News>, Refusal>>,
    effects: Vec<Effect>,
    /// The news that is told after the answer.
    later: Vec<Updates>,
}

pub enum Failure {
    Refused(Refusal),
    /// A numeric, and its parameters.
    Numeric(&'static str, Vec<String>),
    /// The code of a `FAIL`, and its details.
    Fail(&'static str, Vec<String>),
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

pub fn error(numeric: &'static str, params: &[&str]) -> Failure {
    Failure::Numeric(numeric, owned(params))
}

pub fn fail(code: &'static str, details: &[&str]) -> Failure {
    Failure::Fail(code, owned(details))
}

impl Task {
    pub fn new(rooms: &Rooms, command: &Command, target: &str, here: NodeId) -> Self {
        let seat = rooms.seats.values().find(|it| it.name.eq_ignore_ascii_case(target));
        let name = |it: &Invitation| match it.kind {
            Kind::Direct => {
                Source::new(&rooms.reader.caller, it.from, &it.from_name, &here).nick().into()
            }
            _ => seat::channel(&it.room_name, it.room),
        };
        let invitations =
            rooms.invitations.iter().filter(|it| name(it).eq_ignore_ascii_case(target));
        let invitations: BTreeMap<_, _> = invitations.map(|it| (it.room, it.id)).collect();
        let seat = seat.or_else(|| rooms.by_id(target).filter(|_| invitations.is_empty()));
        // For a message, the node looks among all whom the user knows.
        let is_about_talk = matches!(&*command.verb, "CHATHISTORY" | "MARKREAD" | "REDACT");
        let seat = seat
            .or_else(|| rooms.by_peer(target).filter(|_| is_about_talk && invitations.is_empty()));
        // Eight digits can be matched by trying keys. The node refuses a nick that fits two people.
        let has_double = |seat: &Seat| {
            rooms.seats.values().filter(|it| it.name.eq_ignore_ascii_case(&seat.name)).count() > 1
        };
        let seat = seat.filter(|it| !has_double(it));
        let is_about_all = matches!(&*command.verb, "LIST" | "WHOIS");
        let seats = is_about_all.then(|| rooms.seats.values()).into_iter().flatten();
        let unfollowed = seats.filter(|it| it.is_channel() && it.people.is_none());
        Self {
            unfollowed: unfollowed.map(|it| it.room.id).collect(),
            reader: rooms.reader.clone(),
            here,
            verb: command.verb.to_string(),
            params: owned(&command.params),
            target: seat.map_or(target, |it| &it.name).into(),
            room: seat.map(|it| it.room.clone()),
            channel: seat.map(|it| it.channel).unwrap_or_default(),
            part: seat.and_then(|it| it.part.clone()),
            edge: seat.map_or(Position::ZERO, |it| it.edge),
            borrowed: seat.and_then(|it| it.borrowed),
            invitations,
            batch: None,
            is_partial: false,
            sent: None,
            overtakes: false,
            unknown: rooms.unknown().cloned(),
            news: Vec::new(),
            effects: Vec::new(),
            later: Vec::new(),
        }
    }

    pub async fn run(mut self) -> Box<Self> {
        let (verb, params) = (self.verb.clone(), std::mem::take(&mut self.params));
        if let Err(failure) = self.dispatch(&verb, &borrowed(&params)).await {
            let target = self.target.clone();
            self.then(move |_, out| failure.write(&verb, &target, out));
        }
        self.into()
    }

    pub fn answer(self, label: Label, rooms: &mut Rooms, out: &mut Output) {
        self.sent.into_iter().for_each(|id| rooms.posts.add(id));
        let mut news = self.news.into_iter().map(Event::News);
        // Only to `JOIN` is the news itself the answer.
        if self.verb != "JOIN" {
            news.by_ref().for_each(|it| rooms.on_event(it, out));
        }
        if let Some(id) = self.sent.filter(|_| self.overtakes) {
            rooms.overtake(id, out);
        }
        let write = |out: &mut Output| {
            news.for_each(|it| rooms.on_event(it, out));
            self.effects.into_iter().for_each(|it| it(rooms, out));
        };
        if let Some(kind) = self.batch {
            if self.is_partial {
                warn_of_gap(&self.target, INCOMPLETE, out);
            }
            let batch = out.open(label, &[kind, &self.target]);
            out.within(batch, write);
            out.close(batch);
        } else {
            out.respond(label, write);
        }
        self.later.iter().for_each(|it| rooms.tell_of_messages(it, out));
    }

    async fn dispatch(&mut self, verb: &str, params: &[&str]) -> Outcome {
        let is_for_service = self.target.eq_ignore_ascii_case(SERVICE);
        match (verb, params) {
            ("PRIVMSG" | "NOTICE", [_] | [_, "", ..]) => {
                Err(error(numeric::NO_TEXT_TO_SEND, &["No text to send"]))
            }
            ("PRIVMSG", [_, text, ..]) if is_for_service => self.serve(text).await,
            ("NOTICE", _) if is_for_service => Ok(()),
            ("CHATHISTORY", [way, _, rest @ ..]) => self.history(way, rest).await,
            _ if let Some(refusal) = self.unknown.take() => Err(refusal.unsent().into()),
            ("PRIVMSG" | "NOTICE", [_, text, ..]) => self.send(text).await,
            ("REDACT", [_, id, reason @ ..]) => self.redact(id, reason.first().copied()).await,
            ("TOPIC", [_, rest @ ..]) => self.topic(rest.first().copied()).await,
            ("MARKREAD", [_, rest @ ..]) => self.mark_read(rest.first().copied()).await,
            ("JOIN", _) => self.join().await,
            // Clients part from a channel when its window is closed, which must not cost a membership.
            ("PART", [name, ..]) => self.id().and_then(|_| {
                Err(invalid(format!("to leave the room for good: /msg {SERVICE} leave {name}"))
                    .into())
            }),
            ("NAMES", _) => self.names().await,
            ("WHO", _) => self.who().await,
            ("WHOIS", _) => self.whois().await,
            ("INVITE", [nick, ..]) => self.invite(nick).await,
            ("KICK", [_, nick, reason @ ..]) => self.kick(nick, reason.first().copied()).await,
            ("MODE", [_, rest @ ..]) => self.mode(rest).await,
            _ => Err(error(numeric::NEED_MORE_PARAMS, &[verb, "Not enough parameters"])),
        }
    }

    pub fn room(&self) -> Outcome<&Room> {
        self.room.as_ref().ok_or_else(|| error(numeric::NO_SUCH_CHANNEL, &[&self.target, NO_ROOM]))
    }

    /// The call that accepts the target's invitation or request, if there is one.
    pub fn acceptance(&self) -> Outcome<Option<Call>> {
        if self.invitations.len() > 1 {
            return Err(invalid(format!("that fits two invitations: /msg {SERVICE} me")).into());
        }
        Ok(self.invitations.values().next().map(|it| Call::Accept { invitation: it.to_string() }))
    }

    /// The room's, as calls take it.
    pub fn id(&self) -> Outcome<String> {
        Ok(self.room()?.id.to_string())
    }

    pub async fn ask<T: DeserializeOwned>(&self, call: Call) -> Result<T, Refusal> {
        Box::pin(self.reader.caller.clone().call(call)).await?.parse()
    }

    pub async fn call(&self, call: Call) -> Result<serde_json::Value, Refusal> {
        self.ask(call).await
    }

    pub fn then(&mut self, effect: impl FnOnce(&mut Rooms, &mut Output) + Send + Sync + 'static) {
        self.effects.push(Box::new(effect));
    }

    /// Changes what the client is known to know of the room. News that was read before that is dropped.
    pub fn update(&mut self, change: impl FnOnce(&mut Seat, &mut Output) + Send + Sync + 'static) {
        let Some(id) = self.room.as_ref().map(|it| (it.id, self.channel)) else { return };
        self.then(move |rooms, out| {
            rooms.seats.entry(id).and_modify(|seat| change(seat, out));
            rooms.listen();
        });
    }

    /// Has the client told, before the answer, what has happened so far. Returns whether there is more.
    pub async fn catch_up(&mut self) -> bool {
        for _ in 0..MAX_READS {
            let news = self.reader.read(false).await;
            let has_more = news.as_ref().is_ok_and(|it| self.reader.pass(it));
            self.news.push(news);
            if !has_more {
                return false;
            }
        }
        true
    }

    /// The same, so that the answer stands in the place of the message that it has `sent`.
    pub async fn catch_up_to(&mut self, sent: &Message) {
        self.sent = Some(sent.id);
        self.overtakes =
            self.catch_up().await && !self.news.iter().flatten().any(|it| it.brings(sent.id));
        self.later.extend(self.news.iter_mut().flatten().map(|it| it.split_after(sent)));
    }

    pub fn reply(&mut self, numeric: &'static str, params: &[&str]) {
        let params = owned(params);
        self.then(move |_, out| out.reply(numeric, &borrowed(&params)));
    }

    /// Shows the client its own command, with these parameters after the target.
    pub fn confirm(&mut self, params: &[&str]) {
        let (verb, params) = (self.verb.clone(), owned(&[&[&*self.target], params].concat()));
        self.then(move |_, out| out.relay(&verb, &borrowed(&params)));
    }
}

impl Failure {
    fn write(self, verb: &str, target: &str, out: &mut Output) {
        match (self, verb) {
            // Programs send notices, and could answer an error with another for ever.
            (Self::Numeric(..), "NOTICE") => {}
            (Self::Refused(it), "NOTICE") if it.code == Code::NotFound => {}
            (Self::Numeric(numeric, params), _) => out.reply(numeric, &borrowed(&params)),
            (Self::Fail(code, details), _) => out.fail(verb, code, &borrowed(&details)),
            (Self::Refused(it), "TOPIC" | "INVITE" | "KICK" | "MODE")
                if it.code == Code::Forbidden =>
            {
                out.reply(numeric::OPERATOR_NEEDED, &[target, &it.message]);
            }
            (Self::Refused(refusal), _) => out.refuse(verb, target, &refusal),
        }
    }
}

fn owned(words: &[&str]) -> Vec<String> {
    words.iter().map(|it| it.to_string()).collect()
}

fn borrowed(words: &[String]) -> Vec<&str> {
    words.iter().map(String::as_str).collect()
}
