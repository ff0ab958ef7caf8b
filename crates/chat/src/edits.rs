//! Repeats the edits and reactions that stores would drop before their messages. Only their authors' nodes can.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Kept;
use rooms::record::Content;
use rooms::{AccountId, Action, Message, RecordId, Request, RoomId};
use sessions::clock;

use super::engine::Engine;

/// A room that has such edits is looked at so often in a retention, and at least this often.
const CHECKS: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Of one room at once.
const MAX_RENEWALS: usize = 64;

#[derive(Default)]
pub struct Edits {
    /// The rooms that may have some, and when each is looked at next.
    watched: HashMap<RoomId, Instant>,
    /// By the numbers of their requests.
    renewals: HashMap<u64, RoomId>,
}

/// An edit or a reaction. It is renewed after half of each retention, and at the `latest` then.
struct Outlived {
    author: AccountId,
    post: RecordId,
    published: Stamp,
    latest: Stamp,
}

impl Edits {
    pub fn watch(&mut self, room: RoomId) {
        self.watched.entry(room).or_insert_with(Instant::now);
    }

    /// Returns whether that request was one.
    pub fn end_renewal(&mut self, number: u64) -> bool {
        self.renewals.remove(&number).is_some()
    }
}

impl Engine {
    /// A message that has an edit as it is sent is a repeat. The edit follows it, or stores would drop that first.
    pub fn outlived_edit(&self, room: RoomId, id: RecordId) -> Result<Option<Action>> {
        let Some(kept) = self.timeline.message(room, id)? else { return Ok(None) };
        let edit = self.timeline.standing(room, id, kept.message.post.author, None)?;
        Ok(edit.as_ref().and_then(renewal).map(|content| Action::Send { content, key: None }))
    }

    pub fn renew_edits(&mut self) -> Result<()> {
        std::mem::take(&mut self.timeline.repeated).into_iter().for_each(|it| self.edits.watch(it));
        let (now, wall) = (Instant::now(), clock::wall_clock());
        for (room, _) in Vec::from_iter(self.edits.watched.extract_if(|_, due| *due <= now)) {
            let is_busy = self.edits.renewals.values().any(|it| *it == room);
            let mut left = if is_busy { 0 } else { MAX_RENEWALS };
            for Outlived { author, post, published, latest } in self.outlived(room)? {
                let Ok(records) = self.driver.room(author, room) else { continue };
                let retention = records.retention(self.driver.network());
                self.edits.watched.insert(room, now + LONGEST_PAUSE.min(retention / CHECKS));
                if left > 0
                    && wall > latest.min(published + retention / 2)
                    && let Some(kept) = self.timeline.post(room, post)?
                    && let Some(content) = renewal(&kept)
                {
                    (left, self.requests) = (left - 1, self.requests + 1);
                    self.edits.renewals.insert(self.requests, room);
                    let request = Request::Renew(room, kept.message.post.byline(), content);
                    self.driver.request(clock::now(), self.requests, author, request);
                }
            }
        }
        Ok(())
    }

    /// The edits of messages that a fast clock has dated, and the reactions to those that were repeated.
    fn outlived(&self, room: RoomId) -> Result<Vec<Outlived>> {
        let of = |it: Kept, latest| {
            let Message { post, published, .. } = it.message;
            Outlived { author: post.author, post: post.id, published, latest }
        };
        let mut all = Vec::new();
        for id in self.timeline.outlived_edits(room)? {
            if let Some((author, published)) = self.timeline.last_copy(room, id)? {
                all.extend(
                    self.timeline.standing(room, id, author, None)?.map(|it| of(it, published)),
                );
            }
        }
        // Whoever repeats a message must not set the pace at which others pay.
        all.extend(
            self.timeline.outlived_reactions(room)?.into_iter().map(|it| of(it, Stamp::MAX)),
        );
        Ok(all)
    }
}

/// The same edit or reaction again, below any later one of its author's.
fn renewal(kept: &Kept) -> Option<Content> {
    let mut content = kept.message.post.body.content.clone();
    let (Content::Edit { version, .. } | Content::Reaction { version, .. }) = &mut content else {
        return None;
    };
    *version = version.saturating_add(1);
    Some(content)
}
