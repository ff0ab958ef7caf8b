//! Frames that cost their sender nothing, sent without end, and lies that cost only one.

use base::{Key, Now, Record, Stamp, TopicId, codec};
use checker::adversary::{Filter, Pass};
use mesh::frame::{Batch, Finding, Interest, Item};
use mesh::{Frame, Input, Output, Start};
use sim::{Node, Role, Settings, World};

use crate::{SECOND, filtered, topic};

const MIB: i64 = 1 << 20;

/// Lets a function replace each frame that a node sends with any number of others.
#[derive(Clone, Copy)]
struct Rewrite(fn(Frame) -> Vec<Frame>);

impl Filter for Rewrite {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let Output::Send { link, frame } = output else { return pass.outward(output) };
        self.0(frame).into_iter().for_each(|frame| pass.outward(Output::Send { link, frame }));
    }
}

/// A network whose first `count` stores rewrite their frames, and its one relay.
fn with_stores(count: u32, rewrite: fn(Frame) -> Vec<Frame>) -> (World, Node) {
    let mut world = World::new(Settings { relays: 1, ..Settings::default() });
    (0..count).for_each(|node| world.set_build(Node(node), filtered(move |_| Rewrite(rewrite))));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let relay = world.relays()[0];
    (world, relay)
}

/// The memory that the whole world has gained by the end of `run`.
fn growth(run: impl FnOnce()) -> i64 {
    allocation_counter::measure(run).bytes_current
}

fn large_item(topic: TopicId) -> Item {
    let record = Record::decoy(topic, base::NodeId([1; 32]), Stamp(1), 0, &[0; 60_000]);
    Item::Batch(Batch::free(topic, None, [record]))
}

#[test]
fn frames_before_a_hello_take_little_memory() {
    let mut world = World::running(Settings::default());
    let stranger = world.add(Role::Stranger);
    let rewrite = Rewrite(|frame| match frame {
        Frame::Hello(_) => vec![Frame::Receipts(vec![0; 100_000]); 60],
        _ => Vec::new(),
    });
    world.set_build(stranger, filtered(move |_| rewrite));
    world.start(stranger);
    let grown = growth(|| world.run_for(SECOND * 9 / 10));
    assert!(grown < 4 * MIB, "{grown} bytes");
}

#[test]
fn requests_for_tips_that_are_withdrawn_leave_nothing_behind() {
    let mut world = World::running(Settings { stores: 5, relays: 0, ..Settings::default() });
    world.kill(Node(4));
    (0..4).for_each(|it| {
        (0..10).for_each(|n| _ = world.publish(Node(it), &topic(n), b"a dead link shows"))
    });
    let member = world.add(Role::Relay);
    // Each round withdraws the last one's, since frames may overtake each other.
    #[derive(Default)]
    struct Fickle(Vec<mesh::LinkId>, u64, base::Instant);
    impl Filter for Fickle {
        fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
            if let Input::LinkUp { link, .. } = input {
                self.0.push(link);
            }
            if now.instant >= self.2.max(base::Instant(0) + 10 * SECOND) {
                (self.1, self.2) = (self.1 + 1, now.instant + SECOND / 50);
                let (link, number, feeder) = (self.0[0], self.1, None);
                let interest =
                    Interest { number, feeder, is_direct: false, relayed: false, recalls: false };
                for topic in (0..200).map(|it| TopicId([it; 16])) {
                    let frame = match number % 2 {
                        1 => Frame::Overhear { topic, interest },
                        _ => Frame::Enough { topic, number },
                    };
                    pass.outward(Output::Send { link, frame });
                }
            }
            pass.inward(input);
        }
    }
    world.set_build(member, filtered(|_| Fickle::default()));
    world.start(member);
    world.run_for(10 * SECOND);
    let mut rounds = |count| {
        for _ in 0..count {
            world.status(member);
            world.run_for(SECOND / 50);
        }
    };
    rounds(50);
    let grown = growth(|| rounds(400));
    assert!(grown < MIB / 4, "{grown} bytes");
}

#[test]
fn items_that_wait_for_a_missing_one_take_bounded_memory() {
    let (mut world, relay) = with_stores(1, |frame| match frame {
        Frame::Item { stream, seq: 0, ref item } => {
            let early =
                (2..50).map(|seq| Frame::Item { stream, seq, item: large_item(item.topic()) });
            std::iter::once(frame.clone()).chain(early).collect()
        }
        frame => vec![frame],
    });
    let grown = growth(|| {
        for number in 0..100 {
            world.subscribe(relay, &topic(number), None).unwrap();
        }
        world.run_for(SECOND);
    });
    assert!(grown < 24 * MIB, "{grown} bytes");
}

#[test]
fn a_keeper_that_says_it_has_only_just_caught_up_blocks_no_read() {
    let (mut world, relay) = with_stores(1, |mut frame| {
        if let Frame::Done { reading: Some(reading), .. } = &mut frame {
            let finding: Finding = codec::decode(&reading.body).unwrap();
            reading.body = codec::encode(&Finding { ready_for: 0, ..finding }).into();
        }
        vec![frame]
    });
    for number in 0..20 {
        world.page(relay, &topic(number), Start::Latest, 10).unwrap();
    }
}

#[test]
fn a_stream_that_starts_at_the_end_of_time_does_no_lasting_harm() {
    let (mut world, relay) = with_stores(1, |mut frame| {
        if let Frame::Item { item: Item::Started(start), .. } = &mut frame {
            start.through = Key::MAX;
        }
        vec![frame]
    });
    let streams: Vec<_> =
        (0..10).map(|n| world.subscribe(relay, &topic(n), None).unwrap()).collect();
    world.kill(Node(0));
    world.run_for(2 * mesh::MAX_AHEAD);
    for (number, stream) in streams.into_iter().enumerate() {
        let (id, _) = world.publish(relay, &topic(number), b"live").unwrap();
        // Too soon for it to have been read from history.
        world.run_for(SECOND / 50);
        assert!(world.events(stream).iter().any(|event| event.message.key.id == id));
    }
}
