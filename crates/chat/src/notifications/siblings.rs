//! Which sibling sends a notification.
//!
//! Each has its own cursor, and tells the others what it has sent. The later a node has joined, the longer it waits
//! for such a note, and it leaves a subscription alone while another serves that. So there is no leader to lose,
//! and a node that dies between a request and its note has that one repeated.

use std::time::Duration;

use anyhow::Result;
use base::MessageId;
use client::Id;
use client::notifications::{Subject, SubscriptionId};
use rooms::{Level, RecordId, RoomId};

use super::schedule::CATCH_UP;
use super::{Active, Notifier};
use crate::answer::Unread;
use crate::model::Model;
use crate::view::View;

/// How much longer each waits than the one before it.
const HEAD_START: Duration = Duration::from_secs(10);
/// Notes that were read so lately will do.
const FRESH: Duration = Duration::from_secs(1);

#[derive(PartialEq)]
pub(super) enum Turn {
    Own,
    Unknown,
    /// A sibling has sent it.
    Over,
}

impl Active {
    /// The admin's are known to one node only.
    fn is_shared(&self, model: &Model) -> bool {
        model.notes.has_siblings() && !self.user.is_admin
    }

    /// How long it leaves news to others.
    pub(super) fn deference(&self, model: &Model) -> Duration {
        let rank = model.notes.siblings.rank(model.host.id());
        if self.is_shared(model) { HEAD_START * rank as u32 } else { Duration::ZERO }
    }

    pub(super) fn turn(
        &mut self,
        model: &mut Model,
        own: SubscriptionId,
        of: &Subject,
    ) -> Result<Turn> {
        if !self.is_shared(model) {
            return Ok(Turn::Own);
        }
        // A sibling may have had the message under another try's id.
        let (room, id) = (RoomId(MessageId(of.room.0)), RecordId(MessageId(of.id.0)));
        let mut ids = model.messages.timeline.aliases(room, id)?.into_iter().chain([id]);
        if ids.any(|it| model.notes.was_sent(own, Id(it.0.0))) {
            return Ok(Turn::Over);
        }
        let now = model.clock().instant();
        let since = *self.asks_since.get_or_insert(now);
        let has_read = model.notes.has_read_since(&model.driver, since, FRESH);
        if !has_read && now - since < CATCH_UP {
            return Ok(Turn::Unknown);
        }
        self.asks_since = None;
        let silence = (HEAD_START + self.deference(model)) / 2;
        Ok(if model.notes.was_served_within(own, silence) { Turn::Unknown } else { Turn::Own })
    }
}

impl Notifier {
    /// Whether a sibling may be about to notify of what the asker has yet to read in the room.
    pub fn may_be_due_elsewhere(
        &self,
        view: View,
        room: RoomId,
        count: impl FnOnce() -> Result<Unread>,
    ) -> Result<bool> {
        if !view.notes.has_siblings() || !self.subscribers.contains_key(&view.asker.account) {
            return Ok(false);
        }
        Ok(match view.account().level(room) {
            Level::None => false,
            // A channel may have a louder level.
            Level::Mentions if view.driver.is_community(room) => count()?.unread > 0,
            Level::Mentions => count()?.mentions > 0,
            Level::All => count()?.unread > 0,
        })
    }
}
