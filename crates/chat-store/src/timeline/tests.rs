//! What takes a modified member, or a long time.

use std::time::Duration;

use base::Identity;
use rooms::record::{Content, Post};
use rooms::{AccountId, RecordId, Scope};

use super::*;

pub(super) const ROOM: RoomId = RoomId(MessageId([1; 16]));
pub(super) const HOUR: Duration = Duration::from_secs(3600);

fn stopped_at(wall: Stamp) -> Clock {
    Clock::new(move || base::Now { wall, ..clock::now() })
}

pub(super) fn open() -> (Timeline, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap(), dir)
}

pub(super) fn post(author: u8, age: Duration, content: Content) -> Message {
    let (key, origin) = (Identity::from_seed([author; 32]), NodeId([1; 32]));
    let post = Post {
        salt: fastrand::u64(..).to_le_bytes(),
        name: "x".into(),
        after: [].into(),
        content,
        label: Default::default(),
    };
    let sent_at = clock::wall_clock() - age;
    Message { post: Signed::sign(&key, &(ROOM, origin), post), origin, sent_at, published: sent_at }
}

pub(super) fn edit(author: u8, message: RecordId, version: u64, text: &str) -> Message {
    post(author, Duration::ZERO, Content::Edit { message, version, text: text.into() })
}

/// Shows the last try that `stands`.
pub(super) fn shown_if(
    stands: impl Fn(RecordId) -> bool,
) -> impl Fn(&[rooms::Try]) -> Option<RecordId> {
    move |tries| tries.iter().map(|it| it.post.id).rfind(|it| stands(*it))
}

pub(super) fn find(timeline: &Timeline, words: &str) -> usize {
    let mut count = 0;
    let counts = |_, _| {
        count += 1;
        true
    };
    timeline.search(ROOM, &Query::parse(words), Position::ZERO..Position::MAX, counts).unwrap();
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
            timeline.place(ROOM).unwrap();
        }
        timeline.review(ROOM, Scope::All, shown_if(|it| it != voided.post.id)).unwrap();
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
    timeline.inherit(ROOM).unwrap();
    for hours in [3, 1] {
        timeline
            .keep(ROOM, post(1, hours * HOUR, Content::Text("old".into())), true, true)
            .unwrap();
    }
    let news = |after| timeline.since(ROOM, after, Number::MAX, 9).unwrap().len();
    let lost = (clock::wall_clock() - 2 * HOUR).0;
    assert_eq!([news(Number::ZERO), news(Number(lost)), news(timeline.first)], [2, 1, 0]);
    assert!(
        !timeline.has_given(Number(lost)).unwrap() && timeline.has_given(timeline.first).unwrap()
    );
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
    timeline.expire(ROOM, clock::wall_clock(), &[].into()).unwrap();
    finish_reviews(&mut timeline);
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
    new.expire(ROOM, NOW - hours * HOUR, &[].into()).unwrap();
    let mark = old.mark(ROOM, old.room(ROOM).end, reader).unwrap();
    new.count(ROOM, Part::Whole, new.locate(ROOM, &mark, reader).unwrap(), &[reader], 999).unwrap()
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
fn a_late_message_stays_unread_while_those_just_before_it_expire() {
    assert!(unread_elsewhere(&[said(1195)], 20) > 0, "it counts as read");
    for hours in [18, 20, 30, 40] {
        for minutes in (965..hours * 60).step_by(130) {
            assert!(unread_elsewhere(&[said(minutes)], hours) > minutes / 30, "{hours} {minutes}");
        }
    }
}

#[test]
fn only_the_latest_amendments_that_a_message_outlives_are_renewed_and_they_expire_with_it() {
    let (mut timeline, dir) = open();
    let message = post(1, 9 * HOUR, Content::Text("first".into()));
    let id = message.post.id;
    let react =
        |version, is_on| Content::Reaction { message: id, version, emoji: "👍".into(), is_on };
    let change = |version| Content::Edit { message: id, version, text: "later".into() };
    let all =
        [(1, change(1)), (1, change(2)), (2, change(3)), (2, react(1, true)), (2, react(2, false))]
            .map(|(author, content)| post(author, 8 * HOUR, content));
    let keep = |timeline: &mut Timeline, it: &Message, age| {
        let copy = Message { published: clock::wall_clock() - age * HOUR, ..it.clone() };
        timeline.keep(ROOM, copy, true, true).unwrap();
    };
    let outlived = |timeline: &Timeline| {
        let rows = timeline.outlived(ROOM, Stamp::MAX, Stamp(0)).unwrap().into_iter();
        Vec::from_iter(rows.map(|it| timeline.row(ROOM, it.row).unwrap().message.post.id))
    };
    keep(&mut timeline, &message, 9);
    all.iter().for_each(|it| keep(&mut timeline, it, 8));
    assert!(timeline.outliving.is_empty() && outlived(&timeline).is_empty());
    assert!(!timeline.may_have_outlived(ROOM).unwrap());
    keep(&mut timeline, &message, 2);
    timeline.expire(ROOM, clock::wall_clock() - 3 * HOUR, &[].into()).unwrap();
    assert!(timeline.outliving.contains(&ROOM) && timeline.may_have_outlived(ROOM).unwrap());
    // As an earlier release has left it.
    timeline.database.write("DROP TABLE outliving", []).unwrap();
    timeline.commit().unwrap();
    drop(timeline);
    let mut timeline = Timeline::open(&dir.path().join(FILE), Clock::machine(), 1).unwrap();
    assert!(timeline.may_have_outlived(ROOM).unwrap());
    assert_eq!(outlived(&timeline), [all[1].post.id, all[4].post.id]);
    keep(&mut timeline, &all[1], 1);
    assert_eq!(outlived(&timeline), [all[4].post.id]);
    timeline.expire(ROOM, clock::wall_clock(), &[].into()).unwrap();
    assert!(all.iter().all(|it| timeline.post(ROOM, it.post.id).unwrap().is_none()));
}

#[test]
fn a_retraction_counts_for_its_author_until_its_time() {
    let (mut timeline, _dir) = open();
    let (id, [ada, bob]) =
        (RecordId(MessageId([7; 16])), [1, 2].map(|it| AccountId(NodeId([it; 32]))));
    [NOW, NOW - 9 * HOUR]
        .into_iter()
        .for_each(|it| timeline.retract(ROOM, ada, &[id].into(), it).unwrap());
    timeline.expire(ROOM, NOW - HOUR, &[].into()).unwrap();
    assert_eq!([ada, bob].map(|it| timeline.is_retracted(ROOM, id, it).unwrap()), [true, false]);
    timeline.expire(ROOM, NOW + HOUR, &[].into()).unwrap();
    assert!(!timeline.is_retracted(ROOM, id, ada).unwrap());
}

#[test]
fn a_cursor_that_a_power_cut_took_skips_nothing_though_the_clock_was_set_back() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join(FILE);
    let mut timeline =
        Timeline::open(&path, stopped_at(clock::wall_clock() + HOUR), fastrand::u64(..)).unwrap();
    timeline.end_history(ROOM).unwrap();
    timeline.commit().unwrap();
    let take = |timeline: &mut Timeline, count| {
        for _ in 0..count {
            let message = post(1, Duration::ZERO, Content::Text("new".into()));
            timeline.keep(ROOM, message, true, true).unwrap();
        }
        timeline.place(ROOM).unwrap();
        timeline.number()
    };
    let lost = take(&mut timeline, 3);
    drop(timeline);

    let mut timeline = Timeline::open(&path, Clock::machine(), fastrand::u64(..)).unwrap();
    take(&mut timeline, 5);
    assert_eq!(timeline.since(ROOM, lost, Number::MAX, 9).unwrap().len(), 5);
    assert!(!timeline.has_given(lost).unwrap());
}

/// It runs again as a child under `strace`, which shows how much of SQLite's log a power cut would leave.
#[test]
fn a_power_cut_that_takes_all_that_is_unsynced_has_no_number_given_twice() {
    const DIR: &str = "LEDGERPOST_TEST_TIMELINE";
    if let Some(dir) = std::env::var_os(DIR).map(std::path::PathBuf::from) {
        let mut timeline =
            Timeline::open(&dir.join(FILE), stopped_at(NOW), fastrand::u64(..)).unwrap();
        for _ in 0..9 {
            (0..UNSYNCED / 2).for_each(|_| _ = timeline.next_number());
            timeline.commit().unwrap();
        }
        std::fs::write(dir.join("told"), timeline.number().to_string()).unwrap();
        // Closing would sync.
        return std::mem::forget(timeline);
    }
    let dir = tempfile::tempdir().unwrap();
    let [path, log, trace, told] =
        [FILE, "rooms.db-wal", "trace", "told"].map(|it| dir.path().join(it));
    Timeline::open(&path, stopped_at(NOW), fastrand::u64(..)).unwrap().commit().unwrap();
    let mut strace = std::process::Command::new("strace");
    strace.args(["-fy", "-s0", "-etrace=pwrite64,fsync,fdatasync", "-o"]).arg(&trace);
    strace.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
    let child = strace.env(DIR, dir.path()).output().expect("this test needs strace");
    assert!(child.status.success(), "{child:?}");

    let (mut written, mut synced) = (0, 0);
    for call in std::fs::read_to_string(trace).unwrap().lines().filter(|it| it.contains("-wal>")) {
        // A write's last two arguments are its length and its offset.
        let arguments = call.rsplit_once(')').unwrap().0.rsplit(", ");
        match call.contains("sync(") {
            true => synced = written,
            false => written = arguments.take(2).map(|it| it.parse::<u64>().unwrap()).sum(),
        }
    }
    assert!(synced < written, "every commit waits for the disk");
    std::fs::File::options().write(true).open(log).unwrap().set_len(synced).unwrap();
    let told: u64 = std::fs::read_to_string(told).unwrap().parse().unwrap();
    let timeline = Timeline::open(&path, stopped_at(NOW), fastrand::u64(..)).unwrap();
    assert!(
        timeline.first > Number(told),
        "it gives out {} numbers again",
        told - timeline.first.0
    );
    assert!(
        timeline.may_have_given(Number(told)).unwrap()
            && !timeline.has_given(Number(told)).unwrap()
    );
}

fn text(age: Duration, words: &str) -> Message {
    post(1, age, Content::Text(words.into()))
}

/// The texts that have numbers after `cursor`, in that order.
fn news(timeline: &Timeline, cursor: u64) -> Vec<String> {
    let rows = timeline.since(ROOM, Number(cursor), timeline.number(), 99).unwrap().into_iter();
    rows.filter_map(|it| timeline.text(&timeline.row(ROOM, it.1).unwrap()).unwrap().0).collect()
}

#[test]
fn a_message_lasts_as_long_as_its_latest_publish() {
    let (mut timeline, _dir) = open();
    let retry = |it: &Message| Message { published: clock::wall_clock(), ..it.clone() };
    let [a, b, c, old] = ["kept", "kept", "kept", "old"].map(|it| text(960 * HOUR, it));
    for message in [retry(&a), b.clone(), retry(&b), retry(&c), c, old] {
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    timeline.expire(ROOM, clock::wall_clock() - HOUR, &[].into()).unwrap();
    assert_eq!([find(&timeline, "kept"), find(&timeline, "old")], [3, 0]);
    timeline.expire(ROOM, clock::wall_clock() + HOUR, &[].into()).unwrap();
    assert_eq!(find(&timeline, "kept"), 0);
}

#[test]
fn what_a_room_that_is_newer_than_the_file_brings_is_news_whatever_its_age() {
    let (mut timeline, _dir) = open();
    timeline.keep(ROOM, text(HOUR, "with the request"), true, true).unwrap();
    timeline.end_history(ROOM).unwrap();
    timeline.place(ROOM).unwrap();
    assert_eq!(news(&timeline, timeline.first.0), ["with the request"]);
}

#[test]
fn history_is_told_in_its_order_though_one_sends_while_it_is_read() {
    let (mut timeline, _dir) = open();
    for (seconds, words) in [(3, "first"), (0, "own"), (2, "second")] {
        timeline.keep(ROOM, text(Duration::from_secs(seconds), words), true, true).unwrap();
        timeline.place(ROOM).unwrap();
    }
    timeline.end_history(ROOM).unwrap();
    timeline.place(ROOM).unwrap();
    assert_eq!(news(&timeline, 0), ["first", "second", "own"]);
}

#[test]
fn a_send_during_a_backlog_takes_along_its_authors_waiting_messages_and_no_others() {
    let (mut timeline, _dir) = open();
    timeline.end_history(ROOM).unwrap();
    let [second, first, sent] = [(2, "second"), (3, "first"), (0, "sent")]
        .map(|(seconds, words)| text(Duration::from_secs(seconds), words));
    let (id, others) = (sent.post.id, post(2, HOUR, Content::Text("another's".into())));
    for message in [second, others, first, sent] {
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    timeline.place_alone(ROOM, id).unwrap();
    assert_eq!(news(&timeline, 0), ["first", "second", "sent"]);
    timeline.place(ROOM).unwrap();
    assert_eq!(news(&timeline, 0), ["first", "second", "sent", "another's"]);
}

#[test]
fn a_room_has_positions_left_after_the_last_time_and_after_a_file_that_used_them_up() {
    let (mut timeline, dir) = open();
    timeline.end_history(ROOM).unwrap();
    timeline.keep(ROOM, text(HOUR, "word"), true, true).unwrap();
    timeline.commit().unwrap();
    for sql in ["UPDATE posts SET position = ?", "UPDATE rooms SET last_position = ?"] {
        timeline.database.write(sql, [i64::MAX]).unwrap();
    }
    timeline.commit().unwrap();

    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    for _ in 0..3 {
        let message = Message { sent_at: Stamp::MAX, published: Stamp::MAX, ..text(HOUR, "word") };
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    timeline.place(ROOM).unwrap();
    assert_eq!(find(&timeline, "word"), 4);
    assert!(timeline.room(ROOM).end < Position(rooms::MAX_POSITION));
}

#[test]
fn the_log_of_a_kill_is_played_onto_its_own_file_and_not_onto_a_restored_one() {
    let (timeline, dir) = open();
    drop(timeline);
    let path = dir.path().join(FILE);
    let run = |count| {
        let mut timeline = Timeline::open(&path, Clock::machine(), fastrand::u64(..)).unwrap();
        (0..count).for_each(|_| timeline.keep(ROOM, text(HOUR, "word"), true, true).unwrap());
        timeline.commit().unwrap();
        timeline
    };
    drop(run(3));
    let backup = std::fs::read(&path).unwrap();
    drop(run(30));
    let killed = run(1);
    for (file, count) in [(std::fs::read(&path).unwrap(), 34), (backup, 3)] {
        let left = tempfile::tempdir().unwrap();
        std::fs::copy(dir.path().join("rooms.db-wal"), left.path().join("rooms.db-wal")).unwrap();
        std::fs::write(left.path().join(FILE), file).unwrap();
        let timeline =
            Timeline::open(&left.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
        assert_eq!(find(&timeline, "word"), count);
        assert_eq!(timeline.has_given(killed.number()).unwrap(), count == 34);
    }
}

#[test]
fn a_room_with_a_few_positions_left_is_placed_anew_only_once() {
    let (mut timeline, dir) = open();
    timeline.end_history(ROOM).unwrap();
    timeline.keep(ROOM, text(HOUR, "word"), true, true).unwrap();
    timeline.commit().unwrap();
    for sql in ["UPDATE posts SET position = ?", "UPDATE rooms SET last_position = ?"] {
        timeline.database.write(sql, [integer(rooms::MAX_POSITION - 1)]).unwrap();
    }
    for start in 0..3 {
        timeline.commit().unwrap();
        drop(timeline);
        timeline =
            Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
        assert!(start == 0 || timeline.unplaced.is_empty(), "start {start} repeats messages");
        (0..3).for_each(|_| timeline.keep(ROOM, text(HOUR, "word"), true, true).unwrap());
        timeline.place(ROOM).unwrap();
    }
    assert_eq!(find(&timeline, "word"), 10);
    assert!(timeline.room(ROOM).end < Position(rooms::MAX_POSITION));
}

fn say(timeline: &mut Timeline, text: String) -> RecordId {
    let message = post(1, Duration::ZERO, Content::Text(text));
    timeline.keep(ROOM, message.clone(), true, true).unwrap();
    message.post.id
}

/// How many messages a search finds, unless it asks more than `most_looks` times whether it must end.
fn look_up(timeline: &mut Timeline, words: &str, limit: usize, most_looks: usize) -> Option<usize> {
    while timeline.index_next().unwrap() {}
    timeline.commit().unwrap();
    let (query, looks) = (Query::parse(words), std::cell::Cell::new(0));
    let lookup =
        Lookup { query, rooms: vec![ROOM], except: [].into(), before: Position::MAX, limit };
    let must_end = move || looks.replace(looks.get() + 1) > most_looks;
    timeline.look_up(lookup.into(), must_end)().unwrap().map(|it| it.len())
}

#[test]
fn a_long_phrase_is_matched_whole_and_a_search_can_be_ended() {
    let (mut timeline, _dir) = open();
    for run in [8, 127, 128, 200] {
        say(&mut timeline, ("a ".repeat(run) + "xylem ").repeat(20));
    }
    let phrase = "a ".repeat(128);
    assert_eq!(look_up(&mut timeline, &format!("\"{phrase}\""), 9, usize::MAX), Some(2));
    assert_eq!(look_up(&mut timeline, &format!("\"{phrase}xyl\""), 9, usize::MAX), Some(0));
    assert_eq!(look_up(&mut timeline, &("a-".repeat(9) + "xyl"), 9, usize::MAX), Some(3));
    assert_eq!(look_up(&mut timeline, "xyl", 9, 0), None);
}

#[test]
fn a_prefix_with_too_many_matches_to_load_finds_the_same() {
    let (mut timeline, _dir) = open();
    for text in ["rare aa", "rarely aaah", "rare baaa"] {
        say(&mut timeline, text.into());
    }
    (0..300).for_each(|_| _ = say(&mut timeline, "aaa ".repeat(15_000)));
    let all = (0..30).map(|it| format!("{it}-aaa")).collect::<Vec<_>>().join(" ");
    say(&mut timeline, all.clone());
    // Each look stands for 40 KB of the index. To load the prefix for each phrase would take 3,000.
    assert_eq!(look_up(&mut timeline, &all, 9, 800), Some(1));
    assert_eq!(look_up(&mut timeline, &format!("{all} rare"), 9, 800), Some(0));
    assert_eq!(look_up(&mut timeline, "rare aaa", 9, usize::MAX), Some(1));
}

#[test]
fn a_flood_of_long_messages_is_indexed_later_as_it_then_stands_even_after_a_restart() {
    let (mut timeline, dir) = open();
    let ids = [(); 5].map(|()| say(&mut timeline, "@Ada seed".to_owned() + &" ".repeat(50_000)));
    timeline.keep(ROOM, edit(1, ids[3], 1, "bean"), true, true).unwrap();
    timeline.review(ROOM, Scope::All, shown_if(|it| it != ids[4])).unwrap();
    assert_eq!([find(&timeline, "seed"), find(&timeline, "bean")], [1, 1]);
    let (ada, mut mentions) = (rooms::text::Mention::Name("ada".into()), BTreeSet::new());
    let query = Query::mentioning([(ada, ALWAYS)].into());
    timeline
        .search(ROOM, &query, Position::ZERO..Position::MAX, |it, _| mentions.insert(it))
        .unwrap();
    assert_eq!(mentions.len(), 3);
    timeline.commit().unwrap();
    drop(timeline);
    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    assert_eq!(look_up(&mut timeline, "seed", 9, usize::MAX), Some(3));
}

#[test]
fn a_list_reads_only_the_start_of_a_long_message() {
    let (mut timeline, _dir) = open();
    let posts = [1, 1000].map(|purges: u128| {
        let mut message = post(1, Duration::ZERO, Content::Text("x".repeat(40_000)));
        let after = (0..purges).map(|it| RecordId(MessageId(it.to_le_bytes()))).collect();
        let (key, body) = (Identity::from_seed([1; 32]), Post { after, ..message.post.body });
        message.post = Signed::sign(&key, &(ROOM, message.origin), body);
        timeline.keep(ROOM, message.clone(), true, true).unwrap();
        message.as_try()
    });
    let sql = "UPDATE posts SET record = substr(record, 1, 9000) WHERE id = ?";
    timeline.database.write(sql, [posts[0].post.id.0.0]).unwrap();
    let (listed, _) = timeline.list(ROOM, Scope::Author(posts[0].post.author), 0).unwrap();
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.post)), posts);
}

#[test]
fn a_long_review_is_done_in_parts_and_a_restart_loses_none() {
    let (mut timeline, dir) = open();
    let ids = Vec::from_iter((0..1000).map(|_| say(&mut timeline, "spam".into())));
    let shows = &shown_if(|it| it == ids[500]);
    timeline.review(ROOM, Scope::All, shows).unwrap();
    timeline.review_next(ROOM, shows).unwrap();
    assert!((500..1000).contains(&find(&timeline, "spam")));
    timeline.commit().unwrap();
    drop(timeline);
    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    while timeline.unreviewed.contains(&ROOM) {
        timeline.review_next(ROOM, shows).unwrap();
    }
    assert_eq!(find(&timeline, "spam"), 1);
}

#[test]
fn a_rare_prefix_beside_a_very_common_word_is_found_without_reading_all_texts() {
    let (mut timeline, _dir) = open();
    say(&mut timeline, "tomatoes".into());
    (0..400).for_each(|_| _ = say(&mut timeline, "a ".repeat(30_000)));
    while timeline.index_next().unwrap() {}
    timeline
        .database
        .write("UPDATE posts SET record = x'' WHERE length(record) > 999", [])
        .unwrap();
    let found = ["tomato", "seed"].map(|it| look_up(&mut timeline, it, 9, usize::MAX));
    assert_eq!(found, [Some(1), Some(0)]);
}

#[test]
fn a_voiced_kana_is_another_word_in_an_earlier_versions_index_too() {
    let (mut timeline, dir) = open();
    say(&mut timeline, "カギ".into());
    let found = |it: &mut _| ["カキ", "カギ", "ｶｷﾞ"].map(|word| look_up(it, word, 9, usize::MAX));
    assert_eq!(found(&mut timeline), [0, 1, 1].map(Some));
    let old =
        "REPLACE INTO words (rowid, terms) SELECT position, '1wカ 1wキ 1w\u{3099}' FROM posts";
    for sql in [old, "PRAGMA user_version = 3"] {
        timeline.database.write(sql, []).unwrap();
    }
    timeline.database.commit().unwrap();
    drop(timeline);
    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    assert_eq!(found(&mut timeline), [0, 1, 1].map(Some));
}

#[test]
fn an_old_message_that_is_excepted_does_not_expire() {
    let (mut timeline, _dir) = open();
    let [held, _] = ["held", "gone"].map(|it| say(&mut timeline, it.into()));
    timeline.expire(ROOM, clock::wall_clock() + HOUR, &[held].into()).unwrap();
    assert_eq!([find(&timeline, "held"), find(&timeline, "gone")], [1, 0]);
}

#[test]
fn a_large_backlog_is_placed_in_parts_and_by_its_times() {
    let (mut timeline, _dir) = open();
    timeline.end_history(ROOM).unwrap();
    (0..1500).for_each(|it| timeline.keep(ROOM, said(it * 7 % 1500), true, true).unwrap());
    timeline.place(ROOM).unwrap();
    assert!(find(&timeline, "x") < 1000);
    while timeline.unplaced.contains(&ROOM) {
        timeline.place(ROOM).unwrap();
    }
    let rows = timeline.since(ROOM, Number::ZERO, timeline.number(), 9999).unwrap().into_iter();
    let times = Vec::from_iter(rows.map(|it| timeline.row(ROOM, it.1).unwrap().message.sent_at));
    assert!(times.len() == 1500 && times.is_sorted());
}

#[test]
fn a_forgotten_room_is_empty_at_once_and_can_be_read_again_while_its_rows_go() {
    let (mut timeline, dir) = open();
    let all = Vec::from_iter((0..300).map(said));
    all.iter().for_each(|it| timeline.keep(ROOM, it.clone(), true, true).unwrap());
    timeline.forget(ROOM).unwrap();
    timeline.sweep().unwrap();
    let rows = |it: &Timeline| {
        let sql = "SELECT (SELECT count(*) FROM posts), (SELECT count(*) FROM words)";
        it.database.one(sql, [], |row| Ok(<(u32, u32)>::try_from(row)?)).unwrap().unwrap()
    };
    assert!(find(&timeline, "x") == 0 && rows(&timeline).0 > 200);
    timeline.commit().unwrap();
    drop(timeline);

    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    timeline.keep(ROOM, all[0].clone(), true, true).unwrap();
    assert_eq!(timeline.room(ROOM).end, Position(all[0].sent_at.0));
    while timeline.sweep().unwrap() {}
    assert_eq!((find(&timeline, "x"), rows(&timeline)), (1, (1, 1)));
}

pub(super) fn finish_reviews(timeline: &mut Timeline) {
    while timeline.unreviewed.contains(&ROOM) {
        timeline.review_next(ROOM, shown_if(|_| true)).unwrap();
    }
}

/// All other rooms wait for a part.
#[test]
fn a_large_expiry_is_done_in_parts() {
    let (mut timeline, dir) = open();
    let count = |timeline: &Timeline, condition: &str| -> u32 {
        let sql = format!("SELECT count(*) FROM posts WHERE {condition}");
        timeline.database.one(&sql, [], |it| Ok(it.get(0)?)).unwrap().unwrap()
    };
    let deleted = Vec::from_iter((1..=2000).map(said));
    deleted.iter().for_each(|it| timeline.keep(ROOM, it.clone(), false, true).unwrap());
    timeline.expire(ROOM, NOW, &[deleted[7].post.id].into()).unwrap();
    assert!(count(&timeline, "1") > 1500, "all went in one turn");
    // Their deletions have expired with them.
    timeline.review(ROOM, Scope::All, shown_if(|_| true)).unwrap();
    timeline.commit().unwrap();
    drop(timeline);

    let mut timeline = Timeline::open(&dir.path().join(FILE), Clock::machine(), 1).unwrap();
    while count(&timeline, "1") > 1 {
        assert!(timeline.unreviewed.contains(&ROOM) && count(&timeline, "shown") == 0);
        let before = count(&timeline, "1");
        timeline.review_next(ROOM, shown_if(|_| true)).unwrap();
        assert!((1..500).contains(&(before - count(&timeline, "1"))));
    }
    finish_reviews(&mut timeline);
    assert!(timeline.post(ROOM, deleted[7].post.id).unwrap().unwrap().is_shown);
}

#[test]
fn a_reply_is_found_though_an_earlier_release_has_indexed_it() {
    let (mut timeline, dir) = open();
    let to = say(&mut timeline, "question".into());
    let question = timeline.post(ROOM, to).unwrap().unwrap();
    let (author, text) = (question.message.post.author, "answer".into());
    let reply = post(2, Duration::ZERO, Content::Reply { to, author, text });
    let (id, mut found) = (reply.post.id, Vec::new());
    timeline.keep(ROOM, reply, true, true).unwrap();
    timeline.place(ROOM).unwrap();
    let old = "REPLACE INTO words (rowid, terms) SELECT position, '1i1f2e3d4c' FROM posts";
    for sql in [old, "DROP TABLE knows_replies"] {
        timeline.database.write(sql, []).unwrap();
    }
    timeline.database.commit().unwrap();
    drop(timeline);
    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    while timeline.index_next().unwrap() {}
    let take = |_, id| {
        found.push(id);
        true
    };
    timeline.walk_replies(&question, Position::MAX, take).unwrap();
    assert_eq!(found, [id]);
}

#[test]
fn mentions_that_an_earlier_release_did_not_index_are_counted() {
    let (mut timeline, dir) = open();
    let (to, edited) =
        (say(&mut timeline, "question".into()), post(2, HOUR, Content::Text("a".into())));
    let asker = timeline.post(ROOM, to).unwrap().unwrap().message.post.author;
    let file = Box::new(rooms::file::File { name: "a".into(), pieces: Vec::new(), preview: None });
    let reply = Content::File { file, text: String::new(), answers: Some((to, asker)) };
    let all = [reply, Content::Text("@ada/@bob".into())].map(|it| post(2, Duration::ZERO, it));
    for message in all.into_iter().chain([edit(2, edited.post.id, 1, "＠bob"), edited]) {
        timeline.keep(ROOM, message, true, true).unwrap();
    }
    timeline.place(ROOM).unwrap();
    let old =
        "REPLACE INTO words (rowid, terms) SELECT position, '1wa' FROM posts WHERE target IS NULL";
    for sql in [old, "DROP TABLE knows_mentions"] {
        timeline.database.write(sql, []).unwrap();
    }
    timeline.database.commit().unwrap();
    drop(timeline);
    let mut timeline =
        Timeline::open(&dir.path().join(FILE), Clock::machine(), fastrand::u64(..)).unwrap();
    let (revision, mut count) = (timeline.room(ROOM).revision, 0);
    while timeline.index_next().unwrap() {}
    let aliases = rooms::text::Mention::of(asker, "Bob").into_iter().map(|it| (it, ALWAYS));
    let take = |_, _| {
        count += 1;
        true
    };
    timeline
        .search(ROOM, &Query::mentioning(aliases.collect()), Position::ZERO..Position::MAX, take)
        .unwrap();
    assert_eq!(count, 3);
    assert!(timeline.room(ROOM).revision > revision, "a count from before is kept");
}

/// While one member's clock is fast, the others' messages are dated a microsecond apart.
#[test]
fn history_keeps_its_order_though_another_room_has_its_positions() {
    let ((mut timeline, _dir), other) = (open(), RoomId(MessageId([2; 16])));
    let mut sent = Vec::new();
    for room in [other, ROOM] {
        for sent_at in (0..20).map(|it| NOW + Duration::from_micros(it)) {
            let message = post(1, HOUR, Content::Text("x".into()));
            sent.extend((room == ROOM).then_some(message.post.id));
            timeline
                .keep(room, Message { sent_at, published: sent_at, ..message }, true, true)
                .unwrap();
        }
    }
    assert!(sent.is_sorted_by_key(|it| timeline.post(ROOM, *it).unwrap().unwrap().position));
}
