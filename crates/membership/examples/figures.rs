//! Prints what gossip and a snapshot cost, and how full stores of different sizes can get.

#[path = "../src/tests/growth.rs"]
mod growth;
#[path = "../src/tests/network.rs"]
mod network;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../src/tests/world.rs"]
mod world;

use std::time::{Duration, Instant};

use growth::{MIXED, first_refusal, grown};
use membership::{Action, Allowance, Charter, Credential, Directory, Gossip, Note, mint};
use network::{Network, seeded, total_bytes};
use world::{World, address};

const SECOND: Duration = Duration::from_secs(1);

fn main() -> Result<(), &'static str> {
    match std::env::args().nth(1).as_deref() {
        Some("gossip") => gossip(),
        Some("snapshot") => snapshot(),
        Some("sizes") => sizes(),
        _ => return Err("give one of: gossip, snapshot, sizes"),
    }
    Ok(())
}

fn gossip() {
    let mean = |network: &Network| total_bytes(network) / network.nodes.len();
    let mut network = seeded(6001, 54, 6000);
    network.nodes[6000].stores = true;
    network.act(6000, Gossip::tick);
    println!("one join: {:?}, {} B a node", network.settle(6001), mean(&network));
    for delay in [20, 60] {
        network.run(10 * SECOND);
        network.delay = delay..delay + 1;
        network.nodes[0].disk.clear();
        network.restart(0);
        let started = Instant::now();
        network.link_around(0, 54);
        let (waited, bytes) = (network.settle(6001), network.nodes[0].bytes_received);
        println!("new node, {delay} ms away: {waited:?} + {:?} CPU, {bytes} B", started.elapsed());
    }

    let mut network = seeded(1000, 54, 0);
    network.nodes.iter_mut().for_each(|node| node.stores = true);
    let waited = network.settle(1000);
    let changes = network.nodes.iter().map(|node| node.changes).max();
    println!("1,000 joins: {waited:?}, {} B a node, {changes:?} snapshots", mean(&network));
}

fn snapshot() {
    let records: Vec<_> = World::new(6000, 3).directory(6000).records().collect();
    let time = |_| {
        let started = Instant::now();
        drop(Directory::with(records.iter().cloned()));
        started.elapsed()
    };
    println!("the table and snapshot of 6,000 stores: {:?}", (0..300).map(time).min());
}

fn sizes() {
    println!("How full a network gets before a group refuses, without trims and with them.");
    let lopsided = [20, 20, 20, 20, 20, 20, 20, 20, 20, 5, 200];
    for mix in [&[20][..], &MIXED, &lopsided, &[10, 12, 15, 20, 25, 30, 40]] {
        let sizes: Vec<_> = mix.iter().copied().cycle().take(30).collect();
        let networks = [false, true].map(|fills| grown(&sizes, fills));
        let fills = networks.each_ref().map(|it| first_refusal(it.directory(0)));
        let places = networks[1].directory(0).groups().len();
        println!("30 of {mix:?} GB: {fills:?}, {places} places");
    }
}
