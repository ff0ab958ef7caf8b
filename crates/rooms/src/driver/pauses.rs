//! Slow mode at the sender's node. A pause follows a message that the room has, as it does for readers. So a send that
//! has failed starts none, and neither a restart nor a sibling ends one.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Stamp;

use super::Driver;
use crate::community::MAX_SLOW_MODE;
use crate::record::{Post, Signed};
use crate::{AccountId, Message, RecordId, Room, RoomId};

/// Only of this node's accounts, in rooms that are in slow mode.
#[derive(Default)]
pub(super) struct Pauses {
    last: BTreeMap<(RoomId, AccountId), Last>,
    /// The [sends](Signed::send) that are being published.
    under_way: BTreeMap<(RoomId, AccountId), RecordId>,
}

struct Last {
    sent_at: Stamp,
    send: RecordId,
}

impl Pauses {
    /// The room has this message. One from before the rule starts no pause, and one that `is_new` cannot be that,
    /// whatever its moderator's clock says.
    pub fn note(&mut self, room: &Room, message: &Message, is_new: bool, now: Stamp) {
        let Some((pause, since)) = room.community().and_then(|it| it.slow_mode()) else { return };
        let (&Message { ref post, sent_at, .. }, key) = (message, (room.id, message.post.author));
        if post.body.content.amendment().is_none()
            && (is_new || since <= sent_at)
            // A fast clock must not silence them until it is right.
            && sent_at < now + pause
            && self.last.get(&key).is_none_or(|it| it.sent_at < sent_at || it.sent_at >= now + pause)
        {
            self.last.insert(key, Last { sent_at, send: post.send() });
        }
    }

    /// The `post` is to be published. Fails with the time for which its author must wait.
    pub fn begin(&mut self, room: &Room, post: &Signed<Post>, now: Stamp) -> Result<(), Duration> {
        let Some((pause, _)) = room.community().and_then(|it| it.slow_mode()) else {
            return Ok(());
        };
        if post.body.content.amendment().is_some() || room.is_moderator(post.author) {
            return Ok(());
        }
        let (key, send) = ((room.id, post.author), post.send());
        let last = self.last.get(&key).filter(|it| it.send != send && it.sent_at < now + pause);
        match last.map(|it| it.sent_at + pause - now).filter(|wait| !wait.is_zero()) {
            Some(wait) => Err(wait),
            None if *self.under_way.entry(key).or_insert(send) == send => Ok(()),
            None => Err(pause),
        }
    }

    /// Of the room's accounts, only those for which `is_sending` holds have a publish under way.
    pub fn end_sends(&mut self, room: RoomId, is_sending: impl Fn(AccountId) -> bool) {
        self.under_way.retain(|&(id, account), _| id != room || is_sending(account));
    }

    pub fn forget_past(&mut self, now: Stamp) {
        self.last.retain(|_, it| now < it.sent_at + MAX_SLOW_MODE);
    }
}

impl<E> Driver<E> {
    /// Before a send in slow mode, tell it the sender's last kept message. It knows only those that have come in this run.
    pub fn on_last_message(&mut self, room: RoomId, message: &Message) {
        if let Some(space) = self.spaces.get(&room) {
            self.cx.pauses.note(&space.room, message, false, self.cx.now.wall);
        }
    }
}
