//! What calls answer, as `docs/rooms.md` describes it.

use std::collections::BTreeSet;

use base::{NodeId, Stamp};
use rooms::community::{Entry, Fold};
use rooms::record::Role;
use rooms::{AccountId, ChannelId, Kind, Level, Number, Position, RecordId, RoomId};
use serde::{Deserialize, Serialize};
use sessions::json::calendar_time;

use crate::lines::{Aside, LineId, Unfinished};

/// Counting stops here, which bounds what one room can cost.
pub const MAX_UNREAD: u32 = 999;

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
    /// While the account is in no room: the user's earlier ones, which an import elsewhere has ended here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved: Vec<AccountId>,
    /// For `updates`.
    pub cursor: Number,
    /// The same on a sibling.
    pub resume: Option<u64>,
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
    /// They have not accepted, or have left, and so get no message.
    #[serde(default)]
    pub peer_absent: bool,
    /// `None` for one who has been removed, or has left.
    pub role: Option<Role>,
    pub banned: bool,
    /// They have left it through another node, or by a call that has not succeeded yet.
    #[serde(default)]
    pub left: bool,
    /// Why the network brings nothing new for now. None of it will be lost.
    pub held_up: Option<String>,
    /// Only a node of an earlier release has none.
    pub notify: Option<Level>,
    #[serde(flatten)]
    pub counts: Unread,
    pub community: Option<Community>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Community {
    pub founder: AccountId,
    /// While it stays the same, so does what is folded.
    pub rules_version: base::MessageId,
    pub entry: Entry,
    /// In seconds. These two are zero for none.
    pub slow_mode: u64,
    pub max_mentions: u8,
    /// These two are about the one who asks.
    pub waiting: bool,
    pub timed_out_until: Option<String>,
    /// For a moderator, how many messages are reported.
    pub reports: usize,
    pub channels: Vec<Channel>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Channel {
    pub id: ChannelId,
    pub name: String,
    pub announcements: bool,
    pub closed: bool,
    pub notify: Level,
    #[serde(flatten)]
    pub counts: Unread,
}

#[derive(Serialize, Deserialize)]
pub struct Reports {
    pub reports: Vec<Reported>,
    /// Only if there are more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub older: Option<Position>,
}

#[derive(Serialize, Deserialize)]
pub struct Reported {
    pub message: Message,
    pub by: Vec<AccountId>,
}

#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub id: RecordId,
    pub from: AccountId,
    pub from_name: String,
    pub kind: Kind,
    pub room: RoomId,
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
    /// Its place among this node's messages. It never changes.
    pub position: Position,
    /// It stands below messages that were sent well after it.
    pub late: bool,
    /// `None` for a kind of message that a later release has added.
    pub text: Option<String>,
    pub file: Option<File>,
    pub edited: bool,
    pub mentions_me: bool,
    pub reply_to: Option<Quote>,
    pub reactions: Vec<Reaction>,
    #[serde(default)]
    pub channel: ChannelId,
    /// The message that its thread began with.
    pub thread: Option<Quote>,
    /// How many its own thread has.
    #[serde(default)]
    pub replies: u32,
    /// Whom its author says that it speaks for.
    pub via: Option<String>,
    pub folded: Option<Fold>,
    /// In updates: it is no news, and takes the place of another try of the same send, which had this id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<RecordId>,
}

#[derive(Serialize, Deserialize)]
pub struct File {
    pub name: String,
    pub size: u64,
    pub pieces: usize,
    pub preview: bool,
}

/// The start of a message. It has only its id if that message is not shown.
#[derive(Serialize, Deserialize)]
pub struct Quote {
    pub id: RecordId,
    pub name: Option<String>,
    pub text: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Reaction {
    pub emoji: String,
    pub count: usize,
    pub mine: bool,
    /// Of a few who have reacted so.
    pub names: Vec<String>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Unread {
    /// The position up to which the room has been read.
    pub read: Position,
    /// Others' messages after that, and those of them that mention the account.
    pub unread: u32,
    pub mentions: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub messages: Vec<Message>,
    pub older: Option<Position>,
    pub newer: Option<Position>,
}

#[derive(Serialize, Deserialize)]
pub struct Found {
    /// The newest first.
    pub messages: Vec<Message>,
    pub older: Option<Position>,
    /// False while the node has yet to read one of the rooms, or is held up there.
    pub complete: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Updates<Messages = Vec<Message>, Reactions = Vec<Reacted>> {
    pub messages: Messages,
    pub edited: Vec<Message>,
    pub reactions: Reactions,
    /// In place of those two, after a [login](crate::Login).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub asides: Vec<Aside>,
    pub deleted: Vec<Deleted>,
    /// Of the rooms whose counts may be different.
    pub unread: Vec<RoomUnread>,
    /// The rooms whose names or members may be different.
    pub rooms: Vec<RoomId>,
    /// Whether the rest of `me` may be different.
    pub me: bool,
    /// The node has lost what it showed at the cursor, so messages may repeat, with other positions.
    pub rebuilt: bool,
    /// The channels with unread history that was left out, as from before a [login](crate::Login).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_out: BTreeSet<(RoomId, ChannelId)>,
    /// The last deletion has more lines, and the cursor stands before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished: Option<Unfinished>,
    pub cursor: Number,
    /// In its place on a sibling. `None` while the node is behind, and if it has none.
    pub resume: Option<u64>,
    pub more: bool,
}

/// Somebody's reaction has come, or has gone.
#[derive(Serialize, Deserialize)]
pub struct Reacted {
    pub room: RoomId,
    pub message: Quote,
    pub account: AccountId,
    pub name: String,
    pub emoji: String,
    pub on: bool,
    /// All that the message has now.
    pub reactions: Vec<Reaction>,
}

#[derive(Serialize, Deserialize)]
pub struct RoomUnread {
    pub room: RoomId,
    #[serde(flatten)]
    pub counts: Unread,
    /// Only of a community.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub channels: Vec<ChannelUnread>,
}

#[derive(Serialize, Deserialize)]
pub struct ChannelUnread {
    pub id: ChannelId,
    #[serde(flatten)]
    pub counts: Unread,
}

#[derive(Serialize, Deserialize)]
pub struct Deleted {
    pub room: RoomId,
    pub id: RecordId,
    #[serde(default, skip_serializing_if = "ChannelId::is_general")]
    pub channel: ChannelId,
    /// Only after a [login](crate::Login).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_lines: Vec<LineId>,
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
    /// `None` until they have joined. While they await approval, only moderators get it.
    pub name: Option<String>,
    /// What to type to mention a member who has joined, and does not await approval.
    pub mention: Option<String>,
    /// `None` for one who is banned.
    pub role: Option<Role>,
    /// For a moderator's approval.
    #[serde(default)]
    pub waiting: bool,
    pub timed_out_until: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub read_only: bool,
    pub rooms: Option<Vec<RoomId>>,
    pub expires_at: Option<String>,
}

impl<Messages, Reactions> Updates<Messages, Reactions> {
    pub fn is_empty(&self) -> bool {
        // Any post also brings its room's counts.
        self.unread.is_empty() && !self.me
    }
}

impl From<&rooms::file::File> for File {
    fn from(file: &rooms::file::File) -> Self {
        let (pieces, preview) = (file.pieces.len(), file.preview.is_some());
        Self { name: file.name.clone(), size: file.size(), pieces, preview }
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
