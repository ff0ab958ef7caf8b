//! The keepers' shared clock steps, and some hear of it later than others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Reply, Start};
use sim::{Blocks, Node, Settings, World};
use store::{Append, Store};

use crate::readers::unsure_page;
use crate::{SECOND, ids, topic};

/// Keeps a store from hearing its fellows, once it is told to.
struct Deaf(Arc<AtomicBool>);

impl Filter for Deaf {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !(self.0.load(Relaxed) && matches!(input, Input::Frame { frame: Frame::Replica(_), .. }))
        {
            pass.inward(input);
        }
    }
}

/// Returns the switch, which works from the store's next start.
pub fn deafen(world: &mut World, store: Node) -> Arc<AtomicBool> {
    let switch = Arc::<AtomicBool>::default();
    let own = switch.clone();
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Deaf(own.clone()));
    world.set_build(store, Arc::new(build));
    switch
}

/// A network, each store's switch, and the homes of the first topic.
fn network(seed: u64, stores: usize) -> (World, Vec<Arc<AtomicBool>>, [Node; 3]) {
    let mut world = World::new(Settings { seed, stores, relays: 1, ..Settings::default() });
    let switches = world.stores().into_iter().map(|store| deafen(&mut world, store)).collect();
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let (_, published) = world.publish(world.relays()[0], &topic(0), b"first").unwrap();
    let homes = [0, 1, 2].map(|rank| world.node(published.copies[rank]).unwrap());
    (world, switches, homes)
}

/// Restarts `store` as if it had been running in a part of the network whose clock was `ahead`.
fn bring_faster_clock(world: &mut World, store: Node, ahead: Duration) {
    world.kill(store);
    let (record, wall) =
        (world.seal(store, world.now(), &topic(1), b"m"), world.wall(store, world.now()));
    let log = Store::open(world.disk(store).log.clone(), *world.log_mut(store), wall).unwrap();
    let append = Append { record, arrived: wall + ahead, stored_at: wall, copy: false };
    log.append(&[append]).unwrap();
    drop(log);
    world.start(store);
    world.run_for(6 * SECOND);
}

/// One home stamps the publish by the old clock, and is then the only one that the reader can ask.
#[test]
fn a_cursor_that_changes_keepers_misses_no_publish_that_the_clock_stepped_across() {
    for (seed, ahead_s) in (0..6).zip([20, 100, 3600].into_iter().cycle()) {
        let (mut world, deaf, [slow, homes @ ..]) = network(seed, 5);
        let relay = world.relays()[0];
        let spare = world.stores().into_iter().find(|it| *it != slow && !homes.contains(it));
        let late = world.seal(relay, world.now(), &topic(0), b"late");
        deaf[slow.0 as usize].store(true, Relaxed);
        bring_faster_clock(&mut world, spare.unwrap(), ahead_s * SECOND);

        let cut = world.partition(&[slow], Blocks::Both);
        world.publish(relay, &topic(0), b"by the new clock").unwrap();
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
        let cursor = world.page(relay, &topic(0), Start::After(cursor), 1).unwrap().newer;
        world.heal(cut);
        world.run_for(6 * SECOND);
        let call = world.command(relay, Command::Publish(late.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))), "seed {seed}");

        homes.into_iter().for_each(|home| world.kill(home));
        let page = unsure_page(&mut world, relay, Start::After(cursor), 10);
        assert!(ids(&page.messages).contains(&late.id()), "seed {seed}");
    }
}

/// Their marks would lie beyond the dates of any copies that they were later given by the homes.
#[test]
fn spares_whose_clock_is_ahead_of_all_the_homes_stamp_nothing() {
    for seed in 0..6 {
        let (mut world, deaf, homes) = network(seed, 12);
        let relay = world.relays()[0];
        homes.iter().for_each(|home| deaf[home.0 as usize].store(true, Relaxed));
        let group = world.setup(relay).directory.group(topic(0).id().prefix()).keepers.clone();
        let spares = [3, 4].map(|rank| world.node(group[rank]).unwrap());
        let outside = |it: &Node| !homes.contains(it) && !spares.contains(it);
        for store in world.stores().into_iter().filter(outside).take(2) {
            bring_faster_clock(&mut world, store, 25 * SECOND);
        }
        world.kill(homes[0]);
        let (_, id) = world.send(relay, &topic(0), b"m");
        world.run_for(2 * SECOND);
        assert!(spares.iter().all(|&it| !world.disk(it).messages().contains(&id)), "seed {seed}");
    }
}

/// The keepers' clock is then far from every wall clock, and has to stay one clock all the same.
#[test]
fn a_network_that_was_founded_on_wrong_clocks_serves_through_restarts() {
    const DAY_MS: i64 = 86_400_000;
    let days = [2, -2, 40, 365 * 200, -365 * 50];
    for (seed, days) in (0..15).zip(days.into_iter().cycle()) {
        let (stores, wrong) = [(5, 1), (3, 1), (5, 5)][seed as usize / 5];
        let mut world = World::new(Settings { seed, stores, relays: 1, ..Settings::default() });
        let (stores, relay) = (world.stores(), world.relays()[0]);
        stores[..wrong].iter().for_each(|&store| world.set_clock(store, days * DAY_MS));
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        stores.iter().for_each(|&store| world.set_clock(store, 0));

        let (case, mut sent) = (format!("seed {seed}, {days} days"), Vec::new());
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).expect(&case).newer;
        for pause in [5 * SECOND, Duration::ZERO, 5 * SECOND] {
            for &store in &stores {
                world.kill(store);
                world.start(store);
                world.run_for(pause);
            }
            world.settle(20 * SECOND).expect(&case);
            sent.push(world.publish(relay, &topic(0), b"m").expect(&case).0);
        }
        let page = world.page(relay, &topic(0), Start::After(cursor), 10).expect(&case);
        assert_eq!(ids(&page.messages), sent, "{case}");
    }
}
