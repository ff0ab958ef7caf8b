//! One segment, as a request sees it.

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use base::{Stamp, TopicId};
use serde::{Deserialize, Serialize};

use crate::disk::{is_device_error, is_loss, unless_gone};
use crate::index::{Blocks, FileIndex, Filter, MemoryIndex};
use crate::manifest::Extent;
use crate::row::{Period, Row, Selection};
use crate::{Direction, Disk, FileName};

/// Room set aside for each row of an index file that is not written yet, with its share of the footer.
pub const INDEX_BYTES_PER_ROW: u64 = size_of::<Row>() as u64 + 4;

/// Why a read of a segment or its index failed.
#[derive(Debug)]
pub enum Fault {
    /// The files of the segment with this number are not what they were.
    Damaged(u64),
    /// The device has failed to read these frames of that segment.
    Unreadable(u64, Vec<Row>),
    Io(io::Error),
}

impl Fault {
    pub fn reading(segment: u64, error: io::Error) -> Self {
        if is_loss(&error) { Self::Damaged(segment) } else { Self::Io(error) }
    }

    /// An index can be built again, so one that the device fails to read need not be waited for.
    pub fn reading_index(segment: u64, error: io::Error) -> Self {
        if is_device_error(&error) { Self::Damaged(segment) } else { Self::reading(segment, error) }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// What is known of a segment without reading it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    pub number: u64,
    /// Its synced bytes.
    pub len: u32,
    pub rows: u32,
    pub messages: u32,
    pub sent: Period,
    pub arrived: Period,
    pub stored: Period,
    /// The most by which an arrival followed its message's `sent_at`.
    pub lag: Duration,
    /// The topic that takes the most room, after its bytes. Known once the segment is sealed.
    heaviest: Option<(u64, TopicId)>,
    /// The stretches of damage that have been counted and left out of the index. If the file has
    /// become shorter, the last goes on beyond `len`.
    pub holes: Vec<Range<u32>>,
}

impl Facts {
    /// The most that its file has held.
    pub fn full_len(&self) -> u32 {
        self.holes.last().map_or(0, |it| it.end).max(self.len)
    }

    /// Takes in what the segment has once been. What seems lost may read again, so its file must stay
    /// until that would have expired.
    pub fn recall(&mut self, Extent { len, last_stored }: Extent) {
        if last_stored > Stamp(0) {
            self.stored.add(last_stored);
        }
        if len > self.full_len() {
            let start = self.holes.pop_if(|it| it.end >= self.len).map_or(self.len, |it| it.start);
            self.holes.push(start..len);
        }
    }

    pub fn full_extent(&self) -> Extent {
        Extent { len: self.full_len(), last_stored: self.stored.last }
    }

    pub fn has_counted(&self, hole: &Range<u32>) -> bool {
        let at = self.holes.partition_point(|known| known.end <= hole.start);
        self.holes.get(at).is_some_and(|it| it.start <= hole.start && hole.end <= it.end)
    }
}

#[derive(Clone)]
pub enum Index {
    Memory(Arc<MemoryIndex>),
    File(Arc<FileIndex>),
}

#[derive(Clone)]
pub struct Segment {
    pub facts: Facts,
    pub index: Index,
    /// Rises each time the index is built again from the frames.
    pub edition: u32,
    /// The ids in a recent index file, which spare appends from reading it to find duplicates.
    pub messages: Option<Arc<Filter>>,
}

impl Segment {
    pub fn new(facts: Facts, index: Index) -> Self {
        Self { facts, index, edition: 0, messages: None }
    }

    pub fn empty(number: u64) -> Self {
        Self::new(Facts { number, ..Facts::default() }, Index::Memory(Arc::default()))
    }

    /// Takes in `rows`, whose frames are synced and end at `len`.
    pub fn extend(&mut self, rows: &[Row], len: u32) {
        let Index::Memory(index) = &self.index else { unreachable!("a sealed segment grew") };
        index.extend(rows);
        let facts = &mut self.facts;
        facts.len = len;
        facts.rows += rows.len() as u32;
        let mut lag = 0;
        for row in rows {
            facts.messages += u32::from(row.has_record());
            facts.sent.add(row.sent_at());
            facts.arrived.add(row.arrived());
            facts.stored.add(row.stored_at());
            lag = lag.max(row.arrived().0.saturating_sub(row.sent_at().0));
        }
        facts.lag = facts.lag.max(Duration::from_micros(lag));
    }

    pub fn heaviest(&self) -> Option<(u64, TopicId)> {
        match &self.index {
            Index::Memory(index) => index.heaviest(),
            Index::File(_) => self.facts.heaviest,
        }
    }

    /// The lists of chapters that it has some of.
    pub fn contents(&self) -> Vec<TopicId> {
        match &self.index {
            Index::Memory(index) => index.contents(),
            Index::File(index) => index.contents().to_vec(),
        }
    }

    /// Its index, if that is in a file.
    pub fn file(&self) -> Option<&FileIndex> {
        if let Index::File(index) = &self.index { Some(index) } else { None }
    }

    /// Times, in order and apart, that cover when its messages were sent.
    pub fn stretches(&self) -> impl Iterator<Item = Period> {
        let whole = (!self.is_sealed()).then_some(self.facts.sent);
        self.file().into_iter().flat_map(FileIndex::stretches).chain(whole)
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.index, Index::File(_))
    }

    /// The same segment with its index in a file.
    pub fn sealed(&self, disk: &dyn Disk) -> io::Result<Self> {
        let Index::Memory(memory) = &self.index else { return Ok(self.clone()) };
        let facts = Facts { heaviest: memory.heaviest(), ..self.facts.clone() };
        match FileIndex::write(disk, &facts, memory) {
            Ok(index) => Ok(Self { facts, index: Index::File(Arc::new(index)), ..self.clone() }),
            Err(error) => {
                unless_gone(disk.remove(FileName::Index(self.facts.number)))?;
                Err(error)
            }
        }
    }

    /// The room that its files take, or will once it is sealed.
    pub fn bytes(&self) -> u64 {
        let index = match &self.index {
            Index::Memory(_) => u64::from(self.facts.rows) * INDEX_BYTES_PER_ROW,
            Index::File(index) => index.file_len(),
        };
        u64::from(self.facts.len) + index
    }

    /// False if a [walk](Self::walk) would surely find nothing. Reads nothing from the disk.
    pub fn may_hold(&self, selection: &Selection) -> bool {
        if !self.facts.sent.overlaps(selection.sent)
            || !self.facts.stored.overlaps(selection.stored)
        {
            return false;
        }
        let one = (selection.first == selection.last).then_some(selection.first.key);
        match &self.index {
            Index::Memory(index) => one.is_none_or(|key| index.may_hold(key)),
            Index::File(index) => {
                let filtered = one.zip(self.messages.as_ref());
                filtered.is_none_or(|(key, messages)| messages.may_hold(key.id.0))
                    && index.may_hold(selection)
            }
        }
    }

    /// Visits the selected rows in order, until `visit` breaks off.
    pub fn walk(
        &self,
        blocks: &mut Blocks<'_>,
        selection: &Selection,
        direction: Direction,
        visit: impl FnMut(&Row) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        match &self.index {
            _ if !self.may_hold(selection) => {}
            Index::Memory(index) => index.walk(selection, direction, visit),
            Index::File(index) => index.walk(blocks, selection, direction, visit)?,
        }
        Ok(())
    }

    /// Visits all the selected rows, in any order.
    pub fn sweep(
        &self,
        blocks: &mut Blocks<'_>,
        selection: &Selection,
        mut visit: impl FnMut(&Row),
    ) -> Result<(), Fault> {
        match &self.index {
            Index::Memory(index)
                if selection.only_topic().is_none() && self.may_hold(selection) =>
            {
                index.sweep(selection, visit);
                Ok(())
            }
            _ => self.walk(blocks, selection, Direction::Newer, |row| {
                visit(row);
                ControlFlow::Continue(())
            }),
        }
    }
}
