//! Every fault at once. Set `SEEDS=FIRST..END` for other runs than the usual ones.

use crate::world::{World, secs};

/// Disks that may be lost between one full repair and the next.
const LOSSES: usize = 2;

fn run(seed: u64) {
    let stores = 3 + seed as usize % 7;
    let mut world = World::new(seed, stores);
    (world.rate, world.hedged) = (30.0, 0.3);
    let mut leaving = Vec::new();
    let mut gone = Vec::new();
    for _ in 0..3 {
        let mut snapshots: Vec<_> =
            world.hosts.iter().map(|host| Some(host.data.snapshot())).collect();
        world.run(secs(8.0));
        let mut losses = 0;
        for _ in 0..12 {
            let present: Vec<_> =
                (0..world.hosts.len()).filter(|host| !gone.contains(host)).collect();
            let host = present[world.rng.usize(..present.len())];
            let running = world.running().contains(&host);
            let live = present.len() - leaving.len();
            let listed =
                world.hosts[host].data.directory.ever_listed(&world.hosts[host].id).is_some();
            match world.rng.u8(..10) {
                0..=3 if !running => world.start(host),
                0 if world.rng.bool() => world.stop(host),
                0 if world.rng.bool() => world.crash(host),
                0 => world.kill(host),
                1 if world.rng.bool() => world.restart(host),
                1 => {
                    // A copy that carries the marker of a clean stop may be restored later.
                    world.stop(host);
                    if let Some(snapshot) = snapshots.get_mut(host) {
                        *snapshot = Some(world.hosts[host].data.snapshot());
                    }
                    world.start(host);
                }
                2 | 3 if losses < LOSSES && host < snapshots.len() && !leaving.contains(&host) => {
                    losses += 1;
                    if world.rng.bool() {
                        // Too little out of date for any fellow to tell.
                        snapshots[host] = Some(world.hosts[host].data.snapshot());
                        world.run(secs(0.3));
                    }
                    match snapshots[host].take().filter(|_| world.rng.bool()) {
                        Some(snapshot) => world.restore(host, snapshot),
                        None => world.wipe(host),
                    }
                    world.start(host);
                }
                4 if losses < LOSSES => {
                    losses += 1;
                    world.hosts[host].data.disk.corrupt(world.rng.u64(..));
                }
                5 => {
                    let side: Vec<_> =
                        present.into_iter().filter(|_| world.rng.u8(..3) == 0).collect();
                    world.partition(&side);
                }
                6 => world.partition(&[]),
                7 | 8 if running && listed && live < 12 => _ = world.join(host),
                9 if running && listed && live > 5 && !leaving.contains(&host) => {
                    leaving.push(host);
                    world.depart(host, host);
                }
                _ => {}
            }
            let pause = world.rng.f64().powi(3) * 12.0;
            world.run(secs(pause));
        }

        world.partition(&[]);
        for host in (0..world.hosts.len()).filter(|host| !gone.contains(host)) {
            if !world.running().contains(&host) {
                world.start(host);
            }
        }
        world.until_ready(secs(30.0));
        world.until(secs(30.0), |world| leaving.iter().all(|host| world.report(*host).handed_over));
        leaving.iter().for_each(|host| world.wipe(*host));
        gone.append(&mut leaving);
        world.run(secs(5.0));
        world.until(secs(30.0), World::is_repaired);
    }
    assert!(world.acknowledged.len() > 500);
}

#[test]
fn no_read_can_miss_a_message_and_every_run_heals() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..21".to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
