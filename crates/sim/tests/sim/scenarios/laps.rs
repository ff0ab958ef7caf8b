//! Reading forwards through messages that are all late, since a fast clock has been before them.

use std::time::Duration;

use base::{MessageId, Set};
use mesh::{Cursor, MAX_PAGE, MAX_WIDE_PAGE, Start};
use sim::{Disk, Node, World};

use crate::{SECOND, ids, lossy, topic};

/// A reader with a backlog, which takes each step through another node.
struct Reader {
    world: World,
    cursor: Cursor,
    unread: Set<MessageId>,
    repeats: usize,
    pages: usize,
    homes: Vec<Node>,
}

impl Reader {
    /// Its last message came from a clock that was `ahead_ms` fast.
    fn behind(seed: u64, ahead_ms: i64, backlog: usize) -> Self {
        let mut world = World::running(lossy(seed, 6, 3));
        let (fast, writer) = (world.relays()[0], world.relays()[1]);
        world.set_clock(fast, ahead_ms);
        let (_, published) = world.publish(fast, &topic(0), b"first").unwrap();
        let homes = published.copies.iter().filter_map(|&id| world.node(id)).collect();
        let cursor = world.page(writer, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut unread = Set::default();
        while unread.len() < backlog {
            unread.extend((0..25).map(|_| world.send(writer, &topic(0), &[b'x'; 250]).1));
            world.run_for(SECOND / 20);
        }
        world.run_for(2 * SECOND);
        world.replies();
        Self { world, cursor, unread, repeats: 0, pages: 0, homes }
    }

    /// Returns whether there is more.
    fn step(&mut self, limit: usize) -> bool {
        self.pages += 1;
        let (node, start) =
            (self.world.relays()[self.pages % 3], Start::After(self.cursor.clone()));
        let page = self.world.page(node, &topic(0), start, limit).unwrap();
        assert!(page.messages.is_sorted_by_key(|message| message.key));
        self.repeats +=
            ids(&page.messages).iter().filter(|id| !self.unread.swap_remove(*id)).count();
        self.cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
        page.more
    }

    fn catch_up(&mut self, limit: usize) -> Duration {
        let began = self.world.now();
        while self.step(limit) {}
        assert_eq!((self.unread.len(), self.repeats), (0, 0));
        self.world.now() - began
    }
}

#[test]
fn late_messages_are_read_about_as_fast_as_others() {
    for (seed, limit, backlog) in [(1, 50, 2000), (2, MAX_PAGE, 10_000), (3, MAX_WIDE_PAGE, 30_000)]
    {
        let [(usual, pages), (late, late_pages)] = [0, 240_000].map(|ahead_ms| {
            let mut reader = Reader::behind(seed, ahead_ms, backlog);
            (reader.catch_up(limit), reader.pages)
        });
        assert!(late_pages <= pages + 2, "{late_pages} pages of {limit}, against {pages}");
        assert!(late < usual * 3 / 2, "{late:?} in pages of {limit}, against {usual:?}");
    }
}

#[test]
fn a_keeper_that_fails_in_the_middle_of_a_backlog_repeats_none_of_it() {
    for (seed, emptied) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut reader = Reader::behind(seed, 240_000, 4000);
        for home in reader.homes.clone().into_iter().take(2) {
            (0..2).for_each(|_| _ = reader.step(MAX_PAGE));
            reader.world.kill(home);
            if emptied {
                reader.world.swap_disk(home, Disk::default());
            } else {
                reader.step(MAX_PAGE);
            }
            reader.world.start(home);
            reader.world.settle(30 * SECOND).unwrap();
        }
        reader.catch_up(MAX_PAGE);
    }
}
