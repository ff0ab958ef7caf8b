//! A message for a protocol that has only short lines, and cannot change one. Each line has an id that
//! follows from the records, so a deletion finds them all, whenever and wherever they were shown.

use std::fmt;

use anyhow::Result;
use rooms::record::Content;
use rooms::{AccountId, RecordId, RoomId};
use serde::{Deserialize, Serialize};

use super::answer::{Message, Reacted};
use super::engine::Engine;
use super::timeline::Kept;
use crate::irc::Post;

/// A deletion names at most so many lines.
pub const MAX_DELETED_LINES: usize = 2000;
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
    Edit { edit: RecordId, message: RecordId },
    Reaction(RecordId),
}

/// An edit or a reaction, as a message of its own.
#[derive(Serialize, Deserialize)]
pub struct Aside {
    pub room: RoomId,
    pub of: Origin,
    pub account: AccountId,
    pub name: String,
    pub text: String,
    pub is_notice: bool,
}

impl Aside {
    pub(super) fn edit(edit: RecordId, message: Message) -> Self {
        let ((text, is_notice), Message { room, id, account, name, .. }) =
            (message.plain_or_notice(), message);
        Self { room, of: Origin::Edit { edit, message: id }, account, name, text, is_notice }
    }

    pub(super) fn reaction(id: RecordId, reacted: Reacted) -> Option<Self> {
        let Reacted { room, message, account, name, emoji, on, .. } = reacted;
        let text = format!("/me reacted {emoji} to {message}");
        on.then_some(Self { room, of: Origin::Reaction(id), account, name, text, is_notice: false })
    }
}

impl Origin {
    /// From the id of any of its lines.
    pub fn parse(line: &str) -> Option<Self> {
        let numbered = line.split_once('-').filter(|it| it.0.parse::<u8>().is_ok());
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
        let (Self::Message(id) | Self::Edit { edit: id, .. } | Self::Reaction(id)) = self;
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
        }
    }
}

impl Engine {
    /// All that may have shown some of a message's text, but its first: its own, then those of its edits, and
    /// last those of the reactions that quote it, so that others' cannot crowd out its author's.
    pub fn later_lines(&self, kept: &Kept) -> Result<Vec<LineId>> {
        let post = &kept.message.post;
        let is_plain = matches!(post.body.content, Content::Text(_));
        let length = |it: &Content| Post::most_lines(it.text().unwrap_or_default(), is_plain);
        // A line has the text that its message had when it was shown, whichever record it is of.
        let (mut texts, mut most) = (vec![Origin::Message(post.id)], length(&post.body.content));
        let mut reactions = Vec::new();
        self.timeline.walk_amendments(kept, |it| {
            let (id, content) = (it.message.post.id, &it.message.post.body.content);
            match content {
                Content::Reaction { is_on, .. } => reactions.extend(is_on.then_some(id)),
                _ => {
                    texts.push(Origin::Edit { edit: id, message: post.id });
                    most = most.max(length(content));
                }
            }
            texts.len() * most + reactions.len() <= MAX_DELETED_LINES
        })?;
        let texts =
            texts.into_iter().flat_map(|of| (0..most).map(move |index| LineId { of, index }));
        let reactions =
            reactions.into_iter().map(|it| LineId { of: Origin::Reaction(it), index: 0 });
        Ok(texts.skip(1).chain(reactions).take(MAX_DELETED_LINES).collect())
    }
}
