//! What an origin does so as not to add to an overload: it starts less, and repeats little.

use std::time::Duration;

use base::Refusal;
use ledger::Lane;

use super::allowance::Allowance;
use super::gate::{Gate, TARGET, Turn};
use super::portion::Portion;
use super::sessions::Sessions;
use crate::client::errand::{Errand, Passage, Purpose};
use crate::core::Core;
use crate::transfer::backoff::Kind;
use crate::wire::frame::Work;

/// What a refusal for overload counts as.
const REFUSED: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Origin {
    /// Errands by their number, at a gate for each [`Kind`].
    gates: [[Gate<u64>; 2]; 2],
    /// For writes, and for reads.
    hedges: [Allowance; 2],
    pub sessions: Sessions,
    pub portion: Portion,
}

impl Origin {
    pub fn tick(&mut self) {
        self.hedges.iter_mut().for_each(Allowance::tick);
    }

    fn gate(&mut self, kind: Kind) -> &mut Gate<u64> {
        &mut self.gates[usize::from(kind.lane == Lane::Hot)][usize::from(kind.is_read)]
    }
}

impl Core {
    /// Whether most of this node's own work has lately met long queues, here or on its way.
    pub(crate) fn is_strained(&self) -> bool {
        self.origin.gates[0].iter().any(|gate| gate.is_limited(self.now.instant))
    }

    /// Makes the first attempt of a new errand, once its gate has room.
    pub(crate) fn admit(&mut self, number: u64) {
        let Some(mut errand) = self.errands.lend(number) else { return };
        errand.lane = self.lane_of(errand.work.topic(), errand.purpose.call());
        let (now, kind) = (self.now.instant, errand.kind());
        let is_new = match &errand.purpose {
            Purpose::Publish(_) => true,
            Purpose::History(paging) => paging.is_new(),
            Purpose::Probe(_) | Purpose::Audit(_) => false,
        };
        let turn = if is_new { self.origin.gate(kind).enter(now, number) } else { Turn::Pass };
        if let Turn::Wait(patience) = turn {
            errand.passage = Passage::Waiting;
            self.wake_errand(number, &mut errand, patience);
        }
        self.errands.restore(number, errand);
        match turn {
            Turn::Pass if is_new => self.let_through(number, kind),
            Turn::Pass => self.attempt(number),
            Turn::Wait(_) => {}
            Turn::Refuse => self.end(number, Err(Refusal::Overloaded)),
        }
    }

    /// Starts an errand that waits at a gate with room. Returns whether there was one.
    pub(crate) fn start_waiting_errand(&mut self) -> bool {
        let next = |kind| Some((self.origin.gate(kind).next(self.now.instant)?, kind));
        let Some((number, kind)) = Kind::ALL.into_iter().find_map(next) else { return false };
        self.let_through(number, kind);
        true
    }

    fn let_through(&mut self, number: u64, kind: Kind) {
        let origin = &mut self.origin;
        let Some(errand) = self.errands.get_mut(number) else { return origin.gate(kind).leave() };
        (errand.passage, errand.started) = (Passage::Counted(kind), self.now.instant);
        self.attempt(number);
    }

    /// Stops counting an errand at its gate, so that those for a dead group hold up no others.
    pub(crate) fn stop_counting(&mut self, errand: &mut Errand) {
        if let Passage::Counted(kind) = errand.passage {
            errand.passage = Passage::Uncounted(kind);
            self.origin.gate(kind).leave();
        }
    }

    /// Tells an errand's gate how it ended.
    pub(crate) fn report(&mut self, errand: &mut Errand, result: Result<(), Refusal>) {
        self.stop_counting(errand);
        if let (Ok(()), Work::Store(bundle)) = (result, &errand.work) {
            self.origin.portion.on_acknowledged(self.now.instant, bundle.billed_bytes());
        }
        let Passage::Uncounted(kind) = errand.passage else { return };
        let queued = match result {
            Ok(()) => errand.queued.max(self.hidden_queue(errand)),
            Err(Refusal::Overloaded) => REFUSED,
            // Or a gate that has closed would stay so, and hide the true cause from our users.
            Err(Refusal::Throttled | Refusal::OverQuota) => Duration::ZERO,
            Err(_) if self.lacks_keepers(errand) => Duration::ZERO,
            Err(_) => return,
        };
        self.origin.hedges[usize::from(kind.is_read)].earn(queued > TARGET / 4, errand.hedges);
        self.origin.gate(kind).observe(self.now.instant, queued);
    }

    /// Whether to repeat a slow errand.
    pub(crate) fn may_hedge(&mut self, errand: &mut Errand) -> bool {
        // If all are slow, no answer will bring that news in time.
        let (now, queued) = (self.now.instant, self.hidden_queue(errand));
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
