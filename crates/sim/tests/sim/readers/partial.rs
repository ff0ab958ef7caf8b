//! An incomplete page may lack messages, but its cursors lead to them.

use base::Set;
use mesh::{Command, Page, Reply, Start};
use rayon::prelude::*;
use sim::{Blocks, Heard, Role, Settings, World};

use super::{five, keepers, partial_page, publish, read_on};
use crate::{SECOND, ids, topic};

#[test]
fn the_cursor_of_an_incomplete_page_leads_to_what_the_page_lacked() {
    let has_it = |seed, partial: bool| {
        let mut world = World::running(Settings { seed, ..Settings::default() });
        let [home, _, _, spare, _] = keepers(&world);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        world.run_for(10 * SECOND);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let (first, _) = world.publish(writer, &topic(0), b"on the homes").unwrap();
        world.run_for(20 * SECOND);
        world.kill(home);
        world.publish(writer, &topic(0), b"on a spare too").unwrap();
        world.start(home);
        world.run_for(20 * SECOND);
        let cut = world.partition(&[reader, spare], Blocks::Both);
        let (start, limit, max_bytes) = (Start::After(cursor.clone()), 50, usize::MAX);
        let read = Command::History { topic: topic(0), start, limit, max_bytes, partial };
        let (call, mut read) = (world.command(reader, read), Vec::new());
        if let Reply::Page(Ok(page)) = world.wait(call) {
            (read, cursor) = (ids(&page.messages), page.newer);
        }
        world.heal(cut);
        world.run_for(30 * SECOND);
        read.extend(read_on(&mut world, reader, &mut cursor, 100).0);
        read.contains(&first)
    };
    let of = |partial| (0..8).map(|seed| has_it(seed, partial)).collect::<Vec<_>>();
    assert_eq!([of(false), of(true)], [[true; 8]; 2]);
}

/// A spare has every other message. The reader starts from the beginning, from a backlog or from the
/// latest page, and goes through what the spare has in small pages.
#[test]
fn incomplete_pages_lead_through_a_backlog_and_then_back_to_what_they_lacked() {
    for (seed, backlog) in (0..3).flat_map(|seed| [Some(0), Some(1), None].map(|it| (seed, it))) {
        let (mut world, [home, _, _, spare, _], [reader, writer]) = five(seed, None);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut sent = publish(&mut world, writer, 3);
        for _ in 0..5 {
            world.kill(home);
            sent.extend(publish(&mut world, writer, 1));
            world.start(home);
            world.run_for(40 * SECOND);
            sent.extend(publish(&mut world, writer, 1));
        }
        world.run_for(30 * SECOND);
        let mut read = Set::default();
        if let Some(limit @ 1..) = backlog {
            let page = world.page(reader, &topic(0), Start::After(cursor), limit).unwrap();
            (read, cursor) = (ids(&page.messages).into_iter().collect(), page.newer);
        }
        let cut = world.partition(&[reader, spare], Blocks::Both);
        let start = backlog.map_or(Start::Latest, |_| Start::After(cursor));
        let limit = if backlog.is_some() { 2 } else { 50 };
        let mut page = partial_page(&mut world, reader, start, limit).unwrap();
        for pages in 0.. {
            assert!(!page.complete && pages < 10);
            read.extend(ids(&page.messages));
            if !page.more {
                break;
            }
            page = partial_page(&mut world, reader, Start::After(page.newer), limit).unwrap();
        }
        assert!((2..sent.len()).contains(&read.len()), "the spare has some: {}", read.len());
        world.heal(cut);
        world.run_for(30 * SECOND);
        read.extend(read_on(&mut world, reader, &mut page.newer, 10).0);
        assert_eq!(sent.iter().filter(|id| !read.contains(*id)).count(), 0, "from {backlog:?}");
    }
}

/// The homes, or all five, need over 3 s to catch up after a power cut.
#[test]
fn a_partial_page_waits_for_keepers_that_are_about_to_be_ready() {
    for (seed, cut) in (0..4).zip([3, 5].repeat(2)) {
        let (mut world, keepers, [reader, writer]) = five(seed, None);
        let sent = publish(&mut world, writer, 5);
        keepers[..cut].iter().for_each(|&store| world.power_cut(store));
        keepers[..cut].iter().for_each(|&store| world.start(store));
        world.kill(reader);
        world.start(reader);
        world.run_for(SECOND / 2);
        let page = partial_page(&mut world, reader, Start::Latest, 50);
        assert_eq!(page.map(|it| ids(&it.messages)), Ok(sent), "seed {seed}");
    }
}

/// A spare starts while the page waits for a third keeper. The answers of the two homes are older
/// than its own readiness, and so count no more.
#[test]
fn a_partial_page_asks_again_those_whose_answers_a_newly_ready_keeper_has_outdated() {
    for tenths in 0..20 {
        let (mut world, [_, _, home, spare, other], [reader, writer]) = five(1, None);
        let sent = publish(&mut world, writer, 5);
        [home, spare, other].into_iter().for_each(|store| world.kill(store));
        let (limit, max_bytes, partial) = (50, usize::MAX, true);
        let read = || Command::History {
            topic: topic(0),
            start: Start::Latest,
            limit,
            max_bytes,
            partial,
        };
        let calls: Vec<_> = (0..20).map(|_| world.command(reader, read())).collect();
        world.run_for(tenths * SECOND / 10);
        world.start(spare);
        for call in calls {
            let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
            assert_eq!(page.map(|it| ids(&it.messages)), Ok(sent.clone()), "{tenths}");
        }
    }
}

/// How many of the partial pages that are asked for around a join lack a message. So many keepers are
/// cut off, so many milliseconds after the newcomer's start.
fn short_pages(has_chapters: bool, (seed, silent, cut_ms): (u64, usize, i32)) -> usize {
    let mut settings = Settings { seed, stores: 5, relays: 1, ..Settings::default() };
    if has_chapters {
        (settings.stores, settings.largest_chapter) = (6, 500);
    }
    (settings.wires.rtt, settings.wires.loss) = (120 * SECOND / 1000, 0.05);
    let mut world = World::running(settings);
    let (keepers, reader) = (keepers(&world), world.relays()[0]);
    let (sent, newcomer) =
        (publish(&mut world, reader, if has_chapters { 15 } else { 5 }), world.add(Role::Store));
    for ms in (-2000..3000).step_by(20) {
        if ms == 0 {
            world.start(newcomer);
        }
        if ms == cut_ms {
            world.partition(&keepers[..silent], Blocks::Both);
        }
        let (topic, start, max_bytes) = (topic(0), Start::Latest, usize::MAX);
        let read = Command::History { topic, start, limit: 50, max_bytes, partial: true };
        world.command(reader, read);
        world.run_for(SECOND / 50);
    }
    world.run_for(10 * SECOND);
    // One over chapters that has waited long may end before the oldest, and say that there is more.
    let is_cut = |page: &Page| {
        has_chapters
            && page.more
            && !page.messages.is_empty()
            && sent.ends_with(&ids(&page.messages))
    };
    let is_short = |it: &&Heard| matches!(&it.reply, Reply::Page(Ok(page)) if ids(&page.messages) != sent && !is_cut(page));
    world.replies().iter().filter(is_short).count()
}

/// A spare is ready first, since it copies nothing. Its answer alone must not make the page, while
/// those who have the messages are about to give theirs.
#[test]
fn a_partial_page_is_whole_though_keepers_fall_silent_as_their_group_changes() {
    let short: Vec<_> = cuts().filter(|case| short_pages(false, *case) > 0).collect();
    assert_eq!(short, []);
}

/// Each part waits only 4 s for keepers that are not ready.
#[test]
fn a_partial_page_over_chapters_is_whole_though_keepers_fall_silent_as_their_group_changes() {
    assert!(cuts().all(|case| short_pages(true, case) == 0), "a page is incomplete");
}

fn cuts() -> impl ParallelIterator<Item = (u64, usize, i32)> {
    let times = || (-1000..3000).step_by(200);
    let cases = (0..12).flat_map(|seed| times().flat_map(move |ms| [(seed, 1, ms), (seed, 2, ms)]));
    Vec::from_iter(cases).into_par_iter()
}

/// The reader pages back to the start while two stores are down, or to an empty page before it.
#[test]
fn a_cursor_from_the_start_of_history_is_told_of_what_has_expired_since() {
    let is_told = |is_partial: bool| {
        let retention = 60 * SECOND;
        let mut world =
            World::running(Settings { stores: 5, relays: 1, retention, ..Settings::default() });
        let (keepers, reader) = (keepers(&world), world.relays()[0]);
        let beginning = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        publish(&mut world, reader, 10);
        let start = if is_partial { Start::Latest } else { Start::After(beginning) };
        let older = world.page(reader, &topic(0), start, 5).unwrap().older.unwrap();
        world.run_for(40 * SECOND);
        let down = &keepers[..if is_partial { 2 } else { 0 }];
        down.iter().for_each(|&store| world.kill(store));
        let page = super::partial_page(&mut world, reader, Start::Before(older), 50).unwrap();
        assert_eq!(
            (page.complete, page.messages.len()),
            (!is_partial, if is_partial { 5 } else { 0 })
        );
        down.iter().for_each(|&store| world.start(store));
        world.run_for(40 * SECOND);
        let next = world.page(reader, &topic(0), Start::After(page.newer), 50).unwrap();
        assert!(next.messages.is_empty());
        next.expired
    };
    assert_eq!([true, false].map(is_told), [true; 2]);
}
