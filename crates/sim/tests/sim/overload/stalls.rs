//! What one dead or frozen node costs the publishes of the others.

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Map, NodeId, Now};
use lab::adversary::{Filter, Pass, filter};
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
fn a_dead_or_frozen_node_costs_a_publish_at_most_two_hedges() {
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
        assert!(worst < usual.mul_f32(2.0 * 1.6 + 1.0));
    }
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
