//! Messages that would notify, but for the room's records as the node has them.
//!
//! A message can come before the approval, the promotion or the new channel that its sender had seen. It then looks
//! folded, or its `@room` void. So it is passed over only after a read of the room's log that began after it came.

use std::collections::HashMap;
use std::time::Duration;

use base::Instant;
use rooms::{AccountId, Number, Request, RoomId};

use crate::model::Model;

/// Between two reads for one room, so that a wave of spam costs few.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Doubts {
    rooms: HashMap<RoomId, Checked>,
    /// By the numbers of their requests, each with the timeline's number as it began.
    reads: HashMap<u64, (RoomId, Number)>,
}

#[derive(Default)]
struct Checked {
    /// The node has all that the senders of the posts up to this number can have seen.
    through: Number,
    next_read: Instant,
}

impl Doubts {
    pub fn is_sure(&self, room: RoomId, post: Number) -> bool {
        self.rooms.get(&room).is_some_and(|it| post <= it.through)
    }

    /// Starts a read, unless one has just begun. The `account` pays for it.
    pub fn check(&mut self, model: &mut Model, account: AccountId, room: RoomId) {
        let (now, checked) = (model.clock().instant(), self.rooms.entry(room).or_default());
        if checked.next_read <= now && self.reads.values().all(|it| it.0 != room) {
            checked.next_read = now + PAUSE;
            let number = model.messages.timeline.number();
            self.reads.insert(model.request(account, Request::RefreshLog(room)), (room, number));
        }
    }

    /// Gives up on the read for the posts up to this number.
    pub fn waive(&mut self, room: RoomId, through: Number) {
        let checked = self.rooms.entry(room).or_default();
        checked.through = through.max(checked.through);
    }

    /// Returns whether that request was one of its reads.
    pub fn end_read(&mut self, request: u64, has_succeeded: bool) -> bool {
        let read = self.reads.remove(&request);
        read.filter(|_| has_succeeded)
            .into_iter()
            .for_each(|(room, number)| self.waive(room, number));
        read.is_some()
    }

    pub fn forget(&mut self, room: RoomId) {
        self.rooms.remove(&room);
    }
}
