//! One keeper hides messages, and the others that hold them are out of reach.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::{Now, Set};
use lab::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Core, Frame, Input, Start};
use sim::{Disk, Lie, Node, Settings, World};
use store::Answer;

use super::{assert_none, five, keepers, publish, publish_one, read_on, start_all};
use crate::{SECOND, ids, topic};

/// Loses the writes that a store is sent, while it is told to.
struct Lossy(Arc<AtomicBool>);

impl Filter for Lossy {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_write = matches!(
            input,
            Input::Frame { frame: Frame::Request(Request { work: Work::Store(_), .. }), .. }
        );
        if !(is_write && self.0.load(Relaxed)) {
            pass.inward(input);
        }
    }
}

/// All five keepers are up, and two honest ones hold the message.
#[test]
fn a_page_has_a_message_whose_only_home_is_a_liar() {
    let has_it = |seed, lies: bool| {
        let mut world = World::new(Settings { seed, ..Settings::default() });
        let ([liar, homes @ .., _, _], losing) = (keepers(&world), Arc::<AtomicBool>::default());
        if lies {
            world.set_build(liar, Lie::Hides.build());
        }
        for home in homes {
            let losing = losing.clone();
            let build = move |it, now| filter(Box::new(Core::new(it, now)), Lossy(losing.clone()));
            world.set_build(home, Arc::new(build));
        }
        start_all(&mut world);
        world.run_for(10 * SECOND);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        losing.store(true, Relaxed);
        let id = publish_one(&mut world, writer, true);
        ids(&world.page(reader, &topic(0), Start::Latest, 50).unwrap().messages).contains(&id)
    };
    let of = |lies| (0..8).map(|seed| has_it(seed, lies)).collect::<Vec<_>>();
    assert_eq!([of(false), of(true)], [[true; 8]; 2]);
}

/// No read can find it while both honest holders are down. But a cursor need not pass it for good.
#[test]
fn a_cursor_gets_what_a_liar_hid_once_the_other_homes_are_back() {
    let has_it = |seed, lies: bool| {
        let mut world = World::new(Settings { seed, ..Settings::default() });
        let [liar, homes @ .., _, _] = keepers(&world);
        if lies {
            world.set_build(liar, Lie::Hides.build());
        }
        start_all(&mut world);
        world.run_for(10 * SECOND);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let id = publish_one(&mut world, writer, true);
        publish_one(&mut world, writer, false);
        world.run_for(20 * SECOND);
        homes.iter().for_each(|&home| world.kill(home));
        let mut read = read_on(&mut world, reader, &mut cursor, 100).0;
        homes.iter().for_each(|&home| world.start(home));
        world.run_for(60 * SECOND);
        read.extend(read_on(&mut world, reader, &mut cursor, 100).0);
        read.contains(&id)
    };
    let of = |lies| (0..8).map(|seed| has_it(seed, lies)).collect::<Vec<_>>();
    assert_eq!([of(false), of(true)], [[true; 8]; 2]);
}

/// Three of four, and two of three, meet every write in two keepers.
#[test]
fn in_a_small_group_a_liar_hides_nothing_while_another_keeper_is_down() {
    for (stores, liar, down) in
        [3, 4].into_iter().flat_map(|n| (0..n * n).map(move |it| (n, it / n, it % n)))
    {
        let mut world = World::new(Settings { stores, ..Settings::default() });
        world.set_build(Node(liar as u32), Lie::Hides.build());
        start_all(&mut world);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        let id = publish_one(&mut world, writer, true);
        world.kill(Node(down as u32));
        let page = world.page(reader, &topic(0), Start::Latest, 50).unwrap();
        assert_eq!(ids(&page.messages), [id], "{liar} lies and {down} is down, of {stores}");
    }
}

#[test]
fn a_page_beside_a_liar_is_whole_or_refused_while_the_other_homes_are_down() {
    assert_none("messages that a complete page lacks", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let sent = publish(&mut world, writer, 30);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let page = world.page(reader, &topic(0), Start::Latest, 50);
        page.ok().filter(|it| it.complete).map_or(0, |it| sent.len() - it.messages.len())
    });
}

#[test]
fn a_page_beside_a_liar_is_whole_or_refused_while_the_other_homes_are_full() {
    assert_none("messages that a complete page lacks", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        keepers[1..3].iter().for_each(|&home| world.disk(home).log.set_capacity(Some(0)));
        let sent = publish(&mut world, writer, 30);
        world.run_for(120 * SECOND);
        let page = world.page(reader, &topic(0), Start::Latest, 50);
        page.ok().filter(|it| it.complete).map_or(0, |it| sent.len() - it.messages.len())
    });
}

#[test]
fn a_cursor_that_has_read_beside_a_liar_gets_the_rest_once_the_other_homes_are_back() {
    assert_none("messages that a cursor never gives", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let sent = publish(&mut world, writer, 30);
        world.run_for(20 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let mut read = read_on(&mut world, reader, &mut cursor, 10).0;
        keepers[1..3].iter().for_each(|&home| world.start(home));
        for _ in 0..10 {
            world.run_for(10 * SECOND);
            read.extend(read_on(&mut world, reader, &mut cursor, 10).0);
        }
        sent.iter().filter(|id| !read.contains(*id)).count()
    });
}

#[test]
fn a_stream_that_resumes_beside_a_liar_gets_the_rest_once_the_other_homes_are_back() {
    assert_none("messages that a stream never gives", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let sent = publish(&mut world, writer, 30);
        world.run_for(20 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let early = world.subscribe(reader, &topic(0), Some(cursor.clone()));
        world.run_for(5 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.start(home));
        world.run_for(20 * SECOND);
        let stream = early.or_else(|_| world.subscribe(reader, &topic(0), Some(cursor))).unwrap();
        // Longer than the 20 minutes by which a dishonest source may delay a message.
        world.run_for(1500 * SECOND);
        let heard: Set<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        sent.iter().filter(|id| !heard.contains(*id)).count()
    });
}

/// Tells its fellows that it holds nothing.
struct Bare;

impl Filter for Bare {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { result: Ok(Answer::Buckets(buckets)), .. } = &mut input {
            buckets.clear();
        }
        pass.inward(input);
    }
}

/// The most messages that a complete page lacks, after the second home has lost its disk while the
/// third is down.
fn lacks_beside_a_lost_disk(world: &mut World) -> usize {
    let ([_, emptied, down, ..], relays) = (keepers(world), world.relays());
    let sent = publish(world, relays[0], 30);
    [emptied, down].into_iter().for_each(|home| world.kill(home));
    world.swap_disk(emptied, Disk::default());
    world.start(emptied);
    let mut lacks = |_| {
        world.run_for(SECOND / 2);
        let page = world.page(relays[1], &topic(0), Start::Latest, 50);
        page.ok().map(|it| sent.len() - it.messages.len())
    };
    (0..40).filter_map(&mut lacks).max().expect("some page is served")
}

/// A store on an empty disk answers no read until it has its messages again.
#[test]
fn a_liar_beside_a_lost_disk_hides_nothing_while_the_third_home_is_down() {
    assert_none("messages that some complete page lacks", Lie::Hides, |seed, lie| {
        lacks_beside_a_lost_disk(&mut five(seed, lie).0)
    });
}

/// The emptied home catches up from a majority, which is the liar and the two spares.
#[test]
#[should_panic(expected = "messages that some complete page lacks")]
fn one_that_lies_to_its_fellows_too_hides_nothing_beside_a_lost_disk() {
    let mut world = World::new(Settings::default());
    let liar = Lie::Hides.build();
    world.set_build(keepers(&world)[0], Arc::new(move |it, now| filter(liar(it, now), Bare)));
    start_all(&mut world);
    assert_eq!(lacks_beside_a_lost_disk(&mut world), 0, "messages that some complete page lacks");
}
