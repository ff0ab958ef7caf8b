//! What takes a modified member, or a long time.

use std::time::Duration;

use base::Identity;
use rooms::record::{Content, Post};
use rooms::{AccountId, RecordId, Scope};

use super::*;

const ROOM: RoomId = RoomId(MessageId([1; 16]));
const HOUR: Duration = Duration::from_secs(3600);

fn open() -> (Timeline, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Timeline::open(&dir.path().join(FILE), clock::wall_clock()).unwrap(), dir)
}

fn post(author: u8, age: Duration, content: Content) -> Message {
    let (key, origin) = (Identity::from_seed([author; 32]), NodeId([1; 32]));
    let post =
        Post { salt: fastrand::u64(..).to_le_bytes(), name: "x".into(), after: [].into(), content };
    let sent_at = clock::wall_clock() - age;
    Message { post: Signed::sign(&key, &(ROOM, origin), post), origin, sent_at, published: sent_at }
}

fn edit(author: u8, message: RecordId, version: u64, text: &str) -> Message {
    post(author, Duration::ZERO, Content::Edit { message, version, text: text.into() })
}

fn find(timeline: &Timeline, words: &str) -> usize {
    let mut count = 0;
    let counts = |_, _| {
        count += 1;
        true
    };
    timeline.search(ROOM, &Query::parse(words), 0..u64::MAX, counts).unwrap();
    count
}

#[test]
fn in_any_order_only_the_authors_latest_shown_edit_and_only_emoji_count() {
    let first = post(1, Duration::ZERO, Content::Text("first".into()));
    let id = first.post.id;
    let react = |version, emoji: &str, is_on| {
        post(
            2,
            Duration::ZERO,
            Content::Reaction { message: id, version, emoji: emoji.into(), is_on },
        )
    };
    let voided = edit(1, id, 3, "voided");
    let mut all = [
        first,
        edit(1, id, 1, "second"),
        edit(1, id, 2, "third"),
        voided.clone(),
        edit(2, id, 9, "forged"),
    ]
    .to_vec();
    all.extend([
        react(1, "👍", true),
        react(2, "👍", false),
        react(1, "🎉", true),
        react(1, "spam", true),
    ]);
    for seed in 0..40 {
        let (mut timeline, _dir) = open();
        fastrand::Rng::with_seed(seed).shuffle(&mut all);
        for (index, message) in all.iter().enumerate() {
            if index as u64 == seed % 10 {
                timeline.end_history(ROOM).unwrap();
            }
            timeline.keep(ROOM, message.clone(), true, true).unwrap();
            timeline.place(ROOM, 0).unwrap();
        }
        timeline.review(ROOM, Scope::All, |it| it.post.id != voided.post.id).unwrap();
        let kept = timeline.message(ROOM, id).unwrap().unwrap();
        assert_eq!(timeline.text(&kept).unwrap(), (Some("third".into()), true), "seed {seed}");
        let found = ["first", "second", "third", "voided", "forged"].map(|it| find(&timeline, it));
        assert_eq!(found, [0, 0, 1, 0, 0], "seed {seed}");
        assert!(timeline.reactions(ROOM, id).unwrap().iter().map(|it| &it.0).eq(["🎉"]));
    }
}

#[test]
fn history_from_before_the_file_is_news_only_to_a_cursor_from_before_it_was_sent() {
    let (mut timeline, _dir) = open();
    for hours in [3, 1] {
        timeline
            .keep(ROOM, post(1, hours * HOUR, Content::Text("old".into())), true, true)
            .unwrap();
    }
    let news = |after| timeline.since(ROOM, after, u64::MAX, 9).unwrap().len();
    let lost = (clock::wall_clock() - 2 * HOUR).0;
    assert_eq!([news(0), news(lost), news(timeline.first)], [2, 1, 0]);
    assert!(!timeline.has_given(lost).unwrap() && timeline.has_given(timeline.first).unwrap());
}

#[test]
fn messages_of_one_time_each_get_a_position_and_leave_the_index_as_they_expire() {
    let (mut timeline, _dir) = open();
    let sent_at = clock::wall_clock() - HOUR;
    for _ in 0..300 {
        let message = Message { sent_at, ..post(1, HOUR, Content::Text("same".into())) };
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    assert_eq!(find(&timeline, "same"), 300);
    timeline.expire(ROOM, clock::wall_clock()).unwrap();
    let sql = "SELECT count(*) FROM words";
    assert_eq!(timeline.database.one(sql, [], |row| Ok(row.get(0)?)).unwrap(), Some(0));
}

/// Spans start at round times, so what they hold depends on this.
const NOW: Stamp = Stamp(1_700_000_000_000_000);

fn said(minutes_ago: u32) -> Message {
    let sent_at = NOW - HOUR / 60 * minutes_ago;
    Message { sent_at, published: sent_at, ..post(1, HOUR, Content::Text("x".into())) }
}

/// A message of each half hour for two days has been read. How many are unread in a timeline that also
/// has the `late` ones, and has kept only so many `hours`.
fn unread_elsewhere(late: &[Message], hours: u32) -> u32 {
    let ([(mut old, _a), (mut new, _b)], reader) = ([open(), open()], AccountId(NodeId([2; 32])));
    let retried = Message { published: NOW, ..said(1205) };
    for message in (0..96).map(|it| said(30 * it)).chain([retried]) {
        old.keep(ROOM, message.clone(), true, false).unwrap();
        old.mark(ROOM, old.room(ROOM).end, reader).unwrap();
        new.keep(ROOM, message, true, false).unwrap();
    }
    late.iter().for_each(|it| new.keep(ROOM, it.clone(), true, false).unwrap());
    new.expire(ROOM, NOW - hours * HOUR).unwrap();
    let mark = old.mark(ROOM, old.room(ROOM).end, reader).unwrap();
    new.count(ROOM, new.locate(ROOM, &mark, reader).unwrap(), &[reader], 999).unwrap()
}

#[test]
fn a_mark_goes_to_just_before_a_message_that_its_timeline_lacked() {
    let retried = Message { published: NOW, ..said(2835) };
    let unread = [said(15), said(975), said(1395), retried].map(|it| unread_elsewhere(&[it], 99));
    assert_eq!(unread, [2, 34, 49, 97]);
    // Of two in one span, the mark goes to the span's start, which is 14 hours before its time at most.
    assert!((50..=64).contains(&unread_elsewhere(&[said(1384), said(1385)], 99)));
}

#[test]
fn what_was_read_stays_read_while_older_messages_expire() {
    assert_eq!([99, 30, 20, 10].map(|hours| unread_elsewhere(&[], hours)), [0; 4]);
}

#[test]
#[should_panic(expected = "it counts as read")]
fn a_late_message_stays_unread_while_those_just_before_it_expire() {
    assert!(unread_elsewhere(&[said(1195)], 20) > 0, "it counts as read");
}

#[test]
fn a_cursor_that_a_power_cut_took_skips_nothing_though_the_clock_was_set_back() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join(FILE);
    let mut timeline = Timeline::open(&path, clock::wall_clock() + HOUR).unwrap();
    timeline.end_history(ROOM).unwrap();
    timeline.commit().unwrap();
    let take = |timeline: &mut Timeline, count| {
        for _ in 0..count {
            let message = post(1, Duration::ZERO, Content::Text("new".into()));
            timeline.keep(ROOM, message, true, true).unwrap();
        }
        timeline.place(ROOM, 0).unwrap();
        timeline.number()
    };
    let lost = take(&mut timeline, 3);
    drop(timeline);

    let mut timeline = Timeline::open(&path, clock::wall_clock()).unwrap();
    take(&mut timeline, 5);
    assert_eq!(timeline.since(ROOM, lost, u64::MAX, 9).unwrap().len(), 5);
    assert!(!timeline.has_given(lost).unwrap());
}
