//! Going round a neighbour whose link acknowledges nothing, long before that link is given up.
//!
//! The hop next to a dead node knows first. It sends the unanswered work another way at once, and
//! later moves its streams. Nothing is cancelled, so a false alarm costs only a second copy.

use std::time::Duration;

use base::{Instant, Refusal};

use crate::client::errand::{Purpose, Relay, State};
use crate::core::Core;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::ask::Unanswered;
use crate::transfer::forward::{Order, Owner, Ways, slots_of};

/// Streams are dear to move, so they wait this much longer, and twice the patience.
const STREAM_WAIT: Duration = Duration::from_millis(250);
/// One late acknowledgement at most doubles the patience, and adds this.
const STEP: Duration = Duration::from_millis(100);
const MAX_PATIENCE: Duration = Duration::from_secs(1);
/// Patience fades by a sixteenth in a tick, once there have been so many requests. A quiet node
/// must not forget a loss before it meets the next.
const FADE_ASKS: u32 = 256;

/// A link whose acknowledgement is overdue.
#[derive(Clone, Copy)]
pub struct Stall {
    since: Instant,
    wake: Instant,
    /// It has outlasted our patience.
    pub sure: bool,
}

/// How much longer to wait for an overdue acknowledgement: a little more than those that did come
/// have lately taken. So loss and busy neighbours make a node patient, and raise few alarms.
#[derive(Default)]
pub struct Patience {
    wait: Duration,
    asks: u32,
}

impl Patience {
    pub fn on_ask(&mut self) {
        self.asks = self.asks.saturating_add(1);
    }

    pub fn tick(&mut self) {
        if self.asks >= FADE_ASKS {
            (self.wait, self.asks) = (self.wait - self.wait / 16, 0);
        }
    }

    fn learn(&mut self, late: Duration) {
        self.wait = self.wait.max((late * 2).min(2 * self.wait + STEP)).min(MAX_PATIENCE);
    }
}

impl Core {
    pub(crate) fn on_overdue(&mut self, id: LinkId, overdue: bool) {
        let (now, patience) = (self.now.instant, &mut self.pace.patience);
        let Some(link) = self.links.open.get_mut(&id) else { return };
        if overdue {
            let wake = now + patience.wait;
            link.score.stall = Some(Stall { since: now, wake, sure: false });
            self.stall_timers.set(wake, id);
        } else if let Some(stall) = link.score.stall.take() {
            patience.learn(now - stall.since);
        }
    }

    pub(crate) fn stall_wakes_at(&self, id: LinkId, at: Instant) -> bool {
        self.links.open.get(&id).and_then(|it| it.score.stall).is_some_and(|it| it.wake == at)
    }

    pub(crate) fn on_stall_timer(&mut self, id: LinkId) {
        let (link, wait) = (&mut self.links.open[&id], self.pace.patience.wait);
        let Some(stall) = &mut link.score.stall else { return };
        if !std::mem::replace(&mut stall.sure, true) {
            stall.wake = self.now.instant + STREAM_WAIT + 2 * wait;
            self.stall_timers.set(stall.wake, id);
            let unanswered: Vec<_> = link.asks.iter().map(|ask| ask.unanswered()).collect();
            unanswered.into_iter().for_each(|ask| self.go_round(id, ask));
        } else if link.sourced && !self.is_strained() {
            self.drop_sources_of(id);
        }
    }

    /// A keeper is reported as unreachable, so that the origin turns to a spare. A relay's work
    /// goes to another.
    fn go_round(&mut self, id: LinkId, mut ask: Unanswered) {
        let (owner, wanted) = (ask.owner, self.wanted_slots(ask.owner, slots_of(&ask.legs)));
        ask.legs.retain(|leg| wanted >> leg.slot & 1 == 1);
        if ask.legs.is_empty() {
            return;
        }
        self.counters.hedges += 1;
        let Some((attempt, path, work)) = ask.relayed else {
            return self.fail(owner, LOCAL, slots_of(&ask.legs), Refusal::Unreachable);
        };
        let (avoid, detour) = (&[id, owner.link()], owner.link() == LOCAL);
        let ways = Ways { lane: path.lane(), relays: path.allowed(), avoid, detour };
        let relay = self.dispatch(Order { owner, attempt, work: &work }, &ask.legs, ways);
        if let Owner::Errand { number, .. } = owner
            && let Some(mut errand) = self.errands.lend(number)
        {
            errand.relay = relay.map(Relay::new);
            let wait = self.pace.hedge_after(&work, self.links.cell());
            self.wake_errand(number, &mut errand, wait);
            self.errands.restore(number, errand);
        }
    }

    /// Those of `slots` that are still waited for. An errand spends a hedge on them.
    fn wanted_slots(&mut self, owner: Owner, slots: u8) -> u8 {
        match owner {
            Owner::Job { link, number } => {
                let job = self.links.open.get_mut(&link).and_then(|it| it.jobs.get_mut(number));
                job.map_or(0, |job| job.open & slots)
            }
            Owner::Errand { number, view } => {
                let Some(mut errand) = self.errands.lend(number) else { return 0 };
                let keepers = errand.keepers.iter().enumerate();
                let pending = keepers.filter(|(_, keeper)| keeper.state == State::Pending);
                let slots = slots & pending.fold(0, |slots, (rank, _)| slots | 1 << rank);
                let wanted = slots != 0
                    && errand.view == view
                    && !matches!(errand.purpose, Purpose::Probe(_))
                    && self.may_hedge(&mut errand);
                self.errands.restore(number, errand);
                if wanted { slots } else { 0 }
            }
        }
    }
}
