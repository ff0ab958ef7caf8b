//! A reader that asks for more comes to the end.

use std::sync::Arc;

use base::{Now, Set, Stamp, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Finding, Question, Work};
use mesh::{Command, Core, Cursor, Frame, Input, LinkId, Output, Reply, Start};
use rayon::prelude::*;
use sim::{Disk, Lie, Node, Settings, World};
use store::Query;

use super::{assert_none, five, publish, read_on, start_all};
use crate::{SECOND, lossy, topic};

/// Nobody lies and nothing fails. The reader polls while small messages are in flight.
#[test]
fn a_cursor_gets_past_a_large_message() {
    let is_stuck = |(stores, seed): &(usize, u64), large: usize| {
        let mut settings = lossy(*seed, *stores, 3);
        settings.wires.jitter = SECOND / 30;
        let mut world = World::running(settings);
        let [reader, writers @ ..]: [Node; 3] = world.relays().try_into().unwrap();
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        (0..100).any(|round| {
            for turn in 0..8 {
                world.send(writers[turn % 2], &topic(0), b"chat");
                world.run_for(SECOND / 200);
            }
            let start = Start::After(cursor.clone());
            cursor = world.page(reader, &topic(0), start, 50).unwrap().newer;
            world.send(writers[round % 2], &topic(0), &vec![0; large]);
            world.run_for(SECOND);
            !read_on(&mut world, reader, &mut cursor, 20).1
        })
    };
    let runs: Vec<_> =
        [3, 5].into_iter().flat_map(|n| (0..40).map(move |seed| (n, seed))).collect();
    let stuck = |large| runs.par_iter().filter(|it| is_stuck(it, large)).collect::<Vec<_>>();
    assert!(stuck(1000).is_empty(), "with small messages");
    let stuck = stuck(60_000);
    assert!(stuck.is_empty(), "20 pages bring no reader to the end, in (stores, seed) {stuck:?}");
}

/// A page's first rounds have room for 46 KB. It may have to give a larger message again.
#[test]
fn each_cursor_of_a_stream_leads_on_though_some_messages_are_large() {
    let stuck = |seed, largest| {
        let (mut world, mut rng) =
            (World::running(lossy(seed, 5, 1)), fastrand::Rng::with_seed(seed));
        let stores = world.stores();
        let stream = world.subscribe(world.relays()[0], &topic(0), None).unwrap();
        for &writer in stores.iter().cycle().take(200) {
            world.send(writer, &topic(0), &vec![7; if rng.u8(..4) == 0 { largest } else { 300 }]);
            world.run_for(SECOND / 10);
        }
        world.run_for(30 * SECOND);
        let cursors = world.events(stream).into_iter().map(|it| it.cursor);
        let mut stays = |cursor: &Cursor, reader| {
            let (topic, start) = (topic(0), Start::After(cursor.clone()));
            let read =
                Command::History { topic, start, limit: 50, max_bytes: 3 << 20, partial: false };
            let call = world.command(reader, read);
            matches!(world.wait(call), Reply::Page(Ok(it)) if it.more && it.newer == *cursor)
        };
        cursors.filter(|it| stores.iter().cycle().take(10).all(|&node| stays(it, node))).count()
    };
    let of = |largest| (0..6).map(|seed| stuck(seed, largest)).collect::<Vec<_>>();
    assert_eq!([of(20_000), of(60_000)], [[0; 6]; 2]);
}

/// The liar says of every round that it has caught up since the lap began.
#[test]
fn a_cursor_comes_to_an_end_beside_a_keeper_that_always_says_it_is_renewed() {
    assert_none("readers that 300 pages bring to no end", Lie::Renewed, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        publish(&mut world, writer, 200);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        world.run_for(20 * SECOND);
        for &home in &keepers[1..3] {
            world.kill(home);
            world.swap_disk(home, Disk::default());
            world.start(home);
        }
        world.settle(60 * SECOND).unwrap();
        world.run_for(30 * SECOND);
        let new = publish(&mut world, writer, 1)[0];
        let (read, ended) = read_on(&mut world, reader, &mut cursor, 300);
        usize::from(!(ended && read.contains(&new)))
    });
}

/// Lists what the reader has had too, as a keeper does just after a restore.
struct Unmarked;

impl Filter for Unmarked {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Query { query: Query::Page(scan) | Query::Keys(scan), .. } = &mut output {
            scan.had = None;
        }
        pass.outward(output);
    }
}

/// Each lap then takes two rounds, and breaks in the second.
#[test]
fn a_fresh_cursor_is_not_refused_beside_a_keeper_that_says_it_is_renewed_and_heeds_no_mark() {
    assert_none("refused pages", Lie::Renewed, |seed, lie| {
        let mut world = World::new(Settings { seed, stores: 5, ..Settings::default() });
        if let Some(lie) = lie {
            let build = move |setup, now| filter(lie.build()(setup, now), Unmarked);
            world.set_build(super::keepers(&world)[0], Arc::new(build));
        }
        start_all(&mut world);
        let reader = world.relays()[0];
        publish(&mut world, reader, 60);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        usize::from(super::partial_page(&mut world, reader, Start::After(cursor), 10).is_err())
    });
}

/// Says that it has got nowhere, but only in a lap's later rounds.
#[derive(Default)]
struct Relapsing(Set<(LinkId, u64)>);

impl Filter for Relapsing {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, frame: Frame::Request(request) } = &input
            && let Work::Read(read) = &request.work
            && matches!(read.question, Question::Scan { as_of: Some(_), .. })
        {
            self.0.insert((*link, request.id));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Done { id, reading: Some(reading), .. } } =
            &mut output
            && self.0.contains(&(*link, *id))
        {
            let finding = codec::decode(&reading.body).unwrap();
            reading.body = codec::encode(&Finding { position: Stamp(1), ..finding }).into();
        }
        pass.outward(output);
    }
}

/// A broken lap leaves that keeper's last 13 s to be listed again, which takes a second round.
/// The first case has no keeper to take its place, and the second too much for one round.
#[test]
fn a_cursor_comes_to_an_end_beside_a_keeper_that_breaks_every_lap_in_its_second_round() {
    let ends = [(4, 100), (5, 3000)].map(|(stores, count)| {
        let mut world = World::new(Settings { stores, relays: 2, ..Settings::default() });
        let group = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
        let [liar, fourth] = [0, 3].map(|rank| world.node(group[rank]).unwrap());
        let [reader, writer] = world.relays().try_into().unwrap();
        let build = |it, now| filter(Box::new(Core::new(it, now)), Relapsing::default());
        world.set_build(liar, Arc::new(build));
        start_all(&mut world);
        (stores == 4).then(|| world.kill(fourth));
        let send = |world: &mut World, count: usize| {
            (0..count).for_each(|_| {
                world.send(writer, &topic(0), b"chat");
                world.run_for(SECOND / 500);
            });
            world.run_for(SECOND);
        };
        send(&mut world, count);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        world.set_clock(writer, -60_000);
        send(&mut world, 80);
        world.set_clock(writer, 0);
        let new = publish(&mut world, writer, 1)[0];
        let (read, ended) = read_on(&mut world, reader, &mut cursor, 100);
        ended && read.contains(&new)
    });
    assert_eq!(ends, [true; 2]);
}

/// Among four, with a third keeper down, nobody can take the liar's place.
#[test]
fn a_reader_that_needs_a_keeper_which_always_says_it_is_renewed_is_refused_and_not_held_in_a_circle()
 {
    let mut world = World::new(Settings { stores: 4, relays: 2, ..Settings::default() });
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
    let [liar, emptied, down] = [0, 1, 3].map(|rank| world.node(group[rank]).unwrap());
    world.set_build(liar, Lie::Renewed.build());
    start_all(&mut world);
    let [reader, writer] = world.relays().try_into().unwrap();
    publish(&mut world, writer, 200);
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.run_for(20 * SECOND);
    world.kill(emptied);
    world.swap_disk(emptied, Disk::default());
    world.start(emptied);
    world.run_for(60 * SECOND);
    let new = publish(&mut world, writer, 1)[0];
    world.kill(down);
    let (mut read, is_over) = read_on(&mut world, reader, &mut cursor, 30);
    let next = world.page(reader, &topic(0), Start::After(cursor.clone()), 50);
    assert!(is_over || next.is_err(), "30 pages bring no end");
    world.start(down);
    world.settle(30 * SECOND).unwrap();
    let (rest, is_over) = read_on(&mut world, reader, &mut cursor, 30);
    read.extend(rest);
    assert!(is_over && read.contains(&new));
}

/// The same keeper may be honest, and have restarted in one lap after another.
#[test]
fn a_reader_that_needs_a_keeper_which_has_restarted_goes_on() {
    let mut world = World::running(Settings { stores: 4, relays: 2, ..Settings::default() });
    let [reader, slow] = world.relays().try_into().unwrap();
    world.set_clock(slow, -250_000);
    publish(&mut world, reader, 1);
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.kill(sim::Node(0));
    world.run_for(20 * SECOND);
    for round in 0..6 {
        publish(&mut world, slow, 80);
        for _ in 0..2 {
            let page = world.page(reader, &topic(0), Start::After(cursor), 30);
            cursor = page.unwrap_or_else(|reason| panic!("{round}: {reason:?}")).newer;
        }
        publish(&mut world, reader, 1);
        world.power_cut(sim::Node(1));
        world.start(sim::Node(1));
        world.run_for(20 * SECOND);
    }
}

/// One of the two is honest, so the lap is broken however young it is.
#[test]
fn a_reader_goes_on_at_once_if_two_restarted_keepers_have_caught_up_beside_a_liar() {
    let (mut world, keepers, [reader, slow]) = five(0, Some(Lie::JustCaughtUp));
    world.set_clock(slow, -250_000);
    publish(&mut world, reader, 1);
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.run_for(20 * SECOND);
    let (late, mut read) = (publish(&mut world, slow, 80), Vec::new());
    for round in 0..12 {
        let page = world.page(reader, &topic(0), Start::After(cursor), 20);
        let page = page.unwrap_or_else(|reason| panic!("{round}: {reason:?}"));
        read.extend(crate::ids(&page.messages));
        cursor = page.newer;
        publish(&mut world, slow, 15);
        keepers[1..3].iter().for_each(|&home| world.power_cut(home));
        keepers[1..3].iter().for_each(|&home| world.start(home));
        world.settle(20 * SECOND).unwrap();
    }
    assert!(late.iter().all(|id| read.contains(id)));
}

/// Stores that have no room to catch up are all needed for a page, though each has restarted.
#[test]
fn a_reader_goes_on_among_full_stores_that_lose_power_in_its_laps() {
    let (mut world, keepers, [reader, slow]) = five(0, None);
    world.set_clock(slow, -250_000);
    publish(&mut world, reader, 1);
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let (mut sent, mut read) = (Vec::new(), Vec::new());
    for is_full in [false, true] {
        sent.extend(publish(&mut world, slow, 80));
        world.run_for(20 * SECOND);
        for _ in 0..2 {
            let page = world.page(reader, &topic(0), Start::After(cursor), 30).unwrap();
            read.extend(crate::ids(&page.messages));
            cursor = page.newer;
        }
        for (at, &store) in keepers.iter().enumerate() {
            // Each of the last two is left with a failed publish of its own.
            if is_full && at >= 3 {
                let cut = world.partition(&[store, slow], sim::Blocks::Both);
                assert!(world.publish(slow, &topic(0), b"on one disk").is_err());
                world.heal(cut);
            }
            world.power_cut(store);
            if is_full {
                world.log_mut(store).max_bytes = 10_000;
            }
        }
        keepers.iter().for_each(|&store| world.start(store));
        world.run_for(60 * SECOND);
    }
    let report = world.status(keepers[1]).store.unwrap().replica;
    assert!(report.not_ready.is_some(), "it has caught up");
    let (rest, is_over) = read_on(&mut world, reader, &mut cursor, 50);
    assert!(is_over && sent.iter().all(|id| read.contains(id) || rest.contains(id)), "it is stuck");
}
