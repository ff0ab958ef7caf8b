//! Failed publishes that may have left a copy in a chapter.
//!
//! History shows such a copy, but streams and cursors leave a chapter once it has closed. So a node
//! looks for each of its own. Unless readers must have met it there, it publishes it at the home.
//! Each is noted on the node's disk, for a restart.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Key, Map, NodeId, Record, Stamp, TopicId, codec};
use serde::{Deserialize, Serialize};

use super::Chapters;
use super::book::{arrival, is_timely};
use super::calls::{Action, Calls, Purpose};
use crate::api::{Call, Command, MAX_BEHIND};
use crate::wire::frame::{Finding, Question};

/// Any more are not looked for.
const MAX_STRAYS: usize = 1 << 14;
const MAX_BYTES: usize = 16 << 20;
/// The most that are looked for at once.
const BATCH: usize = 128;
/// After a failure it waits for an eighth of the stray's age, and at least so long.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Strays {
    /// By the calls that published them.
    all: Map<Call, Stray>,
    bytes: usize,
    /// Those that their chapter's keepers are being asked about.
    sought: Vec<Call>,
    /// The keys of notes that are to be taken off the disk.
    stale: Vec<Vec<u8>>,
}

/// Where a publish was sent.
#[derive(Serialize, Deserialize)]
pub struct Target {
    pub chapter: TopicId,
    pub closes: Stamp,
    /// The chapter's keepers at that time.
    pub keepers: ArrayVec<NodeId, GROUP>,
}

struct Stray {
    record: Record,
    target: Target,
    /// When its publish was over.
    since: Instant,
    /// Never, while it waits for an answer.
    due: Instant,
    note: Note,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Note {
    /// Until it has been looked for in vain. A note of each that is refused for load would add to that.
    Deferred,
    Due,
    Saved,
}

impl Stray {
    fn key(&self) -> Vec<u8> {
        [self.target.chapter.0, self.record.id().0].concat()
    }
}

impl Chapters {
    /// Goes on with the values of an earlier run's [`Action::SaveStray`]s.
    pub fn with_strays(mut self, now: Instant, saved: impl Iterator<Item = Vec<u8>>) -> Self {
        let notes = saved.flat_map(|it| codec::decode::<(Record, Target)>(&it));
        for (number, (record, target)) in (Call::INNER..).zip(notes) {
            let call = Call { number, ..Call::NOBODY };
            self.writes.strays.add((call, &record), target, now, Note::Saved);
        }
        self
    }
}

impl Strays {
    /// A chapter has failed a publish, which may go on elsewhere until its `deadline`.
    pub fn add(
        &mut self,
        (call, record): (Call, &Record),
        target: Target,
        deadline: Instant,
        note: Note,
    ) {
        if self.all.len() < MAX_STRAYS && self.bytes < MAX_BYTES && !self.all.contains_key(&call) {
            self.bytes += record.bytes().len();
            let (record, since, due) = (record.clone(), deadline, deadline + PAUSE);
            self.all.insert(call, Stray { record, target, since, due, note });
        }
    }

    /// It is where readers find it, or nowhere.
    pub fn forget(&mut self, call: Call) {
        let Some(stray) = self.all.swap_remove(&call) else { return };
        self.bytes -= stray.record.bytes().len();
        self.stale.extend((stray.note == Note::Saved).then(|| stray.key()));
    }

    pub fn postpone(&mut self, now: Instant, call: Call) {
        match self.all.get_mut(&call) {
            Some(it) if now - it.since < MAX_BEHIND => {
                it.due = now + PAUSE.max((now - it.since) / 8);
                it.note = if it.note == Note::Deferred { Note::Due } else { it.note };
            }
            _ => self.forget(call),
        }
    }

    pub fn tick(&mut self, now: Instant, calls: &mut Calls) {
        self.all.shrink_to(2 * self.all.len());
        for key in std::mem::take(&mut self.stale) {
            calls.push(Action::SaveStray(key, None));
        }
        for stray in self.all.values_mut().filter(|it| it.note == Note::Due) {
            stray.note = Note::Saved;
            let value = codec::encode(&(&stray.record, &stray.target));
            calls.push(Action::SaveStray(stray.key(), Some(value)));
        }
        let first = self.all.values().filter(|it| it.due <= now).min_by_key(|it| it.due);
        let Some(first) = first.filter(|_| self.sought.is_empty()) else { return };
        let (me, chapter) = (first.record.origin(), first.target.chapter);
        let due =
            self.all.iter_mut().filter(|(_, it)| it.target.chapter == chapter && it.due <= now);
        let mut keys: Vec<Key> = Vec::new();
        for (call, stray) in due.take(BATCH) {
            stray.due = Instant::MAX;
            self.sought.push(*call);
            keys.push(stray.record.key());
        }
        calls.consult(Purpose::Seek, (me, chapter, Question::Locate(keys)), true);
    }

    /// Takes the keepers' answers on where those are, and whether all have answered.
    pub fn on_sought(
        &mut self,
        now: Instant,
        calls: &mut Calls,
        findings: &[(NodeId, Finding)],
        is_whole: bool,
    ) {
        for call in std::mem::take(&mut self.sought) {
            let Some(Stray { record, target, .. }) = self.all.get(&call) else { continue };
            let arrivals: Vec<_> =
                findings.iter().flat_map(|it| arrival(&it.1, record.key())).collect();
            // A former keeper may still hold a copy, and hand it over when it returns.
            let has_answered = |keeper| findings.iter().any(|it| it.0 == keeper);
            // A chapter's end is read from all its keepers but one.
            if arrivals.iter().filter(|at| is_timely(**at, target.closes)).count() > 1 {
                self.forget(call);
            } else if !arrivals.is_empty() {
                calls.ask(call, Purpose::BringHome(call), Command::Publish(record.clone()));
            } else if is_whole && target.keepers.iter().copied().all(has_answered) {
                self.forget(call);
            } else {
                self.postpone(now, call);
            }
        }
    }
}
