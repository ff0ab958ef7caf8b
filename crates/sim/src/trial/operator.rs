//! What an operator would do: switch off the stores that have left, and give up destroyed ones.

use base::{COPIES, GROUP};
use checker::Violation;

use super::findings::Case;
use super::groups::Keepers;
use super::mischief::Mischief;
use super::{Trial, VOTE_OUT_SOON};
use crate::storage::Crash;
use crate::{Node, World};

impl Trial {
    /// Switches off each store that has left, as soon as it says that it may be.
    pub(super) fn retire_leavers(&mut self) {
        for node in self.mischief.departed.clone() {
            if !self.world.is_running(node) {
                continue;
            }
            if self.world.status(node).store.is_some_and(|store| store.replica.handed_over) {
                self.tell(format!("{node} has handed over"));
                self.findings.cases.insert(Case::Handover);
                self.stop(node, Crash::Kill);
            }
        }
    }

    /// Does as the operator must, if a store still waits for a destroyed one: gives that up, with
    /// any leaver that was switched off. Returns whether there was anything new to give up.
    pub(super) fn give_up_destroyed(&mut self) -> bool {
        let running = self.running_stores();
        let statuses = running.iter().copied().zip(self.world.statuses(&running));
        let waiting: Vec<_> =
            statuses.filter_map(|(it, status)| Some((it, status.not_ready?))).collect();
        let waiting_for = |world: &World, gone: Node| {
            let name = format!("{:?}", world.id(gone));
            waiting.iter().filter(move |it| it.1.contains(&name))
        };
        let destroyed = self.mischief.destroyed.clone();
        let awaited =
            destroyed.iter().find_map(|&it| Some((it, waiting_for(&self.world, it).next()?)));
        if let Some((awaited, (waiter, reason))) =
            awaited.filter(|_| self.mischief.given_up.is_empty())
        {
            self.findings.cases.insert(Case::GivenUp);
            self.groups.watch(&self.world);
            let groups = self.groups.of(&self.world, [awaited, *waiter]);
            let is_doubtful = groups.iter().any(|it| self.may_have_lost_a_copy(it, awaited))
                || self.may_stay_fenced(reason);
            let is_unexcused = self.duty.may_need_operator(destroyed.len());
            if !(is_unexcused && is_doubtful || self.may_stay_bereft(reason)) {
                self.findings.breach(Violation::NeedlessOperator, self.world.now(), reason);
            }
        }
        let mut words = Vec::new();
        for &gone in self.mischief.departed.iter().filter(|_| awaited.is_some()) {
            words.extend(waiting_for(&self.world, gone).take(1).map(|it| (it.0, gone)));
        }
        let liar = self.needed_liar().filter(|_| !self.has_lost_a_pair());
        // In half such trials it stops lying instead, to show that nothing else is in the way.
        let mends = liar.filter(|_| self.world.settings.seed >> 32 & 1 == 1);
        let has_mended = mends.is_some_and(|liar| self.mend(liar));
        for &gone in destroyed.iter().filter(|_| self.has_lost_a_pair() || liar != mends) {
            words.extend(running.iter().map(|&store| (store, gone)));
        }
        words.retain(|word| self.mischief.given_up.insert(*word));
        for &(store, gone) in &words {
            self.tell(format!("{store} gives {gone} up"));
            self.world.give_up(store, gone);
        }
        has_mended || !words.is_empty()
    }

    /// Starts the `liar` again as an honest store. Returns whether it was still lying.
    fn mend(&mut self, liar: Node) -> bool {
        let was_lying = self.monitors.liar.take().is_some();
        if was_lying {
            self.tell(format!("{liar} stops lying"));
            self.stop(liar, Crash::Kill);
            self.start(liar);
        }
        was_lying
    }

    /// Two stores that died together leave pages unsure until they are voted out, or given up.
    pub(super) fn has_lost_a_pair(&self) -> bool {
        self.mischief.destroyed.len() > 1 && !self.duty.has_excused()
    }

    /// Beside a destroyed store among four, every page needs the liar, which may as well keep silent.
    fn needed_liar(&self) -> Option<Node> {
        let staying = self.staying();
        let is_needed = |liar: &Node| staying.len() == COPIES && staying.contains(liar);
        self.duty.liar().filter(is_needed).filter(|_| !self.mischief.destroyed.is_empty())
    }

    /// Whether a store waits for this `reason` since too few fellows are left to save its return,
    /// and no vote will change that within the trial.
    fn may_stay_fenced(&self, reason: &str) -> bool {
        reason.contains("is back") && (!self.votes_soon() || self.mischief.destroyed.len() > 1)
    }

    /// The same for a store that has lost data beside one which was not excused.
    fn may_stay_bereft(&self, reason: &str) -> bool {
        reason.contains("empty, old or damaged")
            && self.duty.is_bereft()
            && !self.duty.has_excused()
            && !self.votes_soon()
    }

    fn votes_soon(&self) -> bool {
        self.world.settings.replica.vote_out_after == VOTE_OUT_SOON
    }

    /// Whether so many stores beside the `destroyed` one cannot show that they hold all that they
    /// proved, that the rest of these `keepers` are no majority. A crash alone puts none in doubt.
    fn may_have_lost_a_copy(&self, keepers: &Keepers, destroyed: Node) -> bool {
        let Mischief { forgetful, stopped, departed, twins, .. } = &self.mischief;
        let mut stores = self.world.stores();
        stores.retain(|store| !twins.contains(store));
        let founders = self.world.settings.stores;
        let fewest = (founders + 1).saturating_sub(departed.len()).clamp(COPIES, GROUP);
        // A stopped folder may be an old copy. It takes three fellows, in the group that it was
        // stopped in, to rule that out.
        let has_changed = stores.len() > founders || self.mischief.takes_places && founders > GROUP;
        let is_only_loss =
            departed.iter().all(|it| *it == destroyed || !keepers.stores.contains(it));
        let is_as_founded =
            !keepers.have_changed && is_only_loss || !has_changed && departed == &[destroyed];
        let confirmable = fewest == GROUP && is_as_founded;
        let is_doubtful = |store: &&Node| {
            forgetful.contains(*store)
                || (stopped.contains(*store) && !confirmable)
                || departed.contains(store)
                || store.index() >= founders
        };
        let doubtful = keepers.stores.iter().filter(|it| **it != destroyed).filter(is_doubtful);
        doubtful.count() + COPIES >= fewest
    }
}
