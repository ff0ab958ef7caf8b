//! A room's messages and its log are two topics, so a message can overtake the approval, the promotion or the new
//! channel that allows it. A client hears of each message once, and would have it as folded for good.
//!
//! So a message that the node's records would fold holds the room's new messages back for one read of the log.

use std::time::Duration;

use base::Instant;

use super::feed::Need;
use super::space::Space;
use super::{Cx, FRESH};
use crate::text::{self, Mention};
use crate::{Message, Room};

/// They are shown after this long, though the read has not ended.
const LONGEST_HOLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Overtaking {
    hold: Option<Hold>,
    /// A read has just been in vain. None follows until then, so a wave of spam neither costs nor delays much.
    calm_until: Instant,
}

struct Hold {
    /// The read must begin after this number.
    since: u64,
    until: Instant,
    /// How much the room had judged by then.
    judged: usize,
}

impl Overtaking {
    pub fn holds(&self) -> bool {
        self.hold.is_some()
    }
}

impl Room {
    /// Whether a record that this node lacks could unfold the message, or make its `@room` count.
    fn restrains(&self, message: &Message) -> bool {
        let (post, content) = (&message.post, &message.post.body.content);
        if !self.address.kind.is_public() || content.amendment().is_some() {
            return false;
        }
        if self.community().is_none() {
            return !post.body.label.channel.is_general();
        }
        let text = content.text().unwrap_or_default();
        self.fold(message, text, None).is_some()
            || text.contains('@')
                && text::mentions(content, text).contains(&Mention::everybody())
                && !self.is_by_moderator(post)
    }
}

impl<E: Clone> Space<E> {
    /// Begins a hold if the `message` calls for one. A room's first read takes the log first anyway.
    pub fn check_overtaking(&mut self, cx: &mut Cx<E>, message: &Message) {
        if !self.overtaking.holds()
            && self.overtaking.calm_until <= cx.now.instant
            && self.has_read
            && message.origin != cx.network.node
            && self.room.restrains(message)
        {
            self.hold_for_log(cx);
        }
    }

    /// A hold that is under way takes a newer read, but no more time.
    pub fn hold_for_log(&mut self, cx: &mut Cx<E>) {
        let (since, until, judged) = (cx.number(), cx.now.instant + LONGEST_HOLD, self.room.judged);
        self.overtaking.hold.get_or_insert(Hold { since, until, judged }).since = since;
    }

    /// Starts the read of a hold, and ends the hold once that is over.
    pub fn drive_hold(&mut self, cx: &mut Cx<E>) {
        let Some(Hold { since, until, judged }) = self.overtaking.hold else { return };
        let now = cx.now.instant;
        if until <= now || !matches!(self.log.require(cx, None, since, Need::New), Ok(false)) {
            let calm_until = if self.room.judged == judged { now + FRESH } else { now };
            self.overtaking = Overtaking { hold: None, calm_until };
        }
    }
}
