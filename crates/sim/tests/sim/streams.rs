//! Live streams, when messages come late and when their trees break.

mod between_tries;
mod callbacks;
mod feeds;
mod fresh;
mod gaps;
pub mod joiners;
mod lateness;
mod order;
mod paths;
mod pulse;
mod quiet;
mod retries;
mod spoilers;
mod stragglers;
mod unfed;

use std::sync::{Arc, Mutex};

use base::{MessageId, Now, Refusal, Set, TopicId};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Question, Request, Work};
use mesh::{Call, Cell, Command, Core, Cursor, Frame, Input, LinkId, Output, Reply, Start};
use sim::{Node, Settings, Wires, World};

use crate::{SECOND, ids, lossy, topic};

/// A user who resumes a stream that ends, and checks that no one stream repeats a message.
struct Listener {
    node: Node,
    call: Call,
    cursor: Option<Cursor>,
    given: Set<MessageId>,
    heard: Set<MessageId>,
    endings: usize,
}

impl Listener {
    fn new(world: &mut World, node: Node) -> Self {
        let call = world.subscribe(node, &topic(0), None).unwrap();
        let (given, heard) = Default::default();
        Self { node, call, cursor: None, given, heard, endings: 0 }
    }

    /// Drops all other replies.
    fn listen(&mut self, world: &mut World) {
        let call = self.call;
        for heard in world.replies().into_iter().filter(|heard| heard.call == call) {
            match heard.reply {
                Reply::Event(event) => {
                    assert!(self.given.insert(event.message.key.id), "one stream repeats");
                    self.heard.insert(event.message.key.id);
                    self.cursor = Some(event.cursor);
                }
                Reply::Subscribed(Ok(_)) | Reply::Notice(_) => {}
                Reply::Subscribed(Err(Refusal::TooLate)) => {
                    let subscribe =
                        Command::Subscribe { topic: topic(0), after: self.cursor.clone() };
                    self.call = world.command(self.node, subscribe);
                    self.given.clear();
                    self.endings += 1;
                }
                other => panic!("{other:?}"),
            }
        }
    }
}

/// Every two of five keepers, by their ranks.
pub fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..5).flat_map(|second| (0..second).map(move |first| [first, second]))
}

/// Publishes a message a second through each of `nodes`.
fn chat(world: &mut World, nodes: &[Node], seconds: u32) -> Vec<MessageId> {
    let mut sent = Vec::new();
    for _ in 0..seconds {
        sent.extend(nodes.iter().map(|&node| world.send(node, &topic(0), b"chat").1));
        world.run_for(SECOND);
    }
    sent
}

/// A request that a saturated relay holds, or a user's retry, brings a message to its keepers anew.
#[test]
fn however_late_a_message_comes_one_stream_neither_repeats_nor_misses_it() {
    let delays = [30, 150, 400, 610, 1000];
    for (delay, again) in delays.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let mut listener = Listener::new(&mut world, reader);
        let record = world.seal(writer, world.now(), &topic(0), b"late");
        if again {
            world.command(writer, Command::Publish(record.clone()));
        }
        let mut sent = chat(&mut world, &[writer], delay);
        sent.push(record.id());
        world.command(writer, Command::Publish(record));
        for _ in 0..3 {
            sent.extend(chat(&mut world, &[writer], 2));
            listener.listen(&mut world);
        }
        assert!(sent.iter().all(|id| listener.heard.contains(id)), "{delay} s late");
        assert_eq!(listener.endings, 0, "{delay} s late");
    }
}

#[test]
fn a_listener_without_a_cursor_outlives_what_would_end_a_stream_with_no_gap_or_repeat() {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let stream = world.command(reader, Command::Listen { topic: topic(0) });
    assert!(matches!(world.wait(stream), Reply::Subscribed(Ok(_))));
    let late = world.seal(writer, world.now(), &topic(0), b"late");
    let mut sent = chat(&mut world, &[writer], 1000);
    sent.push(late.id());
    world.command(writer, Command::Publish(late));
    world.run_for(SECOND);
    let cut = world.partition(&[reader], sim::Blocks::Both);
    sent.extend(chat(&mut world, &[writer], 20));
    world.heal(cut);
    sent.extend(chat(&mut world, &[writer], 20));
    let heard: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
    assert_eq!(heard, sent);
}

#[test]
fn a_far_subscriber_leaves_its_relay_out_and_comes_back_to_one_when_its_root_dies() {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 24, 40) });
    let (writer, everybody) = (world.relays()[0], world.nodes().collect::<Vec<_>>());
    let readers = world.relays().split_off(10);
    let streams: Vec<_> =
        readers.iter().map(|&it| world.subscribe(it, &topic(0), None).unwrap()).collect();
    world.run_for(2 * SECOND);
    let mut sent = chat(&mut world, &[writer], 20);
    let sends: Vec<_> =
        world.statuses(&everybody).iter().map(|it| it.counters.deliveries_sent).collect();
    let each = sends.iter().sum::<u64>() as f64 / (sent.len() * streams.len()) as f64;
    assert!(each < 1.3, "{each} sends for each delivery");

    let busiest = everybody.iter().zip(sends).max_by_key(|it| it.1).unwrap().0;
    world.kill(*busiest);
    sent.extend(chat(&mut world, &[writer], 20));
    for stream in streams {
        let heard: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_eq!(heard, sent);
    }
}

/// The reader's links are silent, and it has so many that their beats are 40 s apart.
#[test]
fn a_quiet_topic_is_hardly_late_when_its_root_dies() {
    for (seed, reader) in (1..=4).flat_map(|seed| (1..=3).map(move |it| (seed, it))) {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 40, 8) });
        let (writer, reader) = (world.relays()[0], world.relays()[reader]);
        let streams: Vec<_> =
            (0..28).map(|n| world.subscribe(reader, &topic(n), None).unwrap()).collect();
        world.run_for(100 * SECOND);
        let id = topic(0).id();
        let root =
            world.setup(reader).directory.group(id.prefix()).keepers[usize::from(id.0[15]) % 3];
        world.power_cut(world.node(root).unwrap());
        let died = world.now();
        world.publish(writer, &topic(0), b"anybody?").unwrap();
        while world.events(streams[0]).is_empty() {
            assert!(world.now() - died < 2 * SECOND, "seed {seed}, {reader}");
            world.run_for(SECOND / 10);
        }
    }
}

/// Its source drops their link. The reader sends nothing meanwhile, so it sees no sign of that.
#[test]
fn a_quiet_reader_that_was_cut_off_for_a_moment_is_called_by_its_source() {
    for (seed, reader) in (1..=3).flat_map(|seed| (1..=3).map(move |it| (seed, it))) {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 40, 8) });
        let (writer, reader) = (world.relays()[0], world.relays()[reader]);
        let streams: Vec<_> =
            (0..28).map(|n| world.subscribe(reader, &topic(n), None).unwrap()).collect();
        world.run_for(100 * SECOND);
        let cut = world.partition(&[reader], sim::Blocks::Both);
        world.publish(writer, &topic(0), b"anybody?").unwrap();
        world.run_for(4 * SECOND);
        world.heal(cut);
        world.run_for(6 * SECOND);
        assert_eq!(world.events(streams[0]).len(), 1, "seed {seed}, {reader}");
    }
}

/// Many of these stores keep topics of two cells.
#[test]
fn in_small_cells_too_every_subscriber_hears_that_a_store_has_died() {
    for seed in 0..6 {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 24, 4) });
        let (relays, store) = (world.relays(), world.stores()[5]);
        for (number, &reader) in (0..48).flat_map(|n| relays[1..].iter().map(move |it| (n, it))) {
            world.command(reader, Command::Subscribe { topic: topic(number), after: None });
        }
        world.run_for(40 * SECOND);
        world.kill(store);
        (0..48).for_each(|number| _ = world.send(relays[0], &topic(number), b"anybody?"));
        world.run_for(2 * SECOND);
        let events = world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Event(_)));
        assert_eq!(events.count(), 3 * 48, "seed {seed}");
    }
}

/// A keeper that took its place could not list the last 13 s in one report.
#[test]
fn a_busy_topic_that_loses_a_witness_is_not_read_from_history() {
    let (mut world, scans) = counting_scans(lossy(1, 5, 2));
    let (reader, writer, id) = (world.relays()[0], world.relays()[1], topic(0).id());
    let homes = world.setup(reader).directory.group(id.prefix()).keepers.clone();
    let witness = world.node(homes[(usize::from(id.0[15]) + 1) % 3]).unwrap();
    // The last of so many is not checked meanwhile.
    let streams = (0..20).rev().map(|n| world.subscribe(reader, &topic(n), None).unwrap());
    let stream = streams.collect::<Vec<_>>()[19];
    for step in 0..3000 {
        if step == 600 {
            world.kill(witness);
        }
        (0..4).for_each(|_| _ = world.send(writer, &topic(0), b"busy"));
        world.run_for(SECOND / 50);
    }
    world.run_for(2 * SECOND);
    let events = world.events(stream);
    assert_eq!((events.len(), scans.of(id)), (12_000, 0));
    let after = Start::After(events.last().unwrap().cursor.clone());
    assert_eq!(ids(&world.page(writer, &topic(0), after, 50).unwrap().messages), []);
}

#[test]
fn a_slow_clock_does_not_end_a_stream() {
    let mut world = World::running(lossy(2, 5, 3));
    let relays = world.relays();
    world.set_clock(relays[1], -3_600_000);
    let mut listener = Listener::new(&mut world, relays[2]);
    let sent = chat(&mut world, &relays[..2], 400);
    world.run_for(2 * SECOND);
    listener.listen(&mut world);
    assert!(sent.iter().all(|id| listener.heard.contains(id)));
    assert_eq!(listener.endings, 0);
}

/// The topics of the scans of history that a node makes, however many keepers each goes to.
#[derive(Clone, Default)]
struct Scans(Arc<Mutex<Set<(TopicId, u64)>>>);

impl Scans {
    fn count(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    fn of(&self, topic: TopicId) -> usize {
        self.0.lock().unwrap().iter().filter(|scan| scan.0 == topic).count()
    }
}

impl Filter for Scans {
    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        if let Output::Send {
            frame: Frame::Request(Request { work: Work::Read(read), .. }), ..
        } = &output
            && matches!(read.question, Question::Scan { .. })
        {
            self.0.lock().unwrap().insert((read.topic, now.instant.0));
        }
        pass.outward(output);
    }
}

/// A network whose first relay counts its scans.
fn counting_scans(settings: Settings) -> (World, Scans) {
    let (mut world, scans) = (World::new(settings), Scans::default());
    let counter = scans.clone();
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), counter.clone());
    world.set_build(world.relays()[0], Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    // A keeper that caught up within the age of a page reports a gap to be safe.
    world.run_for(30 * SECOND);
    (world, scans)
}

#[test]
fn a_tree_is_mended_at_the_break_and_only_a_stream_that_missed_something_reads_history() {
    let (busy, idle, failures) = fail_neighbours(World::relays, 100);
    assert!(idle <= 2 && busy < failures * 10, "{busy} and {idle} for {failures} relays");
    // A keeper that has restarted cannot say what came before, so an idle stream reads once too.
    let (busy, idle, failures) = fail_neighbours(World::stores, 16);
    assert!(idle < failures * 5 && busy < failures * 15, "{busy} and {idle} for {failures} stores");
}

/// Kills and restarts each of a reader's neighbours of one kind. Returns the scans that it made of
/// 30 busy topics and of 30 idle ones, and how many neighbours there were.
fn fail_neighbours(kind: fn(&World) -> Vec<Node>, relays: usize) -> (usize, usize, usize) {
    const TOPICS: usize = 60;
    let (mut world, scans) = counting_scans(Settings { cells: Some(4), ..lossy(3, 24, relays) });
    let (reader, writer) = (world.relays()[0], world.relays()[1]);
    let streams: Vec<_> =
        (0..TOPICS).map(|n| world.subscribe(reader, &topic(n), None).unwrap()).collect();
    let victims: Vec<_> = world
        .neighbours(reader)
        .into_iter()
        .filter(|&it| it != writer && kind(&world).contains(&it))
        .collect();
    // Half of the topics are busy throughout, and the others idle.
    let mut sent = vec![Set::default(); TOPICS];
    for turn in 0..4 * 10 * victims.len() {
        match (victims[turn / 40], turn % 40) {
            (victim, 0) => world.kill(victim),
            (victim, 20) => world.start(victim),
            _ => {}
        }
        for (number, sent) in sent.iter_mut().enumerate().step_by(2) {
            sent.insert(world.send(writer, &topic(number), b"chat").1);
        }
        world.run_for(SECOND / 4);
    }
    world.run_for(10 * SECOND);
    for (stream, sent) in streams.into_iter().zip(sent) {
        let heard: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        assert_eq!(heard.len(), sent.len());
        assert!(sent.iter().all(|id| heard.contains(id)));
    }
    let of = |first| (first..TOPICS).step_by(2).map(|n| scans.of(topic(n).id())).sum::<usize>();
    (of(0), of(1), victims.len())
}

#[test]
fn a_subscriber_catches_up_with_a_topic_that_gains_more_than_a_page_each_round_trip() {
    let mut world = World::running(lossy(4, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let (mut stream, mut heard) = (None, 0);
    for step in 0..400 {
        if step == 100 {
            let subscribe = Command::Subscribe { topic: topic(0), after: Some(cursor.clone()) };
            stream = Some(world.command(reader, subscribe));
        }
        (0..150).for_each(|_| _ = world.send(writer, &topic(0), b"hot"));
        world.run_for(SECOND / 100);
        let replies = world.replies().into_iter().filter(|it| Some(it.call) == stream);
        heard += replies.filter(|it| matches!(it.reply, Reply::Event(_))).count();
    }
    assert!(heard > 150 * (400 - 30), "{heard} of {}", 150 * 400);
}

#[test]
fn a_resumed_stream_gets_what_it_missed_after_its_backlog_from_its_source() {
    // A lost packet could let the missed messages overtake the page.
    let lossless = (0..8).flat_map(|seed| [(seed, 0, 0.0), (seed, 2, 0.0)]);
    for (seed, missed, loss) in lossless.chain([(5, 0, 0.02)]) {
        let (mut world, scans) = counting_scans(Settings {
            wires: Wires { loss, ..Wires::default() },
            ..lossy(seed, 5, 2)
        });
        let (reader, writer) = (world.relays()[0], world.relays()[1]);
        let after = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let backlog = chat(&mut world, &[writer], 3);
        let before = scans.count();
        let stream = world.command(reader, Command::Resume { topic: topic(0), after });
        let command = Command::More { limit: 10, max_bytes: usize::MAX };
        world.inject(reader, world.now(), Input::Command { call: stream, command });
        world.run_for(SECOND / 50);
        // These arrive between its page and its subscription.
        let mut sent: Vec<_> = (0..missed).map(|_| world.send(writer, &topic(0), b"x").1).collect();
        assert!(matches!(world.wait(stream), Reply::Subscribed(Ok(_))));
        let Reply::Page(Ok(page)) = world.wait(stream) else { panic!("no backlog") };
        assert_eq!((ids(&page.messages), page.more), (backlog, false));
        world.run_for(SECOND);
        sent.extend(chat(&mut world, &[writer], 2));
        let heard: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        let read_again = scans.count() > before + 1;
        assert_eq!((heard, read_again), (sent, false));
    }
}

#[test]
fn under_loss_what_comes_meanwhile_is_in_its_backlog_or_live_and_only_once() {
    for seed in 0..8 {
        let mut world = World::running(lossy(seed, 5, 2));
        let (reader, writer) = (world.relays()[0], world.relays()[1]);
        let after = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut sent = chat(&mut world, &[writer], 3);
        sent.extend((0..2).map(|_| world.send(writer, &topic(0), b"x").1));
        let stream = world.command(reader, Command::Resume { topic: topic(0), after });
        let command = Command::More { limit: 10, max_bytes: usize::MAX };
        world.inject(reader, world.now(), Input::Command { call: stream, command });
        assert!(matches!(world.wait(stream), Reply::Subscribed(Ok(_))));
        let Reply::Page(Ok(page)) = world.wait(stream) else { panic!("no backlog") };
        world.run_for(SECOND);
        sent.extend(chat(&mut world, &[writer], 2));
        let mut given = ids(&page.messages);
        given.extend(world.events(stream).iter().map(|it| it.message.key.id));
        [&mut given, &mut sent].into_iter().for_each(|all| all.sort());
        assert_eq!(given, sent, "seed {seed}");
    }
}

#[test]
fn a_page_that_is_read_often_is_current_and_its_records_are_not_sent_again() {
    read_often(Settings { stores: 5, relays: 2, ..Settings::default() }, 25_000);
    // A hedged read asks for the new record again.
    read_often(lossy(7, 5, 2), 39_000);
}

/// Counts the bytes of all that comes in answer to reads.
struct Answers(Arc<Mutex<usize>>);

impl Filter for Answers {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: frame @ Frame::Done { .. }, .. } = &input {
            *self.0.lock().unwrap() += base::codec::encoded_len(frame);
        }
        pass.inward(input);
    }
}

fn read_often(settings: Settings, most_bytes: usize) {
    let (mut world, bytes) = (World::new(settings), Arc::<Mutex<usize>>::default());
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let counted = bytes.clone();
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Answers(counted.clone()));
    world.set_build(reader, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(5 * SECOND);
    let mut sent = Vec::new();
    for turn in 0..30 {
        sent.push(world.publish(writer, &topic(0), &[b'x'; 10_000]).unwrap().0);
        let page = world.page(reader, &topic(0), Start::Latest, 4).unwrap();
        assert_eq!(ids(&page.messages), sent[sent.len().saturating_sub(4)..]);
        assert!(std::mem::take(&mut *bytes.lock().unwrap()) < most_bytes || turn < 2);
    }
}

#[test]
fn a_subscriber_keeps_up_with_a_topic_that_is_faster_than_any_reading() {
    assert_keeps_up(900);
}

/// Each live message is held for its predecessor, which is in the backlog.
#[test]
#[should_panic(expected = "it falls behind")]
fn a_subscriber_keeps_up_with_one_user_who_is_faster_than_any_reading() {
    assert_keeps_up(1);
}

/// So many `users` take turns to send 900 messages.
fn assert_keeps_up(users: u64) {
    let wires = Wires { rtt: SECOND / 2, ..Wires::default() };
    let mut world = World::running(Settings { stores: 3, relays: 2, wires, ..Settings::default() });
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let after = Some(world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer);
    let (mut stream, mut sent) = (None, Vec::new());
    for step in 0..900 {
        if step == 200 {
            let after = after.clone();
            stream = Some(world.command(reader, Command::Subscribe { topic: topic(0), after }));
        }
        let record = world.seal(writer, world.now(), &topic(0), &[b'x'; 50_000]);
        sent.push(record.id());
        let call = Call { session: (step % users + 1) << Call::USER_SHIFT, number: step / users };
        world.inject(
            writer,
            world.now(),
            Input::Command { call, command: Command::Publish(record) },
        );
        world.run_for(SECOND / 100);
    }
    let stream = stream.unwrap();
    assert!(matches!(world.wait(stream), Reply::Subscribed(Ok(_))));
    let take = |world: &mut World| world.events(stream).into_iter().map(|it| it.message.key.id);
    let mut heard: Vec<_> = take(&mut world).collect();
    assert!(heard.contains(&sent[800]), "it falls behind: {} of 900", heard.len());
    world.run_for(30 * SECOND);
    heard.extend(take(&mut world));
    heard.sort();
    sent.sort();
    assert!(heard == sent, "{} of 900", heard.len());
}

#[test]
fn the_stores_of_a_cell_share_a_crowd_and_its_streams_outlive_them() {
    let mut world = World::running(Settings { cells: Some(1), ..lossy(1, 20, 90) });
    let (stores, relays) = (world.stores(), world.relays());
    let calls: Vec<_> =
        relays.iter().map(|&it| world.subscribe(it, &topic(0), None).unwrap()).collect();
    let mut sent = chat(&mut world, &relays[..1], 10);
    let fed = world.statuses(&stores).into_iter().map(|it| it.counters.deliveries_sent / 10);
    let fed: Vec<_> = fed.collect();
    assert!(fed.iter().all(|&sinks| sinks <= 8), "{fed:?}");

    let keepers = world.setup(stores[0]).directory.group(topic(0).id().prefix()).keepers.clone();
    let spreaders = stores.into_iter().filter(|&it| !keepers.contains(&world.id(it)));
    spreaders.take(3).collect::<Vec<_>>().into_iter().for_each(|store| world.kill(store));
    sent.extend(chat(&mut world, &relays[..1], 10));
    world.run_for(10 * SECOND);
    for call in calls {
        let heard: Vec<_> = world.events(call).iter().map(|it| it.message.key.id).collect();
        assert_eq!(heard, sent);
    }
}

/// They come at once, through shared relays, and some have a shortcut to the root already.
#[test]
fn no_store_feeds_many_of_a_far_crowd() {
    let mut world = World::running(Settings { cells: Some(2), ..lossy(1, 100, 200) });
    let (stores, relays) = (world.stores(), world.relays());
    for number in (0..20).rev() {
        for &node in relays.iter().step_by(if number == 0 { 1 } else { 4 }) {
            world.command(node, Command::Subscribe { topic: topic(number), after: None });
        }
    }
    world.run_for(10 * SECOND);
    chat(&mut world, &relays[..1], 10);
    let events = world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Event(_)));
    assert_eq!(events.count(), 10 * relays.len());
    let fed = world.statuses(&stores).into_iter().map(|it| it.counters.deliveries_sent / 10);
    let fed: Vec<_> = fed.filter(|&sinks| sinks > 0).collect();
    // The last stores of a small cell have nobody to send a relay's other subscribers to.
    assert!(fed.iter().all(|&sinks| sinks <= 16) && fed.iter().sum::<u64>() <= 270, "{fed:?}");
}

/// A fast clock puts the stream's start after all that follows, and a slow one's messages before it.
#[test]
fn wrong_clocks_do_not_make_a_stream_ask_the_keepers_about_each_message() {
    for (cells, resumed) in [(None, true), (Some(16), true), (Some(16), false)] {
        let (mut world, scans) = counting_scans(Settings { cells, ..lossy(8, 24, 4) });
        let [reader, right, fast, slow] = world.relays().try_into().unwrap();
        for node in world.stores().into_iter().chain([fast]) {
            world.set_clock(node, 240_000);
        }
        world.set_clock(slow, -240_000);
        chat(&mut world, &[right, fast, slow], 2);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let stream = world.subscribe(reader, &topic(0), resumed.then_some(cursor)).unwrap();
        let mut sent = chat(&mut world, &[slow], 2);
        let before = scans.count();
        // A keeper's own word on an arrival holds for any stamp.
        for seconds in (1..9).filter(|_| cells.is_none()) {
            let record = world.seal(right, world.now() - 3 * seconds * SECOND, &topic(0), b"old");
            sent.push(record.id());
            world.command(right, Command::Publish(record));
        }
        sent.extend(chat(&mut world, &[right, fast, slow], 40));
        let mut heard: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        heard.sort();
        sent.sort();
        assert_eq!(heard, sent);
        // It checks on its source once a minute.
        assert!(scans.count() - before <= 1, "{cells:?} cells, resumed: {resumed}");
    }
}

/// Has every neighbour in the topic's cell refuse this node's streams.
#[derive(Default)]
struct Shunned(Set<LinkId>);

impl Filter for Shunned {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, frame: Frame::Place(place) } = &input
            && place.cell.distance(topic(0).id().prefix()) == 0
        {
            self.0.insert(*link);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Send { link, frame: Frame::Subscribe { topic, stream, .. } }
                if self.0.contains(&link) =>
            {
                let frame = Frame::Ended { topic, stream, reason: Refusal::Unreachable };
                pass.inward(Input::Frame { link, frame });
            }
            other => pass.outward(other),
        }
    }
}

#[test]
fn a_stream_takes_a_detour_when_all_the_nearest_relays_refuse_it() {
    let mut world = World::running(Settings { cells: Some(16), ..lossy(1, 32, 40) });
    let cell = |world: &World, node| Cell::new(world.id(node).prefix(), 32, Some(16));
    let far = |&node: &Node| cell(&world, node).distance(topic(0).id().prefix()) == 1;
    let reader = world.relays().into_iter().find(far).unwrap();
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Shunned::default());
    world.set_build(reader, Arc::new(build));
    world.kill(reader);
    world.start(reader);
    world.run_for(10 * SECOND);
    assert!((0..6).any(|_| world.subscribe(reader, &topic(0), None).is_ok()));
}
