//! Which sibling sends a notification.
//!
//! Each has its own cursor, and tells the others what it has sent. The later a node has joined, the longer it waits
//! for such a note, and it leaves a subscription alone while another serves that, or says that it is behind.
//! So there is no leader to lose, and a node that dies between a request and its note has that one repeated.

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
/// Notes that were read so shortly before they were wanted will do, unless that has been longer ago than the second.
const FRESH: Duration = Duration::from_secs(1);
const STALE: Duration = Duration::from_secs(4);
/// A node is behind if a request has waited so long.
const LATE: Duration = Duration::from_secs(2);

#[derive(PartialEq)]
pub(super) enum Turn {
    Own,
    /// It has yet to read what decides that.
    Unknown,
    /// A sibling is at work, and may come to it.
    Anothers,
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
        let now = model.clock().instant();
        let since = *self.asks_since.get_or_insert(now);
        let is_patient = now - since < CATCH_UP;
        if !self.is_shared(model) {
            let account = model.driver.account(self.subscription.account);
            let is_catching_up = account.is_some_and(|it| it.is_catching_up);
            return Ok(if is_catching_up && is_patient { Turn::Unknown } else { Turn::Own });
        }
        // A sibling may have had the message under another try's id.
        let (room, id) = (RoomId(MessageId(of.room.0)), RecordId(MessageId(of.id.0)));
        let mut ids = model.messages.timeline.aliases(room, id)?.into_iter().chain([id]);
        if ids.any(|it| model.notes.was_sent(own, Id(it.0.0))) {
            return Ok(Turn::Over);
        }
        let deference = self.deference(model);
        let has_read = model.notes.has_read_since(&model.driver, since.max(now - STALE), FRESH);
        if model.notes.was_served_within(own, (HEAD_START + deference) / 2) {
            self.asks_since = None;
            return Ok(Turn::Anothers);
        }
        // Without the notes it may repeat a notification. They usually spare a later sibling the other reads.
        let has_notes = has_read || !is_patient;
        let knows_choices = (has_notes || deference.is_zero()) && self.knows_choices(model);
        Ok(if has_notes && knows_choices { Turn::Own } else { Turn::Unknown })
    }

    /// Whether it has all that its user had chosen through any sibling when the news came. If not, it reads that.
    fn knows_choices(&self, model: &mut Model) -> bool {
        let now = model.clock().now();
        let age = CATCH_UP.min(now.instant - self.taken_at);
        model.driver.freshen_backup(now, self.subscription.account, age)
            & model.accounts.freshen_log(age)
    }

    /// A request of its is about to leave.
    pub(super) fn on_request(&mut self, model: &mut Model) {
        self.asks_since = None;
        if self.is_shared(model) && model.clock().since(self.due_at) > LATE {
            model.notes.tell_behind();
        }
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
