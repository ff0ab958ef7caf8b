//! Copies settle without new arrivals, unless the keepers' answers show that they cannot.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use base::{MessageId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Work;
use mesh::{Core, Frame, Input, Output};
use sim::{Node, Settings, World};
use store::{Append, Came};

use crate::{SECOND, keepers, topic};

#[derive(Default)]
struct Script {
    appends: Mutex<Vec<(Node, Append)>>,
    /// Stores then take only their own publishes.
    loses_writes: AtomicBool,
    loses_copies: AtomicBool,
}

struct Watched(Node, Arc<Script>);

impl Filter for Watched {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_lost = match &input {
            Input::Frame { frame: Frame::Request(it), .. } => {
                self.1.loses_writes.load(Relaxed) && matches!(it.work, Work::Store(_))
            }
            Input::Frame { frame: Frame::Replica(note), .. } => {
                self.1.loses_copies.load(Relaxed) && format!("{note:?}").contains("Records")
            }
            _ => false,
        };
        if !is_lost {
            pass.inward(input);
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Append(append) = &output {
            self.1.appends.lock().unwrap().push((self.0, append.clone()));
        }
        pass.outward(output);
    }
}

impl Script {
    fn start() -> (World, Arc<Self>) {
        let mut world = World::new(Settings { relays: 1, ..Settings::default() });
        let script = Arc::<Self>::default();
        for store in world.stores() {
            let script = script.clone();
            let build =
                move |it, now| filter(Box::new(Core::new(it, now)), Watched(store, script.clone()));
            world.set_build(store, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.run_for(30 * SECOND);
        (world, script)
    }

    /// Each time that a store has handed the message to its disk.
    fn arrivals(&self, id: MessageId) -> Vec<(Node, Came)> {
        let appends = self.appends.lock().unwrap();
        let own = appends.iter().filter(|it| it.1.record.id() == id);
        own.map(|(store, append)| (*store, Came::of(append.arrived))).collect()
    }
}

#[test]
fn a_dead_home_makes_no_message_arrive_again() {
    let (mut world, script) = Script::start();
    let (id, _) = world.publish(world.relays()[0], &topic(0), b"m").unwrap();
    world.run_for(2 * SECOND);
    world.power_cut(keepers(&world)[2]);
    world.run_for(600 * SECOND);
    assert_eq!(script.arrivals(id).len(), 4, "three took it, and a spare copies it");
}

#[test]
fn a_copy_is_dated_back_though_all_keepers_lost_power_before_it_had_settled() {
    let (mut world, script) = Script::start();
    let (id, _) = world.publish(world.relays()[0], &topic(0), b"m").unwrap();
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    world.stores().into_iter().for_each(|store| world.start(store));
    world.run_for(60 * SECOND);
    for &home in &keepers(&world)[..2] {
        world.kill(home);
        world.swap_disk(home, <_>::default());
        world.start(home);
    }
    world.run_for(60 * SECOND);
    let copies = script.arrivals(id).split_off(3);
    assert!(copies.len() >= 2 && copies.iter().all(|it| it.1 == Came::Backdated), "{copies:?}");
}

#[test]
fn a_failed_publish_is_on_three_keepers_within_20_seconds_and_then_rests() {
    let (mut world, script) = Script::start();
    script.loses_writes.store(true, Relaxed);
    let homes = keepers(&world)[..3].to_vec();
    let (_, id) = world.send(homes[1], &topic(0), b"m");
    world.run_for(20 * SECOND);
    assert!(homes.iter().all(|home| world.disk(*home).messages().contains(&id)));
    world.run_for(900 * SECOND);
    assert_eq!(script.arrivals(id).len(), 4, "one took it, and then three together");
}

#[test]
fn a_copy_that_nobody_takes_arrives_again_at_doubling_intervals() {
    let (mut world, script) = Script::start();
    [&script.loses_writes, &script.loses_copies].iter().for_each(|it| it.store(true, Relaxed));
    let (_, id) = world.send(keepers(&world)[1], &topic(0), b"m");
    world.run_for(1200 * SECOND);
    assert_eq!(script.arrivals(id).len(), 7, "after 11 s, and then after 22, 44, 88, 176 and 352");
}
