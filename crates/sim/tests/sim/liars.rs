//! No one keeper's lies make a reader miss a message, and guarding against them costs no repeats.

use std::time::Duration;

use base::{MessageId, Set};
use clap::ValueEnum;
use mesh::{Call, Command, Cursor, Input, Reply, Start};
use sim::{Lie, Node, World};

use crate::{SECOND, ids, lossy, topic};

/// A network whose first topic's root tells `lie`, with a reader and two writers. The first
/// writer's clock is a minute fast, so all that the second sends is late.
fn among(stores: usize, seed: u64, lie: Option<Lie>) -> (World, Node, [Node; 2]) {
    let (mut world, id) = (World::new(lossy(seed, stores, 3)), topic(0).id());
    let root = world.setup(Node(0)).directory.group(id.prefix()).keepers[usize::from(id.0[15]) % 3];
    lie.into_iter().for_each(|lie| world.set_build(world.node(root).unwrap(), lie.build()));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let [reader, fast, writer] = world.relays().try_into().unwrap();
    world.set_clock(fast, 60_000);
    (world, reader, [fast, writer])
}

fn as_text(cursor: &Cursor) -> Cursor {
    Cursor::decode(&cursor.encode(), topic(0).id()).unwrap()
}

/// All that follows `cursor`, which moves to the end.
fn read_on(world: &mut World, node: Node, cursor: &mut Cursor, limit: usize) -> Vec<MessageId> {
    let mut read = Vec::new();
    for _ in 0..200 {
        let page = world.page(node, &topic(0), Start::After(as_text(cursor)), limit).unwrap();
        read.extend(ids(&page.messages));
        *cursor = page.newer;
        if !page.more {
            return read;
        }
    }
    panic!("the pages never end");
}

fn hang_up(world: &mut World, node: Node, call: Call) {
    world.inject(node, world.now(), Input::Command { call, command: Command::Unsubscribe });
}

#[test]
fn each_cursor_of_a_stream_leads_to_what_its_root_has_left_out() {
    for (stores, lie) in
        [(5, Lie::Hides), (3, Lie::Hides), (5, Lie::HidesWitness), (5, Lie::HidesAhead)]
    {
        let (mut world, reader, [_, writer]) = among(stores, 6, Some(lie));
        // The last of so many is checked too rarely for that to help.
        let streams = (0..20).rev().map(|n| world.subscribe(reader, &topic(n), None).unwrap());
        let stream = streams.last().unwrap();
        let (mut sent, mut heard) = (Vec::new(), Set::default());
        // A busy topic's root polls both spares.
        for round in 0..50 {
            sent.extend((0..70).map(|_| world.send(writer, &topic(0), b"chat").1));
            world.run_for(SECOND);
            let events = world.events(stream);
            heard.extend(events.iter().map(|event| event.message.key.id));
            let Some(event) = events.last().filter(|_| round % 7 == 0) else { continue };
            let ahead: Set<_> =
                read_on(&mut world, writer, &mut event.cursor.clone(), 500).into_iter().collect();
            let missed = sent.iter().filter(|id| !heard.contains(*id) && !ahead.contains(*id));
            assert_eq!(missed.count(), 0, "{lie:?} among {stores}, in round {round}");
        }
        assert!(sent[..70].iter().all(|id| heard.contains(id)), "{lie:?} among {stores}");
    }
}

#[test]
fn a_keeper_cannot_say_that_a_reader_has_had_a_late_message() {
    for stores in [3, 4, 5] {
        let (mut world, reader, [fast, writer]) = among(stores, 1, Some(Lie::Hides));
        world.publish(fast, &topic(0), b"first").unwrap();
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        for _ in 0..20 {
            let (late, _) = world.publish(writer, &topic(0), b"late").unwrap();
            assert!(read_on(&mut world, reader, &mut cursor, 50).contains(&late), "of {stores}");
        }
    }
}

#[test]
fn no_lie_holds_up_a_resume() {
    for (&lie, is_late) in Lie::value_variants().iter().flat_map(|it| [(it, false), (it, true)]) {
        let took = resume_beside(2, lie, is_late);
        // The next test has that one's time.
        let is_open = matches!(lie, Lie::HidesWitness) && is_late;
        assert!(took < if is_open { 8 } else { 6 } * SECOND, "{lie:?}, {is_late}: {took:?}");
    }
}

#[test]
#[should_panic(expected = "the pages take")]
fn a_root_that_hides_a_witness_slows_no_resume_behind_a_fast_clock() {
    for seed in 2..10 {
        let took = resume_beside(seed, Lie::HidesWitness, true);
        assert!(took < 6 * SECOND, "the pages take {took:?}");
    }
}

/// Pages and a stream must both give 3,000 unread messages. Returns how long the pages took.
fn resume_beside(seed: u64, lie: Lie, is_late: bool) -> Duration {
    let (mut world, reader, [fast, writer]) = among(5, seed, Some(lie));
    world.publish(if is_late { fast } else { writer }, &topic(0), b"first").unwrap();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    while Lie::hides(world.publish(writer, &topic(0), b"heard").unwrap().0) {}
    world.run_for(5 * SECOND);
    let cursor = world.events(stream).pop().unwrap().cursor;
    hang_up(&mut world, reader, stream);
    let mut unread = Set::default();
    for _ in 0..120 {
        unread.extend((0..25).map(|_| world.send(writer, &topic(0), &[0; 250]).1));
        world.run_for(SECOND / 20);
    }
    world.run_for(2 * SECOND);
    world.replies();

    let began = world.now();
    let paged: Set<_> = read_on(&mut world, reader, &mut cursor.clone(), 500).into_iter().collect();
    let took = world.now() - began;
    assert!(unread.is_subset(&paged), "{lie:?}, {is_late}");

    world.run_for(10 * SECOND);
    let stream = world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
    world.run_for(4 * SECOND);
    world.events(stream).iter().for_each(|it| _ = unread.swap_remove(&it.message.key.id));
    assert_eq!(unread.len(), 0, "{lie:?}, {is_late}");
    let live = publish_one(&mut world, writer, false);
    assert!(comes(&mut world, stream, live, SECOND), "{lie:?}, {is_late}");
    // A message that the root hides holds up its sender's next.
    let [_, next] = [true, false].map(|is_hidden| publish_one(&mut world, writer, is_hidden));
    assert!(comes(&mut world, stream, next, 10 * SECOND), "{lie:?}, {is_late}");
    took
}

/// Publishes a message of the kind that a liar hides, or of the other.
fn publish_one(world: &mut World, writer: Node, is_hidden: bool) -> MessageId {
    let sealed = std::iter::repeat_with(|| world.seal(writer, world.now(), &topic(0), b"live"));
    let record = { sealed }.find(|it| Lie::hides(it.id()) == is_hidden).unwrap();
    let call = world.command(writer, Command::Publish(record.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    record.id()
}

fn comes(world: &mut World, stream: Call, id: MessageId, within: Duration) -> bool {
    world.run_for(within);
    world.events(stream).iter().any(|it| it.message.key.id == id)
}

#[test]
#[should_panic(expected = "it is held up")]
fn a_root_that_hides_a_message_does_not_delay_its_senders_next() {
    let (mut world, reader, [_, writer]) = among(5, 2, Some(Lie::Hides));
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    for _ in 0..10 {
        let [_, next] = [true, false].map(|is_hidden| publish_one(&mut world, writer, is_hidden));
        assert!(comes(&mut world, stream, next, SECOND), "it is held up");
    }
}

/// The witnesses have yet to confirm up to 10 s of a slow topic, and hundreds of a fast one's messages.
#[test]
fn with_honest_keepers_a_resume_repeats_nothing() {
    let slow = (0..8).map(|seed| (seed, 5, 1, 50));
    for (seed, stores, burst, limit) in
        slow.chain([(4, 5, 100, 50), (4, 5, 100, 500), (4, 5, 200, 500), (4, 3, 10, 5)])
    {
        let (mut world, reader, [_, writer]) = among(stores, seed, None);
        let call = world.command(reader, Command::Subscribe { topic: topic(0), after: None });
        let Reply::Subscribed(Ok(_)) = world.wait(call) else { panic!("refused") };
        let (mut unheard, mut other) = (Set::default(), None);
        for round in 0..30 {
            unheard.extend((0..burst).map(|_| world.send(writer, &topic(0), b"chat").1));
            world.run_for(SECOND / 2);
            let events = world.events(call);
            let (event, rest) = events.split_at(events.len().div_ceil(2));
            event.iter().for_each(|it| _ = unheard.swap_remove(&it.message.key.id));
            let ahead =
                read_on(&mut world, writer, &mut event.last().unwrap().cursor.clone(), limit);
            let repeats = ahead.iter().filter(|id| !unheard.contains(*id)).count();
            assert_eq!(repeats, 0, "bursts of {burst} among {stores}, in round {round}");
            rest.iter().for_each(|it| _ = unheard.swap_remove(&it.message.key.id));

            // Nor does one that joined a live stream get what came before it.
            let call = world.command(reader, Command::Subscribe { topic: topic(0), after: None });
            let Reply::Subscribed(Ok(mut cursor)) = world.wait(call) else { panic!("refused") };
            let ahead = read_on(&mut world, writer, &mut cursor, limit);
            assert!(ahead.iter().all(|id| unheard.contains(id)), "{burst}, in round {round}");
            other.replace(call).into_iter().for_each(|it| hang_up(&mut world, reader, it));
        }
    }
}

/// Each page meets messages that have reached only one of its keepers so far.
#[test]
fn with_honest_keepers_a_reader_that_polls_a_busy_topic_gets_few_repeats() {
    let mut settings = lossy(4, 5, 2);
    settings.wires.jitter = SECOND / 50;
    let mut world = World::running(settings);
    let [reader, writer] = world.relays().try_into().unwrap();
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    for ms in (0..20_000).step_by(5) {
        let at = world.now() + SECOND * ms / 1000;
        let command = Command::Publish(world.seal(writer, at, &topic(0), b"chat"));
        let call = Call { session: 1, number: ms.into() };
        world.inject(writer, at, Input::Command { call, command });
    }
    let (end, mut read) = (world.now() + 21 * SECOND, Vec::new());
    while world.now() < end {
        read.extend(read_on(&mut world, reader, &mut cursor, 50));
        world.run_for(SECOND / 10);
    }
    assert_eq!(read.iter().collect::<Set<_>>().len(), 4000);
    assert!(read.len() <= 4004, "{} repeats", read.len() - 4000);
}
