use std::fs;
use std::path::PathBuf;

use super::*;
use crate::failing_reads::with_failing_reads;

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
    Ok(Database::open_plain(path, "", false)?.saved()?.len())
}

fn rows_in(bytes: &[u8]) -> Result<usize> {
    let (_folder, path) = folder();
    fs::write(&path, bytes).unwrap();
    let rows = rows(&path);
    let mut files = path.parent().unwrap().read_dir().unwrap();
    assert!(
        files.any(|it| fs::read(it.unwrap().path()).unwrap() == bytes),
        "opening has destroyed it"
    );
    assert!(rows.as_ref().ok() == self::rows(&path).ok().as_ref());
    rows
}

fn open(path: &Path) -> Database {
    Database::open_plain(path, "", false).unwrap()
}

/// As 0.4.0 leaves a file of 400 rows, with lines of two more each, of which so many are synced. Also gives its
/// length before each line.
fn with_lines(synced: usize) -> (Vec<u8>, [usize; 2]) {
    with_lines_after(400, synced)
}

fn with_lines_after(rows: u32, synced: usize) -> (Vec<u8>, [usize; 2]) {
    let (_folder, path) = folder();
    commit(&open(&path), 0..rows);
    let mut bytes = fs::read(&path).unwrap();
    let starts = [1, 2].map(|line| {
        let put =
            |row| format!("REPLACE INTO saved VALUES ('{line} {row}', x'{}')", "ab".repeat(3000));
        let (statements, start) = (serde_json::json!([put(0), put(1)]).to_string(), bytes.len());
        bytes.extend(format!("{} {statements}\n", blake3::hash(statements.as_bytes())).bytes());
        start
    });
    let length = [starts[0], starts[1], bytes.len()][synced] - starts[0];
    bytes[68..72].copy_from_slice(&(length as u32).to_be_bytes());
    (bytes, starts)
}

#[test]
fn a_backup_has_all_that_was_committed_while_another_transaction_is_open() {
    let ((_folder, path), (_other, copy)) = (folder(), folder());
    let database = open(&path);
    commit(&database, 0..200);
    put(&database, 200);
    back_up(&path, &copy).unwrap();
    assert_eq!(rows(&copy).unwrap(), 200);

    drop(database);
    fs::write(&path, with_lines(2).0).unwrap();
    back_up(&path, &copy).unwrap();
    assert_eq!(rows(&copy).unwrap(), 404);
}

#[test]
fn a_torn_last_line_is_dropped_and_other_damage_is_refused() {
    let (bytes, [pages, first]) = with_lines(1);
    let second = bytes.len();
    for (end, rows) in [(pages + 1, 400), (first, 402), (second - 1, 402), (second, 404)] {
        assert_eq!(rows_in(&bytes[..end]).unwrap(), rows);
    }
    let with_hole = |at: usize| [&bytes[..at], &[0; 512], &bytes[at + 512..]].concat();
    assert_eq!(rows_in(&with_hole(first)).unwrap(), 402);
    for damaged in [with_hole(0), with_hole(8192), with_hole(pages), bytes[..pages - 1].into()] {
        assert!(format!("{:#}", rows_in(&damaged).unwrap_err()).contains("damaged"));
    }
}

#[test]
fn damage_to_synced_lines_is_not_taken_for_a_torn_one() {
    let bytes = with_lines(2).0;
    for (length, filler) in [(1, 0), (4096, 0), (16384, 0), (16384, b'x')] {
        let damaged = [&bytes[..bytes.len() - length], &vec![filler; length]].concat();
        assert!(format!("{:#}", rows_in(&damaged).unwrap_err()).contains("damaged"));
    }
}

#[test]
fn only_a_file_with_lines_needs_room_for_a_second_copy_and_waits_for_it_unchanged() {
    let (_folder, path) = folder();
    commit(&open(&path), 0..200);
    fs::create_dir(plain::beside(&path, ".new")).unwrap();
    commit(&open(&path), 200..201);
    assert_eq!(rows(&path).unwrap(), 201);

    fs::write(&path, with_lines(2).0).unwrap();
    assert!(rows(&path).is_err());
    fs::remove_dir(plain::beside(&path, ".new")).unwrap();
    assert_eq!(rows(&path).unwrap(), 404);
}

#[test]
fn a_file_that_is_deleted_while_it_is_open_is_written_again() {
    let (_folder, path) = folder();
    let database = open(&path);
    commit(&database, 0..20);
    fs::remove_file(&path).unwrap();
    assert!(database.commit().is_err());
    drop(database);
    assert_eq!(rows(&path).unwrap(), 20);
}

#[test]
fn writes_that_a_file_can_do_without_are_dropped_together() {
    let (_folder, path) = folder();
    let database = open(&path);
    commit(&database, 0..20);
    database.connection.execute_batch("PRAGMA max_page_count = 1").unwrap();
    let (delete, insert) =
        ("DELETE FROM saved WHERE rowid = ?", "INSERT INTO saved VALUES (0, zeroblob(?))");
    for (sql, value) in [(delete, 1), (insert, 1 << 20), (delete, 2)] {
        database.write_if_possible(sql, [value]).unwrap();
    }
    database.commit().unwrap();
    assert_eq!(database.saved().unwrap().len(), 20);
    database.write(delete, [1]).unwrap();
    assert!(database.write_if_possible(insert, [1 << 20]).is_err());
}

#[test]
fn a_journal_is_played_only_onto_its_own_file() {
    let (folder, path) = folder();
    let [journal, kept] = ["accounts.db-journal", "kept"].map(|name| folder.path().join(name));
    let old = Database::prepare(&path, Connection::open(&path).unwrap(), "", 1).unwrap();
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
        commit(&open(&path), 100..101);
        assert!(!journal.exists());
        assert_eq!(rows(&path).unwrap(), expected + 1);
    }
}

#[test]
fn a_link_whose_file_is_away_is_no_missing_file() {
    let (folder, path) = folder();
    std::os::unix::fs::symlink(folder.path().join("away"), &path).unwrap();
    assert!(Database::open_plain(&path, "", true).is_err());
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
        fs::copy(plain::beside(&path, "-wal"), plain::beside(&restored, "-wal")).unwrap();
        assert_eq!(open(&restored).saved().unwrap().len(), rows);
        assert_eq!(open(&restored).is_in_doubt().unwrap(), rows < 4002);
    }
}

/// Opens a file with these `bytes` and any `journal`, while each read fails in turn.
fn assert_that_no_failed_read_costs_a_row(bytes: &[u8], journal: Option<&[u8]>, expected: usize) {
    for first in 0.. {
        for length in [1, 100_000] {
            let (_folder, path) = folder();
            fs::write(&path, bytes).unwrap();
            journal.inspect(|it| fs::write(plain::beside(&path, "-journal"), it).unwrap());
            let (seen, has_failed) = with_failing_reads(first..first + length, || rows(&path).ok());
            if !has_failed {
                return assert!(first > 20, "it makes only {first} reads");
            }
            assert!(seen.is_none_or(|it| it == expected), "{seen:?} after read {first}");
            assert_eq!(rows(&path).unwrap(), expected, "after read {first}");
        }
    }
}

#[test]
fn no_failed_read_costs_a_row_of_a_file_that_a_kill_has_left_with_a_journal() {
    let (folder, path) = folder();
    let (database, kept) = (open(&path), folder.path().join("kept"));
    commit(&database, 0..12);
    // The kill comes just before the journal is deleted.
    put(&database, 12);
    fs::hard_link(plain::beside(&path, "-journal"), &kept).unwrap();
    commit(&database, 13..16);
    let [bytes, journal] = [path, kept].map(|it| fs::read(it).unwrap());
    assert_that_no_failed_read_costs_a_row(&bytes, Some(&journal), 12);
}

#[test]
fn no_failed_read_costs_a_row_of_a_file_with_lines() {
    assert_that_no_failed_read_costs_a_row(&with_lines_after(12, 2).0, None, 16);
}

#[test]
fn a_scrub_leaves_no_byte_of_a_deleted_row_in_the_file_or_beside_it() {
    let (folder, path) = folder();
    let secret = b"a key that has moved";
    let holders = || {
        let files =
            folder.path().read_dir().unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
        files.filter(|it| it.windows(secret.len()).any(|it| it == secret)).count()
    };
    // As an earlier release leaves it.
    let old = Database::prepare(&path, Connection::open(&path).unwrap(), "", 1).unwrap();
    old.save(Saved { key: vec![], value: Some(secret.repeat(1000)), is_of_account: true }).unwrap();
    commit(&old, 0..20);
    old.save(Saved { key: vec![], value: None, is_of_account: true }).unwrap();
    old.commit().unwrap();
    drop(old);
    for suffix in [".migrated-17", "-journal.unfit-18", ".migrated-kept-by-the-operator"] {
        fs::copy(&path, plain::beside(&path, suffix)).unwrap();
    }
    let database = open(&path);
    assert_eq!((database.is_scrubbed().unwrap(), holders()), (false, 4));
    database.scrub().unwrap();
    assert_eq!((open(&path).is_scrubbed().unwrap(), holders()), (true, 1));
    assert_eq!(database.saved().unwrap().len(), 20);
    database.note_erasure().unwrap();
    database.commit().unwrap();
    assert!(!open(&path).is_scrubbed().unwrap());
}

#[test]
fn old_pages_that_a_crash_has_left_at_the_end_are_no_damage_and_a_scrub_cuts_them() {
    let (_folder, path) = folder();
    commit(&open(&path), 0..400);
    let pages = fs::read(&path).unwrap();
    let tail = b"an old\nrow, key\n".repeat(pages.len() / 16);
    fs::write(&path, [pages, tail].concat()).unwrap();
    assert_eq!(rows(&path).unwrap(), 400);
    open(&path).scrub().unwrap();
    assert!(!fs::read(&path).unwrap().windows(8).any(|it| it == b"row, key"));
}
