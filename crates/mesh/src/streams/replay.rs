//! What has gone by lately, from which a source fills the gap of a stream that has moved to it.
//!
//! A gap so goes down a tree once, as its messages would have. Were each subscriber to read it from
//! history, one dead store would send a whole crowd to the keepers that are left.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Set, TopicId, codec};

use super::billing::Parcel;
use crate::wire::cursor::Marks;
use crate::wire::frame::{MAX_START_REPORTS, Position, Print, Report, Start};

/// A witness reports within 15 s, and a stream that has been away for as long reads history anyway.
pub const LIFE: Duration = Duration::from_secs(30);
const MAX_WEIGHT: usize = 16 << 20;
/// A gap of more bytes or batches is read from history.
const MAX_START: usize = 192 << 10;
const MAX_BATCHES: usize = 1024;

#[derive(Default)]
pub struct Replay {
    topics: Map<TopicId, VecDeque<Entry>>,
    /// Each of those with its weight, oldest first.
    order: VecDeque<(Instant, TopicId, usize)>,
    weight: usize,
}

/// A batch's messages, and the reports that its own took the place of.
type Entry = (Vec<Report>, Vec<Parcel>);

impl Replay {
    pub fn push(&mut self, now: Instant, topic: TopicId, entry: Entry) {
        let weight = size_of::<Report>() * (2 + entry.0.len() + entry.1.len()) + bytes(&entry);
        self.topics.entry(topic).or_default().push_back(entry);
        self.order.push_back((now, topic, weight));
        self.weight += weight;
        self.trim(now);
    }

    pub fn trim(&mut self, now: Instant) {
        while let Some((_, topic, weight)) =
            self.order.pop_front_if(|it| self.weight > MAX_WEIGHT || now - it.0 > LIFE)
        {
            self.weight -= weight;
            let entries = &mut self.topics[&topic];
            entries.pop_front();
            if entries.is_empty() {
                self.topics.swap_remove(&topic);
            } else if entries.capacity() > 4 * entries.len() {
                entries.shrink_to(2 * entries.len());
            }
        }
        if self.order.is_empty() {
            *self = Self::default();
        }
    }

    /// Has `start` reach back to `position`, by the topic's last so many `batches`. Returns the
    /// messages since then, if all of them are here.
    pub fn fill(&self, start: &mut Start, position: &Position, batches: usize) -> Vec<Parcel> {
        let entries = self.topics.get(&start.topic).into_iter().flatten().rev();
        let entries = entries.take(batches.min(MAX_BATCHES));
        let mut reach: Marks = start.reports.iter().rev().map(|it| (it.keeper, it.from)).collect();
        let is_missed = |&&Report { keeper, from, .. }: &&Report| {
            let is_missed = reach.get(keeper) > position.marks.get(keeper).max(Some(from));
            is_missed.then(|| reach.set(keeper, from)).is_some()
        };
        let earlier = entries.clone().flat_map(|it| it.0.iter().rev()).filter(is_missed);
        let mut reports: Vec<_> = start.reports.iter().rev().chain(earlier).cloned().collect();
        reports.reverse();
        let since = |report: &Report| position.marks.since(report.keeper).max(position.since);
        let listed = reports.iter().flat_map(|report| report.after(since(report)));
        let mut lacks: Set<_> = listed.map(|(_, print)| print).collect();
        position.had.iter().for_each(|print| _ = lacks.swap_remove(print));
        let is_lacking = |it: &&Parcel| lacks.swap_remove(&Print::of(it.record.key()));
        let gap = (reports, entries.flat_map(|it| &it.1).filter(is_lacking).cloned().collect());
        let fits = bytes(&gap) + codec::encoded_len(&start.passed) <= MAX_START;
        if !(lacks.is_empty() && fits && gap.0.len() <= MAX_START_REPORTS) {
            return Vec::new();
        }
        start.reports = gap.0;
        gap.1
    }
}

fn bytes((reports, parcels): &Entry) -> usize {
    codec::encoded_len(reports) + parcels.iter().map(|it| it.record.bytes().len()).sum::<usize>()
}
