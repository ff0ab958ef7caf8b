//! Every store starts at about the same time, on an empty disk and a saturated CPU.

use std::time::Duration;

use sim::{Blocks, Settings, World};

use crate::{SECOND, lossy};

#[test]
fn a_crowd_is_ready_soon_after_its_cpus_are_free() {
    let stores = std::env::var("STORES").map_or(40, |it| it.parse().unwrap());
    for seed in 0..3 {
        let mut world = World::new(Settings { encode: false, ..lossy(seed, stores, stores) });
        let (mut nodes, mut rng): (Vec<_>, _) =
            (world.nodes().collect(), fastrand::Rng::with_seed(seed));
        rng.shuffle(&mut nodes);
        for &node in &nodes {
            world.set_frame_time(node, Duration::from_millis(rng.u64(5..60)));
            world.start(node);
            world.run_for(5 * SECOND / nodes.len() as u32);
        }
        // Links time out in the rush, often at one end only.
        for _ in 0..5 {
            let some = rng.choose_multiple(nodes.iter().copied(), nodes.len() / 5);
            let cut = world.partition(&some, [Blocks::Incoming, Blocks::Outgoing][rng.usize(..2)]);
            world.run_for(3 * SECOND);
            world.heal(cut);
        }
        nodes.iter().for_each(|&node| world.set_frame_time(node, Duration::ZERO));
        world.settle(10 * SECOND).unwrap();
    }
}
