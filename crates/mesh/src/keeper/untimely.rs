//! A retry whose time we would not take now. An earlier try may have been stored while clocks were
//! as wrong, so its origin needs to know whether it will ever appear.
//!
//! A lone record is therefore refused for its time only if we lack it, and no chapter was named for
//! that time by a clock as wrong. Such a chapter may hold it, and may have closed.
//!
//! A chapter's keeper may also [carry](super::carried) home any record of that chapter's time, since it
//! could show that in history anyway.

use base::{Key, Now, Refusal, Topic, codec};
use ledger::Standing;
use store::{Answer, Direction, Entry, Query, Scan, StoreError, Stored};

use super::backlog::{Line, Party};
use super::serve::{Duty, MAX_WAITING, refusal_for};
use super::{Keeper, Lookup};
use crate::api::{MAX_AHEAD, MAX_BEHIND};
use crate::wire::bundle::Bundle;
use crate::wire::chapter::{GRACE, Pointer, longest_lease};

/// Wrong clocks do not last for more chapters than this.
const MAX_POINTERS: usize = 64;

impl Keeper {
    pub(super) fn look_for_untimely(&mut self, duty: Duty, bundle: &Bundle) -> Result<(), Refusal> {
        let [record] = &bundle[..] else { return Err(Refusal::BadClock) };
        if self.lookups.len() >= MAX_WAITING || self.writes.is_writing(record) {
            return Err(Refusal::Overloaded);
        }
        let query = Query::Locate { topic: record.topic(), keys: vec![record.key()] };
        self.look_up(Lookup::Untimely(Box::new((duty, bundle.clone()))), query);
        Ok(())
    }

    pub(super) fn on_untimely(
        &mut self,
        now: Now,
        (duty, bundle): (Duty, Bundle),
        result: Result<Answer, StoreError>,
    ) {
        let record = &bundle[0];
        let (topic, key) = (record.topic(), record.key());
        let is_home = !topic.is_chapter() && !topic.is_contents();
        let result = match self.still_admits(&duty, topic).and(result.map_err(refusal_for)) {
            Ok(Answer::Arrivals { arrivals, .. }) if !arrivals.is_empty() => {
                // The homes must hold it too, for a retry to be acknowledged.
                self.replica.spread(now, Entry { topic, key });
                self.write_untimely(now, duty, &bundle)
            }
            Ok(Answer::Arrivals { .. }) if is_home => {
                let query = self.pointers_near(&bundle);
                return self.look_up(Lookup::Untimely(Box::new((duty, bundle))), query);
            }
            Ok(Answer::Records { records, .. })
                if records.iter().any(|pointer| self.admits_by(now, pointer, &bundle)) =>
            {
                self.write_untimely(now, duty, &bundle)
            }
            Ok(_) => Err(Refusal::BadClock),
            Err(reason) => Err(reason),
        };
        result.unwrap_or_else(|reason| self.refuse(duty.owner, duty.leg, reason));
    }

    fn write_untimely(&mut self, now: Now, duty: Duty, bundle: &Bundle) -> Result<(), Refusal> {
        let line = Line { class: Standing::Contributor.rank(), party: Party::HotTopics };
        self.write(now, duty, bundle, || line)
    }

    fn pointers_near(&self, bundle: &Bundle) -> Query {
        let (record, lease) = (&bundle[0], longest_lease(self.retention.expiry().retention));
        let (from, direction) = match bundle.sender() == record.origin() {
            true => (record.sent_at() - lease, Direction::Newer),
            false => (record.sent_at() + GRACE, Direction::Older),
        };
        Query::Page(Scan {
            topic: record.topic().contents(),
            from: Key::first_at(from),
            direction,
            until: base::Stamp::MAX,
            had: None,
            limit: MAX_POINTERS,
            max_bytes: MAX_POINTERS << 10,
        })
    }

    /// For its origin an ordinary pointer will not do, or anybody could date a message into a topic's past.
    fn admits_by(&self, now: Now, pointer: &Stored, bundle: &Bundle) -> bool {
        let (record, sender) = (&bundle[0], bundle.sender());
        let (named, contents) = (pointer.record.sent_at(), pointer.record.topic());
        let stored = pointer.stored_at - self.retention.head_start(contents);
        let is_wild = named > now.wall + MAX_AHEAD || named < stored - MAX_BEHIND;
        let message = Topic::contents(record.topic()).open(&pointer.record);
        let Some(Pointer { terms, .. }) = message.and_then(|it| codec::decode(&it.payload).ok())
        else {
            return false;
        };
        let may_carry = || self.replica.is_keeper(&sender, terms.id(record.topic()).prefix());
        terms.covers(record.sent_at())
            && if sender == record.origin() { is_wild } else { may_carry() }
    }
}
