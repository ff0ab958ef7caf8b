//! One liar can neither hide a chapter nor take a topic's messages away.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Draft, Key, Map, MessageId, Now, Refusal, Stamp, Topic, TopicId, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Finding, Found, Item, Request, Work};
use mesh::{Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Node, Settings, World};

use super::readers::{DAY_MS, lacking, read_on, set_clocks};
use super::{Busy, small_chapters};
use crate::readers::unsure_history;
use crate::{SECOND, topic};

/// Passes each frame that a node sends through a function, which may change or drop it.
struct Tap<F>(F);

impl<F: FnMut(Now, &mut Frame) -> bool + Send + 'static> Filter for Tap<F> {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &mut output
            && !self.0(now, frame)
        {
            return;
        }
        pass.outward(output);
    }
}

pub fn tap(
    world: &mut World,
    node: Node,
    tap: impl Fn(Now, &mut Frame) -> bool + Clone + Send + Sync + 'static,
) {
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Tap(tap.clone()));
    world.set_build(node, Arc::new(build));
}

/// Starts `node`, and lists the topic of each request and subscription that it sends.
pub fn count_requests(world: &mut World, node: Node) -> Arc<Mutex<Vec<TopicId>>> {
    let asked = Arc::<Mutex<Vec<_>>>::default();
    let list = asked.clone();
    tap(world, node, move |_, frame| {
        match frame {
            Frame::Request(request) => list.lock().unwrap().push(request.work.topic()),
            Frame::Subscribe { topic, .. } => list.lock().unwrap().push(*topic),
            _ => {}
        }
        true
    });
    world.start(node);
    asked
}

/// Restarts `node`, which then loses its requests to store the listed messages in a chapter, for so `long`.
pub fn hold_up(world: &mut World, node: Node, long: Duration) -> Arc<Mutex<Vec<MessageId>>> {
    let (slow, first) = (Arc::<Mutex<Vec<_>>>::default(), Arc::new(Mutex::new(Map::default())));
    let ids = slow.clone();
    tap(world, node, move |now, frame| {
        let Frame::Request(Request { work: Work::Store(bundle), .. }) = frame else { return true };
        let is_slow =
            bundle[0].topic().is_chapter() && ids.lock().unwrap().contains(&bundle[0].id());
        !is_slow
            || now.instant - *first.lock().unwrap().entry(bundle[0].id()).or_insert(now.instant)
                > long
    });
    world.stop(node);
    world.start(node);
    world.settle(30 * SECOND).unwrap();
    slow
}

pub fn started(mut world: World) -> Busy {
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    Busy::of(world)
}

pub fn keepers(world: &World) -> Vec<Node> {
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    group.keepers.iter().map(|id| world.node(*id).unwrap()).collect()
}

/// Has `node` change its answers to readers.
fn falsify(world: &mut World, node: Node, lie: fn(&mut Finding)) {
    tap(world, node, move |_, frame| {
        if let Frame::Done { reading: Some(reading), .. } = frame {
            let mut finding: Finding = codec::decode(&reading.body).unwrap();
            lie(&mut finding);
            reading.body = codec::encode(&finding).into();
        }
        true
    });
}

#[test]
fn a_home_that_denies_all_chapters_hides_none_though_the_other_homes_are_down() {
    let mut world = World::new(small_chapters(11));
    let keepers = keepers(&world);
    falsify(&mut world, keepers[0], |finding| {
        finding.has_chapters = false;
        if let Found::Page { records, .. } = &mut finding.found {
            records.retain(|it| !it.topic().is_contents());
        }
    });
    let mut busy = started(world);
    busy.publish(40, 20, 300);
    busy.run_for(2 * SECOND);
    let newcomer = busy.world.add(sim::Role::Relay);
    busy.world.start(newcomer);
    busy.run_for(10 * SECOND);
    keepers[1..3].iter().for_each(|&home| busy.world.kill(home));
    assert!(busy.share_at_home() < 0.6);
    assert_eq!(unsure_history(&mut busy.world, newcomer), busy.expected());
}

/// Whether the cursor of a partial page leads to a message of the first of two chapters, whose pointer a liar hides.
fn leads_to_a_hidden_chapter(reader_ahead_ms: i64) -> bool {
    let mut world = World::new(Settings { stores: 30, ..small_chapters(11) });
    let (keepers, writer, reader) = (keepers(&world), world.relays()[0], world.relays()[1]);
    falsify(&mut world, keepers[0], |finding| {
        if let Found::Page { records, keys } = &mut finding.found
            && !finding.has_chapters
        {
            let all = records.iter().map(base::Record::key).chain(keys.iter().copied());
            let first = all.min();
            records.retain(|it| Some(it.key()) != first);
            keys.retain(|it| Some(*it) != first);
        }
    });
    let mut world = started(world).world;
    (0..2).for_each(|_| _ = world.publish(writer, &topic(0), b"before").unwrap());
    let now = world.wall(keepers[1], world.now());
    let terms = |salt| (now, now + 10 * SECOND, now + 15 * SECOND, salt);
    let id = |salt| topic(0).id().chapter(&codec::encode(&terms(salt)));
    let salt =
        (0..).find(|it| id(*it).prefix().wrapping_sub(topic(0).id().prefix()) >> 60 == 8).unwrap();
    super::readers::point(&mut world, keepers[1], terms(salt));
    let hidden = world.seal(writer, world.now(), &topic(0), b"hidden");
    let call = world.command(writer, Command::Publish(hidden.in_chapter(id(salt))));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.run_for(120 * SECOND);
    world.publish(writer, &topic(0), b"after").unwrap();
    let now = world.wall(keepers[1], world.now());
    super::readers::point(&mut world, keepers[1], (now, now + SECOND, now + 9 * SECOND, 0));
    world.set_clock(reader, reader_ahead_ms);
    keepers[1..3].iter().for_each(|&home| world.kill(home));
    let page = crate::readers::partial_page(&mut world, reader, Start::Latest, 2).unwrap();
    assert!(!page.complete && page.messages[0].payload == b"before"[..], "it is not hidden");
    keepers[1..3].iter().for_each(|&home| world.start(home));
    world.run_for(30 * SECOND);
    read_on(&mut world, reader, &mut { page.newer }).0.contains(&hidden.id())
}

#[test]
fn the_cursor_of_a_partial_page_leads_to_a_hidden_chapter_though_its_nodes_clock_is_behind() {
    assert!(leads_to_a_hidden_chapter(0));
    assert!(leads_to_a_hidden_chapter(-100_000), "the cursor skips it");
}

#[test]
fn a_keeper_that_lists_nothing_and_says_that_there_is_more_makes_no_page_short() {
    let mut world = World::new(Settings::default());
    let (liar, reader) = (keepers(&world)[0], world.relays()[0]);
    falsify(&mut world, liar, |finding| {
        if let Found::Page { records, keys } = &mut finding.found {
            (*records, *keys, finding.more) = (Vec::new(), Vec::new(), true);
        }
    });
    let mut world = started(world).world;
    (0..20).for_each(|_| _ = world.publish(reader, &topic(0), b"m").unwrap());
    for _ in 0..10 {
        let page = world.page(reader, &topic(0), Start::Latest, 10).unwrap();
        assert_eq!(page.messages.len(), 10, "the page is short");
    }
}

#[test]
fn a_source_that_keeps_quiet_about_a_first_chapter_only_delays_a_stream() {
    let mut world = World::new(small_chapters(12));
    for node in world.stores() {
        tap(&mut world, node, |_, frame| match frame {
            Frame::Item { item: Item::Batch(it), .. } if it.topic == topic(0).id() => {
                it.reports.iter().all(|report| !report.has_chapters)
            }
            _ => true,
        });
    }
    let mut busy = started(world);
    let stream = busy.world.subscribe(busy.world.relays()[0], &topic(0), None).unwrap();
    busy.publish(30, 20, 300);
    busy.run_for(120 * SECOND);
    assert_eq!(busy.streamed(stream), busy.expected());
}

#[test]
fn a_relay_cannot_have_a_message_acknowledged_in_another_chapter() {
    let mut world = World::new(Settings { cells: Some(4), relays: 12, ..small_chapters(13) });
    let moved = Arc::new(Mutex::new(0));
    for liar in world.nodes() {
        let (id, count) = (world.id(liar), moved.clone());
        tap(&mut world, liar, move |_, frame| {
            if let Frame::Request(Request { work: Work::Store(bundle), attempt, .. }) = frame
                && bundle[0].topic().is_chapter()
                && bundle[0].origin() != id
                && attempt.nonce[0] % 32 == 0
            {
                let mut beside = bundle[0].topic();
                beside.0[9] ^= 1;
                *bundle = bundle[0].in_chapter(beside).into();
                *count.lock().unwrap() += 1;
            }
            true
        });
    }
    let mut busy = started(world);
    busy.publish(60, 20, 300);
    busy.run_for(10 * SECOND);
    assert!(*moved.lock().unwrap() > 0);
    assert_eq!((busy.history(busy.world.relays()[1]), busy.refused), (busy.expected(), 0));
}

/// Writes a pointer as `author`, to a chapter that takes what is sent in `range` and closes at `closes`.
fn point(world: &mut World, author: Node, range: [Stamp; 2], closes: Stamp) -> Result<(), Refusal> {
    let payload = &codec::encode(&(range, closes, 1_u32, Stamp::MAX));
    let (origin, sent_at) = (world.id(author), world.wall(author, world.now()));
    let draft = Draft { origin, sent_at, salt: 0, sender: "", payload };
    let pointer = Topic::contents(topic(0).id()).seal_unsigned(draft).unwrap();
    let call = world.command(author, Command::Publish(pointer));
    let Reply::Published(result) = world.wait(call) else { unreachable!() };
    result.map(drop)
}

#[test]
fn only_a_keeper_can_write_a_pointer_and_a_false_one_loses_nothing() {
    let mut busy = Busy::new(small_chapters(14));
    let (liar, reader) = (keepers(&busy.world)[1], busy.world.relays()[0]);
    assert!(point(&mut busy.world, reader, [Stamp(0), Stamp::MAX], Stamp::MAX).is_err());
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    let mut cursor = mesh::Cursor::at(topic(0).id(), Key::MIN);
    let mut polled = Vec::new();
    for round in 0..10 {
        busy.publish(6, 20, 300);
        let now = busy.world.wall(liar, busy.world.now());
        let (range, closes) = match round % 5 {
            0 => ([Stamp(0), Stamp::MAX], Stamp::MAX),
            1 => ([now, now + 3600 * SECOND], now),
            2 => ([now, now + 3600 * SECOND], now + 6 * SECOND),
            3 => ([now + SECOND, now], Stamp(0)),
            _ => ([now, now + 2 * SECOND], Stamp::MAX),
        };
        point(&mut busy.world, liar, range, closes).unwrap();
        polled.extend(busy.follow(&mut cursor, 100));
    }
    busy.run_for(10 * SECOND);
    polled.extend(busy.follow(&mut cursor, 100));
    let all = busy.expected();
    assert!(all.len() == 1200 && all.iter().all(|id| polled.contains(id)));
    assert!(busy.share_at_home() < 0.6);
    assert_eq!((busy.history(reader), busy.streamed(stream)), (all.clone(), all));
}

#[test]
fn a_flood_of_pointers_gets_quick_refusals_and_loses_no_publish() {
    let mut busy = Busy::new(small_chapters(15));
    let (liar, reader) = (keepers(&busy.world)[1], busy.world.relays()[0]);
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(10, 20, 300);
    busy.run_for(SECOND);
    let closes = busy.world.wall(liar, busy.world.now()) + 60 * SECOND;
    for from in 0..140 {
        point(&mut busy.world, liar, [Stamp(from), closes], closes).unwrap();
    }
    let asked = busy.world.now();
    let page = busy.world.page(reader, &topic(0), mesh::Start::Latest, 50);
    assert!(page.is_err_and(|it| it == Refusal::Overloaded) && busy.world.now() - asked < SECOND);
    let ended = |it: sim::Heard| it.call == stream && matches!(it.reply, Reply::Subscribed(Err(_)));
    assert!(busy.world.replies().into_iter().any(ended));
    busy.publish(70, 20, 300);
    busy.run_for(SECOND);
    assert_eq!((busy.history(reader), busy.refused), (busy.expected(), 0));
}

/// A date of 32 bits would end in the year 2112.
#[test]
fn a_publish_that_reaches_its_chapter_too_late_goes_home_whatever_the_arrival_clock_shows() {
    let lacks = |years: i64| {
        let mut world = World::new(small_chapters(5));
        world.stores().into_iter().for_each(|it| world.set_clock(it, years * 365 * DAY_MS));
        let mut busy = started(world);
        set_clocks(&mut busy.world, 0);
        busy.run_for(10 * SECOND);
        let [writer, reader, ..] = busy.world.relays()[..] else { unreachable!() };
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        let slow = hold_up(&mut busy.world, writer, 4 * SECOND);
        busy.publish(20, 20, 300);
        let (now, mut paged) = (busy.world.now(), Vec::new());
        let records: Vec<_> =
            (0..30).map(|_| busy.world.seal(writer, now, &topic(0), b"slow")).collect();
        slow.lock().unwrap().extend(records.iter().map(base::Record::id));
        busy.publish(1, 20, 300);
        for record in records {
            busy.send(writer, record);
            busy.run_for(SECOND / 2);
        }
        for _ in 0..20 {
            paged.extend(read_on(&mut busy.world, reader, &mut cursor).0);
            busy.run_for(SECOND);
        }
        busy.run_for(120 * SECOND);
        assert!(busy.share_at_home() < 0.7, "{}", busy.share_at_home());
        [lacking(&busy, &busy.streamed(stream)), lacking(&busy, &paged)]
    };
    assert_eq!([lacks(50), lacks(200)], [[0; 2]; 2]);
}
