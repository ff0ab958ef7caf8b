//! A stream keeps the order of a sender whose messages lie in several parts of a topic.

use base::{Key, Map, MessageId};
use mesh::Call;
use sim::Node;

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
