//! A reader that catches up on a topic with chapters gets an answer to each call, and comes to an end.

use std::time::Duration;

use base::{Stamp, Topic, TopicId, codec};
use mesh::{Call, Command, Input, Notice, Reply, Start};
use sim::{Node, Settings, World};

use super::liars::keepers;
use super::readers::{Terms, lacking, point, read_on};
use super::{Busy, small_chapters};
use crate::{SECOND, topic};

pub fn tell(world: &mut World, node: Node, call: Call, command: Command) {
    world.inject(node, world.now(), Input::Command { call, command });
}

/// The gateway keeps a user's turn, and the page's memory, until that answer comes.
#[test]
fn a_page_of_a_backlog_is_answered_though_its_stream_has_ended() {
    for largest_chapter in [u64::MAX, 40_000] {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(20) });
        let reader = busy.world.relays()[0];
        let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(20, 20, 300);
        busy.run_for(SECOND);
        let call = busy.world.command(reader, Command::Resume { topic: topic(0), after });
        tell(&mut busy.world, reader, call, Command::More { limit: 200, max_bytes: usize::MAX });
        busy.world.run_for(SECOND / 100);
        tell(&mut busy.world, reader, call, Command::Unsubscribe);
        busy.world.run_for(20 * SECOND);
        let pages =
            busy.world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Page(_)));
        assert_eq!(pages.count(), 1, "with chapters of {largest_chapter} bytes");
    }
}

/// The topic's chapters, as anybody who knows its id can read them.
pub fn chapters(world: &mut World, node: Node) -> Vec<(TopicId, Terms)> {
    let pointers = world.history(node, &Topic::contents(topic(0).id())).unwrap();
    let terms = pointers.iter().map(|it| codec::decode::<(Terms, Stamp)>(&it.payload).unwrap().0);
    terms.map(|terms| (topic(0).id().chapter(&codec::encode(&terms)), terms)).collect()
}

/// Any member can learn a chapter's id, and its keepers take whatever is timely. No cursor notes
/// having passed those that lie before its range.
#[test]
fn records_from_before_a_chapters_range_hold_up_no_cursor() {
    let lacks = |strays: usize| {
        let mut busy = Busy::new(small_chapters(22));
        let [reader, member, ..] = busy.world.relays()[..] else { unreachable!() };
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(10, 20, 300);
        // The next chapter, as it is named for a topic that fills one in two hours.
        let author = keepers(&busy.world)[0];
        let now = busy.world.wall(author, busy.world.now());
        let hours = |count: u32| now + count * 3600 * SECOND;
        point(&mut busy.world, author, (hours(1), hours(3), hours(4), 1));
        let (next, _) = *chapters(&mut busy.world, member).iter().max_by_key(|it| it.1).unwrap();
        for _ in 0..strays {
            let record = busy.world.seal(member, busy.world.now(), &topic(0), b"stray");
            let call = busy.world.command(member, Command::Publish(record.in_chapter(next)));
            busy.world.wait(call);
        }
        busy.publish(10, 20, 300);
        busy.run_for(60 * SECOND);
        let read = read_on(&mut busy.world, reader, &mut cursor).0;
        lacking(&busy, &read)
    };
    assert_eq!([lacks(0), lacks(60)], [0, 0]);
}

#[test]
fn a_stream_is_told_again_when_more_expires_while_it_catches_up() {
    for largest_chapter in [u64::MAX, 40_000] {
        let settings = Settings { retention: 60 * SECOND, largest_chapter, ..small_chapters(30) };
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(70, 10, 600);
        busy.run_for(SECOND);
        let call = busy.world.command(reader, Command::Resume { topic: topic(0), after });
        for _ in 0..3 {
            // The first page may only hand the stream over to the chapters.
            for _ in 0..2 {
                tell(&mut busy.world, reader, call, Command::More { limit: 5, max_bytes: 1 << 20 });
                busy.world.run_for(5 * SECOND);
            }
            let notices = busy.world.notices(call);
            assert!(notices.contains(&Notice::Expired), "with chapters of {largest_chapter} bytes");
        }
    }
}

/// They have yet to close, as while too few keepers answer, so no page can leave one behind.
#[test]
fn a_page_gets_through_many_empty_chapters_in_time() {
    let mut settings = Settings { stores: 7, ..Settings::default() };
    settings.wires.rtt = SECOND / 4;
    let mut world = World::running(settings);
    let (author, reader) = (keepers(&world)[0], world.relays()[0]);
    let now = world.wall(author, world.now());
    for number in 0..40 {
        let from = now + number * SECOND;
        point(&mut world, author, (from, from + SECOND, now + 3600 * SECOND, number));
    }
    let start = Start::After(mesh::Cursor::at(topic(0).id(), base::Key::MIN));
    assert_eq!(world.page(reader, &topic(0), start, 50).map(|it| it.more), Ok(false));
}

/// Each of its rounds would wait a second or two for the dead, which the whole has no time for.
#[test]
fn a_partial_page_over_chapters_comes_in_time_though_a_second_keeper_dies_meanwhile() {
    let is_refused = |&delay_ms: &u64| {
        let mut settings =
            Settings { seed: 0, stores: 7, largest_chapter: 2000, ..Settings::default() };
        settings.wires.rtt = Duration::from_millis(450);
        let mut busy = Busy::new(settings);
        let (keepers, relays) = (keepers(&busy.world), busy.world.relays());
        busy.world.set_clock(relays[1], -3000);
        busy.publish(10, 10, 300);
        let latest = busy.world.page(relays[0], &topic(0), Start::Latest, 1).unwrap();
        busy.publish(5, 10, 300);
        busy.world.kill(keepers[2]);
        busy.publish(3, 10, 300);
        let (topic, start, max_bytes) = (topic(0), Start::After(latest.newer), usize::MAX);
        let read = Command::History { topic, start, limit: 2, max_bytes, partial: true };
        let call = busy.world.command(relays[0], read);
        busy.world.run_for(Duration::from_millis(delay_ms));
        busy.world.kill(keepers[0]);
        !matches!(busy.world.wait(call), Reply::Page(Ok(page)) if !page.messages.is_empty())
    };
    let refused: Vec<_> = (0..2000).step_by(250).filter(is_refused).collect();
    assert!(refused.is_empty(), "refused after a death at {refused:?} ms");
}

/// Every page is complete and brings something, and none takes as long as a hold-up.
#[test]
fn a_stream_that_gets_through_its_chapters_slowly_says_that_it_is_held_up() {
    let mut settings = Settings { stores: 7, largest_chapter: 500, ..Settings::default() };
    settings.wires.rtt = SECOND * 2 / 5;
    let mut busy = Busy::new(settings);
    let reader = busy.world.relays()[0];
    let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    busy.publish(120, 5, 300);
    busy.run_for(5 * SECOND);
    let (began, world) = (busy.world.now(), &mut busy.world);
    let call = world.command(reader, Command::Resume { topic: topic(0), after });
    let (mut told, mut is_due) = (Vec::new(), true);
    while world.now() - began < 60 * SECOND {
        if std::mem::take(&mut is_due) {
            tell(world, reader, call, Command::More { limit: 50, max_bytes: usize::MAX });
        }
        world.run_for(SECOND / 50);
        for heard in world.replies() {
            match heard.reply {
                Reply::Page(page) => is_due = page.unwrap().more,
                Reply::Notice(notice) => told.push((notice, heard.at - began)),
                _ => {}
            }
        }
    }
    let is_told =
        matches!(told[..], [(Notice::Interrupted(_), at), (Notice::Live, _)] if at < 15 * SECOND);
    assert!(is_told, "it was told {told:?}");
}
