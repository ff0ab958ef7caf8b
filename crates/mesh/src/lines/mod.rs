//! This node's publishes, from their commands to their answers. Each sender has one *line* in each topic.
//!
//! A publish takes its place as it comes, on whichever connection. Here it is decided, once, whether it is
//! a retry ([`failures`]), what it follows ([`line`]) and when it leaves.
//!
//! Readers wait a whole [`DEADLINE`] for a predecessor that fails after it was named. So, as in Nagle's
//! algorithm, a few publishes wait for the answers to their line's last *flight*, and then leave as the next.

mod failures;
mod line;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use base::{Instant, Key, Map, Now, Record, TopicId};

use self::failures::{Failure, Failures};
use self::line::{Line, Number, Past};
use crate::api::{Call, DEADLINE};

/// So many leave without waiting, so that a line limits nobody's rate. Later ones soon tell of a failure among them.
const FULL: usize = 8;
/// None waits longer for a flight, so one that is stuck gets no others refused.
const PATIENCE: Duration = Duration::from_millis(1500);

/// A topic and a sender.
type Name = (TopicId, u64);

/// A publish that leaves now.
pub struct Departure {
    pub call: Call,
    pub record: Record,
    pub deadline: Instant,
    /// It is to be refused in place of leaving.
    pub is_hopeless: bool,
}

pub struct Lines {
    lines: Map<Name, Line>,
    /// The messages that have yet to be answered.
    rows: Map<Key, Row>,
    /// Those of them that have left.
    under_way: Map<Call, Key>,
    /// The lines whose next flights may leave.
    ready: VecDeque<Name>,
    /// The retries that wait to arrive anew, by when they are due. They hold up no others.
    held: BTreeMap<(Instant, Number), Record>,
    failures: Failures,
    /// That of the last try.
    number: Number,
    /// When this run began, if an earlier one may have sent something.
    restarted: Option<Instant>,
}

struct Row {
    line: Name,
    number: Number,
    call: Call,
    /// Further tries that have come meanwhile, and get the same answer.
    sharers: Vec<Call>,
    /// That of the last try, if it may have arrived.
    failure: Option<Failure>,
    is_held: bool,
    /// Once this one may have arrived in vain: whether it has run out of time.
    has_missed: Option<bool>,
}

impl Lines {
    pub fn new(now: Instant, has_run_before: bool) -> Self {
        let (lines, rows, under_way, ready, held, number) = Default::default();
        let (failures, restarted) = (Failures::new(now), has_run_before.then_some(now));
        Self { lines, rows, under_way, ready, held, failures, number, restarted }
    }

    /// Takes a publish. It `was_tried` if its caller knows of an earlier try, perhaps in an earlier run.
    pub fn add(&mut self, now: Now, (call, sender): (Call, u64), record: Record, was_tried: bool) {
        let (name, key) = ((record.topic(), sender), record.key());
        if let Some(row) = self.rows.get_mut(&key) {
            return row.sharers.push(call);
        }
        let noted = self.failures.get(key);
        let past = match self.restarted {
            _ if was_tried || noted.is_some() => Past::Tried,
            Some(at) if now.wall - key.sent_at > now.instant - at => Past::Unknown,
            _ => Past::None,
        };
        let failure =
            noted.or_else(|| self.failures.unnoted(now, key).filter(|_| past != Past::None));
        self.number += 1;
        let (now, number) = (now.instant, self.number);
        let line = self.lines.entry(name).or_default();
        line.add((now, self.restarted), (number, key), past);
        let due = failure.map(Failure::retry_due).filter(|it| *it > now);
        if let Some(due) = due {
            self.held.insert((due, number), record);
        } else {
            line.waiting.push((number, record));
            if line.waiting.len() == if line.unanswered == 0 { 1 } else { FULL } {
                self.ready.push_back(name);
            }
        }
        let (sharers, is_held) = (Vec::new(), due.is_some());
        let row = Row { line: name, number, call, sharers, failure, is_held, has_missed: None };
        self.rows.insert(key, row);
    }

    pub fn next_wake(&self, now: Instant) -> Instant {
        let held = self.held.first_key_value().map_or(Instant::MAX, |it| it.0.0);
        if self.ready.is_empty() { held } else { now }
    }

    /// The next that are to leave, if any. They are of one line, and in their envelopes.
    pub fn take_flight(
        &mut self,
        now: Instant,
        has_chapters: impl Fn(TopicId) -> bool,
    ) -> Option<Vec<Departure>> {
        let (name, records) = match self.held.first_entry().filter(|it| it.key().0 <= now) {
            Some(first) => {
                let ((_, number), record) = first.remove_entry();
                (self.rows[&record.key()].line, vec![(number, record)])
            }
            None => {
                let name = self.ready.pop_front()?;
                (name, self.lines.get_mut(&name).map(Line::take_flight).unwrap_or_default())
            }
        };
        let mut departures = Vec::with_capacity(records.len());
        for (number, record) in records {
            let (line, row) = (&mut self.lines[&name], &self.rows[&record.key()]);
            line.has_chapters |= has_chapters(name.0);
            let (call, deadline) = (row.call, line.came(number) + DEADLINE);
            let is_hopeless =
                deadline <= now || row.is_held && row.failure.is_some_and(Failure::is_hopeless);
            let predecessor = line.predecessor((now, self.restarted), number);
            let record = predecessor.and_then(|it| record.after(it.into())).unwrap_or(record);
            // A caller that uses one call twice cannot tell the answers apart either.
            if let Some(earlier) = self.under_way.insert(call, record.key()) {
                self.end(now, earlier, None);
            }
            departures.push(Departure { call, record, deadline, is_hopeless });
        }
        Some(departures)
    }

    /// How many tries of its message have failed, if any may have arrived. It wraps.
    pub fn failed_tries(&self, call: Call) -> Option<u8> {
        Some(self.rows[self.under_way.get(&call)?].failure?.count)
    }

    /// It has failed somewhere, and may have arrived there. It `is_late` if it has run out of time.
    pub fn on_missed(&mut self, call: Call, is_late: bool) {
        if let Some(key) = self.under_way.get(&call) {
            self.rows[key].has_missed = Some(is_late);
        }
    }

    /// Takes the answer to a publish. Returns the other calls that it is for.
    pub fn on_answered(&mut self, now: Instant, call: Call, is_acknowledged: bool) -> Vec<Call> {
        let key = self.under_way.swap_remove(&call);
        key.map(|it| self.end(now, it, is_acknowledged.then_some(now))).unwrap_or_default()
    }

    fn end(&mut self, now: Instant, key: Key, acknowledged: Option<Instant>) -> Vec<Call> {
        let row = self.rows.swap_remove(&key).expect("it was under way");
        if let (Some(is_late), None) = (row.has_missed, acknowledged) {
            self.failures.note(now, key, row.failure, is_late && row.is_held);
        }
        let line = &mut self.lines[&row.line];
        line.end(row.number, acknowledged);
        if !row.is_held && row.number >= line.flight {
            line.unanswered -= 1;
            self.ready
                .extend((line.unanswered == 0 && !line.waiting.is_empty()).then_some(row.line));
        }
        row.sharers
    }

    /// Call twice a second.
    pub fn tick(&mut self, now: Instant) {
        self.lines.retain(|name, line| {
            let is_weary = line.waiting.first().is_some_and(|it| now - line.came(it.0) > PATIENCE);
            self.ready.extend(is_weary.then_some(*name));
            line.matters(now)
        });
        self.failures.tick(now);
        self.lines.shrink_to(2 * self.lines.len());
        self.rows.shrink_to(2 * self.rows.len() + 8);
        self.under_way.shrink_to(2 * self.under_way.len() + 8);
    }
}
