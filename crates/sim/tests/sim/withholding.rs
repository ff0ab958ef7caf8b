//! No relay or keeper can hide a message from a subscriber.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use base::{Identity, MessageId, Now, Set};
use checker::adversary::{Filter, Pass, filter};
use membership::View;
use mesh::frame::{Item, Print, Report};
use mesh::{Call, Cell, Core, Frame, Output, Setup, Start};
use sim::{Node, Settings, World};

use crate::{SECOND, ids, lossy, topic};

/// The messages that are withheld are longer than this.
const LONG: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Withholder {
    /// Sends each report, without the record.
    Record,
    /// Leaves out the report as well.
    Batch,
    /// Strikes it from the report.
    Listing,
    /// Sends nothing more, and stays linked.
    Everything { begun: bool },
}

/// One, and how often any has hidden a message.
struct Counted(Withholder, Arc<AtomicUsize>);

impl Filter for Counted {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        // Or the subscriber would go round it.
        if let Output::Send { frame: Frame::Item { item: Item::Started(start), .. }, .. } =
            &mut output
        {
            start.feeder = None;
        }
        if let Output::Send { frame: Frame::Item { item: Item::Batch(batch), .. }, .. } =
            &mut output
        {
            let hides = batch.deliveries.iter().any(|it| it.record.bytes().len() > LONG);
            self.1.fetch_add(hides.into(), Relaxed);
            match &mut self.0 {
                Withholder::Everything { begun } if *begun || hides => return *begun = true,
                _ if !hides => {}
                Withholder::Batch => batch.reports.clear(),
                Withholder::Listing => {
                    batch.reports.iter_mut().for_each(|report| report.arrivals.clear())
                }
                _ => {}
            }
            batch.deliveries.retain(|_| !hides);
        }
        pass.outward(output);
    }
}

/// A reader far from the topic, whose every neighbour withholds, a writer, and the count of that.
fn among_withholders(seed: u64, withholder: Withholder) -> (World, Node, Node, Arc<AtomicUsize>) {
    let hidden = Arc::<AtomicUsize>::default();
    let mut world = World::new(Settings { cells: Some(4), ..lossy(seed, 40, 24) });
    let keepers = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
    let cell = |node| Cell::new(world.id(node).prefix(), 40, Some(4));
    let far =
        world.relays().into_iter().filter(|&it| cell(it).distance(topic(0).id().prefix()) > 0);
    let [reader, writer] = far.take(2).collect::<Vec<_>>().try_into().unwrap();
    for node in world.nodes().collect::<Vec<_>>() {
        let is_keeper = keepers.contains(&world.id(node));
        if node != reader && !is_keeper {
            let hidden = hidden.clone();
            let build = move |setup, now| {
                filter(Box::new(Core::new(setup, now)), Counted(withholder, hidden.clone()))
            };
            world.set_build(node, Arc::new(build));
        }
        world.start(node);
    }
    world.settle(60 * SECOND).unwrap();
    (world, reader, writer, hidden)
}

/// Takes a stream's events. Whatever was `sent` must have been heard or lie ahead of each cursor.
fn check_cursors(
    world: &mut World,
    (stream, honest): (Call, Node),
    sent: &[MessageId],
    heard: &mut Set<MessageId>,
) {
    for event in world.events(stream) {
        assert!(heard.insert(event.message.key.id));
        let ahead =
            ids(&world.page(honest, &topic(0), Start::After(event.cursor), 99).unwrap().messages);
        assert!(sent.iter().all(|id| heard.contains(id) || ahead.contains(id)), "a cursor skips");
    }
}

#[test]
fn a_message_that_a_relay_withholds_is_read_as_soon_as_the_next_one_comes() {
    for (seed, withholder) in
        [(1, Withholder::Record), (2, Withholder::Batch), (4, Withholder::Listing)]
    {
        let (mut world, reader, writer, hidden) = among_withholders(seed, withholder);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let (mut sent, mut heard) = (Vec::new(), Set::default());
        for length in [1, LONG, 1, LONG, LONG, 1] {
            sent.push(world.publish(writer, &topic(0), &vec![0; length]).unwrap().0);
            world.run_for(4 * SECOND);
            check_cursors(&mut world, (stream, writer), &sent, &mut heard);
            assert!(length == LONG || heard.iter().eq(&sent), "{withholder:?}");
        }
        assert!(hidden.load(Relaxed) > 0, "a keeper fed the reader");
    }
}

#[test]
fn a_source_that_falls_silent_is_found_out_and_then_holds_nothing_up_for_long() {
    for seed in [1, 2, 4] {
        let (mut world, reader, writer, hidden) =
            among_withholders(seed, Withholder::Everything { begun: false });
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let (mut sent, mut heard) = (Vec::new(), Set::default());
        for pause in [65, 8, 8, 8, 8] {
            sent.push(world.publish(writer, &topic(0), &[0; LONG]).unwrap().0);
            world.run_for(pause * SECOND);
            check_cursors(&mut world, (stream, writer), &sent, &mut heard);
            assert!(heard.iter().eq(&sent), "{} of {}", heard.len(), sent.len());
        }
        assert!(hidden.load(Relaxed) > 0, "a keeper fed the reader");
    }
}

/// A root that leaves long messages out of its own reports, and signs those anew. If `secretive`,
/// it also passes on none of its witnesses'.
struct FalseRoot {
    identity: Arc<Identity>,
    view: View,
    secretive: bool,
    left_out: Arc<AtomicUsize>,
}

impl Filter for FalseRoot {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Item { item: Item::Batch(batch), .. }, .. } =
            &mut output
        {
            let hidden = batch.deliveries.extract_if(.., |it| it.record.bytes().len() > LONG);
            let hidden: Vec<_> = hidden.map(|it| Print::of(it.record.key())).collect();
            self.left_out.fetch_add(hidden.len(), Relaxed);
            let is_own = |report: &Report| report.keeper == self.identity.id().into();
            batch.reports.retain(|report| is_own(report) || !self.secretive);
            for report in batch.reports.iter_mut().filter(|report| is_own(report)) {
                report.arrivals.retain(|(_, print)| !hidden.contains(print));
                let (span, arrivals) = ((report.from, report.to), report.arrivals.clone());
                *report =
                    Report::sign(&self.identity, (batch.topic, self.view, false), span, arrivals);
            }
        }
        pass.outward(output);
    }
}

/// A stream of a topic whose root is a false one, the stream's node, and how many have been left out.
fn below_a_false_root(secretive: bool) -> (World, Node, Call, Arc<AtomicUsize>) {
    let (mut world, id) = (World::new(lossy(6, 5, 1)), topic(0).id());
    let group = world.setup(Node(0)).directory.group(id.prefix()).clone();
    let left_out = Arc::new(AtomicUsize::new(0));
    let count = left_out.clone();
    let build = move |setup: Setup, now| {
        let (identity, left_out) = (setup.identity.clone(), count.clone());
        let liar = FalseRoot { identity, view: group.view, secretive, left_out };
        filter(Box::new(Core::new(setup, now)), liar)
    };
    world.set_build(homes(&world)[0], Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let user = world.relays()[0];
    let stream = listen(&mut world, user);
    (world, user, stream, left_out)
}

/// No tip names it, and no message follows for long enough to show that the witnesses are silent.
#[test]
fn a_message_that_the_root_hides_in_a_burst_comes_within_a_minute() {
    let (mut world, user, stream, _) = below_a_false_root(true);
    world.publish(user, &topic(0), b"chat").unwrap();
    world.publish(user, &topic(0), &[0; LONG]).unwrap();
    (0..40).for_each(|_| _ = world.send(user, &topic(0), b"chat"));
    world.run_for(60 * SECOND);
    assert_eq!(world.events(stream).len(), 42);
}

#[test]
fn a_message_that_the_root_leaves_out_of_its_reports_comes_all_the_same() {
    for (secretive, seconds, lost) in [(false, 20, false), (true, 45, false), (false, 20, true)] {
        let (mut world, user, stream, left_out) = below_a_false_root(secretive);
        if lost {
            // Its first witness has died, and it has had to take another home.
            world.kill(homes(&world)[1]);
            world.run_for(30 * SECOND);
        }
        let (hidden, _) = world.publish(user, &topic(0), &[0; LONG]).unwrap();
        world.run_for(SECOND);
        assert!(left_out.load(Relaxed) > 0);
        for _ in 0..seconds {
            world.publish(user, &topic(0), b"chat").unwrap();
            world.run_for(SECOND);
        }
        let events = world.events(stream);
        assert_eq!(events.len(), seconds + 1, "secretive: {secretive}");
        assert!(events.iter().any(|event| event.message.key.id == hidden));
    }
}

/// Sends no live message to anybody.
struct Mute;

impl Filter for Mute {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(&output, Output::Send { frame, .. } if frame.live_messages().next().is_some())
        {
            pass.outward(output);
        }
    }
}

#[test]
fn one_keeper_cannot_withhold_a_message() {
    let mut world = World::new(lossy(6, 5, 1));
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mute);
    world.set_build(Node(0), Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let user = world.relays()[0];
    for number in 0..30 {
        let stream = world.subscribe(user, &topic(number), None).unwrap();
        world.publish(user, &topic(number), b"live").unwrap();
        world.run_for(SECOND);
        assert_eq!(world.events(stream).len(), 1, "the message of topic {number} is withheld");
    }
}

/// Its tips come through an entry, and there wait for company.
#[test]
fn one_keeper_cannot_withhold_from_a_far_subscriber_or_a_crowd_though_the_next_home_has_restarted()
{
    for (readers, mute) in [(3, 0), (40, 0), (40, 1), (40, 2)] {
        let (mut world, homes) = beside_a_mute_home(7, readers, mute);
        let users = world.relays();
        let streams: Vec<_> = users.iter().map(|&user| listen(&mut world, user)).collect();
        if mute == 0 {
            world.kill(homes[2]);
            world.start(homes[2]);
        }
        world.run_for(20 * SECOND);
        world.publish(users[0], &topic(0), b"live").unwrap();
        world.run_for(7 * SECOND);
        let lacking = streams.into_iter().filter(|it| world.events(*it).is_empty()).count();
        assert_eq!(lacking, 0, "of {readers}, with home {mute} mute");
    }
}

/// An idle link sends nothing, so the subscriber does not see that those tips have stopped.
#[test]
fn one_keeper_cannot_withhold_a_message_while_the_home_that_gives_tips_is_dead() {
    let (mut world, id) = (World::new(lossy(6, 5, 2)), topic(0).id());
    let group = world.setup(Node(0)).directory.group(id.prefix()).clone();
    let [root, last] = [0, 2].map(|turn| group.keepers[(usize::from(id.0[15]) + turn) % 3]);
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mute);
    world.set_build(world.node(root).unwrap(), Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let [reader, writer] = world.relays().try_into().unwrap();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    world.run_for(5 * SECOND);
    world.kill(world.node(last).unwrap());
    world.publish(writer, &topic(0), b"live").unwrap();
    world.run_for(5 * SECOND);
    assert_eq!(world.events(stream).len(), 1, "the message is withheld");
}

/// In their turns as the root.
fn homes(world: &World) -> [Node; 3] {
    let id = topic(0).id();
    let keepers = &world.setup(Node(0)).directory.group(id.prefix()).keepers;
    [0, 1, 2].map(|turn| world.node(keepers[(usize::from(id.0[15]) + turn) % 3]).unwrap())
}

/// A world of several cells whose `mute` home, by its turn as the root, sends no live message.
fn beside_a_mute_home(seed: u64, relays: usize, mute: usize) -> (World, [Node; 3]) {
    let mut world = World::new(Settings { cells: Some(4), ..lossy(seed, 40, relays) });
    let homes = homes(&world);
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Mute);
    world.set_build(homes[mute], Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    (world, homes)
}

/// The last of so many streams is checked too rarely for that to find a message.
fn listen(world: &mut World, user: Node) -> Call {
    (0..20).rev().map(|n| world.subscribe(user, &topic(n), None).unwrap()).last().unwrap()
}

#[test]
fn one_keeper_cannot_withhold_from_anybody_in_a_crowd_with_or_without_the_home_that_gives_tips() {
    let lacking = |(seed, is_dead): (u64, bool)| {
        let (mut world, homes) = beside_a_mute_home(seed, 40, 0);
        let users = world.relays();
        let streams: Vec<_> = users.iter().map(|&user| listen(&mut world, user)).collect();
        world.run_for(20 * SECOND);
        if is_dead {
            world.kill(homes[2]);
        }
        world.publish(users[0], &topic(0), b"live").unwrap();
        world.run_for(9 * SECOND);
        streams.into_iter().filter(|it| world.events(*it).is_empty()).count()
    };
    let cases = (0..3).flat_map(|seed| [(seed, false), (seed, true)]);
    assert_eq!(cases.map(lacking).collect::<Vec<_>>(), [0; 6]);
}

/// Whether far subscribers have a message so many seconds after it has come, just as their entries died.
fn is_heard_past_dead_entries(seed: u64, seconds: u32) -> bool {
    let (mut world, homes) = beside_a_mute_home(seed, 12, 0);
    let is_far = |it: &Node| {
        Cell::new(world.id(*it).prefix(), 40, Some(4)).distance(topic(0).id().prefix()) > 0
    };
    let near: Vec<_> = world.nodes().filter(|it| !is_far(it) && !homes.contains(it)).collect();
    let readers: Vec<_> = world.relays().into_iter().filter(is_far).collect();
    let streams: Vec<_> = readers[..5].iter().map(|&it| listen(&mut world, it)).collect();
    world.run_for(60 * SECOND);
    near.into_iter().for_each(|entry| world.kill(entry));
    world.publish(homes[1], &topic(0), b"live").unwrap();
    world.run_for(seconds * SECOND);
    streams.into_iter().all(|it| world.events(it).len() == 1)
}

#[test]
fn one_keeper_cannot_withhold_for_over_a_minute_while_the_entry_that_passes_tips_on_is_dead() {
    assert_eq!([7, 8, 9, 10].map(|seed| is_heard_past_dead_entries(seed, 60)), [true; 4]);
}

/// Nobody watches a relay, and an idle link sends nothing until its beat.
#[test]
#[should_panic(expected = "is withheld")]
fn one_keeper_cannot_withhold_a_message_while_the_entry_that_passes_tips_on_is_dead() {
    assert!((7..=10).all(|seed| is_heard_past_dead_entries(seed, 9)), "the message is withheld");
}
