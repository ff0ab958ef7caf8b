//! When to ask a peer for its signature, and noticing that it never gives one.

use std::mem;
use std::time::Duration;

use base::Instant;
use serde::{Deserialize, Serialize};

use crate::book::Book;

/// The first checkpoint comes early, so that a peer that will not sign is found out early.
const FIRST_DEMAND: u64 = 256;
/// One part in this many of the soft limit may be unsigned: as a rule, and while work is stale.
const LEASH: u64 = 4;
const SHORT_LEASH: u64 = 32;
const REMINDER_GAP: Duration = Duration::from_secs(1);
const MAX_REMINDERS: u8 = 12;
/// A peer that has never signed gets fewer, since it may be touring the network for opening limits.
const FIRST_REMINDERS: u8 = 2;

/// It outlives the link, so hanging up answers no demand.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Dunning {
    /// Units earned since the last demand.
    fresh: u64,
    /// What the open demand is for; zero if there is none.
    demanded: u64,
    reminders: u8,
    #[serde(skip)]
    next_reminder: Instant,
}

impl Dunning {
    pub fn defaulted(&self) -> bool {
        self.reminders >= MAX_REMINDERS
    }

    /// Counts work for the peer. True if a demand is due.
    pub fn on_earned(&mut self, units: u64, book: &Book, soft_limit: u64) -> bool {
        self.fresh = self.fresh.saturating_add(units);
        // A peer that crashed may crash again, and each loss would take more of its limit.
        let short = (soft_limit / SHORT_LEASH).max(FIRST_DEMAND);
        let leash = if book.stale > short { short } else { soft_limit / LEASH };
        self.fresh >= (4 * book.theirs.owed.total()).max(FIRST_DEMAND).min(leash)
    }

    pub fn demand(&mut self, now: Instant) {
        if self.demanded == 0 {
            self.next_reminder = now + REMINDER_GAP;
        }
        if self.fresh > 0 {
            self.demanded = mem::take(&mut self.fresh);
        }
    }

    /// The peer takes more work. True if a demand is overdue, and has been made again.
    pub fn remind(&mut self, now: Instant, has_signed: bool) -> bool {
        // Work that all failed gives the peer nothing to sign for.
        let overdue = self.demanded > 0 && self.fresh > 0 && now >= self.next_reminder;
        if overdue {
            // Only for recent work: a peer that crashed cannot sign for what it has forgotten.
            self.demanded = mem::take(&mut self.fresh);
            let weight = if has_signed { 1 } else { MAX_REMINDERS / FIRST_REMINDERS };
            self.reminders = self.reminders.saturating_add(weight);
            self.next_reminder = now + REMINDER_GAP;
        }
        overdue
    }

    /// The peer has signed for `signed` more, which leaves `unsigned`.
    pub fn on_signed(&mut self, signed: u64, unsigned: u64) {
        self.fresh = self.fresh.min(unsigned);
        // Half is enough, since a demand may overtake the proofs that it is for.
        if signed >= self.demanded.div_ceil(2) {
            (self.demanded, self.reminders) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_defaults_only_while_it_gets_work_that_it_could_sign_for() {
        for (earned, defaults) in [(0, false), (1, true)] {
            let mut dunning = Dunning { fresh: 100, ..Dunning::default() };
            dunning.demand(Instant(0));
            for round in 1..=u32::from(MAX_REMINDERS) {
                dunning.fresh += earned;
                dunning.remind(Instant(0) + REMINDER_GAP * round, true);
            }
            assert_eq!(dunning.defaulted(), defaults);
        }
    }
}
