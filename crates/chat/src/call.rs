//! All that a user can ask of accounts and rooms. HTTP and the WebSocket read a call from JSON, and the
//! command line and IRC from words, so each has every call.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::Stamp;
use client::{Code, Refusal};
use rooms::community::Entry;
use rooms::record::Role;
use rooms::{Kind, Level, Number, Position, RoomId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use users::Device;

use crate::attempt::Attempt;
use crate::lines::Unfinished;
use crate::names::linked_message;

// The flags are choices that belong to one call, and no switches: each is off because it takes more
// away, or gives less, than was asked for. See journal/rooms-in-the-node.md.
#[derive(Clone, Serialize, Deserialize, clap::Subcommand)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Call {
    /// Shows your account, its rooms and its invitations.
    Me {},
    /// Sets the name that others see.
    Rename { name: String },
    /// Makes a room, with you as its owner.
    Create {
        name: String,
        /// private, public or announcements [default: private]
        #[arg(long, value_parser = word::<Kind>)]
        kind: Option<Kind>,
        #[arg(long)]
        description: Option<String>,
    },
    /// Makes a public room with channels and rules, and shows its founder's key once. Keep that off your devices.
    CreateCommunity {
        name: String,
        #[arg(long)]
        description: Option<String>,
        /// One besides general. It may be repeated.
        #[arg(long = "channel", value_name = "NAME")]
        #[serde(default)]
        channels: Vec<String>,
    },
    /// Joins a room by a link.
    Join { link: String },
    /// Accepts an invitation, or a request for direct messages.
    Accept { invitation: String },
    /// Declines one. Its sender is not told.
    Decline { invitation: String },
    /// Opens direct messages with an account, which gets a request.
    Direct { who: String },
    /// Leaves a room.
    Leave { room: String },
    /// Sends a message, and waits until three stores hold it.
    Send {
        room: String,
        text: String,
        /// A retry with the same key and text is the same message.
        #[arg(long)]
        key: Option<String>,
        /// How often it has moved on to a sibling.
        #[arg(skip)]
        #[serde(skip_serializing_if = "Option::is_none")]
        failovers: Option<u8>,
        /// The message that it answers.
        #[arg(long, value_name = "MESSAGE")]
        reply_to: Option<String>,
        /// [default: that of the thread or of the answered message, or else general]
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        channel: Option<String>,
        /// The message whose thread it goes to.
        #[arg(long, value_name = "MESSAGE")]
        #[serde(skip_serializing_if = "Option::is_none")]
        thread: Option<String>,
        /// Whom a bot or a bridge speaks for. It is shown beside your name.
        #[arg(long, value_name = "NAME")]
        #[serde(skip_serializing_if = "Option::is_none")]
        via: Option<String>,
    },
    /// Stores one piece, in base64, at an `offset` in a file of `size` bytes.
    #[command(skip)]
    Upload { room: String, size: u64, data: String, name: Option<String>, offset: Option<u64> },
    /// Sends the file that those pieces make.
    #[command(skip)]
    SendFile(Attachment),
    /// Fetches a piece of a message's file, counted from 0.
    #[command(skip)]
    Download { room: String, message: String, piece: usize },
    /// Fetches its preview.
    #[command(skip)]
    Preview { room: String, message: String },
    /// Readies a private room for a message that is being typed.
    #[command(hide = true)]
    Typing { room: String },
    /// Changes the text of a message of yours.
    Edit { room: String, message: String, text: String },
    /// Reacts to a message with an emoji, or with a name such as heart or +1.
    React {
        room: String,
        message: String,
        #[arg(allow_negative_numbers = true)]
        emoji: String,
    },
    /// Takes a reaction back.
    Unreact {
        room: String,
        message: String,
        #[arg(allow_negative_numbers = true)]
        emoji: String,
    },
    /// Shows a page of a room's messages, oldest first: the latest, unless you say where.
    Messages(PageQuery),
    /// Marks a room as read for all your devices, up to a message or to its end.
    MarkRead {
        room: String,
        message: Option<String>,
        /// Only this channel.
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        channel: Option<String>,
    },
    /// Finds messages in your rooms, newest first.
    Search(Search),
    /// Shows what is new in all your rooms since a cursor, or without one gives a cursor.
    Updates {
        #[arg(long)]
        after: Option<Number>,
        /// In place of a cursor of a sibling's.
        #[arg(skip)]
        #[serde(skip_serializing_if = "Option::is_none")]
        resume: Option<u64>,
        /// Waits up to 8 s for something new.
        #[arg(long)]
        #[serde(default)]
        wait: bool,
    },
    /// Lists a room's members, and who is banned.
    Members {
        room: String,
        /// The `next` of the part before.
        #[arg(long)]
        after: Option<String>,
        /// Only those with this in their names, or at the start of their ids.
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        text: Option<String>,
        /// Only those who await approval.
        #[arg(long)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        waiting: bool,
        /// Only owners and moderators.
        #[arg(long)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        moderators: bool,
        /// 1 to 1000 [default: 1000]
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        limit: Option<usize>,
    },
    /// Changes a room's name, its description, or whether it hears uninvited nodes.
    Describe {
        room: String,
        #[arg(long)]
        name: Option<String>,
        #[arg(long)]
        description: Option<String>,
        #[arg(long)]
        open: Option<bool>,
    },
    /// Invites an account, on any node.
    Invite { room: String, who: String },
    /// Makes a link by which people can join.
    Link { room: String },
    /// Closes all links to a private room.
    CloseLinks {
        room: String,
        /// Also puts out all whom they have admitted.
        #[arg(long)]
        #[serde(default)]
        undo: bool,
    },
    /// Makes a member an owner, a moderator or a plain member.
    SetRole {
        room: String,
        who: String,
        #[arg(value_parser = word::<Role>)]
        role: Role,
    },
    /// Removes somebody, and closes a private room's links.
    Remove {
        room: String,
        who: String,
        /// Keeps them out until they are unbanned.
        #[arg(long)]
        #[serde(default)]
        ban: bool,
        /// Deletes all their messages.
        #[arg(long)]
        #[serde(default)]
        purge: bool,
        /// Undoes all that they did as a moderator or an owner.
        #[arg(long)]
        #[serde(default)]
        undo: bool,
    },
    /// Bans up to 500 people, and deletes all their messages.
    Ban {
        room: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Lifts a ban.
    Unban { room: String, who: String },
    /// Deletes a message.
    Delete { room: String, message: String },
    /// Deletes all of a person's messages.
    Purge { room: String, who: String },
    /// Adds a channel to a public room.
    AddChannel {
        room: String,
        name: String,
        /// Only moderators write there.
        #[arg(long)]
        #[serde(default)]
        announcements: bool,
    },
    /// Renames a channel, closes or opens it, or keeps it for announcements.
    SetChannel {
        room: String,
        channel: String,
        #[arg(long)]
        name: Option<String>,
        #[arg(long)]
        announcements: Option<bool>,
        #[arg(long)]
        closed: Option<bool>,
    },
    /// Changes a public room's rules. Against a wave of spam: --entry approval --recent 1h
    SetRules {
        room: String,
        /// open, approval or closed
        #[arg(long, value_parser = word::<Entry>)]
        entry: Option<Entry>,
        /// As the entry ceases to be open, those who have joined within this time need approval too.
        #[arg(long, value_parser = base::duration::parse)]
        #[serde(default, with = "base::duration::optional")]
        recent: Option<Duration>,
        /// The time between two messages of one member, or 0s for none.
        #[arg(long, value_parser = base::duration::parse)]
        #[serde(default, with = "base::duration::optional")]
        slow_mode: Option<Duration>,
        /// In one message, or 0 for no limit.
        #[arg(long)]
        max_mentions: Option<u8>,
    },
    /// Lets up to 500 newcomers write.
    Approve {
        room: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Keeps a member from writing for a time such as 10m, or with 0s ends that.
    TimeOut {
        room: String,
        who: String,
        #[arg(value_parser = base::duration::parse)]
        #[serde(with = "base::duration")]
        duration: Duration,
    },
    /// Reports a message to a community's moderators.
    Report { room: String, message: String },
    /// Lists the reported messages.
    Reports {
        room: String,
        /// The `older` of the last answer.
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        before: Option<Position>,
    },
    /// Ends the reports of a message, and lets it stay.
    Dismiss { room: String, message: String },
    /// Makes a secret path at which a program can send as you, with Slack's JSON. `revoke-device` ends it.
    AddHook {
        room: String,
        name: String,
        #[arg(long)]
        channel: Option<String>,
    },
    /// Hides a person's messages and invitations from you.
    Ignore { who: String },
    /// Shows them again.
    Unignore { who: String },
    /// Sets which of a room's messages notify you: all, mentions or none.
    Notify {
        room: String,
        #[arg(value_parser = word::<Level>)]
        level: Level,
        /// Only for this channel.
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        channel: Option<String>,
    },
    /// Has your notifications posted to a URL, and shows the secret that signs them.
    AddWebhook { url: String },
    /// Shows the key that a browser needs to subscribe to Web Push.
    PushKey {},
    /// Has your notifications pushed to such a subscription.
    AddPush(Push),
    /// Lists your webhooks and push subscriptions.
    Subscriptions {},
    /// Ends one of those.
    RemoveSubscription { id: String },
    /// Lists your devices' tokens.
    Devices {},
    /// Makes a token for another device, and shows it once.
    AddDevice {
        name: String,
        #[arg(long)]
        #[serde(default)]
        read_only: bool,
        /// Limits it to this room. It may be repeated.
        #[arg(long = "room", value_name = "ROOM")]
        rooms: Option<Vec<String>>,
        /// Such as 12h.
        #[arg(long, value_parser = base::duration::parse)]
        #[serde(default, with = "base::duration::optional")]
        expires_in: Option<Duration>,
    },
    /// Ends a device's token and its connections.
    RevokeDevice { name: String },
    /// Shows your account's secret key and rooms. Whoever has that text is you.
    Export {
        /// Writes this room's messages as JSON lines instead.
        #[arg(long)]
        #[serde(skip)]
        room: Option<String>,
    },
    /// Takes an exported account in place of yours, which must be in no room. The node that exported it erases it.
    Import {
        account: String,
        /// Leaves it on that node too.
        #[arg(long)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        keep: bool,
    },
    /// Makes a code with which people can sign up. For the admin.
    SignUpLink {
        /// How many may use it [default: 1]
        #[arg(long)]
        uses: Option<u32>,
        /// [default: 7d]
        #[arg(long, value_parser = base::duration::parse)]
        #[serde(default, with = "base::duration::optional")]
        expires_in: Option<Duration>,
        /// The link of a room that they then join.
        #[arg(long, value_name = "LINK")]
        #[serde(skip_serializing_if = "Option::is_none")]
        join: Option<String>,
    },
    /// Ends all such codes. For the admin.
    CloseSignUps {},
    /// Makes a user by such a code or its whole link, and shows its token once. It needs no token.
    SignUp {
        code: String,
        /// A code from `user reset` needs none.
        #[serde(default)]
        #[arg(default_value = "", hide_default_value = true)]
        name: String,
        /// The link of a room that they then join.
        #[arg(skip)]
        #[serde(skip_serializing_if = "Option::is_none")]
        join: Option<String>,
    },
    /// Exports the accounts that a revoked user had, or that an import replaced. For the admin.
    Recover { user: String },
    /// For a protocol's own needs: a message's position, though it may have been deleted.
    #[command(skip)]
    #[serde(skip_deserializing)]
    Locate { room: String, message: String },
    /// Likewise: refuses a try at another call, if a later one has overtaken it.
    #[command(skip)]
    #[serde(skip_deserializing)]
    NoteAttempt(Attempt),
    /// Likewise: waits until the network has the account's settings.
    #[command(skip)]
    #[serde(skip_deserializing)]
    BackUp {},
    /// Likewise: the name of each of these accounts of the node's users.
    #[command(skip)]
    #[serde(skip_deserializing)]
    NamesOf(Vec<String>),
    /// Likewise: reads all that has been acknowledged in a room.
    #[command(skip)]
    #[serde(skip_deserializing)]
    Refresh { room: String },
    /// Likewise: `updates` for a client that would take a room's history for live messages.
    #[command(skip)]
    #[serde(skip)]
    LiveUpdates { after: Number, login: Arc<Login>, unfinished: Option<Unfinished>, wait: bool },
    /// What adding a webhook or a push subscription comes to, once its address has been judged.
    #[command(skip)]
    #[serde(skip)]
    Subscribe(push::Target),
}

/// When a client logged in, and which rooms it had then.
pub struct Login {
    pub at: Stamp,
    pub rooms: BTreeSet<RoomId>,
}

/// As a browser's `PushSubscription` has it.
#[derive(Clone, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Push {
    pub endpoint: String,
    #[arg(allow_hyphen_values = true)]
    pub p256dh: String,
    #[arg(allow_hyphen_values = true)]
    pub auth: String,
    /// The page's address, which the push service gets unless the operator has named a contact.
    #[arg(long)]
    pub site: Option<String>,
}

#[derive(Clone, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// A room, or a link to the message that the page is to be around.
    pub room: String,
    /// The `older` of the page that follows.
    #[arg(long)]
    pub before: Option<Position>,
    /// The `newer` of the page before.
    #[arg(long)]
    pub after: Option<Position>,
    /// A message to have in the middle.
    #[arg(long, value_name = "MESSAGE")]
    pub around: Option<String>,
    /// Starts at the first message that you have not read.
    #[arg(long)]
    #[serde(default)]
    pub unread: bool,
    /// 1 to 500 [default: 50]
    #[arg(long)]
    pub limit: Option<usize>,
    /// Shows what the node has, without asking the network for the rest.
    #[arg(long)]
    #[serde(default)]
    pub partial: bool,
    /// Only this channel, with its threads.
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    /// Only the thread of this message.
    #[arg(long, value_name = "MESSAGE")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub thread: Option<String>,
}

#[derive(Clone, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// Words, or their starts, in any order. Those in double quotes must match as they stand.
    pub text: Option<String>,
    /// Only in this room.
    #[arg(long)]
    pub room: Option<String>,
    /// Only in this channel of it.
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    /// Only by this account.
    #[arg(long, value_name = "WHO")]
    pub from: Option<String>,
    /// Only those that mention you.
    #[arg(long)]
    #[serde(default)]
    pub mentions: bool,
    /// The `older` of the last answer.
    #[arg(long)]
    pub before: Option<Position>,
    /// 1 to 500 [default: 50]
    #[arg(long)]
    pub limit: Option<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attachment {
    pub room: String,
    pub name: String,
    pub pieces: Vec<String>,
    pub preview: Option<String>,
    pub text: Option<String>,
    pub key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failovers: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub thread: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub via: Option<String>,
}

impl PageQuery {
    /// The message that the page is to be around.
    pub(super) fn middle(&self) -> Option<&str> {
        self.around.as_deref().or(linked_message(&self.room))
    }
}

/// Reads a word as JSON would name it.
fn word<T: DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

pub fn send_key(
    key: Option<String>,
    failovers: Option<u8>,
) -> Result<Option<rooms::SendKey>, Refusal> {
    let (failovers, most) = (failovers.unwrap_or(0), rooms::MAX_FAILOVERS);
    if failovers > most || (failovers > 0 && key.is_none()) {
        return Err(client::invalid(format!("failovers needs a key, and is at most {most}")));
    }
    Ok(key.map(|it| rooms::SendKey { failovers, ..it.as_str().into() }))
}

impl Call {
    /// Roughly the memory that it takes.
    pub(super) fn size(&self) -> usize {
        let is_piece = matches!(self, Self::Download { .. } | Self::Preview { .. });
        base::codec::encoded_len(self) + if is_piece { 2 * rooms::file::MAX_PIECE } else { 0 }
    }

    /// The same call from a later `cursor`, if it is one that waits for updates.
    pub(super) fn wait_after(&self, cursor: Number) -> Option<Self> {
        let mut call = self.clone();
        let (Self::Updates { after: Some(after), wait: true, .. }
        | Self::LiveUpdates { after, wait: true, .. }) = &mut call
        else {
            return None;
        };
        *after = cursor;
        Some(call)
    }

    /// The room whose records can forbid it. A `partial` page has none, since it asks the network for nothing.
    pub(super) fn room(&self) -> Option<&str> {
        use Call::*;
        match self {
            Leave { room }
            | Send { room, .. }
            | Upload { room, .. }
            | Download { room, .. }
            | Preview { room, .. }
            | Typing { room }
            | Edit { room, .. }
            | React { room, .. }
            | Unreact { room, .. }
            | MarkRead { room, .. }
            | Members { room, .. }
            | Describe { room, .. }
            | Invite { room, .. }
            | Link { room }
            | CloseLinks { room, .. }
            | SetRole { room, .. }
            | Remove { room, .. }
            | Ban { room, .. }
            | Unban { room, .. }
            | Delete { room, .. }
            | Purge { room, .. }
            | AddChannel { room, .. }
            | SetChannel { room, .. }
            | SetRules { room, .. }
            | Approve { room, .. }
            | TimeOut { room, .. }
            | Report { room, .. }
            | Reports { room, .. }
            | Dismiss { room, .. }
            | AddHook { room, .. }
            | Notify { room, .. }
            | Locate { room, .. }
            | Refresh { room }
            | SendFile(Attachment { room, .. }) => Some(room),
            Messages(query) => (!query.partial).then_some(&query.room),
            Self::Search(search) => search.room.as_deref(),
            _ => None,
        }
    }

    /// Whether it is done by publishing in a room, which no reserve pays for.
    pub(super) fn publishes(&self) -> bool {
        use Call::*;
        match self {
            // It may be the retry of one that is stored.
            Send { key: Some(_), .. } | SendFile(Attachment { key: Some(_), .. }) => false,
            Create { .. } | CreateCommunity { .. } | Direct { .. } => true,
            Join { .. } | Accept { .. } => true,
            Leave { .. } | Typing { .. } | MarkRead { .. } | Notify { .. } => false,
            Link { .. } | AddHook { .. } | Locate { .. } | Refresh { .. } => false,
            _ => self.room().is_some() && !self.only_reads(),
        }
    }

    pub fn only_reads(&self) -> bool {
        use Call::*;
        matches!(
            self,
            Me {}
                | Messages(_)
                | Self::Search(_)
                | Updates { .. }
                | Members { .. }
                | Reports { .. }
                | Download { .. }
                | Preview { .. }
        )
    }

    /// Whether a `device` may make it. Which rooms it may name is checked as they are looked up.
    pub(super) fn check(&self, device: &Device) -> Result<(), Refusal> {
        use Call::*;
        let is_allowed = match self {
            Me {} | Messages(_) | Self::Search(_) | Updates { .. } | Members { .. } => true,
            Download { .. } | Preview { .. } | Locate { .. } | Refresh { .. } => true,
            LiveUpdates { .. } | NoteAttempt(_) | BackUp {} | Reports { .. } => true,
            NamesOf(_) => false,
            AddWebhook { .. } | PushKey {} | AddPush(_) | Subscribe(_) => true,
            Subscriptions {} | RemoveSubscription { .. } => true,
            // These would lead to a token without the limits, or to the account's key.
            Devices {}
            | AddDevice { .. }
            | AddHook { .. }
            | RevokeDevice { .. }
            | Export { .. }
            | Import { .. } => !device.is_limited(),
            Rename { .. }
            | Create { .. }
            | CreateCommunity { .. }
            | Join { .. }
            | Accept { .. }
            | Decline { .. }
            | Direct { .. }
            | Ignore { .. }
            | Unignore { .. }
            | SignUpLink { .. }
            | CloseSignUps {}
            | SignUp { .. }
            | Recover { .. } => !device.read_only && device.rooms.is_none(),
            Leave { .. }
            | Send { .. }
            | Upload { .. }
            | SendFile(_)
            | Typing { .. }
            | Edit { .. }
            | React { .. }
            | Unreact { .. }
            | MarkRead { .. }
            | Notify { .. }
            | Describe { .. }
            | Invite { .. }
            | Link { .. }
            | CloseLinks { .. }
            | SetRole { .. }
            | Remove { .. }
            | Ban { .. }
            | Unban { .. }
            | AddChannel { .. }
            | SetChannel { .. }
            | SetRules { .. }
            | Approve { .. }
            | TimeOut { .. }
            | Report { .. }
            | Dismiss { .. }
            | Delete { .. }
            | Purge { .. } => !device.read_only,
        };
        is_allowed.then_some(()).ok_or_else(|| Refusal::new(Code::Forbidden, Device::LIMITED))
    }
}
