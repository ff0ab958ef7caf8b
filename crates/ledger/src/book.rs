//! One link's figures: what is signed, and what is at stake beyond that.

use std::time::Duration;

use base::Instant;
use serde::{Deserialize, Serialize};

use crate::checkpoint::MAX_TOTAL;
use crate::{Price, Tally};

/// Work that checkpoints still leave out after this long was lost on its way to the peer.
const GRACE: Duration = Duration::from_secs(4);
/// A peer signs for this many units to have one unit of stale work written off.
const SIGNED_PER_WRITE_OFF: u64 = 4;
/// A peer works this many units for us to clear one unit of losses, without any gift.
const WORK_PER_WRITE_OFF: u64 = 16;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Book {
    /// What we owe and have forgiven, signed or not.
    pub ours: Tally,
    /// The part of that which is in a checkpoint.
    ours_signed: Tally,
    /// What the peer has signed for.
    pub theirs: Tally,
    /// Work admitted and not yet finished.
    #[serde(skip)]
    pub reserved: u64,
    /// Work proven to the peer, which it is expected to sign for.
    pub unsigned: u64,
    /// Proven work that the peer may never sign for, after a crash or a broken link.
    pub stale: u64,
    /// The cost of attempts that failed.
    pub wasted: u64,
    /// How much of `stale` the peer's later signatures allow us to write off.
    excused: u64,
    /// Work proven since our start, less what has been forgiven. A peer may sign for any sum.
    #[serde(skip)]
    unforgiven: u64,
    /// The least that any checkpoint has left `unsigned`, and since when.
    #[serde(skip)]
    passed_over: (u64, Instant),
    #[serde(skip)]
    adoption: Option<Box<Adoption>>,
}

/// The totals from before a checkpoint was adopted, until that is on disk.
struct Adoption {
    ours: Tally,
    ours_signed: Tally,
    theirs: Tally,
    /// What we owed with it.
    owed: Price,
}

impl Book {
    /// What the peer owes by its signed totals and our live ones.
    pub fn debt(&self) -> i64 {
        balance(self.ours, self.theirs)
    }

    /// What the peer owes by the checkpoint alone.
    pub fn signed_balance(&self) -> i64 {
        balance(self.ours_signed, self.theirs)
    }

    /// What the peer would owe if it signed for everything. Negative if it is in credit.
    pub fn net(&self) -> i64 {
        self.debt().saturating_add_unsigned(self.unsigned + self.stale + self.wasted)
    }

    /// What we would lose if the peer left once its open requests were served.
    pub fn exposure(&self) -> i64 {
        self.net().saturating_add_unsigned(self.reserved)
    }

    /// The figure that limits apply to. Credit does not widen the unsigned window.
    pub fn pressure(&self) -> u64 {
        (self.exposure().max(0) as u64).max(self.unsigned + self.stale + self.reserved)
    }

    /// Whether a checkpoint now would say nothing new.
    pub fn settled(&self) -> bool {
        self.unsigned == 0 && !self.has_news()
    }

    /// Whether our own totals have grown since the checkpoint.
    pub fn has_news(&self) -> bool {
        self.is_news(self.ours)
    }

    pub fn is_news(&self, ours: Tally) -> bool {
        !self.ours_signed.covers(ours)
    }

    /// The work, in either direction, that no checkpoint has yet.
    pub fn at_stake(&self) -> u64 {
        self.unsigned + self.stale + (self.ours.owed.total() - self.ours_signed.owed.total())
    }

    /// All the work that the peer has had, and that it has done, whatever was forgiven.
    pub fn took_and_gave(&self) -> (u64, u64) {
        (self.theirs.owed.total() + self.unsigned + self.stale, self.ours.owed.total())
    }

    pub fn earn(&mut self, units: u64) {
        self.reserved = self.reserved.saturating_sub(units);
        self.unsigned = capped_sum(self.unsigned, units);
        self.unforgiven = capped_sum(self.unforgiven, units);
    }

    pub fn release(&mut self, units: u64, wasted: u64) {
        self.reserved = self.reserved.saturating_sub(units);
        self.wasted = capped_sum(self.wasted, wasted);
    }

    pub fn owe(&mut self, price: Price) {
        self.ours.owed = self.ours.owed.zip(price, capped_sum);
    }

    /// The link is gone, and with it any proof that was still on its way.
    pub fn on_close(&mut self) {
        if let Some(Adoption { ours, ours_signed, theirs, owed }) =
            self.adoption.take().map(|it| *it)
        {
            let since = self.ours.owed.zip(owed, u64::saturating_sub);
            self.ours = Tally { owed: ours.owed.zip(since, capped_sum), ..ours };
            (self.ours_signed, self.theirs) = (ours_signed, theirs);
        }
        self.stale = capped_sum(self.stale, self.unsigned);
        (self.unsigned, self.reserved, self.passed_over.0) = (0, 0, 0);
    }

    /// Call before taking in a checkpoint that has these totals of `ours`, which we may have forgotten. If the link ends
    /// before that is saved, it is dropped, and the peer may lose it too. Its totals must then go with
    /// it, or we would sign again for a debt whose forgiveness nobody can show.
    pub fn begin_adoption(&mut self, ours: Tally) {
        let owed = self.ours.join(ours).owed;
        let Self { ours, ours_signed, theirs, .. } = *self;
        let before = Adoption { ours, ours_signed, theirs, owed: ours.owed };
        let adoption = self.adoption.get_or_insert_with(|| Box::new(before));
        adoption.owed = adoption.owed.zip(owed.zip(ours.owed, u64::saturating_sub), capped_sum);
    }

    pub fn on_synced(&mut self) {
        self.adoption = None;
    }

    /// No checkpoint that either side has kept shows more than `theirs`. What the peer had signed
    /// beyond that, it may since have lost, and would seem to leave out of all that it signs next.
    pub fn fall_back_to(&mut self, theirs: Tally) {
        let kept = self.theirs.owed.zip(theirs.owed, u64::min);
        self.stale = capped_sum(self.stale, self.theirs.owed.total() - kept.total());
        self.theirs.owed = kept;
    }

    /// Takes in a valid checkpoint's totals. Returns how much more the peer has signed for.
    pub fn on_checkpoint(&mut self, now: Instant, ours: Tally, theirs: Tally) -> u64 {
        let before = (self.ours_signed.owed.total(), self.theirs.owed.total());
        self.ours = self.ours.join(ours);
        self.ours_signed = self.ours_signed.join(ours);
        self.theirs = self.theirs.join(theirs);
        let worked = self.ours_signed.owed.total() - before.0;
        let signed = self.theirs.owed.total() - before.1;

        let recent = take(&mut self.unsigned, signed);
        take(&mut self.stale, signed - recent);
        self.passed_over.0 = self.passed_over.0.min(self.unsigned);
        if now - self.passed_over.1 >= GRACE {
            self.stale += take(&mut self.unsigned, self.passed_over.0);
            self.passed_over.0 = 0;
        }
        if self.passed_over.0 == 0 {
            self.passed_over = (self.unsigned, now);
        }

        let earned = worked / WORK_PER_WRITE_OFF;
        let cleared = take(&mut self.wasted, earned);
        take(&mut self.stale, earned - cleared);
        self.excused = (self.excused + recent / SIGNED_PER_WRITE_OFF).min(self.stale);
        signed
    }

    /// Losses that a gift may clear.
    pub fn losses(&self) -> u64 {
        self.wasted + self.excused
    }

    /// Signed debt above `kept`. Forgiving it cannot put the peer in credit.
    pub fn forgivable(&self, kept: u64) -> u64 {
        (self.debt().max(0) as u64).saturating_sub(kept).min(MAX_TOTAL - self.ours.forgiven)
    }

    /// Spends a gift on losses, then on debt. Returns the part that forgave debt for work that we did.
    pub fn give(&mut self, mut units: u64) -> u64 {
        units -= take(&mut self.wasted, units);
        units -= take(&mut self.stale, take(&mut self.excused, units));
        let forgiven = units.min(self.forgivable(0));
        self.ours.forgiven += forgiven;
        take(&mut self.unforgiven, forgiven)
    }
}

/// What the side with tally `theirs` owes the side with `ours`.
pub(crate) fn balance(ours: Tally, theirs: Tally) -> i64 {
    let against = |tally: Tally| (tally.owed.total() + tally.forgiven) as i64;
    against(theirs) - against(ours)
}

fn capped_sum(a: u64, b: u64) -> u64 {
    a.saturating_add(b).min(MAX_TOTAL)
}

/// Takes up to `most` from `pile`, and returns what it took.
fn take(pile: &mut u64, most: u64) -> u64 {
    let taken = most.min(*pile);
    *pile -= taken;
    taken
}
