//! One host's disk: the real message log on a disk in memory, and the small saved values.
//!
//! Both take time to sync, and group what waits meanwhile, as the real node does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use base::{Instant, MessageId, Stamp};
use mesh::Input;
use replica::Intact;
use store::{Answer, Append, Condition, MemoryDisk, Query, Store, StoreError};

use crate::agenda::{Event, Turn};

const SYNC_MICROS: Range<u64> = 500..4_000;
const READ_MICROS: Range<u64> = 50..300;
/// One query in this many takes as long as a sync.
const SLOW_READS: u8 = 16;
/// How soon a disk that hangs is looked at again.
const HANG_MICROS: Range<u64> = 50_000..100_000;
const UPKEEP: Duration = Duration::from_secs(1);
/// A power cut stops an append after fewer than this many writes and syncs.
const STEPS_IN_APPEND: u64 = 4;

/// What outlasts a process.
#[derive(Debug, Default)]
pub struct Disk {
    pub log: MemoryDisk,
    pub saved: BTreeMap<Vec<u8>, Vec<u8>>,
    /// It has been [marked](crate::World::mark_stopped), and no process has started since.
    pub stopped: bool,
}

impl Disk {
    /// A separate copy.
    pub fn snapshot(&self) -> Self {
        Self { log: self.log.snapshot(), saved: self.saved.clone(), stopped: self.stopped }
    }

    /// Every sound message in the log.
    pub fn messages(&self) -> Vec<MessageId> {
        let mut ids = Vec::new();
        store::list_ids(&self.log, |id| ids.push(id)).expect("a disk in memory can be read");
        ids
    }

    /// The same in full, each with its date.
    pub fn records(&self) -> Vec<(base::Record, Stamp)> {
        let mut records = Vec::new();
        store::list_records(&self.log, |record, date| records.push((record, date)))
            .expect("it is readable");
        records
    }
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Crash {
    Stop,
    Kill,
    PowerCut,
}

/// A query sees the log at some moment before its answer comes. These are the two extremes.
enum Pending {
    Answered(Result<Answer, StoreError>),
    Unread(Query),
}

/// The open log of a running store. Appends and queries do not wait for each other.
struct Log {
    store: Store,
    appends: Vec<Append>,
    /// How many of `appends` are being synced.
    syncing: usize,
    queries: Vec<(u64, Pending)>,
    reported: Condition,
}

#[derive(Default)]
pub(crate) struct Storage {
    pub disk: Disk,
    /// Saves take their time, and are then dropped.
    pub forgets: bool,
    /// No write ends while this is set.
    pub hangs: bool,
    /// The process has saved something, and the note of how far it came is still in memory.
    pub noted: bool,
    /// That note counts for nothing, if the process ends now.
    pub is_unsaved: bool,
    /// The arrival clock in that note, and when it was read.
    pub clock: Option<(Stamp, Instant)>,
    /// The log's last arrival, as long as the machine's memory has that.
    pub last_arrival: Stamp,
    log: Option<Box<Log>>,
    saves: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// How many of `saves` are being synced.
    syncing: usize,
}

impl Storage {
    /// What the last process left for one that starts `now`, and has `found` its log so.
    pub fn take_notes(&mut self, now: Instant, found: &Condition) -> Intact {
        let clock = self.clock.take().map(|(clock, at)| clock + (now - at));
        match (std::mem::take(&mut self.noted), std::mem::take(&mut self.disk.stopped)) {
            _ if found.last_arrival < self.last_arrival => Intact::Refuted,
            (_, true) => Intact::ByMarker,
            (true, false) => Intact::ByMemory { clock },
            (false, false) => Intact::Unknown,
        }
    }

    pub fn open_log(
        &mut self,
        turn: &mut Turn,
        config: store::Config,
        wall: Stamp,
    ) -> Result<(Condition, store::Holdings), StoreError> {
        let store = Store::open(self.disk.log.clone(), config, wall)?;
        let (reported, holdings) = (store.condition(), store.holdings());
        self.log = Some(Box::new(Log {
            store,
            appends: Vec::new(),
            syncing: 0,
            queries: Vec::new(),
            reported,
        }));
        turn.schedule(turn.now + UPKEEP, Event::Upkeep);
        Ok((reported, holdings))
    }

    /// Ends the process. What was being written may have reached the disk, or part of it.
    pub fn crash(&mut self, how: Crash, rng: &mut fastrand::Rng) {
        // A process that cannot write cannot stop cleanly.
        let how = if self.hangs && how == Crash::Stop { Crash::Kill } else { how };
        if how == Crash::Stop {
            self.syncing = self.saves.len();
        }
        if rng.bool() || how == Crash::Stop {
            self.commit_saves();
        }
        (self.saves, self.syncing) = (Vec::new(), 0);
        self.noted &= !std::mem::take(&mut self.is_unsaved) && how != Crash::PowerCut;
        let kept = self.log.as_ref().filter(|_| how != Crash::PowerCut);
        self.last_arrival = kept.map_or(Stamp(0), |log| log.store.last_arrival());
        let Some(log) = self.log.take() else { return };
        if log.syncing > 0 && rng.bool() {
            let steps = (how == Crash::PowerCut).then(|| rng.u64(..STEPS_IN_APPEND));
            self.disk.log.fail_after(steps);
            // Nobody is left to hear the result.
            let _ = log.store.append(&log.appends[..log.syncing]);
        }
        drop(log);
        self.disk.log.fail_after(None);
    }

    pub fn append(&mut self, turn: &mut Turn, append: Append) {
        let log = self.log();
        log.appends.push(append);
        if log.syncing == 0 {
            log.begin_appends(turn);
        }
    }

    pub fn finish_appends(&mut self, turn: &mut Turn) -> Option<Input> {
        if self.hangs {
            after(turn, HANG_MICROS, Event::Appends);
            return None;
        }
        let log = self.log();
        let batch: Vec<_> = log.appends.drain(..log.syncing).collect();
        log.begin_appends(turn);
        let result = log.store.take(&batch);
        Some(Input::Appended { count: batch.len(), result })
    }

    pub fn query(&mut self, turn: &mut Turn, ticket: u64, query: Query) {
        let log = self.log();
        let pending = match turn.rng.bool() {
            true => Pending::Answered(log.store.query(&query)),
            false => Pending::Unread(query),
        };
        log.queries.push((ticket, pending));
        let micros = if turn.rng.u8(..SLOW_READS) == 0 { SYNC_MICROS } else { READ_MICROS };
        after(turn, micros, Event::Query);
    }

    /// Answers any one of the waiting queries, as a node's several reading threads would.
    pub fn finish_query(&mut self, turn: &mut Turn) -> Input {
        let log = self.log();
        let (ticket, pending) = log.queries.swap_remove(turn.rng.usize(..log.queries.len()));
        let result = match pending {
            Pending::Answered(result) => result,
            Pending::Unread(query) => log.store.query(&query),
        };
        Input::Answered { ticket, result }
    }

    pub fn expire(&mut self, expiry: store::Expiry) {
        self.log().store.set_expiry(expiry);
    }

    pub fn set_spans(&mut self, spans: Option<Vec<base::Span>>) {
        self.log().store.set_spans(spans);
    }

    pub fn upkeep(&mut self, turn: &mut Turn) -> Option<Input> {
        turn.schedule(turn.now + UPKEEP, Event::Upkeep);
        let log = self.log();
        let condition = log.store.upkeep();
        (std::mem::replace(&mut log.reported, condition) != condition)
            .then_some(Input::Condition(condition))
    }

    pub fn save(&mut self, turn: &mut Turn, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.saves.push((key, value));
        if self.syncing == 0 {
            self.begin_saves(turn);
        }
    }

    pub fn finish_saves(&mut self, turn: &mut Turn) -> Option<Input> {
        if self.hangs {
            after(turn, HANG_MICROS, Event::Saves);
            return None;
        }
        let count = self.commit_saves();
        self.begin_saves(turn);
        Some(Input::Saved { count })
    }

    fn begin_saves(&mut self, turn: &mut Turn) {
        self.syncing = self.saves.len();
        if self.syncing > 0 {
            after(turn, SYNC_MICROS, Event::Saves);
        } else {
            self.saves = Vec::new();
        }
    }

    fn commit_saves(&mut self) -> usize {
        self.noted |= self.syncing > 0;
        for (key, value) in self.saves.drain(..self.syncing).filter(|_| !self.forgets) {
            match value {
                Some(value) => self.disk.saved.insert(key, value),
                None => self.disk.saved.remove(&key),
            };
        }
        self.syncing
    }

    fn log(&mut self) -> &mut Log {
        self.log.as_mut().expect("only a store uses the log")
    }
}

impl Log {
    fn begin_appends(&mut self, turn: &mut Turn) {
        self.syncing = self.appends.len();
        if self.syncing > 0 {
            after(turn, SYNC_MICROS, Event::Appends);
        }
    }
}

fn after(turn: &mut Turn, micros: Range<u64>, event: Event) {
    let at = turn.now + Duration::from_micros(turn.rng.u64(micros));
    turn.schedule(at, event);
}
