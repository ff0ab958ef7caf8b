//! Routes subscriptions and their deliveries.

use base::Instant;

use super::Core;
use crate::link::Link;
use crate::machine::LinkId;

impl Core {
    pub(super) fn streams_step(&mut self) -> bool {
        self.start_sweep() || self.drop_lapsed_channel_timer()
    }

    fn drop_lapsed_channel_timer(&mut self) -> bool {
        let Some((at, topic)) = self.channel_timers.peek() else { return false };
        !self.channel_wakes_at(topic, at) && self.channel_timers.pop().is_some()
    }

    pub(super) fn streams_next_wake(&self) -> Instant {
        self.channel_timers.next_wake()
    }

    pub(super) fn streams_wake(&mut self) {
        while let Some((at, topic)) = self.channel_timers.pop_due(self.now.instant) {
            if self.channel_wakes_at(topic, at) {
                self.on_channel_timer(topic);
            }
        }
    }

    pub(super) fn streams_tick(&mut self) {
        for at in 0..self.links.open.len() {
            let (&id, link) =
                self.links.open.get_index_mut(at).expect("no link closes in this loop");
            link.unconfirmed.shrink();
            if !(link.unconfirmed.is_empty() && link.receipts.is_empty()) {
                self.send_receipts(id);
                self.expire_deliveries(id);
            }
        }
        self.tend_followers();
    }

    /// The ledger no longer trusts the peer.
    pub(super) fn streams_on_distrust(&mut self, id: LinkId) {
        if std::mem::take(&mut self.links.open[&id].sourced) {
            self.drop_sources_of(id);
        }
    }

    /// The link has left the table. Its account closes after this.
    pub(super) fn streams_link_down(&mut self, id: LinkId, link: &mut Link) {
        let mut reserved = 0;
        while let Some(delivery) = link.unconfirmed.pop_if(|_| true) {
            reserved += delivery.price().total();
        }
        self.ledger.release(self.now.instant, link.account, reserved, 0);
        if link.sinks > 0 {
            self.drop_sinks_of(id);
        }
        if link.sourced {
            self.drop_sources_of(id);
        }
    }
}
