use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;

use super::*;

fn folder() -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::Builder::new().prefix("odd ?#% name").tempdir().unwrap();
    let path = folder.path().join("accounts.db");
    (folder, path)
}

fn put(database: &Database, key: u32) {
    let (key, value) = (key.to_le_bytes().into(), Some(vec![key as u8; 3000]));
    database.save(Saved { key, value, is_of_account: true }).unwrap();
}

fn commit(database: &Database, keys: std::ops::Range<u32>) {
    keys.for_each(|key| put(database, key));
    database.commit().unwrap();
}

fn rows(path: &Path) -> Result<usize> {
    Ok(Database::open_image(path, "")?.saved()?.len())
}

fn rows_in(bytes: &[u8]) -> Result<usize> {
    let (_folder, path) = folder();
    fs::write(&path, bytes).unwrap();
    let rows = rows(&path);
    assert!(fs::read(&path).unwrap() == bytes, "opening has changed it");
    rows
}

#[test]
fn a_slow_copy_has_all_that_was_committed_when_it_began() {
    for before in [20, 200] {
        let (_folder, path) = folder();
        let database = Database::open_image(&path, "").unwrap();
        commit(&database, 0..before - 1);
        commit(&database, before - 1..before);
        let mut source = File::open(&path).unwrap().take(path.metadata().unwrap().len());
        let (mut copy, mut next) = (Vec::new(), before);
        while source.by_ref().take(30_000).read_to_end(&mut copy).unwrap() > 0 {
            commit(&database, next..next + 10);
            next += 10;
        }
        assert_eq!(rows_in(&copy).unwrap(), before as usize);
        assert_eq!(rows_in(&fs::read(&path).unwrap()).unwrap(), next as usize);
        drop(database);
        let plain = Connection::open(&path).unwrap();
        assert_eq!(plain.query_row("SELECT count(*) FROM saved", [], |row| row.get(0)), Ok(next));
    }
}

#[test]
fn a_torn_last_change_is_dropped_and_other_damage_is_refused() {
    let (_folder, path) = folder();
    let database = Database::open_image(&path, "").unwrap();
    let versions = [0..4000, 4000..4002, 4002..4004].map(|keys| {
        commit(&database, keys);
        fs::read(&path).unwrap()
    });
    let [pages, first, second] = versions.each_ref().map(Vec::len);
    // The power fails before the last line is synced.
    let bytes = [&versions[1], &versions[2][first..]].concat();
    for (end, rows) in [(pages + 1, 4000), (first, 4002), (second - 1, 4002), (second, 4004)] {
        assert_eq!(rows_in(&bytes[..end]).unwrap(), rows);
    }
    let with_hole = |at: usize| [&bytes[..at], &[0; 512], &bytes[at + 512..]].concat();
    assert_eq!(rows_in(&with_hole(first)).unwrap(), 4002);
    for damaged in [with_hole(0), with_hole(8192), with_hole(pages), bytes[..pages - 1].into()] {
        assert!(format!("{:#}", rows_in(&damaged).unwrap_err()).contains("damaged"));
    }

    drop(database);
    fs::write(&path, &bytes[..second - 1]).unwrap();
    let database = Database::open_image(&path, "").unwrap();
    (5000..5003).for_each(|key| commit(&database, key..key + 1));
    assert_eq!(rows_in(&fs::read(&path).unwrap()).unwrap(), 4005);
}

#[test]
fn damage_to_synced_changes_is_not_taken_for_a_torn_one() {
    let (_folder, path) = folder();
    let database = Database::open_image(&path, "").unwrap();
    [0..4000, 4000..4001, 4001..4002].into_iter().for_each(|keys| commit(&database, keys));
    let bytes = fs::read(&path).unwrap();
    for (length, filler) in [(1, 0), (4096, 0), (8192, 0), (8192, b'x')] {
        let damaged = [&bytes[..bytes.len() - length], &vec![filler; length]].concat();
        assert!(format!("{:#}", rows_in(&damaged).unwrap_err()).contains("damaged"));
    }
}

#[test]
fn a_start_needs_no_room_for_a_second_copy() {
    for torn in ["", &"torn".repeat(9000)] {
        let (_folder, path) = folder();
        commit(&Database::open_image(&path, "").unwrap(), 0..200);
        fs::create_dir(image::beside(&path, ".new")).unwrap();
        for key in 200..203 {
            fs::write(&path, [fs::read(&path).unwrap(), torn.into()].concat()).unwrap();
            commit(&Database::open_image(&path, "").unwrap(), key..key + 1);
            assert_eq!(rows(&path).unwrap(), key as usize + 1);
        }
    }
}

#[test]
fn an_earlier_releases_journal_is_played_only_onto_its_own_file() {
    let (folder, path) = folder();
    let [journal, kept] = ["accounts.db-journal", "kept"].map(|name| folder.path().join(name));
    let old = Database::prepare(&path, Connection::open(&path).unwrap(), "", 1, None).unwrap();
    commit(&old, 0..20);
    let backup = fs::read(&path).unwrap();
    commit(&old, 20..80);
    // The kill comes just before the journal is deleted.
    put(&old, 80);
    fs::hard_link(&journal, &kept).unwrap();
    commit(&old, 81..90);
    drop(old);
    for (bytes, expected) in [(fs::read(&path).unwrap(), 80), (backup, 20)] {
        fs::write(&path, bytes).unwrap();
        fs::copy(&kept, &journal).unwrap();
        assert_eq!(rows(&path).unwrap(), expected);
        commit(&Database::open_image(&path, "").unwrap(), 100..101);
        assert!(!journal.exists());
        fs::copy(&kept, &journal).unwrap();
        assert_eq!(rows(&path).unwrap(), expected + 1);
    }
}

#[test]
fn a_link_whose_file_is_away_is_no_missing_file() {
    let (folder, path) = folder();
    std::os::unix::fs::symlink(folder.path().join("away"), &path).unwrap();
    assert!(Database::open_image(&path, "").is_err());
}

#[test]
fn an_empty_file_is_no_missing_file() {
    assert!(format!("{:#}", rows_in(&[]).unwrap_err()).contains("it is empty"));
}

#[test]
fn a_log_is_not_played_onto_a_copy_from_earlier_in_its_run() {
    let (_folder, path) = folder();
    let open = |path: &Path| Database::open(path, "PRAGMA journal_mode = WAL").unwrap();
    let database = open(&path);
    // Each of the long ones ends in a checkpoint, after which the log begins anew.
    let [old, _, fitting, own] = [0..2000, 2000..4000, 4000..4001, 4001..4002].map(|keys| {
        commit(&database, keys);
        database.sync().unwrap();
        fs::read(&path).unwrap()
    });
    for (bytes, rows) in [(own, 4002), (fitting, 4002), (old, 2000)] {
        let (_folder, restored) = folder();
        fs::write(&restored, bytes).unwrap();
        fs::copy(image::beside(&path, "-wal"), image::beside(&restored, "-wal")).unwrap();
        assert_eq!(open(&restored).saved().unwrap().len(), rows);
        assert_eq!(open(&restored).is_in_doubt().unwrap(), rows < 4002);
    }
}
