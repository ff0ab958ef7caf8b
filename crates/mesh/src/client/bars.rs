//! The keepers that refuse this node's own work for its operator's allowance.
//!
//! A refusal costs a keeper traffic, so one that has just refused is not asked. After that it is
//! asked before the others: or they would store copies that make no quorum, which repair would then
//! hand to the keeper that refused.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Map, Refusal};

use crate::client::errand::{Errand, State};
use crate::transfer::Net;
use crate::wire::frame::ShortId;

const PAUSE: Duration = Duration::from_millis(500);
/// Clears away keepers that have left.
const MEMORY: Duration = Duration::from_secs(7 * 24 * 3600);

/// By keeper, and whether for reads: its refusal, and when that came.
#[derive(Default)]
pub struct Bars(Map<(ShortId, bool), (Refusal, Instant)>);

impl Bars {
    pub fn on_refused(&mut self, now: Instant, keeper: ShortId, is_read: bool, reason: Refusal) {
        if self.0.insert((keeper, is_read), (reason, now)).is_none() {
            self.0.retain(|_, it| now - it.1 < MEMORY);
        }
    }

    /// Returns whether the keeper, which has now served, had refused.
    pub fn lift(&mut self, keeper: ShortId, is_read: bool) -> bool {
        self.0.swap_remove(&(keeper, is_read)).is_some()
    }

    /// Rules out the keepers that have just refused, and all if our own traffic is spent. Returns
    /// whether that leaves too few.
    pub fn rule_out(&self, net: &Net, errand: &mut Errand) -> bool {
        if net.ledger.allowances().is_spent(net.now) {
            errand.exceed(Refusal::OwnBudget);
            return true;
        }
        let mut any = false;
        for rank in 0..errand.keepers.len() {
            if let Some((reason, _)) = self.of(errand, rank).filter(|it| net.now - it.1 < PAUSE) {
                (errand.keepers[rank].state, any) = (State::Out, true);
                errand.exceed(reason);
            }
        }
        any && errand.is_hopeless()
    }

    /// Of the `ranks` to ask, keeps only those that refused the last time, if there are any.
    pub fn put_first(&self, errand: &Errand, ranks: &mut ArrayVec<usize, GROUP>) {
        let doubted = |rank: usize| self.of(errand, rank).is_some();
        let awaited = |rank: usize| doubted(rank) && errand.keepers[rank].state == State::Pending;
        if (0..errand.keepers.len())
            .any(|rank| awaited(rank) || doubted(rank) && ranks.contains(&rank))
        {
            ranks.retain(|rank| doubted(*rank));
        }
    }

    fn of(&self, errand: &Errand, rank: usize) -> Option<(Refusal, Instant)> {
        self.0.get(&(ShortId::from(&errand.keepers[rank].id), errand.work.is_read())).copied()
    }
}
