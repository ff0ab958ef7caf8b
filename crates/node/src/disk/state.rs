//! The core's small saved values, in a redb file.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use redb::backends::InMemoryBackend;
use redb::{BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend};
use redb::{TableDefinition, TableError};
use rustix::io::Errno;

use super::reserved::{Reserved, Room};

/// Raise it whenever an earlier release would misread anything in the data folder, since this is the
/// first thing that each of them checks. The tables are the same in format 1.
const FORMAT: u32 = 2;
const META: TableDefinition<&str, u32> = TableDefinition::new("meta");
const VALUES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("values");
/// The core holds all values in memory, so this serves only the writes.
const CACHE: usize = 512 << 10;
const PAGE: usize = 4096;

pub type Saved = Vec<(Vec<u8>, Vec<u8>)>;
/// A key, and its new value or `None` to remove it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// Names one state of the file: the process that wrote it last, and how often that has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Version {
    pub writer: u32,
    pub writes: u32,
}

pub struct State {
    path: PathBuf,
    room: Room,
    /// As the file was when it was opened, and as this process has written it.
    pub found: Version,
    pub version: Version,
    /// Opened when needed, so that a node can start on a full disk. redb must also be opened afresh
    /// after any failure.
    database: Option<Database>,
    /// Nothing has been read from the file or saved in it. Whatever is there was left by a try at
    /// making it, which redb cannot go on from.
    unmade: bool,
    /// The file took no write, so what was read from it may never have been synced.
    pub is_unsynced: bool,
}

impl State {
    /// Reads every value. A damaged file is moved aside, because a node can recover from an empty
    /// one: its neighbours hold the same checkpoints. A file that cannot be read is an error, since it
    /// may be sound, and theirs may be on the same storage.
    pub fn open(path: PathBuf, room: Room) -> Result<(Self, Saved)> {
        Self::open_with(path, room, |from, to| std::fs::rename(from, to))
    }

    fn open_with(
        path: PathBuf,
        room: Room,
        rename: impl FnOnce(&Path, &Path) -> std::io::Result<()>,
    ) -> Result<(Self, Saved)> {
        let version = Version { writer: u32::from_le_bytes(crate::files::random()), writes: 0 };
        let unmade = durable::unless_absent(&path, path.metadata())?.is_none_or(|it| it.len() == 0);
        let found = Version::default();
        let mut state =
            Self { path, room, found, version, database: None, unmade, is_unsynced: false };
        if unmade {
            return Ok((state, Saved::new()));
        }
        let name = state.path.display().to_string();
        match state.read() {
            Ok((..=FORMAT, saved)) => Ok((state, saved)),
            Ok((format, _)) => bail!(
                "{name} has format {format} and this version reads {FORMAT}; run a newer ledgerpost"
            ),
            Err(error) if is_damage(&error) => {
                let aside = state.path.with_extension("damaged");
                tracing::error!(
                    %error, moved_to = %aside.display(),
                    "the saved state is damaged; starting without it"
                );
                match rename(&state.path, &aside) {
                    // The first save will then overwrite it.
                    Err(error) if store::is_refusal(&error) => {}
                    moved => moved.with_context(|| format!("cannot move {name}"))?,
                }
                Ok((Self { unmade: true, ..state }, Saved::new()))
            }
            Err(error) => Err(error).with_context(|| format!("cannot read {name}")),
        }
    }

    /// Makes all of `changes` durable with one sync, or none of them.
    pub fn write(&mut self, changes: &[Change]) -> Result<(), redb::Error> {
        let database = self.take_database()?;
        let transaction = database.begin_write()?;
        self.version.writes = self.version.writes.wrapping_add(1);
        let Version { writer, writes } = self.version;
        for (name, value) in [("format", FORMAT), ("writer", writer), ("writes", writes)] {
            transaction.open_table(META)?.insert(name, value)?;
        }
        let mut values = transaction.open_table(VALUES)?;
        for (key, value) in changes {
            match value {
                Some(value) => values.insert(&key[..], &value[..])?,
                None => values.remove(&key[..])?,
            };
        }
        drop(values);
        transaction.commit()?;
        (self.database, self.unmade) = (Some(database), false);
        Ok(())
    }

    fn read(&mut self) -> Result<(u32, Saved), redb::Error> {
        let opened = self.take_database();
        self.read_from(opened)
    }

    fn read_from(
        &mut self,
        opened: Result<Database, redb::Error>,
    ) -> Result<(u32, Saved), redb::Error> {
        let is_refusal = |error: &_| match error {
            redb::Error::Io(it) => {
                store::is_refusal(it) || Errno::from_io_error(it) == Some(Errno::IO)
            }
            _ => false,
        };
        let database = match opened {
            // redb writes and syncs as it opens a file, and such a failure says nothing of the
            // contents. In memory only they can fail.
            Err(error) if is_refusal(&error) || is_damage(&error) => {
                let copy = open_database(copy_to_memory(&self.path)?)?;
                self.is_unsynced = true;
                copy
            }
            database => database?,
        };
        let transaction = database.begin_read()?;
        let meta = |name| match transaction.open_table(META) {
            Err(TableError::TableDoesNotExist(_)) => Ok::<_, redb::Error>(0),
            meta => Ok(meta?.get(name)?.map_or(0, |value| value.value())),
        };
        let (format, found) =
            (meta("format")?, Version { writer: meta("writer")?, writes: meta("writes")? });
        let mut saved = Saved::new();
        if (1..=FORMAT).contains(&format) {
            for entry in transaction.open_table(VALUES)?.iter()? {
                let (key, value) = entry?;
                saved.push((key.value().to_vec(), value.value().to_vec()));
            }
        }
        (self.database, self.found) = ((!self.is_unsynced).then_some(database), found);
        Ok((format, saved))
    }

    fn take_database(&mut self) -> Result<Database, redb::Error> {
        if let Some(database) = self.database.take() {
            return Ok(database);
        }
        let mut options = File::options();
        let options = options.read(true).write(true).create(self.unmade).truncate(self.unmade);
        let file = options.open(&self.path)?;
        let database = open_database(Reserved::new(file, self.room)?)?;
        durable::sync_name(&self.path)?;
        Ok(database)
    }
}

fn open_database(file: impl StorageBackend) -> Result<Database, redb::Error> {
    write_again(&file)?;
    let mut builder = Database::builder();
    Ok(builder.set_cache_size(CACHE).set_check_integrity_on_open(true).create_with_backend(file)?)
}

/// Puts on the disk what the file reads as. After a failed sync, in this process or an earlier one,
/// Linux goes on showing pages that it will never write, and later commits would build on them.
fn write_again(file: &impl StorageBackend) -> Result<(), BackendError> {
    let (length, mut buffer) = (file.len()?, [0; PAGE]);
    for offset in (0..length).step_by(PAGE) {
        let page = &mut buffer[..PAGE.min((length - offset) as usize)];
        // A page that cannot be read may be a free one. If not, redb will say so.
        // Holes stay holes, so this needs no room.
        if file.read(offset, page).is_ok() && page.iter().any(|&byte| byte != 0) {
            file.write(offset, page)?;
        }
    }
    file.sync_data()
}

/// Every page must be read. With zeros in place of one, redb could go back to an earlier commit.
fn copy_to_memory(path: &Path) -> Result<InMemoryBackend, redb::Error> {
    let (bytes, copy) = (std::fs::read(path)?, InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    Ok(copy)
}

fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Arc, Mutex};

    use super::*;

    /// A file under Linux's page cache, where a failed sync marks its pages as clean.
    #[derive(Clone, Debug, Default)]
    struct Cached(Arc<Mutex<Pages>>);

    #[derive(Debug, Default)]
    struct Pages {
        cache: Vec<u8>,
        disk: Vec<u8>,
        dirty: BTreeSet<usize>,
        /// The sync that is to fail, counted down.
        failing: Option<u8>,
        /// A page that gives an error until it is written.
        unreadable: Option<usize>,
        /// The one read that is to fail, counted down.
        failing_read: Option<usize>,
    }

    impl StorageBackend for Cached {
        fn len(&self) -> Result<u64, BackendError> {
            Ok(self.0.lock().unwrap().cache.len() as u64)
        }

        fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
            let (pages, offset) = (&mut *self.0.lock().unwrap(), offset as usize);
            let failing = pages.failing_read;
            pages.failing_read = failing.and_then(|left| left.checked_sub(1));
            let touched = offset / PAGE..(offset + out.len()).div_ceil(PAGE);
            if failing == Some(0) || pages.unreadable.is_some_and(|page| touched.contains(&page)) {
                return Err(std::io::Error::from(Errno::IO).into());
            }
            out.copy_from_slice(&pages.cache[offset..][..out.len()]);
            Ok(())
        }

        fn set_len(&self, length: u64) -> Result<(), BackendError> {
            let pages = &mut *self.0.lock().unwrap();
            pages.cache.resize(length as usize, 0);
            pages.disk.resize(length as usize, 0);
            pages.dirty.retain(|page| page * PAGE < length as usize);
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
            let (pages, offset) = (&mut *self.0.lock().unwrap(), offset as usize);
            pages.cache[offset..][..data.len()].copy_from_slice(data);
            pages.dirty.extend(offset / PAGE..(offset + data.len()).div_ceil(PAGE));
            pages.unreadable.take_if(|page| pages.dirty.contains(page));
            Ok(())
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            let pages = &mut *self.0.lock().unwrap();
            let dirty = std::mem::take(&mut pages.dirty);
            let failing = pages.failing;
            pages.failing = failing.and_then(|left| left.checked_sub(1));
            if failing == Some(0) {
                return Err(std::io::Error::from(Errno::IO).into());
            }
            for at in dirty.into_iter().map(|page| page * PAGE) {
                pages.disk[at..][..PAGE].copy_from_slice(&pages.cache[at..][..PAGE]);
            }
            Ok(())
        }
    }

    fn open_cached(file: &Cached) -> Result<State, redb::Error> {
        Ok(State {
            is_unsynced: false,
            path: PathBuf::new(),
            room: Room::ToDouble,
            found: Version::default(),
            version: Version::default(),
            database: Some(open_database(file.clone())?),
            unmade: false,
        })
    }

    fn set(keys: std::ops::Range<u8>) -> Vec<Change> {
        keys.map(|key| (vec![key], Some(vec![key; 300]))).collect()
    }

    #[test]
    fn a_page_that_cannot_be_read_is_either_free_or_an_error_and_never_damage() {
        let file = Cached::default();
        for _ in 0..2 {
            open_cached(&file).unwrap().write(&set(0..40)).unwrap();
        }
        let whole = file.0.lock().unwrap().disk.clone();
        let mut free = 0;
        for page in 0..whole.len() / PAGE {
            let (cache, disk) = (whole.clone(), whole.clone());
            let pages = Pages { cache, disk, unreadable: Some(page), ..Pages::default() };
            match open_cached(&Cached(Arc::new(pages.into()))).and_then(|mut it| it.read()) {
                Ok((_, saved)) => {
                    assert_eq!(saved.len(), 40);
                    free += 1;
                }
                Err(error) => assert!(!is_damage(&error), "page {page}: {error}"),
            }
        }
        assert!(free > 0);
    }

    /// The file was left by a crash, so opening it also reads all that a repair does.
    #[test]
    fn each_read_that_fails_once_is_an_error_or_harmless_and_costs_no_value() {
        let file = Cached::default();
        let mut state = open_cached(&file).unwrap();
        [0..40, 40..80].into_iter().for_each(|keys| state.write(&set(keys)).unwrap());
        let (left, mut errors) = (file.0.lock().unwrap().disk.clone(), 0);
        for read in 0.. {
            let (cache, disk) = (left.clone(), left.clone());
            let pages = Pages { cache, disk, failing_read: Some(read), ..Pages::default() };
            let file = Cached(Arc::new(pages.into()));
            let result = open_cached(&file).and_then(|mut state| {
                assert_eq!(state.read()?.1.len(), 80, "read {read}");
                state.write(&set(80..81))
            });
            assert!(!result.as_ref().is_err_and(is_damage), "read {read}: {result:?}");
            errors += usize::from(result.is_err());
            let was_reached = file.0.lock().unwrap().failing_read.take().is_none();
            let count = open_cached(&file).unwrap().read().unwrap().1.len();
            assert!(count == 81 || count == 80 && result.is_err(), "read {read} left {count}");
            if !was_reached {
                break;
            }
        }
        assert!(errors > 0);
    }

    /// A full disk lets the file have its length, but takes none of its bytes.
    #[test]
    fn a_file_that_could_not_be_made_is_made_afresh() {
        for left_by_the_last_process in [None, Some(&[][..]), Some(&[0; PAGE][..])] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("state.redb");
            left_by_the_last_process.inspect(|bytes| std::fs::write(&path, bytes).unwrap());
            let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
            std::fs::write(&path, [0; 4 * PAGE]).unwrap();
            state.write(&set(0..2)).unwrap();
            drop(state);
            assert_eq!(State::open(path, Room::ToDouble).unwrap().1.len(), 2);
        }
    }

    #[test]
    fn a_failed_sync_and_a_later_power_cut_lose_no_saved_value() {
        let open = |file: &Cached| open_cached(file).unwrap();
        for (failing, more) in (0..6).flat_map(|failing| [(failing, 0), (failing, 1)]) {
            let file = Cached::default();
            let mut state = open(&file);
            state.write(&set(0..100)).unwrap();
            file.0.lock().unwrap().failing = Some(failing);
            (100..).step_by(20).find(|&key| state.write(&set(key..key + 20)).is_err());
            let mut state = open(&file);
            (0..more).for_each(|_| state.write(&set(250..251)).unwrap());
            let shown = state.read().unwrap().1;
            assert!(shown.len() >= 100);

            let disk = file.0.lock().unwrap().disk.clone();
            let after_cut = Pages { cache: disk.clone(), disk, ..Pages::default() };
            let found = open(&Cached(Arc::new(after_cut.into()))).read().unwrap().1;
            assert!(found == shown, "sync {failing} failed, and {more} followed");
        }
    }

    fn filled(path: &Path) -> Saved {
        let saved: Saved = (0..40).map(|n| (vec![n], vec![n; 300])).collect();
        let (mut state, _) = State::open(path.into(), Room::ToDouble).unwrap();
        let changes: Vec<_> =
            saved.iter().cloned().map(|(key, value)| (key, Some(value))).collect();
        state.write(&changes).unwrap();
        saved
    }

    #[test]
    fn a_sync_that_fails_at_the_start_discards_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        let saved = filled(&path);
        let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
        state.database = None;
        let disk = std::fs::read(&path).unwrap();
        let pages = Pages { cache: disk.clone(), disk, failing: Some(0), ..Pages::default() };
        let opened = open_database(Cached(Arc::new(pages.into())));
        assert!(opened.is_err());
        assert!(state.read_from(opened).unwrap().1 == saved && state.is_unsynced);
        state.write(&set(100..101)).unwrap();
        drop(state);
        assert_eq!(State::open(path, Room::ToDouble).unwrap().1.len(), saved.len() + 1);
    }

    /// redb cuts a file whose end is free, which also frees what was set aside beyond it.
    #[test]
    fn saves_after_a_restart_need_no_more_room_than_the_file_had() {
        use std::os::unix::fs::MetadataExt;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
        for value in [Some(vec![1; 200_000]), None, Some(vec![1]), None] {
            state.write(&[(vec![0], value)]).unwrap();
        }
        drop(state);
        let room = path.metadata().unwrap().blocks() * 512;
        let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
        for _ in 0..20 {
            state.write(&set(0..200)).unwrap();
            let length = path.metadata().unwrap().len();
            assert!(length <= room, "{length} of {room}");
        }
    }

    #[test]
    fn a_relays_file_takes_little_more_than_its_length() {
        use std::os::unix::fs::MetadataExt;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        let (mut state, _) = State::open(path.clone(), Room::ToFill).unwrap();
        state
            .write(&Vec::from_iter((0..40).map(|it| (vec![it], Some(vec![it; 63 << 10])))))
            .unwrap();
        let file = path.metadata().unwrap();
        assert!(file.blocks() * 512 < file.len() * 3 / 2, "{file:?}");
    }

    #[test]
    fn changes_apply_in_order_and_survive() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
        let set = |key, value| (vec![key], Some(vec![value]));
        state.write(&[set(1, 1), set(2, 1), set(1, 2), (vec![2], None)]).unwrap();
        drop(state);
        assert_eq!(State::open(path, Room::ToDouble).unwrap().1, [(vec![1], vec![2])]);
    }

    #[test]
    fn a_damaged_file_gives_all_its_values_or_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        let saved = filled(&path);
        let whole = std::fs::read(&path).unwrap();
        let used: Vec<usize> = (0..whole.len()).filter(|&at| whole[at] != 0).collect();
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..120 {
            let mut bytes = whole.clone();
            match round % 3 {
                0 => bytes.truncate(rng.usize(..whole.len())),
                1 => bytes[used[rng.usize(..used.len())]] ^= rng.u8(1..),
                _ => bytes[rng.usize(..320)] ^= rng.u8(1..),
            }
            std::fs::write(&path, bytes).unwrap();
            let (mut state, found) = State::open(path.clone(), Room::ToDouble).unwrap();
            assert!(found == saved || found.is_empty(), "round {round}");
            state.write(&[(vec![0], None)]).unwrap();
        }
        assert!(path.with_extension("damaged").exists());
    }

    #[test]
    fn a_damaged_file_that_cannot_be_moved_is_left_for_the_first_save() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        std::fs::write(&path, [7; 4 * PAGE]).unwrap();
        let read_only = |_: &Path, _: &Path| Err(Errno::ROFS.into());
        let (mut state, found) = State::open_with(path.clone(), Room::ToDouble, read_only).unwrap();
        assert!(found.is_empty());
        state.write(&set(0..2)).unwrap();
        drop(state);
        assert_eq!(State::open(path, Room::ToDouble).unwrap().1.len(), 2);
    }

    #[test]
    fn a_file_that_is_away_for_a_while_is_not_made_afresh() {
        let folder = tempfile::tempdir().unwrap();
        let [path, away] = ["state.redb", "away"].map(|it| folder.path().join(it));
        let saved = filled(&path);
        let (mut state, _) = State::open(path.clone(), Room::ToDouble).unwrap();
        state.database = None;
        std::fs::rename(&path, &away).unwrap();
        assert!(state.write(&set(100..101)).is_err());
        std::os::unix::fs::symlink("unmounted", &path).unwrap();
        assert!(State::open(path.clone(), Room::ToDouble).is_err());
        std::fs::rename(&away, &path).unwrap();
        state.write(&set(100..101)).unwrap();
        drop(state);
        assert_eq!(State::open(path, Room::ToDouble).unwrap().1.len(), saved.len() + 1);
    }

    #[test]
    fn a_newer_format_is_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state.redb");
        filled(&path);
        {
            let database = Database::open(&path).unwrap();
            let transaction = database.begin_write().unwrap();
            transaction.open_table(META).unwrap().insert("format", FORMAT + 1).unwrap();
            transaction.commit().unwrap();
        }
        assert!(
            State::open(path.clone(), Room::ToDouble).err().unwrap().to_string().contains("newer")
        );
        assert!(path.exists());
    }
}
