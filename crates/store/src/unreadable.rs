//! Records that the device fails to read.
//!
//! They stay in their index, since they may be sound, and a request that needs their bytes fails. Fellows
//! are asked for them. A copy is written beside the original, which is forgotten once that copy reads.

use std::collections::BTreeMap;
use std::ops::Range;

use base::Span;

use crate::reader::{Held, Reader};
use crate::row::Row;
use crate::segment::{Fault, Segment};
use crate::{Answer, Disk, FileName, Store, StoreError};

/// A segment's worth, in about 30 MiB. The scrub finds any others again.
const MAX_ROWS: usize = 1 << 18;

#[derive(Default)]
pub struct Unreadable {
    /// By segment and offset.
    rows: BTreeMap<(u64, u32), Row>,
    /// Some of them may have a second frame by now.
    pub has_copies: bool,
}

impl Unreadable {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has(&self, held: &Held) -> bool {
        self.rows.contains_key(&(held.segment, held.row.offset()))
    }
}

impl Store {
    pub(crate) fn note_unreadable(&self, segment: u64, rows: impl IntoIterator<Item = Row>) {
        let noted = &mut self.state.write().unreadable.rows;
        let rows = rows.into_iter().take(MAX_ROWS - noted.len());
        noted.extend(rows.map(|row| ((segment, row.offset()), row)));
    }

    /// The same for the records in these `parts`, which are in order and apart.
    pub(crate) fn note_unreadable_parts(
        &self,
        segment: &Segment,
        parts: &[Range<u32>],
    ) -> Result<(), Fault> {
        let mut rows = if parts.is_empty() { return Ok(()) } else { self.rows(segment)? };
        rows.retain(|row| {
            let next = parts.get(parts.partition_point(|it| it.end <= row.offset()));
            row.has_record() && next.is_some_and(|it| it.contains(&row.offset()))
        });
        self.note_unreadable(segment.facts.number, rows);
        Ok(())
    }

    /// It names none while the log's end fails too, since a copy would fare no better.
    pub(crate) fn unreadable_in(&self, span: Span) -> Answer {
        let segments = self.segments();
        let end = segments.iter().map(|it| &it.facts).rfind(|it| it.len > 0);
        let is_of_use = end.is_some_and(|it| self.reads(it.number, it.len - 1..it.len));
        let state = self.state.read();
        let rows = state.unreadable.rows.values();
        let wanted = rows.filter(|row| is_of_use && span.contains(row.topic().prefix()));
        let entries = BTreeMap::from_iter(wanted.map(|row| (row.entry(), row.arrived())));
        Answer::Entries { entries: entries.into_iter().collect(), more: false }
    }

    fn reads(&self, segment: u64, part: Range<u32>) -> bool {
        let mut bytes = vec![0; part.len()];
        self.disk.read(FileName::Segment(segment), part.start.into(), &mut bytes).is_ok()
    }

    /// Forgets those that read again, have expired or have been copied.
    pub(crate) fn review_unreadable(&self) -> Result<(), StoreError> {
        let (rows, has_copies) = {
            let unreadable = &mut self.state.write().unreadable;
            let rows = unreadable.rows.iter().map(|(place, row)| (place.0, *row));
            (Vec::from_iter(rows), std::mem::take(&mut unreadable.has_copies))
        };
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            let (number, rows) = (rows[0].0, Vec::from_iter(rows.iter().map(|it| it.1)));
            let is_gone = self.state.read().get(number).is_none();
            // A bad sector can take seconds to fail, so each round tries only one.
            let sound = rows.iter().take_while(|row| is_gone || self.reads(number, row.place()));
            let mut done = Vec::from_iter(sound.map(Row::offset));
            if has_copies {
                let rest = &rows[done.len()..];
                done.extend(self.mending(|segments| {
                    self.drop_copied(
                        Reader::new(&*self.disk, segments, self.horizon()),
                        number,
                        rest,
                    )
                })?);
            }
            let horizon = self.horizon();
            done.extend(rows.iter().filter(|row| row.stored_at() < horizon).map(Row::offset));
            let noted = &mut self.state.write().unreadable.rows;
            done.into_iter().for_each(|offset| _ = noted.remove(&(number, offset)));
        }
        Ok(())
    }

    /// Takes those of `rows` out of their index whose records read elsewhere, and returns their offsets.
    fn drop_copied(
        &self,
        mut reader: Reader<'_>,
        number: u64,
        rows: &[Row],
    ) -> Result<Vec<u32>, Fault> {
        let found = reader.find_each(&Vec::from_iter(rows.iter().map(Row::entry)))?;
        let mut copied = Vec::new();
        for (row, held) in rows.iter().zip(found) {
            let other = held.filter(|it| (it.segment, it.row) != (number, *row));
            if other.is_some_and(|it| reader.records(&[it]).is_ok()) {
                copied.push(row.offset());
            }
        }
        if copied.is_empty() {
            return Ok(copied);
        }
        self.close_active(|active, _| active == number);
        let _files = self.files.lock();
        let Some(old) = self.state.read().get(number).cloned() else { return Ok(copied) };
        let (mut kept, mut new) = (self.rows(&old)?, Segment::empty(number));
        kept.retain(|row| copied.binary_search(&row.offset()).is_err());
        kept.sort_unstable_by_key(Row::offset);
        new.extend(&kept, old.facts.len);
        (new.edition, new.facts.holes) = (old.edition + 1, old.facts.holes.clone());
        new.facts.recall(old.facts.full_extent());
        let mut state = self.state.write();
        state.replace(new);
        state.revision += 1;
        Ok(copied)
    }
}
