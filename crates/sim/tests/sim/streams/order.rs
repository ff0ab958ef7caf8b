//! A stream keeps the order of each sender.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, Key, MessageId, Now, Predecessor, Set, Standing};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Call, Command, Core, Cursor, Frame, Input, Notice, Output, Reply, Start};
use sim::{Blocks, Node, Settings, World};

use super::callbacks::keepers;
use crate::{SECOND, ids, lossy, topic};

/// Misses every other publish, and then hears its fellows `late`. It hears no tips.
#[derive(Default)]
struct Deaf {
    late: Duration,
    publishes: u32,
    items: Vec<(Instant, Input)>,
}

impl Filter for Deaf {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.items.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(_), .. }), ..
            } => {
                self.publishes += 1;
                if self.publishes.is_multiple_of(2) {
                    pass.inward(input)
                }
            }
            Input::Frame { frame: Frame::Item { .. } | Frame::Replica(_), .. }
                if self.publishes > 0 =>
            {
                self.items.push((now.instant + self.late, input))
            }
            Input::Frame { frame: Frame::Tip(_), .. } => {}
            _ => pass.inward(input),
        }
    }
}

fn assert_in_order_though_a_spare_is(late: Duration, between: fn(&mut World, Node)) {
    for home in 0..3 {
        let mut world = World::new(Settings::default());
        let build = move |setup, now| {
            filter(Box::new(Core::new(setup, now)), Deaf { late, ..Deaf::default() })
        };
        world.set_build(keepers(&world)[home], Arc::new(build));
        world.set_build(world.relays()[0], Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [reader, writer, _] = world.relays()[..] else { unreachable!() };
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        // A first stream soon reads history once.
        world.run_for(15 * SECOND);
        let sent = [between, |_, _| {}].map(|then| {
            let (id, _) = world.publish(writer, &topic(0), b"next").unwrap();
            then(&mut world, writer);
            // The writer passes the home over for a little less.
            world.run_for(SECOND * 5 / 2);
            id
        });
        world.run_for(late - 3 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_ne!(given, [sent[1], sent[0]], "they are swapped beside home {home}");
        assert_eq!(given, sent, "home {home}");
    }
}

#[test]
fn a_message_does_not_overtake_its_senders_last_that_the_root_has_from_a_spare() {
    assert_in_order_though_a_spare_is(3 * SECOND, |_, _| {});
}

/// The subscriber then reads it from history.
#[test]
fn a_message_does_not_overtake_a_straggler_that_is_later_than_the_root_waits() {
    assert_in_order_though_a_spare_is(6 * SECOND, |_, _| {});
}

#[test]
fn a_message_does_not_overtake_a_straggler_from_before_its_node_was_stopped() {
    assert_in_order_though_a_spare_is(6 * SECOND, |world, writer| {
        world.stop(writer);
        world.start(writer);
    });
}

#[test]
fn a_message_does_not_overtake_a_straggler_from_before_its_node_was_killed() {
    assert_in_order_though_a_spare_is(6 * SECOND, |world, writer| {
        world.kill(writer);
        world.start(writer);
    });
}

#[test]
fn a_message_does_not_overtake_a_straggler_from_before_its_node_lost_its_disk() {
    assert_in_order_though_a_spare_is(6 * SECOND, |world, writer| {
        world.kill(writer);
        world.swap_disk(writer, <_>::default());
        world.start(writer);
    });
}

/// Takes each read a little late.
#[derive(Default)]
struct ReadLate(Vec<(Instant, Input)>);

impl Filter for ReadLate {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.0.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match &input {
            Input::Frame { frame: Frame::Request(it), .. } if it.work.is_read() => {
                self.0.push((now.instant + SECOND / 4, input))
            }
            _ => pass.inward(input),
        }
    }
}

/// Misses long publishes.
struct Narrow;

impl Filter for Narrow {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(it), .. }), ..
            } if it.bytes() > 1000 => {}
            _ => pass.inward(input),
        }
    }
}

/// The homes are read before either message. A spare is read after it has taken the second, in place of a home.
#[test]
fn a_stream_keeps_the_order_of_two_messages_that_come_while_it_reads_history() {
    for (home, wait) in (0..3).cycle().zip(0..24) {
        let mut world = World::new(Settings::default());
        let (keepers, relays) = (keepers(&world), world.relays());
        let late = |setup, now| filter(Box::new(Core::new(setup, now)), ReadLate::default());
        keepers[3..].iter().for_each(|spare| world.set_build(*spare, Arc::new(late)));
        let narrow = |setup, now| filter(Box::new(Core::new(setup, now)), Narrow);
        world.set_build(keepers[home], Arc::new(narrow));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [reader, writer, _] = relays[..] else { unreachable!() };
        world.kill(keepers[4]);
        world.run_for(5 * SECOND);
        let after = Some(world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer);
        let stream = world.command(reader, Command::Subscribe { topic: topic(0), after });
        world.run_for(wait * SECOND / 50);
        let (first, _) = world.publish(writer, &topic(0), b"first").unwrap();
        let (second, _) = world.publish(writer, &topic(0), &[0; 1000]).unwrap();
        world.run_for(30 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_ne!(given, [second, first], "they are swapped");
        assert_eq!(given, [first, second]);
    }
}

/// Each case has its stores and cells, and how many publishes come at once.
fn assert_in_turn(cases: &[(usize, u32, u32)]) {
    for &(stores, cells, burst) in cases {
        let mut world = World::running(Settings { cells: Some(cells), ..lossy(1, stores, 2) });
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let (stream, mut sent) = (world.subscribe(reader, &topic(0), None).unwrap(), Vec::new());
        while sent.len() < 1500 {
            for _ in 0..burst {
                let record = world.seal(writer, world.now(), &topic(0), b"next");
                sent.push(record.key());
                world.command(writer, Command::Publish(record));
                world.run_for(Duration::from_micros(10));
            }
            world.run_for(burst * SECOND / 100);
        }
        world.run_for(5 * SECOND);
        let given: Vec<_> = world.events(stream).iter().map(|it| it.message.key).collect();
        assert!(given == sent, "among {stores} stores, in bursts of {burst}");
    }
}

#[test]
fn publishes_that_wait_their_turn_keep_their_order_under_loss() {
    assert_in_turn(&[(5, 1, 1), (12, 4, 1), (5, 1, 20)]);
}

/// Those that have waited leave as several bundles. One at a time, a fast sender would be refused.
#[test]
fn they_do_so_though_more_wait_than_fit_one_bundle() {
    assert_in_turn(&[(5, 1, 50), (12, 4, 50), (5, 1, 150), (12, 4, 150), (12, 4, 300)]);
}

#[test]
fn lone_publishes_in_their_turn_share_bundles() {
    let mut world = World::running(lossy(1, 3, 1));
    let writer = world.relays()[0];
    let before = world.traffic(writer).frames;
    let calls = Vec::from_iter((0..300).map(|number| {
        let record = world.seal(writer, world.now(), &topic(number), b"next");
        world.command(writer, Command::Publish(record))
    }));
    assert!(calls.into_iter().all(|it| matches!(world.wait(it), Reply::Published(Ok(_)))));
    // Alone, each would take three.
    let frames = world.traffic(writer).frames - before;
    assert!(frames < 450, "{frames}");
}

#[test]
fn a_plain_publish_passes_none_that_wait_and_a_fast_sender_is_not_refused() {
    let wires = sim::Wires { jitter: Duration::ZERO, ..Default::default() };
    let mut world = World::running(Settings { wires, ..Settings::default() });
    let [reader, writer, _] = world.relays()[..] else { unreachable!() };
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let sent = [(); 3].map(|()| {
        let record = world.seal(writer, world.now(), &topic(0), b"next");
        world.command(writer, Command::Publish(record.clone()));
        world.run_for(SECOND / 200);
        record.key()
    });
    world.run_for(SECOND);
    assert!(world.events(stream).iter().map(|it| it.message.key).eq(sent));
    for _ in 0..500 {
        let record = world.seal(writer, world.now(), &topic(0), &[0; 20_000]);
        world.command(writer, Command::Publish(record));
        world.run_for(SECOND / 100);
    }
    world.run_for(10 * SECOND);
    assert_eq!(world.events(stream).len(), 500);
}

#[test]
fn publishes_behind_one_that_is_stuck_are_refused_in_time_and_later_ones_go_on() {
    let mut world = World::running(lossy(1, 5, 1));
    let writer = world.relays()[0];
    let publish = |world: &mut World| {
        let calls = [(); 40].map(|()| {
            let record = world.seal(writer, world.now(), &topic(0), b"next");
            world.command(writer, Command::Publish(record))
        });
        calls.map(|call| matches!(world.wait(call), Reply::Published(Ok(_))))
    };
    let (cut, began) = (world.partition(&[writer], Blocks::Both), world.now());
    assert_eq!(publish(&mut world), [false; 40]);
    assert!(world.now() - began < 9 * SECOND);
    world.heal(cut);
    world.run_for(20 * SECOND);
    assert_eq!(publish(&mut world), [true; 40]);
}

/// Publishes as a new user, whose record its node sends as it is.
fn publish_after(world: &mut World, node: Node, id: Option<MessageId>, standing: Standing) -> Key {
    publish_large_after(world, node, (id, standing), 1)
}

fn publish_large_after(
    world: &mut World,
    node: Node,
    (id, standing): (Option<MessageId>, Standing),
    bytes: usize,
) -> Key {
    let record = world.seal(node, world.now(), &topic(0), &vec![b'm'; bytes]);
    let call = Call { session: world.now().0 << Call::USER_SHIFT, number: 0 };
    let command = Command::Publish(record.after(Predecessor::new(id, standing).into()).unwrap());
    world.inject(node, world.now(), Input::Command { call, command });
    record.key()
}

fn given(world: &mut World, stream: Call) -> Vec<Key> {
    world.events(stream).iter().map(|it| it.message.key).collect()
}

const NEVER_SENT: Option<MessageId> = Some(MessageId([1; 16]));

/// Counts the reads that a node sends.
struct Reads(Arc<AtomicUsize>);

impl Filter for Reads {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if matches!(&output, Output::Send { frame: Frame::Request(it), .. } if it.work.is_read()) {
            self.0.fetch_add(1, Relaxed);
        }
        pass.outward(output);
    }
}

/// A world with a stream that is a minute old, and the count of its node's requests to read from then on.
fn watched_stream() -> (World, Call, Arc<AtomicUsize>) {
    watched_stream_in(World::new(Settings::default()))
}

fn watched_stream_in(mut world: World) -> (World, Call, Arc<AtomicUsize>) {
    let reads = Arc::new(AtomicUsize::new(0));
    let (reader, counter) = (world.relays()[0], reads.clone());
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Reads(counter.clone()));
    world.set_build(reader, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    world.run_for(60 * SECOND);
    reads.store(0, Relaxed);
    (world, stream, reads)
}

#[test]
fn false_predecessors_hold_up_no_other_sender_hide_nothing_and_cost_few_reads() {
    let (mut world, stream, reads) = watched_stream();
    let [_, liar, writer] = world.relays()[..] else { unreachable!() };
    let standings = [Standing::Answered(Duration::ZERO), Standing::Open(SECOND)];
    let (mut lies, mut all) = (Vec::new(), Vec::new());
    for turn in 0..200 {
        let id = NEVER_SENT.filter(|_| turn % 3 > 0);
        lies.push(publish_after(&mut world, liar, id, standings[turn % 2]));
        let (honest, _) = world.publish(writer, &topic(0), b"honest").unwrap();
        world.run_for(SECOND * 2 / 5);
        all.extend(given(&mut world, stream));
        assert!(all.iter().any(|it| it.id == honest), "message {turn} is held up");
    }
    world.run_for(12 * SECOND);
    all.extend(given(&mut world, stream));
    all.retain(|it| lies.contains(it));
    assert_eq!(all, lies);
    // A read asks up to five keepers.
    assert!(reads.load(Relaxed) <= 5 * 80, "{reads:?} requests in 110 s");
}

#[test]
fn a_stream_reads_nothing_for_a_sender_that_it_has_heard_or_whose_last_is_from_before_it() {
    let (mut world, _, reads) = watched_stream();
    let [reader, writer, _] = world.relays()[..] else { unreachable!() };
    world.publish(writer, &topic(0), b"before").unwrap();
    world.run_for(SECOND);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    reads.store(0, Relaxed);
    (0..10).for_each(|_| _ = world.publish(writer, &topic(0), b"next").unwrap());
    world.run_for(SECOND);
    assert_eq!((world.events(stream).len(), reads.load(Relaxed)), (10, 0));
}

#[test]
fn a_cursor_that_has_passed_a_held_message_leads_to_that_alone() {
    let (mut world, stream, _) = watched_stream();
    let [reader, sender, other] = world.relays()[..] else { unreachable!() };
    let held = publish_after(&mut world, sender, NEVER_SENT, Standing::Open(SECOND));
    world.run_for(SECOND);
    let (passing, _) = world.publish(other, &topic(0), b"passing").unwrap();
    world.inject(reader, world.now(), Input::Command { call: stream, command: Command::CatchUp });
    world.run_for(5 * SECOND);
    let [event] = &world.events(stream)[..] else { panic!("only the other's may go") };
    assert_eq!(event.message.key.id, passing);
    let after = as_text(&event.cursor);
    let page = world.page(other, &topic(0), Start::After(after.clone()), 9).unwrap();
    let rest = world.page(other, &topic(0), Start::After(as_text(&page.newer)), 9).unwrap();
    assert_eq!((ids(&page.messages), rest.messages, rest.more), (vec![held.id], vec![], false));

    let prompt = world.subscribe(other, &topic(0), Some(after.clone())).unwrap();
    let mut paced = Resumer::new(&mut world, sender, after);
    assert!(matches!(world.wait(stream), Reply::Notice(Notice::Interrupted(_))));
    assert!(matches!(world.wait(stream), Reply::Event(it) if it.message.key == held));
    assert!(matches!(world.wait(stream), Reply::Notice(Notice::Live)));
    assert!(matches!(world.wait(stream), Reply::CaughtUp(Ok(()))));
    world.run_for(3 * SECOND);
    assert_eq!(given(&mut world, prompt), [held]);
    (0..100).for_each(|_| paced.run_for(&mut world, SECOND / 50));
    assert_eq!(paced.heard, [held]);
}

/// The reader leaves within a burst whose last message has come first.
#[test]
fn a_page_gives_a_message_that_its_cursor_has_passed_after_its_senders_earlier_ones() {
    let (mut world, stream, _) = watched_stream();
    let [_, sender, other] = world.relays()[..] else { unreachable!() };
    let now = world.now();
    let records =
        [0, 1, 2, 3, 4].map(|it| world.seal(sender, now + it * SECOND / 1000, &topic(0), b"m"));
    let mut after = None;
    for (user, at) in (1..).zip([3_usize, 0, 1, 2, 4]) {
        let last = at.checked_sub(1).map(|it| records[it].id());
        let standing = last.map_or(Standing::Answered(Duration::MAX), |_| Standing::Open(SECOND));
        let named = records[at].after(Predecessor::new(last, standing).into()).unwrap();
        let call = Call { session: user << Call::USER_SHIFT, number: 0 };
        world.inject(
            sender,
            world.now(),
            Input::Command { call, command: Command::Publish(named) },
        );
        world.run_for(SECOND / 4);
        after = after.or(world.events(stream).pop().map(|it| it.cursor));
    }
    let (mut after, mut read) = (after.unwrap(), Vec::new());
    for _ in 0..4 {
        let page = world.page(other, &topic(0), Start::After(as_text(&after)), 9).unwrap();
        read.extend(ids(&page.messages));
        after = page.newer;
    }
    assert_eq!(read, records.map(|it| it.id())[1..]);
}

fn as_text(cursor: &Cursor) -> Cursor {
    Cursor::decode(&cursor.encode(), topic(0).id()).unwrap()
}

/// Reads at its own pace, and resumes whenever its stream ends. It takes all the world's replies.
struct Resumer {
    node: Node,
    call: Call,
    cursor: Cursor,
    heard: Vec<Key>,
    endings: usize,
}

impl Resumer {
    fn new(world: &mut World, node: Node, cursor: Cursor) -> Self {
        let call =
            world.command(node, Command::Resume { topic: topic(0), after: as_text(&cursor) });
        let resumer = Self { node, call, cursor, heard: Vec::new(), endings: 0 };
        resumer.read_on(world);
        resumer
    }

    fn tell(&self, world: &mut World, command: Command) {
        world.inject(self.node, world.now(), Input::Command { call: self.call, command });
    }

    fn read_on(&self, world: &mut World) {
        self.tell(world, Command::More { limit: 200, max_bytes: usize::MAX });
    }

    fn resume(&mut self, world: &mut World, node: Node) {
        self.tell(world, Command::Unsubscribe);
        (self.node, self.call) = (node, Self::new(world, node, self.cursor.clone()).call);
    }

    fn run_for(&mut self, world: &mut World, time: Duration) {
        world.run_for(time);
        for heard in world.replies() {
            match heard.reply {
                _ if heard.call != self.call => {}
                Reply::Subscribed(Ok(cursor)) => self.cursor = *cursor,
                Reply::Event(event) => {
                    self.heard.push(event.message.key);
                    self.cursor = event.cursor;
                }
                Reply::Page(Ok(page)) => {
                    self.heard.extend(page.messages.iter().map(|it| it.key));
                    self.cursor = page.newer;
                    page.more.then(|| self.read_on(world));
                }
                Reply::Notice(_) => {}
                _ => {
                    self.endings += 1;
                    self.resume(world, self.node);
                }
            }
        }
    }

    /// Asserts that it has had each sender's messages in order, and returns how many have come again.
    fn repeats(&self, senders: &[Vec<Key>]) -> usize {
        let news: Set<_> = self.heard.iter().copied().collect();
        for sent in senders {
            let own: Set<_> = sent.iter().collect();
            let had: Vec<_> = news.iter().filter(|it| own.contains(it)).copied().collect();
            assert!(had == *sent, "{} of {}, or swapped", had.len(), sent.len());
        }
        self.heard.len() - news.len()
    }
}

fn send(world: &mut World, node: Node, payload: &[u8]) -> Key {
    let record = world.seal(node, world.now(), &topic(0), payload);
    world.command(node, Command::Publish(record.clone()));
    record.key()
}

/// One sender's are held for 8 s again and again, and two others never wait between theirs.
#[test]
fn a_reader_that_resumes_every_two_seconds_beside_held_senders_gets_few_repeats() {
    let (mut repeats, mut messages) = (0, 0);
    for seed in 0..4 {
        let mut world = World::running(lossy(seed, 5, 5));
        let nodes = world.relays();
        let start = world.page(nodes[0], &topic(0), Start::Latest, 1).unwrap().newer;
        let mut reader = Resumer::new(&mut world, nodes[0], start);
        let mut sent = [const { Vec::new() }; 3];
        for step in 1..=2500 {
            if step % 100 == 0 {
                reader.resume(&mut world, nodes[step / 100 % 2]);
            }
            if step <= 1500 {
                sent[step % 2].push(send(&mut world, nodes[2 + step % 2], b"m"));
            }
            if step <= 1500 && step % 250 == 0 {
                let standing = Standing::Open(SECOND);
                sent[2].push(publish_after(&mut world, nodes[4], NEVER_SENT, standing));
            }
            reader.run_for(&mut world, SECOND / 50);
        }
        (repeats, messages) = (repeats + reader.repeats(&sent), messages + reader.heard.len());
    }
    // Now and then a page cannot tell what only the root had listed.
    assert!(repeats <= messages / 20, "{repeats} of {messages}");
}

#[test]
fn a_sender_that_outgrows_the_hold_ends_a_stream_that_can_resume_and_keeps_its_order() {
    let mut world = World::running(Settings { stores: 3, relays: 2, ..Settings::default() });
    let [node, writer] = world.relays()[..] else { unreachable!() };
    let start = world.page(node, &topic(0), Start::Latest, 1).unwrap().newer;
    let (mut reader, mut sent) = (Resumer::new(&mut world, node, start), Vec::new());
    reader.run_for(&mut world, SECOND);
    for _ in 0..700 {
        let standing = Standing::Open(SECOND);
        sent.push(publish_large_after(&mut world, writer, (NEVER_SENT, standing), 50_000));
        reader.run_for(&mut world, SECOND / 150);
    }
    (0..2000).for_each(|_| reader.run_for(&mut world, SECOND / 50));
    assert_eq!((reader.repeats(&[sent]), reader.endings > 0), (0, true));
}

#[test]
fn messages_that_name_each_other_are_given_in_historys_order() {
    let (mut world, stream, _) = watched_stream();
    let (liar, standing) = (world.relays()[1], Standing::Answered(Duration::ZERO));
    let at = [0, 1, 2].map(|it| world.now() + it * SECOND / 1000);
    let records = at.map(|at| world.seal(liar, at, &topic(0), b"m"));
    for (user, (record, named)) in (1..).zip(records.iter().zip([1, 0, 2])) {
        let named = Predecessor::new(Some(records[named].id()), standing);
        let command = Command::Publish(record.after(named.into()).unwrap());
        let call = Call { session: user << Call::USER_SHIFT, number: 0 };
        world.inject(liar, world.now(), Input::Command { call, command });
    }
    world.run_for(3 * SECOND);
    assert_eq!(given(&mut world, stream), records.map(|it| it.key()));
}

/// The backlog's first messages name some that lie behind the cursor.
#[test]
fn a_stream_that_resumes_within_a_burst_or_a_talk_has_its_backlog_in_order_within_a_second() {
    let mut world = World::running(Settings::default());
    let [reader, burster, talker] = world.relays()[..] else { unreachable!() };
    let start = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    for _ in 0..3 {
        world.publish(talker, &topic(0), b"talk").unwrap();
        for _ in 0..4 {
            world.send(burster, &topic(0), b"burst");
            world.run_for(SECOND / 1000);
        }
    }
    world.run_for(100 * SECOND);
    let all = world.page(reader, &topic(0), Start::After(start), 99).unwrap();
    for (at, after) in all.cursors.iter().cloned().enumerate() {
        let rest = all.messages[at + 1..].iter().map(|it| it.key);
        let stream = world.subscribe(reader, &topic(0), Some(after.clone())).unwrap();
        let paced = world.command(reader, Command::Resume { topic: topic(0), after });
        let command = Command::More { limit: 99, max_bytes: usize::MAX };
        world.inject(reader, world.now(), Input::Command { call: paced, command });
        world.run_for(SECOND);
        assert_eq!(given(&mut world, stream), rest.clone().collect::<Vec<_>>(), "after {at}");
        assert!(matches!(world.wait(paced), Reply::Subscribed(Ok(_))));
        let Reply::Page(Ok(page)) = world.wait(paced) else { panic!("it has no page") };
        assert!(page.messages.iter().map(|it| it.key).eq(rest), "a page after {at}");
    }
}

/// Loses a node's long publishes.
struct Choked;

impl Filter for Choked {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match &output {
            Output::Send {
                frame: Frame::Request(Request { work: Work::Store(it), .. }), ..
            } if it.bytes() > 1000 => {}
            _ => pass.outward(output),
        }
    }
}

/// The same, with a writer whose long publishes fail at their deadlines.
fn watched_stream_and_choked_writer() -> (World, Call, Arc<AtomicUsize>, Node) {
    let (mut world, stream, reads) = watched_stream();
    let writer = world.relays()[1];
    world.stop(writer);
    world.set_build(writer, Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Choked)));
    world.start(writer);
    world.run_for(61 * SECOND);
    reads.store(0, Relaxed);
    (world, stream, reads, writer)
}

#[test]
fn messages_behind_a_failed_publish_go_with_their_senders_next_and_cost_no_read() {
    for earlier in [0, 1] {
        let (mut world, stream, reads, writer) = watched_stream_and_choked_writer();
        let talk = |world: &mut World| world.publish(writer, &topic(0), b"m").unwrap().0;
        let mut sent: Vec<_> = (0..earlier).map(|_| talk(&mut world)).collect();
        let (failing, _) = world.send(writer, &topic(0), &[0; 1000]);
        world.run_for(SECOND / 100);
        sent.extend((0..3).map(|_| talk(&mut world)));
        assert!(matches!(world.wait(failing), Reply::Published(Err(_))));
        sent.push(talk(&mut world));
        world.run_for(SECOND / 10);
        assert!(given(&mut world, stream).iter().map(|it| it.id).eq(sent), "they are held");
        assert_eq!(reads.load(Relaxed), 0);
    }
}

/// Its node puts the read off by up to 2 s.
#[test]
fn a_senders_last_message_waits_only_for_the_time_that_its_predecessor_has_left() {
    let (mut world, stream, _, writer) = watched_stream_and_choked_writer();
    let (failing, _) = world.send(writer, &topic(0), &[0; 1000]);
    world.run_for(4 * SECOND);
    let last = send(&mut world, writer, b"m");
    assert!(matches!(world.wait(failing), Reply::Published(Err(_))));
    assert_eq!(given(&mut world, stream), []);
    world.run_for(3 * SECOND);
    assert_eq!(given(&mut world, stream), [last]);
}

const TOPICS: std::ops::Range<usize> = 1..51;

/// Subscribes to those topics, and sets the count of `reads` to zero a minute later.
fn many_streams(world: &mut World, reads: &AtomicUsize) -> Vec<Call> {
    let reader = world.relays()[0];
    let streams = TOPICS.map(|it| world.subscribe(reader, &topic(it), None).unwrap()).collect();
    world.run_for(60 * SECOND);
    reads.store(0, Relaxed);
    streams
}

/// In each of them, a message comes `late` after the one that says it was acknowledged.
fn overtake_in_each_topic(world: &mut World, late: Duration) {
    let (sender, now) = (world.relays()[1], world.now());
    for topic in TOPICS.map(topic) {
        let [first, next] =
            [0, 1].map(|it| world.seal(sender, now + it * SECOND / 1000, &topic, b"m"));
        let next = next.after(first.key()).unwrap();
        for (record, at) in [(next, now), (first, now + late)] {
            let call = Call {
                session: (1 + record.id().prefix() % 1_000_000) << Call::USER_SHIFT,
                number: 0,
            };
            world.inject(sender, at, Input::Command { call, command: Command::Publish(record) });
        }
    }
}

#[test]
fn predecessors_that_are_merely_late_cost_a_node_hardly_any_reads() {
    let (mut world, _, reads) = watched_stream();
    let streams = many_streams(&mut world, &reads);
    for _ in 0..6 {
        overtake_in_each_topic(&mut world, 7 * SECOND);
        world.run_for(10 * SECOND);
    }
    assert!(streams.iter().all(|it| world.events(*it).len() == 12));
    // A read asks up to five keepers, and a stream makes routine ones.
    assert!(reads.load(Relaxed) <= 5 * 20, "{reads:?} requests for 300 late messages");
}

/// Answers no inquiry, as a store of release 0.4.0.
struct Unheeding;

impl Filter for Unheeding {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(input, Input::Frame { frame: Frame::Poll { prompt: true, .. }, .. }) {
            pass.inward(input);
        }
    }
}

#[test]
fn many_streams_whose_reports_prove_nothing_do_not_wait_for_each_others_reads() {
    let mut world = World::new(Settings::default());
    for store in world.stores() {
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Unheeding);
        world.set_build(store, Arc::new(build));
    }
    let (mut world, _, reads) = watched_stream_in(world);
    let streams = many_streams(&mut world, &reads);
    for _ in 0..3 {
        overtake_in_each_topic(&mut world, 3600 * SECOND);
        world.run_for(6 * SECOND);
        assert!(streams.iter().all(|it| world.events(*it).len() == 1), "some are still held");
    }
}

/// Takes each read so late while the flag is set.
struct Busy(Arc<AtomicBool>, Vec<(Instant, Input)>, Duration);

impl Filter for Busy {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.1.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match &input {
            Input::Frame { frame: Frame::Request(it), .. }
                if it.work.is_read() && self.0.load(Relaxed) =>
            {
                self.1.push((now.instant + self.2, input))
            }
            _ => pass.inward(input),
        }
    }
}

/// A watched world whose keepers take reads `late` while the flag is set.
fn world_with_busy_keepers(late: Duration) -> (World, Arc<AtomicUsize>, Arc<AtomicBool>) {
    let (mut world, is_busy) = (World::new(Settings::default()), Arc::new(AtomicBool::new(false)));
    for store in world.stores() {
        let flag = is_busy.clone();
        let build = move |setup, now| {
            filter(Box::new(Core::new(setup, now)), Busy(flag.clone(), vec![], late))
        };
        world.set_build(store, Arc::new(build));
    }
    let (world, _, reads) = watched_stream_in(world);
    (world, reads, is_busy)
}

/// Each second, five busy topics get a message from a node that says it has just started.
#[test]
fn restarts_cost_few_reads_in_busy_topics_once_keepers_feel_them_and_hold_nothing_for_long() {
    let (mut world, reads, is_busy) = world_with_busy_keepers(SECOND / 4);
    let streams = many_streams(&mut world, &reads);
    let [_, sender, talker] = world.relays()[..] else { unreachable!() };
    is_busy.store(true, Relaxed);
    for second in 0..95 {
        for topic in TOPICS.take(5).map(topic) {
            world.send(talker, &topic, b"talk");
            let unknown = Predecessor::new(None, Standing::Answered(SECOND));
            let record = world.seal(sender, world.now(), &topic, b"m").after(unknown.into());
            let call = Call { session: world.now().0 << Call::USER_SHIFT, number: 0 };
            let command = Command::Publish(record.unwrap());
            (second < 60)
                .then(|| world.inject(sender, world.now(), Input::Command { call, command }));
            world.run_for(SECOND / 5);
        }
    }
    assert!(reads.load(Relaxed) <= 200, "{reads:?} requests for 300 messages");
    assert!(streams[..5].iter().all(|it| world.events(*it).len() == 155), "some are still held");
}

#[test]
fn a_node_reads_little_for_held_messages_while_keepers_are_slow_and_for_all_once_they_are_not() {
    let (mut world, reads, is_busy) = world_with_busy_keepers(SECOND * 3 / 2);
    let streams = many_streams(&mut world, &reads);
    is_busy.store(true, Relaxed);
    for _ in 0..6 {
        overtake_in_each_topic(&mut world, 3600 * SECOND);
        world.run_for(10 * SECOND);
    }
    let while_busy = reads.load(Relaxed);
    assert!(while_busy <= 600, "{while_busy} requests in a minute");
    is_busy.store(false, Relaxed);
    world.run_for(45 * SECOND);
    assert!(streams.iter().all(|it| world.events(*it).len() == 6), "some are still held");
}

/// A reader has had a message of each of so many senders. Returns how many of their next ones it has
/// with its first page, which is slow.
fn first_slow_page(senders: usize) -> usize {
    let wires = sim::Wires { rtt: SECOND * 6 / 5, ..Default::default() };
    let mut world = World::running(Settings { wires, ..Settings::default() });
    let [reader, ref writers @ ..] = world.relays()[..] else { unreachable!() };
    let start = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    for _ in 0..2 {
        let calls: Vec<_> =
            writers[..senders].iter().map(|it| world.send(*it, &topic(0), b"m").0).collect();
        calls.into_iter().for_each(|it| assert!(matches!(world.wait(it), Reply::Published(Ok(_)))));
    }
    let after = world.page(reader, &topic(0), Start::After(start), senders).unwrap().newer;
    first_page(&mut world, reader, after).len()
}

fn first_page(world: &mut World, reader: Node, after: Cursor) -> Vec<MessageId> {
    let call = Resumer::new(world, reader, after).call;
    assert!(matches!(world.wait(call), Reply::Subscribed(Ok(_))));
    let Reply::Page(Ok(page)) = world.wait(call) else { panic!("it has no page") };
    ids(&page.messages)
}

#[test]
fn a_stream_that_resumes_just_after_a_predecessor_has_its_first_page_however_slow_reads_are() {
    assert_eq!(first_slow_page(1), 1);
}

/// So one who always leaves with it may never get on.
#[test]
#[should_panic(expected = "it waits for a further read")]
fn a_slow_first_page_holds_no_sender_back() {
    assert_eq!(first_slow_page(2), 2, "it waits for a further read");
}

#[test]
fn the_read_that_finds_what_a_cursor_has_passed_is_the_only_one_that_it_needs() {
    let (mut world, stream, _) = watched_stream();
    let [_, sender, other] = world.relays()[..] else { unreachable!() };
    let held = publish_after(&mut world, sender, NEVER_SENT, Standing::Answered(Duration::ZERO));
    world.run_for(SECOND / 4);
    world.publish(other, &topic(0), b"passing").unwrap();
    world.run_for(SECOND / 4);
    let [event] = &world.events(stream)[..] else { panic!("only the other's may go") };
    assert_eq!(first_page(&mut world, other, as_text(&event.cursor)), [held.id]);
}

/// Just after a start, a stamped publish waits as a retry would. Only its own connection waits behind it.
#[test]
fn a_users_other_connection_does_not_overtake_a_publish_that_waits_after_a_restart() {
    let mut world = World::running(Settings::default());
    let [reader, writer, _] = world.relays()[..] else { unreachable!() };
    let live = world.subscribe(reader, &topic(0), None).unwrap();
    let after = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.stop(writer);
    world.start(writer);
    let sent = [(1, Command::Retry as fn(_) -> _), (2, Command::Publish)].map(|(session, kind)| {
        world.run_for(SECOND / 2);
        let record = world.seal(writer, world.now(), &topic(0), b"next");
        let call = Call { session: (1 << 10 << Call::USER_SHIFT) + session, number: 0 };
        world.inject(writer, world.now(), Input::Command { call, command: kind(record.clone()) });
        record.key()
    });
    world.run_for(SECOND);
    let stored = world.page(reader, &topic(0), Start::Latest, 2).unwrap().messages;
    assert!(stored.iter().map(|it| it.key).eq([sent[1]]), "the first does not wait");
    let resumed = world.subscribe(writer, &topic(0), Some(after)).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!([live, resumed].map(|it| given(&mut world, it)), [sent; 2]);
}
