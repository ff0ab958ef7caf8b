//! What an operator would do: switch off the stores that have left, and give up a destroyed one.

use base::{COPIES, GROUP};
use mesh::Status;

use super::Trial;
use super::findings::{Breach, Case};
use super::mischief::Mischief;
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
    /// any leaver that was switched off. Returns whether one was waiting.
    pub(super) fn give_up_destroyed(&mut self) -> bool {
        let Some(destroyed) = self.mischief.destroyed.take() else { return false };
        let running = self.running_stores();
        let statuses = self.world.statuses(&running);
        let waiting_for = |world: &World, store: Node| {
            let name = format!("{:?}", world.id(store));
            let names =
                |status: &Status| status.not_ready.as_ref().is_some_and(|it| it.contains(&name));
            running.iter().zip(&statuses).find(|(_, status)| names(status)).map(|(node, _)| *node)
        };
        if waiting_for(&self.world, destroyed).is_none() {
            return false;
        }
        self.findings.cases.insert(Case::GivenUp);
        if !(self.duty.may_need_operator() && self.may_have_lost_a_copy(destroyed)) {
            self.findings.breach(Breach::NeedlessOperator, self.world.now(), destroyed);
        }
        for gone in self.mischief.departed.clone() {
            if let Some(store) = waiting_for(&self.world, gone) {
                self.tell(format!("{store} gives {gone} up"));
                self.world.give_up(store, gone);
            }
        }
        true
    }

    /// Whether so many stores beside the `destroyed` one cannot show that they hold all that they
    /// proved, that the rest of some group are no majority. A crash alone puts none in doubt.
    fn may_have_lost_a_copy(&self, destroyed: Node) -> bool {
        let Mischief { forgetful, stopped, departed, twins, .. } = &self.mischief;
        let mut stores = self.world.stores();
        stores.retain(|store| !twins.contains(store));
        let founders = self.world.settings.stores;
        let fewest = (founders + 1).saturating_sub(departed.len()).clamp(COPIES, GROUP);
        // A stopped folder may be an old copy. It takes three fellows, in the group that it was
        // stopped in, to rule that out.
        let confirmable = fewest == GROUP && stores.len() == founders && departed == &[destroyed];
        let is_doubtful = |store: &&Node| {
            forgetful.contains(*store)
                || (stopped.contains(*store) && !confirmable)
                || departed.contains(store)
                || store.index() >= founders
        };
        let doubtful = stores.iter().filter(|store| **store != destroyed).filter(is_doubtful);
        doubtful.count() + COPIES >= fewest
    }
}
