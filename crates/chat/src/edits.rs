//! Publishes again the edits and reactions that stores would drop before their messages.
//!
//! After half of the retention an author's node signs one anew, which nodes of 0.4.0 read too. If that has not
//! happened after two thirds, any member's node [carries](Request::Carry) the one that it has.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use chat_store::timeline::{Kept, Outlived};
use rooms::record::Content;
use rooms::{AccountId, Action, Message, RecordId, Request, RoomId};
use sessions::clock;

use super::engine::Engine;

/// A room that has such edits is looked at so often in a retention, and at least this often.
const CHECKS: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Of one room at once.
const MAX_RENEWALS: usize = 64;
/// One look carries about so many bytes, since anybody can make more.
const MAX_CARRIED: usize = 64 << 10;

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
        let Some(kept) = self.timeline.message(room, id)? else { return Ok(None) };
        let edit = self.timeline.standing(room, id, kept.message.post.author, None)?;
        Ok(edit.as_ref().and_then(renewal).map(|content| Action::Send { content, key: None }))
    }

    pub fn renew_edits(&mut self) -> Result<()> {
        std::mem::take(&mut self.timeline.outliving)
            .into_iter()
            .for_each(|it| self.edits.watch(it));
        let now = Instant::now();
        // Until it has caught up, the node may lack a later one.
        let is_due = |room: &RoomId, due: &mut Instant| {
            *due <= now && (self.driver.is_following(*room) || !self.driver.has_room(*room))
        };
        let due = Vec::from_iter(self.edits.watched.extract_if(is_due));
        due.into_iter().try_for_each(|(room, _)| self.renew_in(room))
    }

    fn renew_in(&mut self, room: RoomId) -> Result<()> {
        let members = Vec::from_iter(
            self.driver.joined(room).filter(|it| self.driver.room(*it, room).is_ok()),
        );
        let Some(&payer) = members.get((clock::wall_clock().0 as usize) % members.len().max(1))
        else {
            return Ok(());
        };
        let records = self.driver.room(payer, room).expect("it is a member");
        let (retention, wall) = (records.retention(self.driver.network()), clock::wall_clock());
        let (due, overdue) = (wall - retention / 2, wall - retention * 2 / 3);
        let outlived = self.timeline.outlived(room, due)?;
        if !outlived.is_empty() {
            self.edits.watched.insert(room, Instant::now() + LONGEST_PAUSE.min(retention / CHECKS));
        }
        if self.edits.renewals.values().any(|it| *it == room) {
            return Ok(());
        }
        let (mut left, mut carried, mut bytes) = (MAX_RENEWALS, Vec::<Message>::new(), 0);
        for Outlived { row, published, message_published } in outlived {
            // The clock has caught up with the message, so one more edit outlasts that. Whoever repeats a
            // message must not set the pace at which others pay.
            let can_end = (published..wall).contains(&message_published);
            if (published >= due && !can_end) || (left == 0 && bytes >= MAX_CARRIED) {
                continue;
            }
            let kept = self.timeline.row(room, row)?;
            let (author, is_edit) =
                (kept.message.post.author, kept.message.post.body.content.text().is_some());
            if published < overdue && bytes < MAX_CARRIED {
                bytes += kept.message.post.bytes.len();
                carried.push(kept.message.clone());
            }
            if left > 0
                && (published < due || is_edit)
                && members.contains(&author)
                && let Some(content) = renewal(&kept)
            {
                left -= 1;
                self.start_renewal(
                    room,
                    author,
                    Request::Renew(room, kept.message.post.byline(), content),
                );
            }
        }
        if !carried.is_empty() {
            self.start_renewal(room, payer, Request::Carry(room, carried));
        }
        Ok(())
    }

    fn start_renewal(&mut self, room: RoomId, account: AccountId, request: Request) {
        self.requests += 1;
        self.edits.renewals.insert(self.requests, room);
        self.driver.request(clock::now(), self.requests, account, request);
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
