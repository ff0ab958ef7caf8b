//! When to ask a peer for its signature, and noticing that it never gives one.

use std::mem;
use std::time::Duration;

use base::Instant;
use serde::{Deserialize, Serialize};

use crate::book::Book;
use crate::insistence::Insistence;

/// The first checkpoint comes early, so that a peer that will not sign is found out early.
pub(crate) const FIRST_DEMAND: u64 = 256;
/// One part in this many of the soft limit may be unsigned: as a rule, and while work is stale.
const LEASH: u64 = 4;
const SHORT_LEASH: u64 = 32;
const REMINDER_GAP: Duration = Duration::from_secs(1);
/// Reminders without any answer after which the peer must wait: if it has signed before, and if not.
const LATE: u8 = 8;
const FIRST_LATE: u8 = 1;
/// Reminders without any answer after which we stop. Nobody is blamed for them: a disk may be full.
const MAX_IGNORED: u8 = 60;
/// What `ignored` becomes once a peer has insisted for too long, which no full disk explains.
const DEFIED: u8 = u8::MAX;
/// Reminders answered with a checkpoint that leaves out the work.
const MAX_EVADED: u8 = 12;

/// It outlives the link, so hanging up answers no demand.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Dunning {
    /// Units earned since the last demand.
    fresh: u64,
    /// What the open demand is for; zero if there is none.
    demanded: u64,
    /// No checkpoint has been made since the last demand or reminder.
    awaited: bool,
    ignored: u8,
    evaded: u8,
    #[serde(skip)]
    next_reminder: Instant,
    /// Since the last checkpoint.
    #[serde(skip)]
    insistence: Insistence,
}

impl Dunning {
    pub fn defaulted(&self) -> bool {
        self.ignored == DEFIED || self.evaded >= MAX_EVADED
    }

    pub fn is_late(&self, has_signed: bool) -> bool {
        self.ignored >= if has_signed { LATE } else { FIRST_LATE }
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
        if self.demanded == 0 && !self.awaited {
            (self.next_reminder, self.awaited) = (now + REMINDER_GAP, true);
        }
        if self.fresh > 0 {
            self.demanded = mem::take(&mut self.fresh);
        }
    }

    /// The peer seeks more work. True if a demand is overdue, and has been made again.
    pub fn remind(&mut self, now: Instant) -> bool {
        // A peer that crashed cannot sign for what it has forgotten, so it can evade only recent work.
        let open = self.awaited || self.demanded > 0 && self.fresh > 0;
        if !open || now < self.next_reminder || self.ignored >= MAX_IGNORED || self.defaulted() {
            return false;
        }
        match self.awaited {
            // We have restarted since the demand, which may have cut its answer off.
            _ if self.next_reminder == Instant::default() => {}
            true => self.ignored += 1,
            false => self.evaded += 1,
        }
        self.demand(now);
        (self.next_reminder, self.awaited) = (now + REMINDER_GAP, true);
        true
    }

    /// The peer was refused for its overdue signature. True if it has now defaulted.
    pub fn on_refused(&mut self, now: Instant, linked: Instant, has_signed: bool) -> bool {
        self.insistence.on_refused(now);
        if self.insistence.is_defiant() || !has_signed && self.insistence.keeps_returning(linked) {
            self.ignored = DEFIED;
        }
        self.ignored == DEFIED
    }

    /// The peer has signed for `signed` more, which leaves `unsigned`.
    pub fn on_signed(&mut self, signed: u64, unsigned: u64) {
        (self.fresh, self.awaited, self.ignored) = (self.fresh.min(unsigned), false, 0);
        self.insistence = Insistence::default();
        // Half is enough, since a demand may overtake the proofs that it is for.
        if signed >= self.demanded.div_ceil(2) {
            (self.demanded, self.evaded) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reminds a peer that has `earned` for it each second, and may answer, until it defaults.
    fn reminders(earned: u64, answers: bool) -> Option<u32> {
        let mut dunning = Dunning { fresh: 100, ..Dunning::default() };
        dunning.demand(Instant(0));
        (1..1000).find(|&round| {
            dunning.fresh += earned;
            if answers {
                dunning.on_signed(0, u64::MAX);
            }
            dunning.remind(Instant(0) + REMINDER_GAP * round);
            dunning.defaulted()
        })
    }

    #[test]
    fn a_peer_defaults_not_by_silence_but_by_leaving_out_work_that_it_could_sign_for() {
        assert_eq!([reminders(0, false), reminders(1, false)], [None; 2]);
        assert_eq!([reminders(0, true), reminders(1, true)], [None, Some(12)]);
    }
}
