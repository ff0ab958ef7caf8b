//! A user's publish: acknowledged on three proofs from distinct keepers.

use base::{Record, Refusal};

use crate::api::{Call, DEADLINE, Published, Reply};
use crate::core::Core;
use crate::errand::{Errand, Purpose, Whom};
use crate::frame::Work;

impl Core {
    pub(crate) fn publish(&mut self, call: Call, record: Record) {
        let deadline = self.now.instant + DEADLINE;
        match self.admit_local(record.topic()) {
            Ok(()) => self.start(Errand::new(
                Purpose::Publish(call),
                Work::Store(record),
                Whom::Any,
                deadline,
            )),
            Err(reason) => {
                self.counters.publishes_refused += 1;
                self.reply(call, Reply::Published(Err(reason)));
            }
        }
    }

    pub(crate) fn on_published(
        &mut self,
        call: Call,
        errand: &Errand,
        result: Result<(), Refusal>,
    ) {
        if result.is_ok() {
            self.counters.publishes_acknowledged += 1;
            self.counters.publish_hops += u64::from(errand.hops);
            self.sample_for_audit(errand);
        } else {
            self.counters.publishes_refused += 1;
        }
        let copies = errand.keepers.iter().filter(|keeper| keeper.proven.is_some());
        let published =
            result.map(|()| Published { copies: copies.map(|keeper| keeper.id).collect() });
        self.reply(call, Reply::Published(published));
    }
}
