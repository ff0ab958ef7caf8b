//! A message for a protocol that has only short lines, and cannot change one. Each line has an id that
//! follows from the records, so a deletion finds them all, whenever and wherever they were shown.

use std::fmt;

use anyhow::Result;
use chat_store::timeline::Kept;
use rooms::record::Content;
use rooms::{AccountId, RecordId, RoomId};
use serde::{Deserialize, Serialize};

use super::answer::{Message, Reacted};
use super::engine::Engine;
use super::wrapping::{MOST_LINES, most_lines};

/// One answer names about so many lines of a deleted message, and the next goes on.
const MAX_DELETED_LINES: usize = 2000;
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
    most: usize,
    amendments: u64,
    /// The replies that remain stand below this position.
    replies: u64,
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
    pub of: Origin,
    pub account: AccountId,
    pub name: String,
    pub said: Said,
}

impl Aside {
    pub(super) fn edit(edit: RecordId, message: Message) -> Self {
        let (said, Message { room, id, account, name, .. }) = (message.said(), message);
        Self { room, of: Origin::Edit { edit, message: id }, account, name, said }
    }

    pub(super) fn reaction(id: RecordId, reacted: Reacted) -> Option<Self> {
        let Reacted { room, message, account, name, emoji, on, .. } = reacted;
        let said = Said { text: format!("/me reacted {emoji} to {message}"), ..Said::default() };
        on.then_some(Self { room, of: Origin::Reaction(id), account, name, said })
    }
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

impl Engine {
    /// The lines that may have shown some of a message's text, but its first: its own, and those of its edits, of its
    /// reactions and of its replies' quotes. If they are many it returns some, and from where to go on.
    pub fn later_lines(
        &self,
        kept: &Kept,
        from: Option<Unfinished>,
    ) -> Result<(Vec<LineId>, Option<Unfinished>)> {
        let (message, content) = (kept.message.post.id, &kept.message.post.body.content);
        let from = from.filter(|it| it.message == message);
        let most = from.map_or_else(|| self.most_lines(kept), |it| Ok(it.most))?;
        let mut next =
            from.unwrap_or(Unfinished { message, most, amendments: 0, replies: u64::MAX });
        let (mut texts, mut quotes) = (Vec::new(), Vec::new());
        if from.is_none() {
            texts.push(Origin::Message(message));
            quotes.extend(content.answers().map(|_| Origin::Quote(message)));
        }
        let has_room =
            |texts: &[_], quotes: &[_]| texts.len() * most + quotes.len() < MAX_DELETED_LINES;
        self.timeline.walk_amendments(kept, next.amendments, |it| {
            let (id, content) = (it.message.post.id, &it.message.post.body.content);
            match content {
                Content::Reaction { is_on, .. } => {
                    quotes.extend(is_on.then_some(Origin::Reaction(id)))
                }
                _ => texts.push(Origin::Edit { edit: id, message }),
            }
            next.amendments += 1;
            has_room(&texts, &quotes)
        })?;
        self.timeline.walk_replies(kept, next.replies, |position, id| {
            quotes.push(Origin::Quote(id));
            next.replies = position;
            has_room(&texts, &quotes)
        })?;
        let next = (!has_room(&texts, &quotes)).then_some(next);
        let texts =
            texts.into_iter().flat_map(|of| (0..most).map(move |index| LineId { of, index }));
        let quotes = quotes.into_iter().map(|of| LineId { of, index: 0 });
        Ok((texts.skip(usize::from(from.is_none())).chain(quotes).collect(), next))
    }

    /// A line has the text that its message had when it was shown, whichever record it is of.
    fn most_lines(&self, kept: &Kept) -> Result<usize> {
        let is_plain = matches!(kept.message.post.body.content, Content::Text(_));
        let length = |it: &Kept| Some(most_lines(it.message.post.body.content.text()?, is_plain));
        let (mut most, mut edits) = (length(kept).unwrap_or(MOST_LINES), 0);
        self.timeline.walk_amendments(kept, 0, |it| {
            let Some(lines) = length(&it) else { return false };
            edits += 1;
            most = if edits < MAX_DELETED_LINES { most.max(lines) } else { MOST_LINES };
            most < MOST_LINES
        })?;
        Ok(most)
    }
}
