//! A store's side of a request: check the lock, use the disk, and only then give the proof.

pub mod arrival;
pub mod audit;
pub mod backlog;
pub mod inspection;
pub mod lookup;
mod retention;

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Now, Record, Refusal, Stamp, TopicId};
use ledger::{Lane, Standing};
use membership::View;
use replica::{Access, Replica};
use store::{Append, Condition, StoreError};

use crate::api::MAX_AHEAD;
use crate::core::Core;
use crate::keeper::arrival::{ARRIVAL_SPREAD, ArrivalClock, Came};
use crate::keeper::backlog::{Backlog, Depth, Line, Party};
use crate::keeper::inspection::Inspections;
use crate::keeper::lookup::Lookup;
use crate::keeper::retention::Retention;
use crate::link::LOCAL;
use crate::machine::Output;
use crate::streams::feed::Feed;
use crate::transfer::{Leg, Order, Outcome, Owner, Proven};
use crate::window::Window;
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Reading, Work};
use crate::wire::proof::{Proof, SharedKey, Subject};

/// How far a message's time may be ahead of a keeper's clock, and how far behind.
const MAX_BEHIND: Duration = Duration::from_secs(24 * 3600);
/// Record bytes that may wait for the disk.
const MAX_UNSYNCED: usize = 32 << 20;
/// Origins slow down well before this, unless they are too many.
const MAX_FEED_QUEUE: Duration = Duration::from_millis(400);

pub struct Keeper {
    pub replica: Replica,
    pub condition: Condition,
    pub arrivals: ArrivalClock,
    pub retention: Retention,
    pub inspections: Inspections,
    /// The fellows whose challenges are with the disk.
    pub challengers: base::Set<base::NodeId>,
    pub lookups: Window<Lookup>,
    pub feeds: Map<TopicId, Feed>,
    /// It has left the directory on purpose, so it does not join again.
    pub leaving: bool,
    /// No span has become ready since this time.
    pub changed: Instant,
    writes: VecDeque<Write>,
    unsynced_bytes: usize,
    depth: Depth,
    backlog: Backlog<Task>,
    /// The bundles among `writes`, in order, and how each has fared so far.
    duties: VecDeque<(Duty, Result<(), Refusal>)>,
}

/// A leg whose lock we could open.
#[derive(Clone, Copy)]
pub struct Duty {
    pub owner: Owner,
    pub leg: Leg,
    pub key: SharedKey,
    proof: Proof,
    /// When a write began, by the arrival clock.
    arrived: Stamp,
    pub view: View,
    pub access: Access,
    since: Instant,
    /// The queue that its work will join.
    queued: Duration,
}

/// Work for the disk.
enum Task {
    Publish(Duty, Bundle),
    /// It had been at its source for `age` at the time `seen`.
    Copy {
        record: Record,
        age: Duration,
        seen: Instant,
        stored_at: Stamp,
    },
}

/// An append that is not yet on disk.
struct Write {
    record: Record,
    /// The record's, whose bytes will have left the cache.
    topic: TopicId,
    arrived: Stamp,
    cause: Cause,
    since: Instant,
    /// The bytes that were unsynced then.
    ahead: usize,
}

enum Cause {
    /// `last`: it ends its bundle.
    Publish {
        last: bool,
    },
    Copy,
}

impl Keeper {
    pub fn new(
        now: Now,
        replica: Replica,
        condition: Condition,
        retention: Duration,
        saved: Option<Vec<u8>>,
        seed: u64,
    ) -> Self {
        Self {
            replica,
            condition,
            arrivals: ArrivalClock::new(now.instant, condition.last_arrival),
            retention: Retention::new(now, retention, condition.last_stored, saved.as_deref()),
            inspections: Inspections::new(now.instant, seed),
            challengers: <_>::default(),
            lookups: Window::default(),
            feeds: Map::default(),
            leaving: false,
            changed: now.instant,
            writes: VecDeque::new(),
            unsynced_bytes: 0,
            depth: Depth::default(),
            backlog: Backlog::new(),
            duties: VecDeque::new(),
        }
    }

    /// The latest mark that we can give. It must be on some disk, or the keepers could start again
    /// behind it. If we have been idle, the one that a fellow has `reached` will do.
    pub fn mark(&self, now: Instant, reached: Stamp) -> Stamp {
        let next = self.writes.iter().find(|write| Came::of(write.arrived) != Came::Backdated);
        let next = next.map_or(self.arrivals.read(now), |write| write.arrived);
        let settled = reached.min(next - Duration::from_micros(1));
        self.arrivals.durable.max(if reached - next < ARRIVAL_SPREAD { settled } else { Stamp(0) })
    }

    fn begin(&mut self, now: Now, task: Task, out: &mut Vec<Output>) {
        match task {
            Task::Publish(mut duty, bundle) => {
                duty.arrived = self.arrivals.read(now.instant);
                self.duties.push_back((duty, Ok(())));
                for (count, record) in (1..).zip(bundle.iter().cloned()) {
                    let arrived = self.arrivals.for_publish(now.instant);
                    let stored_at = self.retention.stamp(now, record.sent_at());
                    let append = Append { record, arrived, stored_at, copy: false };
                    let cause = Cause::Publish { last: count == bundle.len() };
                    out.push(self.write(now.instant, append, cause));
                }
            }
            Task::Copy { record, age, seen, stored_at } => {
                let age = age.saturating_add(now.instant - seen);
                let arrived = self.arrivals.for_copy(now.instant, age);
                let stored_at = self.retention.stamp_copy(now, record.sent_at(), stored_at);
                let append = Append { record, arrived, stored_at, copy: true };
                out.push(self.write(now.instant, append, Cause::Copy));
            }
        }
    }

    fn write(&mut self, since: Instant, append: Append, cause: Cause) -> Output {
        let (record, arrived, ahead) = (append.record.clone(), append.arrived, self.unsynced_bytes);
        self.unsynced_bytes += record.bytes().len();
        self.writes.push_back(Write {
            topic: record.topic(),
            record,
            arrived,
            cause,
            since,
            ahead,
        });
        Output::Append(append)
    }

    /// Begins as much of the backlog as the disk has room for.
    fn release(&mut self, now: Now, out: &mut Vec<Output>) {
        while self.depth.has_room(self.unsynced_bytes)
            && let Some(task) = self.backlog.pop()
        {
            self.begin(now, task, out);
        }
    }

    /// Stores a record from a fellow keeper, where it arrived `age` ago.
    pub fn copy(
        &mut self,
        now: Now,
        record: Record,
        age: Duration,
        stored_at: Stamp,
        out: &mut Vec<Output>,
    ) {
        let bytes = record.bytes().len();
        let task = Task::Copy { record, age, seen: now.instant, stored_at };
        let line = Line { class: Standing::Contributor.rank(), party: Party::Repair };
        self.backlog.push(now.instant, line, bytes, task);
        self.release(now, out);
    }
}

impl Core {
    /// Does the leg of `order` that names this node.
    pub(crate) fn serve(&mut self, order: Order, leg: Leg) {
        let result = self.accept(order, leg).and_then(|duty| match order.work {
            Work::Store(bundle) => self.store(duty, bundle),
            Work::Read(read) => self.look_up(duty, read),
        });
        if let Err(reason) = result {
            self.fail(order.owner, LOCAL, 1 << leg.slot, reason);
        }
    }

    fn accept(&mut self, order: Order, leg: Leg) -> Result<Duty, Refusal> {
        let Order { owner, attempt, work } = order;
        let admitted = |access| self.keeps(access, work.topic(), attempt.view).map(|()| access);
        let access = match work {
            Work::Store(_) => admitted(Access::Write),
            Work::Read(_) => admitted(Access::Read).or_else(|_| admitted(Access::Incomplete)),
        }?;
        let key = self.keys.get(&self.identity, &work.origin()).ok_or(Refusal::Invalid)?;
        let proof = key.proof(Subject::of(work), leg.keeper, attempt);
        if proof.lock() != leg.lock {
            return Err(Refusal::Invalid);
        }
        Ok(Duty {
            owner,
            leg,
            key,
            proof,
            arrived: Stamp(0),
            view: attempt.view,
            access,
            since: self.now.instant,
            queued: Duration::ZERO,
        })
    }

    /// Whether this node is a caught-up keeper of `topic` under `view`.
    pub(crate) fn keeps(&self, access: Access, topic: TopicId, view: View) -> Result<(), Refusal> {
        self.keeper.as_ref().ok_or(Refusal::StaleView)?.replica.admits(access, topic.prefix(), view)
    }

    fn store(&mut self, mut duty: Duty, bundle: &Bundle) -> Result<(), Refusal> {
        duty.queued = self.feed_queue(bundle[0].topic());
        let Now { instant, wall } = self.now;
        let keeper = self.keeper.as_mut().ok_or(Refusal::StaleView)?;
        for record in bundle.iter() {
            keeper.replica.admits(duty.access, record.topic().prefix(), duty.view)?;
            if !(wall - MAX_BEHIND..=wall + MAX_AHEAD).contains(&record.sent_at()) {
                return Err(Refusal::BadClock);
            }
            if keeper.condition.crowding == Some(record.topic()) {
                return Err(Refusal::Full);
            }
        }
        if !keeper.replica.may_stamp(
            instant,
            bundle[0].topic().prefix(),
            keeper.arrivals.read(instant),
        ) {
            return Err(Refusal::CatchingUp);
        }
        if keeper.unsynced_bytes + keeper.backlog.bytes() >= MAX_UNSYNCED
            || duty.queued > MAX_FEED_QUEUE
        {
            return Err(Refusal::Overloaded);
        }
        if keeper.depth.has_room(keeper.unsynced_bytes) {
            keeper.begin(self.now, Task::Publish(duty, bundle.clone()), &mut self.out);
            return Ok(());
        }
        let link = duty.owner.link();
        let standing = self.links.open.get(&link).map(|link| self.ledger.standing(link.account));
        let party = match (self.transfer.lane(bundle[0].topic()), duty.owner.lane()) {
            (Lane::Hot, _) => Party::HotTopics,
            (_, Some(Lane::Hot)) => Party::Burst(link),
            _ => Party::Peer(link),
        };
        let line = Line { class: standing.unwrap_or(Standing::Contributor).rank(), party };
        if keeper.backlog.is_long(instant, line, &keeper.depth) {
            return Err(Refusal::Overloaded);
        }
        keeper.backlog.push(instant, line, bundle.bytes(), Task::Publish(duty, bundle.clone()));
        Ok(())
    }

    pub(crate) fn expire_backlog(&mut self) {
        let Some(keeper) = &mut self.keeper else { return };
        for task in keeper.backlog.expire(self.now.instant) {
            if let Task::Publish(Duty { owner, leg, .. }, _) = task {
                self.fail(owner, LOCAL, 1 << leg.slot, Refusal::Overloaded);
            }
        }
    }

    pub(crate) fn on_appended(&mut self, count: usize, result: Result<Stamp, StoreError>) {
        let Some(keeper) = &mut self.keeper else { return };
        if let Some(last) = keeper.writes.iter().take(count).next_back() {
            let (own, took) = (last.record.bytes().len(), self.now.instant - last.since);
            keeper.depth.on_synced(last.ahead, own, took);
            keeper.backlog.on_synced();
        }
        let mut copies = 0;
        for _ in 0..count {
            let Some(keeper) = &mut self.keeper else { return };
            let Some(Write { record, topic, arrived, cause, .. }) = keeper.writes.pop_front()
            else {
                break;
            };
            keeper.unsynced_bytes -= record.bytes().len();
            if let Ok(logged) = result {
                // A repeat writes nothing, and a restart must not fall behind what we have claimed.
                keeper.arrivals.durable = keeper.arrivals.durable.max(arrived.min(logged));
                self.counters.copies_stored += 1;
                if Came::of(arrived) != Came::Backdated {
                    self.feed(topic, &record, arrived);
                }
            }
            match cause {
                Cause::Publish { last } => self.on_written(topic, last, &result),
                Cause::Copy => copies += 1,
            }
        }
        let Some(keeper) = &mut self.keeper else { return };
        if copies > 0 {
            keeper.replica.copied(self.now, copies, result.map(drop));
        }
        keeper.release(self.now, &mut self.out);
    }

    /// A bundle is proven only if every one of its records is on disk under the same view.
    fn on_written(&mut self, topic: TopicId, last: bool, result: &Result<Stamp, StoreError>) {
        let Some(Keeper { replica, duties, .. }) = self.keeper.as_deref_mut() else { return };
        let (duty, so_far) = duties.front_mut().expect("each publish has a duty");
        let this = replica
            .admits(duty.access, topic.prefix(), duty.view)
            .and(result.clone().map(drop).map_err(refusal_for));
        *so_far = so_far.and(this);
        if let Some((duty, result)) = duties.pop_front_if(|_| last) {
            self.prove(duty, topic, result.map(|()| None));
        }
    }

    /// Gives the proof of a read, unless the view was fenced while the disk worked.
    pub(crate) fn finish(
        &mut self,
        duty: Duty,
        topic: TopicId,
        result: Result<Option<Box<Reading>>, StoreError>,
    ) {
        self.prove(
            duty,
            topic,
            self.keeps(duty.access, topic, duty.view).and(result.map_err(refusal_for)),
        );
    }

    fn prove(&mut self, duty: Duty, topic: TopicId, result: Result<Option<Box<Reading>>, Refusal>) {
        let Duty { owner, leg, proof, since, queued, .. } = duty;
        match result {
            Ok(reading) => {
                let replica = &self.keeper.as_ref().expect("only a keeper has duties").replica;
                let terms = replica.terms(duty.access, topic.prefix());
                let proof = duty.key.dated(proof, duty.arrived, terms);
                let proven = Proven { leg, proof, reading, asked: since, queued, relays: 0 };
                self.transfer.finish(Outcome { owner, via: LOCAL, result: Ok(proven) });
            }
            Err(reason) => self.fail(owner, LOCAL, 1 << leg.slot, reason),
        }
    }
}

fn refusal_for(error: StoreError) -> Refusal {
    match error {
        StoreError::Full => Refusal::Full,
        StoreError::Damaged => Refusal::CatchingUp,
        StoreError::Io(_) => Refusal::Unreachable,
    }
}
