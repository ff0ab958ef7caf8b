//! Going round a neighbour whose link acknowledges nothing, long before that link is given up.
//!
//! The hop next to a dead node knows first. It sends the unanswered work another way at once, and
//! later moves its streams. Nothing is cancelled, so a false alarm costs only a second copy.

use std::time::Duration;

use base::{Instant, Refusal};

use super::{Action, Net, Order, Owner, Transfer, Unanswered, Ways, slots_of};
use crate::link::LOCAL;
use crate::machine::LinkId;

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

impl Transfer {
    pub fn handle_overdue(&mut self, net: &Net, id: LinkId, overdue: bool) {
        if net.links.get(id).is_none() {
            return;
        }
        let peer = self.peers.entry(id).or_default();
        if overdue {
            let wake = net.now + self.patience.wait;
            peer.stall = Some(Stall { since: net.now, wake, sure: false });
            self.stalls.set(wake, id);
        } else if let Some(stall) = peer.stall.take() {
            self.patience.learn(net.now - stall.since);
        }
    }

    pub fn wake(&mut self, net: &mut Net) {
        while let Some((at, link)) = self.stalls.pop_due(net.now) {
            if self.wakes_at(link, at) {
                self.on_stall_timer(net, link);
            }
        }
    }

    pub(super) fn drop_lapsed_timers(&mut self) {
        while self.stalls.peek().is_some_and(|(at, link)| !self.wakes_at(link, at)) {
            self.stalls.pop();
        }
    }

    pub fn is_stalled(&self, id: LinkId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.is_stalled())
    }

    fn wakes_at(&self, id: LinkId, at: Instant) -> bool {
        self.peers.get(&id).and_then(|peer| peer.stall).is_some_and(|stall| stall.wake == at)
    }

    fn on_stall_timer(&mut self, net: &mut Net, id: LinkId) {
        let Some(stall) = &mut self.peers[&id].stall else { return };
        if std::mem::replace(&mut stall.sure, true) {
            return self.actions.push_back(Action::Dead(id));
        }
        stall.wake = net.now + STREAM_WAIT + 2 * self.patience.wait;
        self.stalls.set(stall.wake, id);
        let asks = self.asks.values().filter(|ask| ask.link == id);
        for ask in asks.map(|ask| ask.unanswered()).collect::<Vec<_>>() {
            match ask.owner {
                Owner::Errand { .. } => self.actions.push_back(Action::Stranded(id, ask)),
                Owner::Job { number, .. } => {
                    let wanted = self.jobs.get(&number).map_or(0, |job| job.open);
                    self.go_round(net, id, ask, wanted);
                }
            }
        }
    }

    /// A keeper is reported as unreachable, so that the origin turns to a spare. A relay's work
    /// goes to another, which is returned with its slots.
    pub fn go_round(
        &mut self,
        net: &mut Net,
        id: LinkId,
        Unanswered { owner, mut legs, relayed }: Unanswered,
        wanted: u8,
    ) -> Option<(LinkId, u8)> {
        legs.retain(|leg| wanted >> leg.slot & 1 == 1);
        if legs.is_empty() {
            return None;
        }
        net.counters.hedges += 1;
        let Some((attempt, path, work)) = relayed else {
            self.fail(owner, LOCAL, slots_of(&legs), Refusal::Unreachable);
            return None;
        };
        let (avoid, detour) = (&[id, owner.link()], owner.link() == LOCAL);
        let ways = Ways { lane: path.lane(), relays: path.allowed(), avoid, detour };
        self.dispatch(net, Order { owner, attempt, work: &work }, &legs, ways)
    }
}
