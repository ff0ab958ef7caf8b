//! A reader that has paged back to the start of history is told of what expires afterwards.

use mesh::{Cursor, Notice, Page, Start};
use sim::{Node, Settings, World};

use crate::chapters::point;
use crate::readers::partial_page;
use crate::{SECOND, ids, topic};

/// The first topic's keepers, homes first, and a relay.
fn network(stores: usize, largest_chapter: u64) -> (World, Vec<Node>, Node) {
    let retention = 120 * SECOND;
    let settings = Settings { stores, retention, largest_chapter, ..Settings::default() };
    let world = World::running(settings);
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    let keepers = group.keepers.iter().map(|id| world.node(*id).unwrap()).collect();
    let relay = world.relays()[0];
    (world, keepers, relay)
}

fn by_text(cursor: &Cursor) -> Cursor {
    Cursor::decode(&cursor.encode(), topic(0).id()).unwrap()
}

fn page(world: &mut World, reader: Node, start: Start) -> Page {
    world.page(reader, &topic(0), start, 50).unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Chapters {
    None,
    /// One that closes with no message, and is then forgotten.
    Empty,
    Full,
}

/// Whether a page and a stream say `expired`, before the messages have and afterwards.
fn is_told_after_an_empty_page(chapters: Chapters, is_partial: bool) -> [[bool; 2]; 2] {
    let largest_chapter = if chapters == Chapters::Full { 20_000 } else { u64::MAX };
    let (mut world, keepers, reader) = network(7, largest_chapter);
    let (beginning, began) = (page(&mut world, reader, Start::Latest).newer, world.now());
    for _ in 0..80 {
        world.publish(reader, &topic(0), &[7; 1500]).unwrap();
        world.run_for(SECOND / 10);
    }
    if chapters == Chapters::Empty {
        let now = world.wall(keepers[0], world.now());
        point(&mut world, keepers[0], (now, now + SECOND, now + 5 * SECOND, 0));
    }
    world.run_until(began + 70 * SECOND);
    let older = page(&mut world, reader, Start::After(beginning)).older.unwrap();
    assert_eq!(world.history(reader, &topic(0)).unwrap().len(), 80);
    let down = &keepers[..if is_partial { 2 } else { 0 }];
    down.iter().for_each(|&store| world.kill(store));
    let empty = partial_page(&mut world, reader, Start::Before(by_text(&older)), 50).unwrap();
    assert!(empty.messages.is_empty() && empty.complete != is_partial);
    assert_eq!(empty.newer.encode().contains('.'), chapters == Chapters::Full);
    down.iter().for_each(|&store| world.start(store));
    [(100, 80), (150, 0)].map(|(seconds, left)| {
        world.run_until(began + seconds * SECOND);
        // This shows the node which chapters have become empty.
        assert_eq!(world.history(reader, &topic(0)).unwrap().len(), left);
        let is_paged = page(&mut world, reader, Start::After(by_text(&empty.newer))).expired;
        let stream = world.subscribe(reader, &topic(0), Some(by_text(&empty.newer))).unwrap();
        world.run_for(5 * SECOND);
        assert_eq!(world.events(stream).len(), left);
        [is_paged, world.notices(stream).contains(&Notice::Expired)]
    })
}

#[test]
fn the_cursor_of_an_empty_page_is_told_though_that_was_partial_or_over_chapters() {
    let kinds = [Chapters::None, Chapters::Empty, Chapters::Full].into_iter();
    let cases = kinds.flat_map(|it| [(it, false), (it, true)]);
    let told = cases.map(|case| (case, is_told_after_an_empty_page(case.0, case.1)));
    let wrong: Vec<_> = told.filter(|it| it.1 != [[false; 2], [true; 2]]).collect();
    assert_eq!(wrong, []);
}

/// Its cursor goes back to the very start, where a reader is owed nothing that has gone.
#[test]
fn a_reader_that_goes_on_by_partial_pages_is_told_that_what_they_lacked_has_expired() {
    let (mut world, keepers, reader) = network(5, u64::MAX);
    let beginning = page(&mut world, reader, Start::Latest).newer;
    let lacked = world.publish(reader, &topic(0), b"on the homes alone").unwrap().0;
    let older = page(&mut world, reader, Start::After(beginning)).older.unwrap();
    world.run_for(80 * SECOND);
    world.kill(keepers[0]);
    let shown = world.publish(reader, &topic(0), b"on a spare too").unwrap().0;
    keepers[1..3].iter().for_each(|&home| world.kill(home));
    let empty = partial_page(&mut world, reader, Start::Before(older), 50).unwrap();
    let next = partial_page(&mut world, reader, Start::After(by_text(&empty.newer)), 50).unwrap();
    assert_eq!((ids(&empty.messages), ids(&next.messages)), (vec![], vec![shown]));
    keepers[..3].iter().for_each(|&home| world.start(home));
    world.settle(60 * SECOND).unwrap();
    let early = page(&mut world, reader, Start::After(by_text(&next.newer)));
    assert!(ids(&early.messages).contains(&lacked) && !early.expired);
    while world.history(reader, &topic(0)).unwrap().len() > 1 {
        world.run_for(2 * SECOND);
    }
    world.run_for(2 * SECOND);
    assert!(page(&mut world, reader, Start::After(by_text(&next.newer))).expired);
}
