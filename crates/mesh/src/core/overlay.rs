//! Routes the life of each link to the overlay, and its news to the other parts.

use base::Instant;

use super::Core;
use crate::link::Link;
use crate::machine::LinkId;

impl Core {
    pub(super) fn overlay_next_wake(&self) -> Instant {
        self.dials.round.unwrap_or(Instant::MAX)
    }

    pub(super) fn overlay_wake(&mut self) {
        if self.overlay_next_wake() <= self.now.instant {
            self.dial_missing();
        }
    }

    pub(super) fn overlay_tick(&mut self) {
        self.expire_greetings();
        self.end_visits();
        self.dial_missing();
        self.save_neighbours();
    }

    pub(super) fn close_all(&mut self, why: &str) {
        let links = self.links.greeting.keys().chain(self.links.open.keys());
        links.copied().collect::<Vec<_>>().into_iter().for_each(|id| self.close(id, why));
    }

    /// Whether this node has no address to join through.
    pub(super) fn is_founder(&self) -> bool {
        self.dials.joining.bootstrap.is_empty()
    }

    pub(crate) fn on_link_closed(&mut self, id: LinkId, link: &mut Link) {
        self.transfer_link_down(id, link);
        self.streams_link_down(id, link);
        self.ledger.close(self.now.instant, link.account);
        self.gossip.link_down(link.peer);
        self.keeper_link_down(link.peer);
    }
}
