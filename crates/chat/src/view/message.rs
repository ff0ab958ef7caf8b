//! A message as one account is shown it: with its latest text, what it answers, and its reactions.

use std::collections::BTreeSet;

use anyhow::Result;
use chat_store::timeline::{Kept, Part};
use rooms::text::Mention;
use rooms::{Position, RecordId, RoomId, text};
use sessions::MESSAGE_OVERHEAD;

use super::View;
use crate::answer::{self, Message, Quote, Reaction};

/// An answer stops growing at this many bytes of messages, so that as JSON it fits a WebSocket's message.
pub const MAX_BYTES: usize = 96 << 10;
/// The characters of a message that a reply quotes.
const QUOTED: usize = 120;
/// A message shows its commonest reactions, each with a few names.
const MAX_EMOJI: usize = 20;
const MAX_NAMES: usize = 5;

/// What an answer counts for in its own limit, and in its user's quota.
pub fn size(part: &impl serde::Serialize) -> usize {
    MESSAGE_OVERHEAD + base::codec::encoded_len(part)
}

impl View<'_> {
    pub fn message(&self, kept: &Kept) -> Result<Message> {
        let (rooms::Message { post, origin, sent_at, .. }, room) = (&kept.message, kept.room);
        let (text, edited) = self.timeline.text(kept)?;
        let (words, label) = (text.as_deref().unwrap_or_default(), &post.body.label);
        let folded = self.fold(kept, words)?;
        self.host.note_shown(room, *sent_at);
        Ok(Message {
            id: post.id,
            room,
            account: post.author,
            name: post.body.name.clone(),
            origin: *origin,
            sent_at: answer::time(*sent_at),
            position: kept.position.unwrap_or_default(),
            late: kept.is_late,
            mentions_me: folded.is_none() && self.is_called(kept, words),
            reply_to: post.body.content.answers().map(|it| self.quote(room, it.0)).transpose()?,
            reactions: self.reactions(room, post.id)?,
            file: post.body.content.file().map(Into::into),
            channel: self.channel_of(kept),
            thread: label.thread.map(|it| self.quote(room, it)).transpose()?,
            replies: self.replies(room, post.id)?,
            via: label.via.clone(),
            folded,
            text,
            edited,
            replaces: None,
        })
    }

    /// The same as its `mentions_me`.
    pub fn is_mentioned_in(&self, kept: &Kept) -> Result<bool> {
        let text = self.timeline.text(kept)?.0.unwrap_or_default();
        Ok(self.is_called(kept, &text) && self.fold(kept, &text)?.is_none())
    }

    /// It is the same for all members.
    pub fn is_folded(&self, kept: &Kept) -> Result<bool> {
        Ok(self.fold(kept, &self.timeline.text(kept)?.0.unwrap_or_default())?.is_some())
    }

    /// Whether some records of its room would have a message with this `text` mention the account.
    pub fn may_be_called(&self, kept: &Kept, text: &str) -> bool {
        let mentions = text::mentions(&kept.message.post.body.content, text);
        let is_public =
            self.account().rooms.get(&kept.room).is_some_and(|it| it.address.kind.is_public());
        is_public
            && (mentions.contains(&text::Mention::everybody())
                || self.answers_to_any(kept, &mentions))
    }

    fn is_called(&self, kept: &Kept, text: &str) -> bool {
        self.is_called_by(kept, &text::mentions(&kept.message.post.body.content, text))
    }

    /// Whether a message's `mentions` mean the account, unless it is folded.
    pub fn is_called_by(&self, kept: &Kept, mentions: &BTreeSet<Mention>) -> bool {
        let post = &kept.message.post;
        if mentions.is_empty() || post.author == self.asker.account {
            return false;
        }
        self.answers_to_any(kept, mentions)
            || mentions.contains(&text::Mention::everybody())
                && self.community(kept.room).is_some_and(|it| it.0.is_by_moderator(post))
    }

    /// Whether one of a message's `mentions` names the account.
    fn answers_to_any(&self, kept: &Kept, mentions: &BTreeSet<Mention>) -> bool {
        let at = kept.position.unwrap_or(Position::at(kept.message.sent_at));
        let aliases = self.aliases();
        mentions.iter().filter_map(|it| aliases.get(it)).any(|it| it.contains(&at))
    }

    fn replies(&self, room: RoomId, id: RecordId) -> Result<u32> {
        if !self.timeline.has_threads(room) {
            return Ok(0);
        }
        let ignored = Vec::from_iter(self.account().ignored.iter().copied());
        self.timeline.count(room, Part::Thread(id), Position::ZERO, &ignored, answer::MAX_UNREAD)
    }

    /// The message, if the account's pages have it.
    pub fn visible(&self, room: RoomId, id: RecordId) -> Result<Option<Kept>> {
        let ignored = &self.account().ignored;
        let message = self.timeline.message(room, id)?;
        Ok(message.filter(|it| {
            self.messages.stays_shown(self.driver, it) && !ignored.contains(&it.message.post.author)
        }))
    }

    /// It is looked up each time, so that no reply keeps a deleted text.
    pub fn quote(&self, room: RoomId, id: RecordId) -> Result<Quote> {
        let Some(kept) = self.visible(room, id)? else {
            return Ok(Quote { id: self.timeline.lead(room, id)?, name: None, text: None });
        };
        let file = kept.message.post.body.content.file().map(|it| it.name.clone());
        let text =
            file.or(self.timeline.text(&kept)?.0).map(|it| rooms::text::excerpt(&it, QUOTED));
        Ok(Quote { id: kept.message.post.id, name: Some(kept.message.post.body.name), text })
    }

    pub fn reactions(&self, room: RoomId, id: RecordId) -> Result<Vec<Reaction>> {
        let (all, ignored) = (self.timeline.reactions(room, id)?, &self.account().ignored);
        let all = Vec::from_iter(all.iter().filter(|(_, author, _)| !ignored.contains(author)));
        let mut groups: Vec<_> = all.chunk_by(|a, b| a.0 == b.0).collect();
        let is_mine = |group: &[&(_, _, _)]| group.iter().any(|it| it.1 == self.asker.account);
        groups.sort_by_cached_key(|group| std::cmp::Reverse((is_mine(group), group.len())));
        groups.truncate(MAX_EMOJI);
        // The first that came stays first, so that a button does not move away as it is pressed.
        groups.sort_by_cached_key(|group| group.iter().map(|(.., row)| *row).min());
        let reaction = |group: &[&(String, _, i64)]| {
            let name =
                |it: &&(_, _, i64)| Ok(self.timeline.row(room, it.2)?.message.post.body.name);
            let names = group.iter().take(MAX_NAMES).map(name).collect::<Result<_>>()?;
            Ok(Reaction {
                emoji: group[0].0.clone(),
                count: group.len(),
                mine: is_mine(group),
                names,
            })
        };
        groups.into_iter().map(reaction).collect()
    }
}
