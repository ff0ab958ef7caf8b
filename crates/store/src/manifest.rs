//! What the segments cannot say of themselves: which should exist, and how long each was.
//!
//! It trails the appends by a round of upkeep, so it is a lower bound that costs them nothing.
//! Two copies are synced in turn, so that a power cut leaves one whole. While only the last segment
//! grows, the older copy is overwritten without a sync.

use std::collections::BTreeMap;
use std::io;

use base::Stamp;
use serde::{Deserialize, Serialize};

use crate::disk::{Chore, Owing, read_bytes};
use crate::envelope::{self, Unreadable};
use crate::notes::Noted;
use crate::{Disk, FileName};

const COPIES: u64 = 2;
/// Copies grow in steps of this, so that a full disk can still take a new one in place.
const STEP: usize = 512;
const MAX_BYTES: u64 = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub history: History,
    pub segments: BTreeMap<u64, Extent>,
}

/// What outlives the segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub next_segment: u64,
    pub last_arrival: Stamp,
    pub damage: u64,
    /// No lost message was stored after this. Zero once they would all have expired.
    pub last_lost: Stamp,
    /// In a second envelope, which earlier releases did not write.
    #[serde(skip)]
    pub noted: Noted,
}

impl History {
    pub fn count_damage(&mut self, count: u64, last_stored: Stamp) {
        if count > 0 {
            self.damage = self.damage.saturating_add(count);
            self.last_lost = self.last_lost.max(last_stored).max(Stamp(1));
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub len: u32,
    pub last_stored: Stamp,
}

/// The manifest as it stands on the disk.
#[derive(Debug, Default)]
pub struct Saved {
    pub manifest: Manifest,
    /// What the other copy holds, if that is newer and not synced.
    draft: Option<Manifest>,
    /// Zero if there is none.
    generation: u64,
    /// Which copies have a name that is sure to be on the disk, once the folder is synced.
    exists: [bool; COPIES as usize],
    /// It is in an earlier format, and so must be saved again though nothing has changed.
    outdated: bool,
}

impl Saved {
    pub fn load(disk: &Owing, files: &BTreeMap<FileName, u64>) -> io::Result<Self> {
        let saved = Self::read(disk, files)?;
        // It may be a draft, and the other copy is about to be overwritten.
        if !saved.is_absent() {
            disk.owe(Chore::Sync(FileName::Manifest(saved.generation % COPIES)))?;
        }
        Ok(saved)
    }

    /// For a caller that will not save.
    pub fn read(disk: &dyn Disk, files: &BTreeMap<FileName, u64>) -> io::Result<Self> {
        let mut saved = Self::default();
        for copy in 0..COPIES {
            let name = FileName::Manifest(copy);
            let Some(&len) = files.get(&name) else { continue };
            saved.exists[copy as usize] = true;
            let bytes = read_bytes(disk, name, 0, len.min(MAX_BYTES) as usize)?;
            match unwrap(&bytes) {
                Ok(((generation, manifest), noted)) if generation > saved.generation => {
                    (saved.generation, saved.manifest) = (generation, manifest);
                    saved.manifest.history.noted = noted;
                    saved.outdated = envelope::is_outdated(&bytes);
                }
                Ok(_) | Err(Unreadable::Damaged) => {}
                Err(Unreadable::Format(format)) => {
                    return Err(io::Error::other(format!(
                        "the log is in format {format}, and this version reads up to {}; run a \
                         newer ledgerpost",
                        envelope::FORMAT
                    )));
                }
            }
        }
        Ok(saved)
    }

    pub fn is_absent(&self) -> bool {
        self.generation == 0
    }

    /// Like [`Self::save`], but does not wait for the disk if appends have made the only change.
    pub fn note(&mut self, disk: &dyn Disk, manifest: Manifest) -> io::Result<()> {
        let (old, new) = (&self.manifest, &manifest);
        let only_grown = History { last_arrival: old.history.last_arrival, ..new.history }
            == old.history
            && old.segments.keys().eq(new.segments.keys());
        if self.is_unfinished() || !only_grown {
            return self.save(disk, manifest);
        }
        if *self.draft.as_ref().unwrap_or(old) != manifest {
            // Set first, since a write that fails may still have changed the copy.
            self.draft = Some(Manifest::default());
            self.write_next(disk, &manifest)?;
            self.draft = Some(manifest);
        }
        Ok(())
    }

    /// Does nothing if `manifest` is saved already.
    pub fn save(&mut self, disk: &dyn Disk, manifest: Manifest) -> io::Result<()> {
        while self.manifest != manifest || self.draft.is_some() || self.is_unfinished() {
            disk.sync(self.write_next(disk, &manifest)?)?;
            self.generation = self.generation.saturating_add(1);
            (self.manifest, self.draft, self.outdated) = (manifest.clone(), None, false);
        }
        Ok(())
    }

    /// The first save writes both copies, while there is room for them.
    fn is_unfinished(&self) -> bool {
        self.generation < COPIES || self.outdated
    }

    fn write_next(&mut self, disk: &dyn Disk, manifest: &Manifest) -> io::Result<FileName> {
        let generation = self.generation.saturating_add(1);
        let copy = generation % COPIES;
        let name = FileName::Manifest(copy);
        if !self.exists[copy as usize] {
            disk.create(name)?;
            disk.sync_folder()?;
            self.exists[copy as usize] = true;
        }
        let mut bytes = envelope::wrap(&(generation, manifest));
        bytes.extend(envelope::wrap(&(generation, manifest.history.noted)));
        bytes.resize(bytes.len().next_multiple_of(STEP), 0);
        disk.write(name, 0, &bytes).map(|()| name)
    }
}

/// Both envelopes must be from one write. Earlier releases have only padding after the first.
fn unwrap(bytes: &[u8]) -> Result<((u64, Manifest), Noted), Unreadable> {
    let (first, rest): ((u64, _), _) = (envelope::unwrap(bytes)?, envelope::after(bytes));
    let mut padding = rest.iter().take(rest.len() % STEP);
    match envelope::unwrap::<(u64, _)>(rest) {
        Ok((generation, noted)) if generation == first.0 => Ok((first, noted)),
        _ if padding.all(|byte| *byte == 0) => Ok((first, Noted::default())),
        _ => Err(Unreadable::Damaged),
    }
}
