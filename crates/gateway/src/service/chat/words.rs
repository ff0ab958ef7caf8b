//! Answers as lines for people, on the command line and in IRC. Others' text in them is not escaped.

use std::fmt;

use rooms::Kind;
use serde::Serialize;
use serde_json::{Value, from_value, json};

use super::answer::{Device, Invitation, Me, Members, Message, Page, Updates};
use super::{Call, handle};

/// The `answer` to `call`.
pub fn lines(call: &Call, answer: Value) -> Vec<String> {
    try_lines(call, answer.clone()).unwrap_or_else(|_| vec![answer.to_string()])
}

fn try_lines(call: &Call, mut answer: Value) -> serde_json::Result<Vec<String>> {
    let field = match call {
        Call::Me {} => return Ok(me(from_value(answer)?)),
        Call::Members { .. } => return Ok(members(from_value(answer)?)),
        Call::Messages { .. } => {
            let Page { messages, older } = from_value(answer)?;
            let older = older.map(|it| format!("Earlier ones: --before {it}"));
            return Ok(older.into_iter().chain(messages.iter().map(Message::to_string)).collect());
        }
        Call::Updates { .. } => {
            let updates: Updates = from_value(answer)?;
            return Ok(updates
                .lines()
                .chain([format!("Later ones: --after {}", updates.cursor)])
                .collect());
        }
        Call::Devices {} => {
            return Ok(from_value::<Vec<Device>>(answer["devices"].take())?
                .iter()
                .map(device)
                .collect());
        }
        Call::Recover { .. } => return from_value(answer["accounts"].take()),
        Call::Create { .. } | Call::Join { .. } | Call::Accept { .. } | Call::Direct { .. } => {
            "room"
        }
        Call::Send { .. } => "id",
        Call::Link { .. } => "link",
        Call::Export {} => "account",
        Call::AddDevice { .. } | Call::SignUp { .. } => "token",
        Call::SignUpLink { .. } => "code",
        _ => return Ok(vec!["Done.".into()]),
    };
    Ok(vec![from_value(answer[field].take())?])
}

fn me(me: Me) -> Vec<String> {
    let rooms = me.rooms.iter().map(|room| {
        let out = if room.banned { "banned" } else { "removed" };
        let role = room.role.as_ref().map_or(out.into(), word);
        format!("room {}  {}  {role}  {}", room.id, word(&room.kind), room.name)
    });
    let invitations = me.invitations.iter().map(|it| format!("invitation {}  {it}", it.id));
    let ignored = me.ignored.iter().map(|account| format!("ignoring {account}"));
    let account = format!("account {}  {}", me.account, me.name);
    let doubt = me.catching_up.then(|| "The node is still reading this list.".into());
    [account].into_iter().chain(doubt).chain(rooms).chain(invitations).chain(ignored).collect()
}

fn members(Members { members, links, next }: Members) -> Vec<String> {
    let people = members.iter().map(|it| {
        let role = it.role.as_ref().map_or("banned".into(), word);
        format!("{}  {role:9}  {}", it.account, it.name.as_deref().unwrap_or("(has not joined)"))
    });
    let links = (links > 0).then(|| format!("Open links: {links}"));
    people.chain(links).chain(next.map(|it| format!("More: --after {it}"))).collect()
}

fn device(device: &Device) -> String {
    let rooms = device.rooms.iter().flatten().map(|room| format!("room {room}"));
    let parts =
        [device.name.clone()].into_iter().chain(device.read_only.then(|| "read-only".into()));
    let until = device.expires_at.iter().map(|at| format!("until {at}"));
    parts.chain(rooms).chain(until).collect::<Vec<_>>().join("  ")
}

fn word(value: &impl Serialize) -> String {
    json!(value).as_str().unwrap_or_default().into()
}

impl Updates {
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let messages = self.messages.iter().map(|it| format!("{:?}  {it}", it.room));
        messages.chain(self.deleted.iter().map(|it| format!("{:?}  deleted {}", it.room, it.id)))
    }
}

impl Message {
    pub const UNKNOWN: &str = "(a kind of message that this node cannot show)";
}

impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sender, text) = (handle(&self.name, &self.account), self.text.as_deref());
        write!(f, "{:.19}Z  {}  {sender}  {}", self.sent_at, self.id, text.unwrap_or(Self::UNKNOWN))
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = handle(&self.from_name, &self.from);
        match self.kind {
            Kind::Direct => write!(f, "{from} asks for direct messages"),
            _ => write!(f, "{from} invites you to {:?}", self.room_name),
        }
    }
}
