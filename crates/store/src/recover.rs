//! Opening a log: tells a torn tail, which is cut, from damage, which is counted and stepped over.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use base::Stamp;

use crate::disk::{Chore, Owing, read_bytes};
use crate::index::FileIndex;
use crate::manifest::{History, Saved};
use crate::row::Row;
use crate::segment::{Index, Segment};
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

    /// Cuts the file at the first hole past what is known to have been synced, and syncs the rest.
    fn settle_tail(&mut self, disk: &Owing, promised: u32) -> io::Result<()> {
        let name = FileName::Segment(self.number);
        let synced = promised.max(self.last_batch).min(self.len);
        if let Some(torn) = self.holes.iter().position(|hole| hole.start >= synced) {
            self.len = self.holes[torn].start;
            self.holes.truncate(torn);
            self.rows.retain(|row| row.offset() < self.len);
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
    for (number, extent) in &saved.manifest.segments {
        let is_short = lengths.get(number).unwrap_or(&0) < &extent.len.into();
        let held_any = extent.last_stored > Stamp(0);
        history.count_damage((is_short && held_any).into(), extent.last_stored);
    }

    let (mut segments, mut resumes) = (Vec::new(), false);
    for (&number, &len) in &lengths {
        let is_last = lengths.range(number..).nth(1).is_none();
        let (segment, lost) =
            match open_sealed(disk, &files, number).filter(|it| u64::from(it.facts.len) <= len) {
                Some(segment) => (segment, 0),
                None => {
                    let mut survey = Survey::take(disk, number, len)?;
                    disk.owe(Chore::Remove(FileName::Index(number)))?;
                    let extent = saved.manifest.segments.get(&number).copied().unwrap_or_default();
                    if is_last {
                        survey.settle_tail(disk, extent.len)?;
                        resumes = survey.holes.is_empty()
                            && survey.len >= extent.len
                            && !config.is_guessable(number);
                    }
                    let lost = survey.holes.len() as u64;
                    let mut segment = survey.into_segment(config);
                    if extent.last_stored > Stamp(0) {
                        segment.facts.stored.add(extent.last_stored);
                    }
                    // Sealed at once, so that memory holds one segment's rows at a time. On a full
                    // disk they stay in memory, and upkeep tries again.
                    (if resumes { segment } else { segment.sealed(disk).unwrap_or(segment) }, lost)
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
        if matches!(name, FileName::Index(number) if !lengths.contains_key(&number)) {
            disk.owe(Chore::Remove(name))?;
        }
    }
    if !files.is_empty() {
        disk.owe(Chore::SyncFolder)?;
    }
    Ok(Recovered { segments, history, saved, resumes })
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
