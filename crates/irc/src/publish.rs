//! `PRIVMSG` and `NOTICE`. The echo is the acknowledgement, so it waits for three copies.
//!
//! It also waits for the channel to bring the message back. A client goes on from the last message
//! that it saw, so an echo that overtook others' messages would make it skip them.

use std::time::Duration;

use ::client::wire::Tag;
use ::client::{Code, Refusal};
use base::{Key, Message};
use chat::wrapping;
use client::invalid;
use sessions::Time;
use tokio::time::Instant;

use super::caps::Cap;
use super::client::Client;
use super::names::{CHANNEL_RULE, Channel};
use super::output::{Label, Output};
use super::{Post, numeric};

/// The longest from a command to its echo, if only the channel is late. A command is answered in 10 s.
const ECHO_WAIT: Duration = Duration::from_secs(8);

pub struct Publish {
    tag: Tag,
    verb: &'static str,
    label: Label,
    channel: Channel,
    /// `None` if it was refused before it was sealed.
    key: Option<Key>,
    echo: Option<Post>,
    due: Instant,
    result: Option<Result<(), Refusal>>,
}

impl Client {
    pub(super) fn publish(
        &mut self,
        verb: &'static str,
        params: &[&str],
        label: Label,
        out: &mut Output,
    ) {
        let (code, details): (_, &[&str]) = match *params {
            [] => (numeric::NO_RECIPIENT, &["No recipient given"]),
            [_] | [_, "", ..] => (numeric::NO_TEXT_TO_SEND, &["No text to send"]),
            [target, text, ..] => match Channel::parse(target) {
                Some(channel) => return self.send(verb, channel, text, label, out),
                None if target.starts_with('#') => {
                    (numeric::NO_SUCH_CHANNEL, &[target, CHANNEL_RULE])
                }
                None => (numeric::NO_SUCH_NICK, &[target, "Name one channel or nick"]),
            },
        };
        // Programs send notices, and could answer an error with another for ever.
        out.respond(label, |out| (verb != "NOTICE").then(|| out.reply(code, details)));
    }

    fn send(
        &mut self,
        verb: &'static str,
        channel: Channel,
        text: &str,
        label: Label,
        out: &Output,
    ) {
        let tag = self.new_tag();
        let payload = wrapping::payload(text).ok_or_else(|| invalid("the only CTCP is ACTION"));
        let started = payload.and_then(|payload| {
            let key = self.session.publish(tag, channel.topic(), Time::Node, payload.as_bytes())?;
            self.channels.expect_own(&channel, key);
            let echo = out.caps.has(Cap::EchoMessage).then(|| {
                self.session.note_echo(channel.id(&self.session), key);
                let (origin, sender) = (out.node, out.nick.clone());
                let message = Message {
                    key,
                    origin,
                    sender,
                    payload: payload.into(),
                    verified: true,
                    predecessor: None,
                };
                Post::new(channel.topic(), &message, &out.node)
            });
            Ok((Some(key), echo))
        });
        let (key, echo) = started.unwrap_or_else(|refusal| {
            self.session.refuse(tag, refusal);
            (None, None)
        });
        let due = Instant::now() + ECHO_WAIT;
        self.publishes.push_back(Publish {
            tag,
            verb,
            label,
            channel,
            key,
            echo,
            due,
            result: None,
        });
    }

    pub(super) fn on_published(&mut self, tag: Tag, result: Result<(), Refusal>) {
        let Ok(index) = self.publishes.binary_search_by_key(&tag, |it| it.tag) else { return };
        let publish = &mut self.publishes[index];
        // Each keeper judges alone, so one may have taken what the others refuse.
        publish.result = Some(result.map_err(|mut refusal| {
            let is_for_debt = matches!(refusal.code, Code::Throttled | Code::OverQuota);
            if is_for_debt && publish.key.is_some() && refusal.may_have_stored() {
                refusal.message.to_mut().push_str("; it may have been stored all the same");
            }
            refusal
        }));
    }

    /// When the echo that waits only for its channel must go without it.
    pub fn echo_due(&self) -> Option<Instant> {
        self.publishes.front().filter(|it| it.result.is_some()).map(|it| it.due)
    }

    /// Answers in the order of the commands, which is also the order of history.
    pub fn answer_publishes(&mut self, out: &mut Output) {
        while let Some(Publish { result: Some(result), channel, key, echo, due, .. }) =
            self.publishes.front()
        {
            if let (Ok(()), Some(key), Some(_)) = (result, key, echo)
                && self.channels.awaits(channel, *key)
            {
                if Instant::now() < *due {
                    return;
                }
                self.channels.overtake(channel, *key, out);
            }
            let done = self.publishes.pop_front().expect("it is the front");
            out.respond(done.label, |out| match (&done.result, &done.echo) {
                (Some(Err(refusal)), _) => out.refuse(done.verb, done.channel.name(), refusal),
                (_, Some(echo)) => out.post(echo),
                (_, None) => {}
            });
            if let (Some(Err(_)), Some(key)) = (done.result, done.key) {
                self.channels.on_unstored(&done.channel, key, out);
            }
        }
    }
}
