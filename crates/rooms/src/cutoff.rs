//! Where notifications begin after a user has asked for more of them.

use base::Stamp;
use serde::{Deserialize, Serialize};

use crate::{AccountId, ChannelId, Mark, Number, RecordId, RoomId};

/// A node names fewer. Whoever has an account's key can write any number.
const MAX_NAMED: usize = 256;

/// The messages that a node had as it took such a choice. They are from before it, on every sibling.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cutoff {
    /// By that node's clock.
    pub at: Stamp,
    /// A number that only its timeline has given out. There, the messages are those up to this number.
    pub timeline: Number,
    /// Elsewhere they are those that are dated up to this time, and those that it [names](Self::names).
    pub since: Stamp,
    named: Vec<u32>,
}

/// What has kept messages from notifying, until its [`Cutoff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Silence {
    /// The level `none`, of a room or of one channel.
    Muted(RoomId, Option<ChannelId>),
    /// The level `mentions`, which has kept only the other messages from it.
    Plain(RoomId, Option<ChannelId>),
    Ignored(AccountId),
}

impl Cutoff {
    pub fn new(
        at: Stamp,
        timeline: Number,
        since: Stamp,
        named: impl Iterator<Item = RecordId>,
    ) -> Self {
        Self { at, timeline, since, named: named.map(tag).take(MAX_NAMED).collect() }
    }

    /// Whether it names that message or invitation.
    pub fn names(&self, id: RecordId) -> bool {
        self.named.contains(&tag(id))
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.named.len() <= MAX_NAMED
            && self.at.0.max(self.since.0).max(self.timeline.0) <= crate::MAX_POSITION
    }
}

fn tag(id: RecordId) -> u32 {
    u32::from_le_bytes(Mark::tag(id))
}
