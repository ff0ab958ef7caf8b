//! Audits: fetching a message from a keeper that acknowledged it, with a read like any other.

use std::time::Duration;

use base::{Instant, Key, MAX_RECORD, Map, NodeId, TopicId};
use ledger::Evidence;

use crate::core::Core;
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Finding, Found, Question, Read};

const PATIENCE: Duration = Duration::from_secs(4);
/// A message is audited within this time, and each keeper about as often.
const AUDIT_WITHIN: Duration = Duration::from_secs(60);
/// The same, for a keeper that has just failed.
const RECHECK_WITHIN: Duration = Duration::from_secs(4);
/// Time for a witness's copy to expire too, if the keeper's has just expired.
const WITNESS_PAUSE: Duration = Duration::from_secs(2);
/// Failures in a row that convict. An honest keeper may fail one while it repairs a lost disk.
const STRIKES: u8 = 3;
const MAX_WATCHED: usize = 256;

/// The keepers under audit, which are neighbours that acknowledged our publishes.
#[derive(Default)]
pub struct Audits {
    watched: Map<NodeId, Watch>,
    /// Those under way, by their tickets.
    asked: Map<u64, Audit>,
    /// One publish is considered in each tick.
    sampling: bool,
}

#[derive(Default)]
struct Watch {
    strikes: u8,
    /// An audit is planned or under way.
    busy: bool,
    planned: Option<(Instant, Audit)>,
}

#[derive(Clone, Copy)]
pub struct Audit {
    keeper: NodeId,
    /// Another keeper that acknowledged the message.
    witness: NodeId,
    topic: TopicId,
    key: Key,
    /// The keeper lacked the message, so it is the witness's turn.
    confirming: bool,
}

impl Core {
    /// Plans audits of an acknowledged publish. Only homes must keep what they acknowledge.
    pub(crate) fn sample_for_audit(&mut self, bundle: &Bundle, homes: &[NodeId]) {
        if !std::mem::take(&mut self.audits.sampling) {
            return;
        }
        let record = &bundle[self.rng.usize(..bundle.len())];
        let homes = || homes.iter().copied();
        for keeper in homes().filter(|keeper| self.links.ready_to(keeper).is_some()) {
            let Some(witness) = homes().find(|&other| other != keeper) else { continue };
            if self.audits.watched.len() >= MAX_WATCHED {
                return;
            }
            let watch = self.audits.watched.entry(keeper).or_default();
            if !std::mem::replace(&mut watch.busy, true) {
                let within = if watch.strikes > 0 { RECHECK_WITHIN } else { AUDIT_WITHIN };
                let audit = Audit {
                    keeper,
                    witness,
                    topic: record.topic(),
                    key: record.key(),
                    confirming: false,
                };
                watch.planned = Some((self.now.instant + within.mul_f32(self.rng.f32()), audit));
            }
        }
    }

    pub(crate) fn run_audits(&mut self) {
        let now = self.now.instant;
        self.audits.sampling = true;
        self.audits
            .watched
            .retain(|id, watch| watch.busy || (watch.strikes > 0 && self.links.to(id).is_some()));
        let plans = self.audits.watched.values_mut().map(|watch| &mut watch.planned);
        let due: Vec<_> = plans.filter_map(|plan| plan.take_if(|(at, _)| *at <= now)).collect();
        for (_, audit) in due {
            let question = Question::Fetch(vec![audit.key]);
            let read = Read {
                origin: self.id,
                topic: audit.topic,
                question,
                max_bytes: MAX_RECORD as u32,
                only: None,
                have: Vec::new(),
            };
            let whom = if audit.confirming { audit.witness } else { audit.keeper };
            self.audits.asked.insert(audit.keeper.prefix(), audit);
            self.inquire(audit.keeper.prefix(), whom, read, now + PATIENCE);
        }
    }

    pub(crate) fn on_inquired(&mut self, ticket: u64, finding: Option<Finding>) {
        let Some(audit) = self.audits.asked.swap_remove(&ticket) else { return };
        let now = self.now.instant;
        let Some(watch) = self.audits.watched.get_mut(&audit.keeper) else { return };
        let held = finding.filter(|finding| !finding.incomplete).map(|finding| {
            matches!(&finding.found, Found::Fetched(records) if records.iter().any(|it| it.0.key() == audit.key))
        });
        if held == Some(false) && !audit.confirming {
            watch.planned = Some((now + WITNESS_PAUSE, Audit { confirming: true, ..audit }));
            return;
        }
        watch.busy = false;
        if held != Some(true) {
            return;
        }
        let failed = audit.confirming;
        watch.strikes = if failed { watch.strikes.saturating_add(1) } else { 0 };
        self.counters.audits += 1;
        self.counters.audits_failed += u64::from(failed);
        if failed && watch.strikes < STRIKES {
            return;
        }
        if let Some((_, link)) = self.links.to(&audit.keeper) {
            self.ledger.observe(
                now,
                link.account,
                if failed { Evidence::AuditFailed } else { Evidence::AuditPassed },
            );
        }
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.distrust(self.now, audit.keeper, failed);
        }
    }
}
