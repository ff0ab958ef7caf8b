//! The binary form of the WebSocket API, shared by the client and the node.
//!
//! A WebSocket message holds any number of items, back to back. An item is a [`Tag`] and then a
//! [`Request`] or an [`Answer`], in [postcard](https://postcard.jamesmunns.com/wire-format).

use std::time::Duration;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{MessageId, NodeId, Refusal};

/// The subprotocol that selects this form, and its version.
pub const PROTOCOL: &str = "ledgerpost.v1.binary";
/// The longest WebSocket message that a node accepts.
pub const MAX_FRAME: usize = 1 << 20;
/// Either side starts a new WebSocket message once the last is this long.
pub const FULL_FRAME: usize = 64 << 10;
pub const MAX_TOPIC: usize = 255;
pub const MAX_PAYLOAD: usize = 64 << 10;
pub const MAX_COPIES: usize = 5;
/// A node repeats its [`Hello`] this often.
pub const HEARTBEAT: Duration = Duration::from_secs(15);

/// A ping of these bytes and a [`Tag`] is also answered by a [`Hello`] with that tag.
pub const ASK_TIME: &[u8] = b"hello";

/// A header of the handshake's answer, with a number that names this run of the node. A node that gives
/// none is older than [`Request::Numbered`].
pub const RUN: &str = "ledgerpost-run";
/// A header of a retry with a key, which does the job of [`Sequence::first_run`]. Every answer to a publish has [`RUN`].
pub const FIRST_RUN: &str = "ledgerpost-first-run";

/// Chosen by the client, and repeated in each answer. Answers come in any order.
pub type Tag = u64;
/// The tag of answers that concern the whole connection.
pub const CONNECTION: Tag = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Answered by [`Answer::Published`]. With no stamp the node chooses one, and a retry is a
    /// second message.
    Publish {
        topic: &'a str,
        stamp: Option<Stamp>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Answered by [`Answer::Page`].
    History { topic: &'a str, start: Start<'a>, limit: u32, partial: bool },
    /// Answered by [`Answer::Subscribed`], then by an [`Answer::Event`] for each message.
    Subscribe { topic: &'a str, after: Option<&'a str> },
    /// Ends the subscription with the same tag. Not answered.
    Unsubscribe,
    /// A publish that no try has stored, so that it can still take another stamp. It may be answered
    /// by [`Answer::Behind`].
    FirstTry {
        topic: &'a str,
        stamp: Stamp,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// A publish that the node stamps. Every try with the same producer and number is the same message.
    Numbered {
        topic: &'a str,
        sequence: Sequence,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
}

/// A publish's place among those of its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sequence {
    /// Random, and kept by the client for all its connections.
    pub producer: u64,
    pub number: u64,
    /// The lowest number that the client may still send. The node refuses lower ones from now on.
    pub floor: u64,
    /// An unanswered publish that must stand before it. This one is refused until the node has taken that.
    pub after: Option<u64>,
    /// If an earlier try may have been stored, the [run](RUN) that the first such was sent to. A node that
    /// cannot tell what that run has sent refuses it.
    pub first_run: Option<u64>,
}

/// Equal stamps make equal publishes of one user through one node the same message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Microseconds since the Unix epoch, on the node's clock.
    pub sent_at: u64,
    pub salt: u32,
}

/// Where a page of history starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start<'a> {
    Latest,
    Before(&'a str),
    After(&'a str),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer<'a> {
    /// Sent first and at every [`HEARTBEAT`], tagged [`CONNECTION`], and in answer to [`ASK_TIME`].
    Hello(Hello),
    Published(Receipt),
    Page(#[serde(borrow)] Page<'a>),
    /// No message after `cursor` will be missed.
    Subscribed {
        cursor: &'a str,
    },
    /// `cursor` resumes just after `message`.
    Event {
        message: Message<'a>,
        cursor: &'a str,
    },
    /// Ends the operation or subscription, or with [`CONNECTION`] the connection.
    Refused(Refusal),
    /// Only on a connection that was opened with `?notices=true`.
    Notice(Notice),
    /// Only on such a connection. Comes just before a page or an event, and says for each of its
    /// messages whether the origin signed it.
    Verified(Vec<bool>),
    /// A [`Request::FirstTry`] was not sent, since it might stand before an acknowledged message. Stamp
    /// it after `topic_time`, and send it as a [`Request::Publish`]. Until then, the topic's other first
    /// tries on this connection get the same answer.
    Behind {
        topic_time: u64,
    },
}

/// News of a subscription that goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// Messages are held up, for this reason. None will be lost.
    Interrupted(Refusal),
    /// The interruption is over.
    Live,
    /// Messages after the cursor that it resumed from may have expired unread.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub node: NodeId,
    /// The sender of what this connection publishes.
    pub user: String,
    /// The node's clock, in microseconds since the Unix epoch.
    pub now: u64,
}

/// Says that a message is on the disks of `copies`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: MessageId,
    /// Microseconds since the Unix epoch.
    pub sent_at: u64,
    pub copies: ArrayVec<NodeId, MAX_COPIES>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<'a> {
    /// Oldest first.
    pub messages: Vec<Message<'a>>,
    pub older: Option<&'a str>,
    pub newer: &'a str,
    /// Reading on in the same direction would find more now.
    pub more: bool,
    /// False only if `partial` was asked for and too few keepers answered.
    pub complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message<'a> {
    pub id: MessageId,
    /// Microseconds since the Unix epoch.
    pub sent_at: u64,
    pub origin: NodeId,
    pub sender: &'a str,
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// Appends a tag, a request or an answer to `frame`.
pub fn put(frame: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, frame).expect("wire types encode without error");
}

/// The items of one WebSocket message. Ends after the first error.
pub fn items<'a, T: Deserialize<'a>>(
    mut frame: &'a [u8],
) -> impl Iterator<Item = Result<(Tag, T), postcard::Error>> {
    std::iter::from_fn(move || {
        let bytes = Some(std::mem::take(&mut frame)).filter(|bytes| !bytes.is_empty())?;
        Some(postcard::take_from_bytes(bytes).map(|(item, rest)| {
            frame = rest;
            item
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_example_holds_and_every_cut_of_it_is_an_error() {
        let item = (1, Request::Publish { topic: "t", stamp: None, payload: b"hi" });
        let mut frame = Vec::new();
        put(&mut frame, &item);
        assert_eq!(hex::encode(&frame), "0100017400026869");
        assert_eq!(items(&frame.repeat(2)).collect::<Vec<_>>(), [Ok(item), Ok(item)]);
        for length in 1..frame.len() {
            assert!(matches!(items::<Request>(&frame[..length]).collect::<Vec<_>>()[..], [Err(_)]));
        }
    }
}
