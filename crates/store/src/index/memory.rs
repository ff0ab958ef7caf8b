//! The index of a segment that has no index file yet.
//!
//! An append touches as little memory as it can: it only adds rows to a list. They are filed by
//! topic in bulk, and a topic's rows are put in order, only when somebody reads them.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use base::{Key, Map, Stamp, TopicId};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{Filter, visit_toward};
use crate::Direction;
use crate::row::{Period, Row, Selection};

/// How many rows are swept or filed under one hold of the lock, which appends wait for.
const SWEEP: usize = 4096;

#[derive(Default)]
pub struct MemoryIndex(RwLock<Rows>);

#[derive(Default)]
struct Rows {
    /// In the order of the segment.
    rows: Vec<Row>,
    /// When each [`SWEEP`] of them were sent.
    sent: Vec<Period>,
    /// How many of them are in `topics`.
    filed: usize,
    topics: Map<TopicId, Run>,
    heaviest: Option<(u64, TopicId)>,
    messages: Filter,
}

impl Rows {
    fn file(&mut self, end: usize) {
        for at in self.filed..end {
            let row = &self.rows[at];
            let run = self.topics.entry(row.topic()).or_default();
            run.places.push(SortKey { sent_at: row.sent_at(), row: at });
            run.bytes += (row.frame_len() + size_of::<Row>()) as u64;
            if self.heaviest.is_none_or(|(most, _)| run.bytes > most) {
                self.heaviest = Some((run.bytes, row.topic()));
            }
        }
        self.filed = self.filed.max(end);
    }
}

/// One topic's rows.
#[derive(Default)]
struct Run {
    places: Vec<SortKey>,
    /// How many of `places`, from the start, are in the order of their keys.
    sorted: usize,
    bytes: u64,
}

/// Where a row is, with enough of its key to settle nearly every comparison.
#[derive(Clone, Copy)]
struct SortKey {
    sent_at: Stamp,
    row: usize,
}

impl SortKey {
    fn compare(&self, key: &Key, rows: &[Row]) -> Ordering {
        self.sent_at.cmp(&key.sent_at).then_with(|| rows[self.row].id().cmp(&key.id))
    }
}

impl Run {
    fn is_sorted(&self) -> bool {
        self.sorted == self.places.len()
    }

    fn sort(&mut self, rows: &[Row]) {
        let (sorted, new) = self.places.split_at(self.sorted);
        let Some(earliest) = new.iter().map(|place| place.sent_at).min() else { return };
        let start = sorted.partition_point(|place| place.sent_at < earliest);
        let by_id = |a: &SortKey, b: &SortKey| rows[a.row].id().cmp(&rows[b.row].id());
        self.places[start..].sort_by(|a, b| a.sent_at.cmp(&b.sent_at).then_with(|| by_id(a, b)));
        self.sorted = self.places.len();
    }
}

impl MemoryIndex {
    pub fn extend(&self, new: &[Row]) {
        let Rows { rows, sent, messages, .. } = &mut *self.0.write();
        sent.resize((rows.len() + new.len()).div_ceil(SWEEP), Period::default());
        (rows.len()..).zip(new).for_each(|(at, row)| sent[at / SWEEP].add(row.sent_at()));
        rows.extend_from_slice(new);
        let mut unfiltered = new;
        if rows.len() > messages.capacity() {
            (*messages, unfiltered) = (Filter::with_capacity(rows.len().next_power_of_two()), rows);
        }
        messages.extend(unfiltered.iter().map(|row| row.id().0));
    }

    /// The topic that takes the most room, after its bytes.
    pub fn heaviest(&self) -> Option<(u64, TopicId)> {
        self.filed().heaviest
    }

    pub fn may_hold(&self, key: Key) -> bool {
        self.0.read().messages.may_hold(key.id.0)
    }

    /// Visits the selected rows in order, until `visit` breaks off.
    pub fn walk(
        &self,
        selection: &Selection,
        direction: Direction,
        visit: impl FnMut(&Row) -> ControlFlow<()>,
    ) {
        let Some(topic) = selection.only_topic() else {
            let mut rows = Vec::new();
            self.sweep(selection, |row| rows.push(*row));
            rows.sort_unstable_by_key(Row::entry);
            let _ = visit_toward(direction, rows.iter(), visit);
            return;
        };
        let Some(at) = self.filed().topics.get_index_of(&topic) else { return };
        let Rows { rows, topics, .. } = &*self.with_sorted_topic(at);
        let places = &topics[at].places;
        let end = places.partition_point(|it| it.compare(&selection.last.key, rows).is_le());
        let start =
            places[..end].partition_point(|it| it.compare(&selection.first.key, rows).is_lt());
        let found = places[start..end].iter().map(|place| &rows[place.row]);
        let _ = visit_toward(direction, found.filter(|row| selection.is_timely(row)), visit);
    }

    /// Visits the selected rows in any order.
    pub fn sweep(&self, selection: &Selection, mut visit: impl FnMut(&Row)) {
        let len = self.0.read().rows.len();
        for start in (0..len).step_by(SWEEP) {
            let Rows { rows, sent, .. } = &*self.0.read();
            if sent[start / SWEEP].overlaps(selection.sent) {
                let rows = rows[start..len.min(start + SWEEP)].iter();
                rows.filter(|row| selection.contains(row)).for_each(&mut visit);
            }
        }
    }

    /// Hands over every row in order, `batch` at a time. Only for a segment that is closed.
    pub fn export<E>(
        &self,
        batch: usize,
        mut take: impl FnMut(&[Row]) -> Result<(), E>,
    ) -> Result<(), E> {
        let number = |topic: &TopicId| u128::from_be_bytes(topic.0);
        let mut topics: Vec<_> = self.filed().topics.keys().map(number).zip(0..).collect();
        topics.sort_unstable();
        let mut order = Vec::new();
        for (_, at) in topics {
            order.extend(self.with_sorted_topic(at).topics[at].places.iter().map(|it| it.row));
        }
        // Every topic is sorted now, so nothing will wait for this lock.
        let rows = &self.0.read().rows;
        let mut sorted = Vec::new();
        order.chunks(batch).try_for_each(|places| {
            sorted.clear();
            sorted.extend(places.iter().map(|&at| rows[at]));
            take(&sorted)
        })
    }

    pub fn contents(&self) -> Vec<TopicId> {
        self.filed().topics.keys().copied().filter(|topic| topic.is_contents()).collect()
    }

    pub fn sent(&self) -> Vec<Stamp> {
        self.0.read().rows.iter().map(Row::sent_at).collect()
    }

    pub fn message_filter(&self) -> Filter {
        self.0.read().messages.clone()
    }

    /// Files every row that was added before this call.
    fn filed(&self) -> RwLockReadGuard<'_, Rows> {
        let mut shared = self.0.read();
        let len = shared.rows.len();
        while shared.filed < len {
            let end = len.min(shared.filed + SWEEP);
            drop(shared);
            self.0.write().file(end);
            shared = self.0.read();
        }
        shared
    }

    fn with_sorted_topic(&self, at: usize) -> RwLockReadGuard<'_, Rows> {
        let shared = self.0.read();
        if shared.topics[at].is_sorted() {
            return shared;
        }
        drop(shared);
        let mut exclusive = self.0.write();
        let Rows { rows, topics, .. } = &mut *exclusive;
        topics[at].sort(rows);
        RwLockWriteGuard::downgrade(exclusive)
    }
}
