//! The index file of a closed segment: sorted rows in blocks, their tallies, then a footer.
//! Only the footer stays in memory, and it leads straight to the block that a lookup needs.

use std::io;
use std::ops::{ControlFlow, Range};

use base::{Stamp, TopicId};
use serde::{Deserialize, Serialize};
use zerocopy::{FromZeros, IntoBytes};

use super::stretch::{Stretch, Stretches};
use super::{Filter, MemoryIndex, visit_toward};
use crate::disk::read_bytes;
use crate::row::{Period, Row, Selection};
use crate::segment::{Facts, Fault};
use crate::tally::{Tallies, Tally};
use crate::{Direction, Disk, Entry, FileName, envelope};

const BLOCK_ROWS: usize = 128;
const BLOCK_BYTES: usize = BLOCK_ROWS * size_of::<Row>();
/// Blocks that are tallied together, in buckets of `TALLY_SHIFT`, so that a summary of the whole
/// history reads only the rows at the ends of its span.
const GROUP_BLOCKS: usize = 8;
const GROUP_ROWS: usize = GROUP_BLOCKS * BLOCK_ROWS;
pub const TALLY_SHIFT: u32 = 32;
const WRITE_ROWS: usize = 4 * GROUP_ROWS;
const TRAILER: u64 = size_of::<u32>() as u64;

#[derive(Serialize, Deserialize)]
pub struct FileIndex {
    number: u64,
    rows: u32,
    blocks: Vec<Block>,
    /// Stands for the `stretches` in a file that has only one.
    topics: Filter,
    tallies_len: u32,
    /// In an envelope of their own after the footer's, if there are any.
    #[serde(skip)]
    contents: Vec<TopicId>,
    /// In an envelope after that one, if there are several.
    #[serde(skip)]
    stretches: Vec<Stretch>,
    #[serde(skip)]
    file_len: u64,
}

#[derive(Serialize, Deserialize)]
struct Block {
    /// The topic and `sent_at` of its first row.
    starts: (TopicId, Stamp),
    checksum: u32,
}

/// Reads index blocks for one request, and keeps the last, which a run of lookups often shares.
pub struct Blocks<'a> {
    pub disk: &'a dyn Disk,
    /// If set, reads fail where they would wait for the device, and so does any block beyond this
    /// many more.
    pub cached_only: Option<usize>,
    /// A read has had to wait for the device, so those to come are worth [prefetching](Disk::prefetch).
    pub is_cold: bool,
    loaded: Option<(u64, usize)>,
    rows: Vec<Row>,
}

impl<'a> Blocks<'a> {
    pub fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, cached_only: None, is_cold: false, loaded: None, rows: Vec::new() }
    }

    pub fn read(&mut self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !self.is_cold {
            match self.disk.read_cached(name, at, buffer) {
                Err(_) if self.cached_only.is_none() => self.is_cold = true,
                result => return result,
            }
        }
        self.disk.read(name, at, buffer)
    }

    fn load(&mut self, index: &FileIndex, block: usize) -> Result<&[Row], Fault> {
        if self.loaded != Some((index.number, block)) {
            self.loaded = None;
            if let Some(left) = &mut self.cached_only {
                *left = left.checked_sub(1).ok_or(io::Error::from(io::ErrorKind::WouldBlock))?;
            }
            let rows = BLOCK_ROWS.min(index.rows as usize - block * BLOCK_ROWS);
            let mut buffer = std::mem::take(&mut self.rows);
            buffer.resize(rows, Row::new_zeroed());
            let (bytes, at) = (buffer.as_mut_bytes(), (block * BLOCK_BYTES) as u64);
            let read = self.read(FileName::Index(index.number), at, bytes);
            read.map_err(|error| Fault::reading_index(index.number, error))?;
            if crc32fast::hash(bytes) != index.blocks[block].checksum {
                return Err(Fault::Damaged(index.number));
            }
            (self.loaded, self.rows) = (Some((index.number, block)), buffer);
        }
        Ok(&self.rows)
    }
}

impl FileIndex {
    /// The file's name need not reach the disk: an index that is missing is built again.
    pub fn write(disk: &dyn Disk, facts: &Facts, memory: &MemoryIndex) -> io::Result<Self> {
        let name = FileName::Index(facts.number);
        disk.create(name)?;
        let (mut blocks, mut groups, mut at) = (Vec::new(), Vec::new(), 0);
        let mut stretches = Stretches::new(memory.sent());
        memory.export(WRITE_ROWS, |rows| {
            rows.iter().for_each(|row| stretches.add(row));
            blocks.extend(rows.chunks(BLOCK_ROWS).map(|block| Block {
                starts: (block[0].topic(), block[0].sent_at()),
                checksum: crc32fast::hash(block.as_bytes()),
            }));
            groups.extend(rows.as_chunks::<GROUP_ROWS>().0.iter().map(|group| {
                let mut tallies = Tallies::new(TALLY_SHIFT);
                group.iter().for_each(|row| tallies.count(row));
                tallies.finish()
            }));
            let start = at;
            at += size_of_val(rows) as u64;
            disk.write(name, start, rows.as_bytes())
        })?;
        let tallies = envelope::wrap(&groups);
        let mut stretches = stretches.finish();
        let topics = match stretches.len() {
            1 => stretches.remove(0).topics,
            _ => Filter::full(),
        };
        let index = Self {
            number: facts.number,
            rows: facts.rows,
            blocks,
            topics,
            tallies_len: tallies.len() as u32,
            contents: memory.contents(),
            stretches,
            file_len: 0,
        };
        let mut footer = envelope::wrap(&(facts, &index));
        if !index.contents.is_empty() || !index.stretches.is_empty() {
            footer.extend(envelope::wrap(&index.contents));
        }
        if !index.stretches.is_empty() {
            footer.extend(envelope::wrap(&index.stretches));
        }
        let rest = [&tallies[..], &footer, &(footer.len() as u32).to_le_bytes()].concat();
        disk.write(name, at, &rest)?;
        disk.sync(name)?;
        Ok(index.loaded(facts, at + rest.len() as u64))
    }

    /// Makes what the footer says ready for use.
    fn loaded(mut self, facts: &Facts, file_len: u64) -> Self {
        if self.stretches.is_empty() {
            self.stretches = vec![Stretch::whole(facts.sent, std::mem::take(&mut self.topics))];
        }
        self.blocks.shrink_to_fit();
        Self { file_len, ..self }
    }

    /// Reads the footer. `None` if the file is damaged, unfinished or of another format.
    pub fn open(disk: &dyn Disk, number: u64, file_len: u64) -> io::Result<Option<(Facts, Self)>> {
        let name = FileName::Index(number);
        let Some(end) = file_len.checked_sub(TRAILER) else { return Ok(None) };
        let trailer = read_bytes(disk, name, end, TRAILER as usize)?;
        let len = u32::from_le_bytes(trailer.try_into().expect("four bytes were read"));
        let Some(start) = end.checked_sub(len.into()) else { return Ok(None) };
        let footer = read_bytes(disk, name, start, len as usize)?;
        let Ok((mut facts, mut index)) = envelope::unwrap::<(Facts, Self)>(&footer) else {
            return Ok(None);
        };
        if let rest @ [_, ..] = envelope::after(&footer) {
            let Ok(contents) = envelope::unwrap(rest) else { return Ok(None) };
            index.contents = contents;
        }
        if let rest @ [_, ..] = envelope::after(envelope::after(&footer)) {
            let Ok(stretches) = envelope::unwrap(rest) else { return Ok(None) };
            index.stretches = stretches;
        }
        if crate::in_range(facts.arrived.last) != facts.arrived.last {
            facts.arrived.last = Stamp(crate::RENEWED.0 + 7);
            facts.arrived.add(crate::RENEWED);
        }
        let index = index.loaded(&facts, file_len);
        let fits = (facts.number, index.number) == (number, number)
            && index.blocks.len() == (index.rows as usize).div_ceil(BLOCK_ROWS)
            && index.tallies_at() + u64::from(index.tallies_len) == start;
        Ok(fits.then_some((facts, index)))
    }

    pub fn file_len(&self) -> u64 {
        self.file_len
    }

    pub fn contents(&self) -> &[TopicId] {
        &self.contents
    }

    pub fn may_hold(&self, selection: &Selection) -> bool {
        self.stretches.iter().any(|it| it.may_hold(selection))
    }

    /// When its messages were sent, in order.
    pub fn stretches(&self) -> impl Iterator<Item = Period> {
        self.stretches.iter().map(|it| it.sent)
    }

    /// The block at which a walk is likely to begin.
    pub fn first_block(&self, selection: &Selection, direction: Direction) -> usize {
        let Entry { topic, key } = match direction {
            Direction::Newer => selection.first,
            Direction::Older => selection.last,
        };
        self.blocks.partition_point(|block| block.starts < (topic, key.sent_at)).saturating_sub(1)
    }

    pub fn prefetch(&self, disk: &dyn Disk, block: usize) {
        disk.prefetch(FileName::Index(self.number), (block * BLOCK_BYTES) as u64, BLOCK_BYTES);
    }

    /// Visits the selected rows in order, until `visit` breaks off.
    pub fn walk(
        &self,
        blocks: &mut Blocks<'_>,
        selection: &Selection,
        direction: Direction,
        visit: impl FnMut(&Row) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let range = self.blocks_of(blocks, selection)?;
        self.walk_blocks(blocks, range, selection, direction, visit)
    }

    /// Counts the rows of `selection`, which must set no limit on times.
    pub fn tally(
        &self,
        blocks: &mut Blocks<'_>,
        selection: &Selection,
        tallies: &mut Tallies,
    ) -> Result<(), Fault> {
        let all = self.blocks_of(blocks, selection)?;
        // Only the first and the last block can hold rows from outside the selection.
        let inner =
            (all.start + 1).div_ceil(GROUP_BLOCKS)..all.end.saturating_sub(1) / GROUP_BLOCKS;
        let mut unread = [all.clone(), 0..0];
        if tallies.shift() == TALLY_SHIFT && !inner.is_empty() {
            unread = [all.start..inner.start * GROUP_BLOCKS, inner.end * GROUP_BLOCKS..all.end];
            self.groups(blocks.disk)?[inner].iter().flatten().for_each(|tally| tallies.add(tally));
        }
        unread.into_iter().try_for_each(|range| {
            self.walk_blocks(blocks, range, selection, Direction::Newer, |row| {
                tallies.count(row);
                ControlFlow::Continue(())
            })
        })
    }

    /// Checks the share of the blocks that `part` is of `whole`.
    pub fn verify(
        &self,
        blocks: &mut Blocks<'_>,
        part: Range<u32>,
        whole: u32,
    ) -> Result<(), Fault> {
        let scale = |at: u32| at as usize * self.blocks.len() / whole.max(1) as usize;
        (scale(part.start)..scale(part.end))
            .try_for_each(|block| blocks.load(self, block).map(drop))
    }

    fn tallies_at(&self) -> u64 {
        u64::from(self.rows) * size_of::<Row>() as u64
    }

    fn groups(&self, disk: &dyn Disk) -> Result<Vec<Vec<Tally>>, Fault> {
        let name = FileName::Index(self.number);
        let mut bytes = vec![0; self.tallies_len as usize];
        let read = disk.read(name, self.tallies_at(), &mut bytes);
        read.map_err(|error| Fault::reading_index(self.number, error))?;
        let groups = envelope::unwrap::<Vec<_>>(&bytes).ok();
        let whole = groups.filter(|groups| groups.len() == self.rows as usize / GROUP_ROWS);
        whole.ok_or(Fault::Damaged(self.number))
    }

    fn blocks_of(&self, blocks: &mut Blocks<'_>, it: &Selection) -> Result<Range<usize>, Fault> {
        let before = self.count_starts(blocks, it.first, Entry::lt)?;
        Ok(before.saturating_sub(1)..self.count_starts(blocks, it.last, Entry::le)?)
    }

    /// How many blocks have a first row that `precedes` the `entry`. The footer has no ids, so those
    /// that start at its very `sent_at` are bisected by reading them.
    fn count_starts(
        &self,
        blocks: &mut Blocks<'_>,
        entry: Entry,
        precedes: fn(&Entry, &Entry) -> bool,
    ) -> Result<usize, Fault> {
        let tie = (entry.topic, entry.key.sent_at);
        let mut low = self.blocks.partition_point(|block| block.starts < tie);
        let mut high = self.blocks.partition_point(|block| block.starts <= tie);
        while low < high {
            let middle = low.midpoint(high);
            match precedes(&blocks.load(self, middle)?[0].entry(), &entry) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(low)
    }

    fn walk_blocks(
        &self,
        blocks: &mut Blocks<'_>,
        range: Range<usize>,
        selection: &Selection,
        direction: Direction,
        mut visit: impl FnMut(&Row) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let flow = visit_toward(direction, range, |block| {
            let rows = match blocks.load(self, block) {
                Ok(rows) => rows,
                Err(fault) => return ControlFlow::Break(Err(fault)),
            };
            let rows = &rows[..rows.partition_point(|row| row.entry() <= selection.last)];
            let rows = &rows[rows.partition_point(|row| row.entry() < selection.first)..];
            let timely = rows.iter().filter(|row| selection.is_timely(row));
            visit_toward(direction, timely, &mut visit).map_break(Ok)
        });
        flow.break_value().unwrap_or(Ok(()))
    }
}
