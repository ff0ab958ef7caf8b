//! The JSON shapes that HTTP, server-sent events and the WebSocket share.

use std::ops::Deref;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base::{MessageId, NodeId, Topic};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::wire;
use serde::{Serialize, Serializer};

pub use users::json::encode;

#[derive(Serialize)]
pub struct Message<'a> {
    id: MessageId,
    topic: &'a str,
    sender: &'a str,
    origin: NodeId,
    verified: bool,
    #[serde(serialize_with = "rfc3339")]
    sent_at: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    base64: Option<String>,
}

impl<'a> Message<'a> {
    pub fn new(topic: &'a Topic, message: &'a base::Message) -> Self {
        let text = str::from_utf8(&message.payload).ok();
        Self {
            id: message.key.id,
            topic: topic.name(),
            sender: &message.sender,
            origin: message.origin,
            verified: message.verified,
            sent_at: message.key.sent_at.0,
            text,
            base64: text.is_none().then(|| BASE64_STANDARD.encode(&message.payload)),
        }
    }
}

/// A page as JSON, in pieces. Whole, it could be six times the size of its messages.
pub struct PagePieces<P> {
    topic: Topic,
    page: P,
    /// Empty once it has been given.
    start: Vec<u8>,
    /// The next message. `None` after the last piece.
    next: Option<usize>,
}

impl<P: Deref<Target = mesh::Page>> PagePieces<P> {
    /// `start` opens the object, and may give it fields of its own, each with its comma.
    pub fn new(start: &str, topic: Topic, page: P) -> Self {
        Self { topic, page, start: [start, r#""messages":["#].concat().into(), next: Some(0) }
    }

    pub fn is_done(&self) -> bool {
        self.next.is_none()
    }
}

impl<P: Deref<Target = mesh::Page>> Iterator for PagePieces<P> {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        #[derive(Serialize)]
        struct End {
            older: Option<String>,
            newer: String,
            more: bool,
            complete: bool,
            expired: bool,
        }
        let (first, mut piece) = (self.next.take()?, std::mem::take(&mut self.start));
        for (index, message) in self.page.messages.iter().enumerate().skip(first) {
            if piece.len() >= wire::FULL_FRAME {
                self.next = Some(index);
                return Some(piece);
            }
            piece.extend((index > 0).then_some(b','));
            serde_json::to_writer(&mut piece, &Message::new(&self.topic, message))
                .expect("our types encode without error");
        }
        let mesh::Page { ref older, ref newer, more, complete, expired, .. } = *self.page;
        let (older, newer) = (older.as_ref().map(mesh::Cursor::encode), newer.encode());
        let end = encode(&End { older, newer, more, complete, expired });
        piece.extend(end.replacen('{', "],", 1).bytes());
        Some(piece)
    }
}

#[derive(Serialize)]
pub struct Receipt<'a> {
    id: client::MessageId,
    #[serde(serialize_with = "rfc3339")]
    sent_at: u64,
    copies: &'a [client::NodeId],
}

impl<'a> Receipt<'a> {
    pub fn new(receipt: &'a wire::Receipt) -> Self {
        Self { id: receipt.id, sent_at: receipt.sent_at, copies: &receipt.copies }
    }
}

/// As every answer gives a time.
#[derive(Serialize)]
pub struct Time(#[serde(serialize_with = "rfc3339")] pub u64);

fn rfc3339<S: Serializer>(micros: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_rfc3339_micros(calendar_time(*micros)))
}

/// A message's time as one that RFC 3339 can write.
pub fn calendar_time(micros: u64) -> SystemTime {
    /// The format ends with the year 9999, and another node's clock may not.
    const LAST: Duration = Duration::from_secs(253_402_300_799);
    UNIX_EPOCH + Duration::from_micros(micros).min(LAST)
}

#[derive(Serialize)]
#[serde(tag = "notice", rename_all = "snake_case")]
pub enum Notice<'a> {
    Interrupted(&'a client::Refusal),
    Live,
    Expired,
}

impl<'a> Notice<'a> {
    pub fn new(notice: &'a client::wire::Notice) -> Self {
        match notice {
            client::wire::Notice::Interrupted(reason) => Self::Interrupted(reason),
            client::wire::Notice::Live => Self::Live,
            client::wire::Notice::Expired => Self::Expired,
        }
    }
}
