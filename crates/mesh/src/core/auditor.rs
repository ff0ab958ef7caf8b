//! Routes audits to the client, and their verdicts to the ledger and the replica.

use super::Core;
use crate::keeper::auditor::{Action, Auditor, Context};

impl Core {
    /// Calls the auditor with what it borrows.
    pub(super) fn auditor(&mut self, call: impl FnOnce(&mut Auditor, &mut Context)) {
        let Self { auditor, id, now, links, gossip, keeper, counters, .. } = self;
        let (directory, keeper) = (gossip.directory(), keeper.as_deref());
        call(
            auditor,
            &mut Context { id: *id, now: now.instant, links, directory, keeper, counters },
        );
    }

    pub(super) fn auditor_step(&mut self) -> bool {
        let Some(action) = self.auditor.poll() else { return false };
        match action {
            Action::Inquire { ticket, keeper, read, until } => {
                self.inquire(ticket, keeper, *read, until)
            }
            Action::Verdict { home, evidence, convicted } => {
                if let (Some(evidence), Some((_, link))) = (evidence, self.links.to(&home)) {
                    self.ledger.observe(self.now.instant, link.account, evidence);
                }
                if let Some(keeper) = &mut self.keeper {
                    keeper.replica_mut().distrust(self.now, home, convicted);
                }
            }
        }
        true
    }
}
