//! A message for a protocol that has only short lines, and cannot change one. Each line has an id that
//! follows from the records, so a deletion finds them all, whenever and wherever they were shown.

use std::fmt;

use rooms::{AccountId, ChannelId, Position, RecordId, RoomId};
use serde::{Deserialize, Serialize};

/// How a notice is stored, so that it reads well outside IRC.
pub const STORED_NOTICE: &str = "/notice ";

/// Calls read only what follows the last `-`. So they take a line of a message, or of its edit, for that
/// message, and the line of a reaction for none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LineId {
    pub of: Origin,
    pub index: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Origin {
    Message(RecordId),
    Edit {
        edit: RecordId,
        message: RecordId,
    },
    Reaction(RecordId),
    /// What this reply quotes.
    Quote(RecordId),
}

/// How far the lines of a deleted message have been named.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unfinished {
    pub message: RecordId,
    /// The most lines that any of its texts takes.
    pub(crate) most: usize,
    pub(crate) amendments: u64,
    /// The replies that remain stand below this position.
    pub(crate) replies: Position,
}

/// What the lines of a message, an edit or a reaction are made of.
#[derive(Default, Serialize, Deserialize)]
pub struct Said {
    pub text: String,
    /// Of a reply: its quote, and its text without that.
    pub parts: Option<(String, String)>,
    pub is_notice: bool,
    pub mentions_me: bool,
}

/// An edit or a reaction, as a message of its own.
#[derive(Serialize, Deserialize)]
pub struct Aside {
    pub room: RoomId,
    pub channel: ChannelId,
    pub of: Origin,
    pub account: AccountId,
    pub name: String,
    pub said: Said,
}

impl Origin {
    /// From the id of any of its lines.
    pub fn parse(line: &str) -> Option<Self> {
        let numbered = line.split_once('-').filter(|it| it.0 == "q" || it.0.parse::<u8>().is_ok());
        let id = numbered.map_or(line, |it| it.1);
        Some(match (id.strip_prefix('r'), id.strip_prefix('v').and_then(|it| it.split_once('-'))) {
            (Some(reaction), _) => Self::Reaction(reaction.parse().ok()?),
            (_, Some((edit, message))) => {
                Self::Edit { edit: edit.parse().ok()?, message: message.parse().ok()? }
            }
            _ => Self::Message(id.parse().ok()?),
        })
    }

    pub fn record(self) -> RecordId {
        let (Self::Message(id)
        | Self::Edit { edit: id, .. }
        | Self::Reaction(id)
        | Self::Quote(id)) = self;
        id
    }
}

impl fmt::Display for LineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.index > 0 {
            write!(f, "{}-", self.index)?;
        }
        match self.of {
            Origin::Message(id) => write!(f, "{id}"),
            Origin::Edit { edit, message } => write!(f, "v{edit}-{message}"),
            Origin::Reaction(id) => write!(f, "r{id}"),
            Origin::Quote(id) => write!(f, "q-{id}"),
        }
    }
}
