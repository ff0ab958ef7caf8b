//! Opening a log: tells a torn tail, which is cut, from damage, which is counted and stepped over.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use base::Stamp;

use crate::disk::{Chore, Owing, read_bytes};
use crate::index::FileIndex;
use crate::manifest::{History, Saved};
use crate::row::Row;
use crate::segment::{Facts, Index, Segment};
use crate::{Config, Disk, FileName, frame};

pub struct Recovered {
    pub segments: Vec<Arc<Segment>>,
    pub history: History,
    pub saved: Saved,
    /// Whether appends may go on in the last segment.
    pub resumes: bool,
}

/// A segment's frames, read from its file.
pub struct Survey {
    number: u64,
    len: u32,
    pub rows: Vec<Row>,
    holes: Vec<Range<u32>>,
    /// The ends of those holes that may end inside a damaged record.
    ragged: Vec<u32>,
    /// Where the last batch starts.
    last_batch: u32,
}

impl Survey {
    pub fn take(disk: &dyn Disk, number: u64, file_len: u64) -> io::Result<Self> {
        let len = file_len.try_into().unwrap_or(u32::MAX);
        let (mut rows, mut last_batch) = (Vec::new(), 0);
        let scanned = frame::scan(disk, number, 0..len, len, |frame| {
            if frame.opens_batch {
                last_batch = frame.row.offset();
            }
            rows.push(frame.row);
        })?;
        let mut ragged = Vec::new();
        for hole in &scanned.holes {
            ragged.extend((!frame::fills(disk, number, hole, len)?).then_some(hole.end));
        }
        Ok(Self { number, len, rows, holes: scanned.holes, ragged, last_batch })
    }

    pub fn into_segment(mut self, config: &Config) -> Segment {
        if config.is_guessable(self.number) {
            // A frame this near to damage may be one that a sender planted in the damaged record.
            self.rows.retain(|row| {
                let before =
                    &self.ragged[..self.ragged.partition_point(|end| *end <= row.offset())];
                before.last().is_none_or(|end| (row.offset() - end) as usize >= frame::MAX_FRAME)
            });
        }
        let mut segment = Segment::empty(self.number);
        segment.extend(&self.rows, self.len);
        segment.facts.holes = self.holes;
        segment
    }

    /// Ends it at the first hole past what is known to have been `synced`. Returns whether there is one.
    pub fn drop_torn_tail(&mut self, synced: u32) -> bool {
        let Some(torn) = self.holes.iter().position(|hole| hole.start >= synced) else {
            return false;
        };
        self.len = self.holes[torn].start;
        self.holes.truncate(torn);
        self.rows.retain(|row| row.offset() < self.len);
        true
    }

    /// Cuts the file there, and syncs the rest.
    fn settle_tail(&mut self, disk: &Owing, promised: u32) -> io::Result<()> {
        let name = FileName::Segment(self.number);
        let synced = promised.max(self.last_batch).min(self.len);
        if self.drop_torn_tail(synced) {
            disk.owe(Chore::Truncate(name, self.len.into()))?;
        }
        // After a failed sync the kernel still serves the bytes, but will never write them.
        // Only writing them again makes the next sync mean something.
        let doubtful = read_bytes(disk, name, synced.into(), (self.len - synced) as usize)?;
        disk.owe(Chore::Rewrite(name, synced.into(), doubtful))
    }
}

pub fn recover(disk: &Owing, config: &Config, now: Stamp) -> io::Result<Recovered> {
    let files: BTreeMap<_, _> = disk.list()?.into_iter().collect();
    let saved = Saved::load(disk, &files)?;
    let mut history = saved.manifest.history;
    history.last_arrival = crate::in_range(history.last_arrival);
    if history.last_lost == Stamp(0) {
        history.damage = 0;
    }
    let lengths = segment_lengths(&files);
    if saved.is_absent() && !lengths.is_empty() {
        history.count_damage(1, now);
    }

    let (mut segments, mut resumes) = (Vec::new(), false);
    let numbers = expected_segments(&files, &saved);
    for &number in &numbers {
        let len = lengths.get(&number).copied().unwrap_or(0);
        let sealed = open_sealed(disk, &files, number);
        // An older manifest may have been restored with an older segment, so the index counts too.
        let mut extent = saved.manifest.segments.get(&number).copied().unwrap_or_default();
        if let Some(Segment { facts, .. }) = &sealed {
            extent.len = extent.len.max(facts.len);
            extent.last_stored = extent.last_stored.max(facts.stored.last);
        }
        let is_short = len < extent.len.into() && extent.last_stored > Stamp(0);
        history.count_damage(is_short.into(), extent.last_stored);

        resumes = false;
        let (segment, lost) = match sealed {
            Some(segment) if u64::from(segment.facts.len) <= len => {
                // A manifest from a backup does not know of the holes, and only the scrub can close them.
                let Facts { holes, stored, .. } = &segment.facts;
                let is_uncounted = !holes.is_empty() && history.last_lost < stored.last;
                history.count_damage(is_uncounted.into(), stored.last);
                (segment, 0)
            }
            outdated => {
                let mut survey = Survey::take(disk, number, len)?;
                if lengths.keys().next_back() == Some(&number) {
                    survey.settle_tail(disk, extent.len)?;
                    resumes = survey.holes.is_empty()
                        && survey.len >= extent.len
                        && !config.is_guessable(number);
                }
                let lost = survey.holes.len() as u64;
                let mut segment = survey.into_segment(config);
                segment.facts.recall(extent);
                outdated.iter().for_each(|it| segment.facts.recall(it.facts.full_extent()));
                // An outdated index may be all that shows the loss, so it stays until the manifest
                // does. Other segments are sealed at once, so that memory holds the rows of one at a
                // time. On a full disk they stay in memory, and upkeep tries again.
                if outdated.is_none() {
                    disk.owe(Chore::Remove(FileName::Index(number)))?;
                    if !resumes {
                        segment = segment.sealed(disk).unwrap_or(segment);
                    }
                }
                (segment, lost)
            }
        };
        // Segments newer than the manifest are numbered without gaps.
        let skipped = number > history.next_segment && !saved.is_absent();
        history.count_damage(lost + u64::from(skipped), now.max(segment.facts.stored.last));
        history.next_segment = history.next_segment.max(number.saturating_add(1));
        history.last_arrival = history.last_arrival.max(segment.facts.arrived.last);
        segments.push(Arc::new(segment));
    }

    for &name in files.keys() {
        if matches!(name, FileName::Index(number) if !numbers.contains(&number)) {
            disk.owe(Chore::Remove(name))?;
        }
    }
    if !files.is_empty() {
        disk.owe(Chore::SyncFolder)?;
    }
    Ok(Recovered { segments, history, saved, resumes })
}

/// The segments that there are, and those that should be. An index outlasts its segment only if the
/// manifest has been told of that one's end.
pub fn expected_segments(files: &BTreeMap<FileName, u64>, saved: &Saved) -> BTreeSet<u64> {
    let found = files.keys().filter_map(|name| match *name {
        FileName::Segment(number) => Some(number),
        FileName::Index(number) if number >= saved.manifest.history.next_segment => Some(number),
        _ => None,
    });
    let promised = saved.manifest.segments.iter().filter(|it| it.1.last_stored > Stamp(0));
    found.chain(promised.map(|it| *it.0)).collect()
}

pub fn segment_lengths(files: &BTreeMap<FileName, u64>) -> BTreeMap<u64, u64> {
    let segments = files.iter().filter_map(|(name, len)| match name {
        FileName::Segment(number) => Some((*number, *len)),
        _ => None,
    });
    segments.collect()
}

/// The segment as its index describes it. `None` unless that can be read, and is whole.
pub fn open_sealed(
    disk: &dyn Disk,
    files: &BTreeMap<FileName, u64>,
    number: u64,
) -> Option<Segment> {
    let index_len = *files.get(&FileName::Index(number))?;
    let (facts, index) = FileIndex::open(disk, number, index_len).ok()??;
    Some(Segment::new(facts, Index::File(Arc::new(index))))
}
