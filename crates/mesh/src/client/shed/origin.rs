//! What an origin does so as not to add to an overload: it starts less, and repeats little.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Lane;

use super::allowance::Allowance;
use super::gate::{Gate, TARGET, Turn};
use super::shortage::Shortage;
use crate::client::errand::{Errand, Passage, Purpose};
use crate::client::{Context, Errands};
use crate::transfer::backoff::Kind;

/// What a refusal for overload counts as.
const REFUSED: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Origin {
    /// Errands by their number, at a gate for each [`Kind`].
    gates: [[Gate<u64>; 2]; 2],
    /// For writes, and for reads.
    hedges: [Allowance; 2],
    pub shortage: Shortage,
}

impl Origin {
    pub fn tick(&mut self) {
        self.hedges.iter_mut().for_each(Allowance::tick);
    }

    fn gate(&mut self, kind: Kind) -> &mut Gate<u64> {
        &mut self.gates[usize::from(kind.lane == Lane::Hot)][usize::from(kind.is_read)]
    }
}

impl Errands {
    /// Whether most of this node's own work has lately met long queues, here or on its way.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.origin.gates[0].iter().any(|gate| gate.is_limited(now))
    }

    /// Makes the first attempt of a new errand, once its gate has room.
    pub fn admit(&mut self, cx: &mut Context, number: u64) {
        let Some(mut errand) = self.table.lend(number) else { return };
        let (now, kind) = (cx.net.now, errand.kind());
        let is_new = match &errand.purpose {
            Purpose::Publish(_) => true,
            Purpose::History(paging) => paging.is_new(),
            Purpose::Probe(_) | Purpose::Inquiry(_) => false,
        };
        let turn = if is_new { self.origin.gate(kind).enter(now, number) } else { Turn::Pass };
        if let Turn::Wait(patience) = turn {
            errand.passage = Passage::Waiting;
            self.wake_errand(cx, number, &mut errand, patience);
        }
        self.table.restore(number, errand);
        match turn {
            Turn::Pass if is_new => self.let_through(cx, number, kind),
            Turn::Pass => self.attempt(cx, number),
            Turn::Wait(_) => {}
            Turn::Refuse => self.end(cx, number, Err(Refusal::Overloaded)),
        }
    }

    /// Starts an errand that waits at a gate with room. Returns whether there was one.
    pub fn start_waiting_errand(&mut self, cx: &mut Context) -> bool {
        let next = |kind| Some((self.origin.gate(kind).next(cx.net.now)?, kind));
        let Some((number, kind)) = Kind::ALL.into_iter().find_map(next) else { return false };
        self.let_through(cx, number, kind);
        true
    }

    fn let_through(&mut self, cx: &mut Context, number: u64, kind: Kind) {
        let origin = &mut self.origin;
        let Some(errand) = self.table.get_mut(number) else { return origin.gate(kind).leave() };
        (errand.passage, errand.started) = (Passage::Counted(kind), cx.net.now);
        self.attempt(cx, number);
    }

    /// Stops counting an errand at its gate, so that those for a dead group hold up no others.
    pub fn stop_counting(&mut self, errand: &mut Errand) {
        if let Passage::Counted(kind) = errand.passage {
            errand.passage = Passage::Uncounted(kind);
            self.origin.gate(kind).leave();
        }
    }

    /// Tells an errand's gate how it ended.
    pub fn report(&mut self, cx: &mut Context, errand: &mut Errand, result: Result<(), Refusal>) {
        self.stop_counting(errand);
        let Passage::Uncounted(kind) = errand.passage else { return };
        let queued = match result {
            Ok(()) => errand.queued.max(self.hidden_queue(cx, errand)),
            Err(Refusal::Overloaded) => REFUSED,
            // Or a gate that has closed would stay so, and hide the true cause from our users.
            Err(Refusal::Throttled | Refusal::OverQuota) => Duration::ZERO,
            Err(_) if self.lacks_keepers(cx, errand) => Duration::ZERO,
            Err(_) => return,
        };
        self.origin.hedges[usize::from(kind.is_read)].earn(queued > TARGET / 4, errand.hedges);
        self.origin.gate(kind).observe(cx.net.now, queued);
    }

    /// Whether to repeat a slow errand.
    pub fn may_hedge(&mut self, cx: &mut Context, errand: &mut Errand) -> bool {
        // If all are slow, no answer will bring that news in time.
        let (now, queued) = (cx.net.now, self.hidden_queue(cx, errand));
        let gate = self.origin.gate(errand.kind());
        if queued >= 2 * TARGET && std::mem::replace(&mut errand.queued, queued) < 2 * TARGET {
            gate.observe(now, queued);
        }
        if !queued.is_zero() && gate.is_limited(now) {
            return false;
        }
        let allowed = self.origin.hedges[usize::from(errand.work.is_read())].spend();
        errand.hedges += u8::from(allowed);
        allowed
    }
}
