//! The index of a segment that has no index file yet.

use std::ops::ControlFlow;

use base::{Map, Stamp, TopicId};
use parking_lot::RwLock;

use super::{Filter, visit_toward};
use crate::Direction;
use crate::row::{Row, Selection};

/// How many rows a sweep takes under one hold of the lock, which appends wait for.
const SWEEP: usize = 4096;

#[derive(Default)]
pub struct MemoryIndex(RwLock<Rows>);

#[derive(Default)]
struct Rows {
    /// In the order of the segment.
    rows: Vec<Row>,
    topics: Map<TopicId, Run>,
}

/// One topic's rows.
#[derive(Default)]
struct Run {
    /// Places in `rows`, by key.
    order: Vec<u32>,
    /// Lets the usual message, which is its topic's newest, go in without a look at any row.
    newest: Stamp,
    bytes: u64,
}

impl MemoryIndex {
    /// Adds `new`, and returns the heaviest of their topics with its bytes so far.
    pub fn extend(&self, new: &[Row]) -> Option<(u64, TopicId)> {
        let Rows { rows, topics } = &mut *self.0.write();
        let mut heaviest = None;
        for row in new {
            let run = topics.entry(row.topic()).or_default();
            let at = match row.sent_at() > run.newest {
                true => run.order.len(),
                false => partition_from_end(&run.order, |at| rows[at].key() <= row.key()),
            };
            run.order.insert(at, rows.len() as u32);
            run.newest = run.newest.max(row.sent_at());
            run.bytes += (row.frame_len() + size_of::<Row>()) as u64;
            heaviest = heaviest.max(Some((run.bytes, row.topic())));
            rows.push(*row);
        }
        heaviest
    }

    /// Visits the selected rows in order, until `visit` breaks off.
    pub fn walk(
        &self,
        selection: &Selection,
        direction: Direction,
        mut visit: impl FnMut(&Row) -> ControlFlow<()>,
    ) {
        let Some(topic) = selection.only_topic() else {
            let mut rows = Vec::new();
            self.sweep(selection, |row| rows.push(*row));
            rows.sort_unstable_by_key(Row::entry);
            let _ = visit_toward(direction, rows.iter(), visit);
            return;
        };
        let Rows { rows, topics } = &*self.0.read();
        let Some(run) = topics.get(&topic).filter(|run| run.newest >= selection.sent.first) else {
            return;
        };
        let end = partition_from_end(&run.order, |at| rows[at].key() <= selection.last.key);
        let start =
            partition_from_end(&run.order[..end], |at| rows[at].key() < selection.first.key);
        let found = run.order[start..end].iter().map(|&at| &rows[at as usize]);
        let _ = visit_toward(direction, found.filter(|row| selection.is_timely(row)), &mut visit);
    }

    /// Visits the selected rows in any order.
    pub fn sweep(&self, selection: &Selection, mut visit: impl FnMut(&Row)) {
        let len = self.0.read().rows.len();
        for start in (0..len).step_by(SWEEP) {
            let rows = &self.0.read().rows[start..len.min(start + SWEEP)];
            rows.iter().filter(|row| selection.contains(row)).for_each(&mut visit);
        }
    }

    /// Hands over every row in order, `batch` at a time. Only for a segment that is closed.
    pub fn export<E>(
        &self,
        batch: usize,
        mut take: impl FnMut(&[Row]) -> Result<(), E>,
    ) -> Result<(), E> {
        let Rows { rows, topics } = &*self.0.read();
        let mut runs: Vec<_> =
            topics.iter().map(|(topic, run)| (u128::from_be_bytes(topic.0), run)).collect();
        runs.sort_unstable_by_key(|(topic, _)| *topic);
        let order: Vec<u32> = runs.iter().flat_map(|(_, run)| &run.order).copied().collect();
        let mut sorted = Vec::new();
        order.chunks(batch).try_for_each(|places| {
            sorted.clear();
            sorted.extend(places.iter().map(|&at| rows[at as usize]));
            take(&sorted)
        })
    }

    pub fn topic_filter(&self) -> Filter {
        Filter::new(self.0.read().topics.keys().map(|topic| topic.0))
    }

    pub fn message_filter(&self) -> Filter {
        Filter::new(self.0.read().rows.iter().map(|row| row.id().0))
    }
}

/// [`slice::partition_point`] for a point that is most likely near the end.
fn partition_from_end(order: &[u32], is_before: impl Fn(usize) -> bool) -> usize {
    let (mut end, mut step) = (order.len(), 1);
    while end >= step && !is_before(order[end - step] as usize) {
        end -= step;
        step *= 2;
    }
    let start = (end + 1).saturating_sub(step);
    start + order[start..end].partition_point(|&at| is_before(at as usize))
}
