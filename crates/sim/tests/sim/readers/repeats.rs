//! What a forward cursor gives twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, Map, MessageId, Now, Set};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Cursor, Frame, Input, Reply, Start};
use sim::{Lie, Node, Settings, World};

use super::{five, keepers, start_all};
use crate::{SECOND, ids, lossy, topic};

struct Poller {
    node: Node,
    cursor: Cursor,
    sent: Map<MessageId, Instant>,
    read: Set<MessageId>,
    /// How long after its sending each repeat came.
    repeats: Vec<Duration>,
}

impl Poller {
    fn new(world: &mut World, node: Node) -> Self {
        let cursor = world.page(node, &topic(0), Start::Latest, 1).unwrap().newer;
        let (sent, read, repeats) = Default::default();
        Self { node, cursor, sent, read, repeats }
    }

    /// The `writers` take turns, and each publish races a page.
    fn follow(&mut self, world: &mut World, writers: &[Node], span: Duration) {
        let end = world.now() + span;
        while world.now() < end {
            let (_, id) = world.send(writers[self.sent.len() % writers.len()], &topic(0), b"chat");
            self.sent.insert(id, world.now());
            self.poll(world);
            world.run_for(SECOND / 5);
        }
        world.run_for(5 * SECOND);
        self.poll(world);
        assert_eq!(self.read.len(), self.sent.len());
    }

    fn poll(&mut self, world: &mut World) {
        let start = Start::After(self.cursor.clone());
        let page = world.page(self.node, &topic(0), start, mesh::MAX_PAGE).unwrap();
        self.cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
        let repeats = ids(&page.messages).into_iter().filter(|id| !self.read.insert(*id));
        self.repeats.extend(repeats.map(|id| world.now() - self.sent[&id]));
    }
}

#[test]
fn a_cursor_repeats_nothing_beside_a_writer_whose_clock_is_minutes_off() {
    for (seed, ahead_ms) in (0..4).zip([-240_000, 180_000].into_iter().cycle()) {
        let (mut world, _, relays) = five(seed, None);
        world.set_clock(relays[1], ahead_ms);
        let mut poller = Poller::new(&mut world, relays[0]);
        poller.follow(&mut world, &relays, 60 * SECOND);
        assert_eq!(poller.repeats.len(), 0, "repeats beside a clock {ahead_ms} ms ahead");
    }
}

#[test]
fn a_cursor_repeats_no_old_message_when_a_keeper_returns_after_minutes() {
    for (seed, end) in (0..4).zip([World::kill, World::stop].into_iter().cycle()) {
        let mut world = World::running(lossy(seed, 5, 2));
        let ([home, ..], relays) = (keepers(&world), world.relays());
        let mut poller = Poller::new(&mut world, relays[0]);
        poller.follow(&mut world, &relays, 30 * SECOND);
        end(&mut world, home);
        poller.follow(&mut world, &relays, 160 * SECOND);
        world.start(home);
        poller.follow(&mut world, &relays, 30 * SECOND);
        // Clients remember a busy topic's ids for no longer.
        let old = poller.repeats.iter().filter(|age| **age >= 60 * SECOND).count();
        assert_eq!(old, 0, "repeats of messages over a minute old, in seed {seed}");
    }
}

/// Once it is set, the log's answers wait for an input that comes a fifth of a second later.
struct SlowLog(Arc<AtomicBool>, Vec<(Instant, Input)>);

impl Filter for SlowLog {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.1.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match input {
            Input::Answered { .. } if self.0.load(Relaxed) => {
                self.1.push((now.instant + SECOND / 5, input))
            }
            _ => pass.inward(input),
        }
    }
}

/// Only the keepers that have reported to the stream can say that it has had its last messages.
#[test]
fn a_streams_cursor_repeats_nothing_though_one_keeper_is_dead_and_another_is_slow() {
    let mut repeats = Vec::new();
    for (seed, (dead, slow)) in
        (0..).zip((0..3).flat_map(|it| (1..5).map(move |by| (it, (it + by) % 5))))
    {
        let mut world = World::new(Settings { seed, stores: 5, relays: 2, ..Settings::default() });
        let (keepers, relays, is_slow) = (keepers(&world), world.relays(), Arc::default());
        let shared = Arc::clone(&is_slow);
        let log = move || SlowLog(Arc::clone(&shared), Vec::new());
        let build = move |it, now| filter(Box::new(Core::new(it, now)), log());
        world.set_build(keepers[slow], Arc::new(build));
        start_all(&mut world);
        let stream = world.subscribe(relays[0], &topic(0), None).unwrap();
        for second in 0..34 {
            (second == 22).then(|| world.power_cut(keepers[dead]));
            world.send(relays[1], &topic(0), b"chat");
            world.run_for(SECOND);
        }
        is_slow.store(true, Relaxed);
        let after = Start::After(world.events(stream).pop().unwrap().cursor);
        repeats.push(world.page(relays[1], &topic(0), after, 50).unwrap().messages.len());
    }
    assert_eq!(repeats, [0; 12]);
}

/// The liar dates the retry just before its own mark, as if it were the try that the cursor has passed.
#[test]
fn no_one_keeper_passes_a_retry_off_as_a_repeat_of_a_cursors_own_message() {
    let (mut world, _, [reader, writer]) = five(0, Some(Lie::Hides));
    let mut sealed = std::iter::repeat_with(|| world.seal(writer, world.now(), &topic(0), b"m"));
    let record = sealed.find(|it| Lie::hides(it.id())).unwrap();
    let publish = |world: &mut World| {
        let call = world.command(writer, Command::Publish(record.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    };
    publish(&mut world);
    world.run_for(30 * SECOND);
    let after = Start::After(world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer);
    publish(&mut world);
    assert_eq!(ids(&world.page(reader, &topic(0), after, 9).unwrap().messages), [record.id()]);
}

/// A stream's first cursor says when it lacked nothing: by its source's word, as far as its own clock agrees.
#[test]
fn a_witness_whose_marks_lie_ahead_hides_no_expiry_from_a_reader_whose_clock_is_fast() {
    let mut world =
        World::new(Settings { stores: 5, retention: 30 * SECOND, ..Settings::default() });
    let (keepers, reader) = (keepers(&world), world.relays()[0]);
    world.set_build(keepers[4], Lie::HidesAhead.build());
    start_all(&mut world);
    world.run_for(60 * SECOND);
    world.set_clock(reader, 300_000);
    let call = world.command(reader, Command::Subscribe { topic: topic(0), after: None });
    let Reply::Subscribed(Ok(cursor)) = world.wait(call) else { panic!("it is refused") };
    world.publish(keepers[0], &topic(0), b"missed").unwrap();
    world.run_for(90 * SECOND);
    assert!(world.page(reader, &topic(0), Start::After(*cursor), 9).unwrap().expired);
}

/// While it is set, requests to store wait as in a long queue.
pub struct Queueing(pub Arc<AtomicBool>, pub Vec<Input>);

impl Filter for Queueing {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_store =
            matches!(&input, Input::Frame { frame: Frame::Request(it), .. } if !it.work.is_read());
        if !self.0.load(Relaxed) {
            self.1.drain(..).for_each(|it| pass.inward(it));
        } else if is_store {
            return self.1.push(input);
        }
        pass.inward(input);
    }
}

/// Each failed try reaches the keepers seconds after it has failed, and the readers begin just after the last.
#[test]
fn readers_get_a_retry_that_comes_just_after_the_try_that_failed() {
    for (failures, is_last) in [(1, false), (1, true), (2, false)] {
        let mut world = World::new(Settings { stores: 5, relays: 2, ..Settings::default() });
        let ([reader, writer], is_slow) =
            (world.relays().try_into().unwrap(), Arc::<AtomicBool>::default());
        for store in world.stores() {
            let shared = is_slow.clone();
            let queue = move || Queueing(shared.clone(), Vec::new());
            world.set_build(
                store,
                Arc::new(move |it, now| filter(Box::new(Core::new(it, now)), queue())),
            );
        }
        start_all(&mut world);
        let record = world.seal(writer, world.now(), &topic(0), b"retried");
        (!is_last).then(|| world.publish(reader, &topic(0), b"later").unwrap());
        let publish = |world: &mut World| {
            let call = world.command(writer, Command::Publish(record.clone()));
            matches!(world.wait(call), Reply::Published(Ok(_)))
        };
        for _ in 0..failures {
            world.run_for(10 * SECOND);
            is_slow.store(true, Relaxed);
            assert!(!publish(&mut world));
            world.run_for(2 * SECOND);
            is_slow.store(false, Relaxed);
        }
        world.run_for(SECOND);
        let page = world.page(reader, &topic(0), Start::Latest, 9).unwrap();
        assert!(ids(&page.messages).contains(&record.id()), "the failed try has not come");
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        assert!(publish(&mut world));
        world.run_for(5 * SECOND);
        let paged = world.page(reader, &topic(0), Start::After(page.newer), 9).unwrap().messages;
        let streamed: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_eq!([ids(&paged), streamed], [[record.id()]; 2], "after {failures} failures");
    }
}
