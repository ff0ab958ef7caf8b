//! The way of publishes and copies to the disk, and their arrivals.
//!
//! Appends finish in the order in which they began, and new arrivals rise in that order too. So the
//! oldest unfinished one bounds the mark that a keeper can give.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Now, Record, Refusal, Stamp};
use ledger::Standing;
use replica::Occasion;
use store::{Added, Append, StoreError, Synced};

use super::Duty;
use super::arrival::ArrivalClock;
use super::backlog::{Backlog, Depth, GIVEN_UP, Line, Party};
use super::retention::Retention;
use super::stall::Stall;
use crate::api::RETENTION;
use crate::wire::arrival::{ARRIVAL_SPREAD, Came};
use crate::wire::bundle::Bundle;

/// Record bytes that may wait for the disk.
const MAX_UNSYNCED: usize = 32 << 20;

/// The requests that were [given up](GIVEN_UP) while the process was paused have been read by then.
const WAKING: Duration = Duration::from_millis(250);

/// The end of the time that messages are `kept`, in which keepers can differ on whether one has expired.
/// Their clocks and a retry each move its date by up to half an hour.
fn dusk(kept: Duration) -> Duration {
    (kept / 64).max(Duration::from_secs(3600)).min(kept / 2)
}

pub struct Writes {
    clock: ArrivalClock,
    /// The highest arrival that is on disk.
    durable: Stamp,
    backlog: Backlog<Task>,
    /// Copies that wait until the first of them can be dated.
    undated: VecDeque<Task>,
    depth: Depth,
    /// When the last sync ended.
    synced: Instant,
    stall: Stall,
    /// The last tick, and until when it is still waking from a long pause.
    ticked: Instant,
    waking: Instant,
    /// Begun, and not yet handed to the shell.
    appends: VecDeque<Append>,
    /// Begun, and not yet taken by [`Self::take_finished`].
    writes: VecDeque<Write>,
    unsynced_bytes: usize,
    /// The bundles among `writes`, in order.
    duties: VecDeque<Duty>,
    /// How many of the first `writes` have ended in each way.
    ended: VecDeque<(usize, Result<Synced, StoreError>)>,
}

enum Task {
    Publish(Duty, Bundle),
    /// It had been at its source for `age` at the time `seen`.
    Copy {
        record: Record,
        age: Duration,
        seen: Instant,
        stored_at: Stamp,
        latest: Stamp,
        occasion: Occasion,
    },
}

struct Write {
    record: Record,
    arrived: Stamp,
    /// For a publish: whether it ends its bundle.
    last: Option<bool>,
    since: Instant,
    /// The bytes that were unsynced then.
    ahead: usize,
}

/// An append that has ended.
pub struct Finished {
    pub record: Record,
    pub arrived: Stamp,
    pub result: Result<Added, StoreError>,
    pub cause: Cause,
}

#[expect(clippy::large_enum_variant, reason = "it is never kept")]
pub enum Cause {
    Copy,
    /// `last`: it ends its bundle.
    Publish {
        duty: Duty,
        last: bool,
    },
}

impl Writes {
    pub fn new(now: Instant, last_arrival: Stamp) -> Self {
        Self {
            clock: ArrivalClock::new(now, last_arrival),
            durable: last_arrival,
            backlog: Backlog::new(),
            undated: VecDeque::new(),
            depth: Depth::default(),
            synced: now,
            stall: Stall::default(),
            ticked: now,
            waking: now,
            appends: VecDeque::new(),
            writes: VecDeque::new(),
            unsynced_bytes: 0,
            duties: VecDeque::new(),
            ended: VecDeque::new(),
        }
    }

    pub fn clock(&self, now: Instant) -> Stamp {
        self.clock.read(now)
    }

    pub fn durable(&self) -> Stamp {
        self.durable
    }

    /// Whether `record` is on its way to the disk.
    pub fn is_writing(&self, record: &Record) -> bool {
        let is_it = |other: &Record| other.key() == record.key();
        self.writes.iter().any(|write| is_it(&write.record))
            || self.backlog.iter().any(|task| match task {
                Task::Publish(_, bundle) => bundle.iter().any(is_it),
                Task::Copy { record, .. } => is_it(record),
            })
    }

    /// Moves the arrival clock up to `floor`, if it is behind.
    pub fn raise(&mut self, now: Instant, floor: Stamp) {
        self.clock.raise(now, floor);
    }

    /// The latest mark that we can give. It must be on some disk, or the keepers could start again
    /// behind it. If we have been idle, the one that a fellow has `reached` will do.
    pub fn mark(&self, now: Instant, reached: Stamp) -> Stamp {
        let next = self.writes.iter().find(|write| Came::of(write.arrived) != Came::Backdated);
        let next = next.map_or(self.clock.read(now), |write| write.arrived);
        let settled = reached.min(next - Duration::from_micros(1));
        self.durable.max(if reached - next < ARRIVAL_SPREAD { settled } else { Stamp(0) })
    }

    /// `line` is asked for only if the disk is busy.
    pub fn publish(
        &mut self,
        now: Now,
        retention: &Retention,
        (duty, bundle): (Duty, &Bundle),
        line: impl FnOnce() -> Line,
    ) -> Result<(), Refusal> {
        if now.instant - self.ticked > GIVEN_UP || now.instant < self.waking {
            return Err(Refusal::CatchingUp);
        }
        if self.unsynced_bytes + self.backlog.bytes() >= MAX_UNSYNCED {
            return Err(Refusal::Overloaded);
        }
        if self.depth.has_room(self.unsynced_bytes) {
            self.begin_publish(now, retention, duty, bundle);
            return Ok(());
        }
        let line = line();
        if self.backlog.is_long(now.instant, line, &self.depth) {
            return Err(Refusal::Overloaded);
        }
        self.backlog.push(now.instant, line, bundle.bytes(), Task::Publish(duty, bundle.clone()));
        Ok(())
    }

    /// Stores a record from a fellow keeper, where it arrived `age` ago. It is dated back no further
    /// than its `latest` arrival at any of them.
    pub fn copy(
        &mut self,
        now: Now,
        retention: &Retention,
        record: Record,
        (age, latest): (Duration, Stamp),
        stored_at: Stamp,
        occasion: Occasion,
    ) {
        self.undated.push_back(Task::Copy {
            record,
            age,
            seen: now.instant,
            stored_at,
            latest,
            occasion,
        });
        self.admit_copies(now, retention);
    }

    pub fn tick(&mut self, now: Now, retention: &Retention) {
        if now.instant - std::mem::replace(&mut self.ticked, now.instant) > GIVEN_UP {
            self.waking = now.instant + WAKING;
        }
        self.stall.tick(!self.writes.is_empty());
        self.admit_copies(now, retention);
    }

    /// Whether the disk has long left an append unfinished.
    pub fn is_hung(&self) -> bool {
        self.stall.is_long()
    }

    fn admit_copies(&mut self, now: Now, retention: &Retention) {
        let line = Line { class: Standing::Contributor.rank(), party: Party::Repair };
        while let Some(Task::Copy { record, stored_at, occasion, .. }) = self.undated.front() {
            let date = record.sent_at().max(*stored_at - retention.head_start(record.topic()));
            let can_judge = *occasion != Occasion::News || retention.kept(now).is_some();
            if !can_judge || !retention.can_date(now, self.clock.read(now.instant), date) {
                break;
            }
            let bytes = record.bytes().len();
            let task = self.undated.pop_front().expect("it was just seen");
            self.backlog.push(now.instant, line, bytes, task);
        }
        self.release(now, retention);
    }

    /// Takes out the publishes that have waited too long, for the caller to refuse.
    pub fn take_overdue(&mut self, now: Instant) -> impl Iterator<Item = Duty> + use<> {
        debug_assert_eq!(
            self.unsynced_bytes,
            self.writes.iter().map(|it| it.record.bytes().len()).sum::<usize>()
        );
        debug_assert_eq!(
            self.duties.len(),
            self.writes.iter().filter(|it| it.last == Some(true)).count()
        );
        debug_assert!(
            self.backlog.bytes() == 0 || !self.writes.is_empty(),
            "the disk idles beside a backlog"
        );
        self.backlog.expire(now).into_iter().filter_map(|task| match task {
            Task::Publish(duty, _) => Some(duty),
            Task::Copy { .. } => None,
        })
    }

    pub fn take_append(&mut self) -> Option<Append> {
        self.appends.pop_front()
    }

    /// The oldest `count` unfinished appends have ended.
    pub fn on_appended(&mut self, now: Instant, count: usize, result: Result<Synced, StoreError>) {
        let before: usize = self.ended.iter().map(|it| it.0).sum();
        let count = count.min(self.writes.len() - before);
        let Some(last) = count.checked_sub(1).map(|at| &self.writes[before + at]) else { return };
        self.depth.on_synced(last.ahead, last.record.bytes().len(), now - last.since);
        let bytes = self.writes.range(before..before + count).map(|it| it.record.bytes().len());
        let began = std::mem::replace(&mut self.synced, now).max(self.writes[before].since);
        self.depth.on_group(count, bytes.sum(), now - began);
        self.backlog.on_synced();
        self.stall.on_progress();
        self.ended.push_back((count, result));
    }

    /// One at a time, so that no mark passes a message which the caller has yet to announce.
    pub fn take_finished(&mut self, now: Now, retention: &Retention) -> Option<Finished> {
        let (left, result) = self.ended.front_mut()?;
        let outcome = |it: &Synced| (it.last_arrival, it.added[it.added.len() - *left]);
        let result = result.as_ref().map(outcome).map_err(Clone::clone);
        *left -= 1;
        let Write { record, arrived, last, .. } = self.writes.pop_front()?;
        self.unsynced_bytes -= record.bytes().len();
        if let Ok((logged, _)) = result {
            // A repeat writes nothing, and a restart must not fall behind what we have claimed.
            self.durable = self.durable.max(arrived.min(logged));
        }
        let cause = last.map_or(Cause::Copy, |last| {
            let duty = if last { self.duties.pop_front() } else { self.duties.front().copied() };
            Cause::Publish { duty: duty.expect("each publish has a duty"), last }
        });
        if self.ended.pop_front_if(|it| it.0 == 0).is_some() {
            self.release(now, retention);
        }
        Some(Finished { record, arrived, result: result.map(|it| it.1), cause })
    }

    /// Begins as much of the backlog as the disk has room for.
    fn release(&mut self, now: Now, retention: &Retention) {
        while self.depth.has_room(self.unsynced_bytes)
            && let Some(task) = self.backlog.pop()
        {
            match task {
                Task::Publish(duty, bundle) => self.begin_publish(now, retention, duty, &bundle),
                Task::Copy { record, stored_at, occasion: Occasion::Again(came), .. } => {
                    let arrived = self.clock.again(now.instant, came);
                    self.begin(
                        now.instant,
                        Append { record, arrived, stored_at, copy: false },
                        None,
                    );
                }
                Task::Copy { record, age, seen, stored_at, latest, occasion } => {
                    let age = age.saturating_add(now.instant - seen);
                    // Near the end of its time, most keepers may lack it because it has expired there.
                    let is_young =
                        || retention.kept(now).is_some_and(|kept| age < kept - dusk(kept));
                    let latest =
                        if occasion == Occasion::News && is_young() { Stamp::MAX } else { latest };
                    let clock = self.clock.read(now.instant);
                    let back = age.min(clock - latest) * u32::from(occasion != Occasion::Unsettled);
                    let arrived = self.clock.for_copy(now.instant, back);
                    let ahead = retention.head_start(record.topic());
                    // Its source may have only an earlier try.
                    let retried = Some(age.saturating_sub(clock - latest))
                        .filter(|it| latest < Stamp::MAX && *it > ARRIVAL_SPREAD);
                    // That try's date may also be older than its arrival there.
                    let by_us = || retention.latest(now) - (clock - latest) + ahead;
                    // A step of the arrival clock may lie in the gap.
                    let most = stored_at.max(retention.latest(now) + RETENTION + ahead);
                    let stored_at =
                        retried.map_or(stored_at, |gap| by_us().max(most.min(stored_at + gap)));
                    let stored_at = stored_at.max(retention.earliest(age) + ahead);
                    let stored_at =
                        retention.stamp_copy(now, clock, record.sent_at(), stored_at - ahead)
                            + ahead;
                    self.begin(
                        now.instant,
                        Append { record, arrived, stored_at, copy: occasion != Occasion::Retry },
                        None,
                    );
                }
            }
        }
    }

    fn begin_publish(&mut self, now: Now, retention: &Retention, mut duty: Duty, bundle: &Bundle) {
        duty.arrived = self.clock.read(now.instant);
        self.duties.push_back(duty);
        for (count, record) in (1..).zip(bundle.iter().cloned()) {
            // Its sender cannot know when it was carried, so a retry must arrive anew however soon it comes.
            let arrived = match bundle.is_carried() {
                true => self.clock.next(now.instant, Came::Copied),
                false => self.clock.next_try(now.instant, Came::Published, bundle.retry()),
            };
            let stored_at = retention.stamp(now, duty.arrived, record.sent_at())
                + retention.head_start(record.topic());
            // An import must not make a message outlive what came after it, such as its deletion.
            let stored_at =
                bundle.date().map_or(stored_at, |it| it.clamp(record.sent_at(), stored_at));
            let append = Append { record, arrived, stored_at, copy: bundle.is_carried() };
            self.begin(now.instant, append, Some(count == bundle.len()));
        }
    }

    fn begin(&mut self, since: Instant, append: Append, last: Option<bool>) {
        let (record, arrived, ahead) = (append.record.clone(), append.arrived, self.unsynced_bytes);
        self.unsynced_bytes += record.bytes().len();
        self.writes.push_back(Write { record, arrived, last, since, ahead });
        self.appends.push_back(append);
    }
}
