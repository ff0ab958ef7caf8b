//! A retry whose time we would not take now. An earlier try may have been stored while clocks were
//! as wrong, and then it must be possible to acknowledge it.
//!
//! A lone record is therefore refused for its time only if we lack it, and no chapter was named for
//! that time by a clock as wrong. Such a chapter may hold it, and may have closed.
//!
//! A store may [carry](super::carried) home a record of any age, since it could bring that as a
//! former keeper anyway.

use base::{Key, Now, Record, Refusal, Topic, codec};
use ledger::Standing;
use store::{Answer, Direction, Entry, Query, Scan, StoreError, Stored};

use super::backlog::{Line, Party};
use super::serve::{Duty, MAX_WAITING, refusal_for};
use super::{Host, Keeper, Lookup};
use crate::api::{MAX_AHEAD, MAX_BEHIND};
use crate::wire::bundle::Bundle;
use crate::wire::chapter::{Pointer, longest_lease};

/// Wrong clocks do not last for more chapters than this.
const MAX_POINTERS: usize = 64;

impl Keeper {
    pub(super) fn look_for_untimely(
        &mut self,
        now: Now,
        host: &impl Host,
        duty: Duty,
        bundle: &Bundle,
    ) -> Result<(), Refusal> {
        let [record] = &bundle[..] else { return Err(Refusal::BadClock) };
        if bundle.is_carried() && host.is_store(&bundle.sender()) && record.sent_at() < now.wall {
            return self.write_untimely(now, duty, bundle);
        }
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
                self.replica.spread(now, Entry { topic, key }, arrivals[0].1);
                self.write_untimely(now, duty, &bundle)
            }
            Ok(Answer::Arrivals { .. }) if is_home => {
                let query = self.pointers_near(record);
                return self.look_up(Lookup::Untimely(Box::new((duty, bundle))), query);
            }
            Ok(Answer::Records { records, .. })
                if records.iter().any(|pointer| self.admits_by(now, pointer, record)) =>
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

    fn pointers_near(&self, record: &Record) -> Query {
        let lease = longest_lease(self.retention.expiry().retention);
        Query::Page(Scan {
            topic: record.topic().contents(),
            from: Key::first_at(record.sent_at() - lease),
            direction: Direction::Newer,
            until: base::Stamp::MAX,
            had: None,
            limit: MAX_POINTERS,
            max_bytes: MAX_POINTERS << 10,
        })
    }

    /// An ordinary pointer will not do, or anybody could date a message into a topic's past.
    fn admits_by(&self, now: Now, pointer: &Stored, record: &Record) -> bool {
        let (named, contents) = (pointer.record.sent_at(), pointer.record.topic());
        let stored = pointer.stored_at - self.retention.head_start(contents);
        let is_wild = named > now.wall + MAX_AHEAD || named < stored - MAX_BEHIND;
        let message = Topic::contents(record.topic()).open(&pointer.record);
        let Some(Pointer { terms, .. }) = message.and_then(|it| codec::decode(&it.payload).ok())
        else {
            return false;
        };
        is_wild && terms.covers(record.sent_at())
    }
}
