//! A try that waits in a queue until its retry has been answered.

use std::sync::{Arc, Mutex};

use base::{Now, Refusal};
use lab::adversary::{Filter, Pass, filter};
use mesh::frame::Work;
use mesh::{Command, Core, Frame, Input, Reply};
use sim::{Settings, World};

use crate::readers::keepers;
use crate::{SECOND, ids, topic};

/// Hands the first write that it is sent to the script.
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

/// A void message is sent again with a new stamp, so its user would see both.
#[test]
#[should_panic(expected = "the void try is in history")]
fn a_try_that_was_called_void_stays_so_though_it_later_meets_a_clock_as_wrong() {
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
    assert!(matches!(retry, Reply::Published(Err(Refusal::NeverStored))), "{retry:?}");

    world.set_clock(home, AHEAD_MS);
    world.inject(home, world.now(), held.lock().unwrap().remove(0));
    world.run_for(SECOND);
    world.set_clock(home, 0);
    world.run_for(60 * SECOND);
    assert_eq!(ids(&world.history(origin, &topic(0)).unwrap()), [], "the void try is in history");
}
