//! The parts of the frames that carry live messages.

use std::time::Duration;

use base::{Key, Record, Stamp, TopicId};
use membership::View;
use serde::{Deserialize, Serialize};

use crate::wire::cursor::Marks;

/// The most prints in one frame.
pub const MAX_HAVE: usize = 48 << 10;

/// Where a subscription's messages are to come from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Upstream {
    /// What the receiver stores as a keeper under this view.
    Keeper(View),
    /// The same, unless it feeds a crowd already. It then says that it is overloaded.
    UncrowdedKeeper(View),
    /// All of the topic, through at most this many relays, the receiver included.
    Relay(u8),
}

/// How far a stream had got when it lost a source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Since {
    pub marks: Marks,
    /// Messages that it has had, though they may lie beyond the marks.
    pub have: Vec<Print>,
    /// How long ago the source was lost.
    pub outage: Duration,
}

/// The start of a message's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Print([u8; 8]);

impl Print {
    pub fn of(key: Key) -> Self {
        Self(key.id.prefix().to_be_bytes())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// Said once the stream is live, and again when any of it has changed.
    Started(Start),
    Message(Delivery),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    pub topic: TopicId,
    /// Nothing known is newer.
    pub through: Key,
    /// Everything that arrives after these will follow.
    pub marks: Marks,
    /// The relays between the sender and the keepers.
    pub depth: u8,
    /// Everything between the stream's last marks and these has been sent.
    pub whole: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub record: Record,
    /// When it came to a keeper. In a keeper's own stream, once started, this is the new mark.
    pub arrived: Stamp,
    /// How far a relay's stream has got with it.
    pub marks: Marks,
    /// Names it in a receipt. `None` is free, and may be a repeat.
    pub number: Option<u64>,
}

impl Item {
    pub fn topic(&self) -> TopicId {
        match self {
            Self::Started(start) => start.topic,
            Self::Message(delivery) => delivery.record.topic(),
        }
    }
}
