//! This node's publishes, from their commands to their answers. Each sender has one *line* in each topic.
//!
//! A publish takes its place as it comes, on whichever connection. Here it is decided, once, whether it is
//! a retry ([`failures`]), what it follows ([`line`]) and when it leaves.
//!
//! Readers wait a whole [`DEADLINE`] for a predecessor that fails after it was named, unless a later message
//! tells them. So those of a sender that is not busy wait for the answers to its last *flight*,
//! and then leave as the next.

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
    /// This node's requests are queueing. None waits for a flight then, which would queue its time twice.
    is_strained: bool,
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
        Self {
            lines,
            rows,
            under_way,
            ready,
            held,
            failures,
            number,
            restarted,
            is_strained: false,
        }
    }

    /// Takes a publish. It `was_tried` if its caller knows of an earlier try, perhaps in an earlier run.
    pub fn add(&mut self, now: Now, (call, sender): (Call, u64), record: Record, was_tried: bool) {
        let (name, key) = ((record.topic(), sender), record.key());
        if let Some(row) = self.rows.get_mut(&key) {
            return row.sharers.push(call);
        }
        let is_older = self.restarted.is_some_and(|at| now.wall - key.sent_at > now.instant - at);
        let noted = self.failures.get((name.0, key));
        let failure = noted.or(self.failures.unnoted(now, key).filter(|_| was_tried || is_older));
        let line = self.lines.entry(name).or_default();
        // On another connection, a retry can overtake its first try.
        let was_tried = was_tried && (failure.is_some() || line.may_have_had(key));
        let past = match is_older {
            _ if was_tried || noted.is_some() => Past::Tried(failure.and_then(|it| it.round)),
            true => Past::Unknown,
            false => Past::None,
        };
        self.number += 1;
        let (now, number) = (now.instant, self.number);
        line.add((now, self.restarted), (number, key), past);
        let due = failure.map(Failure::retry_due).filter(|it| *it > now);
        if let Some(due) = due {
            self.held.insert((due, number), record);
        } else {
            line.waiting.push((number, record));
            line.becomes_ready(self.is_strained).then(|| self.ready.push_back(name));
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
                (name, self.lines[&name].take_flight())
            }
        };
        let mut departures = Vec::with_capacity(records.len());
        for (number, record) in records {
            let (line, row) = (&mut self.lines[&name], &self.rows[&record.key()]);
            line.has_chapters |= has_chapters(name.0);
            let (call, deadline) = (row.call, line.came(number) + DEADLINE);
            let is_hopeless =
                deadline <= now || row.is_held && row.failure.is_some_and(Failure::is_hopeless);
            let predecessor = line.depart((now, self.restarted), number);
            let record = predecessor.and_then(|it| record.after(it.into())).unwrap_or(record);
            // A caller that uses one call twice cannot tell the answers apart either.
            if let Some(earlier) = self.under_way.insert(call, record.key()) {
                self.end(now, earlier, None);
            }
            departures.push(Departure { call, record, deadline, is_hopeless });
        }
        Some(departures)
    }

    /// `record` in a new envelope, if its predecessor has failed since it left its line. Under overload both
    /// wait at one gate, and readers need not wait for one that has never passed it.
    pub fn renamed(&self, now: Instant, call: Call, record: &Record) -> Option<Record> {
        let row = &self.rows[self.under_way.get(&call).filter(|it| **it == record.key())?];
        let predecessor = self.lines[&row.line].renamed((now, self.restarted), row.number)?;
        record.named().and_then(|_| record.after(predecessor.into()))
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
        let line = &mut self.lines[&row.line];
        let round = line.end(row.number, acknowledged);
        if let (Some(is_late), None) = (row.has_missed, acknowledged) {
            self.failures.note(
                now,
                (row.line.0, key),
                (row.failure, round),
                is_late && row.is_held,
            );
        }
        line.unanswered -= usize::from(!row.is_held && row.number >= line.flight);
        line.becomes_ready(self.is_strained).then(|| self.ready.push_back(row.line));
        row.sharers
    }

    /// Call twice a second.
    pub fn tick(&mut self, now: Instant, is_strained: bool) {
        self.is_strained = is_strained;
        self.lines.retain(|name, line| {
            let is_weary = line.waiting.first().is_some_and(|it| now - line.came(it.0) > PATIENCE);
            line.becomes_ready(is_weary || is_strained).then(|| self.ready.push_back(*name));
            line.matters(now)
        });
        self.failures.tick(now);
        self.lines.shrink_to(2 * self.lines.len());
        self.rows.shrink_to(2 * self.rows.len() + 8);
        self.under_way.shrink_to(2 * self.under_way.len() + 8);
    }
}
