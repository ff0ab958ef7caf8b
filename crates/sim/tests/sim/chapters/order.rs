//! A stream keeps the order of a sender whose messages lie in several parts of a topic.

use std::sync::Arc;

use base::{Key, Map, MessageId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Call, Core, Frame, Machine, Output, Setup};
use sim::{Blocks, Node, Settings, World};

use super::backlogs::chapters;
use super::{Busy, small_chapters};
use crate::{SECOND, topic};

/// Each relay publishes as soon as its `last` message is acknowledged.
fn talk(busy: &mut Busy, last: &mut Map<Node, Call>, seconds: u32) {
    for _ in 0..seconds * 200 {
        for node in busy.world.relays() {
            if last.get(&node).is_none_or(|call| !busy.open.contains_key(call)) {
                let record = busy.world.seal(node, busy.world.now(), &topic(0), &[7; 100]);
                busy.send(node, record);
                last.extend(busy.open.last().map(|(call, _)| (node, *call)));
            }
        }
        busy.run_for(SECOND / 200);
    }
}

/// The pairs of one sender's messages that a stream has given in the wrong order.
fn swaps(busy: &Busy, stream: Call) -> impl Iterator<Item = [Key; 2]> {
    let (given, mut last) = (busy.events[&stream].iter().map(|it| &it.message), Map::default());
    let pairs = given.filter_map(move |it| Some([last.insert(it.origin, it.key)?, it.key]));
    pairs.filter(|[first, second]| first > second)
}

#[test]
fn streams_keep_the_order_of_a_sender_that_goes_on_in_another_part_of_the_topic() {
    let swapped = |seed| {
        let (mut busy, mut last) = (Busy::new(small_chapters(seed)), Map::default());
        let readers = busy.world.stores();
        let subscribe = |&node| busy.world.subscribe(node, &topic(0), None).unwrap();
        let streams: Vec<_> = readers.iter().map(subscribe).collect();
        talk(&mut busy, &mut last, 40);
        busy.run_for(10 * SECOND);
        assert!(busy.refused == 0 && busy.share_at_home() < 0.5);
        streams.iter().for_each(|&it| assert_eq!(busy.streamed(it), busy.expected()));
        streams.iter().flat_map(|&it| swaps(&busy, it)).count()
    };
    assert_eq!([0, 1, 2].map(swapped), [0; 3]);
}

#[test]
fn predecessors_that_do_not_exist_cost_a_read_and_hide_nothing() {
    let mut busy = Busy::new(small_chapters(3));
    let [reader, first, second, ..] = busy.world.stores()[..] else { unreachable!() };
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(20, 20, 300);
    // Its clock fits no chapter, so its node sends each record home. It has forgotten its last.
    let late = [first, second].map(|liar| {
        busy.world.set_clock(liar, 120_000);
        busy.run_for(61 * SECOND);
        let record = busy.world.seal(liar, busy.world.now(), &topic(0), b"m");
        let never_sent = Key { id: MessageId([1; 16]), ..record.key() };
        busy.send(liar, record.after(never_sent).unwrap());
        [1, 1].map(|seconds| {
            busy.run_for(seconds * SECOND);
            busy.acknowledged.len() - busy.events[&stream].len()
        })
    });
    assert_eq!((late, busy.refused), ([[1, 0]; 2], 0));
}

/// Spreads no abilities, and so passes for a store of release 0.4.0.
struct Modest;

impl Filter for Modest {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(output, Output::Send { frame: Frame::Gossip(_), .. }) {
            pass.outward(output);
        }
    }
}

/// A keeper of release 0.4.0 carries it with no envelope. The reader has missed the chapter.
#[test]
fn a_message_that_is_carried_home_bare_does_not_overtake_its_senders_last_in_the_chapter() {
    let mut world = World::new(Settings { stores: 30, ..small_chapters(41) });
    let stores: Vec<_> = world.stores().into_iter().map(|it| world.setup(it).clone()).collect();
    let listed = stores
        .iter()
        .map(|it| (&*it.identity, it.credential.clone().unwrap(), it.address.unwrap()));
    let directory = membership::mint::provision(&stores[0].charter, listed);
    let undeclared = move |setup, now| -> Box<dyn Machine> {
        Box::new(Core::new(Setup { directory: directory.clone(), ..setup }, now))
    };
    world.nodes().for_each(|node| world.set_build(node, Arc::new(undeclared.clone())));
    let modest = move |setup, now| filter(undeclared(setup, now), Modest);
    world.set_build(world.stores()[0], Arc::new(modest));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let mut busy = Busy::of(world);
    let [reader, writer, ..] = busy.world.relays()[..] else { unreachable!() };
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(20, 20, 300);
    assert!(!chapters(&mut busy.world, writer).is_empty());
    busy.run_for(SECOND);
    busy.events.clear();
    let cut = busy.world.partition(&[reader], Blocks::Both);
    let sent = [(); 2].map(|()| {
        let record = busy.world.seal(writer, busy.world.now(), &topic(0), b"m");
        busy.send(writer, record.clone());
        busy.run_for(SECOND);
        record
    });
    busy.run_for(20 * SECOND);
    let holds = |busy: &mut Busy, node| busy.world.disk(node).messages().contains(&sent[0].id());
    let holders: Vec<_> =
        busy.world.stores().into_iter().filter(|it| holds(&mut busy, *it)).collect();
    holders.iter().for_each(|it| busy.world.pause(*it));
    // Its node then knows of no chapter and no earlier message, and so sends it home bare.
    busy.world.stop(writer);
    busy.world.start(writer);
    busy.run_for(61 * SECOND);
    busy.send(writer, sent[1].clone());
    busy.run_for(SECOND);
    busy.world.heal(cut);
    busy.run_for(20 * SECOND);
    holders.iter().for_each(|it| busy.world.resume(*it));
    busy.run_for(30 * SECOND);
    let given: Vec<_> = busy.events[&stream].iter().map(|it| it.message.key).collect();
    assert_eq!(given, sent.map(|it| it.key()));
}
