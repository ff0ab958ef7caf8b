//! The busiest origin and the hottest topic, on cores that many nodes share. All work there meets a
//! short queue, which is no overload.

use std::sync::Arc;
use std::time::Duration;

use checker::adversary::filter;
use mesh::{Command, Core, Input, Reply, Start};
use sim::{Settings, World};

use super::Queue;
use crate::{SECOND, lossy, topic};

/// How many replies there were, and how many of them were refusals.
fn tally(world: &mut World) -> (usize, usize) {
    let replies = world.replies();
    let served = |reply: &Reply| matches!(reply, Reply::Published(Ok(_)) | Reply::Page(Ok(_)));
    (replies.len(), replies.iter().filter(|heard| !served(&heard.reply)).count())
}

#[test]
fn a_busy_origin_is_not_held_back_by_short_queues() {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 16, 8) });
    let user = world.relays()[0];
    world.inject(user, world.now(), Input::Lateness { delay: Duration::from_millis(75) });
    world.replies();
    for number in 0..4500 {
        let (topic, start) = (topic(number % 1000), Start::Latest);
        world.send(user, &topic, b"load");
        let read = Command::History { topic, start, limit: 50, max_bytes: 1 << 20, partial: false };
        world.command(user, read);
        world.run_for(SECOND / 450);
    }
    world.run_for(SECOND);
    assert_eq!(tally(&mut world), (9000, 0));
}

#[test]
fn a_hot_topic_is_not_shed_for_short_queues() {
    let mut world = World::new(Settings { encode: false, ..lossy(1, 40, 0) });
    let (nodes, queue) = (world.stores(), || Queue(Duration::from_millis(30)));
    for &node in &nodes {
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), queue());
        world.set_build(node, Arc::new(build));
        world.start(node);
    }
    world.settle(60 * SECOND).unwrap();
    world.run_for(5 * SECOND);
    // It has a tenth of each origin's work, and most of its keepers'.
    let mut rng = fastrand::Rng::with_seed(1);
    for number in 0..8000 {
        let topic = topic(if number % 10 == 0 { 0 } else { number });
        world.send(nodes[rng.usize(..nodes.len())], &topic, b"load");
        world.run_for(SECOND / 1600);
    }
    world.run_for(SECOND);
    assert_eq!(tally(&mut world), (8000, 0));
}

#[test]
fn one_slow_keeper_closes_no_gate_while_there_is_a_spare() {
    // A lone topic is hot.
    for topics in [50, 1] {
        let mut world = World::running(lossy(1, 4, 1));
        let user = world.relays()[0];
        let home = world.setup(user).directory.group(topic(0).id().prefix()).keepers[0];
        let home = world.node(home).unwrap();
        for (per_s, frame_ms) in [(20, 0), (40, 38), (400, 38)] {
            world.set_frame_time(home, Duration::from_millis(frame_ms));
            for number in 0..5 * per_s {
                world.send(user, &topic(number as usize % topics), b"load");
                world.run_for(SECOND / per_s);
            }
        }
        world.run_for(5 * SECOND);
        assert_eq!(tally(&mut world), (2300, 0), "{topics} topics");
    }
}
