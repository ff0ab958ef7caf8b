//! The group commit.

use std::io;
use std::sync::Arc;

use base::{Map, MessageId, Record, Stamp, TopicId};

use crate::config::{MAX_SEGMENT_BYTES, SECRET_NUMBERS};
use crate::disk::unless_gone;
use crate::notes::{Note, note_of};
use crate::reader::Reader;
use crate::row::Row;
use crate::segment::{Fault, INDEX_BYTES_PER_ROW, Segment};
use crate::{
    Added, Append, Disk, DiskFault, Entry, FileName, Store, StoreError, Synced, frame, is_new_try,
};

/// Bounds the memory of a segment of tiny records.
const MAX_SEGMENT_ROWS: u32 = 1 << 18;
/// If upkeep falls this many index files behind, appends write them, which bounds memory.
const MAX_UNSEALED: usize = 2;
/// The most that the frame buffer keeps between batches.
pub const KEPT_BUFFER: usize = 4 << 20;

#[derive(Default)]
pub struct Writer {
    pub frames: Vec<u8>,
    /// A segment, and its length before a write that failed and is not yet undone.
    failed: Option<(u64, u32)>,
}

/// A frame to be written.
struct Planned<'a> {
    record: &'a Record,
    arrived: Stamp,
    stored_at: Stamp,
    len: usize,
    copy: bool,
}

/// What a batch comes to.
struct Plan<'a> {
    frames: Vec<Planned<'a>>,
    added: Vec<Added>,
    /// The messages that have expired already.
    overdue: Vec<Note>,
}

impl Store {
    /// [`Store::take`], for a caller that need not know what was new.
    pub fn append(&self, batch: &[Append]) -> Result<(), StoreError> {
        self.take(batch).map(drop)
    }

    /// Stores `batch` with one write and one sync, and returns once it is durable. After an
    /// [`StoreError::Io`], part of it may turn up at the next start.
    pub fn take(&self, batch: &[Append]) -> Result<Synced, StoreError> {
        // Even a repeat, which writes nothing, promises that its record is on the disk.
        self.disk.settle().inspect_err(|error| self.note_fault(Some(error)))?;
        if self.segments().iter().filter(|it| !it.is_sealed()).count() > MAX_UNSEALED {
            self.seal().inspect_err(|error| self.note_fault(Some(error)))?;
        }
        self.mending(|_| {
            let mut writer = self.writer.lock();
            let Plan { frames, added, overdue } = self.plan(batch)?;
            self.note_overdue(&overdue)?;
            let result = if frames.is_empty() { Ok(()) } else { self.commit(&mut writer, &frames) };
            if self.state.read().unreadable.len() > 0 && batch.iter().any(|it| it.copy) {
                self.state.write().unreadable.has_copies = true;
            }
            Ok(result.map(|()| Synced { last_arrival: self.last_arrival(), added }))
        })?
    }

    /// Sorts `batch` into new messages, new arrivals, and what changes nothing.
    fn plan<'a>(&self, batch: &'a [Append]) -> Result<Plan<'a>, Fault> {
        let (segments, expiry) = (self.segments(), self.state.read().expiry);
        let horizon = expiry.horizon();
        let mut reader = Reader::new(&*self.disk, &segments, horizon);
        let entry = |it: &Append| Entry { topic: it.record.topic(), key: it.record.key() };
        let found = reader.find_each(&batch.iter().map(entry).collect::<Vec<_>>())?;

        let mut plan: Vec<Planned> = Vec::with_capacity(batch.len());
        // Each message's last place in `plan`.
        let mut planned = Map::<(TopicId, MessageId), usize>::default();
        planned.reserve(batch.len());
        let (mut added, mut overdue) = (vec![Added::Nothing; batch.len()], Vec::new());
        for ((&Append { ref record, arrived, stored_at, copy }, found), added) in
            batch.iter().zip(found).zip(&mut added)
        {
            let (topic, key) = (record.topic(), record.key());
            let held = match planned.get(&(topic, key.id)) {
                Some(&at) => Some((plan[at].arrived, plan[at].stored_at)),
                None => match found {
                    Some(held) => {
                        // Success is a promise that the record is here, so make sure of it.
                        match reader.records(&[held]) {
                            Err(Fault::Unreadable(..))
                                if copy && self.state.read().unreadable.has(&held) =>
                            {
                                let (arrived, stored_at) =
                                    (held.row.arrived(), held.row.stored_at());
                                planned.insert((topic, key.id), plan.len());
                                let len = held.row.frame_len();
                                plan.push(Planned { record, arrived, stored_at, len, copy });
                            }
                            read => drop(read?),
                        }
                        Some((held.arrivals.last, held.row.stored_at()))
                    }
                    None => None,
                },
            };
            let whole = (Added::Record, stored_at, frame::HEADER + record.bytes().len());
            let (kind, stored_at, len) = match held {
                None if stored_at >= horizon => whole,
                None => {
                    overdue.extend(note_of(Entry { topic, key }, arrived, stored_at));
                    continue;
                }
                // The old frame goes with its segment, so a later date needs the record again.
                Some((_, date)) if !copy && stored_at - date > expiry.renewal() => whole,
                Some((last, date)) if !copy && is_new_try(last, arrived) => {
                    (Added::Arrival, date, frame::REARRIVAL_FRAME)
                }
                _ => continue,
            };
            *added = kind;
            planned.insert((topic, key.id), plan.len());
            plan.push(Planned { record, arrived, stored_at, len, copy });
        }
        Ok(Plan { frames: plan, added, overdue })
    }

    fn commit(&self, writer: &mut Writer, plan: &[Planned]) -> Result<(), StoreError> {
        let len: u64 = plan.iter().map(|it| it.len as u64).sum();
        // A full store must still be able to send a topic elsewhere.
        let is_pointer = |it: &Planned| it.record.topic().is_contents();
        let limit = match plan.iter().all(|it| it.copy || is_pointer(it)) {
            true if plan.iter().all(is_pointer) => self.config.max_bytes,
            true => self.config.copy_limit(),
            false => self.config.publish_limit(),
        };
        let needed = len + plan.len() as u64 * INDEX_BYTES_PER_ROW;
        if len > MAX_SEGMENT_BYTES || self.state.read().bytes() + needed > limit {
            return Err(StoreError::Full);
        }
        let written = self.write(writer, plan, len);
        self.note_fault(written.as_ref().err());
        Ok(written?)
    }

    /// Checks that the folder takes writes. After a failure, it tries a real one and takes it back.
    pub(crate) fn probe(&self) {
        let result = self.disk.check_writable();
        if result.is_ok() && self.state.read().fault.is_none() {
            return;
        }
        let mut writer = self.writer.lock();
        let result = result.and_then(|()| {
            writer.undo_failure(&*self.disk)?;
            let facts = self.segment_for(frame::MAX_FRAME as u64)?.facts;
            writer.frames = vec![0; frame::MAX_FRAME];
            writer.write(&*self.disk, facts.number, facts.len)?;
            writer.take_back(&*self.disk, facts.number, facts.len)
        });
        self.note_fault(result.as_ref().err());
    }

    fn note_fault(&self, error: Option<&io::Error>) {
        let fault = error.map(DiskFault::of);
        if self.state.read().fault != fault {
            self.state.write().fault = fault;
            match error {
                Some(error) => tracing::error!(%error, "the log takes no writes"),
                None => tracing::info!("the log takes writes again"),
            }
        }
    }

    fn write(&self, writer: &mut Writer, plan: &[Planned], len: u64) -> io::Result<()> {
        writer.undo_failure(&*self.disk)?;
        let mut segment = self.segment_for(len)?;
        let (number, start) = (segment.facts.number, segment.facts.len);

        writer.frames.clear();
        let encode = |it: &Planned| {
            let entry = Entry { topic: it.record.topic(), key: it.record.key() };
            let offset = start + writer.frames.len() as u32;
            let row = Row::new(entry, it.arrived, it.stored_at, offset, it.len);
            frame::encode(&mut writer.frames, number, &row, row.has_record().then_some(it.record));
            row
        };
        let rows: Vec<Row> = plan.iter().map(encode).collect();
        writer.write(&*self.disk, number, start)?;

        segment.extend(&rows, start + len as u32);
        let mut state = self.state.write();
        state.history.last_arrival = state.history.last_arrival.max(segment.facts.arrived.last);
        state.replace(segment);
        Ok(())
    }

    /// The active segment if it has room for `len` more bytes, or else a new one.
    pub(crate) fn segment_for(&self, len: u64) -> io::Result<Segment> {
        let number = {
            let state = self.state.read();
            let active = state.active.and_then(|(number, _)| state.get(number));
            let fits = |it: &&Arc<Segment>| {
                let has_room = u64::from(it.facts.len) + len <= self.config.segment_limit();
                it.facts.len == 0 || has_room && it.facts.rows < MAX_SEGMENT_ROWS
            };
            if let Some(segment) = active.filter(fits) {
                return Ok(Segment::clone(segment));
            }
            state.history.next_segment
        };
        let first = self.config.first_segment.into();
        let number = if number < SECRET_NUMBERS.start.into() { number.max(first) } else { number };
        if number == first {
            // From here on, segments without a manifest are a sign of damage, and so is a gap.
            self.state.write().history.next_segment = number;
            self.save_manifest()?;
        }
        // The last segment is the only one that may have a torn tail, so the old one is closed
        // even if the new one's file turns out to be unusable.
        self.state.write().active = None;
        self.disk.create(FileName::Segment(number))?;
        self.disk.sync_folder()?;
        let segment = Segment::empty(number);
        let mut state = self.state.write();
        Arc::make_mut(&mut state.segments).push(Arc::new(segment.clone()));
        state.active = Some((number, state.expiry.now));
        state.history.next_segment = number.saturating_add(1);
        Ok(segment)
    }
}

impl Writer {
    pub fn write(&mut self, disk: &dyn Disk, number: u64, at: u32) -> io::Result<()> {
        let name = FileName::Segment(number);
        let written = disk.write(name, at.into(), &self.frames).and_then(|()| disk.sync(name));
        self.frames.clear();
        self.frames.shrink_to(KEPT_BUFFER);
        if written.is_err() {
            self.failed = Some((number, at));
            // "Full" promises that nothing was stored, which is unknown if this fails.
            self.undo_failure(disk).map_err(io::Error::other)?;
        }
        written
    }

    /// Cuts a segment back to `len`.
    pub fn take_back(&mut self, disk: &dyn Disk, number: u64, len: u32) -> io::Result<()> {
        self.failed = Some((number, len));
        self.undo_failure(disk)
    }

    /// A sync that failed is never tried again, as the second would succeed without writing
    /// anything. Its bytes are cut off, and until that works nothing more is written.
    pub fn undo_failure(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if let Some((number, len)) = self.failed {
            let name = FileName::Segment(number);
            unless_gone(disk.truncate(name, len.into()).and_then(|()| disk.sync(name)))?;
            self.failed = None;
        }
        Ok(())
    }
}
