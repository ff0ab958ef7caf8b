//! Messages and pages that own their contents.

use std::time::{Duration, SystemTime};

use crate::{MessageId, NodeId, wire};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub id: MessageId,
    pub sent_at: SystemTime,
    /// The node that it was published through.
    pub origin: NodeId,
    /// The name of the user on that node.
    pub sender: String,
    pub payload: Vec<u8>,
    /// Whether `origin` signed it. If not, it is old or forged, and may be from anybody.
    pub verified: bool,
}

impl Message {
    /// The payload, if it is UTF-8.
    pub fn text(&self) -> Option<&str> {
        str::from_utf8(&self.payload).ok()
    }
}

impl From<wire::Message<'_>> for Message {
    fn from(message: wire::Message<'_>) -> Self {
        Self {
            id: message.id,
            sent_at: SystemTime::UNIX_EPOCH + Duration::from_micros(message.sent_at),
            origin: message.origin,
            sender: message.sender.to_owned(),
            payload: message.payload.to_owned(),
            verified: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// Oldest first.
    pub messages: Vec<Message>,
    /// For [`Start::Before`](crate::Start::Before). `None` if nothing is older.
    pub older: Option<String>,
    /// For [`Start::After`](crate::Start::After), or to subscribe from.
    pub newer: String,
    /// Reading on in the same direction would find more now.
    pub more: bool,
    /// False only for [`Client::partial_history`](crate::Client::partial_history).
    pub complete: bool,
    /// Messages after the cursor that it was read from may have expired unread.
    pub expired: bool,
}

impl From<wire::Page<'_>> for Page {
    fn from(page: wire::Page<'_>) -> Self {
        Self {
            messages: page.messages.into_iter().map(Message::from).collect(),
            older: page.older.map(str::to_owned),
            newer: page.newer.to_owned(),
            more: page.more,
            complete: page.complete,
            expired: false,
        }
    }
}
