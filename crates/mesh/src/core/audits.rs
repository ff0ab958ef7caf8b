//! Routes audits to the client, and their verdicts to the ledger and the replica.

use std::time::Duration;

use base::{COPIES, MAX_RECORD, NodeId};
use ledger::Evidence;

use super::Core;
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Finding, Question, Read};

const PATIENCE: Duration = Duration::from_secs(4);

impl Core {
    /// Plans audits of an acknowledged publish. Only homes must keep what they acknowledge.
    pub(super) fn sample_for_audit(&mut self, bundle: &Bundle, homes: &[NodeId]) {
        if !self.audits.wants_sample() {
            return;
        }
        let record = &bundle[self.rng.usize(..bundle.len())];
        let homes = || homes.iter().copied();
        for home in homes().filter(|home| self.links.ready_to(home).is_some()) {
            let Some(witness) = homes().find(|&other| other != home) else { continue };
            let message = (record.topic(), record.key());
            self.audits.sample(self.now.instant, &mut self.rng, [home, witness], message);
        }
    }

    pub(super) fn run_audits(&mut self) {
        for (ticket, audit) in self.audits.tick(self.now.instant) {
            let keepers = &self.gossip.directory().group(audit.topic.prefix()).keepers;
            let still_home = keepers.iter().take(COPIES).any(|id| *id == audit.home);
            if !still_home || !keepers.contains(&audit.asked()) {
                self.audits.cancel(ticket);
                self.on_verdict(audit.home, None);
                continue;
            }
            if self.links.to(&audit.home).is_none() {
                self.on_inquired(ticket, None);
                continue;
            }
            let read = Read {
                origin: self.id,
                topic: audit.topic,
                question: Question::Fetch(vec![audit.key]),
                max_bytes: MAX_RECORD as u32,
                only: None,
                have: Vec::new(),
            };
            self.inquire(ticket, audit.asked(), read, self.now.instant + PATIENCE);
        }
    }

    pub(super) fn on_inquired(&mut self, ticket: u64, finding: Option<Finding>) {
        let Some(audit) = self.audits.take(ticket) else { return };
        let passed = self.audits.on_fetched(self.now.instant, audit, finding.as_ref());
        self.counters.audits += u64::from(passed.is_some());
        self.counters.audits_failed += u64::from(passed == Some(false));
        let evidence = match (passed, self.convicts(&audit.home)) {
            (Some(true), false) => Some(Evidence::AuditPassed),
            (Some(false), true) => Some(Evidence::AuditFailed),
            _ => None,
        };
        self.on_verdict(audit.home, evidence);
    }

    /// The keeper has a verdict on a fellow.
    pub(super) fn on_inspected(&mut self, home: NodeId, blame: bool) {
        self.counters.audits += u64::from(blame);
        self.counters.audits_failed += u64::from(blame);
        self.on_verdict(home, blame.then_some(Evidence::AuditFailed));
    }

    fn convicts(&self, home: &NodeId) -> bool {
        self.audits.convicts(home) || self.keeper.as_ref().is_some_and(|it| it.convicts(home))
    }

    fn on_verdict(&mut self, home: NodeId, evidence: Option<Evidence>) {
        if let (Some(evidence), Some((_, link))) = (evidence, self.links.to(&home)) {
            self.ledger.observe(self.now.instant, link.account, evidence);
        }
        let convicted = self.convicts(&home);
        if let Some(keeper) = &mut self.keeper {
            keeper.replica_mut().distrust(self.now, home, convicted);
        }
    }
}
