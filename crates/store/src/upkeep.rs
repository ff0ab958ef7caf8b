//! The work that no request waits for: expiry, index files and the manifest; and mending.

use std::io;
use std::sync::Arc;

use base::Stamp;

use crate::config::MIN_SEGMENTS;
use crate::disk::unless_gone;
use crate::recover::Survey;
use crate::segment::{Index, Segment};
use crate::{Condition, Disk, Expiry, FileName, Store, StoreError};

/// How many of the newest sealed segments keep a filter of their messages in memory.
const FILTERED_SEGMENTS: usize = 16;

impl Store {
    /// Call about once a second. A step that fails is logged, and tried again in the next round.
    pub fn upkeep(&self) -> Condition {
        let Expiry { now, retention } = self.state.read().expiry;
        self.close_active(|_, began| now - began > retention / MIN_SEGMENTS);
        report("drop expired segments", self.expire());
        report("check its files", self.scrub());
        report("replace what it cannot read", self.review_unreadable());
        self.upkeep_indexes();
        report("free what it has handed over", self.shed());
        self.upkeep_manifest();
        self.probe();
        self.condition()
    }

    /// The part of upkeep that need not wait, once [`Store::segments_begun`] has risen.
    pub fn upkeep_indexes(&self) {
        report("write an index", self.seal());
    }

    pub fn segments_begun(&self) -> u64 {
        self.state.read().history.next_segment
    }

    /// The part of upkeep to call after the last append, so that a copy which lacks that shows it.
    pub fn upkeep_manifest(&self) {
        // A disk that was never appended to stays empty.
        if self.state.read().history.next_segment > 0 {
            let mut saved = self.saved.lock();
            let manifest = self.state.read().manifest();
            report("write its manifest", saved.note(&*self.disk, manifest));
        }
    }

    /// Ends appends to the active segment, if `is_due` says so of its number and beginning.
    pub(crate) fn close_active(&self, is_due: impl Fn(u64, Stamp) -> bool) {
        let due = || self.state.read().active.is_some_and(|(number, began)| is_due(number, began));
        if due() {
            let _between_appends = self.writer.lock();
            if due() {
                self.state.write().active = None;
            }
        }
    }

    fn expire(&self) -> Result<(), StoreError> {
        let _files = self.files.lock();
        let doomed = {
            let mut state = self.state.write();
            let horizon = state.expiry.horizon();
            if state.history.last_lost < horizon {
                state.history.last_lost = Stamp(0);
            }
            let facts = state.segments.iter().map(|it| &it.facts);
            let old = facts.filter(|facts| facts.stored.last < horizon).map(|facts| facts.number);
            state.doomed = old.filter(|&number| !state.is_active(number)).collect();
            state.doomed.clone()
        };
        if doomed.is_empty() {
            return Ok(());
        }
        let segments = self.segments();
        let going = segments.iter().filter(|it| doomed.contains(&it.facts.number));
        going.for_each(|segment| self.note_segment(segment));
        // The manifest takes over the last arrival, and stops promising these segments. If even
        // that has no room, freeing some comes first.
        match self.save_notes().map_err(StoreError::from) {
            Ok(()) | Err(StoreError::Full) => {}
            Err(error) => return Err(error),
        }
        for number in doomed {
            unless_gone(self.disk.remove(FileName::Segment(number)))?;
            Arc::make_mut(&mut self.state.write().segments).retain(|it| it.facts.number != number);
            unless_gone(self.disk.remove(FileName::Index(number)))?;
        }
        self.disk.sync_folder()?;
        if self.notes.read().is_unsaved {
            self.save_notes()?;
        }
        Ok(())
    }

    /// Moves the index of each closed segment from memory to a file.
    pub(crate) fn seal(&self) -> io::Result<()> {
        let _files = self.files.lock();
        let closed: Vec<_> = {
            let state = self.state.read();
            let unsealed = state.segments.iter().filter(|it| !it.is_sealed());
            unsealed.filter(|it| !state.is_active(it.facts.number)).cloned().collect()
        };
        for segment in closed {
            let Index::Memory(memory) = &segment.index else { continue };
            let mut sealed = segment.sealed(&*self.disk)?;
            sealed.messages = Some(Arc::new(memory.message_filter()));
            let mut state = self.state.write();
            state.replace(sealed);
            let mut filtered = state.segments.iter().rev().filter(|it| it.messages.is_some());
            if let Some(oldest) = filtered.nth(FILTERED_SEGMENTS) {
                let plain = Segment { messages: None, ..Segment::clone(oldest) };
                state.replace(plain);
            }
        }
        Ok(())
    }

    /// Builds the index of a segment again from the frames that are whole. This is the one cure
    /// for a bad record, a bad index and a file that has shrunk, gone or come back. `edition` is
    /// the one that the caller read.
    pub(crate) fn mend(&self, number: u64, edition: Option<u32>) -> io::Result<()> {
        self.close_active(|active, _| active == number);
        let _files = self.files.lock();
        let current = self.state.read().get(number).cloned();
        // It may have expired, or been mended by another thread, since it was read.
        let Some(old) = current.filter(|it| Some(it.edition) == edition) else { return Ok(()) };

        let files = self.disk.list()?;
        let file = files.iter().find(|(name, _)| *name == FileName::Segment(number));
        // The end of a file that was short at a start is known only from the manifest, which trails the appends.
        let full_len = old.facts.full_len();
        let most = if old.facts.len < full_len { u32::MAX } else { full_len };
        let len = file.map_or(0, |(_, len)| *len).min(most.into());
        let mut survey = Survey::take(&*self.disk, number, len)?;
        survey.drop_torn_tail(full_len);
        let mut new = survey.into_segment(&self.config);
        new.edition = old.edition + 1;
        new.facts.recall(old.facts.full_extent());
        // The rows alone do not tell, since some that were unreadable may be back.
        let has_more_damage = !new.facts.holes.iter().all(|hole| old.facts.has_counted(hole));
        let lost = old.facts.rows.saturating_sub(new.facts.rows).max(has_more_damage.into());
        tracing::warn!(segment = number, lost, "the log rebuilt the index of a damaged segment");
        {
            let mut state = self.state.write();
            state.history.count_damage(lost.into(), old.facts.stored.last);
            state.history.last_arrival = state.history.last_arrival.max(new.facts.arrived.last);
            state.replace(new);
            let is_whole = state.segments.iter().all(|it| it.facts.holes.is_empty());
            if is_whole && lost == 0 && !old.facts.holes.is_empty() {
                state.history.last_lost = Stamp(0);
            }
            state.revision += 1;
        }
        self.upkeep_manifest();
        // Left in place, the old index would bring the lost records back at the next start.
        unless_gone(self.disk.remove(FileName::Index(number)))?;
        self.disk.sync_folder()
    }
}

fn report(task: &str, result: Result<(), impl std::fmt::Display>) {
    if let Err(error) = result {
        tracing::warn!(%error, "the log could not {task}");
    }
}
