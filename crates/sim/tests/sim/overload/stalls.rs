//! What one dead or frozen node costs the publishes of the others.

use std::time::Duration;

use base::Map;
use mesh::Reply;
use sim::{Node, Settings, World};

use crate::{SECOND, topic};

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
