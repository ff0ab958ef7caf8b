//! A user's publish: acknowledged on three proofs from distinct keepers.
//!
//! Publishes that come before the next wake, and have the same keepers, go as one errand. The wake
//! is asked for at once, so none waits for company.

use base::{Instant, Record, Refusal};
use ledger::Lane;

use crate::api::{Call, DEADLINE, Published, Reply};
use crate::client::errand::{Errand, Purpose, Whom};
use crate::core::Core;
use crate::wire::bundle::{Bundle, Filling};
use crate::wire::frame::Work;

/// Once so many bytes of a burst have left, each further bundle may be twice the last.
const SLOW_START: usize = 2 << 10;

/// Publishes for one group that have not left yet.
pub struct Gathered {
    calls: Vec<Call>,
    records: Filling,
    /// The billed bytes that have left for this group since the last wake.
    gone: usize,
}

impl Gathered {
    fn new(call: Call, record: Record, gone: usize) -> Self {
        Self { calls: vec![call], records: Filling::new(record), gone }
    }
}

impl Core {
    pub(crate) fn publish(&mut self, call: Call, record: Record) {
        if let Err(reason) = self.admit_local(record.topic()) {
            self.counters.publishes_refused += 1;
            return self.reply(call, Reply::Published(Err(reason)));
        }
        // Hot work is shed first, and must not take others with it.
        let group = (self.group_of(&record), self.lane_of(record.topic(), Some(call)) == Lane::Hot);
        let Some(gathered) = self.gathered.get_mut(&group) else {
            self.gathered.insert(group, Gathered::new(call, record, 0));
            return;
        };
        // A large burst fills its bundles before anything is acknowledged.
        let most = self.origin.portion.billed_bytes().max(gathered.gone.saturating_sub(SLOW_START));
        match gathered.records.add(record, most) {
            Ok(()) => gathered.calls.push(call),
            Err(record) => {
                let gone = gathered.gone + gathered.records.billed_bytes();
                let full = std::mem::replace(gathered, Gathered::new(call, record, gone));
                self.send_off(full);
            }
        }
    }

    pub(crate) fn send_gathered(&mut self) {
        std::mem::take(&mut self.gathered).into_values().for_each(|it| self.send_off(it));
    }

    fn send_off(&mut self, Gathered { calls, records, .. }: Gathered) {
        self.start_publish(calls, records.finish(), self.now.instant + DEADLINE);
    }

    fn start_publish(&mut self, calls: Vec<Call>, bundle: Bundle, deadline: Instant) {
        self.start(Errand::new(Purpose::Publish(calls), Work::Store(bundle), Whom::Any, deadline));
    }

    /// Names a record's group by where its span starts.
    fn group_of(&self, record: &Record) -> u64 {
        self.gossip.directory().group(record.topic().prefix()).span.first
    }

    /// Whether a new store has split the group that `work` was bundled for.
    pub(crate) fn is_scattered(&self, work: &Work) -> bool {
        let Work::Store(bundle) = work else { return false };
        bundle.windows(2).any(|pair| self.group_of(&pair[0]) != self.group_of(&pair[1]))
    }

    pub(crate) fn on_published(
        &mut self,
        calls: &[Call],
        errand: &Errand,
        result: Result<(), Refusal>,
    ) {
        // One record can bring these on a whole bundle, so each gets a try of its own.
        if let Err(Refusal::Full | Refusal::BadClock | Refusal::StaleView) = result
            && let Work::Store(bundle) = &errand.work
            && bundle.len() > 1
            && self.now.instant < errand.deadline
        {
            for (&call, record) in calls.iter().zip(bundle.iter()) {
                self.start_publish(vec![call], record.clone().into(), errand.deadline);
            }
            return;
        }
        let count = calls.len() as u64;
        if result.is_ok() {
            self.counters.publishes_acknowledged += count;
            self.counters.publish_hops += count * u64::from(errand.hops);
            self.sample_for_audit(errand);
        } else {
            self.counters.publishes_refused += count;
        }
        let copies = errand.keepers.iter().filter(|keeper| keeper.proven.is_some());
        let published =
            result.map(|()| Published { copies: copies.map(|keeper| keeper.id).collect() });
        for &call in calls {
            self.reply(call, Reply::Published(published.clone()));
        }
    }
}
