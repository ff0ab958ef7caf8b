//! Who gets through to whom, and what a node makes of those that do not.

use std::net::SocketAddr;
use std::sync::Arc;

use base::{Instant, Now};
use mesh::{Command, Input, Machine, Output};
use sim::{Disk, Node, Role, Settings, World};

use super::operators::for_each_seed;
use crate::{SECOND, topic};

/// Dials one address again and again, and never says hello.
struct Mute {
    address: SocketAddr,
    per_second: u32,
    next: Instant,
}

impl Machine for Mute {
    fn handle(&mut self, now: Now, _: Input, out: &mut Vec<Output>) {
        if self.next <= now.instant {
            self.next = now.instant + SECOND / self.per_second;
            out.push(Output::Dial { address: self.address, peer: None, is_pressing: false });
        }
    }

    fn next_wake(&self) -> Instant {
        self.next
    }
}

#[test]
fn a_stranger_that_never_says_hello_keeps_no_neighbour_out() {
    mute_stranger(true);
}

#[test]
fn a_mute_stranger_that_dials_seldom_keeps_no_neighbour_out() {
    mute_stranger(false);
}

fn mute_stranger(faulty: bool) {
    for_each_seed(|seed| {
        let mut world = World::running(Settings { seed, relays: 1, ..Settings::default() });
        let (relay, stranger) = (world.relays()[0], world.add(Role::Stranger));
        let address = Node(0).address();
        world.set_build(
            stranger,
            Arc::new(move |_, _| {
                Box::new(Mute {
                    address,
                    per_second: if faulty { 400 } else { 100 },
                    next: Instant(0),
                })
            }),
        );
        world.start(stranger);
        world.run_for(3 * SECOND);
        world.kill(relay);
        world.start(relay);
        world.run_for(3 * SECOND / 2);
        let linked = world.neighbours(relay).contains(&Node(0));
        linked.then_some(()).ok_or("the store has turned its neighbour away".into())
    });
}

#[test]
fn a_store_with_a_new_key_at_an_old_address_is_reached() {
    new_key(true);
}

#[test]
fn a_store_with_a_new_key_at_a_new_address_is_reached() {
    new_key(false);
}

fn new_key(faulty: bool) {
    for_each_seed(|seed| {
        let mut world = World::running(Settings { seed, stores: 6, ..Settings::default() });
        let (relays, store) = (world.relays(), Node(5));
        let old = world.id(store);
        // The store dies soon after it has signed a checkpoint with a relay.
        let has_signed = |world: &mut World| {
            let peers = world.peers(*relays.iter().max_by_key(|&&it| world.id(it)).unwrap());
            peers.iter().any(|peer| peer.id == old && peer.checkpoint.is_some())
        };
        for turn in 0..3000 {
            relays.iter().for_each(|&relay| _ = world.send(relay, &topic(turn % 20), b"hi"));
            world.run_for(SECOND / 20);
            world.replies();
            if has_signed(&mut world) {
                break;
            }
        }
        world.power_cut(store);
        for turn in 0..100 {
            relays.iter().for_each(|&relay| _ = world.send(relay, &topic(turn % 20), b"hi"));
            world.run_for(SECOND / 5);
        }
        for fellow in (0..5).map(Node) {
            let call = world.command(fellow, Command::GiveUp(old));
            world.wait(call);
        }
        world.run_for(60 * SECOND);
        let fresh = world.add(Role::Store);
        let node = if faulty { store } else { fresh };
        let setup = world.setup(fresh).clone();
        *world.setup_mut(node) = mesh::Setup { address: Some(node.address()), ..setup };
        world.swap_disk(node, Disk::default());
        world.start(node);
        world.run_for(600 * SECOND);
        assert_eq!(world.status(relays[0]).stores, 6);
        let others = world.nodes().filter(|&it| it != node && world.is_running(it));
        let apart: Vec<_> = others.filter(|&it| !world.neighbours(it).contains(&node)).collect();
        let health = apart.first().map(|&it| world.status(it).not_ready);
        apart
            .is_empty()
            .then_some(())
            .ok_or(format!("after 10 minutes {apart:?} have no link to it; {health:?}"))
    });
}

/// The seeds in which a relay calls itself cut off ten minutes after `leave` has ended some of its links.
fn seeds_that_say_cut_off(settings: Settings, leave: impl Fn(&mut World, Node)) -> Vec<u64> {
    let says = |&seed: &u64| {
        let mut world = World::running(Settings { seed, ..settings.clone() });
        let relay = world.relays()[0];
        world.run_for(120 * SECOND);
        leave(&mut world, relay);
        let mut seconds = 0;
        let mut is_cut_off = |world: &mut World| {
            world.run_for(SECOND);
            seconds += 1;
            seconds <= 600
                && world.status(relay).not_ready.is_some_and(|it| it.starts_with("no other node"))
        };
        while is_cut_off(&mut world) {}
        seconds > 12
    };
    (0..10).filter(says).collect()
}

#[test]
fn a_relay_is_not_cut_off_because_four_of_twenty_stores_stop() {
    stores_stop(true);
}

#[test]
fn a_relay_is_not_cut_off_because_three_of_twenty_stores_stop() {
    stores_stop(false);
}

fn stores_stop(faulty: bool) {
    let settings = Settings { stores: 20, relays: 1, ..Settings::default() };
    let failed = seeds_that_say_cut_off(settings, |world, relay| {
        world.publish(relay, &topic(0), b"m").unwrap();
        world.run_for(SECOND);
        let count = if faulty { 4 } else { 3 };
        world.stores()[..count].iter().for_each(|&store| world.stop(store));
    });
    assert!(failed.is_empty(), "{failed:?}");
}

/// The store is moved, and moved again with a disk from before the first move.
#[test]
fn a_store_that_learns_of_its_own_old_move_reports_no_twin() {
    let mut world = World::running(Settings { stores: 3, relays: 0, ..Settings::default() });
    world.stop(Node(2));
    let [first, second] = [(); 2].map(|()| world.add_twin(Node(2), true));
    let fourth = world.add(Role::Store);
    for node in [first, fourth] {
        world.start(node);
        world.run_for(30 * SECOND);
    }
    world.stop(first);
    world.start(second);
    for _ in 0..300 {
        world.run_for(SECOND / 10);
        assert_eq!(world.status(second).twin, None);
    }
    assert_eq!(world.status(second).not_ready, None);
}
