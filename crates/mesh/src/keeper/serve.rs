//! A leg of a request, from its lock to its proof.

use std::time::Duration;

use base::{Instant, NodeId, Now, Record, Refusal, Stamp, TopicId};
use ledger::{Lane, Standing};
use membership::View;
use replica::Access;
use store::{Added, Answer, DiskFault, Entry, StoreError};

use super::answer::{self, Answering, Position};
use super::backlog::{Line, Party};
use super::writes::{Cause, Finished};
use super::{Action, Keeper, Lookup};
use crate::api::is_timely;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::{Leg, Owner, Proven, Served, Service, Wrote};
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Question, Read, Reading, Work};
use crate::wire::proof::{Proof, SharedKey, Subject};

/// Origins slow down well before this, unless they are too many.
const MAX_FEED_QUEUE: Duration = Duration::from_millis(400);
/// Queries that may wait for the disk.
pub(super) const MAX_WAITING: usize = 4096;

/// What a keeper asks of the rest of the node about a request.
pub trait Host {
    fn shared_key(&mut self, origin: &NodeId) -> Option<SharedKey>;
    fn peer(&self, link: LinkId) -> Option<NodeId>;
    fn standing(&self, link: LinkId) -> Option<Standing>;
    fn lane(&self, topic: TopicId) -> Lane;
    fn is_store(&self, node: &NodeId) -> bool;
    fn is_keeper(&self, node: &NodeId, topic: TopicId) -> bool;
}

/// A leg whose lock we could open.
#[derive(Clone, Copy)]
pub struct Duty {
    pub owner: Owner,
    pub leg: Leg,
    pub key: SharedKey,
    pub access: Access,
    /// When a write began, by the arrival clock.
    pub arrived: Stamp,
    proof: Proof,
    topic: TopicId,
    view: View,
    since: Instant,
    queued: Duration,
}

impl Keeper {
    pub fn admits(&self, access: Access, group: &membership::Group) -> bool {
        self.replica.admits(access, group.span.first, group.view).is_ok()
    }

    /// It ends in one [`Action::Served`]. `queued` is
    /// the queue that a publish will join on its way to subscribers.
    pub fn serve(&mut self, now: Now, host: &mut impl Host, service: &Service, queued: Duration) {
        let result = self.accept(now.instant, host, service).and_then(|duty| match &service.work {
            Work::Store(bundle) => self.store(now, host, Duty { queued, ..duty }, bundle),
            Work::Read(read) => self.read(now, host, duty, read),
        });
        if let Err(reason) = result {
            // It cannot catch up, or go on stamping, on a disk that takes no writes.
            let fault = self
                .condition
                .fault
                .or(self.save_fault)
                .filter(|_| reason.is_unready() && !service.work.is_read());
            self.refuse(service.owner, service.leg, fault.map_or(reason, refusal_for_fault));
        }
    }

    fn accept(
        &self,
        now: Instant,
        host: &mut impl Host,
        service: &Service,
    ) -> Result<Duty, Refusal> {
        let &Service { owner, attempt, ref work, leg } = service;
        let (topic, view) = (work.topic(), attempt.view);
        let admitted = |access| self.replica.admits(access, topic.prefix(), view).map(|()| access);
        let access = match work {
            Work::Store(_) => admitted(Access::Write),
            Work::Read(_) => admitted(Access::Read).or_else(|_| admitted(Access::Incomplete)),
        }?;
        let key = host.shared_key(&work.origin()).ok_or(Refusal::Invalid)?;
        let proof = key.proof(Subject::of(work), leg.keeper, attempt);
        if proof.lock() != leg.lock {
            return Err(Refusal::Invalid);
        }
        let (arrived, queued) = Default::default();
        Ok(Duty { owner, leg, key, access, arrived, proof, topic, view, since: now, queued })
    }

    fn store(
        &mut self,
        now: Now,
        host: &impl Host,
        duty: Duty,
        bundle: &Bundle,
    ) -> Result<(), Refusal> {
        if bundle.is_carried() {
            self.admit_carried(now, host, bundle)?;
        }
        for record in bundle.iter() {
            self.replica.admits(duty.access, record.topic().prefix(), duty.view)?;
            if !is_timely(record.sent_at(), now.wall) {
                return self.look_for_untimely(now, host, duty, bundle);
            }
            if record.topic().is_chapter() {
                self.admit_to_chapter(now, (bundle, record))?;
            }
            if self.condition.crowding == Some(record.topic()) && !bundle.is_carried() {
                self.weigh(now, record, true);
                return Err(Refusal::Full);
            }
            // Each pointer gives every reader of the topic one more place to look.
            if record.topic().is_contents() && !host.is_keeper(&record.origin(), record.topic()) {
                return Err(Refusal::Invalid);
            }
        }
        self.write(now, duty, bundle, || {
            let link = duty.owner.link();
            let party = match (host.lane(duty.topic), duty.owner.lane()) {
                (Lane::Hot, _) => Party::HotTopics,
                (_, Some(Lane::Hot)) => Party::Burst(link),
                _ => Party::Peer(link),
            };
            Line { class: host.standing(link).unwrap_or(Standing::Contributor).rank(), party }
        })
    }

    pub(super) fn write(
        &mut self,
        now: Now,
        duty: Duty,
        bundle: &Bundle,
        line: impl FnOnce() -> Line,
    ) -> Result<(), Refusal> {
        if !self.replica.may_stamp(now.instant, duty.topic.prefix(), self.writes.clock(now.instant))
            || self.retention.is_lost(now, self.writes.clock(now.instant))
        {
            return Err(Refusal::CatchingUp);
        }
        if duty.queued > MAX_FEED_QUEUE {
            return Err(Refusal::Overloaded);
        }
        self.writes.publish(now, &self.retention, (duty, bundle), line)
    }

    fn read(&mut self, now: Now, host: &impl Host, duty: Duty, read: &Read) -> Result<(), Refusal> {
        if self.lookups.len() >= MAX_WAITING {
            return Err(Refusal::Overloaded);
        }
        let clock = self.writes.clock(now.instant);
        let present = self.replica.keepers(read.topic.prefix());
        let position = Position {
            foreign: self.replica.foreign_marks(),
            mark: self.mark(now.instant, read.topic, answer::reached(self.id, read)),
            clock,
            horizon: self.replica.horizon(read.topic.prefix()),
            ready_for: now.instant
                - self.replica.ready_since(read.topic.prefix()).unwrap_or(self.changed),
            reach: self.retention.reach(clock),
            owed: self.retention.owed(now).horizon(),
            five_since: self.replica.five_since(read.topic.prefix()),
            disowns_marks: matches!(&read.question, Question::Scan { late: Some(late), .. }
                if self.lineage.disowns(read.topic.prefix(), present, &late.marks)),
            pace: read.topic.is_contents().then(|| self.retention.pace(now.instant, clock)),
            excused: self.replica.excused(read.topic.prefix()),
            given_up: self.replica.given_up_at(read.topic.prefix()),
            has_chapters: self.has_chapters(read.topic),
            holds_all: self.replica.holds_all(read.topic.prefix()),
            load: matches!(read.question, Question::Load)
                .then(|| self.weights.load(&self.condition, read.topic)),
        };
        let link = duty.owner.link();
        let first_hand = link == LOCAL || host.peer(link) == Some(read.origin);
        let (answering, query) = Answering::begin(self.id, duty, read, first_hand, position)?;
        self.look_up(Lookup::Read(Box::new(answering)), query);
        Ok(())
    }

    pub(super) fn on_read(&mut self, mut read: Box<Answering>, result: Result<Answer, StoreError>) {
        let duty = read.duty;
        let result = self.still_admits(&duty, duty.topic).and(result.map_err(refusal_for));
        match result.map(|answer| read.take(answer)) {
            Ok(Some(next)) => self.look_up(Lookup::Read(read), next),
            ended => self.prove(duty, ended.map(|_| Some(Box::new(read.finish(&self.identity))))),
        }
    }

    /// A bundle is proven only if every one of its records is on disk under the same view.
    pub(super) fn on_finished(&mut self, now: Now, finished: Finished) {
        let Finished { record, arrived, result, cause } = finished;
        let topic = record.topic();
        if let (Cause::Publish { duty, .. }, Ok(added)) = (&cause, &result) {
            let (owner, slot, bytes) = (duty.owner, duty.leg.slot, record.bytes().len());
            self.actions.push_back(Action::Wrote(Wrote {
                owner,
                slot,
                topic,
                bytes,
                added: *added,
                arrived,
            }));
        }
        if let Ok(Added::Record | Added::Arrival) = result {
            self.replica.stored(now, Entry { topic, key: record.key() }, arrived);
        }
        let result = result.map(drop);
        if result.is_ok() {
            self.weigh(now, &record, matches!(cause, Cause::Publish { .. }));
            self.actions.push_back(Action::Stored { record, arrived });
        } else if result == Err(StoreError::Full) && !topic.is_contents() {
            self.weigh(now, &record, matches!(cause, Cause::Publish { .. }));
        }
        match (cause, result) {
            (Cause::Copy, Ok(())) => self.copied += 1,
            (Cause::Copy, failed) => {
                self.report_copies(now);
                self.replica.copied(now, 1, failed);
            }
            (Cause::Publish { duty, last }, result) => {
                let this = self.still_admits(&duty, topic).and(result.map_err(refusal_for));
                self.so_far = self.so_far.and(this);
                if last {
                    let result = std::mem::replace(&mut self.so_far, Ok(()));
                    self.prove(duty, result.map(|()| None));
                }
            }
        }
    }

    /// Counts a record that was stored, or had no room. Only a publish raises an alarm: what repair
    /// brings says nothing of the topic's pace.
    fn weigh(&mut self, now: Now, record: &Record, is_publish: bool) {
        let (topic, len) = (record.topic(), record.bytes().len());
        if topic.is_contents() {
            let stored_at =
                self.retention.stamp(now, self.writes.clock(now.instant), record.sent_at())
                    + self.retention.head_start(topic);
            self.actions
                .extend(self.weights.on_pointer(topic, stored_at).then_some(Action::FirstPointer));
        } else if !topic.is_watchers() {
            let alarm = self.weights.on_stored(now.instant, &self.condition, topic, len);
            self.actions.extend(alarm.filter(|_| is_publish).map(Action::Alarm));
        }
    }

    /// Has `topic` go on in chapters of about `size`.
    pub fn narrow(&mut self, topic: TopicId, size: u64) {
        self.weights.narrow(topic, size);
    }

    pub(super) fn report_copies(&mut self, now: Now) {
        if self.copied > 0 {
            self.replica.copied(now, std::mem::take(&mut self.copied), Ok(()));
        }
    }

    /// Fails if the view was fenced while the disk worked.
    pub(super) fn still_admits(&self, duty: &Duty, topic: TopicId) -> Result<(), Refusal> {
        self.replica.admits(duty.access, topic.prefix(), duty.view)
    }

    fn prove(&mut self, duty: Duty, result: Result<Option<Box<Reading>>, Refusal>) {
        let Duty { owner, leg, since, queued, .. } = duty;
        let reading = match result {
            Ok(reading) => reading,
            Err(reason) => return self.refuse(owner, leg, reason),
        };
        let terms = self.replica.terms(duty.access, duty.topic.prefix());
        let proof =
            duty.key.dated(duty.proof, duty.arrived, terms).hinting(self.has_chapters(duty.topic));
        let result = Ok(Proven { leg, proof, reading, asked: since, queued, hops: 0 });
        self.actions.push_back(Action::Served(Served { owner, slot: leg.slot, result }));
    }

    pub(super) fn refuse(&mut self, owner: Owner, leg: Leg, reason: Refusal) {
        let result = Err(reason);
        self.actions.push_back(Action::Served(Served { owner, slot: leg.slot, result }));
    }
}

fn refusal_for_fault(fault: DiskFault) -> Refusal {
    if fault == DiskFault::Full { Refusal::Full } else { Refusal::DiskFailing }
}

pub(super) fn refusal_for(error: StoreError) -> Refusal {
    match error {
        StoreError::Full => Refusal::Full,
        StoreError::Damaged => Refusal::CatchingUp,
        StoreError::Io(_) => Refusal::DiskFailing,
    }
}
