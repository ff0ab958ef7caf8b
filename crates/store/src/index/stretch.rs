//! When the messages of a segment were sent.
//!
//! Repair appends old messages of several spans among new ones. From the first to the last of them is
//! then nearly all of history, and no search could pass the segment over. So its index keeps a filter of
//! topics for each *stretch* of time that has messages.

use base::{Stamp, TopicId};
use serde::{Deserialize, Serialize};

use super::Filter;
use crate::cover;
use crate::row::{Period, Row, Selection};

const MAX_STRETCHES: usize = 64;
/// The times are taken in about this many runs of equal length, to find their usual pace.
const RUNS: usize = 64;
/// A gap ends a stretch if it is as long as this many usual runs: an eighth of the segment would fit in.
const GAP_RUNS: u64 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub sent: Period,
    /// Its least and its greatest topic.
    ends: [TopicId; 2],
    pub topics: Filter,
}

impl Stretch {
    /// For an index that names no stretches.
    pub fn whole(sent: Period, topics: Filter) -> Self {
        Self { sent, ends: [TopicId([0; 16]), TopicId([0xff; 16])], topics }
    }

    pub fn may_hold(&self, selection: &Selection) -> bool {
        self.sent.overlaps(selection.sent)
            && selection.first.topic <= self.ends[1]
            && selection.last.topic >= self.ends[0]
            && selection.only_topic().is_none_or(|topic| self.topics.may_hold(topic.0))
    }
}

/// Stretches in the making, each with its topics so far.
pub struct Stretches(Vec<(Period, Vec<TopicId>)>);

impl Stretches {
    /// For rows that were `sent` at these times.
    pub fn new(mut sent: Vec<Stamp>) -> Self {
        sent.sort_unstable();
        let runs = sent.chunks_exact((sent.len() / RUNS).max(RUNS));
        let mut lengths: Vec<_> = runs.map(|run| run[run.len() - 1].0 - run[0].0).collect();
        lengths.sort_unstable();
        let gap = lengths.get(lengths.len() / 2).map_or(u64::MAX, |it| it.saturating_mul(GAP_RUNS));
        let close = sent.chunk_by(|a, b| b.0 - a.0 <= gap);
        let ranges = close.map(|it| Period { first: it[0], last: it[it.len() - 1] }.range());
        let mut stretches: Vec<_> = cover(ranges, MAX_STRETCHES).iter().map(Period::of).collect();
        // No range can include the end of time.
        if sent.last() == Some(&Stamp::MAX) {
            stretches.push(Period::since(Stamp::MAX));
        }
        Self(stretches.into_iter().map(|sent| (sent, Vec::new())).collect())
    }

    /// Rows must come in order.
    pub fn add(&mut self, row: &Row) {
        let at = self.0.partition_point(|(sent, _)| sent.last < row.sent_at());
        let topics = &mut self.0[at].1;
        if topics.last() != Some(&row.topic()) {
            topics.push(row.topic());
        }
    }

    pub fn finish(self) -> Vec<Stretch> {
        let stretches = self.0.into_iter().filter_map(|(sent, all)| {
            let (ends, mut topics) =
                ([*all.first()?, *all.last()?], Filter::with_capacity(all.len()));
            topics.extend(all.iter().map(|topic| topic.0));
            Some(Stretch { sent, ends, topics })
        });
        stretches.collect()
    }
}
