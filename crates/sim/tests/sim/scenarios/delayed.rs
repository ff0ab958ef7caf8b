//! A try that waits in a queue until its retry has been answered.

use std::sync::{Arc, Mutex};

use base::{Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Work;
use mesh::{Command, Core, Frame, Input, Reply};
use sim::{Node, Settings, World};

use crate::readers::keepers;
use crate::{SECOND, ids, topic};

/// Hands the first write that it is sent after each start to the script.
struct Queue(Arc<Mutex<Vec<Input>>>, bool);

impl Filter for Queue {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_write = match &input {
            Input::Frame { frame: Frame::Request(it), .. } => matches!(it.work, Work::Store(_)),
            _ => false,
        };
        match is_write && !std::mem::replace(&mut self.1, true) {
            true => self.0.lock().unwrap().push(input),
            false => pass.inward(input),
        }
    }
}

/// Its key keeps its time after the refusal, so the late try and every retry are one message.
fn assert_that_a_delayed_try_is_its_retry(fault: Option<fn(&mut World, Node)>) {
    const AHEAD_MS: i64 = 3_600_000;
    let mut world = World::new(Settings::default());
    let (origin, home, held) = (world.relays()[0], keepers(&world)[0], Arc::default());
    let queue = Arc::clone(&held);
    let build =
        move |it, now| filter(Box::new(Core::new(it, now)), Queue(Arc::clone(&queue), false));
    world.set_build(home, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.set_clock(origin, AHEAD_MS);
    let record = world.seal(origin, world.now(), &topic(0), b"wild");
    world.set_clock(origin, 0);
    let [_, retry] = [(); 2].map(|()| {
        let call = world.command(origin, Command::Publish(record.clone()));
        world.wait(call)
    });
    assert!(matches!(retry, Reply::Published(Err(Refusal::WrongTime))), "{retry:?}");

    let restarts = fault.is_some();
    if let Some(fault) = fault {
        fault(&mut world, home);
        world.settle(60 * SECOND).unwrap();
        // This shows the origin's new link.
        world.publish(origin, &topic(0), b"later").unwrap();
    }
    let mut held = std::mem::take(&mut *held.lock().unwrap());
    assert_eq!(held.len(), 1 + usize::from(restarts));
    let Some(&Input::Frame { link, .. }) = held.last() else { panic!("not a frame") };
    let Input::Frame { frame, .. } = held.remove(0) else { panic!("not a frame") };

    world.set_clock(home, AHEAD_MS);
    world.inject(home, world.now(), Input::Frame { link, frame });
    world.run_for(SECOND);
    world.set_clock(home, 0);
    world.run_for(60 * SECOND);
    let retry = world.command(origin, Command::Retry(record.clone()));
    assert!(matches!(world.wait(retry), Reply::Published(Ok(_))));
    let history = ids(&world.history(origin, &topic(0)).unwrap());
    assert_eq!(history[usize::from(restarts)..], [record.id()]);
}

#[test]
fn a_refused_try_is_one_message_with_its_retry_though_it_later_meets_a_clock_as_wrong() {
    assert_that_a_delayed_try_is_its_retry(None);
}

#[test]
fn a_refused_try_is_one_message_with_its_retry_though_its_keeper_restarts() {
    assert_that_a_delayed_try_is_its_retry(Some(|world, home| {
        world.kill(home);
        world.start(home);
    }));
}

#[test]
fn a_retry_that_was_refused_for_its_time_is_taken_once_that_time_has_come() {
    let mut world = World::running(Settings::default());
    let origin = world.relays()[0];
    world.set_clock(origin, 16 * 60_000);
    let record = world.seal(origin, world.now(), &topic(0), b"early");
    world.set_clock(origin, 0);
    for expected in [Err(Refusal::WrongTime), Ok(())] {
        let call = world.command(origin, Command::Publish(record.clone()));
        let Reply::Published(result) = world.wait(call) else { panic!("not a publish's answer") };
        assert_eq!(result.map(drop), expected);
        world.run_for(90 * SECOND);
    }
}

#[test]
fn a_refused_try_is_one_message_with_its_retry_though_its_keeper_loses_its_disk() {
    assert_that_a_delayed_try_is_its_retry(Some(|world, home| {
        world.power_cut(home);
        world.swap_disk(home, <_>::default());
        world.start(home);
        world.run_for(120 * SECOND);
    }));
}
