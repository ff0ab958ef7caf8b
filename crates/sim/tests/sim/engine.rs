//! The simulator itself: that it replays, and that its links behave as the real ones do.

use std::time::Duration;

use checker::workload::Workload;
use sim::{Blocks, Node, Settings, World};

use crate::{SECOND, lossy, offer};

#[test]
fn a_run_does_not_depend_on_the_number_of_threads() {
    let run = |seed, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| {
            let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 12, 48) });
            let relays = world.relays();
            offer(&mut world, &relays, 5, SECOND);
            world.power_cut(Node(0));
            offer(&mut world, &relays, 5, 3 * SECOND);
            let bytes: Vec<u64> = world.nodes().map(|node| world.traffic(node).bytes).collect();
            (format!("{:?}", world.replies()), bytes)
        })
    };
    let alone = run(1, 1);
    assert!(alone == run(1, 4));
    assert!(alone != run(2, 4));
}

#[test]
fn a_link_outlives_a_short_cut_and_not_a_long_one() {
    for blocks in [Blocks::Both, Blocks::Incoming, Blocks::Outgoing] {
        let mut world = World::running(Settings::default());
        world.run_for(10 * SECOND);
        let relay = world.relays()[0];
        let dials = |world: &World| world.nodes().map(|n| world.traffic(n).dials).sum::<u64>();
        let (before, neighbours) = (dials(&world), world.neighbours(relay));

        let cut = world.partition(&[relay], blocks);
        offer(&mut world, &[relay], 20, SECOND);
        world.heal(cut);
        world.run_for(10 * SECOND);
        assert_eq!((dials(&world), world.neighbours(relay)), (before, neighbours), "{blocks:?}");

        // A link that is used notices after two seconds of silence. An idle one notices nothing.
        // The first relay is not idle, since it audits what it has published.
        let relay = world.relays()[1];
        let _cut = world.partition(&[relay], blocks);
        world.run_for(Duration::from_millis(7500));
        assert_eq!(world.neighbours(relay).len(), world.stores().len(), "{blocks:?}");
        offer(&mut world, &[relay], 20, 3 * SECOND);
        assert_eq!(world.neighbours(relay), []);
    }
}

#[test]
fn a_workload_gives_the_report_of_a_real_run() {
    let mut workload = Workload::parse(include_str!("../../../../workloads/quick.toml")).unwrap();
    workload.faults.clear();
    let settings = sim::workload::settings(&workload);
    let report = sim::workload::run(workload, settings, &|_| {}).unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert!(report.publishes.offered > 5000 && report.deliveries.expected > 5000);
    assert_eq!(report.publishes.acknowledged, report.publishes.offered);
    assert!(report.publishes.p50_ms.unwrap() >= 40.0, "nothing beats a round trip");
    assert_eq!(report.honest_throttles, 0);
    assert!(report.adversary_share < 0.05);
}
