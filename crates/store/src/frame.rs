//! A segment is a run of frames, one for each arrival. `docs/internals/storage.md` has the layout.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use base::{Key, MAX_RECORD, MessageId, Record, Stamp, TopicId};
use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::disk::{is_device_error, read_bytes};
use crate::row::Row;
use crate::{Disk, Entry, FileName};

pub const HEADER: usize = size_of::<Header>();
pub const REARRIVAL_FRAME: usize = HEADER + size_of::<Rearrival>();
pub const MAX_FRAME: usize = HEADER + MAX_RECORD;
const CHECKSUM: usize = size_of::<U32>();

/// The top byte of a header's `shape`: format 1, and whether the frame opens a batch.
const FOLLOWS: u32 = 0xb2;
const OPENS: u32 = 0xb3;
const LEN_BITS: u32 = 24;

/// How much a scan reads at a time.
const WINDOW: usize = 1 << 20;
/// The least that a device fails to read.
const PAGE: usize = 4096;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    checksum: U32,
    shape: U32,
    arrived: U64,
    stored_at: U64,
    id: [u8; 16],
}

impl Header {
    fn kind_and_len(&self) -> (u32, usize) {
        (self.shape.get() >> LEN_BITS, (self.shape.get() % (1 << LEN_BITS)) as usize)
    }
}

/// The body of a frame whose record is held already.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Rearrival {
    topic: [u8; 16],
    sent_at: U64,
}

pub struct Frame {
    pub row: Row,
    pub record: Option<Record>,
    /// The first frame of a batch shows that everything before it had been synced.
    pub opens_batch: bool,
}

/// Adds to `batch` the frame that `row` describes. A later arrival has no `record`.
pub fn encode(batch: &mut Vec<u8>, segment: u64, row: &Row, record: Option<&Record>) {
    let start = batch.len();
    let kind = if start == 0 { OPENS } else { FOLLOWS };
    let header = Header {
        checksum: U32::ZERO,
        shape: (kind << LEN_BITS | row.frame_len() as u32).into(),
        arrived: row.arrived().0.into(),
        stored_at: row.stored_at().0.into(),
        id: row.id().0,
    };
    let rearrival = Rearrival { topic: row.topic().0, sent_at: row.sent_at().0.into() };
    batch.extend_from_slice(header.as_bytes());
    batch.extend_from_slice(record.map_or(rearrival.as_bytes(), |it| it.bytes()));
    let (slot, rest) = batch[start..].split_at_mut(CHECKSUM);
    slot.copy_from_slice(&checksum(segment, row.offset(), rest).to_le_bytes());
}

/// The frame at `at` in `bytes`, if it is whole and was written for `offset` in `segment`.
pub fn decode(bytes: &Bytes, at: usize, segment: u64, offset: u32) -> Option<Frame> {
    let (header, _) = Header::ref_from_prefix(bytes.get(at..)?).ok()?;
    let (kind, len) = header.kind_and_len();
    if !matches!(kind, FOLLOWS | OPENS) || !is_whole(&bytes[at..], segment, offset) {
        return None;
    }
    let (id, body) = (MessageId(header.id), at + HEADER..at + len);
    let (topic, sent_at, record) = match Rearrival::ref_from_bytes(&bytes[body.clone()]) {
        Ok(again) => (TopicId(again.topic), Stamp(again.sent_at.get()), None),
        Err(_) => {
            let record = Record::with_id(id, bytes.slice(body)).ok()?;
            (record.topic(), record.sent_at(), Some(record))
        }
    };
    let entry = Entry { topic, key: Key { sent_at, id } };
    let (arrived, stored_at) = (Stamp(header.arrived.get()), Stamp(header.stored_at.get()));
    let row = Row::new(entry, arrived, stored_at, offset, len);
    Some(Frame { row, record, opens_batch: kind == OPENS })
}

/// Whether `bytes` begin with a frame of any format that is as it was written.
fn is_whole(bytes: &[u8], segment: u64, offset: u32) -> bool {
    Header::ref_from_prefix(bytes).is_ok_and(|(header, _)| {
        let (_, len) = header.kind_and_len();
        let checked = bytes.get(CHECKSUM..len).filter(|_| (HEADER..=MAX_FRAME).contains(&len));
        checked.is_some_and(|it| checksum(segment, offset, it) == header.checksum.get())
    })
}

/// Whether `hole` is one damaged frame from end to end, so that what follows was not inside it.
pub fn fills(disk: &dyn Disk, segment: u64, hole: &Range<u32>, len: u32) -> io::Result<bool> {
    let size = ((len - hole.start) as usize).min(MAX_FRAME);
    let mut bytes = read_bytes(disk, FileName::Segment(segment), hole.start.into(), size)?;
    let Ok((header, _)) = Header::ref_from_prefix(&bytes) else { return Ok(false) };
    let (shape, declared) = (header.shape.get(), header.kind_and_len());
    // A flipped bit in the length itself could make it end just where a sender has put a frame.
    let is_longer = |bit: u32| {
        bytes[CHECKSUM..2 * CHECKSUM].copy_from_slice(&(shape | 1 << bit).to_le_bytes());
        is_whole(&bytes, segment, hole.start)
    };
    Ok(matches!(declared, (FOLLOWS | OPENS, len) if len == hole.len())
        && !(0..LEN_BITS).any(is_longer))
}

/// Covers the frame's place too, so a misplaced write or a frame quoted in a payload fails it.
fn checksum(segment: u64, offset: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial((segment as u32).reverse_bits() ^ offset);
    hasher.update(bytes);
    hasher.finalize()
}

/// What a [`scan`] passed over.
pub struct Scanned {
    /// The stretches that hold no whole frame.
    pub holes: Vec<Range<u32>>,
    /// Where the next frame starts, or the end of the segment.
    pub end: u32,
}

/// Visits the whole frames that start in `range` of a segment `len` bytes long. After a bad one
/// it tries every byte until it finds the next, so damage costs only the frames that it touches.
///
/// A whole frame that cannot be read is of a later format, and an error. That is not asked within
/// a hole, where the bytes may be those of a sender's payload.
pub fn scan(
    disk: &dyn Disk,
    segment: u64,
    range: Range<u32>,
    len: u32,
    visit: impl FnMut(Frame),
) -> io::Result<Scanned> {
    let read = |at: u32, size| read_bytes(disk, FileName::Segment(segment), at.into(), size);
    scan_with(read, segment, range, len, visit)
}

/// Like [`scan`], but steps over the pages that the device fails to read. It returns the stretches
/// around those apart from the holes, since nothing is known of them.
pub fn scan_readable(
    disk: &dyn Disk,
    segment: u64,
    range: Range<u32>,
    len: u32,
    visit: impl FnMut(Frame),
) -> io::Result<(Scanned, Vec<Range<u32>>)> {
    let (name, mut failed) = (FileName::Segment(segment), BTreeSet::new());
    let read = |mut at: u32, size: usize| {
        let mut bytes = vec![0; size];
        if disk.read(name, at.into(), &mut bytes).is_err() {
            let (head, rest) = bytes.split_at_mut(size.min(PAGE - at as usize % PAGE));
            for page in std::iter::once(head).chain(rest.chunks_mut(PAGE)) {
                match disk.read(name, at.into(), page) {
                    Err(error) if is_device_error(&error) => {
                        page.fill(0);
                        failed.insert(at as usize / PAGE);
                    }
                    other => other?,
                }
                at += page.len() as u32;
            }
        }
        Ok(bytes)
    };
    let Scanned { holes, end } = scan_with(read, segment, range, len, visit)?;
    let pages = |hole: &Range<u32>| hole.start as usize / PAGE..(hole.end as usize).div_ceil(PAGE);
    let (unread, holes) =
        holes.into_iter().partition(|it| failed.range(pages(it)).next().is_some());
    Ok((Scanned { holes, end }, unread))
}

fn scan_with(
    mut read: impl FnMut(u32, usize) -> io::Result<Vec<u8>>,
    segment: u64,
    range: Range<u32>,
    len: u32,
    mut visit: impl FnMut(Frame),
) -> io::Result<Scanned> {
    let mut holes: Vec<Range<u32>> = Vec::new();
    let (mut window, mut window_at) = (Bytes::new(), range.start);
    let (mut at, mut in_hole) = (range.start, false);
    while at < len && (at < range.end || in_hole) {
        let left = (len - at) as usize;
        if window.len() - ((at - window_at) as usize) < left.min(MAX_FRAME) {
            let wanted = (range.end.saturating_sub(at) as usize).clamp(MAX_FRAME, WINDOW);
            let size = left.min(wanted + MAX_FRAME);
            window = read(at, size)?.into();
            window_at = at;
        }
        let place = (at - window_at) as usize;
        let frame = decode(&window, place, segment, at);
        if frame.is_none() && !in_hole && is_whole(&window[place..], segment, at) {
            return Err(io::Error::other(format!(
                "segment {segment} has a frame of an unknown format at byte {at}; run a newer \
                 ledgerpost"
            )));
        }
        match (&frame, holes.last_mut()) {
            (Some(_), _) => {}
            (None, Some(hole)) if in_hole => hole.end += 1,
            (None, _) => holes.push(at..at + 1),
        }
        in_hole = frame.is_none();
        at += frame.as_ref().map_or(1, |frame| frame.row.frame_len() as u32);
        frame.map(&mut visit);
    }
    Ok(Scanned { holes, end: at })
}
