//! A cursor's mark on a keeper must never cover a message that its reader has not had.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::{NodeId, Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Upstream;
use mesh::{Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Blocks, Disk, Node, Settings, World};

use crate::readers::partial_page;
use crate::{SECOND, ids, topic};

/// The late message is on the stream's keeper alone, and the sweep for it ends up at another.
#[test]
fn a_stream_that_changes_keepers_during_a_sweep_misses_nothing() {
    for (keeper, cut_after_ms) in (0..3).map(Node).flat_map(|it| [42, 46, 50].map(|ms| (it, ms))) {
        let mut world = World::running(Settings { stores: 3, relays: 3, ..Settings::default() });
        let ([reader, slow, fast], topic) = (world.relays().try_into().unwrap(), topic(0));
        world.set_clock(fast, 60_000);
        world.publish(fast, &topic, b"first").unwrap();
        let cursor = world.page(reader, &topic, Start::Latest, 1).unwrap().newer;
        let stream = world.subscribe(reader, &topic, Some(cursor)).unwrap();
        world.run_for(SECOND);

        let others: Vec<Node> = world.stores().into_iter().filter(|&it| it != keeper).collect();
        let first_cut = world.partition(&others, Blocks::Both);
        let second_cut = world.partition(&[slow, fast], Blocks::Incoming);
        let (publish, late) = world.send(slow, &topic, b"late");
        world.run_for(Duration::from_millis(1));
        world.send(fast, &topic, b"held during the sweep");
        world.run_for(Duration::from_millis(cut_after_ms));
        [first_cut, second_cut].into_iter().for_each(|cut| world.heal(cut));
        let cut = world.partition(&[keeper, slow, fast], Blocks::Both);
        world.run_for(4 * SECOND);
        world.heal(cut);

        assert!(matches!(world.wait(publish), Reply::Published(Ok(_))));
        world.run_for(20 * SECOND);
        assert!(world.events(stream).iter().any(|event| event.message.key.id == late));
    }
}

/// A store is refilled from one fellow, and the reader stops among its copies. It is then refilled
/// from the other, which had them earlier.
#[test]
fn a_reader_part_of_the_way_through_late_copies_survives_their_refill() {
    for seed in 0..6 {
        let mut world =
            World::running(Settings { seed, stores: 5, relays: 2, ..Settings::default() });
        let ([reader, fast], topic) = (world.relays().try_into().unwrap(), topic(0));
        world.set_clock(fast, 60_000);
        let (_, published) = world.publish(fast, &topic, b"first").unwrap();
        let [a, b, c] = [0, 1, 2].map(|rank| world.node(published.copies[rank]).unwrap());
        let cursor = world.page(reader, &topic, Start::Latest, 1).unwrap().newer;
        // The last home has each message well before the others, and the spares have none.
        let spares: Vec<_> =
            world.stores().into_iter().filter(|it| ![a, b, c].contains(it)).collect();
        let cut = world.partition(&spares, Blocks::Both);
        world.set_loss(a, 0.3);
        let late: Vec<_> = (0..20).map(|_| world.send(c, &topic, b"late")).collect();
        let mut unread = Vec::new();
        for (call, id) in late {
            unread.extend(matches!(world.wait(call), Reply::Published(Ok(_))).then_some(id));
        }
        world.set_loss(a, 0.0);
        world.heal(cut);
        world.run_for(30 * SECOND);

        let refill = |world: &mut World, store: Node, away: Node| {
            let cut = world.partition(&[away], Blocks::Both);
            world.kill(store);
            world.swap_disk(store, Disk::default());
            world.start(store);
            world.run_for(10 * SECOND);
            world.heal(cut);
            world.settle(30 * SECOND).unwrap();
        };
        let mut read_from_one = |world: &mut World, cursor, limit| {
            let cut = world.partition(&[a, c], Blocks::Both);
            let page = partial_page(world, b, Start::After(cursor), limit).unwrap();
            world.heal(cut);
            world.settle(30 * SECOND).unwrap();
            unread.retain(|id| !ids(&page.messages).contains(id));
            page.newer
        };
        refill(&mut world, b, c);
        let cursor = read_from_one(&mut world, cursor, 5);
        refill(&mut world, b, a);
        read_from_one(&mut world, cursor, 50);
        assert_eq!(unread, [], "seed {seed}");
    }
}

/// Ends the feeds of a keeper that goes on answering reads, once it is told to.
struct EndsFeeds(Arc<AtomicBool>);

impl Filter for EndsFeeds {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &mut output
            && let Frame::Item { stream, item, .. } = frame
            && self.0.load(Relaxed)
        {
            let (topic, stream) = (item.topic(), *stream);
            *frame = Frame::Ended { topic, stream, reason: Refusal::Unreachable };
        }
        pass.outward(output);
    }
}

/// Restarts `keeper` with [`EndsFeeds`], and returns its switch.
fn may_end_feeds(world: &mut World, keeper: Node) -> Arc<AtomicBool> {
    let ending = Arc::new(AtomicBool::new(false));
    let switch = ending.clone();
    let build =
        move |setup, now| filter(Box::new(Core::new(setup, now)), EndsFeeds(switch.clone()));
    world.set_build(keeper, Arc::new(build));
    world.kill(keeper);
    world.start(keeper);
    world.settle(30 * SECOND).unwrap();
    ending
}

/// The reader is linked to three keepers, or to four of which two fail. Its other ways may be
/// down too when it first tries them.
#[test]
fn a_stream_leaves_its_keepers_for_a_relay_when_too_few_of_them_serve_it() {
    for (seed, (failing, outage)) in (0..12).zip([(1, 0), (2, 0), (1, 5)].into_iter().cycle()) {
        let settings = Settings { seed, stores: 5, relays: 2, ..Settings::default() };
        let (mut world, topic) = (World::running(settings), topic(0));
        let ([reader, writer], stores) = (world.relays().try_into().unwrap(), world.stores());
        let switches: Vec<_> =
            stores[..failing].iter().map(|&it| may_end_feeds(&mut world, it)).collect();
        let linked: Vec<_> = stores[..2 + failing].iter().map(|&it| world.id(it)).collect();
        let deaf = Arc::new(AtomicBool::new(false));
        let switch = deaf.clone();
        let build = move |setup, now| {
            let few = FewLinks { linked: linked.clone(), deaf: switch.clone() };
            filter(Box::new(Core::new(setup, now)), few)
        };
        world.set_build(reader, Arc::new(build));
        world.kill(reader);
        world.start(reader);
        world.run_for(10 * SECOND);
        let stream = world.subscribe(reader, &topic, None).unwrap();

        switches.iter().for_each(|it| it.store(true, Relaxed));
        let mut sent = Vec::new();
        for second in 0..outage + 30 {
            deaf.store(second < outage, Relaxed);
            sent.push(world.publish(writer, &topic, b"chat").unwrap().0);
            world.run_for(SECOND);
        }
        let events = world.events(stream);
        assert_eq!(events.len(), sent.len(), "seed {seed}");
        // Marks stand still for as long as the stream lacks a source.
        let after = Start::After(events.last().unwrap().cursor.clone());
        assert_eq!(ids(&world.page(writer, &topic, after, 50).unwrap().messages), [], "{seed}");
    }
}

/// Links only to some nodes, and while `deaf` is refused by any that it asks to relay a stream.
struct FewLinks {
    linked: Vec<NodeId>,
    deaf: Arc<AtomicBool>,
}

impl Filter for FewLinks {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, peer, address, .. } if !self.linked.contains(&peer) => {
                pass.outward(Output::Close { link });
                pass.inward(Input::DialFailed { address });
            }
            input => pass.inward(input),
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Send {
                link,
                frame: Frame::Subscribe { topic, stream, from: Upstream::Relay(_), .. },
            } if self.deaf.load(Relaxed) => {
                let frame = Frame::Ended { topic, stream, reason: Refusal::Unreachable };
                pass.inward(Input::Frame { link, frame });
            }
            output => pass.outward(output),
        }
    }
}

/// A relay loses a keeper and is given the late message by another. Its subscribers sweep for that
/// before they hear of the change, and so at the old keepers, which lack it.
#[test]
fn a_stream_whose_relay_changes_keepers_sweeps_the_new_ones() {
    for (seed, (holder, lost)) in (0..12).zip([(0, 1), (1, 2), (2, 0)].into_iter().cycle()) {
        let mut settings =
            Settings { seed, stores: 24, relays: 6, cells: Some(4), ..Settings::default() };
        settings.wires.jitter = Duration::from_millis(30);
        let mut world = World::running(settings);
        let (relays, topic) = (world.relays(), topic(0));
        let (_, published) = world.publish(relays[0], &topic, b"first").unwrap();
        let [holder, lost] = [holder, lost].map(|at| world.node(published.copies[at]).unwrap());
        let ending = may_end_feeds(&mut world, lost);
        let streams: Vec<_> =
            relays.iter().map(|&it| world.subscribe(it, &topic, None).unwrap()).collect();

        world.set_clock(relays[0], -60_000);
        let late = world.seal(relays[0], world.now(), &topic, b"late");
        let others: Vec<_> = world.stores().into_iter().filter(|&it| it != holder).collect();
        others.iter().for_each(|&it| world.disk(it).log.set_capacity(Some(0)));
        let call = world.command(relays[0], Command::Publish(late.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Err(_))));
        others.iter().for_each(|&it| world.disk(it).log.set_capacity(None));
        ending.store(true, Relaxed);
        world.publish(relays[1], &topic, b"ends the feed").unwrap();
        world.run_for(SECOND);

        let call = world.command(relays[0], Command::Publish(late.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        world.run_for(20 * SECOND);
        for stream in streams {
            assert!(
                world.events(stream).iter().any(|event| event.message.key == late.key()),
                "seed {seed}"
            );
        }
    }
}

/// The cursor has no mark for the root, which alone has the message when the stream resumes.
#[test]
fn a_resumed_stream_gets_what_was_on_its_way_from_the_root_to_the_other_keepers() {
    let mut world = World::running(Settings { stores: 3, relays: 2, ..Settings::default() });
    let ([reader, writer], id) = (world.relays().try_into().unwrap(), topic(0).id());
    let root = world.setup(reader).directory.group(id.prefix()).keepers[usize::from(id.0[15]) % 3];
    let root = world.node(root).unwrap();
    world.pause(root);
    let cursor = world.page(writer, &topic(0), Start::Latest, 1).unwrap().newer;
    world.resume(root);
    world.run_for(10 * SECOND);

    let others: Vec<_> = world.stores().into_iter().filter(|&it| it != root).collect();
    others.iter().for_each(|&it| world.disk(it).log.set_capacity(Some(0)));
    let message = world.seal(writer, world.now(), &topic(0), b"on its way");
    world.command(writer, Command::Publish(message.clone()));
    world.run_for(SECOND / 2);
    let stream = world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
    world.run_for(SECOND / 2);
    others.iter().for_each(|&it| world.disk(it).log.set_capacity(None));
    let call = world.command(writer, Command::Publish(message.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.run_for(SECOND);
    assert!(world.events(stream).iter().any(|event| event.message.key == message.key()));
}
