//! What a store knows of its disk as a whole, apart from any span.

use base::Stamp;
use store::Condition;

use crate::context::Context;
use crate::memory::{Damage, Disk, Fork, Saved};

#[derive(Debug)]
pub(crate) struct Recovery {
    /// The highest arrival at the start. Zero for an empty disk.
    mark: Stamp,
    /// A loss is known, and not yet made good.
    pub lossy: bool,
    /// We found no listing of ours in the directory, so an empty disk need not be a lost one.
    pub unlisted: bool,
    /// See [`Saved`] for these three.
    pub witness: bool,
    pub mended: Damage,
    pub fork: Fork,
}

impl Recovery {
    pub fn new(condition: &Condition, saved: Option<&Saved>) -> Self {
        let mended = saved.map_or_else(Damage::default, |saved| saved.mended);
        Self {
            // A spare may never have stored a message, but its disk is not empty.
            mark: saved.map_or(Stamp(0), |_| condition.last_arrival.max(Stamp(1))),
            lossy: condition.damage > 0 && Damage::of(condition) != mended,
            unlisted: false,
            witness: saved.is_some_and(|saved| saved.witness),
            mended,
            fork: saved.map(|saved| saved.roll.fork).unwrap_or_default(),
        }
    }

    /// The disk of a span that we have no memory of.
    pub fn disk(&self, caught_up: bool) -> Disk {
        match self.mark {
            _ if self.lossy => Disk::Damaged,
            Stamp(0) if self.unlisted => Disk::Unused(self.mark),
            mark if caught_up => Disk::Unused(mark),
            Stamp(0) => Disk::Damaged,
            mark => Disk::Unproven(mark),
        }
    }

    /// Returns whether fellows have just shown that we started on an old or emptied disk.
    pub fn finds_loss(&mut self, cx: &Context) -> bool {
        let found = !self.lossy && !cx.caught_up && cx.refutes(self.mark);
        self.lossy |= found;
        found
    }

    /// Our key has had a life that this disk knows nothing of.
    pub fn overtaken(&mut self, caught_up: bool) {
        self.fork.open |= caught_up || self.mark > Stamp(0);
    }

    /// Every span that we keep is ready.
    pub fn complete(&mut self, condition: &Condition) {
        (self.lossy, self.witness, self.fork.open) = (false, true, false);
        self.mended = Damage::of(condition);
    }
}
