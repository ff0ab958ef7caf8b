//! What a message, an edit or a reaction publishes, and what its sender is answered.

use client::{Code, Refusal, invalid};
use rooms::file::{File, MAX_CAPTION};
use rooms::record::Content;
use rooms::{AccountId, Action, Error, RecordId, RoomId, text};
use sessions::clock;

use super::answer::Message;
use super::call::Attachment;
use super::dispatch::{Asker, Failure};
use super::engine::Engine;

impl Attachment {
    pub(super) fn action(&self, answers: Option<(RecordId, AccountId)>) -> Result<Action, Refusal> {
        let parse = |receipt: &String| receipt.parse().map_err(invalid);
        let file = Box::new(File {
            name: self.name.clone(),
            pieces: self.pieces.iter().map(parse).collect::<Result<_, _>>()?,
            preview: self.preview.as_ref().map(parse).transpose()?,
        });
        let (text, key) = (self.text.clone().unwrap_or_default(), self.key.clone().map(Vec::from));
        super::files::check_name(&file.name)?;
        if !file.is_small_enough() {
            Err(super::files::too_large())
        } else if text.len() > MAX_CAPTION {
            Err(Refusal::new(
                Code::TooLarge,
                format!("a file's text is at most {MAX_CAPTION} bytes"),
            ))
        } else {
            Ok(Action::Send { content: Content::File { file, text, answers }, key })
        }
    }
}

impl Engine {
    pub fn reply(&self, room: RoomId, to: &str, text: String) -> Result<Content, Failure> {
        self.answered(room, to).map(|(to, author)| Content::Reply { to, author, text })
    }

    /// One that has been deleted will do, or a retry would be refused for a reply that is stored.
    pub fn answered(&self, room: RoomId, to: &str) -> Result<(RecordId, AccountId), Failure> {
        let post = self.find_placed(room, to)?.message.post;
        Ok((post.id, post.author))
    }

    pub fn edit(
        &self,
        asker: &Asker,
        room: RoomId,
        name: &str,
        text: String,
    ) -> Result<Action, Failure> {
        let (message, version) = self.next_version(asker, room, name, None)?;
        Ok(Action::Send { content: Content::Edit { message, version, text }, key: None })
    }

    pub fn react(
        &self,
        asker: &Asker,
        room: RoomId,
        name: &str,
        emoji: &str,
        is_on: bool,
    ) -> Result<Action, Failure> {
        let emoji = text::emoji(emoji)
            .ok_or_else(|| invalid("a reaction is one emoji, or a name such as heart"))?;
        let (message, version) = self.next_version(asker, room, name, Some(emoji))?;
        let content = Content::Reaction { message, version, emoji: emoji.into(), is_on };
        Ok(Action::Send { content, key: None })
    }

    /// The time puts it above a try that failed, and may yet be stored.
    fn next_version(
        &self,
        asker: &Asker,
        room: RoomId,
        name: &str,
        emoji: Option<&str>,
    ) -> Result<(RecordId, u64), Failure> {
        let message = self.find_visible(asker, room, name)?.message;
        let id = message.post.id;
        if emoji.is_none() && message.post.author != asker.account {
            return Err(Error::NotAuthor.into());
        }
        let latest = self.timeline.latest(room, id, asker.account, emoji)?;
        let latest = latest.as_ref().and_then(|it| it.message.post.body.content.amendment());
        Ok((id, latest.map_or(0, |it| it.version.saturating_add(1)).max(clock::wall_clock().0)))
    }

    /// The message that was sent, or that an edit or a reaction was about.
    pub fn posted(
        &mut self,
        asker: &Asker,
        room: RoomId,
        id: RecordId,
    ) -> Result<Message, Failure> {
        // The others stay behind it if the room is still catching up.
        let end = self.timeline.room(room).end;
        let sent_at = self.timeline.place_alone(room, id)?;
        self.correct_marks(room, sent_at, end)?;
        let post = self.timeline.post(room, id)?.ok_or(Error::NoMessage)?;
        let target = post.message.post.body.content.amendment().map(|it| it.message);
        let target = target.map(|it| self.visible(asker, room, it)).transpose()?;
        Ok(self.view(asker, &target.unwrap_or(Some(post)).ok_or(Error::NoMessage)?)?)
    }
}
