//! The lines that have shown a message which is now deleted.

use anyhow::Result;
use chat_store::timeline::Kept;
use rooms::Position;
use rooms::record::{Content, Post};

use super::View;
use crate::lines::{LineId, Origin, Unfinished};
use crate::wrapping::{MOST_LINES, most_lines};

/// One answer names about so many lines of a deleted message, and the next goes on.
const MAX_DELETED_LINES: usize = 2000;

impl View<'_> {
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
            from.unwrap_or(Unfinished { message, most, amendments: 0, replies: Position::MAX });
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
        let Post { content, label, .. } = &kept.message.post.body;
        let is_plain =
            matches!(content, Content::Text(_)) && label.thread.is_none() && label.via.is_none();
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
