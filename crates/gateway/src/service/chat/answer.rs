//! What calls answer, as `docs/rooms.md` describes it.

use base::{NodeId, Stamp};
use rooms::record::{Content, Role};
use rooms::{AccountId, Kind, RecordId, RoomId};
use serde::{Deserialize, Serialize};

use crate::json::calendar_time;
use crate::service::users;

#[derive(Serialize, Deserialize)]
pub struct Me {
    pub account: AccountId,
    pub name: String,
    pub rooms: Vec<Room>,
    pub invitations: Vec<Invitation>,
    pub ignored: Vec<AccountId>,
    /// The limits of the token that asked, unless that is the user's own.
    pub device: Option<Device>,
    pub is_admin: bool,
    /// The node has yet to check its disk against the network, so rooms may be missing.
    pub catching_up: bool,
    /// For `updates`.
    pub cursor: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Room {
    pub id: RoomId,
    pub kind: Kind,
    /// For a direct room, that of its `peer`.
    pub name: String,
    pub description: String,
    pub open: bool,
    pub peer: Option<AccountId>,
    /// `None` for one who has been removed.
    pub role: Option<Role>,
    pub banned: bool,
    /// Why the network brings nothing new for now. None of it will be lost.
    pub held_up: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub id: RecordId,
    pub from: AccountId,
    pub from_name: String,
    pub kind: Kind,
    pub room_name: String,
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    pub id: RecordId,
    pub room: RoomId,
    pub account: AccountId,
    pub name: String,
    pub origin: NodeId,
    pub sent_at: String,
    /// `None` for a kind of message that a later release has added.
    pub text: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub messages: Vec<Message>,
    pub older: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Updates {
    pub messages: Vec<Message>,
    pub deleted: Vec<Deleted>,
    /// The rooms whose names or members may be different.
    pub rooms: Vec<RoomId>,
    /// Whether `me` may answer otherwise now.
    pub me: bool,
    pub cursor: u64,
    pub more: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Deleted {
    pub room: RoomId,
    pub id: RecordId,
}

#[derive(Serialize, Deserialize)]
pub struct Members {
    pub members: Vec<Person>,
    /// How many links admit people to a private room.
    pub links: usize,
    pub next: Option<AccountId>,
}

#[derive(Serialize, Deserialize)]
pub struct Person {
    pub account: AccountId,
    /// `None` until they have joined.
    pub name: Option<String>,
    /// `None` for one who is banned.
    pub role: Option<Role>,
}

#[derive(Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub read_only: bool,
    pub rooms: Option<Vec<RoomId>>,
    pub expires_at: Option<String>,
}

impl Message {
    pub(super) fn new(
        room: RoomId,
        rooms::Message { post, origin, sent_at }: rooms::Message,
    ) -> Self {
        let text = if let Content::Text(text) = post.body.content { Some(text) } else { None };
        let (id, account, name) = (post.id, post.author, post.body.name);
        Self { id, room, account, name, origin, sent_at: time(sent_at), text }
    }
}

impl Updates {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.deleted.is_empty() && !self.me
    }
}

impl From<&users::Device> for Device {
    fn from(device: &users::Device) -> Self {
        let users::Device { name, read_only, rooms, expires } = device.clone();
        Self { name, read_only, rooms, expires_at: expires.map(time) }
    }
}

pub(super) fn time(at: Stamp) -> String {
    humantime::format_rfc3339_micros(calendar_time(at.0)).to_string()
}
