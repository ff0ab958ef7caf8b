//! One user, who follows all their rooms and does their part of the script.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use checker::Violation;
use client::Id;
use serde_json::{Value, json};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Following;
use super::outcomes::{Inboxes, Outcomes, State};
use super::script::Deed;
use super::socket::{Head, Socket, Updates};

/// The tags of calls. That of an act is its number, counted from the last of these.
const UPDATES: usize = 2;
pub const PROBE: usize = 3;
pub const ACTS: usize = 4;
const PAUSE: Duration = Duration::from_millis(200);

pub struct User {
    pub number: u32,
    pub socket: Socket,
    pub following: Following,
    pub cursor: u64,
    pub inboxes: Inboxes,
    /// The ids of all rooms.
    pub rooms: Rc<[Id<16>]>,
    /// No other run has the same keys.
    pub run: u64,
    pub outcomes: Rc<RefCell<Outcomes>>,
}

impl User {
    /// Makes the calls with these `tags`.
    pub async fn take_part(mut self, tags: UnboundedReceiver<usize>) {
        let Err(error) = self.converse(tags).await;
        self.outcomes.borrow_mut().violations.add(Violation::Garbled, || format!("{error:#}"));
    }

    async fn converse(&mut self, mut tags: UnboundedReceiver<usize>) -> Result<Infallible> {
        self.follow().await?;
        loop {
            tokio::select! {
                Some(tag) = tags.recv() => match self.call(tag) {
                    Some(call) => self.socket.send(tag, call).await?,
                    None => self.outcomes.borrow_mut().outcomes[tag - ACTS].state = State::Skipped,
                },
                frame = self.socket.receive() => self.take(&frame?).await?,
            }
        }
    }

    async fn follow(&mut self) -> Result<()> {
        let call = match self.following {
            Following::Pushed => json!({ "type": "follow", "after": self.cursor }),
            Following::LongPoll => json!({ "type": "updates", "after": self.cursor, "wait": true }),
        };
        self.socket.send(UPDATES, call).await
    }

    fn call(&self, tag: usize) -> Option<Value> {
        let Some(number) = tag.checked_sub(ACTS) else { return Some(json!({ "type": "hello" })) };
        let all = &mut *self.outcomes.borrow_mut();
        let room = self.rooms[all.acts[number].room as usize];
        let is_plain = matches!(all.acts[number].deed, Deed::Say { is_reply: false, .. });
        all.outcomes[number].about = self.inboxes[&room].last.filter(|_| !is_plain);
        let message = all.outcomes[number].about.map(|it| it.1);
        Some(match &all.acts[number].deed {
            Deed::Say { text, .. } => {
                let key = format!("{}/{number}", self.run);
                json!({ "type": "send", "room": room, "text": text, "key": key, "reply_to": message })
            }
            Deed::React => {
                let message = message.filter(|it| all.begin_reaction(number, *it))?;
                json!({ "type": "react", "room": room, "message": message, "emoji": "heart" })
            }
            Deed::MarkRead => json!({ "type": "mark_read", "room": room, "message": message? }),
        })
    }

    async fn take(&mut self, frame: &str) -> Result<()> {
        // Most are of this kind, and are spared a second parsing.
        let head = match frame.starts_with(r#"{"type":"updates","tag":2,"#) {
            true => Head { kind: "updates", tag: UPDATES },
            false => serde_json::from_str(frame)?,
        };
        match (head.kind, head.tag) {
            ("hello", _) => {}
            ("error", UPDATES) if frame.contains(r#""invalid""#) => {
                bail!("{frame}; try --long-poll")
            }
            ("error", UPDATES) => {
                tokio::time::sleep(PAUSE).await;
                self.follow().await?;
            }
            (_, UPDATES) => {
                let updates: Updates = serde_json::from_str(frame)?;
                self.outcomes.borrow_mut().on_updates(self.number, &mut self.inboxes, &updates);
                self.cursor = updates.cursor;
                if self.following == Following::LongPoll {
                    self.follow().await?;
                }
            }
            (kind, tag @ ACTS..) => self.on_answer(tag - ACTS, kind == "error", frame)?,
            _ => bail!("unasked: {frame}"),
        }
        Ok(())
    }

    fn on_answer(&self, act: usize, is_refused: bool, frame: &str) -> Result<()> {
        let all = &mut *self.outcomes.borrow_mut();
        all.outcomes[act].state = if is_refused { State::Refused } else { State::Done };
        if is_refused {
            all.refusals += 1;
            if all.refusals.is_power_of_two() {
                eprintln!("refusal {}: {frame}", all.refusals);
            }
            return Ok(());
        }
        let (age, about) = (all.age(act), all.outcomes[act].about);
        let is_right = match all.acts[act].deed {
            Deed::Say { .. } => {
                all.sends.push(age);
                all.identify(self.number, &serde_json::from_str(frame)?) == Some(act)
            }
            Deed::React => {
                serde_json::from_str::<Value>(frame)?["id"] == json!(about.map(|it| it.1))
            }
            Deed::MarkRead => {
                all.marks.push(age);
                serde_json::from_str::<Value>(frame)?["read"].as_u64() >= about.map(|it| it.2)
            }
        };
        all.check(is_right, Violation::Garbled, || frame.into());
        Ok(())
    }
}
