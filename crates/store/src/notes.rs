//! What outlives a topic's expired messages: a note of their latest arrival and greatest key.
//!
//! Notes are saved before their segments are deleted. The manifest names the save that it counts on,
//! and the greatest note in it. That stands for every topic if the save has failed or is damaged.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use base::{Key, Span, Stamp};
use serde::{Deserialize, Serialize};

use crate::disk::{read_bytes, unless_gone};
use crate::index::Blocks;
use crate::row::{Period, Row, Selection};
use crate::segment::{Fault, Segment};
use crate::{Config, Disk, Entry, Expired, FileName, Outline, Store, envelope};

/// They are written in turn, so that a power cut leaves one whole.
const COPIES: u64 = 2;
/// The most that a note takes in a copy.
const NOTE_BYTES: u64 = 56;
/// The copies take at most one part in this many of the cap.
const DISK_SHARE: u64 = 100;
/// All notes are in memory, and each save writes them all.
pub const MAX_NOTES: u64 = 1 << 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    generation: u64,
    /// It stands for the notes that have been dropped or lost.
    floor: Expired,
    /// By place on the ring, which a topic shares with its list of chapters.
    each: BTreeMap<u64, Expired>,
    #[serde(skip)]
    pub is_unsaved: bool,
}

/// What the manifest says of the notes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    generation: u64,
    greatest: Expired,
}

/// A place on the ring, and something that has expired there.
pub type Note = (u64, Expired);

/// A pointer stands for its chapter too, which ends and closes before the pointer's date. A
/// watcher is nothing that a reader could miss.
pub fn note_of(Entry { topic, key }: Entry, arrived: Stamp, stored_at: Stamp) -> Option<Note> {
    let whole_chapter = || Expired::up_to(arrived + (stored_at - key.sent_at), stored_at);
    let expired = if topic.is_contents() { whole_chapter() } else { Expired::one(arrived, key) };
    (!topic.is_watchers()).then_some((topic.prefix(), expired))
}

fn note_of_row(row: &Row) -> Option<Note> {
    note_of(row.entry(), row.arrived(), row.stored_at())
}

fn part((place, expired): Note) -> (Span, Expired) {
    (Span { first: place, last: place }, expired)
}

/// Those of `notes` whose places lie in a span, as parts of an [`Outline`].
pub fn notes_within(
    notes: &BTreeMap<u64, Expired>,
    Span { first, last }: Span,
) -> impl Iterator<Item = (Span, Expired)> {
    let wraps = first > last;
    let start = notes.range(first..=if wraps { u64::MAX } else { last });
    let rest = notes.range(..=last).take_while(move |_| wraps);
    start.chain(rest).map(|(place, it)| part((*place, *it)))
}

impl Notes {
    pub fn load(disk: &dyn Disk, promised: Noted) -> io::Result<Self> {
        let mut notes = Self::default();
        for (name, len) in disk.list()?.into_iter().filter(|it| matches!(it.0, FileName::Notes(_)))
        {
            let bytes = read_bytes(disk, name, 0, len.min(2 * MAX_NOTES * NOTE_BYTES) as usize)?;
            let copy = Self::decode(&bytes);
            notes = copy.filter(|it| it.generation > notes.generation).unwrap_or(notes);
        }
        if notes.generation < promised.generation {
            (notes.generation, notes.floor) = (promised.generation, promised.greatest);
        }
        Ok(notes)
    }

    /// Release 0.3.0 knows only the first envelope. The second repeats its checksum, so that both
    /// are from one write.
    fn encode(&self) -> Vec<u8> {
        let mut bytes = envelope::wrap(self);
        let others: Vec<_> = self.each.values().map(|it| it.others_arrived()).collect();
        bytes.extend(envelope::wrap(&(&bytes[..4], others)));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut notes: Self = envelope::unwrap(bytes).ok()?;
        let second = envelope::unwrap::<(Vec<u8>, Vec<Stamp>)>(envelope::after(bytes)).ok();
        let others = second.into_iter().filter(|it| it.0 == bytes[..4]).flat_map(|it| it.1);
        notes.each.values_mut().zip(others).for_each(|(it, by)| *it = it.with_others_arrived(by));
        Some(notes)
    }

    pub fn noted(&self) -> Noted {
        let Expired { arrived, key, .. } = Expired::of(self.within(Span::ALL).map(|it| it.1));
        Noted { generation: self.generation, greatest: Expired::through(arrived, key) }
    }

    fn within(&self, span: Span) -> impl Iterator<Item = (Span, Expired)> {
        notes_within(&self.each, span).chain([(Span::ALL, self.floor)])
    }

    fn add(&mut self, (place, expired): Note, config: &Config) {
        let old = self.each.get(&place).copied().unwrap_or_default();
        if old.and(self.floor).covers(expired) {
            return;
        }
        self.each.insert(place, old.and(expired));
        self.is_unsaved = true;
        let most = (config.max_bytes / DISK_SHARE / COPIES / NOTE_BYTES).min(MAX_NOTES);
        if self.each.len() as u64 > most {
            self.drop_oldest_quarter();
        }
    }

    fn drop_oldest_quarter(&mut self) {
        let mut arrivals: Vec<_> = self.each.values().map(|it| it.arrived).collect();
        let last = *arrivals.select_nth_unstable(self.each.len() / 4).1;
        let dropped = self.each.extract_if(.., |_, it| it.arrived <= last);
        self.floor = dropped.fold(self.floor, |all, it| all.and(it.1));
    }
}

impl Store {
    /// What has been deleted in `span`, or has been hidden at any time since the log was opened.
    pub(crate) fn expired(&self, segments: &[Arc<Segment>], span: Span) -> Result<Outline, Fault> {
        let horizons = {
            let state = self.state.read();
            [&state.retreats[..], &[(state.expiry.horizon(), (u64::MAX, 0))]].concat()
        };
        let furthest = horizons.iter().fold(Stamp(0), |all, it| all.max(it.0));
        let mut found = BTreeMap::<u64, Expired>::new();
        for segment in segments {
            self.each_row(segment, span, Period::of(&(Stamp(0)..furthest)), |row| {
                let at = (segment.facts.number, row.offset());
                if horizons.iter().any(|&(horizon, end)| row.stored_at() < horizon && at < end)
                    && let Some((place, expired)) = note_of_row(row)
                {
                    found.entry(place).and_modify(|it| *it = it.and(expired)).or_insert(expired);
                }
            })?;
        }
        // Read after `segments` was, so they have whatever has gone from there.
        let notes = self.notes.read();
        Ok(Outline::new(span, notes.within(span).chain(found.into_iter().map(part))))
    }

    fn each_row(
        &self,
        segment: &Segment,
        span: Span,
        stored: Period,
        mut take: impl FnMut(&Row),
    ) -> Result<(), Fault> {
        Selection::span(span, Period::ALL, stored)
            .try_for_each(|part| segment.sweep(&mut Blocks::new(&*self.disk), &part, &mut take))
    }

    /// A segment that cannot be read must still go, and raises the floor.
    pub(crate) fn note_segment(&self, segment: &Segment) {
        let add = |row: &Row| {
            note_of_row(row).into_iter().for_each(|it| self.notes.write().add(it, &self.config))
        };
        if self.each_row(segment, Span::ALL, Period::ALL, add).is_err() {
            let (facts, mut notes) = (&segment.facts, self.notes.write());
            let key = Key::first_at(facts.sent.first);
            let pointers = segment.contents().into_iter().filter_map(|topic| {
                Some(note_of(Entry { topic, key }, facts.arrived.last, facts.stored.last)?.1)
            });
            let all =
                pointers.fold(Expired::up_to(facts.arrived.last, facts.sent.last), Expired::and);
            (notes.floor, notes.is_unsaved) = (notes.floor.and(all), true);
        }
    }

    /// Takes note of messages that had expired when they came.
    pub(crate) fn note_overdue(&self, overdue: &[Note]) -> io::Result<()> {
        if overdue.is_empty() {
            return Ok(());
        }
        let _files = self.files.lock();
        overdue.iter().for_each(|note| self.notes.write().add(*note, &self.config));
        self.save_notes()
    }

    /// Saves the notes if it can, and then the manifest. The caller holds `files`.
    pub(crate) fn save_notes(&self) -> io::Result<()> {
        if self.notes.read().is_unsaved {
            self.notes.write().generation += 1;
            let (bytes, noted) = {
                let notes = self.notes.read();
                (notes.encode(), notes.noted())
            };
            let (disk, name) = (&self.disk, FileName::Notes(noted.generation % COPIES));
            let written = disk.create(name).and_then(|()| disk.write(name, 0, &bytes));
            let saved = written.and_then(|()| disk.sync(name)).and_then(|()| disk.sync_folder());
            self.notes.write().is_unsaved = saved.is_err();
            self.state.write().history.noted = noted;
            if let Err(error) = saved {
                tracing::warn!(%error, "the log could not save its notes of what has expired");
                unless_gone(disk.remove(name))?;
            }
        }
        self.save_manifest()
    }
}
