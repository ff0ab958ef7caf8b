//! Those who join a shared stream get nothing from before they came.

use std::collections::VecDeque;
use std::sync::Arc;

use base::{Instant, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Item;
use mesh::{Call, Command, Core, Frame, Input, Reply};
use sim::{Blocks, Node, SHARED, World};

use super::callbacks::keepers;
use super::{chat, counting_scans};
use crate::{SECOND, lossy, topic};

const CALL: Call = Call { session: SHARED, number: 1 };

pub fn share(world: &mut World, reader: Node) {
    let command = Command::Subscribe { topic: topic(0), after: None };
    world.inject(reader, world.now(), Input::Command { call: CALL, command });
    assert!(matches!(world.wait(CALL), Reply::Subscribed(Ok(_))));
}

/// How many messages the stream gives before it has caught up, or refuses.
pub fn catch_up(world: &mut World, reader: Node) -> Result<usize, usize> {
    let (asked, mut given) = (world.now(), 0);
    world.inject(reader, asked, Input::Command { call: CALL, command: Command::CatchUp });
    loop {
        match world.wait(CALL) {
            Reply::CaughtUp(outcome) => {
                assert!(world.now() - asked < 9 * SECOND);
                return outcome.map(|()| given).map_err(|_| given);
            }
            reply => given += usize::from(matches!(reply, Reply::Event(_))),
        }
    }
}

#[test]
pub fn a_stream_that_is_cut_off_unnoticed_has_caught_up_only_after_all_that_it_missed() {
    for company in [&[][..], &[0], &[1, 3], &[2, 4]] {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        share(&mut world, reader);
        world.run_for(20 * SECOND);
        assert_eq!(catch_up(&mut world, reader), Ok(0));
        let side: Vec<_> = company.iter().map(|&rank| keepers[rank]).chain([reader]).collect();
        let cut = world.partition(&side, Blocks::Both);
        (0..3).for_each(|_| _ = world.publish(writer, &topic(0), b"old").unwrap());
        assert_eq!(catch_up(&mut world, reader), Err(0), "beside {company:?}");
        world.heal(cut);
        // Its links may take the time of one try.
        let first = catch_up(&mut world, reader);
        let given = first.or_else(|some| catch_up(&mut world, reader).map(|rest| some + rest));
        assert_eq!(given, Ok(3), "beside {company:?}");
    }
}

/// A repeat would go to all who have joined since.
#[test]
pub fn a_shared_stream_takes_no_copy_for_a_retry() {
    for (rank, away_s) in [(0, 25), (1, 25), (2, 25), (0, 60), (1, 60), (2, 60)] {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        share(&mut world, reader);
        world.kill(keepers[3]);
        world.kill(keepers[4]);
        chat(&mut world, &[writer], 20);
        world.kill(keepers[rank]);
        world.run_for(away_s * SECOND);
        keepers[3..].iter().for_each(|&spare| world.start(spare));
        chat(&mut world, &[writer], 40);
        world.start(keepers[rank]);
        world.run_for(40 * SECOND);
        assert_eq!(old_repeats(&mut world), 0, "home {rank}, {away_s} s");
    }
}

fn old_repeats(world: &mut World) -> usize {
    world.replies().iter().filter(|it| matches!(it.reply, Reply::Again { since: 1.., .. })).count()
}

#[test]
fn the_echoes_that_follow_a_homes_empty_return_cost_a_stream_few_reads() {
    let scans = [0, 1, 2].map(|rank| {
        let (mut world, scans) = counting_scans(lossy(1, 5, 2));
        let (reader, writer, home) = (world.relays()[0], world.relays()[1], keepers(&world)[rank]);
        share(&mut world, reader);
        chat(&mut world, &[writer], 20);
        world.kill(home);
        chat(&mut world, &[writer], 30);
        let before = scans.of(topic(0).id());
        world.swap_disk(home, sim::Disk::default());
        world.start(home);
        chat(&mut world, &[writer], 60);
        scans.of(topic(0).id()) - before
    });
    assert!(scans.iter().all(|&it| it <= 2), "{scans:?}");
}

#[test]
fn a_shared_stream_takes_no_echo_for_a_retry() {
    for rank in 0..3 {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader, home) = (world.relays()[0], world.relays()[1], keepers(&world)[rank]);
        share(&mut world, reader);
        chat(&mut world, &[writer], 20);
        world.kill(home);
        chat(&mut world, &[writer], 30);
        world.swap_disk(home, sim::Disk::default());
        world.start(home);
        chat(&mut world, &[writer], 60);
        assert_eq!(old_repeats(&mut world), 0, "home {rank}");
    }
}

/// Keeps all that feeds bring for a second, and drops the tips that would show it.
struct Lagging(VecDeque<(Instant, Input)>);

impl Filter for Lagging {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Frame { frame: Frame::Item { item: Item::Batch(_), .. }, .. } => {
                self.0.push_back((now.instant + SECOND, input))
            }
            Input::Frame { frame: Frame::Tip(_), .. } => {}
            _ => pass.inward(input),
        }
        while let Some((_, input)) = self.0.pop_front_if(|it| it.0 <= now.instant) {
            pass.inward(input);
        }
    }
}

#[test]
fn one_who_joins_a_busy_feed_that_is_behind_gets_nothing_from_before() {
    for is_shared in [true, false] {
        let mut world = World::new(lossy(1, 5, 2));
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Lagging(VecDeque::new()));
        world.set_build(reader, Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        match is_shared {
            true => share(&mut world, reader),
            false => _ = world.subscribe(reader, &topic(0), None).unwrap(),
        }
        for _ in 0..40 {
            world.publish(writer, &topic(0), b"old").unwrap();
            world.run_for(SECOND / 20);
        }
        (!is_shared).then(|| share(&mut world, reader));
        catch_up(&mut world, reader).unwrap();
        world.run_for(30 * SECOND);
        let is_given = |it: &Reply| matches!(it, Reply::Event(_) | Reply::Again { .. });
        let old =
            world.replies().iter().filter(|it| it.call == CALL && is_given(&it.reply)).count();
        assert_eq!(old, 0, "shared: {is_shared}");
    }
}

/// Has the node take the keepers' clock for a minute ahead, as when its own has gained that much.
struct Gaining;

impl Filter for Gaining {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Item { item: Item::Started(start), .. }, .. } =
            &mut input
        {
            start.clock = start.clock + 60 * SECOND;
        }
        pass.inward(input);
    }
}

/// A topic gets ten messages a second, and a newcomer comes after so many. Returns what she has heard a second later.
fn answer_amid_chat(reader_build: sim::Build, comes_after: usize) -> Option<Reply> {
    let mut world = World::new(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    world.set_build(reader, reader_build);
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    share(&mut world, reader);
    for count in 0..comes_after + 10 {
        if count == comes_after {
            let command = Command::CatchUp;
            world.inject(reader, world.now(), Input::Command { call: CALL, command });
        }
        world.send(writer, &topic(0), b"chat");
        world.run_for(SECOND / 10);
    }
    world.replies().into_iter().map(|it| it.reply).find(|it| matches!(it, Reply::CaughtUp(_)))
}

#[test]
fn a_feed_that_only_seems_behind_by_its_nodes_clock_is_joined_at_once() {
    let build = |setup, now| filter(Box::new(Core::new(setup, now)), Gaining);
    let answer = answer_amid_chat(Arc::new(build), 30);
    assert!(matches!(answer, Some(Reply::CaughtUp(Ok(())))), "{answer:?}");
}

/// From the first message on, no read is answered. The feed then pauses for two seconds.
#[derive(Default)]
struct Pausing(Option<Instant>, Vec<Input>);

impl Filter for Pausing {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        let is_paused = self.0.is_some_and(|since| now.instant - since < 2 * SECOND);
        self.1.extract_if(.., |_| !is_paused).for_each(|it| pass.inward(it));
        match &input {
            Input::Frame { frame: Frame::Done { .. }, .. } if self.0.is_some() => {}
            Input::Frame { frame: Frame::Item { .. }, .. } if is_paused => self.1.push(input),
            Input::Frame { frame: Frame::Item { item: Item::Batch(batch), .. }, .. } => {
                self.0 = self.0.or((!batch.deliveries.is_empty()).then_some(now.instant));
                pass.inward(input)
            }
            _ => pass.inward(input),
        }
    }
}

#[test]
fn a_feed_that_has_only_paused_is_not_held_up_by_a_newcomers_read() {
    let build = |it, now| filter(Box::new(Core::new(it, now)), Pausing::default());
    let answer = answer_amid_chat(Arc::new(build), 15);
    assert!(matches!(answer, Some(Reply::CaughtUp(Ok(())))), "{answer:?}");
}

#[test]
fn a_new_stream_gives_nothing_that_was_stamped_while_all_clocks_were_fast() {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    world.nodes().for_each(|node| world.set_clock(node, 2 * 3_600_000));
    world.run_for(10 * SECOND);
    (0..5).for_each(|_| _ = world.publish(writer, &topic(0), b"old").unwrap());
    world.nodes().for_each(|node| world.set_clock(node, 0));
    world.run_for(30 * SECOND);
    share(&mut world, reader);
    catch_up(&mut world, reader).unwrap();
    world.run_for(3 * SECOND);
    assert_eq!(catch_up(&mut world, reader), Ok(0));
}
