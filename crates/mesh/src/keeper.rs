//! A store's side of a request: check the lock, use the disk, and only then give the proof.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Now, Record, Refusal, Stamp, TopicId};
use ledger::{Lane, Standing};
use membership::View;
use replica::{Access, Replica};
use store::{Append, Condition, StoreError};

use crate::api::MAX_AHEAD;
use crate::arrival::{ArrivalClock, Came};
use crate::backlog::{Backlog, Depth, Line, Party};
use crate::core::Core;
use crate::feed::Feed;
use crate::forward::{Leg, Order, Outcome, Owner, Proven};
use crate::frame::{Reading, Work};
use crate::link::LOCAL;
use crate::lookup::Lookup;
use crate::machine::Output;
use crate::proof::{Proof, SharedKey, Subject};
use crate::window::Window;

/// How far a message's time may be ahead of a keeper's clock, and how far behind.
const MAX_BEHIND: Duration = Duration::from_secs(24 * 3600);
/// Record bytes that may wait for the disk.
const MAX_UNSYNCED: usize = 32 << 20;

pub struct Keeper {
    pub replica: Replica,
    pub condition: Condition,
    pub arrivals: ArrivalClock,
    pub lookups: Window<Lookup>,
    pub feeds: Map<TopicId, Feed>,
    /// It has left the directory on purpose, so it does not join again.
    pub leaving: bool,
    /// No span has become ready since this time.
    pub changed: Instant,
    writes: VecDeque<Write>,
    unsynced_bytes: usize,
    depth: Depth,
    backlog: Backlog<(Record, Cause)>,
}

/// A leg whose lock we could open.
#[derive(Clone, Copy)]
pub struct Duty {
    pub owner: Owner,
    pub leg: Leg,
    pub proof: Proof,
    pub view: View,
    access: Access,
    since: Instant,
}

/// An append that is not yet on disk.
struct Write {
    record: Record,
    arrived: Stamp,
    cause: Cause,
    since: Instant,
    /// The bytes that were unsynced then.
    ahead: usize,
}

enum Cause {
    Publish(Duty),
    /// It had been at its source for `age` at the time `seen`.
    Copy {
        age: Duration,
        seen: Instant,
        stored_at: Stamp,
    },
}

impl Keeper {
    pub fn new(now: Now, replica: Replica, condition: Condition) -> Self {
        Self {
            replica,
            condition,
            arrivals: ArrivalClock::new(now.instant, condition.last_arrival),
            lookups: Window::default(),
            feeds: Map::default(),
            leaving: false,
            changed: now.instant,
            writes: VecDeque::new(),
            unsynced_bytes: 0,
            depth: Depth::default(),
            backlog: Backlog::new(),
        }
    }

    fn write(&mut self, now: Now, record: Record, cause: Cause) -> Output {
        let (arrived, stored_at, copy) = match cause {
            Cause::Publish(_) => (self.arrivals.for_publish(now.instant), now.wall, false),
            Cause::Copy { age, seen, stored_at } => {
                let age = age.saturating_add(now.instant - seen);
                (self.arrivals.for_copy(now.instant, age), stored_at, true)
            }
        };
        let ahead = self.unsynced_bytes;
        self.unsynced_bytes += record.bytes().len();
        let since = now.instant;
        self.writes.push_back(Write { record: record.clone(), arrived, cause, since, ahead });
        Output::Append(Append { record, arrived, stored_at, copy })
    }

    /// The next write of the backlog, if the disk has room for it.
    fn release(&mut self, now: Now) -> Option<Output> {
        let room = self.depth.has_room(self.unsynced_bytes);
        let (record, cause) = room.then(|| self.backlog.pop())??;
        Some(self.write(now, record, cause))
    }

    /// Stores a record from a fellow keeper, where it arrived `age` ago.
    pub fn copy(
        &mut self,
        now: Now,
        record: Record,
        age: Duration,
        stored_at: Stamp,
    ) -> Option<Output> {
        let cause = Cause::Copy { age, seen: now.instant, stored_at };
        let line = Line { class: Standing::Contributor.rank(), party: Party::Repair };
        self.backlog.push(now.instant, line, record.bytes().len(), (record, cause));
        self.release(now)
    }
}

impl Core {
    /// Does the leg of `order` that names this node.
    pub(crate) fn serve(&mut self, order: Order, leg: Leg) {
        let result = self.accept(order, leg).and_then(|(duty, key)| match order.work {
            Work::Store(record) => self.store(duty, record),
            Work::Read(read) => self.look_up(duty, key, read),
        });
        if let Err(reason) = result {
            self.fail(order.owner, LOCAL, 1 << leg.slot, reason);
        }
    }

    fn accept(&mut self, order: Order, leg: Leg) -> Result<(Duty, SharedKey), Refusal> {
        let Order { owner, attempt, work } = order;
        let access = if matches!(work, Work::Store(_)) { Access::Write } else { Access::Read };
        self.keeps(access, work.topic(), attempt.view)?;
        let key = self.keys.get(&self.identity, &work.origin()).ok_or(Refusal::Invalid)?;
        let proof = key.proof(Subject::of(work), leg.keeper, attempt);
        if proof.lock() != leg.lock {
            return Err(Refusal::Invalid);
        }
        Ok((Duty { owner, leg, proof, view: attempt.view, access, since: self.now.instant }, key))
    }

    /// Whether this node is a caught-up keeper of `topic` under `view`.
    pub(crate) fn keeps(&self, access: Access, topic: TopicId, view: View) -> Result<(), Refusal> {
        self.keeper.as_ref().ok_or(Refusal::StaleView)?.replica.admits(access, topic.prefix(), view)
    }

    fn store(&mut self, duty: Duty, record: &Record) -> Result<(), Refusal> {
        let Now { instant, wall } = self.now;
        let keeper = self.keeper.as_mut().ok_or(Refusal::StaleView)?;
        if !(wall - MAX_BEHIND..=wall + MAX_AHEAD).contains(&record.sent_at()) {
            return Err(Refusal::BadClock);
        }
        if keeper.condition.crowding == Some(record.topic()) {
            return Err(Refusal::Full);
        }
        if keeper.unsynced_bytes + keeper.backlog.bytes() >= MAX_UNSYNCED {
            return Err(Refusal::Overloaded);
        }
        if keeper.depth.has_room(keeper.unsynced_bytes) {
            self.out.push(keeper.write(self.now, record.clone(), Cause::Publish(duty)));
            return Ok(());
        }
        let link = duty.owner.link();
        let standing = self.links.open.get(&link).map(|link| self.ledger.standing(link.account));
        let hot = self.heat.lane(record.topic()) == Lane::Hot;
        let line = Line {
            class: standing.unwrap_or(Standing::Contributor).rank(),
            party: if hot { Party::HotTopics } else { Party::Peer(link) },
        };
        if keeper.backlog.is_long(instant, line) {
            return Err(Refusal::Overloaded);
        }
        let write = (record.clone(), Cause::Publish(duty));
        keeper.backlog.push(instant, line, record.bytes().len(), write);
        Ok(())
    }

    pub(crate) fn expire_backlog(&mut self) {
        let Some(keeper) = &mut self.keeper else { return };
        for (_, cause) in keeper.backlog.expire(self.now.instant) {
            if let Cause::Publish(Duty { owner, leg, .. }) = cause {
                self.fail(owner, LOCAL, 1 << leg.slot, Refusal::Overloaded);
            }
        }
    }

    pub(crate) fn on_appended(&mut self, count: usize, result: Result<(), StoreError>) {
        let Some(keeper) = &mut self.keeper else { return };
        if let Some(last) = keeper.writes.iter().take(count).next_back() {
            keeper.depth.on_synced(last.ahead, self.now.instant - last.since);
            keeper.backlog.on_synced();
        }
        let mut copies = 0;
        for _ in 0..count {
            let Some(keeper) = &mut self.keeper else { return };
            let Some(Write { record, arrived, cause, .. }) = keeper.writes.pop_front() else {
                break;
            };
            keeper.unsynced_bytes -= record.bytes().len();
            if result.is_ok() {
                keeper.arrivals.durable = keeper.arrivals.durable.max(arrived);
                self.counters.copies_stored += 1;
                if Came::of(arrived) != Came::Backdated {
                    self.feed(&record, arrived);
                }
            }
            match cause {
                Cause::Publish(duty) => {
                    self.finish(duty, record.topic(), result.clone().map(|()| None))
                }
                Cause::Copy { .. } => copies += 1,
            }
        }
        let Some(keeper) = &mut self.keeper else { return };
        if copies > 0 {
            keeper.replica.copied(self.now, copies, result);
        }
        self.out.extend(std::iter::from_fn(|| keeper.release(self.now)));
    }

    /// Gives the proof, unless the view was fenced while the disk worked.
    pub(crate) fn finish(
        &mut self,
        duty: Duty,
        topic: TopicId,
        result: Result<Option<Box<Reading>>, StoreError>,
    ) {
        let Duty { owner, leg, proof, view, access, since } = duty;
        match self.keeps(access, topic, view).and(result.map_err(refusal_for)) {
            Ok(reading) => {
                let proven = Proven { leg, proof, reading, asked: since, relays: 0 };
                self.outcomes.push_back(Outcome { owner, via: LOCAL, result: Ok(proven) });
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
