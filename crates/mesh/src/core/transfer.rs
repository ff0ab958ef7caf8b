//! Routes inputs to the transfer of requests, and its outcomes to whoever asked.

use base::Instant;

use super::Core;
use crate::link::Link;
use crate::machine::LinkId;
use crate::transfer::forward::{Outcome, Owner};

impl Core {
    pub(super) fn transfer_step(&mut self) -> bool {
        let Some(Outcome { owner, via, result }) = self.outcomes.pop_front() else {
            let lapsed =
                self.stall_timers.peek().is_some_and(|(at, id)| !self.stall_wakes_at(id, at));
            return lapsed && self.stall_timers.pop().is_some();
        };
        match owner {
            Owner::Job { link, number } => self.on_job_outcome(link, number, result),
            Owner::Errand { number, view } => self.on_errand_outcome(number, view, via, result),
        }
        true
    }

    pub(super) fn transfer_next_wake(&self) -> Instant {
        self.stall_timers.next_wake()
    }

    pub(super) fn transfer_wake(&mut self) {
        while let Some((at, link)) = self.stall_timers.pop_due(self.now.instant) {
            if self.stall_wakes_at(link, at) {
                self.on_stall_timer(link);
            }
        }
    }

    pub(super) fn transfer_tick(&mut self) {
        for at in 0..self.links.open.len() {
            let (&id, link) =
                self.links.open.get_index_mut(at).expect("no link closes in this loop");
            link.score.fade();
            link.backoff.tick(self.now.instant);
            // A link that we shed everything for brings no news that its queue is gone.
            link.delay /= 4;
            link.hot_delay /= 4;
            link.asks.shrink();
            link.jobs.shrink();
            if !(link.asks.is_empty() && link.jobs.is_empty()) {
                self.expire_jobs(id);
                self.expire_asks(id);
            }
        }
    }

    /// A frame has come over an open link.
    pub(super) fn transfer_on_heard(&mut self, id: LinkId) {
        self.links.open[&id].score.waiting_since = None;
    }

    /// The link has left the table. Its account closes after this.
    pub(super) fn transfer_link_down(&mut self, id: LinkId, link: &mut Link) {
        let mut reserved = 0;
        while let Some(job) = link.jobs.pop_if(|_| true) {
            reserved += job.reserved;
        }
        self.ledger.release(self.now.instant, link.account, reserved, 0);
        while let Some(ask) = link.asks.pop_if(|_| true) {
            self.abandon(id, ask);
        }
    }
}
