//! What a store knows of its disk as a whole, apart from any span.

use base::Stamp;
use store::Condition;

use crate::api::Intact;
use crate::context::Context;
use crate::memory::{Damage, Disk, Fork, Memory, Outset, Saved};

#[derive(Debug)]
pub(crate) struct Recovery {
    pub outset: Outset,
    /// See [`Saved`] for these three.
    pub can_vouch: bool,
    pub mended: Damage,
    pub fork: Fork,
    /// A query has met damage, which the log's condition may not show yet.
    pub is_damage_fresh: bool,
    /// The disk has gone back, or our key has run on another.
    pub is_behind: bool,
    /// The log has gone back further than the saved state, as when it is emptied or alone restored.
    is_log_behind: bool,
}

impl Recovery {
    /// With `same_life`, only a crash lies between `saved` and now.
    pub fn new(
        condition: &Condition,
        saved: Option<&Saved>,
        intact: Intact,
        same_life: bool,
    ) -> Self {
        let mended = saved.map_or_else(Damage::default, |saved| saved.mended);
        let mut outset = saved.filter(|_| same_life).map_or(
            // A spare may never have stored a message, but its disk is not empty.
            Outset {
                mark: saved.map_or(Stamp(0), |_| condition.last_arrival.max(Stamp(1))),
                ..Outset::default()
            },
            |saved| saved.roll.outset,
        );
        outset.lossy |= condition.damage > 0 && Damage::of(condition) != mended;
        let can_vouch = saved.is_some_and(|saved| saved.can_vouch);
        let is_empty = condition.last_arrival == Stamp(0);
        let was_longer = saved.is_some_and(|it| {
            intact == Intact::LogAlone || it.watermark.is_past(condition.last_arrival)
        });
        let is_behind = was_longer || intact == Intact::Refuted;
        outset.lossy |= is_behind;
        Self {
            outset,
            can_vouch,
            mended,
            fork: saved.map(|saved| saved.roll.fork).unwrap_or_default(),
            is_damage_fresh: false,
            is_behind,
            is_log_behind: was_longer || (is_empty && can_vouch),
        }
    }

    /// The disk of a span that we have no memory of.
    pub fn disk(&self, caught_up: bool) -> Disk {
        match self.outset.mark {
            _ if self.outset.lossy => Disk::Damaged,
            Stamp(0) if self.outset.unlisted => Disk::Unused(self.outset.mark),
            mark if caught_up => Disk::Unused(mark),
            Stamp(0) => Disk::Damaged,
            mark => Disk::Unproven(mark),
        }
    }

    /// Returns whether fellows have just shown that we started on an old or emptied disk.
    pub fn finds_loss(&mut self, cx: &Context) -> bool {
        let found = !self.outset.lossy && !cx.caught_up && cx.refutes(self.outset.mark);
        self.outset.lossy |= found;
        found
    }

    /// Our key has had a life that this disk knows nothing of.
    pub fn overtaken(&mut self, caught_up: bool) {
        self.fork.open |= caught_up || self.outset.mark > Stamp(0);
        self.is_behind = true;
    }

    /// Whether the log may have another count of damage than the one that saved `awaited`. Nothing then shows what
    /// it lacks, unless it is whole and of exactly the length that it should have had.
    pub fn is_other_log(&self, condition: &Condition, awaited: u64) -> bool {
        match self.is_unmended(condition) {
            true => condition.full_len < awaited,
            false => condition.full_len != awaited || condition.last_lost > Stamp(0),
        }
    }

    /// Makes us a loser in the span of `memory` for good, if files are missing and the log cannot say which.
    pub fn note_uncounted_loss(&self, cx: &Context, memory: &mut Memory) {
        let is_behind = self.is_behind || (!cx.caught_up && cx.refutes(self.outset.mark));
        let lacks_files = (cx.is_unmended || self.is_log_behind) && memory.disk == Disk::Damaged;
        if is_behind && (lacks_files || memory.losers.has(&cx.me)) {
            memory.losers.on_uncounted_loss(cx.me);
        }
    }

    /// See [`Context::is_unmended`].
    pub fn is_unmended(&self, condition: &Condition) -> bool {
        self.is_damage_fresh
            || (condition.last_lost > Stamp(0) && Damage::of(condition) != self.mended)
    }

    /// Every span that we keep is ready. While one `awaits_files`, the damage is not made good.
    pub fn complete(&mut self, condition: &Condition, awaits_files: bool) {
        (self.outset.lossy, self.can_vouch, self.fork.open) = (false, true, false);
        (self.is_behind, self.is_log_behind) = (false, false);
        if !awaits_files {
            self.mended = Damage::of(condition);
        }
    }
}
