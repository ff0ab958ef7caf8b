use std::fs;
use std::process::Command;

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

    fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

fn append(reach: &Reach, number: u64, copy: bool) {
    let time = Stamp(8 * number);
    let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), time, 0, &[0; 20]);
    reach.store.append(&[Append { record, arrived: time, stored_at: time, copy }]).unwrap();
    reach.on_appended();
}

const BACK_UP: &str = "cp -a data/log backup";
const REPLACE: &str = "mv data/log newer; cp -a backup data/log";
const OVERWRITE: &str = "cp -a backup/. data/log";

#[test]
fn an_older_log_shows_however_it_was_put_there_and_though_it_lacks_only_an_old_copy() {
    for restore in [REPLACE, OVERWRITE, "rm data/log/*"] {
        for (number, copy) in [(9, false), (1, true)] {
            let machine = Machine::new();
            let reach = machine.start();
            append(&reach, 5, false);
            reach.store.upkeep_manifest();
            machine.shell(BACK_UP);
            append(&reach, number, copy);
            machine.cut_power(reach, &machine.note());
            machine.shell(restore);
            assert_eq!(machine.open().finding, Finding::Behind, "{restore}");
        }
    }
}

#[test]
fn a_replaced_log_shows_though_the_power_cut_took_the_note_of_all_that_it_lacks() {
    let finding = |after_the_cut| {
        let machine = Machine::new();
        let reach = machine.start();
        append(&reach, 1, false);
        assert!(!reach.is_unsynced.load(Relaxed), "the first append to a file waits for the note");
        let synced = machine.note();
        machine.shell(BACK_UP);
        append(&reach, 2, false);
        assert!(reach.is_unsynced.load(Relaxed), "later ones do not");
        machine.cut_power(reach, &synced);
        machine.shell(after_the_cut);
        machine.open().finding
    };
    assert_eq!(finding(REPLACE), Finding::Replaced);
    for harmless in ["true", "chmod -R g+r data", "mv data old; cp -a old data"] {
        assert_eq!(finding(harmless), Finding::Nothing, "{harmless}");
    }
}

#[test]
fn a_whole_log_may_be_moved_after_a_stop() {
    let machine = Machine::new();
    append(&machine.start(), 1, false);
    machine.shell(BACK_UP);
    machine.shell(REPLACE);
    assert_eq!(machine.open().finding, Finding::Nothing);
}

/// The log counts that loss itself, and can tell when the file is back.
#[test]
fn a_segment_that_is_cut_short_or_missing_is_left_to_the_manifest() {
    for damage in ["truncate -s 10 data/log/*.log", "rm data/log/*.log"] {
        let machine = Machine::new();
        let reach = machine.start();
        append(&reach, 1, false);
        machine.cut_power(reach, &machine.note());
        machine.shell(damage);
        for _ in 0..3 {
            let reach = machine.start();
            assert_eq!(reach.finding, Finding::Nothing, "{damage}");
            assert!(reach.store.damage() > 0);
        }
    }
}

#[test]
fn a_log_stays_behind_through_starts_and_appends_until_its_store_is_ready() {
    let machine = Machine::new();
    append(&machine.start(), 1, false);
    machine.shell(BACK_UP);
    append(&machine.start(), 2, false);
    machine.shell(REPLACE);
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
    machine.shell("ln -sf unmounted data/log-end");
    assert!(Reach::open(&data, store).is_err());
}
