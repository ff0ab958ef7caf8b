//! Finds messages across segments, and reads their records.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use base::Stamp;
use bytes::Bytes;

use crate::disk::is_device_error;
use crate::index::Blocks;
use crate::row::{Period, Row, Selection};
use crate::segment::{Fault, Segment};
use crate::{Direction, Disk, Entry, FileName, Stored, frame, is_echo};

/// Frames this close together are read in one call: copying the gap costs less than a second one.
const MAX_GAP: usize = 1024;
/// The least that a search looks at in one round, once a round has turned up too little.
const RETRY_ROUND: usize = 256;
/// The most segments that a search prefetches from at once.
const MAX_WAVE: usize = 128;

/// A message whose record the log holds.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub segment: u64,
    /// The row of the frame with the record. Of several, it is the last to expire, and then
    /// the last written.
    pub row: Row,
    pub arrivals: Period,
    /// The last of those that is no [echo](is_echo), if it was looked for.
    pub unechoed: Option<Stamp>,
}

impl Held {
    pub fn record_len(&self) -> usize {
        self.row.frame_len() - frame::HEADER
    }
}

/// The rows of one message that have been met so far.
#[derive(Clone, Copy, Default)]
struct Sightings {
    record: Option<(u64, Row)>,
    arrivals: Period,
    unechoed: Option<Stamp>,
}

impl Sightings {
    fn add(&mut self, segment: &Segment, row: &Row) {
        self.arrivals.add(row.arrived());
        self.unechoed = self.unechoed.max(Some(row.arrived()).filter(|it| !is_echo(*it)));
        let rank = |(segment, row): (u64, Row)| (row.stored_at(), segment, row.offset());
        let sighting = (segment.facts.number, *row);
        if row.has_record() && self.record.map(rank) < Some(rank(sighting)) {
            self.record = Some(sighting);
        }
    }

    /// Later arrivals count for nothing while the record itself is lost.
    fn held(self) -> Option<Held> {
        let Self { record, arrivals, unechoed } = self;
        record.map(|(segment, row)| Held { segment, row, arrivals, unechoed })
    }
}

/// One request's view of the log.
pub struct Reader<'a> {
    pub segments: &'a [Arc<Segment>],
    pub blocks: Blocks<'a>,
    /// The values of `stored_at` that have not expired.
    pub live: Period,
}

impl<'a> Reader<'a> {
    pub fn new(disk: &'a dyn Disk, segments: &'a [Arc<Segment>], horizon: Stamp) -> Self {
        Self { segments, blocks: Blocks::new(disk), live: Period::since(horizon) }
    }

    pub fn find(&mut self, entry: Entry) -> Result<Option<Held>, Fault> {
        Ok(self.find_each(&[entry])?[0])
    }

    /// One answer for each of `entries`. It goes segment by segment, and reads no block twice.
    pub fn find_each(&mut self, entries: &[Entry]) -> Result<Vec<Option<Held>>, Fault> {
        let live = self.live;
        let select = |at: usize| {
            let Entry { topic, key } = entries[at];
            Selection::keys(topic, key, key, live)
        };
        let mut by_time: Vec<_> = entries.iter().map(|it| it.key.sent_at).zip(0..).collect();
        by_time.sort_unstable_by_key(|it| it.0);
        let mut sent = Period::default();
        by_time.iter().for_each(|it| sent.add(it.0));

        let mut probes: Vec<(&Segment, usize)> = Vec::new();
        for segment in self.segments.iter().filter(|it| it.facts.sent.overlaps(sent)) {
            let first = probes.len();
            for Period { first, last } in segment.stretches() {
                let later = &by_time[by_time.partition_point(|it| it.0 < first)..];
                let within =
                    later.iter().take_while(|it| it.0 <= last).map(|it| (&**segment, it.1));
                probes.extend(within.filter(|(_, at)| segment.may_hold(&select(*at))));
            }
            probes[first..].sort_unstable_by_key(|(_, at)| entries[*at]);
        }

        let (mut seen, mut is_prefetched) = (vec![Sightings::default(); entries.len()], false);
        for (done, &(segment, at)) in probes.iter().enumerate() {
            if self.blocks.is_cold && !std::mem::replace(&mut is_prefetched, true) {
                let rest = probes[done..].iter().map(|&(segment, at)| (segment, select(at)));
                self.prefetch(rest, Direction::Newer);
            }
            segment.sweep(&mut self.blocks, &select(at), |row| seen[at].add(segment, row))?;
        }
        Ok(seen.into_iter().map(Sightings::held).collect())
    }

    /// Starts reading the block at which each of these walks begins.
    fn prefetch<'s>(
        &self,
        walks: impl Iterator<Item = (&'s Segment, Selection)>,
        direction: Direction,
    ) {
        let mut last = None;
        for (segment, selection) in walks {
            let Some(index) = segment.file() else { continue };
            let block = index.first_block(&selection, direction);
            if last.replace((segment.facts.number, block)) != last {
                index.prefetch(self.blocks.disk, block);
            }
        }
    }

    /// Adds to `found`, until it has `count`, the selected messages that `wanted` accepts, in
    /// `direction`. They must have been sent in one of `times`, which are in order and apart.
    pub fn gather(
        &mut self,
        (mut selection, times): (Selection, &[Period]),
        direction: Direction,
        count: usize,
        wanted: impl Fn(&Held) -> bool,
        found: &mut Vec<Held>,
    ) -> Result<(), Fault> {
        let mut round = count;
        while found.len() < count {
            let nearest = self.nearest(&selection, times, direction, round)?;
            let Some(&(farthest, _)) = nearest.last() else { break };
            let exhausted = nearest.len() < round;
            let held = nearest.into_iter().filter_map(|(_, seen)| seen.held());
            found.extend(held.filter(&wanted).take(count - found.len()));
            match selection.beyond(farthest, direction) {
                Some(rest) if !exhausted => selection = rest,
                _ => break,
            }
            round = round.max(RETRY_ROUND);
        }
        Ok(())
    }

    /// All that is known of the first `count` selected entries in `direction`.
    fn nearest(
        &mut self,
        selection: &Selection,
        times: &[Period],
        direction: Direction,
        count: usize,
    ) -> Result<Vec<(Entry, Sightings)>, Fault> {
        // The segments most likely to hold the answer go first. Once it is full, the selection
        // narrows to it, and the rest are passed over unread.
        let is_timely = |sent: Period| {
            let next = times.partition_point(|it| it.last < sent.first);
            times.get(next).is_some_and(|it| it.overlaps(sent))
        };
        let mut segments: Vec<_> = self.segments.iter().collect();
        match direction {
            Direction::Newer => segments.sort_by_key(|it| it.facts.sent.first),
            Direction::Older => segments.sort_by_key(|it| !it.facts.sent.last.0),
        }
        let mut best: BTreeMap<Entry, Sightings> = BTreeMap::new();
        let mut narrowed = *selection;
        let (mut walked, mut prefetched) = (0, 0usize);
        for (at, segment) in segments.iter().enumerate() {
            let within = narrowed;
            if !segment.may_hold(&within) || !segment.stretches().any(is_timely) {
                continue;
            }
            if self.blocks.is_cold && prefetched == 0 {
                prefetched = wave(walked, best.len(), count);
                let next = segments[at..].iter().filter(|it| it.may_hold(&within)).take(prefetched);
                self.prefetch(next.map(|it| (&***it, within)), direction);
            }
            (walked, prefetched) = (walked + 1, prefetched.saturating_sub(1));
            segment.walk(&mut self.blocks, &within, direction, |row| {
                if best.len() == count && !narrowed.contains(row) {
                    return ControlFlow::Break(());
                }
                if !is_timely(Period { first: row.sent_at(), last: row.sent_at() }) {
                    return ControlFlow::Continue(());
                }
                best.entry(row.entry()).or_default().add(segment, row);
                if best.len() > count {
                    farthest(&mut best, direction).remove();
                }
                if best.len() == count {
                    narrowed.stop_at(*farthest(&mut best, direction).key(), direction);
                }
                ControlFlow::Continue(())
            })?;
        }
        Ok(match direction {
            Direction::Newer => best.into_iter().collect(),
            Direction::Older => best.into_iter().rev().collect(),
        })
    }

    /// Reads and checks the records of `messages`.
    pub fn records(&mut self, messages: &[Held]) -> Result<Vec<Stored>, Fault> {
        let start = |held: &Held| held.row.offset() as usize;
        let end = |held: &Held| start(held) + held.row.frame_len();
        let mut order: Vec<_> = messages.iter().enumerate().collect();
        order.sort_unstable_by_key(|(_, held)| (held.segment, start(held)));

        let mut buffer = Vec::with_capacity(messages.iter().map(|it| it.row.frame_len()).sum());
        let mut places = vec![0; messages.len()];
        let near = |a: &Held, b: &Held| a.segment == b.segment && start(b) <= end(a) + MAX_GAP;
        let (mut runs, mut is_prefetched) = (order.chunk_by(|(_, a), (_, b)| near(a, b)), false);
        while let Some(run) = runs.next() {
            if self.blocks.is_cold && !std::mem::replace(&mut is_prefetched, true) {
                for run in [run].into_iter().chain(runs.clone()) {
                    let (first, last) = (run[0].1, run[run.len() - 1].1);
                    let (name, at) = (FileName::Segment(first.segment), start(first));
                    self.blocks.disk.prefetch(name, at as u64, end(last) - at);
                }
            }
            let (first, last, base) = (run[0].1, run[run.len() - 1].1, buffer.len());
            buffer.resize(base + end(last) - start(first), 0);
            let name = FileName::Segment(first.segment);
            let read = self.blocks.read(name, start(first) as u64, &mut buffer[base..]);
            read.map_err(|error| match is_device_error(&error) {
                true => Fault::Unreadable(first.segment, run.iter().map(|it| it.1.row).collect()),
                false => Fault::reading(first.segment, error),
            })?;
            run.iter().for_each(|&(at, held)| places[at] = base + start(held) - start(first));
        }

        let buffer = Bytes::from(buffer);
        let check = |(held, place): (&Held, usize)| {
            let frame = frame::decode(&buffer, place, held.segment, held.row.offset());
            let record = frame.filter(|frame| frame.row == held.row).and_then(|it| it.record);
            let record = record.ok_or(Fault::Damaged(held.segment))?;
            Ok(Stored { record, arrived: held.arrivals.last, stored_at: held.row.stored_at() })
        };
        messages.iter().zip(places).map(check).collect()
    }
}

/// How many more segments a search for `count` messages is likely to need, if those that it has `walked`
/// have given so many. A quarter too many cost less than waiting for the device once more.
fn wave(walked: usize, found: usize, count: usize) -> usize {
    match count - found {
        // Only those are left that overlap the answer.
        0 => MAX_WAVE,
        left => (left.saturating_mul(walked) / found.max(1)).saturating_mul(5) / 4 + 1,
    }
    .min(MAX_WAVE)
}

fn farthest<V>(
    entries: &mut BTreeMap<Entry, V>,
    direction: Direction,
) -> std::collections::btree_map::OccupiedEntry<'_, Entry, V> {
    match direction {
        Direction::Newer => entries.last_entry(),
        Direction::Older => entries.first_entry(),
    }
    .expect("an entry was just added")
}
