//! Routes this node's own publishes and reads.

use base::{Instant, Record, Topic};

use super::Core;
use crate::api::{Call, Start};
use crate::client::history::Reader;
use crate::wire::cursor::Marks;

impl Core {
    pub(super) fn client_step(&mut self) -> bool {
        self.start_waiting_errand() || self.drop_lapsed_errand_timer()
    }

    fn drop_lapsed_errand_timer(&mut self) -> bool {
        let Some((at, number)) = self.errand_timers.peek() else { return false };
        !self.errand_wakes_at(number, at) && self.errand_timers.pop().is_some()
    }

    pub(super) fn client_next_wake(&self) -> Instant {
        if self.gathered.is_empty() { self.errand_timers.next_wake() } else { self.now.instant }
    }

    pub(super) fn client_wake(&mut self) {
        self.send_gathered();
        while let Some((at, number)) = self.errand_timers.pop_due(self.now.instant) {
            if self.errand_wakes_at(number, at) {
                self.on_errand_timer(number);
            }
        }
    }

    pub(super) fn client_tick(&mut self) {
        self.errands.shrink();
        self.pace.tick(self.now.instant);
        self.origin.tick();
        self.cache.tick(self.now.instant);
    }

    pub(super) fn on_publish(&mut self, call: Call, record: Record) {
        self.origin.sessions.on_request(self.now.instant, call.session);
        self.publish(call, record);
    }

    pub(super) fn on_history(
        &mut self,
        call: Call,
        topic: Topic,
        start: Start,
        limit: usize,
        partial: bool,
    ) {
        self.origin.sessions.on_request(self.now.instant, call.session);
        self.read(Reader::User { call, partial }, topic, start, limit, Marks::default());
    }
}
