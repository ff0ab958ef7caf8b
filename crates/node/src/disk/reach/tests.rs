use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use base::{NodeId, Record, Stamp, TopicId};
use store::{Append, FileDisk};
use tempfile::TempDir;

use super::*;

/// A store's folder `data`, with room for its backups beside it.
struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn open(&self) -> Reach {
        let data = self.0.path().join("data");
        let disk = FileDisk::open(data.join("log")).unwrap();
        let store = Store::open(disk, store::Config::default(), Stamp(1)).unwrap();
        Reach::open(&data, Arc::new(store)).unwrap()
    }

    fn start(&self) -> Reach {
        let reach = self.open();
        reach.begin(reach.finding != Finding::Nothing);
        reach
    }

    /// Ends the process so that the note has only what it had when `synced` was read.
    fn cut_power(&self, reach: Reach, synced: &[u8]) {
        reach.store.upkeep_manifest();
        drop(reach);
        fs::write(self.0.path().join("data").join(FILE), synced).unwrap();
    }

    fn note(&self) -> Vec<u8> {
        fs::read(self.0.path().join("data").join(FILE)).unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn files(&self, folder: &str) -> Vec<PathBuf> {
        self.path(folder).read_dir().unwrap().map(|it| it.unwrap().path()).collect()
    }

    fn segment(&self) -> PathBuf {
        let mut files = self.files("data/log").into_iter();
        files.find(|it| it.extension().is_some_and(|it| it == "log")).unwrap()
    }

    /// Files that are there keep their inodes. No `cp` is run, since a child would hold other tests' locks.
    fn copy(&self, from: &str, to: &str) {
        fs::create_dir_all(self.path(to)).unwrap();
        for file in self.files(from).into_iter().filter(|it| it.is_file()) {
            fs::copy(&file, self.path(to).join(file.file_name().unwrap())).unwrap();
        }
    }

    fn back_up(&self) {
        self.copy("data/log", "backup");
    }

    fn replace(&self) {
        fs::rename(self.path("data/log"), self.path("newer")).unwrap();
        self.overwrite();
    }

    fn overwrite(&self) {
        self.copy("backup", "data/log");
    }

    fn empty(&self) {
        self.files("data/log").into_iter().for_each(|it| fs::remove_file(it).unwrap());
    }

    fn move_whole(&self) {
        fs::rename(self.path("data"), self.path("old")).unwrap();
        self.copy("old", "data");
        self.copy("old/log", "data/log");
    }
}

fn append(reach: &Reach, number: u64, copy: bool) {
    let time = Stamp(8 * number);
    let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), time, 0, &[0; 20]);
    reach.store.append(&[Append { record, arrived: time, stored_at: time, copy }]).unwrap();
    reach.on_appended();
}

#[test]
fn an_older_log_shows_however_it_was_put_there_and_though_it_lacks_only_an_old_copy() {
    for restore in [Machine::replace, Machine::overwrite, Machine::empty] {
        for (number, copy) in [(9, false), (1, true)] {
            let machine = Machine::new();
            let reach = machine.start();
            append(&reach, 5, false);
            reach.store.upkeep_manifest();
            machine.back_up();
            append(&reach, number, copy);
            machine.cut_power(reach, &machine.note());
            restore(&machine);
            assert_eq!(machine.open().finding, Finding::Behind);
        }
    }
}

#[test]
fn a_replaced_log_shows_though_the_power_cut_took_the_note_of_all_that_it_lacks() {
    let finding = |after_the_cut: fn(&Machine)| {
        let machine = Machine::new();
        let reach = machine.start();
        append(&reach, 1, false);
        assert!(!reach.is_unsynced.load(Relaxed), "the first append to a file waits for the note");
        let synced = machine.note();
        machine.back_up();
        append(&reach, 2, false);
        assert!(reach.is_unsynced.load(Relaxed), "later ones do not");
        machine.cut_power(reach, &synced);
        after_the_cut(&machine);
        machine.open().finding
    };
    assert_eq!(finding(Machine::replace), Finding::Replaced);
    let share =
        |it: &Machine| fs::set_permissions(it.segment(), PermissionsExt::from_mode(0o640)).unwrap();
    for harmless in [|_: &Machine| (), share, Machine::move_whole] {
        assert_eq!(finding(harmless), Finding::Nothing);
    }
}

#[test]
fn a_whole_log_may_be_moved_after_a_stop() {
    let machine = Machine::new();
    append(&machine.start(), 1, false);
    machine.back_up();
    machine.replace();
    assert_eq!(machine.open().finding, Finding::Nothing);
}

/// The log counts that loss itself, and can tell when the file is back.
#[test]
fn a_segment_that_is_cut_short_or_missing_is_left_to_the_manifest() {
    for damage in [|it: PathBuf| fs::write(it, [0; 10]), fs::remove_file] {
        let machine = Machine::new();
        let reach = machine.start();
        append(&reach, 1, false);
        machine.cut_power(reach, &machine.note());
        damage(machine.segment()).unwrap();
        for _ in 0..3 {
            let reach = machine.start();
            assert_eq!(reach.finding, Finding::Nothing);
            assert!(reach.store.damage() > 0);
        }
    }
}

#[test]
fn a_log_stays_behind_through_starts_and_appends_until_its_store_is_ready() {
    let machine = Machine::new();
    append(&machine.start(), 1, false);
    machine.back_up();
    append(&machine.start(), 2, false);
    machine.replace();
    assert_eq!(machine.open().finding, Finding::Behind);
    for (number, gets_ready) in [(3, false), (4, false), (5, true)] {
        let reach = machine.start();
        assert_eq!(reach.finding, Finding::Behind);
        append(&reach, number, true);
        gets_ready.then(|| reach.on_ready());
        reach.upkeep();
        machine.cut_power(reach, &machine.note());
    }
    assert_eq!(machine.open().finding, Finding::Nothing);
}

#[test]
fn a_damaged_note_finds_nothing_and_one_that_cannot_be_read_stops_the_start() {
    let machine = Machine::new();
    append(&machine.start(), 1, false);
    let (whole, data) = (machine.note(), machine.0.path().join("data"));
    for at in 0..32 {
        let mut bytes = whole.clone();
        bytes[at] ^= 2;
        fs::write(data.join(FILE), bytes).unwrap();
        assert_eq!(machine.open().finding, Finding::Nothing);
    }
    let store = Arc::clone(&machine.open().store);
    fs::remove_file(data.join(FILE)).unwrap();
    symlink("unmounted", data.join(FILE)).unwrap();
    assert!(Reach::open(&data, store).is_err());
}
