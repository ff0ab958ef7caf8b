//! A node remembers every chapter that still holds messages.

use std::time::Duration;

use base::Refusal;
use mesh::{Call, Command, Page, Reply, Start};
use sim::{Blocks, Node, Settings, World};

use super::liars::{keepers, started};
use super::readers::{DAY_MS, lacking, newcomer, point, read_on, set_clocks};
use super::{Busy, small_chapters};
use crate::{SECOND, topic};

/// Returns what a stream, a cursor and a new node's history lack.
fn after_clocks_were_behind(settings: Settings, behind_ms: i64, jump: fn(&mut Busy)) -> [usize; 3] {
    let mut busy = Busy::new(settings);
    let relays = busy.world.relays();
    let mut cursor = busy.world.page(relays[0], &topic(0), Start::Latest, 1).unwrap().newer;
    let listen = |node| busy.world.command(node, Command::Listen { topic: topic(0) });
    let streams: Vec<_> = relays.iter().copied().map(listen).collect();
    streams.iter().for_each(|&call| _ = busy.world.wait(call));
    busy.publish(10, 20, 300);
    set_clocks(&mut busy.world, -behind_ms);
    busy.publish(30, 20, 300);
    set_clocks(&mut busy.world, 0);
    busy.run_for(10 * SECOND);
    let streamed = busy.streamed(streams[0]);
    jump(&mut busy);
    let reader = newcomer(&mut busy);
    let (paged, history) = (read_on(&mut busy.world, reader, &mut cursor).0, busy.history(reader));
    assert!(busy.acknowledged.len() > 700);
    [streamed, paged, history].map(|read| lacking(&busy, &read))
}

#[test]
fn chapters_from_clocks_that_were_weeks_behind_are_read() {
    let lacks =
        (0..8).map(|seed| after_clocks_were_behind(small_chapters(seed), 40 * DAY_MS, |_| {}));
    assert_eq!(lacks.collect::<Vec<_>>(), [[0; 3]; 8]);
}

/// Restarts a store as if it had run in a part of the network whose arrival clock was 40 days ahead.
fn step_the_arrival_clock(busy: &mut Busy) {
    let (world, store) = (&mut busy.world, Node(0));
    world.kill(store);
    let (record, wall) =
        (world.seal(store, world.now(), &topic(1), b"m"), world.wall(store, world.now()));
    let log =
        store::Store::open(world.disk(store).log.clone(), *world.log_mut(store), wall).unwrap();
    let arrived = wall + 40 * 86_400 * SECOND;
    log.append(&[store::Append { record, arrived, stored_at: wall, copy: false }]).unwrap();
    drop(log);
    world.start(store);
    busy.run_for(30 * SECOND);
}

#[test]
fn a_step_of_the_arrival_clock_makes_no_reader_forget_a_chapter() {
    let lacks =
        |behind_ms| after_clocks_were_behind(small_chapters(21), behind_ms, step_the_arrival_clock);
    assert_eq!([lacks(0), lacks(40 * DAY_MS)], [[0; 3]; 2]);
}

/// The group keeps everything for 30 days all the same.
#[test]
fn two_keepers_with_a_short_retention_make_no_reader_forget_a_chapter() {
    let lacks = |seed, short: usize| {
        let mut world = World::new(small_chapters(seed));
        let odd = keepers(&world)[..2].to_vec();
        for &store in &odd[..short] {
            world.setup_mut(store).store.as_mut().unwrap().retention = 10 * SECOND;
        }
        let mut busy = started(world);
        let reader = busy.world.relays()[0];
        busy.publish(20, 20, 300);
        // The stores save their counts of time meanwhile.
        busy.run_for(320 * SECOND);
        busy.publish(20, 20, 300);
        busy.run_for(SECOND);
        for node in busy.world.nodes() {
            busy.world.kill(node);
            busy.world.start(node);
        }
        busy.run_for(SECOND / 5);
        _ = busy.world.page(reader, &topic(0), Start::Latest, 1);
        busy.run_for(120 * SECOND);
        let other = newcomer(&mut busy);
        assert_eq!(busy.history(other), busy.expected());
        let read = busy.history(reader);
        lacking(&busy, &read)
    };
    let of = |short| (0..6).map(|seed| lacks(seed, short)).collect::<Vec<_>>();
    assert_eq!([of(0), of(1), of(2)], [[0; 6]; 3]);
}

fn partial_page(world: &mut World, node: Node, start: Start) -> Call {
    let (topic, limit, max_bytes) = (topic(0), 50, usize::MAX);
    world.command(node, Command::History { topic, start, limit, max_bytes, partial: true })
}

fn page_of(reply: Reply) -> Result<Page, Refusal> {
    let Reply::Page(page) = reply else { panic!("{reply:?}") };
    page.map(|it| *it)
}

/// A month of a busy topic has over 500 chapters, so its contents take two pages.
#[test]
fn one_users_partial_page_makes_no_hole_in_later_complete_ones() {
    let lacks = |heals_after: Duration| {
        let mut busy = Busy::new(small_chapters(28));
        let keepers = keepers(&busy.world);
        // A spare misses the first pointers, and need not copy what three others hold.
        busy.world.stop(keepers[4]);
        busy.publish(30, 20, 300);
        busy.world.start(keepers[4]);
        busy.run_for(30 * SECOND);
        let reader = newcomer(&mut busy);
        // A planner's pointers reach all five keepers. These reach that spare since a home is down.
        for salt in 0..520 {
            let now = busy.world.wall(keepers[0], busy.world.now());
            let terms = (now, now + SECOND / 100, now + SECOND, salt);
            busy.world.stop(keepers[1]);
            point(&mut busy.world, keepers[4], terms);
            busy.world.start(keepers[1]);
        }
        busy.run_for(30 * SECOND);
        let cut = busy.world.partition(&[reader, keepers[4]], Blocks::Both);
        let call = partial_page(&mut busy.world, reader, Start::Latest);
        busy.world.run_for(heals_after);
        busy.world.heal(cut);
        _ = page_of(busy.world.wait(call));
        busy.run_for(120 * SECOND);
        let read = busy.history(reader);
        lacking(&busy, &read)
    };
    assert_eq!([1, 2, 3, 4, 5, 6].map(|it| lacks(it * SECOND)), [0; 6]);
}

/// A cursor has a bookmark for as long as its node knows of a chapter.
#[test]
fn a_node_forgets_the_chapters_whose_pointers_have_expired() {
    let mut busy = Busy::new(Settings { retention: 60 * SECOND, ..small_chapters(29) });
    let reader = busy.world.relays()[0];
    busy.publish(20, 20, 300);
    let last = busy.world.now();
    let mut has_bookmark = |seconds: u32| {
        busy.run_for(last + seconds * SECOND - busy.world.now());
        busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer.encode().contains('.')
    };
    // From 60 s on it may find each chapter empty, and forget it for that.
    let seen: Vec<_> = (1..60).chain((60..=200).step_by(10)).map(&mut has_bookmark).collect();
    assert!(seen[..59] == [true; 59] && seen.last() == Some(&false), "{seen:?}");
}
