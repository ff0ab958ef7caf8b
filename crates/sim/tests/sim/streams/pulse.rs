//! A crowd's root keeps time for it. So a silent source is left, and a held message costs no read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use base::{MessageId, Now, Predecessor, Standing};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Item, Upstream};
use mesh::{Call, Command, Core, Frame, Input, Output, Reply};
use sim::{Node, Settings, World};

use crate::{SECOND, topic};

const STORES: usize = 12;

#[derive(Default)]
struct Tap {
    /// Its links stay alive, and bring no stream's items.
    is_mute: AtomicBool,
    /// Those that it has sent, and those that it has had.
    batches: AtomicUsize,
    heard: AtomicUsize,
    moves: AtomicUsize,
    reads: AtomicUsize,
}

struct Tapped(Arc<Tap>);

impl Filter for Tapped {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Item { item: Item::Batch(_), .. }, .. } = input {
            self.0.heard.fetch_add(1, Relaxed);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let Output::Send { frame, .. } = &output else { return pass.outward(output) };
        match frame {
            Frame::Item { .. } if self.0.is_mute.load(Relaxed) => return,
            Frame::Item { item: Item::Batch(_), .. } => _ = self.0.batches.fetch_add(1, Relaxed),
            Frame::Subscribe { from: Upstream::Witness { .. }, .. } => {}
            Frame::Subscribe { .. } => _ = self.0.moves.fetch_add(1, Relaxed),
            Frame::Request(it) if it.work.is_read() => _ = self.0.reads.fetch_add(1, Relaxed),
            _ => {}
        }
        pass.outward(output);
    }
}

/// Sixty subscribers of one topic, some of them below spreaders, and a writer.
struct Crowd {
    world: World,
    taps: Vec<Arc<Tap>>,
    writer: Node,
    streams: Vec<Call>,
}

impl Crowd {
    fn new() -> Self {
        let mut world = World::new(Settings { stores: STORES, relays: 61, ..Settings::default() });
        let taps: Vec<Arc<Tap>> = world.nodes().map(|_| Arc::default()).collect();
        for (node, tap) in world.nodes().zip(taps.clone()) {
            let build =
                move |setup, now| filter(Box::new(Core::new(setup, now)), Tapped(tap.clone()));
            world.set_build(node, Arc::new(build));
            world.start(node);
        }
        world.settle(60 * SECOND).unwrap();
        let [writer, ref readers @ ..] = world.relays()[..] else { unreachable!() };
        let subscribe = |it: &Node| world.subscribe(*it, &topic(0), None).unwrap();
        let streams = readers.iter().map(subscribe).collect();
        world.run_for(20 * SECOND);
        let mut crowd = Self { world, taps, writer, streams };
        crowd.talk(50);
        crowd
    }

    /// Ten a second.
    fn talk(&mut self, messages: usize) -> Vec<MessageId> {
        let mut say = || {
            let (_, id) = self.world.send(self.writer, &topic(0), b"chat");
            self.world.run_for(SECOND / 10);
            id
        };
        (0..messages).map(|_| say()).collect()
    }

    /// How many there have been since the last time.
    fn take(&self, count: fn(&Tap) -> &AtomicUsize) -> usize {
        self.taps.iter().map(|it| count(it).swap(0, Relaxed)).sum()
    }

    /// How many streams lack that message, of those that have come since the last time.
    fn lacking(&mut self, id: MessageId) -> usize {
        let has = |it: &&Call| self.world.events(**it).iter().any(|it| it.message.key.id == id);
        self.streams.len() - self.streams.iter().filter(has).count()
    }
}

#[test]
fn a_crowd_leaves_any_store_that_falls_silent_within_five_seconds() {
    let taps = Crowd::new().taps;
    let feeders: Vec<_> = (0..STORES).filter(|it| taps[*it].batches.load(Relaxed) > 50).collect();
    assert!(feeders.len() > 3, "no spreader has sinks");
    for store in feeders {
        let mut crowd = Crowd::new();
        crowd.taps[store].is_mute.store(true, Relaxed);
        let first = crowd.talk(50)[0];
        assert_eq!(crowd.lacking(first), 0, "they stay below store {store}");
        let later = crowd.talk(100)[94];
        assert_eq!(crowd.lacking(later), 0, "they are sent back to store {store}");
    }
}

#[test]
fn the_end_of_a_talk_costs_each_subscriber_one_batch_and_no_move() {
    let mut crowd = Crowd::new();
    for _ in 0..3 {
        crowd.talk(50);
        crowd.world.run_for(SECOND / 2);
        crowd.take(|it| &it.heard);
        crowd.take(|it| &it.moves);
        crowd.world.run_for(20 * SECOND);
        assert!(crowd.taps[STORES + 1..].iter().all(|it| it.heard.load(Relaxed) == 1));
        assert_eq!(crowd.take(|it| &it.moves), 0);
    }
}

/// As after a restart, after a predecessor that is not found, and beside a publish that then fails.
#[test]
fn a_crowd_reads_nothing_for_a_held_message_and_is_not_interrupted() {
    let (mut crowd, never_sent) = (Crowd::new(), Some(MessageId([1; 16])));
    let cases = [
        (None, Standing::Answered(2 * SECOND), SECOND / 2),
        (never_sent, Standing::Answered(SECOND / 10), 2 * SECOND),
        (never_sent, Standing::Open(3600 * SECOND), 10 * SECOND),
    ];
    for (id, standing, wait) in cases {
        let Crowd { world, writer, .. } = &mut crowd;
        world.run_for(3 * SECOND);
        let record = world.seal(*writer, world.now(), &topic(0), b"held");
        let named = record.after(Predecessor::new(id, standing).into()).unwrap();
        let call = Call { session: world.now().0 << Call::USER_SHIFT, number: 0 };
        let (node, now) = (*writer, world.now());
        world.inject(node, now, Input::Command { call, command: Command::Publish(named) });
        world.replies();
        crowd.take(|it| &it.reads);
        crowd.world.run_for(wait);
        let replies = crowd.world.replies().into_iter().filter(|it| it.call != call);
        let are_events: Vec<_> = replies.map(|it| matches!(it.reply, Reply::Event(_))).collect();
        assert_eq!(are_events, [true; 60], "{standing:?}");
        // Each stream makes a routine read of up to five keepers in a minute.
        let reads = crowd.take(|it| &it.reads) as u64;
        assert!(reads <= 5 + 15 * wait.as_secs(), "{reads} requests for {standing:?}");
    }
}
