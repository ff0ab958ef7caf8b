//! Keeps from a session what its user may not have: blocked topics and origins, and what is past
//! their quota.

use client::wire::Tag;
use client::{Code, Refusal};

use super::session::{Outcome, Session};
use super::usage::Kind;
use crate::Blocked;

impl Session {
    /// Whether the user may use the topic `name`, in the way of `kind`.
    pub(super) fn permit(&self, name: &str, kind: Kind) -> Result<(), Refusal> {
        self.service.blocked.load().check(name)?;
        self.user.usage.check(kind)
    }

    /// Screens the outcomes from the `first` on. A subscription that may not go on is ended.
    pub(super) fn screen(&mut self, first: usize) {
        let (blocked, quota) = (self.service.blocked.load(), self.user.usage.check(Kind::Read));
        if blocked.topics.is_empty() && blocked.origins.is_empty() && quota.is_ok() {
            return;
        }
        let mut ended: Vec<Tag> = Vec::new();
        for (tag, mut outcome) in self.ready.split_off(first) {
            match &mut outcome {
                Outcome::Event(_) | Outcome::Notice(_) if ended.contains(&tag) => continue,
                Outcome::Event(event) => {
                    if let Err(refusal) = blocked.check(event.topic.name()).and(quota.clone()) {
                        self.unsubscribe(tag);
                        ended.push(tag);
                        outcome = Outcome::Refused(refusal);
                    } else if blocked.origins.contains(&event.message.origin) {
                        continue;
                    }
                }
                Outcome::Page(_, page, _) => {
                    page.messages.retain(|message| !blocked.origins.contains(&message.origin));
                    page.cursors.clear();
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
