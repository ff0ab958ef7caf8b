//! Making room on a log that is nearly full, by dropping the spans that its store has handed over.
//!
//! What is still wanted of a segment is written to a new one, which then takes its place. A crash in
//! between leaves some messages in both. Summaries count those twice, and other answers name them once,
//! until one of the two is weighed again.

use std::collections::BTreeSet;
use std::sync::Arc;

use base::Span;

use crate::append::{KEPT_BUFFER, Writer};
use crate::disk::unless_gone;
use crate::index::Blocks;
use crate::row::{Period, Row, Selection};
use crate::segment::{Fault, Segment};
use crate::{Disk, Entry, FileName, Store, StoreError, frame};

/// A segment is written again only if that frees one part in this many of it.
const WORTHWHILE: u64 = 32;

/// The spans that the store answers for.
#[derive(Clone)]
pub(crate) struct Duty {
    spans: Arc<[Span]>,
    /// The segments before this one have been weighed under them.
    next: u64,
}

impl Store {
    /// Lets upkeep drop what lies outside `spans`. Nothing inside them goes once this has returned,
    /// and with `None` nothing at all. It never waits for the disk.
    pub fn set_spans(&self, spans: Option<Vec<Span>>) {
        self.state.write().duty = spans.map(|spans| Duty { spans: spans.into(), next: 0 });
    }

    /// Replaces at most one segment. One that fails is not tried again under the same spans.
    pub(crate) fn shed(&self) -> Result<(), StoreError> {
        let Some((number, spans)) = self.next_to_weigh() else { return Ok(()) };
        self.mending(|segments| {
            let Some(old) = segments.iter().find(|it| it.facts.number == number) else {
                return Ok(());
            };
            let mut wanted = self.rows(old)?;
            let weight = |rows: &[Row]| rows.iter().map(|it| it.frame_len() as u64).sum::<u64>();
            let before = weight(&wanted);
            wanted.retain(|row| spans.iter().any(|span| span.contains(row.topic().prefix())));
            wanted.sort_unstable_by_key(Row::offset);
            for other in segments.iter().filter(|it| it.facts.number != number) {
                self.leave_out_twins(&mut wanted, other)?;
            }
            let freed = before - weight(&wanted);
            match freed > u64::from(old.facts.len) / WORTHWHILE {
                true => self.supplant(old, &wanted, &spans),
                false => Ok(()),
            }
        })
    }

    pub(crate) fn rows(&self, segment: &Segment) -> Result<Vec<Row>, Fault> {
        let mut rows = Vec::new();
        for all in Selection::span(Span::ALL, Period::ALL, Period::ALL) {
            segment.sweep(&mut Blocks::new(&*self.disk), &all, |row| rows.push(*row))?;
        }
        Ok(rows)
    }

    /// Takes from `wanted` the frames that a crash has left in `other` too. They were copied in order, so
    /// the first is among them if any is.
    fn leave_out_twins(&self, wanted: &mut Vec<Row>, other: &Segment) -> Result<(), Fault> {
        let gist = |row: &Row| (row.entry(), row.arrived(), row.stored_at(), row.frame_len());
        let first = wanted.first().filter(|it| other.facts.sent.contains(it.entry().key.sent_at));
        let Some(first @ (Entry { topic, key }, ..)) = first.map(gist) else { return Ok(()) };
        let (same, mut is_twin) = (Selection::keys(topic, key, key, Period::ALL), false);
        other.sweep(&mut Blocks::new(&*self.disk), &same, |row| is_twin |= gist(row) == first)?;
        if is_twin {
            let twins: BTreeSet<_> = self.rows(other)?.iter().map(gist).collect();
            wanted.retain(|row| !twins.contains(&gist(row)));
        }
        Ok(())
    }

    fn next_to_weigh(&self) -> Option<(u64, Arc<[Span]>)> {
        let state = &mut *self.state.write();
        let is_cramped = state.bytes() > self.config.shed_limit();
        let duty = state.duty.as_mut().filter(|_| is_cramped && state.fault.is_none())?;
        let next = state.segments.iter().find(|it| it.facts.number >= duty.next);
        let number = next.filter(|it| it.is_sealed())?.facts.number;
        duty.next = number + 1;
        Some((number, duty.spans.clone()))
    }

    /// The new segment takes no appends, which would keep it from expiring when the old one would have.
    fn supplant(&self, old: &Segment, wanted: &[Row], spans: &Arc<[Span]>) -> Result<(), Fault> {
        let (mut writer, _files) = (self.writer.lock(), self.files.lock());
        writer.undo_failure(&*self.disk)?;
        self.state.write().active = None;
        // The listed one shares its index with its clones, and must stay empty if we give up.
        let mut new = Segment::empty(self.segment_for(0)?.facts.number);
        self.state.write().active = None;
        let (number, gone) = (new.facts.number, old.facts.number);

        let copied = self.copy_frames(&mut writer, old, wanted, &mut new);
        let mut state = self.state.write();
        let is_current = state.duty.as_ref().is_some_and(|it| Arc::ptr_eq(&it.spans, spans))
            && state.get(gone).is_some_and(|it| it.edition == old.edition);
        if copied.is_err() || !is_current {
            drop(state);
            writer.take_back(&*self.disk, number, 0)?;
            return copied;
        }
        state.replace(new);
        state.revision += 1;
        Arc::make_mut(&mut state.segments).retain(|it| it.facts.number != gone);
        drop((state, writer));

        self.save_manifest()?;
        unless_gone(self.disk.remove(FileName::Segment(gone)))?;
        unless_gone(self.disk.remove(FileName::Index(gone)))?;
        Ok(self.disk.sync_folder()?)
    }

    /// Syncs the frames of `wanted`, which are in the order of `old`, into the empty segment `new`.
    fn copy_frames(
        &self,
        writer: &mut Writer,
        old: &Segment,
        wanted: &[Row],
        new: &mut Segment,
    ) -> Result<(), Fault> {
        let (from, to) = (old.facts.number, new.facts.number);
        let same_batch = |a: &Row, b: &Row| {
            a.offset() as usize / KEPT_BUFFER == b.offset() as usize / KEPT_BUFFER
        };
        for batch in wanted.chunk_by(same_batch) {
            let (first, last) = (batch[0].offset(), batch[batch.len() - 1]);
            let mut bytes = vec![0; (last.offset() - first) as usize + last.frame_len()];
            let read = self.disk.read(FileName::Segment(from), first.into(), &mut bytes);
            read.map_err(|error| Fault::reading(from, error))?;
            let (bytes, start, mut rows) = (bytes.into(), new.facts.len, Vec::new());
            writer.frames.clear();
            for row in batch {
                let frame =
                    frame::decode(&bytes, (row.offset() - first) as usize, from, row.offset());
                let frame = frame.filter(|it| it.row.entry() == row.entry());
                let record = frame.ok_or(Fault::Damaged(from))?.record;
                let at = start + writer.frames.len() as u32;
                let row =
                    Row::new(row.entry(), row.arrived(), row.stored_at(), at, row.frame_len());
                frame::encode(&mut writer.frames, to, &row, record.as_ref());
                rows.push(row);
            }
            let end = start + writer.frames.len() as u32;
            writer.write(&*self.disk, to, start)?;
            new.extend(&rows, end);
        }
        Ok(())
    }
}
