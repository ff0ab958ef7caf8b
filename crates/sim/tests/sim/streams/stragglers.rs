//! A message that reaches one keeper well before the others reaches every stream all the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::{Instant, Now, Record, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Command, Core, Frame, Input, Start};
use sim::{Blocks, Node, Role, Settings, World};

use super::callbacks::keepers;
use crate::{SECOND, ids, topic};

/// Takes each publish two seconds late.
#[derive(Default)]
struct Slow(Vec<(Instant, Input)>);

impl Filter for Slow {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.0.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(_), .. }), ..
            } => self.0.push((now.instant + 2 * SECOND, input)),
            _ => pass.inward(input),
        }
    }
}

/// The root has sent the message to an earlier subscriber, and so does not send it again when the
/// other keepers list it. No later message shows the gap.
#[test]
fn a_stream_that_starts_while_one_keeper_alone_has_a_message_gets_it_within_seconds() {
    let misses = |&(quick, wait): &(usize, u32)| {
        let mut world = World::new(Settings::default());
        let (keepers, relays) = (keepers(&world), world.relays());
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Slow::default());
        for slow in keepers.into_iter().filter(|it| *it != keepers[quick]) {
            world.set_build(slow, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [early, late, writer] = relays[..] else { unreachable!() };
        world.subscribe(early, &topic(0), None).unwrap();
        // The last of so many is checked too rarely for that to find it.
        (1..20).for_each(|number| _ = world.subscribe(late, &topic(number), None).unwrap());
        let cursor = world.page(late, &topic(0), Start::Latest, 1).unwrap().newer;
        let (publish, _) = world.send(writer, &topic(0), b"straggler");
        world.run_for(wait * SECOND / 10);
        let stream = world.subscribe(late, &topic(0), Some(cursor)).unwrap();
        assert!(matches!(world.wait(publish), mesh::Reply::Published(Ok(_))));
        world.run_for(12 * SECOND);
        world.events(stream).is_empty()
    };
    let cases = (0..5).flat_map(|quick| [5, 10, 15].map(|wait| (quick, wait)));
    assert_eq!(cases.filter(misses).collect::<Vec<_>>(), []);
}

/// The publish fails, but its store keeps a copy, which repair spreads once the store is back.
#[test]
fn a_failed_publish_that_appears_in_history_reaches_the_streams_and_cursors_that_were_open() {
    let lacks = |&(lone, away): &(usize, u32)| {
        let mut world = World::running(Settings::default());
        let (lone, reader) = (keepers(&world)[lone], world.relays()[0]);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.run_for(20 * SECOND);
        let cut = world.partition(&[lone], Blocks::Both);
        assert!(world.publish(lone, &topic(0), b"typed while cut off").is_err());
        world.run_for(away * SECOND);
        world.publish(reader, &topic(0), b"meanwhile").unwrap();
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        world.heal(cut);
        world.run_for(45 * SECOND);
        let stored = world.history(reader, &topic(0)).unwrap().len();
        let paged = world.page(reader, &topic(0), Start::After(cursor), 9).unwrap().messages;
        assert!(stored == 2 || !keepers(&world)[..3].contains(&lone), "it kept no copy");
        world.events(stream).len() < stored || paged.len() + 1 < stored
    };
    let cases = (0..5).flat_map(|lone| [5, 12, 20, 40, 300].map(|away| (lone, away)));
    assert_eq!(cases.filter(lacks).collect::<Vec<_>>(), []);
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Join,
    Leave,
    Crash,
    /// A store joins as the cut ends, so all keepers catch up with the lone one among their sources.
    LateJoin,
    /// All stores lose power as the cut ends.
    Blackout,
    /// A store joins as the cut ends, and two others are down until it has caught up.
    LateJoinBesideTwoDown,
}

/// How many such publishes, one in each of some topics, history has and a stream or a cursor lacks.
/// No cursor may get an acknowledged message again.
fn missed_beside(seed: u64, change: Change) -> usize {
    let mut world = World::running(Settings { seed, stores: 6, ..Settings::default() });
    let (lone, reader, topics) = (Node(0), world.relays()[0], (0..12).map(topic));
    let streams: Vec<_> =
        topics.clone().map(|it| world.subscribe(reader, &it, None).unwrap()).collect();
    topics.clone().for_each(|it| _ = world.publish(reader, &it, b"before").unwrap());
    world.run_for(20 * SECOND);
    let cut = world.partition(&[lone], Blocks::Both);
    topics.clone().for_each(|it| _ = world.send(lone, &it, b"typed while cut off"));
    world.run_for(30 * SECOND);
    let join = |world: &mut World| {
        let store = world.add(Role::Store);
        world.start(store);
    };
    match change {
        Change::Join => join(&mut world),
        Change::Leave => _ = world.command(Node(1), Command::Leave),
        Change::Crash => (1..6).map(Node).for_each(|store| {
            world.kill(store);
            world.start(store);
        }),
        _ => {}
    }
    world.run_for(40 * SECOND);
    let end = |it| {
        world.publish(reader, &it, b"meanwhile").unwrap();
        world.page(reader, &it, Start::Latest, 1).unwrap().newer
    };
    let cursors: Vec<_> = topics.clone().map(end).collect();
    world.heal(cut);
    match change {
        Change::LateJoin => join(&mut world),
        Change::LateJoinBesideTwoDown => {
            [1, 2].into_iter().for_each(|store| world.kill(Node(store)));
            join(&mut world);
            world.run_for(30 * SECOND);
            [1, 2].into_iter().for_each(|store| world.start(Node(store)));
        }
        Change::Blackout => {
            (0..6).for_each(|store| world.power_cut(Node(store)));
            (0..6).for_each(|store| world.start(Node(store)));
        }
        _ => {}
    }
    world.run_for(90 * SECOND);
    let (mut appeared, mut missed) = (0, 0);
    for ((topic, stream), cursor) in topics.zip(streams).zip(cursors) {
        let mut failed = world.history(reader, &topic).unwrap();
        failed.retain(|it| it.origin == world.id(lone));
        let paged = world.page(reader, &topic, Start::After(cursor), 9).unwrap().messages;
        assert!(paged.iter().all(|it| it.payload != b"before"[..]), "{seed} {change:?}: a repeat");
        let paged = ids(&paged);
        let streamed: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        appeared += failed.len();
        missed +=
            ids(&failed).iter().filter(|id| !paged.contains(id) || !streamed.contains(id)).count();
    }
    assert!(appeared > 0, "{seed} {change:?}: it kept no copy");
    missed
}

#[test]
fn readers_get_a_failed_publish_whose_keepers_change_or_restart_before_it_appears() {
    let changes = [Change::Join, Change::Leave, Change::Crash, Change::LateJoin];
    let missed =
        changes.map(|change| (0..6).map(|seed| missed_beside(seed, change)).sum::<usize>());
    assert_eq!(missed, [0; 4]);
}

#[test]
fn readers_get_a_failed_publish_that_appears_as_all_stores_return_from_a_power_cut() {
    let missed: Vec<_> = (0..6).map(|seed| missed_beside(seed, Change::Blackout)).collect();
    assert_eq!(missed, [0; 6], "only history has them");
}

/// The copy looks just like an acknowledged message that those two hold as well, until they return.
#[test]
fn readers_get_a_failed_publish_that_spreads_while_two_keepers_are_down() {
    let missed = (0..6).map(|seed| missed_beside(seed, Change::LateJoinBesideTwoDown));
    assert_eq!(missed.sum::<usize>(), 0, "only history has them");
}

/// Only the lone keeper can still tell it from an acknowledged one, though it `restarts`.
#[test]
fn readers_get_a_failed_publish_that_spreads_after_both_other_homes_have_lost_their_disks() {
    for (seed, restarts) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::running(Settings { seed, ..Settings::default() });
        let (mut homes, reader) = (keepers(&world)[..3].to_vec(), world.relays()[0]);
        let lone = homes.remove(seed as usize);
        world.publish(reader, &topic(0), b"before").unwrap();
        world.run_for(30 * SECOND);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        let cut = world.partition(&[lone], Blocks::Both);
        assert!(world.publish(lone, &topic(0), b"typed while cut off").is_err());
        world.run_for(60 * SECOND);
        world.publish(reader, &topic(0), b"meanwhile").unwrap();
        world.run_for(30 * SECOND);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        if restarts {
            world.power_cut(lone);
            world.start(lone);
        }
        for home in homes {
            world.kill(home);
            world.swap_disk(home, <_>::default());
            world.start(home);
        }
        world.heal(cut);
        world.run_for(90 * SECOND);
        let paged = world.page(reader, &topic(0), Start::After(cursor), 9).unwrap().messages;
        let streamed: Vec<_> = world.events(stream).into_iter().map(|it| it.message).collect();
        for given in [paged, streamed] {
            let has = |payload: &[u8]| given.iter().any(|it| it.payload == payload);
            assert!(
                has(b"typed while cut off") && !has(b"before"),
                "{seed}, {restarts}: {given:?}"
            );
        }
    }
}

/// Whether a stream and a cursor get one whose keeper is cut off for so many `minutes`, of a retention of 130.
fn is_given_after(minutes: u32) -> [bool; 2] {
    let mut settings = Settings { relays: 1, retention: 130 * 60 * SECOND, ..Settings::default() };
    settings.replica.vote_out_after = settings.retention;
    let mut world = World::running(settings);
    let (lone, reader) = (keepers(&world)[1], world.relays()[0]);
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    world.run_for(20 * SECOND);
    let cut = world.partition(&[lone], Blocks::Both);
    assert!(world.publish(lone, &topic(0), b"typed while cut off").is_err());
    world.run_for(minutes * 60 * SECOND);
    world.publish(reader, &topic(0), b"meanwhile").unwrap();
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.heal(cut);
    world.run_for(60 * SECOND);
    assert_eq!(world.history(reader, &topic(0)).unwrap().len(), 2, "it kept no copy");
    let paged = world.page(reader, &topic(0), Start::After(cursor), 9).unwrap().messages;
    [world.events(stream).len() == 2, paged.len() == 1]
}

#[test]
fn readers_get_a_failed_publish_that_first_spreads_after_half_a_retention() {
    assert_eq!(is_given_after(66), [true; 2], "only history has it");
}

/// The others could lack an acknowledged message of that age too, because it has expired there.
#[test]
fn readers_get_a_failed_publish_that_first_spreads_just_before_it_expires() {
    assert_eq!(is_given_after(75), [true; 2], "only history has it");
}

/// A keeper without a mark is read from 13 s before the others, and a stream drops only what it has given.
#[test]
fn a_new_stream_gives_no_earlier_message_after_two_stores_restart() {
    let mut world = World::running(Settings::default());
    let ([reader, writer, _], topics) = (world.relays().try_into().unwrap(), (0..40).map(topic));
    let publish = |world: &mut World, payload: &[u8]| {
        let calls: Vec<_> = topics.clone().map(|it| world.send(writer, &it, payload).0).collect();
        calls.into_iter().for_each(|call| _ = world.wait(call));
    };
    world.run_for(20 * SECOND);
    (0..5).for_each(|_| publish(&mut world, b"old"));
    world.run_for(4 * SECOND);
    let streams: Vec<_> =
        topics.clone().map(|it| world.subscribe(reader, &it, None).unwrap()).collect();
    world.run_for(40 * SECOND);
    (0..2).for_each(|store| world.kill(Node(store)));
    world.run_for(3 * SECOND);
    publish(&mut world, b"new");
    world.run_for(12 * SECOND);
    (0..2).for_each(|store| world.start(Node(store)));
    world.run_for(5 * SECOND);
    publish(&mut world, b"new");
    world.run_for(60 * SECOND);
    let gives = |it: &&_| world.events(**it).iter().any(|it| it.message.payload == b"old"[..]);
    assert_eq!(streams.iter().filter(gives).count(), 0, "streams give what came before them");
}

/// Hears of no such request.
struct Deaf(fn(&Work) -> bool);

impl Filter for Deaf {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(&input, Input::Frame { frame: Frame::Request(it), .. } if self.0(&it.work)) {
            pass.inward(input);
        }
    }
}

/// Gets no long record from a fellow, until it restarts.
struct Unrepaired(bool);

impl Filter for Unrepaired {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_long =
            |note| format!("{note:?}").contains("Records") && codec::encode(note).len() > 1000;
        if !matches!(&input, Input::Frame { frame: Frame::Replica(it), .. } if self.0 && is_long(it))
        {
            pass.inward(input);
        }
    }
}

/// Its keeper never loses a link. The publish reaches no other, and the cursor is read from the others.
#[test]
fn a_cursor_gets_one_whose_keeper_was_never_cut_off_though_both_other_homes_lose_their_disks() {
    let mut world = World::new(Settings::default());
    let (keepers, [reader, writer, _]) = (keepers(&world), world.relays().try_into().unwrap());
    let is_long = |work: &Work| matches!(work, Work::Store(it) if it.bytes() > 1000);
    for keeper in keepers {
        let deaf = if keeper == keepers[1] { Work::is_read } else { is_long };
        let is_first = AtomicBool::new(true);
        let build = move |setup, now| {
            let core = filter(Box::new(Core::new(setup, now)), Deaf(deaf));
            filter(core, Unrepaired(is_first.swap(false, Relaxed)))
        };
        world.set_build(keeper, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.run_for(60 * SECOND);
    assert!(world.publish(keepers[1], &topic(0), &[0; 1000]).is_err());
    world.run_for(30 * SECOND);
    world.publish(writer, &topic(0), b"meanwhile").unwrap();
    let page = world.page(reader, &topic(0), Start::Latest, 9).unwrap();
    assert_eq!(page.messages.len(), 1, "it has spread already");
    for home in [keepers[0], keepers[2]] {
        world.kill(home);
        world.swap_disk(home, <_>::default());
        world.start(home);
    }
    world.run_for(60 * SECOND);
    assert_eq!(world.history(reader, &topic(0)).unwrap().len(), 2, "it kept no copy");
    let paged = world.page(reader, &topic(0), Start::After(page.newer), 9).unwrap().messages;
    assert!(paged.iter().any(|it| it.payload.len() == 1000), "only history has it");
}

/// The keeper of this rank has only the failed first try. Those of each `turn` get new disks together.
fn skips_a_retry(seed: u64, rank: usize, turns: &[&[usize]]) -> bool {
    skips_a_retry_past(Away::Paused, seed, rank, turns)
}

/// Why the retry does not reach the keeper of the first try.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Away {
    Paused,
    Down,
    /// Only the writer cannot reach it.
    Unasked,
}

fn skips_a_retry_past(away: Away, seed: u64, rank: usize, turns: &[&[usize]]) -> bool {
    let mut world = World::running(Settings { seed, ..Settings::default() });
    let (keepers, [reader, writer, _]) = (keepers(&world), world.relays().try_into().unwrap());
    let lone = keepers[rank];
    let records: Vec<_> =
        (0..8).map(|it| world.seal(writer, world.now(), &topic(0), &[it])).collect();
    let publish = |world: &mut World| {
        let send = |it: &Record| world.command(writer, Command::Publish(it.clone()));
        let calls: Vec<_> = records.iter().map(send).collect();
        calls.into_iter().all(|it| matches!(world.wait(it), mesh::Reply::Published(Ok(_))))
    };
    let cut = world.partition(&[lone, writer], Blocks::Both);
    assert!(!publish(&mut world));
    assert!(!world.disk(lone).messages().is_empty(), "it kept no copy");
    world.run_for(30 * SECOND);
    world.publish(reader, &topic(0), b"meanwhile").unwrap();
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    match away {
        Away::Paused => world.pause(lone),
        Away::Down => world.power_cut(lone),
        Away::Unasked => _ = world.sever(&[lone], &[writer]),
    }
    world.heal(cut);
    world.run_for(if away == Away::Unasked { 30 } else { 10 } * SECOND);
    assert!(publish(&mut world));
    match away {
        Away::Paused => world.resume(lone),
        Away::Down => world.start(lone),
        Away::Unasked => {}
    }
    for turn in turns {
        world.run_for(30 * SECOND);
        for store in turn.iter().map(|it| keepers[*it]).filter(|it| *it != lone) {
            world.kill(store);
            world.swap_disk(store, <_>::default());
            world.start(store);
        }
    }
    world.run_for(30 * SECOND);
    world.page(reader, &topic(0), Start::After(cursor), 99).unwrap().messages.len() < 8
}

#[test]
fn a_cursor_gets_an_acknowledged_retry_after_its_copies_have_been_replaced() {
    let laps = [&[0][..], &[1], &[2], &[3], &[4]].repeat(3);
    let cases = (0..3).flat_map(|seed| (0..5).map(move |rank| (seed, rank)));
    let skipped = cases.filter(|&(seed, rank)| skips_a_retry(seed, rank, &laps));
    assert_eq!(skipped.collect::<Vec<_>>(), []);
}

/// The spares copy nothing that three homes hold, so the first try's keeper must learn of the retry.
#[test]
fn a_cursor_gets_a_retry_after_the_spares_and_then_two_homes_at_once_have_lost_their_disks() {
    assert!(!skips_a_retry(0, 0, &[&[3], &[4], &[1, 2]]), "the cursor skips it");
}

#[test]
fn a_cursor_gets_a_retry_however_it_went_past_the_first_trys_keeper() {
    for away in [Away::Paused, Away::Down, Away::Unasked] {
        for (rank, others) in [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])] {
            let turns = [&[3][..], &[4], &others];
            assert!(!skips_a_retry_past(away, rank as u64, rank, &turns), "{away:?}, {rank}");
        }
    }
}
