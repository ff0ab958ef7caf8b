//! What a group's keepers do about their shared clock, their copies and their disks.

mod absence;
mod arrival_clock;
mod copies;
mod dates;
mod fences;
mod full;
mod laggards;
mod late;
mod losses;
#[path = "../common/revocation.rs"]
mod revocation;
mod settling;
mod stops;

use std::time::Duration;

use base::Topic;
use sim::{Node, World};

const SECOND: Duration = Duration::from_secs(1);

fn topic(number: usize) -> Topic {
    Topic::new(&format!("t{number}")).unwrap()
}

/// The keepers of the first topic, homes first.
fn keepers(world: &World) -> Vec<Node> {
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    group.keepers.iter().map(|&id| world.node(id).unwrap()).collect()
}

/// Whether ten publishes through `node` are all acknowledged.
fn serves(world: &mut World, node: Node) -> bool {
    (0..10).all(|number| world.publish(node, &topic(number), b"hi").is_ok())
}
