//! A store's side of a request: check the lock, use the disk, and only then give the proof.
//!
//! A proof leaves only if the [`Replica`] admits the work both before the disk does it and after.
//! After any call that takes `&mut self`, drain [`Keeper::poll`].

mod answer;
mod arrival;
mod audit;
pub mod auditor;
mod backlog;
mod carried;
mod closings;
mod floors;
mod inspection;
mod legibility;
mod lineage;
mod readings;
mod retention;
mod serve;
pub mod stall;
mod untimely;
mod weights;
mod writes;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use base::{Identity, Instant, NodeId, Now, Record, Refusal, Span, Stamp, TopicId};
use membership::{Change, Credential, Directory, Gossip, Group, View};
use replica::{Access, Replica};
use store::{Answer, Append, Condition, DiskFault, Expired, Expiry, Query, StoreError, Synced};

use self::answer::Answering;
use self::closings::Closings;
use self::floors::Floors;
use self::inspection::Inspections;
use self::legibility::Legibility;
use self::lineage::Lineage;
use self::retention::Retention;
use self::serve::Duty;
pub use self::serve::Host;
use self::stall::Stall;
use self::weights::Weights;
pub use self::weights::{Alarm, chapter_limit};
use self::writes::Writes;
use crate::api::StoreStatus;
use crate::machine::StoreSetup;
use crate::slots::Slots;
use crate::transfer::{Served, Wrote};
use crate::wire::arrival::original;
use crate::wire::bundle::Bundle;
use crate::wire::frame::KeeperNote;

pub enum Action {
    /// Answered by [`Keeper::handle_appended`].
    Append(Append),
    /// Answered by [`Keeper::handle_answer`].
    Query {
        ticket: u64,
        query: Box<Query>,
    },
    Expire(Expiry),
    Spans(Option<Vec<Span>>),
    /// Replaces [`Saved::count`].
    SaveCount(Vec<u8>),
    /// Replaces [`Saved::lineage`].
    SaveLineage(Vec<u8>),
    /// Changes [`Saved::floors`].
    SaveFloors(floors::Save),
    Send(NodeId, KeeperNote),
    /// A leg that [`Keeper::serve`] took has ended.
    Served(Served),
    /// It comes before the leg's [`Action::Served`].
    Wrote(Wrote),
    /// A message is on disk. No mark has passed it yet.
    Stored {
        record: Record,
        arrived: Stamp,
    },
    /// A topic should go on in a new chapter.
    Alarm(Alarm),
    /// [`Keeper::has_chapters`] has become true of some topic.
    FirstPointer,
    /// The answer to [`Keeper::query`].
    Answered {
        caller: Caller,
        result: Result<Answer, StoreError>,
    },
    /// [`Keeper::convicts`] may have changed. With `blame`, the ledger should hear of it.
    Verdict {
        home: NodeId,
        blame: bool,
    },
    /// Any of the replica's, but for its queries and copies.
    Replica(Box<replica::Action>),
}

/// Another part that reads the log, with its ticket.
pub enum Caller {
    Streams(u64),
    Bells(u64),
}

/// What an earlier run saved.
#[derive(Default)]
pub struct Saved {
    pub replica: Option<Vec<u8>>,
    pub count: Option<Vec<u8>>,
    pub lineage: Option<Vec<u8>>,
    pub floors: Vec<(Vec<u8>, Vec<u8>)>,
}

pub struct Keeper {
    identity: Arc<Identity>,
    id: NodeId,
    replica: Replica,
    retention: Retention,
    floors: Floors,
    lineage: Lineage,
    inspections: Inspections,
    writes: Writes,
    weights: Weights,
    closings: Closings,
    /// The messages that it has taken from chapters while it was full.
    carried: base::Bucket,
    /// How the bundle that is now finishing has fared so far.
    so_far: Result<(), Refusal>,
    /// Copies that are on disk, of which the replica has yet to hear.
    copied: usize,
    /// Each with its span, if it asks what has expired.
    lookups: Slots<(Lookup, Option<Span>)>,
    condition: Condition,
    save_fault: Option<DiskFault>,
    /// How long that has lasted.
    unsaved: Stall,
    legibility: Legibility,
    /// It has left the directory on purpose, so it does not join again.
    leaving: bool,
    /// It stays out of the directory, since it would stop a group.
    too_small: bool,
    /// No span has become ready since this time.
    changed: Instant,
    /// The log has been given our spans since then.
    spans_given: bool,
    actions: VecDeque<Action>,
}

/// Whose query the disk is working on. The numbers are the asker's own tickets.
enum Lookup {
    Read(Box<Answering>),
    /// Whether we hold a record that we would not take now.
    Untimely(Box<(Duty, Bundle)>),
    Replica(u64),
    /// One of the replica's that has failed since this tick, to see whether it still does.
    Retry(u64),
    Inspections(inspection::Ticket),
    Caller(Caller),
}

impl Keeper {
    pub fn new(
        now: Now,
        setup: StoreSetup,
        identity: Arc<Identity>,
        directory: &Directory,
        saved: Saved,
        seed: u64,
    ) -> Self {
        let StoreSetup { condition, holdings, largest_chapter, retention, replica: config, intact } =
            setup;
        // One that has lost these values learns from its fellows what has expired, as a new one does.
        let has_past = saved.replica.is_some() || saved.count.is_some();
        let replica = replica::Setup {
            config,
            identity: identity.clone(),
            condition,
            saved: saved.replica,
            intact,
            seed,
        };
        let replica = Replica::new(replica, directory, now);
        let mut retention =
            Retention::new(now, retention, condition.last_stored, saved.count.as_deref());
        replica.left_off().into_iter().for_each(|clock| retention.resume(clock));
        let unnoted = if has_past { retention.expired_before() } else { Expired::default() };
        let floors = Floors::new(&saved.floors, unnoted);
        if saved.count.is_none() && floors.is_empty() {
            retention.claim_no_expiry();
        }
        Self {
            id: identity.id(),
            replica,
            retention,
            floors,
            lineage: Lineage::open(saved.lineage.as_deref()),
            inspections: Inspections::new(now.instant, identity.id(), !seed),
            writes: Writes::new(now.instant, condition.last_arrival),
            weights: Weights::new(now.instant, holdings, condition.last_stored, largest_chapter),
            closings: Closings::default(),
            carried: base::Bucket::default(),
            so_far: Ok(()),
            copied: 0,
            lookups: Slots::default(),
            condition,
            save_fault: None,
            unsaved: Stall::default(),
            legibility: Legibility::default(),
            leaving: false,
            too_small: false,
            changed: now.instant,
            spans_given: false,
            actions: VecDeque::new(),
            identity,
        }
    }

    pub fn poll(&mut self, now: Now) -> Option<Action> {
        loop {
            if let Some(floors) = self.floors.take_save() {
                return Some(Action::SaveFloors(floors));
            } else if let Some(action) = self.actions.pop_front() {
                return Some(action);
            } else if let Some(append) = self.writes.take_append() {
                return Some(Action::Append(append));
            } else if let Some(finished) = self.writes.take_finished(now, &self.retention) {
                self.on_finished(now, finished);
            } else if self.copied > 0 {
                self.report_copies(now);
            } else if let Some(action) = self.replica.poll() {
                self.for_replica(now, action);
            } else {
                match self.inspections.poll()? {
                    inspection::Action::Query(ticket, query) => {
                        self.look_up(Lookup::Inspections(ticket), query)
                    }
                    inspection::Action::Send(peer, note) => return Some(Action::Send(peer, note)),
                    inspection::Action::Verdict { home, blame } => {
                        return Some(Action::Verdict { home, blame });
                    }
                }
            }
        }
    }

    /// Call about twice a second.
    pub fn tick(&mut self, now: Now) {
        for duty in self.writes.take_overdue(now.instant) {
            self.refuse(duty.owner, duty.leg, Refusal::Overloaded);
        }
        self.reckon(now);
        self.writes.tick(now, &self.retention);
        self.unsaved.tick(self.save_fault.is_some());
        if let Some((query, since)) = self.legibility.tick() {
            self.look_up(Lookup::Retry(since), query);
        }
        self.replica.set_failed(self.has_failed());
        if !self.spans_given
            && let Some(spans) = self.replica.spans()
        {
            self.spans_given = true;
            self.actions.push_back(Action::Spans(Some(spans)));
        }
        self.weights.expire(now.instant, self.retention.expiry());
        self.actions.extend(self.retention.take_save(now.instant).map(Action::SaveCount));
        self.inspections.tick(now.instant, self.retention.owed(now), &self.replica);
        self.follow_clock(now.instant);
        let (clock, durable) = (self.writes.clock(now.instant), self.writes.durable());
        self.retention.note_clock(now.instant, clock, self.replica.shares_clock());
        if let Some(present) =
            self.retention.present(now, clock).filter(|_| self.replica.shares_clock())
        {
            self.floors.limit(present);
        }
        self.replica.tick(now, replica::Arrival { clock, durable });
    }

    /// Call at each tick and each new `directory`, once the replica has had that.
    pub fn note_groups(&mut self, now: Instant, directory: &Directory) {
        let is_ready = |it: &Group| {
            let position = it.span.first;
            self.replica.ready_since(position).is_some()
                && self.replica.keepers(position) == &it.keepers[..]
        };
        // An old disk has missed any number of groups.
        let known =
            directory.groups_of(&self.id).filter(|it| is_ready(it) || !self.replica.lacks_past());
        let spans = known.map(|it| (it.span, is_ready(it).then_some(&it.keepers[..])));
        let clock = self.writes.clock(now).max(self.replica.arrival_floor());
        self.actions.extend(self.lineage.follow(clock, spans).map(Action::SaveLineage));
    }

    /// Works out what has expired, among the fellows that it has now.
    fn reckon(&mut self, now: Now) {
        let asked = self.retention.tick(now, self.replica.wanted());
        self.actions.push_back(Action::Expire(self.retention.expiry()));
        let ask = |peer| Action::Send(peer, KeeperNote::AskTime(now.instant));
        self.actions.extend(asked.into_iter().map(ask));
    }

    /// For the inputs that only the replica takes.
    pub fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn handle_link_up(&mut self, now: Now, peer: NodeId) {
        self.replica.link_up(now, peer);
        self.retention.link_up(peer);
    }

    pub fn handle_replica_note(&mut self, now: Now, peer: NodeId, note: replica::Note) {
        self.replica.on_note(now, peer, note);
        if self.replica.lacks_past() {
            self.retention.on_loss();
        }
        self.follow_clock(now.instant);
    }

    /// `peer` must be a store.
    pub fn handle_note(&mut self, now: Now, peer: NodeId, note: KeeperNote) {
        match note {
            KeeperNote::AskTime(asked) => {
                let answer = KeeperNote::Time(asked, self.retention.reckoning(now));
                self.actions.push_back(Action::Send(peer, answer));
            }
            KeeperNote::Time(asked, it) => {
                self.retention.on_reckoning(now.instant, peer, asked, it)
            }
            KeeperNote::Challenge { entry, nonce } => {
                self.inspections.on_challenge(peer, entry, nonce, &self.replica)
            }
            KeeperNote::Shown(digest) => self.inspections.on_shown(peer, digest, &self.replica),
            KeeperNote::Inspect(record) => {
                self.replica.pick_up(now, peer, inspection::entry_of(&record));
                self.inspections.on_lead(peer, record, &self.replica)
            }
        }
    }

    pub fn handle_condition(&mut self, now: Now, condition: Condition) {
        self.condition = condition;
        self.replica.set_condition(now, condition);
    }

    pub fn handle_appended(
        &mut self,
        now: Instant,
        count: usize,
        result: Result<Synced, StoreError>,
    ) {
        self.writes.on_appended(now, count, result);
    }

    pub fn handle_answer(&mut self, now: Now, ticket: u64, mut result: Result<Answer, StoreError>) {
        if result == Err(StoreError::Damaged) {
            self.replica.damaged(now);
        }
        self.legibility.on_answered(ticket, matches!(result, Err(StoreError::Io(_))));
        let (mut lookup, span) = self.lookups.remove(ticket).unzip();
        if let (Ok(Answer::Expired(outline)), Some(span)) = (&mut result, span.flatten()) {
            *outline = outline.with(span, self.floors.within(span));
            if let Some(Lookup::Read(read)) = &mut lookup {
                read.inherit(outline.total(), Expired::of(self.floors.within(span).map(|it| it.1)));
            }
        }
        match lookup {
            Some(Lookup::Read(read)) => self.on_read(read, result),
            Some(Lookup::Untimely(publish)) => self.on_untimely(now, *publish, result),
            Some(Lookup::Replica(ticket)) => {
                match &mut result {
                    Ok(Answer::Records { records, .. }) => {
                        records.iter_mut().for_each(|it| it.arrived = original(it.arrived))
                    }
                    Ok(Answer::Entries { entries, .. }) => {
                        entries.iter_mut().for_each(|it| it.1 = original(it.1))
                    }
                    _ => {}
                }
                self.replica.answered(now, ticket, result)
            }
            Some(Lookup::Inspections(ticket)) => {
                self.inspections.on_answer(ticket, result.ok(), &self.replica)
            }
            Some(Lookup::Caller(caller)) => {
                self.actions.push_back(Action::Answered { caller, result })
            }
            Some(Lookup::Retry(_)) | None => {}
        }
    }

    /// Reads the log for another part. Answered by [`Action::Answered`].
    pub fn query(&mut self, caller: Caller, query: Query) {
        self.look_up(Lookup::Caller(caller), query);
    }

    /// The arrival clock.
    pub fn clock(&self, now: Instant) -> Stamp {
        self.writes.clock(now)
    }

    /// A date that has surely come.
    pub fn today(&self) -> Stamp {
        self.retention.expiry().now
    }

    /// If it may answer for `topic` under `view`: the arrival since which it has been caught up, and
    /// the latest mark that it can give.
    pub fn log(&self, now: Instant, topic: TopicId, view: View) -> Result<(Stamp, Stamp), Refusal> {
        self.replica.admits(Access::Read, topic.prefix(), view)?;
        Ok((self.writes.clock(now) - (now - self.changed), self.mark(now, topic, Stamp(0))))
    }

    /// False only if this store has no pointer to a chapter of `topic`.
    pub fn has_chapters(&self, topic: TopicId) -> bool {
        self.weights.has_chapters(topic)
    }

    /// Has the spares take its place.
    pub fn leave(&mut self, now: Now) {
        self.leaving = true;
        self.replica.retire(now);
    }

    pub fn stop(&mut self, now: Now) {
        self.replica.stop(now, self.writes.clock(now.instant));
    }

    /// Keeps this store's word in the directory current. It has a `listing` to make only once it
    /// knows the directory, which may already list it.
    pub fn announce(
        &mut self,
        time: Now,
        gossip: &mut Gossip,
        listing: Option<(&Credential, &[SocketAddr])>,
        disk: Option<u64>,
    ) {
        let now = time.instant;
        if self.is_leaving() {
            if self.replica.report().drained && self.replica.propose(time, &Change::LEAVE) {
                gossip.leave(now);
            }
        } else if let Some((credential, all @ &[address, ..])) =
            listing.filter(|_| !self.has_failed())
        {
            let store = (self.id, credential, address);
            self.too_small = disk.is_some_and(|it| gossip.directory().is_too_small(store, it));
            if self.too_small {
                return;
            }
            if gossip.directory().ever_listed(&gossip.id()).is_none() {
                self.replica.found_unlisted();
            }
            gossip.join_at(now, credential.clone(), all, |it| self.replica.propose(time, it));
            disk.inspect(|&disk| gossip.offer(now, disk));
            // More than takers can fill, so that they cause no copying.
            let is_filling = self.condition.bytes > self.condition.max_bytes / 5;
            let growth = gossip.plan_growth(now, is_filling, || {
                // A group that changes can do without fewer of its keepers.
                let report = self.replica.report();
                report.not_ready.is_none() && report.missing.is_empty()
            });
            let growth = growth.filter(|it| self.replica.propose(time, it));
            growth.into_iter().for_each(|it| gossip.make(now, it));
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving
    }

    /// Whether this fellow has been found to discard messages.
    pub fn convicts(&self, home: &NodeId) -> bool {
        self.inspections.convicts(home)
    }

    /// Why the log takes no writes, if somebody must act.
    pub fn trouble(&self) -> Option<String> {
        let Condition { bytes, max_bytes, .. } = self.condition;
        let fault = self.disk_fault();
        let too_small = self.too_small.then(|| {
            "this store is under 1/32 of the usual size, and would leave some topics fewer than three larger keepers, so it is not listed; raise store.max_bytes, or run it as a relay".to_owned()
        });
        let illegible = self.legibility.is_lost().then(|| {
            "the log has failed to answer a read for 30 s; check its files' permissions, and see the kernel's log".to_owned()
        });
        fault.map(|fault| fault.to_string()).or(illegible).or(too_small).or_else(|| {
            (bytes > max_bytes).then(|| {
                format!("store.max_bytes is {max_bytes}, below the {bytes} bytes that are stored, so this store takes no more; raise it")
            })
        })
    }

    pub fn warning(&self) -> Option<String> {
        let (asked, kept) = (self.retention.setting(), self.retention.agreed());
        if let hindrance @ Some(_) = self.replica.hindrance() {
            hindrance
        } else if let count @ 1.. = self.condition.unreadable {
            Some(format!(
                "the disk fails to read {count} messages, so fellows are asked for them; see the kernel's log"
            ))
        } else if self.condition.full {
            Some("this store has used over 90% of store.max_bytes, and refuses publishes at 95%; raise it".into())
        } else if self.condition.crowding.is_some() {
            Some(
                "one topic has taken most of store.max_bytes, and its publishes are refused".into(),
            )
        } else {
            kept.filter(|kept| *kept != asked).map(|kept| {
                let [asked, kept] = [asked, kept].map(base::duration::format);
                format!("store.retention is {asked}, but this store's fellows make it {kept}")
            })
        }
    }

    /// While saves fail, the replica soon cannot let it take writes.
    pub fn handle_save_fault(&mut self, fault: Option<DiskFault>) {
        self.save_fault = fault;
    }

    pub fn disk_fault(&self) -> Option<DiskFault> {
        let hung = self.writes.is_hung().then_some(DiskFault::Hung);
        self.condition.fault.or(self.save_fault).or(hung)
    }

    pub fn status(&self) -> StoreStatus {
        StoreStatus {
            leaving: self.leaving,
            retention_seconds: self.retention.expiry().retention.as_secs(),
            retention_setting_seconds: self.retention.setting().as_secs(),
            log: self.condition,
            replica: self.replica.report(),
        }
    }

    /// Its fellows then take it for silent, so it must not answer their vote by listing itself again.
    fn has_failed(&self) -> bool {
        self.unsaved.is_long()
            || self.legibility.is_lost()
            || self.writes.is_hung()
            || self.save_fault == Some(DiskFault::Hung)
    }

    /// Our own clock will do for `reached` while the fellows share it.
    fn mark(&self, now: Instant, topic: TopicId, reached: Stamp) -> Stamp {
        let clock = self.writes.clock(now);
        let shared = self.replica.may_stamp(now, topic.prefix(), clock);
        self.writes.mark(now, if shared { clock } else { reached })
    }

    fn follow_clock(&mut self, now: Instant) {
        self.writes.raise(now, self.replica.arrival_floor());
    }

    fn look_up(&mut self, lookup: Lookup, query: Query) {
        let since = match lookup {
            Lookup::Replica(_) => Some(self.legibility.now()),
            Lookup::Retry(since) => Some(since),
            _ => None,
        };
        let span = if let Query::Expired(span) = query { Some(span) } else { None };
        let ticket = self.lookups.push((lookup, span));
        since.inspect(|&since| self.legibility.on_asked(ticket, query.clone(), since));
        self.actions.push_back(Action::Query { ticket, query: Box::new(query) });
    }

    fn for_replica(&mut self, now: Now, action: replica::Action) {
        match action {
            replica::Action::Query { ticket, query } => {
                self.look_up(Lookup::Replica(ticket), query)
            }
            replica::Action::Copy { record, age, stored_at, latest, occasion } => {
                self.writes.copy(now, &self.retention, record, (age, latest), stored_at, occasion)
            }
            replica::Action::Expired(span, outline) => self.floors.learn(span, &outline),
            other => {
                if matches!(other, replica::Action::Changed) {
                    self.changed = now.instant;
                    // A new fellow may lengthen the retention, and its copies can come before the next tick.
                    self.reckon(now);
                    self.follow_clock(now.instant);
                    if std::mem::take(&mut self.spans_given) {
                        self.actions.push_back(Action::Spans(None));
                    }
                }
                self.actions.push_back(Action::Replica(Box::new(other)));
            }
        }
    }
}

#[cfg(test)]
mod tests;
