//! Repeats the edits that stores would drop before their messages. Only their authors' nodes can.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use rooms::record::Content;
use rooms::{Action, RecordId, Request, RoomId};

use super::engine::Engine;
use crate::service::clock;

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
        if let Some(kept) = self.timeline.message(room, id)?
            && let Some(edit) = self.timeline.standing(room, id, kept.message.post.author, None)?
            && let Content::Edit { message, version, text } = edit.message.post.body.content
        {
            let content = Content::Edit { message, version: version.saturating_add(1), text };
            return Ok(Some(Action::Send { content, key: None }));
        }
        Ok(None)
    }

    /// Those of messages that a fast clock has dated, after half of each retention and once that date has come.
    pub fn renew_edits(&mut self) -> Result<()> {
        let (now, wall) = (Instant::now(), clock::wall_clock());
        for (room, _) in Vec::from_iter(self.edits.watched.extract_if(|_, due| *due <= now)) {
            let is_busy = self.edits.renewals.values().any(|it| *it == room);
            let mut left = if is_busy { 0 } else { MAX_RENEWALS };
            for (id, edited) in self.timeline.outlived_edits(room)? {
                let Some((author, published)) = self.timeline.last_copy(room, id)? else {
                    continue;
                };
                let Ok(records) = self.driver.room(author, room) else { continue };
                let retention = records.retention(self.driver.network());
                self.edits.watched.insert(room, now + LONGEST_PAUSE.min(retention / CHECKS));
                if left > 0
                    && wall > published.min(edited + retention / 2)
                    && let Some(edit) = self.outlived_edit(room, id)?
                {
                    (left, self.requests) = (left - 1, self.requests + 1);
                    self.edits.renewals.insert(self.requests, room);
                    self.driver.request(
                        clock::now(),
                        self.requests,
                        author,
                        Request::In(room, edit),
                    );
                }
            }
        }
        Ok(())
    }
}
