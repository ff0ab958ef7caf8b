//! Rooms in IRC. Each of the user's rooms is a channel that starts with `&`, which the client is put in
//! unasked. Every other call is a message to [`SERVICE`], in the words of the command line.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ::client::Refusal;
use clap::Parser;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rooms::{AccountId, RecordId, RoomId};
use serde_json::Value;

use super::caps::Cap;
use super::input::Command;
use super::output::{Label, Output};
use super::{Post, channels, names, numeric, post};
use crate::service::chat::answer::{Me, Message, Updates};
use crate::service::chat::{Call, Caller, handle, lines};
use crate::service::{clock, invalid};

pub const SERVICE: &str = "RoomServ";
pub const PREFIX: char = '&';
/// The pause after updates were refused.
const REST: Duration = Duration::from_secs(2);
const MAX_OWN: usize = 1024;

#[derive(Parser)]
#[command(name = SERVICE, about = None, no_binary_name = true, color = clap::ColorChoice::Never)]
struct Words {
    #[command(subcommand)]
    call: Call,
}

pub struct Rooms {
    caller: Caller,
    /// A channel keeps its name while the client is in it.
    channels: BTreeMap<RoomId, String>,
    /// Those that the client has been told of.
    invitations: BTreeSet<RecordId>,
    /// What this connection has sent, and updates have yet to bring.
    own: BTreeSet<RecordId>,
    cursor: Option<u64>,
    /// Whether the client has been told that updates are refused, and that the network is held up.
    is_held_up: bool,
    is_cut_off: bool,
    news: BoxFuture<'static, Event>,
    /// Updates wait for it, so that the client's own message is known by the time they bring it.
    command: Option<BoxFuture<'static, Event>>,
}

pub enum Event {
    News(Result<(Updates, Option<Box<Me>>), Refusal>),
    Answer(Box<Asked>, Result<Value, Refusal>),
}

pub struct Asked {
    label: Label,
    verb: String,
    target: String,
    call: Option<Call>,
}

impl Rooms {
    pub fn new(caller: Caller) -> Self {
        let news = listen(caller.clone(), None, Duration::ZERO);
        let (channels, invitations, own, cursor, is_held_up, command) = Default::default();
        Self {
            caller,
            channels,
            invitations,
            own,
            cursor,
            is_held_up,
            is_cut_off: false,
            news,
            command,
        }
    }

    pub fn takes(command: &Command) -> bool {
        let Some(target) = command.params.first().filter(|_| command.flaw.is_none()) else {
            return false;
        };
        match &*command.verb {
            "PRIVMSG" => target.starts_with(PREFIX) || target.eq_ignore_ascii_case(SERVICE),
            "JOIN" | "PART" | "REDACT" => target.starts_with(PREFIX) && !target.contains(','),
            _ => false,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.command.is_some()
    }

    /// Starts a command that it [takes](Self::takes).
    pub fn obey(&mut self, command: &Command, label: Label, out: &mut Output) {
        let (verb, target) = (command.verb.to_string(), command.params[0].to_owned());
        let joined = self.channels.iter().find(|(_, name)| name.eq_ignore_ascii_case(&target));
        let room = joined.map_or(target.clone(), |(id, _)| id.to_string());
        let call = match (&*verb, command.params.get(1)) {
            ("JOIN", _) if target.contains('.') => Ok(Call::Join { link: target[1..].into() }),
            // The client is put in its rooms anyway, so this only finds out whether that is one.
            ("JOIN", _) => Ok(Call::Members { room, after: None }),
            // Clients part from a channel when its window is closed, which must not cost a membership.
            ("PART", _) => {
                Err(invalid(format!("to leave the room for good: /msg {SERVICE} leave {target}")))
            }
            (_, None | Some(&"")) => return out.respond(label, |out| out.too_few_params(&verb)),
            ("REDACT", Some(id)) => Ok(Call::Delete { room, message: (*id).into() }),
            (_, Some(text)) if target.starts_with(PREFIX) => post::payload(text)
                .map(|text| Call::Send { room, text, key: None, reply_to: None })
                .ok_or_else(|| invalid("the only CTCP is ACTION")),
            (_, Some(text)) => match shlex::split(text).map(Words::try_parse_from) {
                Some(Ok(words)) => Ok(words.call),
                Some(Err(help)) => {
                    return out.respond(label, |out| tell(help.to_string().lines(), out));
                }
                None => Err(invalid("a quotation mark is not closed")),
            },
        };
        let (caller, asked) =
            (self.caller.clone(), Asked { label, verb, target, call: call.clone().ok() });
        let answer = async move { caller.call(call?).await };
        self.command = Some(answer.map(|answer| Event::Answer(asked.into(), answer)).boxed());
    }

    /// Safe to cancel. The event must be given to [`on_event`](Self::on_event) before the next call.
    pub async fn next(&mut self) -> Event {
        self.command.as_mut().unwrap_or(&mut self.news).await
    }

    pub fn on_event(&mut self, event: Event, out: &mut Output) {
        match event {
            Event::Answer(mut asked, answer) => {
                self.command = None;
                out.respond(std::mem::take(&mut asked.label), |out| {
                    self.on_answer(*asked, answer, out)
                });
            }
            Event::News(news) => {
                let was_held_up = std::mem::replace(&mut self.is_held_up, news.is_err());
                match news {
                    Ok((updates, me)) => self.on_news(updates, me, out),
                    Err(_) if was_held_up => {}
                    Err(refusal) => tell([format!("Your rooms are held up: {refusal}")], out),
                }
                self.news =
                    listen(self.caller.clone(), self.cursor, REST * u32::from(self.is_held_up));
            }
        }
    }

    fn on_answer(&mut self, asked: Asked, answer: Result<Value, Refusal>, out: &mut Output) {
        let is_for_service = !asked.target.starts_with(PREFIX);
        match (answer, asked.call) {
            (Err(refusal), _) if is_for_service => {
                tell([format!("Refused: {}", refusal.message)], out)
            }
            (Err(refusal), _) => out.refuse(&asked.verb, &asked.target, &refusal),
            (Ok(answer), Some(call)) if is_for_service => tell(lines(&call, answer), out),
            (Ok(answer), Some(Call::Send { .. })) => {
                let Ok(message) = serde_json::from_value::<Message>(answer) else { return };
                if self.own.len() == MAX_OWN {
                    self.own.pop_first();
                }
                self.own.insert(message.id);
                if out.caps.has(Cap::EchoMessage) {
                    out.post(&post_of(&message, &out.source(), &asked.target, &message.plain()));
                }
            }
            (Ok(_), _) => {}
        }
    }

    fn on_news(&mut self, updates: Updates, me: Option<Box<Me>>, out: &mut Output) {
        self.cursor = Some(updates.cursor);
        me.into_iter().for_each(|me| self.follow_list(*me, out));
        for message in updates.messages.iter().filter(|it| !self.own.remove(&it.id)) {
            let Some(channel) = self.channels.get(&message.room) else { continue };
            let source = source(&self.caller, message.account, &message.name, out);
            // A client highlights only its own nick.
            let call = if message.mentions_me { format!(" [{}]", out.nick) } else { String::new() };
            out.post(&post_of(message, &source, channel, &(message.plain() + &call)));
        }
        // IRC cannot change a line, so each of these is one of its own. Its id ends in that of the message,
        // and calls take it for that.
        let edits =
            updates.edited.iter().map(|it| (it.room, it.id, it.account, &it.name, it.plain()));
        let reactions = updates.reactions.iter().filter(|it| it.on).map(|it| {
            let text = format!("/me reacted {} to {}", it.emoji, it.message);
            (it.room, it.message.id, it.account, &it.name, text)
        });
        for (index, (room, id, account, name, text)) in edits.chain(reactions).enumerate() {
            let Some(channel) = self.channels.get(&room) else { continue };
            let (source, id) = (
                source(&self.caller, account, name, out),
                format!("{}_{index}-{id}", updates.cursor),
            );
            out.post(&Post::of(&source, channel, text.as_bytes(), clock::wall_clock(), id));
        }
        for (room, channel) in &self.channels {
            let deleted = updates.deleted.iter().filter(|it| it.room == *room);
            if out.caps.has(Cap::Redaction) {
                deleted.for_each(|it| out.send("REDACT", &[channel, &it.id.to_string()]));
            } else if let count @ 1.. = deleted.count() {
                out.send("NOTICE", &[channel, &format!("Messages deleted here: {count}")]);
            }
        }
    }

    /// Puts the client in the account's rooms and out of others, and tells it of new invitations.
    fn follow_list(&mut self, me: Me, out: &mut Output) {
        let hold_up = me.rooms.iter().find_map(|room| room.held_up.as_ref());
        match (std::mem::replace(&mut self.is_cut_off, hold_up.is_some()), hold_up) {
            (false, Some(reason)) => {
                tell([format!("Messages in your rooms are held up: {reason}")], out)
            }
            (true, None) => tell(["Your rooms are live again"], out),
            _ => {}
        }
        let nick = out.nick.clone();
        self.channels.retain(|id, channel| {
            match me.rooms.iter().find(|room| room.id == *id) {
                None => out.relay("PART", &[channel]),
                Some(room) if room.role.is_some() => return true,
                Some(room) => out.send(
                    "KICK",
                    &[channel, &nick, if room.banned { "Banned" } else { "Removed" }],
                ),
            }
            false
        });
        for room in me.rooms.iter().filter(|room| room.role.is_some()) {
            if self.channels.contains_key(&room.id) {
                continue;
            }
            let short = format!("{PREFIX}{}", handle(&room.name, &room.id)).to_ascii_lowercase();
            let is_taken = self.channels.values().any(|it| *it == short);
            let channel = if is_taken { format!("{PREFIX}room-{}", room.id) } else { short };
            out.relay("JOIN", &[&channel]);
            out.reply(
                numeric::TOPIC,
                &[&channel, format!("{} {}", room.name, room.description).trim()],
            );
            channels::names(&channel, true, out);
            self.channels.insert(room.id, channel);
        }
        let told = std::mem::replace(
            &mut self.invitations,
            me.invitations.iter().map(|it| it.id).collect(),
        );
        let new = me.invitations.iter().filter(|it| !told.contains(&it.id));
        tell(new.map(|it| format!("{it}. To join: /msg {SERVICE} accept {}", it.id)), out);
    }
}

/// Waits for news after `cursor`, or without one for the list of rooms.
fn listen(caller: Caller, cursor: Option<u64>, rest: Duration) -> BoxFuture<'static, Event> {
    let news = async move {
        if !rest.is_zero() {
            tokio::time::sleep(rest).await;
        }
        caller.await_account().await;
        let Some(cursor) = cursor else {
            let me: Box<Me> = Box::pin(caller.ask(Call::Me {})).await?;
            return Ok((Updates { cursor: me.cursor, ..Updates::default() }, Some(me)));
        };
        let updates = Box::pin(caller.clone().await_updates(cursor)).await?;
        let me = if updates.me { Some(Box::pin(caller.ask(Call::Me {})).await?) } else { None };
        Ok((updates, me))
    };
    news.map(Event::News).boxed()
}

fn source(caller: &Caller, account: AccountId, name: &str, out: &Output) -> String {
    if let Some(user) = caller.user_of(account).filter(|it| !it.eq_ignore_ascii_case(SERVICE)) {
        return names::source(&user, Some(&out.node), &out.node);
    }
    // No user's name has a `|`, so no account passes for a user of this node.
    let nick = handle(name, &account).replace('-', "|");
    format!("{nick}!account@{}", names::host(&account.0))
}

fn post_of(message: &Message, source: &str, channel: &str, text: &str) -> Post {
    let time = names::parse_time(&message.sent_at).unwrap_or_default();
    Post::of(source, channel, text.as_bytes(), time, message.id.to_string())
}

/// Notices from the service. A long line, such as an export, takes several.
fn tell(lines: impl IntoIterator<Item = impl AsRef<str>>, out: &mut Output) {
    const ROOM: usize = 400;
    for line in lines {
        let mut rest = line.as_ref();
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(ROOM));
            out.notice_from(SERVICE, piece);
        }
    }
}
