//! Streams and cursors of a topic with chapters, when keepers are down or cut off.

mod carriers;
mod voted_out;

use base::codec;
use mesh::{Command, Cursor, Notice, Start};
use sim::{Blocks, Node, Settings, World};

use super::backlogs::chapters;
use super::expiry::name_a_chapter;
use super::liars::keepers;
use super::readers::{newcomer, point, read_on};
use super::{Busy, small_chapters};
use crate::member::Member;
use crate::readers::partial_page;
use crate::streams::joiners::{catch_up, share};
use crate::streams::pairs;
use crate::{SECOND, ids, lossy, topic};

/// A topic that has had so many chapters, a cursor at its end, and a node that has read none of it.
/// Two keepers of its home are down, so that node cannot be sure of its contents.
fn with_unsure_contents(count: usize) -> (Busy, Cursor, Node) {
    let mut busy = Busy::new(Settings { stores: 20, largest_chapter: 8000, ..small_chapters(40) });
    let writer = busy.world.relays()[0];
    while chapters(&mut busy.world, writer).len() < count {
        busy.publish(40, 4, 600);
        busy.run_for(SECOND);
    }
    busy.run_for(30 * SECOND);
    let end = busy.world.page(writer, &topic(0), Start::Latest, 1).unwrap().newer;
    let reader = newcomer(&mut busy);
    keepers(&busy.world)[3..].iter().for_each(|&spare| busy.world.kill(spare));
    busy.run_for(5 * SECOND);
    (busy, end, reader)
}

fn assert_gives_only_new_messages(count: usize, resumes: bool) {
    let (mut busy, end, reader) = with_unsure_contents(count);
    let stream = busy.world.subscribe(reader, &topic(0), resumes.then_some(end)).unwrap();
    busy.acknowledged.clear();
    busy.publish(20, 1, 10);
    busy.run_for(20 * SECOND);
    assert_eq!(busy.streamed(stream), busy.expected());
}

#[test]
fn a_new_stream_gives_no_old_message_while_two_keepers_of_the_home_are_down() {
    [40, 300].into_iter().for_each(|count| assert_gives_only_new_messages(count, false));
}

#[test]
fn a_resumed_stream_gives_no_old_message_while_two_keepers_of_the_home_are_down() {
    [40, 300].into_iter().for_each(|count| assert_gives_only_new_messages(count, true));
}

/// Its first page was partial, and the cursor of such a page leads back to its start.
#[test]
fn a_new_stream_gives_no_old_message_once_those_keepers_are_back() {
    for count in [40, 300] {
        let (mut busy, _, reader) = with_unsure_contents(count);
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        busy.acknowledged.clear();
        busy.publish(20, 1, 10);
        keepers(&busy.world)[3..].iter().for_each(|&spare| busy.world.start(spare));
        busy.run_for(20 * SECOND);
        let streamed = busy.streamed(stream);
        assert!(streamed.ends_with(&busy.expected()));
        assert_eq!(streamed, busy.expected(), "an old message");
    }
}

/// A stream begins so many seconds after two keepers of the topic's chapter have crashed. They return
/// after so many more.
fn assert_nothing_old_after_their_return(begins_s: u32, return_s: u32) {
    for down in pairs() {
        let mut busy = Busy::new(small_chapters(40));
        let reader = busy.world.relays()[0];
        while chapters(&mut busy.world, reader).is_empty() {
            busy.publish(5, 4, 600);
        }
        busy.publish(20, 1, 10);
        let (chapter, _) = chapters(&mut busy.world, reader).pop().unwrap();
        let group = busy.world.setup(reader).directory.group(chapter.prefix());
        let keepers: Vec<_> = group.keepers.iter().filter_map(|it| busy.world.node(*it)).collect();
        down.iter().for_each(|&rank| busy.world.kill(keepers[rank]));
        busy.publish(begins_s - 3, 1, 10);
        busy.run_for(3 * SECOND);
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        busy.acknowledged.clear();
        busy.publish(return_s, 1, 10);
        down.iter().for_each(|&rank| busy.world.start(keepers[rank]));
        busy.run_for(40 * SECOND);
        assert!(busy.streamed(stream).ends_with(&busy.expected()));
        assert_eq!(busy.streamed(stream), busy.expected(), "old messages beside {down:?}");
    }
}

#[test]
fn a_new_stream_gives_no_old_message_after_two_keepers_of_its_chapter_return() {
    assert_nothing_old_after_their_return(30, 20);
}

/// It goes on from a page's cursor, which has no marks for them, and so reads their last 13 s.
#[test]
fn a_new_stream_gives_no_old_message_though_two_keepers_of_its_chapter_have_only_just_failed() {
    assert_nothing_old_after_their_return(5, 5);
}

/// Their copies of the last 16 s are too young to be dated back.
#[test]
fn a_new_stream_gives_no_old_message_though_two_keepers_of_its_chapter_return_at_once() {
    assert_nothing_old_after_their_return(30, 5);
}

/// Such a page may lack a chapter, so its cursor is not at the end.
#[test]
fn a_partial_page_then_gives_a_short_cursor_that_leads_to_no_old_message() {
    let (mut busy, _, reader) = with_unsure_contents(300);
    let page = partial_page(&mut busy.world, reader, Start::Latest, 50).unwrap();
    assert!(!page.complete && page.newer.encode().len() < 2000, "{}", page.newer.encode().len());
    assert!(page.older.unwrap().encode().len() < 2000);
    let next = partial_page(&mut busy.world, reader, Start::After(page.newer), 500).unwrap();
    assert!(!next.more && ids(&next.messages).iter().all(|id| ids(&page.messages).contains(id)));
}

/// A store publishes just after it has been cut off from a chapter that it keeps, and holds the only
/// copy until that has closed. Says whether a stream and a cursor get what history then shows.
fn is_given_from_a_closed_chapter(rank: usize, restarts_after: Option<u32>) -> [bool; 2] {
    let mut busy = Busy::new(Settings { stores: 30, ..small_chapters(41) });
    let reader = busy.world.relays()[0];
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(20, 20, 300);
    let (author, directory) = (keepers(&busy.world)[0], busy.world.setup(reader).directory.clone());
    let now = busy.world.wall(author, busy.world.now());
    let terms = (now + 3 * SECOND, now + 30 * SECOND, now + 35 * SECOND, 0);
    busy.run_for(SECOND);
    point(&mut busy.world, author, terms);
    busy.run_for(20 * SECOND);
    let chapter = topic(0).id().chapter(&codec::encode(&terms));
    let lone = busy.world.node(directory.group(chapter.prefix()).keepers[rank]).unwrap();
    // It hears of the chapter, and then writes there.
    for _ in 0..2 {
        busy.world.publish(lone, &topic(0), b"hello").unwrap();
        busy.run_for(SECOND);
    }
    let cut = busy.world.partition(&[lone], Blocks::Both);
    let record = busy.world.seal(lone, busy.world.now(), &topic(0), b"typed while cut off");
    busy.send(lone, record.clone());
    busy.run_for(restarts_after.unwrap_or(0) * SECOND);
    if restarts_after.is_some() {
        busy.world.kill(lone);
        busy.world.start(lone);
    }
    busy.run_for((40 - restarts_after.unwrap_or(0)) * SECOND);
    let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    busy.world.publish(reader, &topic(0), b"meanwhile").unwrap();
    read_on(&mut busy.world, reader, &mut cursor);
    busy.world.heal(cut);
    busy.run_for(45 * SECOND);
    let in_chapter = ids(&busy.world.history(reader, &topic(0).part(chapter)).unwrap());
    let has_failed = !busy.acknowledged.contains(&record.key());
    assert!(has_failed && in_chapter.contains(&record.id()), "it kept no copy");
    assert!(busy.history(reader).contains(&record.id()));
    let paged = read_on(&mut busy.world, reader, &mut cursor).0;
    [busy.streamed(stream), paged].map(|given| given.contains(&record.id()))
}

#[test]
fn a_failed_publish_that_appears_in_a_closed_chapter_reaches_streams_and_cursors() {
    assert_eq!([0, 1, 2].map(|rank| is_given_from_a_closed_chapter(rank, None)), [[true; 2]; 3]);
}

#[test]
fn a_failed_publish_in_a_closed_chapter_reaches_readers_though_its_node_has_restarted() {
    assert_eq!([12, 40].map(|it| is_given_from_a_closed_chapter(0, Some(it))), [[true; 2]; 2]);
}

#[test]
fn a_failed_publish_in_a_closed_chapter_reaches_readers_though_its_node_crashed_before_it_failed() {
    assert_eq!(is_given_from_a_closed_chapter(0, Some(1)), [true; 2], "only history has it");
}

#[test]
fn a_failed_publish_that_left_no_copy_in_its_chapter_never_appears() {
    let mut busy = Busy::new(small_chapters(42));
    let [writer, reader, ..] = busy.world.relays()[..] else { unreachable!() };
    busy.publish(20, 20, 300);
    busy.run_for(SECOND);
    let cut = busy.world.partition(&[writer], Blocks::Both);
    let record = busy.world.seal(writer, busy.world.now(), &topic(0), b"typed while cut off");
    busy.send(writer, record);
    busy.run_for(40 * SECOND);
    busy.world.heal(cut);
    busy.run_for(60 * SECOND);
    assert_eq!((busy.refused, busy.history(reader)), (1, busy.expected()));
}

#[test]
fn a_stream_neither_begins_nor_catches_up_while_its_open_chapter_is_cut_off() {
    let mut busy =
        Busy::new(Settings { stores: 30, largest_chapter: u64::MAX, ..small_chapters(43) });
    let reader = busy.world.relays()[0];
    let far = name_a_chapter(&mut busy);
    for _ in 0..3 {
        busy.world.publish(far[0], &topic(0), b"hello").unwrap();
        busy.run_for(SECOND);
    }
    let world = &mut busy.world;
    share(world, reader);
    world.run_for(2 * SECOND);
    assert_eq!(catch_up(world, reader), Ok(0));
    let cut = world.partition(&far, Blocks::Both);
    world.publish(far[0], &topic(0), b"over there").unwrap();
    assert!(world.subscribe(reader, &topic(0), None).is_err());
    assert_eq!(catch_up(world, reader), Err(0));
    world.heal(cut);
    world.run_for(5 * SECOND);
    assert_eq!(catch_up(world, reader), Ok(1));
}

/// The two keepers on its side answer a partial page, and lack what the other three have taken.
#[test]
fn a_stream_stays_interrupted_while_most_keepers_of_a_closed_chapter_are_cut_off() {
    let mut busy =
        Busy::new(Settings { stores: 30, largest_chapter: u64::MAX, ..small_chapters(43) });
    let reader = busy.world.relays()[0];
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    let far = name_a_chapter(&mut busy);
    for _ in 0..3 {
        busy.world.publish(far[0], &topic(0), b"hello").unwrap();
        busy.run_for(SECOND);
    }
    let cut = busy.world.partition(&far[..3], Blocks::Both);
    let (sent, _) = busy.world.publish(far[0], &topic(0), b"over there").unwrap();
    busy.world.run_for(60 * SECOND);
    let cursor = busy.events[&stream].last().unwrap().cursor.clone();
    let streams = [stream, busy.world.subscribe(reader, &topic(0), Some(cursor)).unwrap()];
    busy.world.run_for(20 * SECOND);
    let state = |world: &mut World, call| {
        let has_it = world.events(call).iter().any(|it| it.message.key.id == sent);
        (has_it, world.notices(call).last().is_some_and(|it| *it != Notice::Live))
    };
    assert_eq!(streams.map(|it| state(&mut busy.world, it)), [(false, true); 2]);
    busy.world.heal(cut);
    busy.world.run_for(20 * SECOND);
    assert_eq!(streams.map(|it| state(&mut busy.world, it)), [(true, false); 2]);
}

/// The stream goes on at the home meanwhile. Returns whether the message that it lacks is given to one
/// who names a message that it has shown so many seconds later.
fn is_given_after_a_cut_off_chapter(seconds: u32, restarts: bool) -> bool {
    let mut busy =
        Busy::new(Settings { stores: 30, largest_chapter: u64::MAX, ..small_chapters(43) });
    let reader = busy.world.relays()[0];
    let mut member = Member::join(&mut busy.world, reader);
    let far = name_a_chapter(&mut busy);
    for _ in 0..3 {
        busy.world.publish(far[0], &topic(0), b"hello").unwrap();
        busy.run_for(SECOND);
    }
    member.take(busy.events.swap_remove(&member.stream).unwrap());
    let world = &mut busy.world;
    let cut = world.partition(&far, Blocks::Both);
    let (lacking, _) = world.publish(far[0], &topic(0), b"over there").unwrap();
    world.run_for(seconds * SECOND);
    let (named, _) = world.publish(reader, &topic(0), b"over here").unwrap();
    world.run_for(SECOND);
    member.listen(world);
    let [_, _, _, shown] = member.shown[..] else { panic!("it has shown {:?}", member.shown) };
    assert_eq!(shown.id, named);
    world.heal(cut);
    if restarts {
        member.restart(world);
    }
    world.run_for(30 * SECOND);
    let mut cursor = member.after(world, shown).unwrap();
    read_on(world, reader, &mut cursor).0.contains(&lacking)
}

#[test]
fn a_sender_whose_last_message_is_in_a_chapter_that_is_out_of_reach_is_held_until_that_is_back() {
    for seconds in [15, 100] {
        let mut busy =
            Busy::new(Settings { stores: 30, largest_chapter: u64::MAX, ..small_chapters(43) });
        let [reader, writer, ..] = busy.world.relays()[..] else { unreachable!() };
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        let far = name_a_chapter(&mut busy);
        busy.publish(3, 4, 10);
        busy.run_for(SECOND);
        let world = &mut busy.world;
        let deaf = world.partition(&[reader], Blocks::Both);
        let (first, stored) = world.publish(writer, &topic(0), b"first").unwrap();
        assert!(stored.copies.iter().all(|it| far.contains(&world.node(*it).unwrap())));
        let cut = world.partition(&far, Blocks::Both);
        world.heal(deaf);
        world.run_for(seconds * SECOND);
        let second = (0..3).find_map(|_| world.publish(writer, &topic(0), b"second").ok()).unwrap();
        world.run_for(20 * SECOND);
        world.heal(cut);
        world.run_for(60 * SECOND);
        let given = world.events(stream).into_iter().map(|it| it.message.key.id);
        let given: Vec<_> = given.filter(|it| [first, second.0].contains(it)).collect();
        assert_eq!(given, [first, second.0], "after {seconds} s");
    }
}

#[test]
fn a_reader_that_names_a_message_gets_what_a_cut_off_chapter_took_before() {
    assert!(is_given_after_a_cut_off_chapter(8, true), "it skips one");
}

#[test]
fn naming_a_message_gives_what_a_cut_off_chapter_took_however_long_the_stream_was_held_up() {
    assert!([40, 600].map(|it| is_given_after_a_cut_off_chapter(it, false)) == [true; 2]);
}

#[test]
fn naming_a_message_gives_what_a_cut_off_chapter_took_though_the_node_has_restarted_since() {
    assert!(is_given_after_a_cut_off_chapter(40, true), "it skips one");
}

#[test]
fn a_stream_whose_backlog_waits_for_a_chapter_says_so() {
    let mut busy =
        Busy::new(Settings { stores: 30, largest_chapter: u64::MAX, ..small_chapters(43) });
    let reader = busy.world.relays()[0];
    let cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    busy.publish(2, 4, 10);
    let far = name_a_chapter(&mut busy);
    busy.publish(5, 4, 10);
    busy.run_for(20 * SECOND);
    far.iter().for_each(|&store| busy.world.pause(store));
    let stream = busy.world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
    busy.world.run_for(6 * SECOND);
    let notices = busy.world.notices(stream);
    assert!(matches!(notices[..], [Notice::Interrupted(_), ..]), "{notices:?}");
    far.iter().for_each(|&store| busy.world.resume(store));
    busy.world.run_for(30 * SECOND);
    assert_eq!(busy.world.notices(stream).last(), Some(&Notice::Live));
    assert_eq!(busy.world.events(stream).len(), busy.acknowledged.len());
}

/// Pages that too few keepers answer are read one by one, which a busy topic outruns.
#[test]
fn a_stream_that_is_long_behind_while_two_keepers_are_down_says_so() {
    let heard = |largest_chapter, down: usize| {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(44) });
        let reader = busy.world.relays()[0];
        let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(15, 20, 300);
        keepers(&busy.world)[5 - down..].iter().for_each(|&spare| busy.world.kill(spare));
        busy.run_for(5 * SECOND);
        let (mut world, more) = (busy.world, || Command::More { limit: 10, max_bytes: usize::MAX });
        let stream = world.command(reader, Command::Resume { topic: topic(0), after });
        for _ in 0..60 {
            world.inject(
                reader,
                world.now(),
                mesh::Input::Command { call: stream, command: more() },
            );
            world.run_for(SECOND);
        }
        let notices = world.notices(stream);
        (matches!(notices[..], [Notice::Interrupted(_), ..]), notices.last() == Some(&Notice::Live))
    };
    assert_eq!(heard(u64::MAX, 1), (false, false));
    assert_eq!([u64::MAX, 40_000].map(|it| heard(it, 2)), [(true, true); 2]);
}

/// At 2,000 messages a second, it is to be at most one second behind after fifteen.
#[test]
fn a_resumed_stream_of_a_busy_topic_catches_up_while_two_keepers_are_down() {
    for down in [1, 2] {
        let mut settings = lossy(44, 12, 4);
        (settings.largest_chapter, settings.wires.rtt) = (u64::MAX, SECOND / 10);
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        keepers(&busy.world)[5 - down..].iter().for_each(|&spare| busy.world.kill(spare));
        busy.publish(3, 2000, 10);
        let stream = busy.world.subscribe(reader, &topic(0), Some(after)).unwrap();
        busy.publish(15, 2000, 10);
        let behind = busy.acknowledged.len().saturating_sub(busy.events[&stream].len());
        assert!(behind < 2000, "with {down} down it is behind by {behind}");
    }
}
