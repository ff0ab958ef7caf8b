//! How a store knows that its folder is as its last process left it, and has not gone back.
//!
//! The process notes how far the folder has come after each sync, before anybody is told of it.
//! The note is in shared memory, which outlives a crash or a stop and is in no backup. It also has
//! the arrival clock, and is locked while its process lives.
//!
//! [`mark_stopped`] moves it into the folder as a *marker*, which outlives a reboot. A backup can
//! copy that, so the life must then end: memory keeps only enough to show up a restore.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use base::{Stamp, codec, short_hash};
use durable::memory::{self, FOLDER as MEMORY};
use replica::Intact;
use serde::{Deserialize, Serialize};
use store::Condition;

use super::state::Version;
use transport::clock::uptime;

const FILE: &str = "stopped";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub state: Version,
    pub last_arrival: Stamp,
    /// Old copies do not raise the last arrival.
    pub messages: u64,
}

impl Position {
    pub fn of(state: Version, log: &Condition) -> Self {
        Self { state, last_arrival: log.last_arrival, messages: log.messages }
    }

    fn has_reached(&self, noted: &Self) -> bool {
        self.has_state_of(noted)
            && self.last_arrival >= noted.last_arrival
            && self.messages >= noted.messages
    }

    fn has_state_of(&self, noted: &Self) -> bool {
        self.state.writer == noted.state.writer && self.state.writes >= noted.state.writes
    }
}

#[derive(Serialize, Deserialize)]
struct Note {
    position: Position,
    /// The arrival clock, and the machine's uptime when it was read.
    clock: Option<(Stamp, Duration)>,
    /// See [`replica::Action::NoteUnsaved`].
    #[serde(skip)]
    is_unsaved: bool,
}

impl Note {
    /// One that vouches for no folder.
    fn spent(&self) -> Self {
        Self {
            position: Position { messages: u64::MAX, ..self.position },
            clock: None,
            is_unsaved: false,
        }
    }

    fn encode(&self) -> Vec<u8> {
        if self.is_unsaved { codec::encode(&self.spent()) } else { codec::encode(self) }
    }

    fn is_spent(&self) -> bool {
        self.position.messages == u64::MAX
    }
}

/// It must be dropped after the last write.
pub struct Marker {
    in_folder: PathBuf,
    in_memory: Option<PathBuf>,
    note: Mutex<(Note, Option<File>)>,
    /// If the log had gone back: the last arrival that it once had, and the one that it started with.
    setback: Option<(Stamp, Stamp)>,
}

impl Marker {
    /// Also returns whether `found` is all that the last process had synced. `own` is the same, but
    /// names this process as the writer: until it has saved, the folder is not of its leaving.
    pub fn open(data: &Path, found: Position, own: Position) -> (Self, Intact) {
        let (in_folder, in_memory) = (data.join(FILE), memory_path(data));
        let owner = fs::metadata(data.join(super::STATE_FILE)).map(|it| it.uid()).ok();
        let notes = [in_memory.as_ref(), Some(&in_folder)].map(|path| take(path?, owner?));
        let latest = notes.iter().flatten().map(|it| it.position).max_by_key(|it| it.last_arrival);
        let noted = latest.unwrap_or_default().last_arrival;
        let is_old = found.last_arrival < noted;
        let has_state = latest.is_some_and(|it| found.has_state_of(&it));
        let intact = match notes.map(|note| note.filter(|it| found.has_reached(&it.position))) {
            _ if is_old && has_state => Intact::LogAlone,
            _ if is_old => Intact::Refuted,
            // A marker may have been copied, so the life that left one must end.
            [_, Some(_)] => Intact::ByMarker,
            [Some(note), None] => Intact::ByMemory {
                clock: note.clock.map(|(clock, at)| clock + uptime().saturating_sub(at)),
            },
            [None, None] => Intact::Unknown,
        };

        let file = in_memory.as_ref().and_then(|path| {
            _ = fs::remove_file(path);
            create(path)
        });
        if file.is_none() {
            tracing::warn!(
                "cannot keep a note in {MEMORY}, so a crash will count as a power cut; make that a \
                 tmpfs which the node may write to"
            );
        }
        let note = Mutex::new((Note { position: own, clock: None, is_unsaved: false }, file));
        let setback = is_old.then_some((noted, own.last_arrival));
        let marker = Self { in_folder, in_memory, note, setback };
        // This start may fail before it has saved that, so the note says it until the store appends or is ready.
        if is_old {
            let state = if has_state { found.state } else { own.state };
            marker.note(|position| (position.state, position.last_arrival) = (state, noted));
        }
        (marker, intact)
    }

    pub fn note(&self, change: impl FnOnce(&mut Position)) {
        self.write(|note| change(&mut note.position));
    }

    /// A store that has caught up in no span has no clock to note.
    pub fn note_clock(&self, clock: Stamp) {
        let at = uptime();
        self.write(|note| {
            note.clock = Some((clock, at));
            let arrival = &mut note.position.last_arrival;
            *arrival = self.setback.filter(|it| it.0 == *arrival).map_or(*arrival, |it| it.1);
        });
    }

    pub fn note_unsaved(&self, is_unsaved: bool) {
        self.write(|note| note.is_unsaved = is_unsaved);
    }

    fn write(&self, change: impl FnOnce(&mut Note)) {
        let (note, file) = &mut *self.lock();
        change(note);
        // A user's files in shared memory are removed when they log out.
        if file.as_ref().is_some_and(|file| file.metadata().is_ok_and(|it| it.nlink() == 0)) {
            *file = self.in_memory.as_deref().and_then(create);
        }
        let written = |file: &mut File| file.write_all_at(&note.encode(), 0).is_ok();
        if file.take_if(|file| !written(file)).is_some() {
            self.forget();
        }
    }

    fn forget(&self) {
        self.in_memory.iter().for_each(|path| _ = fs::remove_file(path));
    }

    fn lock(&self) -> MutexGuard<'_, (Note, Option<File>)> {
        self.note.lock().expect("nothing panics while it holds the note")
    }
}

impl Drop for Marker {
    fn drop(&mut self) {
        self.write(|_| ());
        if let (note, None) = &*self.lock()
            && let Err(error) = write_marker(&self.in_folder, note)
        {
            tracing::warn!(%error, "cannot mark the data folder as cleanly stopped");
        }
    }
}

/// Moves the note of a store that is not running into its folder. Returns whether that now has a marker.
pub fn mark_stopped(data: &Path) -> Result<bool> {
    let Ok(state) = fs::metadata(data.join(super::STATE_FILE)) else { return Ok(false) };
    let (_lock, in_folder) = (super::lock(data)?, data.join(FILE));
    let found = memory_path(data).and_then(|path| Some((read(&path, state.uid())?, path)));
    let Some((note, in_memory)) = found.filter(|it| !it.0.is_spent() && !in_folder.exists()) else {
        return Ok(in_folder.exists());
    };
    let mark = || {
        File::options().write(true).open(in_memory)?.write_all(&codec::encode(&note.spent()))?;
        write_marker(&in_folder, &note)?;
        lchown(&in_folder, Some(state.uid()), Some(state.gid()))
    };
    mark().with_context(|| format!("cannot write {}", in_folder.display()))?;
    Ok(true)
}

/// It is not synced: one that is lost or cut short only costs the next start a catch-up.
fn write_marker(path: &Path, note: &Note) -> io::Result<()> {
    File::create_new(path)?.write_all(&note.encode())
}

fn memory_path(data: &Path) -> Option<PathBuf> {
    // Containers that share their memory may have different nodes' folders at one path.
    let node = fs::read(data.join(super::label::NODE)).unwrap_or_default();
    let data = data.canonicalize().ok()?;
    let hash = short_hash(&[&node, data.as_os_str().as_encoded_bytes()].concat());
    memory::path(&format!("{:032x}", u128::from_be_bytes(hash)))
}

fn create(path: &Path) -> Option<File> {
    let file = memory::create(path).ok()?;
    file.try_lock().is_ok().then_some(file)
}

/// `None` while its process lives. Anybody can put a file in shared memory.
fn read(path: &Path, owner: u32) -> Option<Note> {
    fs::symlink_metadata(path).ok().filter(|it| it.is_file() && it.uid() == owner)?;
    File::open(path).ok()?.try_lock().ok()?;
    codec::decode_prefix(&fs::read(path).ok()?).ok().map(|(note, _)| note)
}

fn take(path: &Path, owner: u32) -> Option<Note> {
    let note = read(path, owner);
    fs::remove_file(path).ok().and(note)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(writer: u32, writes: u32, arrival: u64, messages: u64) -> Position {
        Position { state: Version { writer, writes }, last_arrival: Stamp(arrival), messages }
    }

    #[test]
    fn only_a_folder_that_has_all_that_was_synced_is_intact() {
        let folder = tempfile::tempdir().unwrap();
        let (data, left) = (folder.path(), at(1, 5, 5, 5));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        let others = [at(2, 5, 5, 5), at(1, 4, 5, 5), at(1, 5, 4, 5), at(1, 5, 5, 4)];
        let shared = memory_path(data).is_some();
        for (crash, marked) in [(false, false), (false, true), (true, false), (true, true)] {
            for found in others.into_iter().chain([left]) {
                let (marker, _) = Marker::open(data, Position::default(), at(1, 0, 0, 0));
                marker.note(|position| *position = left);
                marker.note_clock(Stamp(1 << 50));
                if crash {
                    marker.lock().1 = None;
                    std::mem::forget(marker);
                } else {
                    drop(marker);
                }
                let has_marker = if shared { marked } else { !crash };
                for _ in 0..2 * usize::from(marked) {
                    assert_eq!(mark_stopped(data).unwrap(), has_marker);
                }
                assert_eq!(data.join(FILE).exists(), has_marker);
                let intact = |writer| Marker::open(data, found, at(writer, 0, 0, 0)).1;
                match intact(3) {
                    Intact::Unknown if found.last_arrival < left.last_arrival => assert!(!shared),
                    Intact::Unknown => assert!(found != left || (crash && !shared)),
                    Intact::Refuted => panic!("none has both an older state and an older log"),
                    Intact::LogAlone => assert!(found.last_arrival < left.last_arrival),
                    Intact::ByMarker => assert!(found == left && has_marker),
                    Intact::ByMemory { clock } => {
                        assert!(found == left && !has_marker && clock > Some(Stamp(1 << 50)))
                    }
                }
                let is_old = (shared || has_marker) && found.last_arrival < left.last_arrival;
                let next = if is_old { Intact::LogAlone } else { Intact::Unknown };
                assert_eq!(intact(4), next, "the last process saved nothing");
            }
        }
    }

    #[test]
    fn a_marker_shows_up_an_older_log_after_a_reboot() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        drop(Marker::open(data, Position::default(), at(1, 5, 5, 5)));
        mark_stopped(data).unwrap();
        memory_path(data).into_iter().for_each(|path| fs::remove_file(path).unwrap());
        assert_eq!(Marker::open(data, at(1, 5, 4, 4), at(2, 0, 4, 4)).1, Intact::LogAlone);
    }

    #[test]
    fn a_log_that_went_back_counts_until_its_store_is_ready_though_nothing_is_appended() {
        let folder = tempfile::tempdir().unwrap();
        let (data, emptied) = (folder.path(), at(1, 5, 0, 0));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        drop(Marker::open(data, Position::default(), at(1, 5, 5, 5)));
        let counts = |gets_ready: bool| {
            let (marker, intact) = Marker::open(data, emptied, emptied);
            gets_ready.then(|| marker.note_clock(Stamp(1 << 50)));
            intact == Intact::LogAlone
        };
        assert_eq!([false, true, false].map(counts), [true, true, false]);
    }

    #[test]
    fn a_backup_with_its_own_marker_is_shown_up_after_a_clean_stop() {
        let folder = tempfile::tempdir().unwrap();
        let (data, old, left) = (folder.path(), at(1, 5, 5, 5), at(2, 9, 9, 9));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        drop(Marker::open(data, Position::default(), old));
        mark_stopped(data).unwrap();
        let backup = fs::read(data.join(FILE)).unwrap();
        drop(Marker::open(data, old, left));
        mark_stopped(data).unwrap();
        fs::remove_file(data.join(FILE)).unwrap();
        assert!(!mark_stopped(data).unwrap());
        assert_eq!(Marker::open(data, left, left).1, Intact::Unknown);
        fs::write(data.join(FILE), backup).unwrap();
        assert_eq!(Marker::open(data, old, at(3, 0, 5, 5)).1, Intact::Refuted);
    }

    #[test]
    fn a_process_that_ends_before_it_has_saved_what_it_let_fellows_do_is_not_resumed() {
        let folder = tempfile::tempdir().unwrap();
        let (data, left) = (folder.path(), at(1, 5, 5, 5));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        for is_unsaved in [true, false] {
            let (marker, _) = Marker::open(data, Position::default(), left);
            [true, is_unsaved].into_iter().for_each(|it| marker.note_unsaved(it));
            marker.note_clock(Stamp(1 << 50));
            drop(marker);
            assert_eq!(Marker::open(data, left, left).1 == Intact::Unknown, is_unsaved);
        }
    }

    #[test]
    fn a_note_that_a_logout_removed_is_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let (data, left) = (folder.path(), at(1, 5, 5, 5));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        let (marker, _) = Marker::open(data, Position::default(), left);
        fs::remove_file(memory_path(data).unwrap()).unwrap();
        marker.note_clock(Stamp(1 << 50));
        marker.lock().1 = None;
        std::mem::forget(marker);
        assert!(matches!(Marker::open(data, left, at(2, 0, 0, 0)).1, Intact::ByMemory { .. }));
    }

    #[test]
    fn the_packaged_service_keeps_the_note_across_a_crash() {
        let unit = include_str!("../../../../packaging/ledgerpost.service");
        let keys = Vec::from_iter(unit.lines().filter_map(|line| Some(line.split_once('=')?.0)));
        assert!(keys.contains(&"Restart"));
        for harmful in ["RemoveIPC", "DynamicUser", "TemporaryFileSystem"] {
            assert!(!keys.contains(&harmful), "{harmful} takes the note away");
        }
    }

    /// As when its folder was swapped for a copy.
    #[test]
    fn the_note_of_a_process_that_lives_is_not_taken() {
        let folder = tempfile::tempdir().unwrap();
        let (data, left) = (folder.path(), at(1, 5, 5, 5));
        fs::write(data.join(super::super::STATE_FILE), "").unwrap();
        let (marker, _) = Marker::open(data, Position::default(), at(1, 0, 0, 0));
        marker.note(|position| *position = left);
        assert_eq!(Marker::open(data, left, at(2, 0, 0, 0)).1, Intact::Unknown);
    }
}
