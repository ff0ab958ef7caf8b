//! A disk in memory that fails as real ones do, for tests and the simulator.
//!
//! - A power cut keeps any subset of the unsynced creations and removals, and of the unsynced
//!   sectors. It keeps a file's old length, its new one, or any between.
//! - A full disk writes what fits, then fails.
//! - A failed sync leaves its bytes readable, but they never reach the disk, as on Linux.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::{Disk, FileName};

const SECTOR: usize = 512;

/// A handle: clones share one disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Debug, Default)]
struct State {
    files: BTreeMap<FileName, File>,
    /// For each name changed since the folder's last sync, what it named then.
    unsynced_names: BTreeMap<FileName, Option<File>>,
    capacity: Option<u64>,
    ignore_syncs: bool,
    read_only: bool,
    changes_left: Option<u64>,
    reads: u64,
}

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Vec<u8>,
    synced_len: usize,
    /// What unsynced changes replaced, oldest first.
    undo: Vec<(usize, Vec<u8>)>,
    /// What failed syncs dropped.
    dropped: Vec<Range<usize>>,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Loses or tears unsynced changes, as `seed` decides. Drop the store first.
    pub fn power_cut(&self, seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut state = self.0.lock();
        for (name, old) in std::mem::take(&mut state.unsynced_names) {
            match (rng.bool(), old) {
                (true, _) => None,
                (false, Some(file)) => state.files.insert(name, file),
                (false, None) => state.files.remove(&name),
            };
        }
        state.files.values_mut().for_each(|file| file.power_cut(&mut rng));
    }

    /// A separate disk with the same contents and settings.
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Writes fail once the files hold this many bytes. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Makes every change fail.
    pub fn set_read_only(&self, read_only: bool) {
        self.0.lock().read_only = read_only;
    }

    /// Makes every sync succeed without doing anything.
    pub fn ignore_syncs(&self, ignore: bool) {
        self.0.lock().ignore_syncs = ignore;
    }

    /// Lets this many more changes and syncs succeed, and fails the rest. `None` mends the disk.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Flips one bit of any file, as `seed` decides. False if the disk is empty.
    pub fn corrupt(&self, seed: u64) -> bool {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut state = self.0.lock();
        let at = rng.usize(..state.used().max(1) as usize);
        let byte = state.files.values_mut().flat_map(|file| &mut file.bytes).nth(at);
        byte.map(|byte| *byte ^= 1 << rng.u8(..8)).is_some()
    }

    /// The length of all files together.
    pub fn used(&self) -> u64 {
        self.0.lock().used()
    }

    /// How many reads there have been.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        self.check_writable()?;
        let mut state = self.0.lock();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated failure"))?;
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn read_cached(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read(name, at, buffer)
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.0.lock().read_only { Err(ErrorKind::ReadOnlyFilesystem.into()) } else { Ok(()) }
    }

    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        let state = self.0.lock();
        Ok(state.files.iter().map(|(name, file)| (*name, file.bytes.len() as u64)).collect())
    }

    fn create(&self, name: FileName) -> io::Result<()> {
        let mut state = self.change()?;
        let old = state.files.insert(name, File::default());
        state.unsynced_names.entry(name).or_insert(old);
        Ok(())
    }

    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.reads += 1;
        let rest = state.file(name)?.bytes.get(at as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.change()?;
        let free = state.capacity.map_or(u64::MAX, |limit| limit.saturating_sub(state.used()));
        let file = state.file(name)?;
        let room = free.saturating_add(file.bytes.len() as u64).saturating_sub(at);
        let fits = room.min(bytes.len() as u64) as usize;
        if fits > 0 {
            file.write(at as usize, &bytes[..fits]);
        }
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        let mut state = self.change()?;
        let file = state.file(name)?;
        file.remember(len as usize..usize::MAX);
        file.bytes.resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        let mut state = self.change().inspect_err(|_| {
            if let Ok(file) = self.0.lock().file(name) {
                file.dropped.push(file.synced_len..file.bytes.len());
            }
        })?;
        if !state.ignore_syncs {
            state.file(name)?.settle();
        }
        Ok(())
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        let mut state = self.change()?;
        let old = state.files.remove(&name).ok_or(ErrorKind::NotFound)?;
        state.unsynced_names.entry(name).or_insert(Some(old));
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut state = self.change()?;
        if !state.ignore_syncs {
            state.unsynced_names.clear();
        }
        Ok(())
    }
}

impl State {
    fn file(&mut self, name: FileName) -> io::Result<&mut File> {
        self.files.get_mut(&name).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn used(&self) -> u64 {
        self.files.values().map(|file| file.bytes.len() as u64).sum()
    }
}

impl File {
    fn write(&mut self, at: usize, bytes: &[u8]) {
        let end = at + bytes.len();
        self.remember(at..end);
        self.put(at, bytes);
        let around =
            |gone: Range<usize>| [gone.start..gone.end.min(at), gone.start.max(end)..gone.end];
        self.dropped = self.dropped.drain(..).flat_map(around).filter(|r| !r.is_empty()).collect();
    }

    fn put(&mut self, at: usize, bytes: &[u8]) {
        let (len, end) = (self.bytes.len(), at + bytes.len());
        if end > self.bytes.capacity() {
            // Doubling would waste gigabytes in a large simulation.
            self.bytes.reserve_exact(end + end / 8 - len);
        }
        self.bytes.resize(len.max(end), 0);
        self.bytes[at..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Keeps the synced bytes in `range`, which is about to change.
    fn remember(&mut self, range: Range<usize>) {
        let end = range.end.min(self.synced_len).min(self.bytes.len());
        if range.start < end {
            self.undo.push((range.start, self.bytes[range.start..end].to_vec()));
        }
    }

    fn settle(&mut self) {
        self.synced_len = self.bytes.len();
        self.undo.clear();
    }

    fn power_cut(&mut self, rng: &mut fastrand::Rng) {
        if self.undo.is_empty() && self.dropped.is_empty() && self.synced_len == self.bytes.len() {
            return;
        }
        let new = self.bytes.clone();
        self.bytes.truncate(self.synced_len);
        for (at, old) in std::mem::take(&mut self.undo).into_iter().rev() {
            self.put(at, &old);
        }
        let (short, long) = (self.synced_len.min(new.len()), self.synced_len.max(new.len()));
        let len = [short, long, rng.usize(short..=long)][rng.usize(..3)];
        self.bytes.resize(len, 0);
        let survival = [0.0, 0.7, 1.0][rng.usize(..3)];
        for (kept, written) in self.bytes.chunks_mut(SECTOR).zip(new.chunks(SECTOR)) {
            if rng.f64() < survival {
                kept.iter_mut().zip(written).for_each(|(kept, written)| *kept = *written);
            }
        }
        for gone in self.dropped.drain(..) {
            self.bytes.iter_mut().take(gone.end).skip(gone.start).for_each(|byte| *byte = 0);
        }
        self.settle();
    }
}
