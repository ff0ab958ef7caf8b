//! Reading the log of a store that is stopped. It trusts no index, and changes nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use base::{MessageId, Record, Stamp};

use crate::disk::is_loss;
use crate::manifest::Saved;
use crate::recover::{Survey, expected_segments, open_sealed, segment_lengths};
use crate::{Disk, FileName, StoreError, frame};

/// A part of a log that may have held records, and gave none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error("{1} bytes of {0} cannot be read")]
    Unreadable(FileName, u64),
    #[error("{1} bytes of {0} are damaged")]
    Damaged(FileName, u64),
    #[error("{0} is cut short by {1} bytes")]
    Short(FileName, u64),
    #[error("{0} ends in {1} bytes of an unfinished record")]
    Torn(FileName, u64),
    #[error("{0} is missing")]
    Missing(FileName),
    #[error("the manifest is missing or damaged, so other files may be too")]
    NoManifest,
    #[error(transparent)]
    Failed(StoreError),
}

/// Calls `each` for every whole record, expired or not.
pub fn list_ids(disk: &impl Disk, mut each: impl FnMut(MessageId)) -> Result<(), StoreError> {
    let lengths = || disk.list().map(|files| segment_lengths(&files.into_iter().collect()));
    for (number, len) in lengths()? {
        let survey = match Survey::take(disk, number, len) {
            // If the store runs after all, it may have just cut or dropped the segment.
            Err(error) if is_loss(&error) => {
                Survey::take(disk, number, lengths()?.remove(&number).unwrap_or(0))
            }
            survey => survey,
        }?;
        survey.rows.iter().filter(|row| row.has_record()).for_each(|row| each(row.id()));
    }
    Ok(())
}

/// Calls `each` with every record that can be read, and when it was stored. Returns what is amiss,
/// beyond the damage that the store itself had counted.
pub fn list_records(
    disk: &impl Disk,
    mut each: impl FnMut(Record, Stamp),
) -> Result<Vec<Gap>, StoreError> {
    let files: BTreeMap<_, _> = disk.list()?.into_iter().collect();
    let (lengths, mut gaps) = (segment_lengths(&files), Vec::new());
    let saved = Saved::read(disk, &files).map_err(|error| gaps.push(Gap::Failed(error.into())));
    if saved.as_ref().is_ok_and(|it| it.is_absent() && !files.is_empty()) {
        gaps.push(Gap::NoManifest);
    }
    let saved = saved.unwrap_or_default();
    let promised = &saved.manifest.segments;
    let mut next = saved.manifest.history.next_segment;
    for number in expected_segments(&files, &saved) {
        // Segments newer than the manifest are numbered without gaps.
        if number > next && !saved.is_absent() {
            gaps.push(Gap::Missing(FileName::Segment(next)));
        }
        next = next.max(number.saturating_add(1));
        let facts = open_sealed(disk, &files, number).map(|it| it.facts).unwrap_or_default();
        let mut synced = promised.get(&number).map_or(0, |it| it.len).max(facts.len);
        let name = FileName::Segment(number);
        let Some(len) = lengths.get(&number).map(|&it| it.try_into().unwrap_or(u32::MAX)) else {
            gaps.extend((synced > 0).then_some(Gap::Missing(name)));
            continue;
        };
        gaps.extend((len < synced).then(|| Gap::Short(name, (synced - len).into())));
        let scanned = frame::scan_readable(disk, number, 0..len, len, |frame| {
            if frame.opens_batch {
                synced = synced.max(frame.row.offset());
            }
            frame.record.into_iter().for_each(|record| each(record, frame.row.stored_at()))
        });
        let (mut holes, unread) = match scanned {
            Ok((scanned, unread)) => (scanned.holes, unread),
            Err(error) => {
                gaps.push(Gap::Failed(StoreError::Io(format!("cannot read {name}: {error}"))));
                continue;
            }
        };
        let is_last = lengths.keys().next_back() == Some(&number);
        holes.retain(|hole| !facts.has_counted(hole));
        let torn = holes.split_off(holes.partition_point(|hole| !is_last || hole.start < synced));
        let bytes =
            |parts: &[Range<u32>]| parts.iter().map(|it| it.len() as u64).reduce(|a, b| a + b);
        gaps.extend(bytes(&unread).map(|it| Gap::Unreadable(name, it)));
        gaps.extend(bytes(&holes).map(|it| Gap::Damaged(name, it)));
        gaps.extend(bytes(&torn).map(|it| Gap::Torn(name, it)));
    }
    Ok(gaps)
}
