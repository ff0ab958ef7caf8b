//! What one dead or frozen node costs the publishes of the others.

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Map, NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Input, Output, Reply};
use sim::{Node, Settings, World};

use crate::{SECOND, account, topic};

/// Each of `nodes` publishes `per_s` messages a second for 3 s. Returns the slowest's time.
fn slowest(world: &mut World, nodes: &[Node], per_s: u32) -> Duration {
    let (mut rng, mut sent) = (fastrand::Rng::with_seed(world.now().0), Map::default());
    for _ in 0..150 {
        for &node in nodes {
            if rng.u32(..50) < per_s {
                sent.insert(world.send(node, &topic(rng.usize(..999)), b"").0, world.now());
            }
        }
        world.run_for(SECOND / 50);
    }
    world.run_for(2 * SECOND);
    let replies = world.replies();
    assert_eq!(replies.len(), sent.len());
    assert!(replies.iter().all(|heard| matches!(heard.reply, Reply::Published(Ok(_)))));
    replies.iter().map(|heard| heard.at - sent[&heard.call]).max().unwrap()
}

#[test]
fn a_dead_or_frozen_node_costs_a_publish_little_more_than_another_try() {
    let [kill, pause]: [fn(&mut World, Node); 2] = [World::kill, World::pause];
    // Stores, which relay too, and then mere relays.
    for (per_s, node, fault) in [(10, 0, kill), (10, 1, pause), (1, 2, pause), (10, 50, kill)] {
        let settings = Settings { stores: 48, relays: 32, cells: Some(16), ..<_>::default() };
        let mut world = World::running(settings);
        let others: Vec<_> = world.nodes().filter(|&it| it != Node(node)).collect();
        let [_, usual] = [(); 2].map(|()| slowest(&mut world, &others, per_s));
        fault(&mut world, Node(node));
        let worst = slowest(&mut world, &others, per_s);
        println!("n{node}: the slowest publish took {worst:?}, and before the fault {usual:?}");
        assert!(worst <= Duration::from_millis(200));
    }
}

#[test]
fn subscribers_leave_a_dead_relay_long_before_its_link_is_given_up() {
    let settings = Settings { stores: 48, relays: 32, cells: Some(16), ..<_>::default() };
    let mut world = World::running(settings);
    let (reader, writer) = (Node(48), Node(49));
    (0..99).for_each(|number| _ = world.subscribe(reader, &topic(number), None).unwrap());
    let dead = world.neighbours(reader).into_iter().filter(|it| it.0 > writer.0).take(3);
    dead.collect::<Vec<_>>().into_iter().for_each(|it| world.kill(it));
    // A link shows nothing until it is used.
    let start = world.now();
    for number in 0..99 {
        world.send(writer, &topic(number), b"");
        (0..9).for_each(|_| _ = world.send(reader, &topic(100 + number), b""));
        world.run_for(Duration::from_millis(1));
    }
    world.run_for(10 * SECOND);
    let events = world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Event(_)));
    let delays: Vec<_> = events.map(|heard| heard.at - start).collect();
    println!("the slowest delivery took {:?}", delays.iter().max());
    assert!(delays.len() == 99 && delays.iter().all(|&delay| delay < SECOND));
}

/// Lets only one link come up, until the time given.
struct OneLinkFirst(NodeId, Instant);

impl Filter for OneLinkFirst {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, peer, address, .. } if peer != self.0 && now.instant < self.1 => {
                pass.outward(Output::Close { link });
                pass.inward(Input::DialFailed { address });
            }
            input => pass.inward(input),
        }
    }
}

/// It has never served that neighbour, takes much from it at once, and cannot finish its probes.
#[test]
fn a_node_whose_links_come_back_one_by_one_is_not_throttled() {
    for (seed, others_after) in (0..6).zip([SECOND / 2, 2 * SECOND, 4 * SECOND].into_iter().cycle())
    {
        let mut world = World::running(Settings { seed, stores: 5, relays: 1, ..<_>::default() });
        let (node, first) = (world.relays()[0], world.id(Node(0)));
        let build = move |setup, now: Now| {
            filter(Box::new(Core::new(setup, now)), OneLinkFirst(first, now.instant + others_after))
        };
        world.set_build(node, Arc::new(build));
        world.kill(node);
        world.start(node);
        for number in 0..600 {
            world.send(node, &topic(number), &[0; 60_000]);
            world.run_for(SECOND / 100);
        }
        let report = account(&mut world, Node(0), node);
        assert_eq!(report.throttled_total + report.refused_total, 0, "seed {seed}: {report:?}");
    }
}
