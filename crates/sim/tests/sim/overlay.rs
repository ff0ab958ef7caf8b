//! The limits on links, and crowds that join through one address.

use lab::workload::Joining;
use sim::{Node, Role, Settings, World};

use crate::{SECOND, lossy, topic};

fn dials(world: &World) -> u64 {
    world.nodes().map(|node| world.traffic(node).dials).sum()
}

#[test]
fn visitors_and_strangers_count_against_the_limit_on_links() {
    let mut world = World::running(Settings { cells: Some(2), ..lossy(1, 48, 10) });
    let relay = world.relays()[0];
    for role in [Role::Relay, Role::Stranger].into_iter().cycle().take(120) {
        let guest = world.add(role);
        let setup = world.setup_mut(guest);
        (setup.bootstrap, setup.directory) = (vec![relay.address()], setup.directory.emptied());
        world.start(guest);
    }
    world.run_for(5 * SECOND);
    assert_eq!(world.traffic(relay).most_links, 64);
    world.publish(relay, &topic(0), b"hello").unwrap();
}

#[test]
fn a_crowd_gets_the_directory_from_each_other_and_not_from_the_address_that_it_joins_through() {
    let settings = Settings { joining: Joining::OneAddress, encode: false, ..lossy(1, 400, 400) };
    let mut world = World::running(settings);
    let nodes: Vec<_> = world.nodes().collect();
    assert!(world.statuses(&nodes).iter().all(|status| status.stores == 400));
    let copy = base::codec::encoded_len(&world.setup(Node(0)).directory) as u64;
    let copies = world.traffic(Node(0)).bytes / copy;
    assert!(copies < 250, "it sent as much as {copies} directories");
    world.publish(Node(799), &topic(0), b"hello").unwrap();
}

#[test]
fn a_network_that_grows_from_three_stores_comes_to_rest() {
    let settings = Settings { joining: Joining::FromScratch, encode: false, ..lossy(1, 70, 400) };
    let mut world = World::running(settings);
    world.run_for(30 * SECOND);
    let before = dials(&world);
    world.run_for(10 * SECOND);
    assert!(dials(&world) - before < 470, "{} dials", dials(&world) - before);
}
