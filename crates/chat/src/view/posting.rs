//! What a message, an edit or a reaction publishes, and what its sender is answered.

use client::invalid;
use rooms::record::Content;
use rooms::{AccountId, Action, Error, RecordId, RoomId, text};

use super::View;
use crate::answer::Message;
use crate::failure::Failure;

impl View<'_> {
    pub fn reply(&self, room: RoomId, to: &str, text: String) -> Result<Content, Failure> {
        self.answered(room, to).map(|(to, author)| Content::Reply { to, author, text })
    }

    /// One that has been deleted will do, or a retry would be refused for a reply that is stored.
    pub fn answered(&self, room: RoomId, to: &str) -> Result<(RecordId, AccountId), Failure> {
        // The id stays as it is given, though another try may lead, or a retry could be another send.
        Ok((self.find_message(room, to)?, self.find_kept(room, to)?.message.post.author))
    }

    pub fn edit(&self, room: RoomId, name: &str, text: String) -> Result<Action, Failure> {
        let current = self.current(room)?;
        let (message, version) = self.next_version(room, name, None)?;
        current.check_edit(&self.find_visible(room, name)?, &text)?;
        Ok(Action::send(Content::Edit { message, version, text }, None))
    }

    pub fn react(
        &self,
        room: RoomId,
        name: &str,
        emoji: &str,
        is_on: bool,
    ) -> Result<Action, Failure> {
        let emoji = text::emoji(emoji)
            .ok_or_else(|| invalid("a reaction is one emoji, or a name such as heart"))?;
        let current = self.current(room)?;
        let (message, version) = self.next_version(room, name, Some(emoji))?;
        if is_on {
            current.check_open(&self.find_visible(room, name)?)?;
        }
        let content = Content::Reaction { message, version, emoji: emoji.into(), is_on };
        Ok(Action::send(content, None))
    }

    /// The time puts it above a try that failed, and may yet be stored.
    fn next_version(
        &self,
        room: RoomId,
        name: &str,
        emoji: Option<&str>,
    ) -> Result<(RecordId, u64), Failure> {
        let message = self.find_visible(room, name)?.message;
        let id = message.post.id;
        if emoji.is_none() && message.post.author != self.asker.account {
            return Err(Error::NotAuthor.into());
        }
        let latest = self.timeline.latest(room, id, self.asker.account, emoji)?;
        let latest = latest.as_ref().and_then(|it| it.message.post.body.content.amendment());
        Ok((
            id,
            latest.map_or(0, |it| it.version.saturating_add(1)).max(self.host.clock().wall().0),
        ))
    }

    /// The message that was sent, or that an edit or a reaction was about.
    pub fn posted(&self, room: RoomId, id: RecordId) -> Result<Message, Failure> {
        let post = self.timeline.leading(room, id)?.ok_or(Error::NoMessage)?;
        let target = post.message.post.body.content.amendment().map(|it| it.message);
        let target = target.map(|it| self.visible(room, it)).transpose()?;
        Ok(self.message(&target.unwrap_or(Some(post)).ok_or(Error::NoMessage)?)?)
    }
}
