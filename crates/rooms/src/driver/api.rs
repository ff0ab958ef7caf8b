//! What goes into a [`Driver`](super::Driver), and what comes out.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{NodeId, Stamp, Topic};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::community::Entry;
use crate::crypto::Secret;
use crate::record::{About, Byline, Content, Ids, Role};
use crate::{AccountId, Address, ChannelId, Error, KeyId, Kind, Label, Link, Message};
use crate::{RecordId, RoomId, Scope};

/// What an account asks that takes the network.
#[derive(Clone, Debug)]
pub enum Request {
    Create(Kind, About),
    /// Makes a community, of which the account is an owner.
    Found(Founding),
    Join(Link),
    /// Joins the room of this invitation.
    Accept(RecordId),
    /// Opens the direct room with somebody, and sends them a request unless they are in it.
    Direct(AccountId),
    In(RoomId, Action),
    /// Sends this in place of that post, unless the room has ceased to show that by then.
    Renew(RoomId, Byline, Content),
    /// Publishes again those of these edits and reactions that the room still shows, whoever has made them.
    Carry(RoomId, Vec<Message>),
    /// Done once the node has all that was acknowledged before it was asked, of a room that the account is
    /// [about to share](super::Driver::shared_room).
    Look(Address),
    /// Done once the room [has a fresh log](super::Driver::has_fresh_log), whether or not the account is in it.
    FreshenLog(RoomId),
    /// The same, once it has every change that was acknowledged before it was asked.
    RefreshLog(RoomId),
    /// Done once the node has every invitation to the account that was acknowledged before it was asked.
    RefreshInbox,
    /// Done once the account's backup has every entry that the account had when it was asked, or a later one. If that
    /// fails, they are still sent until they are stored.
    BackUp,
    /// Reads the account's backup to its end.
    RefreshBackup,
    /// The same for who is in the account's rooms.
    RefreshLogs,
    /// The same for all that could notify it: its inbox, its backup, and the messages of these rooms.
    RefreshNews(Vec<RoomId>),
}

#[derive(Clone, Debug)]
pub struct Founding {
    /// The seed of the founder's key, which outranks all. The driver saves it nowhere.
    pub founder: Secret,
    pub about: About,
    /// Besides the general one.
    pub channels: Vec<String>,
}

/// What is asked of a [community](crate::community). An option that is `None` stays as it is.
#[derive(Clone, Debug)]
pub enum Order {
    AddChannel {
        name: String,
        announcements: bool,
    },
    SetChannel {
        id: ChannelId,
        name: Option<String>,
        announcements: Option<bool>,
        closed: Option<bool>,
    },
    SetRules(Rules),
    Approve(Vec<AccountId>),
    TimeOut(AccountId, Duration),
    Report(RecordId),
    /// Ends the reports of this message.
    Dismiss(RecordId),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Rules {
    pub entry: Option<Entry>,
    /// As the entry ceases to be open, all are approved but those who have joined within this time.
    pub recent: Duration,
    pub slow_mode: Option<Duration>,
    pub max_mentions: Option<u8>,
}

/// What the tries of one message share.
#[derive(Clone, Debug)]
pub struct SendKey {
    pub bytes: Vec<u8>,
    /// How often its client has moved on to a sibling. At most [`MAX_FAILOVERS`](crate::MAX_FAILOVERS).
    pub failovers: u8,
    /// Others that an earlier try may have gone to, since they have had the name by which its caller gives the channel.
    pub former_channels: Vec<ChannelId>,
}

impl From<&str> for SendKey {
    fn from(text: &str) -> Self {
        Self { bytes: text.into(), failovers: 0, former_channels: Vec::new() }
    }
}

#[derive(Clone, Debug)]
pub enum Action {
    /// A retry with the same `key` and content, through the same node or a sibling, is the same message.
    Send {
        content: Content,
        label: Label,
        key: Option<SendKey>,
    },
    /// Starts the read that a private send would have to wait for. It is refused where a send would be.
    Typing,
    /// Done once the node has all that was acknowledged [`FRESH`](super::FRESH) ago.
    CatchUp,
    /// Done once the node has all that was acknowledged before it was asked.
    Refresh,
    /// Changes those that are given.
    Describe {
        name: Option<String>,
        description: Option<String>,
        open: Option<bool>,
    },
    Invite(AccountId),
    MakeLink,
    /// With `undo`, all whom the open links have admitted are out too.
    CloseLinks {
        undo: bool,
    },
    SetRole(AccountId, Role),
    /// With `purge` their messages go, and with `undo` all that they did as a moderator.
    Remove {
        who: AccountId,
        ban: bool,
        purge: bool,
        undo: bool,
    },
    /// Bans each of them, with a purge.
    Ban(Vec<AccountId>),
    /// Deletes all of a person's messages so far.
    Purge(AccountId),
    Unban(AccountId),
    Delete(RecordId),
    Leave,
    Community(Order),
}

impl Action {
    /// With no label.
    pub fn send(content: Content, key: Option<SendKey>) -> Self {
        Self::Send { content, label: Label::default(), key }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Done {
    Ok,
    Joined(RoomId),
    Sent(RecordId),
    Link(Box<Link>),
    Channel(ChannelId),
    /// It is done, with effects that its caller may not expect.
    Warning(String),
}

impl Done {
    /// With those of these sentences that there are.
    pub(super) fn warning(sentences: impl IntoIterator<Item = Option<String>>) -> Self {
        let all = Vec::from_iter(sentences.into_iter().flatten());
        if all.is_empty() { Self::Ok } else { Self::Warning(all.join(" ")) }
    }
}

/// An account's place in a room that it has joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    In(Role),
    /// They have left, through another node or by a request that has not succeeded yet.
    Left,
    Removed,
    Banned,
    /// The node has yet to read the room's log, and has neither their grant nor a removal.
    Unknown,
}

/// What a node's operator keeps from its users.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocked {
    pub accounts: BTreeSet<AccountId>,
    pub messages: BTreeSet<RecordId>,
    pub nodes: BTreeSet<NodeId>,
}

/// A topic that the driver reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Source {
    Inbox(AccountId),
    Backup(AccountId),
    Log(RoomId),
    Messages(RoomId, Option<KeyId>),
}

/// Ties an answer to the [`Output`] that asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    /// No two of one driver are equal.
    pub number: u64,
    pub(crate) source: Source,
    /// Who pays for a read that a call has begun.
    pub(crate) caller: Option<AccountId>,
}

/// What a topic belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Account(AccountId),
    Room(RoomId),
}

impl Ticket {
    pub fn subject(&self) -> Subject {
        match self.source {
            Source::Inbox(account) | Source::Backup(account) => Subject::Account(account),
            Source::Log(room) | Source::Messages(room, _) => Subject::Room(room),
        }
    }

    pub fn has_caller(&self) -> bool {
        self.caller.is_some()
    }

    pub fn is_of_log(&self) -> bool {
        matches!(self.source, Source::Log(_))
    }

    pub fn is_of_backup(&self) -> bool {
        matches!(self.source, Source::Backup(_))
    }

    /// `None` if it is for an inbox or a backup.
    pub fn room(&self) -> Option<RoomId> {
        let (Source::Log(room) | Source::Messages(room, _)) = self.source else { return None };
        Some(room)
    }
}

/// Which messages a read is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    All,
    /// The earliest by its time.
    First,
    /// The latest, and so a cursor at the end.
    Last,
}

/// These accounts have brought the node to a room, and of all that it has read there, only the `news` has come since.
pub struct Entered {
    pub accounts: BTreeSet<AccountId>,
    /// Posts, each with the time of its publish. One may have had another copy, or another try, before.
    pub news: BTreeSet<(RecordId, Stamp)>,
}

/// A whole page. A partial one must be given as a failure.
#[derive(Debug)]
pub struct Page {
    pub messages: Vec<base::Message>,
    pub newer: String,
    pub more: bool,
    /// Its reader has now had all that lay behind the `until` of its read.
    pub has_reached: bool,
    /// Messages after its cursor may have expired unread.
    pub expired: bool,
    /// How long the topic's keepers hold a message, if they have said.
    pub retention: Option<Duration>,
}

/// A row to keep, and to give back to [`Driver::open`](super::Driver::open). It may hold secrets.
#[derive(Clone)]
pub struct Saved {
    pub key: Vec<u8>,
    /// `None` removes the row.
    pub value: Option<Vec<u8>>,
    /// Nothing could bring it back. The other rows can be read from the network again, if all of them
    /// are lost together with the kept messages.
    pub is_of_account: bool,
}

/// The node carries these out in order. What they store must reach the disk in that order too, and
/// before any later [`Output::Answer`] is given.
pub enum Output<E> {
    /// With an empty sender, since others than members can open some of these topics. Answered by
    /// [`on_published`](super::Driver::on_published).
    Publish {
        ticket: Ticket,
        payer: AccountId,
        topic: Topic,
        payload: Bytes,
        /// The message, if it has a key and so may be tried again. The node notes the time of its first
        /// try on its disk, and [dates](Message::redate) each later one by that.
        keyed: Option<RecordId>,
    },
    /// From the start of history if there is no cursor. Answered by [`on_page`](super::Driver::on_page).
    Read {
        ticket: Ticket,
        topic: Topic,
        after: Option<String>,
        extent: Extent,
        /// The cursor of an earlier page of the [last](Extent::Last) message.
        until: Option<String>,
    },
    /// Answered by [`on_event`](super::Driver::on_event), until
    /// [`on_stream_end`](super::Driver::on_stream_end).
    Follow {
        ticket: Ticket,
        topic: Topic,
        after: String,
    },
    Unfollow(Ticket),
    Save(Saved),
    /// Keep this message, whether or not the driver [shows](super::Driver::shows) it. It may come again.
    Keep(RoomId, Box<Message>),
    /// The node has now read all of the room's history. It is told once after each start.
    HasRead(RoomId, Option<Entered>),
    /// Ask again which of these are shown. Give a single message that is kept to [`on_kept`](super::Driver::on_kept).
    Review(RoomId, Scope),
    /// Keep on disk, `until` the room has [expired](Self::Expire) to that time, that `author` has deleted these.
    /// Give each to [`on_retracted`](super::Driver::on_retracted) as it comes, or is reviewed by itself.
    Retract {
        room: RoomId,
        author: AccountId,
        messages: Ids,
        until: Stamp,
    },
    /// Give the kept messages to [`on_listed`](super::Driver::on_listed).
    List(Ticket, RoomId, Scope),
    /// Drop the messages that were sent before this time.
    Expire {
        room: RoomId,
        before: Stamp,
        except: Ids,
    },
    /// Drop all that is kept of it.
    Forget(RoomId),
    /// Its name or its members may be different.
    RoomChanged(RoomId),
    /// Its name, its rooms, its levels, its invitations or whom it ignores may be different.
    AccountChanged(AccountId),
    Answer(u64, Result<Done, Error<E>>),
}
