//! The limits on links, and crowds that join through one address.

use lab::workload::Joining;
use sim::{Role, Settings, World};

use crate::{SECOND, lossy, topic};

#[test]
fn visitors_and_strangers_count_against_the_limits_on_links() {
    let mut world = World::running(Settings { cells: Some(8), ..lossy(1, 48, 60) });
    let relay = world.relays()[0];
    let roles = [Role::Relay, Role::Stranger].into_iter().cycle();
    let guests: Vec<_> = roles.take(160).map(|role| world.add(role)).collect();
    for &guest in &guests {
        let setup = world.setup_mut(guest);
        (setup.bootstrap, setup.directory) = (vec![relay.address()], setup.directory.emptied());
        world.start(guest);
    }
    world.settle(30 * SECOND).unwrap();
    assert_eq!(world.traffic(relay).most_links, 64);
    assert!(world.stores().into_iter().all(|store| world.traffic(store).most_links <= 256));
    world.publish(relay, &topic(0), b"hello").unwrap();
}

#[test]
fn a_crowd_gets_the_directory_from_each_other_and_not_from_the_address_that_it_joins_through() {
    let settings = Settings { joining: Joining::OneAddress, encode: false, ..lossy(1, 300, 300) };
    let mut world = World::running(settings);
    let nodes: Vec<_> = world.nodes().collect();
    assert!(world.statuses(&nodes).iter().all(|status| status.stores == 300));
    let all: u64 = nodes.iter().map(|&node| world.traffic(node).bytes).sum();
    let first = world.traffic(nodes[0]).bytes;
    assert!(first * 3 < all, "{first} of {all} bytes");
    world.publish(nodes[599], &topic(0), b"hello").unwrap();
}
