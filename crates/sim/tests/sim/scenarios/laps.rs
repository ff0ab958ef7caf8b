//! Reading forwards through messages that are all late, since a fast clock has been before them.

use std::time::Duration;

use base::{MessageId, Set};
use mesh::{Command, Cursor, MAX_PAGE, MAX_WIDE_PAGE, Reply, Start};
use sim::{Blocks, Disk, Node, Settings, World};

use crate::readers::partial_page;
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
    fn behind(settings: Settings, ahead_ms: i64, backlog: usize) -> Self {
        Self::new(settings, ahead_ms, backlog, false)
    }

    /// The same, where a home may be too slow for its first page.
    fn new(settings: Settings, ahead_ms: i64, backlog: usize, is_home_slow: bool) -> Self {
        let mut world = World::running(settings);
        let (fast, writer) = (world.relays()[0], world.relays()[1]);
        world.set_clock(fast, ahead_ms);
        let (_, published) = world.publish(fast, &topic(0), b"first").unwrap();
        let homes = published.copies.iter().filter_map(|&id| world.node(id)).collect();
        let slow = is_home_slow.then(|| world.node(published.copies[1]).unwrap());
        slow.into_iter().for_each(|home| world.pause(home));
        let cursor = world.page(writer, &topic(0), Start::Latest, 1).unwrap().newer;
        if let Some(home) = slow {
            world.resume(home);
            world.run_for(30 * SECOND);
        }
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
        assert_eq!(self.unread.len(), 0);
        self.world.now() - began
    }
}

#[test]
fn late_messages_are_read_about_as_fast_as_others() {
    for (seed, limit, backlog) in [(1, 50, 2000), (2, MAX_PAGE, 10_000), (3, MAX_WIDE_PAGE, 30_000)]
    {
        for loss in [0.0, 0.02] {
            let [(usual, pages), (late, late_pages)] = [0, 240_000].map(|ahead_ms| {
                let mut settings = lossy(seed, 6, 3);
                settings.wires.loss = loss;
                let mut reader = Reader::behind(settings, ahead_ms, backlog);
                let took = reader.catch_up(limit);
                assert_eq!(reader.repeats, 0);
                (took, reader.pages)
            });
            assert!(late_pages <= pages + 2, "{late_pages} pages of {limit}, against {pages}");
            let most = if loss == 0.0 { usual * 5 / 4 } else { usual * 3 / 2 };
            assert!(late < most, "{late:?} in pages of {limit}, against {usual:?}");
        }
    }
}

fn read_past_failures(seed: u64, loss: f64, failures: usize) -> Reader {
    let (mut settings, emptied) = (lossy(seed, 6, 3), seed % 2 == 1);
    settings.wires.loss = loss;
    let mut reader = Reader::behind(settings, 240_000, 4000);
    for home in reader.homes.clone().into_iter().take(failures) {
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
    reader
}

/// Under loss one failure does it too, in about one run of 300.
#[test]
#[should_panic(expected = "repeats of a backlog of 4,000")]
fn two_keepers_failures_do_not_repeat_a_whole_backlog() {
    let repeats = read_past_failures(14, 0.0, 2).repeats;
    assert!(repeats < 4000, "{repeats} repeats of a backlog of 4,000");
}

/// Two homes that are left can tell what was read. Under loss they may lack what was hedged to a
/// spare, and those messages may come again. One home's word is not enough.
#[test]
fn keepers_that_fail_in_the_middle_of_a_backlog_repeat_only_what_two_others_cannot_vouch_for() {
    let mut repeats = 0;
    for (seed, loss) in (0..20).flat_map(|seed| [(seed, 0.0), (seed, 0.02)]) {
        let failures = if seed < 14 { 1 } else { 2 };
        let reader = read_past_failures(seed, loss, failures);
        // One failure can cost two and a half pages, and two the whole backlog once more.
        let most = match failures {
            1 if loss == 0.0 => 0,
            1 => 5 * MAX_PAGE / 2,
            _ => 4000 + 5 * MAX_PAGE / 2,
        };
        assert!(reader.repeats <= most, "seed {seed}: {} repeats", reader.repeats);
        repeats += if failures == 1 { reader.repeats } else { 0 };
    }
    assert!(repeats <= 14 * 350, "{repeats} repeats");
}

/// A home has missed the reader's first page, and another then fails.
fn repeats_after_a_missed_page(seed: u64) -> usize {
    let mut settings = lossy(seed, 6, 3);
    settings.wires.loss = 0.0;
    let mut reader = Reader::new(settings, 240_000, 2000, true);
    (0..2).for_each(|_| _ = reader.step(MAX_PAGE));
    reader.world.kill(reader.homes[0]);
    reader.catch_up(MAX_PAGE);
    reader.repeats
}

#[test]
fn a_home_that_missed_a_readers_first_page_leaves_it_no_backlog_to_repeat_when_another_fails() {
    assert_eq!([0, 1, 2, 3].map(repeats_after_a_missed_page), [0; 4]);
}

/// A keeper that was slow once is passed over for a time, yet it alone knows what the reader has had.
#[test]
fn a_reader_that_leaves_a_slow_keeper_still_asks_it_what_was_read() {
    for seed in 0..6 {
        let mut world = World::running(lossy(seed, 3, 1));
        let relay = world.relays()[0];
        (0..20).for_each(|_| _ = world.publish(relay, &topic(0), b"read").unwrap());
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
        for store in world.stores() {
            world.pause(store);
            let start = Start::After(cursor.clone());
            let read = Command::History {
                topic: topic(0),
                start,
                limit: 50,
                max_bytes: usize::MAX,
                partial: false,
            };
            let call = world.command(relay, read);
            world.run_for(SECOND * 3 / 4);
            world.resume(store);
            let Reply::Page(Ok(page)) = world.wait(call) else { panic!("seed {seed}: refused") };
            assert_eq!(ids(&page.messages), [], "seed {seed}");
            world.run_for(SECOND);
        }
    }
}

/// The lap goes on at a refilled home, whose copies are dated beyond it. The spare keeps a later
/// mark, is then given copies dated behind that, and is the only holder that the next lap reads.
fn lose_a_keeper_in_a_lap(stores: usize) {
    for seed in 0..4 {
        let mut world = World::running(Settings { seed, stores, relays: 2, ..Settings::default() });
        let ([relay, fast], topic) = (world.relays().try_into().unwrap(), topic(0));
        world.set_clock(fast, 600_000);
        let (_, published) = world.publish(fast, &topic, b"first").unwrap();
        let [a, b, c] = [0, 1, 2].map(|rank| world.node(published.copies[rank]).unwrap());
        let mut cursor = world.page(relay, &topic, Start::Latest, 1).unwrap().newer;
        let mut unread: Set<_> =
            (0..10).map(|_| world.publish(relay, &topic, b"late").unwrap().0).collect();
        let mut read_without = |world: &mut World, away: &[Node], limit| {
            let cut = world.partition(away, Blocks::Both);
            let page = partial_page(world, relay, Start::After(cursor.clone()), limit).unwrap();
            world.heal(cut);
            unread.retain(|id| !ids(&page.messages).contains(id));
            cursor = page.newer;
        };
        world.run_for(20 * SECOND);
        let keepers = &world.setup(relay).directory.group(topic.id().prefix()).keepers;
        let fifth = keepers.get(4).map(|&id| world.node(id).unwrap());
        let cut = world.partition(&[&[a, b, c], fifth.as_slice()].concat(), Blocks::Both);
        world.send(relay, &topic, b"moves the spare's mark");
        world.run_for(SECOND * 3 / 2);
        world.partition(&[fast], Blocks::Both);
        world.kill(relay);
        world.heal(cut);
        world.start(relay);
        world.run_for(SECOND / 2);
        read_without(&mut world, &[b, c], 5);

        world.kill(b);
        world.swap_disk(b, Disk::default());
        world.start(b);
        world.run_for(15 * SECOND);
        read_without(&mut world, &[a, c], 50);

        world.kill(a);
        world.run_for(30 * SECOND);
        world.swap_disk(a, Disk::default());
        world.disk(a).log.set_capacity(Some(0));
        world.start(a);
        world.run_for(15 * SECOND);
        (0..3).for_each(|_| read_without(&mut world, &[b, c], 50));
        assert_eq!(unread.len(), 0, "seed {seed}");
    }
}

#[test]
fn a_lap_that_loses_a_keeper_passes_nothing_over_for_good() {
    lose_a_keeper_in_a_lap(5);
}

#[test]
fn a_lap_of_two_among_four_that_loses_a_keeper_passes_nothing_over_for_good() {
    lose_a_keeper_in_a_lap(4);
}

/// The reader's cursor lies among late messages. A third comes meanwhile if `is_overtaken`, and sorts before those.
#[test]
fn a_page_that_ends_an_earlier_pages_lap_has_all_that_was_acknowledged_since() {
    for is_overtaken in [false, true] {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, began) = (world.relays()[0], world.relays()[1], world.now());
        let publish = |world: &mut World, ms| {
            let record = world.seal(writer, began + SECOND * ms / 1000, &topic(0), b"m");
            let call = world.command(writer, Command::Publish(record.clone()));
            assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
            record.id()
        };
        publish(&mut world, 10);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 9).unwrap().newer;
        let [late, later, first, third] = [2, 3, 21, 23].map(|ms| publish(&mut world, ms));
        let mut read = |world: &mut World, limit| {
            world.run_for(10 * SECOND);
            let page = world.page(reader, &topic(0), Start::After(cursor.clone()), limit).unwrap();
            cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
            (ids(&page.messages), page.more)
        };
        assert_eq!(read(&mut world, 1), (vec![late], true));
        let second = publish(&mut world, 22);
        if is_overtaken {
            let earliest = publish(&mut world, 1);
            assert_eq!(read(&mut world, 9), (vec![later], true));
            assert_eq!(read(&mut world, 9), (vec![earliest, first, second, third], false));
        } else {
            assert_eq!(read(&mut world, 9), (vec![later, first, second, third], false));
        }
        assert_eq!(read(&mut world, 9), (vec![], false));
    }
}
