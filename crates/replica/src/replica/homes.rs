//! Who should hold what, for audits.

use base::{NodeId, Now, Span, Stamp};
use store::Entry;

use super::Replica;
use crate::api::Holding;
use crate::merge::Merge;
use crate::note::Role;
use crate::plans::Plans;
use crate::repair::is_acting_home;
use crate::settling::ready_at;
use crate::share::{Share, State};

impl Replica {
    /// Whether `store` keeps the span at `position`, which need not be one of ours.
    pub fn is_keeper(&self, store: &NodeId, position: u64) -> bool {
        self.cx.directory.group(position).keepers.contains(store)
    }

    /// Where the arrival clock of our last life ended, if we know.
    pub fn left_off(&self) -> Option<Stamp> {
        self.cx.left_off.map(store::in_range)
    }

    /// Whether its disk has proved to be old or damaged. That may be forgotten once it has caught up.
    pub fn lacks_past(&self) -> bool {
        self.overtaken || self.recovery.outset.lossy
    }

    /// The keepers of `position`, homes first. Empty unless this store serves it.
    pub fn keepers(&self, position: u64) -> &[NodeId] {
        self.served(position).map_or(&[], |share| &share.memory.keepers)
    }

    /// What `fellow` answers for at `position`. Repair goes by the same rule, so whoever keeps a
    /// spare from standing in is inspected.
    pub fn holding(&self, position: u64, fellow: &NodeId) -> Holding {
        let memory = self.served(position).map(|share| &share.memory);
        let Some(memory) = memory.filter(|it| is_acting_home(&self.cx, it, fellow)) else {
            return Holding::Excused;
        };
        match self.cx.fellows.role(fellow, &memory.epoch) {
            Some(Role::Home) => Holding::All,
            Some(role) if role.is_ready() => Holding::Repairing,
            _ => Holding::CatchingUp,
        }
    }

    /// Whether this store has all that its fellows held at `position` when it last compared.
    pub fn holds_all(&self, position: u64) -> bool {
        let state = self.served(position).map(|share| &share.state);
        matches!(state, Some(State::Ready(repair)) if repair.holds_all())
    }

    /// The spans that we keep, are about to, or have yet to hand over. Other stores answer for all the rest. It holds
    /// until the next [`Action::Changed`](crate::Action::Changed).
    ///
    /// `None` while a save is unfinished: after a crash, our disk could still claim a span. `None` too
    /// until we have first been ready somewhere, since the log may be older than our memory.
    pub fn spans(&self) -> Option<Vec<Span>> {
        let is_saved = !self.cx.saves.due && self.cx.saves.has_finished(self.cx.saves.started);
        let is_known = |it: &Share| it.is_ready() || (it.is_kept() && self.recovery.can_vouch);
        (is_saved && self.shares.iter().any(is_known)).then(|| {
            self.shares
                .iter()
                .map(|it| it.memory.epoch.span)
                .chain(self.plans.spans(self.cx.me))
                .collect()
        })
    }

    /// Copies one message from a fellow that is short of copies, unless we hold it. That waits for
    /// no comparison, which may be long, or may not see the difference.
    pub fn pick_up(&mut self, now: Now, holder: NodeId, entry: Entry) {
        self.cx.now = now;
        if let Some((memory, repair)) = ready_at(&mut self.shares, &entry)
            && memory.keepers.contains(&holder)
            && self.cx.can_copy()
        {
            repair.pickups.add(holder, entry, Stamp(0));
            self.advance();
        }
    }

    fn served(&self, position: u64) -> Option<&Share> {
        self.shares.iter().find(|it| it.is_ready() && it.memory.epoch.span.contains(position))
    }
}

/// The merges that are no share's own: those of [`Replica::pick_up`], and of rehearsals.
pub(super) fn side_merges<'a>(
    shares: &'a mut [Share],
    plans: &'a mut Plans,
) -> impl Iterator<Item = &'a mut Merge> {
    let repairs = shares.iter_mut().filter_map(|share| match &mut share.state {
        State::Ready(repair) => Some(repair),
        _ => None,
    });
    repairs.flat_map(|repair| repair.pickups.merges()).chain(plans.merges())
}
