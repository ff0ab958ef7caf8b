//! What becomes of the file: under failing reads, beside other programs, and once text is gone.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rooms::Saved;
use rooms::record::Content;
use rusqlite::Connection;
use tempfile::TempDir;

use super::tests::{HOUR, ROOM, edit, find, finish_reviews, open, post, shown_if};
use super::*;
use crate::failing_reads::with_failing_reads;

fn reopen(dir: &TempDir) -> Result<Timeline> {
    Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..))
}

fn files(dir: &TempDir) -> Vec<PathBuf> {
    dir.path().read_dir().unwrap().map(|it| it.unwrap().path()).collect()
}

/// As a kill would leave it.
fn copy_of(dir: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for path in files(dir) {
        fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
    }
    copy
}

fn has_text(dir: &TempDir, text: &str) -> bool {
    let has = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    files(dir).iter().any(|it| has(fs::read(it).unwrap()))
}

/// A killed node's, with 40 messages and two saved rows, half of each only in the log.
fn killed() -> TempDir {
    let (mut timeline, dir) = open();
    timeline.commit().unwrap();
    for half in 0..2 {
        assert!(timeline.database.truncate_log().unwrap());
        for _ in 0..20 {
            let text = Content::Text("seeds ".repeat(100));
            timeline.keep(ROOM, post(1, HOUR, text), true, true).unwrap();
        }
        let mark = Saved { key: vec![half], value: Some(vec![7; 5000]), is_of_account: false };
        timeline.database.save(mark).unwrap();
        timeline.database.commit().unwrap();
    }
    copy_of(&dir)
}

/// Starts, reads everything, and writes. After an error it does what the engine does.
fn run(dir: &TempDir) -> Option<(usize, usize)> {
    let work = || {
        let mut timeline = reopen(dir)?;
        let (saved, mut found) = (timeline.database.saved()?.len(), Vec::new());
        timeline.search(
            ROOM,
            &Query::parse("seeds"),
            Position::ZERO..Position::MAX,
            |position, _| {
                found.push(position);
                true
            },
        )?;
        found.iter().try_for_each(|it| timeline.at(ROOM, *it).map(drop))?;
        timeline.keep(ROOM, post(1, HOUR, Content::Text("more".into())), true, true)?;
        timeline.commit().map(|()| (saved, found.len()))
    };
    let renew = |error: anyhow::Error| {
        assert!(!error.is::<Damaged>(), "{error:#}");
        Database::renew(&dir.path().join(FILE), &error, |_| true)
    };
    work().map_err(renew).ok()
}

/// Gives `check` a copy of `dir` after a run in which reads have failed, for each read and for a few lengths of outage.
fn fail_each_read(dir: &TempDir, check: impl Fn(&TempDir, Option<(usize, usize)>)) {
    for first in 0.. {
        for length in [1, 3, 100_000] {
            let dir = copy_of(dir);
            let (seen, has_failed) = with_failing_reads(first..first + length, || run(&dir));
            if !has_failed {
                return assert!(first > 30, "it makes only {first} reads");
            }
            println!("{length} reads failed from number {first}");
            check(&dir, seen);
        }
    }
}

fn aside(dir: &TempDir) -> Vec<PathBuf> {
    let is_aside = |it: &PathBuf| it.to_str().unwrap().ends_with(|it: char| it.is_ascii_digit());
    files(dir).into_iter().filter(is_aside).collect()
}

#[test]
fn no_failed_read_of_a_sound_file_costs_anything() {
    fail_each_read(&killed(), |dir, seen| {
        assert!(seen.is_none_or(|it| it == (2, 40)), "{seen:?}");
        assert_eq!((run(dir), aside(dir)), (Some((2, 40)), vec![]));
        assert!(!reopen(dir).unwrap().database.is_in_doubt().unwrap());
    });
}

#[test]
fn a_damaged_file_is_kept_and_no_failed_read_loses_its_saved_rows() {
    let (dir, sql) = (killed(), "SELECT rootpage FROM sqlite_schema WHERE name = 'posts'");
    let path = dir.path().join(FILE);
    let page: u32 = Connection::open(&path).unwrap().query_one(sql, [], |it| it.get(0)).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes.chunks_mut(4096).nth(page as usize - 1).unwrap().fill(0);
    fs::write(&path, &bytes).unwrap();
    fail_each_read(&dir, |dir, _| {
        assert_eq!(run(dir).or_else(|| run(dir)), Some((2, 0)));
        let [kept] = &aside(dir)[..] else { panic!("{:?}", files(dir)) };
        assert!(fs::read(kept).unwrap()[4096..] == bytes[4096..]);
    });
}

#[test]
fn a_log_that_does_not_fit_is_kept_and_no_failed_read_ends_the_doubt() {
    let (dir, other, log) = (killed(), killed(), "rooms.db-wal");
    fs::copy(other.path().join(log), dir.path().join(log)).unwrap();
    fail_each_read(&dir, |dir, _| {
        assert_eq!(run(dir), Some((1, 20)));
        assert!(reopen(dir).unwrap().database.is_in_doubt().unwrap());
        let [kept] = &aside(dir)[..] else { panic!("{:?}", files(dir)) };
        assert!(fs::read(kept).unwrap() == fs::read(other.path().join(log)).unwrap());
    });
}

#[test]
fn another_programs_read_keeps_no_start_waiting_and_the_log_still_fits() {
    for has_log in [false, true] {
        let dir = killed();
        if !has_log {
            run(&dir);
        }
        let reader = Connection::open(dir.path().join(FILE)).unwrap();
        reader.execute_batch("BEGIN; SELECT count(*) FROM posts").unwrap();
        for _ in 0..2 {
            assert_eq!(run(&dir), Some((2, 40)));
        }
        let dir = copy_of(&dir);
        assert_eq!(find(&reopen(&dir).unwrap(), "more"), 2 + usize::from(!has_log));
        assert_eq!(aside(&dir), [] as [PathBuf; 0]);
    }
}

/// Does all that the engine would, with no rests.
fn settle(timeline: &mut Timeline, retracted: &[RecordId]) {
    for _ in 0..2 {
        timeline.erasing = erasing::Progress::new();
        timeline.check_index().unwrap();
        while timeline.erase_next(|_, id, _| retracted.contains(&id), |_| "-".into()).unwrap() {}
        timeline.commit().unwrap();
    }
}

/// Makes the file as version 4 would have left it, and upgrades it.
fn upgrade(mut timeline: Timeline, dir: &TempDir) -> Timeline {
    timeline.commit().unwrap();
    drop(timeline);
    let sql = "DROP TABLE erasures; PRAGMA user_version = 4; PRAGMA auto_vacuum = NONE; VACUUM;
        CREATE TABLE gone AS SELECT 'long expired' FROM posts; DROP TABLE gone";
    Connection::open(dir.path().join(FILE)).unwrap().execute_batch(sql).unwrap();
    assert!(has_text(dir, "long expired"));
    reopen(dir).unwrap()
}

#[test]
fn labels_that_an_earlier_release_has_kept_without_reading_them_count_after_the_upgrade() {
    let (mut timeline, dir) = open();
    let plain = post(1, HOUR, Content::Text("plain".into()));
    let (channel, root) = (rooms::ChannelId(7), plain.post.id);
    let label = rooms::Label { channel, thread: Some(root), via: None };
    let body = rooms::record::Post { label, ..plain.post.body.clone() };
    let post = Signed::sign(&base::Identity::from_seed([1; 32]), &(ROOM, plain.origin), body);
    for message in [Message { post, ..plain.clone() }, plain] {
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    timeline.commit().unwrap();
    drop(timeline);
    let sql = "DROP INDEX by_channel; DROP INDEX by_thread; DROP INDEX in_order;
        ALTER TABLE posts DROP channel; ALTER TABLE posts DROP thread; PRAGMA user_version = 5;
        CREATE INDEX in_order ON posts (room, position, author) WHERE shown = 1 AND target IS NULL";
    Connection::open(dir.path().join(FILE)).unwrap().execute_batch(sql).unwrap();
    let timeline = reopen(&dir).unwrap();
    let parts = [
        Part::Whole,
        Part::Channel(Default::default()),
        Part::Channel(channel),
        Part::Thread(root),
    ];
    assert_eq!(
        parts.map(|it| timeline.count(ROOM, it, Position::ZERO, &[], 9).unwrap()),
        [2, 1, 1, 1]
    );
    assert!(timeline.has_threads(ROOM));
}

#[test]
fn a_retracted_text_and_its_edits_leave_the_disk_and_any_other_hidden_one_can_come_back() {
    for is_upgrade in [false, true] {
        let (mut timeline, dir) = open();
        let [secret, hidden] =
            ["aardvark", "zeppelin"].map(|it| post(1, HOUR, Content::Text(it.into())));
        let (ids, author) = ([secret.post.id, hidden.post.id], secret.post.author);
        let edits =
            (0..40).map(|it| edit(1, ids[0], it, &"marmalade ".repeat(it as usize * 20 + 1)));
        for message in [secret, hidden].into_iter().chain(edits) {
            timeline.keep(ROOM, message, true, true).unwrap();
            timeline.commit().unwrap();
        }
        assert!(has_text(&dir, "aardvark") && has_text(&dir, "marmalade"));
        for id in ids {
            timeline.review(ROOM, rooms::Scope::Message(id), |_| None).unwrap();
            timeline.erase_soon(ROOM, id, author).unwrap();
        }
        if is_upgrade {
            timeline = upgrade(timeline, &dir);
        }
        settle(&mut timeline, &ids[..1]);
        // The index leaves out what a word shares with the one before it.
        assert_eq!(
            ["ardvark", "armalade", "long expired"].map(|it| has_text(&dir, it)),
            [false; 3]
        );
        let erased = timeline.post(ROOM, ids[0]).unwrap().unwrap();
        assert_eq!((erased.message.post.id, timeline.text(&erased).unwrap().0), (ids[0], None));
        timeline.review(ROOM, rooms::Scope::Message(ids[1]), shown_if(|_| true)).unwrap();
        assert_eq!(find(&timeline, "zeppelin"), 1);
    }
}

#[test]
fn expired_text_leaves_the_disk_and_the_file_shrinks() {
    let (mut timeline, dir) = open();
    for number in 0..3000 {
        let words = (0..40).map(|_| format!("{:x} ", fastrand::u64(..))).collect::<String>();
        let (age, word) =
            if number % 10 == 0 { (Duration::ZERO, "kept") } else { (HOUR, "marmalade") };
        timeline.keep(ROOM, post(1, age, Content::Text(words + word)), true, true).unwrap();
        if number % 100 == 0 {
            timeline.commit().unwrap();
        }
    }
    settle(&mut timeline, &[]);
    let size = || files(&dir).iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let (before, start) = (size(), Instant::now());
    timeline.expire(ROOM, clock::wall_clock() - HOUR / 2, &[].into()).unwrap();
    finish_reviews(&mut timeline);
    timeline.commit().unwrap();
    settle(&mut timeline, &[]);
    println!("{before} bytes became {} in {:?}", size(), start.elapsed());
    assert!(size() < before / 5 && !has_text(&dir, "armalade"));
    assert_eq!(find(&timeline, "kept"), 300);
}
