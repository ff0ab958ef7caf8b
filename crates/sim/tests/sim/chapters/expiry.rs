//! Readers of a topic with chapters hear `expired` when readers of any topic do.

use base::codec;
use mesh::{Call, Command, Cursor, Notice, Reply, Start};
use sim::{Blocks, Node, Settings, World};

use super::backlogs::tell;
use super::liars::{keepers, started};
use super::readers::{DAY_MS, lacking, newcomer, point, read_on, set_clocks};
use super::{Busy, small_chapters};
use crate::readers::partial_page;
use crate::{SECOND, ids, topic};

#[test]
fn a_reader_that_keeps_up_hears_of_no_expiry_after_clocks_were_weeks_behind() {
    let is_told = |largest_chapter| {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(1) });
        let reader = busy.world.relays()[0];
        busy.publish(10, 20, 300);
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        set_clocks(&mut busy.world, -40 * DAY_MS);
        busy.publish(30, 20, 300);
        set_clocks(&mut busy.world, 0);
        read_on(&mut busy.world, reader, &mut cursor).1
    };
    assert_eq!([is_told(u64::MAX), is_told(40_000)], [false, false]);
}

/// Such a cursor does not know when its reader last lacked nothing.
#[test]
fn a_reader_that_goes_on_from_an_older_page_hears_of_no_expiry_after_clocks_were_weeks_behind() {
    let is_told = |largest_chapter| {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(1) });
        let reader = busy.world.relays()[0];
        busy.publish(10, 20, 300);
        let older = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().older.unwrap();
        let mut cursor = busy.world.page(reader, &topic(0), Start::Before(older), 1).unwrap().newer;
        set_clocks(&mut busy.world, -40 * DAY_MS);
        busy.publish(30, 20, 300);
        set_clocks(&mut busy.world, 0);
        read_on(&mut busy.world, reader, &mut cursor).1
    };
    assert_eq!([is_told(u64::MAX), is_told(40_000)], [false, false]);
}

/// The home's last messages are from before the chapters, and expire long before the page's.
#[test]
fn a_reader_hears_of_no_expiry_of_old_messages_that_its_page_has_only_sampled() {
    let mut busy = Busy::new(Settings { retention: 120 * SECOND, ..small_chapters(25) });
    let reader = busy.world.relays()[0];
    busy.publish(100, 10, 300);
    let older = busy.world.page(reader, &topic(0), Start::Latest, 5).unwrap().older.unwrap();
    let mut cursor = busy.world.page(reader, &topic(0), Start::Before(older), 5).unwrap().newer;
    busy.publish(60, 10, 300);
    assert!(!read_on(&mut busy.world, reader, &mut cursor).1, "it hears `expired` in vain");
}

/// Keepers name only the earliest arrival of all that they give, of which the page has one message.
#[test]
fn a_reader_hears_of_no_expiry_though_its_page_has_one_message_of_an_old_sample() {
    let (retention, largest_chapter) = (120 * SECOND, u64::MAX);
    let mut busy = Busy::new(Settings { retention, largest_chapter, ..small_chapters(25) });
    let (reader, author) = (busy.world.relays()[0], keepers(&busy.world)[0]);
    let (began, now) = (busy.world.now(), busy.world.wall(author, busy.world.now()));
    for (from, until) in [(0, 15), (15, 23)] {
        let until = now + until * SECOND;
        point(&mut busy.world, author, (now + from * SECOND, until, until + 5 * SECOND, 0));
    }
    for seconds in [1, 2, 3, 14, 16, 17] {
        busy.world.run_until(began + seconds * SECOND);
        busy.world.publish(reader, &topic(0), b"m").unwrap();
    }
    let older = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().older.unwrap();
    let mut cursor = busy.world.page(reader, &topic(0), Start::Before(older), 2).unwrap().newer;
    busy.world.run_until(began + retention + 8 * SECOND);
    let (read, is_told) = read_on(&mut busy.world, reader, &mut cursor);
    assert_eq!(read.len(), 1);
    assert!(!is_told, "it hears `expired` in vain");
}

/// "A reader that reads to the end, and comes back within the retention, never hears it."
#[test]
fn a_reader_that_keeps_up_with_a_topic_that_falls_silent_never_hears_expired() {
    let times = |largest_chapter| {
        let settings = Settings { retention: 120 * SECOND, largest_chapter, ..small_chapters(24) };
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(20, 20, 300);
        let mut poll = |_: &u32| {
            busy.run_for(2 * SECOND);
            read_on(&mut busy.world, reader, &mut cursor).1
        };
        (0..150).filter(&mut poll).count()
    };
    assert_eq!([times(u64::MAX), times(40_000)], [0, 0]);
}

#[test]
fn a_stream_that_resumes_from_a_fresh_event_does_not_hear_expired() {
    let is_told = |largest_chapter| {
        let settings = Settings { retention: 120 * SECOND, largest_chapter, ..small_chapters(25) };
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        busy.publish(200, 10, 300);
        busy.run_for(SECOND);
        let cursor = busy.events[&stream].last().unwrap().cursor.clone();
        let resumed = busy.world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
        busy.world.run_for(5 * SECOND);
        busy.world.notices(resumed).contains(&Notice::Expired)
    };
    assert_eq!([is_told(u64::MAX), is_told(40_000)], [false, false]);
}

#[test]
fn a_reader_that_was_at_the_end_is_told_of_chapters_that_have_come_and_gone() {
    let mut busy = Busy::new(Settings { retention: 60 * SECOND, ..small_chapters(32) });
    let reader = busy.world.relays()[0];
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(20, 20, 300);
    let paged = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let streamed = busy.events[&stream].last().unwrap().cursor.clone();
    busy.publish(10, 20, 300);
    for _ in 0..3 {
        busy.run_for(55 * SECOND);
        for cursor in [&paged, &streamed] {
            assert!(read_on(&mut busy.world, reader, &mut cursor.clone()).1);
        }
    }
}

#[test]
fn a_reader_that_had_all_chapters_hears_of_no_expiry_however_long_it_stays_away() {
    let mut busy = Busy::new(Settings { retention: 240 * SECOND, ..small_chapters(32) });
    let reader = busy.world.relays()[0];
    busy.publish(10, 20, 300);
    busy.run_for(120 * SECOND);
    let cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    assert!(cursor.encode().contains('.'));
    for _ in 0..4 {
        busy.run_for(125 * SECOND);
        assert!(!read_on(&mut busy.world, reader, &mut cursor.clone()).1, "it hears `expired`");
    }
}

/// The home's keepers keep everything, as they do for a while after they have all been down.
fn with_a_lasting_home(largest_chapter: u64) -> Busy {
    let mut world = World::new(Settings {
        stores: 40,
        retention: 60 * SECOND,
        largest_chapter,
        ..small_chapters(33)
    });
    for store in keepers(&world) {
        world.setup_mut(store).store.as_mut().unwrap().retention = mesh::RETENTION;
    }
    started(world)
}

#[test]
fn a_reader_is_told_of_chapters_that_have_expired_before_their_home() {
    let is_told = |reads_backwards_first| {
        let mut busy = with_a_lasting_home(40_000);
        let reader = busy.world.relays()[0];
        let cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(30, 20, 300);
        busy.run_for(90 * SECOND);
        if reads_backwards_first {
            busy.history(reader);
        }
        let page = busy.world.page(reader, &topic(0), Start::After(cursor), 500).unwrap();
        assert!(!page.more && lacking(&busy, &ids(&page.messages)) > 0, "nothing has expired");
        page.expired
    };
    assert_eq!([false, true].map(is_told), [true; 2]);
}

/// Names a chapter of 10 s at a place that expires on time. Returns its keepers.
pub fn name_a_chapter(busy: &mut Busy) -> Vec<Node> {
    let (home, directory) = (keepers(&busy.world), busy.world.setup(Node(0)).directory.clone());
    let now = busy.world.wall(home[0], busy.world.now());
    let terms = |salt| (now, now + 10 * SECOND, now + 15 * SECOND, salt);
    let place = |salt| topic(0).id().chapter(&codec::encode(&terms(salt))).prefix();
    let is_far = |salt: &u32| place(*salt).wrapping_sub(topic(0).id().prefix()) >> 60 == 8;
    let salt = (0..).find(is_far).unwrap();
    point(&mut busy.world, home[0], terms(salt));
    directory.group(place(salt)).keepers.iter().map(|id| busy.world.node(*id).unwrap()).collect()
}

fn assert_told(busy: &mut Busy, stream: Call) {
    let heard = busy.events.get(&stream).map_or(0, Vec::len) + busy.world.events(stream).len();
    assert!(heard < busy.acknowledged.len(), "nothing has expired");
    assert!(busy.world.notices(stream).contains(&Notice::Expired));
}

#[test]
fn a_stream_with_too_few_keepers_to_be_sure_is_told_of_a_chapter_that_expired_before_its_home() {
    let mut busy = with_a_lasting_home(u64::MAX);
    let reader = busy.world.relays()[0];
    let cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let keepers = name_a_chapter(&mut busy);
    busy.publish(10, 4, 10);
    busy.run_for(56 * SECOND);
    keepers[3..].iter().for_each(|&spare| busy.world.kill(spare));
    let stream = busy.world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
    assert_told(&mut busy, stream);
}

#[test]
fn a_stream_that_was_cut_off_is_told_of_a_chapter_that_expired_before_its_home() {
    for (has_pointer, reads_backwards) in [(false, false), (false, true), (true, true)] {
        let mut busy = with_a_lasting_home(u64::MAX);
        let reader = busy.world.relays()[0];
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        name_a_chapter(&mut busy);
        busy.publish(30, 1, 10);
        if has_pointer {
            name_a_chapter(&mut busy);
            busy.run_for(SECOND);
        }
        let cut = busy.world.partition(&[reader], Blocks::Both);
        if !has_pointer {
            name_a_chapter(&mut busy);
        }
        busy.publish(8, 4, 10);
        busy.run_for(90 * SECOND);
        busy.world.heal(cut);
        for _ in 0..300 {
            if reads_backwards {
                _ = busy.world.history(reader, &topic(0));
            }
            busy.world.run_for(SECOND / 10);
        }
        assert_told(&mut busy, stream);
    }
}

/// It finds a new source at once, so it never sees that it was without one.
#[test]
fn a_stream_is_told_of_what_has_expired_while_its_process_stood_still() {
    let is_told = |&(largest_chapter, seed, is_cut): &(u64, u64, bool)| {
        let settings = Settings { retention: 60 * SECOND, largest_chapter, ..small_chapters(seed) };
        let mut busy = Busy::new(settings);
        let [reader, writer, ..] = busy.world.relays()[..] else { unreachable!() };
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        busy.publish(10, 20, 300);
        busy.run_for(30 * SECOND);
        busy.world.pause(reader);
        busy.world.run_for(30 * SECOND);
        // Or it may wait in the reader's socket, if the source has had no cause to try the link.
        let cut = is_cut.then(|| busy.world.partition(&[reader], sim::Blocks::Both));
        busy.world.publish(writer, &topic(0), b"unread").unwrap();
        busy.world.run_for(90 * SECOND);
        cut.into_iter().for_each(|cut| busy.world.heal(cut));
        busy.world.resume(reader);
        busy.world.run_for(120 * SECOND);
        assert!(busy.world.events(stream).is_empty() || !is_cut, "nothing has expired");
        busy.world.notices(stream).contains(&Notice::Expired)
    };
    let cases =
        [u64::MAX, 40_000].into_iter().flat_map(|it| (0..6).map(move |n| (it, n / 2, n % 2 == 1)));
    assert_eq!(cases.filter(|it| !is_told(it)).collect::<Vec<_>>(), []);
}

/// A reader gets a later message while a chapter's keepers are down. Returns its cursor, once they
/// are back.
fn past_a_chapter(by_stream: bool) -> (Busy, Cursor) {
    let (retention, largest_chapter) = (60 * SECOND, u64::MAX);
    let mut busy =
        Busy::new(Settings { stores: 30, retention, largest_chapter, ..small_chapters(43) });
    let reader = busy.world.relays()[0];
    busy.publish(1, 1, 10);
    let start = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let far = name_a_chapter(&mut busy);
    busy.publish(8, 4, 10);
    busy.run_for(35 * SECOND);
    far.iter().for_each(|&store| busy.world.kill(store));
    busy.run_for(5 * SECOND);
    // One who has written in that chapter would be held up.
    let writer = busy.world.stores().into_iter().find(|it| !far.contains(it)).unwrap();
    let (last, _) = busy.world.publish(writer, &topic(0), b"last").unwrap();
    let (given, cursor) = if by_stream {
        let stream = busy.world.subscribe(reader, &topic(0), Some(start)).unwrap();
        busy.world.run_for(5 * SECOND);
        let events = busy.world.events(stream);
        let cursor = events.last().unwrap().cursor.clone();
        (events.into_iter().map(|it| it.message).collect(), cursor)
    } else {
        let page = partial_page(&mut busy.world, reader, Start::After(start), 500).unwrap();
        (page.messages, page.newer)
    };
    assert!(ids(&given).contains(&last) && lacking(&busy, &ids(&given)) > 10);
    far.iter().for_each(|&store| busy.world.start(store));
    (busy, cursor)
}

#[test]
fn a_cursor_that_has_passed_an_unreachable_chapter_is_told_once_that_has_expired() {
    let is_told = |by_stream| {
        let (mut busy, mut cursor) = past_a_chapter(by_stream);
        busy.world.run_for(35 * SECOND);
        let reader = newcomer(&mut busy);
        assert_eq!(busy.history(reader).len(), 1, "only the last message is left");
        [(); 2].map(|()| read_on(&mut busy.world, reader, &mut cursor).1)
    };
    assert_eq!([false, true].map(is_told), [[true, false]; 2]);
}

/// A listener of a quiet topic resumes after each of these spans, with the last cursor that it was
/// given. Says whether it hears `expired`.
fn is_told_in_silence(largest_chapter: u64, spans: &[u32]) -> bool {
    times_told(largest_chapter, 0, spans) > 0
}

/// How often it does, if it is `away` for so many seconds first, and misses a message.
fn times_told(largest_chapter: u64, away: u32, spans: &[u32]) -> usize {
    let settings = Settings { retention: 60 * SECOND, largest_chapter, ..small_chapters(26) };
    let mut busy = Busy::new(settings);
    let reader = busy.world.relays()[0];
    busy.publish(10, 20, 300);
    busy.run_for(SECOND);
    let mut world = busy.world;
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let mut told = 0;
    if away > 0 {
        world.publish(reader, &topic(0), b"unread").unwrap();
    }
    world.run_for(away * SECOND);
    for &span in spans {
        let after = Cursor::decode(&cursor.encode(), topic(0).id()).unwrap();
        let call = world.command(reader, Command::Resume { topic: topic(0), after });
        tell(&mut world, reader, call, Command::More { limit: 200, max_bytes: usize::MAX });
        world.run_for(span * SECOND);
        tell(&mut world, reader, call, Command::Unsubscribe);
        for heard in world.replies() {
            match heard.reply {
                Reply::Subscribed(given) => cursor = *given.unwrap(),
                Reply::Notice(notice) => told += usize::from(notice == Notice::Expired),
                Reply::Page(page) => assert!(page.unwrap().messages.is_empty()),
                other => panic!("{other:?}"),
            }
        }
    }
    told
}

#[test]
fn a_reader_that_was_away_for_over_a_retention_hears_expired_once() {
    assert_eq!([u64::MAX, 40_000].map(|it| times_told(it, 150, &[3; 5])), [1; 2]);
}

#[test]
fn a_listener_that_keeps_resuming_on_a_quiet_topic_never_hears_expired() {
    assert_eq!([u64::MAX, 40_000].map(|it| is_told_in_silence(it, &[10; 15])), [false; 2]);
}

#[test]
fn a_listener_whose_stream_was_open_and_quiet_for_a_retention_never_hears_expired() {
    assert!(!is_told_in_silence(u64::MAX, &[150, 10]), "it has listened all along");
    assert!(!is_told_in_silence(40_000, &[150, 10]), "so has one of a topic with chapters");
}
