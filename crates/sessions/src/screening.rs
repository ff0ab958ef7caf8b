//! Keeps from a session what its user may not have: blocked topics and origins, and what is past
//! their quota.

use std::sync::Arc;
use std::time::Instant;

use base::Message;
use client::wire::{Start, Tag};
use client::{Code, Refusal};
use users::Kind;

use super::session::{Outcome, Session};
use crate::Blocked;

impl Session {
    /// Whether the user may use the topic `name`, in the way of `kind`.
    pub(super) fn permit(&self, name: &str, kind: Kind) -> Result<(), Refusal> {
        self.service.blocked.load().check(name)?;
        self.user.check_topics(kind)?;
        self.user.usage.check(kind)
    }

    /// For a protocol that reads on by itself, and must see how far a page went. It has to leave out
    /// the origins that are [blocked](Self::blocked).
    pub fn give_whole_pages(&mut self) {
        self.gives_whole_pages = true;
    }

    pub fn blocked(&self) -> Arc<Blocked> {
        self.service.blocked.load_full()
    }

    /// Asks for a long page, to get past blocked messages. That is no request of the user's, so it
    /// counts in their quota and not in their rate.
    pub fn read_past_blocked(&mut self, tag: Tag, topic: &str, start: Start<'_>, partial: bool) {
        self.history(Instant::now(), tag, topic, start, mesh::MAX_PAGE, partial)
            .unwrap_or_else(|refusal| self.refuse(tag, refusal));
    }

    /// Screens the outcomes from the `first` on. A subscription that may not go on is ended.
    pub(super) fn screen(&mut self, first: usize) {
        self.hold_if_ahead(first);
        let blocked = self.service.blocked.load();
        if blocked.topics.is_empty() && blocked.origins.is_empty() {
            return;
        }
        let mut ended: Vec<Tag> = Vec::new();
        for (tag, mut outcome) in self.ready.split_off(first) {
            match &mut outcome {
                Outcome::Event(_) | Outcome::Notice(_) | Outcome::Subscribed(_)
                    if ended.contains(&tag) =>
                {
                    continue;
                }
                Outcome::Event(event) => {
                    if let Err(refusal) = blocked.check(event.topic.name()) {
                        self.unsubscribe(tag);
                        ended.push(tag);
                        outcome = Outcome::Refused(refusal);
                    } else if blocked.origins.contains(&event.message.origin) {
                        // Its cursor goes alone, or each resume would read them all again.
                        if !self.subscriptions.renews {
                            continue;
                        }
                        outcome = Outcome::Subscribed(event.cursor.clone());
                    }
                }
                Outcome::Page(_, page, _) if !self.gives_whole_pages => {
                    let is_shown = |it: &Message| !blocked.origins.contains(&it.origin);
                    let mut shown = page.messages.iter().map(is_shown);
                    page.cursors.retain(|_| shown.next() == Some(true));
                    page.messages.retain(is_shown);
                }
                _ => {}
            }
            self.ready.push_back((tag, outcome));
        }
    }
}

impl Blocked {
    fn check(&self, topic: &str) -> Result<(), Refusal> {
        match self.topics.contains(topic) {
            true => {
                Err(Refusal::new(Code::Forbidden, "this node's operator has blocked this topic"))
            }
            false => Ok(()),
        }
    }
}
