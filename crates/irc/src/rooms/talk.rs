//! `PRIVMSG`, `NOTICE`, `REDACT` and `TOPIC`, and the words that go to the service.

use ::client::Code;
use chat::answer::Message;
use chat::lines::{Origin, STORED_NOTICE};
use chat::{Call, lines, wrapping};
use clap::Parser;
use client::invalid;
use rooms::RoomId;

use super::task::{NO_ROOM, Outcome, Task, fail};
use super::{PART, PREFIX, SERVICE, tell, words};
use crate::caps::Cap;
use crate::numeric;

#[derive(Parser)]
#[command(name = SERVICE, about = None, no_binary_name = true, color = clap::ColorChoice::Never)]
struct Words {
    #[command(subcommand)]
    call: Call,
}

/// Whether it names its room as `&garden/seeds-1f2e3d4c`, and would not keep to that channel.
fn drops_channel(call: &Call) -> bool {
    let room = match call {
        Call::Send { room, channel: None, thread: None, reply_to: None, .. }
        | Call::MarkRead { room, channel: None, .. }
        | Call::Notify { room, channel: None, .. }
        | Call::AddHook { room, channel: None, .. } => Some(room),
        Call::Messages(it) if it.channel.is_none() && it.thread.is_none() => Some(&it.room),
        Call::Search(it) if it.channel.is_none() => it.room.as_ref(),
        _ => None,
    };
    room.is_some_and(|it| it.starts_with(PREFIX) && it.contains(PART))
}

impl Task {
    /// Makes any call, in the words of the command line.
    pub async fn serve(&mut self, text: &str) -> Outcome {
        let mut words = words::split(text);
        // IRC's services take a command in any case.
        for word in words.iter_mut().flatten() {
            word.make_ascii_lowercase();
            if word != "help" {
                break;
            }
        }
        let said = match words.map(Words::try_parse_from) {
            Some(Ok(Words { call })) if drops_channel(&call) => {
                Err(invalid("that names a channel; give it as --channel NAME too"))
            }
            Some(Ok(Words { call })) => match self.call(call.clone()).await {
                Ok(it) => Ok(lines(&call, it, async { self.ask(Call::Me {}).await.ok() }).await),
                Err(refusal) => Err(refusal),
            },
            Some(Err(help)) => Ok(help.to_string().lines().map(Into::into).collect()),
            None => Err(invalid("a quotation mark is not closed")),
        };
        let said = said.unwrap_or_else(|refusal| vec![format!("Refused: {}", refusal.message)]);
        self.then(|_, out| tell(said, out));
        Ok(())
    }

    pub async fn send(&mut self, text: &str) -> Outcome {
        let mut text = wrapping::payload(text).ok_or_else(|| invalid("the only CTCP is ACTION"))?;
        if self.verb == "NOTICE" {
            text.insert_str(0, STORED_NOTICE);
        }
        let room = match &self.room {
            Some(room) => room.id.to_string(),
            // The node says why not.
            None if self.target.starts_with(PREFIX) && !self.target.contains(PART) => {
                self.target.clone()
            }
            None if self.target.starts_with(PREFIX) => self.id()?,
            None => self.open_talk().await?.to_string(),
        };
        let call = Call::Send {
            room: room.clone(),
            text: text.clone(),
            key: None,
            failovers: None,
            reply_to: None,
            // The client means the name, which may have passed to another channel that it has yet to hear of.
            // With a `#`, no name is taken for an id.
            channel: self
                .part
                .as_ref()
                .map(|it| format!("#{it}"))
                .or((!self.channel.is_general()).then(|| self.channel.to_string())),
            thread: None,
            via: None,
        };
        let sent: Message = self.ask(call).await.inspect_err(|refusal| {
            if refusal.may_have_stored() {
                self.then(|rooms, _| rooms.refused.add(room, text));
            }
        })?;
        // A client goes on from the last line that it saw, so an echo must not overtake others' messages.
        self.catch_up_to(&sent).await;
        self.then(move |rooms, out| {
            let seat = rooms.seats.get(&(sent.room, sent.channel)).or(rooms.parted_seat(&sent));
            if let Some(seat) = seat.filter(|_| out.caps.has(Cap::EchoMessage)) {
                out.post(&seat.post(&rooms.reader.caller, &sent, out));
            }
        });
        Ok(())
    }

    /// Accepts the target's request for direct messages, or sends them one.
    async fn open_talk(&self) -> Outcome<RoomId> {
        let mut opened = match self.acceptance()? {
            Some(call) => self.call(call).await?,
            None => self.call_for(&self.target, |who| Call::Direct { who }).await?,
        };
        let room = serde_json::from_value(opened["room"].take()).map_err(invalid)?;
        // What they have written must be read before the answer to it is placed.
        self.read_to_end(room).await?;
        Ok(room)
    }

    pub async fn redact(&mut self, id: &str, reason: Option<&str>) -> Outcome {
        let room = self.id().map_err(|_| fail("INVALID_TARGET", &[&self.target, NO_ROOM]))?;
        let origin = Origin::parse(id);
        // Release 0.3.0 gave the lines of edits and of reactions alike ids with a `_`.
        if matches!(origin, Some(Origin::Reaction(_))) || id.contains('_') {
            return Err(fail("REDACT_FORBIDDEN", &[&self.target, id, "That line is no message"]));
        }
        self.call(Call::Delete { room, message: id.into() }).await.map_err(|it| match it.code {
            Code::Forbidden => fail("REDACT_FORBIDDEN", &[&self.target, id, &it.message]),
            Code::NotFound => fail("UNKNOWN_MSGID", &[&self.target, id, &it.message]),
            _ => it.into(),
        })?;
        // Otherwise the updates tell of it.
        let Some(Origin::Message(whole)) = origin else { return Ok(()) };
        let (target, reason) = (self.target.clone(), reason.map(str::to_owned));
        self.then(move |rooms, out| {
            if out.caps.has(Cap::Redaction) {
                rooms.deletions.add(whole);
                let id = whole.to_string();
                out.relay("REDACT", &[&[&*target, &id], reason.as_deref().as_slice()].concat());
            }
        });
        Ok(())
    }

    pub async fn topic(&mut self, text: Option<&str>) -> Outcome {
        let (channel, old) = (self.target.clone(), self.room()?.description.clone());
        match text.map(str::to_owned) {
            None if old.is_empty() => self.reply(numeric::NO_TOPIC, &[&channel, "No topic is set"]),
            None => self.reply(numeric::TOPIC, &[&channel, &old]),
            Some(text) => {
                let (room, description) = (self.id()?, Some(text.clone()));
                self.call(Call::Describe { room, name: None, description, open: None }).await?;
                self.confirm(&[&text]);
                self.update(|seat, _| seat.room.description = text);
            }
        }
        Ok(())
    }
}
