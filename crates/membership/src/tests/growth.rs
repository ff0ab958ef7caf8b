//! Stores of different sizes that take their places, and how evenly they then fill.

use std::time::Duration;

use base::COPIES;

use super::World;
use super::network::Network;
use crate::{Allowance, Directory, Gossip};

pub const GB: u64 = 1_000_000_000;

pub const MIXED: [u64; 6] = [10, 10, 10, 15, 40, 100];

/// Members whose operators may each run so many `nodes`.
pub fn operators(count: usize, founders: usize, nodes: u32) -> World {
    World::admitting(count, founders, |mint, _, id| {
        mint.operator_with(Allowance { operators: 1, nodes }).admit(id).unwrap()
    })
}

/// Stores of these sizes, once they have taken their places.
pub fn grown(sizes: &[u64], fills: bool) -> Network {
    let world = operators(sizes.len(), 3, 32);
    let directory = world.directory(sizes.len());
    let mut network = Network::new(world, sizes.len(), &directory, 1);
    (0..sizes.len()).for_each(|n| network.link_around(n, 2));
    for second in 0..400 {
        for (n, size) in sizes.iter().enumerate() {
            network.act(n, |gossip: &mut Gossip, now| {
                gossip.offer(now, size * GB);
                let growth = gossip.plan_growth(now, fills && second > 150, || true);
                growth.into_iter().for_each(|it| gossip.make(now, it));
            });
        }
        network.run(Duration::from_secs(1));
    }
    network
}

/// How full the network is, under even traffic, when some group first lacks three keepers below 90%.
pub fn first_refusal(directory: &Directory) -> f64 {
    let total: f64 = directory.stores().map(|it| it.bytes as f64).sum();
    let mut room: base::Map<_, _> =
        directory.stores().map(|it| (it.id, 0.9 * it.bytes as f64)).collect();
    for step in 0..200 {
        for group in directory.groups() {
            let width = group.span.last.wrapping_sub(group.span.first) as f64 / u64::MAX as f64;
            let takers: Vec<_> = group.keepers.iter().filter(|id| room[*id] > 0.0).collect();
            let Some(takers) = takers.get(..COPIES) else { return f64::from(step) / 200.0 };
            takers.iter().for_each(|id| room[*id] -= width * total / 200.0 / COPIES as f64);
        }
    }
    1.0
}
