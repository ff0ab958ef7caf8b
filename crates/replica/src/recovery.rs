//! What a store knows of its disk as a whole, apart from any span.

use base::Stamp;
use store::Condition;

use crate::context::Context;
use crate::memory::{Damage, Disk, Fork, Outset, Saved};

#[derive(Debug)]
pub(crate) struct Recovery {
    pub outset: Outset,
    /// See [`Saved`] for these three.
    pub can_vouch: bool,
    pub mended: Damage,
    pub fork: Fork,
    /// A query has met damage, which the log's condition may not show yet.
    pub is_damage_fresh: bool,
}

impl Recovery {
    /// With `same_life`, only a crash lies between `saved` and now.
    pub fn new(condition: &Condition, saved: Option<&Saved>, same_life: bool) -> Self {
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
        Self {
            outset,
            can_vouch: saved.is_some_and(|saved| saved.can_vouch),
            mended,
            fork: saved.map(|saved| saved.roll.fork).unwrap_or_default(),
            is_damage_fresh: false,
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
    }

    /// See [`Context::is_unmended`].
    pub fn is_unmended(&self, condition: &Condition) -> bool {
        self.is_damage_fresh
            || (condition.last_lost > Stamp(0) && Damage::of(condition) != self.mended)
    }

    /// Every span that we keep is ready. While one `awaits_files`, the damage is not made good.
    pub fn complete(&mut self, condition: &Condition, awaits_files: bool) {
        (self.outset.lossy, self.can_vouch, self.fork.open) = (false, true, false);
        if !awaits_files {
            self.mended = Damage::of(condition);
        }
    }
}
